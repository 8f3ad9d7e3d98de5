//! What the gateway and its HTTP workers hand each other. Each hands over a whole turn's work at once, so
//! the batch that a worker has gathered stays together on its way to the executors.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hence_net::{Socket, Stream, Waker};
use hence_wire::Moment;

use super::calls::new_ticket;
use crate::credentials::{Hasher, Keys, is_jwt};
use crate::{Call, Problem, Response, Ticket};

/// A worker that is this many turns ahead of the gateway waits for it, and leaves requests in their sockets.
const MAX_BATCHES: usize = 16;

/// How much room to make for a turn's items, when the last turn had so many. The sizes are few, so that the allocator mostly gives
/// the same block again.
pub fn room_after(last: usize, usual: usize) -> usize {
    last.next_power_of_two().clamp(usual, 4 * usual)
}

/// The requests that a worker has read in one turn.
#[derive(Default)]
pub struct Batch {
    requests: Vec<(Ticket, Request<Range<usize>>)>,
    /// All their text, which the ranges are in.
    text: String,
    /// Once it has been sent, its text counts in this until it is dropped.
    outstanding: Option<Arc<AtomicUsize>>,
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.outstanding.iter().for_each(|bytes| _ = bytes.fetch_sub(self.text.len(), Relaxed));
    }
}

pub enum Request<Text> {
    Call(Call<Text>),
    /// A call whose arguments are on their way, and will have about so many bytes.
    Announce(Call<Text>, usize),
    JoinTokens(Call<Text>),
    Stranger(Stranger),
    Health,
    /// The client of the call that has this ticket has given up.
    Abandon,
}

/// A request whose credential or path is no good by this version of the map. Nothing more of it is kept.
#[derive(Clone)]
pub struct Stranger {
    pub map_version: u64,
    pub problem: Problem,
}

impl Batch {
    fn write(&mut self, call: Call<&str>) -> Call<Range<usize>> {
        call.map(|part| {
            self.text.push_str(part);
            self.text.len() - part.len()..self.text.len()
        })
    }

    pub fn requests(&self) -> impl Iterator<Item = (Ticket, Request<&str>)> {
        let read = |call: &Call<Range<usize>>| call.map(|range| &self.text[range.clone()]);
        self.requests.iter().map(move |(ticket, request)| match request {
            Request::Call(call) => (*ticket, Request::Call(read(call))),
            Request::Announce(call, bytes) => (*ticket, Request::Announce(read(call), *bytes)),
            Request::JoinTokens(call) => (*ticket, Request::JoinTokens(read(call))),
            Request::Stranger(stranger) => (*ticket, Request::Stranger(stranger.clone())),
            Request::Health => (*ticket, Request::Health),
            Request::Abandon => (*ticket, Request::Abandon),
        })
    }
}

/// A worker's way to the gateway.
pub struct Outbox {
    worker: usize,
    serial: u64,
    hasher: Hasher,
    batch: Batch,
    batches: SyncSender<Batch>,
    /// The text of the batches that the gateway has yet to deal with.
    outstanding: Arc<AtomicUsize>,
    /// `None` if the worker runs within the gateway's turns.
    gateway: Option<Waker>,
}

impl Outbox {
    pub fn new(worker: usize, gateway: Option<Waker>) -> (Outbox, Receiver<Batch>) {
        let (batches, receiver) = mpsc::sync_channel(MAX_BATCHES);
        // A ticket is also its request's id in the logs, so each process begins elsewhere.
        let serial = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ()) >> 31;
        let (hasher, batch, outstanding) = Default::default();
        (Outbox { worker, serial, hasher, batch, batches, outstanding, gateway }, receiver)
    }

    pub fn worker(&self) -> usize {
        self.worker
    }

    /// Returns how many requests wait for the next flush.
    pub fn len(&self) -> usize {
        self.batch.requests.len()
    }

    /// Returns the size of their text.
    pub fn bytes(&self) -> usize {
        self.batch.text.len()
    }

    /// The same of those that have been flushed, and that the gateway has yet to deal with.
    pub fn outstanding_bytes(&self) -> usize {
        self.outstanding.load(Relaxed)
    }

    /// Adds a call from the connection in `slot`, and returns the ticket that its answer will have.
    pub fn call(&mut self, slot: usize, mut call: Call<&str>) -> Ticket {
        call.bearer_hash = Some(self.hasher.hash(call.bearer));
        let call = self.batch.write(call);
        self.ask(slot, Request::Call(call))
    }

    /// Does the same for [word of a large call](crate::Gateway::announce), which is answered only if it is refused.
    pub fn announce(&mut self, slot: usize, call: Call<&str>, bytes: usize) -> Ticket {
        let call = self.batch.write(call);
        self.ask(slot, Request::Announce(call, bytes))
    }

    /// Does the same for a request to join tokens.
    pub fn join_tokens(&mut self, slot: usize, call: Call<&str>) -> Ticket {
        let call = self.batch.write(call);
        self.ask(slot, Request::JoinTokens(call))
    }

    /// Does the same for a call that is to be refused for its key.
    pub fn refuse_stranger(&mut self, slot: usize, stranger: Stranger) -> Ticket {
        self.ask(slot, Request::Stranger(stranger))
    }

    /// Does the same for a health check.
    pub fn check_health(&mut self, slot: usize) -> Ticket {
        self.ask(slot, Request::Health)
    }

    fn ask(&mut self, slot: usize, request: Request<Range<usize>>) -> Ticket {
        self.serial += 1;
        let ticket = new_ticket(self.serial, self.worker, slot);
        self.batch.requests.push((ticket, request));
        ticket
    }

    pub fn abandon(&mut self, ticket: Ticket) {
        self.batch.requests.push((ticket, Request::Abandon));
    }

    /// Verifies the new JWTs among the calls that wait, so that this is done on as many threads as there are workers.
    pub fn prepare_jwts(&self, inbox: &Inbox) {
        let text = |range: &Range<usize>| &self.batch.text[range.clone()];
        let jwts = Vec::from_iter(self.batch.requests.iter().filter_map(|(_, request)| match request {
            Request::Call(call) if is_jwt(text(&call.bearer)) => {
                Some((call.bearer_hash?, (text(&call.app), text(&call.bearer))))
            }
            _ => None,
        }));
        if !jwts.is_empty() {
            inbox.keys().prepare(jwts);
        }
    }

    pub fn flush(&mut self) {
        if self.len() > 0 {
            let next = Batch {
                requests: Vec::with_capacity(room_after(self.len(), 64)),
                text: String::with_capacity(room_after(self.batch.text.len(), 16 << 10)),
                outstanding: None,
            };
            self.outstanding.fetch_add(self.bytes(), Relaxed);
            self.batch.outstanding = Some(self.outstanding.clone());
            // If the gateway has stopped, the process is about to end.
            let _ = self.batches.send(std::mem::replace(&mut self.batch, next));
            self.gateway.iter().for_each(Waker::wake);
        }
    }
}

pub enum Answer {
    Call(Response),
    Health(Result<(), Problem>),
}

/// What the gateway has answered in one turn, of one worker's requests.
pub struct Answers {
    pub answers: Vec<(Ticket, Answer)>,
    /// How busy this machine is, in percent, if clients are to be told.
    pub load: Option<u8>,
}

pub enum Delivery {
    /// There is a new map, so the first worker may have other addresses to listen at.
    Map,
    Answers(Answers),
    /// A connection that has just been accepted, and since when it may have been waiting.
    Socket(Socket, Moment),
    /// A connection that has begun to speak HTTP/2, what has been read from it, and the same.
    Http2(Stream, Vec<u8>, Moment),
}

/// The way to a worker. What waits in it is bounded by the worker's calls, and by the process's open files.
pub struct Inbox {
    deliveries: Sender<Delivery>,
    waker: Waker,
    /// Those on their way to it are counted too.
    pub http2_connections: AtomicUsize,
    /// What its connections held in buffers, as of its last turn.
    pub held_bytes: AtomicUsize,
    is_leaving: AtomicBool,
    /// Whether any answer has yet to reach its client. The worker says so only once the gateway is leaving.
    pub is_sending: AtomicBool,
    /// By these it tells strangers from users.
    keys: Mutex<Arc<Keys>>,
    /// When it was first given answers that it has not taken, or [`Moment::NEVER`].
    behind_since: AtomicU64,
}

impl Inbox {
    pub fn new(waker: Waker) -> (Inbox, Receiver<Delivery>) {
        let (deliveries, receiver) = mpsc::channel();
        let behind_since = Moment::NEVER.0.into();
        (
            Inbox {
                deliveries,
                waker,
                http2_connections: 0.into(),
                held_bytes: 0.into(),
                is_leaving: false.into(),
                is_sending: true.into(),
                keys: Mutex::default(),
                behind_since,
            },
            receiver,
        )
    }

    pub fn announce_departure(&self) {
        if !self.is_leaving.swap(true, Relaxed) {
            self.waker.wake();
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Relaxed)
    }

    pub fn keys(&self) -> Arc<Keys> {
        self.keys.lock().expect("a panic ends the process").clone()
    }

    pub fn set_keys(&self, keys: Arc<Keys>) {
        *self.keys.lock().expect("a panic ends the process") = keys;
    }

    pub fn send(&self, delivery: Delivery) {
        self.leave(delivery);
        self.waker.wake();
    }

    /// Sends answers, whose wait counts as the worker's [lag](Inbox::lag).
    pub fn send_answers(&self, answers: Answers, now: Moment) {
        self.behind_since.fetch_min(now.0, Relaxed);
        self.send(Delivery::Answers(answers));
    }

    /// Sends to a worker that is about to have a turn anyway.
    pub fn leave(&self, delivery: Delivery) {
        // If the worker has stopped, the process is about to end.
        let _ = self.deliveries.send(delivery);
    }

    /// Notes that the worker has taken all its deliveries.
    pub fn caught_up(&self) {
        self.behind_since.store(Moment::NEVER.0, Relaxed);
    }

    /// Returns how long the oldest answers that the worker has not taken have waited.
    pub fn lag(&self, now: Moment) -> Duration {
        now.since(Moment(self.behind_since.load(Relaxed)))
    }
}
