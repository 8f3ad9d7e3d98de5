//! What a request asks of the witness app (`app/witness/index.ts`), and what it answers.
//!
//! Keys are grouped in *rooms*. A room has [`WRITERS`] writers, and each learns the outcome of one
//! write before making the next. Every write sets its writer's clock, so six clocks say exactly
//! which of the room's writes a snapshot holds, and thereby what every other key must read as.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub const WRITERS: usize = 6;
/// Ids in each family of a room.
pub const IDS: u8 = 8;
/// Members of a set, and fields of a map. Single digits, so that text and numbers sort alike.
pub const ELEMENTS: u8 = 6;
/// How many entries a short feed must keep.
pub const SHORT_KEEP: usize = 8;
/// Every third write leaves the crowd again, this many of its writer's writes later.
pub const STAY: u32 = 40;
/// In the message of a 422 that the plan asked for. The numbers of the clocks that it saw follow, in brackets.
pub const REFUSAL: &str = "refused on purpose";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    pub room: String,
    /// The affinities of further functions, which share the looks and changes in turn.
    pub route: Vec<String>,
    pub parallel: bool,
    pub looks: Vec<Look>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write: Option<WritePlan>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard: Option<String>,
}

impl Plan {
    pub fn is_barrier(&self, function: &str) -> bool {
        function == "barrier" || self.write.as_ref().is_some_and(|write| write.calls_barrier)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct WritePlan {
    pub writer: usize,
    /// From 1. A write that is refused leaves its number to the next.
    pub number: u32,
    /// At most one for each cell.
    pub changes: Vec<Change>,
    /// Read nothing, before or after.
    pub blind: bool,
    /// Also write what the same request then overwrites, and call a function that writes and throws.
    pub decoys: bool,
    /// Of throwing at the very end. Attempts differ in this, too.
    pub refuse_chance: f64,
    pub calls_barrier: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Family {
    Register,
    Versions,
    Counter,
    Max,
    Set,
    Map,
    Feed,
}

/// The unit that merges: a key, or one member or field of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cell {
    pub family: Family,
    pub id: u8,
    pub element: u8,
}

impl Family {
    pub fn key(self, id: u8) -> Cell {
        self.element(id, 0)
    }

    pub fn element(self, id: u8, element: u8) -> Cell {
        Cell { family: self, id, element }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Change {
    #[serde(flatten)]
    pub cell: Cell,
    /// For counters and maxima. The other families are given the write's [`Mark`].
    pub amount: i64,
    pub removes: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(tag = "ask", rename_all = "camelCase")]
pub enum Look {
    Register {
        id: u8,
    },
    Versions {
        id: u8,
    },
    Counter {
        id: u8,
    },
    Max {
        id: u8,
    },
    Has {
        id: u8,
        member: u8,
    },
    Size {
        id: u8,
    },
    Members {
        id: u8,
        after: Option<u8>,
        limit: usize,
    },
    Field {
        id: u8,
        field: u8,
    },
    Entries {
        id: u8,
        after: Option<u8>,
        limit: usize,
    },
    Newest {
        id: u8,
        limit: usize,
        short: bool,
    },
    Length {
        id: u8,
        short: bool,
    },
    /// A set and a map with an element for most of the room's writes, at or after this write's.
    Crowd {
        part: Part,
        writer: usize,
        number: u32,
        limit: usize,
    },
    /// Every write leaves a note under a key of its own. Few caches hold one, so these reach the stores.
    Notes {
        writer: usize,
        first: u32,
        count: u32,
    },
    /// The notes of the writer's latest write and of the next, which must be absent.
    Edge {
        writer: usize,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Part {
    Size,
    Has,
    Members,
    Field,
    Entries,
}

/// A stored value: the writer, the write's number, and the random draw of the attempt that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(pub usize, pub u32, pub i64);

#[derive(Deserialize)]
pub struct Answer<'a> {
    pub draw: Option<i64>,
    /// One for each function of the route, before the request wrote anything.
    #[serde(borrow)]
    pub before: Vec<Seen<'a>>,
    #[serde(borrow, default)]
    pub after: Vec<Seen<'a>>,
}

#[derive(Deserialize)]
pub struct Seen<'a> {
    pub clocks: [Option<Mark>; WRITERS],
    /// Of the code that ran.
    pub edition: u64,
    /// From `ctx.now()` and `ctx.uuid()`.
    pub now: u64,
    pub id: &'a str,
    #[serde(borrow)]
    pub values: Vec<&'a RawValue>,
}
