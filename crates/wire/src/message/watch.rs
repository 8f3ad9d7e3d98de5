//! A cache server tells its relay which keys it fetches, and from then on is sent the changes to them.

use std::sync::Arc;

use hence_causal::{Reached, Stamp, Time};
use hence_lattice::{Key, Span, Tag, Text};
use serde::{Deserialize, Serialize};

pub use super::changes::{Changed, ChangedKey, Changes};
use super::read::{Fill, Want};
use crate::map::Range;
use crate::{Address, Settings};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Watch {
    /// At most once on a connection. A cache that comes from another relay says how far it had got.
    Subscribe {
        /// Only keys in here are watched on this connection.
        span: Span,
        after: Option<Time>,
        /// About how many keys it holds in the span.
        keys: u64,
    },
    /// If the gap is `replayed`, the cache is to list what it holds, and is sent `Written` meanwhile. Otherwise it must
    /// drop its entries. Either way `Changes` follow from `after`.
    Subscribed {
        after: Time,
        replayed: bool,
    },
    /// The relay has no frontier yet.
    NotReady,
    /// Sent before `Subscribed`, and again when it changes.
    Directory(Arc<Directory>),
    /// Likewise. Relays pass these on, so that controllers need not tell every machine of each move.
    Ranges(Ranges),
    /// What has happened to the watched keys since the last of these. Sent every tick, whether or
    /// not the frontier has moved.
    Changes {
        frontier: Time,
        /// How far the relay knows the ledgers to have come, for tokens.
        reached: Reached,
        changes: Changes,
    },
    /// Keys with these tags have changed, and the relay does not know yet whether the cache holds them. Unless their changes
    /// `are_replayed`, it must drop them. Its frontier passes those changes only once it has answered.
    Written {
        tags: Vec<Tag>,
        are_replayed: bool,
    },
    /// The answer to each `Written`, in turn: the places there of the tags whose changes the cache needs, in order.
    Held(Vec<u32>),
    /// The relay is short of memory, so the cache is to drop and `Forget` those of these that it has not been reading.
    Spare(Vec<Tag>),
    /// An import changes any of this app's keys at that time, and no changes will say which. It comes before any
    /// frontier, watch or row that reaches past that time, and may be repeated.
    Imported {
        app: Text,
        time: Time,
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
    Reached {
        frontier: Time,
        is_busy: bool,
    },

    /// The cache is fetching these from stores, and would like every change to them `after` this time.
    Add {
        id: u64,
        after: Time,
        wants: Vec<Want>,
    },
    /// The connection gets every change to those keys after this time, which may be later than was asked for.
    /// It is `None` if they are not all in its subscription, or the relay has no room.
    Added {
        id: u64,
        after: Option<Time>,
        /// Those from then until the last frontier that was sent.
        changes: Changes,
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

/// Which stores hold which keys, by one version of the map.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ranges {
    pub version: u64,
    pub ranges: Arc<[Range]>,
}

/// The part of the cluster map that executors need.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub settings: Settings,
    /// Each ledger's members, the leader first.
    pub ledgers: Vec<Vec<Address>>,
    pub growths: Vec<crate::growth::Growth>,
    pub rerouting: Option<crate::rerouting::Rerouting>,
    /// See [`Map::imports_forgotten_by`](crate::map::Map::imports_forgotten_by).
    pub imports_forgotten_by: Time,
    /// The history that the relay's changes are of: see [`hence_causal::Starts::latest_from_disks`].
    pub history: crate::level::Since<2, hence_causal::StartId>,
}
