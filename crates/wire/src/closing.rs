//! How often ledgers close a time.
//!
//! Each closed time costs a packet from every leader to every store and relay, and then one from every relay to each of its
//! caches. That grows with the square of the fleet, so a large one closes only every second tick.

use std::time::Duration;

use crate::map::{Map, Role};

/// Up to this many pairs of a ledger and a follower, each tick is closed.
const MAX_STREAMS_A_TICK: usize = 256;

impl Map {
    /// Ledgers close the multiples of this. They need not agree on it, but the frontier moves least often if they do.
    pub fn closing_interval(&self) -> Duration {
        let followers = self.with_role(Role::Store).chain(self.with_role(Role::Relay)).count();
        self.settings.tick * if followers * self.ledgers.len() > MAX_STREAMS_A_TICK { 2 } else { 1 }
    }
}
