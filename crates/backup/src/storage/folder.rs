//! A backup in a folder, which only its owner can read.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use super::{MAX_OBJECT_BYTES, Pending, Storage};

const OWNER_ONLY: u32 = 0o700;
/// Begins the name of a file that is still being written.
const UNFINISHED: &str = ".unfinished-";

/// Each object is a file. Only [`Folder::make`] makes the folder itself, so nothing is written where a volume is not mounted.
pub struct Folder {
    path: PathBuf,
    /// Folders whose names are known to be durable: that of each kind of object, and the last to be used in it.
    synced: Mutex<BTreeSet<PathBuf>>,
}

impl Folder {
    /// Touches nothing.
    pub fn new(path: impl Into<PathBuf>) -> Folder {
        Folder { path: path.into(), synced: Mutex::default() }
    }

    /// Makes the folder if need be, and closes it to all but its owner.
    pub fn make(&self) -> io::Result<()> {
        let path = std::path::absolute(&self.path)?;
        let new_folders = path.ancestors().position(Path::exists).unwrap_or(0);
        DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(&path)?;
        fs::set_permissions(&path, Permissions::from_mode(OWNER_ONLY))?;
        path.ancestors().take(new_folders + 1).try_for_each(sync)
    }

    /// Makes the folders between the top one and an object. Whoever made one before may not have lived to sync its name.
    fn make_within(&self, folder: &Path) -> io::Result<()> {
        let synced = || self.synced.lock().expect("no holder of the lock panics");
        let is_made = folder == self.path || (synced().contains(folder) && folder.is_dir());
        let Some(parent) = folder.parent().filter(|_| !is_made) else { return Ok(()) };
        self.make_within(parent)?;
        match DirBuilder::new().mode(OWNER_ONLY).create(folder) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => sync(parent)?,
        }
        let mut synced = synced();
        synced.retain(|other| other.parent() != Some(parent) || parent == self.path);
        synced.insert(folder.into());
        Ok(())
    }

    /// Whether a listed name is that of a file which is still being written, or whose writer died.
    pub fn is_unfinished(name: &str) -> bool {
        name.starts_with(UNFINISHED)
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

impl Storage for Folder {
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.path.join(name);
        let folder = path.parent().unwrap_or(&self.path);
        self.make_within(folder)?;
        // Such a file is for its owner alone. Its random name would only make one error look like many.
        let file = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder).map_err(|it| it.kind())?;
        file.as_file().write_all(bytes)?;
        file.as_file().sync_all()?;
        // On NFS, a link whose answer was lost is sent again, and finds its own file. So what is there decides.
        if let Err(refusal) = file.persist_noclobber(&path) {
            match self.read(name) {
                Ok(found) if found == bytes => {}
                Ok(_) => return Err(ErrorKind::AlreadyExists.into()),
                Err(_) => return Err(io::Error::other(refusal.error)),
            }
        }
        sync(folder)
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        File::open(self.path.join(name))?.take(MAX_OBJECT_BYTES).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn begin_find(&self, name: &str) -> Pending<()> {
        Pending::Done(self.path.join(name).metadata().map(drop))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.path.join(folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let name = |entry: fs::DirEntry| Path::new(folder).join(entry.file_name()).display().to_string();
        let mut names = entries.map(|entry| entry.map(name)).collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        match if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) } {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) => {
                Ok(())
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_taken_only_if_it_has_other_bytes() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::new(scratch.path());
        folder.create("catalog/0/1", b"own").unwrap();
        folder.create("catalog/0/1", b"own").unwrap();
        assert_eq!(folder.create("catalog/0/1", b"other").unwrap_err().kind(), ErrorKind::AlreadyExists);
        let unreadable = folder.create("catalog/0", b"own").unwrap_err();
        assert_ne!(unreadable.kind(), ErrorKind::AlreadyExists);
    }
}
