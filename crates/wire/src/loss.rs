//! What an operator has made a ledger give up, and how the stores then come to agree on what is left of it.
//!
//! Each store may have taken in a different amount of the lost records. So none goes past a [`Loss`] by itself.
//! Each reports its [`Remnant`], a controller picks the longest for every span, and the map records that as a
//! [`Settlement`]. A replica that holds just what was picked goes on, and any other copies from one that does.

use causal::{LedgerId, Time};
use lattice::Span;
use serde::{Deserialize, Serialize};

use crate::message::append::Issued;
use crate::message::replicate::{Part, Stretch};

/// A stretch of a ledger's history that no node had.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// What a hole in the history lacked. It is `None` for the end of the log, which lacks both parts.
    pub part: Option<Part>,
    pub stretch: Stretch,
    /// The date on which it was given up.
    pub date: Time,
}

impl Loss {
    pub fn lacks(&self, part: Part) -> bool {
        self.part.is_none_or(|own| own == part)
    }

    /// Whether a key that has no receipt may have had one in this stretch (rule 93).
    pub fn may_have_had(&self, issued: Issued) -> bool {
        self.lacks(Part::Receipts)
            && match issued {
                Issued::Dated(date) => date <= self.date,
                // These do not outlast the wait for an operator, unless the ledger went on around a hole.
                Issued::After(time) | Issued::Undated { sent: time } => {
                    self.part.is_some() && time < self.stretch.through
                }
                Issued::Unknown => false,
            }
    }
}

/// How much of a loss a store has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prefix {
    /// It has all the ledger's records up to this time.
    pub frontier: Time,
    /// It has none after this one.
    pub newest: Time,
}

impl Prefix {
    /// That of a store which has gone past the end of a loss.
    pub fn all_of(loss: Stretch) -> Prefix {
        Prefix { frontier: loss.through, newest: loss.through }
    }

    /// Whether the two are sure to have the same records.
    pub fn equals(self, other: Prefix) -> bool {
        self.newest <= other.frontier && other.newest <= self.frontier
    }
}

/// What a store has of a loss, and will still have after a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remnant {
    pub ledger: LedgerId,
    pub loss: Stretch,
    pub prefix: Prefix,
    /// The spans that are whole.
    pub spans: Vec<Span>,
    /// They agree with every settlement in this version of the map.
    pub map_version: u64,
}

/// How much of a loss is kept. It leaves the map once the ledgers have trimmed past it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settlement {
    pub ledger: LedgerId,
    pub loss: Stretch,
    /// A store whose frontier is below this has too little to count, and must copy whatever no [`Kept`] covers.
    pub floor: Time,
    /// The frontier when it was last added to.
    pub changed: Time,
    /// They never overlap, or change. Spans whose stores were all down are added when one returns.
    pub kept: Vec<Kept>,
}

/// How much of a loss some spans keep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub spans: Vec<Span>,
    pub prefix: Prefix,
    /// The first version of the map that has it.
    pub version: u64,
}
