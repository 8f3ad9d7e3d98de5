use std::cell::Cell;

use causal::{Time, rules};
use lattice::{Change, Family, Key, Value};
use smallvec::SmallVec;

/// Something that the cache's owner derives from a value and keeps beside it. It is reset whenever
/// the value changes.
pub trait Memo: Default {
    /// Roughly its bytes, once made.
    fn weight(value: &Value) -> usize;
}

impl Memo for () {
    fn weight(_: &Value) -> usize {
        0
    }
}

pub(crate) struct Entry<M> {
    family: Family,
    /// Has room for a UUID, so that a hit follows no pointer.
    id: SmallVec<[u8; 40]>,
    pub value: Value,
    pub since: Time,
    pub memo: M,
    /// As last counted in the cache's total.
    pub weight: u32,
    pub usage: Cell<Usage>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// The cache's count of advances at the last read. It wraps, and is only a hint.
    pub read_at: u16,
    pub changes_since_read: u8,
    /// Read since eviction last came by.
    pub spare: bool,
}

impl<M: Memo> Entry<M> {
    pub fn new(key: &Key, value: Value, since: Time) -> Self {
        let id = SmallVec::from_slice(key.id.as_bytes());
        Entry {
            family: key.family,
            id,
            value: value.compacted(),
            since,
            memo: M::default(),
            weight: 0,
            usage: Cell::default(),
        }
    }

    #[inline]
    pub fn is(&self, family: Family, id: &str) -> bool {
        self.family == family && *self.id == *id.as_bytes()
    }

    pub fn weigh(&self) -> usize {
        // Tables are between a half and seven eighths full.
        let slot = (8 + size_of::<Self>()) * 3 / 2;
        slot + if self.id.spilled() { self.id.len() } else { 0 }
            + self.value.weight()
            + M::weight(&self.value)
    }

    /// Rule 12: a fill from a store that is ahead already has the change in it.
    pub fn has(&self, change: &Change) -> bool {
        rules::holds(12) && change.last <= self.since
    }

    /// Returns false if the entry has a part of the change, and so cannot be kept.
    #[must_use]
    pub fn apply(&mut self, change: &Change) -> bool {
        if self.has(change) {
            return true;
        }
        if rules::holds(12) && change.first <= self.since {
            return false;
        }
        change.apply_to(&mut self.value);
        (self.since, self.memo) = (change.last, M::default());
        true
    }
}
