//! Tells the time that a request spent in queues from the time that it took.
//!
//! A node knows its own queues, but not those in sockets, in the network, or for a core. Its caller sees
//! those as a round trip that is longer than the node's own account. The shortest such difference is
//! the distance, and what comes on top is queueing, as in [TCP Vegas](https://doi.org/10.1109/49.464716).
//!
//! Only a *standing* queue counts, which is the least of that over an interval, as in
//! [CoDel](https://www.rfc-editor.org/rfc/rfc8289). A node that stutters catches up between its pauses, and
//! sending it less would not shorten them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Wait;
use crate::{Address, Moment};

/// A queue stands if nothing has got straight through it for this long, or for up to twice this.
const INTERVAL: Duration = Duration::from_millis(50);

/// A node's account of one answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// From when it took the request until it answered.
    pub held: Duration,
    /// The longest wait in that time, here or further on.
    pub wait: Option<Wait>,
}

/// The time that requests and their answers spend on the way to one peer and back.
#[derive(Clone, Copy, Debug)]
pub struct Transit {
    /// The least ever.
    distance: Duration,
    /// The least in this interval and in the one before.
    least: Duration,
    least_before: Duration,
    interval_ends: Moment,
}

impl Default for Transit {
    fn default() -> Transit {
        let unknown = Duration::MAX;
        Transit { distance: unknown, least: unknown, least_before: unknown, interval_ends: Moment(0) }
    }
}

impl Transit {
    /// Takes a request that was `sent` then, and `held` by the peer. Returns how long it queued on the way.
    pub fn measure(&mut self, sent: Moment, held: Duration, now: Moment) -> Duration {
        let transit = now.since(sent).saturating_sub(held);
        if now >= self.interval_ends {
            self.interval_ends = now + INTERVAL;
            self.least_before = std::mem::replace(&mut self.least, transit);
        }
        self.least = self.least.min(transit);
        self.distance = self.distance.min(transit);
        transit - self.distance
    }

    /// Returns the standing queue on the way to the peer.
    pub fn standing(&self) -> Duration {
        self.least.min(self.least_before) - self.distance
    }
}

impl Wait {
    /// Joins this wait on the way to a node with the longest that the node itself reports.
    ///
    /// A node that is short of CPU is as late for its own answers as for its requests. So if the two waits
    /// are alike, the one that it blames on others is its own.
    pub fn then(self, reported: Option<Wait>) -> Wait {
        match reported {
            Some(wait) if wait.time / 2 > self.time => wait,
            Some(wait) => Wait { time: wait.time.max(self.time), ..self },
            None => self,
        }
    }
}

/// How long a node's own turns are. Its requests leave only when a turn ends, and their answers wait for the
/// next, so a node that is short of CPU finds long waits on the way to all its peers.
#[derive(Default)]
pub struct OwnTurns {
    began: Option<Moment>,
    /// The longest of late. It shrinks as time passes, whether or not there are turns.
    longest: Duration,
    ended: Moment,
}

impl OwnTurns {
    /// Notes that a message has come. The first since the last turn begins the next.
    pub fn receive(&mut self, now: Moment) {
        self.began.get_or_insert(now);
    }

    /// Notes that a turn is ending.
    pub fn end(&mut self, now: Moment) {
        let faded = self.longest.saturating_sub(now.since(self.ended) / 8);
        self.longest = faded.max(now.since(self.began.take().unwrap_or(now)));
        self.ended = now;
    }

    /// Puts a wait down to this node, if a few of its own turns would account for it.
    pub fn claim(&self, wait: Option<Wait>, node: Option<Address>) -> Option<Wait> {
        wait.map(|wait| match node {
            Some(node) if wait.time / 4 <= self.longest => Wait { node, ..wait },
            _ => wait,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::Resource;

    #[test]
    fn neither_distance_nor_a_stutter_is_a_standing_queue() {
        let (mut transit, mut now) = (Transit::default(), Moment(1_000_000));
        let mut standing_after = |transits: &[u64]| {
            for &millis in transits.iter().cycle().take(60) {
                now = now + Duration::from_millis(5);
                transit.measure(Moment(now.0 - 1000 * (millis + 7)), Duration::from_millis(7), now);
            }
            transit.standing().as_millis()
        };
        let found = [&[50][..], &[50, 60, 70, 80, 90], &[90, 80], &[50]].map(&mut standing_after);
        assert_eq!(found, [0, 0, 30, 0]);
    }

    #[test]
    fn the_node_that_is_short_is_named() {
        let [relay, store] = [1, 2].map(|port| Address::from(([0; 4], port)));
        let wait =
            |node, millis| Wait { node, resource: Resource::Reads, time: Duration::from_millis(millis) };
        assert_eq!(wait(relay, 1).then(Some(wait(store, 30))), wait(store, 30));
        assert_eq!(wait(relay, 25).then(Some(wait(store, 30))), wait(relay, 30));
    }
}
