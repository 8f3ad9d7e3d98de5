//! What a fleet says when nobody is calling it: 150 machines with a gateway, a cache and 20 executors
//! each, around 54 of storage and 5 controllers. Executors are only pretended. `--nocapture` prints it.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use hence_causal::Time;
use hence_control::{Agent, AgentConfig, Controller, Launch, Launched, Launcher};
use hence_follow::Identity;
use hence_simnet::{Fate, Host, World};
use hence_wire::map::{Manifest, Map, Node, Role};
use hence_wire::message::admin::{Admin, Command, Edit};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::control::{Control, Grant};
use hence_wire::message::invoke::{Bundle, Outcome};
use hence_wire::{Address, Message, Peer, Settings};

const LAYOUT: [(usize, &[Role]); 5] = [
    (5, &[Role::Controller]),
    (12, &[Role::Ledger]),
    (30, &[Role::Store]),
    (12, &[Role::Relay]),
    (150, &[Role::Gateway, Role::Agent, Role::Cache]),
];
const EXECUTORS: u32 = 3000;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn address(host: Host, role: Role) -> Address {
    host.address(1 + role as u16)
}

/// Its machine is busy. Its executors are ready at once, and too busy to answer a ping.
struct Pretend {
    started: Arc<AtomicUsize>,
    cpu: Duration,
    events: VecDeque<Launched>,
}

impl Launcher for Pretend {
    fn start(&mut self, id: u64, _: Launch) {
        self.started.fetch_add(1, Relaxed);
        self.events.push_back(Launched::Ready { id, pid: 1 });
    }

    fn drain(&mut self, id: u64) {
        self.kill(id);
    }

    fn kill(&mut self, id: u64) {
        self.events.push_back(Launched::Exited { id });
    }

    fn cpu(&mut self, _: u64) -> Duration {
        self.cpu += Duration::from_micros(1);
        self.cpu
    }

    fn machine_busy(&mut self) -> f32 {
        0.6
    }

    fn next(&mut self) -> Option<Launched> {
        self.events.pop_front()
    }
}

struct Fleet {
    world: World,
    hosts: Vec<Host>,
    started: Arc<AtomicUsize>,
}

impl Fleet {
    fn start() -> Fleet {
        let (mut world, mut hosts, mut nodes) = (World::new(1), Vec::new(), Vec::new());
        for roles in LAYOUT.into_iter().flat_map(|(count, roles)| std::iter::repeat_n(roles, count)) {
            let (name, zone) = (format!("{:?}{}", roles[0], hosts.len()), format!("zone{}", hosts.len() % 3));
            let host = world.add_host(&name);
            let roles = roles.iter().map(|&role| (role, address(host, role))).collect();
            nodes.push(Node { name, zone, roles, ..Node::default() });
            hosts.push(host);
        }
        let settings = Settings { tick: Duration::from_millis(50), ..Settings::default() };
        let map = hence_control::found([7; 32], settings, 12, nodes);
        let mut fleet = Fleet { world, hosts, started: Arc::default() };
        fleet.start_roles(&map);
        let bundle = Arc::new(Bundle::of(""));
        fleet.edit(Edit::Deploy {
            app: "app".into(),
            bundle,
            manifest: Manifest::default(),
            allow_loss: Vec::new(),
        });
        fleet.edit(Edit::Scale { app: "app".into(), min: Some(EXECUTORS), max: Some(EXECUTORS), idle: None });
        fleet
    }

    fn edit(&mut self, edit: Edit) {
        self.world.run_for(seconds(2));
        let (operator, controller) = (self.world.add_probe("operator"), Role::Controller);
        let ask = Admin::Ask { id: 0, command: Box::new(Command::Edit(edit)) };
        self.world.send(operator, Peer::At(address(self.hosts[0], controller)), ask);
    }

    fn start_roles(&mut self, map: &Map) {
        let (world, registry) = (&mut self.world, hence_registry::Memory::new(map.clone()));
        let controllers: Vec<Address> = map.with_role(Role::Controller).map(|(_, at)| at).collect();
        for ((&node, entry), &host) in map.nodes.iter().zip(&self.hosts) {
            for (role, &at) in &entry.roles {
                let me = Identity {
                    node,
                    tenure: 0,
                    guest: None,
                    joins_again: false,
                    pid: node,
                    controllers: controllers.clone(),
                };
                match role {
                    Role::Controller => world.start(host, at, Controller::new(me, registry.client())),
                    Role::Ledger => {
                        let disk = hence_ledger::MemoryDisk::default();
                        world.start(
                            host,
                            at,
                            hence_ledger::LedgerNode::new(me, disk, Default::default()).told_to_found(true),
                        );
                    }
                    Role::Store => {
                        world.start(host, at, hence_store::Store::simulated(me, Default::default()))
                    }
                    Role::Relay => {
                        let broker = host.address(9);
                        world.start(host, broker, hence_relay::Broker::default());
                        world.start(host, at, hence_relay::Relay::new(me, node.into()).with_broker(broker));
                    }
                    Role::Cache => {
                        world.start(host, at, hence_cache_server::CacheServer::new(me, Default::default()))
                    }
                    Role::Gateway => world.start(host, at, hence_gateway::Gateway::new(me)),
                    Role::Agent => {
                        let config = AgentConfig { host: at.ip(), ports: (100..200).collect(), cores: 1 };
                        let launcher =
                            Pretend { started: self.started.clone(), cpu: Duration::ZERO, events: [].into() };
                        world.start(host, at, Agent::new(me, config, Box::new(launcher)));
                    }
                }
            }
        }
    }

    /// Runs for `span`, and says what the first controller and the last machine sent and were sent.
    fn listen(&mut self, span: Duration) -> Heard {
        let [controller, machine] = [0, self.hosts.len() - 1].map(|index| self.hosts[index].address(0).ip());
        let tap = Rc::new(RefCell::new(Tap::default()));
        let shared = tap.clone();
        self.world.set_filter(move |envelope| {
            shared.borrow_mut().note(envelope.from, envelope.to, envelope.message, machine);
            Fate::Deliver
        });
        let (steps, mut lag) = (span.as_millis() as u32, Duration::ZERO);
        for _ in 0..steps {
            self.world.run_for(Duration::from_millis(1));
            let mut cleared: Vec<Time> = tap.borrow().cleared.values().copied().collect();
            cleared.sort_unstable();
            lag += cleared
                .iter()
                .nth_back(2)
                .map_or(Duration::ZERO, |&at| (hence_simnet::GENESIS + self.world.now()).since(at));
        }
        let [controller, machine] = [controller, machine].map(|host| {
            let (writes, bytes) = tap.borrow().traffic[&host];
            (writes / span.as_secs(), bytes / span.as_secs())
        });
        Heard { controller, machine, barrier: lag / steps }
    }
}

#[derive(Default)]
struct Tap {
    /// By host: writes and bytes, in and out.
    traffic: BTreeMap<IpAddr, (u64, u64)>,
    last: Option<(Address, Address)>,
    /// What each controller has told one gateway.
    cleared: BTreeMap<Address, Time>,
}

impl Tap {
    fn note(&mut self, from: Address, to: Address, message: &Message, watched: IpAddr) {
        // The messages of one write arrive together.
        let begins_a_write = self.last.replace((from, to)) != Some((from, to));
        for host in [from.ip(), to.ip()].into_iter().filter(|_| from.ip() != to.ip()) {
            let (writes, bytes) = self.traffic.entry(host).or_default();
            (*writes, *bytes) =
                (*writes + u64::from(begins_a_write), *bytes + hence_wire::codec::size(message) as u64);
        }
        if let (Message::Control(Control::Grant(Grant { cleared, .. })), true) = (message, to.ip() == watched)
        {
            self.cleared.insert(from, *cleared);
        }
    }
}

#[derive(Debug)]
struct Heard {
    /// Writes and bytes a second.
    controller: (u64, u64),
    machine: (u64, u64),
    /// The mean age of the newest time that a gateway knows to be cleared.
    barrier: Duration,
}

#[test]
fn a_fleet_is_quiet_and_a_lost_zone_starts_few_executors() {
    let mut fleet = Fleet::start();
    fleet.world.run_for(seconds(10));
    assert_eq!(fleet.started.load(Relaxed), EXECUTORS as usize);
    let idle = fleet.listen(seconds(10));
    println!("idle: {idle:?}");

    let zone: Vec<Host> = fleet.hosts.iter().copied().step_by(3).collect();
    fleet.world.isolate(&zone);
    fleet.world.run_for(seconds(20));
    let cut_off = fleet.started.load(Relaxed) - EXECUTORS as usize;
    fleet.world.heal();
    println!("healing: {:?}", fleet.listen(seconds(15)));
    let in_all = fleet.started.load(Relaxed) - EXECUTORS as usize;
    println!("started: {cut_off} while cut off, {in_all} in all");

    assert!(idle.controller.0 < 2000 && idle.machine.0 < 80 && idle.barrier < seconds(1), "{idle:?}");
    assert!((1..150).contains(&in_all));
}

#[test]
fn a_misdated_key_is_refused_within_four_seconds_at_the_slowest_heartbeats() {
    let mut fleet = Fleet::start();
    fleet.world.run_for(seconds(3));
    let date = hence_simnet::GENESIS + seconds(86_400);
    let attempt = Arc::new(Attempt {
        outcome: Outcome::Returned("1".into()),
        ..Attempt::new(
            Claim { key: 1, fingerprint: 1, issued: Issued::Dated(date) },
            Default::default(),
            Purpose::commit(Vec::new()),
        )
    });
    let (executor, ledgers) = (fleet.world.add_probe("executor"), &fleet.hosts[5..17]);
    let is_refused = (0..16).any(|_| {
        for &host in ledgers {
            let submit = Append::Submit { id: 0, ledger: 0, attempt: attempt.clone() };
            fleet.world.send(executor, Peer::At(address(host, Role::Ledger)), submit);
        }
        fleet.world.run_for(seconds(1) / 4);
        fleet.world.received(executor).iter().any(|(_, message)| {
            matches!(message, Message::Append(Append::Verdict { verdict: Verdict::KeyFromFuture, .. }))
        })
    });
    assert!(is_refused);
}
