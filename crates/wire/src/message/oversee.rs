//! What an operator's commands ask of ledger nodes.

use hence_causal::{LedgerId, Time};
use serde::{Deserialize, Serialize};

use super::replicate::Horizon;
use crate::map::Epoch;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Oversee {
    /// To every ledger node; there is no reply but the ledger going on. The nodes that this epoch
    /// is waiting for are gone for good: go on from the members' disks that are left.
    Recover {
        ledger: LedgerId,
        epoch: u64,
    },

    /// To every ledger node, with no reply. The cluster is new, so its ledgers may begin empty.
    Found,

    Describe(LedgerId),
    Described {
        ledger: LedgerId,
        description: Box<Description>,
    },

    /// Asks a member to read back its records and receipts from `horizon` up to `through`.
    Digest {
        ledger: LedgerId,
        horizon: Horizon,
        through: Time,
    },
    /// A sum of their hashes, or `None` if it does not hold them all.
    Digested {
        ledger: LedgerId,
        horizon: Horizon,
        through: Time,
        digest: Option<u64>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// The newest that the node knows of.
    pub epoch: Epoch,
    /// It is at work in that epoch, and lacks nothing.
    pub whole: bool,
    pub saved: Time,
    pub horizon: Horizon,
}
