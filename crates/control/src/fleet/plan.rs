//! Which agent fills each of an app's slots.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use wire::Moment;
use wire::map::NodeId;
use wire::message::fleet::{Berth, Stage};

/// A moved slot starts with a cold cache, so evening out goes by one slot in a hundred at a time.
const EVEN_OUT_EVERY: Duration = Duration::from_secs(1);

/// What an agent can run.
pub struct Offer {
    pub cores: u32,
    pub room: u32,
    /// By the plans revised so far in this round.
    pub taken: u32,
}

impl Offer {
    /// Executors a core, in thousandths, if it ran `more` besides.
    fn crowding(&self, more: u32) -> u64 {
        u64::from(self.taken + more) * 1000 / u64::from(self.cores.max(1))
    }
}

pub struct Plan {
    slots: Vec<Option<NodeId>>,
    evened_out: Moment,
}

impl Plan {
    /// The plan that the running executors already follow.
    pub fn adopt(berths: &[(NodeId, Berth)], now: Moment) -> Plan {
        let mut slots = Vec::new();
        for stage in [Stage::Serving, Stage::Starting] {
            for (node, berth) in berths.iter().filter(|(_, berth)| berth.stage == stage) {
                slots.resize(slots.len().max(berth.slot as usize + 1), None);
                slots[berth.slot as usize].get_or_insert(*node);
            }
        }
        Plan { slots, evened_out: now }
    }

    pub fn unplaced(&self) -> usize {
        self.slots.iter().filter(|slot| slot.is_none()).count()
    }

    /// Leaves each slot where it is if it can, and gives the rest to the least crowded agents.
    pub fn revise(&mut self, count: u32, offers: &mut BTreeMap<NodeId, Offer>, now: Moment) {
        self.slots.resize(count as usize, None);
        for slot in &mut self.slots {
            match slot.and_then(|node| offers.get_mut(&node)) {
                Some(offer) if offer.taken < offer.room => offer.taken += 1,
                _ => *slot = None,
            }
        }
        if now >= self.evened_out + EVEN_OUT_EVERY {
            self.evened_out = now;
            (0..=count / 100).for_each(|_| self.even_out(offers));
        }
        let next = |node: NodeId, offer: &Offer| {
            (offer.taken < offer.room).then(|| Reverse((offer.crowding(1), node)))
        };
        let mut queue: BinaryHeap<_> = offers.iter().filter_map(|(&node, offer)| next(node, offer)).collect();
        for slot in self.slots.iter_mut().filter(|slot| slot.is_none()) {
            let Some(Reverse((_, node))) = queue.pop() else { break };
            let offer = offers.get_mut(&node).expect("the queue holds only agents with offers");
            (*slot, offer.taken) = (Some(node), offer.taken + 1);
            queue.extend(next(node, offer));
        }
    }

    /// Frees a slot of the most crowded agent, if some other would be less crowded with it.
    fn even_out(&mut self, offers: &mut BTreeMap<NodeId, Offer>) {
        let best =
            offers.values().filter(|offer| offer.taken < offer.room).map(|offer| offer.crowding(1)).min();
        let Some((&node, worst)) = offers.iter_mut().max_by_key(|(_, offer)| offer.crowding(0)) else {
            return;
        };
        if best.is_some_and(|best| best < worst.crowding(0))
            && let Some(slot) = self.slots.iter_mut().rfind(|slot| **slot == Some(node))
        {
            (*slot, worst.taken) = (None, worst.taken - 1);
        }
    }

    /// Who is to run each slot. An agent that a slot has moved from keeps it until its successor
    /// serves, so that the slot is never empty.
    pub fn holders(&self, berths: &[(NodeId, Berth)]) -> impl Iterator<Item = (NodeId, u32)> {
        let serving = || berths.iter().filter(|(_, berth)| berth.stage == Stage::Serving);
        let mut settled = vec![false; self.slots.len()];
        for (node, berth) in serving() {
            if self.slots.get(berth.slot as usize) == Some(&Some(*node)) {
                settled[berth.slot as usize] = true;
            }
        }
        let caretakers = serving().filter(move |(_, berth)| settled.get(berth.slot as usize) == Some(&false));
        let planned = (0..).zip(&self.slots).filter_map(|(slot, node)| Some(((*node)?, slot)));
        planned.chain(caretakers.map(|(node, berth)| (*node, berth.slot)))
    }
}
