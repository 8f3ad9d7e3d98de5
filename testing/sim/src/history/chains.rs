//! Runs that read the unsaved writes of others with their guard.
//!
//! Such a run has no view until a leader stamps it, and none that means anything unless it counts. From then on it is
//! checked like any other, against the view in its entry.

use std::collections::BTreeMap;

use hence_wire::message::replicate::Batch;

use super::{Run, RunId, Seen};

#[derive(Default)]
pub struct Chained {
    submitted: BTreeMap<RunId, Seen>,
    /// With the latest epoch that has stamped it. No earlier one's entry was saved.
    stamped: BTreeMap<RunId, (u64, Run)>,
}

impl Chained {
    pub fn submitted(&mut self, id: RunId, seen: Seen) {
        self.submitted.entry(id).or_insert(seen);
    }

    pub fn stamped(&mut self, batch: &Batch) {
        for entry in batch.entries.iter().filter(|entry| entry.guard.is_some()) {
            if let Some((&id, seen)) =
                RunId::of(&entry.outcome).and_then(|id| self.submitted.get_key_value(&id))
                && self.stamped.get(&id).is_none_or(|(epoch, _)| *epoch < batch.epoch)
            {
                let (view, outcome) = (entry.record.origin.view.clone(), entry.outcome.clone());
                self.stamped.insert(id, (batch.epoch, Run { view, seen: seen.clone(), outcome }));
            }
        }
    }

    /// Returns a run that has been answered or published, if it is one of these and has not been returned before.
    pub fn counted(&mut self, id: RunId) -> Option<(RunId, Run)> {
        let (_, run) = self.stamped.remove(&id)?;
        self.submitted.remove(&id);
        Some((id, run))
    }
}
