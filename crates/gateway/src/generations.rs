//! A table of bounded size, which forgets what was put into it longest ago.

use std::hash::Hash;

use hence_wire::SecretTable;

/// It holds what weighs between `WEIGHT` and twice that.
pub struct Generations<K, V, const WEIGHT: usize> {
    recent: SecretTable<K, V>,
    older: SecretTable<K, V>,
    recent_weight: usize,
}

impl<K, V, const WEIGHT: usize> Default for Generations<K, V, WEIGHT> {
    fn default() -> Self {
        Generations { recent: SecretTable::default(), older: SecretTable::default(), recent_weight: 0 }
    }
}

impl<K: Eq + Hash, V, const WEIGHT: usize> Generations<K, V, WEIGHT> {
    pub fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.older.is_empty()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.recent.get(key).or_else(|| self.older.get(key))
    }

    pub fn insert(&mut self, key: K, value: V, weight: usize) {
        if self.recent_weight >= WEIGHT {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
            self.recent_weight = 0;
        }
        if self.recent.insert(key, value).is_none() {
            self.recent_weight += weight;
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let older = self.older.remove(key);
        self.recent.remove(key).or(older)
    }
}
