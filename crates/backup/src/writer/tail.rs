//! Has one ledger's log copied, an object at a time, with no gap and no repeat. Between commits it reads the leader's clock.
//!
//! Up to the start of the backup's log it copies receipts alone, so that a retry of an earlier request counts once too.

use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_wire::map::Map;
use hence_wire::message::archive::{Bulk, Copied, Held, LogWork, Outcome, Unread, Work};
use hence_wire::message::replicate::{Horizon, Part, Stretch};
use hence_wire::{Address, Io, Moment};

use super::tasks::Tasks;
use super::tuning::next_tick;
use crate::failure::Failure;
use crate::format::{LedgerPart, Link};
use crate::uploads::Uploads;

/// It asks this often while there is nothing to copy, or the leader gives nothing.
const PERIOD: Duration = Duration::from_millis(100);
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
    /// It has all up to here. The copy last got further when it `moved`.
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
    /// The id of the task that goes on from its position, whom that asks, and since when.
    task: Option<(u64, Address, Moment)>,
    /// When to ask again, whether or not there is anything to copy.
    due: Moment,
    has_failed: bool,
    /// What is not in a commit yet.
    log: Vec<Link>,
    pub early_receipts: Vec<Link>,
    pub bulk: Vec<(Time, Bulk)>,
}

impl Tail {
    /// For a log that is to begin at `log_start`.
    pub fn new(ledger: LedgerId, log_start: Time, now: Moment) -> Tail {
        Tail { ledger, log_start, moved: now, ..Tail::default() }
    }

    /// Goes on from a ledger's part in a commit that ends at `position`.
    pub fn resuming(self, part: &LedgerPart, position: Time) -> Tail {
        Tail { position, horizon: part.horizon(), held: part.held(position), ..self }
    }

    /// Begins a task if that is due. It goes no further than the `cut` that a commit is waiting for.
    pub fn poll(
        &mut self,
        cut: Option<Time>,
        map: &Map,
        tasks: &mut Tasks,
        uploads: &Uploads,
        io: &mut dyn Io,
    ) -> Moment {
        let Some(leader) = map.leader(self.ledger).filter(|_| !self.is_broken) else { return Moment::NEVER };
        if let Some((id, ..)) = self.task.take_if(|(_, asked, _)| *asked != leader) {
            tasks.cancel(id, io);
        }
        let (part, through) = if self.position < self.log_start {
            (Part::Receipts, self.log_start)
        } else {
            (Part::Records, cut.unwrap_or(self.position))
        };
        let stretch = Stretch { after: self.position, through };
        if self.task.is_none() && (io.now() >= self.due || !(stretch.is_empty() || self.has_failed)) {
            let work = Work::Log(LogWork { ledger: self.ledger, part, stretch, held: self.held });
            self.task = Some((tasks.begin(work, leader, TIMEOUT, uploads, io), leader, io.now()));
        }
        if self.task.is_some() { Moment::NEVER } else { self.due }
    }

    /// Has it read the leader's clock again soon.
    pub fn hurry(&mut self, now: Moment) {
        self.due = self.due.min(now + PERIOD / 5);
    }

    pub fn has_task(&self, id: u64) -> bool {
        self.task.is_some_and(|(own, ..)| own == id)
    }

    /// Takes word of its task.
    pub fn hear(&mut self, outcome: Outcome, now: Moment) -> Result<(), Failure> {
        let Some((_, _, asked)) = self.task.take_if(|_| !matches!(outcome, Outcome::Working)) else {
            self.moved = now;
            return Ok(());
        };
        self.due = next_tick(now, PERIOD);
        self.has_failed = !matches!(outcome, Outcome::Log(Ok(_)) | Outcome::NoHelper);
        match outcome {
            Outcome::Log(Ok(copied)) => self.add(*copied, asked, now),
            Outcome::Log(Err(Unread::Diverged)) => return Err(Failure::Diverged),
            Outcome::Log(Err(Unread::Gone)) => self.is_broken = true,
            _ => {}
        }
        Ok(())
    }

    fn add(&mut self, Copied { through, held, object, bulk, leader }: Copied, asked: Moment, now: Moment) {
        if self.position < self.log_start { &mut self.early_receipts } else { &mut self.log }.extend(object);
        self.bulk.extend(bulk);
        self.held = held;
        self.ledgers = self.ledgers.max(leader.ledgers);
        self.horizon.join(leader.horizon);
        self.reading = Some(Reading { asked, clock: leader.clock });
        if through > self.position {
            self.position = through;
            self.moved = now;
        }
    }

    /// Its part of a commit that ends at its position.
    pub fn take_part(&mut self) -> LedgerPart {
        LedgerPart {
            log: std::mem::take(&mut self.log),
            last_entry: self.held.is_entry.then_some(self.held.last),
            forgotten: self.horizon.forgotten,
            forgotten_dates: self.horizon.dates.stretches().map(|it| (it.after, it.through)).collect(),
        }
    }
}
