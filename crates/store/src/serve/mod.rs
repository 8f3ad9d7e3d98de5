//! Answering `Read::Get`.
//!
//! The serving thread answers what it can from memory, and notes what the rest needs of the disk. A
//! worker then has all of that read at once, and finishes the message. Reads wait for the thread, and
//! then for the workers, in fair queues that are bounded in bytes. A long read gives up the thread after each time slice, and a
//! worker after each [`Effort`].
//! A read that is cancelled or past its deadline is dropped, or a queue of reads that nobody wants could make all new ones late.

mod batches;
mod rest;
mod waiting;

use std::collections::VecDeque;
use std::time::Duration;

use hence_causal::Reached;
use hence_follow::Uplink;
use hence_lattice::{Place, Span};
use hence_wire::flow::{Flow, Resource, Timing, Wait};
use hence_wire::message::read::{Fill, Query, Read, Unable, Want};
use hence_wire::{Address, Io, Moment, Peer};

pub use batches::{Batches, FLOOD_KEYS};
pub use rest::{Finished, Rest};
use waiting::Waiting;

use crate::effort::Effort;
use crate::engine::{Engine, FETCH_ROUNDS, Fault, Mode, Reader, Result};
use crate::history::{Excerpt, History, Question, Unread};
use crate::ration::Ration;
use crate::replica::Replica;
use crate::workers::{LARGE_THREADS, READ_THREADS, Workers};

/// How long a read waits for the frontier.
const HOLD: Duration = Duration::from_millis(150);
/// A store that is this far behind is catching up, and another replica will be quicker.
const HOPELESS: Duration = Duration::from_secs(2);
/// The most reads that wait in each of its queues.
const MAX_WAITING: usize = 4096;
/// The most large reads that wait for their workers.
const MAX_LARGE: usize = 512;
/// Each queue may take this part of the store's memory, or else this many bytes.
const QUEUE_SHARE: usize = 16;
const MIN_QUEUE_BYTES: usize = 8 << 20;
/// How long reads and the ledgers' records keep the thread from each other, and one read from the others.
pub const TIME_SLICE: Duration = Duration::from_millis(1);
/// What a flow is charged for a key that is read in a batch.
const MICROS_A_KEY: u64 = 2;
/// The workers have a second read each to go on to, and the rest wait where the order is fair.
const MAX_WITH_WORKERS: usize = 2 * READ_THREADS;
const MAX_WITH_LARGE_WORKERS: usize = LARGE_THREADS + 1;
/// What the serving thread reads for one message. A worker reads the rest.
const INLINE_BYTES: usize = 256 << 10;
/// So many wants begin their trips to memory together.
const WANTS_AHEAD: usize = 16;
/// A peer that has this much to take is not given more.
const MAX_BACKLOG: usize = 16 << 20;

/// A read, and as much of its answer as is known.
pub struct Get {
    from: Peer,
    id: u64,
    query: Query,
    arrived: Moment,
    /// When its sender stops waiting for it.
    deadline: Moment,
    /// When it began to wait in its present queue, and how long it has waited in all before that.
    enqueued: Moment,
    queued: Duration,
    /// One for each want that the serving thread has looked at.
    results: Vec<Result<Fill, Unable>>,
    /// The places of those that are left to a worker.
    slow: Vec<usize>,
    /// The changes of the first of those.
    excerpt: Option<Box<Excerpt>>,
    /// The memory that its wants and their results take, apart from values.
    wants_weight: usize,
    /// How many more bytes the serving thread may read for it, and whether a value has been over that.
    allowance: usize,
    has_overflowed: bool,
    /// Whether a batch has given it back.
    is_read_alone: bool,
    /// How far the ledgers had come when it was last taken up.
    reached: Reached,
}

impl Get {
    pub fn new(from: Peer, id: u64, query: Query, time_left: Duration, now: Moment) -> Get {
        let weigh = |want: &Want| {
            let names = want.key.id.len() + want.selector.name().map_or(0, |name| name.len());
            size_of::<(Want, Result<Fill, Unable>)>() + names
        };
        Get {
            wants_weight: query.wants.iter().map(weigh).sum(),
            excerpt: None,
            from,
            id,
            results: Vec::with_capacity(query.wants.len()),
            query,
            arrived: now,
            deadline: now + time_left,
            enqueued: now,
            queued: Duration::ZERO,
            slow: Vec::new(),
            allowance: INLINE_BYTES,
            has_overflowed: false,
            is_read_alone: false,
            reached: Reached::default(),
        }
    }

    /// Roughly the memory that it takes.
    fn weight(&self) -> usize {
        let values = INLINE_BYTES - self.allowance;
        size_of::<Get>() + self.wants_weight + values + self.excerpt.as_ref().map_or(0, |it| it.weight())
    }

    /// Answers what it has no result for with the reason.
    pub fn refuse(mut self, why: Unable, workers: &mut Workers, io: &mut dyn Io) {
        self.drop_excerpt(workers);
        self.results.resize(self.query.wants.len(), Err(why));
        self.results.iter_mut().filter(|result| is_unread(result)).for_each(|result| *result = Err(why));
        self.answer(None, io);
    }

    fn drop_excerpt(&mut self, workers: &mut Workers) {
        if let Some(excerpt) = self.excerpt.take().filter(|excerpt| excerpt.shares_records()) {
            workers.discard(excerpt);
        }
    }

    /// Adds its slow wants to its excerpt until the time slice ends. Returns whether that has them all.
    fn take_excerpt(&mut self, history: &mut History, slice_ends: Moment, io: &dyn Io) -> bool {
        let Query { snapshot, ref wants, .. } = self.query;
        let excerpt = self.excerpt.get_or_insert_with(|| history.excerpt(snapshot).into());
        for (at, some) in self.slow[excerpt.len()..].chunks(WANTS_AHEAD).enumerate() {
            if at > 0 && io.now() >= slice_ends {
                return false;
            }
            some.iter().for_each(|&index| excerpt.add(history, &wants[index], snapshot));
        }
        true
    }

    fn answer(self, store: Option<Address>, io: &mut dyn Io) {
        let wait = store.map(|node| Wait { node, resource: Resource::Reads, time: self.queued });
        let timing = Timing { held: io.now().since(self.arrived), wait };
        io.send(
            self.from,
            Read::Got { id: self.id, results: self.results, timing, reached: self.reached }.into(),
        );
    }

    /// Notes the end of a wait. Returns why it is no longer worth reading, if it is not.
    fn dequeue(&mut self, now: Moment, uplink: &Uplink, io: &dyn Io) -> Option<Unable> {
        self.queued += now.since(std::mem::replace(&mut self.enqueued, now));
        let is_backed_up = || (io.backlog(self.from) >= MAX_BACKLOG).then(|| overloaded(uplink));
        (now > self.deadline).then_some(Unable::Behind).or_else(is_backed_up)
    }
}

fn is_unread<T>(result: &Result<T, Unable>) -> bool {
    matches!(result, Err(Unable::Deferred))
}

/// The reads of one lane of workers.
#[derive(Default)]
struct Line {
    waiting: Waiting<Box<Rest>>,
    with_workers: usize,
}

#[derive(Default)]
pub struct Server {
    /// The reads that may be ahead of the frontier, in order of arrival, and what they weigh.
    held: VecDeque<Get>,
    held_bytes: usize,
    for_thread: Waiting<Get>,
    small: Line,
    large: Line,
    /// What each of those four queues may hold.
    max_queue_bytes: usize,
    ration: Ration,
    pub batches: Batches,
    /// Called for each key that is read, so that a simulation can charge for it.
    pub on_key: Option<Box<dyn Fn(Flow)>>,
    pub keys_read: u64,
    pub keys_handed_off: u64,
}

impl Server {
    pub fn receive(&mut self, get: Get, workers: &mut Workers, uplink: &Uplink, io: &mut dyn Io) {
        if self.held.len() < MAX_WAITING && self.held_bytes <= self.max_queue_bytes.max(MIN_QUEUE_BYTES) {
            self.held_bytes += get.weight();
            self.held.push_back(get);
        } else {
            get.refuse(overloaded(uplink), workers, io);
        }
    }

    /// The memory of the reads that wait.
    pub fn waiting_bytes(&self) -> usize {
        self.held_bytes + self.for_thread.bytes() + self.small.waiting.bytes() + self.large.waiting.bytes()
    }

    /// Drops a read, unless a worker has it.
    pub fn cancel(&mut self, from: Peer, id: u64, workers: &mut Workers) {
        let is_it = |get: &Get| (get.from, get.id) == (from, id);
        if let Some(get) = self.held.iter().position(is_it).and_then(|at| self.held.remove(at)) {
            self.held_bytes -= get.weight();
        }
        let rests = [&mut self.small, &mut self.large].map(|line| line.waiting.remove(|it| is_it(&it.get)));
        let gets = rests.into_iter().flatten().map(|rest| rest.get).chain(self.for_thread.remove(is_it));
        gets.for_each(|mut get| get.drop_excerpt(workers));
    }

    /// Answers a read that a worker has finished.
    pub fn finished(&mut self, finished: Finished, uplink: &Uplink, io: &mut dyn Io) {
        let Finished { get, is_large, rationed_bytes } = finished;
        self.take_back(&get, is_large, io.now());
        if rationed_bytes > 0 {
            self.ration.spend(get.query.flow, rationed_bytes, io.now());
        }
        get.answer(uplink.address(), io);
    }

    /// Takes back a read that has more to do than a worker gives it at once. It goes on as a large one.
    pub fn unfinished(
        &mut self,
        mut rest: Box<Rest>,
        workers: &mut Workers,
        uplink: &Uplink,
        io: &mut dyn Io,
    ) {
        self.take_back(&rest.get, rest.is_large, io.now());
        rest.get.enqueued = io.now();
        if std::mem::replace(&mut rest.is_large, true) {
            self.large.waiting.push_front(rest.get.query.flow, rest.weight(), rest);
        } else {
            self.leave_to_workers(rest, workers, uplink, io);
        }
    }

    /// What a large read takes is known only afterwards, so its flow pays then.
    fn take_back(&mut self, get: &Get, is_large: bool, now: Moment) {
        if is_large {
            self.large.with_workers -= 1;
            self.large.waiting.charge(get.query.flow, now.since(get.enqueued).as_micros() as u64);
        } else {
            self.small.with_workers -= 1;
        }
    }

    /// Answers the reads of a batch, or queues them again.
    pub fn batch_finished(&mut self, mut gets: Vec<Get>, uplink: &Uplink, io: &mut dyn Io) {
        let address = uplink.address();
        self.batches.finished(&mut gets);
        for get in gets {
            match get.is_read_alone {
                false => get.answer(address, io),
                true => self.put_back(get, io.now()),
            }
        }
    }

    /// Has the serving thread go on with a read in its flow's next turn.
    fn put_back(&mut self, get: Get, now: Moment) {
        self.for_thread.push_front(get.query.flow, get.weight(), Get { enqueued: now, ..get });
    }

    /// Reads for one time slice. Returns when it next has something to do.
    pub fn poll(
        &mut self,
        replica: &mut Replica,
        workers: &mut Workers,
        uplink: &Uplink,
        io: &mut dyn Io,
    ) -> Result<Moment> {
        let slice_ends = io.now() + TIME_SLICE;
        self.max_queue_bytes = MIN_QUEUE_BYTES.max(replica.memory() / QUEUE_SHARE);
        let next = self.release_held(replica, workers, uplink, io);
        let outcome = self.read_until(slice_ends, replica, workers, uplink, io);
        self.batches.flush(workers);
        outcome?;
        for (line, most) in [(&mut self.small, MAX_WITH_WORKERS), (&mut self.large, MAX_WITH_LARGE_WORKERS)] {
            while line.with_workers < most
                && let Some(mut rest) = line.waiting.pop()
            {
                let (flow, now) = (rest.get.query.flow, io.now());
                if let Some(why) = rest.get.dequeue(now, uplink, io) {
                    rest.get.refuse(why, workers, io);
                    continue;
                }
                rest.is_rationed |= rest.is_large && self.ration.allows(flow, now);
                line.waiting.charge(flow, rest.get.slow.len() as u64);
                line.with_workers += 1;
                rest.hand_to(workers);
            }
        }
        Ok(if self.for_thread.is_empty() { next } else { io.now() })
    }

    /// Takes reads from the thread's queue, until it is empty or the time slice ends.
    fn read_until(
        &mut self,
        slice_ends: Moment,
        replica: &mut Replica,
        workers: &mut Workers,
        uplink: &Uplink,
        io: &mut dyn Io,
    ) -> Result<()> {
        let is_flooded = self.batches.is_flood(self.for_thread.iter());
        let mut began = io.now();
        while began < slice_ends
            && let Some(mut get) = self.for_thread.pop()
        {
            let (flow, keys) = (get.query.flow, get.query.wants.len() as u64);
            get.reached = replica.reached;
            if let Some(why) = get.dequeue(began, uplink, io) {
                get.refuse(why, workers, io);
                continue;
            }
            match if is_flooded { self.batches.offer(get, replica, workers) } else { Some(get) } {
                Some(get) => self.read(get, slice_ends, replica, workers, uplink, io)?,
                None => self.for_thread.charge(flow, keys * MICROS_A_KEY),
            }
            let ended = io.now();
            self.for_thread.charge(flow, 1 + ended.since(began).as_micros() as u64);
            began = ended;
        }
        Ok(())
    }

    /// Queues the reads that the frontier has reached, and those that have waited long enough for it.
    fn release_held(
        &mut self,
        replica: &Replica,
        workers: &mut Workers,
        uplink: &Uplink,
        io: &mut dyn Io,
    ) -> Moment {
        let (now, mut next) = (io.now(), Moment::NEVER);
        for _ in 0..self.held.len() {
            let Some(mut get) = self.held.pop_front() else { break };
            let Query { flow, snapshot, ref wants, .. } = get.query;
            let coming = replica.latest().is_some_and(|history| {
                let frontier = history.frontier();
                let here = |want: &Want| history.newest.whole.contains(Place::of(&want.key.id));
                frontier < snapshot && snapshot < frontier + HOPELESS && wants.iter().any(here)
            });
            let held_until = get.deadline.min(get.arrived + HOLD);
            if hence_causal::rules::holds(10) && coming && now < held_until {
                next = next.min(held_until);
                self.held.push_back(get);
                continue;
            }
            get.enqueued = now;
            self.held_bytes -= get.weight();
            self.for_thread.push_back(flow, get.weight(), get);
            while let Some(get) = self.for_thread.evict(MAX_WAITING, self.max_queue_bytes) {
                get.refuse(overloaded(uplink), workers, io);
            }
        }
        next
    }

    /// Goes on with a read until it is answered, needs a worker, or the time slice ends.
    fn read(
        &mut self,
        mut get: Get,
        slice_ends: Moment,
        replica: &mut Replica,
        workers: &mut Workers,
        uplink: &Uplink,
        io: &mut dyn Io,
    ) -> Result<()> {
        let engine = replica.engine().clone();
        let Some((history, load)) = replica.serving(get.query.snapshot) else {
            get.refuse(Unable::NotHere, workers, io);
            return Ok(());
        };
        let (Query { flow, snapshot, wants, .. }, first) = (get.query.clone(), get.results.len());
        let rows = history.covering(snapshot).map(|generation| generation.rows.clone());
        let reader = Reader::new(rows.unwrap_or_default(), Mode::Cached);
        for (index, want) in wants.iter().enumerate().skip(first) {
            if index > first && io.now() >= slice_ends {
                self.put_back(get, io.now());
                return Ok(());
            }
            if (index - first).is_multiple_of(WANTS_AHEAD) {
                let ahead = &wants[index..wants.len().min(index + WANTS_AHEAD)];
                reader.prefetch_filters(
                    ahead.chunk_by(|a, b| a.key.id == b.key.id).map(|it| span_of(&it[0]).first),
                );
                history.prefetch(ahead.iter().map(|want| &want.key));
            }
            self.keys_read += 1;
            self.on_key.iter().for_each(|charge| charge(flow));
            load.count(Place::of(&want.key.id));
            let outcome = match history.at(snapshot, span_of(want)) {
                // Finding that a value is too large costs as much as reading it.
                Ok(_) if get.has_overflowed => Attempt::TooLarge,
                Ok(_) => {
                    let question = Question { reader: &reader, want, snapshot, effort: &Effort::serving() };
                    attempt(&engine, &mut get.allowance, |left| history.read(question, left))?
                }
                Err(unable) => Attempt::Done(Err(unable)),
            };
            get.has_overflowed |= matches!(outcome, Attempt::TooLarge);
            get.results.push(if let Attempt::Done(result) = outcome {
                result
            } else {
                get.slow.push(index);
                Err(Unable::Deferred)
            });
        }
        let generation = history.covering(snapshot);
        if get.excerpt.as_ref().is_some_and(|excerpt| !generation.is_some_and(|it| excerpt.is_of(it))) {
            get.drop_excerpt(workers);
        }
        if !get.slow.is_empty() && generation.is_some() && !get.take_excerpt(history, slice_ends, io) {
            self.put_back(get, io.now());
            return Ok(());
        }
        // What was left in an earlier time slice may have been given up since.
        let cold = Vec::from_iter((0..get.slow.len()).filter(|&at| {
            let index = get.slow[at];
            history.at(snapshot, span_of(&wants[index])).map_err(|why| get.results[index] = Err(why)).is_ok()
        }));
        if cold.is_empty() {
            get.drop_excerpt(workers);
            get.answer(uplink.address(), io);
            return Ok(());
        }
        self.keys_handed_off += cold.len() as u64;
        get.enqueued = io.now();
        // This reader does not know what earlier time slices found to be cold.
        let rounds = FETCH_ROUNDS + usize::from(first > 0);
        self.leave_to_workers(Rest::new(get, engine, reader, rounds, cold), workers, uplink, io);
        Ok(())
    }

    fn leave_to_workers(&mut self, rest: Box<Rest>, workers: &mut Workers, uplink: &Uplink, io: &mut dyn Io) {
        let (line, most) =
            if rest.is_large { (&mut self.large, MAX_LARGE) } else { (&mut self.small, MAX_WAITING) };
        line.waiting.push_back(rest.get.query.flow, rest.weight(), rest);
        while let Some(rest) = line.waiting.evict(most, self.max_queue_bytes) {
            rest.get.refuse(overloaded(uplink), workers, io);
        }
    }
}

fn span_of(want: &Want) -> Span {
    let place = Place::of(&want.key.id);
    Span { first: place, last: place }
}

fn overloaded(uplink: &Uplink) -> Unable {
    uplink.overloaded(Resource::Reads).map_or(Unable::Behind, Unable::Overloaded)
}

enum Attempt {
    Done(Result<Fill, Unable>),
    /// The reader must fetch something first.
    Cold,
    /// The answer is over the allowance.
    TooLarge,
    /// It takes more effort than was given.
    Unfinished,
}

/// Reads one want. Only an answer reduces `allowance`.
fn attempt(
    engine: &Engine,
    allowance: &mut usize,
    read: impl FnOnce(&mut usize) -> Result<Fill, Unread>,
) -> Result<Attempt> {
    let mut left = *allowance;
    match read(&mut left) {
        Ok(fill) => {
            *allowance = left;
            Ok(Attempt::Done(Ok(fill)))
        }
        Err(Unread::TooLarge) => Ok(Attempt::TooLarge),
        Err(Unread::Unfinished) => Ok(Attempt::Unfinished),
        Err(Unread::Fault(Fault::Cold)) => Ok(Attempt::Cold),
        // Another replica has it.
        Err(Unread::Fault(fault)) => {
            engine.unless_damaged::<()>(Err(fault)).map(|_| Attempt::Done(Err(Unable::NotHere)))
        }
    }
}
