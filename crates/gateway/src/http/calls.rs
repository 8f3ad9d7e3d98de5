//! From HTTP requests, of either version, to the gateway's calls.

use std::borrow::Cow;
use std::net::IpAddr;

use hence_wire::Moment;
use hence_wire::salt::is_random;

use super::intake::Purpose;
use super::places::WaitingPlaces;
use super::queues::{Inbox, Outbox, Stranger};
use super::request::{Request, unescape};
use super::response::Reply;
use super::routes::{Found, hashes_of_headers, key_at_level_1, name_and_port};
use super::source::{reading, source};
use crate::credentials::{self, Credential, Keys};
use crate::route_key::Sent;
use crate::{Call, Problem, Routed, Ticket};

/// A ticket is a serial number, then the number of its worker, and then its connection's slot there.
pub const SLOT_BITS: u32 = 17;
const WORKER_BITS: u32 = 5;
const SERIAL_BITS: u32 = 56 - WORKER_BITS - SLOT_BITS;
/// The last number is kept for requests that do not come by HTTP.
pub const MAX_WORKERS: usize = (1 << WORKER_BITS) - 1;

/// A smaller request costs about as little to take and refuse as to announce.
const MIN_ANNOUNCED_BYTES: usize = 32 << 10;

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
    const CALL: &str = "/call/";
    let rest = path.strip_prefix("/v1/apps/")?;
    // `split_once` would take longer to prepare its search than this takes.
    match rest.as_bytes().windows(CALL.len()).position(|it| it == CALL.as_bytes()) {
        Some(at) => Some((&rest[..at], Some(&rest[at + CALL.len()..]))),
        None => Some((rest.strip_suffix("/watch")?, None)),
    }
}

fn app_of_session(path: &str) -> Option<&str> {
    path.strip_prefix("/v1/apps/")?.strip_suffix("/session")
}

fn needs_key(&Request { method, path, .. }: &Request) -> bool {
    method == "POST" && (app_and_function(path).is_some() || app_of_session(path).is_some())
}

/// A proxy's client must not reach an app by naming the address that is only for this machine. `local` is where the proxy has connected.
fn names_local_address_from_afar(request: &Request, local: Option<IpAddr>) -> bool {
    let named = || name_and_port(request.host).0.parse::<IpAddr>();
    request.forwarded_for.is_some() && named().is_ok_and(|address| Some(address) != local)
}

/// The gateway, as one connection sees it while it takes a step.
pub struct Calls<'a> {
    pub outbox: &'a mut Outbox,
    pub inbox: &'a Inbox,
    pub places: &'a mut WaitingPlaces,
    pub proxies: &'a [ipnet::IpNet],
    pub slot: usize,
    pub peer: Option<IpAddr>,
    /// See [`Connection::local`](super::connection::Connection::local).
    pub local: Option<IpAddr>,
    /// Whether the connection [is proven](super::connection::Connection::is_proven).
    pub has_key: bool,
    /// That of its latest large request.
    pub purpose: Purpose,
    /// Present if the connection speaks HTTP/2.
    pub meter: Option<super::heap::Meter>,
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
        if let Some(verdict) = self.with_route(head, |_, _, _| ()) {
            return verdict;
        }
        let (app, function) = match app_and_function(head.path) {
            Some((app, function)) => (app, function.map(unescape)),
            None => (app_of_session(head.path).unwrap_or(""), None),
        };
        self.identify(&self.inbox.keys(), &unescape(app), function.as_deref(), head.bearer)
    }

    fn identify(
        &mut self,
        keys: &Keys,
        app: &str,
        function: Option<&str>,
        bearer: &str,
    ) -> Result<(), Stranger> {
        let credential = keys.identify(app, function, bearer, credentials::hash(bearer));
        self.has_key = matches!(credential, Ok(Credential::Key { .. } | Credential::Jwt(_)));
        credential.map(drop).map_err(|problem| Stranger { map_version: keys.map_version(), problem })
    }

    /// Gives `take` the route that a request may use. `None` if it is for the gateway itself. A newer map may have a route
    /// for any other, so those are refused as strangers' are, under a lease.
    fn with_route<T>(
        &mut self,
        request: &Request,
        take: impl FnOnce(&mut Self, &Keys, Found) -> T,
    ) -> Option<Result<T, Stranger>> {
        let keys = (!request.path.starts_with("/v1/apps/")).then(|| self.inbox.keys())?;
        let is_own = request.path == "/health" && matches!(request.method, "GET" | "HEAD" | "OPTIONS");
        let found = keys
            .sites
            .find(request.host, request.method, request.path, request.key.is_some())
            .filter(|_| !names_local_address_from_afar(request, self.local))
            .or((!is_own).then_some(Err(Problem::NoSuchPath)))?;
        let found = found.map_err(|problem| Stranger { map_version: keys.map_version(), problem });
        Some(found.and_then(|found| {
            if !keys.is_unchecked(found.app, found.function) {
                self.identify(&keys, found.app, Some(found.function), request.bearer)?;
            }
            Ok(take(self, &keys, found))
        }))
    }

    fn start_route(&mut self, keys: &Keys, found: Found, request: &Request, waiting_since: Moment) -> Ticket {
        let (call, route) = self.call_of_route(keys, &found, request, waiting_since);
        let (is_checked, bearer) = (!route.is_unchecked, call.bearer);
        let arguments = &*found.arguments(request, is_checked);
        let may_write = !matches!(request.method, "GET" | "HEAD");
        // Only a write is refused for an empty key.
        let key = request.key.as_deref().filter(|key| may_write || !key.trim_ascii().is_empty());
        let sender = key
            .filter(|_| may_write)
            .map(|_| credentials::claimed_scope(request.bearer, request.user.as_deref()));
        let sent = key.zip(sender.as_ref()).map(|(key, sender)| {
            let is_good = |bearer| keys.identify(found.app, None, bearer, credentials::hash(bearer)).is_ok();
            let names_sender = sender.as_deref() != Some("");
            let [headers, own_headers] = if is_random(key) { [0; 2] } else { hashes_of_headers(request) };
            Sent {
                sender: sender.as_deref(),
                request: found.hash_of_request(request),
                headers,
                own_headers,
                unasked: if !is_checked && names_sender && is_good(request.bearer) {
                    request.bearer
                } else {
                    ""
                },
                key_at_level_1: (bearer.is_empty() && !is_random(key)).then(|| key_at_level_1(arguments)),
            }
        });
        let tokens = [request.session.as_deref().map(Cow::from), keys.sites.session_in(request.query)];
        let session = tokens.into_iter().flatten().reduce(|first, second| first + "," + second);
        let route = Some(Routed { sent, ..route });
        self.outbox.call(self.slot, Call { route, arguments, session: session.as_deref(), key, ..call })
    }

    /// What the head of a request for a route says of its call.
    fn call_of_route<'a>(
        &self,
        keys: &Keys,
        found: &Found<'a>,
        head: &'a Request,
        waiting_since: Moment,
    ) -> (Call<&'a str>, Routed<&'a str>) {
        let is_unchecked = keys.is_unchecked(found.app, found.function);
        let (bearer, user) = if is_unchecked { ("", None) } else { (head.bearer, head.user.as_deref()) };
        let &Request { host, method, path, .. } = head;
        let route = Routed { host, method, path, map_version: keys.map_version(), is_unchecked, sent: None };
        let (app, function) = (found.app.as_str(), found.function.as_str());
        (Call { app, function, user, ..self.call_from(head, bearer, waiting_since) }, route)
    }

    /// Takes the head of a request whose body is still to come, and has `length`. If that is large, the gateway is asked whether it
    /// has room, and a refusal would come with the ticket that this returns.
    pub fn announce(&mut self, head: &Request, length: usize) -> Option<Ticket> {
        if length < MIN_ANNOUNCED_BYTES {
            return None;
        }
        let for_route = self.with_route(head, |calls, keys, found| {
            let (call, route) = calls.call_of_route(keys, &found, head, calls.now);
            // A route gets its body in Base64.
            calls.announce_call(Call { route: Some(route), ..call }, length / 3 * 4)
        });
        if let Some(ticket) = for_route {
            return ticket.ok();
        }
        let (app, function) = app_and_function(head.path)?;
        let (app, function) = (&*unescape(app), &*unescape(function.unwrap_or("")));
        let call =
            Call { app, function, user: head.user.as_deref(), ..self.call_from(head, head.bearer, self.now) };
        Some(self.announce_call(call, length))
    }

    fn announce_call(&mut self, call: Call<&str>, bytes: usize) -> Ticket {
        self.purpose = Purpose::of(call.app, call.function);
        self.outbox.announce(self.slot, call, bytes)
    }

    /// What is alike in all the calls that requests stand for.
    fn call_from<'a>(&self, request: &'a Request, bearer: &'a str, waiting_since: Moment) -> Call<&'a str> {
        Call {
            bearer,
            affinity: request.affinity.as_deref(),
            traceparent: request.traceparent,
            timeout: request.timeout,
            dated: request
                .balancer_clock
                .and_then(|header| Some((self.peer?.to_canonical(), reading(header)?))),
            source: self
                .peer
                .filter(|_| bearer.is_empty())
                .map(|peer| source(peer, request.forwarded_for, self.proxies)),
            connection: Some(new_ticket(0, self.outbox.worker(), self.slot) as u32),
            waiting_since: Some(waiting_since.min(self.waiting_since)),
            ..Call::default()
        }
    }

    /// Refuses a request by its head alone, if its credential is no good.
    pub fn turn_away(&mut self, head: &Request) -> Option<Handled> {
        if let Some(verdict) = self.with_route(head, |_, _, _| ()) {
            return Some(Handled::Started(self.outbox.refuse_stranger(self.slot, verdict.err()?)));
        }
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
        let start = |calls: &mut Self, keys: &Keys, found: Found| {
            calls.start_route(keys, found, &request, waiting_since)
        };
        if let Some(started) = self.with_route(&request, start) {
            return Handled::Started(started.unwrap_or_else(|it| self.outbox.refuse_stranger(self.slot, it)));
        }
        if !self.has_key
            && needs_key(&request)
            && let Err(stranger) = self.check_credential(&request)
        {
            return Handled::Started(self.outbox.refuse_stranger(self.slot, stranger));
        }
        let needs_place = self.has_key && request.wait.is_some_and(|millis| millis != "0");
        let problem = match (request.method, request.path, app_and_function(request.path)) {
            ("POST", _, Some(_)) if needs_place && !self.places.has_room_for(self.slot) => {
                Problem::TooManyWaits
            }
            ("POST", _, Some((app, function))) => match str::from_utf8(&request.body) {
                Ok(arguments) => {
                    let call = Call {
                        app: &*unescape(app),
                        function: &*unescape(function.unwrap_or("")),
                        user: request.user.as_deref(),
                        arguments: arguments.trim_start_matches('\u{feff}'),
                        session: request.session.as_deref(),
                        key: request.key.as_deref(),
                        wait: request.wait,
                        unless: request.unless,
                        is_batch: function.is_none(),
                        ..self.call_from(&request, request.bearer, waiting_since)
                    };
                    let ticket = self.outbox.call(self.slot, call);
                    if needs_place {
                        self.places.take(ticket);
                    }
                    return Handled::Started(ticket);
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
            (_, _, Some(_)) => Problem::WrongMethod("POST, OPTIONS".into()),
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
