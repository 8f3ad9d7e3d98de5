//! What the guide promises of expiry, for each key that has had a date.
//!
//! It follows what a reader with no lag would find, and holds that against what each request asked for, had seen and was
//! told of its time. It knows nothing of how dates are kept.

use hence_causal::Time;
use hence_lattice::MAX_DATES;

use super::Verdict;
use super::model::{Edit, Model, Sight};
use super::records::Records;
use super::survivors::{self, Survivors};
use crate::workload::program::{Change, Family};

/// One key's.
struct Timeline<'m> {
    model: &'m Model<'m>,
    edits: Vec<&'m Edit<'m>>,
    /// By the places of the edits.
    fates: Vec<Fate>,
    /// Whether it has ever had more concurrent dates than a key keeps apart.
    is_crowded: bool,
}

#[derive(Clone, Copy, Default)]
struct Fate {
    /// Until when readers found it, if any did.
    shown_until: Option<Time>,
    /// When they first missed it, and for which date.
    expired: Option<(Time, Time)>,
    has_returned: bool,
    /// The key's date just after its record.
    date_after: Option<Time>,
}

type Promise = fn(&Timeline, usize) -> bool;

const PROMISES: &[(&str, Promise)] = &[
    ("has expired and come back", |it, place| !it.fates[place].has_returned),
    ("is gone, though no clear or date is to blame", |it, place| it.is_kept(place)),
    ("has outlasted its own date", |it, place| it.keeps_to_its_window(place)),
    ("has seen every other date, and yet a later one counts", |it, place| it.replaces(place)),
    ("has been ignored, or has lost to an earlier date that did not see it", |it, place| it.counts(place)),
    ("had passed, and yet has not emptied the key", |it, place| it.empties(place)),
    ("has outlasted a clear", |it, place| it.yields_to_clears(place)),
    ("has a date to come and owes the key nothing, and yet is dropped", |it, place| it.begins(place)),
    ("is from before a date, and yet has joined the next life", |it, place| it.ends_with_its_life(place)),
    ("is a renewal from before the key's date, and yet the value has expired", |it, place| it.renews(place)),
    ("has carried what its request read into the key's next life", |it, place| it.carries_nothing(place)),
];

pub fn check(model: &Model) -> Verdict {
    for edits in model.edits_by_key().filter(|edits| edits.iter().any(|edit| edit.date().is_some())) {
        let timeline = Timeline::of(model, edits);
        for (complaint, is_kept) in PROMISES {
            if let Some(place) = (0..timeline.edits.len()).find(|&place| !is_kept(&timeline, place)) {
                return Err(timeline.report(place, complaint));
            }
        }
    }
    Ok(())
}

impl<'m> Timeline<'m> {
    fn of(model: &'m Model<'m>, edits: Vec<&'m Edit<'m>>) -> Timeline<'m> {
        let mut timeline = Timeline {
            model,
            fates: vec![Fate::default(); edits.len()],
            edits: edits.clone(),
            is_crowded: false,
        };
        let (mut survivors, mut next) = (Survivors::default(), 0);
        for record in edits.chunk_by(|a, b| a.record == b.record) {
            survivors.take(model, record);
            let (places, until) = (next..next + record.len(), survivors.until());
            next = places.end;
            let (from, to) = (timeline.saved(places.start), edits.get(next).map(|_| timeline.saved(next)));
            places.for_each(|place| timeline.fates[place].date_after = until);
            let end = until.into_iter().chain(to).min().unwrap_or(Time::MAX);
            for &place in &survivors.held {
                let fate = &mut timeline.fates[place];
                if until.is_none_or(|until| from < until) {
                    fate.has_returned |= fate.expired.is_some();
                    fate.shown_until = Some(end);
                }
                let passed = until.filter(|&until| to.is_none_or(|to| until < to));
                fate.expired = fate.expired.or(passed.map(|until| (until.max(from), until)));
            }
        }
        timeline.is_crowded = (0..edits.len()).any(|place| timeline.missed(place).count() >= MAX_DATES);
        timeline
    }

    fn record(&self, place: usize) -> usize {
        self.edits[place].record.expect("it is saved")
    }

    fn saved(&self, place: usize) -> Time {
        self.model.saved[self.record(place)].stamp.time()
    }

    /// Its request's time, to the microsecond.
    fn now(&self, place: usize) -> Time {
        self.model.stamped(self.record(place)).map_or(self.saved(place), |record| record.origin.now)
    }

    /// The date `ctx.now()` is its request's very time.
    fn date(&self, place: usize) -> Option<Time> {
        self.edits[place].date().map(|at| if at == self.edits[place].now { self.now(place) } else { at })
    }

    fn is_clear(&self, place: usize) -> bool {
        *self.edits[place].change == Change::Clear
    }

    fn saw(&self, later: usize, earlier: usize) -> bool {
        let (own, other) = (self.record(later), self.record(earlier));
        earlier < later && (own == other || self.model.saved[own].saw.contains(other))
    }

    /// The places of its record's edits.
    fn siblings(&self, place: usize) -> std::ops::Range<usize> {
        let record = self.edits[place].record;
        self.edits.partition_point(|it| it.record < record)
            ..self.edits.partition_point(|it| it.record <= record)
    }

    /// The date with which its request leaves the key, and where it gives that.
    fn last_date(&self, place: usize) -> Option<(usize, Time)> {
        let last = self.siblings(place).rfind(|&it| !self.edits[it].is_write())?;
        Some((last, self.date(last)?))
    }

    /// The clears and dates that were saved before it, and that its request did not see.
    fn missed(&self, place: usize) -> impl Iterator<Item = usize> {
        (0..place).filter(move |&it| !self.edits[it].is_write() && !self.saw(place, it))
    }

    /// When the first of the edits expired that its request could read, and for which date.
    fn end_of_what_it_saw(&self, place: usize) -> Option<(Time, Time)> {
        let seen = Vec::from_iter((0..self.siblings(place).start).filter(|&it| self.saw(place, it)));
        let edits = Vec::from_iter(seen.iter().map(|&it| self.edits[it]));
        let found = survivors::found(self.model, &edits, self.now(place));
        found.into_iter().filter_map(|it| self.fates[seen[it]].expired).min()
    }

    /// A write stays until a clear, or until a date that nothing has replaced in time.
    fn is_kept(&self, place: usize) -> bool {
        let gone = self.fates[place].shown_until.unwrap_or(self.saved(place));
        let saved = || (0..self.edits.len()).take_while(|&it| self.saved(it) <= gone);
        let is_replaced = |date, at| {
            saved().filter(|&it| self.saw(it, date)).any(|it| {
                let is_own = self.record(it) == self.record(date);
                let replaces =
                    self.is_clear(it) || self.date(it).is_some_and(|new| is_own || new > self.now(it));
                // Known issue: among very many concurrent dates, one that misses any may leave another that it has seen.
                let is_in_time =
                    || self.saved(it) <= at && !(self.is_crowded && self.missed(it).next().is_some());
                replaces && (is_own || is_in_time())
            })
        };
        let is_to_blame = |it: usize| match self.date(it) {
            Some(at) => {
                let is_of_last_life = self.saw(place, it) && at <= self.now(place);
                at <= gone && !is_of_last_life && !is_replaced(it, at)
            }
            None => self.is_clear(it) && !self.saw(place, it),
        };
        !self.edits[place].is_write()
            || gone == Time::MAX
            || Vec::from_iter(saved()).into_iter().rev().any(is_to_blame)
    }

    /// A write outlasts its own date only if a request from before then gave a later one, or it raced the end of its key,
    /// or it has joined data that had no date, and that a concurrent request has kept.
    fn keeps_to_its_window(&self, place: usize) -> bool {
        let Some((_, at)) = self.last_date(place).filter(|&(_, at)| at > self.now(place)) else {
            return true;
        };
        let was_kept = |it: usize| {
            let Fate { date_after, shown_until, .. } = self.fates[it];
            date_after.is_none() && shown_until >= self.fates[place].shown_until
        };
        self.fates[place].shown_until <= Some(at)
            || (0..self.siblings(place).start).any(was_kept)
                && self.missed(place).any(|it| self.date(it) > Some(at))
                && self.end_of_what_it_saw(place).is_none_or(|(end, _)| end > self.saved(place))
            || (0..self.edits.len()).any(|it| self.date(it) > Some(at) && self.now(it) < at)
            || self.missed(place).any(|it| self.date(it).is_none_or(|other| other <= self.now(place)))
    }

    /// A date replaces those that its request saw, unless it had passed before that request began.
    fn replaces(&self, place: usize) -> bool {
        self.last_date(place).filter(|&(last, at)| last == place && at >= self.now(place)).is_none_or(
            |(_, at)| {
                let latest = self.missed(place).filter_map(|it| self.date(it)).fold(at, Time::max);
                let has_raced =
                    || self.missed(place).next().is_some() && (self.is_crowded || self.may_be_late(place));
                self.fates[place].date_after <= Some(latest) || has_raced()
            },
        )
    }

    /// Whether some date passed between its request's time and its stamp.
    fn may_be_late(&self, place: usize) -> bool {
        let earlier = 0..self.siblings(place).start;
        earlier.filter_map(|it| self.date(it)).any(|at| self.now(place) < at && at <= self.saved(place))
    }

    /// The key lasts at least until a date, unless it is cleared or a request that saw that date replaces it.
    fn counts(&self, place: usize) -> bool {
        let date = self.last_date(place).filter(|&(last, _)| last == place && !self.may_be_late(place));
        let Some((_, at)) = date else { return true };
        let replaces = |it: usize| self.is_clear(it) || (self.date(it).is_some() && self.saw(it, place));
        let stands =
            |&it: &usize| self.saved(it) < at && !self.siblings(it).any(|it| it > place && replaces(it));
        (place..self.edits.len()).take_while(stands).all(|it| self.fates[it].date_after >= Some(at))
    }

    /// A date that has passed empties the key, unless another was given since it passed, or concurrently.
    fn empties(&self, place: usize) -> bool {
        let date = self.last_date(place).filter(|&(last, at)| last == place && at <= self.now(place));
        let Some((_, at)) = date else { return true };
        self.fates[place].date_after.is_some_and(|until| until <= self.now(place))
            || self.may_be_late(place)
            || self.missed(place).next().is_some()
            || (0..self.siblings(place).start).any(|it| self.date(it).is_some() && self.now(it) >= at)
    }

    fn yields_to_clears(&self, place: usize) -> bool {
        let clear = (place..self.edits.len()).find(|&it| self.is_clear(it));
        clear.is_none_or(|clear| self.fates[place].shown_until <= Some(self.saved(clear)))
    }

    /// A write with a date beyond its stamp is shown, unless its request has read the key. Merges read feeds unnoted.
    fn begins(&self, place: usize) -> bool {
        let Edit { family, id, .. } = *self.edits[place];
        self.fates[place].shown_until.is_some()
            || !self.edits[place].is_write()
            || self.last_date(place).is_none_or(|(_, at)| at <= self.saved(place))
            || self.siblings(place).any(|it| it > place && self.is_clear(it))
            || self.model.saved[self.record(place)].read.contains(&(family, id.into()))
            || family == Family::Feed
    }

    /// A write with no date, from before a life's end, is not shown after that. Only a clear forgets the end.
    fn ends_with_its_life(&self, place: usize) -> bool {
        let is_bare = self.siblings(place).all(|it| self.edits[it].is_write());
        let life = (0..self.siblings(place).start).rev().take_while(|&it| !self.is_clear(it));
        let mut ends = life.filter_map(|it| self.fates[it].expired);
        !is_bare
            || self.fates[place].shown_until.is_none()
            || !ends.any(|(end, date)| self.is_late_for(place, end, date))
    }

    /// Whether its request began before a date that readers have found to pass, at `end`, before it was saved.
    fn is_late_for(&self, place: usize, end: Time, date: Time) -> bool {
        // Another late request may have moved the end to before this one began, whether or not this one saw that.
        let ends_it_sooner =
            |it| self.now(it) < date && self.date(it).is_some_and(|at| at <= self.now(place));
        let mut others =
            self.missed(place).chain((0..self.siblings(place).start).filter(|&it| self.saved(it) > end));
        self.now(place) < date && end < self.saved(place) && !others.any(ends_it_sooner)
    }

    /// A request that gives a later date than any before, and has missed none, keeps the value that was there at its time.
    fn renews(&self, place: usize) -> bool {
        let Edit { family, id, .. } = *self.edits[place];
        let has_read = self.model.saved[self.record(place)].read.contains(&(family, id.into()));
        let is_replaced = |it: usize| match self.edits[it].change {
            Change::Clear | Change::Put => true,
            Change::Delete => !has_read,
            _ => false,
        };
        self.last_date(place).filter(|&(last, _)| last == place).is_none_or(|(_, at)| {
            self.siblings(place).any(is_replaced)
                || self.missed(place).next().is_some()
                || self.end_of_what_it_saw(place).is_none_or(|(end, _)| end >= at.min(self.saved(place)))
        })
    }

    /// If what a request has read expires before its write is saved, nobody sees that write. Only a race with a clear may let it
    /// in, and only if the request could not see the date, or has been late twice.
    fn carries_nothing(&self, place: usize) -> bool {
        let Edit { family, id, .. } = *self.edits[place];
        let has_read = self.model.saved[self.record(place)].read.contains(&(family, id.into()));
        let is_shown = self.fates[place].shown_until.is_some();
        let Some((end, date)) = (has_read && is_shown).then(|| self.end_of_what_it_saw(place)).flatten()
        else {
            return true;
        };
        let value = |seen: &Records| self.model.stored(family, id, Sight { seen, now: self.now(place) });
        if value(&self.model.saved[self.record(place)].saw) == value(&Records::default()) {
            return true;
        }
        let is_unseen = self.missed(place).any(|it| self.date(it) == Some(date));
        let has_raced_a_clear = || self.missed(place).chain(self.siblings(place)).any(|it| self.is_clear(it));
        let runs = self.model.history.runs.keys().filter(|run| run.request == self.edits[place].run.request);
        !self.is_late_for(place, end, date) || ((is_unseen || runs.count() > 2) && has_raced_a_clear())
    }

    fn report(&self, place: usize, complaint: &str) -> String {
        let Edit { family, id, change, .. } = self.edits[place];
        let line = |it: usize| {
            let (view, edit) = (&self.model.history.runs[&self.edits[it].run].view, self.edits[it]);
            let (record, now, date) = (self.model.describe(self.record(it)), self.now(it), self.date(it));
            format!("\n  {record} at {now:?} on {view:?}: {:?} {date:?}", edit.change)
        };
        let near = String::from_iter((place.saturating_sub(12)..self.edits.len().min(place + 12)).map(line));
        format!(
            "the {change:?} of {family:?} {id} in {} {complaint}{near}",
            self.model.describe(self.record(place))
        )
    }
}
