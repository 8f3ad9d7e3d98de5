//! How each node's traffic grows with the fleet, when the load grows with it.
//!
//! A fleet of one-core machines runs the production state machines and real functions. Each serving
//! machine stands for 1,000 requests a second, but is sent only those that cross the network: the writes, the
//! cold reads, and enough other reads to see each new post. Every packet and byte between two machines is
//! counted, and the busiest node of each role must be within that role's budget.
//!
//! `scripts/scaling` runs any size. `docs/internals/scaling.md` has the results.

mod carriers;
mod evening;
mod timed;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use hence_cache::Regions;
use hence_control::{Agent, AgentConfig, Controller, Launch, Launched, Launcher};
use hence_follow::Identity;
use hence_gateway::Gateway;
use hence_simnet::{Fate, Host, Random, World};
use hence_wire::guest::is_guest;
use hence_wire::leasing::Leasing;
use hence_wire::map::{AppKey, Map, Node, NodeId, Role};
use hence_wire::message::admin::{Admin, Command, Edit};
use hence_wire::message::control::Control;
use hence_wire::message::invoke::Bundle;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Routing, Settings, Table};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use timed::Timed;

/// The machines of one kind.
struct Tier {
    name: &'static str,
    roles: &'static [Role],
    /// Its share of the fleet. There are five controllers at any size, and serving machines are the rest.
    percent: usize,
    /// What one may send and receive in a second, in all.
    budget: Traffic,
}

/// On the one-core machines that these are fitted to, a packet costs 58 µs and a byte 8 ns. So 10,000 packets
/// and 15 MB are 70% of a core, and a serving machine has three quarters of its own left for requests.
const TIERS: [Tier; 5] = [
    Tier { name: "controller", roles: &[Role::Controller], percent: 0, budget: budget(8_000, 10) },
    Tier { name: "ledger", roles: &[Role::Ledger], percent: 6, budget: budget(10_000, 15) },
    Tier { name: "store", roles: &[Role::Store], percent: 12, budget: budget(8_000, 10) },
    Tier { name: "relay", roles: &[Role::Relay], percent: 9, budget: budget(10_000, 15) },
    Tier {
        name: "serving",
        roles: &[Role::Gateway, Role::Agent, Role::Cache],
        percent: 0,
        budget: budget(4_000, 2),
    },
];

/// The longest tick that keeps a post's visibility within its limit.
const TICK: Duration = Duration::from_millis(40);
/// A busy relay or store takes turns of up to this long, and writes to each peer once in each.
const TURN: Duration = Duration::from_millis(3);
/// Calls a second to each serving machine, but for barriers.
const MIX: [(&str, usize); 4] = [("post", 18), ("react", 102), ("cold", 50), ("timeline", 60)];
const FOLLOWERS: usize = 100;
/// A post's followers whose inboxes are cached, and the users of one machine whose inboxes are.
const CACHED_FOLLOWERS: usize = 10;
const CACHED_USERS: usize = 30;
/// With three keys each, a cold page misses about as many keys as one of Murmurline's.
const COLD_POSTS: usize = 12;
const VIRAL_POSTS: usize = 20;
/// The percentage of the load that keeps caches subscribed through a long fault.
const TRICKLE: usize = 4;

const APP: &str = "app";
const BEARER: &str = "a key";
const LIMITS: hence_runtime::Limits = hence_runtime::Limits {
    cpu: Duration::MAX,
    memory_bytes: 128 << 20,
    result_bytes: 4 << 20,
    slice: None,
    is_dev_running: || true,
};

/// A fleet, and what it is up against.
#[derive(Clone, Copy)]
struct Setup {
    machines: usize,
    /// No more of them serve than this. The others are left out, which changes little for those that remain.
    most_serving: usize,
    /// As in the settings.
    shards: u8,
    tick: Duration,
    /// How many each serving machine is sent in a second.
    barriers: usize,
    /// Whether round trips take 2 to 13 ms, and hosts stop their machines for a tenth of the time.
    is_crowded: bool,
    leasing: Leasing,
    /// The share of its one core that each gateway is told is busy. An idle one probes most often.
    gateway_load: f32,
    /// If present, it starts with only so many ledger nodes, stores and relays, and lightly loaded guests join it.
    guests_of: Option<[usize; 3]>,
}

/// As their requests would make them. The probes of idle ones put a thousand machines over their budget.
const BUSY: f32 = 0.8;

const SMALL: Setup = Setup {
    machines: 60,
    most_serving: usize::MAX,
    gateway_load: 0.0,
    shards: 0,
    tick: TICK,
    barriers: 4,
    is_crowded: false,
    leasing: Leasing::Auto,
    guests_of: None,
};
/// The longest that a crowded host stops a machine for.
const MAX_STEAL_MS: u64 = 30;

#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    packets: u64,
    bytes: u64,
}

const fn budget(packets: u64, megabytes: u64) -> Traffic {
    Traffic { packets, bytes: megabytes * 1_000_000 }
}

/// What the clients have been answered.
#[derive(Default)]
struct Answers {
    /// The percentage of the full load that they offer.
    load: usize,
    served: u64,
    failed: u64,
    lapses: u64,
    timelines: u64,
    timelines_that_waited: u64,
    barrier_waits: Vec<Duration>,
}

/// A gateway that calls itself.
struct Clients {
    gateway: Gateway,
    mix: Vec<(&'static str, usize)>,
    /// When each barrier that is under way was called.
    barriers: Table<u64, Moment>,
    machine: usize,
    machines: usize,
    random: Random,
    calls: u64,
    /// Whether a load balancer stands before it, which keeps calls away while it starts or leaves.
    is_balanced: bool,
    has_served: bool,
    lapses: u64,
    next_call: Moment,
    answers: Rc<RefCell<Answers>>,
}

impl Clients {
    fn call(&mut self, io: &mut dyn Io) {
        let random = &mut self.random;
        let mut draw = random.below(self.mix.iter().map(|(_, rate)| rate).sum());
        let is_drawn = |&(_, rate): &(_, usize)| draw.checked_sub(rate).map(|rest| draw = rest).is_none();
        let function = self.mix.iter().copied().find(is_drawn).map_or("", |(function, _)| function);
        let cached = |machine: usize, random: &mut Random| {
            format!("user{}", machine * CACHED_USERS + random.below(CACHED_USERS))
        };
        let stranger = |random: &mut Random| format!("user{}", 10_000_000 + random.below(40_000_000));
        let post = |random: &mut Random| format!("{:021}", random.bits());
        let (user, viral) = (cached(self.machine, random), format!("viral{}", random.below(VIRAL_POSTS)));
        let arguments = match function {
            "post" => {
                let reader = |index| match index < CACHED_FOLLOWERS {
                    true => cached(random.below(self.machines), random),
                    false => stranger(random),
                };
                let readers: Vec<String> = (0..FOLLOWERS).map(reader).collect();
                let text: String = (0..10).map(|_| format!("{:016x}", random.bits())).collect();
                json!({"id": post(random), "text": text, "readers": readers})
            }
            "react" => json!({"user": user, "viral": random.one_in(20).then_some(viral)}),
            "cold" => {
                json!({"user": stranger(random), "ids": (0..COLD_POSTS).map(|_| post(random)).collect::<Vec<_>>()})
            }
            _ => json!({"user": user, "viral": viral}),
        };
        let arguments = &arguments.to_string();
        let call = hence_gateway::Call {
            app: APP,
            function,
            bearer: BEARER,
            arguments,
            ..hence_gateway::Call::default()
        };
        self.calls += 1;
        self.barriers.extend((function == "hide").then(|| (2 * self.calls, io.now())));
        // A timeline's ticket is odd.
        self.gateway.call(2 * self.calls + u64::from(function == "timeline"), call, io);
    }
}

impl Machine for Clients {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.gateway.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.gateway.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if io.now() >= self.next_call {
            let load = self.answers.borrow().load;
            let rate = self.mix.iter().map(|&(_, rate)| rate).sum::<usize>() * load.max(TRICKLE) / 100;
            self.next_call =
                io.now() + self.random.span(&(Duration::ZERO..Duration::from_secs(2) / rate.max(1) as u32));
            let health = self.gateway.health(io.now());
            self.has_served |= health.is_ok();
            if load > 0 && (!self.is_balanced || self.has_served && !self.gateway.is_leaving()) {
                self.call(io);
            }
        }
        let next = self.gateway.poll(io);
        let mut answers = self.answers.borrow_mut();
        answers.lapses +=
            self.gateway.lease_lapses() - std::mem::replace(&mut self.lapses, self.gateway.lease_lapses());
        while let Some((id, response)) = self.gateway.next_response() {
            match response {
                Ok(served) if matches!(served.outcome, hence_wire::message::invoke::Outcome::Returned(_)) => {
                    answers.served += 1;
                    answers.barrier_waits.extend(self.barriers.remove(&id).map(|it| io.now().since(it)));
                    answers.timelines += id & 1;
                    answers.timelines_that_waited += id & u64::from(served.stats.misses > 0);
                }
                _ => answers.failed += 1,
            }
        }
        next.min(self.next_call)
    }
}

/// Asks the fleet for executors. One that is asked for is ready at once. One that is drained only falls idle, and keeps its port.
struct Starter {
    machine: (Host, Regions),
    orders: mpsc::Sender<((Host, Regions), Launch)>,
    events: VecDeque<Launched>,
}

impl Launcher for Starter {
    fn start(&mut self, id: u64, launch: Launch) {
        self.orders.send((self.machine.clone(), launch)).expect("the fleet outlives its agents");
        self.events.push_back(Launched::Ready { id, pid: 1 });
    }

    fn drain(&mut self, id: u64) {
        self.events.push_back(Launched::Exited { id });
    }

    fn kill(&mut self, _: u64) {}

    fn cpu(&mut self, _: u64) -> Duration {
        Duration::ZERO
    }

    fn machine_busy(&mut self) -> f32 {
        0.0
    }

    fn next(&mut self) -> Option<Launched> {
        self.events.pop_front()
    }
}

struct Fleet {
    setup: Setup,
    world: World,
    /// Each machine, and until when its host has stopped it.
    hosts: Vec<(Host, Duration)>,
    registry: hence_registry::Memory,
    /// Each machine's index in [`TIERS`].
    tiers: Table<IpAddr, usize>,
    orders: mpsc::Receiver<((Host, Regions), Launch)>,
    order_sender: mpsc::Sender<((Host, Regions), Launch)>,
    executors: usize,
    answers: Rc<RefCell<Answers>>,
}

impl Fleet {
    /// A fleet with an executor on each machine that serves.
    fn start(setup: Setup) -> Fleet {
        let Setup { machines: size, shards, tick, leasing, .. } = setup;
        // Each cache holds files open.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })
            .expect("a limit may be raised");
        let mut config = hence_simnet::Config { decode: false, ..hence_simnet::Config::default() };
        if setup.is_crowded {
            config.delay = Duration::from_micros(1000)..Duration::from_micros(6500);
        }
        let mut world = World::with_config(1, config);
        let mut counts = TIERS.map(|tier| (size * tier.percent).div_ceil(300) * 3);
        counts[0] = 5;
        counts[4] = (size - counts.iter().sum::<usize>()).min(setup.most_serving);
        if let Some([ledgers, stores, relays]) = setup.guests_of {
            counts = [5, ledgers, stores, relays, 0];
        }
        let (mut hosts, mut nodes, mut tiers) = (Vec::new(), Vec::new(), Table::default());
        for tier in (0..TIERS.len()).flat_map(|tier| std::iter::repeat_n(tier, counts[tier])) {
            let (name, zone) =
                (format!("{}{}", TIERS[tier].name, hosts.len()), format!("zone{}", hosts.len() % 3));
            let host = world.add_host(&name);
            let roles = TIERS[tier].roles.iter().map(|&role| (role, host.address(1 + role as u16))).collect();
            nodes.push(Node { name, zone, roles, ..Node::default() });
            tiers.insert(host.address(0).ip(), tier);
            hosts.push(host);
        }
        let settings = Settings { tick, shards, leasing, routing: Routing::Local, ..Settings::default() };
        let map = hence_control::found([7; 32], settings, counts[1], nodes);
        let (sender, orders) = mpsc::channel();
        let registry = hence_registry::Memory::new(map.clone());
        let mut fleet = Fleet {
            setup,
            hosts: hosts.iter().map(|&host| (host, Duration::ZERO)).collect(),
            world,
            registry,
            tiers,
            orders,
            order_sender: sender,
            executors: 0,
            answers: Rc::default(),
        };
        let controllers: Vec<Address> = map.with_role(Role::Controller).map(|(_, at)| at).collect();
        for (index, ((&node, entry), &host)) in map.nodes.iter().zip(&hosts).enumerate() {
            fleet.start_node(node, entry, host, &controllers, (index, counts[4]));
        }
        fleet.install_app(&map, counts[4]);
        fleet
    }

    /// If it has a gateway, that has the users of the machine with this `index`, among so many `machines`.
    fn start_node(
        &mut self,
        node: NodeId,
        entry: &Node,
        host: Host,
        controllers: &[Address],
        (index, machines): (usize, usize),
    ) {
        let world = &mut self.world;
        let regions = Regions::default();
        for (role, &at) in &entry.roles {
            let me = Identity {
                node,
                tenure: 0,
                guest: is_guest(node).then(|| Arc::new(entry.clone())),
                joins_again: false,
                pid: node,
                controllers: controllers.to_vec(),
            };
            match role {
                Role::Controller => {
                    world.start(host, at, Timed::new(Controller::new(me, self.registry.client())))
                }
                Role::Ledger => {
                    let disk = hence_ledger::MemoryDisk::default();
                    world.start(
                        host,
                        at,
                        hence_ledger::LedgerNode::new(me, disk, Default::default()).told_to_found(true),
                    );
                }
                Role::Store => world.start(host, at, hence_store::Store::simulated(me, Default::default())),
                Role::Relay => {
                    let broker = host.address(9);
                    world.start(host, broker, hence_relay::Broker::default());
                    world.start(host, at, hence_relay::Relay::new(me, node.into()).with_broker(broker));
                }
                Role::Cache => {
                    world.start(host, at, hence_cache_server::CacheServer::new(me, regions.clone()))
                }
                Role::Gateway => {
                    let mut gateway = Gateway::new(me);
                    gateway.set_load(self.setup.gateway_load, 1);
                    let regions = regions.clone();
                    gateway.follow_cache(move || regions.frontier());
                    let clients = Clients {
                        gateway,
                        mix: match is_guest(node) {
                            true => vec![("timeline", 1), ("hide", 1)],
                            false => [&MIX[..], &[("hide", self.setup.barriers)]].concat(),
                        },
                        barriers: Table::default(),
                        machine: index % machines,
                        machines,
                        random: world.random().fork(),
                        calls: 0,
                        is_balanced: is_guest(node),
                        has_served: false,
                        lapses: 0,
                        next_call: Moment(0),
                        answers: self.answers.clone(),
                    };
                    world.start(host, at, clients);
                }
                Role::Agent => {
                    let config = AgentConfig {
                        host: at.ip(),
                        ports: (100..if is_guest(node) { 200 } else { 101 }).collect(),
                        cores: 1,
                    };
                    let starter = Starter {
                        machine: (host, regions.clone()),
                        orders: self.order_sender.clone(),
                        events: [].into(),
                    };
                    world.start(host, at, Agent::new(me, config, Box::new(starter)));
                }
            }
            if matches!(role, Role::Relay | Role::Store | Role::Ledger) {
                world.set_turn_time(at, Duration::ZERO..TURN);
            }
        }
    }

    fn install_app(&mut self, map: &Map, executors: usize) {
        let bundle = Arc::new(Bundle::of(include_str!("app.js")));
        let manifest =
            hence_runtime::Runtime::load(APP, &bundle, LIMITS).expect("the app loads").manifest().clone();
        let key = AppKey {
            label: "key".into(),
            hash: *blake3::hash(BEARER.as_bytes()).as_bytes(),
            made: hence_simnet::GENESIS,
        };
        let count = Some(executors as u32).filter(|_| self.setup.guests_of.is_none());
        let operator = self.world.add_probe("operator");
        let (_, controller) = map.with_role(Role::Controller).next().expect("there are controllers");
        self.run_until("its ledgers and ranges", |fleet| {
            let map = fleet.registry.map();
            !map.ranges.is_empty() && map.ledgers.iter().all(|epoch| epoch.number > 0)
        });
        for edit in [
            Edit::Deploy { app: APP.into(), bundle, manifest, allow_loss: Vec::new() },
            Edit::AddKey { app: APP.into(), key },
            Edit::Scale { app: APP.into(), min: count, max: count, idle: None },
        ] {
            self.world.send(
                operator,
                Peer::At(controller),
                Admin::Ask { id: 0, command: Box::new(Command::Edit(edit)) },
            );
            self.run_until("an edit", |fleet| !fleet.world.received(operator).is_empty());
        }
        self.run_until("its executors", |fleet| fleet.executors == executors);
    }

    fn run_until(&mut self, what: &str, mut is_done: impl FnMut(&mut Fleet) -> bool) {
        let limit = self.world.now() + Duration::from_secs(60);
        while !is_done(self) {
            assert!(self.world.now() < limit, "the fleet waits too long for {what}");
            self.run_for(Duration::from_millis(100));
        }
    }

    fn run_for(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.world.run_for(Duration::from_millis(1));
            if self.setup.is_crowded {
                self.steal();
            }
            for ((host, regions), Launch { app, listen: address, cache_server }) in self.orders.try_iter() {
                if !self.world.is_up(host) {
                    continue;
                }
                let region = regions.open(&app, || self.world.random().bits()).expect("there is memory");
                let mut seed = [0; 32];
                seed[..8].copy_from_slice(&self.world.random().bits().to_le_bytes());
                let log = Box::new(|_: &str, _: &str, _: &str| {});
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
                self.world.start(host, address, hence_executor::Executor::new(config));
                self.executors += 1;
            }
        }
        assert_eq!(self.world.take_halts().first().map(|(_, reason)| reason), None);
    }

    /// Stops and resumes machines, once in each millisecond.
    fn steal(&mut self) {
        let now = self.world.now();
        for (host, until) in self.hosts.iter_mut().filter(|(_, until)| now >= *until) {
            if self.world.is_paused(*host) {
                self.world.resume(*host);
            } else if self.world.random().one_in(9 * MAX_STEAL_MS as usize / 2) {
                *until = now + self.world.random().millis(1..MAX_STEAL_MS);
                self.world.pause(*host);
            }
        }
    }

    /// Starts the load, and counts answers from when the caches have filled.
    fn warm_up(&mut self) {
        self.answers.borrow_mut().load = 100;
        self.run_for(Duration::from_millis(1500));
        self.answers.replace(Answers { load: 100, ..Answers::default() });
    }

    /// Runs for a second, and returns each machine's traffic with each tier.
    fn listen(&mut self) -> Table<IpAddr, [Traffic; TIERS.len()]> {
        let traffic = Rc::<RefCell<Table<IpAddr, [Traffic; TIERS.len()]>>>::default();
        let (counts, tiers, mut last) = (traffic.clone(), self.tiers.clone(), None);
        self.world.set_filter(move |hence_simnet::Envelope { from, to, message }| {
            // The messages of one write arrive together.
            let begins_a_write = last.replace((from, to)) != Some((from, to));
            if from.ip() != to.ip() {
                let (bytes, mut counts) = (hence_wire::codec::size(message) as u64, counts.borrow_mut());
                for (here, there) in [(from.ip(), to.ip()), (to.ip(), from.ip())] {
                    let count = &mut counts.entry(here).or_default()[tiers[&there]];
                    count.packets += u64::from(begins_a_write);
                    count.bytes += bytes;
                }
            }
            Fate::Deliver
        });
        self.run_for(Duration::from_secs(1));
        traffic.take()
    }
}

fn total(with_tiers: &[Traffic]) -> Traffic {
    let sum = |part: fn(&Traffic) -> u64| with_tiers.iter().map(part).sum();
    Traffic { packets: sum(|it| it.packets), bytes: sum(|it| it.bytes) }
}

/// What was measured at one size.
struct Outcome {
    /// By tier, the most that any one machine had.
    busiest: [Traffic; TIERS.len()],
    /// What the busiest relay had with the ledgers.
    relay_intake: Traffic,
    /// The percentage of timelines that missed the cache.
    waited: u64,
    barriers_p99: Duration,
}

/// Runs a fleet and prints what it measured. Every call must be served.
fn measure(setup: Setup) -> Outcome {
    let (mut fleet, size) = (Fleet::start(setup), setup.machines);
    fleet.run_for(Duration::from_secs(2));
    fleet.warm_up();
    let traffic = fleet.listen();

    let (mut answers, map) = (fleet.answers.take(), fleet.registry.map());
    let waited = 100 * answers.timelines_that_waited / answers.timelines.max(1);
    println!(
        "{size} machines, {} ledgers, {} shards: {} calls served, {waited}% of timelines waited",
        map.ledgers.len(),
        map.shards(),
        answers.served
    );
    answers.barrier_waits.sort_unstable();
    let barriers = answers.barrier_waits.len();
    let [median, barriers_p99] = [50, 99].map(|percent| answers.barrier_waits[barriers * percent / 100]);
    println!("  {barriers} barriers: median {median:.0?}, p99 {barriers_p99:.0?}");
    let mut outcome =
        Outcome { busiest: Default::default(), relay_intake: Traffic::default(), waited, barriers_p99 };
    for (index, tier @ Tier { name, roles, .. }) in TIERS.iter().enumerate() {
        let budget = tier.budget;
        let machines = || traffic.iter().filter(|(ip, _)| fleet.tiers[ip] == index).map(|(_, with)| with);
        let most = |part: &dyn Fn(&[Traffic]) -> u64| machines().map(|with| part(with)).max().unwrap_or(0);
        let busiest =
            Traffic { packets: most(&|with| total(with).packets), bytes: most(&|with| total(with).bytes) };
        let with = |tier: usize| Traffic {
            packets: most(&|with| with[tier].packets),
            bytes: most(&|with| with[tier].bytes),
        };
        let show = |it: Traffic| format!("{} and {:.2} MB", it.packets, it.bytes as f64 / 1e6);
        let parts = (0..TIERS.len()).filter(|&tier| with(tier).packets > 0);
        let parts: Vec<_> = parts.map(|tier| format!("{} {}", TIERS[tier].name, show(with(tier)))).collect();
        println!("  {name}: {}, of {}; with {}", show(busiest), show(budget), parts.join(", "));
        outcome.busiest[index] = busiest;
        if roles.contains(&Role::Relay) {
            outcome.relay_intake = with(1);
        }
    }
    let offered = fleet.executors as u64 * MIX.iter().map(|&(_, rate)| rate as u64).sum::<u64>();
    assert!(answers.failed == 0 && answers.served > offered * 9 / 10, "{} calls failed", answers.failed);
    outcome
}

/// Runs a fleet on a thread with room for the function runtime.
fn with_stack<T: Send + 'static>(run: impl FnOnce() -> T + Send + 'static) -> T {
    let thread = std::thread::Builder::new().stack_size(16 << 20).spawn(run);
    thread.expect("a thread starts").join().expect("the fleet serves its load")
}

fn measured(setup: Setup) -> Outcome {
    with_stack(move || measure(setup))
}

fn assert_within_budgets(setup: Setup) {
    let outcome = measured(setup);
    let is_over = |(tier, it): &(&Tier, Traffic)| {
        let budget = tier.budget;
        it.packets > budget.packets || it.bytes > budget.bytes
    };
    let over: Vec<_> = TIERS.iter().zip(outcome.busiest).filter(is_over).map(|(tier, _)| tier.name).collect();
    assert!(over.is_empty(), "over their budgets: {over:?}");
    assert!(outcome.barriers_p99 <= Duration::from_millis(500), "barriers wait too long");
}

#[test]
fn a_small_fleet_keeps_to_its_budgets() {
    assert_within_budgets(SMALL);
}

#[test]
fn with_two_shards_a_relay_takes_in_fewer_writes_and_new_rows_are_still_pushed() {
    let [whole, half] = [1, 2].map(|shards| measured(Setup { shards, ..SMALL }));
    assert!(half.relay_intake.bytes < whole.relay_intake.bytes * 7 / 10);
    assert!(whole.waited < 10 && half.waited < 10);
}

/// Runs a small fleet of two shards through a fault, and returns the share of the keys that each live relay
/// follows a moment after it. New rows must then be reaching caches again.
fn followed_after(fault: fn(&mut Fleet, &Map)) -> Vec<f64> {
    with_stack(move || {
        let mut fleet = Fleet::start(Setup { shards: 2, ..SMALL });
        fleet.run_for(Duration::from_secs(2));
        fleet.answers.borrow_mut().load = TRICKLE;
        fleet.run_for(Duration::from_secs(2));
        let map = fleet.registry.map();
        fault(&mut fleet, &map);
        let followed = Rc::<RefCell<Table<Address, f64>>>::default();
        let heard = followed.clone();
        fleet.world.set_filter(move |envelope| {
            if let Message::Control(Control::Heartbeat(heartbeat)) = envelope.message {
                let gauge = heartbeat.report.gauges.iter().find(|(name, _)| *name == "followed_fraction");
                heard.borrow_mut().extend(gauge.map(|&(_, fraction)| (envelope.from, fraction)));
            }
            Fate::Deliver
        });
        fleet.run_for(Duration::from_secs(3));
        let followed = followed.take().into_values().collect();
        fleet.warm_up();
        fleet.run_for(Duration::from_secs(1));
        let Answers { failed, timelines, timelines_that_waited, .. } = fleet.answers.take();
        assert!(
            failed == 0 && timelines_that_waited < timelines / 10,
            "{timelines_that_waited} of {timelines}"
        );
        followed
    })
}

#[test]
fn other_relays_stand_in_for_a_shard_that_has_lost_all_of_its_own() {
    let followed = followed_after(|fleet, map| {
        for &node in &map.relays_by_shard()[0] {
            fleet
                .world
                .cut_power(fleet.world.host_of(map.address(node, Role::Relay).expect("it is a relay")));
        }
        fleet.run_for(Duration::from_secs(20));
    });
    assert!(followed.contains(&1.0), "{followed:?}");
}

#[test]
fn caches_that_were_cut_off_come_back_to_their_own_shards_relays() {
    let followed = followed_after(|fleet, map| {
        let hosts: Vec<Host> =
            map.with_role(Role::Cache).map(|(_, at)| fleet.world.host_of(at)).step_by(3).collect();
        fleet.world.isolate(&hosts);
        fleet.run_for(Duration::from_secs(20));
        fleet.world.heal();
        fleet.run_for(Duration::from_secs(2));
    });
    assert_eq!(followed, [0.5; 6]);
}

#[test]
#[ignore = "takes minutes; scripts/scaling runs it"]
fn a_fleet_of_any_size_keeps_to_its_budgets() {
    let number = |name| std::env::var(name).ok().map(|text| text.parse().expect("a number"));
    assert_within_budgets(Setup {
        gateway_load: BUSY,
        machines: number("MACHINES").unwrap_or(200),
        shards: number("SHARDS").unwrap_or(0) as u8,
        tick: number("TICK_MS").map_or(TICK, |millis| Duration::from_millis(millis as u64)),
        barriers: number("BARRIERS").unwrap_or(SMALL.barriers),
        is_crowded: number("CROWDED") == Some(1),
        ..SMALL
    });
}

/// The whole fleet takes minutes, and `scripts/scaling 1000` runs that. Its busiest store is then just over its budget too.
#[test]
#[should_panic(expected = r#"over their budgets: ["serving"]"#)]
fn known_issue_idle_serving_machines_among_a_thousand_are_over_their_budget() {
    assert_within_budgets(Setup { machines: 1000, most_serving: 48, leasing: Leasing::Brokered, ..SMALL });
}
