//! Nodes report to every controller, and get the map from whichever has a newer one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_lattice::{Span, Text};
use serde::{Deserialize, Serialize};

use super::council::{CopyState, Gossip};
use super::patch::Patch;
use super::publish::{KeptEnds, LastSaved};
use crate::ballot::{Edition, Rank};
use crate::clock::{DateBounds, Proof};
use crate::guest::{GuestSample, Introduction};
use crate::level::Since;
use crate::map::{Epoch, Map, NodeId, Role};
use crate::{Moment, Room, Space};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "heartbeats are among the commonest")]
pub enum Control {
    /// Answered with a `Pulse`. The controller also sends the map, now and whenever it changes,
    /// if it has one newer than `map_version` in a way that concerns the role.
    Heartbeat(Heartbeat),
    /// An agent's or a cache server's, from its [carrier](Map::carrier), which has answered it.
    Carried(Heartbeat),
    Pulse(Pulse),
    /// A guest sends this ahead of each heartbeat that goes straight to a controller.
    Introduce(Introduction),
    /// The answer to a guest whose name, address or id a younger process has.
    Superseded {
        by: String,
    },
    /// A gateway will start no more requests under the leases of this `holder`, and its node is about to exit.
    Leave {
        node: NodeId,
        holder: u64,
    },
    /// One that most controllers have voted for.
    Map(Arc<Map>),
    /// The same, for a role that has an earlier one.
    Patch(Patch),
    /// A patch did not lead on from the sender's map, so it asks for the whole.
    AskMap,

    Gossip(Box<Gossip>),
    /// A controller asks another, or a storage node, what it has. With a rank, it asks for any map above that.
    AskCopy {
        above: Option<Rank>,
    },
    /// A storage node's answer, which it also sends when it has saved a change to the apps.
    Copy {
        node: NodeId,
        copy: CopyState,
        map: Option<Arc<Map>>,
    },
    /// A controller's answer, which a proposer also sends unasked. The map may never be chosen.
    Draft(Arc<Map>),

    /// A storage node's copy of the map is of a history that the controllers' map has not come from.
    LostHistory {
        node: NodeId,
    },

    /// Asks for an amendment. There is no reply but the next map; ask again until one settles it.
    Propose(Amendment),
    /// Asks whether a change could be made just now. There is a reply only if the registry answers.
    ProbeRegistry,
    RegistryAnswers,

    Renew(Renewal),
    Grant(Grant),
    /// A gateway holds a barrier's answer until this time is cleared, and asks for that to be soon.
    /// This and its answer only hurry what renewals would bring about anyway, so either may be lost.
    AwaitClearing {
        holder: u64,
        time: Time,
    },
    /// The answer to `AwaitClearing`. It says what a grant's `cleared` does, and is no lease.
    Cleared {
        council: u64,
        term: u64,
        time: Time,
    },

    /// A gateway's load on an app: sent as often as heartbeats, and at once if the app has no
    /// executor. Controllers send gateways an `Invoke::Revision` when an app's roster changes.
    Demand(Demand),
}

/// A gateway starts no request below `floor`, and asks for its lease to run from `asked`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Renewal {
    /// Random, and new each time the gateway starts.
    pub holder: u64,
    /// Where other gateways reach it, unless it has been removed from the map.
    pub address: Option<crate::Address>,
    /// [`Map::council`].
    pub council: u64,
    pub asked: Moment,
    pub floor: Time,
    /// It judges calls by this map, or a later one.
    pub map: Edition,
    /// Present if the holder is a [broker](super::brokerage), whose lease is a shorter one.
    pub clientele: Option<super::brokerage::Clientele>,
}

/// A gateway may use this lease once it has raised its floor to `floor`. No gateway with a
/// lease from this controller will start a request below `cleared`.
/// It counts only while `council` is that of the gateway's map. It ends a lapse only if that map is
/// at `map_version`, the last to change apps or settings (rule 86), and of this `era`.
/// Grants make a majority only if they have one `term`, which names the controllers' processes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Grant {
    pub council: u64,
    pub term: u64,
    pub map_version: u64,
    pub era: u64,
    /// It extends a running lease only under this map, or a later one. The controller counts on that.
    pub least: Edition,
    pub asked: Moment,
    /// How long the lease runs from then.
    pub length: Duration,
    /// The controller's clock as it granted this, which was after the gateway had asked.
    pub reading: super::probe::Reading,
    /// For how long a broker has already been counting this lease, which may have begun so much before that reading.
    pub at_broker: Duration,
    pub floor: Time,
    /// A later floor, which the gateway takes as far as its cache has come.
    pub offered: Since<2, Time>,
    pub cleared: Time,
    /// The [date](crate::clock) as it granted this, or zero. The gateway's own count of that may have missed a pause.
    pub date: Since<2, Time>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeId,
    /// The node's [`tenure`](crate::map::Node::tenure) when this process joined.
    pub tenure: u64,
    pub role: Role,
    pub pid: u32,
    pub map_version: u64,
    /// That map's [era](crate::ballot::Ballot::era). Versions can be compared only within one.
    pub era: u64,
    pub wall: Time,
    pub proof: Proof,
    /// When it was sent, by the sender's clock. The pulse that answers it says this back.
    pub sent: crate::Moment,
    /// A moment that the receiving controller's own clock had passed when `wall` was read. It tells the
    /// controller how old the heartbeat can be. It is `Moment::NEVER` until that controller has been heard from.
    pub sent_after: crate::Moment,
    /// The controller whose pulse it goes by. A gateway gets its rosters from that one alone.
    pub guide: Option<crate::Address>,
    pub report: Report,
}

/// Says of some [changes of guards](crate::map::GuardChange) what a later map will: that they were done by this `time`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuardsPassed {
    pub era: u64,
    pub begun: Vec<u64>,
    pub time: Time,
}

/// What a role tells controllers about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The newest that its build knows.
    pub level: crate::level::Level,
    #[cfg(feature = "next-level")]
    pub novelty: crate::level::Since<{ crate::level::NEXT }, (u64, String)>,
    /// What it cannot go on without, and what an operator can do about that.
    pub waiting_for: Vec<String>,
    /// What an operator should know of, though the role goes on regardless.
    pub warnings: Vec<String>,
    /// The peers that it has lately refused for running another build. Its driver fills this in.
    pub other_builds: Vec<String>,
    /// Named readings, for people.
    pub gauges: Vec<(Text, f64)>,
    /// A store's use of its disk, once it has measured that.
    pub space: Option<Space>,
    /// How hard a store is working, if it can tell.
    pub effort: Option<Effort>,
    /// Whether a cache server finds itself slow, so that its machine's executors are better off elsewhere.
    pub is_slow: bool,
    /// How late a gateway's turns have begun since its last report, in all.
    pub lateness: Duration,
    pub intake: Intake,
    /// The bytes of rows that its ledgers have lately saved in fan-outs, or are about to.
    pub claims: Vec<(LedgerId, u64)>,
    /// One for each ledger that it leads.
    pub leading: Vec<crate::growth::LeaderReport>,
    /// What a store has ready for an import's record.
    pub prepared: Option<Prepared>,
    /// What a store has no good copy of. It is `None` until the store knows.
    pub missing: Option<Box<Missing>>,
    /// A time that a store or a controller knows every ledger to have closed.
    pub closed: Time,
    /// What a store has heard from the leaders, or a gateway has answered.
    pub saved: LastSaved,
    pub detail: Detail,
}

impl Report {
    /// The most that any member of each ledger has claimed.
    pub fn greatest_claims<'a>(reports: impl Iterator<Item = &'a Report>) -> BTreeMap<LedgerId, u64> {
        let mut greatest = BTreeMap::new();
        for &(ledger, bytes) in reports.flat_map(|report| &report.claims) {
            let claim = greatest.entry(ledger).or_default();
            *claim = bytes.max(*claim);
        }
        greatest
    }

    /// The last import that a store knows to have taken effect.
    pub fn last_import(&self) -> Option<Imported> {
        self.missing.as_ref()?.last_import
    }

    /// A time until which a store shows that the import `id` has no record. One with no whole range may have skipped it.
    pub fn unrecorded_until(&self, id: Time) -> Option<Time> {
        let (Detail::Store(ranges), Some(store)) = (&self.detail, &self.missing) else { return None };
        let has_rows = ranges.iter().any(|range| range.durable.is_some());
        (has_rows && store.last_import.is_none_or(|last| last.id < id)).then_some(store.frontier)
    }

    pub fn has_forked(&self) -> bool {
        matches!(&self.detail, Detail::Ledger(ledgers) if ledgers.iter().any(|ledger| ledger.has_forked))
    }
}

/// The places that a store holds, but neither has nor is about to get.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Missing {
    /// They are in order. If there are very many, these are the first.
    pub spans: Vec<Span>,
    /// How many times the store has tried to read again all that it has set aside.
    pub rereads: u64,
    /// The tables to blame for some of the spans, in order.
    pub files: Vec<MissingFile>,
    /// What it has whole though the map gives it to others. Its reports of ranges leave out what borders on damage.
    pub strays: Vec<Span>,
    /// The part of the spans in which it will tell a lost table's ids from the others, once those before are whole.
    pub untold: Vec<Span>,
    /// It has heeded every record up to this time.
    pub frontier: Time,
    /// The last import that it knows to have taken effect.
    pub last_import: Option<Imported>,
    /// Whether some of the spans have been deleted, and lack only room.
    pub awaits_room: bool,
}

/// An import, and when it took effect.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Imported {
    pub id: Time,
    pub time: Time,
}

/// A table that does not open, or has lost a piece of its index. Nothing says which ids it had, so the store can
/// vouch for none in the span.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MissingFile {
    pub name: String,
    pub span: Span,
}

/// Whether a gateway asks its balancer for calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Intake {
    /// It has just started, and has not been [invited](Pulse::is_invited) yet.
    #[default]
    Waiting,
    /// With the calls that it has ended since its last report, and those that waited long for reads or were refused for want of them.
    Open { calls: u32, short_of_reads: u32 },
}

/// How much a store has lately done, and how busy that has kept it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    /// Keys read and written.
    pub operations_per_second: f64,
    /// The share of the time, from zero to one.
    pub busy: f64,
}

/// A store's vote for an import: its rows in these spans are synced, and are kept until it is decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    /// The import's id.
    pub import: Time,
    /// They are in order, and do not touch.
    pub spans: Vec<Span>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Detail {
    #[default]
    None,
    Ledger(Vec<LedgerReport>),
    Store(Vec<RangeReport>),
    /// A store does nothing under a map whose version is below this. A cache server asks for any map from this on,
    /// even one that only moves ranges.
    AwaitsMap(u64),
    /// A controller has yet to be admitted, and waits for the nodes with these names.
    Unadmitted(Vec<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerReport {
    pub ledger: LedgerId,
    pub epoch: u64,
    pub closed: Time,
    /// The time of the last entry in this member's log, saved or not.
    pub last: Time,
    /// This member holds all of the ledger's records and receipts.
    pub whole: bool,
    /// This member has sealed the epoch, so its leader can save nothing.
    pub is_sealed: bool,
    /// It leads, and turns writes away for this reason.
    pub refusal: Option<String>,
    /// It is on another branch than the registry, or has been stopped by a node that is.
    pub has_forked: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeReport {
    pub span: Span,
    /// Everything up to here is synced on this store. `None` while it is being copied.
    pub durable: Option<Time>,
    /// The store will never ask a ledger for the range's records up to here: it has synced them, or
    /// must get them in a copy anyway. `None` until it knows whether the ledgers can bring it up to date.
    pub released: Option<Time>,
    /// Whether the copy would be whole but for damage. One that is still being made is not.
    pub is_damaged: bool,
    pub bytes: u64,
    pub operations_per_second: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    /// The map's nodes that this controller has not heard from lately. A hint, never a proof.
    pub down: Vec<NodeId>,
    /// What the role that this answers needs to know of them.
    pub guests: Option<GuestSample>,
    /// The stores that are among those, or lack a part of the ranges that they are replicas of.
    pub lacking: Vec<NodeId>,
    /// The gateway that this answers has lately lost far more time than the others.
    pub is_slow: bool,
    /// The gateway that this answers may begin to ask for calls, as the stores can fill another cache.
    pub is_invited: bool,
    /// The controller has yet to hear the agents, so the gateway that this answers had better be guided by another.
    pub lacks_rosters: bool,
    /// The [date](crate::clock). Zero if it is not known.
    pub date: Time,
    pub guards_passed: Option<GuardsPassed>,
    /// When the heartbeat that this answers was sent. `date` was read between then and the pulse's arrival.
    pub asked: crate::Moment,
    /// When this was sent, by the controller's clock.
    pub sent: crate::Moment,
    /// What the wall clocks that were read lately show, if those are at least half of all.
    pub date_bounds: Option<DateBounds>,
    /// No store needs the records up to here, so ledgers may drop them.
    pub trim: Time,
    /// Nor does the continuous backup up to here, if there is one. Zero until its writer has been heard.
    pub backed_up: Option<Time>,
    /// Every replica of every range is whole, and synced up to here. Zero if one is not.
    pub synced: Time,
    /// Which mutations the stores have room for.
    pub room: Room,
    /// How many more bytes of rows they have room for, if that is known.
    pub headroom: Option<u64>,
    /// How much of that each ledger has claimed, if any.
    pub claims: BTreeMap<LedgerId, u64>,
    /// Every range has two replicas that are up, whole and synced up to here. Zero if one has not.
    pub synced_twice: Time,
    /// The highest time that the controller, or any store or controller that it has heard, has known all ledgers to close.
    pub closed: Time,
    /// The history that this is of: see [`hence_causal::Starts::latest_from_disks`].
    pub history: hence_causal::StartId,
    /// What the controller has heard from leaders, stores and gateways. Only a ledger node is told.
    pub saved: LastSaved,
    /// What its disk held of the same when it started, until it has heard from every ledger. Only a ledger node is told.
    pub kept_ends: KeptEnds,
    /// Likewise the times that it knew the ledgers to have closed.
    pub kept_closed: Since<2, KeptEnds>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    pub app: Text,
    /// Since the last report, and at least one while any is under way.
    pub requests: u32,
    /// Requests that are held because no executor can take them.
    pub held: u32,
    /// The gateway's machine, if it prefers the executors there.
    pub host: Option<crate::map::MachineId>,
}

impl Demand {
    /// So many held requests are a **backlog**. A trickle of calls never makes one while an executor starts.
    pub const BACKLOG: u32 = 64;
}

/// A conditional change to the map. It does nothing if its condition no longer holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Amendment {
    /// Takes effect if the ledger's current epoch is an earlier one. That is the one just before,
    /// unless the registry has been restored from an old copy.
    NextEpoch {
        ledger: LedgerId,
        epoch: Epoch,
        /// It goes on from disks alone, as every member that has answered has restarted.
        is_cold: bool,
    },
}
