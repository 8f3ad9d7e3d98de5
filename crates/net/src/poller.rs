//! `epoll`, used directly because the portable libraries round deadlines to milliseconds and are
//! edge-triggered. With level triggering one read for each readiness is enough, and is fair.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::ptr::{null, null_mut};
use std::sync::Arc;

use hence_wire::Moment;

use crate::now;

const EVENTS_A_TURN: usize = 1024;

pub(crate) const READ: u32 = libc::EPOLLIN as u32;
pub(crate) const WRITE: u32 = libc::EPOLLOUT as u32;
pub(crate) const EDGE: u32 = libc::EPOLLET as u32;
pub(crate) const NEWS_ONLY: u32 = EDGE | libc::EPOLLRDHUP as u32;

#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub token: u64,
    /// There is something to read, if only an error or the end.
    pub readable: bool,
    pub writable: bool,
    /// The other end will send no more, so a socket that [reports only news](crate::Stream::report_news_only) has no further event.
    pub is_last: bool,
}

/// What a driver's waits have found.
#[derive(Default)]
pub(crate) struct Events {
    pub ready: Vec<Event>,
    /// Room for the kernel's form of them. On the stack, each of its pages would be touched in every wait.
    raw: Vec<libc::epoll_event>,
}

/// A driver's two sets, which are one and the same unless it coalesces wake-ups.
#[derive(Clone)]
pub(crate) struct Pollers {
    /// The sockets that always wake the thread at once.
    pub urgent: Poller,
    /// Those that bring new work from the network, and the urgent set itself.
    pub all: Poller,
}

/// A set of sockets to wait for. A socket leaves it by being dropped.
#[derive(Clone)]
pub struct Poller(Arc<OwnedFd>);

impl AsRawFd for Poller {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl Poller {
    pub(crate) fn new() -> io::Result<Poller> {
        // SAFETY: the descriptor is new, and nothing else owns it.
        Ok(Poller(Arc::new(unsafe {
            OwnedFd::from_raw_fd(check(libc::epoll_create1(libc::EPOLL_CLOEXEC))?)
        })))
    }

    pub(crate) fn add(&self, socket: &impl AsRawFd, token: u64, interest: u32) -> io::Result<()> {
        self.control(libc::EPOLL_CTL_ADD, socket, token, interest)
    }

    pub(crate) fn change(&self, socket: &impl AsRawFd, token: u64, interest: u32) -> io::Result<()> {
        self.control(libc::EPOLL_CTL_MOD, socket, token, interest)
    }

    pub(crate) fn remove(&self, socket: &impl AsRawFd) -> io::Result<()> {
        self.control(libc::EPOLL_CTL_DEL, socket, 0, 0)
    }

    fn control(&self, operation: i32, socket: &impl AsRawFd, token: u64, interest: u32) -> io::Result<()> {
        let mut event = libc::epoll_event { events: interest, u64: token };
        // SAFETY: both descriptors are open, and `event` outlives the call.
        check(unsafe { libc::epoll_ctl(self.0.as_raw_fd(), operation, socket.as_raw_fd(), &mut event) })
            .map(drop)
    }

    pub(crate) fn wait(&self, until: Moment, Events { ready, raw }: &mut Events) -> io::Result<()> {
        raw.resize(EVENTS_A_TURN, libc::epoll_event { events: 0, u64: 0 });
        let count = loop {
            match self.wait_once(until, raw.as_mut_ptr()) {
                // A process that was stopped must hear its peers before it judges their silence.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => break result? as usize,
            }
        };
        ready.extend(raw[..count].iter().map(|&libc::epoll_event { events, u64: token }| {
            let hung_up = events & (libc::EPOLLERR | libc::EPOLLHUP) as u32 != 0;
            let is_last = hung_up || events & libc::EPOLLRDHUP as u32 != 0;
            Event { token, readable: hung_up || events & READ != 0, writable: events & WRITE != 0, is_last }
        }));
        Ok(())
    }

    fn wait_once(&self, until: Moment, ready: *mut libc::epoll_event) -> io::Result<i32> {
        let (set, room, left) = (self.0.as_raw_fd(), EVENTS_A_TURN as i32, until.since(now()));
        let span = libc::timespec { tv_sec: left.as_secs() as _, tv_nsec: left.subsec_nanos() as _ };
        let span = if until == Moment::NEVER { null() } else { &raw const span };
        // SAFETY: `ready` has room for `room` events, and `span` is null or outlives the call.
        let precise = unsafe {
            libc::syscall(libc::SYS_epoll_pwait2, set, ready, room, span, null_mut::<u8>(), 0usize)
        };
        match check(precise as i32) {
            // Before Linux 5.11, or under an old container's filter.
            Err(error) if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) => {
                let millis = left.as_micros().div_ceil(1000).min(i32::MAX as u128) as i32;
                // SAFETY: as above.
                check(unsafe { libc::epoll_wait(set, ready, room, millis) })
            }
            result => result,
        }
    }
}

fn check(status: i32) -> io::Result<i32> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(status) }
}
