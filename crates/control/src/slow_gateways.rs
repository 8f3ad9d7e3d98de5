//! Which gateways ask their balancer for no new calls, because their machines keep stalling and the others do not.
//!
//! Such a machine's users go to caches that do not have their keys, on machines that must find room for them. Where hosts are
//! shared, a third of a fleet may be slower than the rest, and the rest cannot take so many. So **at most a tenth are out**, and
//! one that is out keeps its place for as long as it is slow, since every exchange would move two machines' users. It gives way only to
//! one that is far slower.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::flow::Outliers;
use hence_wire::map::NodeId;

const ONE_IN: usize = 10;
/// One takes another's place if it has lately lost this many times as much time.
const FAR_SLOWER: u32 = 2;
const COUNT_EVERY: Duration = Duration::from_millis(250);
/// The time constant with which lost time is forgotten.
const MEMORY: Duration = Duration::from_secs(10);

/// The time that a gateway had lately lost, as of its last report.
#[derive(Clone, Copy, Default)]
struct Loss(Duration, Moment);

impl Loss {
    fn at(self, now: Moment) -> Duration {
        self.0.mul_f64((-now.since(self.1).div_duration_f64(MEMORY)).exp())
    }
}

#[derive(Default)]
pub struct SlowGateways {
    outliers: Outliers<NodeId>,
    /// Of those that are slow.
    losses: BTreeMap<NodeId, Loss>,
    out: BTreeSet<NodeId>,
    /// How many may be out, and when that is next worked out.
    places: usize,
    next_count: Moment,
}

impl SlowGateways {
    /// Takes the time that one gateway has lost since its last report. `fleet` counts them all, and is dear.
    pub fn hear(&mut self, node: NodeId, lost: Duration, fleet: impl FnOnce() -> usize, now: Moment) {
        let is_slow = self.outliers.add_delay(node, lost, now);
        if !is_slow && !self.is_out(node, now) {
            return;
        }
        let earlier = self.losses.get(&node).copied().unwrap_or_default();
        let loss = earlier.at(now) + lost;
        self.losses.insert(node, Loss(loss, now));
        if self.is_out(node, now) {
            return;
        }
        if now >= self.next_count {
            (self.places, self.next_count) = (fleet().div_ceil(ONE_IN), now + COUNT_EVERY);
            self.losses.retain(|&other, _| self.outliers.is_slow(other, now));
            self.out.retain(|other| self.losses.contains_key(other));
        }
        if self.out.len() >= self.places {
            let least = self.out.iter().map(|&other| (self.losses[&other].at(now), other)).min();
            // One that has only just been found slow has too little to be judged by.
            let Some((_, other)) = least.filter(|&(least, _)| loss > FAR_SLOWER * least.max(MEMORY / 10))
            else {
                return;
            };
            self.out.remove(&other);
        }
        self.out.insert(node);
        tracing::warn!("node {node} is slow beside the other gateways, so it asks for no new calls");
    }

    pub fn is_out(&self, node: NodeId, now: Moment) -> bool {
        self.out.contains(&node) && self.outliers.is_slow(node, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: NodeId = 110;

    #[test]
    fn a_tenth_of_a_fleet_is_out_when_two_fifths_lose_a_third_of_their_time_and_always_the_same_tenth() {
        let (mut gateways, mut ever_out) = (SlowGateways::default(), BTreeSet::new());
        for half_seconds in 1..=600 {
            let now = Moment(half_seconds * 500_000);
            for node in 0..FLEET {
                let lost = Duration::from_millis(if node % 5 < 2 { 170 } else { 20 });
                gateways.hear(node, lost, || FLEET as usize, now);
            }
            ever_out.extend((0..FLEET).filter(|&node| gateways.is_out(node, now)));
        }
        let slow = (0..FLEET).filter(|&node| gateways.outliers.is_slow(node, Moment(300_000_000)));
        assert_eq!((slow.count(), ever_out.len()), (44, 11));
        assert!(ever_out.iter().all(|node| node % 5 < 2));
    }

    #[test]
    fn a_machine_that_falls_far_sicker_than_the_tenth_that_are_out_takes_the_place_of_one() {
        let (mut gateways, sick) = (SlowGateways::default(), FLEET - 1);
        for half_seconds in 1..=180 {
            let now = Moment(half_seconds * 500_000);
            for node in 0..FLEET {
                let usual = if node % 5 < 2 { 170 } else { 20 };
                let lost =
                    Duration::from_millis(if node == sick && half_seconds > 120 { 450 } else { usual });
                gateways.hear(node, lost, || FLEET as usize, now);
            }
        }
        let out = Vec::from_iter((0..FLEET).filter(|&node| gateways.is_out(node, Moment(90_000_000))));
        assert!(out.len() == 11 && out.contains(&sick), "{out:?}");
    }
}
