//! Going through all that a store holds in some spans, at one snapshot, a page at a time.

use hence_causal::Time;
use hence_lattice::{Family, Place, Span, Text};
use serde::{Deserialize, Serialize};
pub use serde_bytes::ByteBuf;

use super::read::Unable;

/// This bounds the size of a question. A store with more ranges is sent several.
pub const MAX_RANGES_A_SURVEY: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Survey {
    /// Answered with the first page. The store holds on to the snapshot while the asker goes on. The spans
    /// must be in order, and disjoint.
    Begin {
        id: u64,
        spans: Vec<Span>,
        snapshot: Time,
        purpose: Purpose,
    },
    /// Asks for the page after the last one.
    Next {
        id: u64,
    },
    Page {
        id: u64,
        content: Content,
        last: bool,
    },
    /// The survey is over. `frontier` is the store's: a snapshot to try instead.
    Refused {
        id: u64,
        why: Unable,
        frontier: Time,
    },
    /// From a command that has rebuilt these spans from a backup. For as long as this connection lasts, the store
    /// may ask it for copies as it would a peer.
    Offer(Vec<Span>),
    /// From a command that is about to delete these spans. The store keeps for the operator the files that may have
    /// rows there, in a folder that is named after `time`.
    Keep {
        spans: Vec<Span>,
        time: Time,
    },
    /// Whether they are kept durably, which they are not while the disk is full, or else what has failed.
    Kept(Result<bool, String>),
    /// From the same command. It asks which ids in these spans have sound rows that are newer than lost ones.
    FindLater(Vec<Span>),
    /// Some of those ids, if there are any, or else what has failed.
    Later(Result<Vec<Text>, String>),
    /// The store keeps what it has of this snapshot from a place on, for scans that this connection may yet begin. It does
    /// so for as long as this is repeated, and does not answer.
    Hold {
        snapshot: Time,
        from: Place,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Copy,
    Compare(Sample),
    List(Family),
    /// Answered with rows, as a copy is. But it never stops short, and leaves out no span.
    Scan(Selection),
    /// A copy of the rows that the import with this id has prepared, which do not depend on the snapshot.
    Prepared(Time),
}

/// What a scan is for. Its families are a Bloom filter with one hash, so it has one size, and lets a few others through.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    families: [u64; 8],
    /// Otherwise each key comes as one row, with no value.
    pub has_values: bool,
    /// Whether it has the keys that have expired so lately that they may yet be renewed.
    pub has_renewable: bool,
}

impl Selection {
    pub const ALL: Selection = Selection { families: [u64::MAX; 8], has_values: true, has_renewable: false };

    pub fn rows_of(families: impl IntoIterator<Item = Family>) -> Selection {
        let mut words = [0; 8];
        families.into_iter().map(Selection::bit).for_each(|(word, bit)| words[word] |= bit);
        Selection { families: words, ..Selection::ALL }
    }

    pub fn keys_of(families: impl IntoIterator<Item = Family>) -> Selection {
        Selection { has_values: false, ..Selection::rows_of(families) }
    }

    pub fn with_renewable(self) -> Selection {
        Selection { has_renewable: true, ..self }
    }

    pub fn may_have(&self, family: Family) -> bool {
        let (word, bit) = Selection::bit(family);
        self.families[word] & bit != 0
    }

    /// A family's high bits are a hash already.
    fn bit(family: Family) -> (usize, u64) {
        ((family.0 >> 61) as usize, 1 << (family.0 >> 55 & 63))
    }
}

/// Picks the same part of a span on every replica. Places are hashes, so the keys in it are a random sample.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The part's width, where `u32::MAX` is the whole span's.
    share: u32,
    seed: u64,
}

impl Sample {
    /// Leaves nothing out.
    pub const ALL: Sample = Sample { share: u32::MAX, seed: 0 };

    /// `share` is from zero to one, and `seed` decides where the part lies.
    pub fn new(share: f64, seed: u64) -> Sample {
        Sample { share: (share * f64::from(u32::MAX)) as u32, seed }
    }

    /// The part of `span` that it picks.
    pub fn of(self, span: Span) -> Span {
        let room = span.last.0 - span.first.0;
        let width = (u128::from(room) * u128::from(self.share) / u128::from(u32::MAX)) as u64;
        let first = span.first.0 + ((u128::from(room - width) * u128::from(self.seed)) >> 64) as u64;
        Span { first: Place(first), last: Place(first + width) }
    }
}

/// What some rows add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    /// The wrapping sum of their hashes.
    pub sum: u128,
    pub keys: u64,
}

/// A page, as its survey's purpose needs it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    /// Rows in order, in a checksummed frame of the given version of the stores' format.
    Rows {
        format: u8,
        frame: ByteBuf,
        /// In the first page: the parts of the question that are left out, as the store does not have them.
        lacking: Vec<Span>,
        /// In the first page: those of them that it has lost to damage.
        damaged: Vec<Span>,
        /// In the last page: the place from which the rest must be asked for anew, if there is any.
        stops_before: Option<Place>,
        /// In the last page: the id and the time of each import so far, which rows may refer to.
        imports: Vec<(Time, Time)>,
    },
    /// Spans are named by their indexes in the question.
    Digests {
        /// What this page adds to each.
        digests: Vec<(u32, Digest)>,
        /// In the first page: those of which the store has no whole copy.
        lacking: Vec<u32>,
    },
    Ids(Vec<Text>),
}
