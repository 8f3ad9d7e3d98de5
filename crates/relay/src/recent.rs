use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use follow::Advance;
use hashbrown::HashTable;
use lattice::{Change, Key, Record, Tag};

use crate::watchers::Watchers;

/// How many of a fan-out's keys are looked for in memory at once.
const AHEAD: usize = 32;
const KEEP: Duration = Duration::from_secs(2);
const MAX_BYTES: usize = 32 << 20;

/// The last few seconds of records, for executors that come over from another relay.
pub struct Recent {
    /// Every record after this has passed through.
    start: Time,
    /// It holds every record after this.
    after: Time,
    frontier: Time,
    records: VecDeque<(Arc<Record>, usize)>,
    bytes: usize,
}

impl Recent {
    pub fn new(after: Time) -> Recent {
        Recent { start: after, after, frontier: after, records: VecDeque::new(), bytes: 0 }
    }

    pub fn start(&self) -> Time {
        self.start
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
            self.records.push_back((record, weight));
        }
        while let Some((record, weight)) =
            self.records.pop_front_if(|(record, _)| record.stamp().time() < horizon || self.bytes > MAX_BYTES)
        {
            self.after = record.stamp().time();
            self.bytes -= weight;
        }
    }

    /// Every record after `time`, if they are all still here.
    pub fn after(&self, time: Time) -> Option<impl Iterator<Item = &Arc<Record>>> {
        let first = self.records.partition_point(|(record, _)| record.stamp().time() <= time);
        (time >= self.after).then(|| self.records.range(first..).map(|(record, _)| record))
    }
}

/// Regroups records by key, leaving out the keys that nobody wants.
pub fn changes<'a>(
    records: impl Iterator<Item = &'a Arc<Record>>,
    watchers: &Watchers,
    mut wanted: impl FnMut(Tag) -> bool,
) -> Vec<Arc<Change>> {
    let mut changes: Vec<Change> = Vec::new();
    let mut positions = HashTable::<(Tag, usize)>::new();
    let mut tags = Vec::new();
    for record in records {
        for write in &record.writes {
            tags.clear();
            tags.extend(write.ids.iter().map(|id| Tag::of(write.family, id)));
            for (index, (id, &tag)) in write.ids.iter().zip(&tags).enumerate() {
                if index % AHEAD == 0 {
                    watchers.prefetch(&tags[index..tags.len().min(index + AHEAD)]);
                }
                if !wanted(tag) {
                    continue;
                }
                let same = |&(other, at): &(Tag, usize)| {
                    other == tag && changes[at].key.family == write.family && changes[at].key.id == id
                };
                if let Some(&(_, at)) = positions.find(tag.0, same) {
                    changes[at].push(&write.op, &record.origin);
                } else {
                    positions.insert_unique(tag.0, (tag, changes.len()), |(tag, _)| tag.0);
                    let key = Key { family: write.family, id: id.clone() };
                    changes.push(Change::new(key, &write.op, &record.origin));
                }
            }
        }
    }
    changes.into_iter().map(Arc::new).collect()
}

#[cfg(test)]
mod tests {
    use causal::{Stamp, View};
    use lattice::{Family, Kind, Op, Origin, Value, Write};

    use super::*;

    /// A tag has only half of its family's bits, so a name can be searched for that collides.
    #[test]
    fn keys_that_share_a_tag_do_not_share_changes() {
        let families = [Family(1 << 8), Family(2 << 8)];
        assert_eq!(Tag::of(families[0], "id"), Tag::of(families[1], "id"));
        let put = |(family, json): (Family, &str)| Write {
            family,
            op: Op::Assign(Some(json.into())),
            ids: ["id".into()].into(),
        };
        let origin = Origin { stamp: Stamp::new(Time(1), 0), view: View::default() };
        let record =
            Arc::new(Record { origin, writes: families.into_iter().zip(["1", "2"]).map(put).collect() });

        let value = |change: &Arc<Change>| {
            let mut value = Value::empty(Kind::Register);
            change.apply_to(&mut value);
            (change.key.family, value)
        };
        let found: Vec<_> =
            changes([&record].into_iter(), &Watchers::new(0), |_| true).iter().map(value).collect();
        let holding = |json: &str| Value::Register(Some(json.into()));
        assert_eq!(found, [(families[0], holding("1")), (families[1], holding("2"))]);
    }
}
