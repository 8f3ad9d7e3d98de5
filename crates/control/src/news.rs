//! Which versions of the map concern gateways, agents and cache servers.
//!
//! Most versions only move a ledger or a range, and they come in bursts, when something has failed.
//! That is the worst time to send a fleet's map to hundreds of roles that make no use of either.

use hence_wire::keeps::Keeps;
use hence_wire::map::Map;

/// The latest versions that may have changed each thing.
#[derive(Clone, Copy)]
pub struct News {
    /// Apps, settings, starts or the council: what a gateway must have before an operator's command is done.
    pub of_serving: u64,
    /// Those, any node, or the records that ledgers have lost.
    pub of_nodes: u64,
    /// How much a feed keeps: what ledger nodes must have before code that keeps more goes live.
    pub of_keeps: u64,
}

impl News {
    pub fn of(first: &Map) -> News {
        News { of_serving: first.version, of_nodes: first.version, of_keeps: first.version }
    }

    pub fn after(self, old: &Map, new: &Map) -> News {
        // A version that was skipped may have reached some nodes, and been undone since.
        let skipped = new.version != old.version + 1 || new.ballot.era != old.ballot.era;
        if skipped || (old.apps != new.apps && Keeps::of(old) != Keeps::of(new)) {
            News::of(new)
        } else if !new.serves_as(old) {
            News { of_keeps: self.of_keeps, ..News::of(new) }
        } else if old.nodes != new.nodes {
            News { of_nodes: new.version, ..self }
        } else {
            self
        }
    }
}
