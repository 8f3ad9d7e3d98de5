//! From HTTP requests, of either version, to the gateway's calls.

use std::net::IpAddr;

use hence_wire::Moment;

use super::queues::{Inbox, Outbox, Stranger};
use super::request::{Request, unescape};
use super::response::Reply;
use super::source::source;
use crate::credentials::{self, Credential};
use crate::{Call, Problem, Ticket};

/// A ticket is a serial number, then the number of its worker, and then its connection's slot there.
pub const SLOT_BITS: u32 = 17;
const WORKER_BITS: u32 = 5;
const SERIAL_BITS: u32 = 56 - WORKER_BITS - SLOT_BITS;
/// The last number is kept for requests that do not come by HTTP.
pub const MAX_WORKERS: usize = (1 << WORKER_BITS) - 1;

pub fn new_ticket(serial: u64, worker: usize, slot: usize) -> Ticket {
    ((serial % (1 << SERIAL_BITS)) << WORKER_BITS | worker as u64) << SLOT_BITS | slot as u64
}

pub fn ticket_of_no_worker(serial: u64) -> Ticket {
    new_ticket(serial, MAX_WORKERS, 0)
}

/// It is like no worker's, and no job's.
pub fn ticket_of_live_run(serial: u64) -> Ticket {
    new_ticket(serial, MAX_WORKERS, 1)
}

/// Returns the number of the worker that a call came through.
pub fn worker_of(ticket: Ticket) -> usize {
    (ticket >> SLOT_BITS) as usize % (1 << WORKER_BITS)
}

/// Returns the slot of the connection that a call came on.
pub fn slot_of(ticket: Ticket) -> usize {
    (ticket % (1 << SLOT_BITS)) as usize
}

/// A batch of live queries names no function.
fn app_and_function(path: &str) -> Option<(&str, Option<&str>)> {
    let rest = path.strip_prefix("/v1/apps/")?;
    match rest.split_once("/call/") {
        Some((app, function)) => Some((app, Some(function))),
        None => Some((rest.strip_suffix("/watch")?, None)),
    }
}

fn app_of_session(path: &str) -> Option<&str> {
    path.strip_prefix("/v1/apps/")?.strip_suffix("/session")
}

fn needs_key(&Request { method, path, .. }: &Request) -> bool {
    method == "POST" && (app_and_function(path).is_some() || app_of_session(path).is_some())
}

/// The gateway, as one connection sees it while it takes a step.
pub struct Calls<'a> {
    pub outbox: &'a mut Outbox,
    pub inbox: &'a Inbox,
    pub slot: usize,
    pub peer: Option<IpAddr>,
    /// Whether the connection [is proven](super::connection::Connection::is_proven).
    pub has_key: bool,
    pub now: Moment,
    /// Since when what the connection reads now may have been waiting in its socket.
    pub waiting_since: Moment,
}

/// What became of a request.
pub enum Handled {
    /// The gateway has been asked, and its answer will come with this ticket.
    Started(Ticket),
    Answered(Reply<'static>),
}

impl Calls<'_> {
    /// Looks at a request's credential, as soon as its head has come.
    pub fn check_credential(&mut self, head: &Request) -> Result<(), Stranger> {
        let (app, function) = match app_and_function(head.path) {
            Some((app, function)) => (app, function.map(unescape)),
            None => (app_of_session(head.path).unwrap_or(""), None),
        };
        let keys = self.inbox.keys();
        let credential =
            keys.identify(&unescape(app), function.as_deref(), head.bearer, credentials::hash(head.bearer));
        self.has_key = matches!(credential, Ok(Credential::Key { .. } | Credential::Jwt(_)));
        credential.map(drop).map_err(|problem| Stranger { map_version: keys.map_version(), problem })
    }

    /// Refuses a request by its head alone, if its credential is no good.
    pub fn turn_away(&mut self, head: &Request) -> Option<Handled> {
        let stranger = self.check_credential(head).err()?;
        Some(if needs_key(head) {
            Handled::Started(self.outbox.refuse_stranger(self.slot, stranger))
        } else if head.method == "POST" {
            Handled::Answered(Reply::problem(&Problem::NoSuchPath))
        } else {
            Handled::Answered(Reply::problem(&Problem::BadRequest("only a POST has a body")))
        })
    }

    /// Passes on a call or a health check, and answers anything else. The request may have been `waiting_since` then.
    pub fn handle(&mut self, request: Request, waiting_since: Moment) -> Handled {
        if needs_key(&request)
            && !self.has_key
            && let Err(stranger) = self.check_credential(&request)
        {
            return Handled::Started(self.outbox.refuse_stranger(self.slot, stranger));
        }
        let problem = match (request.method, request.path, app_and_function(request.path)) {
            ("POST", _, Some((app, function))) => match str::from_utf8(&request.body) {
                Ok(arguments) => {
                    let call = Call {
                        app: &*unescape(app),
                        function: &*unescape(function.unwrap_or("")),
                        bearer: request.bearer,
                        bearer_hash: credentials::is_jwt(request.bearer)
                            .then(|| hence_jwt::hash(request.bearer)),
                        user: request.user.as_deref(),
                        arguments: arguments.trim_start_matches('\u{feff}'),
                        session: request.session.as_deref(),
                        key: request.key.as_deref(),
                        affinity: request.affinity.as_deref(),
                        traceparent: request.traceparent,
                        timeout: request.timeout,
                        source: self
                            .peer
                            .filter(|_| request.bearer.is_empty())
                            .map(|peer| source(peer, request.forwarded_for)),
                        waiting_since: Some(waiting_since.min(self.waiting_since)),
                        wait: request.wait,
                        unless: request.unless,
                        is_batch: function.is_none(),
                    };
                    return Handled::Started(self.outbox.call(self.slot, call));
                }
                Err(_) if request.is_encoded => {
                    Problem::BadRequest("no Content-Encoding is taken: send plain JSON")
                }
                Err(error) => Problem::BadJson(format!("the body is not UTF-8: {error}")),
            },
            ("POST", ..) if let Some(app) = app_of_session(request.path) => {
                let (app, session) = (&*unescape(app), request.session.as_deref());
                let call = Call { app, bearer: request.bearer, session, ..Call::default() };
                return Handled::Started(self.outbox.join_tokens(self.slot, call));
            }
            ("OPTIONS", ..) => return Handled::Answered(Reply::preflight()),
            (_, _, Some(_)) => Problem::WrongMethod,
            ("GET" | "HEAD", "/health", _) => return Handled::Started(self.outbox.check_health(self.slot)),
            _ => Problem::NoSuchPath,
        };
        Handled::Answered(Reply::problem(&problem))
    }

    /// Tells the gateway that a call's client has given up. The call still gets its response.
    pub fn abandon(&mut self, ticket: Ticket) {
        self.outbox.abandon(ticket);
    }
}
