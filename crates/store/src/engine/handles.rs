//! A cache of open files, like RocksDB's table cache. Each takes two descriptors and a mapping, of which a
//! process has only so many, while a store may have any number of files.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use hence_disk::Residency;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, UnitWeighter};
use rustc_hash::FxBuildHasher;

use super::real::Remover;

/// Half of the mappings that Linux allows by default (`vm.max_map_count`).
const MAX_HANDLES: u64 = 32_768;

/// A finished file that is open.
pub struct Handle {
    pub file: File,
    /// How many of the latest reads were of cached blocks.
    pub hits: AtomicU32,
    /// `None` if the kernel will not say what it has cached.
    residency: Option<Residency>,
    /// `None` inside on a file system that has no direct reads.
    direct: OnceLock<Option<Arc<File>>>,
}

impl Handle {
    /// Whether the kernel says what it has cached of the file.
    pub fn is_mapped(&self) -> bool {
        self.residency.is_some()
    }

    /// Whether all of an extent is known to be cached.
    pub fn is_cached(&self, extent: Range<u64>) -> bool {
        self.residency.as_ref().is_some_and(|residency| residency.is_cached(extent))
    }

    /// A descriptor that reads past the kernel's cache. `path` is the file's own.
    pub fn direct(&self, path: &Path) -> Option<Arc<File>> {
        self.direct.get_or_init(|| hence_disk::open_direct(path).map(Arc::new)).clone()
    }
}

/// The handles of the files that were read lately.
pub struct HandleCache {
    handles: Cache<u64, Arc<Handle>, UnitWeighter, FxBuildHasher>,
    last_id: AtomicU64,
    remover: Arc<Remover>,
}

/// Half of the process's descriptors are left for connections, and for a ledger.
fn capacity() -> u64 {
    (hence_disk::open_file_limit() / 4).min(MAX_HANDLES)
}

impl HandleCache {
    /// An empty cache, which has `remover` close the files that are no longer needed.
    pub fn new(remover: Arc<Remover>) -> HandleCache {
        let mut options = OptionsBuilder::new();
        options.weight_capacity(capacity()).estimated_items_capacity(capacity() as usize).shards(1);
        let options = options.build().expect("they are complete");
        let handles = Cache::with_options(options, UnitWeighter, FxBuildHasher, Default::default());
        HandleCache { handles, last_id: AtomicU64::new(0), remover }
    }

    /// A key that no file has had.
    pub fn new_id(&self) -> u64 {
        self.last_id.fetch_add(1, Relaxed)
    }

    /// A file's handle, if it is open.
    pub fn get(&self, id: u64) -> Option<Arc<Handle>> {
        self.handles.get(&id)
    }

    /// Keeps a file open, and closes others if there are too many.
    pub fn insert(&self, id: u64, file: File, length: u64) -> Arc<Handle> {
        hence_disk::advise_random(&file);
        hence_disk::skip_access_times(&file);
        let handle = Arc::new(Handle {
            residency: Residency::of(&file, length),
            file,
            hits: AtomicU32::new(0),
            direct: OnceLock::new(),
        });
        // An operator may change the limit while the store runs.
        self.handles.set_capacity(capacity());
        self.handles.insert(id, handle.clone());
        handle
    }

    /// Closes a file that nothing is reading. If it has been removed that frees its blocks, which may take long.
    pub fn remove(&self, id: u64) {
        if let Some(entry) = self.handles.remove(&id) {
            self.remover.run(move || drop(entry));
        }
    }
}
