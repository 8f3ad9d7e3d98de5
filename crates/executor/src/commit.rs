//! Saves a mutation's outcome. The ledger keeps the first attempt under a key, so an attempt can be
//! sent as often as it takes.
//!
//! Only what a function did gets here. A fault of the platform is a [`Refusal`], which is never
//! saved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time, View, rules};
use hence_lattice::{Family, Op, Origin, Record, Write};
use hence_wire::failure::Failure;
use hence_wire::flow::{Overloaded, Resource, Wait};
use hence_wire::message::append::{
    Append, Attempt, Claim, Commit, CommitTime, Follows, GuardedCode, Issued, Link, Purpose, Verdict,
};
use hence_wire::message::invoke::{IdempotencyKey, Outcome, Refusal};
use hence_wire::message::watch::Directory;
use hence_wire::{Io, Moment, Peer};

use crate::cache_link::CacheLink;
use crate::ending::Ending;
use crate::job::{Job, JobId, RootKind, Stage, Work};
use crate::ledger_queues::LedgerQueues;
use crate::programs::Programs;
use crate::restarts::Cause;
use crate::submission::{Detours, Submission};
use crate::{claim, fence, old_tokens};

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

/// It outlasts a function's longest step, during which it cannot be renewed.
const RESERVATION: Duration = Duration::from_millis(1500);

/// What this executor has learnt of the ledgers from their verdicts. Each attempt's own state is its
/// [submission](crate::submission).
#[derive(Default)]
pub struct Commits {
    detours: Detours,
    ledger_queues: LedgerQueues,
}

/// A request's outcome, as a ledger has saved it.
pub struct Settled {
    pub outcome: Outcome,
    pub token: View,
    pub barrier: Option<Time>,
}

/// What a verdict means for its request.
#[must_use]
pub enum Next {
    Wait,
    /// Its attempt goes on to another ledger.
    Submit,
    Replace(Attempt),
    /// The attempt that was held back goes out, under a new name.
    Release(Submission),
    Saved(Attempt, Stamp),
    /// Another attempt's outcome stands.
    Earlier(Settled),
    /// It runs again, on a view that holds this one.
    Restart(Cause, View),
    Refuse(Refusal),
    /// Unless there is a [`question_after_move`] to ask first.
    RefuseIfNew(Refusal),
}

impl Commits {
    /// Sends a job's attempt, if it is due and there is room.
    #[must_use]
    pub fn submit(
        &mut self,
        id: JobId,
        link: &CacheLink,
        work: &mut Work,
        io: &mut dyn Io,
    ) -> Option<Ending> {
        let now = io.now();
        let unjudged = bytes_ahead(id, link, work).unwrap_or(0);
        let job = work.jobs.get_mut(&id)?;
        if now.since(job.since) > GIVE_UP {
            return Some(Ending::Refused(id, Refusal::Unavailable));
        }
        let Stage::Committing(submission) = &mut job.stage else { return None };
        let directory = link.directory()?;
        let (ledger, members) = submission.ledger(directory);
        let to = submission.next_hop(members, &mut self.detours, now)?;
        let leader = members[0];
        let backlog = io.backlog(Peer::At(to)).max(unjudged);
        if backlog > SHORT_BACKLOG && backlog + LINK_HEADROOM * submission.bytes > MAX_LINK_BACKLOG {
            if submission.leader().is_none() {
                let wait = Wait { node: leader, resource: Resource::Commits, time: now.since(job.since) };
                job.run.waited(Some(wait));
                if wait.time > MAX_WAIT_FOR_ROOM {
                    return Some(Ending::Refused(id, Refusal::Overloaded(wait.cause())));
                }
            }
            return None;
        }
        let attempt = submission.attempt.clone();
        let message = match to == leader {
            true => Append::Submit { id, ledger, attempt },
            false => Append::Detour { id, ledger, attempt },
        };
        io.send(Peer::At(to), message.into());
        job.has_resent |= submission.leader().is_some();
        submission.sent(ledger, leader, to, directory.settings.request_limit, now);
        None
    }

    /// Takes the verdict on a job's attempt.
    pub fn judged(
        &mut self,
        from: Peer,
        id: JobId,
        (job, namespace): (&mut Job, &str),
        verdict: Verdict,
        commit_time: CommitTime,
        io: &dyn Io,
    ) -> Next {
        let Stage::Committing(submission) = &mut job.stage else { return Next::Wait };
        if matches!(verdict, Verdict::Moved { to, .. } if submission.has_reached(to)) {
            return Next::Wait;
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
                return Next::Submit;
            }
            (verdict, _) => verdict,
        };
        if let Some(trace) = &mut job.trace {
            trace.close(id, io.now());
        }
        if let Some(held) = submission.release(&verdict, io.now()) {
            return Next::Release(held);
        }
        let attempt = submission.own_attempt();
        if let (Peer::At(node), Verdict::Saved(_) | Verdict::Chained(_)) = (from, &verdict) {
            let wait =
                self.ledger_queues.wait(node, commit_time, submission.last_sent, job.has_resent, io.now());
            job.run.waited(Some(wait));
        }
        let is_retired = matches!(job.root.kind, RootKind::Request { retired: Some(_), .. });
        let claimed = attempt.claim;
        match verdict {
            Verdict::Saved(stamp) | Verdict::Chained(Origin { stamp, .. }) => {
                let attempt = attempt.clone();
                job.stage = Stage::Running;
                let mut attempt = Arc::unwrap_or_clone(attempt);
                if let Verdict::Chained(origin) = verdict {
                    attempt.view = origin.view;
                }
                Next::Saved(attempt, stamp)
            }
            Verdict::Earlier { outcome, .. }
                if matches!(
                    (Failure::of(&outcome), attempt.claim.issued),
                    (Some(Failure::Moved(_)), Issued::Undated { .. })
                ) && !is_retired
                    && rules::holds(672) =>
            {
                Next::Replace(Attempt { outcome, ..in_place_of(attempt, Purpose::Renew) })
            }
            Verdict::Earlier { outcome, mut token, barrier } => {
                let covers_first_attempt = barrier.is_none_or(|time| time >= token.ceiling());
                assert!(covers_first_attempt, "rule 14: a receipt's barrier is below its own writes");
                // If that is too many references for a token, the gateway notes what they were traded from.
                token.unite(&job.scope.view);
                // The first attempt's gateway may have died before the barrier held.
                Next::Earlier(Settled { outcome, token, barrier: barrier.filter(|_| rules::holds(14)) })
            }
            Verdict::Behind(token) => Next::Restart(Cause::LostRace, token),
            Verdict::PastFence(time) => Next::Restart(Cause::PastFence, View::at(time)),
            Verdict::Moved { cutover, .. } => Next::Restart(Cause::LostRace, View::at(cutover)),
            Verdict::KeepMore(keeps) => {
                let mut attempt = Attempt::clone(attempt);
                keep_more(attempt.writes_mut(), &keeps);
                Next::Replace(attempt)
            }
            Verdict::StoresBehind
                if !job.has_resent
                    && let Some(node) = submission.leader() =>
            {
                submission.turned_down(io.now());
                Next::Refuse(Refusal::Overloaded(Overloaded { node, resource: Resource::Commits }))
            }
            Verdict::NotNow | Verdict::StoresBehind => {
                submission.put_off(io.now());
                Next::Wait
            }
            // The ledger is up and in reach, so there is no cause to give up.
            Verdict::GuardKept => {
                job.since = io.now();
                submission.turned_down(io.now());
                Next::Wait
            }
            Verdict::KeyReused => {
                let attempt = &attempt.clone();
                let earlier = claim::earlier_fingerprints(namespace, attempt.claim, job);
                let tried = earlier.iter().position(|&it| it == attempt.claim.fingerprint);
                let Some(&fingerprint) = earlier.get(tried.map_or(0, |tried| tried + 1)) else {
                    return Next::Refuse(Refusal::KeyReused);
                };
                Next::Replace(Attempt {
                    claim: Claim { fingerprint, ..attempt.claim },
                    marks: attempt.marks.clone(),
                    ..in_place_of(attempt, Purpose::Ask)
                })
            }
            Verdict::NoReceipt => Next::Refuse(match job.run.refusal_of_move {
                Some(refusal) => refusal,
                // The receipt has just expired.
                None if claim::earlier_fingerprints(namespace, claimed, job)
                    .contains(&claimed.fingerprint) =>
                {
                    Refusal::Unavailable
                }
                None if is_retired => Refusal::NoReceipt,
                None => Refusal::TokenTooOld,
            }),
            Verdict::OtherCode => Next::Refuse(Refusal::OtherCode),
            // Its code has been replaced, so it is not run again here.
            Verdict::FamilyDeleted => Next::Refuse(Refusal::Unavailable),
            Verdict::OutcomeUnknown => Next::Refuse(Refusal::KeyExpired),
            Verdict::StorageFull => Next::RefuseIfNew(Refusal::StorageFull),
            Verdict::KeyExpired if matches!(attempt.claim.issued, Issued::Dated(_)) => {
                Next::RefuseIfNew(Refusal::KeyExpired)
            }
            // It is the call that is too old, not its key. An earlier attempt at it may have been applied.
            Verdict::KeyExpired => Next::Refuse(Refusal::TimedOut),
            Verdict::Late(time) => Next::Refuse(Refusal::Late(time)),
            Verdict::DateUnchecked => Next::Refuse(Refusal::DateUnchecked),
            Verdict::KeyFromFuture => Next::RefuseIfNew(Refusal::KeyFromFuture),
        }
    }
}

/// The attempt that saves what a run has done. `None` unless the job is a request with an idempotency key.
pub fn attempt(
    job: &Job,
    outcome: Outcome,
    writes: Vec<Write>,
    programs: &Programs,
    now: Moment,
) -> Option<Attempt> {
    let RootKind::Request { key: Some(key), retired } = &job.root.kind else { return None };
    if rules::holds(8) {
        assert!(matches!(job.stage, Stage::Running), "rule 8: an outcome of a function that is not running");
    }
    assert!(
        matches!(outcome, Outcome::Returned(_)) || writes.iter().all(old_tokens::is_undecided),
        "a function that threw has writes"
    );
    // An earlier attempt's outcome stands even so.
    let is_undecided = writes.iter().any(old_tokens::is_undecided);
    let purpose = match retired.is_some() || is_undecided {
        true => Purpose::Ask,
        false => Purpose::Commit(commit(job, &outcome, writes, programs)),
    };
    let rerun_within = Attempt::time_to_rerun(now.since(job.since), job.deadline.since(now))
        .filter(|_| job.scope.guard.is_some());
    Some(Attempt { outcome, purpose, rerun_within, ..question(job, key, programs) })
}

fn commit(job: &Job, outcome: &Outcome, mut writes: Vec<Write>, programs: &Programs) -> Commit {
    hence_lattice::put_dates_first(&mut writes);
    let has_run_under_guard =
        job.scope.guard.is_some() && job.step.as_ref().is_none_or(|it| it.action.runs_function());
    Commit {
        barrier: job.run.barrier && matches!(outcome, Outcome::Returned(_)),
        now: job.scope.now,
        fence: fence::of(&writes, &job.run.reads.dates, job.scope.now, job.restarts.is_punctual())
            .into_iter()
            .chain(job.fence_of_build())
            .min(),
        upkeep: job.run.upkeep.clone(),
        code: has_run_under_guard.then(|| GuardedCode {
            app: programs.app.clone(),
            id: job.scope.code,
            computes_guards: job.run.manifest.as_ref().is_some_and(|it| it.computes_guards()),
        }),
        index_digest: job.run.manifest.as_ref().map(|it| it.index_digest()),
        writes,
    }
}

/// Makes an attempt ready to send. If an earlier release may have saved its receipt in another ledger, that one is asked first.
pub fn submission(
    attempt: Attempt,
    job: &Job,
    programs: &Programs,
    link: &CacheLink,
    now: Moment,
) -> Submission {
    // A renewal brings what was found there to this release's ledger.
    let is_due = !matches!(attempt.purpose, Purpose::Renew) && rules::holds(673);
    let former = claim::former_guard(programs.namespace(job.scope.code), job).filter(|_| {
        let concerns = |it: &Directory| it.rerouting.is_some_and(|it| it.may_concern(attempt.claim.issued));
        is_due && link.directory().is_none_or(|directory| concerns(directory))
    });
    match former {
        Some(guard) => Submission::after_asking(guard, attempt, now),
        None => Submission::new(attempt, now),
    }
}

/// Asks whether a request that has yet to run has an outcome: that ledger, or else the first that may have it. An attempt
/// has a new id, so the verdict is not taken for one's.
pub fn ask_for_receipt(
    id: JobId,
    ledger: Option<LedgerId>,
    programs: &Programs,
    link: &CacheLink,
    work: &Work,
    io: &mut dyn Io,
) -> Option<()> {
    let job = work.jobs.get(&id)?;
    let RootKind::Request { key: Some(key), .. } = &job.root.kind else { return None };
    send_once(id, question(job, key, programs), ledger, link, io)
}

/// Asks for a request's guard to be kept while it runs. The verdict is `Behind` if this run is lost already.
pub fn reserve_guard(
    (id, follows): (JobId, Option<Follows>),
    programs: &Programs,
    link: &CacheLink,
    work: &Work,
    io: &mut dyn Io,
) -> Option<()> {
    let job = work.jobs.get(&id)?;
    let RootKind::Request { key: Some(key), .. } = &job.root.kind else { return None };
    let attempt = Attempt {
        rerun_within: Some(RESERVATION.min(job.deadline.since(io.now()))),
        link: Some(Link { run: 0, follows }),
        purpose: Purpose::Reserve,
        marks: Vec::new(),
        ..question(job, key, programs)
    };
    send_once(id, attempt, None, link, io)
}

/// Sends an attempt whose loss costs only time to that ledger, or else to the first that may have its receipt.
fn send_once(
    id: u64,
    attempt: Attempt,
    ledger: Option<LedgerId>,
    link: &CacheLink,
    io: &mut dyn Io,
) -> Option<()> {
    let directory = link.directory()?;
    let ledger = ledger.unwrap_or_else(|| attempt.first_ledger(directory.ledgers.len(), &directory.growths));
    let leader = *directory.ledgers.get(usize::from(ledger))?.first()?;
    io.send(Peer::At(leader), Append::Submit { id, ledger, attempt: attempt.into() }.into());
    Some(())
}

/// An attempt that saves nothing.
fn question(job: &Job, key: &IdempotencyKey, programs: &Programs) -> Attempt {
    let namespace = programs.namespace(job.scope.code);
    Attempt {
        guard: claim::ledgers_guard(namespace, key, job),
        marks: claim::marks(namespace, key, job),
        ..Attempt::new(claim::claim(namespace, key, job), job.scope.view.clone(), Purpose::Ask)
    }
}

/// The attempt that replaces one whose run will not count.
fn in_place_of(attempt: &Attempt, purpose: Purpose) -> Attempt {
    let Attempt { claim, guard, rerun_within, .. } = *attempt;
    Attempt { guard, rerun_within, ..Attempt::new(claim, attempt.view.clone(), purpose) }
}

/// A key that has a receipt gets it, whatever its date, and with no room too. So if it is a move that has been refused, this first asks for one
/// under the guard that the move leads to.
pub fn question_after_move(job: &mut Job, refusal: Refusal, programs: &Programs) -> Option<Attempt> {
    let refused = job.submission()?.attempt.clone();
    let Failure::Moved(guard) = Failure::of(&refused.outcome)? else { return None };
    job.follow_move(guard, &refused.outcome);
    job.run.refusal_of_move = Some(refusal);
    let RootKind::Request { key: Some(key), .. } = &job.root.kind else { return None };
    Some(Attempt { view: refused.view.clone(), ..question(job, key, programs) })
}

/// What an attempt that was saved at `stamp` has settled, and its record if any request can read that.
pub fn saved(attempt: Attempt, stamp: Stamp) -> (Settled, Option<Record>) {
    let Attempt { view, outcome, link, purpose, .. } = attempt;
    let Commit { writes, barrier, now, .. } = purpose.into_commit().unwrap_or_default();
    assert!(
        !rules::holds(12) || !view.contains(stamp),
        "rule 12: {stamp:?} is in the view that it was written on"
    );
    let barrier = barrier.then(|| stamp.time());
    if writes.is_empty() && link.is_none() {
        return (Settled { outcome, token: view, barrier }, None);
    }
    let origin = Origin { stamp, view, now };
    let token = if writes.is_empty() { origin.view.clone() } else { origin.token() };
    (Settled { outcome, token, barrier }, Some(Record { origin, writes }))
}

/// Has the attempts that a lost peer was to answer sent again.
pub fn lost_leader(peer: Peer, work: &mut Work, now: Moment) {
    for job in work.jobs.values_mut() {
        if let Stage::Committing(submission) = &mut job.stage
            && submission.awaits(peer)
        {
            submission.retry_soon(now);
        }
    }
}

/// For a large attempt that has yet to be sent, the size of those that its ledger has not judged. A leader takes all
/// from its links at once, so they do not show its queue.
fn bytes_ahead(id: JobId, link: &CacheLink, work: &Work) -> Option<usize> {
    let own =
        work.jobs.get(&id)?.submission().filter(|it| it.bytes >= SHORT_BACKLOG && it.leader().is_none())?;
    let leader = *own.ledger(link.directory()?).1.first()?;
    let all = work.jobs.values().filter_map(|job| job.submission());
    Some(all.filter(|it| it.leader() == Some(leader)).map(|it| it.bytes).sum())
}

/// Raises the `keep` of appends to what the ledger asks for. A ledger does not do this itself, as the executor's copy of
/// the record must be the same as its own.
fn keep_more(writes: &mut [Write], keeps: &BTreeMap<Family, u64>) {
    for write in writes {
        if let (Op::Append { keep, .. } | Op::AppendRanked { keep, .. }, Some(&more)) =
            (&mut write.op, keeps.get(&write.family))
        {
            *keep = more;
        }
    }
}
