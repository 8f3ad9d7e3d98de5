//! Telling copies of files from the originals. Nothing tells an image of a whole file system.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// A write sets both of a file's dates, though on some file systems not at the same instant.
const SLACK_MS: i64 = 100;

/// Stays the same when the folder is renamed. An inode alone would not do, as a copy can get that of the folder that it replaces.
pub fn folder_id(folder: &Path) -> io::Result<u64> {
    let metadata = folder.metadata()?;
    let born = metadata.created().ok().and_then(|date| date.duration_since(UNIX_EPOCH).ok());
    Ok(metadata.ino() ^ born.unwrap_or_default().as_nanos() as u64)
}

/// Whether something has been done to a file since the date of its last write.
pub fn is_backdated(file: &Path) -> io::Result<bool> {
    let it = file.metadata()?;
    let millis = |seconds: i64, nanos: i64| seconds.saturating_mul(1000).saturating_add(nanos / 1_000_000);
    Ok(millis(it.ctime(), it.ctime_nsec()) - SLACK_MS > millis(it.mtime(), it.mtime_nsec()))
}
