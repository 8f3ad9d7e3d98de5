//! What one store spends on each kind of work, on the disk that holds the temporary folder and without
//! the network. Every value that is read is checked.
//!
//! ```text
//! cargo run --release -p hence-store --example costs -- posts [MINUTES] [MEMORY_MB]
//! cargo run --release -p hence-store --example costs -- mix [WRITES_A_SECOND] [MEMORY_MB] [SECONDS]
//! cargo run --release -p hence-store --example costs -- steady [USERS] [MEMORY_MB]
//! cargo run --release -p hence-store --example costs -- pages [MEGABYTES] [MEMORY_MB]
//! cargo run --release -p hence-store --example costs -- large [MEGABYTES] [MEMORY_MB]
//! cargo run --release -p hence-store --example costs -- hot
//! cargo run --release -p hence-store --example costs -- flood [POSTS] [MEMORY_MB]
//! cargo run --release -p hence-store --example costs -- behind [WINDOWS] [MEMORY_MB]
//! ```

#![allow(clippy::disallowed_methods)]

mod rig;
mod steady;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hence_lattice::{Count, Family, Json, Key, Kind, Op, Selector, Text, Value, Write};
use hence_simnet::Random;
use hence_wire::message::read::Want;
use rig::Rig;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    // SAFETY: it takes no pointers. A node too has huge pages only where it asks for them.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 2, 0, 0) };
    let number =
        |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"));
    let folder = tempfile::tempdir().expect("a temporary folder");
    let rig = &mut Rig::new(folder.path(), number(3, 1024) << 20);
    let random = &mut Random::new(1);
    Rig::print_heading();
    match std::env::args().nth(1).as_deref() {
        Some("mix") => mix(rig, random, number(2, 180_000), number(4, 200)),
        Some("steady") => steady::run(rig, random, number(2, 150_000)),
        Some("hot") => hot(rig, random),
        Some("flood") => flood(rig, random, number(2, 2_000_000)),
        Some("behind") => behind(rig, random, number(2, 6)),
        Some("large") => large(rig, random, number(2, 2000) * 1_000_000),
        Some("pages") => pages(rig, random, number(2, 4000) * 1_000_000),
        _ => posts(rig, random, number(2, 15)),
    }
}

fn write(family: Family, op: Op, ids: impl IntoIterator<Item = Text>) -> Write {
    Write { family, op, ids: ids.into_iter().collect() }
}

fn want(family: Family, id: Text, selector: Selector) -> Want {
    Want { key: Key { family, id }, selector }
}

fn user(index: usize) -> Text {
    format!("u{index}").into()
}

fn post(index: usize) -> Text {
    format!("{:021x}", (index as u128).wrapping_mul(0x2545_f491_4f6c_dd1d_9e37_79b9_7f4a_7c15) >> 44).into()
}

/// A value that only this post has.
fn text(index: usize, bytes: usize) -> Json {
    format!("\"{}\"", format!("{index:09} ").repeat(bytes / 10)).as_str().into()
}

fn family(name: &str, kind: Kind) -> Family {
    Family::new("social", name, kind)
}

fn append(index: usize) -> Op {
    Op::Append { entry: format!("\"{}\"", post(index)).as_str().into(), keep: 200 }
}

/// One of six stores, when 500,000 users with 100 followers each make 260 posts a second. It holds half
/// of all keys, so what a post costs the cluster is six times what it costs here.
fn posts(rig: &mut Rig, random: &mut Random, minutes: usize) {
    const USERS_HERE: usize = 250_000;
    let (posts, last_posted) = (family("posts", Kind::Register), family("lastPosted", Kind::Max));
    let (inbox, outbox) = (family("inbox", Kind::Feed), family("outbox", Kind::Feed));
    let (ticks, mut appended) = (minutes * 6000, vec![Vec::new(); USERS_HERE / 10]);
    let mut publish = |random: &mut Random, index: usize| {
        let readers = Vec::from_iter((0..50 + index % 2).map(|_| random.below(USERS_HERE)));
        for reader in readers.iter().filter(|&&reader| reader < USERS_HERE / 10) {
            appended[*reader].push(index);
        }
        let mut writes = vec![write(inbox, append(index), readers.into_iter().map(user))];
        if index.is_multiple_of(2) {
            writes.push(write(posts, Op::Assign(Some(text(index, 200))), [post(index)]));
        } else {
            let author = user(random.below(USERS_HERE));
            writes.push(write(outbox, append(index), [author.clone()]));
            writes.push(write(last_posted, Op::Raise(index as f64), [author]));
        }
        writes
    };
    let made = |tick: usize| tick * 26 / 10;
    rig.measure("a post, on all six stores", made(ticks) as f64 / 6.0, |rig| {
        (0..ticks)
            .for_each(|tick| rig.tick((made(tick)..made(tick + 1)).map(|index| publish(random, index))));
        rig.settle();
    });
    read_feeds(rig, inbox, &appended);
}

/// Reads the first users' feeds, given the posts that were appended to each.
fn read_feeds(rig: &mut Rig, inbox: Family, appended: &[Vec<usize>]) {
    rig.measure("the newest 25 of a feed", appended.len() as f64, |rig| {
        for (reader, entries) in appended.iter().enumerate() {
            let values = rig.get(vec![want(
                inbox,
                user(reader),
                Selector::Newest(25, hence_lattice::Order::Appended),
            )]);
            let [Value::Feed(feed)] = &values[..] else { panic!("{values:?}") };
            let newest = entries.iter().rev().take(25).map(|&index| format!("\"{}\"", post(index)));
            assert!(newest.eq(feed.held()) && feed.size() == entries.len().min(200) as u64);
        }
    });
}

/// One of 21 stores, when 14 million users make Murmurline's writes at this rate. It holds a seventh of all keys.
fn mix(rig: &mut Rig, random: &mut Random, rate: usize, seconds: usize) {
    const USERS_HERE: usize = 2_000_000;
    const SECONDS_A_ROW: usize = 600;
    const FOLLOWED_HERE: usize = 20_000;
    let (posts, last_posted) = (family("posts", Kind::Register), family("lastPosted", Kind::Max));
    let (inbox, outbox) = (family("inbox", Kind::Feed), family("outbox", Kind::Feed));
    let (reactions, subscribers) = (family("reactions", Kind::Counter), family("subscribers", Kind::Set));
    for _ in 0..40 {
        let follower = user(random.below(USERS_HERE));
        rig.tick([vec![write(subscribers, Op::Insert(follower), (0..FOLLOWED_HERE).map(user))]]);
    }
    rig.settle();

    let (mut made, mut appended) = (0, vec![Vec::new(); USERS_HERE / 100]);
    let mut request = |random: &mut Random, appended: &mut [Vec<usize>]| {
        let mut writes = Vec::new();
        match random.below(48) {
            0..7 => {
                made += 1;
                // Most authors have a few dozen subscribers, and a few have thousands.
                let count = if random.one_in(100) { random.below(800) } else { random.below(11) };
                let readers = Vec::from_iter((0..count).map(|_| random.below(USERS_HERE)));
                readers.iter().filter(|&&it| it < USERS_HERE / 100).for_each(|&it| appended[it].push(made));
                if random.one_in(7) {
                    writes.push(write(posts, Op::Assign(Some(text(made, 200))), [post(made)]));
                }
                if random.one_in(7) {
                    let author = user(random.below(USERS_HERE));
                    writes.push(write(outbox, append(made), [author.clone()]));
                    writes.push(write(last_posted, Op::Raise(made as f64), [author]));
                }
                writes.extend((count > 0).then(|| write(inbox, append(made), readers.into_iter().map(user))));
            }
            _ if !random.one_in(7) => {}
            7..40 => {
                let index = made - random.below(made.min(1_000_000) + 1);
                writes.push(write(reactions, Op::Add(Count(1)), [post(index / 7)]));
            }
            _ => {
                let [follower, author] = [USERS_HERE, FOLLOWED_HERE].map(|count| user(random.below(count)));
                writes.push(write(subscribers, Op::Insert(follower), [author]));
            }
        }
        writes
    };
    for start in (0..seconds).step_by(SECONDS_A_ROW) {
        let length = SECONDS_A_ROW.min(seconds - start);
        // A thousand microseconds for each millisecond is a full core.
        rig.measure(&format!("a millisecond, from minute {}", start / 60), 1000.0 * length as f64, |rig| {
            for _ in 0..100 * length {
                rig.tick((0..rate / 100).map(|_| request(random, &mut appended)).filter(|it| !it.is_empty()));
            }
            if start + length == seconds { rig.settle() } else { rig.tick([]) }
        });
        read_feeds(rig, inbox, &appended);
    }
}

/// How long a read can wait for the thread of a store that is catching up, by a ledger's window of posts at a time.
fn behind(rig: &mut Rig, random: &mut Random, windows: usize) {
    const POSTS_A_WINDOW: usize = 19_000;
    let (inbox, mut turns) = (family("inbox", Kind::Feed), Vec::new());
    let mut publish = |index| vec![write(inbox, append(index), (0..50).map(|_| user(random.below(250_000))))];
    (0..windows).for_each(|_| turns.extend(rig.catch_up((0..POSTS_A_WINDOW).map(&mut publish))));
    // The last folds end meanwhile.
    for _ in 0..1000 {
        std::thread::sleep(Duration::from_millis(10));
        turns.extend(rig.catch_up([]));
    }
    turns.sort_by(|one, other| other.cmp(one));
    println!("turns took {:.0?} in all, and the longest {:.0?}", turns.iter().sum::<Duration>(), &turns[..8]);
}

/// Loads posts of 2 KB, and reads timelines of them: a user's keys, then 20 posts and their counters.
fn pages(rig: &mut Rig, random: &mut Random, bytes: usize) {
    const POST_BYTES: usize = 2000;
    const POSTS_A_TICK: usize = 100;
    let (count, posts, inbox) =
        (bytes / POST_BYTES, family("posts", Kind::Register), family("inbox", Kind::Feed));
    let counters = ["reactions", "replies"].map(|name| family(name, Kind::Counter));
    let sets = ["pulled", "unfollowed", "hidden", "blocking"].map(|name| family(name, Kind::Set));
    let (users, mut reactions) = (count / 20, vec![0; count]);
    let mut publish = |random: &mut Random, index: usize| {
        // Most reactions are to recent posts, but some come long after.
        let age =
            if random.one_in(10) { random.below(index + 1) } else { random.below(index.min(50_000) + 1) };
        reactions[index - age] += 1;
        vec![
            write(posts, Op::Assign(Some(text(index, POST_BYTES))), [post(index)]),
            write(inbox, append(index), [user(random.below(users))]),
            write(counters[0], Op::Add(Count(1)), [post(index - age)]),
        ]
    };
    rig.measure("loading, for each KB of posts", bytes as f64 / 1e3, |rig| {
        for first in (0..count).step_by(POSTS_A_TICK) {
            rig.tick((first..count.min(first + POSTS_A_TICK)).map(|index| publish(random, index)));
        }
        rig.settle();
    });

    let mut pages = |rig: &mut Rig, total: usize, at_once: usize| {
        for _ in 0..total / at_once {
            let mut ask_user = |_| {
                let reader = user(random.below(users));
                let members =
                    sets.map(|set| want(set, reader.clone(), Selector::Page { after: None, limit: 1000 }));
                rig.ask(
                    members
                        .into_iter()
                        .chain([want(inbox, reader, Selector::Newest(25, hence_lattice::Order::Appended))])
                        .collect(),
                )
            };
            let asked = Vec::from_iter((0..at_once).map(&mut ask_user));
            let ask_posts = |read| {
                assert_eq!(rig.answer(read).len(), 5);
                let shown = Vec::from_iter((0..20).map(|_| random.below(count)));
                let all = |family| shown.iter().map(move |&index| want(family, post(index), Selector::Whole));
                (rig.ask([posts, counters[0], counters[1]].into_iter().flat_map(all).collect()), shown)
            };
            for (read, shown) in Vec::from_iter(asked.into_iter().map(ask_posts)) {
                let values = rig.answer(read);
                for (at, index) in shown.into_iter().enumerate() {
                    assert_eq!(values[at], Value::Register(Some(text(index, POST_BYTES))));
                    assert_eq!(values[20 + at], Value::Counter(Count(reactions[index])));
                }
            }
        }
    };
    pages(rig, 10_000, 1);
    // A quarter cached stands for a store that holds four times its machine's memory.
    for (cached, at_once) in [(100, 1), (25, 1), (25, 8), (0, 8)] {
        rig.evict(f64::from(cached) / 100.0);
        let began = Instant::now();
        rig.measure(&format!("a page, {cached}% cached, {at_once} at once"), 2000.0, |rig| {
            pages(rig, 2000, at_once)
        });
        println!("  and each took {:.0?}", began.elapsed() * at_once as u32 / 2000);
    }
}

/// Caches that are warming ask for one post and its counters in each read. The store uses half of the cores that it is given.
fn flood(rig: &mut Rig, random: &mut Random, count: usize) {
    const READS_A_TURN: usize = 64;
    const TURNS_AHEAD: usize = 3;
    let kinds = [("posts", Kind::Register), ("reactions", Kind::Counter), ("replies", Kind::Counter)];
    let families = kinds.map(|(name, kind)| family(name, kind));
    let put = |index| vec![write(families[0], Op::Assign(Some(text(index, 200))), [user(index)])];
    (0..count).step_by(1000).for_each(|first| rig.tick((first..count.min(first + 1000)).map(put)));
    rig.settle();
    for (cached, reads) in [(100, 320_000), (100, 320_000), (75, 32_000)] {
        let asked = Vec::from_iter((0..reads).map(|_| random.below(count)));
        let card = |&index: &usize| Vec::from(families.map(|it| want(it, user(index), Selector::Whole)));
        let mut cards = Vec::from_iter(asked.iter().map(card)).into_iter();
        let (mut unanswered, mut posts) = (VecDeque::new(), Vec::with_capacity(reads));
        rig.evict(f64::from(cached) / 100.0);
        let began = Instant::now();
        rig.measure(&format!("a key of a flood, {cached}% cached"), 3.0 * reads as f64, |rig| {
            while posts.len() < reads {
                if cards.len() > 0 && unanswered.len() <= TURNS_AHEAD * READS_A_TURN {
                    unanswered.extend(rig.ask_together(cards.by_ref().take(READS_A_TURN)));
                } else {
                    posts.extend(unanswered.pop_front().map(|read| rig.answer(read).swap_remove(0)));
                }
            }
        });
        println!("  and it read {:.0} keys a second", 3.0 * reads as f64 / began.elapsed().as_secs_f64());
        assert!(asked.iter().map(|&index| Value::Register(Some(text(index, 200)))).eq(posts));
    }
}

/// Keys that are small or huge, each taking 10,000 writes a second while it is read.
fn hot(rig: &mut Rig, random: &mut Random) {
    let (set, counter) = (Family::new("hot", "set", Kind::Set), Family::new("hot", "counter", Kind::Counter));
    for members in [1000, 1_000_000] {
        let id = user(members);
        let change = |op| vec![write(set, op, [id.clone()])];
        (0..members / 1000)
            .for_each(|tick| rig.tick((0..1000).map(|at| change(Op::Insert(user(tick * 1000 + at))))));
        rig.settle();
        let churn = |random: &mut Random| {
            let member = user(random.below(members));
            change(if random.one_in(4) { Op::Remove(member) } else { Op::Insert(member) })
        };
        rig.measure(&format!("{members} members: add or remove"), 350_000.0, |rig| {
            (0..3500).for_each(|_| rig.tick((0..100).map(|_| churn(random))));
        });
        type Select = fn(Text) -> Selector;
        let selectors: [(&str, Select); 3] = [
            ("has", Selector::Element),
            ("size", |_| Selector::Size),
            ("a page of 50", |after| Selector::Page { after: Some(after), limit: 50 }),
        ];
        for (name, selector) in selectors {
            rig.measure(&format!("{members} members: {name}"), 20_000.0, |rig| {
                (0..20_000).for_each(|_| {
                    _ = rig.get(vec![want(set, id.clone(), selector(user(random.below(members))))])
                });
            });
        }
    }
    for adds in [0, 100] {
        (0..700)
            .for_each(|_| rig.tick((0..adds).map(|_| vec![write(counter, Op::Add(Count(1)), [user(0)])])));
        rig.measure(&format!("a counter with {} adds a second", adds * 100), 20_000.0, |rig| {
            (0..20_000).for_each(|_| _ = rig.get(vec![want(counter, user(0), Selector::Whole)]));
        });
    }
}

/// Loads large values among small ones, and reads the small ones while others read the large.
fn large(rig: &mut Rig, random: &mut Random, total: usize) {
    const SMALL_VALUES: usize = 200_000;
    let small = family("small", Kind::Register);
    let put = |family, index, bytes| vec![write(family, Op::Assign(Some(text(index, bytes))), [post(index)])];
    (0..SMALL_VALUES)
        .step_by(1000)
        .for_each(|first| rig.tick((first..first + 1000).map(|at| put(small, at, 200))));
    for bytes in [42_000, 1_000_000] {
        let (large, count) = (family(&bytes.to_string(), Kind::Register), total / 2 / bytes);
        rig.measure(&format!("put {} KB", bytes / 1000), count as f64, |rig| {
            (0..count).for_each(|index| rig.tick([put(large, index, bytes)]));
            rig.settle();
        });
        rig.evict(0.0);
        rig.measure(&format!("get {} KB from the disk", bytes / 1000), 300.0, |rig| {
            for index in (0..300).map(|_| random.below(count)) {
                let values = rig.get(vec![want(large, post(index), Selector::Whole)]);
                assert!(values == [Value::Register(Some(text(index, bytes)))]);
            }
        });
        for beside in [0, 12] {
            let mut waits = Vec::from_iter((0..200).map(|_| {
                rig.evict(0.0);
                let mut ask =
                    |family, count| rig.ask(vec![want(family, post(random.below(count)), Selector::Whole)]);
                let others = Vec::from_iter((0..beside).map(|_| ask(large, count)));
                let (began, index) = (Instant::now(), random.below(SMALL_VALUES));
                let values = rig.get(vec![want(small, post(index), Selector::Whole)]);
                let wait = began.elapsed();
                assert!(values == [Value::Register(Some(text(index, 200)))]);
                others.into_iter().for_each(|read| _ = rig.answer(read));
                wait
            }));
            waits.sort();
            println!(
                "  a small read behind {beside} of those: median {:.0?}, p99 {:.0?}",
                waits[100], waits[198]
            );
        }
    }
}
