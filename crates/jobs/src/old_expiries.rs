//! Reads the expiries that earlier releases kept as jobs, and makes the writes that put each date into its key.
//!
//! They lie in an app's `$jobs`, under ids that are no [bucket](crate::queue::Bucket)'s. Each has a field that names its key,
//! in one of the two **queues** of that key's **slot**:
//!
//! - In the first queue, which 929ce747 wrote, the field's name has the date.
//! - For the second, which 6e8331e6 wrote, the key has a map of its dates. A field may have outlived its date.
//!
//! Of all a key's dates the latest counts.

use std::collections::BTreeMap;
use std::ops::Range;

use hence_causal::Time;
use hence_lattice::{Family, Kind, Op, Text, Write};
use hence_wire::import::Phase;
use hence_wire::map::{App, Map};
use serde::Deserialize;
use uuid::Uuid;

use crate::queue::Field;
use crate::{Hidden, MAX_DATE};

pub const SLOTS: Range<u16> = 0..1024;

/// Whether an app must wait for its expiries to be converted. Its calls could otherwise read keys past their dates.
pub fn may_be_in(app: &App) -> bool {
    app.has_old_expiries && Hidden::Jobs.is_used_by(app)
}

/// Whether the import under way must wait for its app's expiries to be converted. Their dates would otherwise be given to the
/// keys that it has replaced.
pub fn hold_up_import(map: &Map) -> bool {
    let staging = map.import.as_ref().filter(|import| import.phase == Phase::Staging);
    staging.and_then(|import| map.apps.get(&import.app)).is_some_and(may_be_in)
}

/// A value that changes whenever an import may bring more of them, which it does only once it is past staging.
pub fn last_import(map: &Map) -> Option<Time> {
    map.import.as_ref().map(|import| Time(import.id.0 - u64::from(import.phase == Phase::Staging)))
}

/// The ids of a slot's two queues.
pub fn queues(slot: u16) -> [Text; 2] {
    [0x4001, 0x4801].map(|first| format!("${:04x}", first + 2 * slot).into())
}

/// A field's value.
#[derive(Deserialize)]
struct Target {
    family: Text,
    kind: Kind,
    id: Text,
}

/// Refuses an imported field of a queue that no release could have written.
pub(crate) fn check(id: &str, name: &str, json: &str) -> Result<(), String> {
    if !id.starts_with("$4") || id.len() != 5 {
        return Ok(());
    }
    Field::parse(name).ok_or_else(|| format!("{name:.80} is no expiry's name"))?;
    serde_json::from_str::<Target>(json).map(drop).map_err(|error| format!("{name} is no expiry: {error}"))
}

/// One key's expiry.
pub struct Expiry {
    job: Uuid,
    target: Target,
    /// In milliseconds since 1970. `None` if it was cancelled.
    at: Option<u64>,
    /// The names of its fields in the first queue.
    fields: Vec<Text>,
}

/// The expiries of some slots.
#[derive(Default)]
pub struct Expiries(pub BTreeMap<Uuid, Expiry>);

impl Expiries {
    /// Takes a field of a queue.
    pub fn add(&mut self, queue: &Text, name: &str, json: &str) {
        let (Some(Field { at, job, .. }), Ok(target)) = (Field::parse(name), serde_json::from_str(json))
        else {
            return;
        };
        let expiry = self.0.entry(job).or_insert(Expiry { job, target, at: None, fields: Vec::new() });
        if *queue == expiry.first_queue() {
            expiry.fields.push(name.into());
            expiry.at = expiry.at.max(Some(at));
        }
    }
}

impl Expiry {
    fn first_queue(&self) -> Text {
        let [first, _] = queues(self.job.as_u128() as u16 % SLOTS.end);
        first
    }

    /// The id of the map of its key's dates.
    pub fn dates(&self) -> Text {
        format!("@{}", self.job.simple()).into()
    }

    /// Takes the name of a field of that map.
    pub fn add_date(&mut self, name: &str) {
        self.at = self.at.max(name.parse().ok().filter(|&at| at <= MAX_DATE));
    }
}

/// The writes that give some keys their dates and remove the old dates. They must be saved in one record.
/// That leaves only fields of the second queue, which then mean nothing, and go with [`last_writes`].
pub fn conversion(namespace: &str, expiries: Vec<Expiry>) -> Vec<Write> {
    let write = |family, op, id| Write { family, op, ids: [id].into() };
    let (jobs, mut writes) = (Hidden::Jobs.family(namespace), Vec::new());
    let old_dates = Write { family: jobs, op: Op::Clear, ids: expiries.iter().map(Expiry::dates).collect() };
    for expiry in expiries {
        let (queue, Target { family, kind, id }) = (expiry.first_queue(), expiry.target);
        let family = Family::new(namespace, &family, kind);
        writes.extend(expiry.at.map(|at| write(family, Op::Expire(Time::from_millis(at)), id)));
        writes.extend(
            expiry.fields.into_iter().map(|name| write(jobs, Op::AssignField(name, None), queue.clone())),
        );
    }
    writes.push(old_dates);
    writes
}

/// The writes that empty these queues, once all their expiries have been converted.
pub fn last_writes(namespace: &str, queues: &[Text]) -> Vec<Write> {
    let family = Hidden::Jobs.family(namespace);
    queues.iter().map(|queue| Write { family, op: Op::Clear, ids: [queue.clone()].into() }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The date that a key gets for these dates in the two queues and in its map.
    fn date(queued: [&[u64]; 2], dates: &[&str]) -> Option<u64> {
        let (job, mut expiries) = (Uuid::from_u128(1024 + 7), Expiries::default());
        for (queue, dates) in queues(7).iter().zip(queued) {
            for &at in dates {
                let name = Field { at, job, step: 0 }.to_string();
                expiries.add(queue, &name, r#"{"family":"codes","kind":"Register","id":"a","entry":null}"#);
            }
        }
        let mut expiry = expiries.0.remove(&job).unwrap();
        dates.iter().for_each(|name| expiry.add_date(name));
        let writes = conversion("app", vec![expiry]);
        assert_eq!(
            writes.iter().filter(|it| matches!(it.op, Op::AssignField(_, None))).count(),
            queued[0].len()
        );
        if let Op::Expire(at) = writes[0].op { Some(at.as_millis()) } else { None }
    }

    #[test]
    fn the_latest_date_counts_unless_only_its_field_is_left() {
        assert_eq!(date([&[5, 9, 7], &[]], &[]), Some(9));
        assert_eq!(date([&[9], &[5]], &["5", "settles"]), Some(9));
        assert_eq!(date([&[], &[5, 20]], &["5", "12"]), Some(12));
        assert_eq!(date([&[], &[5]], &["settles"]), None);
    }
}
