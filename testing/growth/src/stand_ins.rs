//! The ledgers, the stores, the real cache's executors, and the other caches of the timed relay.

use std::collections::BTreeMap;
use std::sync::Arc;

use hence_causal::{LedgerId, Stamp, Time, View};
use hence_lattice::{Origin, Place, Record, Span, Tag};
use hence_wire::flow::Timing;
use hence_wire::map::Role;
use hence_wire::message::miss::Miss;
use hence_wire::message::publish::{Publish, Shipment, Wanted};
use hence_wire::message::read::{Fill, Query, Read, Want};
use hence_wire::message::watch::Watch;
use hence_wire::shards::Shard;
use hence_wire::{Address, Message};

use crate::Options;
use crate::layout::{Layout, address, node_at};
use crate::traffic::{MISSING, POSTS_A_COLD_PAGE, POSTS_A_MISS, RETURNING, Traffic, WRITING, chance_held};

/// As many as a real cache lists at a time.
const LISTED_TAGS: usize = 8192;
/// How many of a fleet's caches hold a written key, on average. An inbox is in one or two, and a busy counter in all.
const HOLDERS: f64 = 4.0;

/// A cache that only says what a real one would.
#[derive(Default)]
struct OtherCache {
    /// `None` until it is fed.
    frontier: Option<Time>,
    unlisted: Vec<Tag>,
    /// The posts that have reached it, and that it has yet to ask for.
    stamps: Vec<Stamp>,
}

pub struct StandIns {
    pub layout: Layout,
    pub traffic: Traffic,
    /// From whom, and to whom.
    pub outbox: Vec<(Address, Address, Message)>,
    pub requests_a_second: f64,
    fleets_requests_a_second: f64,
    cold_pages_a_second: f64,
    closed: Time,
    streams: BTreeMap<(LedgerId, Address), (u64, Wanted)>,
    /// By number. The first is the real cache's place, and is never fed.
    caches: Vec<OtherCache>,
    first_shard: Span,
    last_read: u64,
}

impl StandIns {
    pub fn new(layout: Layout, options: &Options) -> StandIns {
        let (mut traffic, (fed, moving)) = (Traffic::new(options), layout.fed_and_moving());
        let first_shard = Shard { index: 0, count: layout.relays.len() }.span();
        let is_timed = |id: &str| first_shard.contains(Place::of(id));
        let mut caches = Vec::from_iter((0..=fed + moving).map(|cache| {
            let feeds = traffic.feeds(cache).into_iter().filter(|want| is_timed(&want.key.id));
            OtherCache { unlisted: feeds.map(|want| want.key.tag()).collect(), ..OtherCache::default() }
        }));
        for (id, readers) in traffic.shown_posts().filter(|(id, _)| is_timed(id)) {
            let chance = chance_held(readers);
            let tags = traffic.card(id).map(|want| want.key.tag());
            caches.iter_mut().filter(|_| traffic.rng.f64() < chance).for_each(|it| it.unlisted.extend(tags));
        }
        StandIns {
            layout,
            traffic,
            outbox: Vec::new(),
            requests_a_second: options.rate.into(),
            fleets_requests_a_second: f64::from(options.rate) * f64::from(options.caches),
            cold_pages_a_second: options.cold_pages.into(),
            closed: Time::ZERO,
            streams: BTreeMap::new(),
            caches,
            first_shard,
            last_read: 0,
        }
    }

    fn tell_relay(&mut self, cache: usize, message: Watch) {
        let from = address(self.layout.cache + cache as u32, Role::Cache);
        self.outbox.push((from, self.layout.timed_relay(), message.into()));
    }

    pub fn tell_cache(&mut self, message: Miss) {
        let [executor, cache] = [Role::Agent, Role::Cache].map(|role| address(self.layout.cache, role));
        self.outbox.push((executor, cache, message.into()));
    }

    /// Has these caches come to the timed relay with all their keys.
    pub fn subscribe(&mut self, caches: impl Iterator<Item = usize>) {
        let (span, after) = (self.first_shard, Some(self.closed));
        caches.for_each(|cache| self.tell_relay(cache, Watch::Subscribe { span, after, keys: 0 }));
    }

    /// Whether a cache that has subscribed has more keys to list.
    pub fn is_listing(&self) -> bool {
        self.caches.iter().any(|cache| cache.frontier.is_some() && !cache.unlisted.is_empty())
    }

    /// A snapshot that the cache has reached.
    fn snapshot(&self) -> Time {
        self.closed - self.layout.closing
    }

    pub fn read(&mut self, wants: Vec<Want>) {
        self.last_read += 1;
        let query = Query::new(self.snapshot(), wants);
        self.tell_cache(Miss::Read { id: self.last_read, query, copies: false });
    }

    /// Makes the real cache's misses of so many seconds.
    pub fn miss(&mut self, seconds: f64) {
        let usual = (self.requests_a_second * MISSING, POSTS_A_MISS);
        for (rate, posts) in [usual, (self.cold_pages_a_second, POSTS_A_COLD_PAGE)] {
            for _ in 0..(seconds * rate + self.traffic.rng.f64()) as usize {
                let ids = Vec::from_iter((0..posts).map(|_| self.traffic.unknown_post()));
                self.read(ids.into_iter().flat_map(|id| self.traffic.card(id)).collect());
            }
        }
        for _ in 0..(seconds * self.requests_a_second * RETURNING + self.traffic.rng.f64()) as usize {
            let outboxes = self.traffic.lacking_outboxes();
            if !outboxes.is_empty() {
                self.read(outboxes);
            }
        }
    }

    /// Has the ledgers close a time, with the fleet's writes since the last if `is_writing`.
    pub fn tick(&mut self, through: Time, is_writing: bool) {
        let (tick, ledgers) = (self.layout.closing, self.layout.map.ledgers.len());
        let count =
            if is_writing { tick.as_secs_f64() * self.fleets_requests_a_second * WRITING } else { 0.0 };
        let mut logs = vec![Vec::new(); ledgers];
        for number in 0..count as usize {
            let time = through - tick + tick.mul_f64((number + 1) as f64 / count);
            let stamp = Stamp::new(time, (number % ledgers) as LedgerId);
            let writes = self.traffic.write(|cache, id| {
                let other = self.caches.get_mut(cache).filter(|it| it.frontier.is_some());
                other
                    .filter(|it| it.stamps.last() != Some(&stamp))
                    .into_iter()
                    .for_each(|it| it.stamps.push(stamp));
                cache == 0 || self.first_shard.contains(Place::of(id))
            });
            let origin = Origin::new(stamp, View::at(self.snapshot()));
            logs[number % ledgers].push(Arc::new(Record { origin, writes }));
        }
        self.closed = through;
        for (ledger, log) in (0..).zip(logs) {
            let streams = Vec::from_iter(self.streams.iter_mut().filter(|((of, _), _)| *of == ledger));
            let shipments =
                Shipment::divide(log, streams.iter().map(|(_, (_, wanted))| wanted.clone()).collect());
            for ((&(_, relay), (stream, wanted)), records) in streams.into_iter().zip(shipments) {
                let after = std::mem::replace(&mut wanted.after, through);
                let message =
                    Publish::Records { ledger, stream: *stream, after, through, saved: Time::ZERO, records };
                self.outbox.push((address(ledger.into(), Role::Ledger), relay, message.into()));
            }
        }
    }

    /// The other caches speak to their relay when the real one speaks to its own, and of as many keys.
    pub fn imitate(&mut self, keys: usize, after: Time) {
        for cache in 0..self.caches.len() {
            let Some(frontier) = self.caches[cache].frontier else { continue };
            let mut wants = Vec::new();
            while wants.len() < keys {
                let id =
                    Some(self.traffic.unknown_post()).filter(|id| self.first_shard.contains(Place::of(id)));
                wants.extend(id.into_iter().flat_map(|id| self.traffic.card(id)));
            }
            if keys > 0 {
                self.tell_relay(cache, Watch::Add { id: 0, after, wants });
            }
            let stamps = Vec::from_iter(self.caches[cache].stamps.extract_if(.., |it| it.time() <= frontier));
            if self.first_shard != Span::ALL && !stamps.is_empty() {
                self.tell_relay(cache, Watch::Interested(stamps));
            }
        }
    }

    pub fn receive(&mut self, from: Address, to: Address, message: &Message) {
        let cache = node_at(to).wrapping_sub(self.layout.cache) as usize;
        match message {
            Message::Publish(Publish::Follow { ledger, stream, after, spans, .. }) => {
                let wanted = Wanted { after: after.unwrap_or(self.closed), spans: spans[..].into() };
                self.streams.insert((*ledger, from), (*stream, wanted));
            }
            Message::Read(Read::Get { id, query, .. }) => {
                let (since, through) = (Time(1), self.closed);
                let fill =
                    |want: &Want| Fill { value: self.traffic.value(want.key.family.kind()), since, through };
                let results = query.wants.iter().map(fill).map(Ok).collect();
                self.outbox.push((
                    to,
                    from,
                    Read::Got { id: *id, results, timing: Timing::default(), reached: Default::default() }
                        .into(),
                ));
            }
            Message::Watch(Watch::Changes { frontier, .. }) => self.caches[cache].frontier = Some(*frontier),
            Message::Watch(Watch::Written { tags, .. }) => {
                let share = HOLDERS / self.layout.map.with_role(Role::Cache).count() as f64;
                let held = (0..tags.len() as u32).filter(|_| self.traffic.rng.f64() < share).collect();
                self.tell_relay(cache, Watch::Held(held))
            }
            Message::Watch(Watch::Subscribed { .. } | Watch::Listed) => {
                let unlisted = &mut self.caches[cache].unlisted;
                let tags = unlisted.split_off(unlisted.len().saturating_sub(LISTED_TAGS));
                let is_last = unlisted.is_empty();
                self.tell_relay(cache, Watch::List { tags, is_last });
            }
            _ => {}
        }
    }
}
