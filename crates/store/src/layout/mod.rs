//! How keys lie in rows, and how the rows of several runs combine.
//!
//! | Kind | Head | Parts | Over older runs | A fold reads |
//! |---|---|---|---|---|
//! | register | the value | | replaces | nothing |
//! | counter | a sum | | adds | nothing |
//! | max | a number | | takes the higher | nothing |
//! | feed | a size, the top entries | the others, in chunks | goes on top, or is merged in | nothing |
//! | versions | their stamps | one for each value | replaces | the head |
//! | set, map | a size, all of a small one | one for each element of a large one | replaces | the head and the element |
//!
//! A clear, like an import, gives its key a head that **resets** it: that hides every row of it in older runs, however many.
//! A head also has its key's date, if there is one. So a fold reads the head of any kind, in a family that has [`dates`].
//!
//! No row is much larger than one value, so a key of any size can be merged, copied and compared in
//! bounded memory, but for a feed [whose declaration has changed](feed::combine). Once all runs are merged, a key that holds nothing has no rows, and the rows are a
//! function of the keys' ops alone, whichever folds those came in. The one exception is how many old
//! inserts a set member keeps, which [`hash`] leaves out.

pub mod collection;
pub mod dates;
pub mod feed;
mod merge;
pub mod scalar;
pub mod versions;

use hence_causal::Stamp;
use hence_lattice::feed::Append;
use hence_lattice::{Kind, MAX_NAME_BYTES, Op, Origin, Write};
pub use merge::Merger;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use crate::engine::{Cell, RowKey};

/// One op on one key.
#[derive(Clone, Copy)]
pub struct Delta<'a> {
    pub op: &'a Op,
    pub origin: &'a Origin,
}

impl<'a> Delta<'a> {
    #[inline]
    pub fn as_append(self) -> Option<(Stamp, Append<'a>)> {
        Some((self.origin.stamp, self.op.as_append()?))
    }
}

/// Whether a write changes those of its ids that [fit](fits). It does not if its op is of another kind
/// than its family.
pub fn counts(write: &Write) -> bool {
    let kind = match write.op {
        Op::Assign(_) => Kind::Register,
        Op::Revise(_) | Op::ReviseSeen(..) => Kind::Versions,
        Op::Add(_) => Kind::Counter,
        Op::Raise(_) => Kind::Max,
        Op::Insert(_) | Op::Remove(_) | Op::RemoveSeen(..) => Kind::Set,
        Op::AssignField(..) => Kind::Map,
        Op::Clear | Op::Expire(_) | Op::Date(_) => write.family.kind(),
        // The write of a bulk record has no ids.
        Op::Append { .. }
        | Op::AppendRanked { .. }
        | Op::Import(_)
        | Op::DeleteSpans(_)
        | Op::DiscardThrough(..)
        | Op::DiscardAfterImport { .. }
        | Op::Salvage(_) => Kind::Feed,
    };
    // Executors refuse longer names. One that got through must not stop every replica at once.
    kind == write.family.kind() && write.op.element().is_none_or(|name| fits(name))
}

/// Whether a store can hold an id, member or field of this length.
pub fn fits(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
}

/// Whether a fully merged row is the first of a key that holds something. A dated key has a head even if it does not.
pub fn is_key(key: RowKey, cell: Cell) -> bool {
    let is_empty = || match (key.family.kind(), cell) {
        (_, Cell::Tombstone) => true,
        (Kind::Feed, _) => feed::Head::unpack(cell).is_ok_and(|(head, _)| head.growth.count == 0),
        _ => false,
    };
    key.part.is_none() && (key.life.is_empty() || !is_empty())
}

/// A hash of a fully merged row, which is the same on every replica that has folded the same records.
/// A blob need not have been read, unless it is the head of a set.
pub fn hash(key: RowKey, cell: Cell) -> u128 {
    let value = match (key.family.kind(), key.part, cell) {
        (Kind::Set, None, Cell::Inline(head)) => xxh3_64(&collection::without_inserts(head)),
        (Kind::Set, Some(_), _) => 0,
        _ => cell.checksum(),
    };
    let part = match key.part {
        Some(part) => xxh3_64_with_seed(part, 1),
        None if key.life.is_empty() => 0,
        None => xxh3_64_with_seed(key.life, 2),
    };
    xxh3_128([xxh3_64(key.id), key.family.0, part, value].map(u64::to_le_bytes).as_flattened())
}
