//! Between a run and its attempt: reads the dates of the keys that it clears, and adds the writes that change those.
//! `hence_jobs::expiry` has the design.

use hence_causal::{Time, View};
use hence_jobs::Hidden;
use hence_jobs::expiry::{Changes, Conclusion, Dates, OUTRUN};
use hence_lattice::{Op, Part, Selector, Write};
use hence_runtime::{Host, Question};
use hence_wire::message::append::{Attempt, Claim, Issued, Terms};
use hence_wire::message::dispatch::Action;
use hence_wire::message::invoke::Outcome;
use rand::Rng;

use crate::claim;
use crate::job::{Call, CallId, JobId, Work};

/// An attempt that waits for some keys' dates.
pub struct Unfinished {
    attempt: Attempt,
    changes: Changes,
}

pub enum Next {
    /// Its call is resumed once the dates have come.
    Wait,
    Submit(Attempt),
    /// This is none of the request's own, and more may be among its [preliminaries](crate::job::Run::preliminaries).
    SubmitFirst(Attempt),
    Restart(View),
}

impl Work {
    /// Takes the attempt of a run that has ended.
    pub(crate) fn change_dates(&mut self, id: JobId, mut attempt: Attempt) -> Next {
        match self.changes(id, &mut attempt.writes) {
            Some(changes) => self.finish_attempt(id, Unfinished { attempt, changes }).unwrap_or(Next::Wait),
            None => Next::Submit(attempt),
        }
    }

    /// Goes on with the attempt for which this call has been reading, if it is no function's.
    pub(crate) fn resume_attempt(&mut self, call: CallId) -> Option<(JobId, Next)> {
        let id = self.calls.get(&call)?.job;
        let unfinished = self.jobs.get_mut(&id)?.run.unfinished.take()?;
        self.calls.remove(&call);
        Some((id, self.finish_attempt(id, *unfinished).unwrap_or(Next::Wait)))
    }

    fn changes(&self, id: JobId, writes: &mut Vec<Write>) -> Option<Changes> {
        let job = self.jobs.get(&id)?;
        let manifest = job.run.manifest.as_ref()?;
        let app = manifest.namespace(self.usual_job_writer.app());
        if let Some(step) = job.step.as_ref().filter(|step| matches!(step.action, Action::Expire { .. })) {
            return (step.starter != OUTRUN).then(|| Changes::of_batch(&job.root.arguments, app));
        }
        if !job.has_had_jobs && !manifest.families.contains_key(Hidden::Jobs.name()) {
            return None;
        }
        let may_clear = writes.iter().any(|write| matches!(write.op, Op::Clear))
            || self.job_writer(id).count_scheduled(writes) > 0;
        may_clear.then(|| Changes::take(writes, app, &manifest.families))
    }

    fn finish_attempt(&mut self, id: JobId, Unfinished { mut attempt, changes }: Unfinished) -> Option<Next> {
        let Some(dates) = self.read_dates(id, &changes) else {
            self.jobs.get_mut(&id)?.run.unfinished = Some(Box::new(Unfinished { attempt, changes }));
            return None;
        };
        let job = self.jobs.get_mut(&id)?;
        Some(match changes.conclude(dates, job.now()) {
            Conclusion::Save { writes, fence } => {
                if job.step.as_ref().is_some_and(|step| matches!(step.action, Action::Expire { .. })) {
                    attempt.terms.upkeep = 0..attempt.writes.len() + writes.len();
                }
                attempt.writes.extend(writes);
                attempt.terms.fence = fence;
                Next::Submit(attempt)
            }
            Conclusion::Wait(fence) => Next::Restart(View::at(fence)),
            // What it has read may never be saved. With a newer token it waits for the verdicts.
            Conclusion::First(_) if !job.scope.unsaved.is_empty() => {
                Next::Restart(View::at(Time(attempt.view.ceiling().0 + 1)))
            }
            Conclusion::First(records) => {
                let app = job.run.manifest.as_ref()?.namespace(self.usual_job_writer.app());
                let attempts = records.into_iter().map(|(guard, writes)| {
                    let key = u128::from(self.random.next_u64()) << 64 | u128::from(self.random.next_u64());
                    Attempt {
                        claim: Claim { key, issued: Issued::After(attempt.view.snapshot()), ..attempt.claim },
                        guard: Some(claim::app_guard(app, guard.as_u128())),
                        view: attempt.view.clone(),
                        terms: Terms { upkeep: 0..writes.len(), ..Terms::default() },
                        writes,
                        outcome: Outcome::Returned("null".into()),
                        barrier: false,
                        only_asks: false,
                        rerun_within: None,
                        link: None,
                    }
                });
                Next::SubmitFirst(job.run.preliminaries.insert(attempts.collect()).pop()?)
            }
        })
    }

    /// Reads as a function would, in a call of its own. That stays as the job's first if anything is missed.
    fn read_dates(&mut self, id: JobId, changes: &Changes) -> Option<Vec<Dates>> {
        let (call, job) = (self.new_id(), self.jobs.get_mut(&id)?);
        job.run.first_call = call;
        self.calls.insert(call, Call::new(id, job.root.function.clone(), job.root.arguments.clone()));
        let (family, ids) = changes.to_read();
        let question =
            Question { call, mark: 0, family, selector: Selector::Page { after: None, limit: u32::MAX } };
        let read = Vec::from_iter(ids.map(|id| {
            let (Part::Entries(mut items), _) = self.read(&question, &id)? else {
                unreachable!("it is a map")
            };
            Some(Dates::parse(std::iter::from_fn(|| items.next().zip(items.next()))))
        }));
        let dates = read.into_iter().collect::<Option<_>>()?;
        self.calls.remove(&call);
        Some(dates)
    }
}
