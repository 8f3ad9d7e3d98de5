//! The rows of some spans, made outside any store from images of them and the records since.
//!
//! ```text
//!   images, each at its own snapshot ──► oldest run ─┐
//!   the records above each snapshot ───► newer runs ─┴─► Donor ──► ordinary copies ──► stores
//! ```
//!
//! The runs are in a scratch folder, and no manifest ever lists them, so they cannot pass for a store's. Memory
//! holds one batch of records and a cache of the index, whatever their size.
//!
//! A place's rows have each record once: those up to its image's snapshot by the image, and only the later ones by a
//! fold. A deletion leaves an empty image. A place that a record changes by means that the caller does not supply, such as
//! an import's rows, stops being [whole](Rebuild::whole), and is never sent.

mod donor;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use donor::Donor;
use hence_causal::{Time, rules};
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Record, Span};
use hence_wire::message::survey::Digest;

pub use crate::engine::Fault;
use crate::engine::{
    Disk, Engine, FORMAT, Imports, MemoryDisk, RealDisk, Result, Rows, Run, RunWriter, Sink, Slice,
};
use crate::export::{Export, read_page};
use crate::fold::Backlog;
use crate::history::weigh;
pub use crate::import::Parallelism;
use crate::jsonl::Lines;
use crate::layout::dates::Expired;
use crate::replica::Replay;
use crate::survey::add_to_digest;

/// A batch of records takes this part of the memory. Folding it takes a few times as much.
const BATCH_SHARE: u64 = 16;

/// The rows so far. All images must be added before any record.
pub struct Rebuild {
    engine: Arc<Engine>,
    memory_bytes: u64,
    replay: Replay,
    pub parallelism: Parallelism,
    whole: Spans,
    /// Each image's spans and snapshot, by their first places.
    snapshots: BTreeMap<Place, (Span, Time)>,
    imports: Imports,
    /// The oldest run.
    images: Vec<Slice>,
    /// There are none until the first fold.
    shares: Vec<Share>,
    /// The records that have yet to be folded, and their weight.
    batch: Vec<Arc<Record>>,
    batch_bytes: usize,
    /// The time of the last record that deleted spans.
    last_deletion: Time,
}

/// The places whose records one thread folds.
struct Share {
    spans: Spans,
    /// Oldest first, beginning with the images.
    runs: Vec<Vec<Slice>>,
}

/// An image that is being written to the scratch folder. Each may be on a thread of its own.
pub struct ImageWriter {
    spans: Spans,
    writer: RunWriter,
}

/// An image that has been written.
pub struct ImageRows {
    spans: Spans,
    slices: Vec<Slice>,
}

impl ImageWriter {
    /// Adds the next frame of a copy, less its rows outside the spans.
    pub fn add(&mut self, frame: Vec<u8>) -> Result<()> {
        read_page(frame.into(), &mut |key, cell| {
            if self.spans.contains(key.place) { self.writer.push(key, cell) } else { Ok(()) }
        })
    }

    /// Ends it, after its last frame.
    pub fn finish(self) -> Result<ImageRows> {
        Ok(ImageRows { slices: self.writer.finish(&self.spans)?, spans: self.spans })
    }
}

impl Rebuild {
    /// Begins in an empty `folder`. `collapse_age` must be that of the cluster which made the records.
    pub fn on_disk(
        folder: PathBuf,
        memory_bytes: u64,
        threads: usize,
        collapse_age: Duration,
    ) -> Result<Rebuild> {
        Rebuild::new(
            &RealDisk(folder),
            memory_bytes,
            Parallelism { ways: threads, has_threads: true },
            collapse_age,
        )
    }

    /// The same on a simulated disk, with no threads.
    pub fn simulated(memory_bytes: u64, collapse_age: Duration) -> Result<Rebuild> {
        Rebuild::new(
            &MemoryDisk::default(),
            memory_bytes,
            Parallelism { ways: 3, has_threads: false },
            collapse_age,
        )
    }

    fn new(
        disk: &dyn Disk,
        memory_bytes: u64,
        parallelism: Parallelism,
        collapse_age: Duration,
    ) -> Result<Rebuild> {
        Ok(Rebuild {
            engine: Arc::new(Engine::open(disk, memory_bytes / 4)?),
            memory_bytes,
            replay: Replay { batch_bytes: (memory_bytes / BATCH_SHARE) as usize, collapse_age },
            whole: Spans::default(),
            snapshots: BTreeMap::new(),
            imports: Imports::default(),
            parallelism,
            images: Vec::new(),
            shares: Vec::new(),
            batch: Vec::new(),
            batch_bytes: 0,
            last_deletion: Time::ZERO,
        })
    }

    /// Begins on what an image has in `spans`. Its frames are in that version of the stores' format.
    pub fn image_writer(&self, spans: Spans, format: u8) -> Result<ImageWriter> {
        if format != FORMAT {
            return Err(Fault::Malformed);
        }
        Ok(ImageWriter { spans, writer: self.engine.writer() })
    }

    /// Adds an image at `snapshot`. Its store knew of these `imports`, by id and time, and perhaps of later ones.
    pub fn add_image(
        &mut self,
        ImageRows { spans, slices }: ImageRows,
        snapshot: Time,
        imports: &[(Time, Time)],
    ) {
        let is_in_order = spans.iter().all(|span| self.whole.iter().all(|earlier| earlier.last < span.first));
        assert!(is_in_order && self.shares.is_empty(), "images come first, in order, and do not overlap");
        self.whole = self.whole.union(&spans);
        self.snapshots.extend(spans.iter().map(|span| (span.first, (span, snapshot))));
        self.imports.extend(imports.iter().copied().filter(|&(_, time)| time <= snapshot));
        self.images.extend(slices);
    }

    /// Takes the next record in the order of stamps.
    pub fn add_record(&mut self, record: Arc<Record>) -> Result<()> {
        if let Some(spans) = record.deleted_spans() {
            let (through, time) = (record.deleted_through(), record.stamp().time());
            let emptied = self.empty(&spans, through, time)?;
            if through < time {
                self.whole = self.whole.difference(&emptied);
            }
            return Ok(());
        }
        if record.is_bulk() {
            self.add_bulk_record(&record);
            return Ok(());
        }
        self.batch_bytes += weigh(&record);
        self.batch.push(record);
        if self.batch_bytes > self.replay.batch_bytes { self.fold() } else { Ok(()) }
    }

    /// Takes a deletion in place of its record, which must be the last of its `time`. Returns whether the records
    /// from `through` to that must now be added again, for the writes that it spares.
    pub fn add_deletion(&mut self, spans: &Spans, through: Time, time: Time) -> Result<bool> {
        let emptied = self.empty(spans, through, time)?;
        let spares_some = through < time && !emptied.is_empty();
        let others = self.snapshots.values_mut().filter(|(span, _)| spares_some && !emptied.overlaps(*span));
        others.for_each(|(_, snapshot)| *snapshot = time.max(*snapshot));
        Ok(spares_some)
    }

    /// Takes an import in place of its record, which must be the last of its `time`. The `parts` of its rows are in order.
    pub fn add_import(&mut self, id: Time, time: Time, parts: Vec<ImageRows>) -> Result<()> {
        self.fold()?;
        let (lacking, given) =
            (self.lacking_import(id, time), parts.iter().flat_map(|it| it.spans.iter()).collect());
        self.whole = self.whole.difference(&lacking.difference(&given));
        let imported = Run::new(0, parts.into_iter().flat_map(|part| part.slices).collect());
        for Share { spans, runs } in &mut self.shares {
            runs.extend(Some(imported.within(&spans.intersection(&lacking))).filter(|run| !run.is_empty()));
        }
        self.imports.extend([(id, time)]);
        Ok(())
    }

    /// The places that an import's record at this time changes. Only its first record counts.
    pub fn lacking_import(&self, id: Time, time: Time) -> Spans {
        let is_repeat = self.import_time(id).is_some_and(|first| first < time);
        if is_repeat { Spans::default() } else { self.imaged_before(time) }
    }

    /// The places whose rows have all the records so far.
    pub fn whole(&self) -> &Spans {
        &self.whole
    }

    /// When an import took effect, if the rows have it.
    pub fn import_time(&self, id: Time) -> Option<Time> {
        self.imports.time_of(id)
    }

    fn add_bulk_record(&mut self, record: &Record) {
        let time = record.stamp().time();
        let lacking =
            record.import().map_or_else(|| self.imaged_before(time), |id| self.lacking_import(id, time));
        if rules::holds(563) {
            self.whole = self.whole.difference(&lacking);
        }
    }

    /// Gives an empty image at `through` to those of `spans` that lack the deletion at `time`, and returns them.
    fn empty(&mut self, spans: &Spans, through: Time, time: Time) -> Result<Spans> {
        if time <= self.last_deletion {
            return Ok(Spans::default());
        }
        self.fold()?;
        self.last_deletion = time;
        let emptied = spans.intersection(&self.imaged_before(time));
        let rest = emptied.complement();
        let folded = self.shares.iter_mut().flat_map(|share| &mut share.runs);
        folded
            .chain([&mut self.images])
            .for_each(|run| *run = Run::new(0, std::mem::take(run)).within(&rest));
        let kept =
            self.snapshots.values().flat_map(|&(span, at)| rest.within(span).map(move |span| (span, at)));
        let all = kept.chain(emptied.iter().map(|span| (span, through)));
        self.snapshots = all.map(|(span, snapshot)| (span.first, (span, snapshot))).collect();
        Ok(emptied)
    }

    fn imaged_before(&self, time: Time) -> Spans {
        self.snapshots.values().filter(|(_, snapshot)| *snapshot < time).map(|(span, _)| *span).collect()
    }

    /// Folds the records that are still in memory. This must follow the last.
    pub fn fold(&mut self) -> Result<()> {
        if self.shares.is_empty() {
            let share = |spans| Share { spans, runs: vec![self.images.clone()] };
            self.shares = self.whole.divide(self.parallelism.ways).map(share).collect();
        }
        let batch = std::mem::take(&mut self.batch);
        self.batch_bytes = 0;
        let fold_share = |Share { spans, runs }: &mut Share| {
            let spans = spans.intersection(&self.whole);
            let records = lacking(&batch, &spans, &self.snapshots);
            self.replay.fold(&self.engine, Backlog::new(spans, &records), runs, &self.imports)
        };
        self.parallelism.map(&mut self.shares, fold_share).map(drop)
    }

    /// What all the rows add up to, as a store would answer a comparison at their `snapshot`.
    pub fn digest(&self, snapshot: Time) -> Result<Digest> {
        let mut digest = Digest::default();
        self.each_row(self.whole.clone(), snapshot, &mut |key, cell| {
            add_to_digest(&mut digest, key, cell);
            Ok(())
        })?;
        Ok(digest)
    }

    /// Writes the keys in `spans` to each of `lines`, but for those that have expired by `now`.
    pub fn export(&self, spans: Spans, now: Time, lines: &mut [Lines<impl Write>]) -> Result<()> {
        self.each_row(spans, now, &mut |key, cell| lines.iter_mut().try_for_each(|it| it.push(key, cell)))
    }

    fn each_row(&self, spans: Spans, snapshot: Time, sink: &mut Sink) -> Result<()> {
        let mut export = Export::of_runs(self.rows().within(&spans))?.without(Expired::At(snapshot));
        while export.step_inline(sink)? {}
        Ok(())
    }

    fn rows(&self) -> Rows {
        assert!(self.batch.is_empty(), "rows are served only once every record has been folded");
        let folded = self.shares.iter().flat_map(|share| &share.runs[1..]);
        Rows::uncommitted(&Vec::from_iter([&self.images].into_iter().chain(folded).cloned()), &self.imports)
    }
}

/// The records of a batch, less any writes to `spans` that the images have already.
fn lacking(
    batch: &[Arc<Record>],
    spans: &Spans,
    snapshots: &BTreeMap<Place, (Span, Time)>,
) -> Vec<Arc<Record>> {
    let images = snapshots.values().filter(|(span, _)| spans.overlaps(*span));
    let newest = images.map(|(_, snapshot)| *snapshot).max().unwrap_or_default();
    let part = |record: &Arc<Record>| {
        let time = record.stamp().time();
        if time > newest || !rules::holds(562) {
            return Some(record.clone());
        }
        let is_later =
            |place| snapshots.range(..=place).next_back().is_some_and(|(_, (_, snapshot))| *snapshot < time);
        let is_lacking = |place| spans.contains(place) && is_later(place);
        record.filtered(|_, id| is_lacking(Place::of(id))).map(Arc::new)
    };
    batch.iter().filter_map(part).collect()
}
