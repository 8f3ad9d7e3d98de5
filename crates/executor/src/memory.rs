//! A bound on all that running jobs hold.
//!
//! Each call has a limit, but a request may have thousands of calls waiting, each with its own heap
//! and writes. So they are added up now and then, and past the bound the
//! heaviest jobs are refused. That depends on what else is running, so it is never an outcome.
//! But a job that passes the bound by itself would do so on every attempt, and has broken a limit, unless it
//! [had missed](crate::reruns) or [waits for other executors](crate::slow_callees).

use std::collections::BinaryHeap;
use std::time::Duration;

use hence_runtime::Limits;
use hence_wire::flow::Resource;
use hence_wire::message::invoke::Outcome;
use hence_wire::{Moment, Table};

use crate::call::{Call, JobId};
use crate::ending::Ending;
use crate::job::Job;
use crate::programs::Programs;
use crate::rerunning;
use crate::reruns::Rerun;
use crate::steps::Runner;
use crate::work::Work;

const WEIGH_EVERY: Duration = Duration::from_millis(25);
/// The bound, in calls that use all that one may.
const FULL_CALLS: usize = 8;
/// [Folded values](crate::folded) may take this fraction of it besides.
const BOUND_TO_FOLDS: usize = 4;

pub struct Memory {
    bound: usize,
    next_weighing: Moment,
}

/// What a job holds, in bytes.
struct Weight {
    own: usize,
    /// The part of that in calls which have missed. Had they hit, each might have ended before the next began.
    missed: usize,
    /// Its share of engines that take no new calls. That is the doing of other calls, and so breaks no limit.
    /// Nor do its names and copies of what the cache lacked, and its indexes of the writes on that. Nor do
    /// the writes of callees that have ended together, or callees with an affinity, which may be here only because of a fault.
    incidental: usize,
}

impl Weight {
    fn total(&self) -> usize {
        self.own + self.incidental
    }
}

/// A job that is to give up what it holds.
pub struct Excess {
    job: JobId,
    weight: Weight,
    /// With what calls were billed for and no longer held.
    bound: usize,
}

impl Memory {
    pub fn new(limits: Limits) -> Memory {
        Memory { bound: FULL_CALLS * limits.memory_bytes, next_weighing: Moment(0) }
    }

    /// Weighs the jobs if that is due. Returns the heaviest, as many as it takes to bring the rest within the bound.
    pub fn weigh(&mut self, work: &mut Work, programs: &mut Programs, now: Moment) -> Vec<Excess> {
        let mut excess = Vec::new();
        if now < self.next_weighing {
            return excess;
        }
        self.next_weighing = now + WEIGH_EVERY;
        limit_folds(work, self.bound / BOUND_TO_FOLDS);
        let mut weights = Vec::from_iter(weigh_jobs(work, programs));
        let mut total: usize = weights.iter().map(|(_, weight)| weight.total()).sum();
        if total <= self.bound {
            return excess;
        }
        // Garbage that was collected in another call's step is still on its own call's bill.
        let bound = self.bound + programs.overbilled();
        weights.sort_unstable_by_key(|(id, weight)| (weight.total(), *id));
        while total > bound
            && let Some((job, weight)) = weights.pop()
        {
            total -= weight.total();
            excess.push(Excess { job, weight, bound });
        }
        excess
    }

    /// Ends a job that holds too much, or begins it again if that may not be its own doing.
    #[must_use]
    pub fn shed(&self, excess: Excess, work: &mut Work, runner: &mut Runner, now: Moment) -> Option<Ending> {
        let Excess { job, weight, bound } = excess;
        if weight.own <= bound {
            return Some(Ending::Refused(job, runner.remote.overloaded(Resource::Memory)));
        }
        let first = work.jobs.get(&job)?.run.first.id;
        if !work.excuse_wait(first) {
            let complaint = format!(
                "the request's calls held more than {} MiB at once: run fewer of them side by side",
                self.bound >> 20
            );
            if weight.own - weight.missed > bound {
                return Some(Ending::Failed(job, Outcome::Threw(complaint)));
            }
            // Its calls together may hold too much only for having missed.
            let reruns = &mut work.calls.get_mut(&first)?.reruns;
            reruns.has_missed = true;
            reruns.note_time(now);
            reruns.excuse_breach(0.0);
            if reruns.next == Rerun::Exhausted {
                return rerunning::give_up(first, &complaint, work);
            }
        }
        runner.abandon(first, work);
        runner.run_again(first, work);
        None
    }
}

/// Each call has its own copy of what it reads under writes, which may be all that is cached of a key. It can be made
/// again, so the heaviest are dropped. That costs time, and counts as a miss.
fn limit_folds(work: &mut Work, bound: usize) {
    let shared = work.jobs.values().map(|job| &job.run.callees_folds);
    if shared.map(|folds| folds.value_bytes() + folds.index_bytes()).sum::<usize>() > bound {
        work.jobs.values_mut().for_each(|job| job.run.callees_folds = Default::default());
    }
    let weights = work.calls.iter().map(|(&id, call)| (call.writes.folded_bytes(), id));
    let mut weights = BinaryHeap::from_iter(weights.filter(|&(bytes, _)| bytes > 0));
    let mut total: usize = weights.iter().map(|&(bytes, _)| bytes).sum();
    while total > bound
        && let Some((bytes, id)) = weights.pop()
    {
        total -= bytes;
        work.calls.get_mut(&id).expect("just weighed").writes.drop_folds();
        work.note_miss(id);
    }
}

fn weigh_jobs(work: &Work, programs: &mut Programs) -> Table<JobId, Weight> {
    let mut weights = Table::default();
    for (&id, call) in &work.calls {
        let Some(job) = work.jobs.get(&call.job) else { continue };
        let incidental = job.run.fetches.weight() + job.run.old_token.inserts.weight();
        let first = Weight { own: size_of::<Job>(), missed: 0, incidental };
        let weight = weights.entry(call.job).or_insert(first);
        let mut own = size_of::<Call>() + call.arguments.len() + call.writes.log.bytes(call.caller.is_some());
        if let Some(runtime) = programs.runtime(job.scope.code) {
            own += runtime.memory(id);
            weight.incidental += runtime.engine_share(id);
        }
        weight.incidental += call.writes.index_bytes();
        weight.incidental +=
            call.unsettled.iter().map(|ended| hence_wire::codec::size(&ended.writes)).sum::<usize>();
        if work.lineage(id).any(|call| call.affinity.is_some()) {
            weight.incidental += own;
            continue;
        }
        weight.own += own;
        weight.missed += if call.reruns.has_missed { own } else { 0 };
    }
    weights
}
