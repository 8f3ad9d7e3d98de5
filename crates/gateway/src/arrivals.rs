//! Tells a surge of calls from a fault, by whether more of them are arriving than usual.
//!
//! A queue grows in either case. But if the calls come at a rate that was being served a moment ago,
//! it is the cluster that has changed: a node has died, or is catching up, and that will soon be over.

use std::time::Duration;

use wire::Moment;

/// How often the rates are brought up to date.
const TICK: Duration = Duration::from_millis(50);
/// The times over which the recent and the usual rate are averaged.
const RECENT: Duration = Duration::from_millis(200);
const USUAL: Duration = Duration::from_secs(2);
/// A surge is this many times the usual rate. Less may be chance.
const SURGE: f32 = 1.5;

/// The rate of one function's calls, whether they are taken or refused.
pub struct Arrivals {
    count: i32,
    counted_since: Moment,
    /// Calls a second, as a moving average.
    recent: f32,
    /// The same, over only the times when the calls were being served as they came.
    usual: f32,
}

impl Arrivals {
    pub fn new(now: Moment) -> Arrivals {
        Arrivals { count: 0, counted_since: now, recent: 0.0, usual: 0.0 }
    }

    /// Counts a call.
    pub fn count(&mut self) {
        self.count += 1;
    }

    /// Takes back a call whose client has hung up, so that the retries of a fault do not pass for a surge.
    /// They may go to other gateways, but then theirs come here.
    pub fn expect_retry(&mut self) {
        self.count -= i32::from(!self.is_surging());
    }

    /// Brings the rates up to date.
    pub fn observe(&mut self, is_keeping_up: bool, now: Moment) {
        let elapsed = now.since(self.counted_since);
        if elapsed < TICK {
            return;
        }
        let rate = std::mem::take(&mut self.count) as f32 / elapsed.as_secs_f32();
        self.counted_since = now;
        self.recent += (rate - self.recent) * elapsed.div_duration_f32(RECENT).min(1.0);
        if is_keeping_up {
            self.usual += (rate - self.usual) * elapsed.div_duration_f32(USUAL).min(1.0);
        }
    }

    /// Whether far more calls are coming than it has lately kept up with.
    pub fn is_surging(&self) -> bool {
        self.recent >= SURGE * self.usual
    }
}
