//! When a get is late enough to be hedged: once it has taken longer than nearly all others.
//!
//! TCP's timeout, of a mean and four deviations, grows with each stall, which is just when a hedge would help. A
//! percentile hardly moves for a stall, and also bounds what hedges cost.
//!
//! But where gets are late because they queue at the stores, or are much work, a hedge only adds to that. So while
//! stores say that they hold gets for long, TCP's timeout is used after all.

use std::time::Duration;

use hence_wire::flow::Hop;

/// A healthy store answers well within this.
pub const MIN_TIMEOUT: Duration = Duration::from_millis(5);
/// A read must have time left to try the other replicas.
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// The share of gets that are hedged on an uneven network. The rest of the budget for hedges is left for stalls.
const LATE: f64 = 0.06;
/// One answer moves the percentile by at most this part of itself.
const GAIN: f64 = 0.02;

pub struct Timeout {
    /// Of the gets' round trips.
    percentile: Duration,
    /// Of the part of those that was spent within stores.
    held: Hop,
}

impl Default for Timeout {
    fn default() -> Timeout {
        Timeout { percentile: MIN_TIMEOUT, held: Hop::new(Duration::ZERO) }
    }
}

impl Timeout {
    /// Takes a round trip. A percentile falls slowly, so it is kept near the `recent` ones, which may all be shorter.
    pub fn measure(&mut self, took: Duration, recent: &Hop) {
        let step = if took > self.percentile { 1.0 - LATE } else { -LATE };
        self.percentile = self.percentile.mul_f64(1.0 + GAIN * step).clamp(MIN_TIMEOUT, recent.timeout() * 2);
    }

    /// Takes the time that a store has held a get for.
    pub fn measure_held(&mut self, time: Duration) {
        self.held.measure(time);
    }

    /// How long stores usually hold a get.
    pub fn usually_held(&self) -> Duration {
        self.held.round_trip()
    }

    /// Whether stores hold gets for long enough to make them late.
    pub fn are_stores_loaded(&self) -> bool {
        self.held.timeout() > MIN_TIMEOUT / 2
    }

    /// How long a get may take, if it has been overdue so many times already. It may always take a little longer than
    /// the `recent` ones did.
    pub fn after(&self, earlier: u32, recent: &Hop) -> Duration {
        if self.are_stores_loaded() {
            return recent.timeout_after(earlier);
        }
        Hop::doubled(self.percentile.max(recent.round_trip() * 5 / 4).min(MAX_TIMEOUT), earlier)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The timeout in ms after each phase, which repeats some round trips until there have been so many.
    fn timeouts<const N: usize>(phases: [(&[u64], usize); N]) -> [u128; N] {
        let (mut timeout, mut recent) = (Timeout::default(), Hop::new(MIN_TIMEOUT));
        phases.map(|(millis, count)| {
            for took in millis.iter().copied().cycle().take(count).map(Duration::from_millis) {
                recent.measure(took);
                timeout.measure(took, &recent);
            }
            timeout.after(0, &recent).as_millis()
        })
    }

    #[test]
    fn rare_stalls_do_not_raise_it() {
        let mut millis = [4, 6, 8, 10].repeat(10);
        millis[20] = 80;
        assert!(matches!(timeouts([(&millis, 2000)]), [9..=11]));
    }

    #[test]
    fn it_grows_at_once_with_the_time_that_stores_report() {
        let (mut timeout, mut recent) = (Timeout::default(), Hop::new(MIN_TIMEOUT));
        for took in [1, 1, 1, 20].map(Duration::from_millis) {
            recent.measure(took);
            timeout.measure(took, &recent);
        }
        assert!(timeout.after(0, &recent) < Duration::from_millis(6));
        timeout.measure_held(Duration::from_millis(19));
        assert!(timeout.after(0, &recent) > Duration::from_millis(20));
    }

    #[test]
    fn it_follows_a_change_of_all_round_trips_within_tens_of_answers() {
        assert!(matches!(timeouts([(&[1], 1000), (&[100], 15), (&[1], 60)]), [5, 100..=125, 5..=7]));
    }
}
