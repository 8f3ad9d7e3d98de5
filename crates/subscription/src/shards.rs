//! One cache, fed by a relay for each shard of the keys.
//!
//! The relays tick apart, and a cache has one frontier. That is the lowest of theirs, and what the others
//! send above it is held back until it gets there.

use std::sync::Arc;
use std::time::Duration;

use hence_cache::Cache;
use hence_causal::{Time, rules};
use hence_lattice::{Kind, Tag};
use hence_wire::flow::SpareTime;
use hence_wire::message::read::{Fill, Query, Unable};
use hence_wire::message::watch::{Directory, Ranges, Watch};
use hence_wire::shards::Shard;
use hence_wire::{Io, Moment, Peer, Settings};
use smallvec::SmallVec;

use crate::errands::Errands;
use crate::stalls::Stalls;
use crate::subscription::{Fed, Held, Relays, Siblings, Subscription};

/// If one shard stalls until the others have this many changes waiting, the cache starts again empty. A large one, which
/// takes longer to fill again, waits for one change to so many keys.
const MAX_HELD_CHANGES: usize = 1 << 20;
const KEYS_A_HELD_CHANGE: usize = 4;
/// Relays hear of dropped keys when the frontier moves, which takes no packet of its own, or else after this long.
const FORGET_WITHIN: Duration = Duration::from_millis(50);
/// A turn looks at the relays only if something has happened to them or is due, or else after this long.
const LOOK_WITHIN: Duration = Duration::from_millis(5);
/// A listed key must be earned by this much rest, which is about three times what it takes to scan one. Until its list is in,
/// a cache must look up every tag that the fleet writes, so a slow list costs more in all.
const REST_A_LISTED_KEY: Duration = Duration::from_nanos(400);
/// A cache that never rests pauses this many times as long.
const BUSY_PAUSES: u32 = 10;

/// Names a read whose keys are to be watched.
#[derive(Default)]
pub struct Ticket {
    id: u64,
    /// The shards that have any of them.
    shards: SmallVec<[u8; 16]>,
}

/// Keeps a cache fed, whichever relays fail.
#[derive(Default)]
pub struct Subscriptions {
    /// By shard. There are none until it has been told of relays.
    feeds: Vec<Subscription>,
    last_watch: u64,
    errands: Errands,
    /// At most how many keys the relays watch that the cache has dropped without telling them.
    stale_watches: usize,
    /// When relays were last told what the cache has dropped.
    forgot: Moment,
    /// It paces the lists. The owner tells it of each turn.
    pub spare_time: SpareTime,
    /// When the relays are next looked at, and when that must be even if there is no other reason for a turn.
    next_look: Moment,
    due: Moment,
    /// The shard that is listed first, if several have moved.
    first_listed: Option<usize>,
    directory: Option<Arc<Directory>>,
    ranges: Ranges,
}

impl Subscriptions {
    /// Takes the relays of each shard, and the settings that its waits follow.
    /// If the number of shards has changed, each new one subscribes from
    /// the cache's frontier, so the cache keeps its entries if the relays can replay from there.
    pub fn prefer(&mut self, shards: Vec<Relays>, settings: &Settings, cache: &mut Cache, io: &mut dyn Io) {
        self.next_look = Moment(0);
        if shards.len() != self.feeds.len() {
            // What the old shards held back is dropped, so only the cache's own frontier is sure.
            let highest = self.feeds.iter().filter_map(|feed| feed.frontier()).max();
            let sure = if rules::holds(45) { Some(cache.frontier()) } else { highest };
            self.divide(shards.len(), sure.filter(|_| self.is_fed()), cache, io);
        }
        self.errands.pace(shards.len(), settings.tick);
        self.feeds.iter_mut().zip(shards).for_each(|(feed, relays)| feed.prefer(relays, settings));
    }

    fn divide(&mut self, count: usize, frontier: Option<Time>, cache: &mut Cache, io: &mut dyn Io) {
        self.unsubscribe(cache, io);
        self.feeds = (0..count).map(|index| Subscription::new(Shard { index, count }, frontier)).collect();
    }

    fn unsubscribe(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        self.feeds.iter_mut().for_each(|feed| feed.stop(cache, io));
    }

    fn is_fed(&self) -> bool {
        self.lowest_frontier().is_some()
    }

    fn lowest_frontier(&self) -> Option<Time> {
        self.feeds.iter().map(|feed| feed.frontier()).min().flatten()
    }

    fn is_evicting(&self) -> bool {
        self.feeds.iter().any(|feed| feed.is_evicting())
    }

    /// Since when some shard has had no relay, if that is for longer than load explains.
    pub fn stuck_since(&self, now: Moment) -> Option<Moment> {
        self.feeds.iter().filter_map(|feed| feed.stuck_since(now)).min()
    }

    /// How many shards there are.
    pub fn shards(&self) -> usize {
        self.feeds.len()
    }

    /// How many of them have keys that no relay is watching yet.
    pub fn moving_shards(&self) -> usize {
        self.feeds.iter().filter(|feed| feed.is_moving()).count()
    }

    /// How often they have left a relay that was feeding them.
    pub fn moves(&self) -> u64 {
        self.feeds.iter().map(|feed| feed.moves).sum()
    }

    /// The shard whose relay this is.
    pub fn shard_fed_by(&self, relay: Peer) -> Option<Shard> {
        let index = self.feeds.iter().position(|feed| feed.feeds_from(relay))?;
        Some(Shard { index, count: self.feeds.len() })
    }

    /// `None` until the cache has a frontier.
    pub fn directory(&self) -> Option<&Arc<Directory>> {
        self.directory.as_ref().filter(|_| self.is_fed())
    }

    /// Someone needs a snapshot that others have had for a while, and this cache has not.
    pub fn note_lag(&mut self, snapshot: Time, now: Moment) {
        self.next_look = Moment(0);
        let lagging = self.feeds.iter_mut().filter(|feed| feed.frontier() < Some(snapshot));
        lagging.for_each(|feed| feed.note_lag(now));
        self.note_closed(snapshot);
    }

    /// Takes word that all ledgers have closed this time.
    pub fn note_closed(&mut self, time: Time) {
        self.feeds.iter_mut().for_each(|feed| feed.distance.note_closed(time));
    }

    /// Counts keys that were dropped all at once. When they outnumber those that are held, it subscribes again,
    /// which ends their watches.
    pub fn note_stale_watches(&mut self, keys: usize, cache: &Cache, io: &mut dyn Io) {
        self.stale_watches += keys;
        if self.stale_watches > cache.keys() {
            (self.stale_watches, self.next_look) = (0, Moment(0));
            self.feeds.iter_mut().for_each(|feed| feed.hang_up(io));
        }
    }

    /// The newest that any relay has sent.
    pub fn ranges(&self) -> &Ranges {
        &self.ranges
    }

    /// Has relays watch the keys of a read that is being fetched. [`Subscriptions::fetched`] must then be called.
    pub fn watch(&mut self, query: &Query, cache: &mut Cache) -> Ticket {
        self.last_watch += 1;
        self.errands.add_keys(query.wants.len());
        let wants = query.wants.iter().filter(|_| !self.feeds.is_empty());
        let shards = wants.map(|want| Shard::of(want.key.tag(), self.feeds.len()).index as u8);
        let mut places = SmallVec::<[(u8, u32); 32]>::from_iter(shards.zip(0..));
        places.sort_unstable();
        let mut ticket = Ticket { id: self.last_watch, shards: SmallVec::new() };
        for places in places.chunk_by(|a, b| a.0 == b.0) {
            let feed = &mut self.feeds[usize::from(places[0].0)];
            if feed.relay().is_some() {
                feed.watches.begin(ticket.id, query, places.iter().map(|it| it.1).collect(), cache);
                ticket.shards.push(places[0].0);
            }
        }
        ticket
    }

    /// Takes a result for each want of a read. They are cached now, or once their relays have answered.
    pub fn fetched(&mut self, ticket: &Ticket, results: &[Result<Fill, Unable>], cache: &mut Cache) {
        for &shard in &ticket.shards {
            if let Some(feed) = self.feeds.get_mut(usize::from(shard)) {
                feed.watches.fetched(ticket.id, results, cache);
            }
        }
    }

    /// Takes any message from a relay. Returns whether the directory has changed.
    pub fn receive(&mut self, from: Peer, message: Watch, cache: &mut Cache, io: &mut dyn Io) -> bool {
        self.next_look = Moment(0);
        if let Watch::Reached { frontier, is_busy } = message {
            self.feeds.iter_mut().for_each(|feed| feed.reached(from, frontier, is_busy, io.now()));
            return false;
        }
        let feed = self.feeds.iter_mut().find(|feed| feed.feeds_from(from));
        match feed.and_then(|feed| feed.receive(message, cache, io)) {
            Some(Fed::Directory(directory)) => {
                return self.directory.replace(directory.clone()) != Some(directory);
            }
            Some(Fed::Ranges(ranges)) if ranges.version > self.ranges.version => self.ranges = ranges,
            Some(Fed::Frontier) => self.advance(cache, io),
            _ => {}
        }
        false
    }

    /// Moves the cache's frontier as far as every shard has got, and tells relays what it has dropped.
    fn advance(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        let highest = || self.feeds.iter().filter_map(|feed| feed.frontier()).max();
        // A frontier vouches for every key.
        let reached =
            self.lowest_frontier().map(|lowest| if rules::holds(45) { Some(lowest) } else { highest() });
        // Rule 11: no entry may be carried over a gap.
        let reached = reached.flatten().filter(|_| !self.is_evicting());
        if let Some(reached) = reached.filter(|&reached| reached > cache.frontier()) {
            let frontier = self.whole_changes_through(reached).max(cache.frontier());
            let mut due = Vec::with_capacity(self.held().map(|held| held.changes.len()).sum());
            (self.feeds.iter().flat_map(|feed| &feed.held))
                .for_each(|held| due.extend(held.changes.iter().filter(|it| it.change.last <= frontier)));
            // Every relay has passed the frontier, so each has its part of these records.
            if self.feeds.len() > 1 {
                let collections = due
                    .iter()
                    .filter(|it| matches!(it.key.family.kind(), Kind::Feed | Kind::Set | Kind::Map));
                self.errands.add_stamps(collections.flat_map(|it| it.change.additions()));
            }
            cache.advance(frontier, due);
            Stalls::compare(self.feeds.iter_mut().map(|feed| &mut feed.silences));
            Stalls::compare(self.feeds.iter_mut().map(|feed| &mut feed.stands));
            if let Some(stamps) = self.errands.take(io.now()) {
                // All this reaches a relay in one packet.
                self.forget_dropped(cache, io);
                self.feeds.iter_mut().for_each(|feed| feed.end_tick(&stamps, io));
            }
            for held in self.feeds.iter_mut().map(|feed| &mut feed.held) {
                held.retain(|held| held.latest > frontier);
                held.iter_mut().for_each(|held| held.changes.retain(|it| it.change.last > frontier));
            }
        } else if self.held().map(|held| held.changes.len()).sum::<usize>()
            > MAX_HELD_CHANGES.max(cache.keys() / KEYS_A_HELD_CHANGE)
        {
            tracing::warn!("a shard has stalled for too long, so the cache starts again empty");
            self.reset(cache, io);
        } else if io.now().since(self.forgot) >= FORGET_WITHIN && self.errands.are_pressing(io.now()) {
            self.forget_dropped(cache, io);
        }
    }

    fn forget_dropped(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        self.forgot = io.now();
        let mut dropped: Vec<Vec<Tag>> = vec![Vec::new(); self.feeds.len()];
        for tag in cache.take_dropped() {
            dropped[Shard::of(tag, self.feeds.len()).index].push(tag);
        }
        self.feeds.iter_mut().zip(dropped).for_each(|(feed, tags)| feed.forget(tags, io));
    }

    fn held(&self) -> impl Iterator<Item = &Held> {
        self.feeds.iter().flat_map(|feed| &feed.held)
    }

    /// The latest time, up to `time`, that falls within no joined change. Relays join only within a tick and
    /// nearly always stop on one, so this is nearly always `time` itself.
    fn whole_changes_through(&self, mut time: Time) -> Time {
        // A joined change cannot be cut, so no frontier may have a part of one below it.
        let astride = |time| {
            let later = self.held().filter(|held| held.latest > time).flat_map(|held| held.changes.iter());
            later.map(|it| it.change).find(|it| it.first <= time && time < it.last)
        };
        while let Some(cut) = astride(time).filter(|_| rules::holds(47)) {
            let Some(before) = cut.first.0.checked_sub(1) else { return Time::ZERO };
            time = Time(before);
        }
        time
    }

    fn reset(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        self.unsubscribe(cache, io);
        cache.reset(Time::ZERO);
    }

    /// Takes the end of any connection.
    pub fn lost(&mut self, peer: Peer, now: Moment) {
        self.next_look = Moment(0);
        self.feeds.iter_mut().for_each(|feed| feed.lost(peer, now));
    }

    /// Subscribes, and leaves relays that fail. It stays subscribed only while `busy`.
    pub fn poll(&mut self, busy: bool, cache: &mut Cache, io: &mut dyn Io) {
        let now = io.now();
        if busy && now < self.next_look && !(self.errands.are_pressing(now) && self.may_ask_for_watches(now))
        {
            return;
        }
        self.look(busy, cache, io);
        self.due = self.next_turn(now);
        self.next_look = if busy { self.due.min(now + LOOK_WITHIN) } else { Moment(0) };
    }

    fn may_ask_for_watches(&self, now: Moment) -> bool {
        self.feeds.iter().any(|feed| feed.may_ask_for_watches(now))
    }

    fn look(&mut self, busy: bool, cache: &mut Cache, io: &mut dyn Io) {
        if !busy && self.feeds.iter().any(|feed| !feed.is_stopped()) {
            self.reset(cache, io);
        }
        if self.feeds.iter().any(|feed| feed.unfed_since().is_some()) {
            // There may be no ticks, and the next relay must not be sent all of these in one message.
            self.forget_dropped(cache, io);
        }
        let now = io.now();
        if self.feeds.iter().filter(|feed| feed.is_quiet(now)).count() > (self.feeds.len() / 2).max(1) {
            self.feeds.iter_mut().for_each(|feed| feed.note_common_silence(now));
        }
        for index in (0..self.feeds.len()).filter(|_| busy) {
            if self.feeds[index].evict(cache) {
                self.advance(cache, io);
            }
            let (before, rest) = self.feeds.split_at_mut(index);
            let (feed, after) = rest.split_at_mut(1);
            feed[0].poll(Siblings([before, after]), cache, io);
            if self.errands.are_pressing(now) {
                feed[0].ask_for_watches(io);
            }
        }
        self.list(cache, io);
    }

    /// Lists some more keys to one new relay, if that is due.
    fn list(&mut self, cache: &Cache, io: &mut dyn Io) {
        let (rest, now) = (if self.feeds.len() > 1 { REST_A_LISTED_KEY } else { Duration::ZERO }, io.now());
        if now < self.spare_time.due(now) || !self.feeds.iter().any(Subscription::may_list) {
            return;
        }
        // A zone's caches all move at once, and must not all begin with the same shard's relays.
        let count = self.feeds.len();
        let first = *self
            .first_listed
            .get_or_insert_with(|| if count > 1 { io.random() as usize % count } else { 0 });
        if let Some(index) = (first..first + count).map(|it| it % count).find(|&it| self.feeds[it].may_list())
        {
            self.spare_time.step(rest * self.feeds[index].list(cache, io) as u32, BUSY_PAUSES, now);
        }
    }

    /// When it must next be polled, as of the last poll.
    pub fn deadline(&self) -> Moment {
        self.due
    }

    fn next_turn(&self, now: Moment) -> Moment {
        if self.is_evicting() {
            return Moment(0);
        }
        let list = if self.feeds.iter().any(Subscription::may_list) {
            self.spare_time.due(now)
        } else {
            Moment::NEVER
        };
        self.feeds.iter().map(Subscription::next_turn).fold(list, Moment::min)
    }
}
