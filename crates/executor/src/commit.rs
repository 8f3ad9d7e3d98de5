//! Sends a mutation's [attempts](crate::attempts) to their ledgers, until one has a [verdict](crate::verdicts).
//!
//! A ledger keeps the first attempt under a key, so an attempt can be sent as often as it takes.

use std::time::Duration;

use hence_causal::{LedgerId, rules};
use hence_wire::flow::{Resource, Wait};
use hence_wire::message::append::{Append, Attempt, CommitTime, Follows, Link, Purpose, Verdict};
use hence_wire::message::invoke::Refusal;
use hence_wire::message::watch::Directory;
use hence_wire::{Io, Moment, Peer};

use crate::attempts::{question, question_of_call};
use crate::cache_link::CacheLink;
use crate::call::JobId;
use crate::claim;
use crate::ending::Ending;
use crate::job::{Job, RootKind, Stage};
use crate::ledger_queues::LedgerQueues;
use crate::programs::Programs;
use crate::route_claim::RouteClaim;
use crate::submission::{Detours, Submission};
use crate::verdicts::{self, Next};
use crate::work::Work;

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
                job.run.tally.waited(Some(wait));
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
        if let (Peer::At(node), Verdict::Saved(_) | Verdict::Chained(_)) = (from, &verdict) {
            let wait =
                self.ledger_queues.wait(node, commit_time, submission.last_sent, job.has_resent, io.now());
            job.run.tally.waited(Some(wait));
        }
        verdicts::next(verdict, job, namespace, io.now())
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
    let namespace = programs.namespace(job.scope.code);
    let question = match RouteClaim::beginning(job) {
        // A renewal brings what was found there to this release's ledger.
        _ if matches!(attempt.purpose, Purpose::Renew) => None,
        Some(route) if route.leads_to_level_1(&attempt.outcome) => None,
        Some(route) => Some(question_of_call(job, &route.key_at_level_1(), namespace)),
        None => question_before_rerouting(&attempt, job, namespace, link),
    };
    match question {
        Some(question) => Submission::after_asking(question, attempt, now),
        None => Submission::new(attempt, now),
    }
}

fn question_before_rerouting(
    attempt: &Attempt,
    job: &Job,
    namespace: &str,
    link: &CacheLink,
) -> Option<Attempt> {
    let concerns = |it: &Directory| it.rerouting.is_some_and(|it| it.may_concern(attempt.claim.issued));
    let guard = claim::former_guard(namespace, job)
        .filter(|_| rules::holds(673) && link.directory().is_none_or(|directory| concerns(directory)))?;
    let question = Attempt::new(attempt.claim, attempt.view.clone(), Purpose::Ask);
    Some(Attempt { guard: Some(guard), marks: attempt.marks.clone(), ..question })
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
