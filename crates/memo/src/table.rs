//! The results that an app's executors on one machine share, and the checks before one is kept or used.

use std::ops::Range;

use hence_cache::{IndexLine, Name, Reader, Region};
use hence_causal::{Time, rules};
use hence_lattice::{Family, Tag};
use hence_wire::map::CodeId;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Memo;
use crate::entry::{Entry, Verdict};
use crate::ring::{CopiedLine, HEADER_WORDS, Ring, Slot};

/// No one result may take more than this part of the table.
const LARGEST_SHARE: usize = 16;

/// Results are copied out and checked together until they have this many lines.
const MAX_COPIED_LINES: usize = 512;

/// So many records are on their way while one is copied. A processor loads about two dozen lines at once, and does nothing
/// else while it waits to begin more.
const RECORDS_AHEAD: usize = 4;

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

/// One thread's means of using the table, which is in the cache's [`Region`] and so outlives any executor.
#[derive(Default)]
pub struct Memos {
    copies: Vec<CopiedLine>,
    /// The lines of the cache's index that a batch's checks will look at.
    index_lines: Vec<IndexLine>,
}

/// What has become of a result that was offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offer {
    /// It is in the table.
    Kept,
    /// That of a later snapshot has its place.
    Superseded,
    /// No such result is ever kept.
    Unfit,
}

/// A result that has been copied out.
struct Copied {
    /// Its argument's place.
    at: usize,
    slot: Slot,
    lines: Range<usize>,
    verdict: Verdict,
}

#[inline]
fn hash(region: &Region, (code, place): Function, argument: &str) -> u64 {
    let function = (code.0 as u64 ^ u64::from(place)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    xxh3_64_with_seed(argument.as_bytes(), region.seed()) ^ function
}

/// Rule 40: another version of the code may compute something else under the same name.
#[inline]
fn versioned((code, place): Function) -> Function {
    (if rules::holds(40) { code } else { CodeId(0) }, place)
}

#[inline]
fn entry_in(record: &mut [CopiedLine]) -> Entry<'_> {
    Entry::of(after_header(record))
}

#[inline]
fn after_header(record: &mut [CopiedLine]) -> &mut [u8] {
    bytemuck::cast_slice_mut(&mut record.as_flattened_mut()[HEADER_WORDS..])
}

impl Memos {
    /// The memory that a region's table takes.
    pub fn bytes(region: &Region) -> usize {
        Ring::of(region).as_ref().map_or(0, Ring::bytes)
    }

    /// Hands `found` each result that running the function on `state` would give, with its argument's place.
    ///
    /// It goes over the batch in passes, each of which starts the trips to memory that the next one needs. They
    /// are started in loops of their own: a prefetch waits for the page tables, and only those that are close together overlap.
    pub fn recall(
        &mut self,
        function: Function,
        arguments: &[&str],
        mut state: Visible,
        mut found: impl FnMut(usize, Memo),
    ) {
        let (function, Visible { cache, snapshot, .. }) = (versioned(function), &state);
        let (cache, snapshot) = (*cache, *snapshot);
        let Some(mut ring) = Ring::of(cache.region()) else { return };
        let hashes: Batch<u64> =
            arguments.iter().map(|argument| hash(cache.region(), function, argument)).collect();
        hashes.iter().for_each(|&hash| ring.prefetch(hash));
        let slots: Batch<Option<Slot>> = hashes.iter().map(|&hash| ring.find(hash)).collect();
        slots.iter().flatten().for_each(|&slot| ring.prefetch_start(slot));
        let mut ahead = slots.iter().flatten().copied();
        ahead.by_ref().take(RECORDS_AHEAD).for_each(|slot| ring.prefetch_rest(slot));

        let mut rest = slots.iter().enumerate().filter_map(|(at, slot)| Some((at, (*slot)?))).peekable();
        while rest.peek().is_some() {
            let mut batch = Batch::new();
            while let Some((at, slot)) = rest.next_if(|_| self.copies.len() < MAX_COPIED_LINES) {
                ahead.next().into_iter().for_each(|slot| ring.prefetch_rest(slot));
                let Some(lines) = ring.copy(hashes[at], slot, &mut self.copies) else { continue };
                let entry = entry_in(&mut self.copies[lines.clone()]);
                if entry.is(function, arguments[at]) {
                    for line in entry.handles_to_check(snapshot).map(|handle| handle.index_line()) {
                        // Keys with one id mostly share a line.
                        if self.index_lines.last() != Some(&line) {
                            self.index_lines.push(line);
                        }
                    }
                    batch.push(Copied { at, slot, lines, verdict: Verdict::Holds });
                }
            }
            cache.prefetch_index_lines(&self.index_lines);
            self.index_lines.clear();
            // Rule 35: in any other snapshot, a result holds only if all that it read is the same there.
            if rules::holds(35) {
                self.check(&mut batch, cache, snapshot);
            }
            for &Copied { at, slot, ref lines, verdict } in
                batch.iter().filter(|it| it.verdict != Verdict::InDoubt)
            {
                let record = &mut self.copies[lines.clone()];
                if ring.is_old(slot) {
                    ring.append(hashes[at], record);
                } else if verdict == Verdict::Renewed {
                    ring.write_back(hashes[at], slot, record);
                }
                let entry = entry_in(record);
                let memo = entry.memo();
                // Rule 36: the cache knows nothing of the writes above a snapshot.
                if !(rules::holds(36) && state.is_overlaid(memo)) {
                    found(at, memo);
                }
            }
            self.clear_copies();
        }
        // The rest will be run one after another, and most queries read keys that their argument names.
        let to_run = arguments.iter().zip(&slots).filter(|(_, slot)| slot.is_none());
        cache.prefetch_ids(&to_run.map(|(argument, _)| Tag::of(Family(0), argument)).collect::<Batch<_>>());
    }

    /// Gives each copy its verdict for `snapshot`.
    #[inline]
    fn check(&mut self, batch: &mut [Copied], cache: &Reader, snapshot: Time) {
        let mut tags = Batch::new();
        for copied in &mut *batch {
            let entry = entry_in(&mut self.copies[copied.lines.clone()]);
            copied.verdict = entry.check_handles(cache, snapshot);
            if copied.verdict == Verdict::InDoubt {
                tags.extend(entry.tags_in_doubt(cache, snapshot));
            }
        }
        cache.prefetch_heads(&tags);
        for copied in batch.iter_mut().filter(|it| it.verdict == Verdict::InDoubt) {
            let mut entry = entry_in(&mut self.copies[copied.lines.clone()]);
            // Requests move on to newer snapshots, so what has been found for an older one is not kept.
            let verdict = if entry.through() < snapshot { Verdict::Renewed } else { Verdict::Holds };
            copied.verdict = entry.verify(cache, snapshot).map_or(Verdict::InDoubt, |()| verdict);
        }
    }

    fn clear_copies(&mut self) {
        self.copies.clear();
        self.copies.shrink_to(4 * MAX_COPIED_LINES);
    }

    /// Keeps a result that was computed on `state` from its inputs alone.
    pub fn remember(&mut self, function: Function, memo: Memo, mut state: Visible) -> Offer {
        // Rule 37: others may be told only what a snapshot holds, and only of the snapshot that was read.
        // The frontier may have moved on while the run waited for its misses.
        if rules::holds(37) && state.is_overlaid(memo) {
            return Offer::Unfit;
        }
        let snapshot = if rules::holds(37) { state.snapshot } else { state.cache.frontier() };

        let (function, region) = (versioned(function), state.cache.region());
        let size = Entry::size(memo).filter(|&size| size <= region.memo_bytes() / LARGEST_SHARE);
        let (Some(mut ring), Some(size)) = (Ring::of(region), size) else { return Offer::Unfit };
        let hash = hash(region, function, memo.argument);
        let held = ring.find(hash).and_then(|slot| ring.copy(hash, slot, &mut self.copies));
        // Requests move on to newer snapshots, so a result for an older one is of less use.
        let is_newest = held.is_none_or(|lines| entry_in(&mut self.copies[lines]).through() <= snapshot);
        if is_newest {
            self.copies
                .resize((8 * HEADER_WORDS + size).div_ceil(size_of::<CopiedLine>()), CopiedLine::default());
            Entry::write(after_header(&mut self.copies), function, memo, snapshot);
            ring.append(hash, &mut self.copies);
        }
        self.clear_copies();
        if is_newest { Offer::Kept } else { Offer::Superseded }
    }
}
