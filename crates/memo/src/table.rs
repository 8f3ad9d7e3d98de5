//! The results that one executor keeps, and the checks before one is kept or used.

use std::cell::Cell;

use hence_cache::{Name, Reader, RowHandle, Shards};
use hence_causal::{Time, rules};
use hence_lattice::{Family, Place, Tag};
use hence_wire::Table;
use hence_wire::map::CodeId;
use smallvec::SmallVec;

use crate::Memo;

/// No one result may take more than this part of the table.
const LARGEST_SHARE: usize = 16;

/// Of one result's keys. More could push the first out of the processor's cache before they are checked.
const MAX_PREFETCHED: usize = 16;

type Batch<T> = SmallVec<[T; 32]>;

/// A memoized query: a version of the app's code, and the query's place among its memos.
pub type Function = (CodeId, u32);

/// The state as one call sees it.
pub struct Visible<'a> {
    /// The machine's cache.
    pub cache: &'a Reader,
    /// The snapshot of the call's request.
    pub snapshot: Time,
    /// Says whether a key is written above that snapshot, by the session or by the request itself. `None` if no key is.
    pub overlay: Option<&'a mut dyn FnMut(Name) -> bool>,
}

impl Visible<'_> {
    fn is_overlaid(&mut self, memo: Memo) -> bool {
        self.overlay.as_mut().is_some_and(|is_written| names(memo).any(is_written))
    }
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
    /// For each key, a row that was found to have the value that was read.
    row_handles: Box<[Cell<RowHandle>]>,
    argument_end: u32,
    keys_end: u32,
    function: u32,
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
        let key_count = u16::try_from(memo.key_count).ok()?;
        Some(Entry {
            argument_end: memo.argument.len().try_into().ok()?,
            keys_end: (memo.argument.len() + memo.packed_keys.len()).try_into().ok()?,
            function,
            row_handles: vec![Cell::default(); key_count.into()].into(),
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
        Memo { argument, packed_keys, key_count: self.row_handles.len() as u32, height: self.height, json }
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

    /// Whether the result is known to hold in `snapshot`, or now is because no row that it read has been replaced.
    #[inline]
    fn check_row_handles(&self, cache: &Reader, snapshot: Time) -> bool {
        let is_current = |row_handle: &Cell<RowHandle>| cache.is_current(row_handle.get(), snapshot);
        if self.through.get() < snapshot && self.row_handles.iter().all(is_current) {
            self.through.set(snapshot);
        }
        self.nearest(snapshot) == snapshot
    }

    /// Looks up each key. If none has changed, the result is now known to hold in `snapshot`.
    fn check_keys(&self, cache: &Reader, snapshot: Time) {
        let known = self.nearest(snapshot);
        for (name, row_handle) in names(self.memo()).zip(&self.row_handles) {
            let Some(found) = cache.find_unchanged(name, known, snapshot) else { return };
            row_handle.set(found);
        }
        self.since.update(|since| since.min(snapshot));
        self.through.update(|through| through.max(snapshot));
    }

    #[inline]
    fn prefetch(&self) {
        hence_lattice::prefetch::<str>(&self.text);
        hence_lattice::prefetch::<[_]>(&self.row_handles);
    }

    fn weight(&self) -> usize {
        // Tables are between a half and seven eighths full, and the allocator rounds sizes up.
        (size_of::<Tag>() + size_of::<Entry>()) * 3 / 2
            + (self.text.len() + size_of_val(&*self.row_handles)) * 9 / 8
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
        mut state: Visible,
        mut found: impl FnMut(usize, Memo),
    ) {
        let (function, Visible { cache, snapshot, .. }) = (self.number(function), &state);
        let (cache, snapshot) = (*cache, *snapshot);
        let hashes: Batch<Tag> = arguments.iter().map(|argument| hash(function, argument)).collect();
        self.entries.prefetch(&hashes);

        let mut entries: Batch<Option<&Entry>> = hashes.iter().map(|&hash| self.entries.get(hash)).collect();
        entries.iter().flatten().for_each(|entry| entry.prefetch());
        for (entry, argument) in entries.iter_mut().zip(arguments) {
            entry.take_if(|entry| !entry.is(function, argument));
            if let Some(entry) = entry.filter(|entry| entry.through.get() < snapshot) {
                entry
                    .row_handles
                    .iter()
                    .take(MAX_PREFETCHED)
                    .for_each(|mark| cache.prefetch_row_handle(mark.get()));
            }
        }

        // Rule 35: in any other snapshot, a result holds only if all that it read is the same there.
        let in_doubt = entries.iter().flatten().filter(|entry| !entry.check_row_handles(cache, snapshot));
        let in_doubt: Batch<&Entry> = in_doubt.copied().collect();
        if !in_doubt.is_empty() {
            let keys = in_doubt.iter().flat_map(|entry| names(entry.memo()).take(MAX_PREFETCHED));
            cache.prefetch_heads(&keys.map(|(tag, ..)| tag).collect::<SmallVec<[Tag; 128]>>());
            in_doubt.iter().for_each(|entry| entry.check_keys(cache, snapshot));
        }

        let mut to_run = Batch::new();
        for (at, entry) in entries.iter().enumerate() {
            let entry = entry.filter(|entry| entry.nearest(snapshot) == snapshot || !rules::holds(35));
            // Rule 36: the cache knows nothing of the writes above a snapshot.
            match entry.filter(|entry| !(rules::holds(36) && state.is_overlaid(entry.memo()))) {
                Some(entry) => {
                    entry.was_used.set(true);
                    found(at, entry.memo());
                }
                None => to_run.push(Tag::of(Family(0), arguments[at])),
            }
        }
        // These will be run one after another, and most queries read keys that their argument names.
        cache.prefetch_ids(&to_run);
    }

    /// Keeps a result that was computed on `state` from its inputs alone. False if no such result is ever kept.
    pub fn remember(&mut self, function: Function, memo: Memo, mut state: Visible) -> bool {
        // Rule 37: others may be told only what a snapshot holds, and only of the snapshot that was read.
        // The frontier may have moved on while the run waited for its misses.
        if rules::holds(37) && state.is_overlaid(memo) {
            return false;
        }
        let snapshot = if rules::holds(37) { state.snapshot } else { state.cache.frontier() };

        let function = self.number(function);
        let hash = hash(function, memo.argument);
        let held = self.entries.get(hash);
        // Requests move on to newer snapshots, so a result for an older one is of less use.
        if held.is_some_and(|held| held.through.get() > snapshot) {
            return true;
        }
        let was_used = held.is_some();
        self.remove(hash);
        let entry = Entry::new(function, memo, snapshot);
        let Some(entry) = entry.filter(|entry| entry.weight() <= self.max_bytes / LARGEST_SHARE) else {
            return false;
        };
        entry.was_used.set(was_used);
        self.bytes += entry.weight();
        self.evict();
        self.entries.get_or_insert_with(hash, || entry);
        true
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
