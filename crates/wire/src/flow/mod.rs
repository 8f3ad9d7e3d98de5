//! Flow control: the few types with which every role keeps out of overload.
//!
//! - A message that asks for work carries `time_left`, since clocks differ. Work that is past it is dropped.
//! - A node that has no room for more work says [`Overloaded`], and never queues it without bound.
//! - An answer carries the longest [`Wait`] that its request met in any queue. Distance and work are not waits.
//! - A [`FairQueue`] shares a node between functions, so that a flood of one waits behind itself.
//! - Whoever waits for a peer has a [`Hop`], which says when the peer is overdue, when to try it
//!   again, and whether a hedge is affordable.
//! - Whoever has a choice of peers has [`Outliers`], which says when one is so much slower than the others as to be left.

mod fair_queue;
mod hop;
mod leaky_bucket;
mod naps;
mod outliers;
mod spare_time;
mod timing;
mod wakeups;

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Address;
pub use fair_queue::{FairQueue, Flow};
pub use hop::Hop;
pub use leaky_bucket::LeakyBucket;
pub use naps::Naps;
pub use outliers::{EJECTION, Outliers};
pub use spare_time::SpareTime;
pub use timing::{OwnTurns, Timing, Transit};
pub use wakeups::Wakeups;

/// Something that requests queue for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// The thread of an executor, or of a gateway.
    Cpu,
    /// An executor's second thread, which runs the calls that compute for long.
    SlowLane,
    /// Room for the requests that a node holds.
    Memory,
    /// Reads of keys that were not cached.
    Reads,
    /// A ledger's commits.
    Commits,
    /// The turns on one value of a guard.
    Guard,
}

impl Resource {
    /// Every resource, in the order of its number.
    pub const ALL: [Resource; 6] = [
        Resource::Cpu,
        Resource::SlowLane,
        Resource::Memory,
        Resource::Reads,
        Resource::Commits,
        Resource::Guard,
    ];

    /// Its name in logs, metrics and responses.
    pub fn name(self) -> &'static str {
        ["cpu", "slow_lane", "memory", "reads", "commits", "guard"][self as usize]
    }
}

/// The one answer of a node that has no room for more work. It did none of what was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overloaded {
    /// The role that is short. A node that passes the answer on leaves this as it is.
    pub node: Address,
    /// What it is short of.
    pub resource: Resource,
}

impl fmt::Display for Overloaded {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} at {}", self.resource.name(), self.node)
    }
}

/// How long a request queued for one resource, on one occasion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The role that it waited for.
    pub node: Address,
    /// What it waited for there.
    pub resource: Resource,
    /// For how long.
    pub time: Duration,
}

impl Wait {
    /// Returns the longer of two waits.
    pub fn longer(one: Option<Wait>, other: Option<Wait>) -> Option<Wait> {
        one.into_iter().chain(other).max_by_key(|wait| wait.time)
    }

    /// What to blame if such waits lead to a refusal.
    pub fn cause(&self) -> Overloaded {
        Overloaded { node: self.node, resource: self.resource }
    }
}
