//! The threads that are there before a run, as a pure function of the data options.
//!
//! Their ids are fixed too, so any driver can open any of them, and knows what it must find.
//! How they get into the cluster is the business of [`load`](crate::load).

use fastrand::Rng;

use crate::anomaly::{Anomaly, require};
use crate::page::{Counts, Shown, THREAD_LENGTH, Thread};
use crate::population::{Population, scatter};
use crate::text::{self, LOADED, Nonce};

/// The share of posts that are replies, as in the evening mix.
const REPLY_SHARE: f64 = 0.43;
const MAX_REACTIONS: u32 = 9;
/// When each user's first post was made, in Unix milliseconds. The others follow a second apart.
const FIRST_POSTED_MS: u64 = 1_600_000_000_000;
/// When the first of the users' latest posts was made. The others follow a millisecond apart.
const LATEST_POSTED_MS: u64 = 1_700_000_000_000;

/// A post of the archive.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OldPost {
    /// The number of the user who wrote it.
    pub author: u32,
    pub posted_ms: u64,
    random: u64,
}

/// A post of the archive that is not a reply, with all that answers it.
#[derive(Clone, Debug, PartialEq)]
pub struct OldThread {
    pub post: OldPost,
    pub reactions: u32,
    /// Oldest first.
    pub replies: Vec<OldPost>,
}

/// The threads that `user` began, oldest first. With their replies they have one post fewer than `--posts`.
pub fn threads_of(population: &Population, user: u32) -> Vec<OldThread> {
    let (data, mut rng) = (&population.data, population.rng("archive", user));
    let mut threads: Vec<OldThread> = Vec::new();
    for index in 1..data.posts {
        let posted_ms = FIRST_POSTED_MS + 1000 * u64::from(index);
        let post = OldPost { author: user, posted_ms, random: rng.u64(..) };
        match threads.last_mut().filter(|last| last.replies.len() < THREAD_LENGTH && rng.f64() < REPLY_SHARE)
        {
            Some(thread) => thread.replies.push(OldPost { author: rng.u32(..data.users), ..post }),
            None => {
                threads.push(OldThread { post, reactions: rng.u32(..=MAX_REACTIONS), replies: Vec::new() })
            }
        }
    }
    threads
}

/// A thread of any user's, however obscure. `None` if there is no archive.
pub fn any_thread(population: &Population, rng: &mut Rng) -> Option<OldThread> {
    let threads = threads_of(population, rng.u32(..population.data.users));
    rng.choice(threads)
}

impl OldPost {
    /// The post whose text is [`Population::latest_text`], where it is imported and not made by the app.
    pub fn latest(population: &Population, author: u32) -> OldPost {
        let posted_ms = LATEST_POSTED_MS + u64::from(scatter(author, population.data.users));
        OldPost { author, posted_ms, random: population.rng("latest id", author).u64(..) }
    }

    /// The id, in Murmurline's form: nine digits of time and twelve random ones, in base 36.
    pub fn id(&self) -> String {
        let mut id = [0; 21];
        let (time, random) = id.split_at_mut(9);
        for (digits, mut number) in [(time, self.posted_ms), (random, self.random)] {
            for digit in digits.iter_mut().rev() {
                *digit = b"0123456789abcdefghijklmnopqrstuvwxyz"[(number % 36) as usize];
                number /= 36;
            }
        }
        String::from_utf8(id.into()).expect("digits are ASCII")
    }

    /// The text. `parent` is the id of the thread's first post, or empty for that post itself.
    pub fn text(&self, population: &Population, parent: &str) -> String {
        let bytes = population.data.archive_bytes.unwrap_or(population.data.text_bytes);
        text::compose(self.nonce(), &population.name(self.author), parent, bytes)
    }

    fn nonce(&self) -> Nonce {
        Nonce::new(LOADED, self.random)
    }
}

impl OldThread {
    /// Checks that an answer has all that was loaded. Runs may have added to the thread since, and those
    /// authors for whom `may_hide` is true may have shut this reader out.
    pub fn check(&self, found: Option<&Thread>, may_hide: impl Fn(u32) -> bool) -> Result<(), Anomaly> {
        let Some(Thread { post, replies }) = found else {
            require!(may_hide(self.post.author), LostWrite, "{} is gone from the archive", self.post.id());
            return Ok(());
        };
        let (id, loaded) =
            (post.id, Counts { reactions: self.reactions, replies: self.replies.len() as u32 });
        require!(post.nonce == self.post.nonce(), Corrupt, "{id} has another post's text");
        require!(post.counts.covers(loaded), LostWrite, "{id} had {loaded:?}, and has {:?}", post.counts);
        // Later replies push the oldest out of the list.
        let pushed_out = (post.counts.replies as usize).saturating_sub(THREAD_LENGTH);
        for reply in self.replies.iter().skip(pushed_out) {
            let is_it = |shown: &Shown| shown.nonce == reply.nonce() && shown.id == reply.id();
            require!(
                replies.iter().any(is_it) || may_hide(reply.author),
                LostWrite,
                "{id} lacks {}",
                reply.id()
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::anomaly::Kind;
    use crate::args::tests::parse;
    use crate::page;

    #[test]
    fn the_archive_is_the_same_for_everyone_and_as_large_as_asked() {
        let [one, other] = [(); 2].map(|()| Population::new(&parse("--posts 56").data));
        let threads = threads_of(&one, 7);
        assert_eq!(threads, threads_of(&other, 7));
        assert_eq!(threads.iter().map(|thread| 1 + thread.replies.len()).sum::<usize>(), 55);
        assert!(threads.is_sorted_by_key(|thread| thread.post.id()));
        assert_ne!(threads[0].post.id(), threads_of(&one, 8)[0].post.id());
    }

    #[test]
    fn an_old_thread_that_lacks_anything_is_caught() {
        let population = Population::new(&parse("--posts 56").data);
        let mut threads = threads_of(&population, 7).into_iter();
        let thread = threads.find(|it| it.reactions > 0 && !it.replies.is_empty()).unwrap();
        let id = thread.post.id();
        let item = |post: &OldPost, parent: &str| {
            json!({"id": post.id(), "author": population.name(post.author), "text": post.text(&population, parent),
                   "reactions": thread.reactions, "replies": thread.replies.len(),
                   "parent": if parent.is_empty() { Value::Null } else { json!({"id": parent}) }})
        };
        let verdict = |post: &Value, replies: &[Value], may_hide: bool| {
            let body = json!({"post": post, "replies": replies}).to_string();
            let found = page::thread(body.as_bytes(), &id).unwrap();
            thread.check(found.as_ref(), |_| may_hide).err().map(|anomaly| anomaly.kind)
        };
        let mut post = item(&thread.post, "");
        let replies: Vec<Value> = thread.replies.iter().map(|reply| item(reply, &id)).collect();
        assert_eq!(verdict(&post, &replies, false), None);
        assert_eq!(verdict(&post, &replies[1..], false), Some(Kind::LostWrite));
        assert_eq!(verdict(&post, &replies[1..], true), None);
        assert_eq!(verdict(&Value::Null, &[], false), Some(Kind::LostWrite));
        post["reactions"] = (thread.reactions - 1).into();
        assert_eq!(verdict(&post, &replies, true), Some(Kind::LostWrite));
    }
}
