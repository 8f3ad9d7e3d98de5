//! One budget of CPU and disk time for all the background work of a process.
//!
//! A low priority is not enough. A thread that never sleeps keeps its core from looking idle to those that wake,
//! and priorities do nothing at a disk. So a background job works in short pieces, charges each to two token
//! buckets that all jobs share, and sleeps while either is in debt.
//!
//! - **CPU.** If other work leaves a share `idle` of the machine, the bucket fills at `idle²` of its cores. That is
//!   all of an idle machine, a quarter of one that is half busy, and a hundredth of one that is nine tenths busy.
//! - **Disk.** A piece is charged the time for which it was blocked, so a slow disk is given fewer bytes.
//!
//! No job can starve, because each names the most that it may be delayed. It sleeps only while it is ahead of a
//! schedule on which its share of a core rises steadily from nothing to all, as with ScyllaDB's
//! [backlog controllers](https://www.scylladb.com/2018/06/12/scylla-leverages-control-theory/).

#![allow(clippy::disallowed_methods)]

use std::cell::Cell;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use crate::cpu::{self, CoreTimes};

/// How long a job works between charges.
const PIECE: Duration = Duration::from_micros(400);
/// How many jobs may be waiting for the disk, on average.
const DISK_QUEUE_DEPTH: f64 = 2.0;
/// Debt beyond this is forgiven, so that a job which could not wait does not hold others up after it has ended.
const MAX_DEBT: Duration = Duration::from_millis(50);
/// The kernel counts in hundredths of a second, so the load cannot be told from much less than this.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

static BUDGET: LazyLock<Mutex<Budget>> = LazyLock::new(|| Mutex::new(Budget::new(Instant::now())));

thread_local!(static JOB: Cell<Option<Job>> = const { Cell::new(None) });

/// Runs `work` on this thread as a background job. It sleeps in [`pace`], for at most `max_delay` in all.
pub fn run<T>(max_delay: Duration, work: impl FnOnce() -> T) -> T {
    JOB.set(Some(Job::new(max_delay, Instant::now(), cpu::thread_time())));
    let outcome = work();
    if let Some(mut job) = JOB.take() {
        job.charge();
    }
    outcome
}

/// Charges the calling job for its work, and sleeps if the budget is spent. It must be called with no lock held.
/// Outside [`run`] it does nothing.
pub fn pace() {
    let Some(mut job) = JOB.get().filter(|job| job.piece_began.elapsed() >= PIECE) else { return };
    let wake = job.charge().min(job.latest_wake());
    std::thread::sleep(wake.saturating_duration_since(job.piece_began));
    job.piece_began = Instant::now();
    JOB.set(Some(job));
}

/// Calls [`pace`] for steps that are too small to read the clock for each.
#[derive(Default)]
pub struct Pacer(u32);

impl Pacer {
    /// Counts a step, such as a row. It must be called with no lock held.
    #[inline]
    pub fn tick(&mut self) {
        self.0 = self.0.wrapping_add(1);
        if self.0.is_multiple_of(64) {
            pace();
        }
    }
}

#[derive(Clone, Copy)]
struct Job {
    max_delay: Duration,
    began: Instant,
    /// The length of all its pieces.
    worked: Duration,
    piece_began: Instant,
    /// The thread's CPU time when the last piece ended.
    cpu_time: Duration,
}

impl Job {
    fn new(max_delay: Duration, now: Instant, cpu_time: Duration) -> Job {
        Job { max_delay, began: now, worked: Duration::ZERO, piece_began: now, cpu_time }
    }

    /// Ends a piece, and returns when the budget will have paid for it.
    fn charge(&mut self) -> Instant {
        let piece = self.end_piece(Instant::now(), cpu::thread_time());
        let mut budget = BUDGET.lock().expect("no holder panics");
        budget.sample(piece.ended);
        budget.charge(piece)
    }

    fn end_piece(&mut self, now: Instant, cpu_time: Duration) -> Piece {
        let piece = Piece { began: self.piece_began, ended: now, cpu: cpu_time - self.cpu_time };
        self.worked += now - self.piece_began;
        self.piece_began = now;
        self.cpu_time = cpu_time;
        piece
    }

    /// When it would fall behind its schedule, which is to have worked for `t² / (4 * max_delay)` at the age `t`.
    /// The age less that work is never more than `max_delay`.
    fn latest_wake(&self) -> Instant {
        let seconds = 2.0 * (self.max_delay.as_secs_f64() * self.worked.as_secs_f64()).sqrt();
        self.began + Duration::from_secs_f64(seconds)
    }
}

/// What a job did between two charges.
#[derive(Clone, Copy)]
struct Piece {
    began: Instant,
    ended: Instant,
    cpu: Duration,
}

/// A token bucket that saves nothing up, kept as the time at which it will be out of debt.
struct Bucket {
    /// The seconds that it gains in a second.
    rate: f64,
    paid_at: Instant,
}

impl Bucket {
    fn charge(&mut self, cost: Duration, piece: Piece) -> Instant {
        let to_earn = Duration::try_from_secs_f64(cost.as_secs_f64() / self.rate).unwrap_or(MAX_DEBT);
        let from = self.paid_at.max(piece.began);
        self.paid_at = from + to_earn.min((piece.ended + MAX_DEBT).saturating_duration_since(from));
        self.paid_at
    }
}

struct Budget {
    cpu: Bucket,
    disk: Bucket,
    sampled_at: Instant,
    /// The last sample, and the CPU time that jobs have been charged since.
    sample: CoreTimes,
    spent: Duration,
}

impl Budget {
    fn new(now: Instant) -> Budget {
        let sample = CoreTimes::read();
        Budget {
            cpu: Bucket { rate: sample.cores as f64, paid_at: now },
            disk: Bucket { rate: DISK_QUEUE_DEPTH, paid_at: now },
            sampled_at: now,
            sample,
            spent: Duration::ZERO,
        }
    }

    fn sample(&mut self, now: Instant) {
        if now >= self.sampled_at + SAMPLE_INTERVAL {
            self.sampled_at = now;
            self.adjust(CoreTimes::read());
        }
    }

    /// Sets the rate of CPU time from what other work has left idle since the last sample.
    fn adjust(&mut self, sample: CoreTimes) {
        let last = std::mem::replace(&mut self.sample, sample);
        let left = sample.idle.saturating_sub(last.idle) + std::mem::take(&mut self.spent);
        let total = sample.total.saturating_sub(last.total);
        let idle = if left < total { left.div_duration_f64(total) } else { 1.0 };
        self.cpu.rate = idle * idle * sample.cores as f64;
    }

    /// Returns when both buckets will be out of debt.
    fn charge(&mut self, piece: Piece) -> Instant {
        self.spent += piece.cpu;
        let blocked = (piece.ended - piece.began).saturating_sub(piece.cpu);
        self.cpu.charge(piece.cpu, piece).max(self.disk.charge(blocked, piece))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const HOUR: Duration = Duration::from_secs(3600);

    /// Runs equal jobs of a second's work on four cores, of which other work leaves `idle`. `cpu_share` of each
    /// piece is computing, and the rest is waiting for the disk. Returns the seconds that the last job took.
    fn seconds_taken(idle: f64, jobs: usize, cpu_share: f64, max_delay: Duration) -> f64 {
        let start = Instant::now();
        let mut budget = Budget::new(start);
        budget.sample = CoreTimes::default();
        // What jobs themselves have used does not count as load.
        budget.spent = SECOND.mul_f64(idle);
        budget.adjust(CoreTimes { cores: 4, idle: SECOND.mul_f64(3.0 * idle), total: 4 * SECOND });
        let mut jobs = vec![Job::new(max_delay, start, Duration::ZERO); jobs];
        while let Some(job) = jobs.iter_mut().filter(|it| it.worked < SECOND).min_by_key(|it| it.piece_began)
        {
            let piece = job.end_piece(job.piece_began + PIECE, job.cpu_time + PIECE.mul_f64(cpu_share));
            job.piece_began = budget.charge(piece).min(job.latest_wake()).max(piece.ended);
        }
        jobs.iter().map(|job| (job.piece_began - start).as_secs_f64()).fold(0.0, f64::max)
    }

    #[track_caller]
    fn assert_about(seconds: f64, expected: f64) {
        assert!((seconds / expected - 1.0).abs() < 0.05, "it took {seconds} s");
    }

    #[test]
    fn jobs_share_a_part_of_what_other_work_leaves_idle() {
        assert_about(seconds_taken(1.0, 4, 1.0, HOUR), 1.0);
        assert_about(seconds_taken(0.5, 1, 1.0, HOUR), 1.0);
        assert_about(seconds_taken(0.5, 4, 1.0, HOUR), 4.0);
        assert_about(seconds_taken(0.25, 2, 1.0, HOUR), 8.0);
    }

    #[test]
    fn few_jobs_wait_for_the_disk_at_once() {
        assert_about(seconds_taken(1.0, 2, 0.0, HOUR), 1.0);
        assert_about(seconds_taken(1.0, 8, 0.0, HOUR), 4.0);
    }

    #[test]
    fn on_a_full_machine_a_job_is_delayed_by_no_more_than_it_allows() {
        assert_about(seconds_taken(0.0, 3, 1.0, Duration::ZERO), 1.0);
        assert_about(seconds_taken(0.0, 3, 1.0, SECOND / 4), 1.25);
        assert_about(seconds_taken(0.0, 3, 1.0, 4 * SECOND), 4.0);
    }
}
