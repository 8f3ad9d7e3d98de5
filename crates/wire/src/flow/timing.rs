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
/// A delay that has stood for this long, or for up to twice this, is taken for a longer route, as in
/// [LEDBAT](https://www.rfc-editor.org/rfc/rfc6817#section-4.1.1).
const ROUTE_LASTS: Duration = Duration::from_secs(60);

/// A node's account of one answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// From when it took the request until it answered.
    pub held: Duration,
    /// The longest wait in that time, here or further on.
    pub wait: Option<Wait>,
}

/// The least sample of this period and of the one before.
#[derive(Clone, Copy, Debug, Default)]
struct RecentMinimum {
    current: Option<Duration>,
    previous: Option<Duration>,
    period_ends: Moment,
}

impl RecentMinimum {
    fn add(&mut self, sample: Duration, period: Duration, now: Moment) {
        if now >= self.period_ends {
            self.period_ends = now + period;
            self.previous = self.current.take();
        }
        self.current = Some(self.current.map_or(sample, |least| least.min(sample)));
    }

    fn get(&self) -> Duration {
        self.current.into_iter().chain(self.previous).min().unwrap_or_default()
    }
}

/// The time that requests and their answers spend on the way to one peer and back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Transit {
    distance: RecentMinimum,
    least: RecentMinimum,
}

impl Transit {
    /// Takes a request that was `sent` then, and `held` by the peer. Returns how long it queued on the way.
    pub fn measure(&mut self, sent: Moment, held: Duration, now: Moment) -> Duration {
        let transit = now.since(sent).saturating_sub(held);
        self.distance.add(transit, ROUTE_LASTS, now);
        self.least.add(transit, INTERVAL, now);
        transit - self.distance.get()
    }

    /// Returns the standing queue on the way to the peer.
    pub fn standing(&self) -> Duration {
        self.least.get().saturating_sub(self.distance.get())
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
    /// Notes that the node is at work, on a message or in its `poll`. The first time since the last turn begins the next.
    pub fn work(&mut self, now: Moment) {
        self.began.get_or_insert(now);
    }

    /// Notes that a turn is ending.
    pub fn end(&mut self, now: Moment) {
        let faded = self.longest.saturating_sub(now.since(self.ended) / 8);
        self.longest = faded.max(now.since(self.began.take().unwrap_or(now)));
        self.ended = now;
    }

    /// Whether a few of this node's own turns would account for a wait.
    pub fn explain(&self, wait: &Wait) -> bool {
        wait.time / 4 <= self.longest
    }

    /// Puts a wait down to this node, if its turns explain it.
    pub fn claim(&self, wait: Option<Wait>, node: Option<Address>) -> Option<Wait> {
        wait.map(|wait| match node {
            Some(node) if self.explain(&wait) => Wait { node, ..wait },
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
    fn a_route_that_has_grown_longer_is_a_queue_for_two_minutes_at_most() {
        let mut transit = Transit::default();
        let waits = (0..=120).map(|second| {
            let now = Moment((1 + second) * 1_000_000);
            let sent = Moment(now.0 - if second == 0 { 1000 } else { 31_000 });
            transit.measure(sent, Duration::ZERO, now).as_millis()
        });
        assert_eq!(waits.collect::<Vec<_>>()[119..], [30, 0]);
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
