//! Which cluster a folder is for, when copies of it have founded more than one (rule 76).
//!
//! A controller founds a cluster if the registry has no map and nothing that it holds has met one. With a copy of the
//! folder from before the first start, an empty disk and a registry that has lost its data, it cannot know better. The
//! two clusters then have one name and one certificate, and differ only in the secret that each founder drew.

use std::num::NonZeroU64;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hence_wire::level::{self, UnknownLevel};
use hence_wire::map::Map;
use serde::{Deserialize, Serialize};

use super::{Cluster, read_json, write_json};

pub(super) const NOTE: &str = "founding.json";
pub const LOST_MAP: &str = "the registry has lost this cluster's map; start the controllers and storage nodes on their \
                            folders, which puts it back, or restore etcd from a snapshot";

/// The start of a map's [fingerprint](Founding::fingerprint), which is enough to tell foundings apart.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Founding(pub NonZeroU64);

impl Founding {
    /// The same for all the maps of a cluster. It gives nothing of their secret away.
    pub fn fingerprint(map: &Map) -> blake3::Hash {
        blake3::derive_key("hence cluster fingerprint", &map.secret).into()
    }

    pub fn of(map: &Map) -> Founding {
        Founding::from(Founding::fingerprint(map))
    }

    pub(super) fn noted_in(dir: &Path) -> Result<Option<Founding>> {
        read_json(&dir.join(NOTE))
            .context("the note of which cluster this is must be put back, or else deleted")
    }

    pub(super) fn note_in(self, dir: &Path) -> Result<()> {
        if Founding::noted_in(dir)? == Some(self) { Ok(()) } else { write_json(&dir.join(NOTE), &self) }
    }
}

impl From<blake3::Hash> for Founding {
    fn from(fingerprint: blake3::Hash) -> Founding {
        let start = u64::from_be_bytes(fingerprint.as_bytes().as_chunks().0[0]);
        Founding(NonZeroU64::new(start).unwrap_or(NonZeroU64::MIN))
    }
}

impl Cluster {
    pub fn founding(&self) -> Option<Founding> {
        *self.founding.lock().expect("nothing panics while it holds the lock")
    }

    /// For a process that has better evidence than the folder's note: a node's data, or an executor's agent.
    pub fn set_founding(&self, founding: Founding) {
        *self.founding.lock().expect("nothing panics while it holds the lock") = Some(founding);
    }

    /// Whether anything shows that the registry once had a map. `hence up` makes a local cluster's before any node starts.
    pub fn has_been_founded(&self) -> bool {
        self.founding().is_some()
            || self.description.local.is_some()
            || super::may_exist(&self.dir.join(super::CONTROLLERS))
    }

    /// Fails unless the map is this cluster's, at a level that this build knows. The first map that a folder meets says which that is.
    pub fn recognize(&self, map: &Map) -> Result<()> {
        let theirs = Founding::of(map);
        let mut ours = self.founding.lock().expect("nothing panics while it holds the lock");
        ensure!(
            *ours.get_or_insert(theirs) == theirs,
            "the registry has lost this cluster's map, and holds that of one which was founded separately; restore \
             etcd from a snapshot. If it is the registry that is right, delete {}",
            self.dir.join(NOTE).display()
        );
        ensure!(map.level.is_known(), UnknownLevel(map.level));
        level::reach(map.level);
        Ok(())
    }
}
