//! Writing sorted rows to new tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use xxhash_rust::xxh3::xxh3_64;

use super::files::{Claim, DataFile, Folder, file_name, read_together};
use super::filter::FilterBuilder;
use super::index::SegmentBuilder;
use super::pack::{begin_frame, end_frame, padding, put_twice};
use super::roster::{MAX_IDS, Roster};
use super::row::{Blob, BlockEncoder, Cell, RowKey};
use super::table::{Footer, SegmentHandle, Table};
use super::version::{Slice, width};
use super::{Fault, Result, Shared, Sizes};

/// What is handed to the file system at a time.
const BUFFER_BYTES: usize = 512 << 10;

/// Writes the tables of a run. If it is dropped, or its slices are never committed, they are removed.
pub struct RunWriter {
    shared: Arc<Shared>,
    folder: Arc<dyn Folder>,
    sizes: Sizes,
    /// Blobs in these files are copied to a new one. Others stay where they are.
    pub relocated: BTreeSet<u64>,
    /// Whether its run lies over others. Each table then gets a filter, and its roster is saved beside it. Those are of no
    /// use in the oldest run, which has nearly every id.
    pub is_over_others: bool,
    encoder: BlockEncoder,
    current: Option<TableWriter>,
    tables: Vec<Arc<Table>>,
}

struct TableWriter {
    file: Appender,
    /// Its lists are filled in at the end.
    footer: Footer,
    segments: Vec<SegmentHandle>,
    roster: Roster,
    filter: FilterBuilder,
    segment: SegmentBuilder,
    /// Where the current block begins in the buffer, and how large it may grow within one id.
    block: Option<(usize, usize)>,
    blobs: Option<Appender>,
    /// The bytes that its rows refer to in each older file of blobs.
    referred: BTreeMap<u64, (Arc<DataFile>, u64)>,
}

/// A new file, and what has yet to be written to it.
struct Appender {
    file: DataFile,
    buffer: Vec<u8>,
}

impl Appender {
    fn create(shared: &Shared, folder: &Arc<dyn Folder>) -> Result<Appender> {
        let claim = Claim::new(folder, shared.next_number());
        Ok(Appender {
            file: DataFile { handle: folder.create(&file_name(claim.number))?, claim },
            buffer: Vec::new(),
        })
    }

    /// The offset in the file of this position in the buffer.
    fn offset(&self, position: usize) -> u64 {
        self.file.handle.length() + position as u64
    }

    fn end(&self) -> u64 {
        self.offset(self.buffer.len())
    }

    fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.len() >= BUFFER_BYTES {
            self.file.handle.append(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }

    fn finish(mut self) -> Result<DataFile> {
        self.file.handle.append(&self.buffer)?;
        self.file.handle.finish()?;
        Ok(self.file)
    }
}

impl RunWriter {
    pub(super) fn new(shared: Arc<Shared>, folder: Arc<dyn Folder>, sizes: Sizes) -> RunWriter {
        let (relocated, encoder, current, tables) = Default::default();
        RunWriter { shared, folder, sizes, relocated, is_over_others: false, encoder, current, tables }
    }

    /// Whether a row at a new place would begin another table.
    pub fn is_full(&self) -> bool {
        let bytes = |table: &TableWriter| table.file.end() + table.blobs.as_ref().map_or(0, Appender::end);
        self.current.as_ref().is_some_and(|table| bytes(table) >= self.sizes.table)
    }

    /// How many tables it has filled.
    pub fn tables_ended(&self) -> u64 {
        self.tables.len() as u64
    }

    /// Adds a row, whose key must be above the last.
    pub fn push(&mut self, key: RowKey, cell: Cell) -> Result<()> {
        let is_new_place = key.place > self.encoder.last().place();
        if !is_new_place && self.current.is_some() && key <= self.encoder.last().get() {
            return Err(Fault::Malformed);
        }
        if is_new_place && self.is_full() {
            self.end_table()?;
        }
        let table = match &mut self.current {
            Some(table) => table,
            None => self.current.insert(TableWriter::new(Appender::create(&self.shared, &self.folder)?)),
        };
        // An id stays in one block unless it is large, and is then cut into small ones.
        let mut limit = self.sizes.id;
        if let Some((start, id_limit)) = table.block
            && table.file.buffer.len() - start >= if is_new_place { self.sizes.block } else { id_limit }
        {
            table.end_block(&mut self.encoder)?;
            // A segment that is full waits a few blocks for an end that needs little padding.
            let is_cheap = padding(table.file.end(), self.sizes.sector) < self.sizes.block;
            if table.segment.bytes() >= self.sizes.segment * if is_cheap { 1 } else { 2 } {
                table.end_segment((!is_new_place).then_some(&self.encoder), self.sizes.sector);
            }
            limit = if is_new_place { limit } else { 2 * self.sizes.block };
        }
        table.block.get_or_insert_with(|| (begin_frame(&mut table.file.buffer), limit));
        table.segment.note(key.place);
        if self.is_over_others || table.roster.ids() <= MAX_IDS {
            table.roster.push(key.place);
        }
        if self.is_over_others {
            table.filter.note(key);
        }
        table.footer.has_resets |= key.resets;
        if !key.life.is_empty() {
            let earliest = table.footer.dated.entry(key.family).or_insert(Time::MAX);
            *earliest = key.life()?.last_date().min(*earliest);
        }

        let moved;
        let cell = match cell {
            Cell::Blob(blob) if self.relocated.contains(&blob.file.number()) => {
                moved =
                    blob.check(read_together(&[(blob.file, blob.extent())])?.swap_remove(0), key.place)?;
                Cell::Inline(&moved)
            }
            cell => cell,
        };
        let cell = match cell {
            Cell::Inline(value) if value.len() >= self.sizes.blob => {
                let blobs = match &mut table.blobs {
                    Some(blobs) => blobs,
                    None => table.blobs.insert(Appender::create(&self.shared, &self.folder)?),
                };
                let pointer = [blobs.file.number(), blobs.end(), value.len() as u64, xxh3_64(value)];
                blobs.buffer.extend_from_slice(value);
                blobs.flush_if_full()?;
                self.encoder.push_pointer(&mut table.file.buffer, key, pointer);
                return Ok(());
            }
            Cell::Blob(Blob { file, length, .. }) => {
                table.referred.entry(file.number()).or_insert_with(|| (file.clone(), 0)).1 += length;
                cell
            }
            cell => cell,
        };
        self.encoder.push(&mut table.file.buffer, key, cell);
        Ok(())
    }

    fn end_table(&mut self) -> Result<()> {
        let is_alone = self.tables.is_empty() && !self.is_full();
        let Some(mut table) = self.current.take() else { return Ok(()) };
        table.end_block(&mut self.encoder)?;
        table.end_segment(None, self.sizes.sector);
        if let Some(blobs) = table.blobs {
            let file = Arc::new(blobs.finish()?);
            table.referred.insert(file.number(), (file.clone(), file.handle.length()));
        }
        table.footer.segments = table.segments.into();
        table.footer.blobs = table.referred.iter().map(|(&number, (_, bytes))| (number, *bytes)).collect();
        let offset = table.file.end();
        put_twice(&mut table.file.buffer, &(&table.footer, &table.footer.dated), offset, self.sizes.sector);
        let blob_files = table.referred.into_values().map(|(file, _)| file).collect();
        let save = || table.roster.save(&*self.folder, table.file.file.number());
        let checksum = self.is_over_others.then(save).transpose()?;
        let roster = Some(table.roster).filter(|roster| is_alone && roster.ids() <= MAX_IDS);
        let (file, cache) = (table.file.finish()?, self.shared.cache.clone());
        let mut written = Table::new(file, table.footer, blob_files, roster, checksum, cache);
        if self.is_over_others {
            written.add_filter(table.filter);
        }
        self.tables.push(Arc::new(written));
        Ok(())
    }

    /// Makes its tables durable, and returns them as slices of `spans`, in which all its rows lie.
    pub fn finish(mut self, spans: &Spans) -> Result<Vec<Slice>> {
        self.end_table()?;
        let mut slices = Vec::new();
        for table in self.tables {
            let (segments, end) = (&table.footer.segments, table.footer.segments.len() - 1);
            let own = spans.within(Span { first: segments[0].places.first, last: segments[end].places.last });
            let all: f64 = own.clone().map(Span::fraction).sum();
            let table_width = width(own.clone());
            let slice =
                |span: Span| Slice { table: table.clone(), span, share: span.fraction() / all, table_width };
            slices.extend(own.map(slice));
        }
        Ok(slices)
    }
}

impl TableWriter {
    fn new(file: Appender) -> TableWriter {
        let (footer, segments, roster, filter, segment, block, blobs, referred) = Default::default();
        TableWriter { file, footer, segments, roster, filter, segment, block, blobs, referred }
    }

    fn end_block(&mut self, encoder: &mut BlockEncoder) -> Result<()> {
        let (start, _) = self.block.take().expect("a table that is being written has a block begun");
        let offset = self.file.offset(start);
        end_frame(&mut self.file.buffer, start, offset);
        let blocks_offset = self.segments.last().map_or(0, |previous| previous.extent.end);
        self.segment.end_block(self.file.end() - blocks_offset, encoder.last());
        encoder.restart();
        self.file.flush_if_full()
    }

    /// `split` is given if the next row is at the same place as the last.
    fn end_segment(&mut self, split: Option<&BlockEncoder>, sector: usize) {
        let (segment, places) = self.segment.finish().expect("a segment has a block");
        let padding = padding(self.file.end(), sector);
        self.file.buffer.resize(self.file.buffer.len() + padding, 0);
        let (offset, start) = (self.file.end(), begin_frame(&mut self.file.buffer));
        postcard::to_io(&segment, &mut self.file.buffer).expect("a Vec takes every write");
        end_frame(&mut self.file.buffer, start, offset);
        let split = split.map(|encoder| Box::new(encoder.last().clone()));
        self.segments.push(SegmentHandle {
            places,
            split,
            extent: offset..self.file.end(),
            padding: padding as u32,
        });
    }
}
