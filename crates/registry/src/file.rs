//! The embedded registry: a folder that the controllers of one machine share.
//!
//! A file is replaced whole, by renaming a synced draft over it. Readers take no lock, so a frozen
//! one holds up nobody, and writers hold the lock only to compare and rename.
#![allow(clippy::disallowed_methods)]

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use wire::map::{CodeId, Map};
use wire::message::invoke::Bundle;

use crate::{Backend, document};

const MAP: &str = "map";
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

pub struct Folder(PathBuf);

impl Folder {
    pub fn open(path: &Path) -> io::Result<Folder> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        Ok(Folder(path))
    }

    fn load<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        match fs::read(self.0.join(name)) {
            Ok(bytes) => document::decode(&bytes).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn draft(&self, value: &impl Serialize) -> io::Result<NamedTempFile> {
        let mut draft = NamedTempFile::new_in(&self.0)?;
        draft.write_all(&document::encode(value))?;
        draft.as_file().sync_all()?;
        Ok(draft)
    }

    fn sync_names(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }

    /// Held until the file is dropped or the process dies.
    fn lock(&self) -> io::Result<File> {
        let (lock, asked) = (File::create(self.0.join("lock"))?, Instant::now());
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(lock),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if asked.elapsed() > LOCK_PATIENCE => {
                    return Err(io::Error::other("a frozen controller holds its lock: resume or kill it"));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }
}

fn code_name(id: CodeId) -> String {
    format!("code-{:032x}", id.0)
}

impl Backend for Folder {
    fn newer_than(&self, version: u64) -> io::Result<Option<Map>> {
        let map = self.load::<Map>(MAP)?.filter(|map| map.version > version);
        if map.is_some() {
            // Its writer may not have synced the rename yet, and nobody may act on a map that a
            // power failure could take back.
            self.sync_names()?;
        }
        Ok(map)
    }

    fn replace(&self, expected: u64, map: &Map) -> io::Result<bool> {
        let draft = self.draft(map)?;
        let lock = self.lock()?;
        if self.load::<Map>(MAP)?.map_or(0, |stored| stored.version) != expected {
            return Ok(false);
        }
        draft.persist(self.0.join(MAP))?;
        drop(lock);
        self.sync_names().map(|()| true)
    }

    fn put_code(&self, id: CodeId, bundle: &Bundle) -> io::Result<()> {
        self.draft(bundle)?.persist(self.0.join(code_name(id)))?;
        self.sync_names()
    }

    fn code(&self, id: CodeId) -> io::Result<Option<Bundle>> {
        self.load(&code_name(id))
    }
}
