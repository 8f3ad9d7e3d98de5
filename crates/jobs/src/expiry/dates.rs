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
use crate::Lead;
use crate::queue::{Bucket, Field};

/// Ends the name of a date that has been asked for again. The two entries do not overwrite each other.
const REPEAT: &str = "+";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The date of the request that gave it. Its field has this for a step, so a batch that drops an earlier one leaves it.
    pub asked: u64,
    #[serde(default, skip_serializing_if = "Lead::is_none")]
    pub lead: Lead,
    /// A repeat counts only if it is left alone, as it is if it was saved after its date had cleared the key.
    #[serde(skip)]
    pub is_repeat: bool,
}

/// One key's, by date.
#[derive(Default)]
pub struct Dates(pub(super) BTreeMap<u64, Entry>);

impl Dates {
    /// Takes all of a map's names and values, in order.
    pub fn parse<'a>(fields: impl IntoIterator<Item = (&'a str, &'a str)>) -> Dates {
        let mut dates = BTreeMap::new();
        for (name, json) in fields {
            let repeated = name.strip_suffix(REPEAT);
            if let (Ok(at), Ok(entry)) = (repeated.unwrap_or(name).parse(), serde_json::from_str(json)) {
                dates.entry(at).or_insert(Entry { is_repeat: repeated.is_some(), ..entry });
            }
        }
        Dates(dates)
    }

    /// The date that counts, with its fence.
    pub(super) fn latest(&self) -> Option<(u64, Entry, Time)> {
        self.0.last_key_value().map(|(&at, &entry)| (at, entry, entry.lead.time_of(at)))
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
    pub fn put(&mut self, at: u64, entry: Entry) {
        self.write_entry(at, entry.is_repeat, Some(entry));
        self.put_field(at, entry);
    }

    pub fn remove(&mut self, at: u64, entry: Entry) {
        [false, true].into_iter().for_each(|is_repeat| self.write_entry(at, is_repeat, None));
        self.write_field(at, entry, None);
    }

    /// Clears the key, which is of `app`, and all its dates.
    pub fn expire(&mut self, app: &str, dates: &Dates) {
        dates.0.iter().for_each(|(&at, &entry)| self.write_field(at, entry, None));
        let Expiry { family, kind, id } = self.key;
        let clear =
            Write { family: Family::new(app, family, *kind), op: Op::Clear, ids: [id.clone()].into() };
        self.writes.extend([clear, forget(self.jobs, [self.job])]);
    }

    pub fn write_entry(&mut self, at: u64, is_repeat: bool, entry: Option<Entry>) {
        let name = format!("{at}{}", if is_repeat { REPEAT } else { "" });
        let op = Op::AssignField(name.into(), entry.as_ref().map(crate::to_json));
        self.writes.push(Write { family: self.jobs, op, ids: [id(self.job)].into() });
    }

    pub fn put_field(&mut self, at: u64, entry: Entry) {
        let queued = Queued { key: self.key.clone(), lead: Some(entry.lead) };
        self.write_field(at, entry, Some(crate::to_json(&queued)));
    }

    pub fn write_field(&mut self, at: u64, entry: Entry, json: Option<Json>) {
        let field = Field { at, job: self.job, step: entry.asked };
        self.writes.push(Bucket::of_expiry(self.job).write(self.jobs, field, json));
    }
}
