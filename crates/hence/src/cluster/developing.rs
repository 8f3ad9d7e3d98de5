//! Tells executors whether `hence dev` is running for their app. It holds a file's lock, which ends with it however it ends.

use std::fs::File;
use std::path::PathBuf;

use super::Cluster;

pub const FOLDER: &str = "developing";

pub struct DevLock(PathBuf);

impl DevLock {
    pub fn of(cluster: &Cluster, app: &str) -> DevLock {
        DevLock(cluster.dir.join(FOLDER).join(app))
    }

    /// It is held until the file is closed. `None` if it cannot be had just now.
    pub fn take(&self) -> Option<File> {
        super::make_private(self.0.parent()?).ok()?;
        File::create(&self.0).ok().filter(|file| file.try_lock().is_ok())
    }

    pub fn is_held(&self) -> bool {
        File::open(&self.0)
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(std::fs::TryLockError::WouldBlock)))
    }
}
