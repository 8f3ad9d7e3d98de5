use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use causal::{Stamp, Time};
use follow::Advance;
use lattice::Record;

const KEEP: Duration = Duration::from_secs(2);
/// The most that the records may weigh.
pub const MAX_BYTES: usize = 32 << 20;

/// A record, with its stamp beside it so that a search follows no pointers.
struct Kept {
    stamp: Stamp,
    weight: usize,
    record: Arc<Record>,
}

/// The last few seconds of records, for caches that come over from another relay.
pub struct Recent {
    /// It holds every record after this.
    after: Time,
    frontier: Time,
    records: VecDeque<Kept>,
    bytes: usize,
}

impl Recent {
    pub fn new(after: Time) -> Recent {
        Recent { after, frontier: after, records: VecDeque::new(), bytes: 0 }
    }

    pub fn frontier(&self) -> Time {
        self.frontier
    }

    pub fn push(&mut self, advance: Advance) {
        if causal::rules::holds(11) && causal::rules::holds(12) {
            assert_eq!(advance.after, self.frontier, "rules 11 and 12: records were skipped or repeated");
        }
        // Counted from the old frontier, since the new one may have leapt.
        let horizon = self.frontier - KEEP;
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
    }

    /// The record with this stamp, if it is still here.
    pub fn get(&self, stamp: Stamp) -> Option<&Arc<Record>> {
        let index = self.records.binary_search_by_key(&stamp, |kept| kept.stamp).ok()?;
        Some(&self.records[index].record)
    }

    /// Every record after `time`, if they are all still here.
    pub fn after(&self, time: Time) -> Option<impl Iterator<Item = &Arc<Record>>> {
        let first = self.records.partition_point(|kept| kept.stamp.time() <= time);
        (time >= self.after).then(|| self.records.range(first..).map(|kept| &kept.record))
    }
}
