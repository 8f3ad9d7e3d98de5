//! Who is owed a verdict, and how much of its wait was a queue.
//!
//! To wait for the next batch is no queue: fewer attempts would wait as long. An attempt queues once a batch has been
//! too full for it, or commits are held back. A leader that is short of CPU has ever longer rounds instead, so what
//! those take beyond [`MAX_WORK`] is a queue too.

use std::time::Duration;

use hence_wire::message::append::{Append, Verdict};
use hence_wire::{Io, Moment, Peer};

/// For two rounds, besides what empty ones take. Batches of that size already save as many writes as a leader can.
const MAX_WORK: Duration = Duration::from_millis(30);

#[derive(Clone, Copy)]
pub struct Requester {
    peer: Peer,
    id: u64,
    arrived: Moment,
    queued_since: Moment,
}

impl Requester {
    pub fn new(peer: Peer, id: u64, now: Moment) -> Requester {
        Requester { peer, id, arrived: now, queued_since: Moment::NEVER }
    }

    /// Notes that its attempt has begun to queue. Returns false if it had already.
    pub fn pass_over(&mut self, now: Moment) -> bool {
        let is_new = now < self.queued_since;
        self.queued_since = self.queued_since.min(now);
        is_new
    }

    /// The time since it arrived in which it did not queue, if its batch `began` then and an empty round takes `least`.
    pub fn commit_time(self, began: Moment, least: Duration, now: Moment) -> Duration {
        (self.queued_since.min(began).since(self.arrived) + now.since(began)).min(MAX_WORK + 2 * least)
    }

    pub fn tell(self, verdict: Verdict, io: &mut dyn Io) {
        self.tell_after(Duration::ZERO, verdict, io);
    }

    /// Gives a verdict that had to wait for a commit.
    pub fn tell_after(self, commit_time: Duration, verdict: Verdict, io: &mut dyn Io) {
        io.send(self.peer, Append::Verdict { id: self.id, verdict, commit_time }.into());
    }
}
