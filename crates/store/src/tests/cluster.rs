//! Real stores and a real controller, around a ledger that makes up records and never fails.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_follow::{Identity, Uplink};
use hence_lattice::{Origin, Place, Record, Span, Write};
use hence_simnet::{Host, World};
use hence_wire::map::{Epoch, Map, Member, Node, NodeId, Role};
use hence_wire::message::admin::{Admin, Command, Edit, Reply, Status};
use hence_wire::message::append::{Append, Issued, Verdict};
use hence_wire::message::control::{Detail, LedgerReport, Report};
use hence_wire::message::publish::Publish;
use hence_wire::message::read::{Query, Read, Want};
use hence_wire::message::replicate::{Replicate, Step, Stretch};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

use super::model::Model;
use crate::{MemoryDisk, Store, Verify};

const TICK: Duration = Duration::from_millis(10);

pub struct Ledger {
    uplink: Uplink,
    pub model: Model,
    pub closed: Time,
    pub trimmed: Time,
    pub trims: bool,
    pub stalled: bool,
    /// It closes times, but makes up no records.
    pub is_idle: bool,
    /// Each is published in a record of its own, which has seen no other. The model knows only of deleted spans.
    pub extra_writes: Vec<Write>,
    /// If it is set, an import's record is saved when a controller sends it. Receipts are forgotten up to this time.
    pub forgotten: Option<Time>,
    /// How often a store has said that its rows are of another branch.
    pub objections: usize,
    /// Every record that it has had.
    pub archive: Vec<Arc<Record>>,
    records: VecDeque<Arc<Record>>,
    /// By the follower, and whether it is a replay.
    streams: BTreeMap<(Peer, bool), (u64, Time, Vec<Span>)>,
    next_tick: Moment,
}

impl Ledger {
    /// Goes on as if it had never had its records after this time.
    pub fn fork_at(&mut self, time: Time) {
        self.records.retain(|record| record.stamp().time() <= time);
        self.archive.retain(|record| record.stamp().time() <= time);
    }
}

impl Machine for Ledger {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Publish(Publish::Follow { stream, after, spans, .. }) => {
                self.streams.insert((from, false), (stream, after.unwrap_or(self.closed), spans));
            }
            Message::Publish(Publish::Replay { stream, after, spans, .. }) => {
                self.streams.remove(&(from, true));
                self.streams.extend((!spans.is_empty()).then_some(((from, true), (stream, after, spans))));
            }
            Message::Replicate(Replicate { step: Step::Objection(_), .. }) => self.objections += 1,
            Message::Append(Append::Submit { id, attempt, .. })
                if let Some(forgotten) = self.forgotten.filter(|_| !attempt.is_probe()) =>
            {
                let verdict = match attempt.claim.issued {
                    Issued::After(time) if time < forgotten => Verdict::KeyExpired,
                    _ => {
                        self.extra_writes = attempt.writes().to_vec();
                        Verdict::Saved(Stamp::new(self.closed + TICK, 0))
                    }
                };
                io.send(from, Append::Verdict { id, verdict, commit_time: Default::default() }.into());
            }
            Message::Control(message) => _ = self.uplink.receive(from, message, io),
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, _io: &mut dyn Io) {
        self.streams.retain(|(own, _), _| *own != peer);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if io.now() >= self.next_tick {
            self.next_tick = io.now() + TICK;
            let earlier = self.records.len();
            if !self.stalled {
                let time = Time(self.closed.0 + 1 + io.random() % 9999);
                self.records.extend((!self.is_idle).then(|| self.model.record(time)));
                self.closed = self.closed + TICK;
                self.records.extend(self.extra_writes.pop().map(|write| {
                    let origin = Origin::new(Stamp::new(self.closed, 0), View::default());
                    let record = Record { origin, writes: vec![write] };
                    let deleted = record.deleted_spans().unwrap_or_default();
                    self.model
                        .deletions
                        .extend(deleted.iter().map(|span| (self.closed, record.deleted_through(), span)));
                    Arc::new(record)
                }));
            }
            self.archive.extend(self.records.range(earlier..).cloned());
            if self.trims {
                self.trimmed = self.trimmed.max(self.uplink.pulse().trim);
            }
            self.records.retain(|record| record.stamp().time() > self.trimmed);
            for (&(peer, _), (stream, after, spans)) in &mut self.streams {
                let (ledger, stream, through) = (0, *stream, self.closed);
                if *after < self.trimmed {
                    io.send(peer, Publish::Trimmed { ledger, stream }.into());
                    continue;
                }
                let wanted = Stretch { after: *after, through };
                let new = self.records.iter().filter(|record| wanted.contains(record.stamp().time()));
                let wanted = |_, id: &str| spans.iter().any(|span| span.contains(Place::of(id)));
                let part = |it: &Arc<Record>| {
                    if it.is_bulk() { Some(it.clone()) } else { it.filtered(wanted).map(Arc::new) }
                };
                let records = new.filter_map(part).collect();
                let after = std::mem::replace(after, through);
                io.send(
                    peer,
                    Publish::Records {
                        ledger,
                        stream,
                        after,
                        through,
                        saved: Time::ZERO,
                        records: Vec::into(records),
                    }
                    .into(),
                );
            }
        }
        let detail = Detail::Ledger(vec![LedgerReport {
            ledger: 0,
            epoch: 1,
            closed: self.closed,
            last: self.closed,
            whole: true,
            is_sealed: false,
            refusal: None,
            has_forked: false,
        }]);
        self.next_tick.min(self.uplink.poll(io, || Report { detail, ..Report::default() }))
    }
}

pub struct Cluster {
    pub world: World,
    pub stores: Vec<(Host, MemoryDisk)>,
    registry: hence_registry::Memory,
    controller: Address,
    controller_host: Host,
    ledger: Address,
    probe: Address,
    asked: Vec<(Time, Want, bool)>,
}

impl Cluster {
    /// Store `n` is node `n + 1`. All but the first `serving` begin as drained.
    pub fn new(seed: u64, serving: usize, stores: usize) -> Cluster {
        Cluster::with_scrub_rest(seed, serving, stores, Settings::default().scrub_rest)
    }

    /// Like [`Cluster::new`], but its stores rest for that long between scrubs.
    pub fn with_scrub_rest(seed: u64, serving: usize, stores: usize, scrub_rest: Duration) -> Cluster {
        let mut world = World::new(seed);
        let hosts: Vec<Host> =
            (0..stores + 2).map(|index| world.add_host(format!("node{}", index + 1))).collect();
        let node = |(index, host): (usize, &Host)| {
            let role = index
                .checked_sub(stores)
                .map_or(Role::Store, |other| [Role::Controller, Role::Ledger][other]);
            Node {
                name: format!("node{}", index + 1),
                zone: (index % 3).to_string(),
                roles: [(role, host.address(1))].into(),
                draining: (serving..stores).contains(&index),
                ..Node::default()
            }
        };
        let settings = Settings {
            request_limit: Duration::from_millis(700),
            history: Duration::from_secs(1),
            repair_after: Duration::from_secs(3),
            scrub_rest,
            purge_after: Duration::from_secs(10),
            store_memory_bytes: Some(world.random().pick(&[200 << 10, 1 << 20, 1 << 30])),
            ..Settings::default()
        };
        let mut map =
            hence_control::found([7; 32], settings, 1, hosts.iter().enumerate().map(node).collect());
        let (controller, ledger) = (hosts[stores].address(1), hosts[stores + 1].address(1));
        let members = vec![Member { node: stores as NodeId + 2, disk: 1, run: 1 }];
        map.ledgers[0] = Epoch { number: 1, members, ..Epoch::default() };

        let mut cluster = Cluster {
            stores: hosts[..stores].iter().map(|&host| (host, MemoryDisk::default())).collect(),
            registry: hence_registry::Memory::new(map),
            controller,
            controller_host: hosts[stores],
            ledger,
            probe: world.add_probe("probe"),
            asked: Vec::new(),
            world,
        };
        cluster.start_controller();
        let machine = Ledger {
            uplink: Uplink::new(cluster.identity(stores + 1), Role::Ledger),
            model: Model::new(cluster.world.random().fork(), 90),
            closed: hence_simnet::GENESIS,
            trimmed: Time::ZERO,
            trims: true,
            stalled: false,
            is_idle: false,
            extra_writes: Vec::new(),
            forgotten: None,
            objections: 0,
            archive: Vec::new(),
            records: VecDeque::new(),
            streams: BTreeMap::new(),
            next_tick: Moment(0),
        };
        cluster.world.start(hosts[stores + 1], ledger, machine);
        (0..stores).for_each(|store| cluster.start(store));
        cluster.run(Duration::from_secs(2));
        cluster
    }

    pub fn identity(&self, index: usize) -> Identity {
        Identity {
            node: index as NodeId + 1,
            tenure: 0,
            guest: None,
            joins_again: false,
            pid: 0,
            controllers: vec![self.controller],
        }
    }

    pub fn start(&mut self, store: usize) {
        let (host, disk) = self.stores[store].clone();
        let machine = Store::simulated(self.identity(store), disk);
        self.world.start(host, host.address(1), machine);
    }

    /// Starts a store that the map does not list, under the number that it is given on joining.
    pub fn join(&mut self, store: usize, node: Node) {
        let command = Box::new(Command::Edit(Edit::Join(node.clone())));
        self.world.send(self.probe, Peer::At(self.controller), Admin::Ask { id: store as u64, command });
        self.listen(Duration::from_millis(200));
        let (node, _) = self.map().nodes.into_iter().find(|(_, listed)| *listed == node).expect("it joins");
        let (host, disk) = self.stores[store].clone();
        let machine = Store::simulated(Identity { node, ..self.identity(store) }, disk);
        self.world.start(host, host.address(1), machine);
    }

    /// Restarts the controller and the first `stores`, with a registry that has gone back to `map`.
    pub fn restore_registry(&mut self, map: Map, stores: usize) {
        self.stop_controller();
        self.stores[..stores].iter().for_each(|&(host, _)| self.world.kill(host));
        self.registry = hence_registry::Memory::new(map);
        self.start_controller();
        (0..stores).for_each(|store| self.start(store));
    }

    pub fn start_controller(&mut self) {
        let machine =
            hence_control::Controller::new(self.identity(self.stores.len()), self.registry.client());
        self.world.start(self.controller_host, self.controller, machine);
    }

    pub fn stop_controller(&mut self) {
        self.world.kill(self.controller_host);
    }

    pub fn map(&self) -> Map {
        self.registry.map()
    }

    pub fn ledger(&self) -> &Ledger {
        self.world.inspect(self.ledger).unwrap()
    }

    pub fn with_ledger<T>(&mut self, act: impl FnOnce(&mut Ledger) -> T) -> T {
        self.world.drive(self.ledger, |ledger: &mut Ledger, _| act(ledger)).unwrap()
    }

    pub fn drain(&mut self, store: usize, draining: bool) {
        let command = Box::new(Command::Edit(Edit::Drain { node: store as NodeId + 1, draining }));
        self.world.send(self.probe, Peer::At(self.controller), Admin::Ask { id: store as u64, command });
    }

    pub fn limit_copies(&mut self, copy_rate: u64) {
        self.set(Settings { copy_rate, ..self.map().settings });
    }

    /// Asks the controller for these settings.
    pub fn set(&mut self, settings: Settings) {
        let command =
            Box::new(Command::Edit(Edit::Settings { from: self.map().settings.into(), to: settings.into() }));
        self.world.send(self.probe, Peer::At(self.controller), Admin::Ask { id: 0, command });
    }

    /// Reads from every store, whether it should answer or not, and checks every answer. Returns how
    /// many reads no store that the map names could answer.
    pub fn run(&mut self, span: Duration) -> usize {
        let first = self.asked.len();
        for _ in 0..span.as_millis() / 20 {
            let want = self.with_ledger(|ledger| ledger.model.want());
            let back = self.world.random().pick(&[0, 10, 20, 20, 20, 35]);
            let snapshot = self.ledger().closed + TICK - Duration::from_millis(back);
            for (host, _) in &self.stores {
                let get = Read::Get {
                    id: self.asked.len() as u64,
                    query: Query::new(snapshot, [want.clone()]),
                    time_left: Duration::from_secs(1),
                };
                self.world.send(self.probe, Peer::At(host.address(1)), get);
            }
            self.asked.push((snapshot, want, false));
            self.listen(Duration::from_millis(20));
        }
        self.listen(Duration::from_millis(200));
        self.asked[first..].iter().filter(|(.., answered)| !answered).count()
    }

    fn listen(&mut self, span: Duration) -> Option<Status> {
        self.world.run_for(span);
        let mut status = None;
        for (_, message) in self.world.received(self.probe) {
            match message {
                Message::Read(Read::Got { id, results, .. }) => {
                    let (snapshot, want, _) = &self.asked[id as usize];
                    if let Ok(fill) = &results[0] {
                        assert!(fill.through <= self.ledger().closed);
                        self.ledger().model.check(want, *snapshot, fill);
                        self.asked[id as usize].2 = true;
                    }
                }
                Message::Admin(Admin::Answer { reply: Ok(Reply::Status(reply)), .. }) => status = Some(reply),
                _ => {}
            }
        }
        status
    }

    pub fn status(&mut self) -> Status {
        let ask = Admin::Ask { id: u64::MAX, command: Box::new(Command::Status) };
        self.world.send(self.probe, Peer::At(self.controller), ask);
        let status = self.listen(Duration::from_millis(50)).expect("the controller answers");
        Status { frontier: self.ledger().closed, ..status }
    }

    /// Runs an operator's machine to its outcome.
    pub fn operate<M: Machine + 'static, T>(&mut self, machine: M, outcome: fn(&M) -> Option<T>) -> T {
        let host = self.world.add_host("operator");
        self.world.start(host, host.address(1), machine);
        let seen = |world: &World| outcome(world.inspect(host.address(1)).unwrap());
        assert!(self.world.run_until(Duration::from_secs(60), |world| seen(world).is_some()));
        seen(&self.world).expect("it comes to an end")
    }

    /// What `hence verify` says of the ranges.
    pub fn problems(&mut self) -> Vec<String> {
        let verify = Verify::new(self.status());
        let problems = self.operate(verify, Verify::outcome).problems;
        problems.into_iter().filter(|problem| !problem.starts_with("ledger")).collect()
    }
}
