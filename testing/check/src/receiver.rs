//! A copy of a register, kept from its stream of changes by the rule that the guide gives.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// An expiry is owed to the stream 30 s after its date, and an audit does not wait for one that is younger than this.
const EXPIRY_OWED_AFTER_MS: i64 = 30_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub items: Vec<Item>,
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Item {
    pub id: String,
    pub value: Option<String>,
}

/// What a scan of the register itself found.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Row {
    pub id: String,
    pub value: Option<String>,
    /// Since the last date that it was given.
    pub dated_ms_ago: i64,
}

#[derive(Default)]
pub struct Receiver(FxHashMap<String, (u64, Option<String>)>);

impl Receiver {
    pub fn store(&mut self, batch: &Batch) {
        for Item { id, value } in &batch.items {
            let held = self.0.entry(id.clone()).or_default();
            if held.0 <= batch.version {
                *held = (batch.version, value.clone());
            }
        }
    }

    pub fn get(&self, id: &str) -> Option<&str> {
        self.0.get(id)?.1.as_deref()
    }

    pub fn is_right(&self, row: &Row) -> bool {
        let may_have_just_expired = row.value.is_none() && row.dated_ms_ago < EXPIRY_OWED_AFTER_MS;
        self.get(&row.id) == row.value.as_deref() || may_have_just_expired
    }
}
