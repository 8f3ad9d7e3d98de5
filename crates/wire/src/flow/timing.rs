//! Tells the time that a request spent in queues from the time that it took.
//!
//! A node knows its own queues, but not those in sockets, in the network, or for a core. Its caller sees
//! those as a round trip that is longer than the node's own account. The shortest such difference is
//! the distance, and what comes on top is queueing, as in [TCP Vegas](https://doi.org/10.1109/49.464716).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Resource, Wait};
use crate::Address;

/// A node's account of one answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// From when it took the request until it answered.
    pub held: Duration,
    /// The longest wait in that time, here or further on.
    pub wait: Option<Wait>,
}

/// The least time that a request and its answer have spent on the way to one peer and back.
#[derive(Clone, Copy, Debug)]
pub struct Distance(Duration);

impl Default for Distance {
    fn default() -> Distance {
        Distance(Duration::MAX)
    }
}

impl Distance {
    /// Returns the longest wait of a request that `node` has answered after `round_trip`.
    pub fn wait(&mut self, node: Address, resource: Resource, round_trip: Duration, timing: Timing) -> Wait {
        let transit = round_trip.saturating_sub(timing.held);
        self.0 = self.0.min(transit);
        let queued = transit - self.0;
        match timing.wait {
            // A node that is short of CPU is as late for its own answers as for its requests. So if the two
            // waits are alike, the one that it blames on others is its own.
            Some(wait) if wait.time / 2 > queued => wait,
            wait => Wait { node, resource, time: wait.map_or(queued, |wait| wait.time.max(queued)) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_queueing_counts_and_the_node_that_is_short_is_named() {
        let [relay, store] = [1, 2].map(|port| Address::from(([0; 4], port)));
        let mut distance = Distance::default();
        let mut wait = |round_trip, held, at_store| {
            let [round_trip, held, time] = [round_trip, held, at_store].map(Duration::from_millis);
            let wait = Some(Wait { node: store, resource: Resource::Reads, time });
            let found = distance.wait(relay, Resource::Reads, round_trip, Timing { held, wait });
            (found.node, found.time.as_millis())
        };
        assert_eq!(wait(55, 5, 0), (relay, 0));
        assert_eq!(wait(91, 40, 30), (store, 30));
        assert_eq!(wait(110, 35, 30), (relay, 30));
    }
}
