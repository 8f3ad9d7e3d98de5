//! How keys lie in rows.
//!
//! ```text
//! 0                                  the manifest
//! place 7      length id             the id's registers, versions, counters and maxima
//! place family length id 0           one of those that is large
//! place family length id             the head of a set, map or feed: all of a small one
//! place family length id 0 name      an element of a large set or map
//! place family length id 0 number    a block of a feed's older entries
//! ```
//!
//! So a range is one stretch of rows. A key that holds nothing
//! has no rows. Rows are a function of the keys' ops alone, whichever batches those came in. The one
//! exception is how many old inserts a set member keeps, which [`hash`] leaves out.

pub mod collection;
pub mod feed;
mod manifest;
mod pack;
pub mod scalar;

use lattice::{Family, Kind, MAX_NAME_BYTES, Op, Origin, Place, Span, Write};
pub use manifest::Manifest;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::engine::{Bytes, Fault, Row};

/// The version of all of this. It is in the manifest, and in every page of a copy.
pub const FORMAT: u8 = 2;

const FIXED_BYTES: usize = 8 + 8 + 2;

/// One op on one key.
#[derive(Clone, Copy)]
pub struct Delta<'a> {
    pub op: &'a Op,
    pub origin: &'a Origin,
}

/// The ids that a write changes. It changes none if its op is of another kind than its family.
pub fn changed_ids(write: &Write) -> impl Iterator<Item = &str> {
    let kind = match write.op {
        Op::Assign(_) => Kind::Register,
        Op::Revise(_) | Op::ReviseSeen(..) => Kind::Versions,
        Op::Add(_) => Kind::Counter,
        Op::Raise(_) => Kind::Max,
        Op::Insert(_) | Op::Remove(_) | Op::RemoveSeen(..) => Kind::Set,
        Op::AssignField(..) => Kind::Map,
        Op::Append { .. } => Kind::Feed,
    };
    // Executors refuse longer names. One that got through must not stop every replica at once.
    let counts = kind == write.family.kind() && write.op.element().is_none_or(|name| fits(name));
    write.ids.iter().map(|id| id.as_str()).filter(move |id| counts && fits(id))
}

pub fn fits(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
}

/// The row key of a key's head, with which its other rows begin.
#[derive(PartialEq, Eq, Hash)]
pub struct Prefix(SmallVec<[u8; 96]>);

impl Prefix {
    pub fn new(place: Place, family: Family, id: &str) -> Prefix {
        let mut bytes = SmallVec::new();
        bytes.extend_from_slice(&place.0.to_be_bytes());
        bytes.extend_from_slice(&family.0.to_be_bytes());
        bytes.extend_from_slice(&(id.len() as u16).to_be_bytes());
        bytes.extend_from_slice(id.as_bytes());
        Prefix(bytes)
    }

    fn head(&self) -> Bytes {
        Bytes::from(&self.0[..])
    }

    fn part(&self, name: &[u8]) -> SmallVec<[u8; 96]> {
        let mut key = self.0.clone();
        key.push(0);
        key.extend_from_slice(name);
        key
    }

    /// Above all of the key's rows.
    fn end(&self) -> SmallVec<[u8; 96]> {
        let mut key = self.0.clone();
        key.push(1);
        key
    }
}

/// A row's family, and its id if it is a head.
fn parse(key: &[u8]) -> Option<(Family, Option<&str>)> {
    let (fixed, rest) = key.split_first_chunk::<FIXED_BYTES>()?;
    let is_head = rest.len() == usize::from(u16::from_be_bytes([fixed[16], fixed[17]]));
    let id = is_head.then(|| str::from_utf8(rest).ok()).flatten();
    Some((Family(u64::from_be_bytes(fixed.as_chunks().0[1])), id))
}

/// The keys that a row is the first of.
pub fn keys_in((key, value): &Row) -> impl Iterator<Item = (Family, &str)> {
    let head = parse(key).and_then(|(family, id)| Some((family, id?)));
    let shared = head.filter(|(family, _)| *family == scalar::SHARED);
    let scalars =
        shared.into_iter().flat_map(|(_, id)| scalar::entries(value).map(move |(family, _)| (family, id)));
    scalars.chain(head.filter(|_| shared.is_none()))
}

/// The same on every replica that has folded the same records.
pub fn hash((key, value): &Row) -> u128 {
    let hash = |value: &[u8]| xxh3_128_with_seed(value, xxh3_64(key));
    match parse(key) {
        Some((family, id)) if family.kind() == Kind::Set => {
            hash(&id.map_or_else(Vec::new, |_| collection::without_inserts(value)))
        }
        _ => hash(value),
    }
}

/// Row keys `from..to` that take in the span's rows and no others.
pub fn bounds(span: Span) -> (Bytes, Bytes) {
    let above = [&span.last.0.to_be_bytes()[..], &[u8::MAX; FIXED_BYTES - 8]].concat();
    (span.first.0.to_be_bytes().into(), above.into())
}

/// The first row key after this one.
pub fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

pub fn malformed() -> Fault {
    Fault::Damaged("a row is missing or malformed".into())
}
