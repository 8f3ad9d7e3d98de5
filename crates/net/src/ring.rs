//! Two streams of bytes, one each way, in memory that two processes share.
//!
//! Each is a single-producer, single-consumer ring. The other process may be hostile, and may write
//! anything anywhere in the memory at any time. So each side keeps its own position to itself, checks
//! the other's before using it, and copies bytes out before anything looks at them. The worst that a
//! peer can do is to send nonsense.
//!
//! A side that has to wait sets a flag and then looks once more. The other side publishes its position
//! and then takes the flag. Both are sequentially consistent, so one of the two sees the other, and no
//! wake-up is lost. How the waiting side is woken is up to the caller.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{MapFlags, ProtFlags};

/// How many bytes can be on their way in one direction.
pub const CAPACITY: usize = 256 << 10;
/// Both headers are in the first page.
const HEADERS: usize = 4096;
const LENGTH: usize = HEADERS + 2 * CAPACITY;

/// The state of one ring. Positions count every byte since the connection began.
#[repr(C)]
struct Header {
    writer: Side,
    reader: Side,
}

/// Each side has cache lines of its own.
#[repr(C, align(128))]
struct Side {
    position: AtomicU64,
    /// The writer's only: the position that lies at the start of the buffer. It moves whenever the ring is
    /// empty, so that a connection that keeps up touches only the first few pages.
    origin: AtomicU64,
    /// Not zero while the *other* side waits for this one's position to move.
    is_awaited: AtomicU32,
}

/// One end of a pair of rings.
pub struct Rings {
    memory: NonNull<u8>,
    /// Which ring this end writes to. It reads the other.
    own: usize,
    written: u64,
    origin: u64,
    read: u64,
}

// SAFETY: the mapping belongs to this value, and is only reached through it.
unsafe impl Send for Rings {}

impl Rings {
    /// Makes the first end, and the file from which [`Rings::open`] makes the second.
    pub fn create() -> io::Result<(Rings, OwnedFd)> {
        let file = rustix::fs::memfd_create("hence-link", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        rustix::fs::ftruncate(&file, LENGTH as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Rings::map(&file, 0)?, file))
    }

    /// Makes the second end. It refuses a file that could make an access fault, such as one that can shrink.
    pub fn open(file: impl AsFd) -> io::Result<Rings> {
        let is_sound = rustix::fs::fcntl_get_seals(&file)
            .is_ok_and(|seals| seals.contains(SealFlags::SHRINK))
            && rustix::fs::fstat(&file)?.st_size == LENGTH as i64
            && rustix::fs::fstatfs(&file)?.f_type == libc::TMPFS_MAGIC;
        if is_sound {
            Rings::map(file, 1)
        } else {
            Err(nonsense("it offered memory that is not safe to map"))
        }
    }

    fn map(file: impl AsFd, own: usize) -> io::Result<Rings> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so nothing else is there.
        let memory =
            unsafe { rustix::mm::mmap(std::ptr::null_mut(), LENGTH, access, MapFlags::SHARED, file, 0)? };
        let memory = NonNull::new(memory.cast()).expect("no mapping is at zero");
        Ok(Rings { memory, own, written: 0, origin: 0, read: 0 })
    }

    fn header(&self, ring: usize) -> &Header {
        const { assert!(2 * size_of::<Header>() <= HEADERS) };
        // SAFETY: it lies in the first page. It is all atomics, for which any bits are valid.
        unsafe { self.memory.cast::<Header>().add(ring).as_ref() }
    }

    /// Returns the one or two pieces of a ring's buffer that hold `length` bytes from `offset` on.
    fn pieces(&self, ring: usize, offset: u64, length: usize) -> [(*mut u8, usize); 2] {
        assert!(length <= CAPACITY);
        let start = (offset % CAPACITY as u64) as usize;
        let first = length.min(CAPACITY - start);
        let buffer = self.memory.as_ptr().wrapping_add(HEADERS + ring * CAPACITY);
        [(buffer.wrapping_add(start), first), (buffer, length - first)]
    }

    /// Writes as much as there is room for, and returns how much that was.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let unread = distance(self.header(self.own).reader.position.load(SeqCst), self.written)?;
        if unread == 0 {
            self.origin = self.written;
            self.header(self.own).writer.origin.store(self.origin, Relaxed);
        }
        let length = bytes.len().min(CAPACITY - unread);
        let mut rest = &bytes[..length];
        for (piece, length) in self.pieces(self.own, self.written - self.origin, length) {
            // SAFETY: the piece lies in the mapping, to which no reference is ever made.
            unsafe { piece.copy_from_nonoverlapping(rest.as_ptr(), length) };
            rest = &rest[length..];
        }
        self.written += length as u64;
        self.header(self.own).writer.position.store(self.written, SeqCst);
        Ok(length)
    }

    /// Copies out what has come, as far as it fits, and returns how much that was.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Header { writer, reader } = self.header(1 - self.own);
        let length = distance(self.read, writer.position.load(SeqCst))?.min(buffer.len());
        if length == 0 {
            return Ok(0);
        }
        let offset = self.read.wrapping_sub(writer.origin.load(Relaxed));
        let mut rest = &mut buffer[..length];
        for (piece, length) in self.pieces(1 - self.own, offset, length) {
            // SAFETY: as in `write`. If the peer changes the bytes meanwhile, the copy holds some mixture,
            // and only the copy is ever looked at.
            unsafe { piece.copy_to_nonoverlapping(rest.as_mut_ptr(), length) };
            rest = &mut rest[length..];
        }
        reader.position.store(self.read + length as u64, SeqCst);
        self.read += length as u64;
        Ok(length)
    }

    /// Asks to be woken for the next bytes. Returns false if there is no need, as some have come.
    pub fn await_bytes(&self) -> bool {
        self.header(1 - self.own).writer.await_move(self.read)
    }

    /// Asks to be woken when there is room. Returns false if there is no need, as there is some.
    pub fn await_room(&self) -> bool {
        self.header(self.own).reader.await_move(self.written.wrapping_sub(CAPACITY as u64))
    }

    /// Returns whether the peer must be woken for what has been written. It says so only once.
    pub fn take_reader(&self) -> bool {
        self.header(self.own).writer.take_waiter()
    }

    /// Returns whether the peer must be woken for the room that reading has made. It says so only once.
    pub fn take_writer(&self) -> bool {
        self.header(1 - self.own).reader.take_waiter()
    }
}

impl Side {
    fn await_move(&self, from: u64) -> bool {
        if self.position.load(SeqCst) != from {
            return false;
        }
        self.is_awaited.store(1, SeqCst);
        self.position.load(SeqCst) == from
    }

    fn take_waiter(&self) -> bool {
        self.is_awaited.load(SeqCst) != 0 && self.is_awaited.swap(0, SeqCst) != 0
    }
}

impl Drop for Rings {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping any more.
        let _ = unsafe { rustix::mm::munmap(self.memory.as_ptr().cast(), LENGTH) };
    }
}

/// Returns how far a writer is ahead of its reader, if that can be true.
fn distance(read: u64, written: u64) -> io::Result<usize> {
    let distance = usize::try_from(written.wrapping_sub(read)).ok().filter(|&distance| distance <= CAPACITY);
    distance.ok_or_else(|| nonsense("its position in a ring is impossible"))
}

fn nonsense(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn pair() -> (Rings, Rings) {
        let (first, file) = Rings::create().unwrap();
        (first, Rings::open(file).unwrap())
    }

    #[test]
    fn bytes_arrive_in_order_and_no_wake_up_is_lost() {
        const TOTAL: usize = 64 << 20;
        let (mut writer, mut reader) = pair();
        let stream: Vec<u8> = (0..TOTAL).map(|at| (at % 251) as u8).collect();
        let ((wake_reader, bytes_came), (wake_writer, room_came)) =
            (std::sync::mpsc::channel(), std::sync::mpsc::channel());
        let size = |random: &mut StdRng| 1 + (random.next_u32() as usize >> (13 + random.next_u32() % 19));
        let stream = &stream;
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let (mut random, mut sent) = (StdRng::seed_from_u64(1), 0);
                while sent < TOTAL {
                    let length = writer.write(&stream[sent..TOTAL.min(sent + size(&mut random))]).unwrap();
                    sent += length;
                    if writer.take_reader() {
                        let _ = wake_reader.send(());
                    }
                    if length == 0 && writer.await_room() {
                        room_came.recv().unwrap();
                    }
                }
            });
            let (mut random, mut got, mut buffer) = (StdRng::seed_from_u64(2), 0, vec![0; 1 << 20]);
            while got < TOTAL {
                let length = reader.read(&mut buffer[..size(&mut random)]).unwrap();
                assert!(buffer[..length] == stream[got..got + length]);
                got += length;
                if reader.take_writer() {
                    let _ = wake_writer.send(());
                }
                if length == 0 && reader.await_bytes() {
                    bytes_came.recv().unwrap();
                }
            }
        });
    }

    #[test]
    fn a_peer_that_scribbles_on_the_headers_causes_errors_at_worst() {
        let ((mut victim, attacker), mut random) = (pair(), StdRng::seed_from_u64(3));
        let (mut buffer, mut errors) = (vec![0; 2 * CAPACITY], 0);
        for _ in 0..2000 {
            for Header { writer, reader } in [attacker.header(0), attacker.header(1)] {
                for word in [&writer.position, &writer.origin, &reader.position] {
                    let near = [victim.read, victim.written][random.next_u32() as usize % 2];
                    let error = random.next_u64() as i64 >> (random.next_u32() % 64);
                    word.store(near.wrapping_add_signed(error), SeqCst);
                }
            }
            errors +=
                usize::from(victim.read(&mut buffer).is_err()) + usize::from(victim.write(&buffer).is_err());
        }
        assert!((1..4000).contains(&errors));
    }

    #[test]
    fn memory_that_could_shrink_is_refused() {
        let file = rustix::fs::memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap();
        rustix::fs::ftruncate(&file, LENGTH as u64).unwrap();
        assert!(Rings::open(&file).is_err());
        rustix::fs::ftruncate(&file, 4096).unwrap();
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK).unwrap();
        assert!(Rings::open(&file).is_err());
    }
}
