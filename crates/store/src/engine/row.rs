//! Rows, and the blocks that hold them.
//!
//! ```text
//! row = flags [place id] [family] [part] [life] value
//! ```
//!
//! A row leaves out the id and the family if they are those of the row before it in the block.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hence_lattice::{Family, Life, Place};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::files::DataFile;
use super::pack::{Packed, put_chunk};
use super::{Fault, Result};

const HAS_ID: u8 = 1;
const HAS_FAMILY: u8 = 2;
const HAS_PART: u8 = 4;
const IS_TOMBSTONE: u8 = 8;
const IS_BLOB: u8 = 16;
const RESETS: u8 = 32;
const HAS_LIFE: u8 = 64;

/// Names a row. Rows are sorted by the first four fields in turn, so all the rows of an id lie together.
#[derive(Clone, Copy, Debug, Eq)]
pub struct RowKey<'a> {
    pub place: Place,
    pub id: &'a [u8],
    pub family: Family,
    /// `None` for a key's first row, its **head**. A large key has further rows, its **parts**.
    pub part: Option<&'a [u8]>,
    /// Whether this is a head that hides all the rows that older runs have of its key.
    pub resets: bool,
    /// In the head of a dated key, its packed [`Life`].
    pub life: &'a [u8],
}

impl Ord for RowKey<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let ids = || if is_same_id(self.id, other.id) { Ordering::Equal } else { self.id.cmp(other.id) };
        self.place
            .cmp(&other.place)
            .then_with(ids)
            .then_with(|| (self.family, self.part).cmp(&(other.family, other.part)))
    }
}

/// Ids at one place are nearly always equal, and mostly too short to be worth a call of `memcmp`.
#[inline]
pub fn is_same_id(a: &[u8], b: &[u8]) -> bool {
    fn ends<const N: usize>(id: &[u8]) -> Option<(&[u8; N], &[u8; N])> {
        id.first_chunk().zip(id.last_chunk())
    }
    a.len() == b.len()
        && match a.len() {
            4..=8 => ends::<4>(a) == ends::<4>(b),
            9..=16 => ends::<8>(a) == ends::<8>(b),
            17..=32 => ends::<16>(a) == ends::<16>(b),
            _ => a == b,
        }
}

impl PartialOrd for RowKey<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RowKey<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.is_same_key(*other) && self.part == other.part
    }
}

impl<'a> RowKey<'a> {
    /// The head of a key.
    pub fn head(place: Place, family: Family, id: &'a str) -> RowKey<'a> {
        RowKey::new(place, id.as_bytes(), family)
    }

    /// The head of a key whose id is at hand as bytes.
    pub fn new(place: Place, id: &'a [u8], family: Family) -> RowKey<'a> {
        RowKey { place, id, family, part: None, resets: false, life: &[] }
    }

    /// The life that this head gives its key.
    pub fn life(self) -> Result<Life> {
        if self.life.is_empty() {
            return Ok(Life::default());
        }
        postcard::from_bytes(self.life).map_err(|_| Fault::Malformed)
    }

    /// The same head, as one that hides the key's older rows.
    pub fn resetting(self) -> RowKey<'a> {
        RowKey { resets: true, ..self }
    }

    /// No row of this place sorts before it.
    pub fn first_at(place: Place) -> RowKey<'a> {
        RowKey::head(place, Family(0), "")
    }

    /// A part of the same key.
    pub fn with_part(self, part: &'a [u8]) -> RowKey<'a> {
        RowKey { part: Some(part), resets: false, life: &[], ..self }
    }

    /// About the bytes that its row takes in a block, apart from the value.
    #[inline]
    pub fn stored_bytes(self) -> u64 {
        3 + self.part.map_or(size_of::<Place>() + self.id.len(), <[u8]>::len) as u64
    }

    /// Whether both rows belong to one key.
    #[inline]
    pub fn is_same_key(self, other: RowKey) -> bool {
        self.place == other.place && self.family == other.family && is_same_id(self.id, other.id)
    }
}

/// A [`RowKey`] that owns its bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowKeyBuf {
    place: u64,
    id: SmallVec<[u8; 32]>,
    family: u64,
    part: Option<SmallVec<[u8; 16]>>,
}

impl RowKeyBuf {
    /// Becomes a copy of `key`.
    #[inline]
    pub fn set(&mut self, key: RowKey) {
        self.place = key.place.0;
        if self.id.len() == key.id.len() {
            self.id.copy_from_slice(key.id);
        } else {
            self.id.clear();
            self.id.extend_from_slice(key.id);
        }
        self.set_within_id(key);
    }

    /// Does the same, given a key of its own id.
    #[inline]
    fn set_within_id(&mut self, key: RowKey) {
        self.family = key.family.0;
        self.part = key.part.map(SmallVec::from_slice);
    }

    #[inline]
    pub fn place(&self) -> Place {
        Place(self.place)
    }

    /// Borrows it.
    #[inline]
    pub fn get(&self) -> RowKey<'_> {
        RowKey {
            place: Place(self.place),
            id: &self.id,
            family: Family(self.family),
            part: self.part.as_deref(),
            resets: false,
            life: &[],
        }
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        size_of::<RowKeyBuf>() + self.id.len() + self.part.as_ref().map_or(0, SmallVec::len)
    }
}

/// What a row holds.
#[derive(Clone, Copy)]
pub enum Cell<'a> {
    /// Hides the row in older runs.
    Tombstone,
    Inline(&'a [u8]),
    Blob(Blob<'a>),
}

impl Cell<'_> {
    /// The length of the value, wherever it lies.
    pub fn length(self) -> u64 {
        match self {
            Cell::Tombstone => 0,
            Cell::Inline(value) => value.len() as u64,
            Cell::Blob(blob) => blob.length,
        }
    }

    /// The bytes that it takes in a block.
    pub fn stored_bytes(self) -> u64 {
        if let Cell::Blob(_) = self { size_of::<[u64; 4]>() as u64 } else { self.length() }
    }

    /// A hash of the value, which is the same wherever it lies.
    pub fn checksum(self) -> u64 {
        match self {
            Cell::Tombstone => 0,
            Cell::Inline(value) => xxh3_64(value),
            Cell::Blob(blob) => blob.checksum,
        }
    }
}

/// A large value, which lies in a file of its own kind so that merges need not copy it.
#[derive(Clone, Copy)]
pub struct Blob<'a> {
    pub file: &'a Arc<DataFile>,
    pub offset: u64,
    pub length: u64,
    pub checksum: u64,
}

impl Blob<'_> {
    /// Where it lies in its file.
    pub fn extent(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length)
    }

    /// Passes on the bytes of its extent if they are sound. If not, the place of its row is damaged.
    pub fn check(self, bytes: Bytes, place: Place) -> Result<Bytes> {
        if xxh3_64(&bytes) == self.checksum {
            return Ok(bytes);
        }
        Err(Fault::damaged_at(place, format!("a value in {} fails its checksum", self.file.name())))
    }
}

/// Takes rows, in order.
pub type Sink<'s> = dyn FnMut(RowKey, Cell) -> Result<()> + 's;

/// Encodes the rows of one block after another.
#[derive(Default)]
pub struct BlockEncoder {
    last: RowKeyBuf,
    is_begun: bool,
}

impl BlockEncoder {
    /// The key of the last row, in this block or an earlier one.
    pub fn last(&self) -> &RowKeyBuf {
        &self.last
    }

    /// Makes the next row the first of a block.
    pub fn restart(&mut self) {
        self.is_begun = false;
    }

    /// Appends a row to `out`.
    #[inline]
    pub fn push(&mut self, out: &mut Vec<u8>, key: RowKey, cell: Cell) {
        match cell {
            Cell::Tombstone => self.encode(out, key, IS_TOMBSTONE, &[]),
            Cell::Inline(value) => self.encode(out, key, 0, value),
            Cell::Blob(Blob { file, offset, length, checksum }) => {
                self.push_pointer(out, key, [file.number(), offset, length, checksum]);
            }
        }
    }

    /// Appends a row that holds a blob's file number, offset, length and checksum.
    pub fn push_pointer(&mut self, out: &mut Vec<u8>, key: RowKey, pointer: [u64; 4]) {
        self.encode(out, key, IS_BLOB, pointer.map(u64::to_le_bytes).as_flattened());
    }

    #[inline]
    fn encode(&mut self, out: &mut Vec<u8>, key: RowKey, form: u8, value: &[u8]) {
        let last = self.last.get();
        let has_id = !self.is_begun || last.place != key.place || !is_same_id(last.id, key.id);
        let has_family = !self.is_begun || last.family != key.family;
        let flag = |flag: u8, is_set: bool| if is_set { flag } else { 0 };
        let form = form | flag(RESETS, key.resets) | flag(HAS_LIFE, !key.life.is_empty());
        out.push(
            form | flag(HAS_ID, has_id) | flag(HAS_FAMILY, has_family) | flag(HAS_PART, key.part.is_some()),
        );
        if has_id {
            out.extend_from_slice(&key.place.0.to_le_bytes());
            put_chunk(out, key.id);
        }
        if has_family {
            out.extend_from_slice(&key.family.0.to_le_bytes());
        }
        if let Some(part) = key.part {
            put_chunk(out, part);
        }
        if !key.life.is_empty() {
            put_chunk(out, key.life);
        }
        put_chunk(out, value);
        if has_id {
            self.last.set(key);
        } else {
            self.last.set_within_id(key);
        }
        self.is_begun = true;
    }
}

/// Goes through the rows of a block.
#[derive(Clone, Default)]
pub struct BlockDecoder {
    body: Bytes,
    flags: u8,
    place: u64,
    family: u64,
    id: Range<usize>,
    part: Range<usize>,
    life: Range<usize>,
    /// The next row begins where this ends.
    value: Range<usize>,
}

impl BlockDecoder {
    /// Begins before the first row of a frame's body.
    pub fn new(body: Bytes) -> BlockDecoder {
        BlockDecoder { body, ..BlockDecoder::default() }
    }

    /// The block that it goes through.
    pub fn body(&self) -> &Bytes {
        &self.body
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        let Some((&flags, rest)) = self.body[self.value.end..].split_first() else { return Ok(false) };
        let (mut packed, length) = (Packed(rest), self.body.len());
        let extent = |packed: &mut Packed| -> Result<Range<usize>> {
            let chunk = packed.chunk()?;
            let end = length - packed.0.len();
            Ok(end - chunk.len()..end)
        };
        self.flags = flags;
        if flags & HAS_ID != 0 {
            self.place = packed.word()?;
            self.id = extent(&mut packed)?;
        }
        if flags & HAS_FAMILY != 0 {
            self.family = packed.word()?;
        }
        if flags & HAS_PART != 0 {
            self.part = extent(&mut packed)?;
        }
        self.life = if flags & HAS_LIFE != 0 { extent(&mut packed)? } else { 0..0 };
        self.value = extent(&mut packed)?;
        Ok(true)
    }

    /// The place of the current row.
    #[inline]
    pub fn place(&self) -> Place {
        Place(self.place)
    }

    /// Whether the current row hides the older rows of its key.
    #[inline]
    pub fn resets(&self) -> bool {
        self.flags & RESETS != 0
    }

    /// The key of the current row.
    #[inline]
    pub fn key(&self) -> RowKey<'_> {
        RowKey {
            place: self.place(),
            id: &self.body[self.id.clone()],
            family: Family(self.family),
            part: (self.flags & HAS_PART != 0).then(|| &self.body[self.part.clone()]),
            resets: self.resets(),
            life: &self.body[self.life.clone()],
        }
    }

    /// What the current row holds. `file` finds a file of blobs by its number.
    #[inline]
    pub fn cell<'a>(&'a self, file: impl FnOnce(u64) -> Option<&'a Arc<DataFile>>) -> Result<Cell<'a>> {
        let value = &self.body[self.value.clone()];
        match self.flags & (IS_TOMBSTONE | IS_BLOB) {
            0 => Ok(Cell::Inline(value)),
            IS_TOMBSTONE => Ok(Cell::Tombstone),
            _ => {
                let [number, offset, length, checksum] = self.pointer()?.ok_or(Fault::Malformed)?;
                Ok(Cell::Blob(Blob { file: file(number).ok_or(Fault::Malformed)?, offset, length, checksum }))
            }
        }
    }

    /// What [`BlockEncoder::push_pointer`] was given, if the current row holds a blob.
    #[inline]
    pub fn pointer(&self) -> Result<Option<[u64; 4]>> {
        let mut words = Packed(&self.body[self.value.clone()]);
        let read = || Ok([words.word()?, words.word()?, words.word()?, words.word()?]);
        (self.flags & IS_BLOB != 0).then(read).transpose()
    }

    /// The current row's inline value, without a copy.
    pub fn shared_value(&self) -> Bytes {
        self.body.slice(self.value.clone())
    }
}
