//! A disk for the simulator. A commit is atomic and synced, so a power cut loses only the jobs that
//! had not run, and those go with the store's process.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Batch, Bytes, Disk, Engine, Fault, Pass, Result, Row, Rows};

/// A handle: clones are the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    volume: Arc<Mutex<Arc<Volume>>>,
    failing: Arc<AtomicBool>,
    file_system: medium::Volume,
}

/// What a disk held at some moment.
#[derive(Clone, Default)]
pub struct DiskImage(Arc<BTreeMap<Bytes, Bytes>>);

#[derive(Default)]
struct Volume {
    image: Mutex<DiskImage>,
    damaged: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl MemoryDisk {
    /// An empty disk that shares `file_system`.
    pub fn on(file_system: medium::Volume) -> MemoryDisk {
        MemoryDisk { file_system, ..MemoryDisk::default() }
    }

    pub fn image(&self) -> DiskImage {
        lock(&lock(&self.volume).image).clone()
    }

    /// Puts back an old disk, while its store is not running.
    pub fn restore(&self, image: DiskImage) {
        self.file_system.set_used("store", image.bytes());
        *lock(&self.volume) = Arc::new(Volume { image: Mutex::new(image), damaged: false.into() });
    }

    /// Empties it, while its store is not running.
    pub fn wipe(&self) {
        self.restore(DiskImage::default());
    }

    /// From now on, what is on it fails its checksums.
    pub fn corrupt(&self) {
        lock(&self.volume).damaged.store(true, Relaxed);
    }

    /// While this is set, every read and write returns an error.
    pub fn fail(&self, failing: bool) {
        self.failing.store(failing, Relaxed);
    }

    /// The size of its rows.
    pub fn bytes(&self) -> u64 {
        self.image().bytes()
    }
}

impl DiskImage {
    fn bytes(&self) -> u64 {
        self.0.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }
}

#[derive(Clone)]
struct Mounted {
    volume: Arc<Volume>,
    failing: Arc<AtomicBool>,
    file_system: medium::Volume,
}

impl Mounted {
    fn check(&self) -> Result<()> {
        match (self.failing.load(Relaxed), self.volume.damaged.load(Relaxed)) {
            (true, _) => Err(Fault::Failed("simulated input/output error".into())),
            (_, true) => Err(Fault::Damaged("simulated checksum mismatch".into())),
            _ => Ok(()),
        }
    }
}

impl Disk for MemoryDisk {
    fn open(&self, _cache_bytes: u64) -> Result<Arc<dyn Engine>> {
        let mounted = Mounted {
            volume: lock(&self.volume).clone(),
            failing: self.failing.clone(),
            file_system: self.file_system.clone(),
        };
        mounted.check()?;
        Ok(Arc::new(mounted))
    }

    fn set_aside(&self) -> Result<()> {
        self.wipe();
        Ok(())
    }
}

impl Engine for Mounted {
    fn rows(&self) -> Arc<dyn Rows> {
        let image = lock(&self.volume.image).clone();
        Arc::new(Snapshot { mounted: self.clone(), bytes: image.bytes(), image })
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        assert!(batch.is_sorted_by(|(a, _), (b, _)| a < b));
        self.check()?;
        // A manifest alone, and deletes, fit in a real engine's ballast.
        let sizes = batch.iter().filter_map(|(key, value)| Some(key.len() + value.as_ref()?.len()));
        if sizes.clone().count() > 1 && sizes.sum::<usize>() as i64 > self.file_system.free() {
            return Err(Fault::Full("no space left on a simulated device".into()));
        }
        let mut image = lock(&self.volume.image);
        let rows = Arc::make_mut(&mut image.0);
        for (key, value) in batch {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        self.file_system.set_used("store", image.bytes());
        Ok(())
    }

    fn capacity(&self) -> Result<u64> {
        Ok(lock(&self.volume.image).bytes() + self.file_system.free().max(0) as u64)
    }

    fn least_batch_bytes(&self) -> usize {
        1
    }

    fn shed(&self, _from: &[u8], _to: &[u8]) -> Result<()> {
        self.check()
    }

    fn pass(&self) -> Box<dyn Pass> {
        Box::new(self.clone())
    }
}

impl Pass for Mounted {
    fn step(&mut self) -> Result<bool> {
        self.check().map(|()| false)
    }
}

struct Snapshot {
    mounted: Mounted,
    image: DiskImage,
    bytes: u64,
}

impl Rows for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.mounted.check().map(|()| self.image.0.get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let rows = self.image.0.range(Bytes::from(from)..Bytes::from(to));
        Box::new(rows.map(|(key, value)| self.mounted.check().map(|()| (key.clone(), value.clone()))))
    }

    fn bytes(&self) -> u64 {
        self.bytes
    }
}
