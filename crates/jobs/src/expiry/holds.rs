//! Until when keys may not be cleared, as requests for them are on their way. This is part of the disk format.
//!
//! A bucket's holds are a map in the app's jobs, apart from its keys' dates, so that no clear undoes one. They are written only
//! under the bucket's guard, so whoever clears a key after a hold has seen it.

use hence_causal::Time;
use hence_lattice::{Family, Op, Text, Write};
use uuid::Uuid;

use crate::queue::Bucket;

/// A bucket's keys share so many holds. So none need ever be removed, and none tells of a key that has gone.
const SLOTS: usize = 32;

/// One bucket's.
#[derive(Default)]
pub(super) struct Holds([Time; SLOTS]);

impl Holds {
    pub fn add(&mut self, name: &str, json: &str) {
        if let Some(hold) = name.parse().ok().and_then(|slot: usize| self.0.get_mut(slot)) {
            *hold = serde_json::from_str(json).unwrap_or_default();
        }
    }

    pub fn of(&self, job: Uuid) -> Time {
        self.0[slot(job)]
    }
}

fn slot(job: Uuid) -> usize {
    usize::from(job.as_bytes()[0]) % SLOTS
}

pub(super) fn id(bucket: Bucket) -> Text {
    format!("@{}", bucket.id()).into()
}

pub(super) fn write(jobs: Family, job: Uuid, until: Time) -> Write {
    let op = Op::AssignField(slot(job).to_string().into(), Some(crate::to_json(&until)));
    Write { family: jobs, op, ids: [id(Bucket::of_expiry(job))].into() }
}
