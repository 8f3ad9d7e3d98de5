//! The read sets of the live queries that wait at this machine's gateway, and which of them a write wakes.
//!
//! Each shard's relay reports the writes to these keys, on the connection that feeds the cache. That is all that waits
//! share with the cache: their keys need not be in it, and their apps need have no executors.
//!
//! Invariant: a wait stays asleep only while, for each of its keys, the relay in use has reported or will report every
//! write above its snapshot. In any doubt it is woken: a relay that was asked too late, another relay, an import.
//!
//! A wait that runs again mostly reads the same keys. It then keeps them, and costs only as much as those that were written.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_lattice::{Tag, Text};
use hence_wire::map::Map;
use hence_wire::message::wake::{Wait, Wake, gateway_secret};
use hence_wire::shards::Shard;
use hence_wire::{Io, Moment, Peer, SecretTable, Table};
use smallvec::SmallVec;

/// A wait's keys outlast it by this long, since its client's next wait mostly has the same.
const LINGER: Duration = Duration::from_secs(2);
/// So many keys take a few milliseconds to add at a relay, and less to let go of.
const PIECE: usize = 2048;
/// So many keys may outlast their waits. Beyond that the oldest go at once.
const MAX_LINGERING: usize = 1 << 20;
/// A relay that leaves a request unanswered for longer may not hear this machine.
const MAX_UNANSWERED: Duration = Duration::from_secs(1);

/// Names one wait for as long as it has the same keys, and is never used again.
type Serial = u64;

struct Sleeper {
    gateway: Peer,
    id: u64,
    app: Text,
    snapshot: Time,
    tags: Vec<Tag>,
    /// Whether it has been woken, and if so whether for a certain write.
    woken: Option<bool>,
    /// The keys that no longer list it, so that it costs their further writes nothing once it has been woken.
    dropped_by: Vec<Tag>,
    /// The latest write that its keys have told it of, and the time until which they may have had others.
    written: Time,
    unknown_until: Time,
}

#[derive(Default)]
struct AwaitedKey {
    watch: Watch,
    /// Its latest write that a relay has reported.
    written: Time,
    /// How many waits have it, or had it lately.
    holders: u32,
    /// Some of these may have ended.
    sleepers: SmallVec<[Serial; 2]>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Watch {
    #[default]
    Unsent,
    /// By the request with this id.
    Asked(u64),
    /// Every write after this time is reported.
    After(Time),
}

/// The conversation with one shard's relay.
#[derive(Default)]
struct Link {
    relay: Option<Peer>,
    to_add: Vec<Tag>,
    to_remove: Vec<Tag>,
    /// Only one is out at a time.
    request: Option<Request>,
}

struct Request {
    id: u64,
    sent: Moment,
    tags: Vec<Tag>,
}

#[derive(Default)]
pub struct Waits {
    /// Each gateway's waits, by its ids for them.
    gateways: Table<Peer, Table<u64, Serial>>,
    sleepers: Table<Serial, Sleeper>,
    keys: SecretTable<Tag, AwaitedKey>,
    /// The keys of waits that have ended, and when to let go of them.
    lingering: VecDeque<(Moment, Vec<Tag>)>,
    lingering_keys: usize,
    /// How many keys have been taken in this turn. It may let go of as many besides a [`PIECE`], and so keeps up.
    taken: usize,
    /// By shard.
    links: Vec<Link>,
    /// The time of each app's latest import.
    imports: Table<Text, Time>,
    last_serial: Serial,
}

impl Sleeper {
    fn wake(&mut self, time: Time, is_certain: bool, io: &mut dyn Io) {
        let latest = if is_certain { &mut self.written } else { &mut self.unknown_until };
        *latest = time.max(*latest);
        if time > self.snapshot && Some(is_certain) > self.woken {
            self.woken = Some(is_certain);
            io.send(self.gateway, Wait::Woken { id: self.id, time, is_certain }.into());
        }
    }

    /// Wakes it for what was reported while its run was under way.
    fn catch_up(&mut self, io: &mut dyn Io) {
        if rules::holds(792) {
            self.wake(self.written, true, io);
            self.wake(self.unknown_until, false, io);
        }
    }
}

impl AwaitedKey {
    fn list(&mut self, serial: Serial, sleeper: &mut Sleeper) {
        self.sleepers.push(serial);
        sleeper.written = sleeper.written.max(self.written);
        if let Watch::After(time) = self.watch {
            sleeper.unknown_until = sleeper.unknown_until.max(time);
        }
    }

    fn wake(
        &mut self,
        tag: Tag,
        time: Time,
        is_certain: bool,
        all: &mut Table<Serial, Sleeper>,
        io: &mut dyn Io,
    ) {
        self.sleepers.retain(|serial| {
            let Some(sleeper) = all.get_mut(serial) else { return false };
            sleeper.wake(time, is_certain, io);
            let stays = sleeper.woken != Some(true);
            sleeper.dropped_by.extend((!stays).then_some(tag));
            stays
        });
    }
}

fn link_of(links: &mut [Link], tag: Tag) -> Option<&mut Link> {
    links.get_mut(Shard::of(tag, links.len()).index)
}

impl Waits {
    /// Whether it needs no relay.
    pub fn is_empty(&self) -> bool {
        self.sleepers.is_empty() && self.lingering.is_empty()
    }

    /// Takes a gateway's message. `None` if no gateway would send that.
    pub fn serve(
        &mut self,
        gateway: Peer,
        message: Wait,
        map: Option<&Map>,
        frontier: Time,
        io: &mut dyn Io,
    ) -> Option<()> {
        if let Wait::Open(secret) = message {
            let is_gateway = secret == gateway_secret(map?);
            return is_gateway.then(|| _ = self.gateways.entry(gateway).or_default());
        }
        let (serials, now) = (self.gateways.get_mut(&gateway)?, io.now());
        let ended = match message {
            Wait::Begin { id, snapshot, tags, .. }
                if let Some(&serial) =
                    serials.get(&id).filter(|serial| self.sleepers[serial].tags == tags) =>
            {
                self.renew(serial, snapshot, io);
                None
            }
            Wait::Begin { id, app, snapshot, tags } => {
                self.last_serial += 1;
                let replaced = serials.insert(id, self.last_serial);
                let sleeper = Sleeper {
                    gateway,
                    id,
                    snapshot,
                    tags: Vec::new(),
                    woken: None,
                    dropped_by: Vec::new(),
                    written: Time::ZERO,
                    unknown_until: self.imports.get(&app).copied().unwrap_or_default(),
                    app,
                };
                self.begin(self.last_serial, sleeper, tags, io);
                replaced
            }
            Wait::End(id) => serials.remove(&id),
            Wait::Probe => {
                let mut requests = self.links.iter().flat_map(|link| &link.request);
                if requests.all(|request| now.since(request.sent) < MAX_UNANSWERED) {
                    io.send(gateway, Wait::Fed(frontier).into());
                }
                None
            }
            Wait::Open(_) | Wait::Woken { .. } | Wait::Fed(_) => return None,
        };
        ended.into_iter().for_each(|serial| self.end(serial, now));
        Some(())
    }

    fn begin(&mut self, serial: Serial, mut sleeper: Sleeper, tags: Vec<Tag>, io: &mut dyn Io) {
        for &tag in &tags {
            let key = self.keys.entry(tag).or_insert_with(|| {
                link_of(&mut self.links, tag).into_iter().for_each(|link| link.to_add.push(tag));
                AwaitedKey::default()
            });
            key.holders += 1;
            key.list(serial, &mut sleeper);
        }
        self.taken += tags.len();
        sleeper.tags = tags;
        sleeper.catch_up(io);
        self.sleepers.insert(serial, sleeper);
    }

    /// Puts a wait back to sleep on the keys that it has.
    fn renew(&mut self, serial: Serial, snapshot: Time, io: &mut dyn Io) {
        let sleeper = self.sleepers.get_mut(&serial).expect("its gateway has it");
        for tag in std::mem::take(&mut sleeper.dropped_by) {
            self.keys.get_mut(&tag).expect("a key outlasts its holders").list(serial, sleeper);
        }
        (sleeper.snapshot, sleeper.woken) = (snapshot, None);
        sleeper.catch_up(io);
    }

    fn end(&mut self, serial: Serial, now: Moment) {
        if let Some(Sleeper { tags, .. }) = self.sleepers.remove(&serial) {
            self.lingering_keys += tags.len();
            self.lingering.push_back((now + LINGER, tags));
        }
    }

    /// Takes the end of any connection.
    pub fn lost(&mut self, peer: Peer, now: Moment) {
        let serials = self.gateways.remove(&peer).unwrap_or_default();
        serials.into_values().for_each(|serial| self.end(serial, now));
    }

    /// A shard has a new subscription, whose relay knows none of its keys.
    pub fn subscribed(&mut self, relay: Peer, shard: Shard) {
        if self.links.len() != shard.count {
            self.links = std::iter::repeat_with(Link::default).take(shard.count).collect();
        }
        let mut to_add = Vec::new();
        for (&tag, key) in self.keys.iter_mut().filter(|(tag, _)| shard.contains(**tag)) {
            if rules::holds(794) || !matches!(key.watch, Watch::After(_)) {
                key.watch = Watch::Unsent;
                to_add.push(tag);
            }
        }
        to_add.sort_unstable();
        self.links[shard.index] = Link { relay: Some(relay), to_add, ..Link::default() };
    }

    /// An import changes any of an app's keys at `time`, and no relay will say which.
    pub fn imported(&mut self, app: &Text, time: Time, io: &mut dyn Io) {
        let latest = self.imports.entry(app.clone()).or_default();
        if time > *latest && rules::holds(795) {
            *latest = time;
            let sleepers = self.sleepers.values_mut().filter(|sleeper| sleeper.app == *app);
            sleepers.for_each(|sleeper| sleeper.wake(time, false, io));
        }
    }

    /// Takes a relay's message.
    pub fn receive(&mut self, message: Wake, io: &mut dyn Io) {
        match message {
            Wake::Written(writes) => self.note_writes(writes, io),
            Wake::Added { id, after, writes } => {
                self.note_writes(writes, io);
                let request = self.links.iter_mut().find_map(|link| link.request.take_if(|it| it.id == id));
                for tag in request.into_iter().flat_map(|request| request.tags) {
                    if let Some(key) = self.keys.get_mut(&tag).filter(|key| key.watch == Watch::Asked(id)) {
                        key.watch = Watch::After(after);
                        if rules::holds(793) {
                            key.wake(tag, after, false, &mut self.sleepers, io);
                        }
                    }
                }
            }
            Wake::Add { .. } | Wake::Remove(_) => {}
        }
    }

    fn note_writes(&mut self, writes: Vec<(Tag, Time)>, io: &mut dyn Io) {
        for (tag, time) in writes {
            if let Some(key) = self.keys.get_mut(&tag) {
                key.written = key.written.max(time);
                key.wake(tag, time, true, &mut self.sleepers, io);
            }
        }
    }

    /// Lets go of old keys, and tells the relays that `still_feed` their shards what has changed. Returns when it is next due.
    pub fn poll(&mut self, still_feeds: impl Fn(Peer, Shard) -> bool, io: &mut dyn Io) -> Moment {
        if self.is_empty() {
            return Moment::NEVER;
        }
        let (now, mut allowed) = (io.now(), PIECE + std::mem::take(&mut self.taken));
        while allowed > 0
            && self.next_release() <= now
            && let Some((_, tags)) = self.lingering.pop_front()
        {
            allowed = allowed.saturating_sub(tags.len().max(1));
            self.lingering_keys -= tags.len();
            tags.into_iter().for_each(|tag| self.release(tag));
        }
        let count = self.links.len();
        for (index, link) in self.links.iter_mut().enumerate() {
            let has_news = !link.to_remove.is_empty() || !link.to_add.is_empty();
            let Some(relay) = link.relay.filter(|&it| has_news && still_feeds(it, Shard { index, count }))
            else {
                continue;
            };
            // A key that is in both lists has been let go of, and is wanted again.
            if !link.to_remove.is_empty() {
                io.send(relay, Wake::Remove(std::mem::take(&mut link.to_remove)).into());
            }
            while link.request.is_none() && !link.to_add.is_empty() {
                self.last_serial += 1;
                let id = self.last_serial;
                let mut tags = link.to_add.split_off(link.to_add.len().saturating_sub(PIECE));
                tags.retain(|tag| {
                    let key = self.keys.get_mut(tag).filter(|key| key.watch == Watch::Unsent);
                    key.map(|key| key.watch = Watch::Asked(id)).is_some()
                });
                if !tags.is_empty() {
                    io.send(relay, Wake::Add { id, tags: tags.clone() }.into());
                    link.request = Some(Request { id, sent: now, tags });
                }
            }
        }
        self.next_release().max(now)
    }

    fn next_release(&self) -> Moment {
        let oldest = self.lingering.front().map_or(Moment::NEVER, |&(until, _)| until);
        if self.lingering_keys > MAX_LINGERING { Moment(0) } else { oldest }
    }

    fn release(&mut self, tag: Tag) {
        let Entry::Occupied(mut entry) = self.keys.entry(tag) else {
            unreachable!("a key outlasts its holders")
        };
        let key = entry.get_mut();
        key.holders -= 1;
        if key.holders == 0 {
            if entry.remove().watch != Watch::Unsent {
                link_of(&mut self.links, tag).into_iter().for_each(|link| link.to_remove.push(tag));
            }
        } else if key.sleepers.len() > 2 * key.holders as usize {
            key.sleepers.retain(|serial| self.sleepers.contains_key(serial));
        }
    }
}

#[cfg(test)]
mod tests {
    use hence_simnet::Outbox;
    use hence_wire::Message;

    use super::*;

    const GATEWAY: Peer = Peer::Caller(1);

    /// The times of the wakes that have been sent, and whether each was certain.
    fn wakes(io: &Outbox) -> Vec<(Time, bool)> {
        Vec::from_iter(io.sent.iter().filter_map(|(_, message)| match *message {
            Message::Wait(Wait::Woken { time, is_certain, .. }) => Some((time, is_certain)),
            _ => None,
        }))
    }

    fn sleep(waits: &mut Waits, snapshot: u64, keys: std::ops::Range<u64>, io: &mut Outbox) {
        waits.gateways.entry(GATEWAY).or_default();
        let begin =
            Wait::Begin { id: 1, app: "app".into(), snapshot: Time(snapshot), tags: keys.map(Tag).collect() };
        waits.serve(GATEWAY, begin, None, Time::ZERO, io).unwrap();
    }

    fn write(waits: &mut Waits, key: u64, time: u64, io: &mut Outbox) {
        waits.receive(Wake::Written(vec![(Tag(key), Time(time))]), io);
    }

    fn listings(waits: &Waits) -> usize {
        waits.keys.values().map(|key| key.sleepers.len()).sum()
    }

    #[test]
    fn a_wait_that_reads_the_same_keys_again_holds_no_more_than_before() {
        let (waits, io) = (&mut Waits::default(), &mut Outbox::default());
        for time in 1..=100 {
            sleep(waits, time - 1, 0..500, io);
            assert_eq!((listings(waits), waits.lingering.len()), (500, 0));
            write(waits, time % 7, time, io);
        }
        assert_eq!(wakes(io), Vec::from_iter((1..=100).map(|time| (Time(time), true))));
    }

    #[test]
    fn a_wait_that_keeps_its_keys_is_woken_for_whatever_its_new_snapshot_lacks() {
        let (waits, io) = (&mut Waits::default(), &mut Outbox::default());
        sleep(waits, 10, 0..3, io);
        [(1, 5), (0, 11), (0, 13)].into_iter().for_each(|(key, time)| write(waits, key, time, io));
        for snapshot in [12, 13] {
            sleep(waits, snapshot, 0..3, io);
        }
        waits.imported(&"app".into(), Time(20), io);
        for snapshot in [19, 20, 4] {
            sleep(waits, snapshot, 0..3, io);
        }
        let expected = [(11, true), (13, true), (20, false), (20, false), (13, true)];
        assert_eq!(wakes(io), expected.map(|(time, is_certain)| (Time(time), is_certain)));
    }

    #[test]
    fn keys_are_let_go_of_as_fast_as_new_read_sets_come() {
        let (waits, io) = (&mut Waits::default(), &mut Outbox::default());
        for turn in 0..300 {
            (0..10).for_each(|rerun| sleep(waits, turn, rerun..1000 + rerun, io));
            waits.poll(|_, _| true, io);
        }
        assert!(waits.lingering.iter().map(|(_, tags)| tags.len()).sum::<usize>() <= MAX_LINGERING);
        assert!(listings(waits) < 5 * MAX_LINGERING / 2, "{}", listings(waits));
    }
}
