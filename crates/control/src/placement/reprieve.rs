//! How long to wait for stores that may only be rebooting.
//!
//! Nobody knows whether a silent store will come back. If it does, whatever was copied away must be copied back. So placement waits
//! beyond `repair_after` for as long as the copying would take, which at most doubles the time to repair a real loss. A small store is
//! replaced at once, and a large zone gets the time of a reboot.
//!
//! **Only a range with two whole replicas up is made to wait.**

use std::time::Duration;

use hence_wire::map::{NodeId, Range};

use super::store_reports::StoreReports;

/// The bytes a second that a busy store is taken to copy. An idle one does about three times as many.
const COPY_RATE: f64 = 50e6;
/// A store that has been down for so many times `repair_after` is not rebooting. That is five minutes by default.
const LONGEST: u32 = 30;

pub struct Reprieve {
    /// How long a store may have been silent.
    pub until: Duration,
}

impl Reprieve {
    pub fn of(seen: &StoreReports) -> Reprieve {
        let absent = |range: &Range| range.replicas.iter().filter(|&&node| seen.gone(node)).count();
        let short =
            seen.map.ranges.iter().map(|range| (range, absent(range))).filter(|(_, absent)| *absent > 0);
        let bytes: f64 = short.map(|(range, absent)| absent as f64 * seen.demand(range).bytes).sum();
        let copying = Duration::from_secs((bytes / COPY_RATE / seen.fit.len().max(1) as f64) as u64);
        let least = seen.map.settings.repair_after;
        Reprieve { until: (least + copying).min(LONGEST * least) }
    }

    /// Whether `node`, which is gone, keeps its place in the range for now.
    pub fn covers(&self, node: NodeId, range: &Range, seen: &StoreReports) -> bool {
        let mut others = range.replicas.iter().filter(|&&other| other != node);
        seen.silence(node).is_some_and(|silent| silent <= self.until)
            && !seen.draining(node)
            && others.all(|&other| seen.durable(other, range).is_some())
    }
}
