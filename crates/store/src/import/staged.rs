//! How an import's lines lie in staged runs, and the merging of those.
//!
//! | Kind | Head | A part for each | Its name |
//! |---|---|---|---|
//! | register, versions, counter, max | | line | the line's age |
//! | set | nothing | member | the member |
//! | map | nothing | field of each line | the field, then the line's age |
//! | feed | [what it keeps](put_keeping) | few entries of a line, newest first | the line's age, then the part's number |
//!
//! An **age** sorts later lines first. A head has the latest date that its lines give, and a key with a date has a head
//! whatever its kind. Two rows with one name differ in nothing else, and the one with the later date counts.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hence_causal::Stamp;
use hence_disk::budget::Pacer;
use hence_lattice::spans::Spans;
use hence_lattice::{Kind, Life, Order, Place};
use hence_wire::message::import::Piece;
use smallvec::SmallVec;

use super::batch::Line;
use crate::engine::pack::{MAX_NUMBER, Packed, put_chunk, put_number};
use crate::engine::{Cell, Cursor, Fault, Mode, Reader, Result, RowKey, Rows, Run, RunCursor, Sink};
use crate::layout::dates;
use crate::layout::feed::{CHUNK_BYTES, put_entry};

const AGE_BYTES: usize = 10;
type Age = [u8; AGE_BYTES];

/// A piece that has passed its checksum.
pub struct Checked {
    /// Its lines have been taken out.
    pub piece: Piece,
    /// The spans in which it counts.
    pub spans: Spans,
    pub lines: Bytes,
}

/// Writes the staged rows that some pieces have in `share`. `stamp` goes into the entries of feeds.
pub fn write(pieces: &[Checked], share: &Spans, stamp: Stamp, sink: &mut Sink) -> Result<()> {
    let mut lines = Vec::new();
    for Checked { piece, spans, lines: bytes } in pieces {
        let (mut packed, spans) = (Packed(bytes), spans.intersection(share));
        while !packed.0.is_empty() {
            let line = Line::read(&mut packed)?;
            lines.extend(spans.contains(line.place).then(|| (line, age(piece, line))));
        }
    }
    // Lines are large, so references to them are sorted, and by their places alone as far as that decides.
    let mut sorted = Vec::from_iter(lines.iter().map(|aged| (aged.0.place, aged)));
    sorted.sort_unstable_by_key(|&(place, _)| place);
    for alike in sorted.chunk_by_mut(|(a, _), (b, _)| a == b) {
        alike.sort_unstable_by_key(|(_, (line, _))| (line.id, line.family));
    }
    let lines = Vec::from_iter(sorted.into_iter().map(|(_, aged)| aged));

    let (mut parts, mut pacer) = (Parts::default(), Pacer::default());
    for lines in lines.chunk_by(|(a, _), (b, _)| (a.place, a.family, a.id) == (b.place, b.family, b.id)) {
        pacer.tick();
        let Line { place, id, family, items, .. } = lines[0].0;
        let until = lines.iter().filter_map(|(line, _)| line.until).max();
        let life = until.map_or_else(Vec::new, |until| dates::pack(Life::imported(until)));
        let head = RowKey { life: &life, ..RowKey::new(place, id, family) };
        if until.is_some() && !matches!(family.kind(), Kind::Set | Kind::Map | Kind::Feed) {
            sink(head, Cell::Inline(&[]))?;
        }
        match family.kind() {
            Kind::Set | Kind::Map => sink(head, Cell::Inline(&[]))?,
            Kind::Feed => {
                let mut entries = Packed(items);
                take_keeping(&mut entries)?;
                sink(head, Cell::Inline(&items[..items.len() - entries.0.len()]))?;
            }
            Kind::Versions => {
                for (line, age) in lines {
                    parts.add(|name| name.extend(age), |value| value.extend(line.items));
                }
                parts.drain(head, sink)?;
                continue;
            }
            _ => {
                let (last, age) = lines.iter().min_by_key(|(_, age)| age).expect("a key has a line");
                sink(head.with_part(age), Cell::Inline(last.items))?;
                continue;
            }
        }
        lines.iter().try_for_each(|(line, age)| parts.add_line(*line, age, stamp))?;
        parts.drain(head, sink)?;
    }
    Ok(())
}

/// Appends what a feed's line begins with: how many entries it keeps, after a zero if those are its greatest.
pub fn put_keeping(items: &mut Vec<u8>, keep: u64, order: Order) {
    if order == Order::Ranked {
        put_number(items, 0);
    }
    put_number(items, keep.min(MAX_NUMBER));
}

pub fn take_keeping(items: &mut Packed) -> Result<(u64, Order)> {
    Ok(match items.number()? {
        0 => (items.number()?, Order::Ranked),
        keep => (keep, Order::Appended),
    })
}

fn age(piece: &Piece, line: Line) -> Age {
    let order = u128::from(piece.part) << 64 | u128::from(piece.from.batches) << 32 | u128::from(line.number);
    *(!order).to_be_bytes().last_chunk().expect("an age is shorter than 128 bits")
}

/// The parts of one key, in any order.
#[derive(Default)]
struct Parts {
    bytes: Vec<u8>,
    /// Where each one's name and value are.
    extents: Vec<(Range<usize>, Range<usize>)>,
}

impl Parts {
    fn add(&mut self, name: impl FnOnce(&mut Vec<u8>), value: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        name(&mut self.bytes);
        let middle = self.bytes.len();
        value(&mut self.bytes);
        self.extents.push((start..middle, middle..self.bytes.len()));
    }

    /// Values take the form that they will have in the prepared rows, so that blobs are written only once.
    fn add_line(&mut self, line: Line, age: &Age, stamp: Stamp) -> Result<()> {
        let mut items = Packed(line.items);
        match line.family.kind() {
            Kind::Set => items.for_each(|member| self.add(|name| name.extend_from_slice(member), |_| {})),
            Kind::Map => {
                while let Some(field) = items.next() {
                    let json = items.chunk()?;
                    self.add(|name| put_field(name, field, age), |value| put_chunk(value, json));
                }
            }
            _ => {
                take_keeping(&mut items)?;
                let entries: SmallVec<[&[u8]; 256]> = items.collect();
                let mut newest_first = entries.into_iter().rev().peekable();
                let mut number = 0u32;
                while let Some(first) = newest_first.next() {
                    let name = |name: &mut Vec<u8>| name.extend(age.iter().chain(&number.to_be_bytes()));
                    self.add(name, |value| {
                        // A part with several entries is too small to be a blob.
                        let limit = value.len() + CHUNK_BYTES;
                        put_entry(value, stamp, first);
                        while let Some(json) = newest_first.next_if(|json| value.len() + json.len() < limit) {
                            put_entry(value, stamp, json);
                        }
                    });
                    number += 1;
                }
            }
        }
        Ok(())
    }

    fn drain(&mut self, head: RowKey, sink: &mut Sink) -> Result<()> {
        let bytes = &self.bytes;
        self.extents.sort_unstable_by_key(|(name, _)| &bytes[name.clone()]);
        self.extents.dedup_by_key(|(name, _)| &bytes[name.clone()]);
        for (name, value) in self.extents.drain(..) {
            sink(head.with_part(&bytes[name]), Cell::Inline(&bytes[value]))?;
        }
        self.bytes.clear();
        Ok(())
    }
}

/// Names sort as their fields do, since each byte is raised by one and a zero ends the field. UTF-8 never
/// has the highest byte.
fn put_field(name: &mut Vec<u8>, field: &[u8], age: &Age) {
    name.extend(field.iter().map(|byte| byte.wrapping_add(1)));
    name.push(0);
    name.extend_from_slice(age);
}

/// The field in the name of a map's staged part.
pub fn field_of(name: &[u8]) -> impl Iterator<Item = u8> {
    name[..name.len().saturating_sub(AGE_BYTES + 1)].iter().map(|byte| byte.wrapping_sub(1))
}

/// Goes through the rows of several staged runs, in order and each once.
pub struct Union {
    /// The run with the lowest row. It is kept out of the heap, because it often has the next row too.
    first: Option<Lowest>,
    others: BinaryHeap<Lowest>,
    pub reader: Reader,
}

/// A run that has not ended. The one with the lowest row is the greatest.
struct Lowest {
    /// That of its row. It decides most comparisons, which then need not follow the pointer.
    place: Place,
    cursor: Box<RunCursor>,
}

impl Lowest {
    fn new(cursor: Box<RunCursor>) -> Option<Lowest> {
        Some(Lowest { place: cursor.current.as_ref()?.place(), cursor })
    }

    fn row(&self) -> &Cursor {
        self.cursor.current.as_ref().expect("a run that has ended leaves the heap")
    }

    #[inline]
    fn cmp_names(&self, other: &Lowest) -> Ordering {
        other.place.cmp(&self.place).then_with(|| other.row().key().cmp(&self.row().key()))
    }

    /// Returns the same run at its next row, unless it has ended.
    #[inline]
    fn next(mut self, reader: &Reader) -> Result<Option<Lowest>> {
        self.cursor.advance(reader)?;
        Ok(Lowest::new(self.cursor))
    }
}

impl Ord for Lowest {
    #[inline]
    fn cmp(&self, other: &Lowest) -> Ordering {
        let until = |run: &Lowest| run.row().key().life().ok().map(|life| life.last_date());
        self.cmp_names(other).then_with(|| until(self).cmp(&until(other)))
    }
}

impl PartialOrd for Lowest {
    fn partial_cmp(&self, other: &Lowest) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Lowest {
    fn eq(&self, other: &Lowest) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Lowest {}

impl Union {
    /// Stands at the first row in `spans`.
    pub fn new(runs: &[Arc<Run>], spans: &Spans) -> Result<Union> {
        let (reader, mut others) = (Reader::new(Rows::default(), Mode::Scan), BinaryHeap::new());
        for run in runs {
            others.extend(Lowest::new(Box::new(RunCursor::new(run.within(spans), &reader)?)));
        }
        Ok(Union { first: others.pop(), others, reader })
    }

    /// The row that it stands at, unless it has ended.
    #[inline]
    pub fn row(&self) -> Option<&Cursor> {
        self.first.as_ref().map(Lowest::row)
    }

    /// Moves past the row, and past its copies in other runs.
    pub fn advance(&mut self) -> Result<()> {
        let first = self.first.take().ok_or(Fault::Malformed)?;
        // A run leaves the heap before it is read, as one whose read fails has no row to be ordered by.
        while let Some(copy) =
            self.others.peek_mut().filter(|next| next.cmp_names(&first).is_eq()).map(PeekMut::pop)
        {
            self.others.extend(copy.next(&self.reader)?);
        }
        self.first = match first.next(&self.reader)? {
            None => self.others.pop(),
            Some(first) => match self.others.peek_mut().filter(|next| **next > first) {
                Some(mut lower) => Some(std::mem::replace(&mut *lower, first)),
                None => Some(first),
            },
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Span};

    use super::*;
    use crate::engine::{Engine, MemoryDisk};

    #[test]
    fn a_read_error_at_any_row_of_a_merge_is_returned() {
        let disk = MemoryDisk::default();
        let engine = Engine::open(&disk, 0).unwrap();
        // Each run has the same rows, in a table each, so every step reads all of them.
        let slice = |place| {
            let (place, mut writer) = (Place(place), engine.writer());
            writer.push(RowKey::new(place, b"id", Family(0)), Cell::Inline(b"1")).unwrap();
            writer.finish(&Span { first: place, last: place }.into()).unwrap()
        };
        let runs = [0, 1, 2].map(|id| Arc::new(Run::new(id, (0..4).flat_map(slice).collect())));
        for good_steps in 0..3 {
            let mut union = Union::new(&runs, &Span::ALL.into()).unwrap();
            (0..good_steps).for_each(|_| union.advance().unwrap());
            assert_eq!(union.row().map(Cursor::place), Some(Place(good_steps)));
            disk.fail_reads(u64::MAX);
            assert!(union.advance().is_err());
            disk.fail_reads(0);
        }
    }
}
