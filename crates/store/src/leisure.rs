//! Has threads that nobody waits for do their work in small pieces.
//!
//! A low priority is not enough. A thread that never sleeps keeps its core from looking idle to those
//! that wake, and takes a third of its twin's speed besides. So such a thread rests between pieces, but
//! only out of time that it has earned by being idle. One that has work all the time never rests.

#![allow(clippy::disallowed_methods)]

use std::cell::Cell;
use std::time::{Duration, Instant};

const PIECE: Duration = Duration::from_micros(400);
const REST: Duration = Duration::from_millis(1);
/// Of the time spent idle.
const SHARE_EARNED: f64 = 0.25;
const MOST_EARNED: Duration = Duration::from_secs(3);

thread_local! {
    static EARNED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static PIECE_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lets threads that serve requests run before this one, but not so much that it starves.
pub fn give_way(niceness: i32) {
    // SAFETY: it takes no pointers. On Linux it affects only the calling thread.
    unsafe { libc::nice(niceness) };
}

/// Waits for work, and earns rest meanwhile.
pub fn idle<T>(wait: impl FnOnce() -> T) -> T {
    let (began, work) = (Instant::now(), wait());
    EARNED.set((EARNED.get() + began.elapsed().mul_f64(SHARE_EARNED)).min(MOST_EARNED));
    PIECE_BEGAN.set(Some(Instant::now()));
    work
}

/// Counts small pieces of work, and rests between them when that is due.
#[derive(Default)]
pub struct Pacer(u32);

impl Pacer {
    /// To be called for each row, with no lock held. It does nothing on a thread that has never been [`idle`].
    #[inline]
    pub fn tick(&mut self) {
        self.0 = self.0.wrapping_add(1);
        if self.0.is_multiple_of(32) {
            pause();
        }
    }
}

fn pause() {
    if EARNED.get() >= REST && PIECE_BEGAN.get().is_some_and(|began| began.elapsed() >= PIECE) {
        let began = Instant::now();
        std::thread::sleep(REST);
        EARNED.set(EARNED.get().saturating_sub(began.elapsed()));
        PIECE_BEGAN.set(Some(Instant::now()));
    }
}
