//! A cache server reads through its relay, which from then on sends it the changes to those keys.

use std::sync::Arc;
use std::time::Duration;

use causal::{Stamp, Time};
use lattice::{Change, Key, Record, Span, Tag};
use serde::{Deserialize, Serialize};

use super::read::{Fill, Query, Unable};
use crate::flow::Timing;
use crate::{Address, Settings};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Watch {
    /// At most once on a connection. A cache that comes from another relay says how far it had got.
    Subscribe {
        /// Only keys in here are watched on this connection.
        span: Span,
        after: Option<Time>,
    },
    /// If the gap is `replayed`, `Records` follow from `after`, and the cache is to list what it holds.
    /// Otherwise `Changes` do, and it must drop its entries.
    Subscribed {
        after: Time,
        replayed: bool,
    },
    /// The relay has no frontier yet.
    NotReady,
    /// Sent before `Subscribed`, and again when it changes.
    Directory(Arc<Directory>),
    /// What has happened to the watched keys since the last of these. Sent every tick, whether or
    /// not the frontier has moved.
    Changes {
        frontier: Time,
        changes: Vec<Arc<Change>>,
    },
    /// Takes the place of `Changes` until the relay has the last piece of the cache's list, and the cache
    /// has caught up. It has every record since the last of these, and the cache picks out the changes to its own keys.
    Records {
        frontier: Time,
        records: Vec<Arc<Record>>,
    },
    /// One piece of the list of keys that the cache held when it subscribed.
    List {
        tags: Vec<Tag>,
        is_last: bool,
    },
    /// The relay has taken a piece of the list, and is ready for the next.
    Listed,
    Forget(Vec<Tag>),
    /// These records have added to collections that the cache holds, so it would like their rows pushed. With
    /// several shards the relay that has the rows cannot know that itself.
    Interested(Vec<Stamp>),
    /// Asks a relay for its frontier, to learn if it is worth going back to.
    Probe,
    Reached(Time),

    Read {
        id: u64,
        query: Query,
        time_left: Duration,
    },
    /// One result for each want. If the connection is subscribed, it gets every change to these
    /// keys after `watched_after`.
    Filled {
        id: u64,
        watched_after: Option<Time>,
        results: Vec<Result<Fill, Unable>>,
        timing: Timing,
    },
    /// Rows that the cache has not asked for, and will probably want. It gets every change to them after
    /// `watched_after`, unless it has sent a `Forget` that the relay had not yet taken.
    Pushed {
        watched_after: Time,
        /// How many `Forget` messages the relay had taken since the `Subscribe`.
        forgets: u64,
        rows: Vec<Arc<Row>>,
    },
}

/// A key with its value at a relay's frontier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub key: Key,
    pub fill: Fill,
}

/// The part of the cluster map that executors need.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub settings: Settings,
    /// Each ledger's members, the leader first.
    pub ledgers: Vec<Vec<Address>>,
}
