//! Going through all that a store holds in some spans, at one snapshot, a page at a time.

use causal::Time;
use lattice::{Family, Span, Text};
use serde::{Deserialize, Serialize};
pub use serde_bytes::ByteBuf;

use super::read::Unable;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Survey {
    /// Answered with the first page. The store holds on to the snapshot while the asker goes on.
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
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Copy,
    Compare,
    List(Family),
}

/// A page, as its survey's purpose needs it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    /// Rows in order, in a checksummed frame of the given version of the stores' format.
    Rows {
        format: u8,
        frame: ByteBuf,
        /// In the last page: the id and the time of each import so far, which rows may refer to.
        imports: Vec<(Time, Time)>,
    },
    /// The wrapping sum of the rows' hashes, and how many keys they make up.
    Digest {
        sum: u128,
        keys: u64,
    },
    Ids(Vec<Text>),
}
