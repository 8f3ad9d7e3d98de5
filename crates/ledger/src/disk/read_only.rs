use std::io;
use std::ops::Range;
use std::path::PathBuf;

use super::{Chore, Disk, FreeSpace, folder};

/// A real folder in which nothing is changed: every write and chore is dropped.
pub struct ReadOnlyDisk {
    folder: PathBuf,
    unread: Vec<Range<u64>>,
    chores: u64,
}

impl ReadOnlyDisk {
    pub fn new(folder: PathBuf) -> ReadOnlyDisk {
        ReadOnlyDisk { folder, unread: Vec::new(), chores: 0 }
    }
}

impl Disk for ReadOnlyDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        folder::list(&self.folder)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (bytes, unread) = folder::read(&self.folder, name, offset, length)?;
        self.unread = unread;
        Ok(bytes)
    }

    fn unread(&self) -> Vec<Range<u64>> {
        self.unread.clone()
    }

    fn commit(&mut self, _: &str, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn write_unsynced(&mut self, _: &str, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn queue(&mut self, _: Chore) {
        self.chores += 1;
    }

    fn chores_done(&mut self) -> io::Result<u64> {
        Ok(self.chores)
    }

    fn free_space(&mut self) -> FreeSpace {
        FreeSpace { bytes: 0, ballast_held: 0, ballast_wanted: 0 }
    }
}
