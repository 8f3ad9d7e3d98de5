//! What [`population`](crate::population) and [`archive`] describe, as the lines that `hence import` takes.
//!
//! This is the state that Murmurline's own functions would have made, so it must follow
//! `examples/murmurline/state.ts` and `delivery.ts`. The same options always give the same bytes.

use std::io::Write;
use std::ops::Range;

use serde::Serialize;

use crate::archive::{self, OldPost};
use crate::args::Part;
use crate::population::{Population, Subscriptions};
use crate::text::{self, LOADED, Nonce};

/// How many entries an inbox or an outbox keeps.
const CANDIDATES: usize = 200;
/// Roughly the size of a block of users' own keys.
const BLOCK_BYTES: u32 = 4 << 20;
/// Roughly how many follows are sorted at a time, to put an author's subscribers on few lines.
const BLOCK_FOLLOWS: u32 = 1 << 21;

/// A share of the lines that one thread makes at a time. The ranges are of a part's slots.
#[derive(Clone)]
pub enum Block {
    /// The keys that belong to these users, and their posts.
    Users(Range<u32>),
    /// These users as the subscribers of others.
    Subscribers(Range<u32>),
    /// A post that tells later runs that the data is there.
    Announcement,
}

#[derive(Serialize)]
struct Post<'a> {
    author: &'a str,
    text: &'a str,
    parent: Option<&'a str>,
}

/// Makes the lines of one part of the users.
pub struct Lines {
    population: Population,
    subscriptions: Subscriptions,
    part: Part,
}

impl Lines {
    pub fn new(population: Population, part: Part, most_subscribers: u32) -> Lines {
        Lines { subscriptions: Subscriptions::new(&population, most_subscribers), population, part }
    }

    /// All the blocks, in the order in which they are sent.
    pub fn blocks(&self) -> Vec<Block> {
        let data = &self.population.data;
        let slots = self.part.size(data.users);
        let cut =
            |width: u32| (0..slots).step_by(width as usize).map(move |first| first..slots.min(first + width));
        let post_bytes = 150 + data.archive_bytes.unwrap_or(data.text_bytes);
        let user_bytes =
            data.posts.saturating_mul(post_bytes).saturating_add(data.follows.saturating_mul(25));
        let users = cut((BLOCK_BYTES / user_bytes).max(1)).map(Block::Users);
        let subscribers = cut((BLOCK_FOLLOWS / data.follows.max(1)).max(1)).map(Block::Subscribers);
        users.chain(subscribers).chain((self.part.index == 0).then_some(Block::Announcement)).collect()
    }

    /// The lines of a block.
    pub fn make(&self, block: Block) -> Vec<u8> {
        let mut out = Output(Vec::with_capacity(2 * BLOCK_BYTES as usize));
        match block {
            Block::Users(slots) => slots.for_each(|slot| self.user(self.part.member(slot), &mut out)),
            Block::Subscribers(slots) => self.subscribers(slots, &mut out),
            Block::Announcement => {
                let author = self.population.name(crate::load::ALL_LOADED);
                let id = OldPost::latest(&self.population, self.population.data.users).id();
                let text = text::compose(Nonce::new(LOADED, 0), &author, "", 0);
                out.line("posts", &id, Post { author: &author, text: &text, parent: None });
                out.line("inbox", &author, [id]);
            }
        }
        out.0
    }

    fn user(&self, number: u32, out: &mut Output) {
        let (population, user) = (&self.population, self.population.name(number));
        let mut outbox = Vec::new();
        for thread in archive::threads_of(population, number) {
            let (id, text) = (thread.post.id(), thread.post.text(population, ""));
            out.line("posts", &id, Post { author: &user, text: &text, parent: None });
            if thread.reactions > 0 {
                out.line("reactionCounts", &id, thread.reactions);
            }
            let replies: Vec<String> = thread.replies.iter().map(OldPost::id).collect();
            for (reply, reply_id) in thread.replies.iter().zip(&replies) {
                let (author, text) = (population.name(reply.author), reply.text(population, &id));
                out.line("posts", reply_id, Post { author: &author, text: &text, parent: Some(&id) });
            }
            if !replies.is_empty() {
                out.line("replyCounts", &id, replies.len());
                out.line("replies", &id, replies);
            }
            outbox.push(id);
        }

        let (subscribed, pulled): (Vec<u32>, Vec<u32>) =
            population.follows(number).into_iter().partition(self.subscriptions.of(population, number));
        let mut delivered: Vec<OldPost> = subscribed
            .into_iter()
            .chain([number])
            .map(|author| OldPost::latest(population, author))
            .collect();
        delivered.sort_unstable_by_key(|post| post.posted_ms);
        let delivered = newest(&delivered).iter().map(OldPost::id);
        out.line("inbox", &user, newest(&outbox.iter().cloned().chain(delivered).collect::<Vec<_>>()));
        if !pulled.is_empty() {
            out.line(
                "pulledAuthors",
                &user,
                Vec::from_iter(pulled.iter().map(|author| population.name(author))),
            );
        }

        let latest = OldPost::latest(population, number);
        out.line(
            "posts",
            &latest.id(),
            Post { author: &user, text: &population.latest_text(number), parent: None },
        );
        outbox.push(latest.id());
        out.line("outbox", &user, newest(&outbox));
        out.line("lastPosted", &user, latest.posted_ms);
    }

    fn subscribers(&self, slots: Range<u32>, out: &mut Output) {
        let population = &self.population;
        let users: Vec<u32> = slots.map(|slot| self.part.member(slot)).collect();
        let mut edges = Vec::new();
        for (index, &user) in users.iter().enumerate() {
            let authors =
                population.follows(user).into_iter().filter(self.subscriptions.of(population, user));
            edges.extend(authors.map(|author| (author, index as u32)));
        }
        edges.sort_unstable();
        let names: Vec<String> = users.iter().map(|user| population.name(user)).collect();
        for edges in edges.chunk_by(|a, b| a.0 == b.0) {
            let subscribers = Vec::from_iter(edges.iter().map(|&(_, index)| &names[index as usize]));
            out.line("subscribers", &population.name(edges[0].0), subscribers);
        }
    }
}

fn newest<T>(entries: &[T]) -> &[T] {
    &entries[entries.len().saturating_sub(CANDIDATES)..]
}

struct Output(Vec<u8>);

impl Output {
    /// Neither a family nor an id has anything to escape.
    fn line(&mut self, family: &str, id: &str, value: impl Serialize) {
        write!(self.0, r#"{{"family":"{family}","id":"{id}","value":"#).expect("a Vec takes every write");
        serde_json::to_writer(&mut self.0, &value).expect("values are plain data");
        self.0.extend_from_slice(b"}\n");
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_json::Value;

    use super::*;
    use crate::args::tests::parse;

    #[test]
    fn every_follow_is_served_in_one_way_and_no_author_has_far_too_many_subscribers() {
        let data = parse("--users 24000 --follows 20 --posts 1 --popularity 1.1").data;
        let mut served = BTreeMap::<(String, String), u32>::new();
        let mut audiences = BTreeMap::<String, usize>::new();
        for part in (Part { index: 0, count: 1 }).split(2) {
            let lines = Lines::new(Population::new(&data), part, 10_000);
            let text: Vec<u8> = lines.blocks().into_iter().flat_map(|block| lines.make(block)).collect();
            for line in serde_json::Deserializer::from_slice(&text).into_iter::<Value>().map(Result::unwrap) {
                let id = line["id"].as_str().unwrap().to_owned();
                let members = line["value"].as_array().into_iter().flatten();
                for member in members.map(|member| member.as_str().unwrap().to_owned()) {
                    match line["family"].as_str().unwrap() {
                        "pulledAuthors" => *served.entry((id.clone(), member)).or_default() += 1,
                        "subscribers" => {
                            *served.entry((member, id.clone())).or_default() += 1;
                            *audiences.entry(id.clone()).or_default() += 1;
                        }
                        _ => {}
                    }
                }
            }
        }
        let population = Population::new(&data);
        let follows =
            (0..data.users).flat_map(|user| population.follows(user).into_iter().map(move |it| (user, it)));
        let expected = follows.map(|(user, author)| ((population.name(user), population.name(author)), 1));
        assert!(served == expected.collect());
        assert!((9_500..10_500).contains(audiences.values().max().unwrap()));
    }
}
