//! Who is owed a verdict, and how much of its wait was a queue.
//!
//! To wait for the next batch is no queue: fewer attempts would wait as long. An attempt queues once a batch has been
//! too full for it, or commits are held back. A leader that is short of CPU has ever longer rounds instead, so its own
//! work in those is a queue too, beyond [`MAX_WORK`]. The time in which it only waits for disks and backups never is.

use std::time::Duration;

use hence_wire::message::append::{Append, CommitTime, Verdict};
use hence_wire::{Io, Moment, Peer};

use crate::context::Context;

/// For two rounds. Batches of that size already save as many writes as a leader can.
const MAX_WORK: Duration = Duration::from_millis(30);
/// A leader is full if it has been idle for under one part in this many of each of its last few rounds. A stall shows in only one.
const IDLE_PARTS: u32 = 5;
const FULL_ROUNDS: u32 = 3;

#[derive(Clone, Copy)]
pub struct Requester {
    pub peer: Peer,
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

    pub fn tell(self, verdict: Verdict, io: &mut dyn Io) {
        self.tell_after(CommitTime::default(), verdict, io);
    }

    /// Gives a verdict that had to wait for a commit.
    pub fn tell_after(self, commit_time: CommitTime, verdict: Verdict, io: &mut dyn Io) {
        io.send(self.peer, Append::Verdict { id: self.id, verdict, commit_time }.into());
    }
}

/// What a leader needs to know of its last rounds, to account for attempts' time.
#[derive(Default)]
pub struct QueueMeter {
    /// The node's idle time so far, when each of the last two rounds began.
    idle_before: [Duration; 2],
    /// How many of the last rounds have left it next to no idle time.
    full_rounds: u32,
}

impl QueueMeter {
    /// Begins a round, so long `after` the last began.
    pub fn begin_round(&mut self, after: Duration, cx: &Context) {
        let [before, now] = [self.idle_before[1], cx.speeds.wakeups.idle()];
        let is_full = (now - before + cx.files.syncs.quickest()) * IDLE_PARTS < after;
        self.full_rounds = if is_full { self.full_rounds.saturating_add(1) } else { 0 };
        self.idle_before = [before, now];
    }

    /// Returns how to account for each attempt of the round that `began` then, and has just been saved.
    pub fn accounts(&self, began: Moment, cx: &Context) -> impl Fn(Requester) -> CommitTime + use<> {
        let (now, is_full) = (cx.now(), self.full_rounds >= FULL_ROUNDS);
        let excused =
            MAX_WORK + (cx.speeds.wakeups.idle() - self.idle_before[0]) + 2 * cx.files.syncs.quickest();
        move |requester| {
            let held = now.since(requester.arrived);
            CommitTime {
                held,
                queued: began.since(requester.queued_since).max(held.saturating_sub(excused)),
                is_full,
            }
        }
    }
}
