//! Sorted rows on a disk: a log-structured merge tree, merged in tiers, with large values kept apart
//! as in [WiscKey](https://www.usenix.org/conference/fast16/technical-sessions/presentation/lu).
//!
//! ```text
//!             places ───────────────────────────────►
//!   newest    run  [ table                          ]      each fold writes one
//!             run  [ table                          ]
//!             run  [ table         ][ table         ]      six of a size are merged into one
//!   oldest    run  [ table ][ table ]      [ table  ]      copied spans go straight in here
//! ```
//!
//! There is no journal and no memtable, since the ledgers are the one and the store's history is the
//! other. A **table** is an immutable file. A **slice** is what a table has in one span, and a **run** is
//! a row of slices. So dropping a range, losing a damaged id and taking in a copy are all edits to a
//! list, the [`Version`], and a commit writes that list to the manifest.
//!
//! The engine does not know what rows mean: `layout` says how those of several runs combine, and
//! `compaction` when runs are merged. It has no threads and no clock, and reaches the disk through the
//! traits in `files`, so the simulation runs all of it but `real`.

mod cursor;
mod directory;
mod files;
mod filter;
mod handles;
mod index;
mod index_cache;
mod kept;
mod manifest;
mod memory;
pub mod pack;
mod reader;
mod real;
mod retired;
mod roster;
mod row;
mod scrub;
mod set_aside;
mod staging;
mod table;
mod version;
mod volatile;
mod writer;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

pub use cursor::{Cursor, RunCursor};
pub use files::Disk;
use files::{Claim, Folder, file_name, roster_name};
use hence_causal::Time;
use hence_lattice::{Place, Span};
use hence_wire::message::control::MissingFile;
use index_cache::IndexCache;
pub use memory::{DiskCounts, DiskImage, MemoryDisk, Operation, Sector, SectorFault};
pub use reader::{FETCH_ROUNDS, Mode, Reader};
pub use real::{RealDisk, check_folder};
pub use row::{BlockDecoder, BlockEncoder, Cell, RowKey, RowKeyBuf, Sink, is_same_id};
pub use scrub::Pass;
pub use set_aside::SetAside;
pub use staging::{Imports, Staging};
pub use version::{Checkpoint, Merge, Rows, Run, Slice, Sweep, Version};
pub use writer::RunWriter;

use hence_lattice::spans::Spans;

/// The version of the engine's files and of the layout. It is in the manifest, and in every page of a copy.
pub const FORMAT: u8 = 6;

/// Why rows could not be read or written.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// The spans are set aside, until they can be read again or have been copied from another replica.
    #[error("{}", .0.what)]
    Damaged(Box<Damage>),
    /// A row passes its checksum but makes no sense. [`Fault::at`] turns this into damage.
    #[error("a row is missing or malformed")]
    Malformed,
    /// The whole folder is set aside.
    #[error("the store's folder cannot be read: {0}")]
    Unreadable(Box<str>),
    /// The disk fails to open or read something, which it may yet do. Nothing is given up for this.
    #[error("the store cannot read its disk: {0}")]
    Unavailable(Box<str>),
    /// The read would have had to wait for the disk.
    #[error("the rows are not in memory")]
    Cold,
    /// Nothing was written. It is tried again later, and reads go on meanwhile.
    #[error("the store's disk is full: {0}")]
    Full(Box<str>),
    /// The node stops.
    #[error("the store cannot use its disk: {0}")]
    Failed(Box<str>),
}

/// Rows that cannot be read.
#[derive(Clone, Debug)]
pub struct Damage {
    pub spans: Spans,
    /// For an operator.
    pub what: String,
    /// The table to blame, if its index does not say which ids in the spans it had.
    pub unindexed: Option<MissingFile>,
}

impl Fault {
    fn damaged_at(place: Place, what: String) -> Fault {
        Fault::Damaged(Box::new(Damage {
            spans: Span { first: place, last: place }.into(),
            what,
            unindexed: None,
        }))
    }

    /// Says where a malformed row is.
    pub fn at(self, place: Place) -> Fault {
        match self {
            Fault::Malformed => Fault::damaged_at(place, self.to_string()),
            other => other,
        }
    }
}

/// The outcome of anything that touches rows.
pub type Result<T, E = Fault> = std::result::Result<T, E>;

/// The sizes, in bytes, at which a writer ends one thing and begins the next. Readers need none of them.
#[derive(Clone, Copy)]
pub struct Sizes {
    /// A block ends at the first new id after this.
    pub block: usize,
    /// An id of up to this size lies in one block, and so takes one read.
    pub id: usize,
    pub segment: usize,
    /// A value of this size is a blob. It must be above what a row of a feed's small entries can reach.
    pub blob: usize,
    /// A table, together with its new blobs. It is also the size of a step of a merge.
    pub table: u64,
    /// The unit in which the disk loses data.
    pub sector: usize,
}

impl Sizes {
    /// The size of a table that suits a disk. A merge needs room for about one table for each of its inputs.
    pub fn table_for(capacity: u64) -> u64 {
        (capacity / 128).clamp(256 << 10, 64 << 20)
    }
}

/// What all the tables and writers of an engine share.
struct Shared {
    folder: Arc<dyn Folder>,
    cache: Arc<IndexCache>,
    sector: usize,
    /// The last number that was given to a file or a run.
    last_number: AtomicU64,
}

impl Shared {
    fn next_number(&self) -> u64 {
        self.last_number.fetch_add(1, Relaxed) + 1
    }

    fn skip_numbers_through(&self, number: u64) {
        self.last_number.fetch_max(number, Relaxed);
    }
}

/// An open folder of rows.
pub struct Engine {
    shared: Arc<Shared>,
    pub sizes: Sizes,
    /// The memory that the index may take.
    index_budget: u64,
    /// This is locked only for a moment, so the serving thread may take it.
    current: Mutex<Arc<Version>>,
    /// This is held while the manifest is written.
    committing: Mutex<Replaced>,
    /// What any thread has found, and the serving thread has yet to act on.
    damage: Mutex<Vec<Damage>>,
}

/// Files that have left the manifest. A reader of an earlier version may still have them.
#[derive(Clone, Default)]
pub struct Replaced(Vec<Weak<Claim>>);

impl Replaced {
    /// Whether nothing can read them any more.
    pub fn are_gone(&mut self) -> bool {
        self.forget_gone();
        self.0.is_empty()
    }

    fn forget_gone(&mut self) {
        self.0.retain(|claim| claim.strong_count() > 0);
        self.0.shrink_to_fit();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Engine {
    /// Opens the rows on a disk, with this much memory for their index.
    pub fn open(disk: &dyn Disk, cache_bytes: u64) -> Result<Engine> {
        let (folder, sizes) = disk.open()?;
        disk.sync()?;
        // The last process may have died between renaming a manifest and syncing that. This one will report
        // what the manifest says as durable, and remove the files that only the one before it lists.
        folder.sync()?;
        let shared = Shared {
            folder,
            cache: Arc::new(IndexCache::new(cache_bytes)),
            sector: sizes.sector,
            last_number: AtomicU64::new(0),
        };
        let (version, damage) = manifest::load(&shared)?;
        let engine = Engine {
            shared: Arc::new(shared),
            sizes,
            index_budget: cache_bytes,
            current: Mutex::new(Arc::new(version)),
            committing: Mutex::default(),
            damage: Mutex::new(Vec::from_iter(damage)),
        };
        engine.size_cache(&engine.version());
        Ok(engine)
    }

    /// Leaves the cache what the tables' footers do not take. Those take about 60 bytes for 700 ids.
    fn size_cache(&self, version: &Version) {
        self.shared.cache.set_capacity(self.index_budget.saturating_sub(version.footer_bytes));
    }

    /// Passes on an outcome, but turns damage into `None` and keeps it for [`Engine::take_damage`].
    pub fn unless_damaged<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(Fault::Damaged(damage)) => {
                lock(&self.damage).push(*damage);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Whether [`Engine::take_damage`] has any.
    pub fn has_damage(&self) -> bool {
        !lock(&self.damage).is_empty()
    }

    /// The damage that has been found since the last call.
    pub fn take_damage(&self) -> Vec<Damage> {
        std::mem::take(&mut lock(&self.damage))
    }

    /// The version that was last committed. It never waits for the disk.
    pub fn version(&self) -> Arc<Version> {
        lock(&self.current).clone()
    }

    /// Applies `edit` to the current version. On return the result is synced, and after a crash all of
    /// it is there or none.
    pub fn commit(&self, edit: impl FnOnce(&mut Version)) -> Result<()> {
        let mut replaced = lock(&self.committing);
        let old = self.version();
        let mut new = Version::clone(&old);
        edit(&mut new);
        new.tidy();
        let new = Arc::new(new);
        let outcome = manifest::save(&new, &self.shared);
        let (before, after) = (manifest::claims(&old), manifest::claims(&new));
        // After any other error, either manifest may be the one on the disk.
        if !matches!(outcome, Err(Fault::Full(_))) {
            after.values().for_each(|claim| claim.set_listed(true));
        }
        outcome?;
        replaced.forget_gone();
        for (_, claim) in before.iter().filter(|(number, _)| !after.contains_key(number)) {
            claim.set_listed(false);
            replaced.0.push(Arc::downgrade(claim));
        }
        *lock(&self.current) = new.clone();
        self.size_cache(&new);
        Ok(())
    }

    /// The files that have left the manifest so far.
    pub fn replaced(&self) -> Replaced {
        lock(&self.committing).clone()
    }

    /// Does as [`Folder::erase`] does to the file of blobs with this number.
    pub fn erase(&self, number: u64, extents: &[Range<u64>]) -> bool {
        self.shared.folder.erase(&file_name(number), extents)
    }

    /// Begins some tables on the disk.
    pub fn writer(&self) -> RunWriter {
        RunWriter::new(self.shared.clone(), self.shared.folder.clone(), self.sizes)
    }

    /// Begins some tables in memory. They can be read like any others, but must not be committed.
    pub fn scratch_writer(&self) -> RunWriter {
        RunWriter::new(self.shared.clone(), memory::scratch(), self.sizes)
    }

    /// Opens afresh the runs of rows that were set aside, newest first. It also returns the tables that do
    /// not open, and leaves out in the same way the parts of the `suspects` that have lost their index.
    pub fn reopen(
        &self,
        kept: &SetAside,
        suspects: &BTreeSet<String>,
    ) -> Result<(Vec<Run>, manifest::Unopened)> {
        manifest::reopen(kept, suspects, &self.shared)
    }

    /// Keeps for an operator the files that may have rows in `spans`, as they may yet be read. `time` names their folder.
    pub fn keep(&self, spans: &Spans, time: Time) -> Result<()> {
        // The manifest that is kept must be the one that lists those files.
        let _committing = lock(&self.committing);
        let files = self.version().files_with_rows_in(spans);
        if files.is_empty() && !self.has_set_aside() {
            return Ok(());
        }
        let names = files.iter().flat_map(|&number| [file_name(number), roster_name(number)]);
        let (names, folder) = (Vec::from_iter(names.chain([manifest::NAME.into()])), &self.shared.folder);
        folder.with_ballast(|| folder.keep(&names, time.0))
    }

    /// Removes the files that were [kept](Engine::keep) before this time.
    pub fn remove_kept(&self, before: Time) {
        self.shared.folder.remove_kept(before.0);
    }

    /// Drops all that it has in `spans`, for a record at `time`, but [keeps](Engine::keep) the files. In the part that is
    /// `held`, it sets aside no rows as those of `through`, which are then brought up to date like any others.
    pub fn delete(&self, spans: &Spans, held: &Spans, through: Time, time: Time) -> Result<()> {
        self.keep(spans, time)?;
        self.commit(|version| {
            version.remove(spans);
            let empty = SetAside::new(spans.intersection(held), Some(through), &[]);
            version.set_aside.push(SetAside { deletion: Some(time), ..empty });
        })
    }

    /// Whether the device gives back a new file. If not, a failure to read the others says nothing about them.
    pub fn reads_back(&self) -> Result<bool> {
        let (folder, bytes) = (&self.shared.folder, vec![1; self.sizes.sector]);
        let claim = Claim::new(folder, self.shared.next_number());
        let name = file_name(claim.number);
        let mut file = folder.create(&name)?;
        file.append(&bytes)?;
        file.finish()?;
        Ok(folder.read_from_device(&name, 0..file.length())? == bytes)
    }

    /// An id that no run has had.
    pub fn new_run_id(&self) -> u64 {
        self.shared.next_number()
    }

    /// The bytes of all the files in its folder, whether or not they are in use.
    pub fn folder_bytes(&self) -> u64 {
        self.shared.folder.bytes()
    }

    /// The bytes that are free on its disk.
    pub fn free_bytes(&self) -> Result<u64> {
        self.shared.folder.free_bytes()
    }

    /// The memory that its index takes.
    pub fn index_bytes(&self) -> u64 {
        self.shared.cache.weight() + self.version().footer_bytes
    }

    /// Whether a folder that was set aside as unreadable is still there.
    pub fn has_set_aside(&self) -> bool {
        self.shared.folder.has_set_aside()
    }

    /// Removes any folder that was set aside as unreadable.
    pub fn remove_set_aside(&self) {
        self.shared.folder.remove_set_aside();
    }
}
