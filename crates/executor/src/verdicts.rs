//! What a ledger's verdict means for a request.

use std::sync::Arc;

use hence_causal::{Stamp, Time, View, rules};
use hence_lattice::{Origin, Record};
use hence_wire::Moment;
use hence_wire::failure::Failure;
use hence_wire::flow::{Overloaded, Resource};
use hence_wire::message::append::{Attempt, Claim, Commit, Issued, Purpose, Verdict};
use hence_wire::message::invoke::{Outcome, Refusal};

use crate::attempts::{in_place_of, keep_more};
use crate::claim;
use crate::job::{Job, RootKind, Stage};
use crate::restarts::Cause;
use crate::route_claim::RouteClaim;
use crate::submission::Submission;

/// A request's outcome, as a ledger has saved it.
pub struct Settled {
    pub outcome: Outcome,
    pub token: View,
    pub barrier: Option<Time>,
}

/// What a request does after a verdict.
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
    /// Unless there is a [question](crate::attempts::question_after_move) to ask first.
    RefuseIfNew(Refusal),
}

/// Takes the verdict of the last ledger that a job's attempt had to go to.
pub fn next(verdict: Verdict, job: &mut Job, namespace: &str, now: Moment) -> Next {
    // Level 1's move becomes a route's first, unless that has been saved already.
    if let (Verdict::Earlier { outcome, .. }, Some(route)) = (&verdict, RouteClaim::beginning(job))
        && let Some(submission) = job.submission().filter(|it| it.asks_under_other_name())
        && let Some(Failure::Moved(_)) = Failure::of(outcome)
    {
        let outcome = route.first_outcome(outcome.clone());
        return Next::Replace(Attempt { outcome, ..in_place_of(submission.own_attempt(), Purpose::Renew) });
    }
    let Stage::Committing(submission) = &mut job.stage else { return Next::Wait };
    let attempt = submission.own_attempt();
    let is_retired = matches!(job.root.kind, RootKind::Request { retired: Some(_), .. });
    match verdict {
        // Some attempt counts.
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

        // It must run again.
        Verdict::Behind(token) => Next::Restart(Cause::LostRace, token),
        Verdict::PastFence(time) => Next::Restart(Cause::PastFence, View::at(time)),
        Verdict::Moved { cutover, .. } => Next::Restart(Cause::LostRace, View::at(cutover)),

        // It must be sent again.
        Verdict::KeepMore(keeps) => {
            let mut attempt = Attempt::clone(attempt);
            keep_more(attempt.writes_mut(), &keeps);
            Next::Replace(attempt)
        }
        Verdict::StoresBehind
            if !job.has_resent
                && let Some(node) = submission.leader() =>
        {
            submission.turned_down(now);
            Next::Refuse(Refusal::Overloaded(Overloaded { node, resource: Resource::Commits }))
        }
        Verdict::NotNow | Verdict::StoresBehind => {
            submission.put_off(now);
            Next::Wait
        }
        // The ledger is up and in reach, so there is no cause to give up.
        Verdict::GuardKept => {
            job.since = now;
            submission.turned_down(now);
            Next::Wait
        }

        // It is refused, unless its receipt is in another form or under another guard.
        Verdict::KeyReused => under_earlier_fingerprint(&attempt.clone(), job, namespace),
        Verdict::NoReceipt => Next::Refuse(why_it_only_asked(attempt.claim, job, namespace)),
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

/// Asks for the receipt again, with the next fingerprint that an earlier release may have given it.
fn under_earlier_fingerprint(attempt: &Attempt, job: &Job, namespace: &str) -> Next {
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

/// The refusal of a request that could only ask for its receipt, and has none.
fn why_it_only_asked(claim: Claim, job: &Job, namespace: &str) -> Refusal {
    match job.run.terms.refusal_of_move.or(job.run.terms.lack_of_index) {
        Some(refusal) => refusal,
        // The receipt has just expired.
        None if claim::earlier_fingerprints(namespace, claim, job).contains(&claim.fingerprint) => {
            Refusal::Unavailable
        }
        None if matches!(job.root.kind, RootKind::Request { retired: Some(_), .. }) => Refusal::NoReceipt,
        None => Refusal::TokenTooOld,
    }
}

/// What an attempt that was saved at `stamp` has settled, and its record if any request can read that.
pub fn saved(attempt: Attempt, stamp: Stamp) -> (Settled, Option<Record>) {
    let Attempt { view, outcome, link, purpose, .. } = attempt;
    let Commit { writes, barrier, now, fence, .. } = purpose.into_commit().unwrap_or_default();
    assert!(fence.is_none_or(|fence| stamp.time() <= fence), "{stamp:?} is past its fence, {fence:?}");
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
