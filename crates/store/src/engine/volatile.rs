//! What a simulated file system has synced and what it has not, and what a power cut does to the rest.
//!
//! It promises no more than POSIX does. A sync of a file keeps its bytes but not its name, a sync of a
//! folder keeps its names but no bytes, and nothing else is ordered. Only a rename is atomic. See
//! [All File Systems Are Not Created Equal](https://www.usenix.org/conference/osdi14/technical-sessions/presentation/pillai).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use xxhash_rust::xxh3::xxh3_64;

use super::lock;

/// What a simulated disk keeps or loses as a whole. It is small, as that disk's blocks and tables are.
pub const SECTOR_BYTES: usize = 512;

/// Numbers that are drawn from one seed.
pub struct Draws(pub u64);

impl Draws {
    /// The next of them, which is below `limit` unless that is zero.
    pub fn below(&mut self, limit: usize) -> usize {
        self.0 = xxh3_64(&self.0.to_le_bytes());
        self.0 as usize % limit.max(1)
    }
}

/// A file apart from its name.
#[derive(Clone, Default)]
pub struct Contents {
    pub bytes: Arc<Vec<u8>>,
    /// How many of the bytes would outlast a power cut.
    pub synced: usize,
    /// The numbers of the sectors that fail every read.
    pub unreadable: BTreeSet<usize>,
}

impl Contents {
    /// Keeps any of the unsynced sectors, and any length from the synced one up.
    fn cut_power(&mut self, draws: &mut Draws) {
        let (synced, length) = (self.synced, self.bytes.len());
        if synced < length && draws.below(4) > 0 {
            let bytes = Arc::make_mut(&mut self.bytes);
            for sector in
                (synced / SECTOR_BYTES..length.div_ceil(SECTOR_BYTES)).filter(|_| draws.below(2) == 0)
            {
                bytes[synced.max(sector * SECTOR_BYTES)..length.min((sector + 1) * SECTOR_BYTES)].fill(0);
            }
            bytes.truncate([synced, synced + draws.below(length - synced), length][draws.below(3)]);
        }
        self.synced = self.bytes.len();
    }
}

/// A file that stays readable after its name has been removed.
pub type Inode = Arc<Mutex<Contents>>;

type Names = BTreeMap<String, Inode>;

/// Removes a name, adds one, or does both at once.
#[derive(Clone)]
pub struct Change {
    pub removed: Option<String>,
    pub added: Option<(String, Inode)>,
}

impl Change {
    fn apply(self, names: &mut Names) {
        self.removed.map(|name| names.remove(&name));
        names.extend(self.added);
    }
}

/// The names in a folder.
#[derive(Clone, Default)]
pub struct Directory {
    names: Names,
    synced: Names,
    /// What has made `names` out of `synced`, in order.
    changes: Vec<Change>,
    /// If the folder's own name is not synced, the files that would be found without it.
    predecessor: Option<Names>,
}

impl Directory {
    /// A folder that has these names for good.
    pub fn of(names: Names) -> Directory {
        Directory { synced: names.clone(), names, ..Directory::default() }
    }

    /// An empty folder that takes this one's place, unless the power fails before its name is synced.
    pub fn successor(&self) -> Directory {
        let predecessor = self.predecessor.clone().or_else(|| Some(self.synced.clone()));
        Directory { predecessor, ..Directory::default() }
    }

    /// The names that a running program sees.
    pub fn names(&self) -> &Names {
        &self.names
    }

    /// Makes a change that is not yet durable.
    pub fn change(&mut self, change: Change) {
        self.changes.push(change.clone());
        change.apply(&mut self.names);
    }

    /// Makes all changes durable.
    pub fn sync(&mut self) {
        self.changes.drain(..).for_each(|change| change.apply(&mut self.synced));
    }

    /// Makes the folder's own name durable.
    pub fn sync_own_name(&mut self) {
        self.predecessor = None;
    }

    /// A copy that shares no file with this, and has synced no more and no less.
    pub fn fork(&self) -> Directory {
        let (mut fork, mut copies) = (self.clone(), BTreeMap::new());
        let added = fork.changes.iter_mut().filter_map(|change| Some(&mut change.added.as_mut()?.1));
        let folders = [&mut fork.names, &mut fork.synced].into_iter().chain(&mut fork.predecessor);
        for inode in folders.flat_map(Names::values_mut).chain(added) {
            let copy = || Arc::new(Mutex::new(lock(inode).clone()));
            *inode = copies.entry(Arc::as_ptr(inode)).or_insert_with(copy).clone();
        }
        fork
    }

    /// What is left after a power cut. Any subset of what was not synced may be.
    pub fn after_power_cut(&self, draws: &mut Draws) -> Directory {
        let Directory { synced: mut names, changes, predecessor, .. } = self.fork();
        changes.into_iter().filter(|_| draws.below(2) == 0).for_each(|change| change.apply(&mut names));
        let names = predecessor.filter(|_| draws.below(2) == 0).unwrap_or(names);
        names.values().for_each(|inode| lock(inode).cut_power(draws));
        Directory::of(names)
    }
}
