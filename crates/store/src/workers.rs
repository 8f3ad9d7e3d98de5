//! Where jobs that may wait for the disk are run: on threads, or in the simulator after a random delay.

#![allow(clippy::disallowed_methods)]

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hence_disk::budget;
use hence_lattice::Text;
use hence_wire::{Io, Moment, Peer};

use crate::compaction::Compacted;
use crate::engine::{Pass, Result};
use crate::import::{Parallelism, Staged};
use crate::replica::{Ingested, Reread, Written};
use crate::serve::{Finished, Get, Rest};
use crate::space::Measurement;
use crate::survey::Paged;

/// Each lane has threads of its own, so that one kind of job cannot hold up another. Their queues
/// are bounded by those who fill them.
#[derive(Clone, Copy)]
pub enum Lane {
    /// Changes what the rows hold. The replica runs one of these at a time.
    Write,
    /// Steps of compaction, one at a time.
    Merge,
    /// Writing and merging what is staged for an import.
    Import,
    /// Reading what is copied to other stores, and writing what is copied from them.
    Copy,
    /// Long scans, and freeing memory.
    Bulk,
    /// Hashing rows for `hence verify`, and counting what a fold would write. It has a serving thread's priority, as an operator
    /// or a writer waits for the answer.
    Compare,
    /// Reads that a request waits for.
    Read,
    /// Those of them that have much to read, and one reread of rows that were set aside.
    LargeRead,
    /// Many small reads together, which the serving thread has no time for.
    Batch,
}

impl Lane {
    /// How long the background budget may delay one of its jobs, unless the job says otherwise. It is `None` for
    /// the lanes that requests wait for, which are outside the budget.
    fn max_delay(self) -> Option<Duration> {
        match self {
            // Folds and merges name their own. The frontier or an operator is waiting for the rest.
            Lane::Write | Lane::Merge | Lane::Import => Some(Duration::ZERO),
            // A job is about a megabyte, so each thread gets through about 100 MB a second even on a full machine.
            Lane::Copy | Lane::Bulk | Lane::Compare => Some(Duration::from_millis(8)),
            Lane::Read | Lane::LargeRead | Lane::Batch => None,
        }
    }
}

/// Threads that no request or comparison waits for have a third of the weight of one that serves.
const NICENESS: i32 = 5;

/// On a full machine, a copying thread then takes about a twentieth of a core, and gets through about 10 MB a second.
const MAX_SLOW_COPY_DELAY: Duration = Duration::from_millis(400);

/// The threads of [`Lane::Read`], and of [`Lane::LargeRead`].
pub const READ_THREADS: usize = 8;
pub const LARGE_THREADS: usize = 2;

/// The serving thread cannot keep more of [`Lane::Batch`] busy.
const MAX_BATCH_THREADS: usize = 4;

/// Among how many threads a job of [`Lane::Import`] shares its work, at most.
const MAX_IMPORT_THREADS: usize = 8;

/// How long a thread waits for another job before it ends.
const KEEP_ALIVE: Duration = if cfg!(test) { Duration::from_millis(2) } else { Duration::from_secs(20) };

const THREADS: [(&str, usize); 9] = [
    ("store-write", 1),
    ("store-merge", 1),
    ("store-import", 2),
    ("store-copy", 4),
    ("store-bulk", 2),
    ("store-compare", 2),
    ("store-read", READ_THREADS),
    ("store-large", LARGE_THREADS),
    ("store-batch", MAX_BATCH_THREADS),
];

pub enum Done {
    Nothing,
    Written(Written),
    Compacted(Compacted),
    Ingested(Ingested),
    Reread(Box<Reread>),
    Paged(Paged),
    Staged(Staged),
    Measured(Measurement),
    /// Who has asked for files to be kept, and what came of it.
    Kept(Peer, Result<()>),
    /// Who has asked for the ids with rows above damage, and some of those.
    Later(Peer, Result<Vec<Text>>),
    Read(Finished),
    Batch(Vec<Get>),
    /// A read that is to go on in [`Lane::LargeRead`].
    Unfinished(Box<Rest>),
    /// The pass, unless it is over.
    Scrubbed(Option<Box<Pass>>),
}

type Job = Box<dyn FnOnce() -> Result<Done> + Send>;

enum Pool {
    Threads { lanes: Vec<Arc<Queue>>, done: Receiver<Result<Done>>, cores: usize },
    Simulated(Vec<(Option<Moment>, Job, Lane)>),
}

/// A lane's jobs and threads. A channel behind a lock would wake two threads for each job.
///
/// Most lanes are idle for hours, so a thread is started only for a job that finds none free, and ends once it has long had none.
struct Queue {
    name: &'static str,
    max_threads: usize,
    is_nice: bool,
    /// Runs a job, and reports its outcome.
    perform: Box<dyn Fn(Job) + Send + Sync>,
    state: Mutex<QueueState>,
    has_changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    jobs: VecDeque<Job>,
    threads: usize,
    /// Those of them that wait for a job.
    idle: usize,
}

impl Queue {
    fn state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("no holder panics")
    }

    fn add(self: &Arc<Queue>, job: Job) {
        let mut state = self.state();
        state.jobs.push_back(job);
        if state.jobs.len() > state.idle && state.threads < self.max_threads {
            let queue = self.clone();
            let started = std::thread::Builder::new().name(self.name.into()).spawn(move || queue.work());
            state.threads += usize::from(started.is_ok());
            assert!(state.threads > 0, "cannot start a thread: {started:?}");
        }
        drop(state);
        self.has_changed.notify_one();
    }

    fn work(&self) {
        // The serving thread may have been pinned when it started this one.
        hence_disk::use_all_cores();
        if self.is_nice {
            // SAFETY: it takes no pointers. On Linux it affects only the calling thread.
            unsafe { libc::nice(NICENESS) };
        }
        std::iter::from_fn(|| self.take()).for_each(&self.perform);
    }

    /// Returns `None` to a thread that is to end.
    fn take(&self) -> Option<Job> {
        let mut state = self.state();
        state.idle += 1;
        let waited = self.has_changed.wait_timeout_while(state, KEEP_ALIVE, |state| state.jobs.is_empty());
        let (mut state, _) = waited.expect("no holder panics");
        state.idle -= 1;
        let job = state.jobs.pop_front();
        state.threads -= usize::from(job.is_none());
        job
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Pool::Threads { lanes, .. } = self {
            for lane in lanes {
                _ = lane.state.lock().map(|mut state| state.jobs.clear());
            }
        }
    }
}

#[cfg(test)]
thread_local!(pub static FOLD_TIME: std::cell::Cell<Duration> = const { std::cell::Cell::new(Duration::ZERO) });

/// What a test has added to the time that a simulated job takes.
fn added_time(lane: Lane) -> Duration {
    match lane {
        #[cfg(test)]
        Lane::Write => FOLD_TIME.get(),
        _ => Duration::ZERO,
    }
}

pub struct Workers {
    pool: Pool,
    /// Whether every range has two whole replicas, so that copies may give way to requests.
    pub may_copy_slowly: bool,
    /// The time that the threads of [`Lane::Read`] have spent on their jobs.
    reading_nanoseconds: Arc<AtomicU64>,
}

impl Workers {
    pub fn threads(wake: impl Fn() + Send + Sync + 'static) -> Workers {
        let (report, done) = mpsc::channel();
        let wake = Arc::new(wake);
        let reading_nanoseconds = Arc::new(AtomicU64::new(0));
        let lane = |(lane, (name, max_threads))| {
            let (report, wake, reading) = (report.clone(), wake.clone(), reading_nanoseconds.clone());
            let perform = Box::new(move |job: Job| {
                let began = Instant::now();
                let done = job();
                if lane == Lane::Read as usize {
                    reading.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
                }
                if report.send(done).is_ok() {
                    wake();
                }
            });
            let (is_nice, state) = (lane < Lane::Compare as usize, Mutex::default());
            Arc::new(Queue { name, max_threads, is_nice, perform, state, has_changed: Condvar::new() })
        };
        let lanes = THREADS.into_iter().enumerate().map(lane).collect();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Workers { pool: Pool::Threads { lanes, done, cores }, may_copy_slowly: false, reading_nanoseconds }
    }

    pub fn simulated() -> Workers {
        Workers {
            pool: Pool::Simulated(Vec::new()),
            may_copy_slowly: false,
            reading_nanoseconds: Arc::default(),
        }
    }

    /// Queues a job. Its outcome comes from [`Workers::finished`].
    pub fn run(&mut self, lane: Lane, job: impl FnOnce() -> Result<Done> + Send + 'static) {
        match lane.max_delay() {
            Some(max_delay) => self.run_within(lane, max_delay, job),
            None => self.add(lane, Box::new(job)),
        }
    }

    /// Queues the reading or writing of a copy's pages.
    pub fn copy(&mut self, job: impl FnOnce() -> Result<Done> + Send + 'static) {
        match self.may_copy_slowly {
            true => self.run_within(Lane::Copy, MAX_SLOW_COPY_DELAY, job),
            false => self.run(Lane::Copy, job),
        }
    }

    /// Queues a background job, which the budget may delay by up to `max_delay`.
    pub fn run_within(
        &mut self,
        lane: Lane,
        max_delay: Duration,
        job: impl FnOnce() -> Result<Done> + Send + 'static,
    ) {
        match self.pool {
            Pool::Threads { .. } => self.add(lane, Box::new(move || budget::run(max_delay, job))),
            Pool::Simulated(_) => self.add(lane, Box::new(job)),
        }
    }

    fn add(&mut self, lane: Lane, job: Job) {
        match &mut self.pool {
            Pool::Threads { lanes, .. } => lanes[lane as usize].add(job),
            Pool::Simulated(jobs) => jobs.push((None, job, lane)),
        }
    }

    /// How a job of [`Lane::Import`] is to share out its work.
    pub fn parallelism(&self) -> Parallelism {
        match self.pool {
            Pool::Threads { cores, .. } => {
                Parallelism { ways: cores.min(MAX_IMPORT_THREADS), has_threads: true }
            }
            Pool::Simulated(_) => Parallelism { ways: 2, has_threads: false },
        }
    }

    /// How many jobs of [`Lane::Batch`] are worth running at once.
    pub fn batch_threads(&self) -> usize {
        match self.pool {
            Pool::Threads { cores, .. } => (cores / 2).min(MAX_BATCH_THREADS),
            Pool::Simulated(_) => 0,
        }
    }

    /// Drops something that may take long to free.
    pub fn discard(&mut self, garbage: impl Send + 'static) {
        self.run(Lane::Bulk, move || {
            drop(garbage);
            Ok(Done::Nothing)
        });
    }

    pub fn finished(&mut self, now: Moment) -> Option<Result<Done>> {
        match &mut self.pool {
            Pool::Threads { done, .. } => done.try_recv().ok(),
            Pool::Simulated(jobs) => {
                let due = jobs.iter().position(|(due, ..)| due.is_some_and(|due| due <= now))?;
                Some(jobs.remove(due).1())
            }
        }
    }

    /// When to call `finished`, if no thread is going to wake the store.
    pub fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let Pool::Simulated(jobs) = &mut self.pool else { return Moment::NEVER };
        let mut delay = |lane| {
            let longest = if io.random().is_multiple_of(16) { 60_000 } else { 2_000 };
            io.now() + Duration::from_micros(1 + io.random() % longest) + added_time(lane)
        };
        let dues = jobs.iter_mut().map(|(due, _, lane)| *due.get_or_insert_with(|| delay(*lane)));
        dues.min().unwrap_or(Moment::NEVER)
    }

    /// The time that a reader has spent on its jobs, on average. A simulated store has no such thing.
    pub fn reading_time(&self) -> Option<Duration> {
        let total = Duration::from_nanos(self.reading_nanoseconds.load(Relaxed));
        matches!(self.pool, Pool::Threads { .. }).then(|| total / READ_THREADS as u32)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn a_lane_uses_all_its_threads_at_need_and_loses_no_job_as_they_end() {
        let mut workers = Workers::threads(|| {});
        for pause in (0..40).map(|tenths| KEEP_ALIVE * tenths / 20) {
            let all_running = Arc::new(Barrier::new(READ_THREADS + 1));
            for all_running in std::iter::repeat_n(all_running.clone(), READ_THREADS) {
                workers.run(Lane::Read, move || {
                    all_running.wait();
                    Ok(Done::Nothing)
                });
            }
            all_running.wait();
            std::thread::sleep(pause);
        }
        let Pool::Threads { lanes, done, .. } = &workers.pool else { unreachable!() };
        while lanes.iter().any(|lane| lane.state().threads > 0) {
            std::thread::sleep(KEEP_ALIVE);
        }
        assert_eq!(done.try_iter().count(), 40 * READ_THREADS);
    }
}
