//! Which agent fills each of an app's slots.
//!
//! A machine that needs executors for its own gateway's calls comes first, and otherwise the least crowded.
//!
//! Slots that an operator or the load asks for are filled at once. One whose agent has gone is an
//! **orphan**, and is in no such hurry. Its users are spread over the other executors already. Where
//! those have every core, a successor adds no capacity, only a cold cache, and when a zone is lost a
//! third of the fleet would start cold on machines that have just taken on half as much again. So an
//! orphan goes at once only to a spare core, soon to a calm machine, and otherwise in a trickle. If
//! its agent comes back first, it has the slot again, warm.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::NodeId;
use hence_wire::message::fleet::{Berth, Roll, Stage};

use super::scaler::Scaler;

/// In each step, a calm machine may take an orphan for each core, and one slot in a hundred may move
/// to even out the fleet.
const STEP: Duration = Duration::from_secs(1);
/// How many orphans a step places on machines that are not calm.
const TRICKLE: u32 = 4;
/// A machine is calm while less than this share of it is busy.
const CALM: f32 = 0.5;

/// What an agent can run.
pub struct Offer {
    cores: u32,
    room: u32,
    calm: bool,
    /// By the plans revised so far in this round.
    taken: u32,
    /// How many of those are orphans that it has just been given for being calm.
    welcomed: u32,
    /// Of the app whose plan is being revised: the slots that it has, and those that its gateway's calls need.
    held: u32,
    needed: u32,
}

/// What an executor is to its machine, from the most wanted to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    /// Without it, its gateway's calls would all cross the network.
    First,
    Needed,
    Surplus,
}

impl Offer {
    pub fn new(roll: &Roll, machine_busy: f32) -> Offer {
        Offer {
            cores: roll.cores,
            room: roll.room,
            calm: machine_busy < CALM,
            taken: 0,
            welcomed: 0,
            held: 0,
            needed: 0,
        }
    }

    fn has_room(&self) -> bool {
        self.taken < self.room
    }

    fn has_spare_core(&self) -> bool {
        self.taken < self.cores
    }

    fn take(&mut self) {
        self.taken += 1;
        self.held += 1;
    }

    fn give_up(&mut self) {
        self.taken -= 1;
        self.held -= 1;
    }

    /// If it ran `more` besides, returns the worth of its last executor, and its executors a core in
    /// thousandths. The lowest rank has the best claim to a slot.
    fn rank(&self, more: u32) -> (Worth, u64) {
        let worth = match self.held + more {
            held if held > self.needed => Worth::Surplus,
            0 | 1 => Worth::First,
            _ => Worth::Needed,
        };
        (worth, u64::from(self.taken + more) * 1000 / u64::from(self.cores.max(1)))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Wanted,
    Orphan,
    On(NodeId),
}

pub struct Plan {
    slots: Vec<Slot>,
    stepped: Moment,
    /// What is left of this step's trickle.
    trickle: u32,
    unplaceable: usize,
}

impl Plan {
    /// The plan that the running executors already follow.
    pub fn adopt(berths: &[(NodeId, Berth)], now: Moment) -> Plan {
        let staying = berths.iter().filter(|(_, berth)| berth.stage != Stage::Leaving);
        let count = staying.map(|(_, berth)| berth.slot as usize + 1).max().unwrap_or(0);
        Plan { slots: vec![Slot::Orphan; count], stepped: now, trickle: TRICKLE, unplaceable: 0 }
    }

    /// How many slots no agent has room for.
    pub fn unplaceable(&self) -> usize {
        self.unplaceable
    }

    /// Leaves each slot where it is if it can, and gives the rest to the agents with the best claims.
    pub fn revise(
        &mut self,
        scaler: &Scaler,
        berths: &[(NodeId, Berth)],
        offers: &mut BTreeMap<NodeId, Offer>,
        now: Moment,
    ) {
        for (&node, offer) in offers.iter_mut() {
            offer.held = 0;
            offer.needed = scaler.local_need(node);
        }
        let count = scaler.target();
        self.slots.resize(count as usize, Slot::Wanted);
        let mut take = |node| offers.get_mut(&node).filter(|it| it.has_room()).map(Offer::take).is_some();
        for slot in &mut self.slots {
            if matches!(*slot, Slot::On(node) if !take(node)) {
                *slot = Slot::Orphan;
            }
        }
        for stage in [Stage::Serving, Stage::Starting] {
            for &(node, berth) in berths.iter().filter(|(_, berth)| berth.stage == stage) {
                if self.slots.get(berth.slot as usize) == Some(&Slot::Orphan) && take(node) {
                    self.slots[berth.slot as usize] = Slot::On(node);
                }
            }
        }

        self.fill(Slot::Wanted, offers, |_| true);
        let steps = now >= self.stepped + STEP;
        if steps {
            (self.stepped, self.trickle) = (now, TRICKLE);
        }
        self.place_orphans(steps, offers);
        let vacant = self.slots.iter().filter(|slot| !matches!(slot, Slot::On(_))).count();
        if vacant == 0 {
            // A slot that is worth more to another machine does not wait for a step.
            while self.even_out(offers, |to, from| to < from) {}
        }
        if steps && vacant == 0 {
            (0..=count / 100).for_each(|_| _ = self.even_out(offers, |_, _| true));
        }
        let room: usize = offers.values().map(|offer| (offer.room - offer.taken) as usize).sum();
        self.unplaceable = vacant.saturating_sub(room);
    }

    fn place_orphans(&mut self, steps: bool, offers: &mut BTreeMap<NodeId, Offer>) {
        self.fill(Slot::Orphan, offers, |offer| offer.has_spare_core());
        self.fill(Slot::Orphan, offers, |offer| {
            let welcomes = steps && offer.calm && offer.welcomed < offer.cores;
            offer.welcomed += u32::from(welcomes);
            welcomes
        });
        let mut trickle = self.trickle;
        self.fill(Slot::Orphan, offers, |_| trickle.checked_sub(1).map(|left| trickle = left).is_some());
        self.trickle = trickle;
    }

    /// Gives each slot of a kind to the agent with the best claim that `accepts` it.
    fn fill(
        &mut self,
        kind: Slot,
        offers: &mut BTreeMap<NodeId, Offer>,
        mut accepts: impl FnMut(&mut Offer) -> bool,
    ) {
        let next = |node: NodeId, offer: &Offer| offer.has_room().then(|| Reverse((offer.rank(1), node)));
        let mut queue: BinaryHeap<_> = offers.iter().filter_map(|(&node, offer)| next(node, offer)).collect();
        let mut vacant = self.slots.iter_mut().filter(|slot| **slot == kind).peekable();
        while let Some(slot) = vacant.peek_mut()
            && let Some(Reverse((_, node))) = queue.pop()
        {
            let offer = offers.get_mut(&node).expect("the queue holds only agents with offers");
            if accepts(offer) {
                **slot = Slot::On(node);
                offer.take();
                queue.extend(next(node, offer));
                vacant.next();
            }
        }
    }

    /// Moves a slot from the agent with the worst claim to one with a better, if it `is_due` by its worth to
    /// each. The slot starts cold, so that must be one that can spare the time. Returns whether one moved.
    fn even_out(
        &mut self,
        offers: &mut BTreeMap<NodeId, Offer>,
        is_due: impl Fn(Worth, Worth) -> bool,
    ) -> bool {
        let able =
            offers.iter().filter(|(_, offer)| offer.has_room() && (offer.calm || offer.has_spare_core()));
        let best = able.map(|(&node, offer)| (offer.rank(1), node)).min();
        let worst = offers.iter().map(|(&node, offer)| (offer.rank(0), node)).max();
        if let Some(((after, to), (before, from))) = best.zip(worst)
            && after < before
            && is_due(after.0, before.0)
            && let Some(slot) = self.slots.iter_mut().rfind(|slot| **slot == Slot::On(from))
        {
            *slot = Slot::On(to);
            offers.entry(from).and_modify(Offer::give_up);
            offers.entry(to).and_modify(Offer::take);
            return true;
        }
        false
    }

    /// Who is to run each slot. An agent that a slot has moved from keeps it until its successor
    /// serves, so that the slot is never empty, and a slow start is not wasted.
    pub fn holders(&self, berths: &[(NodeId, Berth)]) -> impl Iterator<Item = (NodeId, u32)> {
        let serving = || berths.iter().filter(|(_, berth)| berth.stage == Stage::Serving);
        let mut settled = vec![false; self.slots.len()];
        for (node, berth) in serving() {
            if self.slots.get(berth.slot as usize) == Some(&Slot::On(*node)) {
                settled[berth.slot as usize] = true;
            }
        }
        let staying = berths.iter().filter(|(_, berth)| berth.stage != Stage::Leaving);
        let caretakers = staying.filter(move |(_, berth)| settled.get(berth.slot as usize) == Some(&false));
        let planned = (0..).zip(&self.slots).filter_map(|(slot, planned)| match *planned {
            Slot::On(node) => Some((node, slot)),
            Slot::Wanted | Slot::Orphan => None,
        });
        planned.chain(caretakers.map(|(node, berth)| (*node, berth.slot)))
    }
}
