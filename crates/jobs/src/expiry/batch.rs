//! What a batch does to the keys whose fields it takes.

use std::collections::BTreeMap;

use hence_lattice::{Family, Op, Text, Write};
use uuid::Uuid;

use super::Queued;
use super::dates::{self, Dates, Editor};
use crate::queue::Field;
use crate::{Hidden, Now};

pub struct Batch {
    app: Text,
    jobs: Family,
    /// Each key's last field.
    keys: BTreeMap<Uuid, (u64, Queued)>,
    removals: Vec<Write>,
}

impl Batch {
    /// The [batch](super::batch()) with these arguments. A field that does not parse clears nothing.
    pub fn parse(arguments: &str, app: &str) -> Batch {
        let (bucket, fields): (Text, Vec<(Text, String)>) =
            serde_json::from_str(arguments).unwrap_or_default();
        let (jobs, mut keys, mut removals) = (Hidden::Jobs.family(app), BTreeMap::new(), Vec::new());
        for (name, json) in fields {
            if let (Some(field), Ok(queued)) = (Field::parse(&name), serde_json::from_str::<Queued>(&json)) {
                keys.insert(queued.key.job(), (field.at, queued));
            }
            let op = Op::AssignField(name, None);
            removals.push(Write { family: jobs, op, ids: [bucket.clone()].into() });
        }
        Batch { app: app.into(), jobs, keys, removals }
    }

    /// Where the keys' dates are.
    pub fn to_read(&self) -> (Family, Vec<Text>) {
        (self.jobs, self.keys.keys().copied().map(dates::id).collect())
    }

    /// Takes those dates, in the same order, as they are in a view with the snapshot `now.time`.
    pub fn conclude(self, dates: &[Dates], now: Now) -> Vec<Write> {
        assert_eq!(dates.len(), self.keys.len(), "a key's dates have not been read");
        let Batch { app, jobs, keys, removals: mut writes } = self;
        for ((job, (at, queued)), dates) in keys.into_iter().zip(dates) {
            let mut editor = Editor { jobs, job, key: &queued.key, writes: &mut writes };
            match dates.latest() {
                // The date that counts may have lost its own field to an earlier batch, when a later one counted.
                Some(date) if date.at != at || now.time < date.fence(now) => editor.put_field(date),
                None if queued.entry.is_some() => {}
                _ => editor.expire(&app, dates),
            }
        }
        writes
    }
}
