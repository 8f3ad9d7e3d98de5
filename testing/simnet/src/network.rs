//! Connections. Each is two pipes, and a pipe is a queue of parcels with their times of arrival.
//!
//! A parcel that finds its link cut stays at the head of its pipe, which is then *stalled* until a
//! heal tries it again or the sender gives up. The end of a connection is a parcel like any other,
//! so news of it, too, waits for a partition to heal.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use hence_wire::{Address, Message, Peer, Table, TableSet, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::host::Life;
use crate::schedule::Event;
use crate::{Host, World};

/// One direction of a connection. The dialler sends into the even one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pipe(u32);

impl Pipe {
    pub fn to_caller(number: u64) -> Option<Pipe> {
        u32::try_from(number).ok().map(Pipe).filter(|pipe| !pipe.is_diallers())
    }

    pub fn reverse(self) -> Pipe {
        Pipe(self.0 ^ 1)
    }

    fn is_diallers(self) -> bool {
        self.0.is_multiple_of(2)
    }
}

pub enum Parcel {
    Message(Box<Message>, usize),
    End,
}

/// A message that is about to arrive, for a filter to judge.
pub struct Envelope<'a> {
    pub from: Address,
    pub to: Address,
    pub message: &'a Message,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Deliver,
    /// It waits, with all behind it on its connection, until the filter is changed.
    Hold,
    /// The connection breaks, and the message is lost with it.
    Break,
}

pub type Filter = Box<dyn FnMut(Envelope) -> Fate>;

pub struct PipeState {
    /// The sender's address and port. A dialled address has no port if nothing ever listened there.
    address: Address,
    port: Option<usize>,
    sender: Sender,
    parcels: VecDeque<(u64, Parcel)>,
    /// Bytes sent into it that the other end has not read.
    pub backlog: usize,
    /// Its end is on the way, and nothing sent after that arrives.
    broken: bool,
    /// When the sender will give up, if the pipe is stalled.
    gives_up: Option<u64>,
}

/// What the sending end knows of the connection.
#[derive(Clone, Copy, PartialEq)]
enum Sender {
    /// It has been dialled, and nothing has reached it yet.
    Unaware,
    Open,
    /// It has closed the connection, lost it or died. It answers anything with a reset.
    Gone,
}

#[derive(Default)]
pub struct Network {
    pipes: Vec<PipeState>,
    stalled: BTreeSet<Pipe>,
    pub cuts: TableSet<(Host, Host)>,
    pub delays: Table<(Host, Host), Range<Duration>>,
    /// One write in so many is held up, for at most so long.
    pub loss: Option<(usize, Duration)>,
    pub filter: Option<Filter>,
    frame: Vec<u8>,
}

impl Index<Pipe> for Network {
    type Output = PipeState;
    fn index(&self, pipe: Pipe) -> &PipeState {
        &self.pipes[pipe.0 as usize]
    }
}

impl IndexMut<Pipe> for Network {
    fn index_mut(&mut self, pipe: Pipe) -> &mut PipeState {
        &mut self.pipes[pipe.0 as usize]
    }
}

impl World {
    pub(crate) fn dial(&mut self, port: usize, to: Address) -> Pipe {
        let pipe = Pipe(self.network.pipes.len() as u32);
        for (address, sender) in [(self.ports[port].address, Sender::Open), (to, Sender::Unaware)] {
            let (port, parcels) = (self.port_at.get(&address).copied(), VecDeque::new());
            self.network.pipes.push(PipeState {
                address,
                port,
                sender,
                parcels,
                backlog: 0,
                broken: false,
                gives_up: None,
            });
        }
        self.ports[port].dialled.insert(to, pipe);
        self.ports[port].pipes.insert(pipe);
        pipe
    }

    pub(crate) fn pack(&mut self, pipe: Pipe, mut message: Message) -> Parcel {
        let frame = &mut self.network.frame;
        frame.clear();
        codec::encode(&message, frame);
        assert!(frame.len() <= (self.config.max_frame)(&message), "a frame of {} bytes", frame.len());
        self.hash = xxh3_64_with_seed(frame, self.hash ^ self.schedule.now ^ (u64::from(pipe.0) << 40));
        if self.config.decode {
            message = codec::decode(frame).expect("what is sent can be decoded").expect("a whole frame").0;
        }
        let bytes = frame.len();
        self.network[pipe].backlog += bytes;
        Parcel::Message(Box::new(message), bytes)
    }

    /// Everything queued for one peer leaves in one write, and so arrives together.
    pub(crate) fn write(&mut self, outbox: &mut Vec<(Pipe, Parcel)>) {
        outbox.retain(|(pipe, _)| !self.network[*pipe].broken);
        outbox.sort_by_key(|(pipe, _)| *pipe);
        let mut write = None;
        for (pipe, parcel) in outbox.drain(..) {
            let (_, arrival) = *write.insert(match write {
                Some((last, arrival)) if last == pipe => (pipe, arrival),
                _ => (pipe, self.begin_write(pipe)),
            });
            self.network[pipe].parcels.push_back((arrival, parcel));
        }
    }

    /// Returns when the write will arrive.
    fn begin_write(&mut self, pipe: Pipe) -> u64 {
        if self.network[pipe].backlog > self.config.max_backlog {
            self.break_connection(pipe);
        }
        let special = self.link(pipe).and_then(|link| self.network.delays.get(&link));
        let mut delay = self.random.span(special.unwrap_or(&self.config.delay));
        if self.network[pipe].address.ip() != self.network[pipe.reverse()].address.ip() {
            delay += self.config.distance;
        }
        if self.network[pipe.reverse()].sender == Sender::Unaware {
            delay *= 3; // The handshake.
        }
        if let Some((_, longest)) = self.network.loss.filter(|&(one_in, _)| self.random.one_in(one_in)) {
            delay += self.random.span(&(Duration::ZERO..longest));
        }
        let ahead = self.network[pipe].parcels.back().map_or(0, |(arrival, _)| *arrival);
        let arrival = self.schedule.after(delay).max(ahead);
        self.schedule.add(arrival, Event::Arrival(pipe));
        arrival
    }

    pub(crate) fn send_end(&mut self, pipe: Pipe) {
        (self.network[pipe].backlog, self.network[pipe].broken) = (0, true);
        let arrival = self.begin_write(pipe);
        self.network[pipe].parcels.push_back((arrival, Parcel::End));
    }

    /// What is in flight is gone, and each end hears of it in its own time.
    pub(crate) fn break_connection(&mut self, pipe: Pipe) {
        for pipe in [pipe, pipe.reverse()] {
            self.network[pipe].parcels.clear();
            self.send_end(pipe);
        }
    }

    /// The pipe's sender has done with the connection.
    pub(crate) fn forget(&mut self, pipe: Pipe) {
        self.network[pipe].sender = Sender::Gone;
        let Some(port) = self.network[pipe].port else { return };
        if self.ports[port].pipes.remove(&pipe) && pipe.is_diallers() {
            self.ports[port].dialled.remove(&self.network[pipe.reverse()].address);
        }
    }

    /// The pipe's sender is gone without a word. The other end finds out when it next writes, or
    /// when its keep-alive fails.
    pub(crate) fn vanish(&mut self, pipe: Pipe) {
        let kept = self.random.below(self.network[pipe].parcels.len() + 1);
        self.network[pipe].parcels.truncate(kept);
        self.network[pipe].parcels.retain(|(_, parcel)| !matches!(parcel, Parcel::End));
        self.stall(pipe.reverse());
    }

    pub(crate) fn link(&self, pipe: Pipe) -> Option<(Host, Host)> {
        let host = |pipe| Some(self.ports[self.network[pipe].port?].host);
        Some((host(pipe)?, host(pipe.reverse())?))
    }

    fn is_passable(&self, pipe: Pipe) -> bool {
        let Some((from, to)) = self.link(pipe) else { return true };
        let handshake = self.network[pipe.reverse()].sender == Sender::Unaware;
        self.hosts[to.index()].life != Life::PoweredOff
            && !self.network.cuts.contains(&(from, to))
            && !(handshake && self.network.cuts.contains(&(to, from)))
    }

    fn stall(&mut self, pipe: Pipe) {
        self.network.stalled.insert(pipe);
        if self.network[pipe].gives_up.is_none() && self.network[pipe].sender == Sender::Open {
            let at = self.schedule.after(self.random.span(&self.config.timeout));
            self.network[pipe].gives_up = Some(at);
            self.schedule.add(at, Event::Timeout(pipe));
        }
    }

    /// Tries every stalled pipe again, each within `backoff`.
    pub(crate) fn retry_stalled(&mut self, backoff: Duration) {
        for pipe in std::mem::take(&mut self.network.stalled) {
            let at = self.schedule.after(self.random.span(&(Duration::ZERO..backoff)));
            self.schedule.add(at, Event::Arrival(pipe));
        }
    }

    pub(crate) fn time_out(&mut self, pipe: Pipe) {
        let state = &mut self.network[pipe];
        let (Some(port), Sender::Open) = (state.port, state.sender) else { return };
        if state.gives_up == Some(self.schedule.now) {
            state.parcels.clear();
            self.send_end(pipe);
            self.ports[port].inbox.push_back((pipe.reverse(), Parcel::End));
            self.offer_turn(port);
        }
    }

    pub(crate) fn arrive(&mut self, pipe: Pipe) {
        let now = self.schedule.now;
        let is_due = |state: &PipeState| state.parcels.front().is_some_and(|(arrival, _)| *arrival <= now);
        if !is_due(&self.network[pipe]) {
            return;
        }
        if !self.is_passable(pipe) {
            return self.stall(pipe);
        }
        self.network[pipe].gives_up = None;
        let Some(port) = self.accept(pipe.reverse()) else {
            self.network[pipe].parcels.clear();
            if self.network[pipe].sender == Sender::Open {
                self.send_end(pipe.reverse());
            }
            return;
        };
        while is_due(&self.network[pipe]) {
            match self.judge(pipe) {
                Fate::Deliver => {
                    let parcel = self.network[pipe].parcels.pop_front().map(|(_, parcel)| (pipe, parcel));
                    self.ports[port].inbox.extend(parcel);
                }
                Fate::Hold => {
                    self.network.stalled.insert(pipe);
                    break;
                }
                Fate::Break => self.break_connection(pipe),
            }
        }
        self.offer_turn(port);
    }

    /// The port that sends into the pipe, if it has the connection or can take it now.
    fn accept(&mut self, pipe: Pipe) -> Option<usize> {
        let state = &mut self.network[pipe];
        if state.sender == Sender::Unaware {
            state.sender = Sender::Gone;
            let port = state.port.filter(|&port| self.machines[port].is_some())?;
            self.ports[port].pipes.insert(pipe);
            state.sender = Sender::Open;
        }
        state.port.filter(|_| state.sender == Sender::Open)
    }

    fn judge(&mut self, pipe: Pipe) -> Fate {
        let Network { pipes, filter: Some(filter), .. } = &mut self.network else { return Fate::Deliver };
        let (sender, receiver) = (&pipes[pipe.0 as usize], &pipes[pipe.reverse().0 as usize]);
        let Some((_, Parcel::Message(message, _))) = sender.parcels.front() else { return Fate::Deliver };
        filter(Envelope { from: sender.address, to: receiver.address, message })
    }

    /// Takes the first parcel in a port's inbox: a message, or with none the loss of a connection.
    pub(crate) fn open_parcel(&mut self, port: usize) -> Option<(Peer, Option<Message>)> {
        let (pipe, parcel) = self.ports[port].inbox.pop_front()?;
        let back = pipe.reverse();
        if self.network[back].sender != Sender::Open {
            return None;
        }
        let peer = if back.is_diallers() {
            Peer::At(self.network[pipe].address)
        } else {
            Peer::Caller(back.0.into())
        };
        let (from, to) = (Label(self, pipe), Label(self, back));
        match parcel {
            Parcel::Message(message, bytes) => {
                self.note(format_args!("{from} -> {to} {message:?}"));
                self.network[pipe].backlog = self.network[pipe].backlog.saturating_sub(bytes);
                Some((peer, Some(*message)))
            }
            Parcel::End => {
                self.note(format_args!("{to} loses {from}"));
                self.forget(back);
                Some((peer, None))
            }
        }
    }
}

/// A pipe's sender, as the trace names it.
struct Label<'a>(&'a World, Pipe);

impl std::fmt::Display for Label<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let PipeState { address, port, .. } = self.0.network[self.1];
        match port {
            Some(port) => write!(f, "{}:{}", self.0.name(self.0.ports[port].host), address.port()),
            None => write!(f, "{address}"),
        }
    }
}
