//! Many reads past the kernel's cache, sent to the disk in one system call.
//!
//! This uses Linux's own asynchronous I/O. It costs the same as io_uring here, which containers often
//! forbid. Whatever cannot be read this way is left for the caller to read in the ordinary way.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::salvage::{Patience, salvage_patiently};
use crate::{BLOCK_BYTES, PIECE_BYTES};

/// The most reads that one thread has at the disk.
const QUEUE_DEPTH: usize = 64;

/// What direct reads are aligned to. It is raised for good once a disk refuses this.
static ALIGNMENT: AtomicU64 = AtomicU64::new(512);

thread_local!(static CONTEXT: Option<Context> = Context::new());

/// Opens a file for [`read_directly`], if its file system allows.
pub fn open_direct(path: &Path) -> Option<File> {
    OpenOptions::new()
        .read(true)
        .custom_flags(libc::O_DIRECT)
        .open(path)
        .ok()
        .inspect(crate::skip_access_times)
}

/// The bytes of an extent, within the aligned buffer that they were read into.
pub struct Extent {
    buffer: Vec<u8>,
    /// Where the aligned read goes in the buffer, and its offset in the file.
    aligned: Range<usize>,
    offset: u64,
    wanted: Range<usize>,
}

impl Extent {
    fn new(extent: &Range<u64>, alignment: u64) -> Extent {
        let offset = extent.start / alignment * alignment;
        let length = (extent.end.next_multiple_of(alignment) - offset) as usize;
        let buffer = vec![0; length + alignment as usize];
        let start = buffer.as_ptr().align_offset(alignment as usize);
        let wanted = start + (extent.start - offset) as usize..start + (extent.end - offset) as usize;
        Extent { buffer, aligned: start..start + length, offset, wanted }
    }
}

impl AsRef<[u8]> for Extent {
    fn as_ref(&self) -> &[u8] {
        &self.buffer[self.wanted.clone()]
    }
}

/// Reads each extent of a file from [`open_direct`]. A result is `None` if there was no read to make,
/// or it failed or came up short.
pub fn read_directly(reads: &[Option<(&File, Range<u64>)>]) -> Vec<Option<Extent>> {
    let mut results = Vec::with_capacity(reads.len());
    for reads in reads.chunks(QUEUE_DEPTH) {
        let done = results.len();
        if reads.iter().any(Option::is_some) {
            CONTEXT.with(|context| results.extend(context.iter().flat_map(|context| context.read(reads))));
        }
        results.resize_with(done + reads.len(), || None);
    }
    results
}

/// Reads what the disk holds in an extent, or as much of it as the file has. Lost blocks read as zeroes.
pub fn read_from_device(path: &Path, extent: Range<u64>) -> io::Result<Vec<u8>> {
    read_patiently(path, extent, &mut Patience::default())
}

/// Does as [`read_from_device`] does, but tries a block again for as long as `patience` lasts.
pub fn read_patiently(path: &Path, extent: Range<u64>, patience: &mut Patience) -> io::Result<Vec<u8>> {
    let (file, direct) = (File::open(path)?, open_direct(path));
    let (end, mut bytes) = (extent.end.min(file.metadata()?.len()), Vec::new());
    for start in (extent.start..end).step_by(PIECE_BYTES) {
        let mut piece = Extent::new(&(start..end.min(start + PIECE_BYTES as u64)), BLOCK_BYTES as u64);
        let buffer = &mut piece.buffer[piece.aligned.clone()];
        // Some file systems refuse direct reads only when one is tried.
        let read = |buffer: &mut [u8], at| match direct.as_ref().map(|direct| direct.read_at(buffer, at)) {
            Some(read) if !read.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidInput) => read,
            _ => file.read_at(buffer, at),
        };
        salvage_patiently(buffer, piece.offset, patience, |buffer, at| read(buffer, at).map(drop))?;
        bytes.extend_from_slice(piece.as_ref());
    }
    Ok(bytes)
}

/// The kernel's `aio_context_t`.
struct Context(libc::c_ulong);

/// The kernel's `iocb`. The command that is zero is a read.
#[derive(Default)]
#[repr(C)]
struct Request {
    data: u64,
    key_and_flags: [u32; 2],
    command_and_priority: [u16; 2],
    descriptor: u32,
    buffer: u64,
    length: u64,
    offset: u64,
    unused: [u64; 2],
}

/// The kernel's `io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    data: u64,
    request: u64,
    result: i64,
    unused: i64,
}

impl Context {
    fn new() -> Option<Context> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: it writes only to `context`.
        let failed = unsafe { libc::syscall(libc::SYS_io_setup, QUEUE_DEPTH, &raw mut context) } != 0;
        (!failed).then(|| Context(context))
    }

    fn read(&self, reads: &[Option<(&File, Range<u64>)>]) -> Vec<Option<Extent>> {
        let alignment = ALIGNMENT.load(Relaxed);
        let (mut extents, mut requests) = (Vec::with_capacity(reads.len()), Vec::with_capacity(reads.len()));
        for (index, read) in (0..).zip(reads) {
            extents.push(read.as_ref().map(|(file, extent)| {
                let mut extent = Extent::new(extent, alignment);
                requests.push(Request {
                    data: index,
                    descriptor: file.as_raw_fd() as u32,
                    buffer: extent.buffer[extent.aligned.clone()].as_mut_ptr() as u64,
                    length: extent.aligned.len() as u64,
                    offset: extent.offset,
                    ..Request::default()
                });
                extent
            }));
        }
        let pointers = Vec::from_iter(requests.iter_mut().map(std::ptr::from_mut));
        // SAFETY: the requests and their buffers live until `wait` has seen every one that was taken end.
        let taken = unsafe { libc::syscall(libc::SYS_io_submit, self.0, pointers.len(), pointers.as_ptr()) };

        let mut results = Vec::from_iter(reads.iter().map(|_| None));
        for Event { data, result, .. } in self.wait(taken.max(0) as usize) {
            if result == -i64::from(libc::EINVAL) {
                ALIGNMENT.store(BLOCK_BYTES as u64, Relaxed);
            }
            let is_whole = |extent: &Extent| result >= (extent.wanted.end - extent.aligned.start) as i64;
            results[data as usize] = extents[data as usize].take().filter(is_whole);
        }
        results
    }

    fn wait(&self, count: usize) -> Vec<Event> {
        let (mut events, mut ended) = (vec![Event::default(); count], 0);
        while ended < count {
            let (rest, left, for_ever) =
                (events[ended..].as_mut_ptr(), count - ended, std::ptr::null::<u8>());
            // SAFETY: there is room for `left` events.
            match unsafe { libc::syscall(libc::SYS_io_getevents, self.0, left, left, rest, for_ever) } {
                more @ 0.. => ended += more as usize,
                _ if io::Error::last_os_error().kind() == ErrorKind::Interrupted => {}
                // To unwind would free buffers that the disk may still write to.
                _ => {
                    tracing::error!("cannot wait for the disk's reads: {}", io::Error::last_os_error());
                    std::process::abort()
                }
            }
        }
        events
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: it takes no pointers, and no read is under way.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extents_are_read_exactly_or_left_to_the_caller() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let written: Vec<u8> = (0..600_001).map(|at| (at % 251) as u8).collect();
        std::fs::write(&path, &written).unwrap();
        assert!(read_from_device(&path, 7..700_000).unwrap() == written[7..]);

        let Some(file) = open_direct(&path) else { return };
        let extents = Vec::from_iter((0..200).map(|index| index * 3001..index * 3001 + 5000));
        let reads = extents.iter().map(|extent| (extent.start % 7 > 0).then(|| (&file, extent.clone())));
        for (extent, read) in extents.iter().zip(read_directly(&Vec::from_iter(reads))) {
            let expected = written.get(extent.start as usize..extent.end as usize);
            assert!(read.is_none_or(|read| Some(read.as_ref()) == expected));
        }
    }
}
