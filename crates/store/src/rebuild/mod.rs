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
//! fold (rule 562). A place that a record changes by means that the log lacks, as an import does, stops being
//! [whole](Rebuild::whole), and is never sent (rule 563).

mod donor;

use std::collections::BTreeMap;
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
    Disk, Engine, FORMAT, Imports, MemoryDisk, RealDisk, Result, Rows, Run, RunWriter, Slice,
};
use crate::export::{Export, read_page};
use crate::fold::Backlog;
use crate::history::weigh;
use crate::replica::Replay;
use crate::survey::add_to_digest;

/// A batch of records takes this part of the memory. Folding it takes a few times as much.
const BATCH_SHARE: u64 = 16;

/// The rows so far. All images must be added before any record.
pub struct Rebuild {
    engine: Arc<Engine>,
    memory_bytes: u64,
    replay: Replay,
    whole: Spans,
    /// Each image's spans and snapshot, by their first places.
    snapshots: BTreeMap<Place, (Span, Time)>,
    imports: Imports,
    /// Oldest first. The first has the images.
    runs: Vec<Vec<Slice>>,
    /// The records that have yet to be folded, and their weight.
    batch: Vec<Arc<Record>>,
    batch_bytes: usize,
    /// The time of the last record that deleted spans, and those spans. It comes after the others of its time.
    deleted: (Time, Spans),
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
    pub fn on_disk(folder: PathBuf, memory_bytes: u64, collapse_age: Duration) -> Result<Rebuild> {
        Rebuild::new(&RealDisk(folder), memory_bytes, collapse_age)
    }

    /// The same on a simulated disk.
    pub fn simulated(memory_bytes: u64, collapse_age: Duration) -> Result<Rebuild> {
        Rebuild::new(&MemoryDisk::default(), memory_bytes, collapse_age)
    }

    fn new(disk: &dyn Disk, memory_bytes: u64, collapse_age: Duration) -> Result<Rebuild> {
        Ok(Rebuild {
            engine: Arc::new(Engine::open(disk, memory_bytes / 4)?),
            memory_bytes,
            replay: Replay { batch_bytes: (memory_bytes / BATCH_SHARE) as usize, collapse_age },
            whole: Spans::default(),
            snapshots: BTreeMap::new(),
            imports: Imports::default(),
            runs: vec![Vec::new()],
            batch: Vec::new(),
            batch_bytes: 0,
            deleted: Default::default(),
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
        assert!(is_in_order, "images come in order, and do not overlap");
        self.whole = self.whole.union(&spans);
        self.snapshots.extend(spans.iter().map(|span| (span.first, (span, snapshot))));
        self.imports.extend(imports.iter().copied().filter(|&(_, time)| time <= snapshot));
        self.runs[0].extend(slices);
    }

    /// Takes the next record in the order of stamps.
    pub fn add_record(&mut self, record: &Record) -> Result<()> {
        let time = record.stamp().time();
        if let Some(spans) = record.deleted_spans() {
            return self.delete(spans, time);
        }
        if record.is_bulk() {
            self.add_bulk_record(record);
            return Ok(());
        }
        if let Some(part) = record.filtered(|_, id| self.lacks(Place::of(id), time)) {
            self.batch_bytes += weigh(&part);
            self.batch.push(Arc::new(part));
        }
        if self.batch_bytes > self.replay.batch_bytes { self.fold() } else { Ok(()) }
    }

    /// The places whose rows have all the records so far.
    pub fn whole(&self) -> &Spans {
        &self.whole
    }

    /// When an import took effect, if the rows have it.
    pub fn import_time(&self, id: Time) -> Option<Time> {
        self.imports.time_of(id)
    }

    /// Whether a write at `time` has to be folded into the rows of `place`.
    fn lacks(&self, place: Place, time: Time) -> bool {
        let image = self.snapshots.range(..=place).next_back();
        image.is_some_and(|(_, &(span, snapshot))| {
            span.contains(place) && (snapshot < time || !rules::holds(562))
        }) && !(time == self.deleted.0 && self.deleted.1.contains(place))
    }

    fn add_bulk_record(&mut self, record: &Record) {
        let time = record.stamp().time();
        // Only the first record of an import counts.
        let is_repeat = record.import().and_then(|id| self.import_time(id)).is_some_and(|first| first < time);
        if !is_repeat && rules::holds(563) {
            self.whole = self.whole.difference(&self.imaged_before(time));
        }
    }

    fn delete(&mut self, spans: Spans, time: Time) -> Result<()> {
        self.fold()?;
        let rest = spans.intersection(&self.imaged_before(time)).complement();
        self.runs.iter_mut().for_each(|run| *run = Run::new(0, std::mem::take(run)).within(&rest));
        self.deleted = (time, spans);
        Ok(())
    }

    fn imaged_before(&self, time: Time) -> Spans {
        self.snapshots.values().filter(|(_, snapshot)| *snapshot < time).map(|(span, _)| *span).collect()
    }

    /// Folds the records that are still in memory. This must follow the last.
    pub fn fold(&mut self) -> Result<()> {
        let batch = Backlog { spans: self.whole.clone(), records: std::mem::take(&mut self.batch) };
        self.batch_bytes = 0;
        self.replay.fold(&self.engine, batch, &mut self.runs, &self.imports)
    }

    /// What all the rows add up to, as a store would answer a comparison.
    pub fn digest(&self) -> Result<Digest> {
        let nothing = Backlog { spans: self.whole.clone(), records: Vec::new() };
        let (mut export, mut digest) = (Export::new(&self.engine, self.rows(), nothing)?, Digest::default());
        while export.step_inline(&mut |key, cell| {
            add_to_digest(&mut digest, key, cell);
            Ok(())
        })? {}
        Ok(digest)
    }

    fn rows(&self) -> Rows {
        assert!(self.batch.is_empty(), "rows are served only once every record has been folded");
        Rows::uncommitted(&self.runs, &self.imports)
    }
}
