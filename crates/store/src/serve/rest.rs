//! The part of a read that workers do.

use std::collections::VecDeque;
use std::sync::Arc;

use hence_wire::message::read::Unable;

use super::{Attempt, Get, INLINE_BYTES, attempt};
use crate::effort::Effort;
use crate::engine::{Engine, Mode, Reader, Result};
use crate::history::Question;
use crate::ration::{LARGE_BYTES, SMALL_BYTES};
use crate::workers::{Done, Lane, Workers};

/// What a worker needs to finish a message.
pub struct Rest {
    pub get: Get,
    /// Whether it is known to have much to do, and so must not take a thread from those that have little.
    pub is_large: bool,
    /// Whether its answer may be over [`SMALL_BYTES`].
    pub is_rationed: bool,
    engine: Arc<Engine>,
    reader: Reader,
    /// How many more times it may fetch all that it lacks at once.
    rounds_left: usize,
    /// Places in the get's `slow`: those that this round has yet to try, and those that wait for the next.
    untried: VecDeque<usize>,
    cold: Vec<usize>,
    /// The most that the answer may take for now, and what it has taken.
    limit: usize,
    bytes: usize,
}

/// A read that has its answer.
pub struct Finished {
    pub get: Get,
    pub is_large: bool,
    /// What it has taken of the ration.
    pub rationed_bytes: usize,
}

impl Rest {
    /// `cold` are the places in the get's `slow` that are still to be read.
    pub fn new(
        get: Get,
        engine: Arc<Engine>,
        reader: Reader,
        rounds_left: usize,
        cold: Vec<usize>,
    ) -> Box<Rest> {
        Box::new(Rest {
            is_large: get.has_overflowed || has_much_to_fetch(&reader),
            is_rationed: false,
            get,
            engine,
            reader,
            rounds_left,
            untried: VecDeque::new(),
            cold,
            limit: SMALL_BYTES,
            bytes: 0,
        })
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        self.get.weight() + self.bytes + self.reader.weight()
    }

    /// Has a worker go on with it.
    pub fn hand_to(mut self: Box<Rest>, workers: &mut Workers) {
        workers.run(if self.is_large { Lane::LargeRead } else { Lane::Read }, move || {
            if !self.go_on()? {
                return Ok(Done::Unfinished(self));
            }
            // Its excerpt and the blocks that it has fetched are freed here, and not on the serving thread.
            self.get.excerpt = None;
            let rationed_bytes = if self.limit > SMALL_BYTES { self.bytes.max(SMALL_BYTES) } else { 0 };
            Ok(Done::Read(Finished { get: self.get, is_large: self.is_large, rationed_bytes }))
        });
    }

    /// Returns whether it has finished. If not, it has had its turn, or has turned out to be large.
    fn go_on(&mut self) -> Result<bool> {
        let effort = &Effort::of_worker(self.is_large);
        loop {
            while let Some(&at) = self.untried.front() {
                let index = self.get.slow[at];
                match self.attempt(at, effort)? {
                    Attempt::Done(result) => self.get.results[index] = result,
                    Attempt::Cold => self.cold.push(at),
                    Attempt::Unfinished => return Ok(false),
                    Attempt::TooLarge if !self.is_large => return Ok(false),
                    Attempt::TooLarge if self.is_rationed && self.limit < LARGE_BYTES => {
                        self.limit = LARGE_BYTES;
                        // So large a value must not be begun again for each piece of it that is cold.
                        self.reader.mode = Mode::Waiting;
                        continue;
                    }
                    Attempt::TooLarge => {
                        // One that does not fit beside the others may yet fit in a message of its own.
                        if self.limit - self.bytes == LARGE_BYTES {
                            self.get.results[index] = Err(Unable::TooLarge);
                            // To find that out cost as much as the largest answer.
                            self.bytes = LARGE_BYTES;
                        }
                        return Ok(true);
                    }
                }
                self.untried.pop_front();
            }
            if self.cold.is_empty() || !self.is_large && has_much_to_fetch(&self.reader) {
                return Ok(self.cold.is_empty());
            }
            self.reader.fetch()?;
            self.rounds_left = self.rounds_left.saturating_sub(1);
            if self.rounds_left == 0 {
                self.reader.mode = Mode::Waiting;
            }
            self.untried = std::mem::take(&mut self.cold).into();
        }
    }

    fn attempt(&mut self, at: usize, effort: &Effort) -> Result<Attempt> {
        let Get { query, slow, excerpt, .. } = &self.get;
        let excerpt = excerpt.as_ref().expect("it was made before the read left the serving thread");
        let question =
            Question { reader: &self.reader, want: &query.wants[slow[at]], snapshot: query.snapshot, effort };
        let mut allowance = self.limit - self.bytes;
        let outcome = attempt(&self.engine, &mut allowance, |left| excerpt.read(Some(at), question, left));
        self.bytes = self.limit - allowance;
        outcome
    }
}

fn has_much_to_fetch(reader: &Reader) -> bool {
    reader.cold_bytes() > INLINE_BYTES as u64
}
