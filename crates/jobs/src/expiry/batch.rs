//! What a batch does to the keys whose fields it takes.

use std::collections::BTreeMap;

use hence_lattice::{Family, Op, Text, Write};
use uuid::Uuid;

use super::dates::{Dates, Editor};
use super::{Expiry, Reading};
use crate::queue::Field;
use crate::{Hidden, Now};

pub struct Batch {
    app: Text,
    jobs: Family,
    /// Each key's last field.
    keys: BTreeMap<Uuid, (u64, Expiry)>,
    removals: Vec<Write>,
}

impl Batch {
    /// The [batch](super::batch()) with these arguments. A field that does not parse clears nothing.
    pub fn parse(arguments: &str, app: &str) -> Batch {
        let (bucket, fields): (Text, Vec<(Text, String)>) =
            serde_json::from_str(arguments).unwrap_or_default();
        let (jobs, mut keys, mut removals) = (Hidden::Jobs.family(app), BTreeMap::new(), Vec::new());
        for (name, json) in fields {
            if let (Some(field), Ok(key)) = (Field::parse(&name), serde_json::from_str::<Expiry>(&json)) {
                keys.insert(key.job(), (field.at, key));
            }
            let op = Op::AssignField(name, None);
            removals.push(Write { family: jobs, op, ids: [bucket.clone()].into() });
        }
        Batch { app: app.into(), jobs, keys, removals }
    }

    pub fn reading(&self) -> Reading {
        Reading::new(self.keys.keys().copied())
    }

    /// Takes what that has given in a view with the snapshot `now.time`. `None` if the batch must be tried again later.
    pub fn conclude(self, dates: &[Dates], now: Now) -> Option<Vec<Write>> {
        assert_eq!(dates.len(), self.keys.len(), "a key's dates have not been read");
        let Batch { app, jobs, keys, removals: mut writes } = self;
        for ((job, (at, key)), dates) in keys.into_iter().zip(dates) {
            let mut editor = Editor { jobs, job, key: &key, writes: &mut writes };
            match dates.latest() {
                Some(date) if date.at == at && date.may_clear(now) => editor.expire(&app, dates),
                // The date that counts may have lost its own field to an earlier batch, when a later one counted.
                Some(date) if !date.is_old => editor.put_field(date),
                // To put it back could undo a concurrent clear.
                Some(date) if date.at == at => return None,
                _ => {}
            }
        }
        Some(writes)
    }
}
