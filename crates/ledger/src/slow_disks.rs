//! Disks that are a little slow, or slow only now and then.
//!
//! Every write waits for all three members, so the worst disk's stalls are everyone's. But a busy host
//! stalls all its disks' users at times. So a disk is judged over thousands of syncs, and only beside
//! others: it lags if it is *often* far slower than two of them *seldom* are. Leaving it is a planned
//! move, so a wrong verdict stops no write.

use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::NodeId;
use hence_wire::message::replicate::Stalls;

const WINDOW: usize = 1000;
/// How many syncs of a window are "often" and "seldom". The gap keeps chance from telling equals apart.
const OFTEN: usize = 15;
const SELDOM: usize = 5;
/// Stalls below this are not worth a move.
const HARMLESS: Duration = Duration::from_millis(5);
/// A node that has been left makes few syncs. It gets another chance after this long.
const FORGET_AFTER: Duration = Duration::from_secs(600);

/// The slowest syncs of one disk.
#[derive(Default)]
pub struct Slowest {
    syncs: usize,
    /// Of the current window, the slowest first.
    top: [Duration; OFTEN],
    windows: [Stalls; 3],
    last_window: Moment,
}

impl Slowest {
    pub fn add(&mut self, took: Duration, now: Moment) {
        if took > self.top[OFTEN - 1] {
            self.top[OFTEN - 1] = took;
            self.top.sort_unstable_by(|one, other| other.cmp(one));
        }
        self.syncs += 1;
        if now.since(self.last_window) > FORGET_AFTER {
            self.windows = Default::default();
        }
        if self.syncs == WINDOW {
            self.windows.rotate_right(1);
            self.windows[0] = Stalls { often: self.top[OFTEN - 1], seldom: self.top[SELDOM - 1] };
            *self = Slowest { windows: self.windows, last_window: now, ..Slowest::default() };
        }
    }

    /// The best of the last few windows. It is zero until there have been enough.
    pub fn best(&self) -> Stalls {
        let better = |one: Stalls, other: Stalls| Stalls {
            often: one.often.min(other.often),
            seldom: one.seldom.min(other.seldom),
        };
        self.windows.into_iter().fold(self.windows[0], better)
    }
}

pub fn lagging_disks(disks: impl Iterator<Item = (NodeId, Stalls)> + Clone) -> Vec<NodeId> {
    let known = disks.filter(|(_, stalls)| !stalls.seldom.is_zero());
    let betters = |often| known.clone().filter(|(_, other)| often > HARMLESS.max(2 * other.seldom)).count();
    known.clone().filter(|(_, stalls)| betters(stalls.often) >= 2).map(|(node, _)| node).collect()
}

#[cfg(test)]
mod tests {
    use hence_simnet::Random;

    use super::*;

    /// Each disk takes so many milliseconds, and stalls in one sync out of so many. Returns all
    /// that were ever found to lag.
    fn judge(disks: [(u64, u64); 3], windows: usize) -> Vec<NodeId> {
        let (mut random, mut all, mut found) = (Random::new(1), <[Slowest; 3]>::default(), Vec::new());
        for _ in 0..windows {
            for (slowest, (usual, stalls)) in all.iter_mut().zip(disks) {
                for _ in 0..WINDOW {
                    let stalled = random.within(0..stalls) == 0;
                    slowest.add(random.millis(if stalled { 40..100 } else { usual..2 * usual }), Moment(0));
                }
            }
            found.extend(lagging_disks((0..).zip(all.iter().map(Slowest::best))));
        }
        found.dedup();
        found
    }

    #[test]
    fn a_disk_that_is_a_little_slow_or_stalls_alone_is_found() {
        assert_eq!(judge([(1, 1000), (8, 1000), (1, 1000)], 3), [1]);
        assert_eq!(judge([(1, 1000), (1, 1000), (1, 50)], 10), [2]);
    }

    #[test]
    fn disks_that_are_alike_are_never_told_apart() {
        for stalls in [20, 50, 70, 100, 150, 200, 1000] {
            assert!(judge([(1, stalls); 3], 1000).is_empty() && judge([(8, stalls); 3], 100).is_empty());
        }
    }
}
