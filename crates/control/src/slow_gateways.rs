//! Which gateways ask their balancer for no new calls, because their machines keep stalling and the others do not.
//!
//! Such a machine's users go to caches that do not have their keys, on machines that must find room for them. Where hosts are
//! shared, a third of a fleet may be slower than the rest, and the rest cannot take so many. So **at most a tenth are out**, and
//! one that is out keeps its place for as long as it is slow, since every exchange would move two machines' users.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::flow::Outliers;
use hence_wire::map::NodeId;

const ONE_IN: usize = 10;

#[derive(Default)]
pub struct SlowGateways {
    outliers: Outliers<NodeId>,
    out: BTreeSet<NodeId>,
}

impl SlowGateways {
    /// Takes the time that one gateway has lost since its last report. `fleet` counts them all, and is dear.
    pub fn hear(&mut self, node: NodeId, lost: Duration, fleet: impl FnOnce() -> usize, now: Moment) {
        if !self.outliers.add_delay(node, lost, now) || self.is_out(node, now) {
            return;
        }
        self.out.retain(|&other| self.outliers.is_slow(other, now));
        if self.out.len() < fleet().div_ceil(ONE_IN) {
            self.out.insert(node);
            tracing::warn!("node {node} is slow beside the other gateways, so it asks for no new calls");
        }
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
}
