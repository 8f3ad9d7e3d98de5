//! What a request's clears do to the keys' dates.
//!
//! The dates are read once the function has run, and again each time that its attempt comes too late for a fence. The
//! function itself runs again only if a key to which it gives a date has expired under it.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Family, Op, Text, Write};
use hence_wire::map::Declaration;
use uuid::Uuid;

use super::Expiry;
use super::dates::{self, Date, Dates, Editor, Entry};
use crate::lead::{FOREIGN, SNAPSHOT_LAG};
use crate::queue::{Bucket, Field};
use crate::{Hidden, Now};

/// Two executors' dates differ by less than so many milliseconds.
const SKEW: u64 = 2000;
/// After a downtime a fence may be an hour behind its date. Requests that see such a lead keep to the date instead. So one
/// that sees at least `SURE_LEAD` may clear the key `SETTLED` after it, in milliseconds, if its snapshot is fresh.
const SURE_LEAD: i64 = 28_000;
const SETTLED: u64 = 5000;
/// A hold doubles each time that the dates are read, and leaves time for each key, and each record that must be saved first.
const FIRST_HOLD: Duration = Duration::from_millis(50);
const HOLD_A_KEY: Duration = Duration::from_micros(20);
const MAX_DOUBLINGS: u32 = 7;
const HOLD_A_RECORD: Duration = Duration::from_millis(20);

/// What a request does to one key.
struct Change {
    key: Expiry,
    /// Whether it has a plain clear.
    clears: bool,
    /// The last date that it asks for after any.
    asks: Option<u64>,
    /// The key's date in the function's own view.
    seen: Option<u64>,
}

/// The keys whose dates a request may change. Those must be read before its attempt is made.
pub struct Changes {
    app: Text,
    jobs: Family,
    keys: BTreeMap<Uuid, Change>,
    /// When the function ran.
    ran: Now,
    /// How often the dates have been read.
    reads: u32,
    /// Whether a key has expired under the function.
    is_stale: bool,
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
    RunAgain,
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
    ) -> Changes {
        let (jobs, mut keys, mut names) = (Hidden::Jobs.family(app), BTreeMap::new(), BTreeMap::new());
        let mut add = |key: Expiry, asks: Option<u64>| {
            let change = keys.entry(key.job()).or_insert(Change { key, clears: false, asks, seen: None });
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
        Changes { app: app.into(), jobs, keys, ran, reads: 0, is_stale: false }
    }

    /// Where the keys' dates are.
    pub fn to_read(&self) -> (Family, Vec<Text>) {
        (self.jobs, self.keys.keys().copied().map(dates::id).collect())
    }

    /// Takes those dates, in the same order, as they are in a view with the snapshot `now.time`. If the function may not
    /// run again, its writes follow any expiry that it has missed.
    pub fn conclude(&mut self, dates: &[Dates], now: Now, may_run_again: bool) -> Conclusion {
        assert_eq!(dates.len(), self.keys.len(), "a key's dates have not been read");
        for (change, dates) in self.keys.values_mut().zip(dates) {
            if self.reads == 0 {
                change.seen = dates.latest().map(|date| date.at);
            }
            self.is_stale |= match dates.latest() {
                Some(date) => change.follows(date, self.ran),
                None => !change.clears && change.seen.is_some(),
            };
        }
        self.reads += 1;
        let rows = Vec::from_iter(self.keys.iter().zip(dates));
        self.expire_first(&rows, now)
            .or_else(|| (self.is_stale && may_run_again).then_some(Conclusion::RunAgain))
            .or_else(|| self.gain_time(&rows, now))
            .unwrap_or_else(|| Conclusion::Save(self.own_writes(&rows, now)))
    }

    /// Clears the keys whose dates had come when the function ran, if it gives them others.
    fn expire_first(&self, rows: &[Row], now: Now) -> Option<Conclusion> {
        let mut first = BTreeMap::new();
        for &(key @ (&job, change), dates) in rows {
            let Some(date) = dates.latest().filter(|&date| change.follows(date, self.ran)) else { continue };
            let fence = date.fence(now);
            let settled = now.time + Duration::from_millis((date.at + SETTLED).saturating_sub(now.date));
            let from = match now.lead_ms() >= SURE_LEAD {
                true => fence.min(settled.max(date.held_until(now))),
                false => fence,
            };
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

    /// If a fence has passed, a batch may be on its way to clear that key. This comes before it, and holds the keys whose
    /// fences are next.
    fn gain_time(&self, rows: &[Row], now: Now) -> Option<Conclusion> {
        let within = |time: Duration| {
            let dated =
                rows.iter().filter_map(|&(key, dates)| Some((key, dates, key.1.races(dates, self.ran)?)));
            dated.filter(move |&(.., date)| deadline(date, now) <= now.time + time)
        };
        let hold = (FIRST_HOLD + HOLD_A_KEY * rows.len() as u32) * (1 << self.reads.min(MAX_DOUBLINGS));
        within(if self.reads > 2 { hold / 8 } else { Duration::ZERO }).next()?;
        let hold = (hold + HOLD_A_RECORD * within(hold).count() as u32).min(FOREIGN / 2);
        let mut first = BTreeMap::<_, Fenced>::new();
        for (key, dates, date) in within(hold) {
            let record = first.entry(Bucket::of_expiry(*key.0).guard()).or_default();
            let mut editor = self.editor(key, &mut record.writes);
            match date.has_come(now) && date.fence(now) <= now.time {
                true => editor.expire(&self.app, dates),
                false => editor.hold(date, now.time + hold),
            }
        }
        Some(Conclusion::First(first))
    }

    fn own_writes(&self, rows: &[Row], now: Now) -> Fenced {
        let cleared = Vec::from_iter(self.keys.iter().filter(|(_, it)| it.clears).map(|(&job, _)| job));
        let mut writes = Vec::from_iter((!cleared.is_empty()).then(|| dates::forget(self.jobs, cleared)));
        let mut deadlines = Vec::new();
        for &(key @ (_, change), dates) in rows {
            let mut editor = self.editor(key, &mut writes);
            let kept = dates.latest().filter(|&date| change.keeps(date, self.ran));
            for date in dates.all().filter(|date| kept.is_none_or(|kept| kept.at != date.at)) {
                match change.clears {
                    true => editor.write_field(date, None),
                    false => editor.remove(date),
                }
            }
            // One that is kept is written again, as a plain clear may be saved just before this.
            let entry = Entry { asked: self.ran.date, lead: self.ran.lead() };
            if let Some(date) = kept.or(change.asks.map(|at| Date { at, entry, hold: None })) {
                editor.put(date);
            }
            deadlines.extend(change.races(dates, self.ran).map(|date| deadline(date, now)));
        }
        let fence = deadlines.into_iter().min();
        assert!(fence.is_none_or(|fence| fence > now.time), "a request relies on a fence that has passed");
        Fenced { writes, fence }
    }

    fn editor<'a>(&self, (&job, change): (&Uuid, &'a Change), writes: &'a mut Vec<Write>) -> Editor<'a> {
        Editor { jobs: self.jobs, job, key: &change.key, writes }
    }
}

/// Until this cluster time, nobody clears the key for that date.
fn deadline(date: Date, now: Now) -> Time {
    let by_date = (now.lead().ms > 0).then(|| now.lead().soonest(date.at) + SNAPSHOT_LAG);
    by_date.into_iter().fold(date.fence(now), Time::min).max(date.held_until(now))
}

impl Change {
    /// Whether it leaves the key with its `latest` date. An earlier one replaces that only if the function saw it, and
    /// was not just behind the request that gave it.
    fn keeps(&self, latest: Date, ran: Now) -> bool {
        let is_behind =
            |at| self.seen != Some(latest.at) || (at..=ran.date + SKEW).contains(&latest.entry.asked);
        !self.clears && self.asks.is_some_and(|at| at == latest.at || (at < latest.at && is_behind(at)))
    }

    /// Whether it gives the key a new life, after the one that ended at `latest`.
    fn follows(&self, latest: Date, ran: Now) -> bool {
        !self.clears && !self.keeps(latest, ran) && latest.has_come(ran)
    }

    /// The date before which it must be saved. To ask for one that has passed is right on either side of its expiry.
    fn races(&self, dates: &Dates, ran: Now) -> Option<Date> {
        dates.latest().filter(|&latest| latest.at > ran.date || !self.keeps(latest, ran))
    }
}
