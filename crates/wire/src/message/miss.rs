//! An executor asks its machine's cache server for what it has not found in the cache.

use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::{Kind, Text, Value};
use serde::{Deserialize, Serialize};

use super::read::{Query, Unable};
use super::watch::Directory;
use crate::flow::Timing;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Miss {
    /// Opens a connection. The `secret` is in the app's region, so only those who were handed that know
    /// it. The server keeps the cache fed for as long as any executor is attached.
    Attach {
        app: Text,
        secret: u64,
    },
    /// The cache has a frontier. It is sent again whenever the directory changes.
    Ready(Arc<Directory>),
    /// The names of families that later reads may ask for. The server hashes them with the app's name
    /// itself, so an executor cannot name another app's.
    /// The second field is the [`Manifest`](crate::map::Manifest)'s namespace.
    Declare(Vec<(Text, Kind)>, Option<Text>),
    /// Asks for `Reached` once the frontier is at this time. It replaces an earlier request for a higher one.
    Await(Time),
    Reached,
    /// With `copies`, the values are to be sent even if they are in the cache.
    Read {
        id: u64,
        query: Query,
        copies: bool,
    },
    /// One value for each want, where `None` means that it has just been seen in the cache, or that the answer had
    /// no room for it.
    Filled {
        id: u64,
        values: Result<Vec<Option<Value>>, Unable>,
        timing: Timing,
    },
    /// The next values of a large answer, which its `Filled` then leaves out. A server would seem to be silent for
    /// as long as one huge message took to arrive.
    Filling {
        id: u64,
        values: Vec<Option<Value>>,
    },
}
