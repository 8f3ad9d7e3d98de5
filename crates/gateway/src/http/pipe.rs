//! A connection's bytes, as the `h2` crate wants to read and write them.
//!
//! The crate makes no system call through this. The server reads the socket when `epoll` says so, and
//! writes it once all of a turn's frames are made, so many responses leave in one packet.
//!
//! The crate works until its input runs out, and a frame of a few bytes can cost it a step for each open
//! stream. So it is given its input in small pieces, and only for a time slice in each turn.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes};
use hence_net::{Scratch, Stream};
use hence_wire::Moment;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// No more frames are made while this much waits for the socket.
const MAX_BACKLOG: usize = 256 << 10;
/// How long one connection's frames may keep the others waiting.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// This many bytes of the costliest frames take about one time slice.
const PIECE_BYTES: usize = 512;

/// One handle is the crate's, and one is ours. Both are used on one thread, so the lock is never waited for.
#[derive(Clone)]
pub struct Pipe(Arc<Mutex<Shared>>);

struct Shared {
    stream: Stream,
    unread: Bytes,
    /// The size of the buffer that it is the end of.
    unread_capacity: usize,
    /// The crate has been told to wait with its writing.
    is_blocked: bool,
    slice_ends: Moment,
    /// The crate has been told to wait with its reading, although there is more.
    is_preempted: bool,
}

impl Pipe {
    pub fn new(stream: Stream, unread: Vec<u8>) -> Pipe {
        let (unread_capacity, unread) = (unread.capacity(), unread.into());
        let shared = Shared {
            stream,
            unread,
            unread_capacity,
            is_blocked: false,
            slice_ends: Moment(0),
            is_preempted: false,
        };
        Pipe(Arc::new(Mutex::new(shared)))
    }

    /// Lets the crate read for another time slice.
    pub fn begin_slice(&self, now: Moment) {
        let shared = &mut *self.lock();
        shared.slice_ends = now + TIME_SLICE;
        shared.is_preempted = false;
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Reads the socket once.
    pub fn fill(&self, scratch: &mut Scratch) -> io::Result<()> {
        let shared = &mut *self.lock();
        shared.unread = [&shared.unread, shared.stream.read(scratch)?].concat().into();
        shared.unread_capacity = shared.unread.len();
        Ok(())
    }

    pub fn wants_to_read(&self) -> bool {
        self.lock().stream.wants_to_read()
    }

    pub fn pause_reading(&self, is_paused: bool) -> io::Result<()> {
        self.lock().stream.pause_reading(is_paused)
    }

    /// Writes the socket once. Returns whether the crate, having been blocked or preempted, may now go on.
    pub fn flush(&self) -> io::Result<bool> {
        let shared = &mut *self.lock();
        shared.stream.flush()?;
        // The crate stops reading when it cannot write, and then the client must stop sending.
        shared.stream.set_reading(shared.unread.is_empty())?;
        let has_room = shared.stream.backlog() < MAX_BACKLOG;
        Ok(has_room && (std::mem::take(&mut shared.is_blocked) || shared.is_preempted))
    }

    /// Whether the crate has yet to take some of what was read.
    pub fn has_unread(&self) -> bool {
        !self.lock().unread.is_empty()
    }

    /// Whether the crate may have stopped short of the last frame that was read.
    pub fn is_stalled(&self) -> bool {
        let shared = self.lock();
        shared.is_blocked || !shared.unread.is_empty()
    }

    /// Returns how many bytes wait for the socket.
    pub fn backlog(&self) -> usize {
        self.lock().stream.backlog()
    }

    pub fn held_bytes(&self) -> usize {
        let shared = self.lock();
        shared.unread_capacity + shared.stream.held_bytes()
    }

    pub fn undelivered_bytes(&self) -> usize {
        self.lock().stream.undelivered_bytes()
    }

    pub fn tls_bytes(&self) -> usize {
        self.lock().stream.tls_bytes()
    }
}

impl AsyncRead for Pipe {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Shared { unread, unread_capacity, slice_ends, is_preempted, .. } = &mut *self.lock();
        if unread.is_empty() {
            *unread = Bytes::new();
            *unread_capacity = 0;
            return Poll::Pending;
        }
        if hence_net::now() >= *slice_ends {
            *is_preempted = true;
            return Poll::Pending;
        }
        let length = unread.len().min(into.remaining()).min(PIECE_BYTES);
        into.put_slice(&unread[..length]);
        unread.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut shared = self.lock();
        if shared.stream.backlog() >= MAX_BACKLOG {
            shared.is_blocked = true;
            return Poll::Pending;
        }
        shared.stream.outgoing_batch().extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
