//! One client's connection. It has one request in hand at a time; those pipelined behind it wait.

use std::io::{self, ErrorKind};
use std::time::Duration;

use net::{Scratch, Stream};
use wire::Moment;

use super::request::{Manner, Parsed, Parser, Request};
use super::response;
use crate::{Problem, Ticket};

/// Longer than clients and load balancers commonly keep one, so that it is they who close it.
const IDLE_LIMIT: Duration = Duration::from_secs(620);
/// For a whole request to arrive, or a whole response to be taken.
const TRANSFER_LIMIT: Duration = Duration::from_secs(30);
const LINGER: Duration = Duration::from_secs(5);
/// How far a client may send ahead of its answers before it is made to wait.
const READ_AHEAD: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Receiving,
    Waiting(Ticket, Manner),
    /// The response has not all left.
    Sending(Manner),
    /// What still comes is read and dropped. Closing on unread bytes would reset the connection,
    /// and the client might never see why its request was refused.
    Lingering,
}

pub struct Connection {
    stream: Stream,
    phase: Phase,
    since: Moment,
    /// What has come and has not been dealt with.
    unread: Vec<u8>,
    parser: Parser,
    /// The client will send no more, though it may be listening.
    ended: bool,
    /// A call of its has been served, so it is more than part of a flood.
    pub proven: bool,
}

/// Deals with a request. It writes the response into the buffer, or returns a ticket for one.
pub trait Handler: FnOnce(Request, &mut Vec<u8>) -> Option<Ticket> {}
impl<F: FnOnce(Request, &mut Vec<u8>) -> Option<Ticket>> Handler for F {}

/// An error from any method means that the connection is over.
impl Connection {
    pub fn new(stream: Stream, now: Moment) -> Connection {
        let (phase, parser) = (Phase::Receiving, Parser::default());
        Connection { stream, phase, since: now, unread: Vec::new(), parser, ended: false, proven: false }
    }

    pub fn read(&mut self, scratch: &mut Scratch, now: Moment, handle: impl Handler) -> io::Result<()> {
        let fresh = match self.stream.read(scratch) {
            // It is read again after its end only if it has broken.
            Err(error)
                if error.kind() == ErrorKind::UnexpectedEof
                    && !self.ended
                    && self.phase != Phase::Lingering =>
            {
                self.ended = true;
                self.stream.set_reading(false)?;
                return self.resume(now, handle);
            }
            result => result?,
        };
        match self.phase {
            Phase::Lingering => {}
            // The usual request comes whole, and is never copied.
            Phase::Receiving if self.unread.is_empty() => {
                if !fresh.is_empty() {
                    self.since = now;
                    let taken = self.take(fresh, now, handle)?;
                    self.unread.extend_from_slice(&fresh[taken..]);
                }
            }
            _ => {
                self.unread.extend_from_slice(fresh);
                self.resume(now, handle)?;
            }
        }
        Ok(())
    }

    /// Whether `resume` has something to do that no event will prompt.
    pub fn can_resume(&self) -> bool {
        self.phase == Phase::Receiving
            && (self.ended || (!self.unread.is_empty() && !self.parser.has_begun()))
    }

    /// Goes on to the next request among the bytes that have come already.
    pub fn resume(&mut self, now: Moment, handle: impl Handler) -> io::Result<()> {
        if self.phase == Phase::Receiving {
            let mut unread = std::mem::take(&mut self.unread);
            let taken = if unread.is_empty() { 0 } else { self.take(&unread, now, handle)? };
            if taken == 0 && self.ended {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if taken < unread.len() {
                unread.drain(..taken);
                self.unread = unread;
            }
        }
        self.stream.set_reading(!self.ended && (self.unread.len() < READ_AHEAD || self.parser.has_begun()))
    }

    /// Returns how many of the bytes it has dealt with.
    fn take(&mut self, bytes: &[u8], now: Moment, handle: impl Handler) -> io::Result<usize> {
        match self.parser.parse(bytes) {
            Parsed::Whole(request, length) => {
                let manner = request.manner;
                match handle(request, self.stream.outgoing()) {
                    Some(ticket) => self.phase = Phase::Waiting(ticket, manner),
                    None => self.send(manner, now)?,
                }
                Ok(length)
            }
            Parsed::Partial { wants_continue } => {
                if wants_continue {
                    self.stream.outgoing().extend_from_slice(response::CONTINUE);
                    self.stream.flush()?;
                }
                Ok(0)
            }
            Parsed::Refused(problem, manner) => self.refuse(&problem, manner, now).map(|()| bytes.len()),
        }
    }

    fn refuse(&mut self, problem: &Problem, manner: Manner, now: Moment) -> io::Result<()> {
        response::write_problem(self.stream.outgoing(), problem, manner);
        self.send(manner, now)
    }

    /// The call that it waits for.
    pub fn ticket(&self) -> Option<Ticket> {
        if let Phase::Waiting(ticket, _) = self.phase { Some(ticket) } else { None }
    }

    pub fn has_ended(&self) -> bool {
        self.ended
    }

    pub fn respond(&mut self, now: Moment, write: impl FnOnce(&mut Vec<u8>, Manner)) -> io::Result<()> {
        let Phase::Waiting(_, manner) = self.phase else { return Ok(()) };
        write(self.stream.outgoing(), manner);
        self.send(manner, now)
    }

    fn send(&mut self, manner: Manner, now: Moment) -> io::Result<()> {
        (self.phase, self.since) = (Phase::Sending(manner), now);
        self.write(now)
    }

    pub fn write(&mut self, now: Moment) -> io::Result<()> {
        self.stream.flush()?;
        match self.phase {
            Phase::Sending(manner) if self.stream.is_drained() => {
                self.since = now;
                if manner.keep_alive {
                    self.phase = Phase::Receiving;
                    return Ok(());
                }
                (self.phase, self.unread, self.parser) = (Phase::Lingering, Vec::new(), Parser::default());
                self.stream.finish()?;
                self.stream.set_reading(true)
            }
            _ => Ok(()),
        }
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        let limit = match self.phase {
            Phase::Waiting(..) => return false,
            Phase::Receiving if self.unread.is_empty() => IDLE_LIMIT,
            Phase::Receiving | Phase::Sending(_) => TRANSFER_LIMIT,
            Phase::Lingering => LINGER,
        };
        now.since(self.since) >= limit
    }

    pub fn time_out(&mut self, now: Moment) -> io::Result<()> {
        match self.phase {
            Phase::Receiving if !self.unread.is_empty() => {
                self.refuse(&Problem::TooSlow, Manner::default(), now)
            }
            _ => Err(ErrorKind::TimedOut.into()),
        }
    }

    /// When it began to do what it is doing.
    pub fn since(&self) -> Moment {
        self.since
    }

    pub fn held_bytes(&self) -> usize {
        self.unread.len() + self.parser.held_bytes() + self.stream.backlog()
    }
}
