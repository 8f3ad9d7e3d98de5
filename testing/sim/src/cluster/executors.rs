//! Executor processes: agents order them through a launcher, and the cluster starts and ends them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hence_cache::Regions;
use hence_cache_server::CacheServer;
use hence_control::{Agent, AgentConfig, Launch, Launched, Launcher};
use hence_executor::Executor;
use hence_follow::Identity;
use hence_runtime::Limits;
use hence_simnet::{Host, World};
use hence_wire::map::Role;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use super::{Cluster, Node};

/// No limit that goes by a real clock may be reached, or a seed would not replay.
pub const LIMITS: Limits = Limits {
    cpu: Duration::MAX,
    memory_bytes: 128 << 20,
    result_bytes: 4 << 20,
    slice: None,
    is_dev_running: || true,
};

pub const DRAINED: &str = "it has finished its requests";

const PORTS: std::ops::Range<u16> = 100..108;

/// Each port of each agent has its host from the start, so that partitions cover it.
struct Berth {
    agent: usize,
    host: Host,
    address: Address,
    /// The agent's name for the process that is here.
    process: Option<u64>,
}

enum Order {
    Start(Launch),
    Drain,
    Kill,
}

/// What passes between the launchers and the cluster. Each entry begins with its agent's node.
#[derive(Default)]
struct Exchange {
    orders: VecDeque<(usize, u64, Order)>,
    events: Vec<(usize, Launched)>,
}

#[derive(Clone, Default)]
struct SharedExchange(Arc<Mutex<Exchange>>);

impl SharedExchange {
    fn open(&self) -> MutexGuard<'_, Exchange> {
        self.0.lock().expect("a simulation has one thread")
    }
}

pub struct Executors {
    berths: Vec<Berth>,
    /// By agent, the shared memory of its present process.
    regions: BTreeMap<usize, Regions>,
    exchange: SharedExchange,
}

impl Executors {
    pub fn new(nodes: &[Node], world: &mut World) -> Executors {
        let mut berths = Vec::new();
        for (agent, node) in
            nodes.iter().enumerate().filter(|(_, node)| node.roles.contains_key(&Role::Agent))
        {
            for port in PORTS {
                let host = world.add_host(format!("executor-{}-{port}", agent + 1));
                berths.push(Berth { agent, host, address: node.host.address(port), process: None });
            }
        }
        Executors { berths, regions: BTreeMap::new(), exchange: SharedExchange::default() }
    }

    pub fn agent(&self, agent: usize, identity: Identity, address: Address) -> Agent {
        let config = AgentConfig { host: address.ip(), ports: PORTS.collect(), cores: 2 };
        Agent::new(identity, config, Box::new(Orders { agent, exchange: self.exchange.clone() }))
    }

    pub fn cache_server(&mut self, agent: usize, identity: Identity) -> CacheServer {
        self.regions.insert(agent, Regions::default());
        CacheServer::new(identity, self.regions[&agent].clone())
    }

    /// The app's region on each machine that has one.
    pub fn regions(&self) -> impl Iterator<Item = (usize, Arc<hence_cache::Region>)> {
        self.regions.iter().filter_map(|(&node, regions)| Some((node, regions.get(crate::workload::APP)?)))
    }

    pub fn has_orders(&self) -> bool {
        !self.exchange.open().orders.is_empty()
    }

    pub fn hosts_of(&self, agent: usize) -> impl Iterator<Item = Host> {
        self.berths.iter().filter(move |berth| berth.agent == agent).map(|berth| berth.host)
    }

    /// An agent has died. Returns the hosts of its executors, which die with it.
    pub fn abandon(&mut self, agent: usize) -> Vec<Host> {
        self.exchange.open().orders.retain(|(from, ..)| *from != agent);
        self.exchange.open().events.retain(|(to, _)| *to != agent);
        self.berths.iter_mut().filter(|berth| berth.agent == agent).for_each(|berth| berth.process = None);
        self.hosts_of(agent).collect()
    }
}

impl Cluster {
    pub fn executors(&self) -> Vec<Host> {
        self.executors.berths.iter().filter(|berth| berth.process.is_some()).map(|berth| berth.host).collect()
    }

    pub fn kill_executor(&mut self, host: Host) {
        self.world.kill(host);
        let berth =
            self.executors.berths.iter_mut().find(|berth| berth.host == host).expect("an executor's host");
        if let (agent, Some(id)) = (berth.agent, berth.process.take()) {
            self.tell_agent(agent, Launched::Exited { id });
        }
    }

    pub(super) fn carry_out_orders(&mut self) {
        let orders = std::mem::take(&mut self.executors.exchange.open().orders);
        for (agent, id, order) in orders {
            let running =
                self.executors.berths.iter().find(|berth| (berth.agent, berth.process) == (agent, Some(id)));
            match (order, running) {
                (Order::Start(launch), _) => self.launch(agent, id, launch),
                (Order::Kill, Some(berth)) => self.kill_executor(berth.host),
                (Order::Drain, Some(berth)) => {
                    self.world.drive(berth.address, |process: &mut Process, _| process.draining = true);
                }
                (_, None) => {}
            }
        }
    }

    fn launch(&mut self, agent: usize, id: u64, Launch { app, listen: address, cache_server }: Launch) {
        let berth = self
            .executors
            .berths
            .iter_mut()
            .find(|berth| berth.address == address)
            .expect("the agent's port");
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&self.world.random().bits().to_le_bytes());
        // A function says how many microseconds it is to take with `console.debug`. Its request's id follows the number.
        let meter = self.world.meter();
        let log = Box::new(move |_: &str, level: &str, line: &str| {
            if level == "debug" {
                let micros = line.split(' ').next().and_then(|word| word.parse().ok());
                meter.spend(Duration::from_micros(micros.expect("a debug line begins with a number")));
            }
        });
        let region = self.executors.regions[&agent]
            .open(&app, || self.world.random().bits())
            .expect("there is memory");
        let config = hence_executor::Config {
            app,
            address,
            region,
            cache_server,
            seed,
            limits: LIMITS,
            slow_lane: None,
            log,
        };
        berth.process = Some(id);
        self.world.start(berth.host, address, Process { executor: Executor::new(config), draining: false });
        self.world.set_turn_time(address, Duration::ZERO..self.plan.turn);
        self.last_pid += 1;
        self.tell_agent(agent, Launched::Ready { id, pid: self.last_pid });
    }

    fn tell_agent(&mut self, agent: usize, event: Launched) {
        self.executors.exchange.open().events.push((agent, event));
        self.world.drive(self.nodes[agent].roles[&Role::Agent], |_: &mut Agent, _| {});
    }
}

struct Orders {
    agent: usize,
    exchange: SharedExchange,
}

impl Launcher for Orders {
    fn start(&mut self, id: u64, launch: Launch) {
        self.exchange.open().orders.push_back((self.agent, id, Order::Start(launch)));
    }

    fn drain(&mut self, id: u64) {
        self.exchange.open().orders.push_back((self.agent, id, Order::Drain));
    }

    fn kill(&mut self, id: u64) {
        self.exchange.open().orders.push_back((self.agent, id, Order::Kill));
    }

    fn cpu(&mut self, _: u64) -> Duration {
        Duration::ZERO
    }

    /// One agent in three is always too busy to be given more than it must take.
    fn machine_busy(&mut self) -> f32 {
        self.agent.is_multiple_of(3).into()
    }

    fn next(&mut self) -> Option<Launched> {
        let (_, event) = self.exchange.open().events.extract_if(.., |(to, _)| *to == self.agent).next()?;
        Some(event)
    }
}

/// An executor that exits once it has been told to drain and has nothing left to do.
struct Process {
    executor: Executor,
    draining: bool,
}

impl Machine for Process {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.executor.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.executor.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let next = self.executor.poll(io);
        if self.draining {
            self.executor.drain();
            if self.executor.is_idle() {
                io.flush();
                io.halt(DRAINED.into());
            }
        }
        next
    }
}
