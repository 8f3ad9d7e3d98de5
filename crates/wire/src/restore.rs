//! What the map of a new cluster says while `hence restore` is filling it from a backup.

use hence_causal::Time;
use serde::{Deserialize, Serialize};

/// A restore that has yet to end. A command that goes on with it must use the same backup and cut.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restoring {
    /// Names the backup.
    pub backup: u64,
    /// The cluster begins with every record up to this time, and no other.
    pub cut: Time,
    /// Ranges are placed only once this many stores have joined. Those with no rows yet cannot be moved.
    pub stores: usize,
}
