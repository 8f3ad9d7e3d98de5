//! What roles need to know of a real disk: how much room it has (`space`), and what it holds, rather
//! than what the kernel remembers of it.
//!
//! A scrub needs the second twice over. The kernel's copy of a file stays sound while the disk's rots, and
//! reading everything through its cache would push out what requests are using.
//!
//! A store also asks what the kernel has cached (`cache`), and reads the rest in batches (`direct`).
//!
//! It also has the [`Format`] mark that every data folder carries, and the [`budget`] that the background work of
//! a ledger and a store share.

pub mod budget;
mod cache;
mod cpu;
mod direct;
mod folders;
mod format;
mod salvage;
mod space;

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

pub use cache::{
    Residency, advise_huge_pages, advise_needed, advise_random, advise_unneeded, open_file_limit,
    read_without_waiting, skip_access_times, write_behind,
};
pub use cpu::{CoreTimes, thread_time, use_all_cores};
pub use direct::{Extent, open_direct, read_directly, read_from_device, read_patiently};
pub use folders::{make_folder, sync_path};
pub use format::Format;
pub use salvage::{Patience, is_read_error, read_salvaging};
pub use space::{Ballast, Volume, folder_bytes, free_bytes, is_full, punch_hole, wait_for_room};

/// Direct reads must be aligned to this, in memory and in the file.
const BLOCK_BYTES: usize = 4096;
/// The most that a commit can find ahead of it at the disk.
pub const PIECE_BYTES: usize = 256 << 10;

/// A file, read from its start.
pub struct Reader {
    file: File,
    /// `None` on a file system that refuses direct reads, which some do only when one is tried.
    direct: Option<File>,
    offset: u64,
    buffer: Vec<u8>,
}

impl Reader {
    pub fn open(path: &Path) -> io::Result<Reader> {
        let direct = OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(path).ok();
        Ok(Reader { file: File::open(path)?, direct, offset: 0, buffer: vec![0; PIECE_BYTES + BLOCK_BYTES] })
    }

    /// `None` at the end of the file.
    pub fn next_piece(&mut self) -> io::Result<Option<&[u8]>> {
        let start = self.buffer.as_ptr().align_offset(BLOCK_BYTES);
        let piece = &mut self.buffer[start..start + PIECE_BYTES];
        let seen = self.offset as usize % BLOCK_BYTES;
        let from = self.offset - seen as u64;
        let length = match self.direct.as_ref().map(|direct| direct.read_at(piece, from)) {
            Some(read) if !read.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidInput) => read?,
            _ => {
                self.direct = None;
                self.file.read_at(piece, from)?
            }
        };
        self.offset += length.saturating_sub(seen) as u64;
        Ok((length > seen).then(|| &piece[seen..length]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_length_is_read_whole() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        for length in [0, 1, BLOCK_BYTES, PIECE_BYTES, 2 * PIECE_BYTES + 7] {
            let written: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            std::fs::write(&path, &written).unwrap();
            let (mut reader, mut read) = (Reader::open(&path).unwrap(), Vec::new());
            while let Some(piece) = reader.next_piece().unwrap() {
                read.extend_from_slice(piece);
            }
            assert!(read == written);
        }
    }
}
