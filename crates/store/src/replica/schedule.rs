//! When a store folds.
//!
//! Stores that share the load equally fill their memory at the same rate, so left to that they would all fold
//! together. Instead they take turns: each folds once in a period, at its own offset into it by the wall clock.
//! The period is halved until a fold is of a modest size, so such stores choose the same one without a message.
//! A wrong clock costs only the spacing.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::{Moment, Settings};

use crate::history::Generation;

/// How many of the longest periods there are in the time that history is kept. Rarer folds write a busy key less
/// often, and leave more for a restart to replay.
const PERIODS_A_HISTORY: u32 = 2;
/// How often the period may be halved.
const MAX_HALVINGS: u32 = 6;
/// A period's records should take at most this part of the store's memory.
const PERIOD_SHARE: f64 = 3.0 / 32.0;
/// Records that take this part are folded at once, and at full speed. At twice this, the store takes no more in.
const URGENT_SHARE: f64 = 4.0 / 32.0;
/// On a busy machine a fold may be drawn out by this part of the period.
const DELAY_SHARE: f64 = 0.25;

/// How much there is to fold, and how fast it has come.
#[derive(Clone, Copy)]
pub struct Unfolded {
    /// The part of the store's memory that the records take.
    share: f64,
    /// The time that they cover.
    span: Duration,
    longest_period: Duration,
}

impl Unfolded {
    /// Measures the records of the newest generation, if there is one.
    pub fn of(newest: Option<&Generation>, settings: &Settings, memory_bytes: u64) -> Unfolded {
        Unfolded {
            share: newest.map_or(0.0, |it| it.memory() as f64 / memory_bytes as f64),
            span: newest.map_or(Duration::ZERO, |it| it.end.since(it.base)),
            longest_period: settings.history / PERIODS_A_HISTORY,
        }
    }

    /// Whether a fold cannot wait for the store's turn.
    pub fn is_urgent(self) -> bool {
        self.share > URGENT_SHARE
    }

    /// How long the background budget may delay a fold of them.
    pub fn max_delay(self) -> Duration {
        if self.is_urgent() { Duration::ZERO } else { self.period().mul_f64(DELAY_SHARE) }
    }

    fn period(self) -> Duration {
        let mut periods = (0..MAX_HALVINGS).map(|halvings| self.longest_period / (1 << halvings));
        let fits =
            |period: &Duration| self.share * period.as_secs_f64() <= PERIOD_SHARE * self.span.as_secs_f64();
        periods.find(fits).unwrap_or(self.longest_period / (1 << MAX_HALVINGS))
    }
}

/// One store's turns.
#[derive(Default)]
pub struct Schedule {
    /// How far into each period they are, from zero to one.
    phase: f64,
    /// The period, and when the next turn in it comes.
    period: Duration,
    next_turn: Moment,
    /// When the last fold began.
    folded: Option<Moment>,
    is_due: bool,
}

impl Schedule {
    /// Spaces this store evenly among those in the map.
    pub fn adopt(&mut self, map: &Map, own: NodeId) {
        let stores = || map.with_role(Role::Store);
        self.phase = stores().filter(|&(node, _)| node < own).count() as f64 / stores().count().max(1) as f64;
    }

    /// Whether a turn has come that no fold has used.
    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Makes a fold due now.
    pub fn hurry(&mut self) {
        self.is_due = true;
    }

    /// Notes that a fold has begun, or that there was nothing to fold.
    pub fn folded(&mut self, now: Moment) {
        self.is_due = false;
        self.folded = Some(now);
    }

    /// Notes whether a turn has come, and returns when the next one does.
    pub fn poll(&mut self, unfolded: Unfolded, wall: Time, now: Moment) -> Moment {
        let (period, has_come) = (unfolded.period(), now >= self.next_turn);
        let since_fold = now.since(*self.folded.get_or_insert(now));
        self.is_due |= has_come && since_fold >= period / 4;
        if has_come || period != self.period {
            let length = (period.as_micros() as u64).max(1);
            let passed = (wall.0 + length - (self.phase * length as f64) as u64) % length;
            self.period = period;
            self.next_turn = now + Duration::from_micros(length - passed);
        }
        self.next_turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which six stores fold in their second minute, if each fills `rate` of its memory a second.
    fn folds(rate: f64) -> Vec<u64> {
        let mut folds = Vec::new();
        for store in 0..6 {
            let (mut schedule, mut last) =
                (Schedule { phase: f64::from(store) / 6.0, ..Schedule::default() }, 0);
            for millis in (0..120_000).step_by(10) {
                let (span, now) = (Duration::from_millis(millis - last), Moment(1000 * millis));
                let longest_period = Duration::from_secs(20);
                let unfolded = Unfolded { share: rate * span.as_secs_f64(), span, longest_period };
                schedule.poll(unfolded, Time(1_800_000_000_000_000 + now.0), now);
                if schedule.is_due() || unfolded.is_urgent() {
                    schedule.folded(now);
                    last = millis;
                    folds.extend(Some(millis).filter(|&millis| millis >= 60_000));
                }
            }
        }
        folds.sort_unstable();
        folds
    }

    #[test]
    fn stores_under_equal_load_fold_in_turn_and_more_often_as_it_grows() {
        for (rate, period) in [(0.0, 20_000), (0.004, 20_000), (0.008, 10_000), (0.03, 2_500)] {
            let folds = folds(rate);
            assert_eq!(folds.len() as u64, 6 * 60_000 / period);
            assert!(folds.is_sorted_by(|a, b| (b - a).abs_diff(period / 6) <= 10), "{folds:?}");
        }
    }
}
