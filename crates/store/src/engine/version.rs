//! Which tables hold the rows. A version is immutable once it is committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::{Reached, Time};
use hence_lattice::spans::{Spans, overlap};
use hence_lattice::{Family, Place, Span};
use serde::{Deserialize, Serialize};

use super::set_aside::SetAside;
use super::staging::{Imports, Staging};
use super::table::Table;
use crate::lineage::Lineage;

/// What the rows are. It is in the manifest, so it changes together with them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub cluster: u64,
    /// An older map might not list ranges that the store has taken since.
    pub map_version: u64,
    /// The rows in `whole` are the fold of every record up to `base`. Other rows mean nothing.
    pub base: Time,
    pub whole: Spans,
    /// The manifest has this in its appendix.
    #[serde(skip)]
    pub lineage: Lineage,
    /// How far the ledgers had come, by `base` or later. A store says this until it hears from them. It is in the fifth appendix.
    #[serde(skip)]
    pub reached: Reached,
}

impl Checkpoint {
    /// The `cluster` of the stores of a map.
    pub fn cluster_of(map: &hence_wire::map::Map) -> u64 {
        u64::from_le_bytes(blake3::derive_key("hence store disk", &map.secret).as_chunks().0[0])
    }
}

/// The rows that a table has in a span. Its other rows are as good as gone.
#[derive(Clone)]
pub struct Slice {
    pub table: Arc<Table>,
    pub span: Span,
    /// An estimate of the part of the table that it holds. Places are hashes, so that is usually close.
    pub share: f64,
    /// How many places all the table's slices had when it was written, modulo 2^64.
    pub(super) table_width: u64,
}

/// How many places some spans have, modulo 2^64.
pub(super) fn width(spans: impl Iterator<Item = Span>) -> u64 {
    spans.fold(0, |sum, span| sum.wrapping_add(span.last.0 - span.first.0).wrapping_add(1))
}

impl Slice {
    /// An estimate of the bytes of its rows, which is what a merge would rewrite. Blobs are left out.
    pub fn row_bytes(&self) -> f64 {
        self.share * self.table.file.handle.length() as f64
    }

    /// The number of each file of blobs that its table refers to, and an estimate of the part of that which it holds.
    pub fn blob_shares(&self) -> impl Iterator<Item = (u64, f64)> {
        let files = self.table.blob_files.iter().zip(&self.table.footer.blobs);
        files
            .map(|(file, &(number, bytes))| (number, self.share * bytes as f64 / file.handle.length() as f64))
    }
}

impl PartialEq for Slice {
    fn eq(&self, other: &Slice) -> bool {
        Arc::ptr_eq(&self.table, &other.table) && self.span == other.span
    }
}

/// Sorted rows, with at most one for each row key.
#[derive(Clone)]
pub struct Run {
    pub id: u64,
    /// The number of the newest fold that went into it.
    pub fold: u64,
    /// In order, and disjoint.
    pub slices: Vec<Slice>,
}

impl Run {
    /// A run that is no part of the rows, so that no fold has gone into it.
    pub fn new(id: u64, slices: Vec<Slice>) -> Run {
        Run { id, fold: 0, slices }
    }

    /// The sum of its slices' [`Slice::row_bytes`].
    pub fn row_bytes(&self) -> f64 {
        self.slices.iter().map(Slice::row_bytes).sum()
    }

    /// What it has in `spans`.
    pub fn within(&self, spans: &Spans) -> Vec<Slice> {
        let parts = spans.iter().flat_map(|wanted| {
            let onward = &self.slices[self.slices.partition_point(|slice| slice.span.last < wanted.first)..];
            onward.iter().map_while(move |slice| {
                let span = overlap(slice.span, wanted)?;
                let share = slice.share * (span.fraction() / slice.span.fraction());
                Some(Slice { table: slice.table.clone(), span, share, table_width: slice.table_width })
            })
        });
        parts.collect()
    }

    /// Puts `slices` in place of what it has in `spans`.
    pub fn replace(&mut self, spans: &Spans, slices: Vec<Slice>) {
        self.slices = self.within(&spans.complement());
        self.slices.extend(slices);
        self.slices.shrink_to_fit();
        self.slices.sort_by_key(|slice| slice.span);
        let is_disjoint = self.slices.is_sorted_by(|a, b| a.span.last < b.span.first);
        assert!(is_disjoint, "a run has one table for each place");
    }
}

/// A merge that is under way. It moves one span after another from its inputs to its output, which
/// lies just above them. So every step leaves a sound version, and frees the tables that it has passed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merge {
    /// Adjacent runs, newest first.
    pub inputs: Vec<u64>,
    pub output: u64,
}

/// How far deleted data has been removed from the disk. `compaction` says how that is done.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Purge {
    /// The time of the oldest change that came after the last sweep began.
    pub oldest_change: Option<Time>,
    pub sweep: Option<Sweep>,
    /// Files of blobs that hold dead values, and have yet to be emptied.
    pub blob_files: BTreeSet<u64>,
}

/// A pass over all places that is under way.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sweep {
    /// When it was due to begin.
    pub start: Time,
    /// It removes all that this fold and earlier ones have deleted.
    pub fold: u64,
    /// The first place that it has not passed, or `None` once only tables that have been cut are left.
    pub next: Option<Place>,
}

/// All that the manifest says.
#[derive(Clone, Default)]
pub struct Version {
    /// `None` until the first fold.
    pub checkpoint: Option<Checkpoint>,
    /// How many folds there have been.
    pub folds: u64,
    /// Newest first.
    pub runs: Vec<Arc<Run>>,
    pub merges: Vec<Merge>,
    pub purge: Purge,
    pub set_aside: Vec<SetAside>,
    pub staging: Option<Staging>,
    pub imports: Imports,
    /// The size of all the files that its runs use, staged ones included.
    pub file_bytes: u64,
    /// The memory that its tables take while they are open.
    pub footer_bytes: u64,
    /// The part of that which is staged.
    pub staged_bytes: u64,
}

impl Version {
    /// The rows as they are now.
    pub fn rows(&self) -> Rows {
        self.rows_after(self.folds)
    }

    /// The rows as an earlier fold left them. No run of it may have been merged with a later one.
    pub fn rows_after(&self, fold: u64) -> Rows {
        let runs = self.runs.iter().filter(|run| run.fold <= fold).cloned().collect();
        Rows { runs, fold: Some(fold), imports: self.imports.clone() }
    }

    /// The run with this id.
    pub fn run(&self, id: u64) -> Option<&Arc<Run>> {
        self.runs.iter().find(|run| run.id == id)
    }

    /// The slices of all runs.
    pub fn slices(&self) -> impl Iterator<Item = &Slice> {
        self.runs.iter().flat_map(|run| &run.slices)
    }

    /// Each table by its number, and the part of it that is in use.
    pub fn tables(&self) -> BTreeMap<u64, (&Arc<Table>, f64)> {
        let mut tables = BTreeMap::new();
        for slice in self.slices() {
            tables.entry(slice.table.file.number()).or_insert((&slice.table, 0.0)).1 += slice.share;
        }
        tables
    }

    /// About the bytes of the rows of its largest id, which is what a step of a merge may have to write. It leaves out
    /// tables of under `min_bytes`, and those in which that id has less than half.
    pub fn largest_id_bytes(&self, min_bytes: u64) -> u64 {
        let mut places = BTreeMap::<Place, u64>::new();
        for Slice { table, span, .. } in self.slices().filter(|it| it.table.file.handle.length() >= min_bytes)
        {
            let (place, bytes) = table.middle_place();
            *places.entry(place).or_default() += if span.contains(place) { bytes } else { 0 };
        }
        places.into_values().max().unwrap_or(0)
    }

    /// The numbers of the tables that have lost some of their places, and so may hold rows that are dead.
    pub fn cut_tables(&self) -> BTreeSet<u64> {
        let mut lost = BTreeMap::new();
        for slice in self.slices() {
            let lost = lost.entry(slice.table.file.number()).or_insert(slice.table_width);
            *lost = lost.wrapping_sub(width([slice.span].into_iter()));
        }
        lost.into_iter().filter(|&(_, lost)| lost > 0).map(|(number, _)| number).collect()
    }

    /// Lowers the estimates of the parts of tables that are in use, by number, to at most these.
    pub fn limit_shares(&mut self, limits: &BTreeMap<u64, f64>) {
        let tables = self.tables();
        let factor = |(number, limit): (&u64, &f64)| Some((*number, limit / tables.get(number)?.1));
        let factors = BTreeMap::from_iter(limits.iter().filter_map(factor).filter(|(_, it)| *it < 1.0));
        let is_lowered = |slice: &Slice| factors.contains_key(&slice.table.file.number());
        for run in self.runs.iter_mut().filter(|run| run.slices.iter().any(is_lowered)) {
            for slice in &mut Arc::make_mut(run).slices {
                slice.share *= factors.get(&slice.table.file.number()).unwrap_or(&1.0);
            }
        }
    }

    /// The tables of its runs and of the staged ones, each once.
    pub(super) fn all_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        let tables = self.slices().chain(self.staged_slices()).map(|slice| &slice.table);
        BTreeMap::from_iter(tables.map(|table| (table.file.number(), table))).into_values()
    }

    fn staged_slices(&self) -> impl Iterator<Item = &Slice> {
        let runs = self.staging.iter().flat_map(Staging::all_runs);
        runs.flat_map(|run| &run.slices)
    }

    /// The places for which it has rows, or claims that there are none.
    pub fn occupied(&self) -> Spans {
        let whole = self.checkpoint.iter().flat_map(|checkpoint| checkpoint.whole.iter());
        self.slices().map(|slice| slice.span).chain(whole).collect()
    }

    /// The places whose rows have been set aside.
    pub fn damaged(&self) -> Spans {
        self.set_aside.iter().flat_map(|kept| kept.spans.iter()).collect()
    }

    /// The part of what is set aside that was whole, and so can be brought up to date if it is read again.
    pub fn recoverable(&self) -> Spans {
        self.set_aside.iter().filter(|kept| kept.base.is_some()).flat_map(|kept| kept.spans.iter()).collect()
    }

    /// Drops all that it has in `spans`, which are then not whole.
    pub fn remove(&mut self, spans: &Spans) {
        self.set_aside.iter_mut().for_each(|kept| kept.remove(spans));
        self.cut(spans);
    }

    /// Stops using the rows in `spans`, but keeps them on the disk.
    pub fn set_aside(&mut self, spans: &Spans) {
        let mut others = spans.difference(&self.damaged());
        if let Some(Checkpoint { base, whole, .. }) = &self.checkpoint {
            self.set_aside.push(SetAside::new(spans.intersection(whole), Some(*base), &self.runs));
            others = others.difference(whole);
        }
        self.set_aside.push(SetAside::new(others, None, &self.runs));
        self.cut(spans);
    }

    /// The numbers of the files that it keeps for rows that are set aside.
    pub fn set_aside_files(&self) -> BTreeSet<u64> {
        self.set_aside.iter().flat_map(|kept| &kept.files).map(|file| file.number).collect()
    }

    /// The numbers of the files that may have rows in `spans`, in use or set aside.
    pub(super) fn files_with_rows_in(&self, spans: &Spans) -> BTreeSet<u64> {
        let in_use = SetAside::new(spans.clone(), None, &self.runs);
        let set_aside =
            self.set_aside.iter().filter(|kept| kept.spans.iter().any(|span| spans.overlaps(span)));
        set_aside.chain([&in_use]).flat_map(|kept| &kept.files).map(|file| file.number).collect()
    }

    pub(super) fn cut(&mut self, spans: &Spans) {
        let mut now = Time::ZERO;
        if let Some(checkpoint) = &mut self.checkpoint {
            checkpoint.whole = checkpoint.whole.difference(spans);
            now = checkpoint.base;
        }
        for run in self.runs.iter_mut().filter(|run| !run.within(spans).is_empty()).map(Arc::make_mut) {
            run.replace(spans, Vec::new());
            self.purge.oldest_change.get_or_insert(now);
        }
    }

    /// Makes `slices` all that there is in `spans`. They hold whole values, so they join the oldest run.
    pub fn ingest(&mut self, spans: &Spans, slices: Vec<Slice>) {
        self.remove(spans);
        match self.runs.last_mut() {
            Some(oldest) => Arc::make_mut(oldest).replace(spans, slices),
            None => self.push_run(0, slices),
        }
    }

    /// Adds the run of a fold, and the checkpoint that is true with it.
    pub fn add_fold(&mut self, slices: Vec<Slice>, checkpoint: Checkpoint) {
        self.folds += 1;
        if !slices.is_empty() {
            self.purge.oldest_change.get_or_insert(checkpoint.base);
        }
        self.push_run(self.folds, slices);
        self.checkpoint = Some(checkpoint);
    }

    /// Records a step of a merge, which begins the merge if it is the first. `slices` are all that the
    /// inputs had in `spans`.
    pub fn advance_merge(&mut self, merge: Merge, spans: &Spans, slices: Vec<Slice>) {
        let inputs = self.runs.iter_mut().filter(|run| merge.inputs.contains(&run.id)).map(Arc::make_mut);
        let mut fold = 0;
        for input in inputs {
            input.replace(spans, Vec::new());
            fold = fold.max(input.fold);
        }
        let position = |id| self.runs.iter().position(|run| run.id == id);
        let Some(at) = position(merge.output).or_else(|| position(merge.inputs[0])) else { return };
        if self.runs[at].id != merge.output {
            self.runs.insert(at, Arc::new(Run { id: merge.output, fold, slices: Vec::new() }));
            self.merges.push(merge);
        }
        let output = Arc::make_mut(&mut self.runs[at]);
        assert!(output.within(spans).is_empty(), "a merge writes each place once");
        output.replace(spans, slices);
    }

    fn push_run(&mut self, fold: u64, slices: Vec<Slice>) {
        if let Some(id) = slices.first().map(|slice| slice.table.file.number()) {
            self.runs.insert(0, Arc::new(Run { id, fold, slices }));
        }
    }

    /// Each file of blobs by its number, with its length and an estimate of how much of it is in use.
    pub fn blob_usage(&self) -> BTreeMap<u64, (u64, u64)> {
        let mut usage = BTreeMap::new();
        for (table, share) in self.tables().into_values() {
            for (file, &(number, bytes)) in table.blob_files.iter().zip(&table.footer.blobs) {
                usage.entry(number).or_insert((file.handle.length(), 0)).1 +=
                    (share * bytes as f64).round() as u64;
            }
        }
        usage
    }

    /// The bytes that rows refer to in each file of blobs, if that is known exactly.
    pub fn exact_blob_usage(&self) -> Option<BTreeMap<u64, u64>> {
        (self.set_aside.is_empty() && self.staging.is_none() && self.cut_tables().is_empty()).then(|| {
            let mut usage = BTreeMap::new();
            let referred = self.tables().into_values().flat_map(|(table, _)| &table.footer.blobs);
            referred.for_each(|&(number, bytes)| *usage.entry(number).or_default() += bytes);
            usage
        })
    }

    /// Has the files of blobs emptied that hold a dead value. That is known exactly where no table is cut.
    pub fn end_sweep(&mut self) {
        let with_dead_values = self.blob_usage().into_iter().filter(|(_, (length, used))| used < length);
        self.purge.blob_files.extend(with_dead_values.map(|(number, _)| number));
        self.purge.sweep = None;
    }

    /// Forgets the merges that are done, and whatever else has become empty.
    pub(super) fn tidy(&mut self) {
        let empty: BTreeSet<u64> =
            self.runs.iter().filter(|run| run.slices.is_empty()).map(|run| run.id).collect();
        self.merges.retain(|merge| !merge.inputs.iter().all(|id| empty.contains(id)));
        let merging = |id| self.merges.iter().any(|merge| merge.output == id || merge.inputs.contains(&id));
        self.runs.retain(|run| !run.slices.is_empty() || merging(run.id));
        self.set_aside.retain(|kept| !kept.spans.is_empty());

        let blobs = self.blob_usage();
        self.purge.blob_files.retain(|number| blobs.contains_key(number));
        if self.purge.sweep.is_some_and(|sweep| sweep.next.is_none()) && self.cut_tables().is_empty() {
            self.end_sweep();
        }
        let tables = self.tables().into_values().map(|(table, _)| table.file.handle.length());
        let staged = self.staged_slices().flat_map(|it| {
            it.table
                .blob_files
                .iter()
                .chain([&it.table.file])
                .map(|file| (file.number(), file.handle.length()))
        });
        let staged_bytes = BTreeMap::from_iter(staged).values().sum();
        self.file_bytes = tables.chain(blobs.values().map(|(length, _)| *length)).sum::<u64>() + staged_bytes;
        self.footer_bytes = self.tables().into_values().map(|(table, _)| table.weight() as u64).sum();
        self.staged_bytes = staged_bytes;
    }
}

/// A snapshot of the rows. It keeps their files on the disk.
#[derive(Clone, Default)]
pub struct Rows {
    runs: Arc<[Arc<Run>]>,
    /// The number of the last fold in them. It is `None` for those of a store that has nothing whole.
    pub fold: Option<u64>,
    pub imports: Imports,
}

/// Where a table is among some [`Rows`].
#[derive(Clone, Copy)]
pub(super) struct Position {
    run: u32,
    slice: u32,
}

impl Rows {
    /// The rows in some runs that no version lists, oldest first.
    pub fn uncommitted(runs: &[Vec<Slice>], imports: &Imports) -> Rows {
        let runs = runs.iter().rev().map(|slices| Arc::new(Run::new(0, slices.clone()))).collect();
        Rows { runs, fold: None, imports: imports.clone() }
    }

    /// These with some more runs on top, oldest first, which no version lists. The last is of an import, with this id and time.
    pub fn under(&self, runs: &[Vec<Slice>], import: (Time, Time)) -> Rows {
        let mut above = Rows::uncommitted(runs, &self.imports);
        above.imports.extend([import]);
        Rows { runs: above.runs.iter().chain(&*self.runs).cloned().collect(), ..above }
    }

    pub fn is_clone_of(&self, other: &Rows) -> bool {
        Arc::ptr_eq(&self.runs, &other.runs)
    }

    /// The table that each run has for a place, newest first.
    #[inline]
    pub(super) fn positions_at(&self, place: Place) -> impl Iterator<Item = Position> {
        (0..).zip(&*self.runs).filter_map(move |(number, run)| {
            let slice = run.slices.partition_point(|slice| slice.span.last < place);
            (run.slices.get(slice)?.span.first <= place)
                .then_some(Position { run: number, slice: slice as u32 })
        })
    }

    #[inline]
    pub(super) fn table(&self, at: Position) -> &Arc<Table> {
        &self.runs[at.run as usize].slices[at.slice as usize].table
    }

    /// The same rows in `spans`, and none elsewhere.
    pub fn restricted_to(&self, spans: &Spans) -> Rows {
        let restrict = |run: &Arc<Run>| Arc::new(Run { slices: run.within(spans), ..**run });
        Rows { runs: self.runs.iter().map(restrict).collect(), ..self.clone() }
    }

    /// The families in which any key has a life.
    pub fn dated_families(&self) -> BTreeSet<Family> {
        let slices = self.runs.iter().flat_map(|run| &run.slices);
        slices.flat_map(|slice| slice.table.footer.dated.keys().copied()).collect()
    }

    /// What each run has in `spans`, newest first.
    pub fn within(&self, spans: &Spans) -> Vec<Vec<Slice>> {
        self.runs.iter().map(|run| run.within(spans)).collect()
    }
}
