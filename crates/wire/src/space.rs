//! How full disks are, and which writes that leaves room for.
//!
//! A store's disk is never filled with rows, because compaction and the snapshots that requests are
//! reading need room beside them. As a store's share of its capacity rises:
//!
//! | Share | What happens |
//! |---|---|
//! | [`Space::CROWDED`] | `hence status` warns |
//! | [`Space::COPY_LIMIT`] | It is given no more ranges |
//! | [`Space::FULL`] | Its ranges move away. If they cannot, the cluster takes only deletes |

use hence_lattice::{Op, Write};
use serde::{Deserialize, Serialize};

/// A store's use of its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Space {
    /// The bytes of its rows, and of the records that it has yet to fold.
    pub used: u64,
    /// The bytes of its files and those that are free, less what is left for a ledger on the same
    /// disk. It is never above the setting `store_disk_bytes`.
    pub capacity: u64,
    /// A write has found the disk full, and no fold has fitted since. It then has no capacity to spare.
    pub is_blocked: bool,
}

impl Space {
    /// The share at which an operator should add storage.
    pub const CROWDED: f64 = 0.6;
    /// No copy is begun that would take a store past this share.
    pub const COPY_LIMIT: f64 = 0.7;
    /// The share at which a store must grow no more.
    pub const FULL: f64 = 0.75;
    /// Fan-outs that come between two heartbeats, and repairs beside rows that are set aside, may take a store up to this share.
    pub const BURST_LIMIT: f64 = 0.9;
    /// Other repairs may take it up to this, as no room is needed to read rows again. A copy is a little larger than its source.
    pub const REPAIR_LIMIT: f64 = 0.95;

    /// The share of its capacity that is used. With no capacity, it is one.
    pub fn share(self) -> f64 {
        if self.used >= self.capacity { 1.0 } else { self.used as f64 / self.capacity as f64 }
    }

    /// Whether the store must grow no more.
    pub fn is_full(self) -> bool {
        self.share() >= Space::FULL
    }
}

/// Which mutations there is room for. Later variants admit fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// Any mutation.
    #[default]
    Ample,
    /// Those that write nothing, and those that delete something and store no value or member.
    /// Counters may change beside a delete, as apps keep counts of what they hold.
    ForDeletes,
    /// No mutation. What is left keeps the ledgers' time moving, which reads depend on.
    Exhausted,
}

impl Room {
    /// Whether a mutation with these writes may be saved.
    pub fn admits(self, writes: &[Write]) -> bool {
        let is_number = |op: &Op| matches!(op, Op::Add(_) | Op::Raise(_));
        let ops = || writes.iter().map(|write| &write.op);
        match self {
            Room::Ample => true,
            // Its data is on the stores' disks already, and ranges cannot move until it is saved.
            _ if matches!(writes, [Write { op: Op::Import(_), .. }]) => true,
            // Ledgers do not trim while ids are lost.
            _ if matches!(writes, [Write { op: Op::DeleteSpans(_), .. }]) => true,
            Room::ForDeletes => {
                writes.is_empty() || (ops().any(Op::deletes) && ops().all(|op| op.deletes() || is_number(op)))
            }
            Room::Exhausted => false,
        }
    }
}
