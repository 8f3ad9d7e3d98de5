//! The production machines, laid out on simulated computers, with their disks and their registry.
//!
//! This stands where the `hence` program stands in production: it starts roles and does nothing for
//! them. Computer `n` is in zone `n % ZONES`.

mod admissions;
mod backups;
mod clocks;
mod disks;
mod executors;
pub mod front;
mod guests;
mod health;
mod images;
mod lag;
mod leases;
mod maps;
mod operations;
mod operator;
mod outside;
mod restored;
mod stranded;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use hence_control::{HistoryCheck, MapCopy, MapKeeper, Witness};
use hence_follow::Identity;
use hence_simnet::{Fate, Host, Random, World};
use hence_wire::flow::Overloaded;
use hence_wire::guest::{guest_id, is_guest};
use hence_wire::map::{self, Map, NodeId, Role};
use hence_wire::message::control::{Control, Heartbeat};
use hence_wire::message::publish::Progress;
use hence_wire::{Address, Message};

use crate::Focus;
use crate::history::History;
use crate::plan::Plan;
use crate::workload::Response;
use backups::BackupFolder;
pub use backups::Condition;
pub use clocks::Clocks;
pub use disks::{Disks, DisksImage, Reach};
use executors::Executors;
use front::Front;
use images::Fork;
pub use images::Image;
use lag::Lag;
use maps::SentMaps;
use operator::Operator;

pub const ZONES: usize = 3;
pub const SECRET: [u8; 32] = [7; 32];

/// The last nodes are not in the cluster at first: two for storage, and a controller.
const UNJOINED: usize = 3;

pub struct Node {
    pub name: String,
    /// Whether it founded the cluster or has been asked to join. It has no id until that is done.
    invited: bool,
    id: Option<NodeId>,
    pub computer: usize,
    pub host: Host,
    pub roles: BTreeMap<Role, Address>,
    pub disks: Option<Disks>,
    /// A controller's copy of the map.
    pub controllers_disk: hence_registry::Memory,
    /// The rest of that disk.
    pub kept_ends: Rc<RefCell<Progress>>,
    pub registry_lag: Lag,
    registry_fork: Fork,
    /// How long its copy of the map takes to reach the disk.
    pub copy_lag: Lag,
    /// What its store takes to read one key.
    pub key_cost: Rc<Cell<Duration>>,
    pub destroyed: bool,
    pid: u32,
    signal: guests::Signal,
}

/// What the simulation must attend to before the world moves on.
pub enum Notice {
    /// A 429 comes with what the gateway said was short.
    Response {
        send: usize,
        response: Response,
        shortage: Option<Overloaded>,
    },
    Proposal,
}

/// What machines, and the tap on the network, leave for the simulation.
#[derive(Default)]
struct Mailbox {
    notices: VecDeque<Notice>,
    heartbeats: BTreeMap<(NodeId, Role), Heartbeat>,
    maps: SentMaps,
}

pub struct Cluster {
    pub world: World,
    pub nodes: Vec<Node>,
    pub history: Rc<RefCell<History>>,
    pub clocks: Clocks,
    pub backup_folder: std::sync::Arc<BackupFolder>,
    /// The hosts whose wall clocks missed the last jump. They catch up when the faults end.
    lagging: Vec<Host>,
    /// The gateway whose clocks have lately missed a pause, so that it may believe in a lease that has ended.
    pub unaware: Option<(Host, Duration)>,
    plan: Plan,
    registry: hence_registry::Memory,
    registry_has_gone_back: bool,
    executors: Executors,
    mailbox: Rc<RefCell<Mailbox>>,
    /// These two are outside the cluster, and no fault touches them.
    operator: Address,
    inspector: Address,
    /// When the inspector last told controllers to go on without absent ones.
    released_at: Option<std::time::Duration>,
    deploys: u32,
    key_edits: usize,
    last_pid: u32,
}

impl Cluster {
    pub fn found(plan: &Plan, random: &mut Random) -> Cluster {
        let mut cluster = Cluster::unstarted(plan, random);
        // The first round corrects these.
        cluster.set_all_clocks(random.pick(&[0, 0, 0, 0, 0, 0, -86_400, 86_400]), true);
        cluster.tend();
        cluster
    }

    fn unstarted(plan: &Plan, random: &mut Random) -> Cluster {
        let mut world = World::with_config(random.bits(), plan.network.clone());
        let mut nodes = lay_out(plan, &mut world);
        let founders = nodes.len() - UNJOINED;
        nodes
            .iter_mut()
            .zip(1..=founders as NodeId)
            .for_each(|(node, id)| (node.invited, node.id) = (true, Some(id)));
        let entries = nodes[..founders].iter().map(Node::entry).collect();
        let mut map = hence_control::found(SECRET, plan.settings.clone(), plan.ledgers, entries);
        map.rerouting = plan.reroutes.then(Default::default);
        let registry = hence_registry::Memory::new(map);

        let (history, mailbox) = (Rc::new(RefCell::new(History::new())), Rc::<RefCell<Mailbox>>::default());
        tap(&mut world, plan.focus, history.clone(), mailbox.clone());
        let executors = Executors::new(&nodes, &mut world);
        let (outside, inspector) = (world.add_host("operator"), world.add_probe("inspector"));
        let operator = outside.address(1);
        world.start(outside, operator, Operator::new(addresses(&nodes, Role::Controller)));

        let plan = plan.clone();
        Cluster {
            world,
            nodes,
            history,
            clocks: Clocks::RIGHT,
            backup_folder: Default::default(),
            lagging: Vec::new(),
            unaware: None,
            plan,
            registry,
            registry_has_gone_back: false,
            executors,
            mailbox,
            operator,
            inspector,
            released_at: None,
            deploys: 0,
            key_edits: 0,
            last_pid: 0,
        }
    }

    /// Runs the world for `span`, or until there is a notice.
    pub fn run(&mut self, span: Duration) -> Option<Notice> {
        let end = self.world.now() + span;
        loop {
            let mut halts = Vec::new();
            let interrupted = self.world.run_until(end - self.world.now(), |world| {
                halts = world.take_halts();
                !halts.is_empty() || !self.mailbox.borrow().notices.is_empty() || self.executors.has_orders()
            });
            halts.into_iter().for_each(|(host, reason)| self.halted(host, reason));
            self.carry_out_orders();
            let notice = self.mailbox.borrow_mut().notices.pop_front();
            if notice.is_some() || !interrupted {
                return notice;
            }
        }
    }

    /// Does nothing to a node that is up, destroyed or not yet joined.
    pub fn start(&mut self, index: usize) {
        if self.nodes[index].invited
            && self.nodes[index].id.is_none()
            && let Some((id, map)) = self.map_that_lets_in(&self.nodes[index].name)
        {
            self.nodes[index].id = Some(id);
            // A controller saves that map.
            self.nodes[index].controllers_disk.restore(&hence_registry::Memory::new(map));
        }
        let node = &self.nodes[index];
        let (Some(id), false, false) = (node.id, node.destroyed, self.world.is_up(node.host)) else { return };
        let is_new = !self.registry_has_gone_back && !self.map().has_founded_its_ledgers();
        let node = &mut self.nodes[index];
        self.last_pid += 1;
        node.pid = self.last_pid;
        node.signal = Default::default();
        let id = *node.id.insert(if is_guest(id) { guest_id(self.world.random().bits()) } else { id });
        let founders = &self.nodes[..self.nodes.len() - UNJOINED];
        let (node, controllers) = (&self.nodes[index], addresses(founders, Role::Controller));
        node.disks.iter().for_each(|disks| disks.reopen(self.world.random().bits()));
        for (&role, &address) in &node.roles {
            let identity = Identity {
                node: id,
                tenure: 0,
                guest: is_guest(id).then(|| node.entry().into()),
                joins_again: false,
                pid: node.pid,
                controllers: controllers.clone(),
            };
            let (world, host, disks) =
                (&mut self.world, node.host, || node.disks.clone().expect("it stores"));
            let seed = world.random().bits();
            match role {
                Role::Ledger => {
                    world.start(
                        host,
                        address,
                        hence_ledger::LedgerNode::new(identity, disks().ledger, self.plan.tuning.clone())
                            .told_to_found(is_new),
                    );
                }
                Role::Store => {
                    let (meter, key_cost) = (world.meter(), node.key_cost.clone());
                    let exempt = health::inspectors_flow();
                    let charge = move |flow| meter.spend(key_cost.get() * u32::from(flow != exempt));
                    let mut store = hence_store::Store::simulated(identity, disks().store);
                    // Keys that are read in batches are not charged for.
                    if self.plan.key_cost.is_zero() && node.pid.is_multiple_of(3) {
                        store = store.batching_from(2);
                    }
                    let copy = node.open_copy(&disks().map);
                    let saved = copy.latest().cloned();
                    let keeper = MapKeeper::new(
                        hence_dispatcher::Dispatcher::beside(store.charging(charge)),
                        id,
                        copy,
                    );
                    world.start(host, address, HistoryCheck::new(keeper, id, saved));
                }
                Role::Relay => {
                    let broker = host.address(19);
                    world.start(host, broker, hence_relay::Broker::default());
                    let relay = hence_relay::Relay::new(identity, seed).with_memory(self.plan.relay_memory);
                    world.start(host, address, relay.with_broker(broker));
                }
                Role::Cache => world.start(host, address, self.executors.cache_server(index, identity)),
                Role::Gateway => {
                    let (mailbox, history) = (self.mailbox.clone(), self.history.clone());
                    let mut front = Front::new(identity, node.signal.clone(), mailbox, history);
                    // Among many, some take no floor that is only offered, as if their caches were stuck. The rest take each at once.
                    if self.plan.gateways > 2 * ZONES && seed.is_multiple_of(8) {
                        front.gateway.follow_cache(|| hence_causal::Time(1));
                    }
                    world.start(host, address, front)
                }
                Role::Controller => world.start(
                    host,
                    address,
                    hence_control::Controller::new(
                        identity,
                        node.registry_lag.before(node.registry_fork.or(&self.registry)),
                    )
                    .keeping(node.open_copy(&node.controllers_disk))
                    .witnessing(node.witness()),
                ),
                Role::Agent => world.start(host, address, self.executors.agent(index, identity, address)),
            }
        }
        self.start_writer(index);
        self.set_pace(index, None);
    }

    pub fn kill(&mut self, node: usize) {
        self.world.kill(self.nodes[node].host);
        self.executors.abandon(node).into_iter().for_each(|host| self.world.kill(host));
    }

    pub fn cut_power(&mut self, node: usize) {
        self.world.cut_power(self.nodes[node].host);
        self.nodes[node].disks.iter().for_each(Disks::cut_power);
        self.executors.abandon(node).into_iter().for_each(|host| self.world.cut_power(host));
    }

    /// It stays away until the cluster has been found whole without it.
    pub fn destroy(&mut self, node: usize) {
        self.cut_power(node);
        self.nodes[node].destroyed = true;
    }

    /// Gives every role the usual pace, but for one that is to be slow.
    pub fn set_pace(&mut self, node: usize, slow: Option<(Role, Duration)>) {
        for (&role, &address) in &self.nodes[node].roles {
            let longest = slow.filter(|(slow, _)| *slow == role).map_or(self.plan.turn, |(_, turn)| turn);
            self.world.set_turn_time(address, Duration::ZERO..longest);
            self.world.set_offload_time(address, Duration::ZERO..self.plan.turn);
        }
    }

    pub fn stop_registry(&mut self) {
        self.registry.set_down(true);
    }

    pub fn restore_registry(&mut self) {
        self.world.note(format_args!("the registry is well"));
        self.registry.set_down(false);
        self.nodes.iter().for_each(|node| node.registry_lag.set(Duration::ZERO));
    }

    /// Ends every fault but destruction and wrong wall clocks.
    pub fn heal(&mut self) {
        self.world.heal();
        self.let_clocks_catch_up();
        self.mend_backup();
        self.restore_registry();
        self.end_registry_fork(false);
        self.nodes.iter().for_each(|node| node.copy_lag.set(Duration::ZERO));
        self.disks().for_each(Disks::add_room);
        self.disks().for_each(Disks::mend_reads);
        self.hosts_but(&[]).into_iter().for_each(|host| self.world.resume(host));
        for node in 0..self.nodes.len() {
            if self.nodes[node].disks.as_ref().is_some_and(Disks::are_failing) {
                self.kill(node);
            }
            self.world.keep_power(self.nodes[node].host);
            self.set_pace(node, None);
        }
        self.tend();
    }

    /// Starts the nodes that have stopped, as a supervisor would.
    pub fn tend(&mut self) {
        self.finish_departures();
        (0..self.nodes.len()).for_each(|node| self.start(node));
    }

    /// Brings back what was destroyed, on whatever its disks held, and sets the clocks right.
    pub fn restore_all(&mut self) {
        self.set_all_clocks(0, true);
        self.nodes.iter_mut().for_each(|node| node.destroyed = false);
        self.heal();
    }

    /// The registry's map, or the newest that has been sent out if faults may make the registry say anything.
    pub fn map(&self) -> Map {
        let mailbox = self.mailbox.borrow();
        let sent = mailbox.maps.newest().filter(|_| self.plan.focus == Focus::Images);
        sent.cloned().unwrap_or_else(|| self.registry.map())
    }

    pub fn node_with_id(&self, id: NodeId) -> Option<usize> {
        self.nodes.iter().position(|node| node.id == Some(id))
    }

    /// The disks of every storage node.
    pub fn disks(&self) -> impl Iterator<Item = &Disks> {
        self.nodes.iter().flat_map(|node| &node.disks)
    }

    pub fn computers(&self) -> Vec<usize> {
        BTreeSet::from_iter(self.nodes.iter().map(|node| node.computer)).into_iter().collect()
    }

    pub fn nodes_with(&self, role: Role) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].roles.contains_key(&role)).collect()
    }

    pub fn nodes_on(&self, computers: &[usize]) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| computers.contains(&self.nodes[node].computer)).collect()
    }

    /// Executors' too, those not yet started included.
    pub fn hosts_on(&self, computers: &[usize]) -> Vec<Host> {
        let hosts = |node: usize| self.executors.hosts_of(node).chain([self.nodes[node].host]);
        self.nodes_on(computers).into_iter().flat_map(hosts).collect()
    }

    pub fn hosts_but(&self, these: &[Host]) -> Vec<Host> {
        self.hosts_on(&self.computers()).into_iter().filter(|host| !these.contains(host)).collect()
    }

    /// A node's only good reason to stop is a disk that is failing. One that is full or damaged is no reason.
    fn halted(&mut self, host: Host, reason: String) {
        match self.nodes.iter().position(|node| node.host == host) {
            Some(node) if self.nodes[node].disks.as_ref().is_some_and(|it| it.excuse_a_halt(&reason)) => {
                self.kill(node)
            }
            None if reason == executors::DRAINED => self.kill_executor(host),
            _ => {
                let complaint =
                    format!("{} halted at {:?}: {reason}", self.world.name(host), self.world.now());
                self.history.borrow_mut().complaints.push(complaint);
            }
        }
    }
}

impl Node {
    fn witness(&self) -> Witness {
        let disk = self.kept_ends.clone();
        Witness::new(self.kept_ends.borrow().clone(), move |ends| disk.borrow_mut().clone_from(ends))
    }

    fn open_copy(&self, disk: &hence_registry::Memory) -> MapCopy {
        MapCopy::open(Box::new(disk.clone()), |_| self.copy_lag.before(disk.client()))
            .expect("memory can be read")
    }

    fn entry(&self) -> map::Node {
        map::Node {
            name: self.name.clone(),
            zone: format!("zone-{}", self.computer % ZONES),
            roles: self.roles.clone(),
            ..map::Node::default()
        }
    }
}

/// Ports tell roles apart in a trace: 1 gateway, 2 relay, 3 ledger, 4 store, 5 controller, 6 agent, 7 cache, 8 backup, 19 broker.
fn lay_out(plan: &Plan, world: &mut World) -> Vec<Node> {
    let control = [Role::Controller, Role::Agent, Role::Cache, Role::Gateway];
    let control = &control[..3 + usize::from(plan.agents_have_gateways)];
    let (relays, storage): (_, &[Role]) = if plan.separate_relays > 0 {
        (plan.separate_relays, &[Role::Ledger, Role::Store])
    } else {
        (0, &[Role::Relay, Role::Ledger, Role::Store])
    };
    let first_controller = if plan.shared_computers { 0 } else { 10 * ZONES };
    let groups = [
        ("storage", storage, 0, plan.storage_nodes),
        ("control", control, first_controller, plan.controllers),
        ("relay", &[Role::Relay], 15 * ZONES, relays),
        ("gateway", &[Role::Gateway], 20 * ZONES, plan.gateways),
        ("storage", storage, plan.storage_nodes, 2),
        ("control", &control[..3], 30 * ZONES + 1, 1),
    ];
    let mut nodes = Vec::new();
    for (kind, roles, first, count) in groups {
        for computer in first..first + count {
            let name = format!("{kind}-{}", nodes.len() + 1);
            let host = world.add_host(&name);
            let disks = roles.contains(&Role::Store).then(Disks::default);
            let roles = roles.iter().map(|&role| (role, host.address(role as u16 + 1))).collect();
            let (id, invited, destroyed, registry_lag) = (None, false, false, Lag::default());
            nodes.push(Node {
                signal: Default::default(),
                name,
                invited,
                id,
                computer,
                host,
                roles,
                disks,
                controllers_disk: Default::default(),
                kept_ends: Default::default(),
                registry_lag,
                registry_fork: Fork::default(),
                copy_lag: Lag::default(),
                key_cost: Rc::new(Cell::new(plan.key_cost)),
                destroyed,
                pid: 0,
            });
        }
    }
    if plan.agents_have_gateways {
        return nodes;
    }
    // Every other gateway has an agent's address, so that its executors count as local. They still fail apart.
    let agents = addresses(&nodes, Role::Agent);
    let gateways = nodes.iter_mut().filter_map(|node| node.roles.get_mut(&Role::Gateway));
    let step = if plan.all_gateways_have_agents { 1 } else { 2 };
    gateways.zip(agents).step_by(step).for_each(|(gateway, agent)| gateway.set_ip(agent.ip()));
    nodes
}

fn addresses(nodes: &[Node], role: Role) -> Vec<Address> {
    nodes.iter().filter_map(|node| node.roles.get(&role).copied()).collect()
}

/// Listens to every message, and changes none.
fn tap(world: &mut World, focus: Focus, history: Rc<RefCell<History>>, mailbox: Rc<RefCell<Mailbox>>) {
    world.set_filter(move |envelope| {
        if focus == Focus::Caches {
            health::inspect_pushes(envelope.from, envelope.message, &mut history.borrow_mut());
        }
        match envelope.message {
            Message::Control(Control::Propose(_)) => mailbox.borrow_mut().notices.push_back(Notice::Proposal),
            Message::Control(Control::Heartbeat(beat)) if matches!(beat.role, Role::Ledger | Role::Store) => {
                mailbox.borrow_mut().heartbeats.insert((beat.node, beat.role), beat.clone());
            }
            Message::Control(Control::Map(map)) => {
                history.borrow_mut().complaints.extend(mailbox.borrow_mut().maps.note(map).err());
            }
            Message::Control(Control::Patch(patch)) => {
                history.borrow_mut().complaints.extend(mailbox.borrow_mut().maps.note_patch(patch).err());
            }
            message => history.borrow_mut().overhear(envelope.from, envelope.to, message),
        }
        Fate::Deliver
    });
}
