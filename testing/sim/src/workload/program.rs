//! What a request does: a short program, which `app.js` runs and the model runs again.

use hence_lattice::{Kind, Text};
use serde::Serialize;

/// The `keep` of the app's feeds.
pub const FEED_KEEPS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Function {
    Query,
    Mutation,
    Barrier,
    Guarded,
}

#[derive(Clone, Debug, Serialize)]
pub struct Program {
    #[serde(skip)]
    pub function: Function,
    pub request: usize,
    pub guard: Option<u64>,
    /// For one that reuses a key, what gives it the guard under which that got its outcome.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shift: Option<(usize, u64)>,
    pub steps: Vec<Step>,
}

impl Program {
    /// The export of `app.js` that runs it. Some compute their guards.
    pub fn exported_name(&self) -> String {
        match self.function {
            // A request that reuses a key has the same steps, and so the same export.
            _ if self.is_respelt() => "Respelt".into(),
            Function::Guarded if self.steps.len() % 2 == 1 => "Computed".into(),
            Function::Mutation if self.steps.len() % 4 == 3 => "Shifting".into(),
            function => format!("{function:?}"),
        }
    }

    /// Whether its guard has another name than the rest have, and another value after each deploy.
    pub fn is_respelt(&self) -> bool {
        self.function == Function::Guarded && self.steps.len() % 4 == 3
    }
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "kind")]
pub enum Step {
    Read {
        family: Family,
        ids: Vec<Text>,
        part: Part,
    },
    /// The same as a `Read`, through a memo for each id, and if it is `nested` one more for them all.
    #[serde(rename_all = "camelCase")]
    Memo {
        family: Family,
        ids: Vec<Text>,
        part: Part,
        nested: bool,
        looks_at_clock: bool,
    },
    /// The greatest entries of some feeds, whose entries here are in no order.
    Merge {
        ids: Vec<Text>,
        limit: u32,
    },
    /// A value that it writes is the text `request.nonce.tag`, then `tag % 100_000` dashes.
    Write {
        family: Family,
        ids: Vec<Text>,
        change: Change,
        tag: u32,
    },
    /// All at once. If there are several, either none writes, or they add to counters and only the first reads.
    Calls {
        calls: Vec<Call>,
    },
    /// Goes by the run's nonce, so that two attempts may write different keys, or one may throw.
    Toss {
        even: Vec<Step>,
        odd: Vec<Step>,
    },
    /// Is begun and not awaited. Only the write of the request's mark may follow it in its call.
    Detach {
        steps: Vec<Step>,
    },
    Throw,
}

#[derive(Clone, Debug, Serialize)]
pub struct Call {
    pub callee: Function,
    pub affinity: Option<Text>,
    pub steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub enum Family {
    /// A register for each request that writes, by which its record is known on the wire.
    Marks,
    Register,
    Versions,
    Counter,
    Max,
    Set,
    Map,
    Feed,
}

impl Family {
    pub const SHARED: [Family; 7] = {
        use Family::*;
        [Register, Versions, Counter, Max, Set, Map, Feed]
    };

    pub fn stored(self) -> hence_lattice::Family {
        let kind = Kind::ALL[(self as usize).saturating_sub(1)];
        hence_lattice::Family::new(super::APP, &format!("{self:?}"), kind)
    }

    /// The read that shows all of a key.
    pub fn everything(self) -> Part {
        match self {
            Family::Set => Part::Members { after: None, limit: 1000, reverse: false },
            Family::Map => Part::Entries { after: None, limit: 1000, reverse: false },
            Family::Feed => Part::Newest { limit: 1000 },
            _ => Part::Whole,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "kind")]
pub enum Part {
    Whole,
    Has { name: Text },
    Field { name: Text },
    Size,
    Members { after: Option<Text>, limit: u32, reverse: bool },
    Entries { after: Option<Text>, limit: u32, reverse: bool },
    Newest { limit: u32 },
}

#[derive(Clone, Debug, Serialize, PartialEq)]
#[serde(tag = "kind")]
pub enum Change {
    Put,
    /// A put to versions, with `onlySeen`.
    PutSeen,
    Delete,
    /// The run adds its nonce modulo 1000 to an amount.
    Add {
        amount: i64,
    },
    Raise {
        amount: i64,
    },
    Insert {
        name: Text,
    },
    Remove {
        name: Text,
    },
    /// A remove with `onlySeen`.
    RemoveSeen {
        name: Text,
    },
    PutField {
        name: Text,
    },
    DeleteField {
        name: Text,
    },
    Append,
    /// Forgets all that came before. An import begins so too.
    Clear,
    /// Gives the date at which a period of so many milliseconds begins: the request's own, or one so far `ahead`.
    Expire {
        period: u64,
        ahead: u64,
    },
}
