//! One app's requests that no executor has room for, and when to refuse more.
//!
//! A refusal costs a client far more than a short wait, so a burst or a hiccup is only queued. A
//! queue that has stood for a second and is not shrinking means that there is too much load. It is
//! then kept short by refusing arrivals, which keeps executors busy with requests that are still
//! wanted. Each app has its own, so none can crowd out another.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Moment;

use crate::Ticket;

/// A queue that clients with a fixed number of connections may keep up for as long as they like.
const TOLERATED: usize = 512;
const STANDING: Duration = Duration::from_secs(1);
/// However short the queue, nobody is served by joining one whose head has waited this long.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const TREND: Duration = Duration::from_millis(200);

/// Both for all of an app's requests at one gateway, whether queued or running.
const MAX_REQUESTS: usize = 10_000;
const MAX_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Backlog {
    /// With when each arrived.
    queue: VecDeque<(Ticket, Moment)>,
    requests: usize,
    bytes: usize,
    /// Since when the queue has been longer than is tolerated.
    long_since: Option<Moment>,
    /// Its length a moment ago, and when that was.
    sample: (usize, Moment),
    overloaded: bool,
}

impl Backlog {
    /// Counts a request in, unless it is to be refused.
    pub fn admit(&mut self, bytes: usize, now: Moment) -> bool {
        let length = self.queue.len();
        if length < TOLERATED {
            self.long_since = None;
            self.overloaded &= length > 0;
        } else if now.since(self.sample.1) >= TREND {
            let standing = now.since(*self.long_since.get_or_insert(now)) >= STANDING;
            self.overloaded |= standing && length >= self.sample.0;
            self.sample = (length, now);
        }
        let refused = (self.overloaded && length >= TOLERATED)
            || self.queue.front().is_some_and(|&(_, arrived)| now.since(arrived) > LONGEST_WAIT)
            || self.requests >= MAX_REQUESTS
            || self.bytes + bytes > MAX_BYTES;
        if !refused {
            (self.requests, self.bytes) = (self.requests + 1, self.bytes + bytes);
        }
        !refused
    }

    /// Counts a request out.
    pub fn release(&mut self, bytes: usize) {
        (self.requests, self.bytes) = (self.requests - 1, self.bytes - bytes);
    }

    pub fn requests(&self) -> usize {
        self.requests
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// A request that is being placed again keeps its seniority.
    pub fn push(&mut self, ticket: Ticket, arrived: Moment) {
        let place = self.queue.partition_point(|&(_, other)| other <= arrived);
        self.queue.insert(place, (ticket, arrived));
    }

    pub fn front(&self) -> Option<Ticket> {
        self.queue.front().map(|&(ticket, _)| ticket)
    }

    pub fn pop(&mut self) {
        self.queue.pop_front();
    }
}
