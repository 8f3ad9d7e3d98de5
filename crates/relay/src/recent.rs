use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_follow::Advance;
use hence_lattice::{Record, Tag, Text};

/// Records are kept for this long for each shard that there is. A relay has only its shard's, and the more caches a fleet has,
/// the longer its stores take to fill them again.
const KEEP_A_SHARD: Duration = Duration::from_secs(1);
const MIN_KEEP: Duration = Duration::from_secs(2);
const MAX_KEEP: Duration = Duration::from_secs(30);
/// The most that the records may weigh.
pub const MAX_BYTES: usize = 32 << 20;

/// The request for a watch waits for a tick, and its cache may be as far behind as the latest of its other relays.
const INDEXED_ADVANCES: usize = 32;

/// Which records of one advance wrote which tags.
struct Index {
    after: Time,
    /// Sorted by tag.
    writes: Vec<(Tag, Stamp)>,
}

/// A record, with its stamp beside it so that a search follows no pointers.
struct Kept {
    stamp: Stamp,
    weight: usize,
    record: Arc<Record>,
}

/// The last few seconds of records, for caches that come over from another relay, and for watches that begin in the past.
pub struct Recent {
    /// It holds every record after this.
    after: Time,
    frontier: Time,
    records: VecDeque<Kept>,
    bytes: usize,
    /// Of the latest advances, oldest first.
    indexes: VecDeque<Index>,
    /// The app and the time of each import among the records.
    pub imports: Vec<(Text, Time)>,
}

impl Recent {
    pub fn new(after: Time) -> Recent {
        Recent {
            after,
            frontier: after,
            records: VecDeque::new(),
            bytes: 0,
            indexes: VecDeque::new(),
            imports: Vec::new(),
        }
    }

    pub fn frontier(&self) -> Time {
        self.frontier
    }

    /// Keeps the next records. `writes` has each tag that each of them writes, and `fraction` is the share of all keys that is followed.
    pub fn push(&mut self, advance: Advance, mut writes: Vec<(Tag, Stamp)>, fraction: f64) {
        if hence_causal::rules::holds(11) && hence_causal::rules::holds(12) {
            assert_eq!(advance.after, self.frontier, "rules 11 and 12: records were skipped or repeated");
        }
        writes.sort_unstable_by_key(|&(tag, _)| tag.0);
        if self.indexes.len() == INDEXED_ADVANCES {
            self.indexes.pop_front();
        }
        self.indexes.push_back(Index { after: self.frontier, writes });
        // Counted from the old frontier, since the new one may have leapt.
        let horizon =
            self.frontier - (KEEP_A_SHARD * fraction.recip().round() as u32).clamp(MIN_KEEP, MAX_KEEP);
        self.frontier = advance.frontier;
        for record in advance.records {
            let weight = record.weight();
            self.bytes += weight;
            self.records.push_back(Kept { stamp: record.stamp(), weight, record });
        }
        while let Some(Kept { stamp, weight, .. }) =
            self.records.pop_front_if(|kept| kept.stamp.time() < horizon || self.bytes > MAX_BYTES)
        {
            self.after = stamp.time();
            self.bytes -= weight;
        }
        self.imports.retain(|&(_, time)| time > self.after);
    }

    /// The record with this stamp, if it is still here.
    fn get(&self, stamp: Stamp) -> Option<&Arc<Record>> {
        let index = self.records.binary_search_by_key(&stamp, |kept| kept.stamp).ok()?;
        Some(&self.records[index].record)
    }

    /// Finds the records in `(after, through]` that write any of these tags, in order. If it cannot tell that far
    /// back, it begins later. It returns the time after which it has left none out.
    pub fn writing(&self, tags: &[Tag], after: Time, through: Time) -> (Time, Vec<&Arc<Record>>) {
        let (after, writes) = self.written(tags, after, through);
        let mut stamps = Vec::from_iter(writes.into_iter().map(|(_, stamp)| stamp));
        stamps.sort_unstable();
        stamps.dedup();
        (after, stamps.into_iter().filter_map(|stamp| self.get(stamp)).collect())
    }

    /// Does as [`Recent::writing`], but gives each write's tag and stamp, in no order.
    pub fn written(&self, tags: &[Tag], after: Time, through: Time) -> (Time, Vec<(Tag, Stamp)>) {
        let Some(oldest) = self.indexes.front().filter(|_| through <= self.frontier) else {
            return (through, Vec::new());
        };
        let (after, mut found) = (after.max(oldest.after).max(self.after).min(through), Vec::new());
        // Any number of keys may share a tag, and each would find all the writes to the others.
        let mut tags = tags.to_vec();
        tags.sort_unstable();
        tags.dedup();
        let mut end = self.frontier;
        for Index { after: start, writes } in self.indexes.iter().rev() {
            if std::mem::replace(&mut end, *start) <= after {
                break;
            }
            for &tag in &tags {
                let from = writes.partition_point(|(other, _)| other.0 < tag.0);
                found.extend(writes[from..].iter().copied().take_while(|&(other, _)| other == tag));
            }
        }
        found.retain(|(_, stamp)| after < stamp.time() && stamp.time() <= through);
        (after, found)
    }

    /// Every record after `time`, if they are all still here.
    pub fn after(&self, time: Time) -> Option<impl Iterator<Item = &Arc<Record>>> {
        let first = self.records.partition_point(|kept| kept.stamp.time() <= time);
        (time >= self.after).then(|| self.records.range(first..).map(|kept| &kept.record))
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::Origin;

    use super::*;

    /// Takes a record each second for a minute, and returns how many it can still replay.
    fn kept(shards: u32) -> usize {
        let time = |second: u64| Time(second * 1_000_000);
        let mut recent = Recent::new(time(100));
        for second in 101..=160 {
            let origin = Origin::new(Stamp::new(time(second), 0), Default::default());
            let records = vec![Arc::new(Record { origin, writes: Vec::new() })];
            let advance = Advance { after: time(second - 1), frontier: time(second), records };
            recent.push(advance, Vec::new(), f64::from(shards).recip());
        }
        (100..160).find_map(|second| recent.after(time(second))).unwrap().count()
    }

    #[test]
    fn a_wider_fleets_relay_replays_a_longer_gap() {
        assert_eq!([1, 2, 23, 150].map(kept), [4, 4, 25, 32]);
    }
}
