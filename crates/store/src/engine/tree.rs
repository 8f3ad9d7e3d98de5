//! The real engine: `lsm-tree`, the library under fjall, with no journal and no memtable.
//!
//! A batch is already sorted and the ledgers are the journal, so each batch is written straight to a
//! table. A snapshot is a hold on the tables of the moment, which are read directly: the tree's own
//! reads take a lock that its writers keep while they sync.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::{fs, io};

use lsm_tree::compaction::Leveled;
use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};
use lsm_tree::config::{HashRatioPolicy, PinningPolicy, RestartIntervalPolicy};
use lsm_tree::merge::Merger;
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, SequenceNumberCounter, Table};
use medium::Ballast;
use xxhash_rust::xxh3::xxh3_128;

use super::checksums::Checksums;
use super::{Batch, Bytes, Disk, Engine, Fault, Pass, Result, Row, Rows};
use crate::leisure;

const TABLE_BYTES: u64 = 64 << 20;
/// Commits wait for compaction when a read would have this many new runs to look through.
const MOST_NEW_RUNS: usize = 12;
const OPEN_FILES: usize = 4096;
/// Enough to write the manifest many times, which must be done before a range can be dropped.
const BALLAST_BYTES: u64 = 4 << 20;

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Fault {
        use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
        match error.kind() {
            NotFound | UnexpectedEof | InvalidData | InvalidInput => Fault::Damaged(error.to_string()),
            _ if medium::is_full(&error) => Fault::Full(error.to_string()),
            _ => Fault::Failed(error.to_string()),
        }
    }
}

impl From<lsm_tree::Error> for Fault {
    fn from(error: lsm_tree::Error) -> Fault {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            other => Fault::Damaged(format!("{other:?}")),
        }
    }
}

/// A store's folder. The rows are in the `rows-N` with the highest number. The one before it, if
/// any, was found damaged, and is kept in case no other replica is left.
pub struct Folder(pub PathBuf);

impl Folder {
    fn numbered(&self, number: u64) -> PathBuf {
        self.0.join(format!("rows-{number}"))
    }

    fn numbers(&self) -> io::Result<Vec<u64>> {
        fs::create_dir_all(&self.0)?;
        let number = |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix("rows-")?.parse().ok();
        fs::read_dir(&self.0)?.filter_map(|entry| entry.map(number).transpose()).collect()
    }
}

impl Disk for Folder {
    fn open(&self, cache_bytes: u64) -> Result<Arc<dyn Engine>> {
        let path = self.numbered(self.numbers()?.into_iter().max().unwrap_or(1));
        let is_new = !path.try_exists()? || fs::read_dir(&path)?.next().is_none();
        if !is_new {
            check_table_list(&path)?;
        }
        let ballast = Ballast::open(&self.0, BALLAST_BYTES)?;
        let (next, visible) = (SequenceNumberCounter::default(), SequenceNumberCounter::default());
        let tree = Config::new(&path, next.clone(), visible.clone())
            .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(OPEN_FILES))))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(4))
            .data_block_hash_ratio_policy(HashRatioPolicy::all(2.0))
            // A whole table's filter or index may be too large for a shard of the cache, and would
            // then be read from its file again for every lookup.
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(Arc::new(Unhurried)))
            .open();
        if is_new && tree.is_err() && path.try_exists()? {
            // What was half made would be taken for damage.
            fs::remove_dir_all(&path)?;
            fs::create_dir(&path)?;
        }
        let tree = tree?;
        fs::File::open(&self.0)?.sync_all()?;
        next.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        visible.set(next.get());

        let shared = Arc::new(Shared {
            tree,
            path,
            ballast,
            ingesting: Mutex::default(),
            state: Mutex::default(),
            changed: Condvar::new(),
        });
        let compactor = std::thread::Builder::new().name("store-compact".into()).spawn({
            let shared = shared.clone();
            move || shared.compact_until_closed()
        })?;
        Ok(Arc::new(Tree { shared, compactor: Some(compactor) }))
    }

    fn set_aside(&self) -> Result<()> {
        let numbers = self.numbers()?;
        let newest = numbers.iter().copied().max().unwrap_or(0);
        for number in numbers.into_iter().filter(|&number| number < newest) {
            fs::remove_dir_all(self.numbered(number))?;
        }
        fs::create_dir(self.numbered(newest + 1))?;
        Ok(fs::File::open(&self.0)?.sync_all()?)
    }
}

/// The tree saves a checksum of its list of tables, but does not check it when it opens.
fn check_table_list(path: &Path) -> Result<()> {
    let current = fs::read(path.join("current"))?;
    let damaged = || Fault::Damaged("the list of tables fails its checksum".into());
    let (version, rest) = current.split_first_chunk().ok_or_else(damaged)?;
    let list = fs::read(path.join(format!("v{}", u64::from_le_bytes(*version))))?;
    if rest.starts_with(&xxh3_128(&list).to_le_bytes()) { Ok(()) } else { Err(damaged()) }
}

/// Filters nothing. It is the only way into a compaction.
struct Unhurried;

impl Factory for Unhurried {
    fn name(&self) -> &str {
        "unhurried"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Unhurried)
    }
}

impl CompactionFilter for Unhurried {
    fn filter_item(&mut self, _: ItemAccessor, _: &Context) -> lsm_tree::Result<Verdict> {
        leisure::pause();
        Ok(Verdict::Keep)
    }
}

struct Tree {
    shared: Arc<Shared>,
    compactor: Option<JoinHandle<()>>,
}

struct Shared {
    tree: AnyTree,
    path: PathBuf,
    ballast: Ballast,
    /// Held while a batch's tables are on the disk and not yet in the tree.
    ingesting: Mutex<()>,
    state: Mutex<Compaction>,
    changed: Condvar,
}

#[derive(Default)]
struct Compaction {
    wanted: bool,
    closed: bool,
    fault: Option<Fault>,
    /// A write ran out of room, and may have left tables that are numbered from this up.
    debris: Option<u64>,
    /// The last compaction ran out of room, and the next is put off until this many bytes are free.
    /// Commits do not wait for it.
    starved: Option<u64>,
}

impl Shared {
    fn update(&self, change: impl FnOnce(&mut Compaction)) {
        change(&mut self.wait_until(|_| true));
        self.changed.notify_all();
    }

    fn wait_until(&self, ready: impl Fn(&Compaction) -> bool) -> MutexGuard<'_, Compaction> {
        let state = self.state.lock().expect("no holder panics");
        self.changed.wait_while(state, |state| !ready(state)).expect("no holder panics")
    }

    fn compact_until_closed(&self) {
        leisure::give_way();
        let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
        while !leisure::idle(|| self.wait_until(|state| state.wanted || state.closed).closed) {
            self.update(|state| state.wanted = false);
            if let Err(fault) = self.remove_debris() {
                return self.update(|state| state.fault = Some(fault));
            }
            let starved = self.wait_until(|_| true).starved;
            if starved.is_some_and(|needed| self.ballast.free_bytes().is_ok_and(|free| free < needed)) {
                continue;
            }
            let first_table = self.tree.next_table_id();
            let (before, crowded) =
                (self.tree.current_version().id(), self.tree.l0_run_count() >= MOST_NEW_RUNS);
            // Snapshots hold their own tables, so nothing that is overwritten need be kept.
            let mut outcome = self.tree.compact(strategy.clone(), SeqNo::MAX);
            let progressed = self.tree.current_version().id() != before;
            // The strategy does nothing if it cannot pick tables in the fullest level.
            if outcome.is_ok() && !progressed && crowded {
                outcome = self.tree.major_compact(TABLE_BYTES, SeqNo::MAX);
            }
            match outcome.map_err(Fault::from).and_then(|()| self.release_tables()) {
                Ok(()) => self.update(|state| {
                    state.wanted |= progressed;
                    state.starved = None;
                }),
                Err(Fault::Full(why)) => {
                    tracing::warn!("a compaction is put off: {why}");
                    self.note_debris(first_table);
                    let fault = self.remove_debris().err();
                    let free = self.ballast.free_bytes().unwrap_or(0);
                    self.update(|state| {
                        state.starved = Some(free + free / 4 + BALLAST_BYTES);
                        state.wanted = state.debris.is_some();
                        state.fault = state.fault.take().or(fault);
                    });
                }
                Err(fault) => return self.update(|state| state.fault = Some(fault)),
            }
        }
    }

    fn note_debris(&self, first_table: u64) {
        self.update(|state| {
            state.debris = Some(state.debris.map_or(first_table, |other| other.min(first_table)));
            state.wanted = true;
        });
    }

    /// Removes the tables that failed writes left behind. It is called between compactions, and no
    /// snapshot holds a table that was both made and replaced since such a write began.
    fn remove_debris(&self) -> Result<()> {
        if self.wait_until(|_| true).debris.is_none() {
            return Ok(());
        }
        let _ingesting = self.ingesting.lock().expect("no holder panics");
        let first_table = self.wait_until(|_| true).debris;
        let version = self.tree.current_version();
        for file in fs::read_dir(self.path.join("tables"))? {
            let file = file?;
            let id = file.file_name().to_str().and_then(|name| name.parse().ok());
            if id >= first_table && version.iter_tables().all(|table| Some(table.id()) != id) {
                // A replaced table may be removing itself just now.
                let _ = fs::remove_file(file.path());
            }
        }
        self.update(|state| state.debris = None);
        Ok(())
    }

    fn ingest(&self, batch: Batch) -> Result<()> {
        let ingesting = self.ingesting.lock().expect("no holder panics");
        let first_table = self.tree.next_table_id();
        let write = || {
            let mut ingestion = self.tree.ingestion()?;
            for (key, value) in batch {
                leisure::pause();
                match value {
                    Some(value) => ingestion.write(key, value)?,
                    None => ingestion.write_tombstone(key)?,
                }
            }
            Ok(ingestion.finish()?)
        };
        let outcome = write();
        if let Err(Fault::Full(_)) = outcome {
            self.note_debris(first_table);
            drop(ingesting);
            drop(self.wait_until(|state| state.debris.is_none() || state.fault.is_some()));
        }
        outcome
    }

    /// Repeats a small write while the disk is full, giving up more of the ballast each time.
    fn insist(&self, write: impl Fn() -> Result<()>) -> Result<()> {
        loop {
            match write() {
                Err(Fault::Full(_)) if self.ballast.shrink() => {}
                outcome => return outcome,
            }
        }
    }

    /// Lets replaced tables be deleted, once no snapshot holds them.
    fn release_tables(&self) -> Result<()> {
        Ok(self.tree.get_version_history_lock().maintenance(&self.path, SeqNo::MAX)?)
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        self.shared.update(|state| state.closed = true);
        self.compactor.take().map(JoinHandle::join);
    }
}

impl Engine for Tree {
    fn rows(&self) -> Arc<dyn Rows> {
        let version = self.shared.tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec()).collect();
        Arc::new(Tables { runs, bytes: version.iter_levels().map(|level| level.size()).sum() })
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        let shared = &self.shared;
        if batch.is_empty() {
            return Ok(());
        }
        shared.update(|state| state.wanted = true);
        let roomy = |state: &Compaction| {
            state.fault.is_some() || state.starved.is_some() || shared.tree.l0_run_count() < MOST_NEW_RUNS
        };
        shared.wait_until(roomy).fault.clone().map_or(Ok(()), Err)?;

        match batch.len() {
            1 => shared.insist(|| shared.ingest(batch.clone()))?,
            _ => shared.ingest(batch)?,
        }
        shared.update(|state| state.wanted = true);
        Ok(())
    }

    fn least_batch_bytes(&self) -> usize {
        2 << 20
    }

    fn shed(&self, from: &[u8], to: &[u8]) -> Result<()> {
        self.shared.insist(|| Ok(self.shared.tree.drop_range(from..to)?))?;
        self.shared.release_tables()
    }

    fn capacity(&self) -> Result<u64> {
        Ok(medium::folder_bytes(&self.shared.path) + self.shared.ballast.free_bytes()?)
    }

    fn pass(&self) -> Box<dyn Pass> {
        Box::new(Checksums::new(self.shared.tree.clone()))
    }
}

struct Tables {
    /// Newest first. The tables of one run are in order and do not overlap.
    runs: Vec<Vec<Table>>,
    bytes: u64,
}

/// The tables of a run that do not end before `key`.
fn onward<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| **table.metadata.key_range.max() < *key)..]
}

impl Rows for Tables {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let hash = Bloom::get_hash(key);
        for table in self.runs.iter().filter_map(|run| onward(run, key).first()) {
            if let Some(item) = table.get(key, SeqNo::MAX, hash)? {
                return Ok((!item.is_tombstone()).then_some(item.value));
            }
        }
        Ok(None)
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let runs = self.runs.iter().map(|run| {
            let (bounds, end) = (Bytes::from(from)..Bytes::from(to), Bytes::from(to));
            let tables =
                onward(run, from).iter().take_while(move |table| *table.metadata.key_range.min() < end);
            tables.flat_map(move |table| table.range(bounds.clone()))
        });
        // The newest version of a row comes first.
        let mut previous = None;
        Box::new(Merger::new(runs.collect()).filter_map(move |item| match item {
            Ok(item) if previous.as_ref() == Some(&item.key.user_key) => None,
            Ok(item) => {
                previous = Some(item.key.user_key.clone());
                (!item.is_tombstone()).then_some(Ok((item.key.user_key, item.value)))
            }
            Err(error) => Some(Err(error.into())),
        }))
    }

    fn bytes(&self) -> u64 {
        self.bytes
    }
}
