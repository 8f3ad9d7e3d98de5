//! Schedules the sweeps that remove dead entries from [indexes](hence_wire::index).
//!
//! Invariant: **a record that writes to an indexed key has a job that sweeps the key.** The job's snapshot has all that was
//! stamped earlier, so the last of some concurrent writers removes what the others have left. Only [puts that leave nothing
//! to remove](Spared) have none.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::{Life, MAX_LATENESS, Op, Text, Write};
use hence_wire::index::{BUILD, SWEEP};
use hence_wire::message::dispatch::Task;

use crate::call::{CallId, JobId};
use crate::job::Job;
use crate::run::Spared;
use crate::work::Work;

/// Two names each, so that a job's arguments stay small.
const KEYS_A_SWEEP: usize = 25;

/// A request that makes more ids sweeps the others.
const MAX_NEW_IDS: usize = 10_000;

impl Spared {
    pub fn note_new_id(&mut self, id: &str) {
        if self.new_ids.len() < MAX_NEW_IDS {
            self.new_ids.insert(id.into());
        }
    }
}

impl Job {
    /// A sweep that finds an index unbuilt runs again once this has passed, and so finds what a racing build has added.
    pub(crate) fn fence_of_build(&self) -> Option<Time> {
        (self.run.tends_index && self.root.function == BUILD)
            .then(|| self.scope.view.snapshot() + MAX_LATENESS)
    }

    /// The time by which its reads tell whether a key has expired. A request that began in time may yet renew a key whose
    /// date has just passed, so an index keeps that key's entries, and its builds and sweeps still see the value.
    #[inline]
    pub(crate) fn reading_time(&self) -> Time {
        if self.run.tends_index { self.scope.view.snapshot() - MAX_LATENESS } else { self.scope.now }
    }
}

impl Work {
    pub(crate) fn spared_sweeps(&mut self, call: CallId) -> Option<&mut Spared> {
        let call = self.calls.get(&call).filter(|call| call.may_write)?;
        Some(self.jobs.get_mut(&call.job)?.run.spared_sweeps.get_or_insert_default())
    }

    /// Adds those for a request's writes. Like a delete, they are saved even if storage is full.
    pub(crate) fn add_sweeps(&mut self, id: JobId, writes: &mut Vec<Write>) {
        let manifest = self.jobs.get(&id).and_then(|job| job.run.manifest.as_ref());
        let Some(manifest) = manifest.filter(|it| !it.indexes.is_empty()) else { return };
        let writer = self.job_writer(id).into_owned();
        let indexed = manifest.indexed_families(writer.app());
        let mut due = BTreeMap::<_, BTreeSet<(Text, Option<Text>)>>::new();
        let (spared, mut new) = (self.jobs[&id].run.spared_sweeps.as_deref(), BTreeSet::new());
        for Write { family, op, ids } in writes.iter() {
            let Some(name) = indexed.get(family) else { continue };
            if let (Some(spared), Op::Assign(Some(_)) | Op::AssignField(_, Some(_)), [id]) =
                (spared, op, &ids[..])
            {
                let is_new =
                    [Some(id), op.element()].into_iter().flatten().any(|it| spared.new_ids.contains(it));
                if spared.only_streamed.contains(family) || is_new && new.insert((family, id, op.element())) {
                    continue;
                }
            }
            // Until then a late request may renew the key.
            let at = match *op {
                Op::Expire(at) if at != Life::RETIRED => Some((at + MAX_LATENESS).as_millis()),
                _ => None,
            };
            due.entry((name, at))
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
            let upkeep = &mut job.run.terms.upkeep;
            *upkeep = if upkeep.end == own { upkeep.start } else { own }..writes.len();
        }
    }
}
