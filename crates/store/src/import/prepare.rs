//! Turns the staged rows of one key after another into the rows that `layout` would give that key.
//!
//! Each key's head says that it replaces whatever older runs have. A head also holds a size, so a set, map
//! or feed is gone through twice: from memory if it fits, and otherwise from the runs.

use std::sync::Arc;

use bytes::Bytes;
use hence_causal::Stamp;
use hence_lattice::{Adds, Count, Json, Kind, Order, Span};

use super::json::GOES_ON;
use super::sorter::Sorter;
use super::staged::{Union, field_of, take_keeping};
use crate::engine::pack::{Packed, put_chunk};
use crate::engine::{Cell, Engine, Fault, Mode, Reader, Result, RowKey, RowKeyBuf, Rows, Run, Sink};
use crate::layout::collection::{HEAD_BYTES, HeadBuilder};
use crate::layout::feed::combine::Entry;
use crate::layout::feed::{FragmentWriter, Head, take_entry};
use crate::layout::scalar::Number;
use crate::layout::versions;

/// Is shown a set's members, a map's fields, or a feed's parts from the newest, each with its value.
type Visitor<'v> = dyn FnMut(&[u8], Cell) -> Result<()> + 'v;

/// Prepares the keys of some staged runs.
pub struct Preparer<'a> {
    engine: &'a Engine,
    runs: &'a [Arc<Run>],
    /// Stands for the stamp of the import's record.
    stamp: Stamp,
    /// What a set holds for each member.
    adds: Vec<u8>,
    /// The elements of the current key, as names and values in turn.
    buffer: Vec<u8>,
    max_buffer_bytes: usize,
    /// Whether the buffer has all of them.
    is_buffered: bool,
    feed: FragmentWriter,
}

impl<'a> Preparer<'a> {
    /// `runs` are those that the unions given to [`Preparer::key`] go through.
    pub fn new(engine: &'a Engine, runs: &'a [Arc<Run>], stamp: Stamp) -> Preparer<'a> {
        let adds = postcard::to_stdvec(&Adds::only(stamp)).expect("stamps serialize");
        let (buffer, feed) = Default::default();
        let max_buffer_bytes = engine.sizes.table as usize / 8;
        Preparer { engine, runs, stamp, adds, buffer, max_buffer_bytes, is_buffered: false, feed }
    }

    /// Writes the rows of the key that `union` stands at, and moves past it.
    pub fn key(&mut self, union: &mut Union, sink: &mut Sink) -> Result<()> {
        let first = union.row().ok_or(Fault::Malformed)?;
        let mut key = RowKeyBuf::default();
        key.set(RowKey::new(first.place(), first.key().id, first.key().family));
        let life = first.key().life.to_vec();
        let key = RowKey { life: &life, ..key.get() };
        let (head, kind) = (key.resetting(), key.family.kind());
        if first.key().part.is_none() && !matches!(kind, Kind::Set | Kind::Map | Kind::Feed) {
            union.advance()?;
        }
        let first = union.row().ok_or(Fault::Malformed)?;
        let value = || first.value(&union.reader)?.ok_or(Fault::Malformed);
        // Whatever its other lines hold, a retired key is empty. An empty feed has a head like any other.
        let is_retired = head.life()?.is_retired();
        match kind {
            Kind::Feed if is_retired => {
                self.feed.begin(key, Head::exactly(0, take_keeping(&mut Packed(&value()?))?.1));
                self.feed.flush(sink)?;
            }
            _ if is_retired => sink(head, Cell::Tombstone)?,
            Kind::Register | Kind::Counter | Kind::Max if first.cell()?.length() == 0 => {
                sink(head, Cell::Tombstone)?
            }
            Kind::Register => sink(key, first.cell()?)?,
            Kind::Counter => {
                let sum = i128::from_le_bytes(value()?[..].try_into().map_err(|_| Fault::Malformed)?);
                Number::Sum(Count(sum)).write(head, sink)?;
            }
            Kind::Max => sink(head, first.cell()?)?,
            Kind::Versions => return self.versions(union, head, sink),
            Kind::Set | Kind::Map => return self.collection(union, head, sink),
            Kind::Feed => {
                return match take_keeping(&mut Packed(&value()?))? {
                    (keep, Order::Appended) => self.feed(union, key, keep, sink),
                    (keep, Order::Ranked) => self.ranked_feed(union, key, keep, sink),
                };
            }
        }
        while union.row().is_some_and(|row| row.key().is_same_key(head)) {
            union.advance()?;
        }
        Ok(())
    }

    /// The last line counts, with those that it goes on from. They are held in memory, as any read of the key holds them.
    fn versions(&self, union: &mut Union, head: RowKey, sink: &mut Sink) -> Result<()> {
        let mut lines: Vec<Bytes> = Vec::new();
        while let Some(row) = union.row().filter(|row| row.key().is_same_key(head)) {
            if lines.last().is_none_or(|later| Packed(later).next() == Some(GOES_ON)) {
                lines.push(row.value(&union.reader)?.ok_or(Fault::Malformed)?);
            }
            union.advance()?;
        }
        let values = lines.iter().rev().flat_map(|line| Packed(line)).filter(|&json| json != GOES_ON);
        versions::write_imported(head, self.stamp, &Vec::from_iter(values), sink)
    }

    fn collection(&mut self, union: &mut Union, head: RowKey, sink: &mut Sink) -> Result<()> {
        let mut builder = HeadBuilder::default();
        self.first_pass(union, head, &mut |name, cell| {
            match head.family.kind() {
                Kind::Set => builder.add::<Adds>(name, cell),
                _ => builder.add::<Json>(name, cell),
            }
            Ok(())
        })?;
        if builder.write(head, sink)? {
            return Ok(());
        }
        self.second_pass(head, &mut |name, cell| sink(head.with_part(name), cell))
    }

    fn feed(&mut self, union: &mut Union, head: RowKey, keep: u64, sink: &mut Sink) -> Result<()> {
        let mut count = 0;
        self.first_pass(union, head, &mut |_, part| {
            each_entry(part, |_| {
                count += 1;
                Ok(())
            })
        })?;
        let (mut writer, mut left) = (std::mem::take(&mut self.feed), keep.min(count));
        writer.begin(head, Head::exactly(left, Order::Appended));
        self.second_pass(head, &mut |_, part| {
            each_entry(part, |entry| {
                let Some(rest) = left.checked_sub(1) else { return Ok(()) };
                left = rest;
                match entry {
                    Cell::Inline(entry) => writer.push(entry, sink),
                    blob => writer.push_alone(blob, sink),
                }
            })
        })?;
        writer.flush(sink)?;
        self.feed = writer;
        Ok(())
    }

    fn ranked_feed(&mut self, union: &mut Union, head: RowKey, keep: u64, sink: &mut Sink) -> Result<()> {
        let mut sorter = Sorter::new(self.engine, head.place, keep, self.max_buffer_bytes);
        let reader = Reader::new(Rows::default(), Mode::Scan);
        elements(union, head, &[], &mut |_, part| {
            each_entry(part, |entry| {
                sorter.add(Entry(match entry {
                    Cell::Inline(entry) => Bytes::copy_from_slice(entry),
                    Cell::Blob(blob) => reader.read_blob(blob, head.place)?,
                    Cell::Tombstone => return Err(Fault::Malformed),
                }))
            })
        })?;
        self.feed.begin(head, Head::exactly(sorter.kept(), Order::Ranked));
        sorter.finish(&mut |entry| self.feed.push(entry, sink))?;
        self.feed.flush(sink)
    }

    fn first_pass(&mut self, union: &mut Union, head: RowKey, visit: &mut Visitor) -> Result<()> {
        self.buffer.clear();
        self.is_buffered = true;
        elements(union, head, &self.adds, &mut |name, cell| {
            match cell {
                Cell::Inline(value) if self.is_buffered && self.buffer.len() < self.max_buffer_bytes => {
                    put_chunk(&mut self.buffer, name);
                    put_chunk(&mut self.buffer, value);
                }
                _ => self.is_buffered = false,
            }
            visit(name, cell)
        })
    }

    fn second_pass(&self, head: RowKey, visit: &mut Visitor) -> Result<()> {
        if self.is_buffered {
            let mut packed = Packed(&self.buffer);
            while let Some(name) = packed.next() {
                visit(name, Cell::Inline(packed.chunk()?))?;
            }
            return Ok(());
        }
        let mut union = Union::new(self.runs, &Span { first: head.place, last: head.place }.into())?;
        while union.row().is_some_and(|row| !row.key().is_same_key(head)) {
            union.advance()?;
        }
        elements(&mut union, head, &self.adds, visit)
    }
}

/// Goes through the entries in a staged part of a feed. A blob is always one entry.
fn each_entry(part: Cell, mut visit: impl FnMut(Cell) -> Result<()>) -> Result<()> {
    let Cell::Inline(mut entries) = part else { return visit(part) };
    while !entries.is_empty() {
        visit(Cell::Inline(take_entry(&mut entries)?.0))?;
    }
    Ok(())
}

/// Goes through the key that `union` stands at. Of the values that a field has, the last line's counts.
fn elements(union: &mut Union, head: RowKey, adds: &[u8], visit: &mut Visitor) -> Result<()> {
    let mut last_field: Option<Vec<u8>> = None;
    while let Some(row) = union.row().filter(|row| row.key().is_same_key(head)) {
        match (head.family.kind(), row.key().part) {
            (_, None) => {}
            (Kind::Set, Some(member)) => visit(member, Cell::Inline(adds))?,
            (Kind::Map, Some(name)) => {
                if last_field.as_ref().is_none_or(|last| !field_of(name).eq(last.iter().copied())) {
                    let field = last_field.insert(field_of(name).collect());
                    match row.cell()? {
                        // It may belong in the head.
                        Cell::Blob(blob) if blob.length <= HEAD_BYTES => {
                            visit(field, Cell::Inline(&union.reader.read_blob(blob, head.place)?))?;
                        }
                        cell => visit(field, cell)?,
                    }
                }
            }
            (_, Some(_)) => visit(&[], row.cell()?)?,
        }
        union.advance()?;
    }
    Ok(())
}
