//! Memory that processes share. All of the crate's `unsafe` is here.
//!
//! A [`Mapping`] is only ever seen as a slice of atomics, so whatever another process does to its
//! contents, and whenever, there is no data race: at worst a reader sees words that mean nothing.
//! Its file is sealed at one size, so no access within it can fault.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU8, AtomicU64};

use rustix::fs::{self, FallocateFlags, MemfdFlags, Mode, OFlags, SealFlags};
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

pub const PAGE: usize = 4 << 10;
pub const HUGE_PAGE: usize = 2 << 20;
/// It came with Linux 6.1, and not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

/// A file of `bytes` zeroes, which takes memory only where it is written, and cannot change size.
pub fn create(name: &str, bytes: usize) -> io::Result<OwnedFd> {
    let file = fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    fs::ftruncate(&file, bytes as u64)?;
    fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

/// A descriptor of the same file that cannot be used to write it, or to map it for writing.
pub fn read_only(file: &OwnedFd) -> io::Result<OwnedFd> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    Ok(fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Gives the kernel back the whole [`PAGE`]s within `range` of a file that [`create`] made. They then read as zeroes in every
/// process, even where the kernel's own pages are larger.
pub fn release(file: &OwnedFd, range: Range<usize>) {
    let (start, end) = (range.start.next_multiple_of(PAGE), range.end / PAGE * PAGE);
    if start < end {
        let removed = fs::fallocate(
            file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            start as u64,
            (end - start) as u64,
        );
        removed.expect("shared memory can be released");
    }
}

/// The whole of a file that [`create`] made.
pub struct Mapping {
    start: *mut c_void,
    bytes: usize,
}

// SAFETY: it owns its pages, and lends them out only as atomics.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// A store to a mapping that is not `writable` ends the process, as a protection fault does.
    pub fn new(file: &OwnedFd, bytes: usize, writable: bool) -> io::Result<Mapping> {
        if fs::fstat(file)?.st_size as usize != bytes
            || !fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK)
        {
            return Err(io::Error::other("that is not a cache's memory, or is another build's"));
        }
        let access = if writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        let mapping = Mapping::reserve(bytes)?;
        // SAFETY: it replaces only the addresses that were just reserved.
        unsafe { mm::mmap(mapping.start, bytes, access, MapFlags::SHARED | MapFlags::FIXED, file, 0) }?;
        mapping.advise(0..bytes, |start, bytes| {
            // SAFETY: the advice changes nothing that a program can see.
            _ = unsafe { mm::madvise(start, bytes, Advice::LinuxDontDump) }
        });
        Ok(mapping)
    }

    /// Addresses with no memory, from the start of a huge page. None could be mapped at any other offset.
    fn reserve(bytes: usize) -> io::Result<Mapping> {
        // SAFETY: the kernel picks addresses that are not in use, and only those on either side are given back.
        unsafe {
            let room =
                mm::mmap_anonymous(null_mut(), bytes + 2 * HUGE_PAGE, ProtFlags::empty(), MapFlags::PRIVATE)?;
            let before = HUGE_PAGE - room.addr() % HUGE_PAGE;
            _ = mm::munmap(room, before);
            _ = mm::munmap(room.byte_add(before + bytes), 2 * HUGE_PAGE - before);
            Ok(Mapping { start: room.byte_add(before), bytes })
        }
    }

    #[inline]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the memory is mapped and aligned for as long as `self` lives, and any bits are a
        // valid atomic. Relaxed loads of up to eight bytes are allowed on read-only memory.
        unsafe { std::slice::from_raw_parts(self.start.cast(), self.bytes / 8) }
    }

    /// A mapping is used through this or through [`Mapping::words`], never both.
    #[inline]
    pub fn bytes(&self) -> &[AtomicU8] {
        // SAFETY: as for `words`.
        unsafe { std::slice::from_raw_parts(self.start.cast(), self.bytes) }
    }

    /// Makes the huge page with this number, if the kernel will. Whatever was written there stays.
    pub fn make_huge(&self, page: usize) {
        // SAFETY: neither advice changes anything that a program can see.
        self.advise(page * HUGE_PAGE..(page + 1) * HUGE_PAGE, |start, bytes| unsafe {
            // The kernel collapses no range that is wholly empty.
            libc::madvise(start, PAGE, libc::MADV_POPULATE_WRITE);
            libc::madvise(start, bytes, MADV_COLLAPSE);
        });
    }

    fn advise(&self, range: Range<usize>, advise: impl FnOnce(*mut c_void, usize)) {
        assert!(range.end <= self.bytes);
        let (start, end) = (range.start.next_multiple_of(PAGE), range.end / PAGE * PAGE);
        if start < end {
            advise(self.start.wrapping_byte_add(start), end - start);
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: every slice that was lent out has ended with its borrow of `self`.
        _ = unsafe { mm::munmap(self.start, self.bytes) };
    }
}
