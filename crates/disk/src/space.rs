//! How much room a disk has, and some that is kept back for when it has none.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A ballast is given up this much at a time, so that whatever filled the disk gets little of it.
const STEP_BYTES: u64 = 256 << 10;
const RETRY_WHEN_FULL: Duration = Duration::from_millis(200);

/// Whether a write failed only for want of room, in the file system or in a quota.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Repeats `write` for as long as it finds the disk full.
#[allow(clippy::disallowed_methods, reason = "it is for callers that wait for the disk anyway")]
pub fn wait_for_room<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut is_first = true;
    loop {
        match write() {
            Err(error) if is_full(&error) => {
                if std::mem::take(&mut is_first) {
                    tracing::error!("waiting until the disk has room: {error}");
                }
                std::thread::sleep(RETRY_WHEN_FULL);
            }
            outcome => return outcome,
        }
    }
}

/// The size of the files under `folder`. Those that are removed meanwhile may be left out.
pub fn folder_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => folder_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Makes an extent of a file read as zeroes, and frees the blocks that lie wholly within it. Not every file system can.
pub fn punch_hole(file: &File, extent: std::ops::Range<u64>) -> io::Result<()> {
    let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    let (descriptor, length) = (std::os::fd::AsRawFd::as_raw_fd(file), extent.end - extent.start);
    // SAFETY: it takes no pointers.
    let failed = unsafe { libc::fallocate(descriptor, mode, extent.start as _, length as _) } != 0;
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// A file that holds nothing but space, and shrinks when a write that must succeed finds the disk full.
pub struct Ballast {
    path: PathBuf,
    folder: File,
    wanted: u64,
    held: Mutex<u64>,
}

impl Ballast {
    /// The name of the file.
    pub const NAME: &str = "ballast";

    /// Takes over the ballast in `folder`, or makes one of `wanted` bytes as soon as there is room.
    pub fn open(folder: &Path, wanted: u64) -> io::Result<Ballast> {
        let path = folder.join(Ballast::NAME);
        // A copy of the folder may have made the file sparse.
        let held = path.metadata().map_or(0, |file| file.len().min(file.blocks() * 512));
        let ballast = Ballast { path, folder: File::open(folder)?, wanted, held: Mutex::new(held) };
        ballast.free_bytes()?;
        Ok(ballast)
    }

    /// The bytes that are still kept back.
    pub fn held(&self) -> u64 {
        *self.held.lock().expect("no holder panics")
    }

    /// The bytes that are free on the file system. If they are plenty, the ballast first grows back.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let mut held = self.held.lock().expect("no holder panics");
        if *held < self.wanted && free_bytes(&self.folder)? >= 2 * self.wanted {
            // SAFETY: the descriptor is open for the length of the call, which takes no pointers.
            let allocate =
                |file: File| unsafe { libc::posix_fallocate(file.as_raw_fd(), 0, self.wanted as _) };
            if self.file().map(allocate).is_ok_and(|error| error == 0) {
                *held = self.wanted;
            }
        }
        free_bytes(&self.folder)
    }

    /// Makes a write succeed on a full disk, out of the ballast or else by waiting for room.
    pub fn insist<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        wait_for_room(|| self.spend_on(&mut write))
    }

    /// Repeats `write` while it finds the disk full, giving up more of the ballast each time.
    pub fn spend_on<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error) if is_full(&error) && self.shrink() => {}
                outcome => return outcome,
            }
        }
    }

    /// Gives up a little. Returns whether there was any.
    pub fn shrink(&self) -> bool {
        let mut held = self.held.lock().expect("no holder panics");
        let left = held.saturating_sub(STEP_BYTES);
        let shrunk = *held > 0 && self.file().and_then(|file| file.set_len(left)).is_ok();
        *held = left;
        shrunk
    }

    fn file(&self) -> io::Result<File> {
        OpenOptions::new().write(true).create(true).truncate(false).open(&self.path)
    }
}

/// The bytes that are free on an open folder's file system.
pub fn free_bytes(folder: &File) -> io::Result<u64> {
    // SAFETY: all zeroes is a valid `statvfs`, and the call writes only to it.
    let (failed, stats) = unsafe {
        let mut stats: libc::statvfs = std::mem::zeroed();
        (libc::fstatvfs(folder.as_raw_fd(), &mut stats) != 0, stats)
    };
    match stats.f_blocks {
        _ if failed => Err(io::Error::last_os_error()),
        // Some file systems have no size, and say so with zeroes.
        0 => Ok(Volume::ENDLESS),
        _ => Ok(stats.f_bavail * stats.f_frsize),
    }
}

/// A simulated file system, which the simulated disks of one node share. Clones are the same one.
#[derive(Clone)]
pub struct Volume(Arc<Mutex<Usage>>);

struct Usage {
    size: u64,
    /// Whatever is freed is taken by something else.
    stays_full: bool,
    by_user: Vec<(&'static str, u64)>,
}

impl Default for Volume {
    fn default() -> Volume {
        Volume(Arc::new(Mutex::new(Usage { size: Volume::ENDLESS, stays_full: false, by_user: Vec::new() })))
    }
}

impl Volume {
    /// The size of a volume that never fills, which is the default.
    pub const ENDLESS: u64 = 1 << 50;

    /// Changes its size, which may be less than is in use.
    pub fn resize(&self, size: u64) {
        let mut usage = self.0.lock().expect("no holder panics");
        usage.size = size;
        usage.stays_full = false;
    }

    /// Takes up its free space, and all that is freed until it is resized.
    pub fn keep_full(&self) {
        self.resize(self.used());
        self.0.lock().expect("no holder panics").stays_full = true;
    }

    /// Records that `user` now has this many bytes on it.
    pub fn set_used(&self, user: &'static str, bytes: u64) {
        let mut usage = self.0.lock().expect("no holder panics");
        usage.by_user.retain(|(other, _)| *other != user);
        usage.by_user.push((user, bytes));
        if usage.stays_full {
            usage.size = usage.size.min(usage.by_user.iter().map(|(_, bytes)| bytes).sum());
        }
    }

    /// The bytes that all users have on it.
    pub fn used(&self) -> u64 {
        self.0.lock().expect("no holder panics").by_user.iter().map(|(_, bytes)| bytes).sum()
    }

    /// The bytes that are free, or, below zero, how far its users have gone past its size.
    pub fn free(&self) -> i64 {
        let used = self.used();
        self.0.lock().expect("no holder panics").size as i64 - used as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ballast_is_spent_only_on_a_full_disk_and_grows_back() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::open(folder.path(), 4 * STEP_BYTES).unwrap();
        assert!(ballast.spend_on(|| Err::<(), _>(ErrorKind::Other.into())).is_err());
        assert_eq!(folder_bytes(folder.path()), 4 * STEP_BYTES);

        let fits = || (folder_bytes(folder.path()) <= STEP_BYTES).then_some(());
        ballast.spend_on(|| fits().ok_or(ErrorKind::StorageFull.into())).unwrap();
        assert_eq!(ballast.held(), STEP_BYTES);
        assert!(ballast.spend_on(|| Err::<(), _>(ErrorKind::StorageFull.into())).is_err());
        assert_eq!(ballast.held(), 0);

        ballast.free_bytes().unwrap();
        assert_eq!(folder_bytes(folder.path()), 4 * STEP_BYTES);
    }
}
