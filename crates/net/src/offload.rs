//! A second thread for some of a machine's links, so that what it sends to many peers costs it little.
//!
//! The **sender** thread takes over a link whole: its socket, TLS, encoding and decoding. The machine's own table keeps
//! a [`Remote`] under the same token, so the peer keeps its name, and the other end sees no change.
//!
//! All that goes to the sender is in one queue, and so is all that comes back. So a link keeps its order and has no gaps,
//! its loss comes after its last message, and **offloaded links are written in the order in which they were first sent to**.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, TryRecvError};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use hence_wire::{Io, Machine, Message, Moment, Peer, Table};

use crate::links::{Link, Links, count};
use crate::{Counters, Driver, Ended, Membership, Tenant, Waker, now};

/// The sender waits while its machine has yet to take this much, so that peers see a backlog as they would without it.
const MAX_UNTAKEN_BYTES: u64 = 4 << 20;
/// A link is cut if it is sent to while the sender has yet to carry out so many commands.
const MAX_UNWRITTEN: usize = 1 << 19;
const UNTAKEN_PAUSE: Duration = Duration::from_micros(500);

static PREPARE_THREAD: OnceLock<fn()> = OnceLock::new();

/// Has each of this process's sender threads call this first. Only the first call counts.
pub fn prepare_senders_with(prepare: fn()) {
    PREPARE_THREAD.get_or_init(|| prepare);
}

/// Links are named by the machine's tokens.
#[allow(clippy::large_enum_variant, reason = "nearly all are sends")]
enum Command {
    Adopt(u64, Box<Link>, Arc<AtomicUsize>),
    Send(u64, Message),
    Close(u64),
}

/// A message from a link, or with `None` its loss.
type Arrival = (u64, Option<Message>);

/// What a machine's thread keeps of a link that it has offloaded.
#[derive(Default)]
pub(crate) struct Remote {
    backlog: Arc<AtomicUsize>,
    unread: Vec<Message>,
    is_lost: bool,
}

impl Remote {
    /// It leaves out what the sender has yet to encode, which [`Offload::lag`] tells of.
    pub fn backlog(&self) -> usize {
        self.backlog.load(Relaxed)
    }

    pub fn arrive(&mut self, message: Option<Message>) {
        self.is_lost |= message.is_none();
        self.unread.extend(message);
    }

    /// Takes the messages that have come. If they are the last, it also returns `UnexpectedEof`.
    pub fn read(&mut self, messages: &mut Vec<Message>) -> io::Result<usize> {
        messages.append(&mut self.unread);
        if self.is_lost { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(0) }
    }
}

/// A machine's handle on its sender thread, which ends when this is dropped.
pub(crate) struct Offload {
    unflushed: Vec<Command>,
    commands: mpsc::Sender<Vec<Command>>,
    arrivals: mpsc::Receiver<Arrival>,
    /// About how many bytes those came in.
    untaken: Arc<AtomicU64>,
    sender: WakeOnDrop,
    /// When each flush was made, and after how many commands, from the oldest that is not known to be written.
    flushes: VecDeque<(Moment, usize)>,
    /// How many of those have been.
    written: Arc<AtomicUsize>,
    counters: Arc<Counters>,
    counted: [u64; 3],
    /// How many commands have ever been flushed.
    flushed: usize,
}

/// It is dropped after the queue of commands, so the sender wakes to find that closed.
struct WakeOnDrop(Waker);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.wake();
    }
}

impl Offload {
    pub fn spawn(membership: Membership, machine: Waker) -> io::Result<Offload> {
        let driver = Driver::new(None, membership)?;
        let ((commands, its_commands), (its_arrivals, arrivals)) = (mpsc::channel(), mpsc::channel());
        let offload = Offload {
            unflushed: Vec::new(),
            commands,
            arrivals,
            untaken: Arc::default(),
            sender: WakeOnDrop(driver.waker()),
            flushes: VecDeque::new(),
            written: Arc::default(),
            counters: driver.endpoints[0].counters(),
            counted: [0; 3],
            flushed: 0,
        };
        let sender = Sender {
            commands: its_commands,
            arrivals: its_arrivals,
            untaken: offload.untaken.clone(),
            counters: offload.counters.clone(),
            passed_on: 0,
            machine,
            written: offload.written.clone(),
            peers: Table::default(),
            adopted: Table::default(),
            backlogged: Vec::new(),
        };
        let name = format!("{}-sender", thread::current().name().unwrap_or("net"));
        thread::Builder::new().name(name).spawn(move || {
            sender.run(driver).unwrap_or_else(|error| tracing::error!("a sender thread has stopped: {error}"))
        })?;
        Ok(offload)
    }

    pub fn adopt(&mut self, token: u64, link: Link) -> Remote {
        let remote = Remote::default();
        self.unflushed.push(Command::Adopt(token, Box::new(link), remote.backlog.clone()));
        remote
    }

    pub fn send(&mut self, token: u64, message: Message) {
        self.unflushed.push(Command::Send(token, message));
    }

    pub fn close(&mut self, token: u64) {
        self.unflushed.push(Command::Close(token));
    }

    pub fn take_arrivals(&self) -> impl Iterator<Item = Arrival> {
        // Room is made only afterwards, or a quick sender could keep this from ever ending.
        let bytes = self.untaken.load(SeqCst);
        let arrivals = Vec::from_iter(self.arrivals.try_iter());
        self.untaken.fetch_sub(bytes, SeqCst);
        arrivals.into_iter()
    }

    /// Hands over what is queued, and adds the sender's traffic to the machine's. It fails if the sender has stopped.
    pub fn flush(&mut self, totals: &Counters) -> io::Result<()> {
        fn traffic(counters: &Counters) -> [&AtomicU64; 3] {
            [&counters.bytes_sent, &counters.bytes_received, &counters.writes]
        }
        if self.unflushed.is_empty() {
            return Ok(());
        }
        for ((total, own), counted) in
            traffic(totals).iter().zip(traffic(&self.counters)).zip(&mut self.counted)
        {
            let own = own.load(Relaxed);
            count(total, (own - std::mem::replace(counted, own)) as usize);
        }
        self.flushes.drain(..self.written.swap(0, Relaxed));
        self.flushes.push_back((now(), self.flushed));
        self.flushed += self.unflushed.len();
        self.commands.send(std::mem::take(&mut self.unflushed)).map_err(|_| ErrorKind::BrokenPipe)?;
        self.sender.0.wake();
        Ok(())
    }

    /// The age of the oldest flush that the sender has yet to write.
    pub fn lag(&self) -> Duration {
        self.flushes
            .get(self.written.load(Relaxed))
            .map_or(Duration::ZERO, |&(flushed, _)| now().since(flushed))
    }

    /// Whether its queue is full.
    pub fn is_swamped(&self) -> bool {
        let written =
            self.flushes.get(self.written.load(Relaxed)).map_or(self.flushed, |&(_, before)| before);
        self.flushed - written + self.unflushed.len() >= MAX_UNWRITTEN
    }
}

struct Sender {
    commands: mpsc::Receiver<Vec<Command>>,
    arrivals: mpsc::Sender<Arrival>,
    untaken: Arc<AtomicU64>,
    counters: Arc<Counters>,
    /// How many bytes it had received when it last passed a message on.
    passed_on: u64,
    machine: Waker,
    written: Arc<AtomicUsize>,
    /// What each of the machine's tokens is called here.
    peers: Table<u64, Peer>,
    /// The way back, and where the machine looks for the link's backlog.
    adopted: Table<Peer, (u64, Arc<AtomicUsize>)>,
    /// The links that may have one.
    backlogged: Vec<Peer>,
}

impl Sender {
    fn run(mut self, mut driver: Driver) -> Result<(), Ended> {
        PREPARE_THREAD.get().inspect(|prepare| prepare());
        // No request waits for it as directly as for the threads that claim cores.
        crate::pinning::unpin();
        loop {
            driver.turn(&mut [Tenant::Machine(&mut self)])?;
            let endpoint = &mut driver.endpoints[0];
            match self.commands.try_recv() {
                Ok(commands) => {
                    commands.into_iter().for_each(|command| self.carry_out(command, &mut endpoint.links));
                    endpoint.links.flush();
                    self.report_backlogs(&endpoint.links);
                    self.written.fetch_add(1, Relaxed);
                    // The links are read before the next flush is taken, however many are waiting.
                    endpoint.deadline = Moment(0);
                }
                Err(TryRecvError::Empty) => self.report_backlogs(&endpoint.links),
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
    }

    fn carry_out(&mut self, command: Command, links: &mut Links) {
        match command {
            Command::Adopt(token, link, backlog) => {
                let peer = links.adopt(*link);
                self.peers.insert(token, peer);
                self.adopted.insert(peer, (token, backlog));
            }
            Command::Send(token, message) => {
                let Some(&peer) = self.peers.get(&token) else { return };
                links.send(peer, message);
                self.backlogged.push(peer);
            }
            Command::Close(token) => {
                let Some(peer) = self.peers.remove(&token) else { return };
                self.adopted.remove(&peer);
                links.close(peer);
            }
        }
    }

    fn report_backlogs(&mut self, links: &Links) {
        self.backlogged.sort_unstable();
        self.backlogged.dedup();
        self.backlogged.retain(|peer| {
            let bytes = links.backlog(*peer);
            self.adopted.get(peer).inspect(|(_, backlog)| backlog.store(bytes, Relaxed));
            bytes > 0
        });
    }

    fn pass_on(&mut self, peer: Peer, message: Option<Message>) {
        while self.untaken.load(SeqCst) > MAX_UNTAKEN_BYTES && Arc::strong_count(&self.untaken) > 1 {
            thread::sleep(UNTAKEN_PAUSE);
        }
        let received = self.counters.bytes_received.load(Relaxed);
        self.untaken.fetch_add(received - std::mem::replace(&mut self.passed_on, received), SeqCst);
        // It fails only once the machine has gone.
        _ = self.arrivals.send((self.adopted[&peer].0, message));
        self.machine.wake();
    }
}

impl Machine for Sender {
    fn receive(&mut self, from: Peer, message: Message, _: &mut dyn Io) {
        self.pass_on(from, Some(message));
    }

    fn lost(&mut self, peer: Peer, _: &mut dyn Io) {
        self.pass_on(peer, None);
    }

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}
