//! Murmurline's answers, and all that can be checked in one without knowing who asked.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::anomaly::{Anomaly, Kind, require};
use crate::text::{self, Nonce};

pub const TIMELINE_LENGTH: usize = 20;
pub const THREAD_LENGTH: usize = 50;

#[derive(Deserialize)]
struct Item<'a> {
    id: &'a str,
    author: Option<&'a str>,
    #[serde(borrow, default)]
    text: Cow<'a, str>,
    reactions: Option<u32>,
    replies: Option<u32>,
    parent: Option<Parent<'a>>,
    #[serde(default)]
    missing: bool,
}

#[derive(Deserialize)]
struct Parent<'a> {
    id: &'a str,
    author: Option<&'a str>,
    #[serde(borrow, default)]
    text: Cow<'a, str>,
    #[serde(default)]
    missing: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub reactions: u32,
    pub replies: u32,
}

impl Counts {
    pub const REACTION: Counts = Counts { reactions: 1, replies: 0 };
    pub const REPLY: Counts = Counts { reactions: 0, replies: 1 };

    pub fn covers(self, other: Counts) -> bool {
        self.reactions >= other.reactions && self.replies >= other.replies
    }

    pub fn combine(self, other: Counts, each: fn(u32, u32) -> u32) -> Counts {
        Counts {
            reactions: each(self.reactions, other.reactions),
            replies: each(self.replies, other.replies),
        }
    }

    pub fn plus(self, other: Counts) -> Counts {
        self.combine(other, u32::saturating_add)
    }
}

/// Stands for a post's id where many are kept or compared.
pub fn digest(id: &str) -> u64 {
    xxh3_64(id.as_bytes())
}

/// An item whose text has been verified.
pub struct Shown<'a> {
    pub id: &'a str,
    pub digest: u64,
    pub author: &'a str,
    pub nonce: Nonce,
    pub counts: Counts,
    /// Empty unless it is a reply.
    pub parent: &'a str,
    /// Present if the parent's words were shown too.
    pub parent_author: Option<&'a str>,
}

pub struct Thread<'a> {
    pub post: Shown<'a>,
    pub replies: Vec<Shown<'a>>,
}

pub fn timeline(body: &[u8]) -> Result<Vec<Shown<'_>>, Anomaly> {
    #[derive(Deserialize)]
    struct Answer<'a> {
        #[serde(borrow)]
        items: Vec<Item<'a>>,
    }
    let items = list(parse::<Answer>(body)?.items, TIMELINE_LENGTH)?;
    for (place, item) in items.iter().enumerate().filter(|(_, item)| !item.parent.is_empty()) {
        let parent_is_newer = items[..place].iter().any(|newer| newer.id == item.parent);
        require!(!parent_is_newer, Order, "{} is listed above its reply {}", item.parent, item.id);
    }
    Ok(items)
}

/// `None` if the user cannot see the post.
pub fn thread<'a>(body: &'a [u8], id: &str) -> Result<Option<Thread<'a>>, Anomaly> {
    #[derive(Deserialize)]
    struct Answer<'a> {
        #[serde(borrow)]
        post: Option<Item<'a>>,
        replies: Vec<Item<'a>>,
    }
    let answer: Answer = parse(body)?;
    let Some(post) = answer.post else {
        require!(answer.replies.is_empty(), Privacy, "{id} is not shown, but its replies are");
        return Ok(None);
    };
    let (post, replies) = (verify(post)?, list(answer.replies, THREAD_LENGTH)?);
    require!(post.id == id, Corrupt, "asked for {id} and got {}", post.id);
    require!(replies.iter().all(|reply| reply.parent == id), Corrupt, "{id} has another post's reply");
    let (counted, listed) = (post.counts.replies as usize, replies.len());
    require!(counted >= listed, ReplyCount, "{id} counts {counted} replies and lists {listed}");
    Ok(Some(Thread { post, replies }))
}

/// The id in the answer to `post` or `reply`.
pub fn created(body: &[u8]) -> Result<&str, Anomaly> {
    #[derive(Deserialize)]
    struct Answer<'a> {
        id: &'a str,
    }
    parse::<Answer>(body).map(|answer| answer.id)
}

fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Anomaly> {
    let corrupt =
        |error: String| Kind::Corrupt.because(format!("{error}: {}", String::from_utf8_lossy(body)));
    // Checking the encoding once is cheaper than the parser's check of each string.
    let text = str::from_utf8(body).map_err(|error| corrupt(error.to_string()))?;
    serde_json::from_str(text).map_err(|error| corrupt(error.to_string()))
}

fn list(items: Vec<Item<'_>>, longest: usize) -> Result<Vec<Shown<'_>>, Anomaly> {
    require!(items.len() <= longest, Corrupt, "a list of {} items", items.len());
    let mut list: Vec<Shown> = Vec::with_capacity(items.len());
    for item in items {
        let item = verify(item)?;
        if let Some(twin) = list.iter().find(|other| other.nonce == item.nonce) {
            return Err(Kind::AppliedTwice.because(format!("{} and {} are one post", twin.id, item.id)));
        }
        list.push(item);
    }
    Ok(list)
}

fn verify(item: Item<'_>) -> Result<Shown<'_>, Anomaly> {
    let id = item.id;
    require!(!item.missing, MissingCause, "{id} is listed but missing");
    let (parent, parent_author) =
        item.parent.as_ref().map_or(("", None), |parent| (parent.id, parent.author));
    if let Some(Parent { missing, text, author, .. }) = &item.parent {
        require!(!missing, MissingCause, "{id} answers {parent}, which is missing");
        // The grandparent is not in the answer, so this text cannot be verified in full.
        require!(author.is_none() || Nonce::of(text).is_some(), Corrupt, "{parent} says {text:?}");
    }
    let shown = || {
        let author = item.author?;
        let nonce = text::verify(&item.text, author, parent)?;
        let counts = Counts { reactions: item.reactions?, replies: item.replies? };
        Some(Shown { id, digest: digest(id), author, nonce, counts, parent, parent_author })
    };
    shown().ok_or_else(|| Kind::Corrupt.because(format!("{id} by {:?} says {:?}", item.author, item.text)))
}

#[cfg(test)]
pub mod tests {
    use serde_json::{Value, json};

    use super::*;

    pub fn item(id: u64, author: &str, reactions: u32, parent: Value) -> Value {
        let text = text::compose(Nonce::new(1, id << 16), author, parent["id"].as_str().unwrap_or(""), 60);
        json!({"id": format!("p{id}"), "author": author, "text": text,
               "reactions": reactions, "replies": 0, "parent": parent})
    }

    pub fn body(items: &[Value]) -> Vec<u8> {
        json!({ "items": items }).to_string().into_bytes()
    }

    fn verdict(items: &[Value]) -> Option<Kind> {
        timeline(&body(items)).err().map(|anomaly| anomaly.kind)
    }

    #[test]
    fn wrong_timelines_are_caught() {
        let post = item(1, "ann", 0, Value::Null);
        let reply = item(2, "bob", 0, post.clone());
        let changed = |field: &str, value: &str| {
            let mut copy = post.clone();
            copy[field] = value.into();
            copy
        };
        assert_eq!(verdict(&[reply.clone(), post.clone()]), None);
        assert_eq!(verdict(&[post.clone(), reply]), Some(Kind::Order));
        assert_eq!(verdict(&[changed("author", "eve")]), Some(Kind::Corrupt));
        assert_eq!(verdict(&[changed("id", "p9"), post.clone()]), Some(Kind::AppliedTwice));
        let gap = json!({"id": "p1", "missing": true});
        assert_eq!(verdict(&[item(2, "bob", 0, gap.clone())]), Some(Kind::MissingCause));
        assert_eq!(verdict(&[gap]), Some(Kind::MissingCause));
    }
}
