//! How maps are ordered. A version cannot say which of two is the later, since a registry that has gone back in time
//! gives the same versions out again. `control/src/council.rs` has the protocol.

use serde::{Deserialize, Serialize};

use crate::map::Map;

/// One attempt by one controller to write a map, as in Paxos. The greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    /// Rises whenever most controllers have restarted together, as they may then have forgotten some rounds.
    pub era: u64,
    pub round: u64,
    /// Random, to tell apart two controllers' attempts at one round.
    pub nonce: u32,
}

/// Where a map stands among all that a cluster has had. The default is below every map's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub ballot: Ballot,
    pub version: u64,
}

impl Map {
    /// A map has all the changes of every map that controllers have sent out with a lower rank.
    pub fn rank(&self) -> Rank {
        Rank { ballot: self.ballot, version: self.version }
    }

    pub fn edition(&self) -> Edition {
        (self.ballot.era, self.version)
    }
}

/// A chosen map's era and version, by which it is ordered among the others.
pub type Edition = (u64, u64);
