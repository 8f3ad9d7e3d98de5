//! What has lately been written, for caches that come over from another relay and for watches that begin in the past.
//!
//! Records are kept for some seconds. The tags that they wrote are kept for much longer, so a cache that moves late
//! drops only the keys that have changed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_cache::{Interest, Regrouper};
use hence_causal::{Stamp, Time};
use hence_follow::Advance;
use hence_lattice::{Family, Record, Tag, Text, Write};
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
const MAX_TAGS: usize = 4 << 20;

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
    /// Which of them wrote which tags, sorted by tag.
    writes: Vec<(Tag, Stamp)>,
    sieve: Sieve,
    bytes: usize,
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
    /// `writes` has each tag that each of the records writes.
    pub fn new(Advance { after, frontier, records }: Advance, mut writes: Vec<(Tag, Stamp)>) -> Stretch {
        writes.sort_unstable_by_key(|&(tag, _)| tag);
        let tags: Arc<[Tag]> = writes.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0).collect();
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

    fn writes_to(&self, tag: Tag) -> impl Iterator<Item = (Tag, Stamp)> {
        let records = self.records.as_ref().filter(|records| records.sieve.may_have(tag));
        let writes = records.map_or(&[][..], |records| &records.writes);
        let from = writes.partition_point(|&(other, _)| other < tag);
        writes[from..].iter().copied().take_while(move |&(other, _)| other == tag)
    }

    fn record(&self, stamp: Stamp) -> Option<&Arc<Record>> {
        let all = &self.records.as_ref()?.all;
        all.get(all.binary_search_by_key(&stamp, |record| record.stamp()).ok()?)
    }

    /// Its changes to these tags, which are sorted, after a time.
    pub fn changes(&self, tags: &[Tag], after: Time, tick: Duration) -> Changes {
        let writes = tags.iter().flat_map(|&tag| self.writes_to(tag)).filter(|(_, it)| it.time() > after);
        regroup(writes.collect(), |stamp| self.record(stamp), tick)
    }
}

/// Some tags, sorted.
struct Chosen(Vec<Tag>);

impl Interest for Chosen {
    type Audience = ();

    fn prefetch(&self, _: Family, _: &[Tag]) {}

    fn audience(&mut self, _: &Write, tag: Tag) -> Option<()> {
        self.0.binary_search(&tag).ok().map(drop)
    }
}

/// The changes that these writes make.
fn regroup<'a>(
    writes: Vec<(Tag, Stamp)>,
    record: impl Fn(Stamp) -> Option<&'a Arc<Record>>,
    tick: Duration,
) -> Changes {
    if writes.is_empty() {
        return Changes::default();
    }
    let (mut tags, mut stamps): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
    tags.sort_unstable();
    stamps.sort_unstable();
    stamps.dedup();
    let (mut changes, mut chosen) = (Regrouper::new(tick, tags.len()), Chosen(tags));
    stamps.into_iter().filter_map(record).for_each(|record| changes.add(record, &mut chosen));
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
    fn start(&self) -> Time {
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
        let (after, writes) = self.written(tags, after, through);
        let record = |stamp: Stamp| {
            self.newer.get(self.newer.partition_point(|it| it.frontier < stamp.time()))?.record(stamp)
        };
        (after, regroup(writes, record, tick))
    }

    /// Does as [`Recent::changes`], but gives each write's tag and stamp, in no order.
    pub fn written(&self, tags: &[Tag], after: Time, through: Time) -> (Time, Vec<(Tag, Stamp)>) {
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
            found.extend(tags.iter().flat_map(|&tag| stretch.writes_to(tag)));
        }
        found.retain(|(_, stamp)| after < stamp.time() && stamp.time() <= through);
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
    use super::*;

    /// Takes a stretch each second for five minutes, and returns how many it has with records and without.
    fn kept(shards: u32) -> [usize; 2] {
        let time = |second: u64| Time(second * 1_000_000);
        let mut recent = Recent::new(time(1000));
        for second in 1001..=1300 {
            let advance = Advance { after: time(second - 1), frontier: time(second), records: Vec::new() };
            recent.push(Arc::new(Stretch::new(advance, Vec::new())), f64::from(shards).recip());
        }
        let kept = (1000..1300).find_map(|second| recent.after(time(second))).unwrap();
        [true, false].map(|has_records| kept.clone().filter(|it| it.has_records() == has_records).count())
    }

    #[test]
    fn a_wider_fleets_relay_replays_a_longer_gap_and_tags_outlast_records() {
        assert_eq!([1, 2, 23, 150].map(kept), [[4, 120], [4, 120], [25, 120], [32, 120]]);
    }
}
