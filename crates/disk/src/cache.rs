//! Asking the kernel what it has cached of a file, and telling it what to cache.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;

// SAFETY: it takes no pointers.
static PAGE_BYTES: LazyLock<u64> = LazyLock::new(|| unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64);

/// Tells which pages of a file are cached. It is a mapping that is never touched, so it takes no memory.
pub struct Residency {
    address: usize,
    length: u64,
}

impl Residency {
    /// Watches the first `length` bytes of a file, if the kernel allows.
    pub fn of(file: &File, length: u64) -> Option<Residency> {
        let (anywhere, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the kernel chooses the address, and nothing reads or writes through it.
        let address = unsafe {
            libc::mmap(anywhere, length as usize, libc::PROT_NONE, libc::MAP_SHARED, descriptor, 0)
        };
        (address != libc::MAP_FAILED).then(|| Residency { address: address as usize, length })
    }

    /// Whether all of an extent is cached just now.
    pub fn is_cached(&self, extent: Range<u64>) -> bool {
        let (page, end, mut states) = (*PAGE_BYTES, extent.end.min(self.length), [0u8; 64]);
        let stride = page * states.len() as u64;
        (extent.start / page * page..end).step_by(stride as usize).all(|start| {
            let (address, length) = (self.address + start as usize, stride.min(end - start));
            // SAFETY: the pages are within the mapping, and `states` has a byte for each.
            let failed = unsafe { libc::mincore(address as _, length as usize, states.as_mut_ptr()) != 0 };
            !failed && states[..length.div_ceil(page) as usize].iter().all(|state| state & 1 == 1)
        })
    }
}

impl Drop for Residency {
    fn drop(&mut self) {
        // SAFETY: the mapping is its own, and nothing refers into it.
        unsafe { libc::munmap(self.address as _, self.length as usize) };
    }
}

/// How many files this process may have open just now.
pub fn open_file_limit() -> u64 {
    let mut limit = libc::rlimit { rlim_cur: 1024, rlim_max: 1024 };
    // SAFETY: `limit` is valid for the call.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) };
    limit.rlim_cur
}

/// Reads all of an extent from the cache. If any of it is not there, the kernel begins to read that in, and the result
/// is `None`. So it is on any error.
pub fn read_without_waiting(file: &File, extent: Range<u64>) -> Option<Vec<u8>> {
    let length = (extent.end - extent.start) as usize;
    let mut bytes = Vec::<u8>::with_capacity(length);
    let buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
    // SAFETY: the buffer has room for `length` bytes.
    let read = unsafe { libc::preadv2(file.as_raw_fd(), &buffer, 1, extent.start as _, libc::RWF_NOWAIT) };
    (read == length as isize).then(|| {
        // SAFETY: the kernel has written that many.
        unsafe { bytes.set_len(length) };
        bytes
    })
}

fn advise(file: &File, extent: Range<u64>, advice: libc::c_int) {
    // SAFETY: it takes no pointers.
    unsafe {
        libc::posix_fadvise(file.as_raw_fd(), extent.start as _, (extent.end - extent.start) as _, advice)
    };
}

/// Asks for huge pages wherever a whole one fits in a table. A thread that first touches one waits while it is cleared.
pub fn advise_huge_pages<T>(table: &[T]) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let start = table.as_ptr().cast::<u8>();
    let skipped = start.addr().next_multiple_of(HUGE_PAGE_BYTES) - start.addr();
    let length = size_of_val(table).saturating_sub(skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if length > 0 {
        // SAFETY: the pages lie within the table, and the advice changes nothing that a program can see.
        unsafe { libc::madvise(start.wrapping_add(skipped).cast_mut().cast(), length, libc::MADV_HUGEPAGE) };
    }
}

/// Has the kernel drop a file's clean pages, so that they are next read from the disk.
pub fn advise_unneeded(file: &File) {
    advise(file, 0..0, libc::POSIX_FADV_DONTNEED);
}

/// Has the kernel read no more of a file than it is asked for.
pub fn advise_random(file: &File) {
    advise(file, 0..0, libc::POSIX_FADV_RANDOM);
}

/// Has reads of an open file leave its time of access alone, if the kernel allows.
pub fn skip_access_times(file: &File) {
    // SAFETY: neither takes a pointer.
    unsafe {
        libc::fcntl(
            file.as_raw_fd(),
            libc::F_SETFL,
            libc::fcntl(file.as_raw_fd(), libc::F_GETFL) | libc::O_NOATIME,
        )
    };
}

/// Starts reading an extent into the cache, and does not wait for it.
pub fn advise_needed(file: &File, extent: Range<u64>) {
    if !extent.is_empty() {
        advise(file, extent, libc::POSIX_FADV_WILLNEED);
    }
}

/// Waits until all before an extent that was just appended has been written out, and then starts on the extent.
/// So a commit or a read finds at most one extent of this file ahead of it at the disk.
/// This makes nothing durable. An error must be heeded, as a later sync may not report it again.
pub fn write_behind(file: &File, extent: Range<u64>) -> io::Result<()> {
    let sync = |extent: Range<u64>, flags| {
        let (start, length) = (extent.start as _, (extent.end - extent.start) as _);
        // SAFETY: it takes no pointers.
        let failed = !extent.is_empty()
            && unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, flags) } != 0;
        match failed.then(io::Error::last_os_error) {
            Some(error) if error.kind() != io::ErrorKind::Unsupported => Err(error),
            _ => Ok(()),
        }
    };
    sync(0..extent.start, libc::SYNC_FILE_RANGE_WAIT_BEFORE)?;
    // A page that is only partly filled would be written again.
    sync(
        extent.start / *PAGE_BYTES * *PAGE_BYTES..extent.end / *PAGE_BYTES * *PAGE_BYTES,
        libc::SYNC_FILE_RANGE_WRITE,
    )
}
