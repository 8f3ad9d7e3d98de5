//! Every snapshot that a store can answer for.
//!
//! ```text
//!   rows A + records ───────────────┐
//!                      rows B + records ───────────────┐
//!                                         rows C + records ──────► frontier
//! ```
//!
//! A [`Generation`] is the rows as one fold left them, and the records since. A read uses the newest
//! one that begins at or before its snapshot, so it never looks through more than a fold's worth of
//! records. The records are in one `journal`, and are indexed once, in `chains`. So neither to begin a generation
//! nor to let one go takes any work for each record or key.

mod chains;
mod excerpt;
mod gaps;
mod generation;
mod journal;
mod log;
mod read;
mod recent;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub use chains::Chains;
pub use excerpt::Excerpt;
use gaps::GapTable;
pub use generation::Generation;
use generation::{Busy, Unlogged};
use hence_causal::Time;
use hence_disk::budget;
use hence_lattice::spans::Spans;
use hence_lattice::{Key, Kind, Place, Record, Span};
use hence_wire::Moment;
use hence_wire::message::read::{Fill, Unable};
use journal::Chunk;
pub use journal::{Change, Journal, Touch, UNSTAMPED};
use read::Reading;
pub use read::Unread;
pub use recent::Question;
use recent::{Recent, Touches, is_page};

use crate::effort::Effort;
use crate::engine::{Mode, Reader, RowKey, Rows, Version};
use crate::fold::Backlog;

/// A key is busy if it is touched again within so many touches, or soon enough to have this many in its generation.
const SOON: u64 = 1024;
const BUSY_TOUCHES: u64 = 512;
/// A busy map's changes are sorted as they come, for so long after a page of it is read.
const WANTED_FOR: Duration = Duration::from_secs(10);
/// How many time slices that may take in one advance. Reads see to the rest.
const MAX_SLICES_AN_ADVANCE: usize = 8;

/// Roughly what a record takes in memory, until it is in a journal.
pub fn weigh(record: &Record) -> usize {
    let writes = record.writes.iter().map(|write| 160 + 32 * write.ids.len());
    128 + record.weight() + writes.sum::<usize>()
}

pub struct History {
    journal: Journal,
    chains: Chains,
    gaps: GapTable,
    /// Oldest first, each with the moment at which the next took over.
    older: VecDeque<(Generation, Moment)>,
    pub newest: Generation,
}

/// A generation that is no longer needed, and the records that only it had.
pub struct Expired(Generation, Vec<Chunk>);

impl Expired {
    /// Drops it at the pace of the background budget.
    pub fn free(self) {
        drop(self.0);
        self.1.into_iter().for_each(|_| budget::pace());
    }
}

impl History {
    /// Begins with no records. One that is to be read while it has many needs [chains](History::with_chains).
    pub fn new(rows: Rows, base: Time, whole: Spans) -> History {
        let journal = Journal::default();
        let newest = Generation::new(rows, (base, base), whole, &journal);
        History {
            journal,
            chains: Chains::default(),
            gaps: GapTable::default(),
            older: VecDeque::new(),
            newest,
        }
    }

    /// Gives a new history the table that finds its records.
    pub fn with_chains(self, chains: Chains) -> History {
        assert_eq!(self.journal.end(), 0, "every touch is in the chains");
        History { chains, ..self }
    }

    pub fn frontier(&self) -> Time {
        self.newest.end
    }

    fn oldest(&self) -> &Generation {
        self.older.front().map_or(&self.newest, |(generation, _)| generation)
    }

    pub fn weight(&self) -> usize {
        let logs: usize = self.older.iter().map(|(generation, _)| generation.logs_weight.get()).sum();
        logs + self.newest.logs_weight.get() + self.journal.size().weight
    }

    /// The weight of all the records that it has ever taken in, and what their fan-outs add to that.
    pub fn total(&self) -> u64 {
        (self.journal.total.weight + self.journal.total.spread) as u64
    }

    /// The generation that answers for `span` at `snapshot`.
    pub fn at(&self, snapshot: Time, span: Span) -> Result<&Generation, Unable> {
        if !self.newest.whole.covers(span) {
            return Err(Unable::NotHere);
        }
        if hence_causal::rules::holds(10) && snapshot > self.frontier() {
            return Err(Unable::Behind);
        }
        self.covering(snapshot).filter(|generation| generation.whole.covers(span)).ok_or(Unable::Expired)
    }

    pub fn covering(&self, snapshot: Time) -> Option<&Generation> {
        let older = self.older.iter().rev().map(|(generation, _)| generation);
        std::iter::once(&self.newest).chain(older).find(|generation| generation.base <= snapshot)
    }

    /// What the rows of one of its generations lack in `spans`, up to `through`.
    pub fn backlog(&self, generation: &Generation, spans: Spans, through: Time) -> Backlog {
        Backlog { spans, journal: self.journal.between(generation.base, through.min(generation.end)) }
    }

    /// Takes in the records up to `end`, in order.
    pub fn extend(&mut self, records: &[Arc<Record>], end: Time) {
        let is_within =
            |record: &Arc<Record>| self.newest.end < record.stamp().time() && record.stamp().time() <= end;
        assert!(records.iter().all(is_within), "a record lies outside its advance");
        let (before, mut sampled) = (self.journal.total, Vec::new());
        self.journal.extend_with(records, |first, touches, changes| {
            self.chains.link(first, touches, changes, &mut sampled)
        });
        let added = self.journal.total - before;
        self.newest.weight += added.weight;
        self.newest.spread += added.spread;
        self.newest.touches.end = self.journal.end();
        self.newest.end = end;
        let held = self.journal.end() - self.oldest().touches.start;
        assert!(held <= u32::MAX.into(), "a chain reaches every touch that is held");
        let mut slices = MAX_SLICES_AN_ADVANCE;
        sampled.into_iter().for_each(|number| self.keep_up_with(number, &mut slices));
    }

    /// If this touch is of a busy key, does now what the next read of that would have to, so that no read has much.
    fn keep_up_with(&mut self, number: u64, slices: &mut usize) {
        let (touch, change) = self.journal.get(number);
        let previous = number - u64::from(touch.back);
        let is_soon = |since_base: u64| u64::from(touch.back) <= SOON.max(since_base / BUSY_TOUCHES);
        if !previous.checked_sub(self.newest.touches.start).is_some_and(is_soon)
            || self.journal.get(previous).0.tag != touch.tag
        {
            return;
        }
        let key = Key { family: change.family, id: touch.id.clone() };
        let (place, rows, end) = (Place::of(&key.id), self.newest.rows.clone(), self.newest.end);
        let (kind, is_whole) = (key.family.kind(), self.newest.whole.contains(place));
        let (journal, Some(busy)) = self.find(&key, Time::MAX, &mut Unlogged::new()) else { return };
        if *slices > 0 && is_whole && (kind == Kind::Set || kind == Kind::Map && end < busy.wanted_until) {
            *slices -= 1;
            let (reader, head) = (&Reader::new(rows, Mode::Cached), RowKey::head(place, key.family, &key.id));
            // If the rows are cold or damaged, the next read or fold finds that too.
            _ = Touches::Logged(&busy.log).open(journal, &Effort::serving(), |changes, memo| {
                Reading { reader, head, changes, memo }.keep_up()
            });
        }
    }

    /// Looks for a key in the generation that covers `snapshot`. See [`Generation::find`].
    fn find(&mut self, key: &Key, snapshot: Time, unlogged: &mut Unlogged) -> (&Journal, Option<&mut Busy>) {
        let (generation, predecessor) = covering_mut(&mut self.newest, &mut self.older, snapshot);
        (&self.journal, generation.find(key, (&self.chains, &self.journal), predecessor, unlogged))
    }

    /// Whether the generation that covers `snapshot` has no change to a key, before that or after.
    pub fn is_unchanged(&mut self, key: &Key, snapshot: Time) -> bool {
        let unlogged = &mut Unlogged::new();
        self.find(key, snapshot, unlogged).1.map_or(unlogged.is_empty(), |busy| !busy.has_touches)
    }

    /// Starts loading from memory what reads of these keys will look at first.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a Key> + Clone) {
        keys.clone().for_each(|key| self.chains.prefetch(key.family, &key.id));
        let newest = keys.filter_map(|key| self.chains.newest(key.family, &key.id));
        let recent = newest.filter(|number| self.newest.touches.contains(number));
        recent.for_each(|number| hence_lattice::prefetch(self.journal.touch(number)));
    }

    /// Reads at a snapshot that it [covers](History::covering). `allowance` is how many bytes the answer may take, and is
    /// reduced by them.
    pub fn read(&mut self, question: Question, allowance: &mut usize) -> Result<Fill, Unread> {
        let History { journal, chains, gaps: table, older, newest } = self;
        let (frontier, unlogged) = (newest.end, &mut Unlogged::new());
        let (generation, predecessor) = covering_mut(newest, older, question.snapshot);
        let (base, end) = (generation.base, generation.end);
        let touches = match generation.find(&question.want.key, (chains, journal), predecessor, unlogged) {
            Some(busy) => {
                if is_page(&question.want.selector) {
                    busy.wanted_until = frontier + WANTED_FOR;
                }
                Touches::Logged(&busy.log)
            }
            None => Touches::Few(unlogged),
        };
        Recent { base, end, journal, touches, table, earlier_gaps: None }.read(question, allowance)
    }

    /// Begins a generation on the rows of a fold up to `base`.
    pub fn succeed(&mut self, rows: Rows, base: Time, whole: Spans, now: Moment) {
        self.carry_gaps(base, &whole);
        self.journal.seal();
        let next = Generation::new(rows, (base, self.newest.end.max(base)), whole, &self.journal);
        self.older.push_back((std::mem::replace(&mut self.newest, next), now));
    }

    /// Brings gaps up to the base of the next generation. One is dropped unless this generation answers for its key as far as
    /// that, which it does not for an import: the journal lacks those writes. One that has not been used for very many changes goes too.
    fn carry_gaps(&mut self, base: Time, whole: &Spans) {
        let (all, effort) = (std::mem::take(&mut *self.gaps.lock()), &Effort::serving());
        for (key, gaps) in all {
            let (place, times) = (Place::of(&key.id), self.newest.base..=self.newest.end);
            let is_whole = whole.contains(place) && self.newest.whole.contains(place);
            if !is_whole || !times.contains(&gaps.time) || !times.contains(&base) {
                continue;
            }
            if gaps.time >= base {
                self.gaps.keep(&key, gaps);
                continue;
            }
            let unlogged = &mut Unlogged::new();
            let (journal, busy) = self.find(&key, Time::MAX, unlogged);
            let touches = busy.map_or(Touches::Few(unlogged), |busy| Touches::Logged(&busy.log));
            if let Ok(Ok(gaps)) = touches.open(journal, effort, |changes, _| gaps.at(base, changes)) {
                self.gaps.keep(&key, gaps);
            }
        }
    }

    pub fn oldest_snapshot(&self) -> Time {
        self.oldest().base
    }

    /// The oldest fold whose rows it needs, if it needs any.
    pub fn oldest_fold(&self) -> Option<u64> {
        self.older.iter().map(|(generation, _)| generation).chain([&self.newest]).find_map(|it| it.rows.fold)
    }

    /// Reads from the tables of `version` from now on, so that it holds on to none that were replaced.
    pub fn rebase(&mut self, version: &Version) {
        for generation in self.older.iter_mut().map(|(generation, _)| generation).chain([&mut self.newest]) {
            generation.rows =
                generation.rows.fold.map_or_else(Rows::default, |fold| version.rows_after(fold));
        }
    }

    /// Stops answering for all but these spans.
    pub fn restrict(&mut self, spans: &Spans) {
        for generation in self.older.iter_mut().map(|(generation, _)| generation).chain([&mut self.newest]) {
            generation.whole = generation.whole.intersection(spans);
        }
    }

    /// Takes out the oldest generation if the next has served for `age`. A frontier may stall and
    /// then leap, so that must be true both of the frontier and of this machine's clock.
    pub fn expire(&mut self, age: Duration, now: Moment) -> Option<Expired> {
        let (_, superseded) = self.older.front()?;
        let next = self.older.get(1).map_or(&self.newest, |(generation, _)| generation);
        let old = now.since(*superseded) >= age && self.frontier().since(next.base) >= age;
        let (generation, _) = self.older.pop_front_if(|_| old)?;
        Some(Expired(generation, self.journal.forget_before(self.oldest().touches.start)))
    }
}

/// The generation that covers `snapshot`, and the one before it.
fn covering_mut<'a>(
    newest: &'a mut Generation,
    older: &'a mut VecDeque<(Generation, Moment)>,
    snapshot: Time,
) -> (&'a mut Generation, Option<&'a Generation>) {
    let mut generations = std::iter::once(newest).chain(older.iter_mut().rev().map(|(it, _)| it));
    let generation = generations.find(|it| it.base <= snapshot).expect("a generation covers the snapshot");
    (generation, generations.next().map(|it| &*it))
}
