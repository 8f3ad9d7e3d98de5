use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Tag;
use hence_wire::auth::Access;
use hence_wire::flow::{Overloaded, Resource, Wait};
use hence_wire::guest::GuestSample;
use hence_wire::level::Since;
use hence_wire::map::{App, AppKey, CodeId, Function, Manifest, Map, Node, Role, Scale};
use hence_wire::message::control::{Control, Demand, Grant, Pulse, Renewal};
use hence_wire::message::floors::{FloorReport, Floors};
use hence_wire::message::invoke::{
    Answer, Bundle, IdempotencyKey, Invoke, Load, Outcome, Refusal, Request, Roster, Stats,
};
use hence_wire::message::probe::{Neighbour, Reading};
use hence_wire::message::wake::ReadSet;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

pub const BARRIER: Time = Time(1000);
/// A request with these arguments is never answered.
pub const STUCK: &str = "\"stuck\"";
/// One with these is saved by ledger 0, at [`BARRIER`].
pub const SAVED: &str = "\"saved\"";
/// One with these is answered with 15 MiB.
pub const LARGE: &str = "\"large\"";

/// The node that stand-in executors blame for their waits.
pub const CULPRIT: Address = Address::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 9);
pub const BUSY: Refusal = Refusal::Overloaded(Overloaded { node: CULPRIT, resource: Resource::Cpu });

/// Two apps, `app` and `other`, whose keys are their names.
pub fn map(controllers: &[Address]) -> Map {
    let node = |&address| Node {
        name: String::new(),
        zone: String::new(),
        roles: [(Role::Controller, address)].into(),
        ..Node::default()
    };
    let function = |name: &str| (name.into(), Function { mutation: name != "echo", ..Function::default() });
    let app = |name: &str| App {
        code: CodeId(1),
        code_bytes: 0,
        manifest: Manifest {
            functions: ["echo", "throw", "key", "hide", "stall"]
                .map(function)
                .into_iter()
                .chain([("open".into(), Function { access: Access::Anyone, ..Function::default() })])
                .collect(),
            ..Manifest::default()
        },
        earlier: Vec::new(),
        retired: Default::default(),
        keys: vec![AppKey {
            label: name.into(),
            hash: blake3::hash(name.as_bytes()).into(),
            made: Time::ZERO,
        }],
        scale: Scale { min: 0, max: 9, idle: Duration::ZERO },
        auth: None,
        secrets: Default::default(),
        origins: Default::default(),
        hosts: Default::default(),
        jobs_paused: false,
        has_old_expiries: false,
        index_phases: Default::default(),
        crons: Default::default(),
    };
    Map {
        level: Default::default(),
        version: 1,
        ballot: Default::default(),
        deletions: Default::default(),
        secret: [7; 32],
        settings: Settings::default(),
        nodes: (1..).zip(controllers.iter().map(node)).collect(),
        ledgers: Vec::new(),
        growths: Vec::new(),
        rerouting: None,
        ranges: Vec::new(),
        restoring: None,
        apps: ["app", "other"].map(|name| (name.into(), app(name))).into(),
        backup: None,
        import: None,
        starts: Default::default(),
        recent_edits: Default::default(),
        restored_to: Default::default(),
    }
}

/// Grants whatever the test has set, and sends the map and rosters with every heartbeat.
pub struct Controller {
    pub map: Map,
    pub withholds_map: bool,
    pub withholds_date: bool,
    pub withholds_pulses: bool,
    pub peers: Vec<Neighbour>,
    pub term: u64,
    pub least: hence_wire::ballot::Edition,
    pub rosters: BTreeMap<&'static str, Vec<Address>>,
    pub floor: Time,
    pub cleared: Time,
    pub demands: Vec<Demand>,
    /// What the last heartbeat said that ledger 0 had saved.
    pub saved: Time,
    pub gauges: BTreeMap<String, f64>,
    /// The connection of the last renewal.
    pub gateway: Option<Peer>,
    pub reports: Vec<Vec<FloorReport>>,
    pub awaited: Option<(Peer, Time)>,
    /// What names its clock, once it has granted a lease.
    pub process: Option<u64>,
}

impl Controller {
    pub fn new(map: Map, executors: &[Address]) -> Controller {
        let rosters = [("app", executors.to_vec())].into();
        Controller {
            map,
            withholds_map: false,
            withholds_date: false,
            withholds_pulses: false,
            peers: Vec::new(),
            term: 0,
            least: Default::default(),
            rosters,
            floor: Time::ZERO,
            cleared: Time::ZERO,
            demands: Vec::new(),
            saved: Time::ZERO,
            gauges: BTreeMap::new(),
            gateway: None,
            reports: Vec::new(),
            awaited: None,
            process: None,
        }
    }
}

impl Machine for Controller {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Control(Control::Heartbeat(heartbeat)) => {
                self.gauges.extend(heartbeat.report.gauges.iter().map(|(name, it)| (name.to_string(), *it)));
                self.saved = heartbeat.report.saved.of(0);
                if !self.withholds_map {
                    io.send(from, Control::Map(Arc::new(self.map.clone())).into());
                }
                let wall = if self.withholds_date { Time::ZERO } else { io.wall() };
                let guests = Some(GuestSample { peers: self.peers.clone(), ..GuestSample::default() });
                let pulse =
                    Pulse { date: wall, guests, asked: heartbeat.sent, is_invited: true, ..Pulse::default() };
                if !self.withholds_pulses {
                    io.send(from, Control::Pulse(pulse).into());
                }
                for (&app, executors) in &self.rosters {
                    let roster = Roster {
                        app: app.into(),
                        version: 1,
                        slots: executors.iter().copied().map(Some).collect(),
                        ..Roster::default()
                    };
                    io.send(from, Invoke::Roster(Arc::new(roster)).into());
                }
            }
            Message::Control(Control::Renew(Renewal { council, asked, .. })) => {
                self.gateway = Some(from);
                // No real controller clears a time above the floor that it grants (rule 15).
                let floor = self.floor.max(self.cleared);
                let (map_version, clock) =
                    (self.map.version, *self.process.get_or_insert_with(|| io.random()));
                let (term, era) = (self.term, self.map.ballot.era);
                io.send(
                    from,
                    Control::Grant(Grant {
                        length: self.map.settings.lease,
                        reading: Reading { clock, shows: io.now() },
                        at_broker: Duration::ZERO,
                        council,
                        term,
                        map_version,
                        era,
                        least: self.least,
                        asked,
                        floor,
                        offered: Since(floor),
                        cleared: self.cleared,
                        date: Since(if self.withholds_date { Time::ZERO } else { io.wall() }),
                    })
                    .into(),
                );
            }
            Message::Control(Control::AwaitClearing { time, .. }) => self.awaited = Some((from, time)),
            Message::Floors(Floors::Reports(reports)) => self.reports.push(reports),
            Message::Control(Control::Demand(demand)) => self.demands.push(demand),
            Message::Invoke(Invoke::AskCode(code)) => {
                io.send(from, Invoke::Code(code, Some(Arc::new(Bundle::of("")))).into())
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if let Some((gateway, _)) = self.awaited.take_if(|(_, time)| *time <= self.cleared) {
            io.send(
                gateway,
                Control::Cleared { council: self.map.council(), term: self.term, time: self.cleared }.into(),
            );
        }
        Moment::NEVER
    }
}

/// The arguments of a request whose key's date is never checked.
pub const MISDATED: &str = "\"misdated\"";

/// Those of one that misses too many keys each time.
pub const GREEDY: &str = "\"greedy\"";

/// Runs requests one after another, each taking `cost`, and answers `delay` later.
pub struct Executor {
    pub cost: Duration,
    pub delay: Duration,
    pub room: usize,
    /// What its requests queue for. Only a queue for its CPU counts as its load.
    pub bottleneck: Resource,
    pub refusal: Option<Refusal>,
    /// Whether its queue is in the network, so that it knows of no wait itself.
    pub is_unaware: bool,
    pub refusals: usize,
    /// How many keys each live query reads.
    pub keys: u64,
    pub seen: Vec<Request>,
    /// The ids of the requests that it was told to drop. It runs them all the same.
    pub cancelled: Vec<u64>,
    queue: VecDeque<(Moment, Peer, Request, Duration)>,
}

impl Default for Executor {
    fn default() -> Executor {
        Executor {
            cost: Duration::ZERO,
            delay: Duration::ZERO,
            room: 128,
            bottleneck: Resource::Cpu,
            refusal: None,
            is_unaware: false,
            refusals: 0,
            keys: 0,
            seen: Vec::new(),
            cancelled: Vec::new(),
            queue: VecDeque::new(),
        }
    }
}

impl Executor {
    /// Has it get no work done for a while.
    pub fn lose(&mut self, time: Duration) {
        self.queue.iter_mut().for_each(|(done, ..)| *done = *done + time);
    }

    fn load(&self) -> Load {
        let step = if self.bottleneck == Resource::Cpu { self.cost } else { Duration::ZERO };
        let steps = if self.refusal == Some(BUSY) { self.room } else { self.queue.len() };
        Load { backlog: step * steps as u32, step }
    }
}

impl Machine for Executor {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Invoke(Invoke::Ping) => io.send(from, Invoke::Pong.into()),
            Message::Invoke(Invoke::Cancel(id)) => self.cancelled.push(id),
            Message::Invoke(Invoke::Request(request)) => {
                let by_arguments = match &*request.arguments {
                    MISDATED => Some(Refusal::DateUnchecked),
                    GREEDY => Some(Refusal::TooManyMisses(Duration::ZERO)),
                    _ => None,
                };
                if let Some(refusal) =
                    self.refusal.or(by_arguments).or((self.queue.len() >= self.room).then_some(BUSY))
                {
                    self.refusals += 1;
                    return io.send(
                        from,
                        Invoke::Reply { id: request.id, reply: Err(refusal), load: self.load() }.into(),
                    );
                }
                self.seen.push(request.clone());
                if request.function != "stall" && &*request.arguments != STUCK {
                    let soonest = io.now() + self.delay;
                    let start = self.queue.back().map_or(soonest, |&(done, ..)| done.max(soonest));
                    self.queue.push_back((start + self.cost, from, request, start.since(soonest)));
                }
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        while let Some((_, to, request, time)) = self.queue.pop_front_if(|(done, ..)| *done <= io.now()) {
            let outcome = match request.function.as_str() {
                "throw" => Outcome::Threw("\"no\"".into()),
                "key" => Outcome::Returned(match request.key.unwrap() {
                    IdempotencyKey::Client { key, .. } => format!("{key:?}").as_str().into(),
                    IdempotencyKey::Gateway { nonce, .. } => format!("\"{nonce:x}\"").as_str().into(),
                }),
                _ if &*request.arguments == LARGE => Outcome::Returned("1".repeat(15 << 20).as_str().into()),
                _ => Outcome::Returned(request.arguments),
            };
            let (time, time_left) =
                if self.is_unaware { (Duration::ZERO, request.time_left) } else { (time, Duration::ZERO) };
            let barrier = (request.function == "hide").then_some(BARRIER);
            let stats = Stats {
                calls: 1,
                executors: 2,
                hits: 3,
                misses: 4,
                wait: Some(Wait { node: CULPRIT, resource: self.bottleneck, time }),
                ..Stats::default()
            };
            let mut token = request.token;
            token.extend(
                matches!(&outcome, Outcome::Returned(text) if &**text == SAVED)
                    .then(|| hence_causal::Stamp::new(BARRIER, 0)),
            );
            let mut reads = ReadSet::default();
            (0..self.keys).for_each(|key| reads.add(Tag(key)));
            let answer = Answer {
                now: Default::default(),
                outcome,
                token,
                reached: Default::default(),
                barrier,
                time_left,
                stats,
                spans: Vec::new(),
                reads,
            };
            io.send(to, Invoke::Reply { id: request.id, reply: Ok(answer), load: self.load() }.into());
        }
        self.queue.front().map_or(Moment::NEVER, |&(done, ..)| done)
    }
}
