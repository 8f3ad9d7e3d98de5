use std::sync::Arc;

use causal::{Time, assert_rule};
use hashbrown::HashTable;
use lattice::{Family, Key, Kind, Place, Record, Text};
use smallvec::SmallVec;
use wire::message::read::{Fill, Want};

use super::read::{Changes, Memo, Reading, Unread};
use crate::engine::{Mode, Reader, RowKey, Rows};
use crate::layout;
use crate::spans::Spans;

/// A set's size is brought up to date after this many changes, so that no read has many to count.
const COUNT_EVERY: usize = 256;
/// How many of a write's keys are fetched from memory together.
const AHEAD: usize = 32;

/// Roughly what a record takes in a generation's memory.
pub fn weigh(record: &Record) -> usize {
    let writes = record.writes.iter().map(|write| 160 + 48 * write.ids.len());
    128 + record.weight() + writes.sum::<usize>()
}

/// A write of a record.
#[derive(Clone, Copy)]
pub(super) struct Change {
    pub time: Time,
    pub record: u32,
    pub write: u32,
}

/// One key's changes. Taking in an op is a lookup and a push: all else is put off until a read.
struct Log {
    place: Place,
    key: Key,
    changes: SmallVec<[u32; 4]>,
    memo: Option<Box<Memo>>,
}

impl Log {
    fn is(&self, place: Place, family: Family, id: &str) -> bool {
        self.place == place && self.key.family == family && self.key.id == id
    }
}

/// A store's places share their high bits, which the table would use as tags.
fn hash(place: Place, family: Family) -> u64 {
    (place.0 ^ family.0).rotate_left(32)
}

/// Answers for the spans in `whole`, at snapshots from `base` to `end`.
pub struct Generation {
    pub rows: Rows,
    pub base: Time,
    pub end: Time,
    pub whole: Spans,
    pub weight: usize,
    records: Vec<Arc<Record>>,
    changes: Vec<Change>,
    logs: HashTable<Log>,
}

impl Generation {
    pub fn new(rows: Rows, base: Time, whole: Spans) -> Generation {
        let (records, changes, logs) = Default::default();
        Generation { rows, base, end: base, whole, weight: 0, records, changes, logs }
    }

    /// The generation that begins with the rows of a fold up to `base`.
    pub fn successor(&self, rows: Rows, base: Time, whole: Spans) -> Generation {
        // With nothing whole it counts no members. That takes a lookup each, and was done here.
        let mut next = Generation::new(rows, base, Spans::default());
        next.extend(self.records(base, Time::MAX).iter().cloned(), self.end.max(base));
        next.whole = whole;
        for log in next.logs.iter_mut().filter(|log| log.key.family.kind() == Kind::Set) {
            if let Some(Log { changes, memo: Some(memo), .. }) = self.log(&log.key) {
                log.memo = Some(Box::new(memo.growth_after(changes.len() - log.changes.len())));
            }
        }
        next
    }

    /// Those in `after < time <= through`.
    pub fn records(&self, after: Time, through: Time) -> &[Arc<Record>] {
        let count = |time| self.records.partition_point(|record| record.stamp().time() <= time);
        &self.records[count(after)..count(through)]
    }

    /// Takes in the records up to `end`, in order.
    pub fn extend(&mut self, records: impl IntoIterator<Item = Arc<Record>>, end: Time) {
        for record in records {
            let (time, index) = (record.stamp().time(), self.records.len() as u32);
            assert!(self.end < time && time <= end, "a record lies outside its advance");
            let is_new = self.records.last().is_none_or(|last| last.stamp() < record.stamp());
            assert_rule!(12, is_new, "a store takes each record once, in order");
            self.weight += weigh(&record);
            self.records.push(record.clone());
            for (position, write) in (0..).zip(&record.writes) {
                self.changes.push(Change { time, record: index, write: position });
                let mut ids = layout::changed_ids(write).map(|id| (Place::of(id), id.as_str())).peekable();
                while ids.peek().is_some() {
                    let batch: SmallVec<[_; AHEAD]> = ids.by_ref().take(AHEAD).collect();
                    self.prefetch(write.family, &batch);
                    batch.iter().for_each(|&(place, id)| self.log_last_change(place, write.family, id));
                }
            }
        }
        self.end = end;
    }

    /// A fan-out's logs are all over memory, and each is two trips away.
    fn prefetch(&self, family: Family, batch: &[(Place, &str)]) {
        let logs = || batch.iter().filter_map(|(place, _)| self.logs.iter_hash(hash(*place, family)).next());
        logs().for_each(lattice::prefetch);
        logs().filter_map(|log| log.changes.last()).for_each(lattice::prefetch);
    }

    fn log_last_change(&mut self, place: Place, family: Family, id: &str) {
        let entry = self.logs.entry(
            hash(place, family),
            |log| log.is(place, family, id),
            |log| hash(log.place, log.key.family),
        );
        let log = entry
            .or_insert_with(|| {
                self.weight += 2 * size_of::<Log>();
                Log { place, key: Key { family, id: Text::from(id) }, changes: SmallVec::new(), memo: None }
            })
            .into_mut();
        log.changes.push(self.changes.len() as u32 - 1);

        if log.changes.len().is_multiple_of(COUNT_EVERY)
            && family.kind() == Kind::Set
            && self.whole.contains(place)
        {
            self.weight += COUNT_EVERY * Memo::BYTES_AN_ELEMENT;
            let changes = Changes { records: &self.records, all: &self.changes, own: &log.changes };
            let (head, memo) = (RowKey::head(place, family, id), log.memo.get_or_insert_default());
            let reader = &Reader::new(self.rows.clone(), Mode::Cached);
            // If the rows are cold or damaged, the next read or fold finds that too.
            let _ = Reading { reader, head, changes, memo }.count_members();
        }
    }

    fn log(&self, key: &Key) -> Option<&Log> {
        let place = Place::of(&key.id);
        self.logs.find(hash(place, key.family), |log| log.is(place, key.family, &key.id))
    }

    /// `reader` is on its rows. `allowance` is how many bytes the answer may take, and is reduced by them.
    pub fn read(
        &mut self,
        reader: &Reader,
        want: &Want,
        place: Place,
        snapshot: Time,
        allowance: &mut usize,
    ) -> Result<Fill, Unread> {
        assert!(self.base <= snapshot, "a generation's rows are no newer than the snapshot");
        assert_rule!(10, snapshot <= self.end, "a store answers only up to its frontier");
        let Key { family, id } = &want.key;
        if !layout::fits(id) {
            return Err(Unread::TooLarge);
        }
        let mut unused = Memo::default();
        let (own, memo) = match self.logs.find_mut(hash(place, *family), |log| log.is(place, *family, id)) {
            Some(log) => (&log.changes[..], &mut **log.memo.get_or_insert_default()),
            None => (&[][..], &mut unused),
        };
        let time = |change: &u32| self.changes[*change as usize].time;
        let (seen, later) = own.split_at(own.partition_point(|change| time(change) <= snapshot));
        let since = seen.last().map_or(self.base, time);
        let through = later.first().map_or(self.end.max(snapshot), |change| Time(time(change).0 - 1));

        let changes = Changes { records: &self.records, all: &self.changes, own: seen };
        let reading = Reading { reader, head: RowKey::head(place, *family, id), changes, memo };
        let value = reading.value(&want.selector, allowance).map_err(|unread| match unread {
            Unread::Fault(fault) => Unread::Fault(fault.at(place)),
            other => other,
        })?;
        Ok(Fill { value, since, through })
    }

    /// A generation that answers as this one does, but only for these keys. It is for another thread.
    pub fn excerpt<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Generation {
        let mut excerpt = Generation::new(self.rows.clone(), self.base, Spans::default());
        excerpt.end = self.end;
        for log in keys.filter_map(|key| self.log(key)) {
            if excerpt.log(&log.key).is_none() {
                for change in log.changes.iter().map(|&change| self.changes[change as usize]) {
                    excerpt.changes.push(Change { record: excerpt.records.len() as u32, ..change });
                    excerpt.records.push(self.records[change.record as usize].clone());
                    excerpt.log_last_change(log.place, log.key.family, &log.key.id);
                }
            }
        }
        excerpt
    }
}
