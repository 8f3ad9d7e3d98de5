//! HTTP/1.1 and HTTP/2 in front of a [`Gateway`], on the gateway's own thread and `epoll` set.
//!
//! No client can take the service from the rest. Each gets one read and a bounded time in a turn, and
//! when connections or memory run short, those that have sat the longest and proved the least go.

mod calls;
mod connection;
mod handshakes;
mod http1;
mod http2;
mod pipe;
pub(crate) mod request;
mod response;

use std::io;
use std::time::Duration;

use net::tls::Acceptor;
use net::{Event, FIRST_HOST_TOKEN, Host, Listener, Poller, Scratch, Socket, Stream};
use slab::Slab;
use wire::{Io, Machine, Message, Moment, Peer};

use crate::Gateway;
use calls::{Calls, SLOT_BITS, slot_of};
use connection::{Connection, Protocol};
use handshakes::HandshakeQueue;
use response::Reply;

const LISTENER: u64 = u64::MAX;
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
    handshakes: HandshakeQueue,
    poller: Poller,
    scratch: Scratch,
    connections: Slab<Connection>,
    max_connections: usize,
    held_bytes: usize,
    /// Slots with a pipelined request to go on to, or with responses to send together.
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
            handshakes: HandshakeQueue::new(files / 8),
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

    fn accept(&mut self, io: &mut dyn Io) {
        let most = ACCEPTS_A_TURN.min(self.max_connections / 8);
        let sockets: Vec<Socket> = std::iter::from_fn(|| self.listener.accept()).take(most).collect();
        let is_crowd = sockets.len() >= CROWD;
        for socket in sockets.into_iter().filter(|socket| !(is_crowd && net::has_hung_up(socket))) {
            match self.https {
                Some(_) => self.handshakes.push(socket, io.now()),
                None => self.open(socket, io),
            }
        }
    }

    fn open(&mut self, socket: Socket, io: &mut dyn Io) {
        if self.connections.len() >= self.max_connections {
            let room = self.max_connections - self.max_connections.div_ceil(32);
            let excess = self.connections.len() - room;
            for slot in self.least_deserving(|connection| !connection.has_calls()).take(excess) {
                self.step(slot, io, |_, _, _| Err(io::ErrorKind::QuotaExceeded.into()));
            }
        }
        let token = FIRST_HOST_TOKEN + self.connections.vacant_key() as u64;
        if self.connections.len() < self.max_connections
            && let Ok(stream) =
                Stream::new(socket, self.https.as_ref().map(Acceptor::accept), &self.poller, token)
        {
            self.connections.insert(Connection::new(stream, io.now()));
        }
    }

    /// Returns the slots of the eligible connections, in the order in which they are to make room.
    fn least_deserving<F: Fn(&dyn Protocol) -> bool>(
        &self,
        eligible: F,
    ) -> impl Iterator<Item = usize> + use<F> {
        let candidates = self.connections.iter().filter(|(_, connection)| eligible(connection.protocol()));
        let mut candidates: Vec<_> = candidates
            .map(|(slot, connection)| (connection.is_proven, connection.protocol().since(), slot))
            .collect();
        candidates.sort_unstable();
        candidates.into_iter().map(|(_, _, slot)| slot)
    }

    /// Lets a connection take a step, and keeps the books after it. An error closes the connection.
    fn step(
        &mut self,
        slot: usize,
        io: &mut dyn Io,
        step: impl FnOnce(&mut dyn Protocol, &mut Calls, &mut Scratch) -> io::Result<()>,
    ) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        let now = io.now();
        let calls = &mut Calls { gateway: &mut self.gateway, io, serial: &mut self.serial, slot, now };
        self.held_bytes -= connection.protocol().held_bytes();
        if step(connection.protocol_mut(), calls, &mut self.scratch).is_err() {
            return self.connections.remove(slot).protocol_mut().abandon_calls(calls);
        }
        if connection.wants_http2() {
            let switched = self.connections.remove(slot).into_http2(now);
            assert_eq!(self.connections.insert(switched), slot, "a slab reuses the slot that was freed last");
        }
        let connection = self.connections[slot].protocol();
        self.held_bytes += connection.held_bytes();
        if connection.can_resume() {
            self.resumable.push(slot);
        }
    }

    fn limit_memory(&mut self, io: &mut dyn Io) {
        if self.held_bytes <= MAX_HELD_BYTES {
            return;
        }
        // At least one is above the mean, and an ordinary request is far below it.
        let large = self.held_bytes / self.connections.len() / 2;
        let is_large = move |connection: &dyn Protocol| connection.held_bytes() >= large;
        for slot in self.least_deserving(is_large) {
            while self.held_bytes > MAX_HELD_BYTES / 8 * 7
                && self.connections.get(slot).map(Connection::protocol).is_some_and(is_large)
            {
                self.step(slot, io, |connection, _, _| connection.shed());
            }
        }
    }
}

impl Host for Server {
    fn ready(&mut self, event: Event, io: &mut dyn Io) -> usize {
        if event.token == LISTENER {
            self.accept(io);
            return 0;
        }
        let serial = self.serial;
        self.step((event.token - FIRST_HOST_TOKEN) as usize, io, |connection, calls, scratch| {
            if event.writable {
                connection.write(calls.now)?;
            }
            // If the slot has changed hands in this turn, this read merely finds nothing.
            if event.readable { connection.read(scratch, calls) } else { Ok(()) }
        });
        self.limit_memory(io);
        self.serial.saturating_sub(serial) as usize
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
        for socket in self.handshakes.admit(now) {
            self.open(socket, io);
        }
        let deadline = self.gateway.poll(io);
        // Executors can be at work while the responses are written.
        io.flush();
        let load = self.gateway.routes_locally().then_some((self.load * 100.0) as u8);
        while let Some((ticket, response)) = self.gateway.next_response() {
            let slot = slot_of(ticket);
            if let Some(connection) = self.connections.get_mut(slot) {
                connection.is_proven |= response.is_ok();
            }
            let reply = Reply::to_call(&response, load);
            self.step(slot, io, |connection, _, _| connection.respond(ticket, &reply, now));
            self.limit_memory(io);
        }
        if now >= self.next_check {
            self.next_check = now + CHECK_EVERY;
            self.load = (self.load + (self.machine_busy)()) / 2.0;
            for slot in self.connections.iter().map(|(slot, _)| slot).collect::<Vec<_>>() {
                self.step(slot, io, |connection, _, _| connection.expire(now));
            }
        }
        let serial = self.serial;
        let mut resumable = std::mem::take(&mut self.resumable);
        resumable.sort_unstable();
        resumable.dedup();
        for slot in resumable {
            self.step(slot, io, |connection, calls, _| connection.resume(calls));
        }
        let has_new_calls = self.serial != serial;
        if !has_new_calls && self.resumable.is_empty() && self.handshakes.is_empty() {
            deadline.min(self.listener.poll(now))
        } else {
            now
        }
    }
}
