//! How long relays have lately kept a cache waiting, and then gone on by themselves.
//!
//! A probe cannot tell a failed relay from one of many that are short of CPU. Those stall at different moments, so whenever the
//! one in use does, some other is quick to answer, and a move to it only adds to the load. A cache has better evidence in what
//! all its shards' relays have been doing. So **a relay is suspected only of a stall that is far longer than the usual ones**.

use std::time::Duration;

/// A stall is unusual at this many times the longest of late.
const MARGIN: u32 = 4;
/// The time constant with which a stall is forgotten.
const MEMORY: Duration = Duration::from_secs(10);
/// The most that a stall counts for after a calm, so that a single pause proves little. The next may count for [`MARGIN`] times as much.
const FIRST: Duration = Duration::from_millis(250);
/// Sound relays on sound hosts stall for less than this.
const CALM: Duration = Duration::from_millis(100);

/// The longest recent stall of one kind.
#[derive(Clone, Copy, Default)]
pub struct Stalls {
    own: Duration,
    /// That of the cache's median shard.
    common: Duration,
}

impl Stalls {
    /// Notes the time from one sign of progress to the next.
    pub fn note(&mut self, gap: Duration) {
        let counted = gap.min(FIRST.max(self.unusual()));
        self.own = self.own.div_f32(1.0 + gap.div_duration_f32(MEMORY)).max(counted);
    }

    /// Tells each shard of a cache how the others fare.
    pub fn compare<'a>(shards: impl Iterator<Item = &'a mut Stalls>) {
        let mut shards = smallvec::SmallVec::<[_; 16]>::from_iter(shards);
        if shards.len() > 1 {
            shards.sort_unstable_by_key(|it| it.own);
            let common = shards[(shards.len() - 1) / 2].own;
            shards.into_iter().for_each(|it| it.common = common);
        }
    }

    /// How long a stall must last to be a sign of failure.
    pub fn unusual(self) -> Duration {
        self.own.max(self.common) * MARGIN
    }

    /// Whether most relays stall, and this shard's not much more than they do.
    pub fn are_general(self) -> bool {
        self.common > CALM && self.own < self.common * MARGIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(millis: &[&[u64]]) -> Stalls {
        let mut stalls = Stalls::default();
        millis.concat().into_iter().for_each(|gap| stalls.note(Duration::from_millis(gap)));
        stalls
    }

    #[test]
    fn one_pause_counts_for_little_and_many_for_their_length_until_they_are_forgotten() {
        let unusual = |millis| after(millis).unusual().as_millis();
        assert_eq!(unusual(&[&[10, 60_000]]), 1000);
        assert_eq!(unusual(&[&[2000; 3]]), 8000);
        assert!(unusual(&[&[2000; 3], &[10; 4000]]) < 150);
    }

    #[test]
    fn a_shard_goes_by_its_own_stalls_and_by_those_that_most_have() {
        let compared = |gaps: [u64; 3]| {
            let mut shards = gaps.map(|gap| after(&[&[gap]]));
            Stalls::compare(shards.iter_mut());
            shards.map(|it| (it.unusual().as_millis(), it.are_general()))
        };
        assert_eq!(compared([10, 10, 200]), [(40, false), (40, false), (800, false)]);
        assert_eq!(compared([10, 150, 200]), [(600, true), (600, true), (800, true)]);
    }
}
