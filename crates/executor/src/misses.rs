//! Sends all that a job has missed in one message, and wakes its calls when the values come.

use std::sync::Arc;
use std::time::Duration;

use causal::{Time, View};
use subscription::{Answer, Reads};
use wire::message::invoke::{Outcome, Refusal};
use wire::message::read::{Fill, Unable, Want};
use wire::message::span::Activity;
use wire::{Io, Moment, Peer};

use crate::Executor;
use crate::job::JobId;

const MAX_RESTARTS: u8 = 2;
/// Dropped keys are reported along with the next read, or after this long.
const FORGET: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Misses {
    pub reads: Reads<JobId>,
    next_forget: Moment,
}

impl Executor {
    pub(crate) fn send_misses(&mut self, io: &mut dyn Io) {
        let now = io.now();
        if !self.work.missed.is_empty() || now >= self.misses.next_forget {
            self.subscription.forget(self.work.cache.take_dropped(), io);
            self.misses.next_forget = now + FORGET;
        }
        while let Some(job_id) = self.work.missed.pop() {
            let id = self.work.new_id();
            let Some(job) = self.work.jobs.get_mut(&job_id) else { continue };
            // One read at a time: when it is back, the calls say again what they still lack.
            if job.run.read.is_some() || job.run.wants.is_empty() {
                continue;
            }
            let (wants, snapshot): (Arc<[Want]>, _) =
                (job.run.wants.drain(..).collect(), job.scope.view.snapshot());
            job.run.read = Some(id);
            if let Some(trace) = &mut job.trace {
                trace.open(id, job.run.missing.first().copied(), Activity::Miss { keys: wants.len() }, now);
            }
            job.run.missed += wants.len() as u32;
            self.misses.reads.begin(
                (id, job_id),
                (snapshot, wants),
                &self.subscription,
                &mut self.work.cache,
                io,
            );
        }
    }

    pub(crate) fn patrol_misses(&mut self, io: &mut dyn Io) {
        let jobs = &self.work.jobs;
        let awaited = |id, job: &JobId| jobs.get(job).is_some_and(|job| job.run.read == Some(id));
        let mut over = self.misses.reads.patrol(awaited, &mut self.subscription, &mut self.work.cache, io);
        over.retain(|(id, job)| awaited(*id, job));
        over.into_iter().for_each(|(_, job)| self.refuse(job, Refusal::Unavailable, io));
    }

    pub(crate) fn filled(
        &mut self,
        from: Peer,
        id: u64,
        watched_after: Option<Time>,
        results: Vec<Result<Fill, Unable>>,
        io: &mut dyn Io,
    ) {
        let (subscription, cache) = (&mut self.subscription, &mut self.work.cache);
        let answer =
            self.misses.reads.filled((from, id, watched_after), results, subscription, cache, io.now());
        let Some(Answer { purpose: job, wants, fills, .. }) = answer else { return };
        if let Some(trace) = self.work.trace(job) {
            trace.close(id, io.now());
        }
        let run = self.work.jobs.get_mut(&job).map(|job| &mut job.run);
        let Some(run) = run.filter(|run| run.read == Some(id)) else { return };
        let fills = match fills {
            Ok(fills) => fills,
            Err(Unable::TooLarge) => return self.read_too_much(job, io),
            Err(_) => return self.expired(job, io),
        };
        run.fetched.reserve(fills.len());
        for (Want { key, .. }, Fill { mut value, .. }) in wants.iter().zip(fills) {
            run.fetched_bytes += value.weight();
            let name = (key.tag(), key.family, key.id.as_str());
            if let Some(mut earlier) = run.fetched.take(name) {
                earlier.absorb(value);
                value = earlier;
            }
            run.fetched.put(name, value);
        }
        run.read = None;
        run.wants.clear();
        let calls = std::mem::take(&mut run.missing);
        self.work.resume(calls);
    }

    /// The job's snapshot is older than the stores' history. A request can take a new one.
    fn expired(&mut self, id: JobId, io: &mut dyn Io) {
        match self.work.jobs.get_mut(&id) {
            Some(job) if job.is_request() && job.restarts < MAX_RESTARTS => {
                job.restarts += 1;
                self.restart(id, &View::default(), io.now());
            }
            _ => self.refuse(id, Refusal::Unavailable, io),
        }
    }

    fn read_too_much(&mut self, job: JobId, io: &mut dyn Io) {
        let outcome = Outcome::Threw(
            "a read was too large to hold: ask for fewer keys at once, or page with `after` and `limit`"
                .into(),
        );
        self.fail_run(job, outcome, io);
    }
}
