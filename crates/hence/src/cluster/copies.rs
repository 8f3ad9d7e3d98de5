//! Keeps a copy of a local cluster's folder out of the original's backups.
//!
//! A copy has the original's secret, so no backup can tell the two apart. Its first `hence up` can: its files or its machine are new, or, in a
//! file system's snapshot, the original is still where the map says. From then on the folder lists the backups that it began,
//! and writes to no other. A move to another file system is a copy too, as nothing shows that the original has gone.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use hence_wire::map::Map;
use serde::{Deserialize, Serialize};

use super::{Cluster, DESCRIPTION, Description, read_json, write_json};

/// Only a copy has this file.
pub const OWN_BACKUPS: &str = "backups.json";
/// The [`Folder`] in which the cluster last ran.
pub const FOLDER: &str = "folder.json";
/// A clone of a whole machine has the same inodes and name. But its hypervisor gives it a new id, and often its first boot does.
const MACHINE_IDS: [&str; 2] = ["/sys/class/dmi/id/product_uuid", "/etc/machine-id"];

#[derive(PartialEq, Serialize, Deserialize)]
struct Folder {
    /// Its inode, and when that was made if the file system says. A rename keeps these, and a copy does not.
    inode: (u64, Option<SystemTime>),
    /// The host's name and the path. A copy that is put back there has replaced the original.
    place: (String, String),
    /// What each of the [`MACHINE_IDS`] held, if it could be read.
    #[serde(default)]
    machine: [Option<String>; 2],
}

impl Folder {
    fn is_copy_of(&self, last: &Folder) -> bool {
        let mut ids = self.machine.iter().zip(&last.machine);
        (last.inode != self.inode && last.place != self.place)
            || ids.any(|ids| matches!(ids, (Some(own), Some(last)) if own != last))
    }
}

impl Cluster {
    fn folder(&self) -> Result<Folder> {
        let (metadata, host) = (self.dir.metadata()?, rustix::system::uname());
        Ok(Folder {
            inode: (metadata.ino(), metadata.created().ok()),
            place: (host.nodename().to_string_lossy().into(), self.dir.canonicalize()?.display().to_string()),
            machine: MACHINE_IDS.map(|path| std::fs::read_to_string(path).ok().filter(|id| !id.is_empty())),
        })
    }

    /// Notes that the cluster runs in this folder. By now the map must name no backup of another's.
    pub fn note_folder(&self) -> Result<()> {
        let (path, folder) = (self.dir.join(FOLDER), self.folder()?);
        if read_json(&path)?.as_ref() == Some(&folder) { Ok(()) } else { write_json(&path, &folder) }
    }

    /// Whether the cluster last ran in another folder, which may still hold it.
    pub fn is_new_copy(&self, map: &Map) -> Result<bool> {
        let Some(plan) = &self.description.local else { return Ok(false) };
        let (last, now) = (read_json::<Folder>(&self.dir.join(FOLDER))?, self.folder()?);
        if last.is_some_and(|last| now.is_copy_of(&last)) {
            return Ok(true);
        }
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

    /// Why a new copy of a cluster whose map is in etcd does not start: both would go by that one map.
    pub fn refusal_to_share_etcd(&self, map: &Map) -> String {
        format!(
            "this folder is a copy, and the map in etcd is that of the cluster which has {}; if this one is to take its \
             place, stop that for good, move its folder away, and delete {}",
            map.nodes.values().next().map_or("", |node| &node.dir),
            self.dir.join(FOLDER).display()
        )
    }

    /// Makes a new copy give up all backups that came with it.
    pub fn leave_backups_to_original(&self, map: &mut Map) -> Result<()> {
        write_json(&self.dir.join(OWN_BACKUPS), &Vec::<u64>::new())?;
        if let Some(target) = map.backup.take() {
            eprintln!(
                "This folder is a copy, and has no backup: {} is the original's. `hence backup start` one in another folder.",
                target.to
            );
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
