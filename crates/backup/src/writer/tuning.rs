//! How often the writer commits, and how large its objects are.

use std::time::Duration;

use hence_wire::Moment;

/// Sizes and times that affect cost and never correctness. Simulations shrink them.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The time between commits. A restore loses about this much.
    pub interval: Duration,
    /// An object takes no more entries, receipts or rows once it is this large.
    pub object_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning { interval: Duration::from_secs(1), object_bytes: 4 << 20 }
    }
}

/// The next multiple of `period` after `now`. What is timed by this happens together.
pub fn next_tick(now: Moment, period: Duration) -> Moment {
    Moment((now.0 + 1).next_multiple_of(period.as_micros() as u64))
}
