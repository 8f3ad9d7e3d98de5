//! The records that a copy must keep while its rows arrive, once they are too many for memory.
//!
//! ```text
//!   records ──each fold──► spill file ──replay──► newer runs ─┐
//!   pages from the source ──────────────────────► oldest run ─┴─► the fold that commits the copy
//! ```
//!
//! They cannot be folded at once, because a fold reads the rows of sets, maps and versions. So they are appended to
//! a temporary file, and **replayed** over the rows when those have come. No manifest lists the file, so it goes
//! when it is dropped, or after a crash.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use hence_disk::budget::Pacer;
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Place, Record, Span};

use crate::engine::{
    Cell, Engine, Fault, Imports, Mode, Reader, Result, RowKey, Rows, RunCursor, RunWriter, Slice,
};
use crate::fold::{Backlog, fold};
use crate::history::weigh;
use crate::layout::Merger;

/// A temporary file of records, in order. Its clones share the file.
#[derive(Clone)]
pub struct Spill {
    /// All its rows are at this place, so that they make one table.
    place: Place,
    /// The table, and the number of records in it. It is `None` once it has been replayed or a write has failed.
    file: Arc<Mutex<Option<(RunWriter, u64)>>>,
}

/// What a replay needs to know of the store.
#[derive(Clone, Copy)]
pub struct Replay {
    /// The weight of the records that are folded at a time.
    pub batch_bytes: usize,
    /// How far behind a record its request's snapshot may be.
    pub collapse_age: Duration,
}

impl Replay {
    /// Folds one batch of records over `runs`, which are oldest first, and adds the run that results.
    pub fn fold(
        self,
        engine: &Engine,
        batch: Backlog,
        runs: &mut Vec<Vec<Slice>>,
        imports: &Imports,
    ) -> Result<()> {
        let Some(last) = batch.journal.last_stamp().map(|stamp| stamp.time()) else { return Ok(()) };
        let (rows, spans, mut writer) =
            (Rows::uncommitted(runs, imports), batch.spans.clone(), engine.writer());
        fold(rows, &[batch], last - self.collapse_age, &mut |key, cell| writer.push(key, cell))?;
        runs.push(writer.finish(&spans)?);
        merge_newest(engine, &spans, runs)
    }
}

impl Spill {
    /// An empty file for the records of `spans`.
    pub fn new(engine: &Engine, spans: &Spans) -> Spill {
        let place = spans.iter().next().map_or(Place(0), |span| span.first);
        Spill { place, file: Arc::new(Mutex::new(Some((engine.writer(), 0)))) }
    }

    /// Appends some records. It waits for the disk.
    pub fn append(&self, records: &[Arc<Record>]) -> Result<()> {
        let mut file = self.file.lock().expect("no holder panics");
        let Some((mut writer, mut count)) = file.take() else { return Ok(()) };
        let (head, mut pacer) = (RowKey::head(self.place, Family(0), ""), Pacer::default());
        for record in records {
            let bytes = postcard::to_stdvec(&**record).expect("records serialize");
            writer.push(head.with_part(&count.to_be_bytes()), Cell::Inline(&bytes))?;
            count += 1;
            pacer.tick();
        }
        *file = Some((writer, count));
        Ok(())
    }

    /// Folds its records over `runs`, which hold `spans` and are oldest first, and adds the runs that result.
    pub fn replay(
        self,
        engine: &Engine,
        spans: &Spans,
        runs: &mut Vec<Vec<Slice>>,
        imports: &Imports,
        replay: Replay,
    ) -> Result<()> {
        let Spill { place, file } = self;
        let malformed = || Fault::Malformed.at(place);
        let (writer, _) = file.lock().expect("no holder panics").take().ok_or_else(malformed)?;
        let reader = Reader::new(Rows::default(), Mode::Scan);
        let mut cursor = RunCursor::new(writer.finish(&Span { first: place, last: place }.into())?, &reader)?;
        loop {
            let (mut records, mut weight) = (Vec::new(), 0);
            while let Some(row) = cursor.current.as_ref().filter(|_| weight <= replay.batch_bytes) {
                let bytes = row.value(&reader)?.ok_or_else(malformed)?;
                let record: Record = postcard::from_bytes(&bytes).map_err(|_| malformed())?;
                weight += weigh(&record);
                records.push(Arc::new(record));
                cursor.advance(&reader)?;
            }
            if records.is_empty() {
                return Ok(());
            }
            replay.fold(engine, Backlog::new(spans.clone(), &records), runs, imports)?;
        }
    }
}

/// Merges until each run but the oldest is over twice the size of the next, so that they stay few.
fn merge_newest(engine: &Engine, spans: &Spans, runs: &mut Vec<Vec<Slice>>) -> Result<()> {
    let size = |run: &[Slice]| run.iter().map(Slice::row_bytes).sum::<f64>();
    while let [_, .., older, newer] = &runs[..]
        && size(older) <= 2.0 * size(newer)
    {
        let inputs = runs.drain(runs.len() - 2..).rev().collect();
        let (mut merger, mut writer, mut pacer) =
            (Merger::new(inputs, false)?, engine.writer(), Pacer::default());
        while merger.step(&mut |key, cell| writer.push(key, cell))? {
            pacer.tick();
        }
        runs.push(writer.finish(spans)?);
    }
    Ok(())
}
