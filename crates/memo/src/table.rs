//! The results that one executor keeps, and the checks before one is kept or used.

use std::cell::Cell;

use cache::{Name, Shards};
use causal::{Time, rules};
use lattice::{Place, Tag};
use smallvec::SmallVec;
use wire::Table;
use wire::map::CodeId;

use crate::Memo;

/// No one result may take more than this part of the table.
const LARGEST_SHARE: usize = 16;

/// A memoized query: a version of the app's code, and the query's place among its memos.
pub type Function = (CodeId, u32);

/// The state as one call sees it: a snapshot, and the writes that are laid over that.
pub trait Visible {
    /// The snapshot of the call's request.
    fn snapshot(&self) -> Time;

    /// The newest snapshot that the cache can answer for.
    fn frontier(&self) -> Time;

    /// Says that these keys are about to be asked about.
    fn prefetch(&self, _tags: &[Tag]) {}

    /// Whether the key is known to have one value in all snapshots from `a` to `b`.
    fn is_unchanged(&self, name: Name, a: Time, b: Time) -> bool;

    /// Whether the call sees any writes above its snapshot: its session's, or its request's own.
    fn has_overlay(&self) -> bool;

    /// Whether one of those writes is to this key.
    fn is_overlaid(&mut self, name: Name) -> bool;
}

/// The newest result of each query and argument, within a bound on their bytes.
pub struct Memos {
    /// The most that results, their read sets and their places in the table may take.
    pub max_bytes: usize,
    bytes: usize,
    /// Short names for functions.
    numbers: Table<Function, u32>,
    /// One entry a hash. Of two that share a hash, only one is kept.
    entries: Shards<Entry>,
}

struct Entry {
    /// The argument, the read set and the result, so that one trip to memory brings them all.
    text: Box<str>,
    argument_end: u32,
    keys_end: u32,
    function: u32,
    key_count: u16,
    height: u8,
    /// Whether it has been used since eviction last came by.
    was_used: Cell<bool>,
    /// The result is known to hold in every snapshot from `since` to `through`.
    since: Cell<Time>,
    through: Cell<Time>,
}

impl Entry {
    /// `None` if the read set is too long to be worth checking.
    fn new(function: u32, memo: Memo, snapshot: Time) -> Option<Entry> {
        Some(Entry {
            argument_end: memo.argument.len().try_into().ok()?,
            keys_end: (memo.argument.len() + memo.packed_keys.len()).try_into().ok()?,
            function,
            key_count: memo.key_count.try_into().ok()?,
            height: memo.height,
            was_used: Cell::new(false),
            since: Cell::new(snapshot),
            through: Cell::new(snapshot),
            text: [memo.argument, memo.packed_keys, memo.json].concat().into(),
        })
    }

    #[inline]
    fn memo(&self) -> Memo<'_> {
        let (inputs, json) = self.text.split_at(self.keys_end as usize);
        let (argument, packed_keys) = inputs.split_at(self.argument_end as usize);
        Memo { argument, packed_keys, key_count: self.key_count.into(), height: self.height, json }
    }

    #[inline]
    fn is(&self, function: u32, argument: &str) -> bool {
        self.function == function
            && self.text.as_bytes()[..self.argument_end as usize] == *argument.as_bytes()
    }

    /// The snapshot nearest to this one in which the result is known to hold.
    #[inline]
    fn nearest(&self, snapshot: Time) -> Time {
        snapshot.clamp(self.since.get(), self.through.get())
    }

    fn weight(&self) -> usize {
        // Tables are between a half and seven eighths full, and the allocator rounds sizes up.
        (size_of::<Tag>() + size_of::<Entry>()) * 3 / 2 + self.text.len() * 9 / 8
    }
}

#[inline]
fn hash(function: u32, argument: &str) -> Tag {
    Tag(Place::of(argument).0 ^ u64::from(function).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

#[inline]
fn names(memo: Memo<'_>) -> impl Iterator<Item = Name<'_>> {
    memo.keys().map(|(family, id)| (Tag::of(family, id), family, id))
}

impl Memos {
    /// Makes an empty table. The seed keeps users from choosing where entries lie.
    pub fn new(seed: u64, max_bytes: usize) -> Memos {
        Memos { max_bytes, bytes: 0, numbers: Table::default(), entries: Shards::new(seed) }
    }

    /// The memory that the table takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn number(&mut self, (code, place): Function) -> u32 {
        // Rule 40: another version of the code may compute something else under the same name.
        let code = if rules::holds(40) { code } else { CodeId(0) };
        let next = self.numbers.len() as u32;
        *self.numbers.entry((code, place)).or_insert(next)
    }

    /// Hands `found` each result that running the function on `state` would give, with its argument's place.
    ///
    /// It goes over the batch in passes, each of which starts the trips to memory that the next one needs.
    pub fn recall(
        &mut self,
        function: Function,
        arguments: &[&str],
        state: &mut impl Visible,
        mut found: impl FnMut(usize, Memo),
    ) {
        let (function, snapshot, has_overlay) =
            (self.number(function), state.snapshot(), state.has_overlay());
        let hashes: SmallVec<[Tag; 32]> = arguments.iter().map(|argument| hash(function, argument)).collect();
        self.entries.prefetch(&hashes);

        let mut candidates = SmallVec::<[(usize, &Entry, usize); 32]>::new();
        for (at, &hash) in hashes.iter().enumerate() {
            if let Some(entry) = self.entries.get(hash) {
                lattice::prefetch::<str>(&entry.text);
                candidates.push((at, entry, 0));
            }
        }
        candidates.retain(|(at, entry, _)| entry.is(function, arguments[*at]));

        let mut keys = SmallVec::<[Name; 128]>::new();
        for (_, entry, keys_end) in &mut candidates {
            if has_overlay || entry.nearest(snapshot) != snapshot {
                names(entry.memo()).for_each(|name| keys.push(name));
            }
            *keys_end = keys.len();
        }
        state.prefetch(&keys.iter().take(256).map(|name| name.0).collect::<SmallVec<[Tag; 256]>>());

        let mut keys_start = 0;
        for &(at, entry, keys_end) in &candidates {
            let keys = &keys[std::mem::replace(&mut keys_start, keys_end)..keys_end];
            let known = entry.nearest(snapshot);
            // Rule 35: in any other snapshot, a result holds only if all that it read is the same there.
            if known != snapshot && rules::holds(35) {
                if !keys.iter().all(|&name| state.is_unchanged(name, known, snapshot)) {
                    continue;
                }
                entry.since.update(|since| since.min(snapshot));
                entry.through.update(|through| through.max(snapshot));
            }
            // Rule 36: the cache knows nothing of the writes above a snapshot.
            if has_overlay && rules::holds(36) && keys.iter().any(|&name| state.is_overlaid(name)) {
                continue;
            }
            entry.was_used.set(true);
            found(at, entry.memo());
        }
    }

    /// Keeps a result that was computed on `state` from its inputs alone.
    pub fn remember(&mut self, function: Function, memo: Memo, state: &mut impl Visible) {
        // Rule 37: others may be told only what a snapshot holds, and only of the snapshot that was read.
        // The frontier may have moved on while the run waited for its misses.
        if state.has_overlay() && rules::holds(37) && names(memo).any(|name| state.is_overlaid(name)) {
            return;
        }
        let snapshot = if rules::holds(37) { state.snapshot() } else { state.frontier() };

        let function = self.number(function);
        let hash = hash(function, memo.argument);
        let held = self.entries.get(hash);
        // Requests move on to newer snapshots, so a result for an older one is of less use.
        if held.is_some_and(|held| held.through.get() > snapshot) {
            return;
        }
        let was_used = held.is_some();
        self.remove(hash);
        let entry = Entry::new(function, memo, snapshot);
        let Some(entry) = entry.filter(|entry| entry.weight() <= self.max_bytes / LARGEST_SHARE) else {
            return;
        };
        entry.was_used.set(was_used);
        self.bytes += entry.weight();
        self.evict();
        self.entries.get_or_insert_with(hash, || entry);
    }

    /// Second chance: an entry goes unless it has been used since the hand last passed it.
    fn evict(&mut self) {
        while self.bytes > self.max_bytes {
            let Some((hash, entry)) = self.entries.sweep() else { return };
            if !entry.was_used.take() {
                self.remove(hash);
            }
        }
    }

    fn remove(&mut self, hash: Tag) {
        self.bytes -= self.entries.remove(hash).map_or(0, |entry| entry.weight());
    }
}
