use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use hence_wire::{Address, Moment};
use socket2::{Domain, Socket, TcpKeepalive, Type};

use crate::poller::READ;
use crate::strangers::RareWarning;
use crate::{Membership, Poller, local, now};

/// TCP doubles its wait after each retransmission, so after a long partition an old connection
/// would stay silent for as long again. Giving up early lets a new one take its place.
const UNACKNOWLEDGED: Duration = Duration::from_secs(3);
/// Only to collect idle connections to hosts that have gone. A fleet has too many to probe often.
const KEEPALIVE: Duration = Duration::from_secs(20);
/// That limit runs only from the first retransmission, which a link that was once slow can put off for as long as
/// it likes. Kernels from Linux 6.15 let that be bounded.
const MAX_RETRANSMISSION_MILLIS: libc::c_int = 1500;
const TCP_RTO_MAX_MS: libc::c_int = 44;
const REST_WHEN_OUT_OF_FILES: Duration = Duration::from_millis(50);

/// A port, which can be bound before the thread that will serve it has started.
pub struct Listener {
    socket: Socket,
    address: Address,
    watched: Option<(Poller, u64)>,
    resting_until: Moment,
    failures: RareWarning,
}

impl Listener {
    /// For other nodes. Port 0 picks a free one.
    pub fn bind(address: Address) -> io::Result<Listener> {
        Listener::listen(node_socket(address)?, address)
    }

    /// For clients, whose networks may be far slower than a cluster's.
    pub fn bind_public(address: Address) -> io::Result<Listener> {
        Listener::listen(socket(address)?, address)
    }

    /// For other processes of this machine, which dial `address` but never reach the network. Bind it before
    /// the port itself, or an early caller will settle for TCP.
    pub fn bind_local(address: Address, membership: &Membership) -> io::Result<Listener> {
        let socket = local::unix_socket()?;
        socket.bind(&local::socket_name(address, membership)?)?;
        socket.listen(i32::from(u16::MAX))?;
        Ok(Listener::new(socket, address))
    }

    fn listen(socket: Socket, address: Address) -> io::Result<Listener> {
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(i32::from(u16::MAX))?;
        let address = socket.local_addr()?.as_socket().unwrap_or(address);
        Ok(Listener::new(socket, address))
    }

    fn new(socket: Socket, address: Address) -> Listener {
        Listener {
            socket,
            address,
            watched: None,
            resting_until: Moment::NEVER,
            failures: RareWarning::default(),
        }
    }

    pub fn address(&self) -> Address {
        self.address
    }

    pub fn watch(&mut self, poller: &Poller, token: u64) -> io::Result<()> {
        self.watched = Some((poller.clone(), token));
        poller.add(&self.socket, token, READ)
    }

    /// The next connection that is waiting. It inherits the listener's options.
    pub fn accept(&mut self) -> Option<Socket> {
        match self.socket.accept4(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC) {
            Ok((socket, _)) => return Some(socket),
            Err(error)
                if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::ConnectionAborted) => {}
            Err(error) => {
                // The listener stays ready for as long as this lasts, and would spin the loop.
                self.failures
                    .warn(now(), format_args!("cannot accept a connection on {}: {error}", self.address));
                self.set_interest(0, now() + REST_WHEN_OUT_OF_FILES);
            }
        }
        None
    }

    /// Ends a rest that is over. Returns when to call again.
    pub fn poll(&mut self, now: Moment) -> Moment {
        if now >= self.resting_until {
            self.set_interest(READ, Moment::NEVER);
        }
        self.resting_until
    }

    fn set_interest(&mut self, interest: u32, resting_until: Moment) {
        if let Some((poller, token)) = &self.watched {
            poller.change(&self.socket, *token, interest).expect("the listener is in the set");
            self.resting_until = resting_until;
        }
    }
}

fn socket(address: Address) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    Ok(socket)
}

pub(crate) fn node_socket(address: Address) -> io::Result<Socket> {
    let socket = socket(address)?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(UNACKNOWLEDGED))?;
    let (value, length) = (&MAX_RETRANSMISSION_MILLIS as *const libc::c_int, size_of::<libc::c_int>() as _);
    // SAFETY: `value` is valid for `length` bytes. An older kernel refuses the option, and does without.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value.cast(), length) };
    Ok(socket)
}

/// Whether the other end has closed, even if what it sent before that is still unread.
pub fn has_hung_up(socket: &Socket) -> bool {
    let mut asked = libc::pollfd { fd: socket.as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: `asked` is one valid entry.
    unsafe { libc::poll(&mut asked, 1, 0) == 1 }
}

/// Grows the process's table of descriptors, which is free while it has one thread. Once threads share the table, each
/// doubling of it stalls the caller for a grace period of the kernel's, about 30 ms, just as connections are piling up.
pub fn reserve_descriptors(count: libc::c_int) {
    let highest = count.min(raise_file_limit().try_into().unwrap_or(count)) - 1;
    // SAFETY: the descriptor that is closed is the one just made.
    unsafe { libc::close(libc::fcntl(io::stderr().as_raw_fd(), libc::F_DUPFD, highest)) };
}

/// Lets this process open as many files as it is allowed to ask for, and returns that number.
pub fn raise_file_limit() -> u64 {
    let mut limit = libc::rlimit { rlim_cur: 1024, rlim_max: 1024 };
    // SAFETY: `limit` is valid for both calls.
    unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
        let raised = libc::rlimit { rlim_cur: limit.rlim_max, ..limit };
        if libc::setrlimit(libc::RLIMIT_NOFILE, &raised) == 0 { raised.rlim_cur } else { limit.rlim_cur }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest that a node's socket waits to retransmit. `None` if the kernel does not say.
    fn longest_wait_millis() -> Option<libc::c_int> {
        let socket = node_socket(([127, 0, 0, 1], 0).into()).expect("any kernel gives a socket");
        let (mut millis, mut length) = (0, size_of::<libc::c_int>() as _);
        let (descriptor, value) = (socket.as_raw_fd(), (&raw mut millis).cast());
        // SAFETY: `value` is valid for `length` bytes.
        let failed =
            unsafe { libc::getsockopt(descriptor, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, &mut length) };
        (failed == 0).then_some(millis)
    }

    #[test]
    fn retransmissions_are_bounded_where_the_kernel_lets_them_be() {
        assert!(longest_wait_millis().is_none_or(|millis| millis < 2000));
    }
}
