//! Connections between the processes of one machine, whose bytes travel in shared memory.
//!
//! The caller connects to a Unix socket that is named after the address it wants, and passes a file
//! with two [`Rings`]. From then on the socket has two uses. A byte on it is a **doorbell**, sent only to
//! a side that has said that it will sleep. And it closes when either process dies.
//!
//! The names are abstract, so they vanish with their process and belong to one network namespace, as
//! ports do. In place of TLS, each side checks that the other runs as the same user.
//!
//! An `eventfd` would be a cheaper doorbell. But whoever shares one can make writes to it block.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use socket2::{Domain, SockAddr, Socket, Type};
use wire::Address;

use crate::poller::{EDGE, READ};
use crate::ring::Rings;
use crate::{Event, Poller, Scratch, Tls};

/// The socket is edge-triggered, so doorbells need be read only often enough to keep it from filling.
const DOORBELLS_A_READ: u32 = 16;
/// A larger buffer is freed once it is empty.
const KEPT_BUFFER: usize = 64 << 10;

/// Returns the name of the socket that stands for an address. Clusters with credentials have names of their own.
pub(crate) fn socket_name(address: Address, tls: Option<&Tls>) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0hence/{:016x}/{address}", tls.map_or(0, Tls::cluster)))
}

pub(crate) fn unix_socket() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
}

/// One end of a connection within a machine.
pub(crate) struct LocalStream {
    socket: Socket,
    /// `None` until the caller's file has come.
    rings: Option<Rings>,
    outgoing: Vec<u8>,
    /// How much of `outgoing` is in the ring, or beyond it.
    sent: usize,
    /// How many doorbells have been asked for since the socket was last read.
    doorbells: u32,
    has_hung_up: bool,
}

impl LocalStream {
    /// Connects at once, or fails: nobody of ours listens there.
    pub fn dial(address: Address, tls: Option<&Tls>, poller: &Poller, token: u64) -> io::Result<LocalStream> {
        let socket = unix_socket()?;
        socket.connect(&socket_name(address, tls)?)?;
        let mut stream = LocalStream::new(socket, poller, token)?;
        let (rings, file) = Rings::create()?;
        send_file(&stream.socket, &file)?;
        stream.rings = Some(rings);
        Ok(stream)
    }

    /// Takes over a connected socket, if its other end is this user's.
    pub fn new(socket: Socket, poller: &Poller, token: u64) -> io::Result<LocalStream> {
        if rustix::net::sockopt::socket_peercred(&socket)?.uid != rustix::process::geteuid() {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "it runs as another user"));
        }
        poller.add(&socket, token, READ | EDGE)?;
        Ok(LocalStream {
            socket,
            rings: None,
            outgoing: Vec::new(),
            sent: 0,
            doorbells: 0,
            has_hung_up: false,
        })
    }

    /// Deals with the socket. There may then be bytes to read, or room to write.
    pub fn ready(&mut self, event: Event) -> io::Result<()> {
        self.has_hung_up |= event.hung_up;
        if self.rings.is_none() {
            self.rings = receive_file(&self.socket)?.map(Rings::open).transpose()?;
        } else if self.doorbells >= DOORBELLS_A_READ {
            self.doorbells = 0;
            // A failure shows as a hang-up.
            let _ = rustix::net::recv(&self.socket, &mut [0; 256], RecvFlags::DONTWAIT);
        }
        Ok(())
    }

    /// Reads once. The result may be empty; the end of the stream is `UnexpectedEof`.
    pub fn read<'a>(&mut self, scratch: &'a mut Scratch) -> io::Result<&'a [u8]> {
        let length = self.rings.as_mut().map_or(Ok(0), |rings| rings.read(&mut scratch.raw))?;
        if length == 0 && self.has_hung_up {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if length > 0 && self.rings.as_ref().is_some_and(Rings::take_writer) {
            self.ring_doorbell()?;
        }
        Ok(&scratch.raw[..length])
    }

    /// What is appended here leaves with the next flush.
    pub fn outgoing(&mut self) -> &mut Vec<u8> {
        &mut self.outgoing
    }

    pub fn backlog(&self) -> usize {
        self.outgoing.len() - self.sent
    }

    /// Writes what the ring will take.
    pub fn flush(&mut self) -> io::Result<()> {
        let Some(rings) = self.rings.as_mut().filter(|_| self.sent < self.outgoing.len()) else {
            return Ok(());
        };
        self.sent += rings.write(&self.outgoing[self.sent..])?;
        if rings.take_reader() {
            self.ring_doorbell()?;
        }
        if self.sent > self.backlog() {
            self.outgoing.drain(..std::mem::take(&mut self.sent));
        }
        if self.outgoing.is_empty() && self.outgoing.capacity() > KEPT_BUFFER {
            self.outgoing = Vec::new();
        }
        Ok(())
    }

    /// Asks for a doorbell with the next bytes, and with room for any backlog. Returns false if there is
    /// something to do already.
    pub fn prepare_to_sleep(&mut self) -> bool {
        self.doorbells += 1;
        let can_wait = |rings: &Rings| rings.await_bytes() && (self.backlog() == 0 || rings.await_room());
        !self.has_hung_up && self.rings.as_ref().is_none_or(can_wait)
    }

    fn ring_doorbell(&self) -> io::Result<()> {
        match rustix::net::send(&self.socket, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
            // What a peer wrote before it went is still to be read.
            Ok(_) | Err(Errno::PIPE | Errno::CONNRESET) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

fn send_file(socket: &Socket, file: &OwnedFd) -> io::Result<()> {
    let (files, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn receive_file(socket: &Socket) -> io::Result<Option<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    match rustix::net::recvmsg(
        socket,
        &mut [IoSliceMut::new(&mut [0])],
        &mut control,
        RecvFlags::CMSG_CLOEXEC,
    ) {
        Err(Errno::AGAIN) => return Ok(None),
        received => received?,
    };
    let file = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    file.map(Some).ok_or_else(|| io::Error::new(ErrorKind::UnexpectedEof, "it passed no memory"))
}
