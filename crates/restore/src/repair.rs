//! What a backup can do for rows that a running cluster has lost.

use hence_backup::{Backup, Plan};
use hence_lattice::spans::Spans;
use hence_wire::map::Map;

use crate::{Error, Result};

/// Plans to rebuild as much of `lost` as the backup has images of, up to the end of its log. The ledgers of the
/// cluster with this `map` have the records since.
pub fn plan_repair(backup: &Backup, map: &Map, lost: &Spans) -> Result<Plan> {
    if !backup.is_of(map) {
        return Err(Error::OtherCluster);
    }
    Ok(backup.plan_some(backup.head().time, lost, &Spans::default())?)
}
