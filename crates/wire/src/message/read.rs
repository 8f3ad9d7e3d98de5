//! Reading from a store at a snapshot.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Reached, Time};
use hence_lattice::{Key, Selector, Value};
use serde::{Deserialize, Serialize};

use crate::flow::{Flow, Overloaded, Timing};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Read {
    /// A store that has not reached the snapshot holds this for a while, then says `Behind`.
    Get { id: u64, query: Query, time_left: Duration },
    /// One result for each want, in order. `reached` covers them all, for the tokens of requests that bypass their cache.
    Got { id: u64, results: Vec<Result<Fill, Unable>>, timing: Timing, reached: Reached },
    /// The `Get` with this id is no longer waited for.
    Cancel(u64),
}

/// What one read asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    /// Whose share of the stores it uses.
    pub flow: Flow,
    pub snapshot: Time,
    pub wants: Arc<[Want]>,
    /// Whether its request is expected to need another read afterwards.
    pub is_urgent: bool,
}

impl Query {
    /// Makes a read of the platform's own, for no function.
    pub fn new(snapshot: Time, wants: impl Into<Arc<[Want]>>) -> Query {
        Query { flow: Flow::default(), snapshot, wants: wants.into(), is_urgent: false }
    }

    /// Returns the same read, of only the wants at these places.
    pub fn part(&self, places: &[usize]) -> Query {
        if places.iter().copied().eq(0..self.wants.len()) {
            return self.clone();
        }
        Query { wants: places.iter().map(|&place| self.wants[place].clone()).collect(), ..*self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Want {
    pub key: Key,
    pub selector: Selector,
}

/// A value that answers the selector, and is the same in every snapshot from `since` to `through`.
/// A small set or map comes whole, so that later reads of it hit, unless only its size is wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    pub value: Value,
    pub since: Time,
    /// The store's frontier, or just before the key's next change.
    pub through: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unable {
    /// The store has not reached the snapshot.
    Behind,
    /// The snapshot is older than the store's history of this key.
    Expired,
    /// The store does not hold the key's range. From a cache server: the key is not of the executor's app.
    NotHere,
    /// One value is larger than a read may give.
    TooLarge,
    /// The store had no room for this beside other large values. It will have, if it is asked again.
    Deferred,
    /// There is no room for the read. Nobody but the request's gateway tries again.
    Overloaded(Overloaded),
}
