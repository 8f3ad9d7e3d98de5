use std::sync::Arc;

use cache::{Cache, Limits};
use causal::{Time, rules};
use follow::{Identity, Uplink};
use lattice::Tag;
use wire::map::{Map, Role};
use wire::message::control::Report;
use wire::message::read::{Read, Unable, Want};
use wire::message::watch::{Directory, Watch};
use wire::{Io, Machine, Message, Moment, Peer};

use crate::reads::{Pending, Reader, Reads, Room, Site, Slot};
use crate::recent::changes;
use crate::source::Source;
use crate::watchers::Watchers;

const MAX_READS: usize = 1 << 16;
/// With fewer executors than this, a cache in the relay would only repeat theirs.
const WORTH_SHARING: usize = 3;

pub struct Relay {
    uplink: Uplink,
    source: Source,
    directory: Arc<Directory>,
    watchers: Watchers,
    reads: Reads,
    /// What one executor has missed, for the others.
    shared: Cache,
    /// When to tell executors that the relay is alive, if the frontier has not moved by then.
    next_sign_of_life: Moment,
    wants_asked: u64,
    wants_shared: u64,
}

impl Relay {
    pub fn new(identity: Identity, seed: u64) -> Relay {
        Relay {
            uplink: Uplink::new(identity, Role::Relay),
            source: Source::resting(None),
            directory: Arc::default(),
            watchers: Watchers::new(seed),
            reads: Reads::default(),
            shared: Cache::new(seed),
            next_sign_of_life: Moment(0),
            wants_asked: 0,
            wants_shared: 0,
        }
    }

    fn learn_map(&mut self, io: &mut dyn Io) {
        let Some(map) = self.uplink.map() else { return };
        let (bytes, unread_changes) = (map.settings.relay_cache_bytes as usize, map.settings.push_limit);
        self.shared.limits = Limits { bytes, unread_changes, probation: true };
        let directory = directory(map);
        if directory != *self.directory {
            self.directory = Arc::new(directory);
            self.watchers
                .peers()
                .for_each(|peer| io.send(peer, Watch::Directory(self.directory.clone()).into()));
        }
    }

    fn subscribe(&mut self, peer: Peer, after: Option<Time>, tags: Vec<Tag>, io: &mut dyn Io) {
        if let Some(start) = self.source.wake(after.is_some(), self.uplink.pulse().trim) {
            self.shared.reset(start);
        }
        let Some((frontier, recent)) = self.source.frontier.zip(self.source.recent.as_ref()) else {
            return io.send(peer, Watch::NotReady.into());
        };
        io.send(peer, Watch::Directory(self.directory.clone()).into());
        let Some((after, gap)) = after.and_then(|after| Some((after, recent.after(after)?))) else {
            self.watchers.add(peer, frontier);
            return io.send(peer, Watch::Subscribed { after: frontier, replayed: false }.into());
        };
        let frontier = recent.frontier();
        self.watchers.add(peer, frontier.max(after));
        self.watchers.watch(peer, &tags);
        // Rule 11: the executor's entries become valid past `after` only with the gap replayed.
        let changes =
            changes(gap, &self.watchers, |tag| rules::holds(11) && self.watchers.watches(peer, tag));
        io.send(peer, Watch::Subscribed { after, replayed: true }.into());
        io.send(peer, Watch::Changes { frontier, changes }.into());
    }

    fn read(&mut self, peer: Peer, id: u64, snapshot: Time, wants: Arc<[Want]>, io: &mut dyn Io) {
        let Some(map) = self.uplink.map().filter(|_| self.reads.len() < MAX_READS) else {
            let results = vec![Err(Unable::Behind); wants.len()];
            return io.send(peer, Watch::Filled { id, watched_after: None, results }.into());
        };
        let tags: Vec<Tag> = wants.iter().map(|want| want.key.tag()).collect();
        let watched_after = self.watchers.watch(peer, &tags);
        let sharing = self.watchers.peers().len() >= WORTH_SHARING;
        let (mut slots, mut room) = (Vec::with_capacity(wants.len()), Room::WHOLE);
        for want in wants.iter() {
            let known = room.share(want, snapshot, &self.shared);
            self.wants_asked += 1;
            self.wants_shared += u64::from(known.is_some());
            if sharing {
                self.shared.expect(&want.key);
            }
            slots.push(Slot::new(known));
        }
        let reader =
            Reader { peer, id, watched_after, shared_after: sharing.then(|| self.shared.frontier()) };
        self.reads.begin(
            (reader, snapshot),
            wants,
            (slots, room),
            Site { map, node: self.uplink.node() },
            io,
        );
    }

    fn answer(&mut self, Pending { reader, wants, slots, .. }: Pending, io: &mut dyn Io) {
        if let Some(after) = reader.shared_after {
            for (want, slot) in wants.iter().zip(&slots) {
                let fresh = slot.result.as_ref().ok().filter(|_| slot.asked != 0);
                self.shared.fill(&want.key, fresh.map(|fill| (fill.clone(), after.max(self.source.start()))));
            }
        }
        let results = slots.into_iter().map(|slot| slot.result).collect();
        io.send(
            reader.peer,
            Watch::Filled { id: reader.id, watched_after: reader.watched_after, results }.into(),
        );
    }

    /// Passes on what the ledgers have closed. Returns when executors must next hear something.
    fn follow(&mut self, io: &mut dyn Io) -> Moment {
        let now = io.now();
        if self.source.follower.trimmed() {
            self.start_over(io);
        } else if self.source.rest_unless(self.watchers.peers().len() > 0, now) {
            self.shared.reset(Time::ZERO);
        }
        let advance = self.source.follower.advance();
        self.source.frontier = self.source.frontier.max(advance.as_ref().map(|advance| advance.frontier));
        let Some(recent) = &mut self.source.recent else { return Moment::NEVER };
        match advance {
            Some(advance) => {
                let wanted = |tag| self.watchers.any(tag) || self.shared.watches(tag);
                let changes = changes(advance.records.iter(), &self.watchers, wanted);
                self.watchers.publish(advance.frontier, &changes, io);
                io.flush();
                self.shared.advance(advance.frontier, &changes);
                self.shared.take_dropped();
                recent.push(advance);
            }
            None if now >= self.next_sign_of_life => self.watchers.publish(recent.frontier(), &[], io),
            None => return self.next_sign_of_life,
        }
        self.next_sign_of_life = now + self.directory.settings.tick * 2;
        self.next_sign_of_life
    }

    /// After a gap in the records nothing that was watched can be vouched for.
    fn start_over(&mut self, io: &mut dyn Io) {
        for peer in self.watchers.peers().collect::<Vec<_>>() {
            io.close(peer);
            self.watchers.remove(peer);
        }
        self.shared.reset(Time::ZERO);
        self.source = Source::resting(None);
    }
}

impl Machine for Relay {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Watch(Watch::Read { id, snapshot, wants }) => self.read(from, id, snapshot, wants, io),
            Message::Watch(Watch::Forget(tags)) => self.watchers.forget(from, &tags),
            Message::Watch(Watch::Subscribe { after, tags }) => self.subscribe(from, after, tags, io),
            Message::Watch(Watch::Probe) => {
                io.send(from, Watch::Reached(self.source.frontier.unwrap_or_default()).into())
            }
            Message::Read(Read::Got { id, results }) => {
                if let Some(map) = self.uplink.map() {
                    self.reads.got(id, results, Site { map, node: self.uplink.node() }, io);
                }
            }
            Message::Publish(message) => self.source.follower.receive(message, io),
            Message::Control(message) => {
                let changed = self.uplink.receive(from, message, io);
                if changed {
                    self.learn_map(io);
                }
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.watchers.remove(peer);
        self.source.follower.lost(peer, io);
        if let Some(map) = self.uplink.map() {
            self.reads.lost(peer, Site { map, node: self.uplink.node() }, io);
        }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let mut next = Moment::NEVER;
        if let Some(map) = self.uplink.map().cloned() {
            next = self.reads.poll(Site { map: &map, node: self.uplink.node() }, io);
            for pending in std::mem::take(&mut self.reads.finished) {
                self.answer(pending, io);
            }
            next = next.min(self.follow(io)).min(self.source.follower.poll(&map, io));
        }
        next.min(self.uplink.poll(io, || {
            let gauges = [
                ("executors", self.watchers.peers().len() as f64),
                ("watched_keys", self.watchers.tags() as f64),
                ("cache_bytes", self.shared.bytes() as f64),
                ("keys_read_total", self.wants_asked as f64),
                ("keys_shared_total", self.wants_shared as f64),
                ("frontier_ms", self.source.frontier.unwrap_or_default().as_millis() as f64),
                ("slowest_ledger", self.source.follower.slowest().unwrap_or(0).into()),
            ];
            Report {
                gauges: gauges.map(|(name, reading)| (name.into(), reading)).into(),
                ..Report::default()
            }
        }))
    }
}

fn directory(map: &Map) -> Directory {
    let members = |epoch: &wire::map::Epoch| {
        epoch.members.iter().filter_map(|member| map.address(member.node, Role::Ledger)).collect()
    };
    Directory {
        settings: map.settings.clone(),
        ledgers: map.ledgers.iter().map(members).collect(),
        relays: map.with_role(Role::Relay).map(|(_, address)| address).collect(),
    }
}
