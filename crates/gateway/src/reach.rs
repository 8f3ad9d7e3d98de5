//! Which of an app's executors this gateway turns to.
//!
//! If every gateway uses every executor, a fleet has gateways × executors connections, each too quiet
//! to batch, and every request crosses the network twice more. With [`wire::Routing::Local`] a gateway
//! keeps to the executors of its own machine, and leaves it to clients to bring a user to the same
//! gateway each time. For when those fail or are full it has a few *neighbours* on other machines,
//! always the same, so that trouble everywhere does not bring the product back.

use std::net::IpAddr;
use std::sync::Arc;

use lattice::Place;
use wire::message::invoke::Roster;
use wire::{Address, TableSet};

/// Enough that losing a failure domain is unlikely to take them all.
const NEIGHBOURS: usize = 6;

#[derive(Default)]
pub struct Reach {
    pub all: Arc<Roster>,
    /// Each keeps its place while others come and go, and so keeps its users.
    pub home: Roster,
    /// On as many machines.
    pub neighbours: Roster,
}

impl Reach {
    /// `host` is this gateway's, if routing is local. All the work of that is here, and none in a request.
    pub fn follow(&mut self, all: Arc<Roster>, host: Option<IpAddr>) {
        self.all = all;
        let Some(host) = host else {
            self.home.slots.clear();
            return self.neighbours.slots.clear();
        };
        let (here, mut elsewhere): (Vec<Address>, Vec<Address>) =
            self.all.slots.iter().flatten().partition(|executor| executor.ip() == host);
        self.settle(&here);
        let seed = Place::of(&host.to_string()).0;
        elsewhere.sort_by_cached_key(|executor| (nearness(seed, executor.ip()), executor.port()));
        elsewhere.dedup_by_key(|executor| executor.ip());
        self.neighbours.slots = elsewhere.into_iter().take(NEIGHBOURS).map(Some).collect();
    }

    fn settle(&mut self, here: &[Address]) {
        let (slots, mut unplaced) = (&mut self.home.slots, here.iter().copied().collect::<TableSet<_>>());
        slots.iter_mut().for_each(|slot| *slot = slot.filter(|executor| unplaced.remove(executor)));
        let mut newcomers = here.iter().copied().filter(|executor| unplaced.contains(executor));
        slots.iter_mut().filter(|slot| slot.is_none()).for_each(|slot| *slot = newcomers.next());
        slots.extend(newcomers.map(Some));
        while slots.pop_if(|slot| slot.is_none()).is_some() {}
    }

    /// Whether there is an executor on this machine, and routing is local.
    pub fn has_home(&self) -> bool {
        !self.home.slots.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.all.slots.iter().all(Option::is_none)
    }
}

/// An arbitrary order of machines that differs for each seed, so that none is everybody's neighbour.
fn nearness(seed: u64, host: IpAddr) -> u64 {
    let bits = match host {
        IpAddr::V4(address) => u128::from(address.to_bits()),
        IpAddr::V6(address) => address.to_bits(),
    };
    let stir = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    stir(stir(seed ^ bits as u64) ^ (bits >> 64) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn executor(slot: usize) -> Address {
        ([10, 0, 0, (slot % 150) as u8], (slot / 150) as u16).into()
    }

    fn follow(reach: &mut Reach, host: usize, serves: impl Fn(usize) -> bool) {
        let slots = (0..3000).map(|slot| serves(slot).then(|| executor(slot))).collect();
        reach.follow(Arc::new(Roster { slots, ..Roster::default() }), Some(executor(host).ip()));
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
    fn no_machine_is_everybodys_neighbour() {
        let mut chosen = wire::Table::<_, usize>::default();
        for host in 0..150 {
            let mut reach = Reach::default();
            follow(&mut reach, host, |_| true);
            reach.neighbours.slots.iter().for_each(|&other| *chosen.entry(other).or_default() += 1);
        }
        assert!(chosen.values().all(|&times| times <= 3 * NEIGHBOURS));
    }
}
