//! Murmurline's evening, as the records that it writes and the keys that caches hold.
//!
//! There is no graph of follows. A post's audience is drawn from the power law that `hence bench` uses, its readers
//! are spread evenly over the caches, and it is reacted to in proportion to its audience.

use std::collections::BTreeSet;

use fastrand::Rng;
use hence_lattice::{Count, Family, Feed, Key, Kind, Op, Order, Selector, Text, Value, Write};
use hence_wire::message::read::Want;

use crate::Options;

pub const APP: &str = "murmurline";
pub const FAMILIES: [(&str, Kind); 7] = [
    ("posts", Kind::Register),
    ("reactionCounts", Kind::Counter),
    ("replyCounts", Kind::Counter),
    ("inbox", Kind::Feed),
    ("outbox", Kind::Feed),
    ("lastPosted", Kind::Max),
    ("subscribers", Kind::Set),
];

/// Shares of all requests.
pub const WRITING: f64 = 0.12;
const POSTING: f64 = 0.01;
const REPLYING: f64 = 0.0075;
const REACTING: f64 = 0.0825;
/// Those that show a page, and the posts on one.
pub const PAGING: f64 = 0.7;
pub const POSTS_A_PAGE: usize = 20;
/// Each such read misses three posts, so a request misses about one key.
pub const MISSING: f64 = 0.12;
pub const POSTS_A_MISS: usize = 3;
pub const POSTS_A_COLD_PAGE: usize = 14;

/// The share of requests that are the first page of a user who has been away.
pub const RETURNING: f64 = 0.05;
const FOLLOWS: usize = 100;
const USERS_A_REQUEST: u64 = 27;
/// A post stays on its readers' pages for about five minutes.
const SHOWN_POSTS_A_USER: f64 = 0.2;
/// Further followers pull an author's posts, and have no inbox changed.
const MAX_SUBSCRIBERS: f64 = 10_000.0;
const WINDOW: u32 = 25;

pub struct Traffic {
    pub rng: Rng,
    families: [Family; FAMILIES.len()],
    caches: u64,
    circles: u64,
    /// A user's cache is the remainder of their number.
    users: u64,
    /// The posts that are on pages are numbered from the most widely read.
    shown: u64,
    last_post: u64,
    /// If pages pull, the authors whose outboxes the real cache has.
    pulled: Option<BTreeSet<u64>>,
}

/// Of the post that has this fraction of all posts ahead of it. The mean is 100.
fn audience(rank: f64) -> f64 {
    20.0 * rank.powf(-0.8)
}

/// The chance that a cache holds a post that has so many readers there on average.
pub fn chance_held(readers: f64) -> f64 {
    -(-readers).exp_m1()
}

fn user_id(user: u64) -> Text {
    Text::from_iter(["3fa9u", itoa::Buffer::new().format(user)])
}

fn post_id(post: u64) -> Text {
    Text::from_iter(["00", itoa::Buffer::new().format(10u64.pow(18) + post)])
}

impl Traffic {
    pub fn new(options: &Options) -> Traffic {
        let caches = u64::from(options.caches);
        let users = caches * u64::from(options.rate) * USERS_A_REQUEST;
        let shown = (users as f64 * SHOWN_POSTS_A_USER * options.fill) as u64;
        let families = FAMILIES.map(|(name, kind)| Family::new(APP, name, kind));
        let traffic = Traffic {
            rng: Rng::with_seed(1),
            families,
            caches,
            circles: options.circles,
            users,
            shown,
            last_post: shown,
            pulled: None,
        };
        Traffic { pulled: options.pulls.then(|| traffic.followed_at(0)), ..traffic }
    }

    /// What is read to show a post.
    pub fn card(&self, id: Text) -> [Want; 3] {
        let key = |place| Key { family: self.families[place], id: id.clone() };
        std::array::from_fn(|place| Want { key: key(place), selector: Selector::Whole })
    }

    /// The id of a post that no cache has.
    pub fn unknown_post(&mut self) -> Text {
        self.last_post += 1;
        post_id(self.last_post)
    }

    /// The posts that are on pages, each with how many of one cache's users it is shown to on average.
    pub fn shown_posts(&self) -> impl Iterator<Item = (Text, f64)> + use<> {
        let (shown, caches, circles) = (self.shown, self.caches as f64, self.circles);
        let readers = move |post| audience((post as f64 + 0.5) / shown as f64) * circles as f64 / caches;
        (circles / 2..shown).step_by(circles as usize).map(move |post| (post_id(post), readers(post)))
    }

    fn followed_account(&self, rng: &mut Rng) -> u64 {
        (rng.f64().powi(5) * self.users as f64) as u64
    }

    /// The authors whom a cache's users follow.
    fn followed_at(&self, cache: usize) -> BTreeSet<u64> {
        let mut rng = Rng::with_seed(cache as u64);
        (0..self.users / self.caches * FOLLOWS as u64).map(|_| self.followed_account(&mut rng)).collect()
    }

    fn feed(&self, user: u64) -> Want {
        let [_, _, _, inbox, outbox, ..] = self.families;
        let family = if self.pulled.is_some() { outbox } else { inbox };
        Want { key: Key { family, id: user_id(user) }, selector: Selector::Newest(WINDOW, Order::Appended) }
    }

    /// The inboxes of a cache's users, or the outboxes that they pull.
    pub fn feeds(&self, cache: usize) -> Vec<Want> {
        match self.pulled {
            Some(_) => self.followed_at(cache).into_iter().map(|author| self.feed(author)).collect(),
            None => {
                (cache as u64..self.users).step_by(self.caches as usize).map(|it| self.feed(it)).collect()
            }
        }
    }

    /// The outboxes that the real cache lacks for a user who has been away.
    pub fn lacking_outboxes(&mut self) -> Vec<Want> {
        let Some(pulled) = &self.pulled else { return Vec::new() };
        let mut rng = self.rng.fork();
        let authors = (0..FOLLOWS).map(|_| self.followed_account(&mut rng));
        authors.filter(|author| !pulled.contains(author)).map(|author| self.feed(author)).collect()
    }

    pub fn value(&mut self, kind: Kind) -> Value {
        match kind {
            Kind::Register => Value::Register(Some(self.text().as_str().into())),
            Kind::Feed => {
                let newest = vec![format!("{:?}", post_id(0)); WINDOW as usize];
                Value::Feed(Box::new(Feed::new(WINDOW.into(), WINDOW, Default::default(), &newest)))
            }
            _ => Value::empty(kind),
        }
    }

    fn text(&mut self) -> String {
        "1".repeat(self.rng.usize(80..300))
    }

    /// Returns the next request's writes. `reaches` is told the cache of each inbox that they change, and says
    /// whether that inbox is worth naming.
    pub fn write(&mut self, mut reaches: impl FnMut(usize, &str) -> bool) -> Vec<Write> {
        let [posts, reactions, replies, inbox, outbox, last_posted, subscribers] = self.families;
        let one = |family, op, id| Write { family, op, ids: [id].into() };
        let (draw, author) = (self.rng.f64() * WRITING, user_id(self.rng.u64(..self.users)));
        let seen = post_id((self.rng.f64().powi(5) * self.shown as f64) as u64);
        let add = Op::Add(Count(1_000_000_000));
        if draw < REACTING {
            return vec![one(reactions, add, seen)];
        } else if draw >= REACTING + REPLYING + POSTING {
            return vec![one(subscribers, Op::Insert(user_id(0)), author)];
        }
        let id = self.unknown_post();
        let append = Op::Append { entry: format!("{id:?}").as_str().into(), keep: 200 };
        let most = if self.pulled.is_some() { 0.0 } else { MAX_SUBSCRIBERS };
        let readers = (0..audience(self.rng.f64()).min(most) as usize).filter_map(|_| {
            let user = self.rng.u64(..self.users);
            Some(user_id(user)).filter(|id| reaches((user % self.caches) as usize, id))
        });
        let delivery = Write { family: inbox, op: append.clone(), ids: readers.collect() };
        let mut writes = vec![
            one(posts, Op::Assign(Some(self.text().as_str().into())), id),
            one(outbox, append, author.clone()),
            delivery,
            one(last_posted, Op::Raise(1.0), author),
        ];
        writes.extend((draw < REACTING + REPLYING).then(|| one(replies, add, seen)));
        writes
    }
}
