//! The mark that says what format a data folder is in.
//!
//! It is an empty file named `format-VERSION`. A name has no contents to tear or rot, so a damaged
//! folder is never mistaken for one of another format, nor the other way round.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

const PREFIX: &str = "format-";

/// The version of everything in one kind of data folder.
pub struct Format {
    version: String,
    /// Earlier versions, whose files are all valid in this one.
    extends: Vec<&'static str>,
}

impl Format {
    /// Names a format. Two are the same only if their versions read the same.
    pub fn new(version: impl ToString) -> Format {
        Format { version: version.to_string(), extends: Vec::new() }
    }

    /// Also takes a folder of an `earlier` version that this one only adds to. Claiming it marks it as this one's.
    pub fn extending(mut self, earlier: &'static str) -> Format {
        self.extends.push(earlier);
        self
    }

    /// Fails with `InvalidData` if the folder holds data in any other format. It writes nothing.
    pub fn check(&self, folder: &Path) -> io::Result<()> {
        let names = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())),
        };
        let names: Vec<String> = names.collect::<io::Result<_>>()?;
        let marks = || names.iter().filter_map(|name| name.strip_prefix(PREFIX));
        let other = marks().find(|&found| found != self.version && !self.extends.contains(&found));
        // A file system's root has a `lost+found` from the start.
        let is_empty = names.iter().all(|name| name == "lost+found");
        let found = match other {
            Some(version) => format!("format {version}"),
            None if is_empty || marks().next().is_some() => return Ok(()),
            None => "a format from before folders were marked".into(),
        };
        let message = format!(
            "{} was written by another version of hence, in {found}, and this one reads only format {}; \
             nothing in it has been changed, so run the version that wrote it",
            folder.display(),
            self.version
        );
        Err(io::Error::new(ErrorKind::InvalidData, message))
    }

    /// Checks the folder, and makes and marks it if it is new. Call this before writing anything there.
    pub fn claim(&self, folder: &Path) -> io::Result<()> {
        self.check(folder)?;
        let mark = folder.join(self.mark());
        if !mark.try_exists()? {
            fs::create_dir_all(folder)?;
            let mut earlier = self.extends.iter().map(|earlier| folder.join(Format::new(earlier).mark()));
            match earlier.find(|mark| mark.exists()) {
                Some(earlier) => fs::rename(earlier, &mark)?,
                None => drop(File::create(&mark)?),
            }
        }
        crate::sync_path(folder)
    }

    /// Whether the folder has this format's own mark.
    pub fn has_claimed(&self, folder: &Path) -> bool {
        folder.join(self.mark()).exists()
    }

    fn mark(&self) -> String {
        format!("{PREFIX}{}", self.version)
    }
}

impl std::fmt::Display for Format {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.version)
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

    #[test]
    fn a_folder_of_an_extended_format_is_taken_and_then_closed_to_the_earlier_one() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, later) = (folder.path(), Format::new(3).extending("2"));
        Format::new(2).claim(folder).unwrap();
        later.check(folder).unwrap();
        Format::new(2).check(folder).unwrap();
        later.claim(folder).unwrap();
        assert!(Format::new(2).check(folder).is_err() && Format::new(3).check(folder).is_ok());
    }
}
