//! Sees that a job's run ends within a request's time: as done if it can, and otherwise as a try.

use std::time::Duration;

use hence_lattice::Text;
use hence_wire::flow::Resource;
use hence_wire::message::invoke::Outcome;
use hence_wire::{Moment, Table};

use crate::cache_link::CacheLink;
use crate::call::JobId;
use crate::ending::Ending;
use crate::job::Stage;
use crate::remote::Remote;
use crate::tally::MAX_HEALTHY_WAIT;
use crate::work::Work;

/// Runs that share the CPU give way to one of them once they have lasted this part of the limit on a request.
const TIME_TO_SHARE: u32 = 10;
/// A function has no part in that while its runs together have computed for less than this part of it.
const LITTLE_CPU: u32 = 300;
/// A step's function is stopped with this part of the limit on a request left, so that its failure can still be saved.
const TIME_TO_SAVE: u32 = 15;

/// Keeps the [`OwnTime`](crate::tally::OwnTime) of the requests that take steps.
#[derive(Default)]
pub struct StepClock {
    last_sweep: Moment,
}

impl StepClock {
    /// Counts a try against each job that is about to time out, if its own function took most of that time.
    pub fn sweep(&mut self, work: &mut Work, link: &CacheLink, remote: &Remote, now: Moment) -> Vec<Ending> {
        let mut overdue = Vec::new();
        let gap = now.since(std::mem::replace(&mut self.last_sweep, now)).min(MAX_HEALTHY_WAIT);
        let Some(limit) = link.directory().map(|it| it.settings.request_limit) else { return overdue };
        let running = work.jobs_where(|job| job.step.is_some() && matches!(job.stage, Stage::Running));
        let (in_the_way, others) = split_off_those_in_the_way(running, work, limit);
        overdue
            .extend(in_the_way.into_iter().map(|id| Ending::Refused(id, remote.overloaded(Resource::Cpu))));
        for id in others {
            let Some(job) = work.jobs.get_mut(&id) else { continue };
            let own_time = job.run.tally.own_time.add(gap, job.run.fetches.read).max(job.run.tally.stats.cpu);
            if own_time > limit / 2 && job.deadline.since(now) < limit / TIME_TO_SAVE {
                let complaint = format!("the job ran out of a request's {} s", limit.as_secs_f32());
                overdue.push(Ending::Failed(id, Outcome::Threw(complaint)));
            }
        }
        overdue
    }
}

/// Many runs that compute for long would all be too late if they went on by turns. So all but the one that has got furthest go
/// back to their gateways, which costs them no try.
fn split_off_those_in_the_way(running: Vec<JobId>, work: &Work, limit: Duration) -> (Vec<JobId>, Vec<JobId>) {
    let (run, function) = (|id: &JobId| &work.jobs[id].run, |id: &JobId| &work.jobs[id].root.function);
    let is_long = |id: &JobId| run(id).tally.own_time.total > limit / TIME_TO_SHARE;
    if !running.iter().any(is_long) {
        return (Vec::new(), running);
    }
    let mut cpu = Table::<&Text, Duration>::default();
    running.iter().for_each(|id| *cpu.entry(function(id)).or_default() += run(id).tally.stats.cpu);
    let computes = |id: &JobId| cpu[function(id)] > limit / LITTLE_CPU;
    let is_crowded = cpu.values().sum::<Duration>() > limit / TIME_TO_SHARE / 2
        && running.iter().any(|id| is_long(id) && computes(id));
    let furthest = running.iter().copied().filter(computes).max_by_key(|id| run(id).tally.stats.cpu);
    running.into_iter().partition(|id| is_crowded && computes(id) && Some(*id) != furthest)
}
