//! Keeps a copy of a local cluster's folder out of the original's backups.
//!
//! A copy has the original's secret, so no backup can tell the two apart. Its first `hence up` can, while the original is
//! where the map says. From then on the folder lists the backups that it began, and writes to no other.

use std::path::Path;

use anyhow::Result;
use hence_wire::map::Map;

use super::{Cluster, DESCRIPTION, Description, read_json, write_json};

/// Only a copy has this file.
pub const OWN_BACKUPS: &str = "backups.json";

impl Cluster {
    /// Whether `map` has this folder's nodes in another one, which still holds this cluster.
    pub fn is_new_copy(&self, map: &Map) -> Result<bool> {
        let Some(plan) = &self.description.local else { return Ok(false) };
        let own = self.dir.canonicalize()?;
        let is_original = |dir: &Path| {
            // One that cannot be read, as another user's cannot, may well be.
            let name = read_json::<Description>(&dir.join(DESCRIPTION)).map(|it| it.map(|it| it.name));
            dir.canonicalize().ok().as_ref() != Some(&own)
                && name.map_or(true, |name| name.as_ref() == Some(&self.description.name))
        };
        let nodes = map.nodes.values().filter(|node| plan.named(&node.name).is_some());
        Ok(nodes.filter_map(|node| Path::new(&node.dir).parent()?.parent()).any(is_original))
    }

    /// Makes a new copy give up all backups that came with it.
    pub fn leave_backups_to_original(&self, map: &mut Map) -> Result<()> {
        if self.is_new_copy(map)? {
            write_json(&self.dir.join(OWN_BACKUPS), &Vec::<u64>::new())?;
            if let Some(target) = map.backup.take() {
                eprintln!(
                    "This folder is a copy, and has no backup: {} is the original's. `hence backup start` one in another folder.",
                    target.to
                );
            }
        }
        Ok(())
    }

    /// Whether this folder is a copy, and did not begin that backup.
    pub fn is_originals_backup(&self, backup: u64) -> Result<bool> {
        Ok(self.own_backups()?.is_some_and(|own| !own.contains(&backup)))
    }

    /// Notes that this folder is about to begin a backup.
    pub fn note_own_backup(&self, backup: u64) -> Result<()> {
        let Some(mut own) = self.own_backups()? else { return Ok(()) };
        own.push(backup);
        write_json(&self.dir.join(OWN_BACKUPS), &own)
    }

    fn own_backups(&self) -> Result<Option<Vec<u64>>> {
        read_json(&self.dir.join(OWN_BACKUPS))
    }
}
