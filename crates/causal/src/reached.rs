//! How far the ledgers were known to have come when a token was made, which tells what history it is of.
//!
//! Disks that come back from images end at a ledger's last record, but the ledger may have closed later times: either idly, so that
//! a token with such a snapshot is sound, or behind a record that is now lost. **A token can tell the two apart for every ledger:**
//!
//! - For each of the first [`LISTED_LEDGERS`] it lists the time of the last saved entry. Those ledgers close time freely.
//! - There is no room to list more, so every other ledger closes only times up to a saved entry, and saves a blank one when it has no
//!   other. A frontier past the end of its log is therefore from a lost history.

use serde::{Deserialize, Serialize};

use crate::starts::LONGEST_RESERVATION;
use crate::{LedgerId, Stamp, Time};

/// As many as fit in the longest token.
pub const LISTED_LEDGERS: LedgerId = 6;
const LISTED: usize = LISTED_LEDGERS as usize;
/// An entry that is this many microseconds old, about 17 s, needs no listing. No ledger reserves nearly so far ahead, so the images
/// that lack it have not reserved the frontier either.
pub(crate) const MAX_AGE: u64 = (1 << 24) - 1;

/// What was known at some moment. It may say more than a token has seen, but never less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct Reached {
    /// A time that all ledgers had closed. A snapshot may be higher.
    pub frontier: Time,
    /// Each listed ledger had saved an entry at or after this time. Up to the frontier, it has none later.
    pub saved: [Time; LISTED],
}

impl Reached {
    pub fn join(self, other: Reached) -> Reached {
        let saved = std::array::from_fn(|ledger| self.saved[ledger].max(other.saved[ledger]));
        Reached { frontier: self.frontier.max(other.frontier), saved }
    }

    /// Takes word of a saved entry.
    pub fn include(&mut self, stamp: Stamp) {
        if let Some(saved) = self.saved.get_mut(usize::from(stamp.ledger())) {
            *saved = stamp.time().max(*saved);
        }
    }

    /// How long before `base` each listed ledger saved an entry, unless that is too long to matter. If `base` is far above the frontier,
    /// as when a ledger has stopped, an entry can matter and be older than [`MAX_AGE`].
    pub(crate) fn ages(&self, base: Time) -> [Option<u64>; LISTED] {
        self.saved.map(|saved| {
            let age = base.0.saturating_sub(saved.0);
            let matters = age < MAX_AGE || self.frontier <= saved + LONGEST_RESERVATION;
            (matters && saved > Time::ZERO).then_some(age)
        })
    }

    pub(crate) fn from_ages(frontier: Time, base: Time, ages: [Option<u64>; LISTED]) -> Reached {
        let saved = ages.map(|age| age.map_or(Time::ZERO, |age| Time(base.0.saturating_sub(age))));
        Reached { frontier, saved }
    }
}

/// In messages: the frontier, and each age plus one, or else zero. No age is too great to send, as a token's snapshot may be far
/// below this frontier, such as when cluster time has just leapt.
#[derive(Serialize, Deserialize)]
struct Packed(Time, [u64; LISTED]);

impl From<Reached> for Packed {
    fn from(Reached { frontier, saved }: Reached) -> Packed {
        let age = |saved: Time| frontier.0.saturating_sub(saved.0);
        Packed(frontier, saved.map(|saved| if saved == Time::ZERO { 0 } else { age(saved) + 1 }))
    }
}

impl From<Packed> for Reached {
    fn from(Packed(frontier, ages): Packed) -> Reached {
        let saved = |age: u64| Time(frontier.0.saturating_sub(age));
        Reached { frontier, saved: ages.map(|age| age.checked_sub(1).map_or(Time::ZERO, saved)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_keeps_entries_that_are_far_below_its_frontier() {
        let saved = [0, 1, 3_520, 26_000, 26_400, 0].map(Time::from_millis);
        let reached = Reached { frontier: Time::from_millis(26_400), saved };
        assert_eq!(Reached::from(Packed::from(reached)), reached);
    }
}
