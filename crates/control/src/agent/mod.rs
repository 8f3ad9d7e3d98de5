//! The agent: it runs the executors that the leading controller assigns to its machine.
//!
//! It needs a controller only to change their number. With none, it goes on replacing the dead.

mod launcher;
mod processes;
mod processors;
mod shares;
mod start_failures;
mod supervisor;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use hence_follow::{Identity, Uplink};
use hence_lattice::Text;
use hence_wire::map::{Node, NodeId, Role};
use hence_wire::message::admin::{Admin, Command, Declined, LogLine};
use hence_wire::message::control::{Control, Report};
use hence_wire::message::fleet::{Assignment, Fleet, Roll};
use hence_wire::message::invoke::Invoke;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use crate::edit_queue;
use hence_wire::logs::Logs;
pub use launcher::{Launch, Launched, Launcher};
pub use processes::{Equip, Processes};
pub use processors::Processors;
use supervisor::Supervisor;

/// How often executors are looked at, if nothing happens to them.
const TEND_EVERY: Duration = Duration::from_millis(250);
/// The leader answers each roll, which is how an agent knows that it still leads. Where heartbeats
/// are rare, a roll goes with every second one.
const ROLL_EVERY: Duration = Duration::from_secs(1);
/// A roll lists every executor, so an agent with many gathers its news for longer.
const GATHER_AN_EXECUTOR: Duration = Duration::from_micros(100);
/// If two controllers think that they lead, the first is obeyed until it is silent for this many rolls.
const LOYALTY: f32 = 2.5;

#[derive(Clone, Debug)]
pub struct AgentConfig {
    /// Where executors listen. A port that turns out to be in use is skipped.
    pub host: IpAddr,
    pub ports: Vec<u16>,
    /// This agent's share of the machine.
    pub cores: u32,
}

pub struct Agent {
    uplink: Uplink,
    cores: u32,
    /// The address in the last map that listed this node.
    cache_server: Option<Address>,
    supervisor: Supervisor,
    logs: Logs,
    /// That of each process's app, when it started.
    namespaces: BTreeMap<u64, Text>,
    assignment: Assignment,
    /// Whose assignment it is, and when that came.
    leader: Option<(NodeId, Peer, Moment)>,
    /// The controllers, or the carrier, that have had a roll since their connection last broke.
    informed: BTreeSet<Peer>,
    tend_due: Moment,
    last_round: Moment,
    /// What the node's process had used by then.
    own_cpu: Option<Duration>,
    last_roll: Moment,
    /// Since the last roll.
    rounds: u32,
}

impl Agent {
    pub fn new(identity: Identity, config: AgentConfig, launcher: Box<dyn Launcher>) -> Agent {
        Agent {
            uplink: Uplink::new(identity, Role::Agent),
            cores: config.cores,
            cache_server: None,
            supervisor: Supervisor::new(config.host, config.ports, launcher),
            logs: Logs::default(),
            namespaces: BTreeMap::new(),
            assignment: Assignment::new(),
            leader: None,
            informed: BTreeSet::new(),
            tend_due: Moment(0),
            last_round: Moment(0),
            own_cpu: None,
            last_roll: Moment(0),
            rounds: 0,
        }
    }

    fn roll(&self, now: Moment) -> Fleet {
        let (agent, room) = (self.uplink.node(), self.supervisor.room() as u32);
        Fleet::Roll(Roll {
            agent,
            machine: self.uplink.own().and_then(Node::named_machine),
            cores: self.cores,
            room,
            is_failing: self.supervisor.is_failing(now),
            failing_apps: self.supervisor.start_failures.failing_apps(),
            apps: self.supervisor.berths(),
        })
    }

    fn roll_period(&self) -> Duration {
        ROLL_EVERY.max(2 * self.uplink.period())
    }

    fn tell_controllers(&self, message: Fleet, io: &mut dyn Io) {
        self.informed.iter().for_each(|&controller| io.send(controller, message.clone().into()));
    }

    fn forget_leader(&mut self, through: Peer) {
        self.leader.take_if(|(_, peer, _)| *peer == through);
    }

    /// The map may lack a process's app. One that ran before the deletion is the old app's, and any other the next one's.
    fn namespace_of(&self, process: u64) -> Option<Text> {
        let ((app, _), map) = self.supervisor.berth_of(process).zip(self.uplink.map())?;
        let at_start = self.namespaces.get(&process).filter(|_| !map.apps.contains_key(app));
        Some(at_start.cloned().or_else(|| map.deletions.namespace_for(app)).unwrap_or_else(|| app.clone()))
    }

    fn take_events(&mut self, io: &mut dyn Io) {
        while let Some(event) = self.supervisor.launcher().next() {
            match event {
                Launched::Ready { id, pid } => {
                    self.supervisor.ready(id, pid, io);
                    self.namespaces.extend(self.namespace_of(id).map(|namespace| (id, namespace)));
                }
                Launched::Exited { id } => {
                    self.supervisor.exited(id, io);
                    self.namespaces.remove(&id);
                }
                Launched::Printed { id, line } => {
                    if let Some(namespace) = self.namespace_of(id) {
                        self.logs.add(namespace, LogLine { at: io.wall(), text: line });
                    }
                    continue;
                }
            }
            self.tend_due = io.now();
        }
    }

    /// Done with each heartbeat, so that what it sends shares that packet.
    fn round(&mut self, io: &mut dyn Io) {
        let elapsed = io.now().since(std::mem::replace(&mut self.last_round, io.now()));
        let busy = Vec::from_iter(self.supervisor.cores_busy(elapsed, io.now()));
        let machine_busy = self.supervisor.launcher().machine_busy();
        let cpu = self.supervisor.launcher().own_cpu();
        let used = self.own_cpu.replace(cpu).map_or(Duration::ZERO, |before| cpu.saturating_sub(before));
        let node_busy = used.div_duration_f32(elapsed.max(Duration::from_millis(1)));
        let load = Fleet::Load { agent: self.uplink.node(), busy, machine_busy, node_busy };
        let local = self.uplink.gateways_at_home().map(Peer::At);
        for &peer in self.informed.union(&local.collect()) {
            io.send(peer, load.clone().into());
        }
        self.rounds += 1;
        self.tend_due = io.now();
    }

    fn tend(&mut self, io: &mut dyn Io) -> Moment {
        let Some(map) = self.uplink.map() else { return Moment::NEVER };
        // A node that has been removed from the map goes on as one that is drained. It is assigned each of its slots
        // until another executor serves that.
        self.cache_server = map.address(self.uplink.node(), Role::Cache).or(self.cache_server);
        let Some(cache_server) = self.cache_server else { return Moment::NEVER };
        self.supervisor.follow(&self.assignment, io.now());
        self.supervisor.tend(cache_server, map.settings.request_limit + Duration::from_secs(5), io)
    }
}

impl Machine for Agent {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let now = io.now();
        match (message, from) {
            (Message::Control(message), _) => {
                if matches!(message, Control::Pulse(_)) && self.informed.insert(from) {
                    io.send(from, self.roll(now).into());
                }
                if self.uplink.receive(from, message, io) {
                    self.tend_due = now;
                    self.uplink.map().into_iter().for_each(|map| self.logs.follow(map));
                }
            }
            (Message::Fleet(Fleet::Assign { controller, assignment }), _)
                if self.leader.is_none_or(|(leader, _, heard)| {
                    controller <= leader || now > heard + self.roll_period().mul_f32(LOYALTY)
                }) =>
            {
                self.leader = Some((controller, from, now));
                (self.assignment, self.tend_due) = (assignment, now);
            }
            (Message::Fleet(Fleet::LeaderLost), _) => self.forget_leader(from),
            (Message::Invoke(Invoke::Pong), Peer::At(executor)) => self.supervisor.pong(executor),
            (Message::Admin(Admin::Ask { id, command }), _) => {
                let reply = match *command {
                    Command::Logs { app, after } => Ok(self.logs.read(&app, after)),
                    _ => Err(Declined::Invalid("this is an agent: ask a controller".into())),
                };
                edit_queue::answer(from, id, reply, io);
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, _io: &mut dyn Io) {
        self.informed.remove(&peer);
        self.forget_leader(peer);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.take_events(io);
        // A heartbeat that comes early would end a round too short to measure anything by.
        if io.now() >= self.uplink.next_heartbeat().max(self.last_round + self.uplink.period() / 2) {
            self.round(io);
        }
        if io.now() >= self.tend_due {
            self.tend_due = self.tend(io).min(io.now() + TEND_EVERY);
        }
        let gathering = GATHER_AN_EXECUTOR * self.supervisor.count() as u32;
        let mut roll_due = if self.supervisor.changed { self.last_roll + gathering } else { Moment::NEVER };
        if io.now() >= roll_due || self.rounds * self.uplink.period() >= self.roll_period() {
            (self.last_roll, self.rounds, self.supervisor.changed, roll_due) =
                (io.now(), 0, false, Moment::NEVER);
            self.tell_controllers(self.roll(io.now()), io);
        }
        let heartbeat = self.uplink.poll(io, || Report {
            waiting_for: Vec::from_iter(
                self.supervisor
                    .cannot_start()
                    .then(|| "an executor to start: this node's log says why none does".to_owned()),
            ),
            warnings: Vec::from_iter(self.supervisor.start_failures.failing_apps().iter().map(|app| {
                format!("executors of {app} have lately died young or hung here: this node's log says how")
            })),
            gauges: vec![
                ("executors".into(), self.supervisor.count() as f64),
                ("executors_replaced".into(), self.supervisor.replacements as f64),
            ],
            ..Report::default()
        });
        self.informed.retain(|&peer| self.uplink.reports_to(peer));
        heartbeat.min(roll_due).min(self.tend_due)
    }
}
