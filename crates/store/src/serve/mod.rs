//! Answering `Read::Get`.
//!
//! The serving thread answers what it can from memory, and notes what the rest needs of the disk. A
//! worker then has all of that read at once, and finishes the message. Reads wait for the thread, and
//! then for the workers, in a [`FairQueue`] each. A long read gives up the thread after each time slice.
//! A read that is cancelled or past its deadline is dropped, or a queue of reads that nobody wants could make all new ones late.

mod batches;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Reached, Time};
use hence_follow::Uplink;
use hence_lattice::{Place, Span};
use hence_wire::flow::{FairQueue, Flow, Resource, Timing, Wait};
use hence_wire::message::read::{Fill, Query, Read, Unable, Want};
use hence_wire::{Address, Io, Moment, Peer};

pub use batches::{Batches, FLOOD_KEYS};

use crate::engine::{Engine, FETCH_ROUNDS, Fault, Mode, Reader, Result};
use crate::history::{History, Unread};
use crate::ration::{LARGE_BYTES, Ration, SMALL_BYTES, Spent};
use crate::replica::Replica;
use crate::workers::{Done, Lane, READ_THREADS, Workers};

/// How long a read waits for the frontier.
const HOLD: Duration = Duration::from_millis(150);
/// A store that is this far behind is catching up, and another replica will be quicker.
const HOPELESS: Duration = Duration::from_secs(2);
/// The most reads that wait in each of its queues.
const MAX_WAITING: usize = 4096;
/// The most large reads that wait for their workers.
const MAX_LARGE: usize = 512;
/// How long reads and the ledgers' records keep the thread from each other, and one read from the others.
pub const TIME_SLICE: Duration = Duration::from_millis(1);
/// What a flow is charged for a key that is read in a batch.
const MICROS_A_KEY: u64 = 2;
/// The workers have a second read each to go on to, and the rest wait where the order is fair.
const MAX_WITH_WORKERS: usize = 2 * READ_THREADS;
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
        Get {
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

    /// Answers what it has no result for with the reason.
    pub fn refuse(mut self, why: Unable, io: &mut dyn Io) {
        self.results.resize(self.query.wants.len(), Err(why));
        self.slow.iter().for_each(|&place| self.results[place] = Err(why));
        self.answer(None, io);
    }

    fn answer(self, store: Option<Address>, io: &mut dyn Io) {
        let wait = store.map(|node| Wait { node, resource: Resource::Reads, time: self.queued });
        let timing = Timing { held: io.now().since(self.arrived), wait };
        io.send(
            self.from,
            Read::Got { id: self.id, results: self.results, timing, reached: self.reached }.into(),
        );
    }

    fn dequeue(&mut self, now: Moment) {
        self.queued += now.since(self.enqueued);
    }
}

#[derive(Default)]
pub struct Server {
    /// The reads that may be ahead of the frontier, in order of arrival.
    held: VecDeque<Get>,
    for_thread: FairQueue<Get>,
    for_workers: FairQueue<Box<Rest>>,
    /// How many reads are in [`Lane::Read`], and in [`Lane::LargeRead`].
    with_workers: usize,
    large: usize,
    ration: Ration,
    pub batches: Batches,
    /// Called for each key that is read, so that a simulation can charge for it.
    pub on_key: Option<Box<dyn Fn(Flow)>>,
    pub keys_read: u64,
    pub keys_handed_off: u64,
}

impl Server {
    pub fn receive(&mut self, get: Get, uplink: &Uplink, io: &mut dyn Io) {
        if self.held.len() < MAX_WAITING && io.backlog(get.from) < MAX_BACKLOG {
            self.held.push_back(get);
        } else {
            get.refuse(overloaded(uplink), io);
        }
    }

    /// Drops a read, unless a worker has it.
    pub fn cancel(&mut self, from: Peer, id: u64) {
        let is_other = |get: &Get| (get.from, get.id) != (from, id);
        self.held.retain(is_other);
        self.for_thread.retain(is_other);
        self.for_workers.retain(|rest| is_other(&rest.get));
    }

    /// Answers a read that a worker has finished.
    pub fn finished(&mut self, get: Get, is_large: bool, uplink: &Uplink, io: &mut dyn Io) {
        *(if is_large { &mut self.large } else { &mut self.with_workers }) -= 1;
        get.answer(uplink.address(), io);
    }

    /// Answers the reads of a batch, or queues them again.
    pub fn batch_finished(&mut self, mut gets: Vec<Get>, uplink: &Uplink, io: &mut dyn Io) {
        let address = uplink.address();
        self.batches.finished(&mut gets);
        for get in gets {
            match get.is_read_alone {
                false => get.answer(address, io),
                true => self.for_thread.push_front(get.query.flow, Get { enqueued: io.now(), ..get }),
            }
        }
    }

    /// Takes back a read that a worker has found to be large.
    pub fn found_large(&mut self, rest: Box<Rest>, workers: &mut Workers, uplink: &Uplink, io: &mut dyn Io) {
        self.with_workers -= 1;
        self.read_large(rest, workers, uplink, io);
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
        let next = self.release_held(replica, uplink, io);
        let outcome = self.read_until(slice_ends, replica, workers, uplink, io);
        self.batches.flush(workers);
        outcome?;
        while self.with_workers < MAX_WITH_WORKERS
            && let Some(mut rest) = self.for_workers.pop()
        {
            rest.get.dequeue(io.now());
            if io.now() > rest.get.deadline {
                rest.get.refuse(Unable::Behind, io);
                continue;
            }
            self.for_workers.charge(rest.get.query.flow, rest.get.slow.len() as u64);
            self.with_workers += 1;
            rest.hand_to(workers);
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
            get.dequeue(began);
            get.reached = replica.reached;
            if began > get.deadline {
                get.refuse(Unable::Behind, io);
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
    fn release_held(&mut self, replica: &Replica, uplink: &Uplink, io: &mut dyn Io) -> Moment {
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
            self.for_thread.push_back(flow, get);
            if self.for_thread.len() > MAX_WAITING {
                self.for_thread.evict().into_iter().for_each(|get| get.refuse(overloaded(uplink), io));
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
            get.refuse(Unable::NotHere, io);
            return Ok(());
        };
        let (Query { flow, snapshot, wants, .. }, first) = (get.query.clone(), get.results.len());
        let rows = history.covering(snapshot).map(|generation| generation.rows.clone());
        let reader = Reader::new(rows.unwrap_or_default(), Mode::Cached);
        for (index, want) in wants.iter().enumerate().skip(first) {
            if index > first && io.now() >= slice_ends {
                get.enqueued = io.now();
                self.for_thread.push_front(flow, get);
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
            let attempt = match history.at(snapshot, span_of(want)) {
                // Finding that a value is too large costs as much as reading it.
                Ok(_) if get.has_overflowed => Attempt::TooLarge,
                Ok(_) => read(&engine, history, &reader, want, snapshot, &mut get.allowance)?,
                Err(unable) => Attempt::Done(Err(unable)),
            };
            get.has_overflowed |= matches!(attempt, Attempt::TooLarge);
            get.results.push(if let Attempt::Done(result) = attempt {
                result
            } else {
                get.slow.push(index);
                Err(Unable::Deferred)
            });
        }
        // What was left in an earlier time slice may have been given up since.
        get.slow.retain(|&index| {
            history.at(snapshot, span_of(&wants[index])).map_err(|why| get.results[index] = Err(why)).is_ok()
        });
        if get.slow.is_empty() {
            get.answer(uplink.address(), io);
            return Ok(());
        }
        self.keys_handed_off += get.slow.len() as u64;
        get.enqueued = io.now();
        let rest = Box::new(Rest {
            excerpt: history.excerpt(get.slow.iter().map(|&index| &wants[index].key), snapshot),
            is_large: false,
            // This reader does not know what earlier time slices found to be cold.
            rounds_left: FETCH_ROUNDS + usize::from(first > 0),
            get,
            engine,
            reader,
            allowance: SMALL_BYTES,
            ration: self.ration.topped_up(io.now()),
            is_rationed: false,
        });
        if rest.get.has_overflowed || rest.has_much_to_fetch() {
            self.read_large(rest, workers, uplink, io);
        } else {
            self.for_workers.push_back(flow, rest);
            if self.for_workers.len() > MAX_WAITING {
                self.for_workers.evict().into_iter().for_each(|rest| rest.get.refuse(overloaded(uplink), io));
            }
        }
        Ok(())
    }

    fn read_large(&mut self, mut rest: Box<Rest>, workers: &mut Workers, uplink: &Uplink, io: &mut dyn Io) {
        if self.large >= MAX_LARGE {
            return rest.get.refuse(overloaded(uplink), io);
        }
        self.large += 1;
        rest.is_large = true;
        rest.hand_to(workers);
    }
}

fn span_of(want: &Want) -> Span {
    let place = Place::of(&want.key.id);
    Span { first: place, last: place }
}

fn overloaded(uplink: &Uplink) -> Unable {
    uplink.overloaded(Resource::Reads).map_or(Unable::Behind, Unable::Overloaded)
}

/// What a worker needs to finish a message.
pub struct Rest {
    get: Get,
    /// Whether it is known to have much to read, and so must not take a thread from those that have little.
    is_large: bool,
    /// How many more times it may fetch all that it lacks at once.
    rounds_left: usize,
    engine: Arc<Engine>,
    excerpt: History,
    reader: Reader,
    /// How many more bytes the answer may take.
    allowance: usize,
    ration: Spent,
    /// Whether the allowance has been raised out of the ration.
    is_rationed: bool,
}

impl Rest {
    fn has_much_to_fetch(&self) -> bool {
        self.reader.cold_bytes() > INLINE_BYTES as u64
    }

    /// Has a worker go on with it.
    fn hand_to(mut self: Box<Rest>, workers: &mut Workers) {
        workers.run(if self.is_large { Lane::LargeRead } else { Lane::Read }, move || {
            while !self.get.slow.is_empty() {
                if !self.is_large && self.has_much_to_fetch() {
                    return Ok(Done::FoundLarge(self));
                }
                self.round()?;
            }
            if self.is_rationed {
                self.ration.give_back(self.allowance);
            }
            // The blocks that it has fetched are freed here, and not on the serving thread.
            Ok(Done::Read { get: self.get, is_large: self.is_large })
        });
    }

    /// Fetches what the reader has missed, and tries each want again.
    fn round(&mut self) -> Result<()> {
        self.reader.fetch()?;
        self.rounds_left = self.rounds_left.saturating_sub(1);
        if self.rounds_left == 0 {
            self.reader.mode = Mode::Waiting;
        }
        let wants = self.get.query.wants.clone();
        for at in std::mem::take(&mut self.get.slow) {
            match self.attempt(&wants[at])? {
                Attempt::Done(result) => self.get.results[at] = result,
                Attempt::Cold => self.get.slow.push(at),
                Attempt::TooLarge => {
                    // One that does not fit beside the others may yet fit in a message of its own.
                    if self.allowance == LARGE_BYTES {
                        self.get.results[at] = Err(Unable::TooLarge);
                        // To find that out cost as much as the largest answer.
                        self.allowance = 0;
                    }
                    self.get.slow.clear();
                    break;
                }
            }
        }
        Ok(())
    }

    fn attempt(&mut self, want: &Want) -> Result<Attempt> {
        loop {
            let attempt = read(
                &self.engine,
                &mut self.excerpt,
                &self.reader,
                want,
                self.get.query.snapshot,
                &mut self.allowance,
            )?;
            if !matches!(attempt, Attempt::TooLarge) || self.is_rationed || !self.ration.take_large() {
                return Ok(attempt);
            }
            self.is_rationed = true;
            self.allowance += LARGE_BYTES - SMALL_BYTES;
            // So large a value must not be begun again for each piece of it that is cold.
            self.reader.mode = Mode::Waiting;
        }
    }
}

enum Attempt {
    Done(Result<Fill, Unable>),
    /// The reader must fetch something first.
    Cold,
    /// The answer is over the allowance.
    TooLarge,
}

/// Reads one want. Only an answer reduces `allowance`.
fn read(
    engine: &Engine,
    history: &mut History,
    reader: &Reader,
    want: &Want,
    snapshot: Time,
    allowance: &mut usize,
) -> Result<Attempt> {
    let mut left = *allowance;
    match history.read(reader, want, Place::of(&want.key.id), snapshot, &mut left) {
        Ok(fill) => {
            *allowance = left;
            Ok(Attempt::Done(Ok(fill)))
        }
        Err(Unread::TooLarge) => Ok(Attempt::TooLarge),
        Err(Unread::Fault(Fault::Cold)) => Ok(Attempt::Cold),
        // Another replica has it.
        Err(Unread::Fault(fault)) => {
            engine.unless_damaged::<()>(Err(fault)).map(|_| Attempt::Done(Err(Unable::NotHere)))
        }
    }
}
