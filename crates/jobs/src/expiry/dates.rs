//! The dates at which one key is to be cleared. This is part of the disk format.
//!
//! They are a map in the app's jobs, under an id that is no bucket's. A request replaces the dates that it sees, so there
//! are several only after concurrent requests. Then the latest counts.

use std::collections::BTreeMap;

use hence_causal::Time;
use hence_lattice::{Family, Json, Op, Text, Write};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Expiry, Queued};
use crate::lead::{FOREIGN, SNAPSHOT_LAG};
use crate::queue::{Bucket, Field};
use crate::{Lead, Now};

/// Names the key's hold. It lies apart from the dates, so that only those who have the bucket's guard write it.
const HOLD: &str = "hold";

/// What a key keeps with each of its dates.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The date of the request that gave it. Its field has this for a step, so a batch that drops an earlier one leaves it.
    pub asked: u64,
    #[serde(default, skip_serializing_if = "Lead::is_none")]
    pub lead: Lead,
}

/// One of a key's dates.
#[derive(Clone, Copy)]
pub(super) struct Date {
    pub at: u64,
    pub entry: Entry,
    /// The key's.
    pub hold: Option<Time>,
}

impl Date {
    pub fn held_until(self, now: Now) -> Time {
        self.hold.filter(|&hold| hold <= now.time + FOREIGN).unwrap_or_default()
    }

    pub fn fence(self, now: Now) -> Time {
        self.entry.lead.bearing_on(self.at, now).soonest(self.at).max(self.held_until(now))
    }

    /// Whether a request takes it to have come. Unlike a dispatcher, that cannot wait to see whether a downtime was one.
    pub fn has_come(self, now: Now) -> bool {
        let lead = self.entry.lead.bearing_on(self.at, now);
        let is_ripe = lead.ripe(self.at, now) <= now.time + SNAPSHOT_LAG;
        self.at <= now.date && (is_ripe || (now.jumped.is_none() && lead.ms >= 0))
    }
}

/// One key's.
#[derive(Default)]
pub struct Dates {
    entries: BTreeMap<u64, Entry>,
    hold: Option<Time>,
}

impl Dates {
    /// Takes all of a map's names and values.
    pub fn parse<'a>(fields: impl IntoIterator<Item = (&'a str, &'a str)>) -> Dates {
        let mut dates = Dates::default();
        for (name, json) in fields {
            match name {
                HOLD => dates.hold = serde_json::from_str(json).ok(),
                _ => dates.entries.extend(
                    name.parse()
                        .ok()
                        .zip(serde_json::from_str::<Entry>(json).ok())
                        .filter(|&(at, _): &(u64, _)| at <= crate::MAX_DATE),
                ),
            }
        }
        dates
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Date> {
        self.entries.iter().map(|(&at, &entry)| Date { at, entry, hold: self.hold })
    }

    /// The one that counts.
    pub(super) fn latest(&self) -> Option<Date> {
        self.all().last()
    }
}

pub(super) fn id(job: Uuid) -> Text {
    format!("@{}", job.simple()).into()
}

/// Whether an id in an app's jobs holds a key's dates.
pub fn is_dates_id(id: &str) -> bool {
    id.strip_prefix('@').is_some_and(|job| Uuid::try_parse(job).is_ok())
}

/// The write that drops all the dates of some keys, seen or not. A field that this leaves behind clears nothing.
pub(super) fn forget(jobs: Family, keys: impl IntoIterator<Item = Uuid>) -> Write {
    Write { family: jobs, op: Op::Clear, ids: keys.into_iter().map(id).collect() }
}

/// Changes one key's dates, and their fields along with them.
pub(super) struct Editor<'a> {
    pub jobs: Family,
    pub job: Uuid,
    pub key: &'a Expiry,
    pub writes: &'a mut Vec<Write>,
}

impl Editor<'_> {
    pub fn put(&mut self, date: Date) {
        self.write_entry(date.at, Some(crate::to_json(&date.entry)));
        self.put_field(date);
    }

    pub fn remove(&mut self, date: Date) {
        self.write_entry(date.at, None);
        self.write_field(date, None);
    }

    pub fn hold(&mut self, date: Date, until: Time) {
        self.write_entry(HOLD, Some(crate::to_json(&until)));
        self.put_field(Date { hold: Some(until), ..date });
    }

    /// Clears the key, which is of `app`, and all its dates.
    pub fn expire(&mut self, app: &str, dates: &Dates) {
        dates.all().for_each(|date| self.write_field(date, None));
        let Expiry { family, kind, id } = self.key;
        let clear =
            Write { family: Family::new(app, family, *kind), op: Op::Clear, ids: [id.clone()].into() };
        self.writes.extend([clear, forget(self.jobs, [self.job])]);
    }

    fn write_entry(&mut self, name: impl ToString, json: Option<Json>) {
        let op = Op::AssignField(name.to_string().into(), json);
        self.writes.push(Write { family: self.jobs, op, ids: [id(self.job)].into() });
    }

    pub fn put_field(&mut self, date: Date) {
        let queued = Queued { key: self.key.clone(), entry: Some(date.entry), hold: date.hold };
        self.write_field(date, Some(crate::to_json(&queued)));
    }

    pub fn write_field(&mut self, date: Date, json: Option<Json>) {
        let field = Field { at: date.at, job: self.job, step: date.entry.asked };
        self.writes.push(Bucket::of_expiry(self.job).write(self.jobs, field, json));
    }
}
