//! What one store spends on each kind of work, without the network:
//!
//! ```text
//! cargo run --release -p hence-store --example costs -- social|hot|large [USERS] [MEMORY_MB]
//! ```

#![allow(clippy::disallowed_methods)]

mod rig;

use lattice::{Count, Family, Json, Key, Kind, Op, Selector, Text, Write};
use rig::Rig;
use wire::message::read::Want;
use world::Random;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let number =
        |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"));
    let folder = tempfile::tempdir().expect("a temporary folder");
    let rig = &mut Rig::new(folder.path(), number(3, 1024) << 20);
    let random = &mut Random::new(1);
    Rig::print_heading();
    match std::env::args().nth(1).as_deref() {
        Some("hot") => hot(rig, random),
        Some("large") => large(rig, random, number(3, 1024) << 20),
        _ => social(rig, random, number(2, 12_500)),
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
    format!("{:032x}", (index as u128).wrapping_mul(0x2545_f491_4f6c_dd1d_9e37_79b9_7f4a_7c15)).into()
}

fn text(random: &mut Random, bytes: usize) -> Json {
    let words: String = (0..bytes / 8).map(|_| format!("{:07x} ", random.bits() >> 36)).collect();
    format!("\"{words}\"").as_str().into()
}

/// One of six stores under a social app that fans out on write, at 16,000 requests a second.
fn social(rig: &mut Rig, random: &mut Random, users: usize) {
    let family = |name, kind| Family::new("social", name, kind);
    let (posts, feeds) = (family("posts", Kind::Register), family("feeds", Kind::Feed));
    let (reactions, replies) = (family("reactions", Kind::Counter), family("replies", Kind::Counter));
    let (following, followers) = (family("following", Kind::Set), family("followers", Kind::Set));
    let follow = |random: &mut Random, count| {
        let (who, targets) =
            (user(random.below(users)), Vec::from_iter((0..count).map(|_| user(random.below(users)))));
        let each = targets.iter().map(|target| write(following, Op::Insert(target.clone()), [who.clone()]));
        each.chain([write(followers, Op::Insert(who.clone()), targets.clone())]).collect::<Vec<_>>()
    };
    let mut made = 0;
    let mut publish = |random: &mut Random, readers| {
        made += 1;
        let entry = format!(r#"{{"id":"{}","author":"{}"}}"#, post(made), user(random.below(users)));
        let append = Op::Append { entry: entry.as_str().into(), keep: 800 };
        let readers = Vec::from_iter((0..readers).map(|_| user(random.below(users))));
        vec![write(posts, Op::Assign(Some(text(random, 200))), [post(made)]), write(feeds, append, readers)]
    };
    let react =
        |random: &mut Random| vec![write(reactions, Op::Add(Count(1)), [post(random.below(users * 20))])];

    rig.measure("load a follow (2 inserts)", users * 100, |rig| {
        (0..users / 20).for_each(|_| rig.tick((0..20).map(|_| follow(random, 100))));
        rig.settle();
    });
    rig.measure("load a post (3 appends)", users * 20, |rig| {
        (0..users / 20).for_each(|_| rig.tick((0..400).map(|_| publish(random, 3))));
        rig.settle();
    });
    // In a tick the cluster takes 160 requests, and this store has half of their writes.
    let mut evening = |rig: &mut Rig, random: &mut Random, tick: usize| {
        let mut requests = Vec::from_iter((0..7).map(|_| react(random)));
        requests.push(follow(random, 1));
        requests.extend((0..1 + usize::from(tick % 5 < 2)).map(|_| publish(random, 100)));
        rig.tick(requests);
    };
    rig.measure("a request's writes, on 6 stores", 24_000 * 160 / 6, |rig| {
        (0..24_000).for_each(|tick| evening(rig, random, tick));
        rig.finish_compacting();
    });
    rig.measure("the newest 40 of a feed", 50_000, |rig| {
        for _ in 0..50_000 {
            rig.get(vec![want(feeds, user(random.below(users)), Selector::Newest(40))]);
        }
    });
    let mut pages = |rig: &mut Rig, count| {
        for _ in 0..count {
            let ids = Vec::from_iter((0..20).map(|_| post(random.below(users * 20))));
            let all = |family| ids.iter().map(move |id| want(family, id.clone(), Selector::Whole));
            rig.get([posts, reactions, replies].into_iter().flat_map(all).collect());
        }
    };
    rig.measure("20 x (a post and 2 counters)", 50_000, |rig| pages(rig, 50_000));
    rig.evict();
    rig.measure("the same, from the disk", 200, |rig| pages(rig, 200));
    rig.measure("a set of 100 members", 50_000, |rig| {
        for _ in 0..50_000 {
            rig.get(vec![want(
                followers,
                user(random.below(users)),
                Selector::Page { after: None, limit: 1000 },
            )]);
        }
    });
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
        rig.measure(&format!("{members} members: add or remove"), 350_000, |rig| {
            (0..3500).for_each(|_| rig.tick((0..100).map(|_| churn(random))));
        });
        type Select = fn(Text) -> Selector;
        let selectors: [(&str, Select); 3] = [
            ("has", Selector::Element),
            ("size", |_| Selector::Size),
            ("a page of 50", |after| Selector::Page { after: Some(after), limit: 50 }),
        ];
        for (name, selector) in selectors {
            rig.measure(&format!("{members} members: {name}"), 20_000, |rig| {
                (0..20_000).for_each(|_| {
                    _ = rig.get(vec![want(set, id.clone(), selector(user(random.below(members))))])
                });
            });
        }
    }
    for adds in [0, 100] {
        (0..700)
            .for_each(|_| rig.tick((0..adds).map(|_| vec![write(counter, Op::Add(Count(1)), [user(0)])])));
        rig.measure(&format!("a counter with {} adds a second", adds * 100), 20_000, |rig| {
            (0..20_000).for_each(|_| _ = rig.get(vec![want(counter, user(0), Selector::Whole)]));
        });
    }
}

/// Ten times the store's memory, in large values.
fn large(rig: &mut Rig, random: &mut Random, memory: usize) {
    for bytes in [42_000, 1_000_000] {
        let family = Family::new("large", &bytes.to_string(), Kind::Register);
        let (count, value) = (5 * memory / bytes, text(random, bytes));
        let put = |index| vec![write(family, Op::Assign(Some((*value).into())), [post(index)])];
        rig.measure(&format!("put {bytes} bytes"), count, |rig| {
            (0..count).for_each(|index| rig.tick([put(index)]));
            rig.settle();
        });
        rig.measure(&format!("get {bytes} bytes"), 2000, |rig| {
            (0..2000)
                .for_each(|_| _ = rig.get(vec![want(family, post(random.below(count)), Selector::Whole)]));
        });
    }
}
