//! Keeps a slow guarded request from losing to quicker ones for ever.
//!
//! Guards are optimistic: of the attempts that saw the same last record, the first to arrive counts, and the others run
//! again. So a request that has been losing for long has the guard kept for its next run, and the one that has been
//! losing longest goes first. This only delays attempts, so nothing is lost if a new leader knows none of it.
//!
//! A long run may have no time for another. So it **reserves** its guard while it is still going on.

use std::time::Duration;

use hence_wire::message::append::{Attempt, Purpose, Verdict};
use hence_wire::{Moment, SecretTable};

use super::judge::Decision;

/// Until a request has been losing for this long, the quickest wins, as that serves the most.
const STARVING: Duration = Duration::from_millis(250);
/// All who wait for a turn run again after it, so turns serve few. After one, quick requests race for so many times as long.
const RACE_TO_TURN: u32 = 10;
const MAX_RACE: Duration = Duration::from_secs(2);
/// A request keeps its seniority for this long, across its client's retries.
const REMEMBERED: Duration = Duration::from_secs(60);
const MAX_LOSERS: usize = 1 << 16;
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// A guard that is kept for one request.
struct Turn {
    key: u128,
    first_loss: Moment,
    began: Moment,
    until: Moment,
}

#[derive(Default)]
pub struct Contention {
    /// By idempotency key.
    first_losses: SecretTable<u128, Moment>,
    /// By guard.
    turns: SecretTable<u128, Turn>,
    free_until: SecretTable<u128, Moment>,
    next_sweep: Moment,
}

impl Contention {
    /// Takes note of a decision, and puts off an attempt whose guard is kept for another. A verdict may wait for a
    /// `round` before it is sent, and the next attempt for another before it is judged.
    pub fn review(
        &mut self,
        attempt: &Attempt,
        decision: Decision,
        round: Duration,
        now: Moment,
    ) -> Decision {
        let (Some(guard), key) = (attempt.guard, attempt.claim.key) else { return decision };
        let back_by = attempt.rerun_within.map(|time| now + time + 2 * round);
        match decision {
            Decision::Accept
            | Decision::Now(Verdict::Behind(_))
            | Decision::OnceSaved(Verdict::Behind(_))
                if matches!(attempt.purpose, Purpose::Reserve) =>
            {
                // If it is behind, those that it follows may be waiting still, and its turn would hold them up.
                let is_current = matches!(decision, Decision::Accept);
                let follows_none = attempt.link.is_none_or(|link| link.follows.is_none());
                self.lost(guard, key, back_by.filter(|_| is_current || follows_none), now);
                if is_current {
                    return Decision::OnceSaved(Verdict::NoReceipt);
                }
            }
            _ if matches!(attempt.purpose, Purpose::Renew) => {}
            Decision::Now(Verdict::Behind(_)) | Decision::OnceSaved(Verdict::Behind(_)) => {
                self.lost(guard, key, back_by, now)
            }
            Decision::Accept if !self.admits(guard, key, now) => return Decision::Now(Verdict::GuardKept),
            _ => {}
        }
        decision
    }

    /// Notes that an attempt must run again, and by when it will have. A guard that waited for a request that is about to
    /// time out would stand idle, and under load the most senior always is.
    fn lost(&mut self, guard: u128, key: u128, back_by: Option<Moment>, now: Moment) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.first_losses.retain(|_, first| now.since(*first) < REMEMBERED);
            self.turns.retain(|_, turn| now < turn.until);
            self.free_until.retain(|_, until| now < *until);
        }
        if self.first_losses.len() < MAX_LOSERS {
            self.first_losses.entry(key).or_insert(now);
        }
        let Some((&first_loss, until)) = self.first_losses.get(&key).zip(back_by) else { return };
        let is_senior =
            self.turns.get(&guard).is_none_or(|turn| now >= turn.until || first_loss <= turn.first_loss);
        let is_free = self.free_until.get(&guard).is_some_and(|&free_until| until < free_until);
        if is_senior && !is_free && now.since(first_loss) >= STARVING {
            self.turns.insert(guard, Turn { key, first_loss, began: now, until });
        }
    }

    /// Whether an attempt that could count now may. If so, its request is forgotten.
    fn admits(&mut self, guard: u128, key: u128, now: Moment) -> bool {
        let is_admitted = self.turns.get(&guard).is_none_or(|turn| turn.key == key || now >= turn.until);
        if is_admitted {
            if let Some(turn) = self.turns.remove(&guard) {
                self.free_until.insert(guard, now + MAX_RACE.min(RACE_TO_TURN * now.since(turn.began)));
            }
            self.first_losses.remove(&key);
        }
        is_admitted
    }
}
