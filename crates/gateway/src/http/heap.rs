//! Measures the memory that an HTTP/2 connection holds, most of which is within the `h2` crate.
//!
//! No useful bound follows from what a client has sent, as one small header may keep a whole buffer alive. But a connection
//! stays on one thread, so it holds whatever that thread's heap has grown by during its steps.
//!
//! Invariant: whatever a step allocates or frees for the gateway, and not for its connection, is done [apart](Calls::apart).

use super::calls::Calls;

/// Gives the bytes that the calling thread has allocated, less those that it has freed.
pub type HeapInUse = fn() -> isize;

/// Runs during one step of a connection.
#[derive(Clone, Copy)]
pub struct Meter {
    in_use: HeapInUse,
    base: isize,
}

impl Meter {
    pub fn start(in_use: HeapInUse) -> Meter {
        Meter { in_use, base: in_use() }
    }

    pub fn growth(self) -> isize {
        (self.in_use)() - self.base
    }
}

impl Calls<'_> {
    /// Runs `work`, and counts none of its memory as the connection's.
    pub fn apart<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.meter.map(Meter::growth);
        let result = work(self);
        if let Some((meter, before)) = self.meter.as_mut().zip(before) {
            meter.base += meter.growth() - before;
        }
        result
    }
}
