//! Feeds. Each run has a **fragment** of a feed: the entries of its folds, newest first, and what they do
//! to the feed's size. The feed is its fragments end to end, cut off at that size.
//!
//! ```text
//! head    count limit entry entry …
//! part 1  entry entry …
//! entry = stamp length json
//! ```
//!
//! So an append reads nothing, and entries beyond `keep` are dropped when fragments are merged.

use hence_causal::Stamp;
use hence_lattice::Op;

use super::Delta;
use crate::engine::pack::{MAX_NUMBER, Packed, put_chunk, put_number, text};
use crate::engine::{Cell, Cursor, Fault, Reader, Result, RowKey, RowKeyBuf, Sink};

/// A row ends once it is this large, and an entry that is this large has a part to itself. So a part
/// that is a blob holds exactly one entry, and a merge need not read it.
pub const CHUNK_BYTES: usize = 1024;

/// What some appends do to a feed's size: it grows by `count`, but to no more than `limit`.
#[derive(Clone, Copy)]
pub struct Growth {
    /// It is never above the limit, and is how many entries the fragment holds.
    pub count: u64,
    limit: u64,
}

impl Growth {
    /// What no appends do.
    pub const NONE: Growth = Growth { count: 0, limit: MAX_NUMBER };

    /// The growth of a fragment that is all there is of its feed, whatever older runs have.
    pub fn exactly(count: u64) -> Growth {
        Growth { count, limit: count }
    }

    /// What these appends do together with some that came before them.
    pub fn after(self, older: Growth) -> Growth {
        let limit = self.limit.min(older.limit + self.count);
        Growth { count: limit.min(self.count + older.count), limit }
    }

    /// The same, given that nothing came before.
    pub fn settled(self) -> Growth {
        Growth { count: self.count, limit: self.count }
    }

    /// Whether no older entry is kept.
    fn is_final(self) -> bool {
        self.count == self.limit
    }

    /// Splits a head into its growth and its entries.
    pub fn of_head(cell: Cell<'_>) -> Result<(Growth, &[u8])> {
        let Cell::Inline(head) = cell else { return Err(Fault::Malformed) };
        let mut packed = Packed(head);
        Ok((Growth { count: packed.number()?, limit: packed.number()? }, packed.0))
    }
}

/// Appends the bytes of an entry.
#[inline]
pub fn put_entry(out: &mut Vec<u8>, stamp: Stamp, json: &[u8]) {
    out.extend_from_slice(&stamp.0.to_le_bytes());
    put_chunk(out, json);
}

/// Takes the first entry off some, and returns all its bytes and its JSON.
#[inline]
pub fn take_entry<'a>(entries: &mut &'a [u8]) -> Result<(&'a [u8], &'a [u8])> {
    let mut packed = Packed(entries);
    let (_stamp, json) = (packed.word()?, packed.chunk()?);
    let entry;
    (entry, *entries) = entries.split_at(entries.len() - packed.0.len());
    Ok((entry, json))
}

/// Cuts entries into the rows of a fragment. Where it cuts depends on the entries alone.
#[derive(Default)]
pub struct FragmentWriter {
    head: RowKeyBuf,
    life: Vec<u8>,
    rows: u64,
    buffer: Vec<u8>,
}

impl FragmentWriter {
    /// Begins the fragment of another key. It hides older ones only by its growth, whether or not `head` resets.
    pub fn begin(&mut self, head: RowKey, growth: Growth) {
        self.head.set(head);
        head.life.clone_into(&mut self.life);
        self.rows = 0;
        self.buffer.clear();
        put_number(&mut self.buffer, growth.count);
        put_number(&mut self.buffer, growth.limit);
    }

    /// Writes nothing of the fragment that it has just begun.
    pub fn abandon(&mut self) {
        self.buffer.clear();
    }

    /// The key that it was begun with.
    pub fn head(&self) -> RowKey<'_> {
        RowKey { life: &self.life, ..self.head.get() }
    }

    /// Adds an entry that is older than all so far.
    #[inline]
    pub fn push(&mut self, entry: &[u8], sink: &mut Sink) -> Result<()> {
        if entry.len() >= CHUNK_BYTES {
            return self.push_alone(Cell::Inline(entry), sink);
        }
        self.buffer.extend_from_slice(entry);
        if self.buffer.len() >= CHUNK_BYTES { self.flush(sink) } else { Ok(()) }
    }

    /// Adds a large entry.
    pub fn push_alone(&mut self, entry: Cell, sink: &mut Sink) -> Result<()> {
        self.flush(sink)?;
        self.rows += 1;
        sink(self.head().with_part(&(self.rows - 1).to_be_bytes()), entry)
    }

    /// Writes the row that it has begun, if any.
    #[inline]
    pub fn flush(&mut self, sink: &mut Sink) -> Result<()> {
        if !self.buffer.is_empty() {
            let (number, head) = (self.rows.to_be_bytes(), self.head());
            sink(if self.rows == 0 { head } else { head.with_part(&number) }, Cell::Inline(&self.buffer))?;
            self.rows += 1;
            self.buffer.clear();
        }
        Ok(())
    }
}

/// Folds one feed after another.
#[derive(Default)]
pub struct Folder {
    writer: FragmentWriter,
    entry: Vec<u8>,
}

impl Folder {
    /// Writes the fragment for a key's deltas, which are in order of stamp.
    pub fn fold<'a>(
        &mut self,
        head: RowKey,
        deltas: impl DoubleEndedIterator<Item = Delta<'a>> + Clone,
        sink: &mut Sink,
    ) -> Result<()> {
        let appends = deltas.rev().filter_map(|Delta { op, origin }| match op {
            Op::Append { entry, keep } => Some((origin.stamp, entry, *keep)),
            _ => None,
        });
        let one = |keep: u64| Growth { count: keep.min(1), limit: keep.min(MAX_NUMBER) };
        let growth = appends.clone().fold(Growth::NONE, |growth, (.., keep)| growth.after(one(keep)));
        self.writer.begin(head, if head.resets { growth.settled() } else { growth });
        for (stamp, json, _) in appends.take(growth.count as usize) {
            self.entry.clear();
            put_entry(&mut self.entry, stamp, json.as_bytes());
            self.writer.push(&self.entry, sink)?;
        }
        self.writer.flush(sink)
    }
}

/// A feed as the rows have it.
pub struct Stored {
    pub size: u64,
    /// The head of each fragment that counts, newest first.
    fragments: Vec<Cursor>,
}

impl Stored {
    /// Reads the heads of a feed's fragments.
    pub fn load(reader: &Reader, head: RowKey) -> Result<Stored> {
        let (mut growth, mut fragments) = (Growth::NONE, Vec::new());
        reader.each(head, |row| {
            growth = growth.after(Growth::of_head(row.cell()?)?.0);
            fragments.push(row);
            Ok(!growth.is_final())
        })?;
        Ok(Stored { size: growth.count, fragments })
    }

    /// Shows `visit` the entries, newest first, until it returns false. It must do so within `size`.
    pub fn scan(self, reader: &Reader, head: RowKey, mut visit: impl FnMut(&str) -> bool) -> Result<()> {
        for mut row in self.fragments {
            let (Growth { mut count, .. }, newest) = Growth::of_head(row.cell()?)?;
            let mut chunk = row.value(reader)?.unwrap_or_default().slice_ref(newest);
            loop {
                let mut entries = &chunk[..];
                while count > 0 && !entries.is_empty() {
                    count -= 1;
                    if !visit(text(take_entry(&mut entries)?.1)?) {
                        return Ok(());
                    }
                }
                if count == 0 {
                    break;
                }
                if !row.advance(reader)? || !row.key().is_same_key(head) {
                    return Err(Fault::Malformed);
                }
                chunk = row.value(reader)?.unwrap_or_default();
            }
        }
        Ok(())
    }
}
