//! Copies one ledger's log from its leader, a piece at a time, with no gap and no repeat.
//!
//! Up to the start of the backup's log it copies receipts alone, so that a retry of an earlier request counts once too.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_wire::map::Map;
use hence_wire::message::archive::{Archive, Excerpt, Held, Unread};
use hence_wire::message::replicate::{Entry, Horizon, Part, Piece, Receipt, Stretch};
use hence_wire::{Address, Io, Moment, Peer};

use super::catalog::Catalog;
use super::{Failure, next_tick};
use crate::format::{Entries, LedgerPart, Link, Receipts};

/// It reads this often, so that the entries are still in the leader's memory.
const PERIOD: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(1);

/// What a leader's clock showed, some time after it was `asked`.
#[derive(Clone, Copy)]
pub struct Reading {
    pub asked: Moment,
    pub clock: Time,
}

#[derive(Default)]
pub struct Tail {
    pub ledger: LedgerId,
    log_start: Time,
    object_bytes: usize,
    /// It has all up to here, and has since `moved`.
    pub position: Time,
    pub moved: Moment,
    held: Held,
    horizon: Horizon,
    /// There is none until a leader has agreed that its log goes on from this copy.
    pub reading: Option<Reading>,
    /// How many ledgers the backup must copy, by this one's word.
    pub ledgers: LedgerId,
    /// The ledger has dropped what comes next.
    pub is_broken: bool,
    /// Whom it last asked, and for how much.
    asked: Option<(Address, Time)>,
    is_waiting: bool,
    due: Moment,
    /// What is not in an object yet, and its weight.
    entries: Vec<Entry>,
    receipts: Vec<Receipt>,
    bytes: usize,
    /// What is not in a commit yet.
    log: Vec<Link>,
    pub early_receipts: Vec<Link>,
    pub imports: Vec<Time>,
}

impl Tail {
    /// For a log that is to begin at `log_start`.
    pub fn new(ledger: LedgerId, log_start: Time, object_bytes: usize, now: Moment) -> Tail {
        Tail { ledger, log_start, object_bytes, moved: now, ..Tail::default() }
    }

    /// Goes on from a ledger's part in a commit that ends at `position`.
    pub fn resuming(self, part: &LedgerPart, position: Time) -> Tail {
        Tail { position, horizon: part.horizon(), held: part.held(position), ..self }
    }

    /// Asks for more, up to `limit`, if that is due. A commit that waits for it makes it `urgent`.
    pub fn poll(&mut self, limit: Time, is_urgent: bool, map: &Map, io: &mut dyn Io) -> Moment {
        let Some(leader) = map.leader(self.ledger).filter(|_| !self.is_broken) else { return Moment::NEVER };
        let (part, through) = if self.position < self.log_start {
            (Part::Receipts, self.log_start)
        } else {
            (Part::Records, limit)
        };
        let is_outdated = |(asked, asked_through)| {
            asked != leader || (is_urgent && !self.is_waiting && asked_through < through)
        };
        if io.now() >= self.due || self.asked.is_none_or(is_outdated) {
            let stretch = Stretch { after: self.position, through };
            let read = Archive::Read { ledger: self.ledger, asked: io.now(), part, stretch, held: self.held };
            io.send(Peer::At(leader), read.into());
            self.asked = Some((leader, through));
            self.is_waiting = true;
            self.due = io.now() + TIMEOUT;
        }
        self.due
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        if self.asked.is_some_and(|(leader, _)| Peer::At(leader) == peer) {
            self.due = self.due.min(next_tick(now, PERIOD));
        }
    }

    /// Takes the answer to a read. A late one is as good as any, unless another has come before it.
    pub fn receive(
        &mut self,
        asked: Moment,
        answer: Result<Box<Excerpt>, Unread>,
        catalog: &mut Catalog,
        io: &mut dyn Io,
    ) -> Result<(), Failure> {
        let (now, Some((_, wanted))) = (io.now(), self.asked.filter(|_| asked >= self.moved)) else {
            return Ok(());
        };
        self.is_waiting = false;
        self.due = next_tick(now, PERIOD);
        let Excerpt { piece, horizon, clock, leader, ledgers } = match answer {
            Ok(excerpt) => *excerpt,
            Err(Unread::Diverged) => return Err(Failure::Diverged),
            Err(why) => {
                self.is_broken |= why == Unread::Gone;
                return Ok(());
            }
        };
        let through = match piece {
            Piece::Records(stretch, entries) if stretch.after == self.position => {
                entries
                    .into_iter()
                    .try_for_each(|entry| self.add_entry(Arc::unwrap_or_clone(entry), stretch))?;
                stretch.through
            }
            Piece::Receipts(stretch, mut receipts) if stretch.after == self.position => {
                receipts.sort_unstable_by_key(|receipt| receipt.time);
                receipts.iter().try_for_each(|receipt| self.note(receipt.time, receipt.weight(), stretch))?;
                self.receipts.append(&mut receipts);
                stretch.through
            }
            _ => return Ok(()),
        };
        let forgotten = horizon.forgotten.min(through);
        if self.position < self.log_start && self.held.last < forgotten {
            self.held = Held { last: forgotten, ..Held::default() };
        }
        self.held.matched_by = Some(leader);
        self.ledgers = self.ledgers.max(ledgers);
        self.horizon.join(horizon);
        self.reading = Some(Reading { asked, clock });
        if through < wanted || through == self.log_start {
            self.due = if through > self.position { now } else { now + RETRY };
        }
        if through > self.position {
            self.position = through;
            self.moved = now;
        }
        if self.bytes >= self.object_bytes { self.flush(catalog, io) } else { Ok(()) }
    }

    fn add_entry(&mut self, entry: Entry, piece: Stretch) -> Result<(), Failure> {
        self.note(entry.time(), entry.weight(), piece)?;
        // A deletion of spans can be replayed, so the images from before it still serve.
        let is_import = entry.record.is_bulk() && entry.record.deleted_spans().is_none();
        self.imports.extend(is_import.then(|| entry.time()));
        self.entries.push(entry);
        Ok(())
    }

    /// Checks that an entry or a receipt is in order, and counts it.
    fn note(&mut self, time: Time, weight: usize, piece: Stretch) -> Result<(), Failure> {
        if time <= self.held.last || !piece.contains(time) {
            return Err(Failure::Diverged);
        }
        self.held = Held { last: time, is_entry: true, ..self.held };
        self.bytes += weight;
        Ok(())
    }

    fn flush(&mut self, catalog: &mut Catalog, io: &mut dyn Io) -> Result<(), Failure> {
        if !self.receipts.is_empty() {
            self.early_receipts.push(catalog.put(&Receipts::from_iter(self.receipts.drain(..)), io)?);
        }
        if !self.entries.is_empty() {
            self.log.push(catalog.put(&Entries::from_iter(self.entries.drain(..)), io)?);
        }
        self.bytes = 0;
        Ok(())
    }

    /// Stores all that it has, and gives its part of a commit that ends at its position.
    pub fn take_part(&mut self, catalog: &mut Catalog, io: &mut dyn Io) -> Result<LedgerPart, Failure> {
        self.flush(catalog, io)?;
        Ok(LedgerPart {
            log: std::mem::take(&mut self.log),
            last_entry: self.held.is_entry.then_some(self.held.last),
            forgotten: self.horizon.forgotten,
            forgotten_dates: self.horizon.dates.stretches().map(|it| (it.after, it.through)).collect(),
        })
    }
}
