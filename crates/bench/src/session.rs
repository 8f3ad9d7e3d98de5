//! What one user has seen and been promised, and the checks that follow from it.
//!
//! A session has one request in flight at most, so all that it remembers happened before the
//! answer being checked.

use crate::anomaly::{Anomaly, require};
use crate::page::{Counts, Shown, digest};
use crate::text::Nonce;

/// Two pages' worth. With a million sessions, this is what a driver's memory goes to.
const REMEMBERED: usize = 48;

/// A post that the user may open, answer or react to.
#[derive(Clone)]
pub struct Post {
    pub id: Box<str>,
    pub author: u32,
    pub nonce: Nonce,
    /// When it was seen.
    pub counts: Counts,
}

struct Seen {
    digest: u64,
    nonce: Nonce,
    at_least: Counts,
}

#[derive(Default)]
pub struct Session {
    pub user: u32,
    pub name: String,
    pub token: String,
    /// The next request goes to a gateway picked at random, whatever its affinity.
    pub strays: bool,
    /// A few posts of the last timeline.
    pub in_view: Vec<Post>,
    /// A hide or block got no answer, so any post may yet vanish.
    pub unsure: bool,
    seen: Vec<Seen>,
    hidden: Vec<u64>,
    blocked_by: Vec<String>,
}

impl Session {
    pub fn new(user: u32, name: String) -> Session {
        Session { user, name, ..Session::default() }
    }

    pub fn has_seen(&self, item: &Shown) -> bool {
        self.seen.iter().any(|seen| seen.digest == item.digest)
    }

    /// Checks the items against the past, and adds them to it.
    pub fn observe(&mut self, items: &[Shown]) -> Result<(), Anomaly> {
        for item in items {
            let (user, id, counts) = (&self.name, item.id, item.counts);
            require!(self.may_see(id, item.author), Privacy, "{user} is shown {id}");
            let parent_allowed = item.parent_author.is_none_or(|author| self.may_see(item.parent, author));
            require!(parent_allowed, Privacy, "{user} is shown {}, as a parent", item.parent);
            match self.seen.iter_mut().find(|seen| seen.digest == item.digest) {
                Some(seen) => {
                    require!(seen.nonce == item.nonce, Corrupt, "{id} has another text now");
                    let least = std::mem::replace(&mut seen.at_least, counts);
                    require!(
                        counts.covers(least),
                        CountBackwards,
                        "{user} on {id}: {least:?}, then {counts:?}"
                    );
                }
                None => self.remember(Seen { digest: item.digest, nonce: item.nonce, at_least: counts }),
            }
        }
        Ok(())
    }

    /// The user's own reaction or reply was acknowledged.
    pub fn added(&mut self, post: &Post, added: Counts) {
        let digest = digest(&post.id);
        match self.seen.iter_mut().find(|seen| seen.digest == digest) {
            Some(seen) => seen.at_least = seen.at_least.plus(added),
            None => self.remember(Seen { digest, nonce: post.nonce, at_least: post.counts.plus(added) }),
        }
    }

    pub fn hide(&mut self, id: &str) {
        self.hidden.push(digest(id));
    }

    pub fn block(&mut self, author: String) {
        self.blocked_by.push(author);
    }

    fn may_see(&self, id: &str, author: &str) -> bool {
        !self.hidden.iter().any(|&hidden| hidden == digest(id))
            && !self.blocked_by.iter().any(|by| by == author)
    }

    fn remember(&mut self, seen: Seen) {
        if self.seen.len() < REMEMBERED {
            self.seen.push(seen);
        } else {
            self.seen[fastrand::usize(..REMEMBERED)] = seen;
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::anomaly::Kind;
    use crate::page::{self, tests::*};

    fn show(session: &mut Session, item: Value) -> Option<Kind> {
        session.observe(&page::timeline(&body(&[item])).unwrap()).err().map(|anomaly| anomaly.kind)
    }

    #[test]
    fn counts_never_fall_and_include_ones_own() {
        let mut session = Session::default();
        assert_eq!(show(&mut session, item(1, "ann", 5, Value::Null)), None);
        assert_eq!(show(&mut session, item(1, "ann", 4, Value::Null)), Some(Kind::CountBackwards));
        let post = Post { id: "p1".into(), author: 0, nonce: Nonce::new(0, 0), counts: Counts::default() };
        session.added(&post, Counts::REACTION);
        assert_eq!(show(&mut session, item(1, "ann", 4, Value::Null)), Some(Kind::CountBackwards));
    }

    #[test]
    fn what_is_hidden_stays_hidden_even_as_a_parent() {
        let mut session = Session::default();
        session.hide("p1");
        session.block("eve".into());
        let hidden = item(1, "ann", 0, Value::Null);
        assert_eq!(show(&mut session, item(2, "bob", 0, hidden.clone())), Some(Kind::Privacy));
        assert_eq!(show(&mut session, hidden), Some(Kind::Privacy));
        assert_eq!(show(&mut session, item(3, "eve", 0, Value::Null)), Some(Kind::Privacy));
    }
}
