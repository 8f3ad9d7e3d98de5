//! A hub stands between the executors of one machine and a relay.
//!
//! To the relay it is one executor, which watches all that they watch. To them it is a relay. So a
//! machine costs the network one stream of ticks and changes however many executors it runs, their
//! misses travel together, and a new executor fills its cache from its neighbours' misses.
//!
//! It sees only the changes that it has asked for, so unlike a relay it cannot replay a gap. But it
//! carries its executors across the gap between one relay and the next, and they notice nothing.

use std::sync::Arc;
use std::time::Duration;

use cache::{Cache, Limits};
use causal::Time;
use follow::{Identity, Uplink};
use lattice::Tag;
use subscription::{Answer, Fed, Reads, Subscription};
use wire::map::Role;
use wire::message::control::Report;
use wire::message::read::{Fill, Unable, Want};
use wire::message::watch::Watch;
use wire::{Io, Machine, Message, Moment, Peer};

use crate::nearest;
use crate::reads::Room;
use crate::watchers::Watchers;

const MAX_READS: usize = 1 << 14;
const PATROL: Duration = Duration::from_millis(10);

/// An executor's read, of which the hub's cache may have answered a part.
struct Passed {
    peer: Peer,
    id: u64,
    watched_after: Option<Time>,
    known: Vec<Option<Fill>>,
}

pub struct Hub {
    uplink: Uplink,
    subscription: Subscription,
    reads: Reads<Passed>,
    next_read: u64,
    watchers: Watchers,
    cache: Cache<()>,
    next_patrol: Moment,
    /// When to tell executors that the hub is alive, if no tick has come by then.
    next_sign_of_life: Moment,
    wants_asked: u64,
    wants_shared: u64,
}

impl Hub {
    pub fn new(identity: Identity, seed: u64) -> Hub {
        Hub {
            uplink: Uplink::new(identity, Role::Hub),
            subscription: Subscription::new(Vec::new()),
            reads: Reads::default(),
            next_read: 0,
            watchers: Watchers::new(seed),
            cache: Cache::new(seed),
            next_patrol: Moment(0),
            next_sign_of_life: Moment(0),
            wants_asked: 0,
            wants_shared: 0,
        }
    }

    fn learn_map(&mut self) {
        let Some(map) = self.uplink.map() else { return };
        let (bytes, unread_changes) = (map.settings.relay_cache_bytes as usize, map.settings.push_limit);
        self.cache.limits = Limits { bytes, unread_changes, probation: true };
        self.subscription.prefer(nearest::relays(map, self.uplink.node()));
    }

    fn subscribe(&mut self, peer: Peer, io: &mut dyn Io) {
        let Some(directory) = self.subscription.directory() else {
            return io.send(peer, Watch::NotReady.into());
        };
        io.send(peer, Watch::Directory(directory.clone()).into());
        self.watchers.add(peer, self.cache.frontier());
        io.send(peer, Watch::Subscribed { after: self.cache.frontier(), replayed: false }.into());
    }

    /// Passes on what the relay says.
    fn fed(&mut self, fed: Fed, io: &mut dyn Io) {
        let peers: Vec<Peer> = self.watchers.peers().collect();
        match fed {
            Fed::Changes(changes) => {
                self.watchers.publish(self.cache.frontier(), &changes, io);
                self.forget(io);
                self.next_sign_of_life = io.now() + self.subscription.settings().tick * 2;
            }
            Fed::Directory(directory) => {
                peers.into_iter().for_each(|peer| io.send(peer, Watch::Directory(directory.clone()).into()));
            }
            // Nothing that they hold, or have asked for, can be vouched for across the gap.
            Fed::Gap => {
                self.reads.purposes().for_each(|passed| passed.watched_after = None);
                self.watchers.clear();
                peers.into_iter().for_each(|peer| self.subscribe(peer, io));
            }
        }
    }

    /// Tells the relay of the keys that neither an executor nor the hub's own cache needs any more.
    fn forget(&mut self, io: &mut dyn Io) {
        let mut tags = self.cache.take_dropped();
        tags.append(&mut self.watchers.unwatched);
        tags.retain(|&tag| !self.watchers.any(tag) && !self.cache.watches(tag));
        self.subscription.forget(tags, io);
    }

    fn read(&mut self, peer: Peer, id: u64, snapshot: Time, wants: &[Want], io: &mut dyn Io) {
        if self.reads.len() >= MAX_READS {
            return refuse(peer, id, wants.len(), Unable::Behind, io);
        }
        if snapshot > self.cache.frontier() {
            self.subscription.note_lag(io.now());
        }
        let tags: Vec<Tag> = wants.iter().map(|want| want.key.tag()).collect();
        let (watched_after, mut room) = (self.watchers.watch(peer, &tags), Room::WHOLE);
        let known: Vec<_> = wants.iter().map(|want| room.share(want, snapshot, &self.cache)).collect();
        let unknown = wants.iter().zip(&known).filter(|(_, known)| known.is_none());
        let missed: Arc<[Want]> = unknown.map(|(want, _)| want.clone()).collect();
        self.wants_asked += wants.len() as u64;
        self.wants_shared += (wants.len() - missed.len()) as u64;

        let passed = Passed { peer, id, watched_after, known };
        if missed.is_empty() {
            return passed.answer(Vec::new(), None, io);
        }
        self.next_read += 1;
        let (subscription, cache) = (&self.subscription, &mut self.cache);
        self.reads.begin((self.next_read, passed), (snapshot, missed), subscription, cache, io);
    }
}

impl Passed {
    /// The relay sends the hub every change to the `fetched` keys after `relayed_after`.
    fn answer(self, mut fetched: Vec<Fill>, relayed_after: Option<Time>, io: &mut dyn Io) {
        // Rule 11: the hub can promise an executor no more changes than it is promised itself.
        let has_gap = |fill: &Fill| relayed_after.is_none_or(|after| fill.through < after);
        for fill in fetched.iter_mut().filter(|fill| causal::rules::holds(11) && has_gap(fill)) {
            fill.through = Time::ZERO;
        }
        let (Passed { peer, id, watched_after, known }, mut fetched) = (self, fetched.into_iter());
        let (wants, mut room) = (known.len(), Room::WHOLE);
        let fills = known.into_iter().filter_map(|known| known.or_else(|| fetched.next()));
        let results = fills.inspect(|fill| room.take(fill)).map(Ok).collect();
        if room.is_overfull() {
            return refuse(peer, id, wants, Unable::TooLarge, io);
        }
        io.send(peer, Watch::Filled { id, watched_after, results }.into());
    }
}

fn refuse(peer: Peer, id: u64, wants: usize, why: Unable, io: &mut dyn Io) {
    io.send(peer, Watch::Filled { id, watched_after: None, results: vec![Err(why); wants] }.into());
}

impl Machine for Hub {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Watch(Watch::Read { id, snapshot, wants }) => self.read(from, id, snapshot, &wants, io),
            Message::Watch(Watch::Forget(tags)) => self.watchers.forget(from, &tags),
            Message::Watch(Watch::Subscribe { .. }) => self.subscribe(from, io),
            Message::Watch(Watch::Probe) => io.send(from, Watch::Reached(self.cache.frontier()).into()),
            Message::Watch(Watch::Filled { id, watched_after, results }) => {
                let (subscription, cache) = (&mut self.subscription, &mut self.cache);
                match self.reads.filled((from, id, watched_after), results, subscription, cache, io.now()) {
                    Some(Answer { purpose, fills: Ok(fills), watched_after, .. }) => {
                        purpose.answer(fills, watched_after, io)
                    }
                    Some(Answer { purpose: Passed { peer, id, known, .. }, fills: Err(why), .. }) => {
                        refuse(peer, id, known.len(), why, io)
                    }
                    None => {}
                }
            }
            Message::Watch(message) => {
                if let Some(fed) = self.subscription.receive(from, message, &mut self.cache, io.now()) {
                    self.fed(fed, io);
                }
            }
            Message::Control(message) => {
                let changed = self.uplink.receive(from, message, io);
                if changed {
                    self.learn_map();
                }
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.watchers.remove(peer);
        self.subscription.lost(peer, io.now());
        self.reads.lost(peer, &mut self.cache, io.now());
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let now = io.now();
        let watched = || self.watchers.all_tags().collect();
        if let Some(left) = self.subscription.poll(true, &mut self.cache, watched, io) {
            self.reads.lost(left, &mut self.cache, now);
        }
        if now >= self.next_patrol {
            self.next_patrol = now + PATROL;
            let awaited = |_, _: &Passed| true;
            for (_, passed) in self.reads.patrol(awaited, &mut self.subscription, &mut self.cache, io) {
                refuse(passed.peer, passed.id, passed.known.len(), Unable::Behind, io);
            }
        }
        if now >= self.next_sign_of_life {
            self.fed(Fed::Changes(Vec::new()), io);
        }
        let heartbeat = self.uplink.poll(io, || {
            let gauges = [
                ("executors", self.watchers.peers().len() as f64),
                ("watched_keys", self.watchers.tags() as f64),
                ("cache_bytes", self.cache.bytes() as f64),
                ("keys_read_total", self.wants_asked as f64),
                ("keys_shared_total", self.wants_shared as f64),
            ];
            Report {
                gauges: gauges.map(|(name, reading)| (name.into(), reading)).into(),
                ..Report::default()
            }
        });
        let patrol = if self.reads.is_empty() { Moment::NEVER } else { self.next_patrol };
        heartbeat.min(patrol).min(self.next_sign_of_life).min(self.subscription.deadline())
    }
}
