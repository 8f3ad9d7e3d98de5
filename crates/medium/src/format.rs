//! The mark that says what format a data folder is in.
//!
//! It is an empty file named `format-VERSION`. A name has no contents to tear or rot, so a damaged
//! folder is never mistaken for one of another format, nor the other way round.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

const PREFIX: &str = "format-";

/// The version of everything in one kind of data folder.
pub struct Format(String);

impl Format {
    /// Names a format. Two are the same only if their versions read the same.
    pub fn new(version: impl ToString) -> Format {
        Format(version.to_string())
    }

    /// Fails with `InvalidData` if the folder holds data in any other format. It writes nothing.
    pub fn check(&self, folder: &Path) -> io::Result<()> {
        let names = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())),
        };
        let names: Vec<String> = names.collect::<io::Result<_>>()?;
        let other = names.iter().filter_map(|name| name.strip_prefix(PREFIX)).find(|found| *found != self.0);
        // A file system's root has a `lost+found` from the start.
        let is_empty = names.iter().all(|name| name == "lost+found");
        let found = match other {
            Some(version) => format!("format {version}"),
            None if is_empty || folder.join(self.mark()).try_exists()? => return Ok(()),
            None => "a format from before folders were marked".into(),
        };
        let message = format!(
            "{} was written by another version of hence, in {found}, and this one reads only format {}; \
             nothing in it has been changed, so run the version that wrote it",
            folder.display(),
            self.0
        );
        Err(io::Error::new(ErrorKind::InvalidData, message))
    }

    /// Checks the folder, and makes and marks it if it is new. Call this before writing anything there.
    pub fn claim(&self, folder: &Path) -> io::Result<()> {
        self.check(folder)?;
        let folder = std::path::absolute(folder)?;
        let mark = folder.join(self.mark());
        if !mark.try_exists()? {
            let new_folders = folder.ancestors().position(Path::exists).unwrap_or(0);
            fs::create_dir_all(&folder)?;
            File::create(&mark)?;
            mark.ancestors().take(new_folders + 3).try_for_each(|path| File::open(path)?.sync_all())?;
        }
        Ok(())
    }

    fn mark(&self) -> String {
        format!("{PREFIX}{}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_folder_or_one_of_the_same_format_is_taken() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("node/ledger");
        Format::new(2).claim(&folder).unwrap();
        fs::write(folder.join("data"), "x").unwrap();
        Format::new(2).claim(&folder).unwrap();
        assert!(Format::new(3).claim(&folder).unwrap_err().to_string().contains("in format 2"));

        fs::remove_file(folder.join("format-2")).unwrap();
        assert_eq!(Format::new(2).claim(&folder).unwrap_err().kind(), ErrorKind::InvalidData);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}
