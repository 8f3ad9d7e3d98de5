//! How a controller reaches every gateway for a barrier, in a time that does not grow with the fleet.
//!
//! Up to four gateways are asked directly. More are divided into about as many **groups** as each has members. In each
//! **round** the controller asks one of each group, its **delegate**, which asks the rest and sends back all that they said. So
//! a round takes two round trips, and no machine's share of it is more than the square root of the fleet.
//!
//! Members take turns at being the delegate. That spreads the work, and one that is dead or cut off from its group costs a round,
//! with nobody having to notice. Rounds also carry up which barriers wait, and down what has been cleared. So while they go
//! on, a barrier costs no message of its own.

use std::time::Duration;

use hence_wire::message::floors::{Floors, Round};
use hence_wire::{Address, Io, Moment, Peer};

/// So many gateways are asked directly, and there are never fewer groups.
const MIN_GROUPS: usize = 4;
/// Rounds are a tick apart for every `MIN_GROUPS` gateways, up to this many ticks.
const MAX_TICKS_APART: usize = 2;
/// A request waits until its machine's cache has reached the floor, and the more caches there are, the later is the last. So
/// floors trail by this much more for each gateway beyond `MIN_GROUPS`: a few barriers wait, so that many reads need not.
const CACHE_LAG_A_GATEWAY: Duration = Duration::from_millis(2);
const MAX_CACHE_LAG: Duration = Duration::from_millis(40);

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

/// How much longer floors trail the frontier, with so many gateways.
pub fn cache_lag(gateways: usize) -> Duration {
    (CACHE_LAG_A_GATEWAY * gateways.saturating_sub(MIN_GROUPS) as u32).min(MAX_CACHE_LAG)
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

    pub fn begin(&mut self, round: Round, mut gateways: Vec<Contact>, tick: Duration, io: &mut dyn Io) {
        self.begun += 1;
        self.next = io.now() + tick * (gateways.len() / MIN_GROUPS).min(MAX_TICKS_APART) as u32;
        let size = gateways.len().div_ceil(gateways.len().isqrt().max(MIN_GROUPS)).max(1);
        // All controllers so make the same groups, and a gateway has links only within its own.
        gateways.sort_unstable_by_key(|it| (it.address, it.peer));
        let (unlisted, listed) = gateways.split_at(gateways.partition_point(|it| it.address.is_none()));
        for group in unlisted.chunks(1).chain(listed.chunks(size)) {
            let delegate = group[self.begun % group.len()];
            let others = group.iter().filter(|it| it.address != delegate.address).flat_map(|it| it.address);
            io.send(delegate.peer, Floors::Begin { round, others: others.collect() }.into());
        }
    }
}
