//! One of six stores under Murmurline: every user posts once, and then come writes and cold pages in its proportions.

use std::time::Duration;

use hence_lattice::{Count, Family, Kind, Op, Order, Selector, Text, Value, Write};
use hence_simnet::Random;

use crate::rig::Rig;
use crate::{family, text, user, want, write};

/// The store holds half of all keys, and so half of a post's readers.
const READERS_HERE: usize = 38;
/// The cluster has so many users for each request in a second, of whom this store has half.
const USERS_A_RATE: usize = 17;
const STORES: f64 = 6.0;
const SECONDS: usize = 240;
const POSTS_A_PAGE: usize = 10;
/// The inboxes of one user in so many are checked.
const CHECKED: usize = 10;

/// Ids sort by time, but calls that overlap save them in either order.
fn post(index: usize) -> Text {
    let scrambled = (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!("{:09x}{:012x}", index + scrambled as usize % 20, scrambled >> 16).into()
}

fn entry(index: usize) -> String {
    format!("\"{}\"", post(index))
}

struct App {
    users: usize,
    posts: Family,
    inbox: Family,
    outbox: Family,
    last_posted: Family,
    reactions: Family,
    subscribers: Family,
    made: usize,
    delivered: Vec<Vec<usize>>,
}

impl App {
    fn publish(&mut self, random: &mut Random) -> Vec<Write> {
        let index = self.made;
        self.made += 1;
        let append = || Op::AppendRanked { entry: entry(index).as_str().into(), keep: 200 };
        let readers = Vec::from_iter((0..READERS_HERE).map(|_| random.below(self.users)));
        for reader in readers.iter().filter(|reader| reader.is_multiple_of(CHECKED)) {
            self.delivered[reader / CHECKED].push(index);
        }
        let mut writes = vec![write(self.inbox, append(), readers.into_iter().map(user))];
        if index.is_multiple_of(2) {
            writes.push(write(self.posts, Op::Assign(Some(text(index, 170))), [post(index)]));
        } else {
            let author = user(random.below(self.users));
            writes.push(write(self.outbox, append(), [author.clone()]));
            writes.push(write(self.last_posted, Op::Raise(index as f64), [author]));
        }
        writes
    }

    /// One of the later half of the posts that this store has.
    fn shown(&self, random: &mut Random) -> usize {
        (self.made - 1 - random.below(self.made / 2)) & !1
    }

    /// What one request in the whole cluster writes here.
    fn request(&mut self, random: &mut Random) -> Vec<Write> {
        match random.below(800) {
            0..14 => self.publish(random),
            14..47 => vec![write(self.reactions, Op::Add(Count(1)), [post(self.shown(random))])],
            47..54 => {
                let among = self.users / if random.one_in(2) { 100 } else { 5 };
                let (follower, author) = (user(random.below(self.users)), user(random.below(among)));
                vec![write(self.subscribers, Op::Insert(follower), [author])]
            }
            _ => Vec::new(),
        }
    }

    fn read_user(&mut self, rig: &mut Rig, random: &mut Random) {
        let reader = random.below(self.users / CHECKED);
        let (id, all) = (user(reader * CHECKED), Selector::Page { after: None, limit: 1000 });
        let sets = ["pulled", "unfollowed", "hidden", "blocking"].map(|name| family(name, Kind::Set));
        let inbox = want(self.inbox, id.clone(), Selector::Newest(25, Order::Ranked));
        let values =
            rig.get([inbox].into_iter().chain(sets.map(|set| want(set, id.clone(), all.clone()))).collect());
        let Value::Feed(feed) = &values[0] else { panic!("{values:?}") };
        let mut expected = Vec::from_iter(self.delivered[reader].iter().map(|&index| entry(index)));
        expected.sort();
        assert!(expected.iter().rev().take(25).eq(feed.held()));
    }

    fn read_posts(&mut self, rig: &mut Rig, random: &mut Random) {
        let shown = Vec::from_iter((0..POSTS_A_PAGE).map(|_| self.shown(random)));
        let families = [self.posts, self.reactions, family("replies", Kind::Counter)];
        let card = |&index: &usize| families.map(|family| want(family, post(index), Selector::Whole));
        let values = rig.get(shown.iter().flat_map(card).collect());
        for (card, index) in values.chunks(families.len()).zip(shown) {
            assert_eq!(card[0], Value::Register(Some(text(index, 170))));
        }
    }
}

pub fn run(rig: &mut Rig, random: &mut Random, users: usize) {
    const PAGES: usize = 10_000;
    let app = &mut App {
        users,
        posts: family("posts", Kind::Register),
        inbox: family("inbox", Kind::Feed),
        outbox: family("outbox", Kind::Feed),
        last_posted: family("lastPosted", Kind::Max),
        reactions: family("reactions", Kind::Counter),
        subscribers: family("subscribers", Kind::Set),
        made: 0,
        delivered: vec![Vec::new(); users.div_ceil(CHECKED)],
    };
    for (followers, authors) in [(20, users / 5), (300, users / 100)] {
        for _ in 0..followers {
            let follow = Op::Insert(user(random.below(users)));
            rig.tick([vec![write(app.subscribers, follow, (0..authors).map(user))]]);
        }
    }
    rig.settle();
    rig.measure("loading a post, on all stores", 2.0 * users as f64 / STORES, |rig| {
        (0..2 * users / 25).for_each(|_| rig.tick(Vec::from_iter((0..25).map(|_| app.publish(random)))));
        rig.settle();
    });
    let rate = users / USERS_A_RATE;
    rig.measure("a request, on all stores", (rate * SECONDS) as f64 / STORES, |rig| {
        for _ in 0..100 * SECONDS {
            rig.tick((0..rate / 100).map(|_| app.request(random)).filter(|it| !it.is_empty()));
        }
        rig.tick([]);
        rig.finish_compacting(Duration::from_millis(200));
    });
    for _ in 0..2 {
        rig.measure("a user's 5 keys", PAGES as f64, |rig| {
            (0..PAGES).for_each(|_| app.read_user(rig, random))
        });
        rig.measure("10 posts' 30 keys", PAGES as f64, |rig| {
            (0..PAGES).for_each(|_| app.read_posts(rig, random))
        });
    }
}
