//! A bound on how many long requests run side by side.
//!
//! A gateway learns of a queue from answers. But requests of many steps queue again at each, so if too many begin, all run
//! out of time together and none is answered. So when a function's long requests keep meeting queues, only half as many
//! may run. Younger ones that have begun go on, until their time gets short: they then go back to their gateways.
//! Those that are slow by nature, or stuck, meet no queue.
//!
//! Many functions may each have too few for that. So those whose requests have lately been long also count as one.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::flow::Overloaded;
use hence_wire::message::invoke::Refusal;
use hence_wire::{Moment, Table};

use crate::call::JobId;
use crate::ending::Ending;
use crate::job::{Job, Stage};
use crate::run_queue::{QueueId, RunQueue};
use crate::tally::Waits;

const PERIOD: Duration = Duration::from_millis(250);
/// A function gets a limit only while so many of its requests are this old.
const CROWD: usize = 5;
const LONG: Duration = Duration::from_millis(500);
/// It widens once they have met no queue for this long.
const CALM: Duration = Duration::from_secs(1);
/// Its time is getting short once it has used one part in this many.
const TIME_PARTS: u32 = 4;
/// For all of a request's steps in one period together, since a hundred short waits use up its time too.
const MAX_MEAN_WAIT: Duration = Duration::from_millis(30);
/// So many may always run.
const MIN_LIMIT: usize = 2;
/// A limit is lifted once no request has met it for this long.
const LASTS: Duration = Duration::from_secs(10);
/// So many functions must have long requests before they count as one. A flood of one must not keep out another.
const MANY_FUNCTIONS: usize = 3;

/// The requests that a limit is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Crowd {
    Function(QueueId),
    LongFunctions,
}

struct Limit {
    /// `None` after one crowded period, which the end of a stall may be.
    requests: Option<usize>,
    cause: Overloaded,
    /// How many have begun since it last changed.
    begun: usize,
    /// When it was last set, or kept a request out.
    met: Moment,
    /// When they last met a queue.
    crowded: Moment,
    /// Until then they may be taken for short, as one has just proved to be.
    short_until: Moment,
}

#[derive(Default)]
pub struct Crowding {
    limits: BTreeMap<Crowd, Limit>,
    /// When each function last had a long request that was still queueing for its steps.
    long_functions: BTreeMap<QueueId, Moment>,
    period_ends: Moment,
}

fn shortage(waits: Waits) -> Option<Overloaded> {
    waits.longest.filter(|_| waits.total > MAX_MEAN_WAIT * waits.runs).map(|wait| wait.cause())
}

fn is_running_for_client(job: &Job) -> bool {
    job.is_request() && job.step.is_none() && matches!(job.stage, Stage::Running)
}

impl Crowding {
    /// Counts a request that is about to begin, or says why it may not.
    pub fn admit(
        &mut self,
        queue: QueueId,
        jobs: &Table<JobId, Box<Job>>,
        now: Moment,
    ) -> Result<(), Overloaded> {
        let (own, shared) = (Crowd::Function(queue), self.long_functions.contains_key(&queue));
        let crowds = || [own].into_iter().chain(shared.then_some(Crowd::LongFunctions));
        for crowd in crowds() {
            let Some(Limit { requests: Some(limit), cause, met, .. }) = self.limits.get_mut(&crowd) else {
                continue;
            };
            let counts =
                |it: &Job| it.queue == queue || crowd != own && self.long_functions.contains_key(&it.queue);
            if jobs.values().filter(|job| is_running_for_client(job) && counts(job)).count() >= *limit {
                *met = now;
                return Err(*cause);
            }
        }
        for crowd in crowds() {
            let Some(Limit { requests: Some(limit), begun, .. }) = self.limits.get_mut(&crowd) else {
                continue;
            };
            *begun += 1;
            // They have become quick.
            if *begun > 8 * *limit {
                self.limits.remove(&crowd);
            }
        }
        Ok(())
    }

    /// Notes that a job's run has come to its end.
    pub fn finished(&mut self, job: &Job, now: impl Fn() -> Moment) {
        let shared = self.long_functions.contains_key(&job.queue).then_some(Crowd::LongFunctions);
        for crowd in [Crowd::Function(job.queue)].into_iter().chain(shared) {
            if let Some(limit) = self.limits.get_mut(&crowd)
                && is_running_for_client(job)
                && now().since(job.dated.1) < LONG
            {
                limit.short_until = now() + LONG;
            }
        }
    }

    /// Ends the period if that is due, and returns the requests that are to make way. `cpu` names this executor's thread.
    #[must_use]
    pub fn sweep(
        &mut self,
        jobs: &mut Table<JobId, Box<Job>>,
        ready: &RunQueue,
        cpu: Overloaded,
        now: Moment,
    ) -> Vec<Ending> {
        let mut endings = Vec::new();
        if now < self.period_ends {
            return endings;
        }
        self.period_ends = now + PERIOD;
        self.long_functions.retain(|_, seen| now.since(*seen) < LASTS);
        let is_long = |job: &Job| now.since(job.dated.1) >= LONG && job.run.tally.waits.runs > 0;
        let long = jobs.values().filter(|job| is_running_for_client(job) && is_long(job));
        self.long_functions.extend(long.map(|job| (job.queue, now)));
        let are_many = self.long_functions.len() >= MANY_FUNCTIONS;
        if !are_many {
            self.limits.remove(&Crowd::LongFunctions);
        }
        let mut crowds = BTreeMap::<Crowd, (Vec<(Moment, JobId, Moment)>, Waits)>::new();
        for (&id, job) in jobs.iter_mut().filter(|(_, job)| is_running_for_client(job)) {
            let is_shared = are_many && self.long_functions.contains_key(&job.queue);
            let met = std::mem::take(&mut job.run.tally.waits);
            for crowd in
                [Crowd::Function(job.queue)].into_iter().chain(is_shared.then_some(Crowd::LongFunctions))
            {
                let (running, waits) = crowds.entry(crowd).or_default();
                running.push((job.dated.1, id, job.deadline));
                waits.join(met);
            }
        }
        for (crowd, (mut running, waits)) in crowds {
            running.sort_unstable();
            let is_long =
                |place: usize| running.get(place).is_some_and(|&(came, ..)| now.since(came) >= LONG);
            let is_crowd = match self.limits.get(&crowd) {
                // Short requests queue behind other functions however few they are, and would be left next to no turns.
                Some(Limit { requests: Some(_), short_until, .. }) => {
                    now >= *short_until || is_long((CROWD - 1).min(running.len() / 2))
                }
                _ => is_long(CROWD - 1),
            };
            let limit = self.limits.get(&crowd).map(|limit| limit.requests);
            let is_backlogged =
                matches!(crowd, Crowd::Function(queue) if ready.backlog(queue) > MAX_MEAN_WAIT);
            let shortage = shortage(waits).or(is_backlogged.then_some(cpu));
            let Some(cause) = shortage.filter(|_| is_crowd) else { continue };
            let requests = limit.map(|it| MIN_LIMIT.max(running.len().min(it.unwrap_or(usize::MAX)) / 2));
            let beyond = running.iter().skip(requests.unwrap_or(usize::MAX).max(CROWD - 1));
            let late =
                beyond.filter(|&&(came, _, deadline)| now.since(came) * TIME_PARTS >= deadline.since(came));
            endings.extend(late.map(|&(_, id, _)| Ending::Refused(id, Refusal::Overloaded(cause))));
            self.limits
                .insert(crowd, Limit { requests, cause, begun: 0, met: now, crowded: now, short_until: now });
        }
        self.limits.retain(|_, limit| {
            limit.begun = 0;
            let Some(requests) = &mut limit.requests else { return limit.crowded == now };
            if now.since(limit.crowded) >= CALM && now.since(limit.met) <= PERIOD {
                *requests += requests.div_ceil(4);
            }
            now.since(limit.met) < LASTS
        });
        endings
    }
}
