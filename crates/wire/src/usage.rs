//! What the calls of each function have cost, as a gateway counts it. A callee counts towards the function that the client called.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use hence_lattice::Text;
use serde::{Deserialize, Serialize};

/// The upper bounds of the latency histogram's buckets, in seconds. A last bucket has the rest.
pub const BOUNDS: [f64; 14] =
    [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0, 30.0];

/// By function.
pub type AppUsage = BTreeMap<Text, Usage>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Calls that threw, were refused or timed out.
    pub errors: u64,
    pub misses: u64,
    pub cpu: Duration,
    /// The sum of the calls' latencies.
    pub latency: Duration,
    /// How many calls fell in each bucket.
    pub buckets: [u64; BOUNDS.len() + 1],
}

impl Usage {
    pub fn count_call(&mut self, latency: Duration) {
        self.latency += latency;
        self.buckets[BOUNDS.partition_point(|&bound| bound < latency.as_secs_f64())] += 1;
    }

    pub fn calls(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// The lowest bound that this share of the calls kept within. `None` if there is none, or no call.
    pub fn percentile(&self, share: f64) -> Option<f64> {
        let (rank, mut seen) = (share * self.calls() as f64, 0);
        let reaches = |&count: &u64| {
            seen += count;
            count > 0 && seen as f64 >= rank
        };
        BOUNDS.get(self.buckets.iter().position(reaches)?).copied()
    }

    /// What has been added to an `earlier` reading of the same gateway.
    pub fn since(&self, earlier: &Usage) -> Usage {
        Usage {
            errors: self.errors.saturating_sub(earlier.errors),
            misses: self.misses.saturating_sub(earlier.misses),
            cpu: self.cpu.saturating_sub(earlier.cpu),
            latency: self.latency.saturating_sub(earlier.latency),
            buckets: std::array::from_fn(|index| self.buckets[index].saturating_sub(earlier.buckets[index])),
        }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Usage) {
        self.errors += other.errors;
        self.misses += other.misses;
        self.cpu += other.cpu;
        self.latency += other.latency;
        self.buckets.iter_mut().zip(other.buckets).for_each(|(count, more)| *count += more);
    }
}
