//! What has lately been written, for caches that come over from another relay and for watches that begin in the past.
//!
//! Records are kept for some seconds. The tags that they wrote are kept for much longer, so a cache that moves late
//! drops only the keys that have changed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_cache::Regrouper;
use hence_causal::{Stamp, Time};
use hence_follow::Advance;
use hence_lattice::{Record, Tag, Text};
use hence_wire::message::watch::Changes;

/// Records are kept for this long for each shard that there is. A relay has only its shard's, and the more caches a fleet has,
/// the longer its stores take to fill them again.
const KEEP_A_SHARD: Duration = Duration::from_secs(1);
const MIN_KEEP: Duration = Duration::from_secs(2);
const MAX_KEEP: Duration = Duration::from_secs(30);
/// The most that the records may weigh.
pub const MAX_BYTES: usize = 32 << 20;
/// For how long tags are kept after their records, and how many at most.
const KEEP_TAGS: Duration = Duration::from_secs(120);
pub const MAX_TAGS: usize = 4 << 20;

/// The request for a watch waits for a tick, and its cache may be as far behind as the latest of its other relays.
const SEARCHED_STRETCHES: usize = 32;

/// What was written in `after < time <= frontier`, which is usually one tick.
pub struct Stretch {
    after: Time,
    pub frontier: Time,
    /// Sorted, and each once.
    pub tags: Arc<[Tag]>,
    /// `None` once they have been dropped.
    records: Option<Records>,
}

struct Records {
    /// In order of their stamps.
    all: Vec<Arc<Record>>,
    /// Every key that they write, sorted by tag.
    writes: Vec<Written>,
    sieve: Sieve,
    bytes: usize,
}

/// Where a stretch writes a key. So a few keys' changes are found without going through the fan-outs that they are in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Written {
    record: u32,
    /// Its place among the ids of all that record's writes.
    place: u32,
    tag: Tag,
}

/// A bit for each tag that was written, and for a few that were not. Nearly every key that a cache begins to watch has had
/// no write lately, and this says so in one step, where a search of the writes takes ten.
struct Sieve(Box<[u64]>);

impl Sieve {
    const TAGS_A_WORD: usize = 4;

    fn of(tags: &[Tag]) -> Sieve {
        let mut sieve = Sieve(vec![0; tags.len().div_ceil(Sieve::TAGS_A_WORD).next_power_of_two()].into());
        for &tag in tags {
            let (word, bit) = sieve.place(tag);
            sieve.0[word] |= bit;
        }
        sieve
    }

    #[inline]
    fn place(&self, tag: Tag) -> (usize, u64) {
        let hash = (tag.0 ^ tag.0 >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash >> 32) as usize & (self.0.len() - 1), 1 << (hash >> 58))
    }

    #[inline]
    fn may_have(&self, tag: Tag) -> bool {
        let (word, bit) = self.place(tag);
        self.0[word] & bit != 0
    }
}

impl Stretch {
    /// `tags` has the tag of each id of each write of each record, in that order.
    pub fn new(
        Advance { after, frontier, records }: Advance,
        mut tags: impl ExactSizeIterator<Item = Tag>,
    ) -> Stretch {
        let mut writes = Vec::with_capacity(tags.len());
        for (record, it) in (0..).zip(&records) {
            let own = tags.by_ref().take(it.writes.iter().map(|write| write.ids.len()).sum());
            writes.extend(own.zip(0..).map(|(tag, place)| Written { record, place, tag }));
        }
        writes.sort_unstable_by_key(|written| written.tag);
        let tags: Arc<[Tag]> = writes.chunk_by(|a, b| a.tag == b.tag).map(|same| same[0].tag).collect();
        let bytes = records.iter().map(|record| record.weight()).sum();
        let records = Some(Records { all: records, writes, sieve: Sieve::of(&tags), bytes });
        Stretch { after, frontier, tags, records }
    }

    pub fn has_records(&self) -> bool {
        self.records.is_some()
    }

    /// The weight of its records.
    pub fn bytes(&self) -> usize {
        self.records.as_ref().map_or(0, |records| records.bytes)
    }

    /// Its writes to these tags at these times, each with its record, in order.
    fn writes_to(&self, tags: &[Tag], after: Time, through: Time) -> Vec<(Written, &Record)> {
        let Some(Records { all, writes, sieve, .. }) = &self.records else { return Vec::new() };
        let of_tag = |&tag: &Tag| {
            let onward = &writes[writes.partition_point(|written| written.tag < tag)..];
            onward.iter().take_while(move |written| written.tag == tag)
        };
        let found = tags.iter().filter(|&&tag| sieve.may_have(tag)).flat_map(of_tag);
        let mut found = Vec::from_iter(found.map(|&written| (written, &*all[written.record as usize])));
        found.iter().for_each(|&(_, record)| hence_lattice::prefetch(record));
        found.sort_unstable_by_key(|&(written, _)| written);
        found.dedup_by_key(|&mut (written, _)| written);
        found.retain(|(_, record)| after < record.stamp().time() && record.stamp().time() <= through);
        found
    }

    /// Its changes to these tags after a time.
    pub fn changes(&self, tags: &[Tag], after: Time, tick: Duration) -> Changes {
        regroup(&self.writes_to(tags, after, self.frontier), tick)
    }
}

/// The changes that these writes make. They are in order of stamp, and then of place.
fn regroup(writes: &[(Written, &Record)], tick: Duration) -> Changes {
    if writes.is_empty() {
        return Changes::default();
    }
    writes.iter().for_each(|(_, record)| hence_lattice::prefetch(&record.writes[..]));
    let mut changes = Regrouper::new(tick, writes.len());
    for same in writes.chunk_by(|a, b| std::ptr::eq(a.1, b.1)) {
        changes.add_some(same[0].1, same.iter().map(|(written, _)| (written.place as usize, written.tag)));
    }
    changes.finish().0
}

/// An unbroken run of stretches, oldest first, up to the relay's frontier.
pub struct Recent {
    frontier: Time,
    /// Those whose records have been dropped, and how many tags they have.
    older: VecDeque<Arc<Stretch>>,
    older_tags: usize,
    /// The rest, and their weight.
    newer: VecDeque<Arc<Stretch>>,
    bytes: usize,
    /// The app and the time of each import among them all.
    pub imports: Vec<(Text, Time)>,
}

impl Recent {
    pub fn new(after: Time) -> Recent {
        let (older, newer) = Default::default();
        Recent { frontier: after, older, older_tags: 0, newer, bytes: 0, imports: Vec::new() }
    }

    pub fn frontier(&self) -> Time {
        self.frontier
    }

    /// It knows every tag that was written after this.
    pub fn start(&self) -> Time {
        self.older.front().or(self.newer.front()).map_or(self.frontier, |oldest| oldest.after)
    }

    /// Keeps the next stretch. `fraction` is the share of all keys that is followed.
    pub fn push(&mut self, stretch: Arc<Stretch>, fraction: f64) {
        if hence_causal::rules::holds(11) && hence_causal::rules::holds(12) {
            assert_eq!(stretch.after, self.frontier, "rules 11 and 12: records were skipped or repeated");
        }
        // Counted from the old frontier, since the new one may have leapt.
        let horizon =
            self.frontier - (KEEP_A_SHARD * fraction.recip().round() as u32).clamp(MIN_KEEP, MAX_KEEP);
        self.frontier = stretch.frontier;
        self.bytes += stretch.bytes();
        self.newer.push_back(stretch);
        while let Some(old) = self.newer.pop_front_if(|old| old.frontier < horizon || self.bytes > MAX_BYTES)
        {
            self.bytes -= old.bytes();
            self.older_tags += old.tags.len();
            self.older.push_back(Arc::new(Stretch { tags: old.tags.clone(), records: None, ..*old }));
        }
        while let Some(old) =
            self.older.pop_front_if(|old| old.frontier < horizon - KEEP_TAGS || self.older_tags > MAX_TAGS)
        {
            self.older_tags -= old.tags.len();
        }
        let start = self.start();
        self.imports.retain(|&(_, time)| time > start);
    }

    /// Finds the changes to these tags in `(after, through]`. If it cannot tell that far back, it begins later. It returns
    /// the time after which it has left none out.
    pub fn changes(&self, tags: &[Tag], after: Time, through: Time, tick: Duration) -> (Time, Changes) {
        let (after, writes) = self.writes_to(tags, after, through);
        (after, regroup(&writes, tick))
    }

    /// Does as [`Recent::changes`], but gives each write's tag and stamp.
    pub fn written(&self, tags: &[Tag], after: Time, through: Time) -> (Time, Vec<(Tag, Stamp)>) {
        let (after, writes) = self.writes_to(tags, after, through);
        (after, writes.into_iter().map(|(written, record)| (written.tag, record.stamp())).collect())
    }

    fn writes_to(&self, tags: &[Tag], after: Time, through: Time) -> (Time, Vec<(Written, &Record)>) {
        let end = self.newer.partition_point(|it| it.after < through);
        let searched = self.newer.range(end.saturating_sub(SEARCHED_STRETCHES)..end);
        let Some(oldest) = searched.clone().next().filter(|_| through <= self.frontier) else {
            return (through, Vec::new());
        };
        let (after, mut found) = (after.max(oldest.after).min(through), Vec::new());
        // Any number of keys may share a tag, and each would find all the writes to the others.
        let mut tags = tags.to_vec();
        tags.sort_unstable();
        tags.dedup();
        for stretch in searched.filter(|it| it.frontier > after) {
            found.extend(stretch.writes_to(&tags, after, through));
        }
        (after, found)
    }

    /// Every stretch that ends after `time`, if they are all still here.
    pub fn after(&self, time: Time) -> Option<impl Iterator<Item = &Arc<Stretch>> + Clone> {
        let all = [&self.older, &self.newer].into_iter();
        let later = all.flat_map(move |run| run.range(run.partition_point(|it| it.frontier <= time)..));
        (time >= self.start()).then_some(later)
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::View;
    use hence_lattice::{Count, Family, Kind, Op, Origin, Value, Write};

    use super::*;

    /// Takes a stretch each second for five minutes, and returns how many it has with records and without.
    fn kept(shards: u32) -> [usize; 2] {
        let time = |second: u64| Time(second * 1_000_000);
        let mut recent = Recent::new(time(1000));
        for second in 1001..=1300 {
            let advance = Advance { after: time(second - 1), frontier: time(second), records: Vec::new() };
            recent.push(Arc::new(Stretch::new(advance, std::iter::empty())), f64::from(shards).recip());
        }
        let kept = (1000..1300).find_map(|second| recent.after(time(second))).unwrap();
        [true, false].map(|has_records| kept.clone().filter(|it| it.has_records() == has_records).count())
    }

    #[test]
    fn a_wider_fleets_relay_replays_a_longer_gap_and_tags_outlast_records() {
        assert_eq!([1, 2, 23, 150].map(kept), [[4, 120], [4, 120], [25, 120], [32, 120]]);
    }

    /// Ten records, over several ticks, that each write overlapping fan-outs.
    fn fan_outs() -> Advance {
        let record = |time: u64| {
            let write = |step: u64| Write {
                family: Family::new("app", "counts", Kind::Counter),
                op: Op::Add(Count((time * step).into())),
                ids: (0..30).map(|id| ((id * step + time) % 40).to_string().into()).collect(),
            };
            let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
            Arc::new(Record { origin, writes: [1, 2, 7].map(write).into() })
        };
        Advance { after: Time(10), frontier: Time(20), records: (11..=20).map(record).collect() }
    }

    #[test]
    fn a_replay_has_each_write_to_its_keys_once_and_in_order_and_no_other() {
        let records = fan_outs().records;
        let writes =
            records.iter().flat_map(|record| record.writes.iter().map(|write| (record.stamp(), write)));
        let all = Vec::from_iter(writes.flat_map(|(stamp, write)| {
            write.ids.iter().map(move |id| (Tag::of(write.family, id), stamp.time(), &write.op))
        }));
        let stretch = Stretch::new(fan_outs(), all.iter().map(|it| it.0));
        let tags = Vec::from_iter(stretch.tags.iter().copied().step_by(3));
        for after in [10, 14].map(Time) {
            let changes = stretch.changes(&tags, after, Duration::from_micros(4));
            assert!(changes.iter().all(|it| tags.contains(&it.tag) && it.tag == it.key.tag()));
            for &tag in &tags {
                let [mut sent, mut written] = [Kind::Counter; 2].map(Value::empty);
                let own = Vec::from_iter(changes.iter().filter(|it| it.tag == tag).map(|it| it.change));
                own.iter().for_each(|change| change.apply_to(&mut sent));
                let ops = all.iter().filter(|it| it.0 == tag && it.1 > after);
                ops.for_each(|it| written.apply(it.2, &records[0].origin));
                assert!(sent == written && own.windows(2).all(|pair| pair[0].last < pair[1].first));
            }
        }
    }
}
