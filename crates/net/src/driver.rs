use std::fs::File;
use std::io::{self, Write};
use std::os::fd::FromRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use wire::{Io, Machine, Message, Moment};

use crate::links::{Links, count};
use crate::pace::Pace;
use crate::poller::{EDGE, READ, check};
use crate::{Counters, Event, Listener, Poller, Scratch, Tls, now};

const WAKER: u64 = 0;
const LISTENER: u64 = 1;
const FIRST_LINK: u64 = 2;
/// A [`Host`]'s own sockets have this token and those above it.
pub const FIRST_HOST_TOKEN: u64 = 1 << 63;
const ACCEPTS_A_TURN: usize = 64;

/// Why a driver stopped, if nobody asked it to.
#[derive(Debug, thiserror::Error)]
pub enum Ended {
    /// The machine called [`Io::halt`]. Its whole node is to stop.
    #[error("{0}")]
    Halted(String),
    #[error("cannot wait for the network: {0}")]
    Failed(#[from] io::Error),
}

/// A machine with sockets of its own in the driver's [`Poller`].
pub trait Host: Machine {
    /// Part of a turn, like `receive`.
    fn ready(&mut self, event: Event, io: &mut dyn Io);
}

/// Lets any thread give the machine a turn, or end its run.
#[derive(Clone)]
pub struct Waker(Arc<Signals>);

struct Signals {
    event: File,
    woken: AtomicBool,
    stopped: AtomicBool,
}

impl Waker {
    /// A `poll` will begin after this call. Calls that share one cost one system call.
    pub fn wake(&self) {
        if !self.0.woken.swap(true, SeqCst) {
            // Each write is an edge, so the count need never be read. It cannot fill.
            let _ = (&self.0.event).write(&1u64.to_ne_bytes());
        }
    }

    /// Makes `run` return, once it has sent what the current turn queues.
    pub fn stop(&self) {
        self.0.stopped.store(true, SeqCst);
        self.wake();
    }
}

/// Made on any thread; [`Driver::run`] then takes over the one that calls it.
pub struct Driver {
    poller: Poller,
    listener: Option<Listener>,
    pub(crate) links: Links,
    waker: Waker,
    pace: Pace,
    scratch: Scratch,
    events: Vec<Event>,
    messages: Vec<Message>,
}

impl Driver {
    /// With `tls`, only holders of the cluster's certificates can connect or be connected to.
    pub fn new(mut listener: Option<Listener>, tls: Option<Tls>) -> io::Result<Driver> {
        let poller = Poller::new()?;
        // SAFETY: the descriptor is new, and nothing else owns it.
        let event =
            unsafe { File::from_raw_fd(check(libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK))?) };
        poller.add(&event, WAKER, READ | EDGE)?;
        if let Some(listener) = &mut listener {
            listener.watch(&poller, LISTENER)?;
        }
        Ok(Driver {
            links: Links::new(poller.clone(), tls, FIRST_LINK)?,
            poller,
            listener,
            waker: Waker(Arc::new(Signals { event, woken: false.into(), stopped: false.into() })),
            pace: Pace::default(),
            scratch: Scratch::default(),
            events: Vec::new(),
            messages: Vec::new(),
        })
    }

    /// While its sockets keep it busy, has the machine take at most one turn in each `period`.
    pub fn pace(&mut self, period: Duration) {
        self.pace.period = period;
    }

    /// Lets that period grow with the work.
    pub fn pace_up_to(&mut self, longest: Duration) {
        self.pace.longest = longest;
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn counters(&self) -> Arc<Counters> {
        self.links.counters.clone()
    }

    pub fn poller(&self) -> &Poller {
        &self.poller
    }

    /// Gives the machine its turns, the first at once, until [`Waker::stop`].
    pub fn run<M: Machine + ?Sized>(&mut self, machine: &mut M) -> Result<(), Ended> {
        self.run_with(machine, |_, _, _| {})
    }

    pub fn run_host<H: Host>(&mut self, host: &mut H) -> Result<(), Ended> {
        self.run_with(host, H::ready)
    }

    fn run_with<M: Machine + ?Sized>(
        &mut self,
        machine: &mut M,
        ready: fn(&mut M, Event, &mut dyn Io),
    ) -> Result<(), Ended> {
        let mut deadline = Moment(0);
        while !self.waker.0.stopped.load(SeqCst) {
            deadline = self.turn(machine, ready, deadline)?;
            if let Some(reason) = &self.links.halted {
                return Err(Ended::Halted(reason.clone()));
            }
        }
        Ok(())
    }

    /// Waits for something to happen, at most until `deadline`, and returns the machine's next one.
    pub(crate) fn turn<M: Machine + ?Sized>(
        &mut self,
        machine: &mut M,
        ready: fn(&mut M, Event, &mut dyn Io),
        deadline: Moment,
    ) -> io::Result<Moment> {
        let Driver { poller, listener, links, scratch, events, messages, .. } = self;
        let rested = listener.as_mut().map_or(Moment::NEVER, |listener| listener.poll(now()));
        if let Some(next) = self.pace.next_turn(machine.is_in_a_hurry()) {
            std::thread::sleep(next.min(deadline).since(now()));
        }
        std::thread::sleep(deadline.min(machine.can_sleep_until()).since(now()));
        poller.wait(deadline.min(links.deadline()).min(rested), events)?;
        count(&links.counters.turns, 1);
        let (began, mut work) = (now(), 0);

        for event in events.drain(..) {
            match event.token {
                _ if links.halted.is_some() => {}
                WAKER => {}
                LISTENER => {
                    let callers = std::iter::from_fn(|| listener.as_mut()?.accept());
                    callers.take(ACCEPTS_A_TURN).for_each(|socket| links.accept(socket));
                }
                token if token >= FIRST_HOST_TOKEN => {
                    work += 1;
                    ready(machine, event, links);
                }
                token => {
                    if event.writable {
                        links.write(token);
                    }
                    if event.readable
                        && let Some(peer) = links.read(token, scratch, messages)
                    {
                        work += messages.len();
                        for message in messages.drain(..) {
                            if links.exists(token) && links.halted.is_none() {
                                machine.receive(peer, message, links);
                            }
                        }
                    }
                }
            }
        }
        self.pace.note_turn(began, work);
        links.run_timers(now());
        while let Some(peer) = links.next_lost() {
            machine.lost(peer, links);
        }
        if links.halted.is_some() {
            return Ok(Moment::NEVER);
        }
        self.waker.0.woken.swap(false, SeqCst);
        let deadline = machine.poll(links);
        links.flush();
        Ok(deadline)
    }
}
