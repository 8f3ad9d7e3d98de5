//! What a sender knows of one peer that it waits for.

use std::time::Duration;

use crate::Moment;

/// However slow a peer has been, a request must have time left to try another.
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a first failure. It doubles with each further one.
const MIN_BACKOFF: Duration = Duration::from_millis(2);
/// A dead executor's replacement listens at the same address, and should be found at once.
const MAX_BACKOFF: Duration = Duration::from_millis(40);
/// Each hedge is paid for by this many answers, so hedges add at most a tenth to a full peer's load.
const ANSWERS_PER_HEDGE: u32 = 10;
/// This many hedges can be saved up, which covers what is in flight when a peer stalls.
const MAX_SAVED_HEDGES: u32 = 256;

/// A round-trip estimate ([RFC 6298]), exponential back-off, and a budget for hedges and retries
/// (as in [gRPC]).
///
/// [RFC 6298]: https://www.rfc-editor.org/rfc/rfc6298
/// [gRPC]: https://github.com/grpc/proposal/blob/master/A6-client-retries.md#throttling-retry-attempts-and-hedged-rpcs
#[derive(Clone, Debug)]
pub struct Hop {
    min_timeout: Duration,
    /// The smoothed round trip and its mean deviation, once there has been a sample.
    estimate: Option<Estimate>,
    /// Failures since the last success. Those within one back-off count once.
    failures: u32,
    retry_at: Moment,
    /// The answers that are still owed for past hedges.
    debt: u32,
}

#[derive(Clone, Copy, Debug)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
}

impl Hop {
    /// `min_timeout` is the longest that a healthy peer is ordinarily silent for.
    pub const fn new(min_timeout: Duration) -> Hop {
        Hop { min_timeout, estimate: None, failures: 0, retry_at: Moment(0), debt: 0 }
    }

    /// Adds a round trip to the estimate.
    pub fn measure(&mut self, round_trip: Duration) {
        let sample = round_trip.min(MAX_TIMEOUT);
        self.estimate = Some(match self.estimate {
            None => Estimate { mean: sample, deviation: sample / 2 },
            Some(Estimate { mean, deviation }) => Estimate {
                mean: (mean * 7 + sample) / 8,
                deviation: (deviation * 3 + mean.abs_diff(sample)) / 4,
            },
        });
    }

    /// The smoothed round trip, or zero before the first sample.
    pub fn round_trip(&self) -> Duration {
        self.estimate.map_or(Duration::ZERO, |estimate| estimate.mean)
    }

    /// How long an answer may take before it is overdue. This grows with load, so a peer that is
    /// merely busy is not given up on.
    pub fn timeout(&self) -> Duration {
        self.timeout_after(0)
    }

    /// The timeout for work that has already timed out `earlier` times, here or elsewhere.
    pub fn timeout_after(&self, earlier: u32) -> Duration {
        let usual = self.estimate.map_or(Duration::ZERO, |it| it.mean + it.deviation * 4);
        Hop::doubled(usual.min(MAX_TIMEOUT).max(self.min_timeout), earlier)
    }

    /// What a first timeout becomes for work that has timed out `earlier` times.
    pub fn doubled(first: Duration, earlier: u32) -> Duration {
        // A `Moment` counts whole microseconds, and one that is a timeout later must be overdue.
        Duration::from_micros(first.as_micros() as u64) * (1 << earlier.min(10))
    }

    /// The peer has done what it was asked. That ends any back-off, and pays toward a hedge.
    pub fn succeed(&mut self) {
        self.failures = 0;
        self.retry_at = Moment(0);
        self.debt = self.debt.saturating_sub(1);
    }

    /// The peer was lost, overdue or unable. It is suspect until it next succeeds.
    pub fn fail(&mut self, now: Moment) {
        if now >= self.retry_at {
            self.retry_at = now + Hop::backoff(self.failures);
            self.failures = self.failures.saturating_add(1);
        }
    }

    /// The pause before trying again something that has failed `earlier` times before this one.
    pub fn backoff(earlier: u32) -> Duration {
        (MIN_BACKOFF * (1 << earlier.min(10))).min(MAX_BACKOFF)
    }

    /// Whether it has failed since it last succeeded.
    pub fn is_suspect(&self) -> bool {
        self.failures > 0
    }

    /// Whether it may be sent work: it is not suspect, or its back-off is over and it is due a probe.
    pub fn is_ready(&self, now: Moment) -> bool {
        now >= self.retry_at
    }

    /// Notes that work was sent. To a suspect that is a probe, and the next must wait for a longer back-off.
    pub fn sent(&mut self, now: Moment) {
        if self.is_suspect() {
            self.fail(now);
        }
    }

    /// Takes one hedge or retry from the budget, if there is one left.
    pub fn try_hedge(&mut self) -> bool {
        let is_affordable = self.debt + ANSWERS_PER_HEDGE <= MAX_SAVED_HEDGES * ANSWERS_PER_HEDGE;
        if is_affordable {
            self.debt += ANSWERS_PER_HEDGE;
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn the_timeout_follows_the_round_trips_and_their_spread() {
        let timeout = |samples: &[u32]| {
            let mut hop = Hop::new(5 * MILLISECOND);
            samples.iter().cycle().take(100).for_each(|&sample| hop.measure(sample * MILLISECOND));
            hop.timeout().as_millis()
        };
        assert_eq!([timeout(&[]), timeout(&[1]), timeout(&[50]), timeout(&[60_000])], [5, 5, 50, 1000]);
        assert!(timeout(&[10, 90]) > 150);
    }

    #[test]
    fn a_suspect_gets_one_probe_in_each_back_off() {
        let mut hop = Hop::new(MILLISECOND);
        (0..100).for_each(|_| hop.fail(Moment(0)));
        let mut probes = Vec::new();
        for millis in 0..150 {
            if hop.is_ready(Moment(millis * 1000)) {
                hop.sent(Moment(millis * 1000));
                probes.push(millis);
            }
        }
        assert_eq!(probes, [2, 6, 14, 30, 62, 102, 142]);
        hop.succeed();
        hop.sent(Moment(150_000));
        assert!(hop.is_ready(Moment(150_000)) && !hop.is_suspect());
    }

    #[test]
    fn hedges_are_paid_for_by_answers() {
        let mut hop = Hop::new(MILLISECOND);
        assert_eq!((0..1000).filter(|_| hop.try_hedge()).count(), MAX_SAVED_HEDGES as usize);
        let paid = (0..1000).filter(|_| {
            hop.succeed();
            hop.try_hedge()
        });
        assert_eq!(paid.count(), 100);
    }
}
