//! Keys that are to be cleared at a date.
//!
//! An expiry is a job that is named by its date and its key, so to ask for it again adds nothing. One step takes a
//! **batch** of those that are due in one bucket: its record removes their fields, and clears their keys.
//!
//! Invariant: **a key is cleared only by a record that removes a field which was there.** Batches overlap and names come
//! back, so receipts cannot show that. A step holds its bucket's guard instead, and its view is just the snapshot at which
//! the batch was read. So the ledger refuses it if any other batch of that bucket has been saved since.

use hence_causal::{Time, rules};
use hence_lattice::{Family, Kind, Op, Text, Write};
use hence_wire::map::NodeId;
use hence_wire::message::dispatch::{Action, Progress, Task};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::queue::{Bucket, Field};

/// Stands for a function's name in a batch's task, and so in metrics.
const FUNCTION: &str = "family.clear";
/// The most expiries in a batch, and about the most bytes.
pub const MAX_BATCH: usize = 1000;
const MAX_BATCH_BYTES: usize = 256 << 10;
/// The starter that is reported of a batch which saved nothing, as another had come first.
pub const OUTRUN: NodeId = NodeId::MAX;

/// A field's value. This is part of the disk format. It has no name of an app, so that it can be imported into any.
#[derive(Serialize, Deserialize)]
pub struct Expiry {
    pub family: Text,
    pub kind: Kind,
    pub id: Text,
}

impl Expiry {
    pub(crate) fn write(&self, jobs: Family, at: u64) -> Write {
        let json = crate::to_json(self);
        let job = Uuid::from_bytes(blake3::hash(json.as_bytes()).as_bytes().as_chunks().0[0]);
        Bucket::of_expiry(job).write(jobs, Field { at, job, step: 0 }, Some(json))
    }
}

/// The family in which a write to the jobs of `app` sets an expiry, if it sets one.
pub fn family_set_by(write: &Write, app: &str) -> Option<Family> {
    let Op::AssignField(_, Some(json)) = &write.op else { return None };
    Bucket::with_id(write.ids.first()?).filter(|bucket| bucket.has_expiries())?;
    serde_json::from_str(json).ok().map(|Expiry { family, kind, .. }| Family::new(app, &family, kind))
}

/// Whether a field's value is an expiry in the `family` of this name.
pub fn is_of(family: &str, json: &str) -> bool {
    serde_json::from_str(json).is_ok_and(|expiry: Expiry| expiry.family == family)
}

/// The write that removes a bucket's field, if that is an expiry in the `family` of this name.
pub fn cancel_if_of(family: &str, jobs: Family, bucket: Bucket, (name, json): (&str, &str)) -> Option<Write> {
    (is_of(family, json) && rules::holds(882)).then(|| bucket.write(jobs, name, None))
}

/// The step that takes the first of these names and values, which a bucket had at the snapshot `read_at`.
pub fn batch<'a>(
    bucket: Bucket,
    due: impl Iterator<Item = (&'a str, &'a str)>,
    read_at: Time,
) -> (Action, Progress, Task) {
    let mut bytes = 0;
    let fitting = due.take(MAX_BATCH).take_while(|(_, json)| {
        bytes += json.len();
        bytes - json.len() < MAX_BATCH_BYTES
    });
    let arguments = crate::to_json(&(bucket.id(), Vec::from_iter(fitting)));
    let progress = Progress { guard: Some(bucket.guard()), ..Progress::default() };
    (Action::Expire { read_at }, progress, Task { function: FUNCTION.into(), arguments, user: None })
}

/// The writes of a [`batch`]. A value that does not parse, as an import's may not, clears nothing.
pub(crate) fn conclude(app: &str, jobs: Family, batch: &Task) -> Vec<Write> {
    let (bucket, fields): (Text, Vec<(Text, String)>) =
        serde_json::from_str(&batch.arguments).unwrap_or_default();
    let writes = fields.into_iter().flat_map(|(name, json)| {
        let clear = serde_json::from_str(&json).ok().map(|Expiry { family, kind, id }| Write {
            family: Family::new(app, &family, kind),
            op: Op::Clear,
            ids: [id].into(),
        });
        [Write { family: jobs, op: Op::AssignField(name, None), ids: [bucket.clone()].into() }]
            .into_iter()
            .chain(clear)
    });
    writes.collect()
}
