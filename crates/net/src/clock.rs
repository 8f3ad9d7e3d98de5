use std::sync::OnceLock;
use std::time::{SystemTime, UNIX_EPOCH};

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::clock::{Mark, Proof};

/// Carries the cluster's date from one process of a node to the next.
pub trait DateKeeper: Send + Sync {
    /// See [`hence_wire::Io::proof_of_date`].
    fn proof(&self) -> Proof;

    /// See [`hence_wire::Io::keep_date`].
    fn keep(&self, mark: Mark);
}

pub(crate) static DATE_KEEPER: OnceLock<Box<dyn DateKeeper>> = OnceLock::new();

/// Sets the keeper for all of this process's roles. Only the first call counts.
pub fn keep_dates_with(keeper: impl DateKeeper + 'static) {
    DATE_KEEPER.get_or_init(|| Box::new(keeper));
}

/// Leases are timed on this clock, so it must go on while the process is stopped or the host sleeps.
pub fn now() -> Moment {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid place to write to.
    let status = unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut time) };
    assert_eq!(status, 0, "the kernel has no CLOCK_BOOTTIME");
    Moment(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

pub fn wall() -> Time {
    Time::ZERO + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
