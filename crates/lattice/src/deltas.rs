use std::collections::BTreeMap;
use std::sync::Arc;

use hence_causal::{Stamp, Time};

use crate::Record;

/// Records that are not folded yet. This is where replicas merge: a union by stamp, which is the
/// same in any order and counts a repeat once.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Deltas {
    /// Everything up to here has been handed out for folding.
    folded: Time,
    records: BTreeMap<Stamp, Arc<Record>>,
}

impl Deltas {
    /// None yet, above a base that holds everything up to `folded`.
    pub fn above(folded: Time) -> Deltas {
        Deltas { folded, records: BTreeMap::new() }
    }

    pub fn merge(&mut self, record: Arc<Record>) {
        if record.stamp().time() > self.folded {
            self.records.insert(record.stamp(), record);
        }
    }

    /// Returns the time of the earliest record.
    pub fn first_time(&self) -> Option<Time> {
        self.records.first_key_value().map(|(stamp, _)| stamp.time())
    }

    /// Takes out the records up to `frontier`, in the order to fold them. The caller knows that no
    /// other record that early exists.
    pub fn take_through(&mut self, frontier: Time) -> Vec<Arc<Record>> {
        self.folded = self.folded.max(frontier);
        let mut taken = Vec::new();
        while let Some(first) = self.records.first_entry().filter(|first| first.key().time() <= frontier) {
            taken.push(first.remove());
        }
        taken
    }
}
