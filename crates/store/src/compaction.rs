//! Which runs are merged, and when. All of it is done in **steps**, each of which rewrites about one
//! table's worth of one span and commits. So a large merge gives way to small ones, survives a restart,
//! and needs little free space.
//!
//! There are four reasons for a step:
//!
//! - **Tiers.** [`FANOUT`] runs of about one size become one, as in Lucene's `LogMergePolicy`. A row is
//!   written once for each tier, and a read has a few runs of each to look in.
//! - **Garbage.** Writes are blind, so nobody knows what they have overwritten. But places are hashes,
//!   so merging a sliver of every run, and writing nothing, measures what merging all would free.
//! - **Age.** A change that is half of `purge_after` old has every run merged, and then every file of
//!   blobs rewritten that holds a dead value. That is how deleted data leaves the disk.
//! - **Waste.** A table that is damaged or mostly cut away is rewritten, and so are blobs in files that
//!   are mostly dead.
//!
//! A run is never merged while the history needs the rows from before it. Old snapshots can therefore
//! be read from the current runs, and keep no replaced table on the disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lattice::{Place, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::engine::{Cell, Engine, Fault, Merge, Result, RowKey, Run, Slice, Version};
use crate::layout::Merger;
use crate::leisure::Pacer;
use crate::spans::Spans;
use crate::workers::{Done, Lane, Workers};

/// More would write each row less often, and give reads more runs to look in.
const FANOUT: usize = 6;
/// Runs are of one tier if the largest is no more than this many times another.
const TIER_RATIO: f64 = 3.8;
/// Folds wait for merges when there are this many runs.
const MAX_RUNS: usize = 48;
/// The rows that one measurement of garbage reads, as a part of a table.
const SAMPLES_A_TABLE: f64 = 128.0;
/// Files of blobs are emptied this part of the store at a time, which is the room that that takes.
const RELOCATED_SHARE: u64 = 8;

/// What the rest of the store asks of compaction.
#[derive(Clone, Copy, PartialEq)]
pub struct Limits {
    /// No run of a later fold may be merged.
    pub fold: u64,
    /// Deleted data must have left the disk within this time.
    pub purge_after: Duration,
    pub is_full: bool,
}

impl Limits {
    /// The part of some bytes that may be dead before they are rewritten.
    fn garbage(self) -> f64 {
        if self.is_full { 0.05 } else { 0.45 }
    }
}

/// Has a worker take steps while there are any.
#[derive(Default)]
pub struct Compactor {
    is_busy: bool,
    /// The limits under which there was last nothing to do, unless the rows have changed since.
    idle_under: Option<Limits>,
    /// The limits under which garbage was last measured.
    sampled_under: Option<Limits>,
}

impl Compactor {
    /// Notes that the rows have changed, so there may be work.
    pub fn wake(&mut self) {
        self.idle_under = None;
    }

    /// Whether folds should wait for it.
    pub fn is_behind(&self, engine: &Engine) -> bool {
        self.is_busy && engine.version().runs.len() >= MAX_RUNS
    }

    /// Starts a step if there may be one.
    pub fn poll(&mut self, engine: &Arc<Engine>, limits: Limits, workers: &mut Workers) {
        if self.is_busy || self.idle_under.replace(limits) == Some(limits) {
            return;
        }
        self.is_busy = true;
        let (engine, may_sample) = (engine.clone(), self.sampled_under != Some(limits));
        workers.run(Lane::Merge, move || {
            let outcome = match step(&engine, limits, may_sample) {
                // It is tried again when the rows next change.
                Err(Fault::Full(_)) => None,
                outcome => engine.unless_damaged(outcome)?,
            };
            Ok(Done::Compacted(outcome.map(|has_worked| Compacted { limits, has_worked })))
        });
    }

    /// Takes a worker's outcome, which is `None` if the step failed.
    pub fn compacted(&mut self, outcome: Option<Compacted>) {
        self.is_busy = false;
        match outcome {
            Some(Compacted { has_worked: true, .. }) => self.wake(),
            Some(Compacted { limits, .. }) => self.sampled_under = Some(limits),
            None => {}
        }
    }
}

/// What came of looking for a step.
pub struct Compacted {
    limits: Limits,
    has_worked: bool,
}

/// Some runs, and the span in which to rewrite them. The output may be the only input.
struct Step {
    merge: Merge,
    span: Span,
}

/// Takes the most useful step, and returns whether there was one.
pub fn step(engine: &Engine, limits: Limits, may_sample: bool) -> Result<bool> {
    let version = engine.version();
    let planner = Planner { engine, version: &version, limits };
    let relocated = planner.blob_files_to_empty();
    let mut step = planner.wasteful_table();
    if limits.is_full {
        step = step.or_else(|| planner.table_referring_to(&relocated));
    }
    step = step.or_else(|| planner.smallest_merge()).or_else(|| planner.table_referring_to(&relocated));
    if step.is_none() {
        step = planner.full_merge(may_sample)?;
    }
    step.map_or(Ok(false), |step| step.take(engine, &version, relocated).map(|()| true))
}

struct Planner<'a> {
    engine: &'a Engine,
    version: &'a Version,
    limits: Limits,
}

impl Planner<'_> {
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
            let first = run.slices.iter().find(|slice| is_wanted(run, slice))?;
            let last = run.slices.iter().rfind(|slice| Arc::ptr_eq(&slice.table, &first.table))?;
            let merge = Merge { inputs: vec![run.id], output: run.id, purges: false };
            Some(Step { merge, span: Span { first: first.span.first, last: last.span.last } })
        })
    }

    fn wasteful_table(&self) -> Option<Step> {
        let tables = self.version.tables();
        self.rewrite(|run, slice| {
            let is_sparse = || 1.0 - tables[&slice.table.file.number()].1 > self.limits.garbage();
            slice.table.is_damaged() || is_sparse() && !self.is_input(run)
        })
    }

    fn table_referring_to(&self, files: &BTreeSet<u64>) -> Option<Step> {
        let &first = files.first()?;
        self.rewrite(|_, slice| slice.table.blob_file(first).is_some())
    }

    /// The oldest few of the files of blobs that are to go.
    fn blob_files_to_empty(&self) -> BTreeSet<u64> {
        let (usage, garbage) = (self.version.blob_usage(), self.limits.garbage());
        // To empty any file may take rewriting every table, so it must be worth it for the whole store.
        let dead: u64 = usage.values().map(|(length, used)| length.saturating_sub(*used)).sum();
        let is_worthwhile = dead as f64 > garbage / 2.0 * self.version.file_bytes as f64;
        let is_doomed = |(number, (length, used)): &(u64, (u64, u64))| {
            self.version.purging.contains(number)
                || is_worthwhile && (*used as f64) < (1.0 - garbage / 2.0) * *length as f64
        };
        let mut bytes = 0;
        let fits = |(_, (length, _)): &(u64, (u64, u64))| {
            bytes += length;
            bytes - length <= self.version.file_bytes / RELOCATED_SHARE
        };
        usage.into_iter().filter(is_doomed).take_while(fits).map(|(number, _)| number).collect()
    }

    /// The next step of whichever merge has least left to do, be it under way or due.
    fn smallest_merge(&self) -> Option<Step> {
        let stretches = self.version.runs.split(|run| !self.is_free(run));
        let due = stretches.flat_map(|runs| self.tiers(runs)).filter(|tier| tier.len() >= FANOUT);
        let merges = self.version.merges.iter().cloned().chain(due.map(|tier| self.merge_of(tier, false)));
        let left = |merge: &Merge| {
            merge.inputs.iter().filter_map(|&id| self.version.run(id)).map(|run| run.row_bytes()).sum::<f64>()
        };
        merges.min_by_key(|merge| left(merge) as u64).and_then(|merge| self.next_step(merge))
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

    fn merge_of(&self, runs: &[Arc<Run>], purges: bool) -> Merge {
        Merge { inputs: runs.iter().map(|run| run.id).collect(), output: self.engine.new_run_id(), purges }
    }

    fn next_step(&self, merge: Merge) -> Option<Step> {
        let inputs = merge.inputs.iter().filter_map(|&id| self.version.run(id)?.slices.first());
        let first = inputs.map(|slice| slice.span.first).min()?;
        // A span that was copied in behind the merge is a step of its own.
        let output = self.version.run(merge.output).into_iter().flat_map(|run| &run.slices);
        let next = output.map(|slice| slice.span.first).find(|&place| place > first);
        Some(Step { merge, span: Span { first, last: Place(next.map_or(u64::MAX, |place| place.0 - 1)) } })
    }

    /// The first step of merging every run that the history allows. No merge may be under way.
    fn full_merge(&self, may_sample: bool) -> Result<Option<Step>> {
        let runs = &self.version.runs[self.version.runs.partition_point(|run| run.fold > self.limits.fold)..];
        let Some(checkpoint) = &self.version.checkpoint else { return Ok(None) };
        let mut unpurged = runs.iter().filter_map(|run| run.unpurged);
        let purges = unpurged.any(|time| checkpoint.base.since(time) >= self.limits.purge_after / 2);
        if purges {
            tracing::info!(runs = runs.len(), "the store merges all its runs, to remove deleted data");
        } else if may_sample && runs.len() > 1 && self.garbage_in(runs)? > self.limits.garbage() {
            tracing::debug!(
                runs = runs.len(),
                "the store merges all its runs, as much in them is overwritten"
            );
        } else {
            return Ok(None);
        }
        Ok(self.next_step(self.merge_of(runs, purges)))
    }

    /// The part of the runs' values that merging them would drop. It is the median of three samples,
    /// so that one odd key does not set off a merge of everything.
    fn garbage_in(&self, runs: &[Arc<Run>]) -> Result<f64> {
        let spans = Vec::from_iter(
            Spans::from_iter(runs.iter().flat_map(|run| &run.slices).map(|it| it.span)).iter(),
        );
        let (places, bytes) = (spans.iter().map(|it| it.fraction()), runs.iter().map(|run| run.row_bytes()));
        let sample_bytes = self.engine.sizes.table as f64 / SAMPLES_A_TABLE;
        let width =
            (places.sum::<f64>() * sample_bytes.max(4096.0) / bytes.sum::<f64>() * u64::MAX as f64) as u64;
        let mut shares = [0.0; 3];
        for (salt, share) in (0..).zip(&mut shares) {
            let draw = xxh3_64([self.limits.fold, salt].map(u64::to_le_bytes).as_flattened());
            let Span { first, last } = spans[draw as usize % spans.len()];
            let middle = first.0 + (draw.rotate_left(32) % (last.0 - first.0).max(1));
            let span = Span {
                first: Place(middle.saturating_sub(width / 2)),
                last: Place(middle.saturating_add(width / 2)),
            };
            let mut merger = Merger::new(runs.iter().map(|run| run.within(&span.into())).collect(), true)?;
            let mut kept = 0;
            let mut count = |_: RowKey, cell: Cell| {
                kept += cell.length();
                Ok(())
            };
            // A huge key is not read to its end.
            for _ in 0..(sample_bytes as usize / 16).max(1000) {
                if !merger.step(&mut count)? {
                    break;
                }
            }
            *share = merger.value_bytes.saturating_sub(kept) as f64 / merger.value_bytes.max(1) as f64;
        }
        shares.sort_by(f64::total_cmp);
        Ok(shares[1])
    }
}

impl Step {
    fn take(self, engine: &Engine, version: &Version, mut relocated: BTreeSet<u64>) -> Result<()> {
        let Step { merge, mut span } = self;
        let inputs = Vec::from_iter(merge.inputs.iter().filter_map(|&id| version.run(id)));
        // To fill the disk in vain would hold up folds, and the ledgers that share it.
        let rows = inputs.iter().flat_map(|run| run.within(&span.into())).map(|slice| slice.row_bytes());
        if engine.free_bytes()? < engine.sizes.table.min(rows.sum::<f64>() as u64) {
            return Err(Fault::Full("there is no room for a step of compaction".into()));
        }
        if inputs.len() > 1 {
            // Folds of few large values leave small files, which must not pile up.
            let is_small = |(_, (length, _)): &(u64, (u64, u64))| *length < engine.sizes.table / 32;
            relocated.extend(version.blob_usage().into_iter().filter(is_small).map(|(number, _)| number));
        }
        let is_bottom = version.runs.last().is_some_and(|oldest| merge.inputs.contains(&oldest.id));
        let mut merger = Merger::new(inputs.iter().map(|run| run.within(&span.into())).collect(), is_bottom)?;
        let (mut writer, mut pacer) = (engine.writer(), Pacer::default());
        writer.relocated = relocated;
        for rows in 0.. {
            // Rows that are dropped fill no table, so they are counted too.
            let is_enough = writer.is_full() || rows > engine.sizes.table / 16;
            if is_enough && let Some(next) = merger.boundary() {
                span.last = Place(next.0 - 1);
                break;
            }
            if !merger.step(&mut |key, cell| writer.push(key, cell))? {
                break;
            }
            pacer.tick();
        }

        let done = Spans::from(span);
        let before = Vec::from_iter(inputs.iter().map(|run| run.within(&done)));
        // A new run's slices bridge the gaps between its inputs'. An old run must keep its gaps, as a
        // merge that it is the output of may have yet to fill them.
        let checkpoint = version.checkpoint.iter().filter(|_| merge.inputs != [merge.output]);
        let whole = checkpoint.flat_map(|checkpoint| checkpoint.whole.within(span));
        let slices =
            writer.finish(&before.iter().flatten().map(|slice| slice.span).chain(whole).collect())?;
        engine.commit(|version| {
            // Part of the span may have been dropped, set aside or copied afresh meanwhile.
            let now = merge.inputs.iter().map(|&id| version.run(id).map(|run| run.within(&done)));
            if now.eq(before.into_iter().map(Some)) {
                version.advance_merge(merge, &done, slices);
            }
        })
    }
}
