//! Schedules the sweeps that remove dead entries from [indexes](hence_wire::index). [`hence_jobs::sweeps`] says when they run.
//!
//! Invariant: **a record that writes to an indexed key has a job that sweeps the key.** The job's snapshot has all that was
//! stamped earlier, so the last of some concurrent writers removes what the others have left. Only [puts that leave nothing
//! to remove](Spared) have none.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_jobs::sweeps::{KEYS_A_SWEEP, Key, Planner, Sweep};
use hence_lattice::{Family, Life, MAX_LATENESS, Op, Text, Write};
use hence_wire::failure::Failure;
use hence_wire::index::SWEEP;
use hence_wire::level::{self, Level, Since};
use hence_wire::message::invoke::{Outcome, Refusal};

use crate::call::{CallId, JobId};
use crate::job::Job;
use crate::run::Spared;
use crate::work::Work;

/// A request that makes more ids sweeps the others.
const MAX_NEW_IDS: usize = 10_000;
/// A request that dates more keys has sweeps schedule their jobs, so that its record stays small.
const MAX_DATED_KEYS: usize = 1000;

/// A job that waits for an index counts no more tries than this, and so comes every 8 s.
const TRIES_FOR_AN_INDEX: u32 = 3;

fn has_level_2() -> bool {
    level::reached() >= Some(Level(2))
}

impl Spared {
    pub fn note_new_id(&mut self, id: &str) {
        if self.new_ids.len() < MAX_NEW_IDS {
            self.new_ids.insert(id.into());
        }
    }

    /// Takes a run's writes in order, and gives the fence of one that needs no sweep. `new` has the new records that it has put so far.
    fn spares<'a>(
        &self,
        write: &'a Write,
        new: &mut BTreeSet<(Family, &'a Text, Option<&'a Text>)>,
        planner: &Planner,
    ) -> Option<Time> {
        let Write { family, op: op @ (Op::Assign(Some(_)) | Op::AssignField(_, Some(_))), ids } = write
        else {
            return None;
        };
        if self.only_streamed.contains(family) {
            return Some(Time::MAX);
        }
        let is_first = self.new_ids.contains(&ids[0]) && new.insert((*family, &ids[0], op.element()));
        is_first.then(|| planner.fence_of_first_put(&ids[0]))?
    }
}

impl Job {
    /// The time by which its reads tell whether a key has expired. A request that began in time may yet renew a key whose
    /// date has just passed, so an index keeps that key's entries, and its builds and sweeps still see the value.
    #[inline]
    pub(crate) fn reading_time(&self) -> Time {
        if self.run.tends_index { self.scope.view.snapshot() - MAX_LATENESS } else { self.scope.now }
    }

    /// The refusal of a request that has failed after a page threw for an index that is not built. That is no fault of its own.
    ///
    /// Neither a live query nor a job is refused, as that would hold up the others. The first runs again when the index's mark changes.
    /// The second waits as after any throw, but does not run out of tries.
    pub(crate) fn lack_of_index(&mut self, outcome: &Outcome) -> Option<Refusal> {
        let has_failed = || matches!(Failure::of(outcome), Some(Failure::Error { .. }));
        if !(self.run.reads.has_unbuilt_index.0 && self.is_request() && has_failed())
            || self.scope.live.is_some()
        {
            return None;
        }
        if let Some(step) = &mut self.step {
            step.progress.tries = step.progress.tries.min(TRIES_FOR_AN_INDEX);
            return None;
        }
        // A gateway of level 1 does much the same for this one.
        Some(if has_level_2() { Refusal::IndexNotBuilt(Since(())) } else { Refusal::OtherCode })
    }

    fn is_sweep(&self) -> bool {
        self.run.tends_index && self.step.is_some() && self.root.function == SWEEP
    }
}

impl Work {
    pub(crate) fn spared_sweeps(&mut self, call: CallId) -> Option<&mut Spared> {
        let call = self.calls.get(&call).filter(|call| call.may_write)?;
        Some(self.jobs.get_mut(&call.job)?.run.spared_sweeps.get_or_insert_default())
    }

    pub(crate) fn sweep_planner(&self, id: JobId) -> Option<Planner> {
        let job = self.jobs.get(&id)?;
        let now = job.scope.now.max(self.cache.frontier()).as_millis();
        Some(Planner { writer: self.job_writer(id).into_owned(), now, may_follow: has_level_2() })
    }

    /// If this is a sweep that has failed and can be divided, gives the writes that schedule its parts. No limit on a call can then keep
    /// a key from being swept, nor can any other key or index.
    pub(crate) fn divide_sweep(&mut self, id: JobId) -> Option<Vec<Write>> {
        let job = self.jobs.get(&id).filter(|job| job.is_sweep())?;
        let sweep: Sweep = serde_json::from_str(&job.root.arguments).ok()?;
        let indexes = job.run.manifest.as_ref()?.indexes.iter().filter(|(_, it)| it.family == sweep.family);
        let parts = sweep.divide(&Vec::from_iter(indexes.map(|(name, _)| name)))?;
        let planner = self.sweep_planner(id)?;
        Some(parts.iter().map(|part| planner.own(self.new_job_id(), part)).collect())
    }

    /// Adds those for a request's writes. Like a delete, they are saved even if storage is full, and so is all that a sweep writes.
    pub(crate) fn add_sweeps(&mut self, id: JobId, writes: &mut Vec<Write>) {
        let manifest = self.jobs.get(&id).and_then(|job| job.run.manifest.clone());
        let Some(manifest) = manifest.filter(|it| !it.indexes.is_empty()) else { return };
        let Some(planner) = self.sweep_planner(id) else { return };
        let indexed = manifest.indexed_families(planner.writer.app());
        let is_dated =
            |write: &&Write| matches!(write.op, Op::Expire(_)) && indexed.contains_key(&write.family);
        let has_many_dates =
            writes.iter().filter(is_dated).map(|it| it.ids.len()).sum::<usize>() > MAX_DATED_KEYS;
        let mut due = BTreeMap::<_, BTreeSet<Key>>::new();
        let (spared, mut new) = (self.jobs[&id].run.spared_sweeps.as_deref(), BTreeSet::new());
        let mut fence = Time::MAX;
        for write @ Write { family, op, ids } in writes.iter() {
            let Some(name) = indexed.get(family) else { continue };
            if let Some(time) = spared.and_then(|spared| spared.spares(write, &mut new, &planner)) {
                fence = fence.min(time);
                continue;
            }
            let date = match *op {
                Op::Expire(Life::RETIRED) => None,
                // The sweeps that follow these read their dates, so any may share a job.
                Op::Expire(_) if has_many_dates && planner.may_follow => Some(Time::ZERO),
                Op::Expire(at) => Some(at),
                _ => None,
            };
            let key = |id: &Text| Key(id.clone(), op.element().cloned(), None, None);
            due.entry((name, date)).or_default().extend(ids.iter().map(key));
        }

        let own = writes.len();
        for ((family, date), keys) in due {
            if let Some(date) = date.filter(|_| !has_many_dates && planner.may_follow) {
                let sweep = |Key(id, ..)| planner.of_date(self.new_job_id(), family.clone(), id, date, 0);
                writes.extend(keys.into_iter().map(sweep));
                continue;
            }
            for keys in Vec::from_iter(keys).chunks(KEYS_A_SWEEP) {
                let (family, keys) = (family.clone(), keys.to_vec());
                let sweep = match date {
                    Some(date) => planner.of_dates(family, keys, date),
                    None => Sweep { family, keys, ..Sweep::default() },
                };
                writes.push(planner.own(self.new_job_id(), &sweep));
            }
        }
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let (is_sweep, terms) = (job.is_sweep(), &mut job.run.terms);
        let first = if terms.upkeep.end == own { terms.upkeep.start } else { own };
        terms.upkeep = if is_sweep { 0 } else { first }..writes.len();
        let fence = planner.fence(writes).map_or(fence, |shared| shared.min(fence));
        terms.fence_of_sweeps = (fence < Time::MAX).then_some(fence);
    }
}
