//! The results that one executor keeps, and the checks before one is kept or used.

use hence_cache::{Name, Reader};
use hence_causal::{Time, rules};
use hence_lattice::{Family, Tag};
use hence_wire::Table;
use hence_wire::map::CodeId;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Memo;
use crate::entry::{Entry, Verdict};
use crate::ring::{Hash, Offset, Ring};

/// No one result may take more than this part of the table.
const LARGEST_SHARE: usize = 16;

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
    #[inline]
    fn is_overlaid(&mut self, memo: Memo) -> bool {
        self.overlay.as_mut().is_some_and(|is_written| {
            memo.keys().any(|(family, id)| is_written((Tag::of(family, id), family, id)))
        })
    }
}

/// The newest result of each query and argument, within a bound on their bytes.
pub struct Memos {
    seed: u64,
    max_bytes: usize,
    /// Short names for functions.
    numbers: Table<Function, u32>,
    /// `None` if there is no room for any result.
    entries: Option<Ring>,
}

#[inline]
fn hash(seed: u64, function: u32, argument: &str) -> Hash {
    Hash::new(
        xxh3_64_with_seed(argument.as_bytes(), seed)
            ^ u64::from(function).wrapping_mul(0x9e37_79b9_7f4a_7c15),
    )
}

/// Where the entries for these arguments are, of those that hold in the snapshot.
///
/// It goes over the batch in passes, each of which starts the trips to memory that the next one needs.
#[inline]
fn find_all(
    entries: &mut Ring,
    (seed, function): (u64, u32),
    arguments: &[&str],
    state: &Visible,
) -> Batch<Option<Offset>> {
    let Visible { cache, snapshot, .. } = *state;
    let hashes: Batch<Hash> =
        arguments.iter().map(|it| hash(seed, function, it)).inspect(|&it| entries.prefetch(it)).collect();
    let mut offsets: Batch<Option<Offset>> = hashes.iter().map(|&hash| entries.find(hash)).collect();
    for (offset, argument) in offsets.iter_mut().zip(arguments) {
        match offset.map(|it| Entry::of(entries.record(it))) {
            Some(entry) if entry.is(function, argument) => entry.prefetch_handles(cache, snapshot),
            _ => *offset = None,
        }
    }

    // Rule 35: in any other snapshot, a result holds only if all that it read is the same there.
    let (mut in_doubt, mut tags) = (Batch::new(), Batch::new());
    for offset in offsets.iter_mut().filter(|_| rules::holds(35)) {
        let Some(mut entry) = offset.map(|it| Entry::of(entries.record(it))) else { continue };
        if entry.check_handles(cache, snapshot) == Verdict::InDoubt {
            tags.extend(entry.tags_in_doubt(cache, snapshot));
            in_doubt.push(offset);
        }
    }
    cache.prefetch_heads(&tags);
    for offset in in_doubt {
        offset.take_if(|it| Entry::of(entries.record(*it)).verify(cache, snapshot).is_none());
    }
    offsets
}

impl Memos {
    /// Makes an empty table. The seed keeps users from choosing where entries lie.
    pub fn new(seed: u64, max_bytes: usize) -> Memos {
        Memos { seed, max_bytes, numbers: Table::default(), entries: Ring::new(max_bytes) }
    }

    /// The memory that the table takes.
    pub fn bytes(&self) -> usize {
        self.entries.as_ref().map_or(0, Ring::bytes)
    }

    /// Keeps the table within `max_bytes` from now on. A change of size empties it, and the limit moves a little whenever
    /// a crowded machine gains or loses an executor. So the table shrinks by more than it must, and grows only by much.
    #[inline]
    pub fn limit_to(&mut self, max_bytes: usize) {
        if max_bytes < self.max_bytes {
            *self = Memos::new(self.seed, max_bytes.min(self.max_bytes / 4 * 3));
        } else if max_bytes > self.max_bytes + self.max_bytes / 2 {
            *self = Memos::new(self.seed, max_bytes);
        }
    }

    fn number(&mut self, (code, place): Function) -> u32 {
        // Rule 40: another version of the code may compute something else under the same name.
        let code = if rules::holds(40) { code } else { CodeId(0) };
        let next = self.numbers.len() as u32;
        *self.numbers.entry((code, place)).or_insert(next)
    }

    /// Hands `found` each result that running the function on `state` would give, with its argument's place.
    pub fn recall(
        &mut self,
        function: Function,
        arguments: &[&str],
        mut state: Visible,
        mut found: impl FnMut(usize, Memo),
    ) {
        let function = self.number(function);
        let Some(entries) = &mut self.entries else { return };
        let offsets = find_all(entries, (self.seed, function), arguments, &state);
        // The rest will be run one after another, and most queries read keys that their argument names.
        let to_run = arguments.iter().zip(&offsets).filter(|(_, offset)| offset.is_none());
        state
            .cache
            .prefetch_ids(&to_run.map(|(argument, _)| Tag::of(Family(0), argument)).collect::<Batch<_>>());
        for (at, &offset) in offsets.iter().enumerate() {
            let Some(offset) = offset else { continue };
            entries.note_use(offset);
            let entry = Entry::of(entries.record(offset));
            let memo = entry.memo();
            // Rule 36: the cache knows nothing of the writes above a snapshot.
            if !(rules::holds(36) && state.is_overlaid(memo)) {
                found(at, memo);
            }
        }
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
        let size = Entry::size(memo).filter(|&size| size <= self.max_bytes / LARGEST_SHARE);
        let (Some(entries), Some(size)) = (&mut self.entries, size) else { return false };
        let hash = hash(self.seed, function, memo.argument);
        // Requests move on to newer snapshots, so a result for an older one is of less use.
        if entries.find(hash).is_none_or(|held| Entry::of(entries.record(held)).through() <= snapshot) {
            Entry::write(entries.put(hash, size), function, memo, snapshot);
        }
        true
    }
}
