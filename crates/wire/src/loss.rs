//! What an operator has made a ledger give up, and how the stores then come to agree on what is left of it.
//!
//! Each store may have taken in a different amount of the lost records. So none goes past a [`Loss`] by itself.
//! Each reports its [`Remnant`], a controller picks the longest for every span, and the map records that as a
//! [`Settlement`]. A replica that holds just what was picked goes on, and any other copies from one that does.

use hence_causal::{LedgerId, Time};
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use serde::{Deserialize, Serialize};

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

/// How much of a loss is kept. It leaves the map once the ledgers have trimmed past it, unless it shows that the end of
/// a log [left no trace](Settlement::keeps_nothing).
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

impl Settlement {
    /// The spans of those entries that `wanted` picks.
    pub fn spans(&self, wanted: impl Fn(&Kept) -> bool) -> Spans {
        self.kept.iter().filter(|kept| wanted(kept)).flat_map(|kept| kept.spans.iter().copied()).collect()
    }

    /// Whether no place has any of the lost records, or ever will.
    pub fn keeps_nothing(&self) -> bool {
        self.spans(|kept| kept.prefix.newest <= self.loss.after).covers(Span::ALL)
    }
}

/// How much of a loss some spans keep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub spans: Vec<Span>,
    pub prefix: Prefix,
    /// The first version of the map that has it.
    pub version: u64,
}
