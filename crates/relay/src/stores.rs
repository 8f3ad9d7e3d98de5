use std::time::Duration;

use wire::map::{Map, NodeId, Range};
use wire::{Moment, Table};

const SOONEST_HEDGE: Duration = Duration::from_millis(5);
const LATEST_HEDGE: Duration = Duration::from_millis(100);
/// A hedge costs this many answers, and no more than `MOST_SAVED` are kept for that. So hedging
/// covers a stall, but cannot double the load on stores that are slow because they are full.
const HEDGE_COST: u32 = 8;
const MOST_SAVED: u32 = 256 * HEDGE_COST;

/// What the relay has learnt of the stores: which to avoid, and how long an answer should take.
#[derive(Default)]
pub struct Stores {
    avoided: Table<NodeId, Moment>,
    /// A moving average.
    round_trip: Duration,
    last_heard: Table<NodeId, Moment>,
    /// What hedges have cost that answers have not yet paid for.
    spent: u32,
}

impl Stores {
    /// Every store that may be able to answer for a range.
    pub fn candidates(range: &Range) -> impl Iterator<Item = NodeId> {
        range.replicas.iter().chain(&range.leaving).copied().chain(range.joining.iter().map(|step| step.to))
    }

    /// Lower is better. Each zone has a replica of each range and relays of its own, so keeping to
    /// the zone also spreads the load.
    pub fn rank(
        &self,
        store: NodeId,
        range: &Range,
        map: &Map,
        here: NodeId,
        now: Moment,
    ) -> impl Ord + use<> {
        let zone = |node| map.nodes.get(&node).map(|node| &node.zone);
        let spread = (u64::from(store) << 32 | u64::from(here)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (self.avoids(store, now), !range.replicas.contains(&store), zone(store) != zone(here), spread)
    }

    pub fn avoids(&self, store: NodeId, now: Moment) -> bool {
        self.avoided.get(&store).is_some_and(|&until| now < until)
    }

    pub fn avoid(&mut self, store: NodeId, until: Moment) {
        self.avoided.insert(store, until);
    }

    /// Whether a get that was `sent` then and is overdue may go to another store too. One that is
    /// with a store that has been quite silent for long always may.
    pub fn may_hedge(&mut self, store: NodeId, sent: Moment, now: Moment) -> bool {
        let heard = self.last_heard.get(&store).map_or(sent, |&heard| heard.max(sent));
        let is_affordable = self.spent < MOST_SAVED;
        self.spent += if is_affordable { HEDGE_COST } else { 0 };
        is_affordable || now.since(heard) > LATEST_HEDGE
    }

    pub fn answered(&mut self, store: NodeId, sent: Moment, now: Moment) {
        let took = now.since(sent);
        self.last_heard.insert(store, now);
        self.spent = self.spent.saturating_sub(1);
        if took <= self.hedge_after() * 2 {
            self.avoided.remove(&store);
        }
        self.round_trip = (self.round_trip * 63 + took.min(LATEST_HEDGE)) / 64;
    }

    pub fn hedge_after(&self) -> Duration {
        (self.round_trip * 4).clamp(SOONEST_HEDGE, LATEST_HEDGE)
    }
}
