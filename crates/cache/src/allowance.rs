//! A bound on work that a cache can spare itself by not holding a key. Every app waits for its one thread.

use std::time::Duration;

/// A megabyte of a set or map takes about 20 ms to write again. There is this much in a second, and at once.
const BYTES_A_SECOND: usize = 4 << 20;

/// What has been spent, and not yet earned back.
#[derive(Default)]
pub struct Allowance(usize);

impl Allowance {
    /// Notes that time has passed.
    pub fn rest(&mut self, time: Duration) {
        self.0 = self.0.saturating_sub((time.as_secs_f64() * BYTES_A_SECOND as f64) as usize);
    }

    /// Counts work that is to be done, if it may be.
    pub fn spend(&mut self, bytes: usize) -> Option<()> {
        (self.0 + bytes <= BYTES_A_SECOND).then(|| self.owe(bytes))
    }

    /// Counts work whose size was known only once it was done.
    pub fn owe(&mut self, bytes: usize) {
        self.0 += bytes;
    }
}
