use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_follow::Identity;
use hence_ledger::{Auditor, LedgerNode, MemoryDisk, Tuning};
use hence_simnet::{Fate, Host, Random, World};
use hence_wire::clock::{DateBounds, Mark, agree};
use hence_wire::map::{Epoch, Map, Node, NodeId, Role};
use hence_wire::message::control::{Amendment, Control, Pulse, Report};
use hence_wire::message::publish::LastSaved;
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Room, Settings};

use crate::slow_syncs::TimedDisk;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// What the controller knows. Tests change it as they like.
pub struct Registry {
    pub map: Map,
    /// Nothing is trimmed unless a test says that the stores have it.
    pub trim: Time,
    /// How far the stores say that they have followed.
    pub closed: Time,
    pub saved: LastSaved,
    pub backed_up: Option<Time>,
    pub down: bool,
    /// Which mutations the stores have room for.
    pub room: Room,
    pub headroom: Option<u64>,
    /// It follows no jump of the wall clock until a test takes it away, as an operator would.
    pub date: Option<Mark>,
    pub reports: BTreeMap<NodeId, Report>,
    /// While there is a shelf, proposals go on it, and land only when a test says so.
    pub shelf: Option<Vec<(LedgerId, Epoch)>>,
}

impl Registry {
    /// Lands any one of the shelved proposals that still can. Nodes hear of it with their heartbeats.
    pub fn land_any(&mut self, random: &mut Random) {
        let Registry { map, shelf: Some(shelf), .. } = self else { return };
        shelf.retain(|(ledger, epoch)| epoch.number > map.ledgers[usize::from(*ledger)].number);
        if !shelf.is_empty() {
            let (ledger, epoch) = random.pick(shelf);
            (map.ledgers[usize::from(ledger)], map.version) = (epoch, map.version + 1);
        }
    }
}

struct Controller {
    registry: Rc<RefCell<Registry>>,
    listeners: BTreeSet<Peer>,
    heard: BTreeMap<NodeId, Moment>,
}

impl Machine for Controller {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let Registry { map, trim, closed, saved, backed_up, down, room, headroom, reports, shelf, date } =
            &mut *self.registry.borrow_mut();
        match message {
            Message::Control(Control::Heartbeat(heartbeat)) => {
                self.listeners.insert(from);
                self.heard.insert(heartbeat.node, io.now());
                reports.insert(heartbeat.node, heartbeat.report);
                let down = self.heard.iter().filter(|(_, heard)| io.now().since(**heard) > seconds(1));
                let counted = date.map(|date| date.at(io.now()));
                let time = counted.filter(|&it| !agree(it, io.wall())).unwrap_or(io.wall());
                *date = Some(Mark { time, moment: io.now() });
                let pulse = Pulse {
                    down: down.map(|(&node, _)| node).collect(),
                    date: time,
                    asked: heartbeat.sent,
                    date_bounds: Some(DateBounds { low: io.wall(), high: io.wall(), age: Duration::ZERO }),
                    trim: *trim,
                    closed: *closed,
                    saved: saved.clone(),
                    backed_up: *backed_up,
                    room: *room,
                    headroom: *headroom,
                    claims: Report::greatest_claims(reports.values()),
                    ..Pulse::default()
                };
                io.send(from, Control::Pulse(pulse).into());
                if heartbeat.map_version < map.version {
                    io.send(from, Control::Map(Arc::new(map.clone())).into());
                }
            }
            Message::Control(_) if *down => {}
            Message::Control(Control::ProbeRegistry) => io.send(from, Control::RegistryAnswers.into()),
            Message::Control(Control::Propose(Amendment::NextEpoch { ledger, epoch, .. }))
                if epoch.number > map.ledgers[usize::from(ledger)].number =>
            {
                let zones: BTreeSet<_> = epoch.members.iter().map(|it| &map.nodes[&it.node].zone).collect();
                assert!(epoch.members.len() == 3 && zones.len() >= 2, "{epoch:?}");
                if let Some(shelf) = shelf {
                    // A plan is proposed again and again, and would crowd out the rest.
                    shelf.retain(|(of, it)| {
                        (*of, &it.members, &it.ends) != (ledger, &epoch.members, &epoch.ends)
                    });
                    return shelf.push((ledger, epoch));
                }
                (map.ledgers[usize::from(ledger)], map.version) = (epoch, map.version + 1);
                let map = Arc::new(map.clone());
                self.listeners.iter().for_each(|&peer| io.send(peer, Control::Map(map.clone()).into()));
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, _: &mut dyn Io) {
        self.listeners.remove(&peer);
    }

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

pub struct Cluster {
    pub world: World,
    pub registry: Rc<RefCell<Registry>>,
    pub controller: Host,
    pub tuning: Tuning,
    /// By node id.
    pub hosts: Vec<Host>,
    pub disks: Vec<MemoryDisk>,
    unseal_requests: Rc<Cell<usize>>,
    /// Only the first processes are told to found the ledgers.
    is_new: bool,
}

impl Cluster {
    /// Starts `nodes` nodes in three zones, and waits until they have founded every ledger.
    pub fn new(seed: u64, nodes: u32, ledgers: usize, tuning: Tuning) -> Cluster {
        let mut world = World::new(seed);
        let controller = world.add_host("controller");
        let map = Map {
            nodes: [(NodeId::MAX, node("controller", 0, Role::Controller, controller))].into(),
            ledgers: vec![Epoch::default(); ledgers],
            ..Map::new([7; 32], Settings::default())
        };
        let registry = Rc::new(RefCell::new(Registry {
            map,
            trim: Time::ZERO,
            backed_up: None,
            closed: Time::ZERO,
            saved: LastSaved::default(),
            down: false,
            room: Room::Ample,
            headroom: None,
            reports: BTreeMap::new(),
            shelf: None,
            date: None,
        }));
        let machine =
            Controller { registry: registry.clone(), listeners: BTreeSet::new(), heard: BTreeMap::new() };
        world.start(controller, controller.address(1), machine);

        let mut cluster = Cluster {
            world,
            registry,
            controller,
            tuning,
            hosts: Vec::new(),
            disks: Vec::new(),
            unseal_requests: Rc::default(),
            is_new: true,
        };
        (0..nodes).for_each(|_| cluster.add_node());
        cluster.is_new = false;
        cluster.world.run_for(millis(100));
        assert!(cluster.map().ledgers.iter().all(|epoch| epoch.number == 1));
        cluster
    }

    pub fn add_node(&mut self) {
        let id = self.hosts.len() as NodeId;
        let name = format!("node{id}");
        let host = self.world.add_host(&name);
        self.edit(|map| drop(map.nodes.insert(id, node(&name, id % 3, Role::Ledger, host))));
        self.hosts.push(host);
        self.disks.push(MemoryDisk::default());
        self.start(id);
    }

    pub fn map(&self) -> Map {
        self.registry.borrow().map.clone()
    }

    pub fn edit(&mut self, change: impl FnOnce(&mut Map)) {
        let map = &mut self.registry.borrow_mut().map;
        change(map);
        map.version += 1;
    }

    /// The registry answers all but proposals, which land in their order when the filter is cleared.
    pub fn hold_proposals(&mut self) {
        let unseal_requests = self.unseal_requests.clone();
        self.world.set_filter(move |envelope| match envelope.message {
            Message::Control(Control::Propose(_)) => Fate::Hold,
            Message::Replicate(Replicate { step: Step::Resume { .. }, .. }) => {
                unseal_requests.set(unseal_requests.get() + 1);
                Fate::Deliver
            }
            _ => Fate::Deliver,
        });
    }

    /// While proposals are held, waits a while for some leader to ask for a reprieve.
    pub fn await_unseal_request(&mut self) {
        let (unseal_requests, before) = (self.unseal_requests.clone(), self.unseal_requests.get());
        let _ = self.world.run_until(seconds(2), |_| unseal_requests.get() > before);
    }

    pub fn identity(&self, node: NodeId) -> Identity {
        Identity {
            node,
            tenure: 0,
            guest: None,
            joins_again: false,
            pid: 0,
            controllers: vec![self.controller.address(1)],
        }
    }

    pub fn host(&self, node: NodeId) -> Host {
        self.hosts[node as usize]
    }

    pub fn address(&self, node: NodeId) -> Address {
        self.host(node).address(1)
    }

    pub fn disk(&self, node: NodeId) -> &MemoryDisk {
        &self.disks[node as usize]
    }

    pub fn kill(&mut self, node: NodeId) {
        self.world.kill(self.host(node));
    }

    /// Does nothing to a node that is up.
    pub fn start(&mut self, node: NodeId) {
        if !self.world.is_up(self.host(node)) {
            let disk = self.disk(node).clone();
            disk.crash(self.world.random().bits());
            let machine = LedgerNode::new(self.identity(node), TimedDisk(disk), self.tuning.clone());
            self.world.start(self.host(node), self.address(node), machine.told_to_found(self.is_new));
        }
    }

    /// Runs a second process of a node, on a copy of its disk. Nobody dials that one.
    pub fn start_clone(&mut self, node: NodeId) {
        let (host, disk) = (self.world.add_host("clone"), MemoryDisk::default());
        disk.restore(self.disk(node).image());
        let machine = LedgerNode::new(self.identity(node), TimedDisk(disk), self.tuning.clone());
        self.world.start(host, host.address(1), machine);
    }

    /// What `hence verify` would say of the ledgers.
    pub fn audit(&mut self) -> Vec<String> {
        let host = self.world.add_host("auditor");
        self.world.start(host, host.address(1), Auditor::new(self.map().into()));
        let outcome = |world: &World| world.inspect::<Auditor>(host.address(1)).and_then(Auditor::outcome);
        assert!(self.world.run_until(seconds(200), |world| outcome(world).is_some()));
        let problems = outcome(&self.world).expect("it has finished");
        self.world.kill(host);
        problems
    }

    /// What a node last warned the controller of.
    pub fn warnings(&self, node: NodeId) -> Vec<String> {
        self.registry.borrow().reports[&node].warnings.clone()
    }

    pub fn waiting_for(&self) -> Vec<String> {
        let registry = self.registry.borrow();
        let running = (0..).zip(&self.hosts).filter(|(_, host)| self.world.is_up(**host));
        running
            .filter_map(|(node, _)| registry.reports.get(&node))
            .flat_map(|it| it.waiting_for.clone())
            .collect()
    }
}

fn node(name: &str, zone: u32, role: Role, host: Host) -> Node {
    Node {
        name: name.into(),
        zone: format!("zone{zone}"),
        roles: [(role, host.address(1))].into(),
        ..Node::default()
    }
}
