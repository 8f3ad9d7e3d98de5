//! What controllers tell each other, in order to agree on the map and on which processes count.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Address;
use crate::ballot::{Ballot, Edition, Rank};
use crate::map::NodeId;

/// One process's claim to be a certain controller. The greater supersedes the lesser.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The latest that the process knew of. It orders processes across a cold start, even if the clocks have gone back.
    pub era: u64,
    pub number: u64,
    /// Random, so that no two processes make the same claim.
    pub nonce: u64,
}

/// All that one controller has to say to the others. It is sent whenever it changes, and at intervals.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gossip {
    pub node: NodeId,
    /// Where it listens, going by its newest map.
    pub address: Option<Address>,
    pub incarnation: Incarnation,
    /// The latest that it has heard of, for each controller.
    pub incarnations: BTreeMap<NodeId, Incarnation>,
    pub is_admitted: bool,
    /// The term in which it was admitted, if no serving majority did that.
    pub cold_start: Option<u64>,
    /// The least era that the next ballot must have.
    pub era: u64,
    /// It votes for no map with a lower ballot.
    pub promised: Ballot,
    /// Whether that ballot is its own, and it is still trying to write a map under it.
    pub is_proposing: bool,
    /// The highest map that it has, from whatever source.
    pub newest: Rank,
    /// The highest that it knows a controller to have written. Only such a map gets votes.
    pub offered: Rank,
    pub voted: Rank,
    /// The highest that it has and knows to have had a majority's votes.
    pub chosen: Rank,
    /// Its disk has this map's apps and their code.
    pub saved: Rank,
    /// Every gateway that may hold one of its leases has this map's apps and settings, or later ones.
    pub enforced: Edition,
}

/// What a storage node has of the map. Both are zero if it has had none.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CopyState {
    pub latest: Rank,
    /// The last map whose apps and code it has saved, or failed to.
    pub done: Rank,
}
