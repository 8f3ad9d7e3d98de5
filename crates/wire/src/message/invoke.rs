//! Running functions: a gateway sends a request to an executor, which may send calls to others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Reached, Time, View};
use hence_lattice::{Json, Record, Text, Write};
use serde::{Deserialize, Serialize};

use super::dispatch::Step;
use super::span::Span;
use super::wake::ReadSet;
use crate::Address;
use crate::auth::{Caller, Environment, SecretsId};
use crate::flow::{Overloaded, Wait};
use crate::map::{CodeId, MachineId, Manifest, RetiredMutation};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Invoke {
    Request(Request),
    Reply {
        id: u64,
        reply: Result<Answer, Refusal>,
        load: Load,
    },
    Call(Call),
    Return {
        id: u64,
        returned: Result<Returned, Refusal>,
    },

    /// How many calls have been made so far beneath the call with this id, which is still running.
    Progress {
        id: u64,
        descendants: u32,
    },
    /// Nobody waits for the call with this id any more.
    Cancel(u64),

    /// Asked of an executor that owes an answer and has been silent. A frozen one says nothing.
    Ping,
    Pong,

    /// Asked of whoever sent a request or call that names the code. A gateway asks a controller.
    AskCode(CodeId),
    Code(CodeId, Option<Arc<Bundle>>),
    /// Asked likewise. A sender that lacks them does not answer.
    AskSecrets(SecretsId),
    Secrets(SecretsId, Arc<Environment>),
    /// Asked likewise, by an executor that has calls to place.
    AskRoster {
        app: Text,
    },
    Roster(Arc<Roster>),
    /// From a controller. A gateway that does not hold the roster that it revises asks for the whole.
    Revision(Arc<Revision>),
    /// Each app's, from a gateway's guide with every pulse. A gateway that has missed a change, or has
    /// taken a late one from its last guide, would otherwise keep a wrong roster until the next.
    RosterVersions(Vec<(Text, u64)>),

    /// Between executors: a call has waited in vain for storage on that machine, which is to get none for so long.
    CutOff {
        machine: MachineId,
        time_left: Duration,
    },
    /// The call with this id has been dropped, as it names a [`Batch`] that its receiver lacks. It is to be sent whole.
    AskWrites(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    pub app: Text,
    pub code: CodeId,
    pub function: Text,
    /// Well-formed: the gateway has checked.
    pub arguments: Json,
    pub caller: Caller,
    /// `None` if the app has none.
    pub secrets: Option<SecretsId>,
    /// The session's token, raised to the gateway's barrier floor.
    pub token: View,
    /// For a mutation: the session's token just as the client sent it (rule 19).
    pub seen: View,
    /// Up to this time, the token cannot tell that its client has not seen a record.
    pub maybe_seen: Time,
    /// A mutation has one, and a query has none.
    pub key: Option<IdempotencyKey>,
    /// The code no longer exports this mutation. Nothing is run, and the answer is the key's receipt.
    pub retired: Option<RetiredMutation>,
    /// Whether its receipts begin under no guard, whichever its code declares. See [`crate::map::Retired::once_unguarded`].
    pub begins_unguarded: bool,
    pub name: Option<RequestId>,
    /// The step of a job or a timer that it takes. No client waits for such a request.
    pub step: Option<Box<Step>>,
    /// What [`Refusal::BusyGuard`] has said. If present, the executor was chosen by it.
    pub busy_guard: Option<u64>,
    /// Cluster time when the gateway sent it. Zero if the gateway has not heard.
    pub date: Time,
    /// The least that its `ctx.now()` may be, as its session has been given that (rule 1010).
    pub session_time: Time,
    /// The version of the gateway's roster.
    pub roster: u64,
    pub time_left: Duration,
    /// Whether the answer is to carry spans.
    pub traced: bool,
    /// Present if it is a run of a live query, whose answer is to carry its read set.
    pub live: Option<LiveView>,
}

/// What ties an error that a client got to lines of the app's log. Only requests that come by HTTP have one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestId(pub u64);

impl std::fmt::Display for RequestId {
    /// It is stirred, so that the ids of neighbouring requests do not look alike.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", (self.0 ^ self.0 >> 17).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
}

impl RequestId {
    /// A message for the log, [shortened](crate::logs::shorten). Each of its lines ends with its request's id, if that has one.
    pub fn mark(name: Option<RequestId>, message: &str) -> String {
        let id = name.map(|name| format!(" [request {name}]")).unwrap_or_default();
        crate::logs::shorten(message).replace('\n', &format!("{id}\n")) + &id
    }
}

/// Which view a run of a live query reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LiveView {
    /// The newest that holds its token, as for any request.
    Newest,
    /// Its token and no more, as other queries of its batch have read that.
    Exact {
        /// Whether `ctx.now()` is that view's time, rather than the clock's.
        sets_time: bool,
    },
}

/// Names a mutation, in all its attempts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IdempotencyKey {
    /// The client sent this one. `sent` is a cluster time that had come at some moment, less the time for
    /// which the call may have waited until then. So the call's age is at most cluster time less this (rule 85).
    /// It may have been used in the `former` [namespaces](crate::map::Retired::namespaces).
    /// It has a `salt` if it could be guessed.
    Client {
        key: Text,
        sent: Time,
        former: Vec<Text>,
        salt: Option<crate::salt::Salt>,
        route: crate::level::Since<2, Option<Box<crate::route_key::RouteKey>>>,
    },
    /// The client sent none. `floor` is the gateway's when it started the request, so every attempt
    /// is stamped above it.
    Gateway { nonce: u128, floor: Time },
}

/// The longest that a call can lie in a gateway's sockets without the gateway's counting it.
pub const UNNOTICED_WAIT: Duration = Duration::from_millis(1500);

/// A guard's value stays [busy](Refusal::BusyGuard) until no request has wanted it for this long.
pub const BUSY_GUARD_LASTS: Duration = Duration::from_millis(200);

/// What a function did. For a mutation this is saved, and every retry gets it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Returned(Json),
    /// The message, with its source line, or some other [`Failure`](crate::failure::Failure).
    Threw(String),
}

impl Outcome {
    /// Roughly its size in bytes.
    pub fn weight(&self) -> usize {
        match self {
            Outcome::Returned(json) => json.len(),
            Outcome::Threw(message) => message.len(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub outcome: Outcome,
    pub token: View,
    /// Its `ctx.now()`.
    pub now: Time,
    /// As the executor's cache knows it.
    pub reached: Reached,
    /// The gateway holds the answer until no gateway can start a request below this.
    pub barrier: Option<Time>,
    /// By the executor's count, which leaves out the time that the request and the answer spend in between.
    pub time_left: Duration,
    pub stats: Stats,
    pub spans: Vec<Span>,
    pub reads: ReadSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    pub calls: u32,
    pub executors: u32,
    pub hits: u32,
    pub misses: u32,
    /// Runs that did not count, and were made again.
    pub reruns: u32,
    /// How long the calls ran. It is read off the clock, so it includes any wait for a core in the middle of a step.
    pub cpu: Duration,
    /// The worst wait that any of the calls met.
    pub wait: Option<Wait>,
}

/// How busy an executor is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// How long the steps that are ready to run should take.
    pub backlog: Duration,
    /// How long a step usually takes.
    pub step: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The key was first used with other arguments.
    KeyReused,
    KeyExpired,
    /// The key has no date, and its call seems too old to its ledger, which has reached this cluster time.
    Late(Time),
    /// A UUIDv7 key whose time is far ahead of the cluster's.
    KeyFromFuture,
    /// The key's date cannot be judged until the wall clocks have been read again.
    /// It is to wait at its gateway. So is a job's step that has been so long on its way that its app may have been paused.
    DateUnchecked,
    /// The request is for a retired mutation, and its key has no outcome.
    NoReceipt,
    /// A write with `onlySeen` cannot tell what the client had seen, and the key has no outcome.
    TokenTooOld,
    /// The cluster has no room for the request's writes.
    StorageFull,
    /// There is no room for the request now. It is to wait at its gateway.
    Overloaded(Overloaded),
    /// Many requests want its guard's value. It is to go to the executor that this hash picks from the whole roster.
    BusyGuard(u64),
    /// This executor is leaving, or cannot reach what the request needs. Another may take it.
    Unavailable,
    TimedOut,
    /// The same as `Unavailable`, after a call beneath it has been tried on several executors. Only the gateway tries again.
    CalleesUnavailable,
    /// A call broke a limit in each of its runs, but they all missed the cache. A later attempt may find it warmer.
    /// This is the CPU time that they took.
    TooManyMisses(Duration),
    /// The request's code does not load here, as when it was deployed by a build that allowed more.
    BrokenCode,
    /// The request's ledger has other code for the app. Its gateway is to send it again, with the newest that it knows.
    OtherCode,
    /// The request needs an index that is not built. It is to wait at its gateway for that, or for other code.
    IndexNotBuilt(crate::level::Since<2, ()>),
}

impl Refusal {
    /// Whether it says that the attempt has applied nothing, and never will.
    pub fn is_final(self) -> bool {
        use Refusal::*;
        matches!(
            self,
            KeyReused
                | KeyExpired
                | KeyFromFuture
                | DateUnchecked
                | TokenTooOld
                | StorageFull
                | Overloaded(_)
                | BusyGuard(_)
                | OtherCode
                | IndexNotBuilt(_)
        )
    }
}

/// A `ctx.call` on another executor. It saves nothing, so it can be run again anywhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub id: u64,
    pub app: Text,
    pub function: Text,
    pub arguments: Json,
    pub scope: Scope,
    /// What the caller has written so far.
    pub writes: Vec<Batch>,
    pub depth: u32,
    /// False beneath a query.
    pub may_write: bool,
    pub time_left: Duration,
}

/// Some writes in a row. A loop of calls would otherwise send all the earlier ones with each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Batch {
    Small(Vec<Write>),
    /// The receiver is to keep them for a while, under this random name.
    Named(u128, Vec<Write>),
    /// Those that were lately sent under this name.
    Known(u128),
}

/// What all the calls of one request share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    pub name: Option<RequestId>,
    pub code: CodeId,
    pub caller: Caller,
    pub secrets: Option<SecretsId>,
    /// Whether any of its calls has read one, so that its words are kept out of the logs.
    pub knows_secret: bool,
    pub view: View,
    /// The writes of the requests just before it with its guard, which it reads as if they were in the view.
    pub unsaved: Vec<Arc<Record>>,
    /// The part of the view that the client's own token holds. Nothing ever raises it (rule 19).
    pub seen: View,
    /// Up to this time, the token cannot tell that its client has not seen a record.
    pub maybe_seen: Time,
    /// Whether it is a scheduled job or a timer, which has no client.
    pub is_job: bool,
    /// For `ctx.now()`.
    pub now: Time,
    pub guard: Option<u128>,
    pub roster: u64,
    pub traced: bool,
    pub live: Option<LiveView>,
    /// Whether its first call is a mutation.
    pub is_mutation: crate::level::Since<2, bool>,
}

impl Scope {
    /// Whether its calls note each key that they read. A mutation's dates depend on that.
    pub fn notes_reads(&self) -> bool {
        self.live.is_some() || self.is_mutation.0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Returned {
    pub outcome: Outcome,
    /// Covers what it has read, which may be beyond its caller's cache.
    pub reached: Reached,
    /// See [`Scope::knows_secret`].
    pub knows_secret: bool,
    /// The callee's own writes; none if it threw.
    pub writes: Vec<Write>,
    pub barrier: bool,
    /// Whether a guarded function ran beneath it, so that it must have had a turn (rule 65).
    pub is_guarded: bool,
    /// The calls that count towards its limit on them.
    pub calls_made: u32,
    /// All the calls beneath it, with an affinity or without.
    pub descendants: u32,
    pub stats: Stats,
    /// Where it and its own callees ran.
    pub executors: Vec<Address>,
    pub spans: Vec<Span>,
    pub reads: ReadSet,
}

/// An app's code, ready to run: ES modules that import `hence`, and each other by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    /// The first is the one whose exports are the app's functions.
    pub modules: Vec<Module>,
    /// What the top level declared when it was bundled. Deploys are checked against that, so every later run is
    /// held to it. Without one, each executor goes by its own first run.
    pub manifest: Option<Manifest>,
    /// Whether `hence dev` deployed it. While that runs, requests that have read a secret show the text that they log.
    #[serde(rename = "checks_memos")]
    pub is_for_dev: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Module {
    /// Its source file's path from the app's folder. Where one file makes two modules, a `?` and a
    /// word tell them apart.
    pub name: String,
    pub code: String,
    /// In order of their place in `code`. Empty if `code` is the source.
    pub mappings: Vec<Mapping>,
}

/// From this line and column of a module's code on, it came from `source_line`. All count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    pub line: u32,
    pub column: u32,
    pub source_line: u32,
}

impl Bundle {
    /// An app that is one file of plain JavaScript.
    pub fn of(code: impl Into<String>) -> Bundle {
        let module = Module { name: "index.js".into(), code: code.into(), mappings: Vec::new() };
        Bundle { modules: vec![module], manifest: None, is_for_dev: false }
    }
}

/// The executors of an app that take new work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub app: Text,
    /// Differs whenever the executors do; it is not ordered.
    pub version: u64,
    /// By slot. A replacement takes its predecessor's slot, and slots come and go at the end.
    pub slots: Vec<Option<Address>>,
    /// The machines of those executors whose nodes have been told which they are on.
    pub named: BTreeMap<Address, MachineId>,
}

/// How many executors of a large fleet call each other.
pub const CELL: usize = 64;

/// How one roster differs from the one before. A fleet's is too long to send whole to every gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    pub app: Text,
    pub from: u64,
    pub to: u64,
    /// How many of the old slots remain.
    pub kept: u32,
    pub changed: Vec<(u32, Option<Address>)>,
    pub added: Vec<Option<Address>>,
    pub renamed: Vec<(Address, Option<MachineId>)>,
}

impl Roster {
    /// The machine that an executor is on.
    pub fn machine_of(&self, executor: Address) -> MachineId {
        self.named.get(&executor).copied().unwrap_or(MachineId::At(executor.ip()))
    }

    /// The executors among which one places its callees. Up to [`CELL`] machines those are all. Beyond that they are
    /// its cell of neighbouring slots, or every executor of a large fleet would come to have a link to every other.
    pub fn cell_of(self: &Arc<Roster>, executor: Address) -> Arc<Roster> {
        let mut machines = BTreeSet::new();
        let is_large = self
            .slots
            .iter()
            .flatten()
            .any(|&it| machines.insert(self.machine_of(it)) && machines.len() > CELL);
        if !is_large {
            return self.clone();
        }
        // One that is leaving has no slot.
        let own = self.slots.iter().position(|&it| it == Some(executor));
        let slot =
            own.unwrap_or_else(|| jump(hence_lattice::Place::of(&executor.to_string()).0, self.slots.len()));
        let first = (slot - slot % CELL).min(self.slots.len() - CELL);
        let slots = self.slots[first..first + CELL].to_vec();
        Arc::new(Roster { app: self.app.clone(), version: self.version, slots, named: Default::default() })
    }

    pub fn revision_to(&self, next: &Roster) -> Revision {
        let kept = self.slots.len().min(next.slots.len());
        let pairs = (0..).zip(self.slots.iter().zip(&next.slots));
        let gone = self.named.keys().filter(|at| !next.named.contains_key(at)).map(|&at| (at, None));
        let new = next.named.iter().filter(|&(at, machine)| self.named.get(at) != Some(machine));
        Revision {
            app: next.app.clone(),
            from: self.version,
            to: next.version,
            kept: kept as u32,
            changed: pairs
                .filter(|(_, (old, new))| old != new)
                .map(|(slot, (_, new))| (slot, *new))
                .collect(),
            added: next.slots[kept..].to_vec(),
            renamed: gone.chain(new.map(|(&at, &machine)| (at, Some(machine)))).collect(),
        }
    }

    /// `None` if the revision is of another roster.
    pub fn revised(&self, revision: &Revision) -> Option<Roster> {
        let kept = self.slots.get(..revision.kept as usize).filter(|_| self.version == revision.from)?;
        let mut slots = [kept, &revision.added].concat();
        for &(slot, address) in &revision.changed {
            *slots.get_mut(slot as usize)? = address;
        }
        let mut named = self.named.clone();
        for &(executor, machine) in &revision.renamed {
            named.remove(&executor);
            named.extend(machine.map(|machine| (executor, machine)));
        }
        Some(Roster { app: revision.app.clone(), version: revision.to, slots, named })
    }

    /// The executors to try for an affinity, best first; each appears at least once. Few affinities
    /// move when the roster grows or shrinks, and a dead executor's are spread over all the rest.
    pub fn choices(&self, affinity: &str) -> impl Iterator<Item = Address> {
        self.choices_by_hash(hence_lattice::Place::of(affinity).0)
    }

    pub fn choices_by_hash(&self, hash: u64) -> impl Iterator<Item = Address> {
        let count = self.slots.len();
        let drawn = (0..8u64).map(move |draw| jump(hash ^ draw.wrapping_mul(0x9e37_79b9_7f4a_7c15), count));
        let swept = (0..count).map(move |step| (hash as usize % count + step) % count);
        drawn.chain(swept).filter_map(|slot| *self.slots.get(slot)?)
    }
}

/// Lamping and Veach's jump consistent hash.
fn jump(mut hash: u64, buckets: usize) -> usize {
    let (mut bucket, mut next) = (0, 0);
    while next < buckets {
        bucket = next;
        hash = hash.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        next = ((bucket + 1) as f64 * ((1u64 << 31) as f64 / ((hash >> 33) + 1) as f64)) as usize;
    }
    bucket
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(executors: u32, machines: u32) -> Arc<Roster> {
        let address =
            |slot| Some(Address::from((std::net::Ipv4Addr::from_bits(slot % machines), slot as u16)));
        let slots = (0..executors).map(address).collect();
        Arc::new(Roster { app: "app".into(), version: 1, slots, named: BTreeMap::new() })
    }

    fn callees(roster: &Arc<Roster>, caller: Address) -> BTreeSet<Address> {
        let cell = roster.cell_of(caller);
        (0..20_000).filter_map(|affinity| cell.choices(&affinity.to_string()).next()).collect()
    }

    #[test]
    fn a_callers_callees_are_few_in_a_large_fleet_and_stay_as_it_grows() {
        let (small, large, few_machines) = (roster(300, 3000), roster(3000, 3000), roster(500, 64));
        let at = |roster: &Roster, slot: usize| roster.slots[slot].unwrap();
        for caller in [at(&large, 0), at(&large, 2999), ([9, 9, 9, 9], 9).into()] {
            assert_eq!(callees(&large, caller).len(), CELL);
        }
        assert_eq!(callees(&small, at(&small, 100)), callees(&large, at(&large, 127)));
        assert_eq!(callees(&few_machines, at(&few_machines, 0)).len(), 500);
    }
}
