//! How much a read may do in one go, besides making its answer.
//!
//! A busy key may have a million changes that no read has looked at yet. A read that runs out of effort stops, and leaves
//! what it has worked out in the key's memo. It then goes on from there, on a thread that has more to give.

use std::cell::Cell;
use std::time::Duration;

/// What it takes to look at a change, in units of roughly 50 ns.
pub const GLANCE: usize = 1;
/// To compare it with a few others.
pub const COMPARISON: usize = 4;
/// To find its place among very many.
pub const SEARCH: usize = 16;
/// To find a row for it.
pub const LOOKUP: usize = 32;

/// About a time slice.
const SHORT: usize = 16 << 10;
const LONG: usize = 8 * SHORT;

/// The read must go on later, or on another thread.
#[derive(Debug)]
pub struct Unfinished;

pub struct Effort {
    left: Cell<usize>,
    /// The most that it gives to work which cannot be stopped and resumed.
    at_once: usize,
    /// How long it waits for a key's memo, while another thread has that.
    pub patience: Duration,
    /// The bytes that memos have grown by.
    grown: Cell<usize>,
}

impl Effort {
    fn new(left: usize, at_once: usize, patience: Duration) -> Effort {
        Effort { left: left.into(), at_once, patience, grown: 0.into() }
    }

    /// For one key, on the serving thread.
    pub fn serving() -> Effort {
        Effort::new(SHORT, SHORT, Duration::ZERO)
    }

    /// For one job of a worker.
    pub fn of_worker(is_large: bool) -> Effort {
        Effort::new(LONG, if is_large { usize::MAX } else { LONG }, Duration::from_millis(2))
    }

    /// For a reader that holds up no other.
    pub fn unlimited() -> Effort {
        Effort::new(usize::MAX, usize::MAX, Duration::ZERO)
    }

    /// The same, for a key that has too few changes to keep a memo, and so could not resume.
    pub fn for_few_changes(&self) -> Effort {
        Effort::new(usize::MAX, self.at_once, self.patience)
    }

    /// Pays for a step that is about to be taken.
    #[inline]
    pub fn spend(&self, cost: usize) -> Result<(), Unfinished> {
        self.left.set(self.left.get().checked_sub(cost).ok_or(Unfinished)?);
        Ok(())
    }

    /// Asks whether this thread may do so much without a break.
    #[inline]
    pub fn afford(&self, cost: usize) -> Result<(), Unfinished> {
        if cost <= self.at_once { Ok(()) } else { Err(Unfinished) }
    }

    /// Notes that a memo has grown.
    #[inline]
    pub fn grow(&self, bytes: usize) {
        self.grown.update(|grown| grown + bytes);
    }

    /// How much memos have grown since this was last called.
    pub fn take_growth(&self) -> usize {
        self.grown.take()
    }
}
