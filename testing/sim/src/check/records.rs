/// A set of a run's records, by their places in stamp order.
#[derive(Clone, Default)]
pub struct Records(Vec<u64>);

impl Records {
    pub fn first(count: usize) -> Records {
        let mut words = vec![u64::MAX; count / 64];
        words.push((1 << (count % 64)) - 1);
        Records(words)
    }

    pub fn contains(&self, record: usize) -> bool {
        self.word(record / 64) >> (record % 64) & 1 == 1
    }

    pub fn insert(&mut self, record: usize) {
        self.0.resize(self.0.len().max(record / 64 + 1), 0);
        self.0[record / 64] |= 1 << (record % 64);
    }

    pub fn add_all(&mut self, other: &Records) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    /// The first of `needed` that is not here.
    pub fn lacks(&self, needed: &Records) -> Option<usize> {
        let mut missing = needed.0.iter().enumerate().map(|(at, word)| (at, word & !self.word(at)));
        missing.find(|(_, word)| *word != 0).map(|(at, word)| at * 64 + word.trailing_zeros() as usize)
    }

    fn word(&self, at: usize) -> u64 {
        self.0.get(at).copied().unwrap_or(0)
    }
}
