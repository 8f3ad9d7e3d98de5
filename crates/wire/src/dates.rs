//! A set of dates that takes constant space.

use std::cmp::Reverse;
use std::time::Duration;

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use crate::message::replicate::Stretch;

const MAX_STRETCHES: usize = 8;

/// The dates of some UUIDv7 keys, as a few stretches that cover them all and may cover more.
///
/// One stretch would do if wall clocks were always right. With several, the keys of an hour in which
/// the clocks were a day fast do not stand for all the dates in between.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dates([Stretch; MAX_STRETCHES]);

impl Dates {
    /// Covers all of `parts`. It leaves open the gap that holds `today`, and the widest of the others
    /// that are at least `min_gap` wide.
    pub fn covering(parts: impl IntoIterator<Item = Stretch>, min_gap: Duration, today: Time) -> Dates {
        let mut parts: Vec<Stretch> = parts.into_iter().filter(|part| !part.is_empty()).collect();
        parts.sort_unstable_by_key(|part| part.after);
        let Some(&(mut whole)) = parts.first() else { return Dates::default() };
        let mut gaps = Vec::new();
        for part in parts {
            let gap = Stretch { after: whole.through, through: part.after };
            if gap.contains(today) || !gap.is_empty() && gap.through.since(gap.after) >= min_gap {
                gaps.push(gap);
            }
            whole.through = whole.through.max(part.through);
        }
        gaps.sort_by_key(|gap| Reverse((gap.contains(today), gap.through.since(gap.after))));
        gaps.truncate(MAX_STRETCHES - 1);
        gaps.sort_unstable_by_key(|gap| gap.after);

        let mut dates = Dates::default();
        for (stretch, gap) in dates.0.iter_mut().zip(&gaps) {
            *stretch = Stretch { after: whole.after, through: gap.after };
            whole.after = gap.through;
        }
        dates.0[gaps.len()] = whole;
        dates
    }

    /// The stretch that holds `date` alone. No stretch holds zero, so that counts as the next microsecond.
    pub fn point(date: Time) -> Stretch {
        let after = Time(date.0.saturating_sub(1));
        Stretch { after, through: Time(after.0 + 1) }
    }

    /// Whether `date` may be one of them. If not, it surely is not.
    pub fn contains(&self, date: Time) -> bool {
        self.overlapping(Dates::point(date)).is_some()
    }

    /// The first of its stretches that shares a date with `other`.
    pub fn overlapping(&self, other: Stretch) -> Option<Stretch> {
        self.stretches().find(|stretch| !stretch.within(other).is_empty())
    }

    /// Its stretches, oldest first.
    pub fn stretches(&self) -> impl Iterator<Item = Stretch> {
        self.0.into_iter().take_while(|stretch| !stretch.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_covers_every_date_and_keeps_the_gaps_that_matter() {
        let squares = || (0..100).map(|root| Time(root * root));
        let dates = Dates::covering(squares().map(Dates::point), Duration::ZERO, Time(5));
        assert!(squares().all(|date| dates.contains(date)));
        assert!(!dates.contains(Time(5)) && !dates.contains(Time(9800)) && !dates.contains(Time(9802)));
        assert!(dates.contains(Time(10)));
    }
}
