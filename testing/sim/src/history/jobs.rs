//! What the ledgers have published of jobs: their fields, and what `jobs.js` reports of each run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::{Stamp, Time};
use hence_jobs::queue::{Bucket, Field, Stored};
use hence_jobs::{Hidden, outgoing, timer};
use hence_lattice::{Family, Kind, Op, Record, Text};
use hence_wire::map::Timer;
use hence_wire::message::dispatch::Order;
use serde::Deserialize;

use super::RunId;
use crate::workload::APP;

/// As in `jobs.js`.
const TIMER: Timer = Timer::Every(300);

/// What must count once at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Work {
    /// The run's own job, or at depth 1 the job of that.
    Job(RunId, u8),
    /// What follows the response to the run's request.
    Answer(RunId),
    /// In this period.
    Timer(u64),
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    pub of: Work,
    pub saw_cause: bool,
    pub is_early: bool,
    /// The value of its guard, and how many had held that, itself included.
    pub turn: Option<(u8, u64)>,
}

/// A request that has reached the outside.
pub struct Received {
    pub run: RunId,
    pub key: Vec<u8>,
    /// How many calls clients had sent by then.
    pub sends_before: usize,
}

pub struct Jobs {
    /// Whether the app is that of `sends.js`.
    pub has_sends: bool,
    pub received: Vec<Received>,
    /// The jobs that are requests, or were.
    pub requests: BTreeSet<u128>,
    pub reports: BTreeMap<Stamp, Report>,
    /// The functions whose jobs have had a try counted against them.
    pub throwers: BTreeSet<Text>,
    /// Whether each record put or removed a field.
    pub fields: BTreeSet<(Stamp, Bucket, Field, bool)>,
    timer_states: BTreeMap<Stamp, timer::State>,
    /// That of the last request to be sent to an executor.
    pub date: Time,
    /// Some of those that dispatchers have sent.
    pub orders: Vec<Order>,
    /// The records that leaders have sent to members, saved or not, until they are published.
    stamped: BTreeMap<Stamp, Arc<Record>>,
    families: [Family; 3],
}

impl Jobs {
    pub fn new(has_sends: bool) -> Jobs {
        Jobs {
            has_sends,
            received: Vec::new(),
            requests: BTreeSet::new(),
            reports: BTreeMap::new(),
            throwers: BTreeSet::new(),
            fields: BTreeSet::new(),
            timer_states: BTreeMap::new(),
            date: Time::ZERO,
            orders: Vec::new(),
            stamped: BTreeMap::new(),
            families: [
                Family::new(APP, "Reports", Kind::Register),
                Hidden::Jobs.family(APP),
                Hidden::Timers.family(APP),
            ],
        }
    }

    pub fn note_stamped(&mut self, record: &Arc<Record>) {
        self.stamped.insert(record.stamp(), record.clone());
    }

    /// Takes any part of a record, and with it the rest, which may be published only later.
    pub fn note(&mut self, record: &Record) {
        let ([reports, jobs, timers], stamp) = (self.families, record.stamp());
        let whole = self.stamped.remove(&stamp);
        let writes = &whole.as_deref().unwrap_or(record).writes;
        for write in writes {
            match &write.op {
                Op::Assign(Some(json)) if write.family == reports => {
                    self.reports
                        .entry(stamp)
                        .or_insert_with(|| serde_json::from_str(json).expect("it is a report"));
                }
                Op::Assign(Some(json)) if write.family == timers => {
                    self.timer_states.extend(timer::State::parse(json).map(|state| (stamp, state)));
                }
                Op::AssignField(name, job) if write.family == jobs => {
                    let place = Bucket::with_id(&write.ids[0]).zip(Field::parse(name));
                    match job.as_deref().and_then(Stored::parse) {
                        Some(job) if job.task.function == outgoing::FUNCTION => {
                            self.requests.extend(place.map(|(_, field)| field.job.as_u128()))
                        }
                        Some(job) if job.progress.tries > 0 => _ = self.throwers.insert(job.task.function),
                        _ => {}
                    }
                    self.fields.extend(place.map(|(bucket, field)| (stamp, bucket, field, job.is_some())));
                }
                _ => {}
            }
        }
    }

    /// Of every record that makes a job or takes a step.
    pub fn stamps(&self) -> impl Iterator<Item = Stamp> {
        self.fields.iter().map(|&(stamp, ..)| stamp).chain(self.timer_states.keys().copied())
    }

    pub fn stored(&self) -> BTreeSet<(Bucket, Field)> {
        let mut waiting = BTreeSet::new();
        for &(_, bucket, field, is_put) in &self.fields {
            _ = if is_put { waiting.insert((bucket, field)) } else { waiting.remove(&(bucket, field)) };
        }
        waiting
    }

    /// The date from which each job that is stored is due, in milliseconds, if it has waited long enough by `now`.
    pub fn waiting(&self, now: Time) -> Vec<u64> {
        self.stored()
            .into_iter()
            .filter(|(bucket, field)| !bucket.is_timed() || Time::from_millis(field.at) <= now)
            .map(|(bucket, field)| if bucket.is_timed() { field.at } else { 0 })
            .collect()
    }

    /// The same for the timer.
    pub fn timer_due(&self) -> u64 {
        self.timer_states.values().next_back().copied().unwrap_or_default().next(&TIMER).1
    }

    pub fn go_back_to(&mut self, cut: Time) {
        self.stamped.clear();
        self.orders.clear();
        self.reports.retain(|stamp, _| stamp.time() <= cut);
        self.fields.retain(|(stamp, ..)| stamp.time() <= cut);
        self.timer_states.retain(|stamp, _| stamp.time() <= cut);
    }
}
