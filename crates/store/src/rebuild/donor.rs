//! Serves rebuilt rows as a store serves its own to a peer that copies them.
//!
//! A store asks for rows at its own frontier. So the donor follows the ledgers on from the time of its rows, and has
//! a short history of its own. It answers only for a snapshot up to which it has every record.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_follow::{Advance, Follower};
use hence_lattice::Record;
use hence_lattice::spans::Spans;
use hence_wire::map::{Map, Role};
use hence_wire::message::survey::Survey;
use hence_wire::{Io, Message, Moment, Peer};

use super::Rebuild;
use crate::engine::{Fault, Result};
use crate::history::History;
use crate::survey::{Source, Surveys, copy_bytes};
use crate::workers::{Done, Workers};

/// A store forgets an offer when it restarts, or its connection breaks.
const OFFER_EVERY: Duration = Duration::from_millis(100);
/// A copy asks for one snapshot for half a second, and its store may be a little behind.
const HISTORY: Duration = Duration::from_secs(2);

/// The source of copies of some rebuilt spans. It is a part of a machine, which gives it the map.
pub struct Donor {
    rebuild: Rebuild,
    base: Time,
    history: History,
    /// The records of the newest generation, which the rebuilt rows lack.
    unfolded: Vec<Arc<Record>>,
    follower: Follower,
    surveys: Surveys,
    workers: Workers,
    next_offer: Moment,
}

impl Donor {
    /// Serves rows that have every record up to `time`. Its threads call `wake` when it needs a turn.
    pub fn with_threads(rebuild: Rebuild, time: Time, wake: impl Fn() + Send + Sync + 'static) -> Donor {
        Donor::new(rebuild, time, Workers::threads(wake))
    }

    /// The same with no threads.
    pub fn simulated(rebuild: Rebuild, time: Time) -> Donor {
        Donor::new(rebuild, time, Workers::simulated())
    }

    fn new(rebuild: Rebuild, time: Time, workers: Workers) -> Donor {
        Donor {
            history: History::new(rebuild.rows(), time, rebuild.whole.clone()),
            base: time,
            unfolded: Vec::new(),
            follower: Follower::replay(time, rebuild.whole.iter().collect()),
            rebuild,
            surveys: Surveys::default(),
            workers,
            next_offer: Moment(0),
        }
    }

    /// The time up to which its rows were rebuilt.
    pub fn base(&self) -> Time {
        self.base
    }

    /// The spans that it can supply. They shrink if it meets a record whose writes are not in the log.
    pub fn whole(&self) -> &Spans {
        &self.rebuild.whole
    }

    /// Whether some ledger no longer has the records that it needs next. It can then supply nothing.
    pub fn is_trimmed(&self) -> bool {
        self.follower.trimmed()
    }

    pub fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Publish(message) => self.follower.receive(message, io),
            Message::Survey(question) => {
                let Rebuild { engine, memory_bytes, .. } = &self.rebuild;
                let copy_bytes = copy_bytes(*memory_bytes as usize, engine);
                let source =
                    Source { engine, history: &self.history, damaged: &Spans::default(), copy_bytes };
                self.surveys.receive(from, question, Some(source), &mut self.workers, io);
            }
            _ => {}
        }
    }

    pub fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.follower.lost(peer, io);
        self.surveys.lost(peer, &mut self.workers);
    }

    /// Returns when it next needs a turn. After an error it is of no more use.
    pub fn poll(&mut self, map: &Map, io: &mut dyn Io) -> Result<Moment> {
        let now = io.now();
        while let Some(done) = self.workers.finished(now) {
            if let Done::Paged(paged) = done? {
                self.surveys.paged(paged, &mut self.workers);
            }
        }
        if let Some(damage) = self.rebuild.engine.take_damage().pop() {
            return Err(Fault::Damaged(Box::new(damage)));
        }
        if let Some(advance) = self.follower.advance() {
            self.take_in(advance, now)?;
        }
        self.surveys.poll(self.history.frontier(), &mut self.workers, io);
        if now >= self.next_offer {
            self.next_offer = now + OFFER_EVERY;
            for (_, store) in map.with_role(Role::Store) {
                io.send(Peer::At(store), Survey::Offer(self.whole().iter().collect()).into());
            }
        }
        Ok(self.follower.poll(map, io).min(self.workers.poll(io)).min(self.next_offer))
    }

    fn take_in(&mut self, advance: Advance, now: Moment) -> Result<()> {
        let (newest, frontier) = (&self.history.newest, advance.frontier);
        let has_bulk_record = advance.has_bulk_record();
        if !has_bulk_record && 2 * newest.weight <= self.rebuild.replay.batch_bytes {
            self.history.extend(&advance.records, frontier);
            self.unfolded.extend(advance.records);
            return Ok(());
        }
        for record in std::mem::take(&mut self.unfolded).iter().chain(&advance.records) {
            self.rebuild.add_record(record.clone())?;
        }
        self.rebuild.fold()?;
        let (rows, whole) = (self.rebuild.rows(), self.rebuild.whole.clone());
        if has_bulk_record {
            self.history = History::new(rows, frontier, whole);
            return Ok(());
        }
        self.history.extend(&advance.records, frontier);
        self.history.succeed(rows, frontier, whole, now);
        let is_heavy = self.history.weight() as u64 > self.rebuild.memory_bytes / 2;
        while self.history.expire(if is_heavy { Duration::ZERO } else { HISTORY }, now).is_some() {}
        Ok(())
    }
}
