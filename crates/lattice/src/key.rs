use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Text;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    Register,
    Versions,
    Counter,
    Max,
    Set,
    Map,
    Feed,
}

impl Kind {
    pub const ALL: [Kind; 7] =
        [Kind::Register, Kind::Versions, Kind::Counter, Kind::Max, Kind::Set, Kind::Map, Kind::Feed];
}

/// An app's family of keys: a hash of both names, with the kind in its low bits. A name that is
/// deployed again with another kind is therefore a new, empty family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Family(pub u64);

impl Family {
    pub fn new(app: &str, name: &str, kind: Kind) -> Family {
        let hash =
            blake3::Hasher::new().update(app.as_bytes()).update(&[0]).update(name.as_bytes()).finalize();
        Family(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) & !7 | kind as u64)
    }

    pub fn kind(self) -> Kind {
        Kind::ALL[(self.0 & 7) as usize % Kind::ALL.len()]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub family: Family,
    pub id: Text,
}

/// Where a key lives. It depends on the id alone, so a post and its counters are read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place(pub u64);

impl Place {
    #[inline]
    pub fn of(id: &str) -> Place {
        Place(xxh3_64(id.as_bytes()))
    }
}

/// The places from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub first: Place,
    pub last: Place,
}

impl Span {
    pub const ALL: Span = Span { first: Place(0), last: Place(u64::MAX) };

    pub fn contains(self, place: Place) -> bool {
        self.first <= place && place <= self.last
    }

    /// The part of all places that it covers.
    pub fn fraction(self) -> f64 {
        ((self.last.0 - self.first.0) as f64 + 1.0) / 2f64.powi(64)
    }
}

/// A key's 64-bit hash. Two keys may share one, so it finds a key but does not identify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(pub u64);

const ID_BITS: u64 = u32::MAX as u64;

impl Tag {
    #[inline]
    pub fn of(family: Family, id: &str) -> Tag {
        Tag(Place::of(id).0.rotate_left(32) ^ (family.0 & !ID_BITS))
    }

    /// The part that all keys with one id share, which is the top half of their place.
    #[inline]
    pub fn of_id_alone(self) -> u64 {
        self.0 & ID_BITS
    }
}

impl Key {
    pub fn tag(&self) -> Tag {
        Tag::of(self.family, &self.id)
    }
}
