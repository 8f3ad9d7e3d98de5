//! Takes each job from one part of the executor to the next: admission, its run, its commit and its answer.
//!
//! Invariant: no part removes a job, restarts it or answers for it. It returns an [`Ending`], and a job leaves only through
//! [`Executor::remove_job`]. So a job is answered at most once, and leaves no call behind and no place in a guard's queue.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{View, rules};
use hence_lattice::Write;
use hence_wire::failure::Failure;
use hence_wire::message::append::{Attempt, CommitTime, Purpose, Verdict};
use hence_wire::message::invoke::{Answer, Invoke, Outcome, Refusal, RequestId, Returned};
use hence_wire::message::span::Activity;
use hence_wire::{Io, Moment, Peer};
use rand::Rng;

use crate::admission::{self, NotStarted};
use crate::call::JobId;
use crate::cut_off::PASS_OVER;
use crate::ending::Ending;
use crate::executor::Executor;
use crate::fence::Fence;
use crate::guard_state::Standing;
use crate::job::{Job, RootKind, Stage};
use crate::lives::Lookup;
use crate::restarts::Cause;
use crate::run::{FirstCall, Run};
use crate::submission::Submission;
use crate::verdicts::{self, Next, Settled};
use crate::{attempts, commit};

/// After this many steps or this long the turn ends, so that answers leave and new messages are seen.
const STEPS_A_TURN: usize = 64;
const MAX_TURN: Duration = Duration::from_millis(1);

impl Executor {
    pub(crate) fn accept(&mut self, job: Box<Job>, ours: bool, io: &mut dyn Io) {
        let refused =
            self.admission.accept(job, ours, &self.link, &self.runner.remote, &mut self.work, io.now());
        self.end(refused, io);
    }

    pub(crate) fn admit_waiting(&mut self, io: &mut dyn Io) {
        let mut waiting = std::mem::take(&mut self.admission.waiting);
        let now = io.now();
        self.admission.prefetch_named_ids(&self.work);
        waiting.retain(|&id| {
            let Some(job) = self.work.jobs.get(&id) else { return false };
            let (waited, code) = (now.since(job.since), job.scope.code);
            if self.admit(id, now, io) {
                return false;
            }
            let Some(ending) = admission::time_out(id, code, waited, &self.runner.programs) else {
                return true;
            };
            self.end(Some(ending), io);
            false
        });
        for restarted in std::mem::replace(&mut self.admission.waiting, waiting) {
            if !self.admit(restarted, now, io) {
                self.admission.waiting.push(restarted);
            }
        }
    }

    /// False if the job must wait, and be tried again.
    fn admit(&mut self, id: JobId, now: Moment, io: &mut dyn Io) -> bool {
        match self.start_or_queue(id, now, io) {
            Ok(()) => {}
            Err(NotStarted::Ends(ending)) => self.end(Some(ending), io),
            Err(NotStarted::Waits) => return false,
        }
        true
    }

    /// Starts a job, or leaves it in its guard's queue.
    fn start_or_queue(&mut self, id: JobId, now: Moment, io: &mut dyn Io) -> Result<(), NotStarted> {
        let Executor { work, link, runner, .. } = self;
        let waits = work.jobs.get(&id).is_none_or(|job| matches!(job.stage, Stage::Waiting));
        assert!(waits, "a job is started twice, so one of its runs could not be stopped");
        let (manifest, directory) = admission::prerequisites(id, now, &mut runner.programs, link, work, io)
            .ok_or(NotStarted::Waits)?;
        // A scheduled job runs only when nothing else is ready, so no call may wait for it.
        if let Some(job) = work.jobs.get_mut(&id)
            && let RootKind::Request { key: Some(_), retired: None } = job.root.kind
            && job.step.is_none()
        {
            job.take_guard(
                manifest.functions.get(&job.root.function).ok_or(NotStarted::Waits)?.guard.as_deref(),
            );
            let may_run = self.guard_queues.enter(id, work, runner.remote.address, now);
            if !may_run.map_err(|refusal| NotStarted::Ends(Ending::Refused(id, refusal)))? {
                return Ok(());
            }
        }
        self.admission.choose_view(id, &directory, now, link, work, io)?;
        admission::start(id, manifest, now, &runner.remote, &mut self.admission, work)
    }

    /// Starts the requests whose turns have come.
    fn pass_guards(&mut self, io: &mut dyn Io) {
        while let Some(guard) = self.guard_queues.pop_due() {
            let now = io.now();
            if let Some(id) = self.guard_queues.pass_turn(guard, &mut self.work, now)
                && !self.admit(id, now, io)
            {
                self.admission.waiting.push(id);
            }
            for id in self.guard_queues.long_waiting(guard, &self.work, now) {
                commit::ask_for_receipt(id, None, &self.runner.programs, &self.link, &self.work, io);
            }
            self.guard_queues.sweep(guard, now);
        }
    }

    pub(crate) fn run_ready(&mut self, io: &mut dyn Io) {
        let began = io.now();
        let mut last = began;
        for steps in 0..STEPS_A_TURN {
            self.pass_guards(io);
            // What the turn has to send is not kept waiting for a long step.
            let time = if steps == 0 { Duration::MAX } else { MAX_TURN.saturating_sub(last.since(began)) };
            let Some((queue, wake)) = self.work.ready.pop(time) else { return };
            let Some((id, step)) = self.runner.step(wake, last, &self.link.lag, &mut self.work, io) else {
                continue;
            };
            let ending = self.runner.after_step(id, step, &mut self.work, io);
            self.end(ending, io);
            let now = io.now();
            self.work.ready.charge(queue, now.since(std::mem::replace(&mut last, now)));
        }
    }

    /// Acts on what a part has returned.
    pub(crate) fn end(&mut self, ending: Option<Ending>, io: &mut dyn Io) {
        let Some(ending) = ending else { return };
        match ending {
            Ending::Finished(id, outcome, writes) => self.finish_job(id, outcome, writes, io),
            Ending::Failed(id, outcome) => self.fail_run(id, outcome, io),
            Ending::Asks(id) => self.commit(id, Outcome::Returned("null".into()), Vec::new(), io),
            Ending::Refused(id, refusal) => self.refuse(id, refusal, io),
            Ending::NoStorage(id) => {
                if self.work.jobs.get(&id).is_some_and(|job| !job.is_request()) {
                    self.pass_over(self.runner.remote.machine(), PASS_OVER, io);
                }
                self.refuse(id, Refusal::Unavailable, io);
            }
            Ending::Restart(id, cause, token) => self.restart(id, cause, &token, io),
        }
    }

    /// Ends a job as if its first call had thrown.
    pub(crate) fn fail_run(&mut self, job: JobId, outcome: Outcome, io: &mut dyn Io) {
        self.runner.stop_run(job, &mut self.work);
        self.finish_job(job, outcome, Vec::new(), io);
    }

    /// Commits a mutation's outcome, and sends any other back.
    fn finish_job(&mut self, id: JobId, outcome: Outcome, mut writes: Vec<Write>, io: &mut dyn Io) {
        if self.work.jobs.get_mut(&id).is_some_and(|job| self.guard_queues.end_rehearsal(job, io)) {
            return;
        }
        if let Some(time) =
            self.work.jobs.get(&id).filter(|job| job.is_behind_dates()).map(|job| job.scope.now)
        {
            return self.restart(id, Cause::BehindDates, &View::at(time), io);
        }
        if self.work.jobs.get(&id).is_some_and(|job| job.is_request()) {
            // These have only counted its ordered ids.
            writes.retain(|write| !write.ids.is_empty());
        }
        let outcome = self.work.limit_jobs(id, outcome, &mut writes);
        let mut outcome = self.work.refuse_writes_after_past_dates(id, outcome, &mut writes);
        if let Some(parts) = Failure::of(&outcome).and_then(|_| self.work.divide_sweep(id)) {
            (outcome, writes) = (Outcome::Returned("null".into()), parts);
        }
        self.conclude_job(id, outcome, writes, io);
    }

    /// The rest of that. It begins again here after waiting for [lives](crate::lives), or for its [time](crate::ahead).
    pub(crate) fn conclude_job(&mut self, id: JobId, outcome: Outcome, writes: Vec<Write>, io: &mut dyn Io) {
        let (outcome, mut writes) = match self.work.look_up_lives(id, outcome, writes) {
            Lookup::Done(outcome, writes) => (outcome, writes),
            Lookup::Waits => return,
            Lookup::Needs(view) => return self.restart(id, Cause::CrowdedDates, &view, io),
        };
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        if job.restarts.has_been_late() && job.run.terms.next_lead.is_zero() {
            job.note_length_of_run(io.now());
        }
        let is_early = !job.run.lead.is_zero() && job.is_early(io.now());
        self.early.extend(is_early.then_some(id));
        let is_right = if is_early { None } else { self.work.has_guessed_right(id, &writes) };
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        match is_right {
            Some(true) => {}
            Some(false) => return self.restart(id, Cause::PastFence, &View::default(), io),
            None => return job.run.result = Some(Box::new((outcome, writes))),
        }
        self.admission.crowding.finished(job, || io.now());
        let outcome = job.outcome_of_run(outcome);
        if let Some(refusal) = job.lack_of_index(&outcome) {
            job.run.terms.lack_of_index = Some(refusal);
            return match job.root.kind {
                RootKind::Request { key: Some(_), .. } => self.commit(id, outcome, writes, io),
                _ => self.refuse(id, refusal, io),
            };
        }
        if let (true, Some(Failure::Error { message, data })) = (job.is_request(), Failure::of(&outcome)) {
            let is_hidden = job.scope.knows_secret && data.is_some();
            let line = if is_hidden { &hence_runtime::without_data(message) } else { message };
            let line = RequestId::mark(job.scope.name, &format!("{line}{}", job.run.first.callers));
            (self.work.log)(&job.root.function, if data.is_some() { "info" } else { "error" }, &line);
        }
        if job.step.is_some() {
            // A job has no client for an `AppError`'s data, which `hence jobs` would print.
            let outcome = match Failure::of(&outcome) {
                Some(Failure::Error { message, data: Some(_) }) if job.scope.knows_secret => {
                    Outcome::Threw(hence_runtime::without_data(message))
                }
                _ => outcome,
            };
            let outcome = self.work.conclude_step(id, &outcome, &mut writes).expect("it takes a step");
            self.work.add_sweeps(id, &mut writes);
            return self.commit(id, outcome, writes, io);
        }
        let declared =
            job.run.manifest.as_ref().and_then(|manifest| manifest.functions.get(&job.root.function));
        if job.is_request() && declared.is_some_and(|function| function.mutation) {
            self.work.add_sweeps(id, &mut writes);
            return self.commit(id, outcome, writes, io);
        }
        let has_key = matches!(job.root.kind, RootKind::Request { key: Some(_), .. });
        assert!(!has_key, "a mutation is answered without its ledger's verdict");
        let Some(mut job) = self.remove_job(id) else { return };
        let (id, stats, spans) = (job.ticket, job.run.tally.stats(), job.take_spans(io));
        let (time_left, reads) = (job.deadline.since(io.now()), std::mem::take(&mut job.run.reads));
        let message = match job.root.kind {
            RootKind::Request { .. } => Invoke::Reply {
                id,
                reply: Ok(Answer {
                    outcome,
                    token: job.scope.view,
                    now: job.scope.now,
                    reached: self.work.reached(),
                    barrier: None,
                    time_left,
                    stats,
                    spans,
                    reads,
                }),
                load: self.work.ready.load(),
            },
            RootKind::Call { .. } => {
                let mut executors = job.run.tally.other_executors;
                executors.push(self.runner.remote.address);
                let FirstCall { is_guarded, calls_made, descendants, .. } = job.run.first;
                let returned = Returned {
                    reached: self.work.reached(),
                    knows_secret: job.scope.knows_secret,
                    outcome,
                    writes,
                    barrier: job.run.terms.barrier,
                    is_guarded,
                    calls_made,
                    descendants,
                    stats,
                    executors,
                    spans,
                    reads,
                };
                self.runner.remote.cut_off.share(job.from, io);
                Invoke::Return { id, returned: Ok(returned) }
            }
        };
        io.send(job.from, message.into());
    }

    /// Goes on with the runs whose time has come.
    pub(crate) fn release_early(&mut self, io: &mut dyn Io) {
        for id in std::mem::take(&mut self.early) {
            if self.work.jobs.get(&id).is_some_and(|job| job.is_early(io.now())) {
                self.early.push(id);
            } else if let Some((outcome, writes)) = self.work.take_result(id, false) {
                self.conclude_job(id, outcome, writes, io);
            }
        }
    }

    fn commit(&mut self, id: JobId, outcome: Outcome, writes: Vec<Write>, io: &mut dyn Io) {
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        job.run.terms.fence = Fence::of(&writes, &job.run, job.scope.now);
        job.run.terms.fence_of_sweeps.into_iter().for_each(|time| job.run.terms.fence.lower(time));
        match attempts::of_run(job, outcome, writes, &self.runner.programs, io.now()) {
            Some(attempt) => self.begin_attempt(id, attempt, io),
            None => self.refuse(id, Refusal::Unavailable, io),
        }
    }

    /// Nothing may follow the new attempt, as its writes are not those that were read.
    fn replace_attempt(&mut self, id: JobId, mut attempt: Attempt, io: &mut dyn Io) {
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        self.guard_queues.leave(id, job);
        attempt.link.iter_mut().for_each(|link| link.run = self.work.random.next_u64());
        self.begin_attempt(id, attempt, io);
    }

    fn begin_attempt(&mut self, id: JobId, mut attempt: Attempt, io: &mut dyn Io) {
        let renamed = self.work.new_id();
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        if attempt.guard.is_some() {
            self.guard_queues.add_link(renamed, job, &mut attempt, self.work.random.next_u64());
        }
        let submission = commit::submission(attempt, job, &self.runner.programs, &self.link, io.now());
        self.begin_submission(id, renamed, submission, io);
    }

    /// A job has a new name for each submission, so that a late verdict on an earlier one is not taken for its.
    fn begin_submission(&mut self, id: JobId, renamed: JobId, submission: Submission, io: &mut dyn Io) {
        let Some(mut job) = self.work.jobs.remove(&id) else { return };
        let (now, writes) = (submission.last_sent, submission.attempt.writes().len());
        if let Some(trace) = &mut job.trace {
            trace.open(renamed, None, Activity::Append { writes }, now);
        }
        job.stage = Stage::Committing(submission);
        job.since = now;
        self.work.jobs.insert(renamed, job);
        self.submit(renamed, io);
    }

    pub(crate) fn submit(&mut self, id: JobId, io: &mut dyn Io) {
        let refused = self.commits.submit(id, &self.link, &mut self.work, io);
        self.end(refused, io);
    }

    pub(crate) fn judged(
        &mut self,
        from: Peer,
        id: JobId,
        verdict: Verdict,
        commit_time: CommitTime,
        io: &mut dyn Io,
    ) {
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        if job.submission().is_none() {
            return self.heard_of_receipt(id, verdict, io);
        }
        let namespace = self.runner.programs.namespace(job.scope.code);
        let next = match self.commits.judged(from, id, (job, namespace), verdict, commit_time, io) {
            Next::Restart(Cause::PastFence, at) => self.work.after_fence(id, at.snapshot(), io.now()),
            next => next,
        };
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        match next {
            Next::Refuse(_) | Next::RefuseIfNew(_) if job.run.terms.asks_first => {
                self.admission.replays.note(job, false);
                self.restart(id, Cause::NoReceipt, &View::default(), io);
            }
            Next::Wait => {}
            Next::Submit => self.submit(id, io),
            Next::Replace(attempt) => self.replace_attempt(id, attempt, io),
            Next::Release(submission) => {
                let renamed = self.work.new_id();
                self.begin_submission(id, renamed, submission, io);
            }
            Next::Saved(attempt, stamp) => {
                let is_own = !matches!(attempt.purpose, Purpose::Renew);
                let (settled, record) = verdicts::saved(attempt, stamp);
                if let Some(record) = record {
                    self.guard_queues.link_saved(id, job, &record.origin);
                    // The session's next request will most likely come here.
                    self.admission.references.keep(Arc::new(record));
                }
                self.settle(id, settled, is_own, io);
            }
            Next::Earlier(settled) => self.settle(id, settled, false, io),
            Next::Restart(cause, token) => {
                if cause == Cause::LostRace {
                    self.guard_queues.lost_race(job, io.now());
                }
                self.restart(id, cause, &token, io);
            }
            Next::Refuse(refusal) => self.refuse(id, refusal, io),
            Next::RefuseIfNew(refusal) => {
                match attempts::question_after_move(job, refusal, &self.runner.programs) {
                    Some(question) => self.replace_attempt(id, question, io),
                    None => self.refuse(id, refusal, io),
                }
            }
        }
    }

    /// Takes the answer to [`commit::ask_for_receipt`] or [`commit::reserve_guard`]. A request that has a receipt need not wait for its turn.
    fn heard_of_receipt(&mut self, id: JobId, verdict: Verdict, io: &mut dyn Io) {
        match verdict {
            Verdict::Earlier { .. }
                if self.work.jobs.get(&id).is_some_and(|job| self.guard_queues.is_waiting(job)) =>
            {
                self.restart(id, Cause::HasReceipt, &View::default(), io);
                self.work.jobs.entry(id).and_modify(|job| job.place.standing = Standing::HasReceipt);
            }
            Verdict::Behind(token)
                if let Some(job) =
                    self.work.jobs.get(&id).filter(|job| self.guard_queues.has_turn(id, job))
                    && !(job.scope.unsaved.is_empty() && job.scope.view.holds_all_of(&token)) =>
            {
                self.restart(id, Cause::LostRace, &token, io);
            }
            Verdict::Moved { to, .. } => {
                commit::ask_for_receipt(id, Some(to), &self.runner.programs, &self.link, &self.work, io);
            }
            _ => {}
        }
    }

    /// Answers a request with its saved outcome, unless that sends it on to another guard.
    fn settle(
        &mut self,
        id: JobId,
        Settled { outcome, token, barrier }: Settled,
        is_own: bool,
        io: &mut dyn Io,
    ) {
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        self.admission.replays.note(job, !is_own);
        if let Some(guard) = job.destination(&outcome) {
            job.follow_move(guard, &outcome);
            job.moves.give_way(is_own, io.now());
            return self.restart(id, Cause::Moved, &token, io);
        }
        let Some(mut job) = self.remove_job(id) else { return };
        assert!(
            !rules::holds(13) || token.holds_all_of(&job.scope.view),
            "rule 13: {token:?} forgets what its request saw"
        );
        let answer = Answer {
            outcome,
            token,
            now: job.scope.now,
            reached: self.work.reached(),
            barrier,
            time_left: job.deadline.since(io.now()),
            stats: job.run.tally.stats(),
            spans: job.take_spans(io),
            reads: Default::default(),
        };
        io.send(
            job.from,
            Invoke::Reply { id: job.ticket, reply: Ok(answer), load: self.work.ready.load() }.into(),
        );
    }

    /// Drops what a request has done, and runs it again on a view that holds `token`.
    fn restart(&mut self, id: JobId, cause: Cause, token: &View, io: &mut dyn Io) {
        if self.work.jobs.get_mut(&id).is_some_and(|job| !job.restarts.spend(cause)) {
            return self.refuse(id, Refusal::Unavailable, io);
        }
        self.runner.stop_run(id, &mut self.work);
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        self.guard_queues.leave(id, job);
        // Each copy of an attempt gets a verdict, and so do questions, so it may be waiting already.
        if !(matches!(job.stage, Stage::Waiting) && self.admission.waiting.contains(&id)) {
            self.admission.waiting.push(id);
        }
        job.scope.view.unite(token);
        job.stage = Stage::Waiting;
        job.since = job.moves.paused_until.map_or(io.now(), |until| until.max(io.now()));
        job.run = Run::default();
    }

    /// Ends a job without an outcome. Its sender may try it elsewhere.
    pub(crate) fn refuse(&mut self, id: JobId, refusal: Refusal, io: &mut dyn Io) {
        // Were this saved as the outcome, every retry would get it too.
        if !rules::holds(8) && self.work.jobs.get(&id).is_some_and(|job| matches!(job.stage, Stage::Running))
        {
            return self.fail_run(id, Outcome::Threw(format!("{refusal:?}")), io);
        }
        // A client can give up on a refusal that recurs, but a job would be started again for ever.
        let takes_step = |job: &Job| job.step.is_some() && matches!(job.stage, Stage::Running);
        if matches!(refusal, Refusal::TooManyMisses(_))
            && self.work.jobs.get(&id).is_some_and(|job| takes_step(job))
        {
            let complaint =
                "the job ran out of CPU time or memory in each of its runs, and read new keys in each";
            return self.fail_run(id, Outcome::Threw(complaint.into()), io);
        }
        if refusal == Refusal::Unavailable
            && let Some(job) = self.work.jobs.get(&id)
        {
            self.guard_queues.waiting_behind(job).into_iter().for_each(|next| self.refuse(next, refusal, io));
        }
        let Some(job) = self.remove_job(id) else { return };
        // Rule 87: a copy of its attempt that has had no verdict may be saved yet, or have been.
        let is_unjudged = matches!(refusal, Refusal::Overloaded(_))
            && job.submission().is_some_and(|it| it.leader().is_some());
        let refusal = if refusal.is_final() && (job.has_resent || is_unjudged) {
            Refusal::Unavailable
        } else if refusal == Refusal::Unavailable && job.run.has_fallen_back && !job.is_request() {
            Refusal::CalleesUnavailable
        } else {
            refusal
        };
        let message = match job.is_request() {
            true => Invoke::Reply { id: job.ticket, reply: Err(refusal), load: self.work.ready.load() },
            false => {
                self.runner.remote.cut_off.share(job.from, io);
                Invoke::Return { id: job.ticket, returned: Err(refusal) }
            }
        };
        io.send(job.from, message.into());
    }

    /// If that is news of this machine, its calls go back to their callers: those of one chain would wait in turn.
    pub(crate) fn pass_over(&mut self, machine: hence_wire::map::MachineId, time: Duration, io: &mut dyn Io) {
        let remote = &mut self.runner.remote;
        if remote.cut_off.insert(machine, time, io.now()) && machine == remote.machine() {
            self.refuse_all(|job| !job.is_request(), Refusal::Unavailable, io);
        }
    }

    pub(crate) fn refuse_all(&mut self, test: impl Fn(&Job) -> bool, refusal: Refusal, io: &mut dyn Io) {
        for id in self.work.jobs_where(test) {
            self.refuse(id, refusal, io);
        }
    }

    /// Takes a job out, with all that it has under way.
    pub(crate) fn remove_job(&mut self, id: JobId) -> Option<Box<Job>> {
        self.runner.stop_run(id, &mut self.work);
        let mut job = self.work.jobs.remove(&id)?;
        self.guard_queues.leave(id, &mut job);
        Some(job)
    }
}
