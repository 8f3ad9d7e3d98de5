//! Keeps a slow guarded request from losing to quicker ones for ever.
//!
//! Guards are optimistic: of the attempts that saw the same last record, the first to arrive counts, and the others run
//! again. So a request that has been losing for long has the guard kept for its next run, and the one that has been
//! losing longest goes first. This only delays attempts, so nothing is lost if a new leader knows none of it.

use std::time::Duration;

use wire::message::append::{Attempt, Verdict};
use wire::{Moment, SecretTable};

use super::judge::Ruling;

/// Until a request has been losing for this long, the quickest wins, as that serves the most.
const STARVING: Duration = Duration::from_millis(250);
/// A guard is kept for no longer than this, well within the time for which executors send an attempt again.
const MAX_KEPT: Duration = Duration::from_secs(3);
/// A request keeps its seniority for this long, across its client's retries.
const REMEMBERED: Duration = Duration::from_secs(60);
const MAX_LOSERS: usize = 1 << 16;
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// A guard that is kept for one request.
struct Turn {
    key: u128,
    first_loss: Moment,
    until: Moment,
}

#[derive(Default)]
pub struct Contention {
    /// By idempotency key.
    first_losses: SecretTable<u128, Moment>,
    /// By guard.
    turns: SecretTable<u128, Turn>,
    next_sweep: Moment,
}

impl Contention {
    /// Takes note of a ruling, and puts off an attempt whose guard is kept for another.
    pub fn review(&mut self, attempt: &Attempt, ruling: Ruling, now: Moment) -> Ruling {
        let (Some(guard), key) = (attempt.guard, attempt.claim.key) else { return ruling };
        match ruling {
            Ruling::Now(Verdict::Behind(_)) | Ruling::OnceSaved(Verdict::Behind(_)) => {
                self.lost(guard, key, now)
            }
            Ruling::Accept if !self.admits(guard, key, now) => return Ruling::Now(Verdict::NotNow),
            _ => {}
        }
        ruling
    }

    /// Notes that an attempt must run again. Its run took no longer than it has been losing, and is given twice that.
    fn lost(&mut self, guard: u128, key: u128, now: Moment) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.first_losses.retain(|_, first| now.since(*first) < REMEMBERED);
            self.turns.retain(|_, turn| now < turn.until);
        }
        if self.first_losses.len() < MAX_LOSERS {
            self.first_losses.entry(key).or_insert(now);
        }
        let Some(&first_loss) = self.first_losses.get(&key) else { return };
        let is_senior =
            self.turns.get(&guard).is_none_or(|turn| now >= turn.until || first_loss <= turn.first_loss);
        if is_senior && now.since(first_loss) >= STARVING {
            let until = now + MAX_KEPT.min(2 * now.since(first_loss));
            self.turns.insert(guard, Turn { key, first_loss, until });
        }
    }

    /// Whether an attempt that could count now may. If so, its request is forgotten.
    fn admits(&mut self, guard: u128, key: u128, now: Moment) -> bool {
        let is_admitted = self.turns.get(&guard).is_none_or(|turn| turn.key == key || now >= turn.until);
        if is_admitted {
            self.turns.remove(&guard);
            self.first_losses.remove(&key);
        }
        is_admitted
    }
}
