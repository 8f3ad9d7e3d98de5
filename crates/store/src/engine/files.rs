//! All that the engine needs of a disk. [`super::RealDisk`] is the real one, and
//! [`super::MemoryDisk`] the simulator's. Everything above these traits is the same in both.
//! Neither syncs anything unless it is asked to, so every sync is in code that the crash tests run.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::{Fault, Result, Sizes};

/// Where a store keeps its data.
pub trait Disk: Send {
    /// The folder that holds the rows, and the sizes that suit it.
    fn open(&self) -> Result<(Arc<dyn Folder>, Sizes)>;

    /// Makes it durable that `open` finds that folder.
    fn sync(&self) -> Result<()>;

    /// Makes the next `open` find an empty folder. The old one is kept, and cannot affect it.
    fn set_aside(&self) -> Result<()>;
}

/// Files by name. Any of these may wait for the disk.
pub trait Folder: Send + Sync {
    /// The names of all its files.
    fn list(&self) -> Result<Vec<String>>;

    /// Makes an empty file. It takes the place of any that has its name, which must not be a data file.
    fn create(&self, name: &str) -> Result<Box<dyn File>>;

    /// Opens a file, if there is one.
    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>>;

    /// Removes a file. One that cannot be removed is tried again at the next start.
    fn remove(&self, name: &str);

    /// Makes some extents of a file read as zeroes, durably, and returns whether it could. If not, some of them may.
    fn erase(&self, name: &str, extents: &[Range<u64>]) -> bool;

    /// Gives a file another name atomically, in place of any file that had it.
    fn rename(&self, from: &str, to: &str) -> Result<()>;

    /// Makes the names of all its files durable, but not their contents.
    fn sync(&self) -> Result<()>;

    /// Frees a little of the space that is kept back for the manifest. Returns whether there was any.
    fn shrink_ballast(&self) -> bool;

    /// Reads what a file has of an extent, or returns [`Fault::Unavailable`] if the disk fails any part of that.
    fn read_exactly(&self, name: &str, extent: Range<u64>) -> Result<Bytes>;

    /// Reads what the device holds, whatever is cached. A file that is gone, or does not open, reads as empty.
    fn read_from_device(&self, name: &str, extent: Range<u64>) -> Result<Bytes>;

    /// The bytes that are free on its file system.
    fn free_bytes(&self) -> Result<u64>;

    /// The bytes of all its files.
    fn bytes(&self) -> u64;

    /// Whether any folder that [`Disk::set_aside`] kept has yet to be removed.
    fn has_set_aside(&self) -> bool;

    /// Removes the folders that [`Disk::set_aside`] kept.
    fn remove_set_aside(&self);

    /// Keeps for an operator, under this number, those of these files that exist, and any folder that was set aside.
    /// It copies nothing, and may be repeated.
    fn keep(&self, names: &[String], number: u64) -> Result<()>;

    /// Removes, in the background, what is kept under any number below this.
    fn remove_kept(&self, before: u64);
}

impl dyn Folder {
    /// Removes the data file with this number, and its roster if it has one.
    pub fn remove_data(&self, number: u64) {
        self.remove(&file_name(number));
        self.remove(&roster_name(number));
    }

    /// Tries a small write again for as long as the disk is full and some ballast is left.
    pub fn with_ballast(&self, write: impl Fn() -> Result<()>) -> Result<()> {
        loop {
            match write() {
                Err(Fault::Full(_)) if self.shrink_ballast() => {}
                outcome => return outcome,
            }
        }
    }

    /// Gives a file new contents atomically, and makes them and all names durable. If it returns
    /// [`Fault::Full`], the file is as it was.
    pub fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        let draft = format!("{name}.new");
        let write = || {
            let mut file = self.create(&draft)?;
            file.append(contents)?;
            file.finish()?;
            // The new contents may name files that were made since the folder was last synced.
            self.sync()?;
            self.rename(&draft, name)
        };
        self.with_ballast(write)?;
        self.sync().map_err(|fault| if let Fault::Full(what) = fault { Fault::Failed(what) } else { fault })
    }
}

/// A file that is written once, from start to end, though dead values may be [erased](Folder::erase). A read past its end returns fewer bytes, and what the
/// disk has lost reads as zeroes.
pub trait File: Send + Sync {
    /// Its length.
    fn length(&self) -> u64;

    /// Adds to its end.
    fn append(&mut self, bytes: &[u8]) -> Result<()>;

    /// Makes its contents durable, but not its name. Nothing is appended afterwards.
    fn finish(&mut self) -> Result<()>;

    /// Reads an extent, waiting for the disk if need be.
    fn read(&self, extent: Range<u64>) -> Result<Bytes>;

    /// Whether reading an extent would not wait for the disk.
    fn is_cached(&self, extent: Range<u64>) -> bool;

    /// Reads an extent, unless that would wait for the disk.
    fn read_if_cached(&self, extent: Range<u64>) -> Result<Option<Bytes>> {
        self.is_cached(extent.clone()).then(|| self.read(extent)).transpose()
    }

    /// Prepares to read an extent that is not cached. It either starts bringing the extent into the
    /// cache, or returns a descriptor with which to read it past the cache.
    fn prepare(&self, _extent: Range<u64>) -> Option<Arc<std::fs::File>> {
        None
    }
}

/// Reads extents that are not cached. They all go to the disk before any is waited for.
pub fn read_together(reads: &[(&DataFile, Range<u64>)]) -> Result<Vec<Bytes>> {
    let descriptors = Vec::from_iter(reads.iter().map(|(file, extent)| file.handle.prepare(extent.clone())));
    let direct =
        descriptors.iter().zip(reads).map(|(it, (_, extent))| Some((it.as_deref()?, extent.clone())));
    let results = hence_disk::read_directly(&Vec::from_iter(direct)).into_iter().zip(reads);
    let finish =
        |(result, (file, extent)): (Option<hence_disk::Extent>, &(&DataFile, Range<u64>))| match result {
            Some(bytes) => Ok(Bytes::from_owner(bytes)),
            None => file.handle.read(extent.clone()),
        };
    results.map(finish).collect()
}

/// A table, or a file of blobs, that is open.
pub struct DataFile {
    pub handle: Box<dyn File>,
    pub claim: Arc<Claim>,
}

impl DataFile {
    /// No other file of the engine has it.
    pub fn number(&self) -> u64 {
        self.claim.number
    }

    /// Its name in its folder.
    pub fn name(&self) -> String {
        file_name(self.number())
    }

    /// Does as [`Folder::read_from_device`] does.
    pub fn read_from_device(&self, extent: Range<u64>) -> Result<Bytes> {
        self.claim.folder.read_from_device(&self.name(), extent)
    }
}

/// Keeps a file on the disk. Once the last is dropped, the file goes unless the manifest lists it.
pub struct Claim {
    pub number: u64,
    folder: Arc<dyn Folder>,
    is_listed: AtomicBool,
}

impl Claim {
    /// Claims a file that the manifest does not list.
    pub fn new(folder: &Arc<dyn Folder>, number: u64) -> Arc<Claim> {
        Arc::new(Claim { number, folder: folder.clone(), is_listed: AtomicBool::new(false) })
    }

    /// Notes whether the manifest on the disk may list the file.
    pub fn set_listed(&self, is_listed: bool) {
        self.is_listed.store(is_listed, Relaxed);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if !*self.is_listed.get_mut() {
            self.folder.remove_data(self.number);
        }
    }
}

/// The name of the data file with this number.
pub fn file_name(number: u64) -> String {
    format!("{number:08}.data")
}

/// The name of the file that lists the ids of the table with this number.
pub fn roster_name(number: u64) -> String {
    format!("{number:08}.ids")
}

/// The number of the data file or the roster with this name.
pub fn file_number(name: &str) -> Option<u64> {
    name.strip_suffix(".data").or_else(|| name.strip_suffix(".ids"))?.parse().ok()
}
