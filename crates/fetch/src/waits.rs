//! How long a read is said to have queued, given how long each of its gets did.
//!
//! A page asks most of a zone's stores, and one of those has always just stalled. If the longest wait counted, that store
//! would set the pace for all, though hedges can move its reads and a narrower window is no help to it. So the mean counts.

use std::time::Duration;

use hence_wire::flow::Wait;

/// At least one part in this many of the longest wait counts. That bounds the queue for keys whose replicas are all full.
const LONGEST_PARTS: u32 = 4;

#[derive(Default)]
pub struct Waits {
    longest: Option<Wait>,
    total: Duration,
    count: u32,
}

impl Waits {
    pub(crate) fn add(&mut self, wait: Wait) {
        self.longest = Wait::longer(self.longest, Some(wait));
        self.total += wait.time;
        self.count += 1;
    }

    /// The wait to report, which names the store with the longest.
    pub fn typical(&self) -> Option<Wait> {
        self.longest
            .map(|wait| Wait { time: (self.total / self.count).max(wait.time / LONGEST_PARTS), ..wait })
    }
}
