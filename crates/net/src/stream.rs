//! A non-blocking connection, with or without TLS. While idle it holds no buffer of its own.

use std::io::{self, BufRead, ErrorKind, Write};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::net::{RecvFlags, SendFlags};
use socket2::{Socket, TcpKeepalive};

use crate::Poller;
use crate::poller::{NEWS_ONLY, READ, WRITE};

/// The most that one connection gets to say in a turn.
const READ_BYTES: usize = 256 << 10;
/// The most room that is made for a batch in advance.
const MAX_RESERVED: usize = 128 << 10;
/// About what rustls keeps for a connection, and the most that it buffers in each direction.
const TLS_STATE_BYTES: usize = 12 << 10;
const TLS_BUFFER_BYTES: usize = 64 << 10;

/// Whether an address is on this machine or a private network.
pub fn is_private(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_loopback() || ip.is_private(),
        IpAddr::V6(ip) => ip.is_loopback() || ip.is_unique_local(),
    }
}

/// The C library's own call would also take two locked instructions, so that the thread could be cancelled in it.
fn receive(socket: &Socket, buffer: &mut [u8]) -> io::Result<usize> {
    Ok(rustix::net::recv(socket, buffer, RecvFlags::empty())?.0)
}

/// Where a thread's connections read into, one after another.
pub struct Scratch {
    raw: Box<[u8]>,
    decrypted: Vec<u8>,
    /// The most that a read may take from its socket, and what the last one took.
    limit: usize,
    taken: usize,
}

impl Scratch {
    /// Has reads take at most so many bytes from now on.
    pub fn limit_reads(&mut self, bytes: usize) {
        (self.limit, self.taken) = (bytes.min(READ_BYTES), 0);
    }

    /// How many bytes the last read since then has taken.
    pub fn taken(&self) -> usize {
        self.taken
    }

    /// Whether that was all that it might, so that its socket may hold more.
    pub fn is_full(&self) -> bool {
        self.taken == self.limit
    }
}

impl Default for Scratch {
    fn default() -> Scratch {
        Scratch { raw: vec![0; READ_BYTES].into(), decrypted: Vec::new(), limit: READ_BYTES, taken: 0 }
    }
}

pub struct Stream {
    socket: Socket,
    tls: Option<Box<rustls::Connection>>,
    poller: Poller,
    token: u64,
    interest: u32,
    /// It is reported as readable only if it wants to read, and has not been paused.
    wants_to_read: bool,
    is_paused: bool,
    outgoing: Vec<u8>,
    /// How much of `outgoing` has left.
    sent: usize,
    received: usize,
    /// About the most that it has lately written at once.
    usual_batch: usize,
}

impl Stream {
    pub fn new(
        socket: Socket,
        tls: Option<rustls::Connection>,
        poller: &Poller,
        token: u64,
    ) -> io::Result<Stream> {
        poller.add(&socket, token, READ)?;
        let (tls, poller) = (tls.map(Box::new), poller.clone());
        Ok(Stream {
            socket,
            tls,
            poller,
            token,
            interest: READ,
            wants_to_read: true,
            is_paused: false,
            outgoing: Vec::new(),
            sent: 0,
            received: 0,
            usual_batch: 0,
        })
    }

    /// Has it reported only when something new has come, which spares the kernel a second look at the socket for each request.
    ///
    /// That holds while one read takes all there is. It goes back to being reported whenever it is ready as soon as a read fills its
    /// buffer, or it has to wait with reading or writing. Its owner must [do the same](Stream::report_always) if an event `is_last`.
    pub fn report_news_only(&mut self) -> io::Result<()> {
        self.interest |= NEWS_ONLY;
        self.poller.change(&self.socket, self.token, self.interest)
    }

    pub fn report_always(&mut self) -> io::Result<()> {
        self.set_interest(NEWS_ONLY, false)
    }

    /// The address of its other end, if that has one.
    pub fn peer_ip(&self) -> Option<IpAddr> {
        Some(self.socket.peer_addr().ok()?.as_socket()?.ip().to_canonical())
    }

    /// The same of this end.
    pub fn local_ip(&self) -> Option<IpAddr> {
        Some(self.socket.local_addr().ok()?.as_socket()?.ip().to_canonical())
    }

    /// Takes it out of its poller's set, so that it can move to another thread.
    pub fn unwatch(&mut self) -> io::Result<()> {
        self.poller.remove(&self.socket)
    }

    /// Puts a stream that is [in no set](Stream::unwatch) into this one.
    pub fn watch(&mut self, poller: &Poller, token: u64) -> io::Result<()> {
        self.poller = poller.clone();
        self.token = token;
        poller.add(&self.socket, token, self.interest)
    }

    /// Reads once. The result may be empty; the end of the stream is `UnexpectedEof`.
    pub fn read<'a>(&mut self, scratch: &'a mut Scratch) -> io::Result<&'a [u8]> {
        let mut raw = match receive(&self.socket, &mut scratch.raw[..scratch.limit]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(length) => &scratch.raw[..length],
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => &[],
            Err(error) => return Err(error),
        };
        self.received = self.received.saturating_add(raw.len());
        scratch.taken = raw.len();
        if scratch.is_full() {
            self.report_always()?;
        }
        let Some(tls) = &mut self.tls else { return Ok(raw) };
        let was_handshaking = tls.is_handshaking();
        scratch.decrypted.clear();
        while !raw.is_empty() && tls.read_tls(&mut raw)? > 0 {
            if let Err(error) = tls.process_new_packets() {
                // The alert tells the other end why, if it gets there.
                let _ = tls.write_tls(&mut self.socket);
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
            let mut reader = tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                scratch.decrypted.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
        }
        if was_handshaking || tls.wants_write() {
            self.flush()?;
        }
        Ok(&scratch.decrypted)
    }

    /// What is appended here leaves with the next flush.
    pub fn outgoing(&mut self) -> &mut Vec<u8> {
        &mut self.outgoing
    }

    /// The same, for one of a batch of messages. A new batch gets room for as much as the last ones had. That is rounded up,
    /// so that the allocator mostly gives it the same block again.
    pub fn outgoing_batch(&mut self) -> &mut Vec<u8> {
        if self.outgoing.capacity() == 0 {
            self.outgoing.reserve(self.usual_batch.next_power_of_two());
        }
        &mut self.outgoing
    }

    pub fn backlog(&self) -> usize {
        self.outgoing.len() - self.sent
    }

    /// The memory that the backlog takes.
    pub fn held_bytes(&self) -> usize {
        self.outgoing.capacity()
    }

    /// The backlog, and what the kernel has taken but the other end has not acknowledged.
    pub fn undelivered_bytes(&self) -> usize {
        let mut unacknowledged: libc::c_int = 0;
        // SAFETY: the request writes one integer, and nothing if it fails.
        unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut unacknowledged) };
        self.backlog() + unacknowledged as usize
    }

    /// The most that TLS may hold: its state, a message that has partly come, and records that have not left.
    pub fn tls_bytes(&self) -> usize {
        let unsent = |tls: &rustls::Connection| usize::from(tls.wants_write()) * TLS_BUFFER_BYTES;
        let partial = self.received.min(TLS_BUFFER_BYTES);
        self.tls.as_deref().map_or(0, |tls| TLS_STATE_BYTES + partial + unsent(tls))
    }

    /// Whether the kernel has taken all that there is to send.
    pub fn is_drained(&self) -> bool {
        self.backlog() == 0 && self.interest & WRITE == 0
    }

    /// Writes what the kernel will take, and asks for a `writable` event if some is left.
    pub fn flush(&mut self) -> io::Result<()> {
        let blocked = match self.write() {
            Ok(()) => false,
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => true,
            Err(error) => return Err(error),
        };
        if self.backlog() == 0 {
            self.usual_batch = self.sent.max(self.usual_batch - self.usual_batch / 16).min(MAX_RESERVED);
            (self.outgoing, self.sent) = (Vec::new(), 0);
        } else if self.sent > self.backlog() {
            self.outgoing.drain(..std::mem::take(&mut self.sent));
            self.outgoing.shrink_to(2 * self.outgoing.len());
        }
        self.set_interest(WRITE, blocked)
    }

    fn write(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            if self.sent < self.outgoing.len() {
                self.sent +=
                    rustix::net::send(&self.socket, &self.outgoing[self.sent..], SendFlags::NOSIGNAL)?;
            }
            return if self.backlog() == 0 { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) };
        };
        loop {
            if !tls.is_handshaking() {
                self.sent += tls.writer().write(&self.outgoing[self.sent..])?;
            }
            if !tls.wants_write() {
                return Ok(());
            }
            tls.write_tls(&mut self.socket)?;
        }
    }

    /// Turns `readable` events off, so that the other end is slowed down, or on again.
    pub fn set_reading(&mut self, reading: bool) -> io::Result<()> {
        self.wants_to_read = reading;
        self.set_interest(READ, reading && !self.is_paused)
    }

    /// What it was last [told](Stream::set_reading).
    pub fn wants_to_read(&self) -> bool {
        self.wants_to_read
    }

    /// Has it give no `readable` events whatever it wants, or give them again. It can be read meanwhile.
    pub fn pause_reading(&mut self, is_paused: bool) -> io::Result<()> {
        self.is_paused = is_paused;
        self.set_reading(self.wants_to_read)
    }

    fn set_interest(&mut self, what: u32, wanted: bool) -> io::Result<()> {
        let interest = if wanted { self.interest | what } else { self.interest & !what };
        if interest != self.interest {
            self.interest = interest & !NEWS_ONLY;
            self.poller.change(&self.socket, self.token, self.interest)?;
        }
        Ok(())
    }

    /// Tells the other end that no more is coming. It can still be read from.
    pub fn finish(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            self.flush()?;
        }
        self.socket.shutdown(Shutdown::Write)
    }

    /// Has the kernel ask whether the other end is still there whenever it has been silent for `silence`.
    pub(crate) fn probe_after(&self, silence: Duration) -> io::Result<()> {
        self.socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(silence).with_interval(silence))
    }

    /// Returns the other end's address, or `None` unless the connection is established.
    pub(crate) fn peer_address(&self) -> Option<SocketAddr> {
        self.socket.peer_addr().ok()?.as_socket()
    }
}
