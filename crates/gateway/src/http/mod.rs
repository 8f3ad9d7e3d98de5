//! HTTP in front of a [`Gateway`], on the gateway's own thread and `epoll` set.
//!
//! No client can take the service from the rest. Each gets one read and one request a turn, and
//! when connections or memory run short, those that have sat the longest and proved the least go.

mod connection;
mod lobby;
pub(crate) mod request;
mod response;

use std::io;
use std::time::Duration;

use net::tls::Acceptor;
use net::{Event, FIRST_HOST_TOKEN, Host, Listener, Poller, Scratch, Socket, Stream};
use slab::Slab;
use wire::{Io, Machine, Message, Moment, Peer};

use crate::{Call, Gateway, Problem, Ticket};
use connection::Connection;
use lobby::Lobby;
use request::{Request, unescape};
use response::{Head, JSON};

const LISTENER: u64 = u64::MAX;
/// A ticket is a serial number, then this many bits of its connection's slot.
const SLOT_BITS: u32 = 17;
const SERIAL_BITS: u32 = 56 - SLOT_BITS;
/// For requests that are partly received and responses that are partly sent, all together.
const MAX_HELD_BYTES: usize = 256 << 20;
/// Enough to empty the kernel's queue. Clients would time out in it, reconnect, and so keep it full.
const ACCEPTS_A_TURN: usize = 4096;
/// If this many have gathered, one that has closed its end has given up, and is not waiting for an answer.
const CROWD: usize = 128;
const CHECK_EVERY: Duration = Duration::from_secs(1);

pub struct Server {
    gateway: Gateway,
    listener: Listener,
    https: Option<Acceptor>,
    lobby: Lobby,
    poller: Poller,
    scratch: Scratch,
    connections: Slab<Connection>,
    max_connections: usize,
    held_bytes: usize,
    /// Slots with a pipelined request to go on to.
    resumable: Vec<usize>,
    serial: u64,
    next_check: Moment,
    machine_busy: Box<dyn FnMut() -> f32 + Send>,
    /// A moving average of that.
    load: f32,
}

impl Server {
    /// `poller` is that of the driver that will run it.
    pub fn new(
        gateway: Gateway,
        mut listener: Listener,
        https: Option<Acceptor>,
        poller: &Poller,
    ) -> io::Result<Server> {
        listener.watch(poller, LISTENER)?;
        // A quarter are left for executors and the rest of the node.
        let files = net::raise_file_limit().min(1 << SLOT_BITS) as usize;
        Ok(Server {
            gateway,
            listener,
            https,
            lobby: Lobby::new(files / 8),
            poller: poller.clone(),
            scratch: Scratch::default(),
            connections: Slab::new(),
            max_connections: files / 8 * 5,
            held_bytes: 0,
            resumable: Vec::new(),
            serial: 0,
            next_check: Moment(0),
            machine_busy: Box::new(|| 0.0),
            load: 0.0,
        })
    }

    /// With local routing only clients can even out the machines' load, so answers tell them of it.
    /// `busy` gives the share of its time that this machine has been busy since it was last asked.
    pub fn report_load(&mut self, busy: impl FnMut() -> f32 + Send + 'static) {
        self.machine_busy = Box::new(busy);
    }

    fn accept(&mut self, now: Moment) {
        let most = ACCEPTS_A_TURN.min(self.max_connections / 8);
        let sockets: Vec<Socket> = std::iter::from_fn(|| self.listener.accept()).take(most).collect();
        let is_crowd = sockets.len() >= CROWD;
        for socket in sockets.into_iter().filter(|socket| !(is_crowd && net::has_hung_up(socket))) {
            match self.https {
                Some(_) => self.lobby.enter(socket, now),
                None => self.open(socket, now),
            }
        }
    }

    fn open(&mut self, socket: Socket, now: Moment) {
        if self.connections.len() >= self.max_connections {
            let room = self.max_connections - self.max_connections.div_ceil(32);
            self.evict(|connection| connection.ticket().is_none(), |server| server.connections.len() <= room);
        }
        let token = FIRST_HOST_TOKEN + self.connections.vacant_key() as u64;
        if self.connections.len() < self.max_connections
            && let Ok(stream) =
                Stream::new(socket, self.https.as_ref().map(Acceptor::accept), &self.poller, token)
        {
            self.connections.insert(Connection::new(stream, now));
        }
    }

    /// Closes the least deserving of the eligible connections until there is enough room.
    fn evict(&mut self, eligible: impl Fn(&Connection) -> bool, enough: impl Fn(&Server) -> bool) {
        let candidates = self.connections.iter().filter(|(_, connection)| eligible(connection));
        let mut candidates: Vec<_> =
            candidates.map(|(slot, connection)| (connection.proven, connection.since(), slot)).collect();
        candidates.sort_unstable();
        for (_, _, slot) in candidates {
            if enough(self) {
                break;
            }
            self.close(slot);
        }
    }

    fn close(&mut self, slot: usize) {
        let connection = self.connections.remove(slot);
        self.held_bytes -= connection.held_bytes();
        if let Some(ticket) = connection.ticket() {
            self.gateway.abandon(ticket, net::now());
        }
    }

    /// Lets a connection take a step, and keeps the books after it.
    fn step(
        &mut self,
        slot: usize,
        step: impl FnOnce(&mut Connection, &mut Gateway, &mut Scratch, Ticket) -> io::Result<()>,
    ) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        self.serial = (self.serial + 1) % (1 << SERIAL_BITS);
        self.held_bytes -= connection.held_bytes();
        let result =
            step(connection, &mut self.gateway, &mut self.scratch, self.serial << SLOT_BITS | slot as u64);
        self.held_bytes += connection.held_bytes();
        match connection.ticket() {
            _ if result.is_err() => self.close(slot),
            Some(ticket) if connection.has_ended() => self.gateway.abandon(ticket, net::now()),
            _ if connection.can_resume() => self.resumable.push(slot),
            _ => {}
        }
        if self.held_bytes > MAX_HELD_BYTES {
            // At least one is above the mean, and an ordinary request is far below it.
            let large = self.held_bytes / self.connections.len() / 2;
            self.evict(
                |connection| connection.held_bytes() >= large,
                |server| server.held_bytes <= MAX_HELD_BYTES / 8 * 7,
            );
        }
    }
}

/// Starts a call and returns its ticket, or writes the response to anything else.
fn handle(
    request: Request,
    out: &mut Vec<u8>,
    gateway: &mut Gateway,
    ticket: Ticket,
    io: &mut dyn Io,
) -> Option<Ticket> {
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
                };
                gateway.call(ticket, call, io);
                return Some(ticket);
            }
            Err(error) => Problem::BadJson(format!("the body is not UTF-8: {error}")),
        },
        ("OPTIONS", ..) => {
            response::write_preflight(out, request.manner);
            return None;
        }
        (_, _, Some(_)) => Problem::WrongMethod,
        ("GET" | "HEAD", "/health", _) => match gateway.readiness(io.now()) {
            Ok(()) => {
                Head::new(out, 200, request.manner).body(JSON, r#"{"ready":true}"#);
                return None;
            }
            Err(problem) => problem,
        },
        _ => Problem::NoSuchPath,
    };
    response::write_problem(out, &problem, request.manner);
    None
}

impl Host for Server {
    fn ready(&mut self, event: Event, io: &mut dyn Io) {
        let now = io.now();
        if event.token == LISTENER {
            return self.accept(now);
        }
        self.step((event.token - FIRST_HOST_TOKEN) as usize, |connection, gateway, scratch, ticket| {
            if event.writable {
                connection.write(now)?;
            }
            // If the slot has changed hands in this turn, this read merely finds nothing.
            if event.readable {
                connection.read(scratch, now, |request, out| handle(request, out, gateway, ticket, io))?;
            }
            Ok(())
        });
    }
}

impl Machine for Server {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.gateway.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.gateway.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let now = io.now();
        for socket in self.lobby.admit(now) {
            self.open(socket, now);
        }
        let mut resumable = std::mem::take(&mut self.resumable);
        resumable.sort_unstable();
        resumable.dedup();
        for slot in resumable {
            self.step(slot, |connection, gateway, _, ticket| {
                connection.resume(now, |request, out| handle(request, out, gateway, ticket, io))
            });
        }
        let deadline = self.gateway.poll(io);
        // Executors can be at work while the responses are written.
        io.flush();
        let load = self.gateway.routes_locally().then_some((self.load * 100.0) as u8);
        while let Some((ticket, response)) = self.gateway.next_response() {
            self.step((ticket % (1 << SLOT_BITS)) as usize, |connection, _, _, _| {
                if connection.ticket() != Some(ticket) {
                    return Ok(());
                }
                connection.proven |= response.is_ok();
                connection.respond(now, |out, manner| response::write(out, &response, load, manner))
            });
        }
        if now >= self.next_check {
            self.next_check = now + CHECK_EVERY;
            self.load = (self.load + (self.machine_busy)()) / 2.0;
            let checked = self.connections.iter().filter(|(_, connection)| connection.is_overdue(now));
            for slot in checked.map(|(slot, _)| slot).collect::<Vec<_>>() {
                self.step(slot, |connection, _, _, _| connection.time_out(now));
            }
        }
        if self.resumable.is_empty() && self.lobby.is_empty() {
            deadline.min(self.listener.poll(now))
        } else {
            now
        }
    }
}
