//! Connections between the processes of one machine, over a Unix socket that is named after the address it stands for.
//!
//! The names are abstract, so they vanish with their process and belong to one network namespace, as
//! ports do. In place of TLS, each side checks that the other runs as the same user.

use std::io::{self, ErrorKind};

use hence_wire::Address;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::{Membership, Poller, Stream};

/// Returns the name of the socket that stands for an address. Each cluster has names of its own.
pub(crate) fn socket_name(address: Address, membership: &Membership) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0hence/{:016x}/{address}", membership.cluster.name))
}

pub(crate) fn unix_socket() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
}

/// Connects at once, or fails: nobody of ours listens there.
pub(crate) fn dial(
    address: Address,
    membership: &Membership,
    poller: &Poller,
    token: u64,
) -> io::Result<Stream> {
    let socket = unix_socket()?;
    socket.connect(&socket_name(address, membership)?)?;
    stream(socket, poller, token)
}

/// Takes over a connected socket, if its other end is this user's.
pub(crate) fn stream(socket: Socket, poller: &Poller, token: u64) -> io::Result<Stream> {
    if rustix::net::sockopt::socket_peercred(&socket)?.uid != rustix::process::geteuid() {
        return Err(io::Error::new(ErrorKind::PermissionDenied, "it runs as another user"));
    }
    Stream::new(socket, None, poller, token)
}
