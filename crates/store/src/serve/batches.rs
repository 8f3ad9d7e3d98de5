//! Lets a store that is flooded with small reads use its machine's other cores.
//!
//! To hand one read to a worker costs more than to answer it. So while many keys wait for the serving thread, it hands over
//! hundreds at a time. A batch reads what is cold from the disk together, which also keeps a disk's queue full.
//!
//! A batch has the rows of one generation and none of its records. So **it takes a read only if that generation has no change
//! to any of its keys**, and it leaves before the store takes in another record. Whatever it cannot finish cheaply, it gives back.

use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::Place;
use hence_wire::message::read::{Unable, Want};

use super::{Attempt, Get, INLINE_BYTES, attempt, is_unread, span_of};
use crate::effort::Effort;
use crate::engine::{Engine, FETCH_ROUNDS, Mode, Reader, Result, Rows};
use crate::history::{Excerpt, Generation, Question};
use crate::replica::Replica;
use crate::workers::{Done, Lane, Workers};

/// So many keys take the serving thread about half a millisecond.
pub const FLOOD_KEYS: usize = 128;
/// A batch leaves once it has this many, and takes no read that has more.
const BATCH_KEYS: usize = 256;
/// The most that a batch reads from the disk.
const MAX_COLD_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Batches {
    /// How many more may leave, and how many waiting keys call for that.
    idle_threads: usize,
    flood_keys: usize,
    open: Option<Batch>,
    pub keys_read: u64,
}

struct Batch {
    gets: Vec<Get>,
    keys: usize,
    engine: Arc<Engine>,
    rows: Rows,
    /// The base and the end of its generation.
    times: (Time, Time),
    excerpt: Excerpt,
}

impl Get {
    fn may_be_batched(&self) -> bool {
        !self.is_read_alone && self.results.is_empty() && self.query.wants.len() <= BATCH_KEYS
    }
}

impl Batches {
    pub fn new(threads: usize, flood_keys: usize) -> Batches {
        Batches { idle_threads: threads, flood_keys, ..Batches::default() }
    }

    /// Whether these reads are enough to be worth a worker.
    pub fn is_flood<'a>(&self, waiting: impl Iterator<Item = &'a Get>) -> bool {
        let gets = waiting.take(self.flood_keys).filter(|get| get.may_be_batched());
        gets.map(|get| get.query.wants.len()).sum::<usize>() >= self.flood_keys
    }

    /// Puts a read in a batch, or else gives it back. [`Batches::flush`] must be called before the replica changes.
    pub fn offer(&mut self, get: Get, replica: &mut Replica, workers: &mut Workers) -> Option<Get> {
        if self.idle_threads == 0 || !get.may_be_batched() || self.admit(&get, replica).is_none() {
            return Some(get);
        }
        let batch = self.open.as_mut().expect("it has admitted the read");
        batch.keys += get.query.wants.len();
        batch.gets.push(get);
        if batch.keys >= BATCH_KEYS {
            self.flush(workers);
        }
        None
    }

    /// Counts a read that the open batch can answer, and opens one if need be.
    fn admit(&mut self, get: &Get, replica: &mut Replica) -> Option<()> {
        let (snapshot, wants) = (get.query.snapshot, &get.query.wants);
        let (history, load) = replica.serving(snapshot)?;
        let generation = history.covering(snapshot)?;
        if self.open.as_ref().is_some_and(|batch| !batch.answers_as(generation)) {
            return None;
        }
        history.prefetch(wants.iter().map(|want| &want.key));
        let is_in_rows = |want: &Want| {
            history.at(snapshot, span_of(want)).is_ok()
                && (!hence_causal::rules::holds(910) || history.is_unchanged(&want.key, snapshot))
        };
        if !wants.iter().all(is_in_rows) {
            return None;
        }
        wants.iter().for_each(|want| load.count(Place::of(&want.key.id)));
        if self.open.is_none() {
            let &Generation { ref rows, base, end, .. } = history.covering(snapshot)?;
            let (rows, times, excerpt) = (rows.clone(), (base, end), history.excerpt(snapshot));
            let engine = replica.engine().clone();
            self.open = Some(Batch { gets: Vec::new(), keys: 0, engine, rows, times, excerpt });
        }
        Some(())
    }

    /// Hands the open batch to a worker.
    pub fn flush(&mut self, workers: &mut Workers) {
        let Some(mut batch) = self.open.take() else { return };
        self.idle_threads -= 1;
        workers.run(Lane::Batch, move || {
            // Any fault will be met again by the read that is given back.
            _ = batch.read();
            Ok(Done::Batch(batch.gets))
        });
    }

    /// Takes a worker's batch. A read that lacks its answer is marked to be read alone.
    pub fn finished(&mut self, gets: &mut [Get]) {
        self.idle_threads += 1;
        for get in gets {
            if get.results.iter().any(is_unread) {
                get.results.clear();
                get.is_read_alone = true;
            }
            self.keys_read += get.results.len() as u64;
        }
    }
}

impl Batch {
    /// Whether both would answer alike for a key that has no change.
    fn answers_as(&self, generation: &Generation) -> bool {
        self.times == (generation.base, generation.end) && self.rows.is_clone_of(&generation.rows)
    }

    fn read(&mut self) -> Result<()> {
        self.gets.iter_mut().for_each(|get| get.results.resize(get.query.wants.len(), Err(Unable::Deferred)));
        let mut reader = Reader::new(self.rows.clone(), Mode::Cached);
        let mut allowance = INLINE_BYTES;
        for round in 0.. {
            for Get { query, results, .. } in &mut self.gets {
                for (want, result) in query.wants.iter().zip(results).filter(|(_, it)| is_unread(it)) {
                    let question = Question {
                        reader: &reader,
                        want,
                        snapshot: query.snapshot,
                        effort: &Effort::serving(),
                    };
                    match attempt(&self.engine, &mut allowance, |left| {
                        self.excerpt.read(None, question, left)
                    })? {
                        Attempt::Done(done) => *result = done,
                        Attempt::Cold => {}
                        Attempt::TooLarge | Attempt::Unfinished => return Ok(()),
                    }
                }
            }
            if round == FETCH_ROUNDS || reader.cold_bytes() > MAX_COLD_BYTES || !reader.fetch()? {
                break;
            }
        }
        Ok(())
    }
}
