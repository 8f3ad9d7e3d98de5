//! Makes a request's attempts: the one that saves its run, and those that only ask.
//!
//! Only what a function did gets here. A fault of the platform is a [`Refusal`], which is never saved.

use std::collections::BTreeMap;

use hence_causal::rules;
use hence_lattice::{Family, Op, Write};
use hence_wire::Moment;
use hence_wire::failure::Failure;
use hence_wire::level::{self, Level, Since};
use hence_wire::message::append::{Attempt, CodeOfRun, Commit, FunctionOfRun, Purpose};
use hence_wire::message::invoke::{IdempotencyKey, Outcome, Refusal};

use crate::job::{Job, RootKind, Stage};
use crate::programs::Programs;
use crate::route_claim::RouteClaim;
use crate::{claim, dating, old_tokens};

/// The attempt that saves what a run has done. `None` unless the job is a request with an idempotency key.
pub fn of_run(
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
    let has_not_run = retired.is_some() || job.run.terms.asks_first;
    let purpose = match has_not_run || is_undecided || job.run.terms.lack_of_index.is_some() {
        true => Purpose::Ask,
        false => Purpose::Commit(commit(job, &outcome, writes, programs)),
    };
    let rerun_within = Attempt::time_to_rerun(now.since(job.since), job.deadline.since(now))
        .filter(|_| job.scope.guard.is_some());
    let mut attempt = Attempt { outcome, purpose, rerun_within, ..question(job, key, programs) };
    if let Some(route) = RouteClaim::beginning(job) {
        assert!(attempt.writes().is_empty(), "a request for a route has written before its first move");
        attempt.outcome = route.first_outcome(attempt.outcome);
    } else if let Some(route) = RouteClaim::of(job) {
        route.set_apart(programs.namespace(job.scope.code), &mut attempt);
    }
    if let Some(key) = job.clients_key().filter(|_| level::reached() >= Some(Level(2))) {
        attempt.outcome = Failure::mask(attempt.outcome, key);
    }
    Some(attempt)
}

fn commit(job: &Job, outcome: &Outcome, mut writes: Vec<Write>, programs: &Programs) -> Commit {
    let count = writes.len();
    assert!(job.run.terms.upkeep.end <= count, "a step's own writes are not among its writes");
    assert!(
        job.scope.unsaved.is_empty() || job.scope.guard.is_some(),
        "it has read unsaved writes with no guard"
    );
    dating::prepare(&mut writes, &job.run, job.scope.now, job.scope.view.snapshot());
    let added = writes.len() - count;
    let upkeep = &job.run.terms.upkeep;
    let has_run = job.step.as_ref().is_none_or(|it| it.action.runs_function());
    let declared = job.run.manifest.as_ref().and_then(|it| it.functions.get(&job.root.function));
    Commit {
        barrier: job.run.terms.barrier && matches!(outcome, Outcome::Returned(_)),
        now: job.scope.now,
        fence: job.run.terms.fence.time(),
        upkeep: upkeep.start + added..upkeep.end + added,
        code: (has_run && (job.scope.guard.is_some() || !writes.is_empty())).then(|| CodeOfRun {
            app: programs.app.clone(),
            id: job.scope.code,
            computes_guards: job.run.manifest.as_ref().is_some_and(|it| it.computes_guards()),
            function: Since(declared.map(|declared| {
                Box::new(FunctionOfRun {
                    name: job.root.function.clone(),
                    guard: declared.guard.clone(),
                    has_callees: job.run.tally.stats.calls > 1,
                })
            })),
        }),
        index_digest: job.run.manifest.as_ref().map(|it| it.index_digest()),
        writes,
    }
}

/// An attempt that saves nothing.
pub fn question(job: &Job, key: &IdempotencyKey, programs: &Programs) -> Attempt {
    let namespace = programs.namespace(job.scope.code);
    let mut question = question_of_call(job, key, namespace);
    RouteClaim::of(job).into_iter().for_each(|route| route.name_attempt(namespace, &mut question));
    question
}

/// The same, with the names that calls have, and that routes have at level 1.
pub fn question_of_call(job: &Job, key: &IdempotencyKey, namespace: &str) -> Attempt {
    Attempt {
        guard: claim::ledgers_guard(namespace, key, job),
        marks: claim::marks(namespace, key, job),
        ..Attempt::new(claim::claim(namespace, key, job), job.scope.view.clone(), Purpose::Ask)
    }
}

/// The attempt that replaces one whose run will not count.
pub fn in_place_of(attempt: &Attempt, purpose: Purpose) -> Attempt {
    let Attempt { claim, guard, rerun_within, .. } = *attempt;
    Attempt { guard, rerun_within, ..Attempt::new(claim, attempt.view.clone(), purpose) }
}

/// A key that has a receipt gets it, whatever its date, and with no room too. So if it is a move that has been refused, this first asks for one
/// under the guard that the move leads to.
pub fn question_after_move(job: &mut Job, refusal: Refusal, programs: &Programs) -> Option<Attempt> {
    let refused = job.submission()?.attempt.clone();
    let guard = job.destination(&refused.outcome)?;
    job.follow_move(guard, &refused.outcome);
    job.run.terms.refusal_of_move = Some(refusal);
    let RootKind::Request { key: Some(key), .. } = &job.root.kind else { return None };
    Some(Attempt { view: refused.view.clone(), ..question(job, key, programs) })
}

/// Raises the `keep` of appends to what the ledger asks for. A ledger does not do this itself, as the executor's copy of
/// the record must be the same as its own.
pub fn keep_more(writes: &mut [Write], keeps: &BTreeMap<Family, u64>) {
    for write in writes {
        if let (Op::Append { keep, .. } | Op::AppendRanked { keep, .. }, Some(&more)) =
            (&mut write.op, keeps.get(&write.family))
        {
            *keep = more;
        }
    }
}
