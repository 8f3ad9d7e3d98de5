//! One reading of all that the engine has on its disk, past every cache, in search of damage.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use hence_lattice::Place;
use hence_lattice::spans::Spans;

use super::pack::{take_either, take_frame};
use super::row::{Blob, BlockDecoder, Cell};
use super::table::{Footer, Table};
use super::{Engine, Fault, Result};

const STEP_BYTES: u64 = 1 << 20;

/// How far a scrub has come. Between steps it holds no file, or a pass of hours would keep on the disk
/// all that merges replaced meanwhile.
#[derive(Default)]
pub struct Pass {
    /// The numbers of the tables that were there at the first step, and have not been finished.
    tables: Option<Vec<u64>>,
    /// The next segment of the last of them.
    segment: usize,
    /// The blobs of its previous segment that have yet to be read.
    blobs: Vec<PendingBlob>,
    /// The damaged tables that it has turned to.
    suspects: BTreeSet<u64>,
}

struct PendingBlob {
    place: Place,
    file: u64,
    extent: Range<u64>,
    checksum: u64,
}

/// What one step has read and found.
struct Step<'a> {
    engine: &'a Engine,
    table: &'a Table,
    /// The places at which the table is in use. Damage elsewhere does not matter.
    used: Spans,
    bytes: u64,
}

impl Pass {
    /// Reads about a megabyte, and tells the engine of any damage. Returns whether there is more.
    pub fn step(&mut self, engine: &Engine) -> Result<bool> {
        let (version, mut bytes, is_urgent) = (engine.version(), 0, self.is_urgent());
        let mut tables = self.tables.take().unwrap_or_else(|| version.tables().into_keys().collect());
        // Damage comes in patches, so a table in which a read has found some goes first.
        let is_suspect =
            |table: &&Arc<Table>| table.is_damaged() && !self.suspects.contains(&table.file.number());
        if !is_urgent && let Some(suspect) = version.slices().map(|slice| &slice.table).find(is_suspect) {
            self.suspects.insert(suspect.file.number());
            if tables.last() != Some(&suspect.file.number()) {
                tables.push(suspect.file.number());
                self.rewind();
            }
        }
        while bytes < STEP_BYTES
            && let Some(&number) = tables.last()
        {
            let slices = Vec::from_iter(version.slices().filter(|slice| slice.table.file.number() == number));
            let mut is_done = true;
            if let Some(slice) = slices.first() {
                let used = slices.iter().map(|slice| slice.span).collect();
                let mut step = Step { engine, table: &slice.table, used, bytes };
                is_done = self.read_table(&mut step)?;
                bytes = step.bytes;
            }
            if is_done {
                tables.pop();
                self.rewind();
            }
        }
        Ok(!self.tables.insert(tables).is_empty())
    }

    /// Whether it is reading a table that is known to be damaged.
    pub fn is_urgent(&self) -> bool {
        self.tables
            .as_ref()
            .and_then(|tables| tables.last())
            .is_some_and(|number| self.suspects.contains(number))
    }

    fn rewind(&mut self) {
        self.segment = 0;
        self.blobs.clear();
    }

    /// Returns whether it came to the end of the table.
    fn read_table(&mut self, step: &mut Step) -> Result<bool> {
        while step.bytes < STEP_BYTES {
            hence_disk::budget::pace();
            let outcome = if let Some(blob) = self.blobs.pop() {
                step.blob(blob)
            } else if self.segment < step.table.footer.segments.len() {
                self.segment += 1;
                step.segment(self.segment - 1, &mut self.blobs)
            } else {
                return step.footers().map(|()| true);
            };
            outcome.or_else(|fault| step.note(fault))?;
        }
        Ok(false)
    }
}

impl Step<'_> {
    fn read(&self, name: &str, extent: Range<u64>) -> Result<bytes::Bytes> {
        self.engine.shared.folder.read_from_device(name, extent)
    }

    fn note(&mut self, fault: Fault) -> Result<()> {
        let Fault::Damaged(mut damage) = fault else { return Err(fault) };
        damage.spans = damage.spans.intersection(&self.used);
        if damage.spans.is_empty() {
            return Ok(());
        }
        self.engine.unless_damaged::<()>(Err(Fault::Damaged(damage))).map(drop)
    }

    fn segment(&mut self, number: usize, blobs: &mut Vec<PendingBlob>) -> Result<()> {
        let (table, name) = (self.table, self.table.file.name());
        let (start, end) = (table.footer.blocks_offset(number), table.footer.segments[number].extent.end);
        self.bytes += end - start;
        let bytes = self.read(&name, start..end)?;
        let part = |extent: Range<u64>| {
            let at = |offset: u64| bytes.len().min((offset - start) as usize);
            bytes.slice(at(extent.start)..at(extent.end))
        };
        let segment = table.load_segment(number, |extent| Ok(part(extent)))?;
        for block in 0..segment.block_count() {
            let extent = segment.extent(block..block + 1);
            let Some(body) =
                take_frame(&mut part(start + extent.start..start + extent.end), start + extent.start)
            else {
                self.note(table.damage(segment.places_in(block), "a block"))?;
                continue;
            };
            let mut rows = BlockDecoder::new(body);
            while !table.blob_files.is_empty() && rows.advance().unwrap_or(false) {
                if let Ok(Cell::Blob(blob)) = rows.cell(|number| table.blob_file(number)) {
                    let (file, extent) = (blob.file.number(), blob.extent());
                    blobs.push(PendingBlob { place: rows.place(), file, extent, checksum: blob.checksum });
                }
            }
        }
        Ok(())
    }

    fn blob(&mut self, PendingBlob { place, file, extent, checksum }: PendingBlob) -> Result<()> {
        let file: &Arc<_> = self.table.blob_file(file).expect("it was found by that number");
        let blob = Blob { file, offset: extent.start, length: extent.end - extent.start, checksum };
        self.bytes += blob.length;
        blob.check(self.read(&file.name(), extent)?, place)
            .map(drop)
            .inspect_err(|_| self.table.note_suspect())
    }

    fn footers(&mut self) -> Result<()> {
        let extent = self.table.footer_offset()..self.table.file.handle.length();
        let bytes = self.read(&self.table.file.name(), extent)?;
        if !take_either::<Footer>(bytes).is_some_and(|(_, is_sound)| is_sound) {
            self.table.note_damage("a footer");
        }
        Ok(())
    }
}
