//! What a request's clears do to the keys' dates.
//!
//! The dates are read once the function has run, and again each time that its attempt comes too late for a fence. The
//! function itself runs again only if a key to which it gives a date has expired under it. If that recurs, the keys
//! that it renews are held for the length of a run. Those whose dates it only repeats are not, as their next windows would wait.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Family, Op, Text, Write};
use hence_wire::map::Declaration;
use uuid::Uuid;

use super::dates::{self, Date, Dates, Editor, Entry};
use super::{Expiry, FRESH, Reading};
use crate::lead::{FOREIGN, SNAPSHOT_LAG};
use crate::queue::{Bucket, Field};
use crate::{Hidden, Now};

/// Two executors' dates differ by less than so many milliseconds.
const SKEW: u64 = 2000;
/// After a downtime a fence may be an hour behind its date. Requests that see such a lead keep to the date instead. So one
/// that sees at least `SURE_LEAD` may clear the key `SURE_AFTER` after it, in milliseconds, if its snapshot is fresh.
const SURE_LEAD: i64 = 28_000;
const SURE_AFTER: u64 = 5000;
/// A hold doubles each time that the dates are read, and leaves time for each key, and each record that must be saved first.
const FIRST_HOLD: Duration = Duration::from_millis(50);
const HOLD_A_KEY: Duration = Duration::from_micros(20);
const MAX_DOUBLINGS: u32 = 7;
const HOLD_A_RECORD: Duration = Duration::from_millis(20);
/// So many such records are saved one by one, and read by reference. More are sent at once, and read in a snapshot.
pub const RECORDS_IN_TURN: usize = 8;
/// Where snapshots lag, a hold is longer by up to this, so that later requests see it in time to use it too.
const HOLD_FOR_LAG: Duration = Duration::from_millis(500);
/// A function that counts in many windows may never run between the ends of two. Its writes then follow the expiries.
const MAX_RERUNS: u32 = 8;
/// So many are begun even if its time will run out, as its client's retry will then give the right answer.
const SURE_RERUNS: u32 = 2;
/// So many are tried with no hold, if there is ample time.
const UNHELD_RERUNS: u32 = 3;
/// Others may keep giving its keys short lives, so after this many tries a rerun holds them all.
const ROUNDS_BEFORE_ALL: u32 = 2;
/// A longer hold might be taken for another cluster's. Of this, a rerun may have the second.
const MAX_HOLD: Duration = Duration::from_secs(FOREIGN.as_secs() / 2);
const MAX_HELD_RUN: Duration = Duration::from_secs(MAX_HOLD.as_secs() - 5);

/// What a request does to one key.
struct Change {
    key: Expiry,
    /// Whether it has a plain clear.
    clears: bool,
    /// The last date that it asks for after any.
    asks: Option<u64>,
    /// The key's date in the function's own view.
    seen: Option<u64>,
    /// A date that an earlier run of the request asked to replace before it had come.
    renewed: Option<u64>,
}

/// What a request keeps of the runs under which a key has expired.
#[derive(Default)]
pub struct StaleRuns {
    count: u32,
    /// The dates that they asked in time to replace, and whose keys are held.
    renewed: BTreeMap<Uuid, u64>,
}

/// The keys whose dates a request may change. Those must be read before its attempt is made.
pub struct Changes {
    app: Text,
    jobs: Family,
    keys: BTreeMap<Uuid, Change>,
    /// When the function ran, for how long, and how often before.
    ran: Now,
    pub took: Duration,
    pub(super) stale_runs: u32,
    /// How often the dates have been read.
    reads: u32,
    /// The cluster time at which an attempt last missed its fence, and the latest that is known to have come.
    missed_at: Time,
    reached: Time,
    /// Whether a key has expired under the function, and whether it had asked in time to renew such a key.
    pub(super) is_stale: bool,
    has_lost_renewal: bool,
    /// How often it has since tried to hold keys for the next run.
    hold_rounds: u32,
}

/// Writes that must not be stamped above the fence.
#[derive(Default)]
pub struct Fenced {
    pub writes: Vec<Write>,
    pub fence: Option<Time>,
}

pub enum Conclusion {
    /// The attempt has these too.
    Save(Fenced),
    /// The dates must be read again, on this snapshot or a later one.
    Wait(Time),
    /// They must be read again once each of these has been tried, on the same view and under that guard.
    First(BTreeMap<Uuid, Fenced>),
    RunAgain(StaleRuns),
}

/// A key with its dates.
type Row<'a> = ((&'a Uuid, &'a Change), &'a Dates);

impl Changes {
    /// Finds the clears among a function's writes to the `families` of `app`, and takes out those that have a date.
    pub fn take(
        writes: &mut Vec<Write>,
        app: &str,
        families: &BTreeMap<Text, Declaration>,
        ran: Now,
        took: Duration,
        earlier: &StaleRuns,
    ) -> Changes {
        let (jobs, mut keys, mut names) = (Hidden::Jobs.family(app), BTreeMap::new(), BTreeMap::new());
        let mut add = |key: Expiry, asks: Option<u64>| {
            let job = key.job();
            let renewed = earlier.renewed.get(&job).copied();
            let change = keys.entry(job).or_insert(Change { key, clears: false, asks, seen: None, renewed });
            change.clears |= asks.is_none();
            change.asks = asks;
        };
        writes.retain(|write| {
            if write.family == jobs
                && let Some((key, name)) = Expiry::set_by(write)
                && let Some(field) = Field::parse(name)
            {
                add(key, Some(field.at));
                return false;
            }
            let kind = write.family.kind();
            let find = || families.keys().find(|name| Family::new(app, name, kind) == write.family);
            if write.op == Op::Clear
                && let Some(family) = *names.entry(write.family).or_insert_with(find)
            {
                for id in &write.ids {
                    add(Expiry { family: family.clone(), kind, id: id.clone() }, None);
                }
            }
            true
        });
        Changes {
            app: app.into(),
            jobs,
            keys,
            ran,
            took,
            stale_runs: earlier.count,
            reads: 0,
            missed_at: Time::ZERO,
            reached: Time::ZERO,
            is_stale: false,
            has_lost_renewal: false,
            hold_rounds: 0,
        }
    }

    pub fn reading(&self) -> Reading {
        Reading::new(self.keys.keys().copied())
    }

    /// Notes that an attempt has come to its ledger only at this time, which is past its fence.
    pub fn miss_fence(&mut self, time: Time) {
        self.missed_at = time;
        self.hear(time);
    }

    /// Notes that the next attempt will be stamped above this time.
    pub fn hear(&mut self, time: Time) {
        self.reached = self.reached.max(time);
    }

    /// Takes what its reading has given in a view with the snapshot `now.time`, and the time that its request has left.
    pub fn conclude(&mut self, dates: &[Dates], now: Now, time_left: Duration) -> Conclusion {
        assert_eq!(dates.len(), self.keys.len(), "a key's dates have not been read");
        for (change, dates) in self.keys.values_mut().zip(dates) {
            if self.reads == 0 {
                change.seen = dates.latest().map(|date| date.at);
            }
            self.is_stale |= match dates.latest() {
                Some(date) => change.follows(date, self.ran),
                None => !change.clears && change.seen.is_some(),
            };
            self.has_lost_renewal |= dates.latest().is_none() && change.renews_what_it_saw(self.ran);
        }
        self.reads += 1;
        let max_reruns = if self.took < time_left { MAX_RERUNS } else { SURE_RERUNS };
        let runs_again = self.has_lost_renewal || (self.is_stale && self.stale_runs < max_reruns);
        let rows = Vec::from_iter(self.keys.iter().zip(dates));
        let first = self.expire_first(&rows, now);
        self.hold_rounds += u32::from(first.is_none() && runs_again);
        first
            .or_else(|| runs_again.then(|| self.prepare_rerun(&rows, now, time_left)))
            .or_else(|| self.await_missed_dates(&rows, now))
            .or_else(|| self.gain_time(&rows, now))
            .unwrap_or_else(|| Conclusion::Save(self.own_writes(&rows, now)))
    }

    /// Clears the keys whose dates had come when the function ran, if it gives them others.
    fn expire_first(&self, rows: &[Row], now: Now) -> Option<Conclusion> {
        let mut first = BTreeMap::new();
        for &(key @ (&job, change), dates) in rows {
            let Some(date) = dates.latest().filter(|&date| change.follows(date, self.ran)) else { continue };
            let fence = date.fence(now);
            let sure = now.time + Duration::from_millis((date.at + SURE_AFTER).saturating_sub(now.date));
            let from = match now.lead_ms() >= SURE_LEAD {
                true => fence.min(sure.max(date.hold)),
                false => fence,
            };
            let from = from.max(date.settles);
            if now.time < from {
                return Some(Conclusion::Wait(from));
            }
            let record: &mut Fenced = first.entry(Bucket::of_expiry(job).guard()).or_default();
            if now.time < fence {
                record.fence = Some(now.time + SNAPSHOT_LAG);
            }
            self.editor(key, &mut record.writes).expire(&self.app, dates);
        }
        (!first.is_empty()).then_some(Conclusion::First(first))
    }

    /// Holds the renewed keys that would expire under the next run. That delays others, so it first tries without.
    fn prepare_rerun(&self, rows: &[Row], now: Now, time_left: Duration) -> Conclusion {
        let unheld = if self.took * MAX_RERUNS < time_left { UNHELD_RERUNS } else { 1 };
        let is_last_that_fits = (self.took..self.took * 5 / 2).contains(&time_left);
        let may_hold = |((_, change), dates): &Row| {
            (self.stale_runs >= unheld || is_last_that_fits)
                && !change.clears
                && dates.latest().is_none_or(|date| !change.keeps(date, self.ran))
        };
        let rows = Vec::from_iter(rows.iter().copied().filter(may_hold));
        let present = now.time.max(self.reached);
        let run =
            doubled(self.took * 5 / 4 + self.first_hold(), self.stale_runs.saturating_sub(UNHELD_RERUNS))
                .min(MAX_HELD_RUN);
        let ends_within = |&((_, change), dates): &Row, time: Duration| {
            let ends = dates.latest().map(|date| deadline(date, now).max(dates.hold));
            !change.clears && ends.is_some_and(|ends| ends <= present + time)
        };
        if let count @ 1.. = rows.iter().filter(|row| ends_within(row, run)).count() {
            let hold = (run + self.hold(count, now)).min(MAX_HOLD);
            let held =
                rows.iter().filter(|row| self.hold_rounds > ROUNDS_BEFORE_ALL || ends_within(row, hold));
            return self.first(held, |editor, (_, dates)| editor.hold(dates.hold.max(present + hold)));
        }
        let renewed = rows.iter().filter_map(|&((&job, change), dates)| {
            let date = dates.latest().filter(|&date| deadline(date, now) < dates.hold)?;
            assert!(!change.follows(date, self.ran), "a key whose date had come has not been cleared");
            Some((job, date.at))
        });
        Conclusion::RunAgain(StaleRuns { count: self.stale_runs + 1, renewed: renewed.collect() })
    }

    /// A request that has come too late for a date does not put that off.
    fn await_missed_dates(&self, rows: &[Row], now: Now) -> Option<Conclusion> {
        let deadlines =
            rows.iter().filter_map(|&(key, dates)| Some(deadline(key.1.races(dates, self.ran)?, now)));
        deadlines.filter(|&time| now.time < time && time <= self.missed_at).max().map(Conclusion::Wait)
    }

    /// If a fence has passed, a batch may be on its way to clear that key. This comes before it, and holds the keys whose
    /// fences are next.
    fn gain_time(&self, rows: &[Row], now: Now) -> Option<Conclusion> {
        let present = now.time.max(self.reached);
        let within = |time: Duration| {
            rows.iter().filter(move |row| self.fence(row, now).is_some_and(|fence| fence <= present + time))
        };
        within(if self.reads > 2 { doubled(self.first_hold(), self.reads) / 8 } else { Duration::ZERO })
            .next()?;
        let hold = self.hold(within(doubled(self.first_hold(), self.reads)).count(), now);
        Some(self.first(within(hold), |editor, (key, dates)| {
            match key.1.races(dates, self.ran).is_some_and(|date| date.has_come(now) && date.may_clear(now)) {
                true => editor.expire(&self.app, dates),
                false => editor.hold(dates.hold.max(present + hold)),
            }
        }))
    }

    fn first_hold(&self) -> Duration {
        FIRST_HOLD + HOLD_A_KEY * self.keys.len() as u32
    }

    /// Long enough to hold so many keys, to read the dates again, and to be saved.
    fn hold(&self, keys: usize, now: Now) -> Duration {
        let for_records = HOLD_A_RECORD * keys.min(RECORDS_IN_TURN) as u32;
        let for_lag = HOLD_FOR_LAG.min(2 * self.reached.since(now.time));
        (doubled(self.first_hold(), self.reads) + for_records + for_lag).min(MAX_HOLD)
    }

    /// Has each of these keys edited, under its bucket's guard.
    fn first<'a>(
        &self,
        rows: impl Iterator<Item = &'a Row<'a>>,
        edit: impl Fn(&mut Editor, Row),
    ) -> Conclusion {
        let mut first = BTreeMap::<_, Fenced>::new();
        for &row @ (key, _) in rows {
            let record = first.entry(Bucket::of_expiry(*key.0).guard()).or_default();
            edit(&mut self.editor(key, &mut record.writes), row);
        }
        Conclusion::First(first)
    }

    /// Until this cluster time nobody clears the key without having seen the request, if that matters to it.
    fn fence(&self, &((_, change), dates): &Row, now: Now) -> Option<Time> {
        let for_seen = change.races(dates, self.ran).map(|date| deadline(date, now));
        let for_unseen = change.asks.map(|_| now.time + FRESH);
        Some(for_seen.into_iter().chain(for_unseen).min()?.max(dates.hold))
    }

    fn own_writes(&self, rows: &[Row], now: Now) -> Fenced {
        let fence = rows.iter().filter_map(|row| self.fence(row, now)).min();
        assert!(fence.is_none_or(|fence| fence > now.time), "a request relies on a fence that has passed");
        let settles = fence.unwrap_or_default() + FRESH;
        let cleared = Vec::from_iter(self.keys.iter().filter(|(_, it)| it.clears).map(|(&job, _)| job));
        let mut writes = Vec::from_iter((!cleared.is_empty()).then(|| dates::forget(self.jobs, cleared)));
        for &(key @ (_, change), dates) in rows {
            let mut editor = self.editor(key, &mut writes);
            let kept = dates.latest().filter(|&date| change.keeps(date, self.ran));
            for date in dates.all().filter(|date| date.is_old || kept.is_none_or(|kept| kept.at != date.at)) {
                match change.clears || date.is_old {
                    true => editor.write_field(date, None),
                    false => editor.remove(date),
                }
            }
            let Some(at) = kept.map(|date| date.at).or(change.asks) else { continue };
            match kept.filter(|date| !date.is_old) {
                // It is written again, as a plain clear may be saved just before this.
                Some(date) => editor.put(Date { entry: Entry { settles, ..date.entry }, ..date }),
                None => {
                    editor.put(Date::new(at, Entry { asked: self.ran.date, lead: self.ran.lead(), settles }))
                }
            }
            if kept.is_none() || dates.settles.is_none() {
                editor.settle_at(settles);
            }
        }
        Fenced { writes, fence }
    }

    fn editor<'a>(&self, (&job, change): (&Uuid, &'a Change), writes: &'a mut Vec<Write>) -> Editor<'a> {
        Editor { jobs: self.jobs, job, key: &change.key, writes }
    }
}

fn doubled(time: Duration, times: u32) -> Duration {
    time * (1 << times.min(MAX_DOUBLINGS))
}

/// Until this cluster time, nobody clears the key for that date, even with no hold.
fn deadline(date: Date, now: Now) -> Time {
    let by_date = (now.lead().ms > 0).then(|| now.lead().soonest(date.at) + SNAPSHOT_LAG);
    by_date.into_iter().fold(Date { hold: Time::ZERO, ..date }.fence(now), Time::min)
}

impl Change {
    /// Whether it leaves the key with its `latest` date. An earlier one replaces that only if the function saw it, and
    /// was not just behind the request that gave it.
    fn keeps(&self, latest: Date, ran: Now) -> bool {
        // A request that was held up on its way has an old date, but a recent snapshot.
        let present = if ran.jumped.is_none() { ran.date.max(ran.time.as_millis()) } else { ran.date };
        let is_behind =
            |at| self.seen != Some(latest.at) || (at..=present + SKEW).contains(&latest.entry.asked);
        !self.clears && self.asks.is_some_and(|at| at == latest.at || (at < latest.at && is_behind(at)))
    }

    /// Whether it gives the key a new life, after the one that ended at `latest`.
    fn follows(&self, latest: Date, ran: Now) -> bool {
        !self.clears && !self.keeps(latest, ran) && latest.has_come(ran) && self.renewed != Some(latest.at)
    }

    fn renews_what_it_saw(&self, ran: Now) -> bool {
        let is_in_time = |at| at > ran.date || self.renewed == Some(at);
        !self.clears && self.asks > self.seen && self.seen.is_some_and(is_in_time)
    }

    /// The date before which it must be saved. To ask for one that has passed is right on either side of its expiry.
    fn races(&self, dates: &Dates, ran: Now) -> Option<Date> {
        dates.latest().filter(|&latest| latest.at > ran.date || !self.keeps(latest, ran))
    }
}
