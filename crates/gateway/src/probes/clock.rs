//! Works out what another machine's clock will show when a lease ends.
//!
//! Invariant: the estimate is never too late. It starts from a reading that arrived before the lease was asked for, so
//! delays on the network and pauses of this machine can only make it earlier.

use std::collections::VecDeque;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::message::probe::Reading;

use crate::leases::{Lease, SLACK};

/// The readings that are kept are at least this far apart.
const SPACING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct OtherClock {
    /// Each with the moment at which it arrived.
    readings: VecDeque<(Moment, Reading)>,
}

impl OtherClock {
    /// Takes a reading, and forgets those that are older than `lease` needs.
    pub fn note(&mut self, reading: Reading, lease: &Lease, now: Moment) {
        if self.readings.back().is_some_and(|&(arrived, _)| now < arrived + SPACING) {
            return;
        }
        let is_old = |arrived: Moment| arrived < lease.asked || now.since(arrived) > lease.length;
        while self.readings.get(1).is_some_and(|&(arrived, _)| is_old(arrived)) {
            self.readings.pop_front();
        }
        self.readings.push_back((now, reading));
    }

    pub fn end_of(&self, lease: &Lease) -> Option<Reading> {
        let is_earlier = |arrived: Moment| arrived < lease.asked || !hence_causal::rules::holds(956);
        let &(arrived, reading) = self.readings.iter().rev().find(|&&(arrived, _)| is_earlier(arrived))?;
        let age = lease.asked.since(arrived);
        Some(Reading { shows: reading.shows + (age - age / SLACK + lease.length), ..reading })
    }
}
