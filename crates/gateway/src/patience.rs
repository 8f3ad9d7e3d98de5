//! How long a function's clients wait before they hang up, learnt from those that do.
//!
//! Under overload a gateway chooses how long its queues are. Long ones waste nothing while clients
//! wait, and refuse less in a hiccup. But a client that gives up first wastes the work and tries again.

use std::time::Duration;

use wire::Moment;

/// Clients are taken to wait this long, unless they show otherwise. Any longer would change nothing.
const AMPLE: Duration = Duration::from_secs(3);
/// One that leaves sooner has lost interest, or only closed its half of the connection.
const LEAST: Duration = Duration::from_millis(150);
/// A few always leave for reasons of their own. It takes this many to tell, and one in so many calls.
const FEWEST_HANG_UPS: u32 = 5;
const CALLS_A_HANG_UP: u32 = 50;
const COUNTED_FOR: Duration = Duration::from_secs(1);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Patience {
    counted_since: Moment,
    calls: u32,
    hang_ups: u32,
    waited: Duration,
    learnt: Option<(Duration, Moment)>,
}

impl Patience {
    pub fn called(&mut self, now: Moment) {
        if now.since(self.counted_since) >= COUNTED_FOR {
            *self = Patience { counted_since: now, learnt: self.learnt, ..Patience::default() };
        }
        self.calls += 1;
    }

    pub fn hung_up(&mut self, waited: Duration, now: Moment) {
        if waited >= LEAST {
            (self.hang_ups, self.waited) = (self.hang_ups + 1, self.waited + waited);
            if self.hang_ups >= FEWEST_HANG_UPS.max(self.calls / CALLS_A_HANG_UP) {
                self.learnt = Some((self.waited / self.hang_ups, now));
            }
        }
    }

    pub fn at(&self, now: Moment) -> Duration {
        self.learnt.filter(|&(_, when)| now.since(when) < REMEMBERED_FOR).map_or(AMPLE, |(wait, _)| wait)
    }
}
