//! Keys that are to be cleared at a date.
//!
//! A key's [`Dates`] say whether and when. Each date also has a field in a bucket, by which dispatchers find it. One step
//! takes a **batch** of the fields that are due in one bucket, and clears the keys whose latest dates those are.
//!
//! Invariant: **a date clears its key once.** Whatever clears a key for its date holds its bucket's guard, and has read its
//! dates in the attempt's view. So the ledger refuses it if another has been saved since.
//!
//! Invariant: **a request that repeats, replaces or cancels a date is saved before that clears the key, or knows that it has.**
//! A date has a **fence**, in cluster time. Such a request is stamped at or below the fence, or else reads the dates again, and
//! a batch clears the key only on a snapshot at or above it. A request that needs more time first saves a **hold**, which
//! moves the fence. See [`Changes`].
//!
//! Invariant: **so is a request that gives a date, even if it has not seen the one that clears the key.** It is stamped within
//! [`FRESH`] of the snapshot at which it read the dates, or within a hold. Any date that it missed was stamped above that
//! snapshot, and **settles** no sooner than `FRESH` after its stamp. A key is cleared only on a snapshot at which it has.

mod batch;
mod changes;
mod dates;
mod holds;
mod reading;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use batch::Batch;
pub use changes::{Changes, Conclusion, Fenced, RECORDS_IN_TURN, StaleRuns};
pub use dates::Dates;
use dates::{Date, Entry};
use hence_causal::{Time, rules};
use hence_lattice::{Family, Kind, Op, Text, Write};
use hence_wire::map::NodeId;
use hence_wire::message::dispatch::{Action, Progress, Task};
pub use reading::Reading;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Now;
use crate::queue::{Bucket, Field};

/// Stands for a function's name in a batch's task, and so in metrics.
const FUNCTION: &str = "family.clear";
/// The most expiries in a batch, and about the most bytes.
pub const MAX_BATCH: usize = 1000;
const MAX_BATCH_BYTES: usize = 256 << 10;
/// Well above a snapshot's usual age at a commit. A date that is given less than twice this before it comes is late by the rest.
pub const FRESH: Duration = Duration::from_millis(150);
/// The starter that is reported of a batch which saved nothing, as another had come first.
pub const OUTRUN: NodeId = NodeId::MAX;

/// The key that is to be cleared. It has no name of an app, so that it can be imported into any.
#[derive(Clone, Serialize, Deserialize)]
pub struct Expiry {
    pub family: Text,
    pub kind: Kind,
    pub id: Text,
}

/// A field's value. This is part of the disk format.
#[derive(Serialize, Deserialize)]
struct Queued {
    #[serde(flatten)]
    key: Expiry,
    /// `None` if it is from before keys had [`Dates`].
    entry: Option<Entry>,
    /// A hint for dispatchers: the key is held, or has not settled, until then.
    #[serde(default)]
    hold: Time,
}

impl Expiry {
    /// Its id as a job.
    pub fn job(&self) -> Uuid {
        Uuid::from_bytes(blake3::hash(crate::to_json(self).as_bytes()).as_bytes().as_chunks().0[0])
    }

    /// Stands for a `clear` with a date among a function's writes, until [`Changes::take`] takes it out.
    pub(crate) fn write(&self, jobs: Family, at: u64) -> Write {
        let job = self.job();
        Bucket::of_old_expiry(job).write(jobs, Field { at, job, step: 0 }, Some(crate::to_json(self)))
    }

    /// The key and the field's name, if a write to an app's jobs sets an expiry.
    fn set_by(write: &Write) -> Option<(Expiry, &str)> {
        let Op::AssignField(name, Some(json)) = &write.op else { return None };
        Bucket::with_id(write.ids.first()?).filter(|bucket| bucket.has_expiries())?;
        Some((serde_json::from_str(json).ok()?, name))
    }
}

/// The family in which a write to the jobs of `app` sets an expiry, if it sets one.
pub fn family_set_by(write: &Write, app: &str) -> Option<Family> {
    Expiry::set_by(write).map(|(Expiry { family, kind, .. }, _)| Family::new(app, &family, kind))
}

/// Whether a field's value is an expiry in the `family` of this name.
pub fn is_of(family: &str, json: &str) -> bool {
    serde_json::from_str(json).is_ok_and(|expiry: Expiry| expiry.family == family)
}

/// The cluster time that a field with this date and value waits for, if the clocks stay as they are `now`.
pub fn ripe(at: u64, json: &str, now: Now) -> Time {
    match serde_json::from_str(json) {
        Ok(Queued { entry: Some(entry), hold, .. }) => {
            let date = Date { hold: dates::if_own(hold, now.time), ..Date::new(at, entry) };
            entry.lead.ripe(at, now).max(date.fence(now))
        }
        _ => Time::from_millis(at),
    }
}

/// The writes that remove a bucket's field and its key's dates, if that is an expiry in the `family` of this name.
pub fn cancel_if_of(family: &str, jobs: Family, bucket: Bucket, (name, json): (&str, &str)) -> Vec<Write> {
    if !is_of(family, json) || !rules::holds(882) {
        return Vec::new();
    }
    let dates = Field::parse(name).map(|field| dates::forget(jobs, [field.job]));
    dates.into_iter().chain([bucket.write(jobs, name, None)]).collect()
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
