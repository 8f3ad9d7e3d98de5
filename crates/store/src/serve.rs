//! Answering `Read::Get`.
//!
//! The serving thread answers what it can from memory, and notes what the rest needs of the disk. A
//! worker then has all of that read at once, and finishes the message.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use follow::Uplink;
use lattice::{Place, Span};
use wire::flow::Resource;
use wire::message::read::{Fill, Read, Unable, Want};
use wire::{Io, Moment, Peer};

use crate::engine::{Engine, FETCH_ROUNDS, Fault, Mode, Reader, Result};
use crate::history::{Generation, Unread};
use crate::ration::{LARGE_BYTES, Ration, SMALL_BYTES, Spent};
use crate::replica::Replica;
use crate::workers::{Done, Lane, Workers};

/// How long a read waits for the frontier.
const HOLD: Duration = Duration::from_millis(150);
/// A store that is this far behind is catching up, and another replica will be quicker.
const HOPELESS: Duration = Duration::from_secs(2);
const MOST_HELD: usize = 4096;
const MOST_ERRANDS: usize = 512;
/// What the serving thread reads for one message. A worker reads the rest.
const INLINE_BYTES: usize = 256 << 10;
/// A peer that has this much to take is not given more.
const MOST_BACKLOG: usize = 16 << 20;

pub struct Get {
    pub from: Peer,
    pub id: u64,
    pub snapshot: Time,
    pub wants: Vec<Want>,
}

impl Get {
    pub fn refuse(self, why: Unable, io: &mut dyn Io) {
        let results = self.wants.iter().map(|_| Err(why)).collect();
        io.send(self.from, Read::Got { id: self.id, results }.into());
    }
}

#[derive(Default)]
pub struct Server {
    /// In order of arrival, each with the moment at which to give up on the frontier.
    held: VecDeque<(Get, Moment)>,
    errands: usize,
    ration: Ration,
    pub keys_read: u64,
    pub keys_handed_off: u64,
}

impl Server {
    pub fn receive(&mut self, get: Get, time_left: Duration, uplink: &Uplink, io: &mut dyn Io) {
        if self.held.len() < MOST_HELD && io.backlog(get.from) < MOST_BACKLOG {
            self.held.push_back((get, io.now() + HOLD.min(time_left)));
        } else {
            get.refuse(overloaded(uplink), io);
        }
    }

    pub fn answered(&mut self, to: Peer, answer: Read, io: &mut dyn Io) {
        self.errands -= 1;
        io.send(to, answer.into());
    }

    /// Answers the reads that the frontier has reached, and those that have waited long enough.
    pub fn poll(
        &mut self,
        replica: &mut Replica,
        workers: &mut Workers,
        uplink: &Uplink,
        io: &mut dyn Io,
    ) -> Result<Moment> {
        let now = io.now();
        for _ in 0..self.held.len() {
            let Some((get, patience)) = self.held.pop_front() else { break };
            let coming = replica.history().is_some_and(|history| {
                let frontier = history.frontier();
                let here = |want: &Want| history.newest.whole.contains(Place::of(&want.key.id));
                frontier < get.snapshot && get.snapshot < frontier + HOPELESS && get.wants.iter().any(here)
            });
            if causal::rules::holds(10) && coming && now < patience {
                self.held.push_back((get, patience));
            } else {
                self.answer(get, replica, workers, uplink, io)?;
            }
        }
        Ok(self.held.front().map_or(Moment::NEVER, |(_, patience)| *patience))
    }

    fn answer(
        &mut self,
        get: Get,
        replica: &mut Replica,
        workers: &mut Workers,
        uplink: &Uplink,
        io: &mut dyn Io,
    ) -> Result<()> {
        let engine = replica.engine().clone();
        let Some((history, load)) = replica.serving() else {
            get.refuse(Unable::NotHere, io);
            return Ok(());
        };
        let Get { from, id, snapshot, wants } = get;
        self.keys_read += wants.len() as u64;
        let rows = history.covering(snapshot).map(|generation| generation.rows.clone());
        let reader = Reader::new(rows.unwrap_or_default(), Mode::Cached);
        let (mut results, mut slow) = (Vec::with_capacity(wants.len()), Vec::new());
        let (mut allowance, mut overflowed) = (INLINE_BYTES, false);
        for want in wants {
            let place = Place::of(&want.key.id);
            load.count(place);
            let attempt = match history.at(snapshot, Span { first: place, last: place }) {
                // Finding that a value is too large costs as much as reading it.
                Ok(_) if overflowed => Attempt::TooLarge,
                Ok(generation) => read(&engine, generation, &reader, &want, snapshot, &mut allowance)?,
                Err(unable) => Attempt::Done(Err(unable)),
            };
            overflowed |= matches!(attempt, Attempt::TooLarge);
            results.push(if let Attempt::Done(result) = attempt {
                result
            } else {
                slow.push((results.len(), want));
                Err(Unable::Behind)
            });
        }

        if self.errands >= MOST_ERRANDS {
            slow.drain(..).for_each(|(at, _)| results[at] = Err(overloaded(uplink)));
        }
        let Some(generation) = history.covering(snapshot).filter(|_| !slow.is_empty()) else {
            io.send(from, Read::Got { id, results }.into());
            return Ok(());
        };
        self.errands += 1;
        self.keys_handed_off += slow.len() as u64;
        let excerpt = generation.excerpt(slow.iter().map(|(_, want)| &want.key));
        slow.iter().for_each(|&(at, _)| results[at] = Err(Unable::Deferred));
        let rest = Rest {
            asker: (from, id),
            results,
            wants: slow,
            is_large: overflowed || reader.cold_bytes() > INLINE_BYTES as u64,
            rounds: 0,
            engine,
            excerpt,
            reader,
            snapshot,
            allowance: SMALL_BYTES,
            ration: self.ration.topped_up(io.now()),
            is_rationed: false,
        };
        Box::new(rest).hand_to(workers);
        Ok(())
    }
}

fn overloaded(uplink: &Uplink) -> Unable {
    uplink.overloaded(Resource::Reads).map_or(Unable::Behind, Unable::Overloaded)
}

/// What a worker needs to finish a message.
pub struct Rest {
    asker: (Peer, u64),
    results: Vec<Result<Fill, Unable>>,
    /// Those that have yet to be read, each with the index of its result.
    wants: Vec<(usize, Want)>,
    /// Whether it is known to have much to read, and so must not take a thread from those that have little.
    is_large: bool,
    /// How many times it has waited for the disk.
    rounds: usize,
    engine: Arc<Engine>,
    excerpt: Generation,
    reader: Reader,
    snapshot: Time,
    /// How many more bytes the answer may take.
    allowance: usize,
    ration: Spent,
    /// Whether the allowance has been raised out of the ration.
    is_rationed: bool,
}

impl Rest {
    /// Has a worker go on with it.
    pub fn hand_to(mut self: Box<Rest>, workers: &mut Workers) {
        workers.run(if self.is_large { Lane::LargeRead } else { Lane::Read }, move || {
            while !self.wants.is_empty() {
                if !self.is_large && self.reader.cold_bytes() > INLINE_BYTES as u64 {
                    self.is_large = true;
                    return Ok(Done::FoundLarge(self));
                }
                self.round()?;
            }
            if self.is_rationed {
                self.ration.give_back(self.allowance);
            }
            let (to, id) = self.asker;
            Ok(Done::Answered(to, Read::Got { id, results: self.results }))
        });
    }

    /// Fetches what the reader has missed, and tries each want again.
    fn round(&mut self) -> Result<()> {
        self.reader.fetch()?;
        self.rounds += 1;
        if self.rounds == FETCH_ROUNDS {
            self.reader.mode = Mode::Waiting;
        }
        for (at, want) in std::mem::take(&mut self.wants) {
            match self.attempt(&want)? {
                Attempt::Done(result) => self.results[at] = result,
                Attempt::Cold => self.wants.push((at, want)),
                Attempt::TooLarge => {
                    // One that does not fit beside the others may yet fit in a message of its own.
                    if self.allowance == LARGE_BYTES {
                        self.results[at] = Err(Unable::TooLarge);
                        // To find that out cost as much as the largest answer.
                        self.allowance = 0;
                    }
                    self.wants.clear();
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
                self.snapshot,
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
    generation: &mut Generation,
    reader: &Reader,
    want: &Want,
    snapshot: Time,
    allowance: &mut usize,
) -> Result<Attempt> {
    let mut left = *allowance;
    match generation.read(reader, want, Place::of(&want.key.id), snapshot, &mut left) {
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
