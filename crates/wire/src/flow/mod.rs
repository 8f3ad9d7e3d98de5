//! Flow control: the few types with which every role keeps out of overload.
//!
//! - A message that asks for work carries `time_left`, since clocks differ. Work that is past it is dropped.
//! - A node that has no room for more work says [`Overloaded`], and never queues it without bound.
//! - An answer carries the worst [`Wait`] that its request met on the way.
//! - The gateway has a [`Window`] for each kind of call, which those two signals steer. What does not
//!   fit waits there, and nowhere else.
//! - Whoever waits for a peer has a [`Hop`], which says when the peer is overdue, when to try it
//!   again, and whether a hedge is affordable.

mod hop;
mod window;

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Address;
pub use hop::Hop;
pub use window::Window;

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
}

impl Resource {
    /// Every resource, in the order of its number.
    pub const ALL: [Resource; 5] =
        [Resource::Cpu, Resource::SlowLane, Resource::Memory, Resource::Reads, Resource::Commits];

    /// Its name in logs, metrics and responses.
    pub fn name(self) -> &'static str {
        ["cpu", "slow_lane", "memory", "reads", "commits"][self as usize]
    }

    /// The wait that keeps the resource busy, and above which more requests only make a longer queue.
    /// A commit's includes a disk's sync.
    pub fn target(self) -> Duration {
        Duration::from_millis(if self == Resource::Commits { 100 } else { 10 })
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

/// How long a request waited for one resource, on one occasion.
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
    /// The wait as a multiple of its resource's target, so that waits for different resources compare.
    pub fn pressure(&self) -> f32 {
        self.time.div_duration_f32(self.resource.target())
    }

    /// Replaces `worst` with this wait, if this one has the higher pressure.
    pub fn keep_if_worse(self, worst: &mut Option<Wait>) {
        if worst.is_none_or(|worst| self.pressure() > worst.pressure()) {
            *worst = Some(self);
        }
    }

    /// What to blame if such waits lead to a refusal.
    pub fn cause(&self) -> Overloaded {
        Overloaded { node: self.node, resource: self.resource }
    }
}
