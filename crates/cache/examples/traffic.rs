//! One cache of a fleet under a social app's traffic, with no network and no functions: what it misses and takes for
//! each of its requests, and what a hit, a fill and a change cost.
//!
//!     cargo run --release -p hence-cache --example traffic -- [CACHES] [USERS] [PUSH_LIMIT] [MEGABYTES] [SECONDS]
//!
//! Each cache has `USERS` users, who call once in 27 s on average. One page in twenty is of a user who never comes
//! back. The other caches' users only post and react. The last third of the run is measured.

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use hence_cache::{Cache, Interest, Limits, Reader, Region, Regrouper};
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Count, Family, Feed, Key, Kind, Op, Origin, Record, Selector, Tag, Text, Value, Write};
use hence_wire::message::read::Fill;
use hence_wire::message::watch::Changes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WINDOW: usize = 25;
const PAGE: usize = 20;
/// The posts of an account with more followers are pulled, and change no inbox.
const MAX_FOLLOWERS: f64 = 10_000.0;
const SECONDS_A_CALL: usize = 27;
/// How long a post stays on its followers' pages.
const TURNOVER_SECONDS: f64 = 310.0;
const POSTING: f64 = 0.0175;
const WRITING: f64 = 0.1;
const COLD: f64 = 0.05;
const TICKS_A_SECOND: usize = 100;
const TICK: Duration = Duration::from_millis(10);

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
    encoded: Tally,
    changes: Tally,
    misses: usize,
    pages: usize,
    waiting_pages: usize,
}

struct Traffic {
    rng: Rng,
    cache: Cache,
    reader: Reader,
    /// Cluster time, which moves on with each write.
    now: u64,
    changes: Regrouper<()>,
    watched: Watched,
    /// Of the whole fleet.
    accounts: usize,
    /// This cache's users, by the rank of an account that they follow.
    followers: HashMap<usize, Vec<u32>>,
    inboxes: Vec<VecDeque<u32>>,
    /// For each post, how many pages in the fleet it and the earlier ones have reached.
    reach: Vec<f64>,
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

/// What a relay would watch. To ask the cache would bring its rows into the processor's.
#[derive(Default)]
struct Watched(HashSet<Tag>);

impl Interest for Watched {
    type Audience = ();

    fn prefetch(&self, _: Family, _: &[Tag]) {}

    fn audience(&mut self, _: &Write, tag: Tag) -> Option<()> {
        self.0.contains(&tag).then_some(())
    }
}

impl Traffic {
    fn new(limits: Limits, users: usize, accounts: usize) -> Traffic {
        let (mut rng, mut followers) = (Rng::with_seed(1), HashMap::<_, Vec<_>>::new());
        for user in 0..users as u32 {
            for _ in 0..log_normal(&mut rng, 60.0, 1.0) {
                let followers = followers.entry(zipf(&mut rng, accounts, 0.8)).or_default();
                followers.extend((followers.last() != Some(&user)).then_some(user));
            }
        }
        let (mut cache, region) =
            (Cache::default(), Arc::new(Region::create(1, 2).expect("there is memory")));
        cache.limits = limits;
        cache.add_region(0, region.clone());
        for family in [POSTS, REACTIONS, REPLY_COUNTS, REPLIES, INBOXES, HIDDEN, BLOCKING, PULLED] {
            cache.add_family(0, family);
        }
        let (reader, inboxes) = (Reader::new(region), vec![VecDeque::new(); users]);
        let ((watched, costs), changes) = (Default::default(), Regrouper::new(TICK, 0));
        Traffic {
            rng,
            cache,
            reader,
            now: 0,
            changes,
            watched,
            accounts,
            followers,
            inboxes,
            reach: vec![0.0],
            costs,
        }
    }

    fn write(&mut self, family: Family, op: Op, ids: impl IntoIterator<Item = Text>) {
        self.now += 1;
        let origin = Origin::new(Stamp::new(Time(self.now), 0), View::default());
        let writes = vec![Write { family, op, ids: ids.into_iter().collect() }];
        self.changes.add(&Record { origin, writes }, &mut self.watched);
    }

    /// Who is followed has nothing to do with who posts.
    fn post(&mut self) {
        let (post, rank) = (self.reach.len() as u32, self.rng.usize(..self.accounts));
        let follows_below =
            |rank: usize| 100.0 * self.accounts as f64 * (rank as f64 / self.accounts as f64).powf(0.2);
        let audience = (follows_below(rank + 1) - follows_below(rank)).min(self.accounts as f64);
        self.reach.push(self.reach[post as usize - 1] + audience);
        let mut readers = Vec::new();
        for &user in self.followers.get(&rank).into_iter().flatten() {
            self.inboxes[user as usize].push_front(post);
            self.inboxes[user as usize].truncate(WINDOW);
            readers.push(Text::from(format!("u{user}")));
        }
        if readers.iter().any(|id| self.watched.0.contains(&Tag::of(INBOXES, id))) {
            [POSTS, REACTIONS, REPLY_COUNTS]
                .into_iter()
                .for_each(|family| self.fill(&Key { family, id: post_id(post) }));
        }
        readers.truncate(if audience > MAX_FOLLOWERS { 1 } else { usize::MAX });
        self.write(INBOXES, Op::Append { entry: entry(post).as_str().into(), keep: 200 }, readers);
    }

    fn react(&mut self, post: u32) {
        self.write(REACTIONS, Op::Add(Count(1_000_000_000)), [post_id(post)]);
    }

    /// A user of another cache posts, or reacts to a post that is on some page.
    fn write_elsewhere(&mut self) {
        if self.rng.f64() < POSTING / WRITING {
            return self.post();
        }
        let post = self.shown_post();
        self.react(post);
    }

    /// A post that is on some page of the fleet.
    fn shown_post(&mut self) -> u32 {
        let on_pages = (self.accounts / SECONDS_A_CALL) as f64 * POSTING * TURNOVER_SECONDS;
        let [old, new] = [on_pages as usize, 1].map(|age| self.reach[self.reach.len().saturating_sub(age)]);
        let page = old + self.rng.f64() * (new - old);
        self.reach.partition_point(|&reach| reach < page) as u32
    }

    fn tick(&mut self) {
        self.now = (self.now + 1).next_multiple_of(TICK.as_micros() as u64);
        let changes = std::mem::replace(&mut self.changes, Regrouper::new(TICK, 0)).finish().0;
        let (began, count) = (Instant::now(), changes.len());
        let bytes = postcard::to_stdvec(&changes).expect("changes serialize");
        self.costs.encoded.add(count, began);

        let began = Instant::now();
        let changes: Changes = postcard::from_bytes(&bytes).expect("they were just encoded");
        self.cache.replay(&changes);
        self.cache.advance(Time(self.now), changes.iter());
        drop(changes);
        while self.cache.tidy() {}
        let dropped = self.cache.take_dropped();
        self.costs.changes.add(count, began);
        dropped.iter().for_each(|tag| _ = self.watched.0.remove(tag));
    }

    fn fill(&mut self, key: &Key) {
        let snapshot = self.cache.frontier();
        let fill = Fill { value: self.value(key.family), since: snapshot, through: snapshot };
        self.watched.0.insert(key.tag());
        let began = Instant::now();
        self.cache.expect(key);
        self.cache.fill(key, Some((fill, snapshot)));
        self.costs.fills.add(1, began);
    }

    fn value(&mut self, family: Family) -> Value {
        match family {
            POSTS => {
                Value::Register(Some("x".repeat(45 + log_normal(&mut self.rng, 120.0, 0.6)).as_str().into()))
            }
            REACTIONS => Value::Counter(Count(3_000_000_000)),
            INBOXES => {
                let newest: Vec<_> = (0..WINDOW as u32).map(entry).collect();
                Value::Feed(Box::new(Feed::new(
                    newest.len() as u64,
                    WINDOW as u32,
                    Default::default(),
                    &newest,
                )))
            }
            _ => Value::empty(family.kind()),
        }
    }

    /// Reads as an executor does. What is missed is filled, and then read again.
    fn read(&mut self, family: Family, ids: &[Text]) {
        let selector = match family.kind() {
            Kind::Feed => Selector::Newest(WINDOW as u32, hence_lattice::Order::Appended),
            Kind::Set => Selector::Page { after: None, limit: u32::MAX },
            _ => Selector::Whole,
        };
        let (began, snapshot, mut missed) = (Instant::now(), self.cache.frontier(), Vec::new());
        let tags: Vec<_> = ids.iter().map(|id| Tag::of(family, id)).collect();
        self.reader.prefetch(&tags);
        for (&tag, id) in tags.iter().zip(ids) {
            match self.reader.find((tag, family, id), snapshot, &selector) {
                Some(hit) => _ = std::hint::black_box(self.reader.part(hit, &selector)),
                None => missed.push(Key { family, id: id.clone() }),
            }
        }
        self.costs.reads.add(ids.len(), began);
        self.costs.misses += missed.len();
        for key in missed {
            self.fill(&key);
            self.reader.find((key.tag(), family, &key.id), snapshot, &selector);
        }
    }

    fn request(&mut self) {
        let user = zipf(&mut self.rng, self.inboxes.len(), 0.5);
        let (draw, mut page) =
            (self.rng.f64(), Vec::from_iter(self.inboxes[user].iter().take(PAGE).copied()));
        let is_cold = draw > 1.0 - COLD;
        let user = if is_cold { self.rng.usize(self.inboxes.len()..1 << 30) } else { user };
        if is_cold {
            page = (0..PAGE).map(|_| self.shown_post()).collect();
        }
        if draw < POSTING {
            return self.post();
        }
        let Some(&target) = self.rng.choice(&page) else { return };
        let (feed, feed_id) = match draw {
            ..WRITING => return self.react(target),
            ..0.28 => {
                page = vec![target];
                (REPLIES, post_id(target))
            }
            _ => (INBOXES, format!("u{user}").into()),
        };
        let misses = self.costs.misses;
        self.read(feed, &[feed_id]);
        [HIDDEN, BLOCKING, PULLED].into_iter().for_each(|set| self.read(set, &[format!("u{user}").into()]));
        let ids: Vec<_> = page.iter().map(|&post| post_id(post)).collect();
        [POSTS, REACTIONS, REPLY_COUNTS].into_iter().for_each(|family| self.read(family, &ids));
        self.costs.pages += usize::from(!is_cold);
        self.costs.waiting_pages += usize::from(!is_cold && self.costs.misses > misses);
    }
}

fn main() {
    let argument =
        |place, usual| std::env::args().nth(place).map_or(usual, |it| it.parse().expect("a number"));
    let (caches, users, ticks) = (argument(1, 4), argument(2, 108_000), argument(5, 600) * TICKS_A_SECOND);
    let limits = Limits { bytes: argument(4, 4096) << 20, unread_changes: argument(3, 32) as u8 };
    let (mut traffic, calls) =
        (Traffic::new(limits, users, users * caches), users / SECONDS_A_CALL / TICKS_A_SECOND);
    for tick in 0..ticks {
        if tick == ticks - ticks / 3 {
            traffic.costs = Costs::default();
        }
        traffic.tick();
        (0..calls).for_each(|_| traffic.request());
        (0..((calls * (caches - 1)) as f64 * WRITING) as usize).for_each(|_| traffic.write_elsewhere());
    }
    let Traffic {
        costs: Costs { reads, fills, encoded, changes, misses, pages, waiting_pages }, cache, ..
    } = traffic;
    let each = |count: usize| count as f64 / (calls * (ticks / 3)) as f64;
    println!(
        "{} MB; a request has {:.1} changes, {:.2} pushed rows and {:.2} misses; {:.1}% of warm pages miss",
        cache.bytes() >> 20,
        each(changes.count),
        each(fills.count - misses),
        each(misses),
        100.0 * waiting_pages as f64 / pages as f64,
    );
    let [read, fill, change, encoding] =
        [reads, fills, changes, encoded].map(|tally| tally.nanoseconds_each());
    println!("ns a read {read}, a fill {fill}, a change {change}, and its encoding {encoding}");
}
