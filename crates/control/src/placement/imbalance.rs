//! Tells a lasting imbalance from noise.
//!
//! A store's measured speed wanders with its host, a range's load with what is popular, and its bytes with compaction.
//! So a move that only those call for waits until they have done so without a break for [`MIN_AGE`].

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::NodeId;

pub const MIN_AGE: Duration = Duration::from_secs(300);

/// The stores that a move would relieve, and since when that has been so.
#[derive(Default)]
pub struct Imbalance {
    since: BTreeMap<NodeId, Moment>,
}

impl Imbalance {
    /// The stores for which it has lasted.
    pub fn lasting(&self, now: Moment) -> Vec<NodeId> {
        self.since.iter().filter(|&(_, &since)| now.since(since) >= MIN_AGE).map(|(&node, _)| node).collect()
    }

    /// Takes the stores that a round found worth relieving, and forgets the others.
    pub fn note(&mut self, overloaded: &[NodeId], now: Moment) {
        self.since =
            overloaded.iter().map(|node| (*node, self.since.get(node).copied().unwrap_or(now))).collect();
    }
}
