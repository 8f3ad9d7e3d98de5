//! A disk for tests and the simulator. It knows what has been synced (`volatile`), can fail by the
//! sector, and lets a test crash it, or run other work, before any file operation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use hence_disk::Volume;
use xxhash_rust::xxh3::xxh3_64;

use super::files::{Disk, File, Folder, file_number};
use super::volatile::{Change, Contents, Directory, Draws, Inode, SECTOR_BYTES};
use super::{Fault, Result, Sizes, lock};

/// Small enough for a few kilobytes of rows to make many of everything.
const SIZES: Sizes =
    Sizes { block: 100, id: 600, segment: 60, blob: 2500, table: 6000, sector: SECTOR_BYTES };
/// One read in this many finds that it is not cached.
const COLD_ONE_IN: u64 = 16;

/// A handle: clones are the same disk.
#[derive(Clone)]
pub struct MemoryDisk {
    folder: Arc<Mutex<MemoryFolder>>,
}

/// What a disk held at some moment.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, Contents>);

/// A sector of a file, counted from the file's start.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sector {
    pub file: String,
    pub number: usize,
}

/// What may become of a sector.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SectorFault {
    Zeroed,
    /// Every bit of it is inverted.
    Flipped,
    /// Every read of it fails, for as long as its file exists.
    Unreadable,
}

/// Something that is asked of a disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    List,
    Create,
    Open,
    Append,
    SyncFile,
    Read,
    Erase,
    Rename,
    Remove,
    SyncFolder,
    SyncDisk,
}

impl Operation {
    /// Whether it may change what a crash would leave.
    pub fn writes(self) -> bool {
        !matches!(self, Operation::List | Operation::Open | Operation::Read)
    }
}

/// What a disk has done since it was made.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskCounts {
    pub operations: u64,
    pub bytes_read: u64,
    /// The bytes written to tables and files of blobs.
    pub data_bytes_written: u64,
    pub manifest_bytes_written: u64,
    /// The files that are open now.
    pub open_files: u64,
}

/// Is given each operation and the name of its file, if it has one.
type Hook = Box<dyn FnMut(Operation, &str) + Send>;

#[derive(Clone, Default)]
struct MemoryFolder {
    directory: Arc<Mutex<Directory>>,
    device: Arc<Mutex<Device>>,
}

#[derive(Default)]
struct Device {
    volume: Volume,
    /// They are [`SIZES`] unless a test has chosen others.
    sizes: Option<Sizes>,
    counts: DiskCounts,
    /// It fails everything from the first write after this many more.
    writes_left: Option<u64>,
    is_failing: bool,
    /// How many of the next reads fail.
    failing_reads: u64,
    fails_to_open_data: bool,
    is_only_cached: bool,
    /// Whether a real disk would have an old folder.
    has_set_aside: bool,
    /// The files that are kept for an operator. Their room is not counted.
    kept: Vec<Inode>,
    cache_probes: u64,
    hook: Option<Hook>,
}

/// A folder that is on no disk.
pub fn scratch() -> Arc<dyn Folder> {
    Arc::new(MemoryFolder::default())
}

impl Default for MemoryDisk {
    fn default() -> MemoryDisk {
        MemoryDisk::on(Volume::default())
    }
}

impl MemoryDisk {
    /// The size of a [`Sector`].
    pub const SECTOR_BYTES: usize = SECTOR_BYTES;

    /// An empty disk that shares `volume`.
    pub fn on(volume: Volume) -> MemoryDisk {
        let directory = Arc::new(Mutex::new(Directory::default().successor()));
        let device = Arc::new(Mutex::new(Device { volume, ..Device::default() }));
        MemoryDisk { folder: Arc::new(Mutex::new(MemoryFolder { directory, device })) }
    }

    fn folder(&self) -> MemoryFolder {
        lock(&self.folder).clone()
    }

    fn files(&self) -> BTreeMap<String, Inode> {
        lock(&self.folder().directory).names().clone()
    }

    /// Whatever has the old directory open can no longer affect the disk.
    fn mount(&self, directory: Directory) {
        let mut folder = lock(&self.folder);
        folder.directory = Arc::new(Mutex::new(directory));
        folder.account();
    }

    /// Has the next engine that opens it write with these sizes.
    #[cfg(test)]
    pub(crate) fn set_sizes(&self, sizes: Sizes) {
        lock(&self.folder().device).sizes = Some(sizes);
    }

    /// What it holds now, synced or not.
    pub fn image(&self) -> DiskImage {
        DiskImage(self.files().into_iter().map(|(name, file)| (name, lock(&file).clone())).collect())
    }

    /// Puts back an old disk, while its store is not running.
    pub fn restore(&self, image: DiskImage) {
        let synced = |file: Contents| Arc::new(Mutex::new(Contents { synced: file.bytes.len(), ..file }));
        self.mount(Directory::of(image.0.into_iter().map(|(name, file)| (name, synced(file))).collect()));
    }

    /// Empties it, while its store is not running.
    pub fn wipe(&self) {
        self.mount(Directory::default().successor());
    }

    /// Another disk, which is as this one would be if its store were killed now. What is unsynced stays so.
    pub fn fork(&self) -> MemoryDisk {
        let fork = MemoryDisk::default();
        fork.mount(lock(&self.folder().directory).fork());
        fork
    }

    /// Loses any part of what has not been synced, while its store is not running.
    pub fn cut_power(&self, draw: u64) {
        let left = lock(&self.folder().directory).after_power_cut(&mut Draws(draw));
        self.mount(left);
    }

    /// Has `hook` called before each operation, but for those of the hook itself. It may use the disk.
    pub fn before_each_operation(&self, hook: impl FnMut(Operation, &str) + Send + 'static) {
        lock(&self.folder().device).hook = Some(Box::new(hook));
    }

    /// Drops the hook, and with it any handle on this disk that it holds.
    pub fn remove_hook(&self) {
        let _hook = lock(&self.folder().device).hook.take();
    }

    /// While this is set, every read and write returns an error.
    pub fn fail(&self, failing: bool) {
        let folder = self.folder();
        let mut device = lock(&folder.device);
        device.is_failing = failing;
        device.writes_left = None;
    }

    /// Allows this many more operations that write, and [fails](MemoryDisk::fail) from the next one on. So
    /// it stops a job in the middle.
    pub fn fail_after(&self, writes: u64) {
        lock(&self.folder().device).writes_left = Some(writes);
    }

    /// Has the next `count` reads fail as those of an unreadable sector do, though no byte changes.
    /// Zero ends that.
    pub fn fail_reads(&self, count: u64) {
        lock(&self.folder().device).failing_reads = count;
    }

    /// While this is set, opening a table or a file of blobs fails with a read error.
    pub fn fail_opens(&self, failing: bool) {
        lock(&self.folder().device).fails_to_open_data = failing;
    }

    /// While this is set the device fails every read, but the kernel has every file cached.
    #[cfg(test)]
    pub(crate) fn fail_beneath_the_cache(&self, failing: bool) {
        lock(&self.folder().device).is_only_cached = failing;
    }

    /// The sectors of all its files, in order.
    pub fn sectors(&self) -> Vec<Sector> {
        let sectors = |(name, file): (String, Contents)| {
            (0..file.bytes.len().div_ceil(SECTOR_BYTES))
                .map(move |number| Sector { file: name.clone(), number })
        };
        self.image().0.into_iter().flat_map(sectors).collect()
    }

    /// The sector in which `text` first begins, for each file that has it.
    pub fn sectors_with(&self, text: &[u8]) -> Vec<Sector> {
        let sector = |(name, file): (String, Contents)| {
            Some(Sector { file: name, number: memchr::memmem::find(&file.bytes, text)? / SECTOR_BYTES })
        };
        self.image().0.into_iter().filter_map(sector).collect()
    }

    /// Damages a sector, if its file still exists. Its store may be running.
    pub fn damage(&self, sector: &Sector, fault: SectorFault) {
        let Some(file) = self.files().remove(&sector.file) else { return };
        let Contents { bytes, unreadable, .. } = &mut *lock(&file);
        let bytes = Arc::make_mut(bytes).chunks_mut(SECTOR_BYTES).nth(sector.number).unwrap_or_default();
        match fault {
            SectorFault::Zeroed => bytes.fill(0),
            SectorFault::Flipped => bytes.iter_mut().for_each(|byte| *byte = !*byte),
            SectorFault::Unreadable => _ = unreadable.insert(sector.number),
        }
    }

    /// Harms one file, or one time in three every file. It mostly flips a bit, and else cuts the file short.
    pub fn corrupt(&self, draw: u64) {
        let mut draws = (0..).map(|salt| xxh3_64([draw, salt].map(u64::to_le_bytes).as_flattened()) as usize);
        let mut below = |limit: usize| draws.next().unwrap_or_default() % limit.max(1);
        let files = Vec::from_iter(self.files().into_values().filter(|file| !lock(file).bytes.is_empty()));
        let (first, count) = if below(3) == 0 { (0, files.len()) } else { (below(files.len()), 1) };
        let cuts_short = below(3) == 0;
        for file in files.iter().skip(first).take(count) {
            let mut contents = lock(file);
            let (at, bytes) = (below(contents.bytes.len()), Arc::make_mut(&mut contents.bytes));
            if cuts_short { bytes.truncate(at) } else { bytes[at] ^= 1 << below(8) }
        }
    }

    /// Flips a bit of `text` wherever that is in its files, and returns how often it is.
    pub fn corrupt_text(&self, text: &[u8]) -> usize {
        let corrupt = |file: &Inode| {
            let bytes = &mut lock(file).bytes;
            memchr::memmem::find(bytes, text).map(|at| Arc::make_mut(bytes)[at] ^= 1).is_some()
        };
        self.files().into_values().filter(corrupt).count()
    }

    /// Whether `text` is anywhere in its files.
    pub fn holds(&self, text: &[u8]) -> bool {
        !self.sectors_with(text).is_empty()
    }

    /// Whether `text` is in a file that has been kept for an operator.
    pub fn has_kept(&self, text: &[u8]) -> bool {
        let kept = lock(&self.folder().device).kept.clone();
        kept.iter().any(|file| memchr::memmem::find(&lock(file).bytes, text).is_some())
    }

    /// The size of its files, leaving out the manifest.
    pub fn bytes(&self) -> u64 {
        self.folder().bytes()
    }

    /// The names of its files.
    pub fn names(&self) -> Vec<String> {
        self.files().into_keys().collect()
    }

    /// What it has done so far.
    pub fn counts(&self) -> DiskCounts {
        lock(&self.folder().device).counts
    }
}

impl Disk for MemoryDisk {
    fn open(&self) -> Result<(Arc<dyn Folder>, Sizes)> {
        let sizes = lock(&self.folder().device).sizes.unwrap_or(SIZES);
        Ok((Arc::new(self.folder()), sizes))
    }

    fn sync(&self) -> Result<()> {
        let folder = self.folder();
        folder.begin(Operation::SyncDisk, "").map(|()| lock(&folder.directory).sync_own_name())
    }

    fn set_aside(&self) -> Result<()> {
        let successor = lock(&self.folder().directory).successor();
        self.mount(successor);
        lock(&self.folder().device).has_set_aside = true;
        Ok(())
    }
}

impl MemoryFolder {
    /// Runs the hook, and says whether the operation may go ahead.
    fn begin(&self, operation: Operation, name: &str) -> Result<()> {
        let hook = lock(&self.device).hook.take();
        if let Some(mut hook) = hook {
            hook(operation, name);
            lock(&self.device).hook = Some(hook);
        }
        let mut device = lock(&self.device);
        if let Some(left) = device.writes_left.filter(|_| operation.writes()) {
            device.is_failing |= left == 0;
            device.writes_left = left.checked_sub(1);
        }
        if device.is_failing {
            return Err(Fault::Failed("simulated input/output error".into()));
        }
        device.counts.operations += 1;
        Ok(())
    }

    /// The manifest is not counted, as on a real disk the ballast makes room for it.
    fn account(&self) {
        lock(&self.device).volume.set_used("store", self.bytes());
    }

    fn handle(&self, name: &str, inode: Inode) -> Box<dyn File> {
        lock(&self.device).counts.open_files += 1;
        let length = lock(&inode).bytes.len() as u64;
        Box::new(MemoryFile { folder: self.clone(), name: name.into(), inode, length })
    }
}

impl Folder for MemoryFolder {
    fn list(&self) -> Result<Vec<String>> {
        self.begin(Operation::List, "").map(|()| lock(&self.directory).names().keys().cloned().collect())
    }

    fn create(&self, name: &str) -> Result<Box<dyn File>> {
        self.begin(Operation::Create, name)?;
        let inode = Inode::default();
        let is_new = !lock(&self.directory).names().contains_key(name);
        assert!(is_new || file_number(name).is_none(), "the name of a data file is used once");
        lock(&self.directory).change(Change { removed: None, added: Some((name.into(), inode.clone())) });
        Ok(self.handle(name, inode))
    }

    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>> {
        self.begin(Operation::Open, name)?;
        if lock(&self.device).fails_to_open_data && file_number(name).is_some() {
            return Err(Fault::Unavailable("simulated error in opening a file".into()));
        }
        let inode = lock(&self.directory).names().get(name).cloned();
        Ok(inode.map(|inode| self.handle(name, inode)))
    }

    fn remove(&self, name: &str) {
        if self.begin(Operation::Remove, name).is_ok() {
            lock(&self.directory).change(Change { removed: Some(name.into()), added: None });
            self.account();
        }
    }

    fn erase(&self, name: &str, extents: &[Range<u64>]) -> bool {
        let file =
            self.begin(Operation::Erase, name).map(|()| lock(&self.directory).names().get(name).cloned());
        let is_not_kept = |file: &Inode| !lock(&self.device).kept.iter().any(|kept| Arc::ptr_eq(kept, file));
        let Some(file) = file.ok().flatten().filter(is_not_kept) else { return false };
        let mut contents = lock(&file);
        let bytes = Arc::make_mut(&mut contents.bytes);
        for extent in extents {
            let [start, end] = [extent.start, extent.end].map(|offset| bytes.len().min(offset as usize));
            bytes[start..end].fill(0);
        }
        true
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.begin(Operation::Rename, to)?;
        let mut directory = lock(&self.directory);
        let inode = directory.names().get(from).ok_or_else(|| Fault::Failed("no such file".into()))?.clone();
        directory.change(Change { removed: Some(from.into()), added: Some((to.into(), inode)) });
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        self.begin(Operation::SyncFolder, "").map(|()| lock(&self.directory).sync())
    }

    fn shrink_ballast(&self) -> bool {
        false
    }

    fn read_exactly(&self, name: &str, extent: Range<u64>) -> Result<Bytes> {
        let file = self.open(name)?;
        let sectors = extent.start as usize / SECTOR_BYTES..(extent.end as usize).div_ceil(SECTOR_BYTES);
        let is_bad = |file: &Inode| lock(file).unreadable.iter().any(|sector| sectors.contains(sector));
        let fails = lock(&self.device).failing_reads > 0
            || lock(&self.directory).names().get(name).is_some_and(is_bad);
        let bytes = file.map_or(Ok(Bytes::new()), |file| file.read(extent))?;
        if fails { Err(Fault::Unavailable("simulated read error".into())) } else { Ok(bytes) }
    }

    fn read_from_device(&self, name: &str, extent: Range<u64>) -> Result<Bytes> {
        match self.open(name) {
            Ok(None) | Err(Fault::Unavailable(_)) => Ok(Bytes::new()),
            Ok(Some(_)) if lock(&self.device).is_only_cached => Ok(Bytes::new()),
            Ok(Some(file)) => file.read(extent),
            Err(fault) => Err(fault),
        }
    }

    fn free_bytes(&self) -> Result<u64> {
        Ok(lock(&self.device).volume.free().max(0) as u64)
    }

    fn bytes(&self) -> u64 {
        let directory = lock(&self.directory);
        let data = directory.names().iter().filter(|(name, _)| file_number(name).is_some());
        data.map(|(_, file)| lock(file).bytes.len() as u64).sum()
    }

    fn has_set_aside(&self) -> bool {
        lock(&self.device).has_set_aside
    }

    /// What is kept here can only be counted, and never read.
    fn remove_kept(&self, _: u64) {}

    fn keep(&self, names: &[String], _: u64) -> Result<()> {
        self.begin(Operation::SyncDisk, "")?;
        let files = lock(&self.directory).names().clone();
        let mut device = lock(&self.device);
        device.kept.extend(names.iter().filter_map(|name| files.get(name).cloned()));
        device.has_set_aside = false;
        Ok(())
    }

    fn remove_set_aside(&self) {
        lock(&self.device).has_set_aside = false;
    }
}

struct MemoryFile {
    folder: MemoryFolder,
    name: String,
    inode: Inode,
    length: u64,
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        // A test that fails may have poisoned the lock.
        _ = self.folder.device.lock().map(|mut device| device.counts.open_files -= 1);
    }
}

impl File for MemoryFile {
    fn length(&self) -> u64 {
        self.length
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.folder.begin(Operation::Append, &self.name)?;
        let (added, is_data) = (bytes.len() as u64, file_number(&self.name).is_some());
        if is_data && added > self.folder.free_bytes()? {
            return Err(Fault::Full("no space left on a simulated device".into()));
        }
        // Like a real file, it is written at its old end even if it has been cut short meanwhile.
        let mut contents = lock(&self.inode);
        Arc::make_mut(&mut contents.bytes).resize(self.length as usize, 0);
        Arc::make_mut(&mut contents.bytes).extend_from_slice(bytes);
        drop(contents);
        self.length += added;
        if is_data {
            lock(&self.folder.device).counts.data_bytes_written += added;
            self.folder.account();
        } else {
            lock(&self.folder.device).counts.manifest_bytes_written += added;
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        self.folder.begin(Operation::SyncFile, &self.name)?;
        lock(&self.inode).synced = self.length as usize;
        Ok(())
    }

    fn read(&self, extent: Range<u64>) -> Result<Bytes> {
        self.folder.begin(Operation::Read, &self.name)?;
        let mut device = lock(&self.folder.device);
        let contents = lock(&self.inode);
        let [start, end] = [extent.start, extent.end].map(|offset| contents.bytes.len().min(offset as usize));
        let mut bytes = contents.bytes[start..end].to_vec();
        device.counts.bytes_read += bytes.len() as u64;
        // A real file gives zeroes for the sectors whose reads fail.
        if let Some(left) = device.failing_reads.checked_sub(1) {
            device.failing_reads = left;
            bytes.fill(0);
        }
        for sector in &contents.unreadable {
            let [from, to] = [*sector, sector + 1].map(|it| (it * SECTOR_BYTES).clamp(start, end) - start);
            bytes[from..to].fill(0);
        }
        Ok(bytes.into())
    }

    fn is_cached(&self, _extent: Range<u64>) -> bool {
        let mut device = lock(&self.folder.device);
        device.cache_probes += 1;
        !xxh3_64(&(device.cache_probes - 1).to_le_bytes()).is_multiple_of(COLD_ONE_IN)
    }
}
