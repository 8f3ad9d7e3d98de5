//! The dates at which one key is to be cleared. This is part of the disk format.
//!
//! They are a map in the app's jobs, under an id that is no bucket's. A request replaces the dates that it sees, so there
//! are several only after concurrent requests. Then the latest counts.

use hence_causal::Time;
use hence_lattice::{Family, Json, Op, Text, Write};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Expiry, Queued, holds};
use crate::lead::{FOREIGN, SNAPSHOT_LAG};
use crate::queue::{Bucket, Field};
use crate::{Lead, Now};

/// Names the time at which the key's last new date settles. Repeats leave it, or a busy key would never settle.
const SETTLES: &str = "settles";

/// What a key keeps with each of its dates.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The date of the request that gave it. Its field has this for a step, so a batch that drops an earlier one leaves it.
    pub asked: u64,
    #[serde(default, skip_serializing_if = "Lead::is_none")]
    pub lead: Lead,
    /// When its last write settles. That counts if the key has no such time, as a repeat has brought the date back after a clear.
    #[serde(default)]
    pub settles: Time,
}

/// One of a key's dates.
#[derive(Clone, Copy)]
pub(super) struct Date {
    pub at: u64,
    pub entry: Entry,
    /// The key's.
    pub hold: Time,
    pub settles: Time,
    /// Whether it is from before keys had dates, and so only a field in an old bucket.
    pub is_old: bool,
}

/// A stored time, unless it has been imported from another cluster. `seen` is at or above the stamp of its record.
pub(super) fn if_own(time: Time, seen: Time) -> Time {
    if time <= seen + FOREIGN { time } else { Time::ZERO }
}

impl Date {
    pub fn new(at: u64, entry: Entry) -> Date {
        Date { at, entry, hold: Time::ZERO, settles: entry.settles, is_old: false }
    }

    pub fn fence(self, now: Now) -> Time {
        self.entry.lead.bearing_on(self.at, now).soonest(self.at).max(self.hold)
    }

    /// Whether the snapshot `now.time` has every request that relies on its key not being cleared for it.
    pub fn may_clear(self, now: Now) -> bool {
        self.fence(now).max(self.settles) <= now.time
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
    /// The latest is last.
    all: Vec<Date>,
    pub(super) hold: Time,
    pub(super) settles: Option<Time>,
}

impl Dates {
    /// Takes a field of the key's map.
    pub(super) fn add(&mut self, name: &str, json: &str) {
        if name == SETTLES {
            self.settles = serde_json::from_str(json).ok();
        } else if let (Ok(at @ ..=crate::MAX_DATE), Ok(entry)) = (name.parse(), serde_json::from_str(json)) {
            self.all.push(Date::new(at, entry));
        }
    }

    pub(super) fn add_old(&mut self, field: Field) {
        let entry = Entry { asked: field.step, ..Entry::default() };
        self.all.push(Date { is_old: true, ..Date::new(field.at, entry) });
    }

    /// Once all have been added, from a view with this `ceiling`.
    pub(super) fn complete(mut self, hold: Time, ceiling: Time) -> Dates {
        self.hold = if_own(hold, ceiling);
        self.all.sort_by_key(|date| (date.at, !date.is_old));
        for date in &mut self.all {
            (date.hold, date.settles) = (self.hold, if_own(self.settles.unwrap_or(date.settles), ceiling));
        }
        self
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Date> {
        self.all.iter().copied()
    }

    /// The one that counts.
    pub(super) fn latest(&self) -> Option<Date> {
        self.all.last().copied()
    }
}

pub(super) fn id(job: Uuid) -> Text {
    format!("@{}", job.simple()).into()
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

    pub fn hold(&mut self, until: Time) {
        self.writes.push(holds::write(self.jobs, self.job, until));
    }

    pub fn settle_at(&mut self, time: Time) {
        self.write_entry(SETTLES, Some(crate::to_json(&time)));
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
        let queued =
            Queued { key: self.key.clone(), entry: Some(date.entry), hold: date.hold.max(date.settles) };
        self.write_field(date, Some(crate::to_json(&queued)));
    }

    pub fn write_field(&mut self, date: Date, json: Option<Json>) {
        let field = Field { at: date.at, job: self.job, step: date.entry.asked };
        assert!(!date.is_old || json.is_none(), "an old bucket is given a field");
        let bucket = if date.is_old { Bucket::of_old_expiry(self.job) } else { Bucket::of_expiry(self.job) };
        self.writes.push(bucket.write(self.jobs, field, json));
    }
}
