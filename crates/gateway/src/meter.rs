//! What a gateway reports of the calls that it has answered.

use std::time::Duration;

use hence_lattice::Text;
use hence_wire::Moment;
use hence_wire::flow::Resource;
use hence_wire::message::control::Intake;
use hence_wire::message::invoke::Outcome;

use crate::{Problem, Response};

const WINDOW: Duration = Duration::from_secs(1);
/// Eight buckets to each doubling: a percentile reads at most an eighth too high.
const PRECISION: u32 = 3;
const BUCKETS: usize = 32 << PRECISION;

/// A wait for reads counts as long from here, which is twice what windows aim for.
const LONG_WAIT: Duration = crate::window::TARGET.saturating_mul(2);

pub struct Meter {
    /// Since the last [`Meter::take_intake`].
    calls: u32,
    short_of_reads: u32,
    answered: u64,
    threw: u64,
    rejected: u64,
    /// By the resource that was short.
    shed: [u64; Resource::ALL.len()],
    /// The 429s that name none.
    shed_otherwise: u64,
    failed: u64,
    hits: u64,
    misses: u64,
    /// The latencies of the functions' outcomes in this window, and when it began.
    latencies: [u32; BUCKETS],
    began: Moment,
    /// Of the last whole window.
    rate: f64,
    median: Duration,
    p99: Duration,
}

fn bucket(latency: Duration) -> usize {
    let micros = latency.as_micros().min(u32::MAX.into()) as u32;
    let shift = (micros | 1 << PRECISION).ilog2() - PRECISION;
    ((shift << PRECISION) + (micros >> shift)) as usize
}

/// The least latency that is above the bucket.
fn bound(bucket: usize) -> Duration {
    let shift = (bucket >> PRECISION).saturating_sub(1);
    Duration::from_micros(((bucket - (shift << PRECISION) + 1) as u64) << shift)
}

impl Default for Meter {
    fn default() -> Meter {
        Meter {
            calls: 0,
            short_of_reads: 0,
            answered: 0,
            threw: 0,
            rejected: 0,
            shed: Default::default(),
            shed_otherwise: 0,
            failed: 0,
            hits: 0,
            misses: 0,
            latencies: [0; BUCKETS],
            began: Moment(0),
            rate: 0.0,
            median: Duration::ZERO,
            p99: Duration::ZERO,
        }
    }
}

impl Meter {
    pub fn record(&mut self, response: &Response, latency: Duration) {
        let lacking = match response {
            Ok(served) => served.stats.wait.filter(|wait| wait.time > LONG_WAIT).map(|wait| wait.resource),
            Err(Problem::Overloaded(cause)) => Some(cause.resource),
            Err(_) => None,
        };
        self.calls = self.calls.saturating_add(1);
        self.short_of_reads = self.short_of_reads.saturating_add((lacking == Some(Resource::Reads)).into());
        match response {
            Ok(served) => {
                self.answered += 1;
                self.threw += u64::from(matches!(served.outcome, Outcome::Threw(_)));
                self.hits += u64::from(served.stats.hits);
                self.misses += u64::from(served.stats.misses);
                self.latencies[bucket(latency)] += 1;
            }
            Err(Problem::Overloaded(cause)) => self.shed[cause.resource as usize] += 1,
            Err(problem) if problem.status() == 429 => self.shed_otherwise += 1,
            Err(problem) if problem.is_retryable() => self.failed += 1,
            Err(_) => self.rejected += 1,
        }
    }

    pub fn take_intake(&mut self) -> Intake {
        let [calls, short_of_reads] = [&mut self.calls, &mut self.short_of_reads].map(std::mem::take);
        Intake::Open { calls, short_of_reads }
    }

    fn percentile(&self, count: u32, part: f64) -> Duration {
        let (rank, mut seen) = ((f64::from(count) * part).ceil() as u32, 0);
        let reached = |&here: &u32| {
            seen += here;
            here > 0 && seen >= rank
        };
        self.latencies.iter().position(reached).map_or(Duration::ZERO, bound)
    }

    pub fn gauges(&mut self, now: Moment) -> Vec<(Text, f64)> {
        let age = now.since(self.began);
        if age >= WINDOW {
            let count = self.latencies.iter().sum();
            (self.median, self.p99) = (self.percentile(count, 0.5), self.percentile(count, 0.99));
            (self.rate, self.latencies, self.began) =
                (f64::from(count) / age.as_secs_f64(), [0; BUCKETS], now);
        }
        let gauges = [
            ("answered_total", self.answered as f64),
            ("threw_total", self.threw as f64),
            ("rejected_total", self.rejected as f64),
            ("shed_total", (self.shed.iter().sum::<u64>() + self.shed_otherwise) as f64),
            ("failed_total", self.failed as f64),
            ("cache_hits_total", self.hits as f64),
            ("cache_misses_total", self.misses as f64),
            ("answered_per_second", self.rate),
            ("latency_median_seconds", self.median.as_secs_f64()),
            ("latency_p99_seconds", self.p99.as_secs_f64()),
        ];
        let shed = Resource::ALL
            .map(|it| (format!("shed_for_{}_total", it.name()).into(), self.shed[it as usize] as f64));
        gauges.map(|(name, value)| (name.into(), value)).into_iter().chain(shed).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_bucket_is_a_close_upper_bound(micros: u32, shift in 0..32u32) {
            let latency = Duration::from_micros((micros >> shift).into());
            let read = bound(bucket(latency));
            assert!(bucket(latency) < BUCKETS);
            assert!(latency < read && read <= latency + latency / 8 + Duration::from_micros(1));
        }
    }
}
