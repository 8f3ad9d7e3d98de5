//! Gives the real roles their turns in virtual time, and carries packets between them and the stand-ins.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_cache::{Reader, Regions};
use hence_cache_server::CacheServer;
use hence_causal::Time;
use hence_follow::Identity;
use hence_relay::Relay;
use hence_wire::map::Role;
use hence_wire::message::control::Control;
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, TableSet, codec};

use crate::Options;
use crate::layout::{Layout, address, node_at};
use crate::meter::{Measurement, Threads};
use crate::pages::Pages;
use crate::stand_ins::StandIns;
use crate::traffic::{APP, FAMILIES};

/// A busy cache on a real machine takes a turn about this often.
const STEP: Duration = Duration::from_micros(250);
/// Each link has a delay of its own, of up to this many steps.
const MAX_DELAY: u32 = 8;
const KEYS_A_FILLING_READ: usize = 1024;

/// A role's side of its links.
#[derive(Default)]
struct Port {
    now: Moment,
    last_random: u64,
    sent: Vec<(Peer, Message)>,
    /// Where in `sent` each flush came.
    flushes: Vec<usize>,
    offloaded: TableSet<Peer>,
    has_sender: bool,
    is_busy: bool,
}

impl Io for Port {
    fn now(&self) -> Moment {
        self.now
    }
    fn wall(&self) -> Time {
        Time(self.now.0)
    }
    fn random(&mut self) -> u64 {
        self.last_random = fastrand::Rng::with_seed(self.last_random).u64(..);
        self.last_random
    }
    fn send(&mut self, to: Peer, message: Message) {
        self.sent.push((to, message));
    }
    fn flush(&mut self) {
        self.flushes.push(self.sent.len());
    }
    fn backlog(&self, _: Peer) -> usize {
        0
    }
    fn offload(&mut self, peer: Peer) {
        self.offloaded.extend(self.has_sender.then_some(peer));
    }
    fn is_busy(&self) -> bool {
        self.is_busy
    }
    fn close(&mut self, peer: Peer) {
        panic!("{peer:?} was given up on, so the run measures something else");
    }
    fn halt(&mut self, reason: String) {
        panic!("{reason}");
    }
}

struct Real {
    machine: Box<dyn Machine>,
    port: Port,
    deadline: Moment,
    /// Packets, by when they arrive.
    inbox: BTreeMap<(Moment, Peer), Vec<u8>>,
    threads: Threads,
}

impl Real {
    fn thread_of(&self, peer: Peer) -> usize {
        self.port.offloaded.contains(&peer).into()
    }

    fn hand_over(&mut self, mut peers: impl Iterator<Item = Peer>) {
        if peers.any(|peer| self.port.offloaded.contains(&peer)) {
            self.threads.iter_mut().for_each(|thread| thread.handovers += 1);
        }
    }

    /// Takes a turn if it has reason to. Returns the messages of each packet that it sends.
    fn turn(&mut self, now: Moment) -> BTreeMap<(usize, Peer), Vec<Message>> {
        self.port.now = now;
        let mut messages = Vec::new();
        while let Some(packet) = self.inbox.first_entry().filter(|packet| packet.key().0 <= now) {
            let ((_, from), bytes) = packet.remove_entry();
            let (thread, mut rest) = (&mut self.threads[self.thread_of(from)], &bytes[..]);
            thread.received += 1;
            thread.bytes += bytes.len();
            thread.time(|| {
                while let Some((message, length)) = codec::decode(rest).expect("it was encoded here") {
                    messages.push((from, message));
                    rest = &rest[length..];
                }
            });
        }
        self.hand_over(messages.iter().map(|(from, _)| *from));
        if !messages.is_empty() || self.deadline <= now {
            self.deadline = self.threads[0].time(|| {
                messages.into_iter().for_each(|(from, it)| self.machine.receive(from, it, &mut self.port));
                self.machine.poll(&mut self.port)
            });
        }
        let (mut packets, flushes) = (BTreeMap::<_, Vec<_>>::new(), std::mem::take(&mut self.port.flushes));
        for (place, (to, message)) in self.port.sent.drain(..).enumerate() {
            packets.entry((flushes.partition_point(|&end| end <= place), to)).or_default().push(message);
        }
        self.hand_over(packets.keys().map(|(_, to)| *to));
        packets
    }
}

pub struct Network {
    now: Moment,
    cache: Address,
    reals: BTreeMap<Address, Real>,
    stand_ins: StandIns,
    pages: Pages,
    is_loaded: bool,
    changes: usize,
    rows: usize,
}

/// Caches dial relays, and executors their cache.
fn peer_at(at: Address) -> Peer {
    let is_caller = [Role::Cache, Role::Agent].into_iter().any(|role| at.port() == role as u16);
    if is_caller { Peer::Caller(node_at(at).into()) } else { Peer::At(at) }
}

impl Network {
    pub fn new(layout: Layout, options: &Options) -> Network {
        let (regions, cache) = (Regions::default(), address(layout.cache, Role::Cache));
        let region = regions.open(APP, || 1).expect("there is memory");
        let identity = |node| Identity {
            node,
            tenure: 0,
            guest: None,
            joins_again: false,
            pid: 1,
            controllers: Vec::new(),
        };
        let real = |mut machine: Box<dyn Machine>| {
            let mut port =
                Port { has_sender: !options.one_thread, is_busy: !options.not_busy, ..Port::default() };
            machine.receive(Peer::At(cache), Control::Map(layout.map.clone()).into(), &mut port);
            Real { machine, port, deadline: Moment(0), inbox: BTreeMap::new(), threads: Threads::default() }
        };
        let mut reals =
            BTreeMap::from([(cache, real(Box::new(CacheServer::new(identity(layout.cache), regions))))]);
        for &node in layout.relays.iter().flatten() {
            reals.insert(address(node, Role::Relay), real(Box::new(Relay::new(identity(node), node.into()))));
        }
        let mut stand_ins = StandIns::new(layout, options);
        let pages = Pages::new(Reader::new(region.clone()), &mut stand_ins.traffic);
        // Times are encoded in as many bytes as real ones.
        let now = Moment(1_800_000_000_000_000);
        let mut network =
            Network { now, cache, reals, stand_ins, pages, is_loaded: false, changes: 0, rows: 0 };
        network.run(Duration::from_secs(1));
        let stand_ins = &mut network.stand_ins;
        stand_ins.tell_cache(Miss::Attach { app: APP.into(), secret: region.secret() });
        stand_ins.tell_cache(Miss::Declare(FAMILIES.map(|(name, kind)| (name.into(), kind)).into(), None));
        stand_ins.subscribe(1..=stand_ins.layout.fed_and_moving().0);
        network.run(Duration::from_millis(200));
        network
    }

    pub fn shards(&self) -> usize {
        self.stand_ins.layout.relays.len()
    }

    /// Has the cache read all that is on its users' pages, and then starts the load.
    pub fn fill(&mut self) {
        let mut feeds = self.stand_ins.traffic.feeds(0).into_iter().peekable();
        let mut held = self.pages.posts.clone().into_iter();
        while held.len() > 0 || feeds.peek().is_some() || self.stand_ins.is_listing() {
            let cards = held
                .by_ref()
                .take(KEYS_A_FILLING_READ / 4)
                .flat_map(|(id, _)| self.stand_ins.traffic.card(id));
            let wants = cards.chain(feeds.by_ref().take(KEYS_A_FILLING_READ / 4)).collect();
            self.stand_ins.read(wants);
            self.run(4 * STEP);
        }
        self.run(Duration::from_millis(200));
        self.is_loaded = true;
    }

    /// Kills the real cache's relays of so many shards. The timed relay gets its share of the first one's caches.
    pub fn kill_relays(&mut self, shards: usize) {
        for relays in &self.stand_ins.layout.relays[..shards] {
            let dead = address(relays[0], Role::Relay);
            self.reals.remove(&dead);
            let Real { machine, port, .. } = self.reals.get_mut(&self.cache).expect("it is real");
            machine.lost(Peer::At(dead), port);
        }
        let (fed, moving) = self.stand_ins.layout.fed_and_moving();
        self.stand_ins.subscribe(fed + 1..=fed + moving);
    }

    pub fn measure(&mut self, length: Duration) -> Measurement {
        self.reals.values_mut().for_each(|real| real.threads = Threads::default());
        (self.changes, self.rows, self.pages.refetched) = Default::default();
        self.run(length);
        let [cache, relay] =
            [self.cache, self.stand_ins.layout.timed_relay()].map(|at| self.reals[&at].threads);
        Measurement {
            length,
            cache,
            relay,
            changes: self.changes,
            rows: self.rows,
            refetched: self.pages.refetched,
        }
    }

    pub fn run(&mut self, length: Duration) {
        let (end, addresses) = (self.now + length, Vec::from_iter(self.reals.keys().copied()));
        let tick = self.stand_ins.layout.closing.as_micros() as u64;
        while self.now < end {
            if self.now.0.is_multiple_of(tick) {
                self.stand_ins.tick(Time(self.now.0), self.is_loaded);
            }
            if self.is_loaded {
                self.stand_ins.miss(STEP.as_secs_f64());
                self.pages.read(STEP.as_secs_f64(), &mut self.stand_ins);
            }
            for &from in &addresses {
                let packets = self.reals.get_mut(&from).map(|real| real.turn(self.now));
                packets.into_iter().flatten().for_each(|((_, to), messages)| self.send(from, to, messages));
            }
            for (from, to, message) in std::mem::take(&mut self.stand_ins.outbox) {
                self.packet(from, to).into_iter().for_each(|bytes| codec::encode(&message, bytes));
            }
            self.now = self.now + STEP;
        }
    }

    /// The packet that is leaving now for a real role.
    fn packet(&mut self, from: Address, to: Address) -> Option<&mut Vec<u8>> {
        let arrival = self.now + STEP * (1 + (node_at(from) ^ node_at(to)) % MAX_DELAY);
        Some(self.reals.get_mut(&to)?.inbox.entry((arrival, peer_at(from))).or_default())
    }

    fn send(&mut self, from: Address, peer: Peer, messages: Vec<Message>) {
        let to = match peer {
            Peer::At(to) => to,
            Peer::Caller(node) => {
                address(node as u32, if from == self.cache { Role::Agent } else { Role::Cache })
            }
        };
        self.observe(from, to, &messages);
        let (real, mut bytes) =
            (self.reals.get_mut(&from).expect("it has just had a turn"), Vec::with_capacity(4096));
        let thread = &mut real.threads[real.thread_of(peer)];
        thread.time(|| messages.into_iter().for_each(|message| codec::encode(&message, &mut bytes)));
        thread.sent += 1;
        thread.bytes += bytes.len();
        self.packet(from, to).into_iter().for_each(|packet| packet.extend(&bytes));
    }

    fn observe(&mut self, from: Address, to: Address, messages: &[Message]) {
        let mut asked = None;
        for message in messages {
            match message {
                _ if !self.reals.contains_key(&to) => self.stand_ins.receive(from, to, message),
                Message::Watch(Watch::Changes { changes, .. }) => self.changes += changes.len(),
                Message::Watch(Watch::Pushed { rows, .. }) => self.rows += rows.len(),
                Message::Watch(Watch::Add { wants, after, .. }) => asked = Some((wants.len(), *after)),
                Message::Watch(Watch::Interested(_)) => _ = asked.get_or_insert_default(),
                _ => {}
            }
        }
        if let Some((keys, after)) = asked
            && self.is_loaded
            && self.stand_ins.layout.relays[0].contains(&node_at(to))
        {
            self.stand_ins.imitate(keys, after);
        }
    }
}
