//! A gateway asks others what their clocks show, in case its own have stood still. `gateway/src/probes` has the design.

use serde::{Deserialize, Serialize};

use crate::{Address, Moment};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Probe {
    /// `check` is the last one that had closed when this was sent, at `asked` by the sender's clock.
    Ask {
        check: u64,
        asked: Moment,
    },
    Echo {
        check: u64,
        asked: Moment,
        reading: Reading,
    },
}

/// A gateway that another is to probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    pub address: Address,
    /// Whether it is in another zone. If the cluster has only one zone, every neighbour counts as far.
    pub is_far: bool,
}

/// What another process's clock showed. Only readings of the same `clock` can be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// Random, and new with each start of the process.
    pub clock: u64,
    pub shows: Moment,
}

impl Reading {
    pub fn is_before(self, other: Reading) -> bool {
        self.clock == other.clock && self.shows < other.shows
    }
}
