//! The embedded registry: a folder that the controllers of one machine share.
//!
//! A file is replaced whole, by renaming a synced draft over it. Readers take no lock, so a frozen
//! one holds up nobody, and writers hold the lock only to compare and rename.
#![allow(clippy::disallowed_methods)]

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hence_disk::Ballast;
use hence_wire::map::{CodeId, Map};
use hence_wire::message::invoke::Bundle;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::{Backend, IsLate, document, require_in_time};

/// The version of the folder's layout. Each document in it has a version and a checksum of its own.
const FOLDER_FORMAT: u32 = 1;
const MAP: &str = "map";
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const DRAFT_PREFIX: &str = "draft-";
/// A draft this old was left by a controller that died. If not, deleting it only fails its write.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);
/// Code is refused if it would leave less of the disk free, which is room for many drafts of the map.
const RESERVED_BYTES: u64 = 64 << 20;
/// For the maps of a restart or a failover, when something else has filled the disk.
const BALLAST_BYTES: u64 = 8 << 20;

pub struct Folder(pub PathBuf);

impl Folder {
    pub fn open(path: &Path) -> io::Result<Folder> {
        hence_disk::Format::new(FOLDER_FORMAT).claim(path)?;
        let path = path.canonicalize()?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        Ok(Folder(path))
    }

    fn load<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let path = self.0.join(name);
        let with_path =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        match fs::read(&path) {
            Ok(bytes) => document::decode(&bytes).map(Some).map_err(with_path),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(with_path(error)),
        }
    }

    fn draft(&self, document: &[u8]) -> io::Result<NamedTempFile> {
        let mut draft = NamedTempFile::with_prefix_in(DRAFT_PREFIX, &self.0)?;
        draft.write_all(document)?;
        draft.as_file().sync_all()?;
        Ok(draft)
    }

    fn version(&self) -> io::Result<u64> {
        Ok(self.load::<Map>(MAP)?.map_or(0, |stored| stored.version))
    }

    fn sync_names(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }

    fn remove_drafts(&self, older_than: Duration) -> io::Result<()> {
        for file in fs::read_dir(&self.0)?.flatten() {
            let age = file.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
            if file.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) && age > Some(older_than) {
                // Another controller may get there first.
                let _ = fs::remove_file(file.path());
            }
        }
        Ok(())
    }

    /// Held until the file is dropped or the process dies.
    fn lock(&self) -> io::Result<File> {
        let (lock, asked) = (File::create(self.0.join("lock"))?, Instant::now());
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(lock),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if asked.elapsed() > LOCK_TIMEOUT => {
                    // This fences a frozen writer, which would rename its draft on waking, however late that was.
                    self.remove_drafts(LOCK_TIMEOUT)?;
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
        let stored = self.load::<Map>(MAP)?;
        let is_newer = crate::is_newer(stored.as_ref().map_or(0, |map| map.version), version)?;
        let map = stored.filter(|_| is_newer);
        if map.is_some() {
            // Its writer may not have synced the rename yet, and nobody may act on a map that a
            // power failure could take back.
            self.sync_names()?;
        }
        Ok(map)
    }

    fn replace(
        &self,
        expected: u64,
        map: &Map,
        new_code: Option<CodeId>,
        is_late: Option<IsLate>,
    ) -> io::Result<bool> {
        // Several processes share the ballast, so its size is read each time.
        let (document, ballast) = (document::encode(map), Ballast::open(&self.0, BALLAST_BYTES)?);
        let draft = ballast.spend_on(|| self.draft(&document))?;
        let lock = self.lock()?;
        if self.version()? != expected || new_code.is_some_and(|id| !self.0.join(code_name(id)).exists()) {
            return Ok(false);
        }
        is_late.map_or(Ok(()), require_in_time)?;
        draft.persist(self.0.join(MAP))?;
        drop(lock);
        self.sync_names().map(|()| true)
    }

    fn put_code(&self, id: CodeId, bundle: &Bundle) -> io::Result<()> {
        if self.code(id).is_ok_and(|stored| stored.is_some()) {
            return self.sync_names();
        }
        let (document, free) = (document::encode(bundle), hence_disk::free_bytes(&File::open(&self.0)?)?);
        if free < document.len() as u64 + RESERVED_BYTES {
            let (path, free, reserved) = (self.0.display(), free >> 20, RESERVED_BYTES >> 20);
            let problem = format!("{path} has {free} MiB free, and {reserved} MiB are kept for failovers");
            return Err(io::Error::new(io::ErrorKind::StorageFull, problem));
        }
        self.draft(&document)?.persist(self.0.join(code_name(id)))?;
        self.sync_names()
    }

    fn stored_code(&self) -> io::Result<BTreeSet<CodeId>> {
        let id = |name: &str| u128::from_str_radix(name.strip_prefix("code-")?, 16).ok().map(CodeId);
        let files = fs::read_dir(&self.0)?.collect::<io::Result<Vec<_>>>()?;
        Ok(files.iter().filter_map(|file| id(file.file_name().to_str()?)).collect())
    }

    fn delete_code(&self, id: CodeId, version: u64) -> io::Result<bool> {
        let _lock = self.lock()?;
        if self.version()? != version {
            return Ok(false);
        }
        match fs::remove_file(self.0.join(code_name(id))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(true),
        }
    }

    /// It reads nothing, so it mends a damaged map, and it keeps no room for failovers.
    fn keep(&self, map: &Map, new_code: &[(CodeId, Arc<Bundle>)]) -> io::Result<BTreeSet<CodeId>> {
        if !self.0.exists() {
            fs::create_dir(&self.0)?;
            File::open(self.0.join(".."))?.sync_all()?;
        }
        for (id, bundle) in new_code {
            self.draft(&document::encode(bundle))?.persist(self.0.join(code_name(*id)))?;
        }
        self.draft(&document::encode(map))?.persist(self.0.join(MAP))?;
        self.sync_names()?;
        let (stored, named) = (self.stored_code()?, map.named_code());
        stored.difference(&named).try_for_each(|&id| fs::remove_file(self.0.join(code_name(id))))?;
        self.free_space().map(|()| &stored & &named)
    }

    fn free_space(&self) -> io::Result<()> {
        self.remove_drafts(ABANDONED_AFTER)
    }

    fn code(&self, id: CodeId) -> io::Result<Option<Bundle>> {
        self.load(&code_name(id))
    }
}
