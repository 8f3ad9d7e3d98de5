//! Which agent fills each of an app's slots.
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

use wire::Moment;
use wire::map::NodeId;
use wire::message::fleet::{Berth, Roll, Stage};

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
}

impl Offer {
    pub fn new(roll: &Roll, machine_busy: f32) -> Offer {
        Offer { cores: roll.cores, room: roll.room, calm: machine_busy < CALM, taken: 0, welcomed: 0 }
    }

    fn has_room(&self) -> bool {
        self.taken < self.room
    }

    fn has_spare_core(&self) -> bool {
        self.taken < self.cores
    }

    /// Executors a core, in thousandths, if it ran `more` besides.
    fn crowding(&self, more: u32) -> u64 {
        u64::from(self.taken + more) * 1000 / u64::from(self.cores.max(1))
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

    /// Leaves each slot where it is if it can, and gives the rest to the least crowded agents.
    pub fn revise(
        &mut self,
        count: u32,
        berths: &[(NodeId, Berth)],
        offers: &mut BTreeMap<NodeId, Offer>,
        now: Moment,
    ) {
        self.slots.resize(count as usize, Slot::Wanted);
        let mut take =
            |node| offers.get_mut(&node).filter(|it| it.has_room()).map(|it| it.taken += 1).is_some();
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
        if steps && vacant == 0 {
            (0..=count / 100).for_each(|_| self.even_out(offers));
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

    /// Gives each slot of a kind to the least crowded agent that `accepts` it.
    fn fill(
        &mut self,
        kind: Slot,
        offers: &mut BTreeMap<NodeId, Offer>,
        mut accepts: impl FnMut(&mut Offer) -> bool,
    ) {
        let next = |node: NodeId, offer: &Offer| offer.has_room().then(|| Reverse((offer.crowding(1), node)));
        let mut queue: BinaryHeap<_> = offers.iter().filter_map(|(&node, offer)| next(node, offer)).collect();
        let mut vacant = self.slots.iter_mut().filter(|slot| **slot == kind).peekable();
        while let Some(slot) = vacant.peek_mut()
            && let Some(Reverse((_, node))) = queue.pop()
        {
            let offer = offers.get_mut(&node).expect("the queue holds only agents with offers");
            if accepts(offer) {
                (**slot, offer.taken) = (Slot::On(node), offer.taken + 1);
                queue.extend(next(node, offer));
                vacant.next();
            }
        }
    }

    /// Moves a slot of the most crowded agent, if some other would be less crowded with it. The slot
    /// starts with a cold cache, so that must be one that can spare the time.
    fn even_out(&mut self, offers: &mut BTreeMap<NodeId, Offer>) {
        let able =
            offers.iter().filter(|(_, offer)| offer.has_room() && (offer.calm || offer.has_spare_core()));
        let best = able.map(|(&node, offer)| (offer.crowding(1), node)).min();
        let worst = offers.iter().map(|(&node, offer)| (offer.crowding(0), node)).max();
        if let Some(((after, to), (before, from))) = best.zip(worst)
            && after < before
            && let Some(slot) = self.slots.iter_mut().rfind(|slot| **slot == Slot::On(from))
        {
            *slot = Slot::On(to);
            offers.entry(from).and_modify(|offer| offer.taken -= 1);
            offers.entry(to).and_modify(|offer| offer.taken += 1);
        }
    }

    /// Who is to run each slot. An agent that a slot has moved from keeps it until its successor
    /// serves, so that the slot is never empty.
    pub fn holders(&self, berths: &[(NodeId, Berth)]) -> impl Iterator<Item = (NodeId, u32)> {
        let serving = || berths.iter().filter(|(_, berth)| berth.stage == Stage::Serving);
        let mut settled = vec![false; self.slots.len()];
        for (node, berth) in serving() {
            if self.slots.get(berth.slot as usize) == Some(&Slot::On(*node)) {
                settled[berth.slot as usize] = true;
            }
        }
        let caretakers = serving().filter(move |(_, berth)| settled.get(berth.slot as usize) == Some(&false));
        let planned = (0..).zip(&self.slots).filter_map(|(slot, planned)| match *planned {
            Slot::On(node) => Some((node, slot)),
            Slot::Wanted | Slot::Orphan => None,
        });
        planned.chain(caretakers.map(|(node, berth)| (*node, berth.slot)))
    }
}
