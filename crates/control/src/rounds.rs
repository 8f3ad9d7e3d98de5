//! How a controller reaches every gateway for a barrier, in a time that does not grow with the fleet.
//!
//! Up to four gateways are asked directly. More are divided into about as many **groups** as each has members. In each
//! **round** the controller asks one of each group, its **delegate**, which asks the rest and sends back all that they said. So
//! a round takes two round trips, and no machine's share of it is more than the square root of the fleet.
//!
//! A gateway's group goes by a hash of its address. So all controllers make the same groups, a gateway has links only within its own,
//! and one that joins or leaves moves no other. Groups split in two when the fleet has grown fourfold.
//!
//! Members take turns at being the delegate. That spreads the work, and one that is dead or cut off from its group costs a round,
//! with nobody having to notice. Rounds also carry up which barriers wait, and down what has been cleared. So while they go
//! on, a barrier costs no message of its own.

use std::net::IpAddr;
use std::time::Duration;

use hence_wire::message::floors::{Floors, Round};
use hence_wire::{Address, Io, Moment, Peer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// So many gateways are asked directly, and there are never fewer groups.
pub const MIN_GROUPS: usize = 4;
/// Rounds are a tick apart for every `MIN_GROUPS` gateways, up to this many ticks.
const MAX_TICKS_APART: usize = 2;

/// The ways to a gateway.
#[derive(Clone, Copy)]
pub struct Contact {
    /// The connection of its last renewal.
    pub peer: Peer,
    pub address: Option<Address>,
}

/// Whether so many gateways are asked in groups.
pub fn are_grouped(gateways: usize) -> bool {
    gateways > MIN_GROUPS
}

fn hash(address: Address) -> u64 {
    let seed = address.port().into();
    match address.ip() {
        IpAddr::V4(ip) => xxh3_64_with_seed(&ip.octets(), seed),
        IpAddr::V6(ip) => xxh3_64_with_seed(&ip.octets(), seed),
    }
}

#[derive(Default)]
pub struct Rounds {
    begun: usize,
    next: Moment,
}

impl Rounds {
    /// When the next may begin.
    pub fn due(&self) -> Moment {
        self.next
    }

    pub fn begin(&mut self, round: Round, gateways: Vec<Contact>, tick: Duration, io: &mut dyn Io) {
        self.begun += 1;
        self.next = io.now() + tick * (gateways.len() / MIN_GROUPS).min(MAX_TICKS_APART) as u32;
        let count = gateways.len().isqrt().max(MIN_GROUPS).next_power_of_two() as u64;
        let is_grouped = are_grouped(gateways.len());
        let mut groups = vec![Vec::new(); count as usize];
        for gateway in gateways {
            match gateway.address.filter(|_| is_grouped) {
                Some(address) => groups[(hash(address) % count) as usize].push(gateway),
                None => groups.push(vec![gateway]),
            }
        }
        for group in groups.iter().filter(|group| !group.is_empty()) {
            let delegate = group[self.begun % group.len()];
            let others = group.iter().filter(|it| it.address != delegate.address).flat_map(|it| it.address);
            io.send(delegate.peer, Floors::Begin { round, others: others.collect() }.into());
        }
    }
}
