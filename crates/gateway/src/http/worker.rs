//! Some of a gateway's connections, and all the work that is done on their sockets.
//!
//! No client can take the service from the rest. Each gets a bounded time in a turn, and large requests [wait for theirs](super::intake).
//! When connections or memory run short, those that have shown no key go first.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use hence_lattice::prefetch;
use hence_net::tls::Acceptor;
use hence_net::{Event, FIRST_HOST_TOKEN, Host, Listener, Poller, Scratch, Socket, Stream};
use hence_wire::{Io, Machine, Message, Moment, Peer};
use slab::Slab;

use super::calls::{Calls, SLOT_BITS, slot_of};
use super::connection::{Connection, Protocol};
use super::handshakes::HandshakeQueue;
use super::heap::{HeapInUse, Meter};
use super::intake::{self, Intake, Purpose};
use super::listeners::{self, Listeners};
use super::places::WaitingPlaces;
use super::queues::{Answer, Answers, Delivery, Inbox, Outbox};
use super::response::Reply;
use super::waits::Pauses;
use crate::Problem;

/// For requests that are partly received and responses that are partly sent, all of the gateway's together.
const MAX_HELD_BYTES: usize = 256 << 20;
/// Enough to empty the kernel's queue. Clients would time out in it, reconnect, and so keep it full.
const ACCEPTS_A_TURN: usize = 4096;
/// If this many have gathered, one that has closed its end has given up, and is not waiting for an answer.
const CROWD: usize = 128;
/// How much of a turn all strangers together get for their frames and pipelined requests.
const STRANGERS_TIME: Duration = Duration::from_millis(1);
/// It is well under [`hence_wire::message::invoke::UNNOTICED_WAIT`], so an idle worker does not seem to have paused.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How often it says whether it is still sending, once its gateway is leaving.
const REPORT_SENDING_EVERY: Duration = Duration::from_millis(50);
/// No fewer than a refusal has in all.
const REFUSAL_BYTES: usize = 400;
/// How soon it looks again whether a gateway that was behind can take more large requests.
const RECHECK_GATEWAY: Duration = Duration::from_micros(500);

pub struct Worker {
    /// Its place among `inboxes`.
    number: usize,
    inboxes: Arc<[Inbox]>,
    deliveries: Receiver<Delivery>,
    outbox: Outbox,
    /// The first worker has these, and deals new connections to all in turn.
    listeners: Option<Listeners>,
    accepted: usize,
    https: Option<Acceptor>,
    handshakes: HandshakeQueue,
    poller: Poller,
    scratch: Scratch,
    intake: Intake,
    connections: Slab<Connection>,
    max_connections: usize,
    places: WaitingPlaces,
    pub proxies: Vec<ipnet::IpNet>,
    pub heap_in_use: Option<HeapInUse>,
    pub transfer_limit: Duration,
    held_bytes: usize,
    /// Slots with a pipelined request to go on to, or with responses to send together.
    resumable: Vec<usize>,
    /// The same of connections that have shown no key. They take turns at [`STRANGERS_TIME`].
    resumable_strangers: VecDeque<usize>,
    next_check: Moment,
    next_report: Moment,
    pauses: Pauses,
}

impl Worker {
    /// `poller` is that of the driver that will run it.
    pub fn new(
        inboxes: Arc<[Inbox]>,
        deliveries: Receiver<Delivery>,
        outbox: Outbox,
        listener: Option<Listener>,
        https: Option<Acceptor>,
        poller: &Poller,
    ) -> io::Result<Worker> {
        let listeners = listener.map(|listener| Listeners::new(listener, poller)).transpose()?;
        // A quarter are left for executors and the rest of the node.
        let files = (hence_net::raise_file_limit() as usize / inboxes.len()).min(1 << SLOT_BITS);
        let max_connections = files / 8 * 5;
        Ok(Worker {
            number: outbox.worker(),
            inboxes,
            deliveries,
            outbox,
            listeners,
            accepted: 0,
            https,
            handshakes: HandshakeQueue::new(files / 8),
            poller: poller.clone(),
            scratch: Scratch::default(),
            intake: Intake::default(),
            connections: Slab::new(),
            max_connections,
            places: WaitingPlaces::among(max_connections),
            proxies: Vec::new(),
            heap_in_use: None,
            transfer_limit: super::Http::TRANSFER_LIMIT,
            held_bytes: 0,
            resumable: Vec::new(),
            resumable_strangers: VecDeque::new(),
            next_check: Moment(0),
            next_report: Moment(0),
            pauses: Pauses::default(),
        })
    }

    /// Gives the gateway the requests that have been read since the last call.
    pub fn hand_over(&mut self) {
        self.outbox.prepare_jwts(&self.inboxes[self.number]);
        self.outbox.flush();
    }

    fn accept(&mut self, now: Moment) {
        let most = ACCEPTS_A_TURN.min(self.max_connections / 8);
        let sockets: Vec<Socket> = self.listeners.iter_mut().flat_map(Listeners::accept).take(most).collect();
        let waiting_since = self.pauses.run(now);
        let is_crowd = sockets.len() >= CROWD;
        for socket in sockets.into_iter().filter(|socket| !(is_crowd && hence_net::has_hung_up(socket))) {
            self.accepted += 1;
            match self.accepted % self.inboxes.len() {
                worker if worker == self.number => self.take(socket, now),
                worker => self.inboxes[worker].send(Delivery::Socket(socket, waiting_since)),
            }
        }
    }

    fn take(&mut self, socket: Socket, now: Moment) {
        match self.https {
            Some(_) => self.handshakes.push(socket, now),
            None => self.open(socket, now),
        }
    }

    /// Returns the token of the slot that the next connection will have, if there is room for one or some can be made.
    fn make_room(&mut self, now: Moment) -> Option<u64> {
        if self.connections.len() >= self.max_connections {
            let room = self.max_connections - self.max_connections.div_ceil(32);
            let excess = self.connections.len() - room;
            for slot in self.least_deserving(|it| !it.is_proven || !it.protocol().has_calls()).take(excess) {
                self.step(slot, now, |_, _, _| Err(io::ErrorKind::QuotaExceeded.into()));
            }
        }
        let token = FIRST_HOST_TOKEN + self.connections.vacant_key() as u64;
        (self.connections.len() < self.max_connections).then_some(token)
    }

    fn open(&mut self, socket: Socket, now: Moment) {
        if let Some(token) = self.make_room(now)
            && let Ok(mut stream) =
                Stream::new(socket, self.https.as_ref().map(Acceptor::accept), &self.poller, token)
            && stream.report_news_only().is_ok()
        {
            self.insert(Connection::http1(stream, now));
        }
    }

    fn insert(&mut self, connection: Connection) -> usize {
        self.held_bytes += connection.held_bytes();
        self.connections.insert(connection)
    }

    /// Passes a connection that has begun to speak HTTP/2 to the worker that has the fewest such. A load
    /// balancer opens only a few, so dealing them in turn among all other connections would leave it to chance.
    fn switch_to_http2(&mut self, slot: usize, waiting_since: Moment) {
        let (mut stream, unread) = self.connections.remove(slot).into_parts();
        if stream.pause_reading(false).and(stream.report_always()).and_then(|()| stream.unwatch()).is_ok() {
            let inbox = self.inboxes.iter().min_by_key(|inbox| inbox.http2_connections.load(Relaxed));
            let inbox = inbox.expect("its own is among them");
            inbox.http2_connections.fetch_add(1, Relaxed);
            inbox.send(Delivery::Http2(stream, unread, waiting_since));
        }
    }

    fn open_http2(&mut self, mut stream: Stream, unread: Vec<u8>, now: Moment) {
        if self.make_room(now).is_some_and(|token| stream.watch(&self.poller, token).is_ok()) {
            let slot = self.insert(Connection::http2(stream, unread, now));
            // An empty step queues it for its first turn.
            self.step(slot, now, |_, _, _| Ok(()));
            self.limit_memory(now);
        } else {
            self.inboxes[self.number].http2_connections.fetch_sub(1, Relaxed);
        }
    }

    /// Returns the slots of the eligible connections, in the order in which they are to make room.
    fn least_deserving<F: Fn(&Connection) -> bool>(
        &self,
        eligible: F,
    ) -> impl Iterator<Item = usize> + use<F> {
        let candidates = self.connections.iter().filter(|(_, connection)| eligible(connection));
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
        now: Moment,
        step: impl FnOnce(&mut dyn Protocol, &mut Calls, &mut Scratch) -> io::Result<()>,
    ) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        let waiting_since = self.pauses.run(now).min(connection.pauses.waiting_since(now));
        let handled = self.outbox.bytes();
        let (inbox, has_key) = (&self.inboxes[self.number], connection.is_proven);
        let calls = &mut Calls {
            outbox: &mut self.outbox,
            inbox,
            places: &mut self.places,
            proxies: &self.proxies,
            slot,
            peer: connection.peer,
            local: connection.local,
            has_key,
            purpose: connection.purpose,
            meter: self.heap_in_use.filter(|_| connection.is_http2()).map(Meter::start),
            now,
            waiting_since,
        };
        self.held_bytes -= connection.held_bytes();
        if step(connection.protocol_mut(), calls, &mut self.scratch).is_err() {
            self.inboxes[self.number].http2_connections.fetch_sub(connection.is_http2().into(), Relaxed);
            return self.connections.remove(slot).protocol_mut().abandon_calls(calls);
        }
        if connection.wants_http2() {
            return self.switch_to_http2(slot, waiting_since);
        }
        (connection.is_proven, connection.purpose) = (calls.has_key, calls.purpose);
        connection.heap += calls.meter.map_or(0, Meter::growth);
        self.held_bytes += connection.held_bytes();
        self.intake.count(self.outbox.bytes() - handled);
        if connection.protocol().can_resume() {
            if connection.is_proven {
                self.resumable.push(slot);
            } else if !std::mem::replace(&mut connection.awaits_turn, true) {
                self.resumable_strangers.push_back(slot);
            }
        }
    }

    /// Reads a connection once, and at most `limit` bytes. Returns whether it may have more.
    fn read(&mut self, slot: usize, limit: usize, now: Moment) -> bool {
        self.scratch.limit_reads(limit);
        self.step(slot, now, |connection, calls, scratch| connection.read(scratch, calls));
        self.intake.count(self.scratch.taken());
        let has_more = self.scratch.is_full();
        self.connections.get_mut(slot).into_iter().for_each(|connection| connection.has_more = has_more);
        has_more
    }

    /// Whether the gateway has yet to deal with as much as a turn or two may give it.
    fn is_gateway_behind(&self) -> bool {
        self.outbox.outstanding_bytes() > 2 * intake::BYTES_A_TURN
    }

    /// Reads a connection that has become readable, or has it wait for its turn. One that has ended cannot be kept waiting.
    fn take_in(&mut self, slot: usize, has_ended: bool, now: Moment) {
        let Some(has_more) = self.connections.get(slot).map(|it| it.has_more) else { return };
        if self.intake.has_room() && !self.is_gateway_behind() {
            self.read(slot, usize::MAX, now);
        } else if has_more && !has_ended || self.read(slot, intake::SMALL_READ, now) {
            self.queue_for_intake(slot, now);
        }
    }

    fn queue_for_intake(&mut self, slot: usize, now: Moment) {
        let Some(connection) = self.connections.get_mut(slot).filter(|it| it.queued.is_none()) else {
            return;
        };
        connection.queued = Some(now);
        let purpose =
            if connection.protocol().is_discarding() { Purpose::DISCARDING } else { connection.purpose };
        self.intake.push(purpose, connection.protocol().since(), slot);
        self.step(slot, now, |connection, _, _| connection.pause_reading(true));
    }

    /// Reads from the connections that wait for that, as much as the turn allows.
    fn take_in_those_queued(&mut self, io: &dyn Io) {
        while !self.is_gateway_behind()
            && let Some(slot) = self.intake.pop()
        {
            // The slot may have changed hands.
            let Some(connection) = self.connections.get_mut(slot) else { continue };
            let (now, Some(queued)) = (io.now(), connection.queued.take()) else { continue };
            connection.pauses.note_wait(queued, now);
            let wants_to_read = connection.protocol().wants_to_read();
            if now.since(queued) > intake::MAX_WAIT {
                self.step(slot, now, |it, _, _| it.refuse_upload(&Reply::problem(&Problem::Busy), now));
            }
            if wants_to_read && self.read(slot, usize::MAX, now) {
                self.queue_for_intake(slot, now);
            } else {
                self.step(slot, now, |connection, _, _| connection.pause_reading(false));
            }
            self.limit_memory(now);
        }
    }

    /// Starts to fetch these connections. Each is used so seldom that it has gone cold.
    fn prefetch_connections(&self, slots: impl Iterator<Item = usize>) {
        slots.filter_map(|slot| self.connections.get(slot)).for_each(|it| prefetch(it.protocol()));
    }

    fn respond(&mut self, Answers { answers, load }: Answers, now: Moment) {
        self.prefetch_connections(answers.iter().map(|&(ticket, _)| slot_of(ticket)));
        for (ticket, answer) in answers {
            let slot = slot_of(ticket);
            self.places.release(ticket);
            let reply = match &answer {
                Answer::Call(response) => Reply::to_call(response, load).naming(ticket),
                Answer::Health(Ok(())) => Reply::healthy(),
                Answer::Health(Err(problem)) => Reply::problem(problem),
            };
            if reply.status == 503
                && self.inboxes[self.number].is_leaving()
                && let Some(connection) = self.connections.get_mut(slot)
            {
                connection.refused_bytes += REFUSAL_BYTES;
            }
            self.step(slot, now, |connection, _, _| connection.respond(ticket, &reply, now));
            self.limit_memory(now);
        }
    }

    /// Tells a gateway that is leaving whether it should wait for this worker's clients. Returns when to call again.
    fn report_sending(&mut self, now: Moment) -> Moment {
        let inbox = &self.inboxes[self.number];
        if !inbox.is_leaving() {
            return Moment::NEVER;
        }
        if now >= self.next_report {
            self.next_report = now + REPORT_SENDING_EVERY;
            inbox.is_sending.store(self.connections.iter().any(|(_, it)| it.is_sending()), Relaxed);
            // What is left after each report adds up to the refusals of 200 ms.
            self.connections.iter_mut().for_each(|(_, it)| it.refused_bytes = it.refused_bytes * 3 / 4);
        }
        self.next_report
    }

    fn resume_strangers(&mut self, io: &dyn Io) {
        let until = io.now() + STRANGERS_TIME;
        for _ in 0..self.resumable_strangers.len() {
            let now = io.now();
            let Some(slot) = self.resumable_strangers.pop_front() else { return };
            // The slot may have changed hands.
            if self.connections.get_mut(slot).is_some_and(|it| std::mem::take(&mut it.awaits_turn)) {
                self.step(slot, now, |connection, calls, _| connection.resume(calls));
                self.limit_memory(now);
            }
            if io.now() >= until {
                return;
            }
        }
    }

    /// A worker may hold what the others leave, and always its equal share. One that has more gives way in its next turn.
    fn limit_memory(&mut self, now: Moment) {
        let share = MAX_HELD_BYTES / self.inboxes.len();
        if self.held_bytes <= share {
            return;
        }
        let others = self.inboxes.iter().enumerate().filter(|&(number, _)| number != self.number);
        let taken = others.map(|(_, inbox)| inbox.held_bytes.load(Relaxed)).sum();
        let limit = share.max(MAX_HELD_BYTES.saturating_sub(taken));
        if self.held_bytes <= limit {
            return;
        }
        self.evict_strangers(limit, now);
        if self.held_bytes <= limit / 8 * 7 {
            return;
        }
        // At least one is above the mean, and an ordinary request is far below it.
        let large = self.held_bytes / self.connections.len() / 2;
        let is_large = move |connection: &Connection| connection.held_bytes() >= large;
        for slot in self.least_deserving(is_large) {
            while self.held_bytes > limit / 8 * 7 && self.connections.get(slot).is_some_and(is_large) {
                self.step(slot, now, |connection, _, _| connection.shed());
            }
        }
    }

    /// Closes the largest connections that have shown no key. It leaves them a little, since a user's begins as one.
    fn evict_strangers(&mut self, limit: usize, now: Moment) {
        let strangers = self.connections.iter().filter(|(_, connection)| !connection.is_proven);
        let mut strangers = Vec::from_iter(
            strangers.map(|(slot, it)| (Reverse(it.held_bytes()), it.protocol().since(), slot)),
        );
        strangers.sort_unstable();
        let mut theirs: usize = strangers.iter().map(|(Reverse(bytes), ..)| bytes).sum();
        for (Reverse(bytes), _, slot) in strangers {
            if self.held_bytes <= limit / 8 * 7 || theirs <= limit / 16 {
                break;
            }
            theirs -= bytes;
            self.step(slot, now, |_, _, _| Err(io::ErrorKind::OutOfMemory.into()));
        }
    }
}

impl Host for Worker {
    fn prefetch_sockets(&self, events: &[Event]) {
        let slots = events.iter().filter_map(|event| event.token.checked_sub(FIRST_HOST_TOKEN));
        self.prefetch_connections(slots.map(|slot| slot as usize));
    }

    fn ready(&mut self, event: Event, io: &mut dyn Io) -> usize {
        let (now, before) = (io.now(), self.outbox.len());
        if event.token == listeners::TOKEN {
            self.accept(now);
            return 0;
        }
        let slot = (event.token - FIRST_HOST_TOKEN) as usize;
        if event.is_last {
            self.step(slot, now, |connection, _, _| connection.expect_end());
        }
        if event.writable {
            self.step(slot, now, |connection, _, _| connection.write(now));
        }
        // If the slot has changed hands in this turn, this read merely finds nothing.
        if event.readable {
            self.take_in(slot, event.is_last, now);
        }
        self.limit_memory(now);
        self.outbox.len() - before
    }
}

/// A worker has no peers. It is a machine so that a driver gives it turns.
impl Machine for Worker {
    fn receive(&mut self, _: Peer, _: Message, _: &mut dyn Io) {}

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        // Executors can be at work while the responses are written.
        self.hand_over();
        // What is delivered meanwhile waits for the next turn, so that the sockets are read too.
        let deliveries = Vec::from_iter(self.deliveries.try_iter());
        self.inboxes[self.number].caught_up();
        for delivery in deliveries {
            if let Delivery::Socket(_, since) | Delivery::Http2(_, _, since) = delivery {
                self.pauses.note_wait(since, io.now());
            }
            match delivery {
                Delivery::Map => {
                    let keys = self.inboxes[self.number].keys();
                    self.listeners.iter_mut().for_each(|listeners| listeners.follow(&keys.sites));
                }
                Delivery::Answers(answers) => self.respond(answers, io.now()),
                Delivery::Socket(socket, _) => self.take(socket, io.now()),
                Delivery::Http2(stream, unread, _) => self.open_http2(stream, unread, io.now()),
            }
        }
        let now = io.now();
        self.pauses.run(now);
        for socket in self.handshakes.admit(now) {
            self.open(socket, now);
        }
        if now >= self.next_check {
            self.next_check = now + CHECK_EVERY;
            let transfer_limit = self.transfer_limit;
            for slot in self.connections.iter().map(|(slot, _)| slot).collect::<Vec<_>>() {
                self.step(slot, now, |connection, _, _| connection.expire(transfer_limit, now));
            }
        }
        let mut resumable = std::mem::take(&mut self.resumable);
        resumable.sort_unstable();
        resumable.dedup();
        for slot in resumable {
            self.step(slot, now, |connection, calls, _| connection.resume(calls));
        }
        self.resume_strangers(io);
        self.intake.end_turn();
        self.take_in_those_queued(io);
        self.limit_memory(now);
        self.inboxes[self.number].held_bytes.store(self.held_bytes, Relaxed);
        let next_check = self.next_check.min(self.report_sending(now));
        if self.outbox.len() > 0
            || !self.resumable.is_empty()
            || !self.resumable_strangers.is_empty()
            || !self.handshakes.is_empty()
        {
            return now;
        }
        if !self.intake.is_empty() {
            return if self.is_gateway_behind() { now + RECHECK_GATEWAY } else { now };
        }
        next_check.min(self.listeners.as_mut().map_or(Moment::NEVER, |listeners| listeners.poll(now)))
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods)]
mod tests {
    use std::cell::Cell;
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::super::queues::{Batch, Request};
    use super::*;

    /// A clock that moves on by a millisecond each time that it is read.
    #[derive(Default)]
    struct Slow(Cell<u64>);

    impl Io for Slow {
        fn now(&self) -> Moment {
            Moment(self.0.replace(self.0.get() + 1000))
        }
        fn wall(&self) -> hence_causal::Time {
            hence_causal::Time::ZERO
        }
        fn random(&mut self) -> u64 {
            0
        }
        fn send(&mut self, _: Peer, _: Message) {}
        fn flush(&mut self) {}
        fn backlog(&self, _: Peer) -> usize {
            0
        }
        fn close(&mut self, _: Peer) {}
        fn halt(&mut self, _: String) {}
    }

    /// A worker, and what it gives the gateway.
    fn new_worker() -> (Worker, Receiver<Batch>) {
        let driver = hence_net::Driver::new(None, None).unwrap();
        let ((inbox, deliveries), (outbox, batches)) = (Inbox::new(driver.waker()), Outbox::new(0, None));
        (Worker::new([inbox].into(), deliveries, outbox, None, None, driver.poller()).unwrap(), batches)
    }

    /// A worker with so many new HTTP/2 connections, and their clients' ends.
    fn with_connections(count: usize) -> (Worker, Vec<UnixStream>) {
        let (mut worker, _) = new_worker();
        let clients = connect(&mut worker, count);
        (worker, clients)
    }

    fn connect(worker: &mut Worker, count: usize) -> Vec<UnixStream> {
        let connect = |_| {
            let (ours, theirs) = UnixStream::pair().unwrap();
            let mut stream = Stream::new(ours.into(), None, &worker.poller, 0).unwrap();
            stream.unwatch().unwrap();
            worker.open_http2(stream, Vec::new(), Moment(0));
            theirs
        };
        Vec::from_iter((0..count).map(connect))
    }

    #[test]
    fn a_turn_takes_in_few_uploads_and_those_of_one_function_wait_behind_each_other() {
        let ((mut worker, batches), io) = (new_worker(), &mut Slow::default());
        worker.inboxes[0].set_keys(crate::credentials::Keys::of_one_app("app").into());
        let mut upload = |function: &str| {
            let (ours, mut theirs) = UnixStream::pair().unwrap();
            ours.set_nonblocking(true).unwrap();
            let head = format!(
                "POST /v1/apps/app/call/{function} HTTP/1.1\r\nAuthorization: Bearer app\r\nContent-Length: 100000\r\n\r\n"
            );
            theirs.write_all((head + &" ".repeat(100_000)).as_bytes()).unwrap();
            worker.open(ours.into(), Moment(0));
            theirs
        };
        let clients = Vec::from_iter((0..200).map(|at| upload(if at < 199 { "flood" } else { "other" })));
        for slot in 0..clients.len() {
            let token = FIRST_HOST_TOKEN + slot as u64;
            worker.ready(Event { token, readable: true, writable: false, is_last: false }, io);
        }
        let mut turns = Vec::new();
        while worker.outbox.len() > 0 || !worker.intake.is_empty() {
            worker.poll(io);
            let Ok(batch) = batches.try_recv() else { continue };
            turns.push(Vec::from_iter(batch.requests().filter_map(|(_, request)| match request {
                Request::Call(call) => Some(call.function.to_owned()),
                _ => None,
            })));
        }
        assert_eq!(turns.concat().len(), 200);
        assert!(turns.iter().all(|calls| calls.len() <= 11), "{turns:?}");
        assert!(turns[..2].concat().contains(&"other".into()), "{turns:?}");
    }

    /// The client has yet to take any of them, as if it were far away.
    #[test]
    fn a_gateway_that_is_leaving_waits_for_answers_but_not_for_its_refusals_of_new_calls() {
        let served = crate::Served::empty("token".repeat(50));
        for (response, is_awaited) in [(Ok(served), true), (Err(Problem::NoLease), false)] {
            let ((mut worker, batches), io) = (new_worker(), &mut Slow::default());
            let mut client = connect(&mut worker, 1).remove(0);
            client.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").unwrap();
            for stream in (1..200).step_by(2) {
                client
                    .write_all(
                        &[b"\0\0\x0b\x01\x05\0\0\0", &[stream][..], b"\x82\x86\x04\x07/health"].concat(),
                    )
                    .unwrap();
            }
            worker.ready(
                Event { token: FIRST_HOST_TOKEN, readable: true, writable: false, is_last: false },
                io,
            );
            let mut answers = Vec::new();
            while answers.len() < 100 {
                worker.poll(io);
                for batch in batches.try_iter() {
                    answers
                        .extend(batch.requests().map(|(ticket, _)| (ticket, Answer::Call(response.clone()))));
                }
            }
            worker.inboxes[0].announce_departure();
            worker.inboxes[0].leave(Delivery::Answers(Answers { answers, load: None }));
            worker.poll(io);
            assert_eq!(worker.inboxes[0].is_sending.load(Relaxed), is_awaited);
        }
    }

    #[test]
    fn many_strangers_floods_share_a_small_part_of_each_turn() {
        let (mut worker, _clients) = with_connections(10);
        for waiting in (0..10).rev() {
            worker.poll(&mut Slow::default());
            assert_eq!(worker.resumable_strangers.len(), waiting);
        }
    }

    /// Any of them may be a user's, whose key has yet to be seen.
    #[test]
    fn connections_are_not_closed_for_what_has_yet_to_be_decoded() {
        let (mut worker, mut clients) = with_connections(100);
        for (slot, client) in clients.iter_mut().enumerate() {
            client.write_all(&[0; 60_000]).unwrap();
            worker.step(slot, Moment(0), |connection, calls, scratch| connection.read(scratch, calls));
            worker.limit_memory(Moment(0));
        }
        assert_eq!(worker.connections.len(), 100);
        assert!(worker.held_bytes > 100 * 60_000);
    }
}
