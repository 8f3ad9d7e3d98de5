//! Tells a trickle of events from a stream.

use std::time::Duration;

use crate::Moment;

/// It holds this many bursts, so a stream that pauses for a moment is not taken for a trickle.
const BURSTS: u32 = 3;

/// A leaky bucket, used as a meter. Its level is kept as the time at which it will be empty.
#[derive(Default)]
pub struct LeakyBucket<const BURST: u32> {
    empty_at: Moment,
}

impl<const BURST: u32> LeakyBucket<BURST> {
    /// Counts an event, of which one leaks out in each `interval`.
    pub fn add(&mut self, interval: Duration, now: Moment) {
        self.empty_at = (self.empty_at.max(now) + interval).min(now + interval * (BURSTS * BURST));
    }

    /// Whether it holds less than a burst.
    pub fn is_low(&self, interval: Duration, now: Moment) -> bool {
        self.empty_at.since(now) < interval * BURST
    }
}
