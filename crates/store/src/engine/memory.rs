//! A disk for the simulator. A job runs in one turn, so a power cut loses only the jobs that had not
//! run. A disk that begins to fail stops a job wherever it has got to.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use medium::Volume;
use xxhash_rust::xxh3::xxh3_64;

use super::files::{Disk, File, Folder, file_number};
use super::{Fault, Result, Sizes, lock};

/// Small enough for a few kilobytes of rows to make many of everything.
const SIZES: Sizes = Sizes { block: 100, id: 600, segment: 60, blob: 2500, table: 6000 };
/// One read in this many finds that it is not cached.
const COLD_ONE_IN: u64 = 16;

/// A handle: clones are the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    folder: Arc<Mutex<MemoryFolder>>,
}

/// What a disk held at some moment.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, Arc<Vec<u8>>>);

/// A file's bytes, which stay readable after its name has been removed.
type Contents = Arc<Mutex<Arc<Vec<u8>>>>;

#[derive(Clone, Default)]
struct MemoryFolder {
    files: Arc<Mutex<BTreeMap<String, Contents>>>,
    device: Arc<Device>,
}

#[derive(Default)]
struct Device {
    volume: Volume,
    is_failing: AtomicBool,
    reads: AtomicU64,
}

/// A folder that is on no disk.
pub fn scratch() -> Arc<dyn Folder> {
    Arc::new(MemoryFolder::default())
}

impl MemoryDisk {
    /// An empty disk that shares `volume`.
    pub fn on(volume: Volume) -> MemoryDisk {
        let device = Arc::new(Device { volume, ..Device::default() });
        MemoryDisk { folder: Arc::new(Mutex::new(MemoryFolder { files: Arc::default(), device })) }
    }

    /// What it holds now.
    pub fn image(&self) -> DiskImage {
        let folder = lock(&self.folder).clone();
        DiskImage(lock(&folder.files).iter().map(|(name, file)| (name.clone(), lock(file).clone())).collect())
    }

    /// Puts back an old disk, while its store is not running.
    pub fn restore(&self, image: DiskImage) {
        let mut folder = lock(&self.folder);
        let files = image.0.into_iter().map(|(name, bytes)| (name, Arc::new(Mutex::new(bytes))));
        folder.files = Arc::new(Mutex::new(files.collect()));
        folder.account();
    }

    /// Empties it, while its store is not running.
    pub fn wipe(&self) {
        self.restore(DiskImage::default());
    }

    /// Harms one file, or one time in three every file. It mostly flips a bit, and else cuts the file short.
    pub fn corrupt(&self, draw: u64) {
        let mut draws = (0..).map(|salt| xxh3_64([draw, salt].map(u64::to_le_bytes).as_flattened()) as usize);
        let mut below = |limit: usize| draws.next().unwrap_or_default() % limit.max(1);
        let folder = lock(&self.folder).clone();
        let files =
            Vec::from_iter(lock(&folder.files).values().filter(|file| !lock(file).is_empty()).cloned());
        let (first, count) = if below(3) == 0 { (0, files.len()) } else { (below(files.len()), 1) };
        let cuts_short = below(3) == 0;
        for file in files.iter().skip(first).take(count) {
            let mut contents = lock(file);
            let (at, bytes) = (below(contents.len()), Arc::make_mut(&mut contents));
            if cuts_short { bytes.truncate(at) } else { bytes[at] ^= 1 << below(8) }
        }
    }

    /// Flips a bit of `text` wherever that is in its files, and returns how often it is.
    pub fn corrupt_text(&self, text: &[u8]) -> usize {
        let folder = lock(&self.folder).clone();
        let corrupt = |file: &&Contents| {
            let mut contents = lock(file);
            let found = contents.windows(text.len()).position(|window| window == text);
            found.map(|at| Arc::make_mut(&mut contents)[at] ^= 1).is_some()
        };
        lock(&folder.files).values().filter(corrupt).count()
    }

    /// Whether `text` is anywhere in its files.
    pub fn holds(&self, text: &[u8]) -> bool {
        self.image().0.values().any(|bytes| bytes.windows(text.len()).any(|window| window == text))
    }

    /// While this is set, every read and write returns an error.
    pub fn fail(&self, failing: bool) {
        lock(&self.folder).device.is_failing.store(failing, Relaxed);
    }

    /// The size of its files, leaving out the manifest.
    pub fn bytes(&self) -> u64 {
        lock(&self.folder).bytes()
    }
}

impl Disk for MemoryDisk {
    fn open(&self) -> Result<(Arc<dyn Folder>, Sizes)> {
        Ok((Arc::new(lock(&self.folder).clone()), SIZES))
    }

    fn set_aside(&self) -> Result<()> {
        self.wipe();
        Ok(())
    }
}

impl MemoryFolder {
    fn check(&self) -> Result<()> {
        if self.device.is_failing.load(Relaxed) {
            return Err(Fault::Failed("simulated input/output error".into()));
        }
        Ok(())
    }

    fn bytes(&self) -> u64 {
        let files = lock(&self.files);
        files
            .iter()
            .filter(|(name, _)| file_number(name).is_some())
            .map(|(_, file)| lock(file).len() as u64)
            .sum()
    }

    /// The manifest is not counted, as on a real disk the ballast makes room for it.
    fn account(&self) {
        self.device.volume.set_used("store", self.bytes());
    }

    fn handle(&self, contents: Contents) -> Box<dyn File> {
        let length = lock(&contents).len() as u64;
        Box::new(MemoryFile { folder: self.clone(), contents, length })
    }
}

impl Folder for MemoryFolder {
    fn list(&self) -> Result<Vec<String>> {
        self.check().map(|()| lock(&self.files).keys().cloned().collect())
    }

    fn create(&self, name: &str) -> Result<Box<dyn File>> {
        self.check()?;
        let contents = Contents::default();
        assert!(lock(&self.files).insert(name.into(), contents.clone()).is_none(), "a name is used once");
        Ok(self.handle(contents))
    }

    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>> {
        self.check().map(|()| lock(&self.files).get(name).map(|contents| self.handle(contents.clone())))
    }

    fn remove(&self, name: &str) {
        if self.check().is_ok() {
            lock(&self.files).remove(name);
            self.account();
        }
    }

    fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        self.check()?;
        lock(&self.files).insert(name.into(), Arc::new(Mutex::new(Arc::new(contents.into()))));
        Ok(())
    }

    fn read_from_device(&self, name: &str, extent: Range<u64>) -> Result<Bytes> {
        self.open(name)?.map_or(Ok(Bytes::new()), |file| file.read(extent))
    }

    fn free_bytes(&self) -> Result<u64> {
        Ok(self.device.volume.free().max(0) as u64)
    }

    fn remove_set_aside(&self) {}
}

struct MemoryFile {
    folder: MemoryFolder,
    contents: Contents,
    length: u64,
}

impl File for MemoryFile {
    fn length(&self) -> u64 {
        self.length
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.folder.check()?;
        if bytes.len() as u64 > self.folder.free_bytes()? {
            return Err(Fault::Full("no space left on a simulated device".into()));
        }
        // Like a real file, it is written at its old end even if it has been cut short meanwhile.
        let mut contents = lock(&self.contents);
        Arc::make_mut(&mut contents).resize(self.length as usize, 0);
        Arc::make_mut(&mut contents).extend_from_slice(bytes);
        drop(contents);
        self.length += bytes.len() as u64;
        self.folder.account();
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        self.folder.check()
    }

    fn read(&self, extent: Range<u64>) -> Result<Bytes> {
        self.folder.check()?;
        let contents = lock(&self.contents);
        let at = |offset: u64| contents.len().min(offset as usize);
        Ok(Bytes::copy_from_slice(&contents[at(extent.start)..at(extent.end)]))
    }

    fn is_cached(&self, _extent: Range<u64>) -> bool {
        !xxh3_64(&self.folder.device.reads.fetch_add(1, Relaxed).to_le_bytes()).is_multiple_of(COLD_ONE_IN)
    }
}
