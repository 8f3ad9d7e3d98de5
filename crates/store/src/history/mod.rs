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
//! records, and old history is let go a generation at a time, with no work for each key.

mod generation;
mod index;
mod read;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub use generation::{Generation, weigh};
use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Record, Span};
use hence_wire::Moment;
use hence_wire::message::read::Unable;
pub use read::Unread;

use crate::engine::{Rows, Version};

/// A fold stops short of the frontier, so the next generation begins behind. It takes in records this many times as
/// fast as they come until it has caught up. All at once would stop reads for milliseconds.
const CATCH_UP_SPEED: u32 = 4;

pub struct History {
    /// Oldest first, each with the moment at which the next took over.
    older: VecDeque<(Generation, Moment)>,
    pub newest: Generation,
    /// The records after the fold under way, indexed for the generation that will begin with its rows.
    next: Option<Generation>,
}

impl History {
    pub fn new(rows: Rows, base: Time, whole: Spans) -> History {
        History { older: VecDeque::new(), newest: Generation::new(rows, base, whole), next: None }
    }

    pub fn frontier(&self) -> Time {
        self.newest.end
    }

    pub fn weight(&self) -> usize {
        self.newest.weight + self.older.iter().map(|(generation, _)| generation.weight).sum::<usize>()
    }

    /// The generation that answers for `span` at `snapshot`.
    pub fn at(&mut self, snapshot: Time, span: Span) -> Result<&mut Generation, Unable> {
        if !self.newest.whole.covers(span) {
            return Err(Unable::NotHere);
        }
        if hence_causal::rules::holds(10) && snapshot > self.frontier() {
            return Err(Unable::Behind);
        }
        self.covering(snapshot).filter(|generation| generation.whole.covers(span)).ok_or(Unable::Expired)
    }

    pub fn covering(&mut self, snapshot: Time) -> Option<&mut Generation> {
        let older = self.older.iter_mut().rev().map(|(generation, _)| generation);
        std::iter::once(&mut self.newest).chain(older).find(|generation| generation.base <= snapshot)
    }

    /// Takes in the records up to `end`. While a fold up to `fold_base` is under way, they are indexed for the next
    /// generation too. Otherwise reads would wait for all of that when the fold ends.
    pub fn extend(&mut self, records: Vec<Arc<Record>>, end: Time, fold_base: Option<Time>) {
        let stride = CATCH_UP_SPEED * end.since(self.newest.end);
        self.newest.extend(records, end);
        self.next = fold_base.map(|base| self.take_next(base, Some(stride)));
    }

    /// Returns a generation with no rows yet, and the records after `base`: all of them, or `stride` more of them.
    fn take_next(&mut self, base: Time, stride: Option<Duration>) -> Generation {
        let begun = self.next.take().filter(|next| next.base == base);
        let mut next = begun.unwrap_or_else(|| self.newest.empty_successor(base));
        let end = self.newest.end.max(base);
        let end = stride.map_or(end, |stride| end.min(next.end + stride));
        next.extend(self.newest.records(next.end, end).iter().cloned(), end);
        next
    }

    /// Begins a generation on the rows of a fold up to `base`.
    pub fn succeed(&mut self, rows: Rows, base: Time, whole: Spans, now: Moment) {
        let mut next = self.take_next(base, None);
        next.take_over(&self.newest, rows, whole);
        self.older.push_back((std::mem::replace(&mut self.newest, next), now));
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
    pub fn expire(&mut self, age: Duration, now: Moment) -> Option<Generation> {
        let (_, superseded) = self.older.front()?;
        let next = self.older.get(1).map_or(&self.newest, |(generation, _)| generation);
        let old = now.since(*superseded) >= age && self.frontier().since(next.base) >= age;
        self.older.pop_front_if(|_| old).map(|(generation, _)| generation)
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::Origin;

    use super::*;

    #[test]
    fn the_next_generation_catches_up_a_few_records_at_a_time() {
        let mut history = History::new(Rows::default(), Time::ZERO, Span::ALL.into());
        let mut indexed = Vec::new();
        for step in 1..=200 {
            let time = Time(1000 * step);
            let origin = Origin { stamp: Stamp::new(time, 0), view: View::default() };
            let fold_base = (step > 100).then_some(Time(50_000));
            history.extend(vec![Arc::new(Record { origin, writes: Vec::new() })], time, fold_base);
            indexed.push(history.next.as_ref().map_or(0, |next| next.records(Time::ZERO, Time::MAX).len()));
        }
        assert!(indexed.is_sorted_by(|before, after| after - before <= 4));
        assert_eq!(indexed.last(), Some(&150));
    }
}
