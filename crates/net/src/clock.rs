use std::time::{SystemTime, UNIX_EPOCH};

use hence_causal::Time;
use hence_wire::Moment;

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
