//! A limit on how fast a store gives large answers.
//!
//! Every app's reads share one connection to each cache server, and its one thread. A large answer holds up
//! all those behind it, which are then hedged, and so is the large one. Small answers are never rationed.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hence_wire::Moment;

/// The most that an answer may hold without the ration, and with it.
pub const SMALL_BYTES: usize = 1 << 20;
pub const LARGE_BYTES: usize = hence_lattice::MAX_READ_BYTES;
const BYTES_A_SECOND: f64 = (32 << 20) as f64;
/// Lets a second large answer be read beside the first.
const MAX_SAVED: usize = 2 * LARGE_BYTES;

#[derive(Default)]
pub struct Ration {
    spent: Spent,
    topped_up: Moment,
}

/// The bytes that have not been earned back yet. Workers share it, since only they learn an answer's size.
#[derive(Clone, Default)]
pub struct Spent(Arc<AtomicUsize>);

impl Ration {
    pub fn topped_up(&mut self, now: Moment) -> Spent {
        let passed = now.since(std::mem::replace(&mut self.topped_up, now));
        self.spent.give_back((passed.as_secs_f64() * BYTES_A_SECOND) as usize);
        self.spent.clone()
    }
}

impl Spent {
    /// Takes [`LARGE_BYTES`], if there are that many.
    pub fn take_large(&self) -> bool {
        let take = |spent| Some(spent + LARGE_BYTES).filter(|&spent| spent <= MAX_SAVED);
        self.0.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    pub fn give_back(&self, bytes: usize) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |spent| Some(spent.saturating_sub(bytes)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_used_is_spent_and_time_earns_it_back() {
        let mut ration = Ration::default();
        let mut answers = |millis: u64, bytes| {
            let spent = ration.topped_up(Moment(millis * 1000));
            std::iter::from_fn(|| spent.take_large().then(|| spent.give_back(LARGE_BYTES - bytes))).count()
        };
        assert_eq!(answers(0, LARGE_BYTES), 2);
        assert_eq!(answers(500, LARGE_BYTES), 0);
        assert_eq!(answers(1000, LARGE_BYTES), 1);
        assert_eq!(answers(60_000, 2 << 20), 17);
    }
}
