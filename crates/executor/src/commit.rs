//! Saves a mutation's outcome. The ledger keeps the first attempt under a key, so an attempt can be
//! sent as often as it takes.
//!
//! Only what a function did gets here. A fault of the platform is a [`Refusal`], which is never
//! saved (rule 8).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time, View, rules};
use hence_lattice::{Family, Op, Origin, Record, Write};
use hence_wire::failure::Failure;
use hence_wire::flow::{Resource, Wait};
use hence_wire::message::append::{Append, Attempt, Claim, CommitTime, Issued, Verdict};
use hence_wire::message::invoke::{Answer, IdempotencyKey, Invoke, Outcome, Refusal};
use hence_wire::message::span::Activity;
use hence_wire::{Io, Moment, Peer};
use rand::Rng;

use crate::job::{Job, JobId, RootKind, Stage};
use crate::old_tokens;
use crate::submission::Submission;
use crate::{Executor, claim};

/// By then it is likelier that this executor is cut off than that the ledger is down.
const GIVE_UP: Duration = Duration::from_secs(4);
/// Attempts wait here and not on a link, which would be dropped with all of them if it held much more.
const MAX_LINK_BACKLOG: usize = 48 << 20;
/// An attempt needs this many times its size to be free there, so that large ones leave room for smaller ones.
const LINK_HEADROOM: usize = 4;
/// A link that holds no more than this takes an attempt of any size.
const SHORT_BACKLOG: usize = 1 << 20;
/// A call whose attempt has found no room for this long goes back to its gateway's queue.
const MAX_WAIT_FOR_ROOM: Duration = Duration::from_secs(1);

impl Executor {
    pub(crate) fn commit(&mut self, id: JobId, outcome: Outcome, writes: Vec<Write>, io: &mut dyn Io) {
        let Some(job) = self.work.jobs.get(&id) else { return };
        let RootKind::Request { key: Some(key), retired } = &job.root.kind else {
            return self.refuse(id, Refusal::Unavailable, io);
        };
        if rules::holds(8) {
            assert!(
                matches!(job.stage, Stage::Running),
                "rule 8: an outcome of a function that is not running"
            );
        }
        assert!(
            matches!(outcome, Outcome::Returned(_)) || writes.iter().all(old_tokens::is_undecided),
            "a function that threw has writes"
        );
        let now = io.now();
        // An earlier attempt's outcome stands even so.
        let is_undecided = writes.iter().any(old_tokens::is_undecided);
        let attempt = Attempt {
            barrier: job.run.barrier && matches!(outcome, Outcome::Returned(_)),
            only_asks: retired.is_some() || is_undecided,
            rerun_within: Attempt::time_to_rerun(now.since(job.since), job.deadline.since(now))
                .filter(|_| job.scope.guard.is_some()),
            writes: if is_undecided { Vec::new() } else { writes },
            outcome,
            ..self.question(job, key)
        };
        self.begin_attempt(id, attempt, io);
    }

    /// Asks whether a request that has yet to run has an outcome. An attempt has a new id, so the verdict is not taken for one's.
    pub(crate) fn ask_for_receipt(&self, id: JobId, io: &mut dyn Io) -> Option<()> {
        self.ask_owner_for_receipt(id, None, io)
    }

    /// Asks that ledger, or else the first that may have it.
    fn ask_owner_for_receipt(&self, id: JobId, ledger: Option<LedgerId>, io: &mut dyn Io) -> Option<()> {
        let (job, directory) = (self.work.jobs.get(&id)?, self.link.directory()?);
        let RootKind::Request { key: Some(key), .. } = &job.root.kind else { return None };
        let attempt = self.question(job, key);
        let ledger =
            ledger.unwrap_or_else(|| attempt.first_ledger(directory.ledgers.len(), &directory.growths));
        let leader = *directory.ledgers.get(usize::from(ledger))?.first()?;
        io.send(Peer::At(leader), Append::Submit { id, ledger, attempt: attempt.into() }.into());
        Some(())
    }

    /// An attempt that saves nothing.
    fn question(&self, job: &Job, key: &IdempotencyKey) -> Attempt {
        Attempt {
            claim: claim::claim(self.programs.namespace(job.scope.code), key, job),
            guard: job
                .scope
                .guard
                .map(|guard| claim::app_guard(self.programs.namespace(job.scope.code), guard)),
            view: job.scope.view.clone(),
            barrier: false,
            only_asks: true,
            rerun_within: None,
            link: None,
            writes: Vec::new(),
            outcome: Outcome::Returned("null".into()),
        }
    }

    /// Nothing may follow the new attempt, as its writes are not those that were read.
    fn replace_attempt(&mut self, id: JobId, mut attempt: Attempt, io: &mut dyn Io) {
        self.leave_guards_queue(id);
        attempt.link.iter_mut().for_each(|link| link.run = self.work.random.next_u64());
        self.begin_attempt(id, attempt, io);
    }

    fn begin_attempt(&mut self, id: JobId, mut attempt: Attempt, io: &mut dyn Io) {
        let now = io.now();
        // A new name for each attempt, so that a late verdict on an earlier one is not taken for its.
        let renamed = self.work.new_id();
        let Some(mut job) = self.work.jobs.remove(&id) else { return };
        if let Some(trace) = &mut job.trace {
            trace.open(renamed, None, Activity::Append { writes: attempt.writes.len() }, now);
        }
        if attempt.guard.is_some() {
            self.add_link(renamed, &mut job, &mut attempt);
        }
        job.stage = Stage::Committing(Submission::new(attempt, now));
        job.since = now;
        self.work.jobs.insert(renamed, job);
        self.submit(renamed, io);
    }

    /// Sends a job's attempt, if it is due and there is room.
    pub(crate) fn submit(&mut self, id: JobId, io: &mut dyn Io) {
        let now = io.now();
        let unjudged = self.bytes_ahead(id).unwrap_or(0);
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        if now.since(job.since) > GIVE_UP {
            return self.refuse(id, Refusal::Unavailable, io);
        }
        let Stage::Committing(submission) = &mut job.stage else { return };
        let Some(directory) = self.link.directory() else { return };
        let (ledger, members) = submission.ledger(directory);
        let Some(to) = submission.next_hop(members, &mut self.detours, now) else { return };
        let leader = members[0];
        let backlog = io.backlog(Peer::At(to)).max(unjudged);
        if backlog > SHORT_BACKLOG && backlog + LINK_HEADROOM * submission.bytes > MAX_LINK_BACKLOG {
            if submission.leader().is_none() {
                let wait = Wait { node: leader, resource: Resource::Commits, time: now.since(job.since) };
                job.run.waited(Some(wait));
                if wait.time > MAX_WAIT_FOR_ROOM {
                    self.refuse(id, Refusal::Overloaded(wait.cause()), io);
                }
            }
            return;
        }
        let attempt = submission.attempt.clone();
        let message = match to == leader {
            true => Append::Submit { id, ledger, attempt },
            false => Append::Detour { id, ledger, attempt },
        };
        io.send(Peer::At(to), message.into());
        job.has_resent |= submission.leader().is_some();
        submission.sent(ledger, leader, to, directory.settings.request_limit, now);
    }

    /// For a large attempt that has yet to be sent, the size of those that its ledger has not judged. A leader takes all
    /// from its links at once, so they do not show its queue.
    fn bytes_ahead(&self, id: JobId) -> Option<usize> {
        let own = self
            .work
            .jobs
            .get(&id)?
            .submission()
            .filter(|it| it.bytes >= SHORT_BACKLOG && it.leader().is_none())?;
        let leader = *own.ledger(self.link.directory()?).1.first()?;
        let all = self.work.jobs.values().filter_map(|job| job.submission());
        Some(all.filter(|it| it.leader() == Some(leader)).map(|it| it.bytes).sum())
    }

    pub(crate) fn lost_leader(&mut self, peer: Peer, now: Moment) {
        for job in self.work.jobs.values_mut() {
            if let Stage::Committing(submission) = &mut job.stage
                && submission.awaits(peer)
            {
                submission.retry_soon(now);
            }
        }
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
        let Stage::Committing(submission) = &mut job.stage else {
            match verdict {
                Verdict::Earlier { .. } => self.skip_guards_queue(id, io.now()),
                Verdict::Moved { to, .. } => _ = self.ask_owner_for_receipt(id, Some(to), io),
                _ => {}
            }
            return;
        };
        if matches!(verdict, Verdict::Moved { to, .. } if submission.has_reached(to)) {
            return;
        }
        if let (Some(leader), Peer::At(member)) = (submission.leader(), from)
            && member != leader
            && !matches!(verdict, Verdict::NotNow)
        {
            self.detours.worked(leader, member, io.now());
        }
        let verdict = match (verdict, submission.expiry) {
            (Verdict::NoReceipt, Some(expiry)) => expiry.into(),
            (Verdict::Moved { to, cutover, expiry }, _) if submission.attempt.may_go_on_after(cutover) => {
                submission.move_on(to, expiry, io.now());
                return self.submit(id, io);
            }
            (verdict, _) => verdict,
        };
        let attempt = &submission.attempt;
        if let Some(trace) = &mut job.trace {
            trace.close(id, io.now());
        }
        if let (Peer::At(node), Verdict::Saved(_) | Verdict::Chained(_)) = (from, &verdict) {
            let wait =
                self.ledger_queues.wait(node, commit_time, submission.last_sent, job.has_resent, io.now());
            job.run.waited(Some(wait));
        }
        let is_own = !matches!(verdict, Verdict::Earlier { .. });
        let (outcome, token, barrier) = match verdict {
            Verdict::Saved(stamp) | Verdict::Chained(Origin { stamp, .. }) => {
                let attempt = attempt.clone();
                job.stage = Stage::Running;
                let mut attempt = Arc::unwrap_or_clone(attempt);
                if let Verdict::Chained(origin) = verdict {
                    attempt.view = origin.view;
                }
                self.saved(id, attempt, stamp)
            }
            Verdict::Earlier { outcome, mut token, barrier } => {
                let covers_first_attempt = barrier.is_none_or(|time| time >= token.ceiling());
                assert!(covers_first_attempt, "rule 14: a receipt's barrier is below its own writes");
                // Rule 68: if that is too many references for a token, the gateway notes what they were traded from.
                token.unite(&job.scope.view);
                // Rule 14: the first attempt's gateway may have died before the barrier held.
                (outcome, token, barrier.filter(|_| rules::holds(14)))
            }
            Verdict::Behind(token) => {
                self.lost_race(id, io.now());
                return self.restart(id, &token, io.now());
            }
            Verdict::Moved { cutover, .. } => {
                self.lost_race(id, io.now());
                return self.restart(id, &View::at(cutover), io.now());
            }
            Verdict::KeepMore(keeps) => {
                let mut attempt = Attempt::clone(attempt);
                keep_more(&mut attempt.writes, &keeps);
                return self.replace_attempt(id, attempt, io);
            }
            Verdict::NotNow => return submission.put_off(io.now()),
            // The ledger is up and in reach, so there is no cause to give up.
            Verdict::GuardKept => {
                job.since = io.now();
                return submission.turned_down(io.now());
            }
            Verdict::KeyReused | Verdict::NoReceipt => {
                let fingerprint = claim::fingerprint_as_spelt(&job.root.function, &job.root.arguments);
                let refusal = match (verdict, attempt.claim.fingerprint == fingerprint) {
                    (Verdict::KeyReused, false) => {
                        let claim = Claim { fingerprint, ..attempt.claim };
                        let question =
                            Attempt { claim, only_asks: true, writes: Vec::new(), ..Attempt::clone(attempt) };
                        return self.replace_attempt(id, question, io);
                    }
                    (Verdict::KeyReused, true) => Refusal::KeyReused,
                    _ if let Some(refusal) = job.run.refusal_of_move => refusal,
                    // The receipt has just expired.
                    (_, true) => Refusal::Unavailable,
                    _ if matches!(job.root.kind, RootKind::Request { retired: Some(_), .. }) => {
                        Refusal::NoReceipt
                    }
                    _ => Refusal::TokenTooOld,
                };
                return self.refuse(id, refusal, io);
            }
            // Its code has been replaced, so it is not run again here.
            Verdict::FamilyDeleted => return self.refuse(id, Refusal::Unavailable, io),
            Verdict::StorageFull => return self.refuse(id, Refusal::StorageFull, io),
            Verdict::KeyExpired if matches!(attempt.claim.issued, Issued::Dated(_)) => {
                return self.refuse_for_date(id, Refusal::KeyExpired, io);
            }
            // It is the call that is too old, not its key. An earlier attempt at it may have been applied.
            Verdict::KeyExpired => return self.refuse(id, Refusal::TimedOut, io),
            Verdict::Late(time) => return self.refuse(id, Refusal::Late(time), io),
            Verdict::DateUnchecked => return self.refuse(id, Refusal::DateUnchecked, io),
            Verdict::KeyFromFuture => return self.refuse_for_date(id, Refusal::KeyFromFuture, io),
        };
        if let Some(Failure::Moved(guard)) = Failure::of(&outcome) {
            return self.move_to_guard(id, guard, is_own, &token, io.now());
        }
        let Some(mut job) = self.remove_job(id) else { return };
        assert!(
            !rules::holds(13) || token.holds_all_of(&job.scope.view),
            "rule 13: {token:?} forgets what its request saw"
        );
        let answer = Answer {
            outcome,
            token,
            barrier,
            time_left: job.deadline.since(io.now()),
            stats: job.run.stats(),
            spans: job.take_spans(io),
            reads: Default::default(),
        };
        io.send(
            job.from,
            Invoke::Reply { id: job.ticket, reply: Ok(answer), load: self.work.ready.load() }.into(),
        );
    }

    /// A key that has a receipt gets it, whatever its date. So if it is a move that has been refused, this first asks for one
    /// under the guard that the move leads to.
    fn refuse_for_date(&mut self, id: JobId, refusal: Refusal, io: &mut dyn Io) {
        let Some(job) = self.work.jobs.get_mut(&id) else { return };
        let Some(refused) = job.submission().map(|it| it.attempt.clone()) else { return };
        let (Some(Failure::Moved(guard)), RootKind::Request { key: Some(key), .. }) =
            (Failure::of(&refused.outcome), &job.root.kind)
        else {
            return self.refuse(id, refusal, io);
        };
        (job.scope.guard, job.moves, job.run.refusal_of_move) = (Some(guard), job.moves + 1, Some(refusal));
        let question = Attempt {
            claim: claim::claim(self.programs.namespace(job.scope.code), key, job),
            guard: Some(claim::app_guard(self.programs.namespace(job.scope.code), guard)),
            outcome: Outcome::Returned("null".into()),
            only_asks: true,
            link: None,
            ..Attempt::clone(&refused)
        };
        self.replace_attempt(id, question, io);
    }

    /// Keeps the record at hand, since the session's next request will most likely come here.
    fn saved(&mut self, id: JobId, attempt: Attempt, stamp: Stamp) -> (Outcome, View, Option<Time>) {
        let Attempt { view, writes, outcome, barrier, link, .. } = attempt;
        assert!(
            !rules::holds(12) || !view.contains(stamp),
            "rule 12: {stamp:?} is in the view that it was written on"
        );
        let barrier = barrier.then(|| stamp.time());
        if writes.is_empty() && link.is_none() {
            return (outcome, view, barrier);
        }
        let origin = Origin { stamp, view };
        let token = if writes.is_empty() { origin.view.clone() } else { origin.token() };
        self.link_saved(id, &origin);
        self.references.keep(Arc::new(Record { origin, writes }));
        (outcome, token, barrier)
    }
}

/// Rule 260. A ledger does not do this itself, as the executor's copy of the record must be the same as its own.
fn keep_more(writes: &mut [Write], keeps: &BTreeMap<Family, u64>) {
    for write in writes {
        if let (Op::Append { keep, .. }, Some(&more)) = (&mut write.op, keeps.get(&write.family)) {
            *keep = more;
        }
    }
}
