//! The read sets of the live queries that wait at this machine's gateway, and which of them a write wakes.
//!
//! Each shard's relay reports the writes to these keys, on the connection that feeds the cache. That is all that waits
//! share with the cache: their keys need not be in it, and their apps need have no executors.
//!
//! Invariant: a wait stays asleep only while, for each of its keys, the relay in use has reported or will report every
//! write above its snapshot. In any doubt it is woken: a relay that was asked too late, another relay, an import.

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
/// A relay that leaves a request unanswered for longer may not hear this machine.
const MAX_UNANSWERED: Duration = Duration::from_secs(1);

/// Names one [`Wait::Begin`], and is never used again.
type Serial = u64;

struct Sleeper {
    gateway: Peer,
    id: u64,
    app: Text,
    snapshot: Time,
    tags: Vec<Tag>,
    /// Whether it has been woken, and if so whether for a certain write.
    woken: Option<bool>,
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
    /// By shard.
    links: Vec<Link>,
    /// The time of each app's latest import.
    imports: Table<Text, Time>,
    last_serial: Serial,
}

impl Sleeper {
    fn wake(&mut self, time: Time, is_certain: bool, io: &mut dyn Io) {
        if time > self.snapshot && Some(is_certain) > self.woken {
            self.woken = Some(is_certain);
            io.send(self.gateway, Wait::Woken { id: self.id, time, is_certain }.into());
        }
    }
}

impl AwaitedKey {
    fn wake(&mut self, time: Time, is_certain: bool, all: &mut Table<Serial, Sleeper>, io: &mut dyn Io) {
        self.sleepers.retain(|serial| {
            let Some(sleeper) = all.get_mut(serial) else { return false };
            sleeper.wake(time, is_certain, io);
            sleeper.woken != Some(true)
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
            Wait::Begin { id, app, snapshot, tags } => {
                self.last_serial += 1;
                let replaced = serials.insert(id, self.last_serial);
                self.begin(self.last_serial, Sleeper { gateway, id, app, snapshot, tags, woken: None }, io);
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

    fn begin(&mut self, serial: Serial, mut sleeper: Sleeper, io: &mut dyn Io) {
        let mut written = Time::ZERO;
        let mut unknown_until = self.imports.get(&sleeper.app).copied().unwrap_or_default();
        for &tag in &sleeper.tags {
            let key = self.keys.entry(tag).or_insert_with(|| {
                link_of(&mut self.links, tag).into_iter().for_each(|link| link.to_add.push(tag));
                AwaitedKey::default()
            });
            key.holders += 1;
            key.sleepers.push(serial);
            written = written.max(key.written);
            if let Watch::After(time) = key.watch {
                unknown_until = unknown_until.max(time);
            }
        }
        // These were reported while its run was under way.
        if rules::holds(792) {
            sleeper.wake(written, true, io);
            sleeper.wake(unknown_until, false, io);
        }
        self.sleepers.insert(serial, sleeper);
    }

    fn end(&mut self, serial: Serial, now: Moment) {
        self.lingering.extend(self.sleepers.remove(&serial).map(|sleeper| (now + LINGER, sleeper.tags)));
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
                            key.wake(after, false, &mut self.sleepers, io);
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
                key.wake(time, true, &mut self.sleepers, io);
            }
        }
    }

    /// Lets go of old keys, and tells the relays that `still_feed` their shards what has changed. Returns when it is next due.
    pub fn poll(&mut self, still_feeds: impl Fn(Peer, Shard) -> bool, io: &mut dyn Io) -> Moment {
        if self.is_empty() {
            return Moment::NEVER;
        }
        let (now, mut released) = (io.now(), 0);
        while let Some((_, tags)) =
            self.lingering.pop_front_if(|(until, _)| *until <= now && released < PIECE)
        {
            released += tags.len();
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
        self.lingering.front().map_or(Moment::NEVER, |&(until, _)| until)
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
