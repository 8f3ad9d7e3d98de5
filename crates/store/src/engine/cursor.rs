//! Going through the rows of a table, or of a run, in order.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hence_lattice::{Place, Span};

use super::Result;
use super::index::Segment;
use super::pack::take_frame;
use super::reader::Reader;
use super::row::{BlockDecoder, Cell, RowKey};
use super::table::Table;
use super::version::Slice;

/// About one block.
const PREFETCHED_BYTES: usize = 1280;

/// Where a table has the rows of one place. Finding that reads no block.
pub struct Location {
    pub table: Arc<Table>,
    segment: Arc<Segment>,
    segment_number: usize,
    block: usize,
    /// Whether the place goes on in later blocks.
    is_split: bool,
    /// The block, once it has been read and checked.
    body: OnceLock<Bytes>,
}

impl Location {
    /// Looks for a place in a table's index, given the [first segment](Table::find) that may have it.
    #[inline]
    pub fn find(
        table: &Arc<Table>,
        segment_number: usize,
        place: Place,
        reader: &Reader,
    ) -> Result<Option<Location>> {
        if !table.begins_by(segment_number, place) {
            return Ok(None);
        }
        let segment = table.segment(segment_number, reader)?;
        let Some(block) = segment.block_of(place) else { return Ok(None) };
        let is_split = segment.begins_by(block + 1, place) || table.begins_by(segment_number + 1, place);
        Ok(Some(Location {
            table: table.clone(),
            segment,
            segment_number,
            block,
            is_split,
            body: OnceLock::new(),
        }))
    }

    /// Stands at the first row of its place that is not below `key`, if there is one.
    pub fn seek(&self, key: RowKey, reader: &Reader) -> Result<Option<Cursor>> {
        if self.is_split {
            return Cursor::seek(&self.table, key, key.place, reader);
        }
        let mut cursor =
            Cursor::before(&self.table, self.segment.clone(), (self.segment_number, self.block), key.place);
        match self.body.get() {
            Some(body) => {
                cursor.block = BlockDecoder::new(body.clone());
                cursor.ahead = self.block + 1..self.block + 1;
            }
            None => {
                cursor.begin_block(reader)?;
                self.body.get_or_init(|| cursor.block.body().clone());
            }
        }
        cursor.skip_to(key, reader)
    }
}

/// Stands at a row of a table. It never reads a block that has no row in its span, so damage
/// elsewhere in the table is not in its way.
#[derive(Clone)]
pub struct Cursor {
    table: Arc<Table>,
    /// It stops after this place.
    last: Place,
    segment: Arc<Segment>,
    segment_number: usize,
    /// The blocks that have been read but not begun, and their bytes.
    ahead: Range<usize>,
    ahead_bytes: Bytes,
    block: BlockDecoder,
}

impl Cursor {
    /// Stands at the first row from `key` to the end of place `last`, if there is one.
    pub fn seek(table: &Arc<Table>, key: RowKey, last: Place, reader: &Reader) -> Result<Option<Cursor>> {
        let segment_number = table.find(key);
        if !table.begins_by(segment_number, last) {
            return Ok(None);
        }
        let segment = table.segment_up_to(last, segment_number, reader)?;
        if !segment.overlaps(Span { first: key.place, last }) {
            return Ok(None);
        }
        let block = segment.find(key);
        Cursor::before(table, segment, (segment_number, block), last).skip_to(key, reader)
    }

    /// Stands before the first row of a block.
    fn before(
        table: &Arc<Table>,
        segment: Arc<Segment>,
        (segment_number, block): (usize, usize),
        last: Place,
    ) -> Cursor {
        Cursor {
            table: table.clone(),
            last,
            segment,
            segment_number,
            ahead: block..block,
            ahead_bytes: Bytes::new(),
            block: BlockDecoder::default(),
        }
    }

    fn skip_to(mut self, key: RowKey, reader: &Reader) -> Result<Option<Cursor>> {
        while self.advance(reader)? {
            if self.place() >= key.place && self.key() >= key {
                return Ok(Some(self));
            }
        }
        Ok(None)
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self, reader: &Reader) -> Result<bool> {
        while !self.block.advance().map_err(|_| self.damage())? {
            if !self.begin_block(reader)? {
                return Ok(false);
            }
        }
        Ok(self.place() <= self.last)
    }

    fn begin_block(&mut self, reader: &Reader) -> Result<bool> {
        if self.ahead.start == self.segment.block_count() {
            if !self.table.begins_by(self.segment_number + 1, self.last) {
                return Ok(false);
            }
            self.segment = self.table.segment(self.segment_number + 1, reader)?;
            self.segment_number += 1;
            self.ahead = 0..0;
        }
        let start = self.table.footer.blocks_offset(self.segment_number);
        if self.ahead.is_empty() {
            let (segment, first) = (&self.segment, self.ahead.start);
            let is_wanted = |block: &usize| {
                let Range { start, end } = segment.extent(first..*block);
                end - start <= reader.readahead() && segment.begins_by(*block, self.last)
            };
            let Some(last) = (first..).take_while(is_wanted).last() else { return Ok(false) };
            let extent = segment.extent(first..last + 1);
            self.ahead_bytes = reader.read(&self.table.file, start + extent.start..start + extent.end)?;
            self.ahead.end = last + 1;
        }
        let offset = start + self.segment.extent(self.ahead.clone()).start;
        self.ahead.start += 1;
        self.block =
            BlockDecoder::new(take_frame(&mut self.ahead_bytes, offset).ok_or_else(|| self.damage())?);
        // A merge has read ahead in all its runs, which is more than the processor's cache holds.
        hence_lattice::prefetch_whole(&self.ahead_bytes[..self.ahead_bytes.len().min(PREFETCHED_BYTES)]);
        Ok(true)
    }

    #[cold]
    fn damage(&self) -> super::Fault {
        self.table.damage(self.segment.places_in(self.ahead.start - 1), "a block")
    }

    /// The number of its table's file.
    #[inline]
    pub fn table_number(&self) -> u64 {
        self.table.file.number()
    }

    /// The place of its row.
    #[inline]
    pub fn place(&self) -> Place {
        self.block.place()
    }

    /// Whether its row hides the older rows of its key.
    #[inline]
    pub fn resets(&self) -> bool {
        self.block.resets()
    }

    /// The key of its row.
    #[inline]
    pub fn key(&self) -> RowKey<'_> {
        self.block.key()
    }

    /// What its row holds.
    #[inline]
    pub fn cell(&self) -> Result<Cell<'_>> {
        self.block.cell(|number| self.table.blob_file(number))
    }

    /// The value of its row, wherever that lies, or `None` for a tombstone.
    pub fn value(&self, reader: &Reader) -> Result<Option<Bytes>> {
        match self.cell()? {
            Cell::Tombstone => Ok(None),
            Cell::Inline(_) => Ok(Some(self.block.shared_value())),
            Cell::Blob(blob) => reader.read_blob(blob, self.place()).map(Some),
        }
    }
}

/// Goes backwards through the parts that one table has of a key. A block can only be decoded forwards, so it holds a
/// cursor for each part that is left in the current one.
pub struct PartsDown<'a> {
    location: &'a Location,
    /// It has only the parts that are below this one.
    below: RowKey<'a>,
    /// The segment and the block to read next, if any may have more.
    next: Option<(usize, usize)>,
    rows: Vec<Cursor>,
}

impl<'a> PartsDown<'a> {
    /// Stands at the last part that is below this one, if there is any.
    pub fn new(location: &'a Location, below: RowKey<'a>, reader: &Reader) -> Result<PartsDown<'a>> {
        let (table, mut next) = (&location.table, (location.segment_number, location.block));
        if location.is_split {
            let number = table.find(below);
            let number = number - usize::from(!table.begins_by(number, below.place));
            let segment = table.segment(number, reader)?;
            let block = segment.find(below);
            next = (number, block.saturating_sub(usize::from(!segment.begins_by(block, below.place))));
        }
        let mut parts = PartsDown { location, below, next: Some(next), rows: Vec::new() };
        parts.advance(reader).map(|()| parts)
    }

    pub fn current(&self) -> Option<&Cursor> {
        self.rows.last()
    }

    /// Moves to the part before.
    pub fn advance(&mut self, reader: &Reader) -> Result<()> {
        self.rows.pop();
        let (Location { table, segment_number, block, .. }, below) = (self.location, self.below);
        let (first, head) = ((*segment_number, *block), RowKey { part: None, ..below });
        while let Some((number, block)) = self.next.take_if(|_| self.rows.is_empty()) {
            let segment = table.segment(number, reader)?;
            let block = block.min(segment.block_count().saturating_sub(1));
            let previous =
                || block.checked_sub(1).map_or_else(|| (number - 1, usize::MAX), |it| (number, it));
            self.next = ((number, block) > first).then(previous);
            let mut row = Cursor::before(table, segment, (number, block), below.place);
            row.begin_block(reader)?;
            while row.block.advance().map_err(|_| row.damage())? && row.key() < below {
                match row.key() > head {
                    true => self.rows.push(row.clone()),
                    false => self.next = None,
                }
            }
        }
        Ok(())
    }
}

/// Goes through the slices of a run, one after another.
pub struct RunCursor {
    /// `None` at the end.
    pub current: Option<Cursor>,
    upcoming: std::vec::IntoIter<Slice>,
}

impl RunCursor {
    /// Stands at the first row of some slices, which are in order.
    pub fn new(slices: Vec<Slice>, reader: &Reader) -> Result<RunCursor> {
        let mut cursor = RunCursor { current: None, upcoming: slices.into_iter() };
        cursor.advance(reader)?;
        Ok(cursor)
    }

    /// Moves to the next row.
    #[inline]
    pub fn advance(&mut self, reader: &Reader) -> Result<()> {
        if let Some(cursor) = &mut self.current
            && cursor.advance(reader)?
        {
            return Ok(());
        }
        self.current = None;
        while self.current.is_none()
            && let Some(Slice { table, span, .. }) = self.upcoming.next()
        {
            self.current = Cursor::seek(&table, RowKey::first_at(span.first), span.last, reader)?;
        }
        Ok(())
    }
}
