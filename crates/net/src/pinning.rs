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
//! A thread that is started by a pinned one inherits its core, unless it runs a driver too.

use std::fs::File;
use std::sync::OnceLock;
use std::time::Duration;

use hence_disk::thread_time;
use hence_wire::Moment;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// A thread claims a core once it uses this share of one, and keeps it down to half as much.
const BUSY: f32 = 0.1;
/// The same for the cores that are kept for heavy threads.
const HEAVY: f32 = 0.35;
/// The shortest time slice that Linux grants.
const SHORT_SLICE: Duration = Duration::from_micros(100);

/// The cores that the process may use. It is empty unless pinning is on.
static ALLOWED: OnceLock<CpuSet> = OnceLock::new();

/// Turns pinning on for every driver of this process. It stays off under a CPU quota, since the cores are then
/// shared with other containers, whose claims cannot be seen.
pub fn pin_busy_threads() {
    let usable = std::thread::available_parallelism().map_or(1, usize::from);
    if let Ok(allowed) = sched_getaffinity(None)
        && usable == allowed.count() as usize
    {
        ALLOWED.get_or_init(|| allowed);
    }
}

/// Lets the calling thread preempt others when it wakes, without giving it a larger share of the time.
/// Threads and processes that it starts are not affected, and Linux before 6.12 ignores this.
pub fn use_short_slices() {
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

/// The calling thread's claim on a core, if it has one.
pub(crate) struct Pinning {
    allowed: CpuSet,
    /// With the utilization that it takes to claim that core.
    claim: Option<(File, f32)>,
    /// When its use of CPU was last looked at, and how much it had used by then.
    reviewed: (Moment, Duration),
}

impl Pinning {
    /// Returns nothing if pinning is off. The thread begins free to run on any core.
    pub fn of_this_thread(now: Moment) -> Option<Pinning> {
        let mut pinning = Pinning { allowed: *ALLOWED.get()?, claim: None, reviewed: (now, thread_time()) };
        pinning.release();
        Some(pinning)
    }

    /// Claims or releases a core, if it is time to. Returns when it must be called again, even if the thread is idle.
    pub fn review(&mut self, now: Moment) -> Moment {
        let (then, used_then) = self.reviewed;
        if now.since(then) >= REVIEW_EVERY {
            let used = thread_time();
            self.reviewed = (now, used);
            self.adjust((used - used_then).div_duration_f32(now.since(then)));
        }
        if self.claim.is_some() { self.reviewed.0 + REVIEW_EVERY } else { Moment::NEVER }
    }

    fn adjust(&mut self, utilization: f32) {
        match self.claim {
            None if utilization >= BUSY => {
                let mut cores = self.cores_for(utilization);
                self.claim = cores.find_map(|(core, threshold)| Some((claim(core)?, threshold)));
            }
            Some((_, threshold)) if utilization < threshold / 2.0 => self.release(),
            _ => {}
        }
    }

    /// The cores that a thread may claim, with their thresholds. The kernel favours the first cores for what it may
    /// place freely, so claims begin with the last.
    fn cores_for(&self, utilization: f32) -> impl Iterator<Item = (usize, f32)> + use<> {
        let allowed = self.allowed;
        let thresholds =
            std::iter::repeat_n(HEAVY, allowed.count() as usize / 2).chain(std::iter::repeat(BUSY));
        let cores = (0..CpuSet::MAX_CPU).rev().filter(move |&core| allowed.is_set(core));
        cores.zip(thresholds).filter(move |&(_, threshold)| utilization >= threshold)
    }

    fn release(&mut self) {
        _ = sched_setaffinity(None, &self.allowed);
        self.claim = None;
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

    #[test]
    fn light_threads_leave_half_of_the_cores() {
        let mut allowed = CpuSet::new();
        (2..7).for_each(|core| allowed.set(core));
        let pinning = Pinning { allowed, claim: None, reviewed: (Moment(0), Duration::ZERO) };
        let cores = |utilization| Vec::from_iter(pinning.cores_for(utilization).map(|(core, _)| core));
        assert_eq!((cores(BUSY), cores(HEAVY)), (vec![4, 3, 2], vec![6, 5, 4, 3, 2]));
    }

    #[test]
    fn a_core_has_one_claimant_until_that_goes_quiet() {
        let allowed = sched_getaffinity(None).unwrap();
        let pinning = |allowed| Pinning { allowed, claim: None, reviewed: (Moment(0), Duration::ZERO) };
        let mut first = pinning(allowed);
        first.adjust(BUSY / 2.0);
        assert!(first.claim.is_none());
        first.adjust(BUSY);
        if first.claim.is_none() {
            return eprintln!("skipped, as a cluster on this machine has claimed every core");
        }
        let core = sched_getaffinity(None).unwrap();
        assert_eq!(core.count(), 1);

        let mut second = pinning(core);
        first.adjust(BUSY / 2.0);
        second.adjust(1.0);
        assert!(first.claim.is_some() && second.claim.is_none());
        first.adjust(0.0);
        assert!(first.claim.is_none() && sched_getaffinity(None).unwrap() == allowed);
    }
}
