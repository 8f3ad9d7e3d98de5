//! The dates of one key that no request has replaced. Concurrent requests each leave one, and the latest counts.
//!
//! A hot key may have thousands while a ledger stalls, so only a few are kept apart.
//!
//! Invariant: **no key expires before a date that has not been replaced.** Where two are merged, the later of them stands for
//! both, until a request has both in its snapshot.

use hence_causal::{LedgerId, Stamp, Time};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// How many concurrent dates are kept apart.
pub const MAX_DATES: usize = 7;

/// In place of the ledger in a stamp that stands for several records. Only a snapshot has such a stamp in view.
const SEVERAL: LedgerId = Stamp::MAX_LEDGERS as LedgerId - 1;

/// A date, and the record that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date {
    pub at: Time,
    pub given_by: Stamp,
}

/// All but a key's latest date, earliest first. Level 1 stored at most one, as an option.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Rivals, an option before level 2")]
pub enum Rivals {
    #[default]
    None,
    One(Date),
    Many([Option<Date>; MAX_DATES - 1]),
}

impl Rivals {
    pub fn iter(&self) -> impl Iterator<Item = Date> {
        let (one, many) = match self {
            Rivals::None => (None, &[][..]),
            Rivals::One(date) => (Some(*date), &[][..]),
            Rivals::Many(dates) => (None, &dates[..]),
        };
        one.into_iter().chain(many.iter().flatten().copied())
    }
}

/// Some dates and a new one, earliest first.
pub struct Dates {
    all: SmallVec<[Date; MAX_DATES + 1]>,
    new: Date,
}

impl Dates {
    pub fn of(others: impl Iterator<Item = Date>, new: Date) -> Dates {
        let mut all = SmallVec::from_iter(others.chain([new]));
        all.sort();
        Dates { all, new }
    }

    /// Keeps [`MAX_DATES`], by merging the two that lie closest. The new one keeps its own stamp.
    ///
    /// It prefers two of which the later was also given later, as no snapshot can then tell that they were merged.
    pub fn fit(&mut self) {
        if self.all.len() > MAX_DATES {
            let pairs = self.all.windows(2).enumerate().filter(|(_, pair)| !pair.contains(&self.new));
            let closest = pairs.min_by_key(|(_, pair)| {
                (pair[0].given_by.time() > pair[1].given_by.time(), pair[1].at.since(pair[0].at))
            });
            self.merge(closest.expect("the new one is in two pairs at most").0);
        }
    }

    /// Keeps two, as level 1 did.
    pub fn fit_in_two(&mut self) {
        while self.all.len() > 2 {
            self.merge(0);
        }
    }

    fn merge(&mut self, first: usize) {
        let earlier = self.all.remove(first);
        let later = &mut self.all[first];
        later.given_by = Stamp::new(later.given_by.max(earlier.given_by).time(), SEVERAL);
    }

    /// The latest, and the others.
    pub fn split(mut self) -> (Option<Date>, Rivals) {
        let latest = self.all.pop();
        let rivals = match self.all[..] {
            [] => Rivals::None,
            [only] => Rivals::One(only),
            ref many => Rivals::Many(std::array::from_fn(|place| many.get(place).copied())),
        };
        (latest, rivals)
    }
}
