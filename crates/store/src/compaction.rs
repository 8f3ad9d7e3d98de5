//! Which runs are merged, and when. All of it is done in **steps**, each of which rewrites about one
//! table's worth of one span and commits. So a large merge gives way to small ones, survives a restart,
//! and needs little free space.
//!
//! There are four reasons for a step:
//!
//! - **Tiers.** [`FANOUT`] runs of about one size become one, as in Lucene's `LogMergePolicy`. A row is
//!   written once for each tier, and a read has a few runs of each to look in.
//! - **Garbage.** Writes are blind, so nobody knows what they have overwritten. An **audit** merges a
//!   span of every run and writes nothing, which tells exactly what is dead there. Audits begin at a
//!   byte drawn at random, so garbage is found in proportion to its size wherever it lies. While they
//!   find enough, the span is merged into the oldest run and the next is audited. How much is enough,
//!   and how often they begin, depends on the room that is left.
//! - **Age.** Twice in `purge_after`, at times of its own, a store that has changed begins a **sweep**. It
//!   audits all places at an even pace, and merges the spans in which anything at all has died. Then it
//!   rewrites the tables that have been cut, and [erases](crate::erasure) the dead values in files of blobs. Where it
//!   cannot, it empties those files, at an even pace too. That is how deleted data leaves the disk. A key's expiry counts as a change.
//! - **Waste.** A table that is damaged or largely cut away is rewritten, and so are blobs in files that
//!   are largely dead. Files that rows which are set aside still need are left, as that would free nothing.
//!
//! A step cannot end within an id. One that has proved too large for the free space is **passed over** until there is more
//! room or a sweep begins. Its merge stays under way, and all other places are merged and swept.
//!
//! A run is never merged while the history needs the rows from before it, and an expired key is never dropped while a snapshot
//! there can tell. Old snapshots can therefore be read from the current runs, and keep no replaced table on the disk.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_disk::budget::Pacer;
use hence_lattice::spans::Spans;
use hence_lattice::{MAX_LATENESS, Place, Span};
use hence_wire::Space;
use hence_wire::map::NodeId;
use xxhash_rust::xxh3::xxh3_64;

use crate::engine::{
    Cell, Engine, Fault, Merge, Mode, Reader, Result, RowKey, Rows, Run, RunCursor, Slice, Sweep, Version,
};
use crate::erasure::{Eraser, Value};
use crate::layout::Merger;
use crate::layout::dates::Expired;
use crate::workers::{Done, Lane, Workers};

/// More would write each row less often, and give reads more runs to look in.
const FANOUT: usize = 6;
/// Runs are of one tier if the largest is no more than this many times another.
const TIER_RATIO: f64 = 3.8;
/// Folds wait for merges when there are this many runs.
const MAX_RUNS: usize = 48;
/// How long the background budget may delay a step. That shrinks to nothing as the runs near half of their limit.
/// With a dozen runs, merging then takes about a twelfth of a core on a full machine.
const MAX_STEP_DELAY: Duration = Duration::from_secs(16);
/// All the steps of a sweep are delayed by at most this part of `purge_after`, so it ends in time on a busy machine.
const SWEEP_DELAY_SHARE: f64 = 1.0 / 16.0;
/// The part of some bytes that may be dead before they are rewritten, on a full disk and on a roomy one.
const MIN_GARBAGE: f64 = 0.05;
const MAX_GARBAGE: f64 = 0.45;
/// On a roomy disk, audits that find too little may read this many tables for each fold.
const AUDITED_TABLES_A_FOLD: f64 = 0.0625;
/// An audit ends after this many tables' worth of rows.
const MAX_AUDITED_TABLES: u64 = 2;
/// A sweep commits its progress, and gives way to merges, after this many audits that found nothing.
const MAX_AUDITS_A_STEP: usize = 16;
/// A file of blobs is small if it takes more than this many to match a table.
const SMALL_FILES_A_TABLE: u64 = 4;
/// At most this part of the store's bytes is being moved out of files of blobs, and so is on the disk twice.
const MAX_RELOCATED: f64 = 0.125;

/// What the rest of the store asks of compaction.
#[derive(Clone, Copy, PartialEq)]
pub struct Limits {
    /// No run of a later fold may be merged.
    fold: u64,
    /// The oldest snapshot that the history answers for.
    oldest: Time,
    /// Deleted data must have left the disk within this time.
    purge_after: Duration,
    /// The part of some bytes that may be dead before they are rewritten.
    garbage: f64,
    /// How far into each period this store's sweeps begin, from zero to one.
    phase: f64,
}

impl Limits {
    /// The limits for a store whose disk, if it has been measured, is as `space` says.
    pub fn new(fold: u64, purge_after: Duration, space: Option<Space>, node: NodeId) -> Limits {
        // `room` is how much the store may grow before it is full. A span is rewritten when its garbage reaches
        // the limit, so on average it holds half of that, and the limit may be more than the room. It is rounded,
        // as a change of limits wakes the compactor.
        let room = space.map_or(f64::MAX, |space| Space::FULL / space.share() - 1.0);
        let garbage = ((1.5 * room / MIN_GARBAGE).round() * MIN_GARBAGE).clamp(MIN_GARBAGE, MAX_GARBAGE);
        // Multiples of the golden ratio keep nodes with consecutive ids far apart.
        let phase = (f64::from(node) * (5f64.sqrt() - 1.0) / 2.0).fract();
        Limits { fold, oldest: Time::MAX, purge_after, garbage, phase }
    }

    /// The same for a store that answers for the snapshots from `oldest` on, and not just for those from its checkpoint on.
    pub fn reading_from(self, oldest: Time) -> Limits {
        Limits { oldest, ..self }
    }

    /// How long the background budget may delay the next step.
    pub fn max_delay(self, engine: &Engine) -> Duration {
        // Writes are refused if the disk fills, so once room is short they depend on these steps.
        if self.garbage < MAX_GARBAGE {
            return Duration::ZERO;
        }
        let version = engine.version();
        let steps = 1 + version.file_bytes / engine.sizes.table;
        let room = 1.0 - version.runs.len() as f64 / (MAX_RUNS / 2) as f64;
        MAX_STEP_DELAY.min(self.purge_after.mul_f64(SWEEP_DELAY_SHARE / steps as f64)).mul_f64(room.max(0.0))
    }

    /// The first time, from `time` on, at which this store may begin a sweep.
    fn next_sweep(self, time: Time) -> Time {
        let period = (self.purge_after.as_micros() as u64 / 2).max(1);
        let offset = (self.phase * period as f64) as u64;
        Time(time.0 + (offset + period - time.0 % period) % period)
    }
}

/// The state of the search for garbage. Nothing is lost if it is forgotten.
#[derive(Default)]
pub struct Collector {
    /// Where to audit next, if the last audit found enough.
    next: Option<Place>,
    /// The tables' worth of rows that may be read in vain. An audit may take it below zero.
    credit: f64,
    /// The number of the last fold that earned credit.
    fold: u64,
    /// Files of blobs in which a sweep has found a dead value, and which it empties on its way.
    emptying: BTreeSet<u64>,
    /// Without it, files of blobs are emptied at full speed.
    pace: Option<Pace>,
    oversized: Oversized,
    eraser: Eraser,
}

/// The places that are passed over, each with the free bytes that were too few for it. That is in merges, or else in
/// rewriting one run, whose id comes first.
type Oversized = BTreeMap<(Option<u64>, Place), u64>;

/// Spreads the emptying of the files of blobs that a sweep has left over the time that remains for it.
struct Pace {
    /// When the sweep was due to begin.
    sweep_start: Time,
    /// When it took its last step.
    sweep_end: Time,
    /// The most bytes that there have been to rewrite since.
    bytes: f64,
}

impl Pace {
    /// Whether a step is due, with this many bytes left to rewrite.
    fn is_due(&mut self, left: f64, now: Time, purge_after: Duration) -> bool {
        // All must be done half of `purge_after` after the sweep's start, and the rest of that is slack.
        let end = self.sweep_start + purge_after / 3;
        self.bytes = self.bytes.max(left);
        left * end.since(self.sweep_end).as_secs_f64() >= self.bytes * end.since(now).as_secs_f64()
    }
}

/// Has a worker take steps while there are any.
pub struct Compactor {
    /// The worker has it during a step.
    collector: Option<Collector>,
    /// The limits under which there was last nothing to do, unless the rows have changed since.
    idle_under: Option<Limits>,
}

impl Default for Compactor {
    fn default() -> Compactor {
        Compactor { collector: Some(Collector::default()), idle_under: None }
    }
}

impl Compactor {
    /// Notes that the rows have changed, so there may be work.
    pub fn wake(&mut self) {
        self.idle_under = None;
    }

    /// Whether folds should wait for it.
    pub fn is_behind(&self, engine: &Engine) -> bool {
        self.collector.is_none() && engine.version().runs.len() >= MAX_RUNS
    }

    /// Starts a step if there may be one.
    pub fn poll(&mut self, engine: &Arc<Engine>, limits: Limits, workers: &mut Workers) {
        let is_due = |_: &mut Collector| self.idle_under.replace(limits) != Some(limits);
        let Some(mut collector) = self.collector.take_if(is_due) else { return };
        let engine = engine.clone();
        workers.run_within(Lane::Merge, limits.max_delay(&engine), move || {
            let has_worked = match step(&engine, limits, &mut collector) {
                // It is tried again when the rows next change.
                Err(Fault::Full(_)) => false,
                outcome => engine.unless_damaged(outcome)? == Some(true),
            };
            Ok(Done::Compacted(Compacted { collector, has_worked }))
        });
    }

    /// Takes a worker's outcome.
    pub fn compacted(&mut self, outcome: Compacted) {
        self.collector = Some(outcome.collector);
        if outcome.has_worked {
            self.wake();
        }
    }
}

/// What came of looking for a step.
pub struct Compacted {
    collector: Collector,
    has_worked: bool,
}

/// Some runs, and the span in which to rewrite them. The output may be the oldest input.
struct Step {
    merge: Merge,
    span: Span,
    /// It stops short of the end of the span once it has written this many tables.
    max_tables: u64,
}

impl Step {
    /// The id of its input, if it has only one.
    fn run(&self) -> Option<u64> {
        Some(self.merge.output).filter(|&output| self.merge.inputs == [output])
    }
}

/// What merging a span of all runs would do.
struct Audit {
    span: Span,
    /// The bytes that would be dropped, blobs included.
    dead: u64,
    /// The part of all the bytes that those are.
    dead_share: f64,
    /// The bytes of rows that would be written.
    rewritten: u64,
    /// The bytes of rows that were read to find this out, roughly.
    read: u64,
    /// See [`Merger::has_dropped`].
    has_deleted: bool,
    /// The files of blobs in which a value would be dropped.
    dead_in: BTreeSet<u64>,
}

impl Audit {
    fn of_nothing(span: Span) -> Audit {
        Audit {
            span,
            dead: 0,
            dead_share: 0.0,
            rewritten: 0,
            read: 0,
            has_deleted: false,
            dead_in: BTreeSet::new(),
        }
    }
}

/// Takes the most useful step, and returns whether there was one.
pub fn step(engine: &Engine, limits: Limits, collector: &mut Collector) -> Result<bool> {
    if !collector.oversized.is_empty() {
        let free = engine.free_bytes()?;
        collector.oversized.retain(|_, too_few| free <= *too_few + engine.sizes.table);
    }
    let (version, known) = (engine.version(), collector.oversized.len());
    if collector.eraser.step(engine, &version, limits.garbage)? {
        return Ok(true);
    }
    let oversized = std::mem::take(&mut collector.oversized).into();
    let listed = version.purge.blob_files.iter().copied();
    let to_empty = listed.filter(|&file| !collector.eraser.has_taken(file)).collect();
    let (relocated, dropped) = Default::default();
    let mut planner = Planner { engine, version: &version, limits, to_empty, relocated, dropped, oversized };
    let outcome = planner.step(collector);
    collector.eraser.note(planner.dropped.into_inner());
    collector.oversized = planner.oversized.into_inner();
    if collector.oversized.len() > known { Ok(true) } else { outcome }
}

struct Planner<'a> {
    engine: &'a Engine,
    version: &'a Version,
    limits: Limits,
    /// The files of blobs that are to be emptied, and those that are being emptied.
    to_empty: Vec<u64>,
    relocated: BTreeSet<u64>,
    /// The blobs that its step has dropped. Those that it has moved are not among them, as their files are being emptied.
    dropped: RefCell<BTreeSet<Value>>,
    oversized: RefCell<Oversized>,
}

impl Planner<'_> {
    fn step(&mut self, collector: &mut Collector) -> Result<bool> {
        // Any merge may drop an expired key and leave its bytes for a sweep, so that is made due first.
        let purge = &self.version.purge;
        if purge.oldest_change.is_none() && purge.sweep.is_none() && self.has_expired_keys() {
            let now = self.version.checkpoint.as_ref().map(|checkpoint| checkpoint.base);
            return self
                .engine
                .commit(|version| version.purge.oldest_change = version.purge.oldest_change.or(now))
                .map(|()| true);
        }
        let wasteful = self.wasteful_blob_files();
        if !wasteful.is_empty() {
            collector.pace = None;
            return self.engine.commit(|version| version.purge.blob_files.extend(wasteful)).map(|()| true);
        }
        self.relocated = self.blob_files_to_empty();
        let mut step = self.wasteful_table();
        if self.limits.garbage < MAX_GARBAGE && self.version.runs.len() < MAX_RUNS / 2 {
            step = step.or_else(|| self.table_with_relocated_blobs());
        }
        step = step
            .or_else(|| self.smallest_merge())
            .or_else(|| self.table_with_relocated_blobs().filter(|_| self.are_blobs_due(collector)));
        match step {
            Some(step) => self.take(step, |_, _| {}).map(|_| true),
            // No merge can go on, so any span of all runs may be merged.
            None => Ok(self.collect(collector)? || self.sweep(collector)?),
        }
    }

    /// The first part of `span` in which no place is passed over, by a merge or by the rewriting of one `run`.
    fn first_part(&self, span: Span, run: Option<u64>) -> Option<Span> {
        let oversized = self.oversized.borrow();
        let passed = oversized.keys().filter(|it| it.0 == run).map(|&(_, it)| Span { first: it, last: it });
        Spans::from_iter(passed).complement().within(span).next()
    }

    fn is_input(&self, run: &Run) -> bool {
        self.version.merges.iter().any(|merge| merge.inputs.contains(&run.id))
    }

    /// Whether a new merge may take it.
    fn is_free(&self, run: &Run) -> bool {
        let is_output = self.version.merges.iter().any(|merge| merge.output == run.id);
        run.fold <= self.limits.fold && !is_output && !self.is_input(run)
    }

    /// A step that rewrites, where it is, the first table that is wanted.
    fn rewrite(&self, is_wanted: impl Fn(&Run, &Slice) -> bool) -> Option<Step> {
        self.version.runs.iter().find_map(|run| {
            run.slices.iter().filter(|slice| is_wanted(run, slice)).find_map(|first| {
                let last = run.slices.iter().rfind(|slice| Arc::ptr_eq(&slice.table, &first.table))?;
                let span =
                    Span { first: self.first_part(first.span, Some(run.id))?.first, last: last.span.last };
                let merge = Merge { inputs: vec![run.id], output: run.id };
                Some(Step { merge, span: self.first_part(span, Some(run.id))?, max_tables: 1 })
            })
        })
    }

    /// Whether so many dead bytes are worth much rewriting, given the size of the whole store.
    fn is_worthwhile(&self, dead: f64) -> bool {
        dead > self.limits.garbage / 2.0 * self.version.file_bytes as f64
    }

    fn wasteful_table(&self) -> Option<Step> {
        let tables = self.version.tables();
        let cut = tables.values().map(|(table, share)| (1.0 - share) * table.file.handle.length() as f64);
        let garbage = if self.is_worthwhile(cut.sum()) { self.limits.garbage } else { MAX_GARBAGE };
        let pinned = self.version.set_aside_files();
        self.rewrite(|run, slice| {
            let number = slice.table.file.number();
            let is_sparse = || 1.0 - tables[&number].1 > garbage && !pinned.contains(&number);
            slice.table.is_damaged() || is_sparse() && !self.is_input(run)
        })
    }

    fn table_with_relocated_blobs(&self) -> Option<Step> {
        self.relocated.iter().find_map(|&file| self.rewrite(|_, slice| slice.table.blob_file(file).is_some()))
    }

    /// Whether the emptying of files of blobs is behind its pace, or has none.
    fn are_blobs_due(&self, collector: &mut Collector) -> bool {
        let paced = collector.pace.as_mut().zip(self.version.checkpoint.as_ref());
        paced.is_none_or(|(pace, saved)| {
            pace.is_due(self.bytes_to_relocate(), saved.base, self.limits.purge_after)
        })
    }

    /// About what it takes to empty all the files of blobs that are to be. They are taken a batch at a time, and a
    /// table is rewritten once for each batch that it refers to.
    fn bytes_to_relocate(&self) -> f64 {
        let (usage, mut bytes, mut batches) = (self.version.blob_usage(), 0.0, BTreeMap::new());
        for number in &self.to_empty {
            batches.insert(number, (bytes / self.room_to_relocate()) as u64);
            bytes += usage[number].1 as f64;
        }
        for (table, share) in self.version.tables().into_values() {
            let own =
                BTreeSet::from_iter(table.footer.blobs.iter().filter_map(|(number, _)| batches.get(number)));
            bytes += own.len() as f64 * share * table.file.handle.length() as f64;
        }
        bytes
    }

    /// The files of blobs that are largely dead, and are not yet to be emptied. To empty any file may take
    /// rewriting every table, so there are none until together they are worth it.
    fn wasteful_blob_files(&self) -> Vec<u64> {
        let (mut usage, pinned) = (self.version.blob_usage(), self.version.set_aside_files());
        usage.retain(|number, (length, used)| {
            (*used as f64) < (1.0 - self.limits.garbage) * *length as f64
                && !pinned.contains(number)
                && !self.version.purge.blob_files.contains(number)
        });
        let dead: u64 = usage.values().map(|(length, used)| length - used).sum();
        if self.is_worthwhile(dead as f64) { usage.into_keys().collect() } else { Vec::new() }
    }

    /// The bytes of blobs that may have been moved out of files that are not yet empty.
    fn room_to_relocate(&self) -> f64 {
        self.version.file_bytes as f64 * MAX_RELOCATED.min(self.limits.garbage / 2.0)
    }

    /// Adds files of blobs to those that a sweep empties on its way, while there is room. Each counts in
    /// full, as it may stay on the disk until the sweep ends.
    fn empty_in_sweep(&self, files: &mut BTreeSet<u64>, found: BTreeSet<u64>) {
        let usage = self.version.blob_usage();
        files.retain(|number| usage.contains_key(number));
        let mut bytes: u64 = files.iter().map(|number| usage[number].0).sum();
        for number in found {
            if (bytes as f64) < self.room_to_relocate() && files.insert(number) {
                bytes += usage[&number].0;
            }
        }
    }

    /// Takes out those files of blobs whose dead values can be erased, unless they will soon be joined or be largely dead.
    fn leave_for_erasing(&self, files: &mut BTreeSet<u64>, eraser: &Eraser) {
        let usage = self.version.blob_usage();
        files.retain(|&number| {
            let (length, used) = usage[&number];
            length < self.engine.sizes.table / SMALL_FILES_A_TABLE
                || (used as f64) < (1.0 - self.limits.garbage / 4.0) * length as f64
                || !eraser.knows(number)
        });
    }

    /// The oldest few of the files of blobs that are to be emptied.
    fn blob_files_to_empty(&self) -> BTreeSet<u64> {
        let usage = self.version.blob_usage();
        let mut room = self.room_to_relocate();
        let fits = |number: &u64| {
            let fits = room >= 0.0;
            room -= usage[number].1 as f64;
            fits
        };
        self.to_empty.iter().copied().take_while(fits).collect()
    }

    /// The next step of whichever merge has least left to do, be it under way or due.
    fn smallest_merge(&self) -> Option<Step> {
        let stretches = self.version.runs.split(|run| !self.is_free(run));
        let due = stretches.flat_map(|runs| self.tiers(runs)).filter(|tier| tier.len() >= FANOUT);
        let merges = self
            .version
            .merges
            .iter()
            .cloned()
            .chain(due.map(|tier| self.merge_of(tier, self.engine.new_run_id())));
        let left = |merge: &Merge| {
            merge.inputs.iter().filter_map(|&id| self.version.run(id)).map(|run| run.row_bytes()).sum::<f64>()
        };
        merges.filter_map(|merge| self.next_step(merge)).min_by_key(|step| left(&step.merge) as u64)
    }

    /// Groups adjacent runs. The oldest tier ends with the newest run that is nearly the largest.
    fn tiers<'r>(&self, mut runs: &'r [Arc<Run>]) -> impl Iterator<Item = &'r [Arc<Run>]> {
        // Below this, what a merge costs is its syncs.
        let floor = self.engine.sizes.table as f64 / 256.0;
        let size = move |run: &Arc<Run>| run.row_bytes().max(floor);
        std::iter::from_fn(move || {
            let largest = runs.iter().map(size).reduce(f64::max)?;
            runs.split_off(runs.iter().position(|run| size(run) * TIER_RATIO >= largest)?..)
        })
    }

    /// The files of blobs whose values are to move when these slices are rewritten. Small files are joined,
    /// which keeps the number of files in proportion to their bytes. A value moves only into a file at least
    /// twice the size, so it moves a logarithmic number of times.
    fn blob_files_to_move(&self, slices: &[Slice]) -> BTreeSet<u64> {
        let (mut small, mut moved) = (BTreeMap::<u64, f64>::new(), 0.0);
        for Slice { table, share, .. } in slices {
            for (file, &(number, bytes)) in table.blob_files.iter().zip(&table.footer.blobs) {
                if self.relocated.contains(&number) {
                    moved += share * bytes as f64;
                } else if file.handle.length() < self.engine.sizes.table / SMALL_FILES_A_TABLE {
                    *small.entry(number).or_default() += share * bytes as f64;
                }
            }
        }
        let mut small = self.with_room_to_join(small);
        small.sort_by(|a, b| a.1.total_cmp(&b.1));
        moved += small.iter().map(|(_, bytes)| bytes).sum::<f64>();
        while let Some((_, bytes)) = small.pop_if(|(_, bytes)| 2.0 * *bytes > moved) {
            moved -= bytes;
        }
        small.into_iter().map(|(number, _)| number).chain(self.relocated.iter().copied()).collect()
    }

    /// As many of the `small` files of blobs as there is room to have on the disk twice, beside those that are being emptied. One may
    /// stay there until every place has been rewritten, as an import's do. The emptiest come first, so each step goes on with the same ones.
    fn with_room_to_join(&self, small: BTreeMap<u64, f64>) -> Vec<(u64, f64)> {
        let (usage, mut small) = (self.version.blob_usage(), Vec::from_iter(small));
        let live_share = |number: u64| usage[&number].1 as f64 / usage[&number].0.max(1) as f64;
        small.sort_by(|a, b| live_share(a.0).total_cmp(&live_share(b.0)));
        let mut room = self.room_to_relocate().max(self.engine.sizes.table as f64);
        room -= self.relocated.iter().flat_map(|number| usage.get(number)).map(|it| it.0 as f64).sum::<f64>();
        small.retain(|(number, _)| {
            room -= usage[number].0 as f64;
            room >= 0.0
        });
        small
    }

    fn merge_of(&self, runs: &[Arc<Run>], output: u64) -> Merge {
        Merge { inputs: runs.iter().map(|run| run.id).collect(), output }
    }

    fn next_step(&self, merge: Merge) -> Option<Step> {
        let start = |run: &Arc<Run>| run.slices.iter().find_map(|slice| self.first_part(slice.span, None));
        let first = merge.inputs.iter().filter_map(|&id| start(self.version.run(id)?)).min()?.first;
        // A span that was copied in behind the merge is a step of its own.
        let output = self.version.run(merge.output).into_iter().flat_map(|run| &run.slices);
        let next = output.map(|slice| slice.span.first).find(|&place| place > first);
        let last = Place(next.map_or(u64::MAX, |place| place.0 - 1));
        Some(Step { merge, span: self.first_part(Span { first, last }, None)?, max_tables: 1 })
    }

    /// All the runs that the history allows to be merged.
    fn old_runs(&self) -> &[Arc<Run>] {
        &self.version.runs[self.version.runs.partition_point(|run| run.fold > self.limits.fold)..]
    }

    /// Audits a span if that is due, and merges it if enough there is dead. Returns whether it audited.
    fn collect(&self, collector: &mut Collector) -> Result<bool> {
        let (purge, garbage) = (&self.version.purge, self.limits.garbage);
        // The less room there is, the smaller the garbage that matters and the sooner it must be found.
        let earned = AUDITED_TABLES_A_FOLD * (MAX_GARBAGE / garbage).powf(2.5);
        let folds = self.version.folds - std::mem::replace(&mut collector.fold, self.version.folds);
        collector.credit = (collector.credit + earned * folds as f64).min(earned);
        let may_have_garbage = self.old_runs().len() > 1
            && (purge.oldest_change.is_some() || purge.sweep.is_some())
            || self.has_expired_keys();
        let first = match collector.next.take().filter(|_| may_have_garbage) {
            Some(next) => next,
            None if may_have_garbage && collector.credit > 0.0 => self.draw_place()?,
            None => return Ok(false),
        };
        let audit = self.audit(first)?;
        if audit.dead as f64 > garbage * (audit.dead + audit.rewritten) as f64 {
            let last = self.take(self.merge_of_all(audit.span), |_, _| {})?;
            collector.next = Some(Place(last.0.wrapping_add(1)));
        } else {
            collector.credit -=
                (audit.read as f64 / self.engine.sizes.table as f64).max(AUDITED_TABLES_A_FOLD);
        }
        Ok(true)
    }

    /// Draws a byte of the old runs, blobs included, and returns where to begin an audit that covers it.
    fn draw_place(&self) -> Result<Place> {
        let slices = || self.old_runs().iter().flat_map(|run| &run.slices);
        let bytes = |slice: &Slice| slice.share * slice.table.bytes_with_blobs() as f64;
        let draw = xxh3_64(&self.engine.new_run_id().to_le_bytes()) as f64 / u64::MAX as f64;
        let mut left = draw * slices().map(bytes).sum::<f64>();
        let Some(slice) = slices().find(|slice| {
            left -= bytes(slice);
            left < 0.0
        }) else {
            return Ok(Place(0));
        };
        // One key may hold most of a table, so the place cannot be told without reading it.
        let reader = Reader::new(Rows::default(), Mode::Scan);
        let (mut cursor, mut pacer) = (RunCursor::new(vec![slice.clone()], &reader)?, Pacer::default());
        let mut place = slice.span.first;
        left += bytes(slice);
        while let Some(row) = cursor.current.as_ref().filter(|_| left >= 0.0 && place < slice.span.last) {
            place = row.place();
            left -= (row.key().stored_bytes() + row.cell().map_err(|it| it.at(place))?.length()) as f64;
            cursor.advance(&reader)?;
            pacer.tick();
        }
        // A merge that began within a table of the oldest run would leave that one cut.
        let mut oldest = self.oldest_slices_from(place).map(|slice| slice.span);
        let start = oldest.next().map_or(place, |span| span.first.min(place));
        let before = Spans::from(Span { first: start, last: place })
            .difference(&Span { first: place, last: place }.into());
        let lead: f64 =
            self.old_runs().iter().flat_map(|run| run.within(&before)).map(|it| it.row_bytes()).sum();
        Ok(if lead < (MAX_AUDITED_TABLES * self.engine.sizes.table) as f64 { start } else { place })
    }

    /// The slices of the oldest run that end at or after a place.
    fn oldest_slices_from(&self, place: Place) -> impl Iterator<Item = &Slice> {
        let slices = self.old_runs().last().map_or(&[][..], |run| &run.slices);
        slices[slices.partition_point(|slice| slice.span.last < place)..].iter()
    }

    /// Merges about a table's worth of the old runs from a place on, and writes nothing. If it can, it ends
    /// where a table of the oldest run does.
    fn audit(&self, first: Place) -> Result<Audit> {
        let (sizes, mut bytes) = (self.engine.sizes, 0.0);
        let end = self.oldest_slices_from(first).find(|slice| {
            bytes += slice.row_bytes();
            bytes >= sizes.table as f64 / 2.0
        });
        let span = Span { first, last: end.map_or(Place(u64::MAX), |slice| slice.span.last) };
        let alone = if let [run] = self.old_runs() { Some(run.id) } else { None };
        let Some(mut span) = self.first_part(span, alone) else { return Ok(Audit::of_nothing(span)) };
        let inputs = Vec::from_iter(self.old_runs());
        let (mut merger, mut pacer) = (self.merger(&inputs, span, true)?, Pacer::default());
        let (mut kept, mut rewritten, mut blobs_kept) = (0, 0, BTreeMap::new());
        loop {
            if merger.passed.rows >= MAX_AUDITED_TABLES * sizes.table
                && let Some(next) = merger.boundary()
            {
                span.last = Place(next.0 - 1);
                break;
            }
            let mut count = |key: RowKey, cell: Cell| {
                kept += key.stored_bytes() + cell.length();
                rewritten += key.stored_bytes() + cell.stored_bytes();
                if let Cell::Blob(blob) = cell {
                    *blobs_kept.entry(blob.file.number()).or_default() += blob.length;
                }
                Ok(())
            };
            if !merger.step(&mut count)? {
                break;
            }
            pacer.tick();
        }
        let dead = merger.passed.total().saturating_sub(kept);
        let has_lost = |(file, bytes): &(&u64, &u64)| blobs_kept.get(*file) < Some(*bytes);
        let dead_in = merger.passed.blobs.iter().filter(has_lost).map(|(file, _)| *file).collect();
        Ok(Audit {
            span,
            dead,
            dead_share: dead as f64 / merger.passed.total().max(1) as f64,
            rewritten,
            read: merger.passed.rows,
            has_deleted: merger.has_dropped,
            dead_in,
        })
    }

    /// Begins to merge a span of some runs, the newest first.
    fn merger(&self, inputs: &[&Arc<Run>], span: Span, is_bottom: bool) -> Result<Merger> {
        let mut merger = Merger::new(inputs.iter().map(|run| run.within(&span.into())).collect(), is_bottom)?;
        if is_bottom {
            let others = self.version.runs.iter().rev().filter(|run| inputs.iter().all(|it| it.id != run.id));
            let others = Vec::from_iter(others.map(|run| run.within(&span.into())));
            let newer = Reader::new(Rows::uncommitted(&others, &self.version.imports), Mode::Waiting).into();
            merger.expired = Expired::Purged { oldest: self.oldest_snapshot(), newer };
        }
        Ok(merger)
    }

    /// A step that merges a span of all the old runs into the oldest. There must be one.
    fn merge_of_all(&self, span: Span) -> Step {
        let runs = self.old_runs();
        Step { merge: self.merge_of(runs, runs[runs.len() - 1].id), span, max_tables: MAX_AUDITED_TABLES + 1 }
    }

    /// Takes the next step of a sweep if one is due, and returns whether it was.
    fn sweep(&mut self, collector: &mut Collector) -> Result<bool> {
        let Some(now) = self.version.checkpoint.as_ref().map(|checkpoint| checkpoint.base) else {
            return Ok(false);
        };
        let Some(sweep) = self.version.purge.sweep else { return self.begin_sweep(now) };
        collector.pace = Some(Pace { sweep_start: sweep.start, sweep_end: now, bytes: 0.0 });
        let Some(mut first) = sweep.next else {
            let cut = self.version.cut_tables();
            let step = self.rewrite(|_, slice| cut.contains(&slice.table.file.number()));
            return match step {
                Some(step) => self.take(step, |_, _| {}).map(|_| true),
                // What is left of those tables is passed over, so another sweep must follow.
                None => self
                    .engine
                    .commit(|version| {
                        version.end_sweep();
                        version.purge.oldest_change.get_or_insert(now);
                    })
                    .map(|()| true),
            };
        };
        // Half of `purge_after` is left for the sweep and for the blobs, which share it by their bytes.
        let rows = self.version.runs.iter().map(|run| run.row_bytes()).sum::<f64>();
        let length =
            (self.limits.purge_after / 4).mul_f64(rows / (self.version.file_bytes as f64).max(rows + 1.0));
        let is_due = |place: Place| sweep.start + length.mul_f64(place.0 as f64 / u64::MAX as f64) <= now;
        if self.limits.fold < sweep.fold || !is_due(first) {
            return Ok(false);
        }
        let after = |last: Place| last.0.checked_add(1).map(Place);
        let is_partial = !self.oversized.borrow().is_empty();
        let pass = |version: &mut Version, last| {
            version.purge.sweep = Some(Sweep { next: after(last), ..sweep });
            version.purge.oldest_change = version.purge.oldest_change.or(is_partial.then_some(now));
        };
        for audits in 1.. {
            let Audit { span, has_deleted, mut dead_in, dead_share, .. } = self.audit(first)?;
            if has_deleted {
                if dead_share <= self.limits.garbage {
                    self.leave_for_erasing(&mut dead_in, &collector.eraser);
                }
                // These files must soon be emptied in any case. To leave that would rewrite the same rows again.
                self.empty_in_sweep(&mut collector.emptying, dead_in);
                self.relocated.extend(&collector.emptying);
                self.take(self.merge_of_all(span), pass)?;
            } else if let Some(next) = after(span.last).filter(|&it| audits < MAX_AUDITS_A_STEP && is_due(it))
            {
                first = next;
                continue;
            } else {
                self.engine.commit(|version| pass(version, span.last))?;
            }
            break;
        }
        Ok(true)
    }

    /// The snapshot by which expired keys are purged. It is well before the checkpoint even if the history is short, as a
    /// request that is no older than that may read a later snapshot.
    fn oldest_snapshot(&self) -> Time {
        let saved = self.version.checkpoint.as_ref().map_or(Time::ZERO, |checkpoint| checkpoint.base);
        self.limits.oldest.min(saved - MAX_LATENESS)
    }

    /// Whether any table of the old runs may have a key that is due to be purged.
    fn has_expired_keys(&self) -> bool {
        let lapsed = self.oldest_snapshot() - MAX_LATENESS;
        let tables = self.old_runs().iter().flat_map(|run| &run.slices).map(|slice| &slice.table);
        tables.flat_map(|table| table.footer.dated.values()).any(|&date| date < lapsed)
    }

    fn begin_sweep(&self, now: Time) -> Result<bool> {
        let start = self.version.purge.oldest_change.map(|time| self.limits.next_sweep(time));
        let Some(start) = start.filter(|&start| start <= now) else { return Ok(false) };
        tracing::info!("the store begins a sweep of its rows, to remove deleted data");
        self.oversized.borrow_mut().clear();
        self.engine.commit(|version| {
            let fold = version.runs.iter().map(|run| run.fold).max().unwrap_or(0);
            version.purge.sweep = Some(Sweep { start, fold, next: Some(Place(0)) });
            version.purge.oldest_change = None;
        })?;
        Ok(true)
    }

    /// Takes a step, and returns the last place that it came to. Unless the step turns out to be in vain,
    /// `note` is given that place and the version that is about to be committed.
    fn take(&self, step: Step, note: impl FnOnce(&mut Version, Place)) -> Result<Place> {
        let (free, mut current, mut largest) = (self.engine.free_bytes()?, (0, Place(0)), (0, Place(0)));
        let mut count = |place, bytes| {
            current = (bytes + if place == current.1 { current.0 } else { 0 }, place);
            largest = largest.max(current);
        };
        let run = step.run();
        let outcome = self.write(step, free, &mut count, note);
        if let (Err(Fault::Full(_)), (bytes, place)) = (&outcome, largest)
            && bytes > self.engine.sizes.table.max(free / 2)
        {
            tracing::warn!(free, "the rows of one id do not fit in the free space, so they are not merged");
            self.oversized.borrow_mut().insert((run, place), free);
        }
        outcome
    }

    /// The work of [`Planner::take`]. It tells `count` the place and the size of each row that it writes.
    fn write(
        &self,
        step: Step,
        free: u64,
        count: &mut dyn FnMut(Place, u64),
        note: impl FnOnce(&mut Version, Place),
    ) -> Result<Place> {
        let (Planner { engine, version, .. }, Step { merge, mut span, max_tables }) = (self, step);
        let inputs = Vec::from_iter(merge.inputs.iter().filter_map(|&id| version.run(id)));
        // To fill the disk in vain would hold up folds, and the ledgers that share it.
        let all = Vec::from_iter(inputs.iter().flat_map(|run| run.within(&span.into())));
        let rows = all.iter().map(Slice::row_bytes);
        if free < engine.sizes.table.min(rows.sum::<f64>() as u64) {
            return Err(Fault::Full("there is no room for a step of compaction".into()));
        }
        let max_tables = (free / engine.sizes.table / 2).clamp(1, max_tables);
        let is_bottom = version.runs.last().is_some_and(|oldest| merge.inputs.contains(&oldest.id));
        let mut merger = self.merger(&inputs, span, is_bottom)?;
        let (mut writer, mut pacer) = (engine.writer(), Pacer::default());
        writer.is_over_others = !is_bottom;
        let mut kept = BTreeSet::new();
        merger.passed.values = Some(BTreeSet::new());
        writer.relocated = self.blob_files_to_move(&all);
        for rows in 0.. {
            // Rows that are dropped fill no table, so they are counted too.
            let is_enough = writer.is_full() && writer.tables_ended() + 1 >= max_tables
                || rows > max_tables * engine.sizes.table / 16;
            if is_enough && let Some(next) = merger.boundary() {
                span.last = Place(next.0 - 1);
                break;
            }
            let mut push = |key: RowKey, cell: Cell| {
                let is_moved = matches!(cell, Cell::Blob(it) if writer.relocated.contains(&it.file.number()));
                if let Cell::Blob(blob) = cell {
                    kept.insert((blob.file.number(), blob.offset, blob.length));
                }
                count(
                    key.place,
                    key.stored_bytes() + if is_moved { cell.length() } else { cell.stored_bytes() },
                );
                writer.push(key, cell)
            };
            if !merger.step(&mut push)? {
                break;
            }
            pacer.tick();
        }

        let done = Spans::from(span);
        let before = Vec::from_iter(inputs.iter().map(|run| run.within(&done)));
        // The new slices bridge the gaps between the inputs'. A run that is rewritten alone must keep its
        // gaps, as a merge that it is the output of may have yet to fill them.
        let checkpoint = version.checkpoint.iter().filter(|_| merge.inputs != [merge.output]);
        let whole = checkpoint.flat_map(|checkpoint| checkpoint.whole.within(span));
        let slices =
            writer.finish(&before.iter().flatten().map(|slice| slice.span).chain(whole).collect())?;
        // A narrow span may have held most of a table, if a large key is there.
        let tables = version.tables();
        let share_left = |&(number, bytes): &(u64, u64)| {
            let (table, share) = tables[&number];
            (number, (share - bytes as f64 / table.bytes_with_blobs() as f64).max(f64::EPSILON))
        };
        let shares_left = BTreeMap::from_iter(merger.passed.tables.iter().map(share_left));
        let mut dropped = BTreeSet::new();
        engine.commit(|version| {
            // Part of the span may have been dropped, set aside or copied afresh meanwhile.
            let now = merge.inputs.iter().map(|&id| version.run(id).map(|run| run.within(&done)));
            if now.eq(before.into_iter().map(Some)) {
                version.advance_merge(merge, &done, slices);
                version.limit_shares(&shares_left);
                note(version, span.last);
                dropped = &merger.passed.values.take().unwrap_or_default() - &kept;
            }
        })?;
        self.dropped.replace(dropped);
        Ok(span.last)
    }
}
