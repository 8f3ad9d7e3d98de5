//! The dates of the keys that a run has read. They say for which times its answer holds.

use std::collections::BTreeMap;
use std::ops::Range;

use hence_causal::Time;
use hence_lattice::Tag;
use serde::{Deserialize, Serialize};

/// The times for which a read of a key without a date holds.
pub const ALWAYS: Range<Time> = Time::ZERO..Time(u64::MAX);

/// For each key with a date, the times at which a request would find in it what this one did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DatesRead(BTreeMap<Tag, Range<Time>>);

fn overlap(a: Range<Time>, b: &Range<Time>) -> Range<Time> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl DatesRead {
    /// Notes a read at `now` of a key with this date. Returns whether the key has expired.
    #[inline]
    pub fn judge(&mut self, tag: Tag, until: Option<Time>, now: Time) -> bool {
        let Some(until) = until else { return false };
        self.note(tag, if until <= now { until..ALWAYS.end } else { ALWAYS.start..until });
        until <= now
    }

    /// Notes that what was read of a key holds only for these times.
    #[cold]
    pub fn note(&mut self, tag: Tag, times: Range<Time>) {
        let known = self.0.entry(tag).or_insert(ALWAYS);
        *known = overlap(times, known);
    }

    /// Adds a callee's.
    pub fn include(&mut self, other: DatesRead) {
        other.0.into_iter().for_each(|(tag, times)| self.note(tag, times));
    }

    /// Whether none of the keys had a date.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The times for which the reads of these keys all hold.
    pub fn of(&self, tags: impl Iterator<Item = Tag>) -> Range<Time> {
        if self.0.is_empty() { ALWAYS } else { tags.filter_map(|tag| self.0.get(&tag)).fold(ALWAYS, overlap) }
    }

    /// The latest date of the keys that had expired, or else zero.
    pub fn last_end(&self) -> Time {
        self.0.values().fold(ALWAYS, overlap).start
    }

    /// The keys that had expired after this time, with their dates.
    pub fn ends_after(&self, time: Time) -> impl Iterator<Item = (Tag, Time)> {
        self.0.iter().map(|(&tag, times)| (tag, times.start)).filter(move |&(_, end)| end > time)
    }

    /// The earliest date of the keys that had not.
    pub fn next_end(&self) -> Option<Time> {
        Some(self.0.values().fold(ALWAYS, overlap).end).filter(|&end| end < ALWAYS.end)
    }
}
