//! Between a run and its attempt: reads the dates of the keys that it clears, and adds the writes that change those.
//! `hence_jobs::expiry` has the design.

use std::rc::Rc;

use hence_causal::{Time, View};
use hence_jobs::Hidden;
use hence_jobs::expiry::{
    Batch, Changes, Conclusion, Dates, FRESH, Fenced, OUTRUN, RECORDS_IN_TURN, Reading, StaleRuns,
};
use hence_lattice::{Op, Part, Selector, Write};
use hence_runtime::{Host, Question};
use hence_wire::Moment;
use hence_wire::map::Manifest;
use hence_wire::message::append::{Attempt, Claim, Issued, Terms};
use hence_wire::message::dispatch::Action;
use hence_wire::message::invoke::Outcome;
use rand::Rng;

use crate::claim;
use crate::job::{Call, CallId, Job, JobId, Stage, Work};

/// What a job keeps from one view to the next.
#[derive(Default)]
pub struct Progress {
    /// It waits for a later view, in which only the dates are read again.
    set_aside: Option<Box<Unfinished>>,
    stale_runs: StaleRuns,
}

impl Progress {
    pub fn is_set_aside(&self) -> bool {
        self.set_aside.is_some()
    }
}

/// An attempt that waits for some keys' dates.
pub struct Unfinished {
    attempt: Attempt,
    clears: Clears,
    /// What it has read of them in its present view.
    reading: Option<Reading>,
}

enum Clears {
    Batch(Batch),
    Request(Changes),
}

/// What is needed to take an attempt back if it misses its fence.
pub struct AtFence {
    changes: Changes,
    own_writes: usize,
    /// Its function was slow, and the dates have not been read since.
    pub is_likely_missed: bool,
}

/// The records that are tried before a request's own.
pub struct Preliminaries {
    unsent: Vec<Attempt>,
    /// Otherwise no token names them, and only a snapshot can show them.
    are_all_awaited: bool,
}

pub enum Next {
    /// Its call is resumed once the dates have come.
    Wait,
    Submit(Attempt),
    /// These are [preliminaries](Preliminaries), of which it waits for the first.
    SubmitFirst(Attempt, Vec<Attempt>),
    Restart(View),
}

impl Job {
    /// Takes the verdict on its attempt, if that was a preliminary. The dates will show whether it was saved.
    pub(crate) fn after_preliminary(&mut self, token: &View) -> Option<Next> {
        let Preliminaries { unsent, are_all_awaited } = self.run.preliminaries.as_mut()?;
        match are_all_awaited {
            true => self.scope.view.unite(token),
            false => self.scope.view.raise(token.ceiling()),
        }
        Some(unsent.pop().map_or(Next::Restart(View::default()), |next| Next::SubmitFirst(next, Vec::new())))
    }

    /// Sets its attempt aside, as that has missed its fence at this `time`. The `view` has the links that it followed.
    pub(crate) fn after_fence(&mut self, time: Time, view: View) -> Next {
        let (Some(at_fence), Some(sent)) = (self.run.at_fence.take(), self.submission()) else {
            return self.after_preliminary(&View::at(time)).unwrap_or(Next::Restart(View::at(time)));
        };
        let AtFence { mut changes, own_writes, .. } = *at_fence;
        changes.miss_fence(time);
        let mut attempt = Attempt { link: None, view: view.clone(), ..Attempt::clone(&sent.attempt) };
        attempt.writes.truncate(own_writes);
        let clears = Clears::Request(changes);
        self.expiries.set_aside = Some(Box::new(Unfinished { attempt, clears, reading: None }));
        Next::Restart(view)
    }
}

impl Work {
    /// Takes the attempt of a run that has ended.
    pub(crate) fn change_dates(&mut self, id: JobId, mut attempt: Attempt, now: Moment) -> Next {
        match self.clears(id, &mut attempt.writes, now) {
            Some(clears) => self
                .finish_attempt(id, Unfinished { attempt, clears, reading: None }, now)
                .unwrap_or(Next::Wait),
            None => Next::Submit(attempt),
        }
    }

    /// Goes on with the attempt for which this call has been reading, if it is no function's.
    pub(crate) fn resume_attempt(&mut self, call: CallId, now: Moment) -> Option<(JobId, Next)> {
        let id = self.calls.get(&call)?.job;
        let unfinished = self.jobs.get_mut(&id)?.run.unfinished.take()?;
        self.calls.remove(&call);
        Some((id, self.finish_attempt(id, *unfinished, now).unwrap_or(Next::Wait)))
    }

    /// Goes on with the attempt that a job has set aside, if any, now that it has its new view.
    pub(crate) fn take_up_attempt(
        &mut self,
        id: JobId,
        manifest: &Rc<Manifest>,
        now: Moment,
    ) -> Option<Next> {
        let job = self.jobs.get_mut(&id)?;
        // Else others with its guard have come between.
        let mut unfinished = job.expiries.set_aside.take().filter(|_| job.scope.unsaved.is_empty())?;
        if let Clears::Request(changes) = &mut unfinished.clears {
            changes.hear(job.scope.view.ceiling());
        }
        job.scope.now = job.dated.0 + now.since(job.dated.1);
        (job.stage, job.since, job.run.manifest) = (Stage::Running, now, Some(manifest.clone()));
        Some(self.finish_attempt(id, *unfinished, now).unwrap_or(Next::Wait))
    }

    fn clears(&self, id: JobId, writes: &mut Vec<Write>, now: Moment) -> Option<Clears> {
        let job = self.jobs.get(&id)?;
        let manifest = job.run.manifest.as_ref()?;
        let app = manifest.namespace(self.usual_job_writer.app());
        if let Some(step) = job.step.as_ref().filter(|step| matches!(step.action, Action::Expire { .. })) {
            return (step.starter != OUTRUN).then(|| Clears::Batch(Batch::parse(&job.root.arguments, app)));
        }
        if !job.has_had_jobs && !manifest.families.contains_key(Hidden::Jobs.name()) {
            return None;
        }
        let may_clear = writes.iter().any(|write| matches!(write.op, Op::Clear))
            || self.job_writer(id).count_scheduled(writes) > 0;
        let took = (job.dated.0 + now.since(job.dated.1)).since(job.scope.now);
        may_clear.then(|| {
            Clears::Request(Changes::take(
                writes,
                app,
                &manifest.families,
                job.now(),
                took,
                &job.expiries.stale_runs,
            ))
        })
    }

    fn finish_attempt(&mut self, id: JobId, mut unfinished: Unfinished, now: Moment) -> Option<Next> {
        let Some(dates) = self.read_dates(id, &mut unfinished) else {
            self.jobs.get_mut(&id)?.run.unfinished = Some(Box::new(unfinished));
            return None;
        };
        let (job, mut attempt) = (self.jobs.get_mut(&id)?, unfinished.attempt);
        let mut changes = match unfinished.clears {
            Clears::Request(changes) => changes,
            Clears::Batch(batch) => {
                // A batch that is begun again saves nothing, and its dispatcher reads the bucket anew.
                let Some(writes) = batch.conclude(&dates, job.now()) else {
                    return Some(Next::Restart(View::default()));
                };
                attempt.writes.extend(writes);
                attempt.terms.upkeep = 0..attempt.writes.len();
                return Some(Next::Submit(attempt));
            }
        };
        let next = match changes.conclude(&dates, job.now(), job.deadline.since(now)) {
            Conclusion::Save(Fenced { writes, fence }) => {
                let own_writes = attempt.writes.len();
                let is_likely_missed = changes.took > FRESH / 2 && job.scope.view == attempt.view;
                job.run.at_fence = fence.map(|_| Box::new(AtFence { changes, own_writes, is_likely_missed }));
                attempt.writes.extend(writes);
                (attempt.terms.after, attempt.terms.fence) = (job.scope.view.ceiling(), fence);
                job.scope.view.clone_from(&attempt.view);
                return Some(Next::Submit(attempt));
            }
            // What it has read may never be saved. With a newer token it waits for the verdicts.
            _ if !job.scope.unsaved.is_empty() => {
                return Some(Next::Restart(View::at(Time(attempt.view.ceiling().0 + 1))));
            }
            Conclusion::RunAgain(stale_runs) => {
                job.expiries.stale_runs = stale_runs;
                return Some(Next::Restart(View::default()));
            }
            Conclusion::Wait(time) => Next::Restart(View::at(time)),
            Conclusion::First(records) => {
                let app = job.run.manifest.as_ref()?.namespace(self.usual_job_writer.app());
                let view = &job.scope.view;
                let attempts = records.into_iter().map(|(guard, Fenced { writes, fence })| {
                    let key = u128::from(self.random.next_u64()) << 64 | u128::from(self.random.next_u64());
                    Attempt {
                        claim: Claim { key, issued: Issued::After(view.snapshot()), ..attempt.claim },
                        guard: Some(claim::app_guard(app, guard.as_u128())),
                        view: view.clone(),
                        terms: Terms { fence, upkeep: 0..writes.len(), ..Terms::default() },
                        writes,
                        outcome: Outcome::Returned("null".into()),
                        barrier: false,
                        only_asks: false,
                        rerun_within: None,
                        link: None,
                    }
                });
                let mut unsent = Vec::from_iter(attempts);
                let (are_all_awaited, first) = (unsent.len() <= RECORDS_IN_TURN, unsent.pop()?);
                let others = if are_all_awaited { Vec::new() } else { std::mem::take(&mut unsent) };
                job.run.preliminaries = Some(Preliminaries { unsent, are_all_awaited });
                Next::SubmitFirst(first, others)
            }
        };
        let clears = Clears::Request(changes);
        job.expiries.set_aside = Some(Box::new(Unfinished { attempt, clears, reading: None }));
        Some(next)
    }

    /// Reads as a function would, in a call of its own. That stays as the job's first if anything is missed.
    fn read_dates(&mut self, id: JobId, unfinished: &mut Unfinished) -> Option<Vec<Dates>> {
        let (call, job) = (self.new_id(), self.jobs.get_mut(&id)?);
        job.run.first_call = call;
        self.calls.insert(call, Call::new(id, job.root.function.clone(), job.root.arguments.clone()));
        let reading = unfinished.reading.get_or_insert_with(|| match &unfinished.clears {
            Clears::Batch(batch) => batch.reading(),
            Clears::Request(changes) => changes.reading(),
        });
        let app = job.run.manifest.as_ref()?.namespace(self.usual_job_writer.app());
        let (family, ceiling) = (Hidden::Jobs.family(app), job.scope.view.ceiling());
        let question =
            Question { call, mark: 0, family, selector: Selector::Page { after: None, limit: u32::MAX } };
        let dates = reading.go_on(ceiling, |id, visit| {
            let Some((part, _)) = self.read(&question, id) else { return false };
            let Part::Entries(mut items) = part else { unreachable!("it is a map") };
            std::iter::from_fn(|| items.next().zip(items.next())).for_each(|(name, json)| visit(name, json));
            true
        })?;
        self.calls.remove(&call);
        Some(dates)
    }
}
