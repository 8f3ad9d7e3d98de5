use std::sync::Arc;

use causal::{Time, rules};
use lattice::{Change, Family, Key, Tag, Value};
use smallvec::SmallVec;
use wire::Table;
use wire::message::read::Fill;

use crate::entry::{Entry, Memo, Usage};
use crate::retired::Retired;
use crate::shards::Shards;

/// A set or map that has grown past this in the cache starts again from what is read next.
const LARGEST_COLLECTION: usize = 128 << 10;
/// A key read within this many advances is hot: running requests may still want its old value.
const HOT_ADVANCES: u16 = 2;

#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    pub bytes: usize,
    /// How many changes an entry may take with no read between. Each is far cheaper than a miss,
    /// but a key that is no longer read would take them for ever.
    pub unread_changes: u8,
    /// Whether an entry takes none until it has been read. Much of what a shared cache is filled
    /// with is only ever wanted by the one who missed it.
    pub probation: bool,
}

/// The fills under way for one tag, and the changes that have come meanwhile.
#[derive(Default)]
struct Expected {
    fills: u32,
    changes: Vec<Arc<Change>>,
}

pub struct Cache<M> {
    pub limits: Limits,
    frontier: Time,
    advances: u16,
    /// One entry a tag. Of two keys that share a tag, only one is cached.
    entries: Shards<Entry<M>>,
    bytes: usize,
    expected: Table<Tag, Expected>,
    retired: Retired,
    dropped: Vec<Tag>,
}

impl<M: Memo> Cache<M> {
    pub fn new(seed: u64) -> Self {
        Cache {
            limits: Limits::default(),
            frontier: Time::ZERO,
            advances: 0,
            entries: Shards::new(seed),
            bytes: 0,
            expected: Table::default(),
            retired: Retired::default(),
            dropped: Vec::new(),
        }
    }

    pub fn frontier(&self) -> Time {
        self.frontier
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The key's value in `snapshot`, and its memo if that is the current value.
    #[inline]
    pub fn get(&self, tag: Tag, family: Family, id: &str, snapshot: Time) -> Option<(&Value, Option<&M>)> {
        let entry = self.read(tag, family, id)?;
        if rules::holds(10) && !(entry.since..=self.frontier).contains(&snapshot) {
            return Some((self.retired.get(tag, family, id, snapshot)?, None));
        }
        Some((&entry.value, Some(&entry.memo)))
    }

    /// Says that these keys are about to be read. Their trips to main memory then overlap.
    #[inline]
    pub fn prefetch(&self, tags: &[Tag]) {
        self.entries.prefetch(tags);
    }

    fn prefetch_values(&self, tags: &[Tag]) {
        tags.iter().filter_map(|tag| self.entries.get(*tag)).for_each(|entry| entry.value.prefetch());
    }

    /// The key's value in `snapshot`, in the form that another cache can take.
    pub fn share(&self, key: &Key, snapshot: Time) -> Option<Fill> {
        let entry = self.read(key.tag(), key.family, &key.id)?;
        let holds = (entry.since..=self.frontier).contains(&snapshot);
        holds.then(|| Fill { value: entry.value.clone(), since: entry.since, through: self.frontier })
    }

    #[inline]
    fn read(&self, tag: Tag, family: Family, id: &str) -> Option<&Entry<M>> {
        let entry = self.entries.get(tag).filter(|entry| entry.is(family, id))?;
        entry.usage.set(Usage { read_at: self.advances, changes_since_read: 0, spare: true });
        Some(entry)
    }

    /// Whether the cache needs the changes to keys with this tag.
    pub fn watches(&self, tag: Tag) -> bool {
        self.entries.get(tag).is_some() || self.expected.contains_key(&tag)
    }

    /// The tags of all entries.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.entries.tags()
    }

    /// Tags whose changes the cache needed once and no longer does.
    pub fn take_dropped(&mut self) -> Vec<Tag> {
        let mut dropped = std::mem::take(&mut self.dropped);
        dropped.retain(|&tag| !self.watches(tag));
        dropped
    }

    /// Says that a key has been asked for. Exactly one [`Cache::fill`] must follow.
    pub fn expect(&mut self, key: &Key) {
        self.expected.entry(key.tag()).or_default().fills += 1;
    }

    /// Takes the answer for an expected key, if there is one, with the time after which every
    /// change to the key is being handed to [`Cache::advance`].
    pub fn fill(&mut self, key: &Key, answer: Option<(Fill, Time)>) {
        let tag = key.tag();
        let Some(expected) = self.expected.get_mut(&tag) else { return };
        let entry = answer.and_then(|(fill, watched_after)| {
            // Rule 11: a change between the store's word and the start of the watch would be lost.
            let mut entry = Entry::new(key, fill.value, fill.since);
            let mut changes = expected.changes.iter().filter(|change| change.key == *key);
            let no_gap = !rules::holds(11) || fill.through >= watched_after;
            (no_gap && changes.all(|change| entry.apply(change))).then_some(entry)
        });
        expected.fills -= 1;
        if expected.fills == 0 {
            self.expected.remove(&tag);
        }
        match entry {
            Some(entry) => self.insert(tag, key, entry),
            None => self.dropped.push(tag),
        }
    }

    fn insert(&mut self, tag: Tag, key: &Key, mut entry: Entry<M>) {
        if let Some(held) = self.remove(tag) {
            // Two parts of one collection, both as they are at the frontier, make a larger part.
            let since = held.since.max(entry.since);
            if held.is(key.family, &key.id) && since <= self.frontier && !overgrown(&held) {
                entry.value.absorb(held.value);
                entry.since = since;
            }
        }
        let weight = entry.weigh();
        if weight > self.limits.bytes / 4 {
            return self.dropped.push(tag);
        }
        entry.weight = weight as u32;
        let changes_since_read = if self.limits.probation { u8::MAX } else { 0 };
        entry.usage.set(Usage { read_at: self.advances, changes_since_read, spare: false });
        self.bytes += weight;
        self.evict();
        self.entries.get_or_insert_with(tag, || entry);
    }

    /// Moves the frontier. `changes` are all those to watched keys since the last call.
    pub fn advance(&mut self, frontier: Time, changes: &[Arc<Change>]) {
        if frontier <= self.frontier && changes.is_empty() {
            return;
        }
        assert!(
            !rules::holds(10)
                || changes.iter().all(|change| change.first <= change.last && change.last <= frontier),
            "rule 10: a change lies above the frontier {frontier:?} that it came with"
        );
        self.retired.begin_advance();
        self.advances = self.advances.wrapping_add(1);
        for changes in changes.chunks(16) {
            let tags: SmallVec<[Tag; 16]> = changes.iter().map(|change| change.key.tag()).collect();
            self.entries.prefetch(&tags);
            self.prefetch_values(&tags);
            for (tag, change) in tags.into_iter().zip(changes) {
                if let Some(expected) = self.expected.get_mut(&tag) {
                    expected.changes.push(change.clone());
                }
                if !self.apply(tag, change) {
                    self.remove(tag);
                    self.dropped.push(tag);
                }
            }
        }
        self.frontier = self.frontier.max(frontier);
        self.evict();
    }

    /// Returns whether there is an entry worth keeping afterwards.
    fn apply(&mut self, tag: Tag, change: &Change) -> bool {
        let Some(entry) = self.entries.get_mut(tag) else { return false };
        if !entry.is(change.key.family, &change.key.id) || entry.has(change) {
            return true;
        }
        assert!(
            !rules::holds(11) || !rules::holds(12) || change.last > self.frontier,
            "rules 11 and 12: an entry was served up to {:?} without a change at {:?}",
            self.frontier,
            change.last
        );
        let usage = entry.usage.get_mut();
        if usage.changes_since_read >= self.limits.unread_changes {
            return false;
        }
        usage.changes_since_read += 1;
        if rules::holds(rules::CAUSALITY) && self.advances.wrapping_sub(usage.read_at) <= HOT_ADVANCES {
            self.retired.keep(tag, &change.key, &entry.value, entry.since, change.first);
        }
        if !entry.apply(change) {
            return false;
        }
        let weight = entry.weigh();
        self.bytes = self.bytes + weight - entry.weight as usize;
        entry.weight = weight as u32;
        !overgrown(entry)
    }

    /// Starts again at `frontier` with no entries, after a gap in the changes.
    pub fn reset(&mut self, frontier: Time) {
        self.entries.clear();
        (self.frontier, self.bytes, self.retired) = (frontier, 0, Retired::default());
    }

    /// Second chance: an entry goes unless it has been read since the hand last passed it.
    fn evict(&mut self) {
        while self.bytes > self.limits.bytes {
            let Some((tag, entry)) = self.entries.sweep() else { return };
            if !std::mem::take(&mut entry.usage.get_mut().spare) {
                self.remove(tag);
                self.dropped.push(tag);
            }
        }
    }

    fn remove(&mut self, tag: Tag) -> Option<Entry<M>> {
        let entry = self.entries.remove(tag)?;
        self.bytes -= entry.weight as usize;
        Some(entry)
    }
}

fn overgrown<M>(entry: &Entry<M>) -> bool {
    matches!(entry.value, Value::Set(_) | Value::Map(_)) && entry.weight as usize > LARGEST_COLLECTION
}
