//! A backup in a folder, which only its owner can read.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use super::{MAX_OBJECT_BYTES, Storage};

const OWNER_ONLY: u32 = 0o700;
/// Begins the name of a file that is still being written.
const UNFINISHED: &str = ".unfinished-";

/// Each object is a file. Only [`Folder::make`] makes the folder itself, so nothing is written where a volume is not mounted.
pub struct Folder(PathBuf);

impl Folder {
    /// Touches nothing.
    pub fn new(path: impl Into<PathBuf>) -> Folder {
        Folder(path.into())
    }

    /// Makes the folder if need be, and closes it to all but its owner.
    pub fn make(&self) -> io::Result<()> {
        let path = std::path::absolute(&self.0)?;
        let new_folders = path.ancestors().position(Path::exists).unwrap_or(0);
        DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(&path)?;
        fs::set_permissions(&path, Permissions::from_mode(OWNER_ONLY))?;
        path.ancestors().take(new_folders + 1).try_for_each(sync)
    }

    /// Makes the folders between the top one and an object.
    fn make_within(&self, folder: &Path) -> io::Result<()> {
        let Some(parent) = folder.parent().filter(|_| folder != self.0 && !folder.is_dir()) else {
            return Ok(());
        };
        self.make_within(parent)?;
        match DirBuilder::new().mode(OWNER_ONLY).create(folder) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => sync(parent),
        }
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

impl Storage for Folder {
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.0.join(name);
        let folder = path.parent().unwrap_or(&self.0);
        self.make_within(folder)?;
        // Such a file is for its owner alone. Its random name would only make one error look like many.
        let file = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder).map_err(|it| it.kind())?;
        file.as_file().write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)?;
        sync(folder)
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        File::open(self.0.join(name))?.take(MAX_OBJECT_BYTES).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.0.join(folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let name = |entry: fs::DirEntry| Path::new(folder).join(entry.file_name()).display().to_string();
        let mut names = entries.map(|entry| entry.map(name)).collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.0.join(name);
        match if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) } {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) => {
                Ok(())
            }
            result => result,
        }
    }
}
