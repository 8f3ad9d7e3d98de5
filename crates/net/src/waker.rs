//! How other threads get a machine a turn. It costs a system call only if the machine's thread sleeps.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::event::EventfdFlags;

use crate::Poller;
use crate::poller::{EDGE, READ};

/// What the wakers of all the machines on one thread share.
pub(crate) struct Alarm {
    event: OwnedFd,
    is_asleep: AtomicBool,
    is_stopped: AtomicBool,
}

impl Alarm {
    pub fn new(poller: &Poller, token: u64) -> io::Result<Arc<Alarm>> {
        let event = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        poller.add(&event, token, READ | EDGE)?;
        Ok(Arc::new(Alarm { event, is_asleep: false.into(), is_stopped: false.into() }))
    }

    /// The thread must say that it will sleep *before* its last look at its wakers.
    pub fn set_asleep(&self, is_asleep: bool) {
        self.is_asleep.store(is_asleep, SeqCst);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }
}

/// Lets any thread give a machine a turn, or end its driver's run.
#[derive(Clone)]
pub struct Waker {
    alarm: Arc<Alarm>,
    is_woken: Arc<AtomicBool>,
}

impl Waker {
    pub(crate) fn new(alarm: Arc<Alarm>) -> Waker {
        Waker { alarm, is_woken: Arc::default() }
    }

    /// A `poll` will begin after this call.
    pub fn wake(&self) {
        if !self.is_woken.swap(true, SeqCst) && self.alarm.is_asleep.swap(false, SeqCst) {
            // Each write is an edge, so the count need never be read. It cannot fill.
            let _ = rustix::io::write(&self.alarm.event, &1u64.to_ne_bytes());
        }
    }

    /// Makes `run` return, once it has sent what the current turn queues.
    pub fn stop(&self) {
        self.alarm.is_stopped.store(true, SeqCst);
        self.wake();
    }

    pub(crate) fn is_woken(&self) -> bool {
        self.is_woken.load(SeqCst)
    }

    /// Returns whether it has been woken since the last call.
    pub(crate) fn take(&self) -> bool {
        self.is_woken() && self.is_woken.swap(false, SeqCst)
    }
}
