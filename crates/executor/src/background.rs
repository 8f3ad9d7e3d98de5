//! `ctx.schedule`, and the requests that take a step of a scheduled job or of a timer. `hence_jobs` has the design.
//!
//! Invariant: whatever such a request saves, its record replaces the state that the step came from. So a function that
//! throws, is gone, or needs another guard is not an outcome here, but a step of another kind.

use std::borrow::Cow;

use hence_causal::{Time, rules};
use hence_jobs::outgoing::Exchange;
use hence_jobs::{MAX_JOBS_A_REQUEST, each, steps};
use hence_lattice::{Json, Write};
use hence_runtime::Host;
use hence_wire::failure::Failure;
use hence_wire::level::Since;
use hence_wire::map::Manifest;
use hence_wire::message::dispatch::{Action, Progress, Task};
use hence_wire::message::invoke::Outcome;
use rand::Rng;

use crate::call::{CallId, JobId};
use crate::claim;
use crate::job::Job;
use crate::work::Work;

impl Work {
    /// The one for a job that is running.
    pub(crate) fn job_writer(&self, id: JobId) -> Cow<'_, steps::Writer> {
        let namespace = self.jobs.get(&id).and_then(|job| job.run.manifest.as_ref()?.namespace.as_ref());
        namespace.map_or(Cow::Borrowed(&self.usual_job_writer), |it| Cow::Owned(steps::Writer::new(it)))
    }

    pub(crate) fn new_job_id(&mut self) -> uuid::Uuid {
        let mut random = [0; 16];
        self.random.fill_bytes(&mut random);
        uuid::Builder::from_random_bytes(random).into_uuid()
    }

    /// Adds a job to a call's writes, and returns its id.
    pub(crate) fn add_job(
        &mut self,
        call: CallId,
        function: &str,
        arguments: Json,
        at: Option<u64>,
    ) -> Result<String, String> {
        let job = self.calls.get(&call).ok_or("the call is over")?.job;
        let id = self.new_job_id();
        let request = self.jobs.get(&job).ok_or("the request is over")?;
        let task = Task { function: function.into(), arguments, user: request.scope.caller.user.clone() };
        let write = request.schedule(&self.job_writer(job), id, task, at);
        self.write(call, write).map(|()| id.to_string())
    }

    /// Fails a run that has scheduled too many jobs. They may come from calls on several executors.
    pub(crate) fn limit_jobs(&self, id: JobId, outcome: Outcome, writes: &mut Vec<Write>) -> Outcome {
        if writes.len() <= MAX_JOBS_A_REQUEST
            || self.job_writer(id).count_scheduled(writes) <= MAX_JOBS_A_REQUEST
        {
            return outcome;
        }
        writes.retain(crate::old_tokens::is_undecided);
        Outcome::Threw(format!(
            "a request may schedule at most {MAX_JOBS_A_REQUEST} jobs: have one of them schedule more"
        ))
    }

    /// If a request takes a step, adds the step's writes to its function's and returns the outcome to save.
    pub(crate) fn conclude_step(
        &mut self,
        id: JobId,
        outcome: &Outcome,
        writes: &mut Vec<Write>,
    ) -> Option<Outcome> {
        self.jobs.get(&id)?.step.as_ref()?;
        let (writer, request) = (self.job_writer(id).into_owned(), self.jobs.get_mut(&id)?);
        let (step, failure) = (request.step.as_deref()?, Failure::of(outcome));
        assert!(failure.is_none() || writes.is_empty(), "a job that threw has writes");
        request.run.terms.barrier &= failure.is_none();
        let (function, arguments) = (request.root.function.clone(), request.root.arguments.clone());
        let task = Task { function, arguments, user: request.scope.caller.user.clone() };
        let now = request.scope.now.as_millis();
        if let Action::Each { .. } = step.action {
            writes.extend(
                each::jobs(step.number, self.random.next_u64(), &task)
                    .map(|(id, task)| request.schedule(&writer, id, task, None)),
            );
        }
        let own = writes.len();
        writes.extend(writer.conclude(step, task, failure, now));
        if step.action.runs_function() || matches!(step.action, Action::SetTimer { .. }) {
            request.run.terms.upkeep = own..writes.len();
        }
        Some(steps::Saved::new(step, failure, now).outcome())
    }
}

impl Job {
    /// The write that makes a job, under the guard that follows from its arguments.
    fn schedule(&self, writer: &steps::Writer, id: uuid::Uuid, task: Task, at: Option<u64>) -> Write {
        let guard =
            self.run.manifest.as_ref().and_then(|it| it.functions.get(&task.function)?.guard.as_ref());
        let guard = guard.map(|name| claim::guard(name, &task.arguments, &self.scope.caller));
        let (guard, knows_secret) = (guard.map(uuid::Uuid::from_u128), Since(self.scope.knows_secret));
        writer.schedule_from(
            id,
            task,
            Progress { guard, knows_secret, ..Progress::default() },
            at,
            self.scope.now.as_millis(),
        )
    }

    /// The least that its `ctx.now()` may be.
    pub(crate) fn earliest(&self) -> Time {
        self.step.as_ref().filter(|_| rules::holds(685)).map_or(Time::ZERO, |step| step.action.earliest())
    }

    /// Gives a request that takes a step its guard. Returns an outcome if its function is not to be run.
    pub(crate) fn begin_step(&mut self, manifest: &Manifest) -> Option<Outcome> {
        let step = self.step.as_deref()?;
        self.scope.guard = step.progress.guard.map(|guard| guard.as_u128());
        self.scope.knows_secret |= step.progress.knows_secret.0;
        self.moves.count = step.progress.moves.into();
        self.moves.values = step.progress.moves;
        match step.action {
            Action::Send { .. } => self.run.terms.barrier = rules::holds(814),
            Action::Sent { .. }
                if let Some(complaint) = Exchange::of(&self.root.function, &self.root.arguments)
                    .and_then(|it| it.complaint(step.number)) =>
            {
                return Some(Outcome::Threw(complaint));
            }
            _ => {}
        }
        if !step.action.runs_function() {
            return Some(Outcome::Returned("null".into()));
        }
        let function = &self.root.function;
        let is_gone = manifest.functions.get(function).is_none_or(|it| !it.mutation);
        if is_gone && function == hence_wire::index::SWEEP {
            return Some(Outcome::Returned("null".into()));
        }
        is_gone.then(|| Outcome::Threw(format!("the app no longer has a mutation named {function}")))
    }
}
