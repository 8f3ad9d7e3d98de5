//! Sends all that a job has missed in one message, and wakes its calls when the values come.

use std::sync::Arc;
use std::time::Duration;

use causal::{Time, View};
use wire::message::invoke::{Outcome, Refusal};
use wire::message::read::{Fill, Unable, Want};
use wire::message::span::Activity;
use wire::message::watch::Watch;
use wire::{Io, Moment, Peer, Table};

use crate::Executor;
use crate::job::{JobId, Wake};

/// The relay hedges between stores itself. This is for when the relay is the slow one.
const SOONEST_HEDGE: Duration = Duration::from_millis(25);
/// A relay that still ticks gets this long.
const LATEST_HEDGE: Duration = Duration::from_secs(1);
const SOON: Duration = Duration::from_millis(5);
/// How long a job may go without getting a read answered.
const GIVE_UP: Duration = Duration::from_secs(3);
const MAX_RESTARTS: u8 = 2;
/// Dropped keys are reported along with the next read, or after this long.
const FORGET: Duration = Duration::from_millis(100);

struct Read {
    job: JobId,
    snapshot: Time,
    wants: Arc<[Want]>,
    /// The relay whose answer may go in the cache, which then expects it.
    watched_by: Option<Peer>,
    last_sent_to: Option<Peer>,
    /// It has been neither refused nor lost there.
    under_way: bool,
    attempts: u32,
    begun: Moment,
    again: Moment,
}

#[derive(Default)]
pub struct Misses {
    reads: Table<u64, Read>,
    /// Relays whose connections have ended since the last turn.
    lost: Vec<Peer>,
    /// A moving average.
    round_trip: Duration,
    next_forget: Moment,
}

impl Misses {
    pub fn lost(&mut self, peer: Peer) {
        self.lost.push(peer);
    }
}

impl Executor {
    pub(crate) fn send_misses(&mut self, io: &mut dyn Io) {
        self.resend_lost(io);
        let now = io.now();
        if !self.work.missed.is_empty() || now >= self.misses.next_forget {
            self.subscription.forget(&mut self.work.cache, io);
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
            let watched_by = self.subscription.relay(0).filter(|&relay| self.subscription.feeds_from(relay));
            if watched_by.is_some() {
                wants.iter().for_each(|want| self.work.cache.expect(&want.key));
            }
            let read = Read {
                job: job_id,
                snapshot,
                wants,
                watched_by,
                last_sent_to: None,
                under_way: false,
                attempts: 0,
                begun: now,
                again: now,
            };
            self.misses.reads.insert(id, read);
            self.send_read(id, io);
        }
    }

    /// Each attempt goes to the next relay.
    fn send_read(&mut self, id: u64, io: &mut dyn Io) {
        let Some(read) = self.misses.reads.get_mut(&id) else { return };
        let Some(relay) = self.subscription.relay(read.attempts as usize) else { return };
        io.send(relay, Watch::Read { id, snapshot: read.snapshot, wants: read.wants.clone() }.into());
        let patience = SOONEST_HEDGE.max(self.misses.round_trip * 8) * (1 << read.attempts.min(4));
        (read.last_sent_to, read.under_way, read.again) =
            (Some(relay), true, io.now() + patience.min(self.subscription.longest_wait()));
        read.attempts += 1;
    }

    fn resend_lost(&mut self, io: &mut dyn Io) {
        while let Some(peer) = self.misses.lost.pop() {
            for read in self.misses.reads.values_mut() {
                if read.watched_by.take_if(|relay| *relay == peer).is_some() {
                    read.wants.iter().for_each(|want| self.work.cache.fill(&want.key, None));
                }
                if read.last_sent_to == Some(peer) {
                    (read.under_way, read.again) = (false, read.again.min(io.now()));
                }
            }
        }
    }

    pub(crate) fn patrol_misses(&mut self, io: &mut dyn Io) {
        let now = io.now();
        let due: Vec<_> =
            self.misses.reads.iter().filter(|(_, read)| now >= read.again).map(|(&id, _)| id).collect();
        for id in due {
            let read = &self.misses.reads[&id];
            let awaited = self.work.jobs.get(&read.job).is_some_and(|job| job.run.read == Some(id));
            if awaited && now.since(read.begun) < GIVE_UP {
                // A relay that still ticks is busy, not stuck. So are the others, most likely.
                let is_alive = |relay| self.subscription.is_alive(relay, now);
                let is_queued = read.under_way && read.last_sent_to.is_some_and(is_alive);
                if !is_queued || now.since(read.begun) > LATEST_HEDGE.min(self.subscription.longest_wait()) {
                    self.send_read(id, io);
                }
            } else if let Some(job) = self.abandon_read(id) {
                self.refuse(job, Refusal::Unavailable, io);
            }
        }
    }

    /// Returns the job, if it was still waiting for this read.
    fn abandon_read(&mut self, id: u64) -> Option<JobId> {
        let read = self.misses.reads.remove(&id)?;
        if read.watched_by.is_some() {
            read.wants.iter().for_each(|want| self.work.cache.fill(&want.key, None));
        }
        self.work.jobs.get(&read.job).filter(|job| job.run.read == Some(id)).map(|_| read.job)
    }

    pub(crate) fn filled(
        &mut self,
        from: Peer,
        id: u64,
        watched_after: Option<Time>,
        results: Vec<Result<Fill, Unable>>,
        io: &mut dyn Io,
    ) {
        self.resend_lost(io);
        let Some(read) = self.misses.reads.get_mut(&id).filter(|read| read.wants.len() == results.len())
        else {
            return;
        };
        let failed = |why| results.iter().any(|result| result.as_ref().err() == Some(&why));
        if failed(Unable::Expired) || failed(Unable::TooLarge) {
            let Some(job) = self.abandon_read(id) else { return };
            return if failed(Unable::TooLarge) {
                self.read_too_much(job, io)
            } else {
                self.expired(job, io)
            };
        }
        if results.iter().any(Result::is_err) {
            read.under_way = false;
            return read.again = read.again.min(io.now() + SOON * read.attempts);
        }

        let Some(read) = self.misses.reads.remove(&id) else { return };
        if let Some(trace) = self.work.trace(read.job) {
            trace.close(id, io.now());
        }
        let took = io.now().since(read.begun).min(SOONEST_HEDGE * 4);
        self.misses.round_trip = (self.misses.round_trip * 31 + took) / 32;
        let watched_after =
            watched_after.filter(|_| read.watched_by == Some(from) && self.subscription.feeds_from(from));
        let mut run =
            self.work.jobs.get_mut(&read.job).map(|job| &mut job.run).filter(|run| run.read == Some(id));
        run.iter_mut().for_each(|run| run.fetched.reserve(results.len()));
        for (Want { key, .. }, fill) in read.wants.iter().zip(results.into_iter().flatten()) {
            if let Some(run) = &mut run {
                run.fetched_bytes += fill.value.weight();
                let (name, mut value) = ((key.tag(), key.family, key.id.as_str()), fill.value.clone());
                if let Some(mut earlier) = run.fetched.take(name) {
                    earlier.absorb(value);
                    value = earlier;
                }
                run.fetched.put(name, value);
            }
            if read.watched_by.is_some() {
                self.work.cache.fill(key, watched_after.map(|after| (fill, after)));
            }
        }
        if let Some(run) = run {
            run.read = None;
            run.wants.clear();
            self.work.ready.extend(run.missing.drain(..).map(Wake::Resume));
        }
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
        let outcome =
            Outcome::Threw("a read was too large to hold: ask for fewer keys or a smaller page".into());
        self.fail_run(job, outcome, io);
    }
}
