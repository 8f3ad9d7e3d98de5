//! The requests for one value of a guard run one at a time, in order of arrival, and do not wait for each other's commits.
//!
//! Each runs on the unsaved writes of those before it, and its attempt is a **link** that names the run before. The ledger
//! saves it only if that very run counted, so nothing here is needed for safety. When a link fails, those behind it are
//! told so too, and all run again once the last has been judged.
//!
//! **While links are unsaved, no view goes above the ceiling of the queue's own.** Their stamps will be above that ceiling,
//! so they are folded in the order in which they will be saved, and are in no snapshot. A request whose token is newer
//! waits for the verdicts.
//!
//! One by one, their misses would add up. So while a queue's requests miss, each is **rehearsed** as it arrives: it runs at once,
//! only to bring its keys into the cache, and keeps its place.
//!
//! A retry learns of its first outcome only after it has run, and would use up a turn. So a request that has waited long asks its
//! ledger for a receipt. If there is one it runs at once, outside the queue. That answer is only a hint: its attempt is judged as any other.
//!
//! Queues on two executors would spoil each other's chains. So once a value is **busy**, its requests go back to their
//! gateways, which all send them to the same executor.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{MAX_CHAINED, MAX_REFERENCES, Stamp, Time, View, rules};
use hence_lattice::{Origin, Record};
use hence_wire::flow::{Overloaded, Resource};
use hence_wire::message::append::{Attempt, Follows, Link};
use hence_wire::message::invoke::{BUSY_GUARD_LASTS, Refusal};
use hence_wire::{Address, Io, Moment, SecretTable};

use crate::call::JobId;
use crate::guard_state::Standing;
use crate::job::{Job, Stage};
use crate::route_claim::RouteClaim;
use crate::run::Run;
use crate::work::Work;

/// Beyond this many, or this weight, the next request waits for a verdict. Each is sent along with every remote callee.
const MAX_UNSAVED: usize = 64;
const MAX_UNSAVED_BYTES: usize = 256 << 10;
/// A value is busy once this many of its requests wait here, or have lost races.
const BUSY: usize = 4;
/// A value's further requests are refused while this many wait, or while the first of over `SHORT_QUEUE` has waited so long.
const MAX_WAITING: usize = 2048;
const MAX_WAIT: Duration = Duration::from_secs(1);
const SHORT_QUEUE: usize = 128;
/// A run that takes this long reserves its guard, and then does so again twice as often.
const LONG_RUN: Duration = Duration::from_millis(600);
/// So much of a token is left for a request's own record and the unsaved ones, which may end up in two batches.
const NUMBERS_FOR_UNSAVED: usize = 4;

#[derive(Default)]
pub struct GuardQueues {
    by_guard: SecretTable<u128, Queue>,
    /// The guards whose next requests may be able to run.
    due: Vec<u128>,
    next_sweep: Moment,
}

#[derive(Default)]
struct Queue {
    /// By arrival.
    waiting: BTreeMap<JobId, JobId>,
    running: Option<JobId>,
    /// Oldest first.
    links: VecDeque<Unsaved>,
    /// One of them has failed.
    is_broken: bool,
    /// All that its requests have run on, and those of their records that are saved.
    view: View,
    /// The latest time that one of them has had. The ledger would turn away an earlier one (rule 926).
    time: Time,
    losses: usize,
    rehearses_until: Moment,
    kept_until: Moment,
    next_asking: Moment,
}

struct Unsaved {
    job: JobId,
    run: u64,
    /// Its stamp is above all real ones.
    record: Arc<Record>,
    bytes: usize,
}

impl Queue {
    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.running.is_none() && self.links.is_empty()
    }

    /// One that [catches up](crate::restarts::Restarts::catches_up) needs a snapshot that has all the others' records.
    fn may_run(&self, job: &Job) -> bool {
        let has_room = self.links.len() < MAX_UNSAVED
            && self.links.iter().map(|link| link.bytes).sum::<usize>() < MAX_UNSAVED_BYTES;
        let may_follow = job.scope.view.ceiling() <= self.view.ceiling() && !job.restarts.catches_up();
        self.links.is_empty() || (!self.is_broken && has_room && may_follow)
    }
}

impl Job {
    fn follows(&self) -> Option<Follows> {
        let unsaved = self.scope.unsaved.len();
        (unsaved > 0).then_some(Follows { run: self.place.follows, unsaved })
    }

    /// Raises a mutation's view toward the `frontier`, and makes room for its own record. That is done now, so that its
    /// token holds only what it could read (rule 68).
    pub(crate) fn choose_mutations_view(&mut self, frontier: Time) {
        let (view, unsaved) = (&mut self.scope.view, self.scope.unsaved.len());
        view.raise(if unsaved == 0 { frontier } else { frontier.min(view.ceiling()) });
        if self.place.is_chained {
            view.keep_references(MAX_CHAINED - 1 - unsaved);
            view.fit(MAX_REFERENCES - NUMBERS_FOR_UNSAVED);
        } else {
            view.keep_references(MAX_REFERENCES - 1);
        }
    }
}

impl GuardQueues {
    /// Returns whether a request may run now. If not, it will be admitted again in its turn.
    pub fn enter(&mut self, id: JobId, work: &mut Work, node: Address, now: Moment) -> Result<bool, Refusal> {
        let Some(job) = work.jobs.get_mut(&id) else { return Ok(false) };
        let (Some(guard), Standing::Outside) = (job.scope.guard, &job.place.standing) else {
            return Ok(true);
        };
        // It will save only a move, and not in this guard's ledger.
        if RouteClaim::beginning(job).is_some() {
            return Ok(true);
        }
        let is_new = job.place.arrival.is_none();
        let (arrival, is_home) = (*job.place.arrival.get_or_insert(id), job.place.is_home);
        let queue = self.by_guard.entry(guard).or_default();
        if now >= queue.kept_until {
            queue.losses = 0;
        }
        if is_home || queue.waiting.len() >= BUSY {
            queue.losses = BUSY;
        }
        if queue.losses >= BUSY {
            queue.kept_until = now + BUSY_GUARD_LASTS;
        }
        let first = queue.waiting.values().next().and_then(|first| work.jobs.get(first));
        let limit =
            if first.is_some_and(|it| now.since(it.since) > MAX_WAIT) { SHORT_QUEUE } else { MAX_WAITING };
        if queue.losses >= BUSY && !is_home {
            return Err(Refusal::BusyGuard(guard as u64));
        } else if is_new && queue.waiting.len() >= limit {
            return Err(Refusal::Overloaded(Overloaded { node, resource: Resource::Guard }));
        } else if let Some(job) = work.jobs.get_mut(&id) {
            queue.waiting.insert(arrival, id);
            self.due.push(guard);
            let is_rehearsed =
                is_new && now < queue.rehearses_until && (queue.waiting.len() > 1 || queue.running.is_some());
            job.place.standing = match is_rehearsed {
                true => Standing::Rehearsing { guard, view: job.scope.view.clone() },
                false => Standing::Queued(guard),
            };
            job.place.is_chained = is_home;
            return Ok(is_rehearsed);
        }
        Ok(false)
    }

    /// Takes the end of a request's run. Returns whether that was only a rehearsal, after which it waits for its turn.
    pub fn end_rehearsal(&mut self, job: &mut Job, io: &dyn Io) -> bool {
        let Some(guard) = job.place.guard() else { return false };
        if let Some(queue) = self.by_guard.get_mut(&guard).filter(|_| job.run.tally.stats().misses > 0) {
            queue.rehearses_until = io.now() + BUSY_GUARD_LASTS;
        }
        let Standing::Rehearsing { view, .. } =
            std::mem::replace(&mut job.place.standing, Standing::Queued(guard))
        else {
            return false;
        };
        job.scope.view = view;
        job.stage = Stage::Waiting;
        job.run = Run::default();
        self.due.push(guard);
        true
    }

    pub fn is_any_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// Takes a guard whose next request may be able to run.
    pub fn pop_due(&mut self) -> Option<u128> {
        self.due.pop()
    }

    /// Gives the turn to the first request that waits, if it may run.
    pub fn pass_turn(&mut self, guard: u128, work: &mut Work, now: Moment) -> Option<JobId> {
        let queue = self.by_guard.get_mut(&guard).filter(|queue| queue.running.is_none())?;
        let (_, &id) = queue.waiting.first_key_value()?;
        let job = work
            .jobs
            .get_mut(&id)
            .filter(|job| !matches!(job.place.standing, Standing::Rehearsing { .. }) && queue.may_run(job))?;
        queue.waiting.pop_first();
        queue.running = Some(id);
        queue.is_broken = false;
        job.since = now;
        job.scope.view.unite(&queue.view);
        job.session_time = job.session_time.max(queue.time);
        // Rule 921: those that have had the turn meanwhile have moved its time on, and it will not be checked again.
        if job.restarts.catches_up() {
            job.scope.view.raise(job.scope.view.ceiling().max(job.session_time));
        }
        job.scope.unsaved = queue.links.iter().map(|link| link.record.clone()).collect();
        job.place.follows = queue.links.back().map_or(0, |link| link.run);
        job.place.is_chained = job.place.is_home || !queue.links.is_empty();
        Some(id)
    }

    /// The requests that are to ask for receipts now. Each asks again and again, as another copy of it may be saved meanwhile.
    pub fn long_waiting(&mut self, guard: u128, work: &Work, now: Moment) -> Vec<JobId> {
        let Some(queue) = self.by_guard.get_mut(&guard).filter(|it| now >= it.next_asking) else {
            return Vec::new();
        };
        queue.next_asking = now + MAX_WAIT / 2;
        let is_late = |id: &JobId| work.jobs.get(id).is_some_and(|job| now.since(job.since) > MAX_WAIT);
        queue.waiting.values().copied().filter(is_late).collect()
    }

    /// Forgets this guard's queue if it is no longer needed, and now and then all such queues.
    pub fn sweep(&mut self, guard: u128, now: Moment) {
        let is_needed = |queue: &Queue| !queue.is_idle() || now < queue.kept_until;
        if now >= self.next_sweep {
            self.next_sweep = now + MAX_WAIT;
            self.by_guard.retain(|_, queue| is_needed(queue));
        } else if !self.by_guard.get(&guard).is_some_and(is_needed) {
            self.by_guard.remove(&guard);
        }
    }

    pub fn has_turn(&self, id: JobId, job: &Job) -> bool {
        self.queue_of(job).is_some_and(|(queue, _)| queue.running == Some(id))
    }

    /// The requests that are to reserve their guards now, with what they follow.
    pub fn long_running(&self, work: &mut Work, now: Moment) -> Vec<(JobId, Option<Follows>)> {
        let is_due = |job: &Job| {
            job.place.guard().is_some()
                && matches!(job.stage, Stage::Running)
                && now >= job.place.next_reservation.unwrap_or(job.since + LONG_RUN)
        };
        let due = work.jobs_where(is_due).into_iter();
        Vec::from_iter(due.filter_map(|id| {
            let job = work.jobs.get_mut(&id).filter(|job| self.has_turn(id, job))?;
            job.place.next_reservation = Some(now + LONG_RUN / 2);
            Some((id, job.follows()))
        }))
    }

    /// Makes a link of the attempt of a request that has run in its turn, and is now called `id`.
    pub fn add_link(&mut self, id: JobId, job: &mut Job, attempt: &mut Attempt, run: u64) {
        let (follows, unsaved) = (job.follows(), std::mem::take(&mut job.scope.unsaved));
        let Some((guard, queue)) = job.place.guard().and_then(|it| Some((it, self.by_guard.get_mut(&it)?)))
        else {
            return assert!(follows.is_none(), "a request has read unsaved writes outside its guard's queue");
        };
        assert!(queue.running.take().is_some(), "a request has run out of its turn");
        self.due.push(guard);
        queue.view.unite(&attempt.view);
        queue.time = queue.time.max(attempt.now());
        // Within a chain even one that writes nothing is a link, so that the chain's stamps have no gaps.
        if follows.is_none() && attempt.writes().is_empty() {
            return;
        }
        attempt.link = Some(Link { run, follows });
        // A guard that was kept for it would hold up those that it must follow.
        attempt.rerun_within.take_if(|_| follows.is_some());
        // Some of those that it has read may have been saved while it ran.
        let mut view = queue.view.clone();
        view.extend(unsaved.iter().map(|record| record.stamp()));
        let stamp = unsaved.last().map_or(Stamp::FIRST_PROVISIONAL, |last| last.stamp().next());
        let record =
            Record { origin: Origin { stamp, view, now: attempt.now() }, writes: attempt.writes().to_vec() };
        queue.links.push_back(Unsaved { job: id, run, bytes: record.weight(), record: Arc::new(record) });
    }

    pub fn link_saved(&mut self, id: JobId, job: &Job, origin: &Origin) {
        let Some(guard) = job.place.guard() else { return };
        if let Some(queue) = self.by_guard.get_mut(&guard)
            && queue.links.pop_front_if(|link| link.job == id).is_some()
        {
            queue.view.unite(&origin.token());
            // They have seen it, though under its provisional stamp.
            for later in queue.links.iter_mut().filter(|_| rules::holds(661)) {
                Arc::make_mut(&mut later.record).origin.view.extend([origin.stamp]);
            }
        }
    }

    /// Notes that a request has lost a race to another executor's, unless it only followed one that did.
    pub fn lost_race(&mut self, job: &Job, now: Moment) {
        if job.submission().is_some_and(|it| it.attempt.follows().is_none())
            && let Some(queue) = job.place.guard().and_then(|guard| self.by_guard.get_mut(&guard))
        {
            queue.losses += 1;
            queue.kept_until = now + BUSY_GUARD_LASTS;
        }
    }

    /// Takes a request out of its queue, as it is over or must run again.
    pub fn leave(&mut self, id: JobId, job: &mut Job) {
        let guard = job.place.guard();
        job.place.standing = Standing::Outside;
        let Some(guard) = guard else { return };
        job.scope.unsaved.clear();
        let Some(queue) = self.by_guard.get_mut(&guard) else { return };
        queue.waiting.remove(&job.place.arrival.unwrap_or(id));
        queue.running.take_if(|running| *running == id);
        if let Some(at) = queue.links.iter().position(|link| link.job == id) {
            queue.links.remove(at);
            queue.is_broken = true;
        }
        self.due.push(guard);
    }

    /// Whether a request still waits for its turn.
    pub fn is_waiting(&self, job: &Job) -> bool {
        self.queue_of(job).is_some_and(|(queue, arrival)| queue.waiting.contains_key(&arrival))
    }

    /// The requests that wait behind one. If it cannot reach storage they could not either, and would find that out one by one.
    pub fn waiting_behind(&self, job: &Job) -> Vec<JobId> {
        let queue = self.queue_of(job).filter(|(queue, arrival)| !queue.waiting.contains_key(arrival));
        queue.map_or_else(Vec::new, |(queue, _)| queue.waiting.values().copied().collect())
    }

    /// A request's queue, and its rank there.
    fn queue_of(&self, job: &Job) -> Option<(&Queue, JobId)> {
        self.by_guard.get(&job.place.guard()?).zip(job.place.arrival)
    }
}
