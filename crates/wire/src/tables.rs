//! Hash tables, for keys that the system makes and for keys that users choose.
//!
//! An id's [`Place`](hence_lattice::Place) and a key's [`Tag`](hence_lattice::Tag) must be the same on every machine, so
//! they have no secret, and anyone can make any number of ids that share one or any part of one. A table that
//! went by those alone would take quadratic time.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use hence_lattice::Family;

/// Hash tables whose order is the same in every run, as a replayed seed needs.
pub use rustc_hash::{FxHashMap as Table, FxHashSet as TableSet};

/// A table for keys that users can choose. Its hash has a secret seed, so nothing may depend on its order.
pub type SecretTable<K, V> = HashMap<K, V, RandomState>;

/// The same, with no values.
pub type SecretSet<K> = HashSet<K, RandomState>;

/// A hash of a key's whole name, with a seed that only this process knows. Nothing may depend on its value.
#[inline]
pub fn secret_hash(family: Family, id: &str) -> u64 {
    static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    SEED.hash_one((family, id))
}

/// Says when tables of work under way are to shrink. One burst would otherwise leave them so large that every lookup waits for
/// memory, and to shrink at each removal would have them grow again at once.
#[derive(Default)]
pub struct Shrinking {
    last: crate::Moment,
}

impl Shrinking {
    const PERIOD: std::time::Duration = std::time::Duration::from_secs(1);

    /// Returns true about once a second.
    pub fn is_due(&mut self, now: crate::Moment) -> bool {
        let is_due = now < self.last || now.since(self.last) >= Shrinking::PERIOD;
        if is_due {
            self.last = now;
        }
        is_due
    }

    /// The room to keep in a table that has so many entries.
    pub fn room(entries: usize) -> usize {
        2 * entries + 16
    }
}
