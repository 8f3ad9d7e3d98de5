//! A bound on all that running jobs hold.
//!
//! Each call has a limit, but a request may have thousands of calls waiting, each with its own heap
//! and writes. So they are added up now and then, and past the bound the
//! heaviest jobs are refused. That depends on what else is running, so it is never an outcome.
//! But a job that passes the bound by itself would do so on every attempt, and has broken a limit, unless it
//! [had missed](crate::reruns) or [waits for other executors](crate::slow_callees).

use std::time::Duration;

use hence_runtime::Limits;
use hence_wire::flow::Resource;
use hence_wire::message::invoke::Outcome;
use hence_wire::{Io, Moment, Table};

use crate::Executor;
use crate::job::{Call, Job, JobId};

const WEIGH_EVERY: Duration = Duration::from_millis(25);
/// The bound, in calls that use all that one may.
const FULL_CALLS: usize = 8;

pub struct Memory {
    bound: usize,
    next_weighing: Moment,
}

impl Memory {
    pub fn new(limits: Limits) -> Memory {
        Memory { bound: FULL_CALLS * limits.memory_bytes, next_weighing: Moment(0) }
    }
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

impl Executor {
    pub(crate) fn patrol_memory(&mut self, io: &mut dyn Io) {
        if io.now() < self.memory.next_weighing {
            return;
        }
        self.memory.next_weighing = io.now() + WEIGH_EVERY;
        let mut weights = Vec::from_iter(self.weigh_jobs());
        let mut total: usize = weights.iter().map(|(_, weight)| weight.total()).sum();
        if total <= self.memory.bound {
            return;
        }
        // Garbage that was collected in another call's step is still on its own call's bill.
        let bound = self.memory.bound + self.programs.overbilled();
        weights.sort_unstable_by_key(|(id, weight)| (weight.total(), *id));
        let complaint = format!(
            "the request's calls held more than {} MiB at once: run fewer of them side by side",
            self.memory.bound >> 20
        );
        while total > bound
            && let Some((heaviest, weight)) = weights.pop()
        {
            if weight.own <= bound {
                self.refuse(heaviest, self.overloaded(Resource::Memory), io);
            } else if let Some(first) = self.work.jobs.get(&heaviest).map(|job| job.run.first_call)
                && self.work.excuse_wait(first)
            {
                self.abandon(first);
                self.run_again(first);
            } else if weight.own - weight.missed > bound {
                self.fail_run(heaviest, Outcome::Threw(complaint.clone()), io);
            } else {
                self.excuse_weight(heaviest, &complaint, io);
            }
            total -= weight.total();
        }
    }

    fn weigh_jobs(&mut self) -> Table<JobId, Weight> {
        let mut weights = Table::default();
        for (&id, call) in &self.work.calls {
            let Some(job) = self.work.jobs.get(&call.job) else { continue };
            let incidental = job.run.wants.weight()
                + job.run.asking_bytes
                + job.run.fetched_bytes
                + job.run.inserts.weight();
            let first = Weight { own: size_of::<Job>(), missed: 0, incidental };
            let weight = weights.entry(call.job).or_insert(first);
            let mut own =
                size_of::<Call>() + call.arguments.len() + call.writes.log.bytes(call.caller.is_some());
            if let Some(runtime) = self.programs.runtime(job.scope.code) {
                own += runtime.memory(id);
                weight.incidental += runtime.engine_share(id);
            }
            weight.incidental += call.writes.index_bytes();
            weight.incidental +=
                call.unsettled.iter().map(|ended| hence_wire::codec::size(&ended.writes)).sum::<usize>();
            if self.work.lineage(id).any(|call| call.affinity.is_some()) {
                weight.incidental += own;
                continue;
            }
            weight.own += own;
            weight.missed += if call.reruns.has_missed { own } else { 0 };
        }
        weights
    }
}
