//! What the map says of an import: a write that is too large for a ledger.
//!
//! Its data goes straight to the stores, and only a record that names it goes through a ledger. Every
//! snapshot from that record's time on holds all of it, and no earlier snapshot holds any.
//!
//! ```text
//! Staging ──► Committing ──► Committed ──► Done
//!    └──► Aborted
//! ```

use std::collections::BTreeMap;

use causal::Time;
use lattice::Text;
use serde::{Deserialize, Serialize};

use crate::map::Declaration;

/// The most commands that can share one import.
pub const MAX_PARTS: u32 = 1024;

/// The cluster's latest import. There is one at a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Import {
    /// A frontier from when it began. It is in a later millisecond than the id of any earlier import.
    pub id: Time,
    pub app: Text,
    /// The name by which its parts find each other. It may be empty if there is only one.
    pub name: Text,
    /// The app's families as they were when it began, so that every copy of a line means the same.
    pub families: BTreeMap<Text, Declaration>,
    /// Where each part ends, once its command has read all of it.
    pub ends: Vec<Option<Position>>,
    pub phase: Phase,
}

impl Import {
    /// Whether nothing more is to be done for it, so that another may begin.
    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Done(_) | Phase::Aborted)
    }

    /// Whether the next import may have this id. Stores tell imports' rows apart by the millisecond.
    pub fn precedes(&self, id: Time) -> bool {
        self.id.as_millis() < id.as_millis()
    }
}

/// How far an import has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Stores take its batches, and once every part has ended they prepare its rows.
    Staging,
    /// Every replica has prepared it, and controllers append its record. Only the loss of all its rows aborts it now.
    Committing,
    /// Its record is saved, at this time or earlier.
    Committed(Time),
    /// Every replica is synced past that time.
    Done(Time),
    /// It will never have a record, and stores delete what they staged.
    Aborted,
}

/// A place in one part's input, between two batches of lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// How many batches come before it.
    pub batches: u32,
    /// A hash of the text of them all, which tells a resumed input from another one.
    pub hash: u64,
}

/// What an import's commands do to the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ImportEdit {
    /// Does nothing if the same import is under way, or is done and has a name.
    Begin { id: Time, app: Text, name: Text, parts: u32 },
    /// Says that a part has no more lines.
    End { id: Time, part: u32, end: Position },
    /// It is refused once the import is committing.
    Abort { id: Time },
}
