//! What a run has cost, and what it has waited for.

use std::time::Duration;

use hence_wire::Address;
use hence_wire::flow::Wait;
use hence_wire::message::invoke::Stats;

/// Any more between two sweeps, or for one trip to storage, is a fault of the platform.
pub const MAX_HEALTHY_WAIT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Tally {
    /// Reads answered here, whether at once or after a miss.
    pub found: u32,
    pub missed: u32,
    /// Its calls here, and everything about those elsewhere.
    pub stats: Stats,
    pub other_executors: Vec<Address>,
    pub waits: Waits,
    /// Only if it takes a step.
    pub own_time: OwnTime,
}

impl Tally {
    /// Notes a wait in some queue, here or elsewhere.
    pub fn waited(&mut self, wait: Option<Wait>) {
        self.stats.wait = Wait::longer(self.stats.wait, wait);
        wait.into_iter().for_each(|wait| self.waits.add(wait));
    }

    pub fn stats(&self) -> Stats {
        Stats {
            executors: 1 + self.other_executors.len() as u32,
            hits: self.stats.hits + self.found.saturating_sub(self.missed),
            misses: self.stats.misses + self.missed,
            ..self.stats
        }
    }
}

/// The waits that some runs have met in this period of [crowding](crate::crowding).
#[derive(Clone, Copy, Default)]
pub struct Waits {
    pub total: Duration,
    /// How many runs have met any.
    pub runs: u32,
    pub longest: Option<Wait>,
}

impl Waits {
    pub fn add(&mut self, wait: Wait) {
        self.join(Waits { total: wait.time, runs: u32::from(self.runs == 0), longest: Some(wait) });
    }

    pub fn join(&mut self, other: Waits) {
        self.total = self.total.saturating_add(other.total);
        self.runs += other.runs;
        self.longest = Wait::longer(self.longest, other.longest);
    }
}

/// For how long sweeps of the [step clock](crate::step_clock) have seen a run under way, but for the platform's faults.
#[derive(Default)]
pub struct OwnTime {
    pub total: Duration,
    /// The read that it last waited for, and for how long.
    read: Option<u64>,
    waited: Duration,
}

impl OwnTime {
    pub fn add(&mut self, time: Duration, read: Option<u64>) -> Duration {
        let is_same_read = std::mem::replace(&mut self.read, read) == read && read.is_some();
        self.waited = if is_same_read { self.waited + time } else { time };
        if self.waited <= MAX_HEALTHY_WAIT {
            self.total += time;
        }
        self.total
    }
}
