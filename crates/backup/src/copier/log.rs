//! Copies one object's worth of a ledger's log or receipts from its leader, a piece at a time, with no gap and no repeat.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Record;
use hence_wire::message::archive::{Archive, Bulk, Copied, Excerpt, Held, LogWork, Outcome, Task, Unread};
use hence_wire::message::replicate::{Entry, Part, Piece, Receipt, Stretch};
use hence_wire::{Address, Io, Message, Moment, Peer};

use super::task::Copy;
use crate::failure::Failure;
use crate::format::{Entries, Receipts};
use crate::uploads::Uploads;

/// How long to wait for the leader to close more of its log.
const RETRY: Duration = Duration::from_millis(20);

pub struct LogCopy {
    leader: Address,
    /// What is left of it.
    work: LogWork,
    object_bytes: usize,
    timeout: Duration,
    /// The id of the question that it awaits an answer to.
    asked: Option<u64>,
    /// When to ask, or to give up on that answer.
    due: Moment,
    moved: Moment,
    entries: Vec<Entry>,
    receipts: Vec<Receipt>,
    bytes: usize,
}

impl LogCopy {
    pub fn new(task: &Task, work: LogWork, now: Moment) -> LogCopy {
        let (&Task { source: leader, object_bytes, timeout, .. }, (entries, receipts)) =
            (task, Default::default());
        LogCopy {
            leader,
            work,
            object_bytes,
            timeout,
            asked: None,
            due: now,
            moved: now,
            entries,
            receipts,
            bytes: 0,
        }
    }

    /// Returns where the piece ends.
    fn add(&mut self, piece: Piece) -> Result<Time, Unread> {
        match piece {
            Piece::Records(stretch, entries) if stretch.after == self.work.stretch.after => {
                entries.iter().try_for_each(|entry| self.note(entry.time(), entry.weight(), stretch))?;
                self.entries.extend(entries.into_iter().map(Arc::unwrap_or_clone));
                Ok(stretch.through)
            }
            Piece::Receipts(stretch, mut receipts) if stretch.after == self.work.stretch.after => {
                receipts.sort_unstable_by_key(|receipt| receipt.time);
                receipts.iter().try_for_each(|receipt| self.note(receipt.time, receipt.weight(), stretch))?;
                self.receipts.append(&mut receipts);
                Ok(stretch.through)
            }
            _ => Err(Unread::NotNow),
        }
    }

    /// Checks that an entry or a receipt is in order, and counts it.
    fn note(&mut self, time: Time, weight: usize, piece: Stretch) -> Result<(), Unread> {
        if time <= self.work.held.last || !piece.contains(time) {
            return Err(Unread::Diverged);
        }
        self.work.held = Held { last: time, is_entry: true, ..self.work.held };
        self.bytes += weight;
        Ok(())
    }

    fn bulk(&self) -> Vec<(Time, Bulk)> {
        let kind = |record: &Record| match (record.import(), record.deleted_spans()) {
            (Some(id), _) => Bulk::Import(id),
            (_, Some(_)) => Bulk::Deletion(record.deleted_through()),
            _ => Bulk::Retired,
        };
        self.entries.iter().filter(|it| it.record.is_bulk()).map(|it| (it.time(), kind(&it.record))).collect()
    }
}

impl Copy for LogCopy {
    fn expects(&self, message: &Message) -> bool {
        matches!(message, Message::Archive(Archive::Piece { id, .. }) if Some(*id) == self.asked)
    }

    fn receive(
        &mut self,
        message: Message,
        uploads: &mut Uploads,
        io: &mut dyn Io,
    ) -> Result<Option<Outcome>, Failure> {
        let Message::Archive(Archive::Piece { answer, .. }) = message else { return Ok(None) };
        let (through, leader) = match answer.and_then(|it| {
            let Excerpt { piece, leader } = *it;
            Ok((self.add(piece)?, leader))
        }) {
            Ok(added) => added,
            Err(why) => return Ok(Some(Outcome::Log(Err(why)))),
        };
        let LogWork { part, stretch, held, .. } = &mut self.work;
        let forgotten = leader.horizon.forgotten.min(through);
        if *part == Part::Receipts && held.last < forgotten {
            *held = Held { last: forgotten, ..Held::default() };
        }
        held.matched_by = Some(leader.run);

        let (now, has_moved) = (io.now(), std::mem::replace(&mut stretch.after, through) < through);
        self.moved = if has_moved { now } else { self.moved };
        if !stretch.is_empty() && self.bytes < self.object_bytes && now.since(self.moved) < self.timeout {
            self.asked = None;
            self.due = if has_moved { now } else { now + RETRY };
            return Ok(has_moved.then_some(Outcome::Working));
        }
        let bulk = self.bulk();
        let object = match (self.entries.is_empty(), self.receipts.is_empty()) {
            (false, _) => Some(uploads.put(&Entries::from_iter(self.entries.drain(..)), io)?),
            (_, false) => Some(uploads.put(&Receipts::from_iter(self.receipts.drain(..)), io)?),
            _ => None,
        };
        Ok(Some(Outcome::Log(Ok(Box::new(Copied { through, held: self.work.held, object, bulk, leader })))))
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Moment, Outcome> {
        if io.now() >= self.due {
            let (LogWork { ledger, part, stretch, held }, id) = (self.work, io.random());
            if self.asked.replace(id).is_some() {
                return Err(Outcome::Silent);
            }
            io.send(Peer::At(self.leader), Archive::Read { id, ledger, part, stretch, held }.into());
            self.due = io.now() + self.timeout;
        }
        Ok(self.due)
    }
}
