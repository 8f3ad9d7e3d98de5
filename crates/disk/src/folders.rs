//! Folders that outlast a loss of power.
//!
//! A name is on the disk only once the folder that holds it has been synced. Nothing shows whether that has happened: an operator's
//! `mkdir` does not, and a process may die between the two. So the whole path is synced, whoever made it.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

/// Makes a folder, and any that are missing above it, with these permissions. Then it [syncs the path](sync_path).
pub fn make_folder(folder: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    sync_path(folder)
}

/// Syncs a folder, and all those above it in its file system.
pub fn sync_path(folder: &Path) -> io::Result<()> {
    let folder = Path::new(".").join(folder).canonicalize()?;
    let device = folder.metadata()?.dev();
    for path in folder.ancestors() {
        if path.metadata()?.dev() != device {
            break;
        }
        match File::open(path) {
            // One that this user may pass through, but not list, can be synced only with all the rest.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return sync_file_system(&folder),
            opened => opened?.sync_all()?,
        }
    }
    Ok(())
}

fn sync_file_system(folder: &Path) -> io::Result<()> {
    let folder = File::open(folder)?;
    // SAFETY: `syncfs` takes no pointers.
    if unsafe { libc::syncfs(folder.as_raw_fd()) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
