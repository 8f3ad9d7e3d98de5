//! Gives each busy driver's thread a core of its own, for as long as there are cores left.
//!
//! A request passes through several threads that each run for a fraction of a millisecond. The kernel often wakes
//! such a thread on a core that is running another, to spare an idle core the wake-up, and most of all in a virtual
//! machine. It then waits for milliseconds on a machine that is half idle.
//!
//! Nobody hands the cores out. A thread claims one by locking that core's folder in `/sys`, so the processes of a
//! machine agree without knowing of each other, and the core of one that dies is free at once. Threads without a
//! claim, and other programs, still run on any core.
//!
//! **Half of the cores are kept for heavy threads.** If light ones took them all, a heavy one that came later would have to run
//! beside a thread that cannot move out of its way. What heavy threads leave is for those without a claim.
//!
//! **A claim must pay.** Another program may crowd a core, and a pinned thread cannot step aside. So one that waits longer
//! for its core than it did while it was free lets go, and stays free for longer each time.
//!
//! Where busy threads outnumber the cores, pinning shortens no waits. It still pays for [a few](Policy::CROWDED), which then
//! find their code and data in the core's caches.
//!
//! A thread that is started by a pinned one inherits its core, unless it runs a driver too or calls [`unpin`].

use std::fs::File;
use std::sync::OnceLock;
use std::time::Duration;

use hence_disk::thread_time;
use hence_wire::Moment;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::utilization::time_in_run_queue;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// Waits for a core are averaged over this many reviews.
const TRIAL: u32 = 4;
/// The most reviews for which a thread stays free after a claim that did not pay.
const MAX_REST: u32 = 64;
/// The shortest time slice that Linux grants.
const SHORT_SLICE: Duration = Duration::from_micros(100);

/// When a thread claims a core, and when it lets go. All are shares of the time.
#[derive(Clone, Copy)]
pub struct Policy {
    /// A thread claims a core once it runs this much, and keeps it down to half as much.
    busy: f32,
    /// The same for the cores that are kept for heavy threads.
    heavy: f32,
    /// A claim is given up if it adds this much to the waits for a core.
    max_added_waiting: f32,
}

impl Policy {
    /// For all threads of a machine that has about as many cores as busy threads.
    pub const ROOMY: Policy = Policy { busy: 0.1, heavy: 0.35, max_added_waiting: 0.03 };
    /// For executors among many more busy threads, which are left free to fill the gaps.
    pub const CROWDED: Policy = Policy { busy: 0.2, heavy: 0.2, max_added_waiting: 0.2 };
}

/// The cores that the process may use, and its policy. It is empty unless pinning is on.
static ALLOWED: OnceLock<(CpuSet, Policy)> = OnceLock::new();

/// Turns pinning on for every driver of this process. It stays off under a CPU quota, since the cores are then
/// shared with other containers, whose claims cannot be seen.
pub fn pin_busy_threads(policy: Policy) {
    let usable = std::thread::available_parallelism().map_or(1, usize::from);
    if let Ok(allowed) = sched_getaffinity(None)
        && usable == allowed.count() as usize
    {
        ALLOWED.get_or_init(|| (allowed, policy));
    }
}

/// Lets the calling thread preempt others when it wakes, without giving it a larger share of the time.
/// Threads and processes that it starts are not affected, and Linux before 6.12 ignores this.
///
/// It goes with pinning. Where busy threads outnumber the cores, they would only interrupt each other.
pub fn use_short_slices() {
    if ALLOWED.get().is_none() {
        return;
    }
    // SAFETY: all zeros are valid attributes, and the kernel reads only as many bytes as `size` says.
    unsafe {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::sched_getscheduler(0) as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice: libc::getpriority(libc::PRIO_PROCESS, 0),
            sched_runtime: SHORT_SLICE.as_nanos() as u64,
            ..std::mem::zeroed()
        };
        libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0);
    }
}

/// Lets the calling thread run on any of the process's cores.
pub fn unpin() {
    ALLOWED.get().inspect(|(allowed, _)| _ = sched_setaffinity(None, allowed));
}

/// The calling thread's claim on a core, if it has one.
pub(crate) struct Pinning {
    allowed: CpuSet,
    policy: Policy,
    claim: Option<Claim>,
    reviewed: Times,
    /// The reviews since it last claimed or released a core, and the share of the latest that it spent waiting for one.
    reviews: u32,
    waiting: f32,
    /// For how many reviews it is to stay free.
    rest: u32,
}

struct Claim {
    _lock: File,
    /// The utilization that it takes to claim this core.
    threshold: f32,
    waiting_while_free: f32,
}

/// How long the thread had run, and waited for a core, by some moment.
#[derive(Default)]
struct Times {
    at: Moment,
    ran: Duration,
    waited: Duration,
}

impl Times {
    fn read(now: Moment) -> Times {
        Times { at: now, ran: thread_time(), waited: time_in_run_queue().unwrap_or_default() }
    }
}

impl Pinning {
    fn new(allowed: CpuSet, policy: Policy, reviewed: Times) -> Pinning {
        Pinning { allowed, policy, claim: None, reviewed, reviews: 0, waiting: 0.0, rest: 0 }
    }

    /// Returns nothing if pinning is off. The thread begins free to run on any core.
    pub fn of_this_thread(now: Moment) -> Option<Pinning> {
        unpin();
        ALLOWED.get().map(|&(allowed, policy)| Pinning::new(allowed, policy, Times::read(now)))
    }

    /// Claims or releases a core, if it is time to. Returns when it must be called again, even if the thread is idle.
    pub fn review(&mut self, now: Moment) -> Moment {
        let elapsed = now.since(self.reviewed.at);
        if elapsed >= REVIEW_EVERY {
            let then = std::mem::replace(&mut self.reviewed, Times::read(now));
            let share = |total: Duration, before| total.saturating_sub(before).div_duration_f32(elapsed);
            self.adjust(share(self.reviewed.ran, then.ran), share(self.reviewed.waited, then.waited));
        }
        if self.claim.is_some() { self.reviewed.at + REVIEW_EVERY } else { Moment::NEVER }
    }

    fn adjust(&mut self, utilization: f32, waiting: f32) {
        self.reviews = self.reviews.saturating_add(1);
        self.waiting += (waiting - self.waiting) / self.reviews.min(TRIAL) as f32;
        match &self.claim {
            None if utilization >= self.policy.busy && self.reviews >= self.rest => {
                self.claim = self.cores_for(utilization).find_map(|(core, threshold)| {
                    Some(Claim { _lock: claim(core)?, threshold, waiting_while_free: self.waiting })
                });
                if self.claim.is_some() {
                    self.reviews = 0;
                }
            }
            Some(claim) if utilization < claim.threshold / 2.0 => self.release(0),
            Some(claim)
                if self.reviews >= TRIAL
                    && self.waiting > claim.waiting_while_free + self.policy.max_added_waiting =>
            {
                let has_lasted = self.reviews > MAX_REST;
                self.release(if has_lasted { TRIAL } else { (4 * self.rest).clamp(TRIAL, MAX_REST) });
            }
            _ => {}
        }
    }

    /// The cores that a thread may claim, with their thresholds. The kernel favours the first cores for what it may
    /// place freely, so claims begin with the last.
    fn cores_for(&self, utilization: f32) -> impl Iterator<Item = (usize, f32)> + use<> {
        let (allowed, Policy { busy, heavy, .. }) = (self.allowed, self.policy);
        let thresholds =
            std::iter::repeat_n(heavy, allowed.count() as usize / 2).chain(std::iter::repeat(busy));
        let cores = (0..CpuSet::MAX_CPU).rev().filter(move |&core| allowed.is_set(core));
        cores.zip(thresholds).filter(move |&(_, threshold)| utilization >= threshold)
    }

    fn release(&mut self, rest: u32) {
        _ = sched_setaffinity(None, &self.allowed);
        self.claim = None;
        self.reviews = 0;
        self.rest = rest;
    }
}

/// Pins the calling thread to a core, unless another has claimed that. The claim lasts while the file is open.
fn claim(core: usize) -> Option<File> {
    let folder = File::open(format!("/sys/devices/system/cpu/cpu{core}")).ok()?;
    folder.try_lock().ok()?;
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only).ok()?;
    Some(folder)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: f32 = Policy::ROOMY.busy;
    const HEAVY: f32 = Policy::ROOMY.heavy;

    #[test]
    fn light_threads_leave_half_of_the_cores() {
        let mut allowed = CpuSet::new();
        (2..7).for_each(|core| allowed.set(core));
        let pinning = Pinning::new(allowed, Policy::ROOMY, Times::default());
        let cores = |utilization| Vec::from_iter(pinning.cores_for(utilization).map(|(core, _)| core));
        assert_eq!((cores(BUSY), cores(HEAVY)), (vec![4, 3, 2], vec![6, 5, 4, 3, 2]));
    }

    #[test]
    fn a_core_has_one_claimant_until_that_goes_quiet() {
        let allowed = sched_getaffinity(None).unwrap();
        let pinning = |allowed| Pinning::new(allowed, Policy::ROOMY, Times::default());
        let mut first = pinning(allowed);
        first.adjust(BUSY / 2.0, 0.0);
        assert!(first.claim.is_none());
        first.adjust(BUSY, 0.0);
        if first.claim.is_none() {
            return eprintln!("skipped, as a cluster on this machine has claimed every core");
        }
        let core = sched_getaffinity(None).unwrap();
        assert_eq!(core.count(), 1);

        let mut second = pinning(core);
        first.adjust(BUSY / 2.0, 0.0);
        second.adjust(1.0, 0.0);
        assert!(first.claim.is_some() && second.claim.is_none());
        first.adjust(0.0, 0.0);
        assert!(first.claim.is_none() && sched_getaffinity(None).unwrap() == allowed);
    }

    #[test]
    fn a_claim_that_lengthens_the_waits_is_mostly_done_without() {
        // The share of 400 reviews in which a thread is pinned, if it waits for these shares of the time.
        let pinned = |policy, while_free, while_pinned| {
            let mut pinning = Pinning::new(CpuSet::new(), policy, Times::default());
            let review = |_: &u32| {
                pinning.adjust(1.0, if pinning.claim.is_some() { while_pinned } else { while_free });
                // It has no real cores, which other tests may hold.
                if pinning.claim.is_none() && pinning.reviews >= pinning.rest {
                    let _lock = File::open("/dev/null").unwrap();
                    pinning.claim =
                        Some(Claim { _lock, threshold: BUSY, waiting_while_free: pinning.waiting });
                    pinning.reviews = 0;
                }
                pinning.claim.is_some()
            };
            (0..400).filter(review).count() as f32 / 400.0
        };
        assert_eq!([pinned(Policy::ROOMY, 0.4, 0.2), pinned(Policy::ROOMY, 0.01, 0.02)], [1.0; 2]);
        assert!(pinned(Policy::ROOMY, 0.05, 0.2) < 0.1);
        assert_eq!(pinned(Policy::CROWDED, 0.05, 0.2), 1.0);
        assert!(pinned(Policy::CROWDED, 0.05, 0.4) < 0.1);
    }
}
