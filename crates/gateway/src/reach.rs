//! Which of an app's executors this gateway turns to.
//!
//! If every gateway uses every executor, a fleet has gateways × executors connections, each too quiet
//! to batch, and every request crosses the network twice more. With [`hence_wire::Routing::Local`] a gateway
//! keeps to the executors of its own machine, and leaves it to clients to bring a user to the same
//! gateway each time. For when those fail or are full it has a few *neighbours* on other machines,
//! always the same, so that trouble everywhere does not bring the product back.
//!
//! On its own machine it **packs** requests onto as few executors as their CPU time calls for. A busy
//! executor finds its code and data in the processor's caches, and is seldom asleep when a request comes.
//! The others are **spares**. They take what overflows and the place of one that dies, and a small
//! share of the affinities keeps them warm for that.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use hence_wire::map::MachineId;
use hence_wire::message::invoke::Roster;
use hence_wire::{Address, Moment, TableSet};

/// Enough that losing a failure domain is unlikely to take them all.
const NEIGHBOURS: usize = 6;
/// An app with more executors than this runs on a fleet.
const FLEET: usize = 64;
/// The share of a core that each packed executor should use. Above it, requests begin to queue.
const TARGET_UTILIZATION: f32 = 0.65;
/// The packed executors stay as many as they had to be at any time in this long.
const PEAK_LASTS: Duration = Duration::from_secs(3);
/// One affinity in this many is spread over the spares too.
const WARMING_ONE_IN: u64 = 64;

#[derive(Default)]
pub struct Reach {
    pub all: Arc<Roster>,
    /// Each keeps its place while others come and go, and so keeps its users.
    pub home: Roster,
    /// The first few of `home`, which get nearly all requests.
    packed: Roster,
    /// How many executors the load has lately needed, and when it last did. Until the agent says, all are used.
    needed: Option<(usize, Moment)>,
    /// One executor on each of a few other machines.
    pub neighbours: Roster,
    /// Whether its own node runs executors, so that one will start there if it has none.
    pub expects_home: bool,
}

impl Reach {
    /// `host` is this gateway's, if routing is local. All the work of that is here, and none in a request.
    pub fn follow(&mut self, all: Arc<Roster>, host: Option<MachineId>) {
        self.all = all;
        let Some(host) = host else {
            self.settle(&[]);
            return self.neighbours.slots.clear();
        };
        let (mut here, mut nearest) = (Vec::new(), BTreeMap::<u64, Address>::new());
        for &executor in self.all.slots.iter().flatten() {
            let machine = self.all.machine_of(executor);
            if machine == host {
                here.push(executor);
                continue;
            }
            let rank = nearness(host, machine);
            if nearest.len() < NEIGHBOURS || nearest.last_key_value().is_some_and(|(&last, _)| rank <= last) {
                nearest.entry(rank).and_modify(|first| *first = executor.min(*first)).or_insert(executor);
            }
            if nearest.len() > NEIGHBOURS {
                nearest.pop_last();
            }
        }
        self.settle(&here);
        self.neighbours.slots = nearest.into_values().map(Some).collect();
    }

    fn settle(&mut self, here: &[Address]) {
        let (slots, mut unplaced) = (&mut self.home.slots, here.iter().copied().collect::<TableSet<_>>());
        slots.iter_mut().for_each(|slot| *slot = slot.filter(|executor| unplaced.remove(executor)));
        let mut newcomers = here.iter().copied().filter(|executor| unplaced.contains(executor));
        slots.iter_mut().filter(|slot| slot.is_none()).for_each(|slot| *slot = newcomers.next());
        slots.extend(newcomers.map(Some));
        while slots.pop_if(|slot| slot.is_none()).is_some() {}
        self.pack();
    }

    /// Takes the agent's word for how many cores the app's executors on this machine keep busy.
    pub fn observe_load(&mut self, cores: f32, now: Moment) {
        let needed = ((cores / TARGET_UTILIZATION).ceil() as usize).max(1);
        if self.needed.is_none_or(|(peak, at)| needed >= peak || now.since(at) >= PEAK_LASTS) {
            self.needed = Some((needed, now));
            self.pack();
        }
    }

    fn pack(&mut self) {
        let needed = self.needed.map_or(usize::MAX, |(needed, _)| needed);
        let mut filled = self.home.slots.iter().enumerate().filter(|(_, slot)| slot.is_some());
        let end = filled.nth(needed - 1).map_or(self.home.slots.len(), |(last, _)| last + 1);
        self.packed.slots = self.home.slots[..end].to_vec();
    }

    /// Gives a dead executor's affinities to a spare for good, as its replacement will start cold.
    pub fn demote(&mut self, dead: Address) {
        let (packed, spares) = self.home.slots.split_at_mut(self.packed.slots.len());
        if let Some(slot) = packed.iter_mut().find(|slot| **slot == Some(dead))
            && let Some(first) = spares.iter().position(Option::is_some)
        {
            std::mem::swap(slot, &mut spares[first]);
            spares[first..].rotate_left(1);
            self.pack();
        }
    }

    /// Returns the executors of this machine that a request should try first, given its affinity's hash.
    pub fn preferred(&self, hash: u64) -> &Roster {
        if hash.is_multiple_of(WARMING_ONE_IN) { &self.home } else { &self.packed }
    }

    /// Whether there is an executor on this machine, and routing is local.
    pub fn has_home(&self) -> bool {
        !self.home.slots.is_empty()
    }

    /// Whether to wait for an executor of its own among its neighbours. In a fleet, it would otherwise connect to another for each call.
    pub fn keeps_to_neighbours(&self) -> bool {
        self.expects_home && self.all.slots.len() > FLEET && self.neighbours.slots.len() == NEIGHBOURS
    }

    pub fn is_empty(&self) -> bool {
        self.all.slots.iter().all(Option::is_none)
    }
}

/// An arbitrary order of machines that differs for each host, so that none is everybody's neighbour.
fn nearness(host: MachineId, other: MachineId) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((host, other))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn executor(slot: usize) -> Address {
        ([10, 0, 0, (slot % 150) as u8], (slot / 150) as u16).into()
    }

    fn follow(reach: &mut Reach, host: usize, serves: impl Fn(usize) -> bool) {
        let slots = (0..3000).map(|slot| serves(slot).then(|| executor(slot))).collect();
        reach.follow(
            Arc::new(Roster { slots, ..Roster::default() }),
            Some(MachineId::At(executor(host).ip())),
        );
    }

    #[test]
    fn a_death_moves_no_other_executor() {
        let mut reach = Reach::default();
        follow(&mut reach, 7, |_| true);
        let (mut home, neighbours) = (reach.home.clone(), reach.neighbours.clone());
        assert_eq!((home.slots.len(), neighbours.slots.len()), (20, NEIGHBOURS));
        follow(&mut reach, 7, |slot| slot != 157);
        home.slots[1] = None;
        assert_eq!((&reach.home, &reach.neighbours), (&home, &neighbours));
        follow(&mut reach, 7, |slot| slot % 150 != 7);
        assert!(!reach.has_home());
    }

    #[test]
    fn it_packs_as_the_load_needs_and_a_spare_inherits_from_the_dead() {
        let mut reach = Reach::default();
        follow(&mut reach, 7, |_| true);
        let home = reach.home.slots.clone();
        let mut packed_at = |seconds: u64, cores| {
            reach.observe_load(cores, Moment(seconds * 1_000_000));
            reach.preferred(1).slots.len()
        };
        let loads = [(0, 0.0), (1, 0.9), (2, 99.0), (3, 1.5), (6, 1.5)];
        assert_eq!(loads.map(|(seconds, cores)| packed_at(seconds, cores)), [1, 2, 20, 20, 3]);
        reach.demote(home[1].unwrap());
        assert_eq!(reach.preferred(1).slots, [home[0], home[3], home[2]]);
        assert_eq!(reach.preferred(0).slots.last(), Some(&home[1]));
    }

    #[test]
    fn no_machine_is_everybodys_neighbour() {
        let mut chosen = hence_wire::Table::<_, usize>::default();
        for host in 0..150 {
            let mut reach = Reach::default();
            follow(&mut reach, host, |_| true);
            reach.neighbours.slots.iter().for_each(|&other| *chosen.entry(other).or_default() += 1);
        }
        assert!(chosen.values().all(|&times| times <= 3 * NEIGHBOURS));
    }
}
