//! Schedules the sweeps that remove dead entries from [indexes](hence_wire::index).
//!
//! Invariant: **a record that writes to an indexed key has a job that sweeps the key.** The job's snapshot has all that was
//! stamped earlier, so the last of some concurrent writers removes what the others have left.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::{Life, MAX_LATENESS, Op, Text, Write};
use hence_wire::index::SWEEP;
use hence_wire::message::dispatch::Task;

use crate::job::{Job, JobId, Work};

/// Two names each, so that a job's arguments stay small.
const KEYS_A_SWEEP: usize = 25;

impl Job {
    /// The time by which its reads tell whether a key has expired. A request that began in time may yet renew a key whose
    /// date has just passed, so an index keeps that key's entries, and its builds and sweeps still see the value.
    #[inline]
    pub(crate) fn reading_time(&self) -> Time {
        if self.run.tends_index { self.scope.view.snapshot() - MAX_LATENESS } else { self.scope.now }
    }
}

impl Work {
    /// Adds those for a request's writes. Like a delete, they are saved even if storage is full.
    pub(crate) fn add_sweeps(&mut self, id: JobId, writes: &mut Vec<Write>) {
        let manifest = self.jobs.get(&id).and_then(|job| job.run.manifest.as_ref());
        let Some(manifest) = manifest.filter(|it| !it.indexes.is_empty()) else { return };
        let writer = self.job_writer(id).into_owned();
        let indexed = manifest.indexed_families(writer.app());
        let mut due = BTreeMap::<_, BTreeSet<(Text, Option<Text>)>>::new();
        for Write { family, op, ids } in writes.iter() {
            let Some(family) = indexed.get(family) else { continue };
            // Until then a late request may renew the key.
            let at = match *op {
                Op::Expire(at) if at != Life::RETIRED => Some((at + MAX_LATENESS).as_millis()),
                _ => None,
            };
            due.entry((family, at))
                .or_default()
                .extend(ids.iter().map(|id| (id.clone(), op.element().cloned())));
        }
        let (own, now) = (writes.len(), self.jobs[&id].scope.now.as_millis());
        for ((family, at), keys) in due {
            for keys in Vec::from_iter(keys).chunks(KEYS_A_SWEEP) {
                let arguments = serde_json::json!({ "family": family, "keys": keys }).to_string();
                let task = Task { function: SWEEP.into(), arguments: arguments.as_str().into(), user: None };
                writes.push(writer.schedule(self.new_job_id(), task, None, at, now));
            }
        }
        if let Some(job) = self.jobs.get_mut(&id) {
            let upkeep = &mut job.run.upkeep;
            *upkeep = if upkeep.end == own { upkeep.start } else { own }..writes.len();
        }
    }
}
