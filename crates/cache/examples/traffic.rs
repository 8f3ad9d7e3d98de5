//! One cache under a social app's traffic, with no network and no functions: what it misses, and what
//! a hit, a fill and a change cost.
//!
//!     cargo run --release -p hence-cache --example traffic -- [MEGABYTES] [USERS] [SECONDS]
//!
//! Every user calls once in 17 s on average, and a third of them call through this cache. It takes
//! everybody's writes. The second half of the run is measured.

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use hence_cache::{Cache, Limits, Reader, Region};
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Count, Family, Feed, Key, Kind, Op, Origin, Selector, Text, Value};
use hence_wire::message::read::Fill;

const CACHES: usize = 3;
const WINDOW: usize = 25;
const PAGE: usize = 20;
const MAX_FOLLOWERS: usize = 10_000;
const TICKS_A_SECOND: usize = 100;

#[derive(Default)]
struct Tally {
    count: usize,
    time: Duration,
}

impl Tally {
    fn add(&mut self, count: usize, began: Instant) {
        self.count += count;
        self.time += began.elapsed();
    }

    fn nanoseconds_each(&self) -> u128 {
        self.time.as_nanos() / self.count.max(1) as u128
    }
}

#[derive(Default)]
struct Costs {
    reads: Tally,
    fills: Tally,
    changes: Tally,
    pages: usize,
    waiting_pages: usize,
}

struct Traffic {
    rng: Rng,
    cache: Cache,
    reader: Reader,
    /// Cluster time, which moves on with each write.
    now: u64,
    changes: Vec<Arc<Change>>,
    followers: Vec<Vec<u32>>,
    inboxes: Vec<VecDeque<u32>>,
    posts: u32,
    costs: Costs,
}

const POSTS: Family = Family(0x1111_1111_1111_1110 | Kind::Register as u64);
const REACTIONS: Family = Family(0x2222_2222_2222_2220 | Kind::Counter as u64);
const REPLY_COUNTS: Family = Family(0x3333_3333_3333_3330 | Kind::Counter as u64);
const REPLIES: Family = Family(0x4444_4444_4444_4440 | Kind::Feed as u64);
const INBOXES: Family = Family(0x5555_5555_5555_5550 | Kind::Feed as u64);
const HIDDEN: Family = Family(0x6666_6666_6666_6660 | Kind::Set as u64);
const BLOCKING: Family = Family(0x7777_7777_7777_7770 | Kind::Set as u64);
const PULLED: Family = Family(0x8888_8888_8888_8880 | Kind::Set as u64);

fn post_id(post: u32) -> Text {
    format!("{post:021}").into()
}

fn entry(post: u32) -> String {
    format!("\"{post:021}\"")
}

/// A rank below `count`, where the lowest are the likeliest.
fn zipf(rng: &mut Rng, count: usize, exponent: f64) -> usize {
    (rng.f64().powf(1.0 / (1.0 - exponent)) * count as f64) as usize
}

fn log_normal(rng: &mut Rng, median: f64, sigma: f64) -> usize {
    let normal = (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
    (median * (sigma * normal).exp()) as usize
}

impl Traffic {
    fn new(bytes: usize, users: usize) -> Traffic {
        let (mut rng, mut followers) = (Rng::with_seed(1), vec![Vec::new(); users]);
        for user in 0..users as u32 {
            for _ in 0..log_normal(&mut rng, 60.0, 1.0) {
                // Who is followed has nothing to do with who is active.
                let followers = &mut followers[zipf(&mut rng, users, 0.8) * 7919 % users];
                followers.extend((followers.len() < MAX_FOLLOWERS).then_some(user));
            }
        }
        let (mut cache, region) =
            (Cache::default(), Arc::new(Region::create(1, 2).expect("there is memory")));
        cache.limits = Limits { bytes, unread_changes: 32 };
        cache.add_region(0, region.clone());
        for family in [POSTS, REACTIONS, REPLY_COUNTS, REPLIES, INBOXES, HIDDEN, BLOCKING, PULLED] {
            cache.add_family(0, family);
        }
        let (reader, inboxes) = (Reader::new(region), vec![VecDeque::new(); users]);
        let (changes, costs) = Default::default();
        let mut traffic =
            Traffic { rng, cache, reader, now: 1, changes, followers, inboxes, posts: 0, costs };
        (0..users).for_each(|author| traffic.post(author));
        traffic.tick();
        traffic
    }

    fn write(&mut self, key: Key, op: &Op) {
        self.now += 1;
        if self.cache.watches(key.tag()) {
            let origin = Origin { stamp: Stamp::new(Time(self.now), 0), view: View::default() };
            self.changes.push(Arc::new(Change::new(key, op, &origin)));
        }
    }

    fn post(&mut self, author: usize) {
        self.posts += 1;
        let op = Op::Append { entry: entry(self.posts).as_str().into(), keep: 200 };
        for index in 0..self.followers[author].len() {
            let user = self.followers[author][index] as usize;
            self.inboxes[user].push_front(self.posts);
            self.inboxes[user].truncate(WINDOW);
            if user.is_multiple_of(CACHES) {
                self.write(Key { family: INBOXES, id: format!("u{user}").into() }, &op);
            }
        }
    }

    fn tick(&mut self) {
        let began = Instant::now();
        self.cache.advance(Time(self.now), &self.changes);
        self.cache.take_dropped();
        self.costs.changes.add(self.changes.len(), began);
        self.changes.clear();
    }

    fn value(&mut self, family: Family, user: usize) -> Value {
        match family {
            POSTS => {
                Value::Register(Some("x".repeat(45 + log_normal(&mut self.rng, 120.0, 0.6)).as_str().into()))
            }
            REACTIONS => Value::Counter(Count(3_000_000_000)),
            INBOXES => {
                let newest: Vec<_> = self.inboxes[user].iter().map(|&post| entry(post)).collect();
                Value::Feed(Box::new(Feed::new(newest.len() as u64, WINDOW as u32, &newest)))
            }
            _ => Value::empty(family.kind()),
        }
    }

    /// Reads as an executor does. What is missed is filled, and then read again.
    fn read(&mut self, family: Family, ids: &[Text], user: usize) {
        let selector = match family.kind() {
            Kind::Feed => Selector::Newest(WINDOW as u32),
            Kind::Set => Selector::Page { after: None, limit: u32::MAX },
            _ => Selector::Whole,
        };
        let (began, snapshot, mut missed) = (Instant::now(), self.cache.frontier(), Vec::new());
        let tags: Vec<_> = ids.iter().map(|id| hence_lattice::Tag::of(family, id)).collect();
        self.reader.prefetch(&tags);
        for (&tag, id) in tags.iter().zip(ids) {
            match self.reader.find((tag, family, id), snapshot, &selector) {
                Some(hit) => _ = std::hint::black_box(self.reader.part(hit, &selector)),
                None => missed.push(Key { family, id: id.clone() }),
            }
        }
        self.costs.reads.add(ids.len(), began);
        for key in missed {
            let fill = Fill { value: self.value(family, user), since: snapshot, through: snapshot };
            let began = Instant::now();
            self.cache.expect(&key);
            self.cache.fill(&key, Some((fill, snapshot)));
            self.costs.fills.add(1, began);
            self.reader.find((key.tag(), family, &key.id), snapshot, &selector);
        }
    }

    fn request(&mut self) {
        let user = zipf(&mut self.rng, self.inboxes.len(), 0.5);
        let (draw, mut page) =
            (self.rng.f64(), Vec::from_iter(self.inboxes[user].iter().take(PAGE).copied()));
        let Some(&target) = self.rng.choice(&page) else { return };
        let (feed, feed_id) = match draw {
            ..0.0175 => return self.post(user),
            ..0.1 => return self.write(Key { family: REACTIONS, id: post_id(target) }, &Op::Add(Count(1))),
            _ if !user.is_multiple_of(CACHES) => return,
            ..0.28 => {
                page = vec![target];
                (REPLIES, post_id(target))
            }
            _ => (INBOXES, format!("u{user}").into()),
        };
        let fills = self.costs.fills.count;
        self.read(feed, &[feed_id], user);
        [HIDDEN, BLOCKING, PULLED]
            .into_iter()
            .for_each(|set| self.read(set, &[format!("u{user}").into()], user));
        let ids: Vec<_> = page.iter().map(|&post| post_id(post)).collect();
        [POSTS, REACTIONS, REPLY_COUNTS].into_iter().for_each(|family| self.read(family, &ids, user));
        // Two posts in five quote a slightly older one.
        let parents =
            page.iter().filter(|&post| post % 5 < 2).map(|post| post_id(post.saturating_sub(post % 9973)));
        self.read(POSTS, &Vec::from_iter(parents), user);
        self.costs.pages += 1;
        self.costs.waiting_pages += usize::from(self.costs.fills.count > fills);
    }
}

fn main() {
    let argument =
        |place, usual| std::env::args().nth(place).map_or(usual, |it| it.parse().expect("a number"));
    let (megabytes, users, seconds) = (argument(1, 256), argument(2, 200_000), argument(3, 240));
    let mut traffic = Traffic::new(megabytes << 20, users);
    for tick in 0..seconds * TICKS_A_SECOND {
        if tick == seconds * TICKS_A_SECOND / 2 {
            traffic.costs = Costs::default();
        }
        (0..users / 17 / TICKS_A_SECOND).for_each(|_| traffic.request());
        traffic.tick();
    }
    let Traffic { costs: Costs { reads, fills, changes, pages, waiting_pages }, cache, .. } = traffic;
    println!(
        "{} MB, {} bytes a key; {:.2}% of keys and {:.1}% of pages miss; ns a read {}, a fill {}, a change {}",
        cache.bytes() >> 20,
        cache.bytes() / cache.keys(),
        100.0 * fills.count as f64 / reads.count as f64,
        100.0 * waiting_pages as f64 / pages as f64,
        reads.nanoseconds_each(),
        fills.nanoseconds_each(),
        changes.nanoseconds_each(),
    );
}
