//! Saving a request's outcome in a ledger, and reading a record back from it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time, View};
use hence_lattice::{Family, Origin, Record, Text, Write};
use serde::{Deserialize, Serialize};

use super::invoke::Outcome;
use crate::level::Since;
use crate::map::CodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Append {
    /// To the ledger's leader. Safe to send again.
    Submit {
        id: u64,
        ledger: LedgerId,
        attempt: Arc<Attempt>,
    },
    /// The same, to a backup, for when the leader does not answer. It is passed on once.
    Detour {
        id: u64,
        ledger: LedgerId,
        attempt: Arc<Attempt>,
    },
    Verdict {
        id: u64,
        verdict: Verdict,
        commit_time: CommitTime,
    },

    /// To any member of the record's ledger. The stamp is from a token, so the record was saved.
    Fetch(Stamp),
    /// `None` if this member does not hold it, or no longer.
    Fetched(Stamp, Option<Arc<Record>>),
}

/// A leader's account of an attempt. It is zero if no commit was needed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CommitTime {
    /// From its arrival to its verdict.
    pub held: Duration,
    /// The part of that which fewer attempts would have spared it.
    pub queued: Duration,
    /// The leader has lately had no time to spare, so attempts queue in its sockets too.
    pub is_full: bool,
}

/// One run of a mutation. The first to reach its ledger counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub claim: Claim,
    /// Other names that its receipt may have: an import's [marks](Claim::mark), and those without a [salt](crate::salt).
    pub marks: Vec<u128>,
    /// A hash of the app and the guarded argument's name and value.
    pub guard: Option<u128>,
    pub view: View,
    /// Present if the next request with its guard may run on its writes before they are saved.
    pub link: Option<Link>,
    /// If it is behind its guard, how soon its request's next attempt will come, if one will.
    pub rerun_within: Option<Duration>,
    /// Its run's, or `null` if there was none.
    pub outcome: Outcome,
    pub purpose: Purpose,
}

/// What an attempt asks of its ledger, if its claim has no receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// To save its outcome and these writes.
    Commit(Commit),
    /// Nothing: it only wants an earlier attempt's outcome.
    Ask,
    /// To keep its guard for its run, which is still going on, or for the next if it is behind already.
    Reserve,
    /// To save its outcome again. That is a move, which has a receipt already.
    Renew,
}

/// A run's writes, and the conditions on which they count.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    pub writes: Vec<Write>,
    pub barrier: bool,
    /// Its run's `ctx.now()`, which its record carries and is stamped above.
    pub now: Time,
    /// It must not be stamped above this time.
    pub fence: Option<Time>,
    /// These of its writes only replace what the platform has stored, and so need no room.
    pub upkeep: Range<usize>,
    /// Present if a function has run, and has written or held a guard.
    pub code: Option<CodeOfRun>,
    /// [That](crate::map::Manifest::index_digest) of the code that has run, if any has.
    pub index_digest: Option<u64>,
}

/// The code that has run. After a deploy, other code may give the same thing another guard, or a family other options.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CodeOfRun {
    pub app: Text,
    pub id: CodeId,
    pub computes_guards: bool,
    pub function: Since<2, Option<Box<FunctionOfRun>>>,
}

/// A run's first call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FunctionOfRun {
    pub name: Text,
    /// [That](crate::map::Function::guard) of its declaration.
    pub guard: Option<Text>,
    pub has_callees: bool,
}

impl Purpose {
    /// To save these writes, on no condition.
    pub fn commit(writes: Vec<Write>) -> Purpose {
        Purpose::Commit(Commit { writes, ..Commit::default() })
    }

    /// The same, as a barrier. Its receipt then has its time.
    pub fn barrier(writes: Vec<Write>) -> Purpose {
        Purpose::Commit(Commit { writes, barrier: true, ..Commit::default() })
    }

    /// What is saved beside the outcome. `None` if the attempt only asks.
    pub fn into_commit(self) -> Option<Commit> {
        match self {
            Purpose::Commit(commit) => Some(commit),
            Purpose::Renew => Some(Commit::default()),
            Purpose::Ask | Purpose::Reserve => None,
        }
    }
}

/// An attempt's place in a chain of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Link {
    /// Random. It tells this run from all others, of its own request too.
    pub run: u64,
    pub follows: Option<Follows>,
}

/// What an attempt has read beyond its view.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Follows {
    /// The link before it.
    pub run: u64,
    /// How many of the links up to that one its view lacks.
    pub unsaved: usize,
}

impl Attempt {
    /// One that has no guard, and `null` for an outcome.
    pub fn new(claim: Claim, view: View, purpose: Purpose) -> Attempt {
        let outcome = Outcome::Returned("null".into());
        Attempt {
            claim,
            marks: Vec::new(),
            guard: None,
            view,
            link: None,
            rerun_within: None,
            outcome,
            purpose,
        }
    }

    /// Whether nothing of it is to be saved.
    pub fn only_asks(&self) -> bool {
        matches!(self.purpose, Purpose::Ask | Purpose::Reserve)
    }

    pub fn commit(&self) -> Option<&Commit> {
        if let Purpose::Commit(commit) = &self.purpose { Some(commit) } else { None }
    }

    pub fn writes(&self) -> &[Write] {
        self.commit().map_or(&[], |commit| &commit.writes)
    }

    pub fn writes_mut(&mut self) -> &mut [Write] {
        if let Purpose::Commit(commit) = &mut self.purpose { &mut commit.writes } else { &mut [] }
    }

    /// The time that its record carries.
    pub fn now(&self) -> Time {
        self.commit().map_or(Time::ZERO, |commit| commit.now)
    }

    pub fn follows(&self) -> Option<Follows> {
        self.link?.follows
    }

    /// The time to allow for repeating a run, unless its request would end first.
    pub fn time_to_rerun(run: Duration, time_left: Duration) -> Option<Duration> {
        /// For the verdict's way back, and the record that it names.
        const SLACK: Duration = Duration::from_millis(100);
        (run + SLACK < time_left).then(|| time_left.min(2 * run + SLACK))
    }

    /// Whether it is a controller's, which grants no lease until it is saved. No client's key is `Unknown`.
    pub fn is_probe(&self) -> bool {
        self.writes().is_empty() && self.claim.issued == Issued::Unknown
    }
}

/// Which request an attempt belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// A hash of the app, the guard and the idempotency key.
    pub key: u128,
    /// A hash of the function's name, its arguments and the key. It is zero if there is no function.
    pub fingerprint: u64,
    pub issued: Issued,
}

impl Claim {
    /// The fingerprint of a key that is only known to be used: after a [restore](crate::salt), or an earlier release's import.
    pub const USED_ELSEWHERE: u64 = u64::MAX;

    /// The key of the receipt by which an import tells only this namespace that a claim's `key` has been used elsewhere.
    /// Given that one, it returns the claim's again. This is part of the disk format.
    pub fn mark(namespace: &str, key: u128) -> u128 {
        key ^ xxhash_rust::xxh3::xxh3_128(namespace.as_bytes())
    }

    /// Whether it is for a function's outcome, and so belongs to its key's ledger. The platform's own records may go to any.
    pub fn is_a_request(&self) -> bool {
        self.fingerprint != 0
    }
}

/// Why a key that has no receipt cannot be taken for new.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Expiry {
    KeyExpired,
    Late(Time),
}

impl From<Expiry> for Verdict {
    fn from(expiry: Expiry) -> Verdict {
        match expiry {
            Expiry::KeyExpired => Verdict::KeyExpired,
            Expiry::Late(time) => Verdict::Late(time),
        }
    }
}

/// What a key says of when it was made, by which it is refused once its receipt has been forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Issued {
    /// The key says nothing, and no client will send it again.
    Unknown,
    /// The key is a UUIDv7, with this date from its client's wall clock.
    Dated(Time),
    /// A gateway or a controller made the key, and every attempt with it is stamped above this cluster time.
    After(Time),
    /// A client's key that says nothing, and so counts as new in a call that comes after its receipt's life.
    /// This attempt's call came no earlier than this cluster time.
    Undated { sent: Time },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// This attempt counts, and is on three disks.
    Saved(Stamp),
    /// The same of one that follows others, whose records its view has gained.
    Chained(Origin),
    /// An earlier attempt counts, and is on three disks.
    Earlier {
        outcome: Outcome,
        token: View,
        barrier: Option<Time>,
    },
    /// The guard's last record is not in the attempt's view, or the link that it follows has not counted. Join this token and run again.
    Behind(View),
    KeyReused,
    /// The key was [used elsewhere](Claim::mark).
    OutcomeUnknown,
    /// The key has no receipt, but may have had one. If the key has no date, that is said of this attempt alone.
    KeyExpired,
    /// The key has neither a receipt nor a date, and its call seems too old at this cluster time (rule 85).
    Late(Time),
    KeyFromFuture,
    /// The attempt only asks, and there has been no earlier one.
    NoReceipt,
    /// The key's date looks wrong, but the wall clocks may just have jumped. Send it again after a heartbeat.
    DateUnchecked,
    /// It would cut these feeds shorter than the ledger's map says. Nothing was saved. Send it again with these `keep`s.
    KeepMore(BTreeMap<Family, u64>),
    /// It writes to a family whose deletion its view lacks. Nothing was saved.
    FamilyDeleted,
    /// There is no room for it. Nothing was saved, and it may be sent again once there is.
    StorageFull,
    /// This node does not lead the ledger, or not yet, or has too much in flight. Send it again.
    NotNow,
    /// Its code differs from that of the ledger's map in its guards, its indexes or its families' options. Nothing was saved.
    OtherCode,
    /// Its guard is kept for another request, or it must wait for earlier code, which may take long. Nothing was saved. Send it again.
    GuardKept,
    /// The key has no receipt here, and never will: it belongs `to` that ledger now, which needs a snapshot at or above the
    /// `cutover`. If it may have had one, that ledger may only be asked, and this `expiry` stands unless it has a receipt.
    Moved {
        to: LedgerId,
        cutover: Time,
        expiry: Option<Expiry>,
    },
    /// The stores of its keys cannot keep up. This copy was not judged, and should not be sent again at once.
    StoresBehind,
    /// It would have counted, but the ledger has reached this time, which is past its fence. Nothing was saved.
    PastFence(Time),
}
