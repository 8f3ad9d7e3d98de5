//! Telling copies of files from the originals. Nothing tells an image of a whole file system.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A write sets both of a file's dates, though on some file systems not at the same instant.
const SLACK_MS: i64 = 100;

/// An empty file that is made once, and never touched again.
pub const ORIGIN: &str = "origin";

/// When the folder's [`ORIGIN`] was last changed, which no program that copies files can set. It makes that if need be.
pub fn folder_id(folder: &Path) -> io::Result<u64> {
    let path = folder.join(ORIGIN);
    if !path.try_exists()? {
        File::create(&path)?.sync_all()?;
        crate::sync_path(folder)?;
    }
    let metadata = path.metadata()?;
    Ok((metadata.ctime() << 30 | metadata.ctime_nsec()) as u64)
}

/// Whether something has been done to a file since the date of its last write.
pub fn is_backdated(file: &Path) -> io::Result<bool> {
    let it = file.metadata()?;
    let millis = |seconds: i64, nanos: i64| seconds.saturating_mul(1000).saturating_add(nanos / 1_000_000);
    Ok(millis(it.ctime(), it.ctime_nsec()) - SLACK_MS > millis(it.mtime(), it.mtime_nsec()))
}
