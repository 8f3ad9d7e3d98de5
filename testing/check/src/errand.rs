//! What the rooms' clients never do: break the rules, go without a key, or cross to another app.
//!
//! Each *deed* is one attempt to add 1 to a counter of its own, its *ticket*. Its status says what may have
//! become of that, and the audit reads what did. The functions are in `app/witness/errands.ts`.

use serde::{Deserialize, Serialize};

use crate::history::Micros;
use crate::receiver::{Batch, Row};
use crate::users::UserEvent;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Errand {
    Deed {
        deed: Deed,
        ticket: usize,
        sent: Micros,
        status: Option<u16>,
        body: String,
    },
    /// One attempt in a race of two tickets for one key.
    Rival {
        ticket: usize,
        other: usize,
        sent: Micros,
        status: Option<u16>,
    },
    /// The counts of the tickets from `first` on, once everything has settled.
    Count {
        first: usize,
        counts: Vec<i64>,
    },
    /// The same ids, in the other app.
    CountNextDoor {
        counts: Vec<i64>,
    },
    /// A lap is written to one app, and then with that token to the other. They were read the other way round.
    Baton {
        sent: Micros,
        effect: u64,
        cause: u64,
    },
    /// A client tagged a key "first" and "both", and then another "both" and "second"; each put a draft. With its
    /// old token and `onlySeen`, the first then removed every tag and put "late". This is all that was left.
    LateWrite {
        sent: Micros,
        left: Vec<String>,
    },
    /// New counters were added to while they were being missed. With the adders' tokens, they then read so.
    Tally {
        sent: Micros,
        adds: i64,
        counts: Vec<i64>,
    },
    /// What a stranger read of a request that scheduled jobs, so long after it by `ctx.now()`.
    Jobs {
        id: String,
        sent: Micros,
        is_audit: bool,
        age_ms: i64,
        counts: JobCounts,
    },
    /// What a function of `app/witness/indexed.ts` answered or threw, once it had compared pages with a scan.
    Indexes {
        #[serde(default)]
        ended: Micros,
        sent: Micros,
        body: String,
    },
    /// What a request found in the keys of `app/witness/retiring.ts`. If it `is_owed`, it must have seen them retired.
    Retirement {
        id: String,
        sent: Micros,
        is_owed: bool,
        found: Retirement,
    },
    /// What a query found in a key of `app/witness/dating.ts`.
    Dated {
        id: String,
        is_window: bool,
        found: Dated,
    },
    /// What a request found in the feeds of `app/witness/ranking.ts`.
    Ranked(Ranked),
    /// The greatest ordered id that a request found in its chat, if any, and those that it and its callees then made, in turn.
    OrderedIds {
        sent: Micros,
        seen: Vec<String>,
        made: Vec<String>,
    },
    /// One attempt to punch a ticket, under the ticket's one key, by a mutation that some editions guard, or a route that they change.
    Turn {
        #[serde(default)]
        is_route: bool,
        ticket: usize,
        sent: Micros,
        ended: Micros,
        status: Option<u16>,
        body: String,
    },
    /// A reader has stored a batch of the stream in `app/witness/streamed.ts`.
    Received(Batch),
    /// That stream's register, once everything has settled and the readers have had their time.
    Scanned {
        rows: Vec<Row>,
    },
    Watch(WatchAnswer),
    User(UserEvent),
    /// What a stranger read of a request of `app/witness/erasing.ts`. If it `is_settled`, all its jobs have had their time.
    Erasure {
        id: String,
        sent: Micros,
        is_settled: bool,
        found: Erasure,
    },
}

/// One view of a set that keeps expiring. Each member is the time of the request that added it, a slash, and some letters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dated {
    pub now: u64,
    /// Its members, as a read and a memo gave them.
    pub found: Vec<String>,
    pub recalled: Vec<String>,
    /// All that were ever added, in order.
    pub log: Vec<String>,
}

/// One view of some ordered feeds, and their merge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ranked {
    pub merged: Vec<u8>,
    pub lanes: Vec<Lane>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lane {
    /// Its entries, as a read and a memo gave them.
    pub newest: Vec<u8>,
    pub recalled: Vec<u8>,
    pub appended: Vec<u8>,
}

/// One view of an id's keys of every kind.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Retirement {
    /// How often they have all been retired, and written.
    pub retired: u64,
    pub written: u64,
    /// Whether the register, the versions and the max have a value.
    pub held: [bool; 3],
    /// Of the counter, the set, the map and the feed.
    pub sizes: [u64; 4],
}

/// In the order of `app/witness/erasing.ts`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Erasure {
    /// How often the request has counted, and the job that leaves one member in place of its five.
    pub request: i64,
    pub cleared: i64,
    pub expiring: i64,
    /// How often a response has counted: one from an outside that found the request, or one from an outside that did not.
    pub answered: i64,
    pub misled: i64,
    pub members: i64,
    pub timer_runs: i64,
    pub timer_periods: i64,
}

/// A final answer to a batch of live queries, of the counters in `app/witness/watches.ts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchAnswer {
    pub id: String,
    /// The earliest that its wait could run out.
    pub deadline: Micros,
    pub status: u16,
    /// What its client had been shown, and then has.
    pub before: [i64; 3],
    pub counts: [i64; 3],
    /// The writes that its token or a barrier required, and those that had been sent by its end.
    pub owed: i64,
    pub begun: i64,
    /// When a stranger at its gateway saw the write that it was waiting for.
    pub next_visible: Option<Micros>,
}

/// How often a request and each of its jobs has counted, in the order of `app/witness/jobs.ts`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JobCounts {
    pub request: i64,
    /// A callee scheduled it, and then threw.
    pub dropped: i64,
    pub plain: i64,
    pub guarded: i64,
    pub timed: i64,
    /// It may throw once, and schedules the next.
    pub flaky: i64,
    pub chained: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Deed {
    Keyless,
    /// With a `Hence-Timeout` of a few milliseconds, or abandoned after as many.
    ShortTimeout,
    Abandoned,
    /// Most of its writes come from work that the function did not await.
    Unawaited,
    UnawaitedError,
    WriteInMemo,
    /// A UUIDv7 that is older than any receipt.
    AncientKey,
    /// A UUIDv7 that agrees with the machines' wall clocks, which have just jumped.
    KeyAfterJump,
    /// The function declares a family that the deploy did not see.
    LateFamily,
    /// An idempotency key that has been used, but under other values of the guard, or in the other app.
    KeyOfOtherGuard,
    KeyOfOtherApp,
    UnknownKey,
    RevokedKey,
    NeighboursKey,
    NoSuchFunction,
    BadJson,
    ForgedToken,
    WriteInQuery,
    WithoutGuard,
    TooDeep,
    Hang,
    Spin,
    TooLargeWrites,
    TooLargeBody,
}

impl Deed {
    /// The final statuses that the reference allows.
    pub fn statuses(self) -> &'static [u16] {
        use Deed::*;
        match self {
            Keyless | ShortTimeout | Abandoned | Unawaited | KeyOfOtherGuard | KeyOfOtherApp => &[200],
            KeyAfterJump => &[200],
            AncientKey => &[200, 410],
            UnknownKey | RevokedKey | NeighboursKey => &[401, 403],
            NoSuchFunction => &[404],
            BadJson | ForgedToken => &[400],
            WriteInQuery | WithoutGuard | TooDeep | Hang | Spin | TooLargeWrites => &[422],
            UnawaitedError | WriteInMemo | LateFamily => &[422],
            TooLargeBody => &[413],
        }
    }
}
