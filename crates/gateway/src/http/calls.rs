//! From HTTP requests, of either version, to the gateway's calls.

use wire::{Io, Moment};

use super::request::{Request, unescape};
use super::response::Reply;
use crate::{Call, Gateway, Problem, Ticket};

/// A ticket is a serial number, then this many bits of its connection's slot.
pub const SLOT_BITS: u32 = 17;
const SERIAL_BITS: u32 = 56 - SLOT_BITS;

/// Returns the slot of the connection that a call came on.
pub fn slot_of(ticket: Ticket) -> usize {
    (ticket % (1 << SLOT_BITS)) as usize
}

/// The gateway, as one connection sees it while it takes a step.
pub struct Calls<'a> {
    pub gateway: &'a mut Gateway,
    pub io: &'a mut dyn Io,
    /// The serial number of the latest call on any connection.
    pub serial: &'a mut u64,
    pub slot: usize,
    pub now: Moment,
}

/// What became of a request.
pub enum Handled {
    /// It is a call, whose response will come with this ticket.
    Started(Ticket),
    Answered(Reply<'static>),
}

impl Calls<'_> {
    /// Starts a call, or answers anything else.
    pub fn handle(&mut self, request: Request) -> Handled {
        let target = request.path.strip_prefix("/v1/apps/").and_then(|rest| rest.split_once("/call/"));
        let problem = match (request.method, request.path, target) {
            ("POST", _, Some((app, function))) => match str::from_utf8(&request.body) {
                Ok(arguments) => {
                    let call = Call {
                        app: &unescape(app),
                        function: &unescape(function),
                        bearer: request.bearer,
                        arguments,
                        session: request.session.as_deref(),
                        key: request.key.as_deref(),
                        affinity: request.affinity.as_deref(),
                        traceparent: request.traceparent,
                        timeout: request.timeout,
                    };
                    *self.serial = (*self.serial + 1) % (1 << SERIAL_BITS);
                    let ticket = *self.serial << SLOT_BITS | self.slot as u64;
                    self.gateway.call(ticket, call, self.io);
                    return Handled::Started(ticket);
                }
                Err(error) => Problem::BadJson(format!("the body is not UTF-8: {error}")),
            },
            ("OPTIONS", ..) => return Handled::Answered(Reply::preflight()),
            (_, _, Some(_)) => Problem::WrongMethod,
            ("GET" | "HEAD", "/health", _) => match self.gateway.health(self.now) {
                Ok(()) => return Handled::Answered(Reply::healthy()),
                Err(problem) => problem,
            },
            _ => Problem::NoSuchPath,
        };
        Handled::Answered(Reply::problem(&problem))
    }

    /// Tells the gateway that a call's client has given up. The call still gets its response.
    pub fn abandon(&mut self, ticket: Ticket) {
        self.gateway.abandon(ticket, self.now);
    }
}
