//! Some megabytes of an import's lines, parsed and sorted by key, so that each store's share of them is a
//! few stretches of bytes.

use std::collections::BTreeSet;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Place, Span};
use hence_wire::import::Position;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::json::Schema;
use crate::engine::Result;
use crate::engine::pack::{FRAME_BYTES, Packed, begin_frame, end_frame, put_chunk, put_number};

/// One line, as it goes from the command to a store.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line<'a> {
    pub place: Place,
    pub id: &'a [u8],
    pub family: Family,
    /// Counts from the start of its batch.
    pub number: u32,
    /// The date that it gives its key.
    pub until: Option<Time>,
    /// A register's JSON, a counter's or a maximum's bytes, or a chunk for each version, member or entry.
    /// A map has two for each field, and a feed begins with what it keeps. A line may have none.
    pub items: &'a [u8],
}

impl<'a> Line<'a> {
    fn write(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.place.0.to_le_bytes());
        out.extend_from_slice(&self.family.0.to_le_bytes());
        put_number(out, self.number.into());
        put_number(out, self.until.map_or(0, |until| until.as_millis() + 1));
        put_chunk(out, self.id);
        put_chunk(out, self.items);
    }

    /// Takes the next line off the front of a piece.
    pub fn read(packed: &mut Packed<'a>) -> Result<Line<'a>> {
        Ok(Line {
            place: Place(packed.word()?),
            family: Family(packed.word()?),
            number: packed.number()? as u32,
            until: packed.number()?.checked_sub(1).map(Time::from_millis),
            id: packed.chunk()?,
            items: packed.chunk()?,
        })
    }
}

/// Why a batch's text cannot be imported.
#[derive(Debug)]
pub struct BadLine {
    /// How many lines of the batch come before it.
    pub index: u64,
    pub why: String,
}

/// Whole lines of an input. The same input must always be cut into the same batches.
pub struct Batch {
    /// A hash of its text.
    pub(crate) hash: u64,
    /// `None` if it was only hashed.
    sorted: Option<Sorted>,
}

struct Sorted {
    bytes: Vec<u8>,
    /// Each line's place, and where its bytes begin.
    index: Vec<(Place, usize)>,
    families: BTreeSet<Family>,
}

impl Batch {
    /// A batch that every store has already.
    pub fn skip(text: &[u8]) -> Batch {
        Batch { hash: xxh3_64(text), sorted: None }
    }

    /// Parses and sorts some lines. Those that are blank are passed over.
    pub fn parse(text: &[u8], schema: &Schema) -> Result<Batch, BadLine> {
        let (mut unsorted, mut extents, mut items) = (Vec::with_capacity(text.len()), Vec::new(), Vec::new());
        let (mut start, mut families) = (0, BTreeSet::new());
        for (number, end) in (0..).zip(memchr::memchr_iter(b'\n', text).chain([text.len()])) {
            let line = text[std::mem::replace(&mut start, end + 1)..end].trim_ascii_end();
            if line.is_empty() {
                continue;
            }
            items.clear();
            let (family, id, until) =
                schema.parse(line, &mut items).map_err(|why| BadLine { index: number.into(), why })?;
            if schema.kept.iter().any(|key| key.family == family && key.id == id) {
                continue;
            }
            families.insert(family);
            let (place, begins) = (Place::of(&id), unsorted.len());
            Line { place, id: id.as_bytes(), family, number, until, items: &items }.write(&mut unsorted);
            extents.push((place, begins, unsorted.len()));
        }
        extents.sort_unstable();
        let mut sorted = Sorted {
            bytes: Vec::with_capacity(unsorted.len()),
            index: Vec::with_capacity(extents.len()),
            families,
        };
        for (place, begins, ends) in extents {
            sorted.index.push((place, sorted.bytes.len()));
            sorted.bytes.extend_from_slice(&unsorted[begins..ends]);
        }
        Ok(Batch { hash: xxh3_64(text), sorted: Some(sorted) })
    }

    /// Where it ends, if it begins at `from`.
    pub fn end(&self, from: Position) -> Position {
        Position { batches: from.batches + 1, hash: xxh3_64_with_seed(&self.hash.to_le_bytes(), from.hash) }
    }

    /// Those that its lines name. `None` if it was only hashed.
    pub fn families(&self) -> Option<&BTreeSet<Family>> {
        self.sorted.as_ref().map(|sorted| &sorted.families)
    }

    /// Roughly the memory that it takes.
    pub(crate) fn weight(&self) -> usize {
        let sorted = self.sorted.as_ref();
        size_of::<Batch>() + sorted.map_or(0, |sorted| sorted.bytes.len() + size_of_val(&sorted.index[..]))
    }

    /// Whether it has its lines, and was not only hashed.
    pub(crate) fn is_parsed(&self) -> bool {
        self.sorted.is_some()
    }

    /// A checksummed frame of its lines in `spans`.
    pub(crate) fn piece(&self, spans: &Spans) -> Vec<u8> {
        let Sorted { bytes, index, .. } = self.sorted.as_ref().expect("only a parsed batch is sent");
        let offset = |line: usize| index.get(line).map_or(bytes.len(), |(_, offset)| *offset);
        let stretch = |span: Span| {
            let first = index.partition_point(|(place, _)| *place < span.first);
            let end = index.partition_point(|(place, _)| *place <= span.last);
            &bytes[offset(first)..offset(end)]
        };
        let stretches = Vec::from_iter(spans.iter().map(stretch));
        let mut piece = Vec::with_capacity(stretches.iter().map(|it| it.len()).sum::<usize>() + FRAME_BYTES);
        let frame = begin_frame(&mut piece);
        stretches.into_iter().for_each(|stretch| piece.extend_from_slice(stretch));
        end_frame(&mut piece, frame, 0);
        piece
    }
}
