//! Feeds. Each run has a **fragment** of a feed: the entries of its folds, from the top, and what they do
//! to the feed's size. The feed is its fragments [combined](combine), and cut off at that size.
//!
//! ```text
//! head    [1 0 form] count limit entry entry …
//! part 1  entry entry …
//! entry = stamp length json
//! ```
//!
//! So an append reads nothing, and entries beyond `keep` are dropped when fragments are merged. A head with no [`Form`]
//! is of plain appends. No count is above its limit, so such a head never begins with `1 0`.

pub mod combine;
mod read;

use std::cmp::Ordering;

use hence_causal::Stamp;
use hence_lattice::Order;
use hence_lattice::feed::{Append, compare};
pub use read::{Memo, read};
use smallvec::SmallVec;

use self::combine::{Combined, Entry, Logged, Plan};
use crate::engine::pack::{MAX_NUMBER, Packed, put_chunk, put_number};
use crate::engine::{Cell, Fault, Mode, Reader, Result, RowKey, RowKeyBuf, Rows, Sink};

/// A row ends once it is this large, and an entry that is this large has a part to itself. So a part
/// that is a blob holds exactly one entry, and a merge need not read it.
pub const CHUNK_BYTES: usize = 1024;

/// What some appends do to a feed's size: it grows by `count`, but to no more than `limit`.
#[derive(Clone, Copy)]
pub struct Growth {
    /// It is never above the limit.
    pub count: u64,
    limit: u64,
}

impl Growth {
    /// What no appends do.
    pub const NONE: Growth = Growth { count: 0, limit: MAX_NUMBER };

    /// What these appends do together with some that came before them.
    pub fn after(self, older: Growth) -> Growth {
        let limit = self.limit.min(older.limit + self.count);
        Growth { count: limit.min(self.count + older.count), limit }
    }

    /// Whether the feed has this size afterwards, whatever it had before.
    fn is_full(self) -> bool {
        self.count == self.limit
    }
}

/// How a fragment's entries lie, and what they do to older ones.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// Newest first. They go on top.
    Appended,
    /// Greatest first. They are sorted among the older ones.
    Ranked,
    /// Greatest first. They are the whole feed.
    Sorted,
    /// So many appends, newest first, that are of both orders or that raise a ranked feed's `keep`. Each has its `keep` and
    /// order, and then its entry, in place of JSON.
    Log(u64),
}

#[derive(Clone, Copy)]
pub struct Head {
    pub growth: Growth,
    pub form: Form,
}

impl Head {
    const NONE: Head = Head { growth: Growth::NONE, form: Form::Appended };

    /// If it `is_final`, the fragment is all there is of its feed, whatever older runs have.
    pub fn new(Growth { count, limit }: Growth, form: Form, is_final: bool) -> Head {
        let form = match form {
            _ if count == 0 => Form::Appended,
            Form::Ranked if is_final => Form::Sorted,
            form => form,
        };
        Head { growth: Growth { count, limit: if is_final { count } else { limit } }, form }
    }

    /// That of a whole feed of this size.
    pub fn exactly(count: u64, order: Order) -> Head {
        let form = if order == Order::Ranked { Form::Ranked } else { Form::Appended };
        Head::new(Growth { count, limit: count }, form, true)
    }

    /// What these appends do, with one more after them.
    #[inline]
    fn then(self, Append { keep, order, .. }: Append) -> Head {
        let growth = Growth { count: keep.min(1), limit: keep.min(MAX_NUMBER) };
        let is_first = self.growth.count == 0;
        let form = match (self.form, order) {
            (Form::Appended, Order::Appended) => Form::Appended,
            (_, Order::Ranked) if is_first && self.growth.limit > 0 => Form::Ranked,
            (Form::Ranked, Order::Ranked) if growth.limit <= self.growth.limit => Form::Ranked,
            // Whoever writes a log counts its appends.
            _ => Form::Log(0),
        };
        Head { growth: growth.after(self.growth), form }
    }

    /// How many entries the fragment holds.
    pub fn held(self) -> u64 {
        if let Form::Log(appends) = self.form { appends } else { self.growth.count }
    }

    /// Whether no older entry is kept.
    fn is_final(self) -> bool {
        self.form == Form::Sorted || self.form == Form::Appended && self.growth.is_full()
    }

    fn pack(self, out: &mut Vec<u8>) {
        let form = match self.form {
            Form::Appended => None,
            Form::Ranked => Some(0),
            Form::Sorted => Some(1),
            Form::Log(appends) => Some(2 + appends),
        };
        if let Some(form) = form {
            out.extend_from_slice(&[1, 0]);
            put_number(out, form);
        }
        put_number(out, self.growth.count);
        put_number(out, self.growth.limit);
    }

    /// Splits a head's row into the head and its entries.
    #[inline]
    pub fn unpack(cell: Cell<'_>) -> Result<(Head, &[u8])> {
        let Cell::Inline(row) = cell else { return Err(Fault::Malformed) };
        let mut packed = Packed(row);
        let (mut count, mut limit, mut form) = (packed.number()?, packed.number()?, Form::Appended);
        if (count, limit) == (1, 0) {
            form = match packed.number()? {
                0 => Form::Ranked,
                1 => Form::Sorted,
                more => Form::Log(more - 2),
            };
            (count, limit) = (packed.number()?, packed.number()?);
        }
        Ok((Head { growth: Growth { count, limit }, form }, packed.0))
    }
}

fn logged((stamp, Append { entry, keep, order }): (Stamp, Append)) -> Logged {
    let mut bytes = Vec::new();
    put_entry(&mut bytes, stamp, entry.as_bytes());
    (Entry(bytes.into()), keep.min(MAX_NUMBER), order)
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
    /// Begins the fragment of another key. It hides older ones only as `fragment` says, whether or not `head` resets.
    pub fn begin(&mut self, head: RowKey, fragment: Head) {
        self.head.set(head);
        head.life.clone_into(&mut self.life);
        self.rows = 0;
        self.buffer.clear();
        fragment.pack(&mut self.buffer);
    }

    /// Writes nothing of the fragment that it has just begun.
    pub fn abandon(&mut self) {
        self.buffer.clear();
    }

    /// The key that it was begun with.
    pub fn head(&self) -> RowKey<'_> {
        RowKey { life: &self.life, ..self.head.get() }
    }

    /// Adds an entry that is below all so far.
    #[inline]
    pub fn push(&mut self, entry: &[u8], sink: &mut Sink) -> Result<()> {
        if entry.len() >= CHUNK_BYTES {
            return self.push_alone(Cell::Inline(entry), sink);
        }
        self.buffer.extend_from_slice(entry);
        if self.buffer.len() >= CHUNK_BYTES { self.flush(sink) } else { Ok(()) }
    }

    /// Does as [`FragmentWriter::push`] does, with an entry that has yet to be packed.
    #[inline]
    fn push_new(&mut self, stamp: Stamp, json: &[u8], sink: &mut Sink) -> Result<()> {
        let start = self.buffer.len();
        put_entry(&mut self.buffer, stamp, json);
        if self.buffer.len() - start >= CHUNK_BYTES {
            let entry = self.buffer.split_off(start);
            return self.push_alone(Cell::Inline(&entry), sink);
        }
        if self.buffer.len() >= CHUNK_BYTES { self.flush(sink) } else { Ok(()) }
    }

    /// Takes entries off the front of some, and adds them, until none is `left` to add. Those of a row are copied together.
    #[inline]
    pub fn push_from(&mut self, entries: &mut &[u8], left: &mut u64, sink: &mut Sink) -> Result<()> {
        let mut uncopied = *entries;
        while *left > 0 && !entries.is_empty() {
            *left -= 1;
            let taken = uncopied.len() - entries.len();
            let (entry, _) = take_entry(entries)?;
            if self.buffer.len() + taken + entry.len() >= CHUNK_BYTES {
                self.buffer.extend_from_slice(&uncopied[..taken]);
                self.push(entry, sink)?;
                uncopied = entries;
            }
        }
        self.buffer.extend_from_slice(&uncopied[..uncopied.len() - entries.len()]);
        Ok(())
    }

    /// Adds some entries. It looks for where each ends only if a row may end among them.
    #[inline]
    pub fn push_all(&mut self, mut entries: &[u8], sink: &mut Sink) -> Result<()> {
        if self.buffer.len() + entries.len() >= CHUNK_BYTES {
            return self.push_from(&mut entries, &mut { u64::MAX }, sink);
        }
        self.buffer.extend_from_slice(entries);
        Ok(())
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

/// Entries mostly come in about their order, and then each takes a comparison or two.
#[inline]
fn sort_nearly_sorted<T>(items: &mut [T], compare: impl Fn(&T, &T) -> Ordering) {
    let mut swaps_left = 4 * items.len();
    for mut at in 1..items.len() {
        while at > 0 && compare(&items[at - 1], &items[at]).is_gt() {
            let Some(left) = swaps_left.checked_sub(1) else { return items.sort_by(compare) };
            items.swap(at - 1, at);
            (at, swaps_left) = (at - 1, left);
        }
    }
}

/// Folds one feed after another.
#[derive(Default)]
pub struct Folder {
    writer: FragmentWriter,
}

impl Folder {
    /// Writes the fragment for a key's appends, which are in order of stamp.
    pub fn fold<'a>(
        &mut self,
        head: RowKey,
        appends: impl DoubleEndedIterator<Item = (Stamp, Append<'a>)> + Clone,
        sink: &mut Sink,
    ) -> Result<()> {
        let all = appends.clone().fold(Head::NONE, |all, (_, append)| all.then(append));
        if let Form::Log(_) = all.form {
            let mut plan = Plan::NONE;
            plan.add_older(all);
            plan.is_final |= head.resets;
            let mut combined = Combined::of_log(plan, appends.rev().map(logged).collect());
            self.writer.begin(head, combined.head);
            let no_rows = Reader::new(Rows::default(), Mode::Scan);
            while let Some(entry) = combined.next(&no_rows)? {
                self.writer.push(entry, sink)?;
            }
            return self.writer.flush(sink);
        }
        self.writer.begin(head, Head::new(all.growth, all.form, head.resets));
        let mut top =
            SmallVec::<[_; 32]>::from_iter(appends.rev().map(|(stamp, it)| (stamp, it.entry.as_bytes())));
        if all.form == Form::Ranked {
            sort_nearly_sorted(&mut top, |a, b| {
                compare(b.1, a.1).then_with(|| b.0.0.to_le_bytes().cmp(&a.0.0.to_le_bytes()))
            });
        }
        for (stamp, json) in top.into_iter().take(all.growth.count as usize) {
            self.writer.push_new(stamp, json, sink)?;
        }
        self.writer.flush(sink)
    }
}
