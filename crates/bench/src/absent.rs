//! The users who have been away, and whose first pages are the cold requests.
//!
//! They stand in one list, which all runs on one load of the data go through in order. A run reserves the next
//! stretch of it, and its lanes take every so-manyth user of that stretch. So no user comes twice until all have come.

use std::cell::Cell;
use std::ops::Range;

use crate::args::{Args, Part};

/// One lane's way through the list of absent users.
pub struct Absent {
    /// Their ranks by activity.
    ranks: Range<u32>,
    lane: Part,
    /// It goes on counting when the list begins again.
    position: Cell<u64>,
}

impl Absent {
    pub fn new(args: &Args, lane: Part) -> Absent {
        Absent { ranks: args.present_users()..args.data.users, lane, position: Cell::new(lane.index.into()) }
    }

    /// Begins after the `reserved` users of earlier runs, and returns how many are reserved once all lanes
    /// together have room for the `expected` number of cold pages.
    pub fn reserve(&self, reserved: u64, expected: f64) -> u64 {
        self.position.set(reserved + u64::from(self.lane.index));
        // A lane's number of cold pages is Poisson, and is hardly ever four standard deviations above its mean.
        let each = expected / f64::from(self.lane.count);
        reserved + (each + 4.0 * each.sqrt()).ceil() as u64 * u64::from(self.lane.count)
    }

    /// Returns the rank by activity of the next user, and whether the list has been used up before.
    pub fn next(&self) -> (u32, bool) {
        let position = self.position.replace(self.position.get() + u64::from(self.lane.count));
        let length = self.ranks.len() as u64;
        (self.ranks.start + (position % length) as u32, position >= length)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::args::tests::parse;

    #[test]
    fn runs_with_any_lanes_share_no_user_until_all_are_used() {
        let args = parse("--users 10000 --absent 0.2");
        let (mut reserved, mut used) = (0, BTreeSet::new());
        for count in [3, 1, 6] {
            let before = reserved;
            for index in 0..count {
                let absent = Absent::new(&args, Part { index, count });
                reserved = absent.reserve(before, 300.0);
                for (rank, is_reused) in (0..330 / count).map(|_| absent.next()) {
                    assert!((8000..10_000).contains(&rank) && used.insert(rank) && !is_reused);
                }
            }
        }
        let absent = Absent::new(&args, Part { index: 0, count: 1 });
        absent.reserve(1999, 2.0);
        assert_eq!([absent.next(), absent.next()], [(9999, false), (8000, true)]);
    }
}
