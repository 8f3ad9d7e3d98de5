//! Records by hash, in memory that all of an app's executors on one machine read and write: a circular log and a lossy
//! index of it, as in [MICA](https://www.usenix.org/conference/nsdi14/technical-sessions/presentation/lim).
//!
//! There are no locks, and a writer may race with others, freeze or die at any instruction. So nothing in the memory is
//! trusted. **A record is copied out, and used only if the copy has its checksum.** It is then one that some writer made whole, for
//! that hash, though perhaps not the last. Any record may be lost.
//!
//! Finding a record takes two trips to memory, and both can be started ahead. The index grows by linear hashing, a bucket
//! at a time, so that it stays as dense as the log. A record that is used shortly before the log's head reaches it is appended again.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hence_cache::{HUGE_PAGE, Region};
use hence_causal::rules;

const LINE_WORDS: usize = 8;
const LINE: usize = 8 * LINE_WORDS;
/// The part of the memory that the index may grow to.
const INDEX_SHARE: usize = 16;
/// A bucket that has yet to be split has up to twice as many, and one that is full drops its oldest.
const RECORDS_A_BUCKET: usize = 2;
/// A smaller log is left on small pages, so that an app with little to keep takes little.
const MIN_HUGE_BYTES: usize = HUGE_PAGE;
/// It spreads the bits of what it multiplies.
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

// The memory's first line has these words, and the index follows it.
const HEAD: usize = 0;
const APPENDS: usize = 1;

/// A record is whole lines. Its first words are its checksum and its length. The rest is its owner's.
pub const HEADER_WORDS: usize = 2;

type Line = [AtomicU64; LINE_WORDS];
pub type CopiedLine = [u64; LINE_WORDS];

/// The checksum of a record's lines so far, in four lanes, as in [wyhash](https://github.com/wangyi-fudan/wyhash). A library's would
/// be a second pass over each copy, with branches that a record's length makes hard to predict.
///
/// Users choose much of a record, and a stale slot may lead into the middle of one, so it depends on a secret.
struct Checksum {
    lanes: [u64; 4],
    key: u64,
}

#[inline(always)]
fn mix(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    (product >> 64) as u64 ^ product as u64
}

impl Checksum {
    #[inline(always)]
    fn add(&mut self, line: &CopiedLine) {
        for (lane, [a, b]) in self.lanes.iter_mut().zip(line.as_chunks().0) {
            *lane = mix(a ^ *lane, b ^ self.key);
        }
    }

    #[inline(always)]
    fn finish(self) -> u64 {
        let [a, b, c, d] = self.lanes;
        mix(mix(a, b ^ self.key), mix(c, d ^ self.key) ^ self.key)
    }
}

/// A line of the log, and the low bits of the number of the head's lap when it was there.
#[derive(Clone, Copy)]
struct Position(u32);

impl Position {
    const LAP_BITS: u32 = 5;

    fn new(line: usize, lap: u32) -> Position {
        Position((line as u32) << Position::LAP_BITS | lap & ((1 << Position::LAP_BITS) - 1))
    }

    #[inline]
    fn line(self) -> usize {
        (self.0 >> Position::LAP_BITS) as usize
    }

    #[inline]
    fn laps_since(self, earlier: Position) -> usize {
        self.0.wrapping_sub(earlier.0) as usize % (1 << Position::LAP_BITS)
    }
}

/// The top 28 bits of a record's hash, how many of its lines to prefetch, and its position. An empty one is zero.
#[derive(Clone, Copy)]
pub struct Slot(u64);

impl Slot {
    const HASH_SHIFT: u32 = 36;

    fn new(hash: u64, lines: usize, position: Position) -> Slot {
        Slot(
            hash >> Slot::HASH_SHIFT << Slot::HASH_SHIFT
                | (lines.min(15) as u64) << 32
                | u64::from(position.0),
        )
    }

    #[inline]
    fn has(self, hash: u64) -> bool {
        (self.0 ^ hash) >> Slot::HASH_SHIFT == 0
    }

    #[inline]
    fn lines(self) -> usize {
        (self.0 >> 32) as usize % 16
    }

    #[inline]
    fn position(self) -> Position {
        Position(self.0 as u32)
    }
}

/// A region's ring, as it stood when this was made.
pub struct Ring<'a> {
    region: &'a Region,
    counters: &'a Line,
    /// As large as it may grow.
    index: &'a [Line],
    log: &'a [Line],
    buckets: usize,
    head: Position,
    /// Those of the checksum: one for each lane, and its key.
    secrets: [u64; 5],
}

impl<'a> Ring<'a> {
    /// `None` if the region has too little room for one.
    #[inline]
    pub fn of(region: &'a Region) -> Option<Ring<'a>> {
        let (memory, lines) = (region.memo_words().as_chunks().0, region.memo_bytes() / LINE);
        let (index, log) = memory.split_at(memory.len() / INDEX_SHARE);
        let (counters, index): (&Line, _) = index[..lines / INDEX_SHARE].split_first()?;
        let buckets = buckets_after(counters[APPENDS].load(Relaxed)).min(index.len());
        let (log, head) =
            (&log[..lines - lines / INDEX_SHARE], Position(counters[HEAD].load(Relaxed) as u32));
        (buckets > 0).then_some(Ring {
            region,
            counters,
            index,
            log,
            buckets,
            head,
            secrets: [1, 2, 3, 4, 5].map(|it: u64| mix(region.secret() ^ it.wrapping_mul(ODD), !ODD)),
        })
    }

    /// The memory that it has come to use.
    pub fn bytes(&self) -> usize {
        (1 + self.buckets + self.age(Position(0)).min(self.log.len())) * LINE
    }

    /// How many lines have been appended since the head was there.
    #[inline]
    fn age(&self, position: Position) -> usize {
        (self.head.laps_since(position) * self.log.len() + self.head.line()).wrapping_sub(position.line())
    }

    #[inline]
    fn bucket_of(&self, hash: u64) -> usize {
        let span = self.buckets.next_power_of_two();
        let bucket = (hash >> Slot::HASH_SHIFT) as usize & (span - 1);
        if bucket < self.buckets { bucket } else { bucket - span / 2 }
    }

    /// Says that [`Ring::find`] is about to be asked.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        hence_lattice::prefetch(&self.index[self.bucket_of(hash)][0]);
    }

    /// Where a record with this hash may be.
    #[inline]
    pub fn find(&self, hash: u64) -> Option<Slot> {
        // A branch for each slot would be mispredicted.
        let slots = self.index[self.bucket_of(hash)].iter().map(|slot| slot.load(Relaxed));
        let slot =
            Slot(slots.fold(0, |found, it| std::hint::select_unpredictable(Slot(it).has(hash), it, found)));
        (slot.0 != 0 && slot.position().line() <= self.log.len()).then_some(slot)
    }

    /// Says that a record will soon be copied. This loads its first line, and so its page's translation.
    #[inline]
    pub fn prefetch_start(&self, slot: Slot) {
        self.lines_of(slot).take(1).for_each(hence_lattice::prefetch);
    }

    /// Loads its other lines.
    #[inline]
    pub fn prefetch_rest(&self, slot: Slot) {
        self.lines_of(slot).skip(1).for_each(hence_lattice::prefetch);
    }

    /// A word of each.
    #[inline]
    fn lines_of(&self, slot: Slot) -> impl Iterator<Item = &AtomicU64> {
        self.log[slot.position().line()..].iter().take(slot.lines()).map(|line| &line[0])
    }

    /// Begins that of a record, whose first word counts as zero.
    #[inline(always)]
    fn checksum(&self, hash: u64, &(mut first): &CopiedLine) -> Checksum {
        let [lanes @ .., key] = self.secrets;
        let mut checksum = Checksum { lanes: lanes.map(|lane| lane ^ hash), key };
        first[0] = 0;
        checksum.add(&first);
        checksum
    }

    /// Adds a copy of a slot's record to `copies`, if that is whole and has this hash.
    #[inline]
    pub fn copy(
        &self,
        hash: u64,
        slot: Slot,
        copies: &mut Vec<CopiedLine>,
    ) -> Option<std::ops::Range<usize>> {
        let load = |line: &Line| std::array::from_fn(|at| line[at].load(Relaxed));
        let lines = &self.log[slot.position().line()..];
        let first: CopiedLine = load(lines.first()?);
        // A length is kept beside a part of the hash, so that another record's text is seldom taken for a long one.
        let rest = lines.get(1..(first[1] ^ hash << 32) as usize)?;
        let (start, mut checksum) = (copies.len(), self.checksum(hash, &first));
        copies.push(first);
        copies.extend(rest.iter().map(|line| {
            let line = load(line);
            checksum.add(&line);
            line
        }));
        // Rule 632: the record may be half written, or half overwritten.
        if first[0] != checksum.finish() && rules::holds(632) {
            copies.truncate(start);
            return None;
        }
        Some(start..copies.len())
    }

    /// Whether the head will soon reach a record.
    #[inline]
    pub fn is_old(&self, slot: Slot) -> bool {
        self.age(slot.position()) > self.log.len() / 4 * 3
    }

    /// Fills in a record's header, and pairs each of its words with the one where it belongs.
    fn seal(
        &self,
        hash: u64,
        slot: Slot,
        record: &mut [CopiedLine],
    ) -> impl Iterator<Item = (&AtomicU64, u64)> {
        record[0][1] = record.len() as u64 ^ hash << 32;
        let mut checksum = self.checksum(hash, &record[0]);
        record[1..].iter().for_each(|line| checksum.add(line));
        record[0][0] = checksum.finish();
        self.log[slot.position().line()..].as_flattened().iter().zip(record.as_flattened().iter().copied())
    }

    /// Puts a changed copy back where it came from.
    pub fn write_back(&self, hash: u64, slot: Slot, record: &mut [CopiedLine]) {
        // Lines that are not written stay in other processors' caches.
        let changed = self.seal(hash, slot, record).filter(|&(word, new)| word.load(Relaxed) != new);
        changed.for_each(|(word, new)| word.store(new, Relaxed));
    }

    /// Adds a record, whose first [`HEADER_WORDS`] are left to the ring, in place of any with this hash.
    pub fn append(&mut self, hash: u64, record: &mut [CopiedLine]) {
        let lines = record.len();
        let Some(position) = self.reserve(lines) else { return };
        let slot = Slot::new(hash, lines, position);
        self.grow_index();
        // Nothing waits for these stores, as long as no atomic update follows them.
        self.seal(hash, slot, record).for_each(|(word, new)| word.store(new, Relaxed));

        let bucket = self.bucket_of(hash);
        let uselessness = |held: &&AtomicU64| match Slot(held.load(Relaxed)) {
            held if held.has(hash) => (2, 0),
            held if held.0 == 0 || self.bucket_of(held.0) != bucket => (1, 0),
            held => (0, self.age(held.position())),
        };
        self.index[bucket].iter().max_by_key(uselessness).expect("a bucket has slots").store(slot.0, Relaxed);
    }

    /// Moves the head past so many lines, and says where they begin.
    fn reserve(&mut self, lines: usize) -> Option<Position> {
        let last_start = self.log.len().checked_sub(lines)?;
        let start = |head: u64| match Position(head as u32) {
            head if head.line() <= last_start => head,
            head => Position::new(0, head.0.wrapping_add(1)),
        };
        let end = |head| Position::new(start(head).line() + lines, start(head).0);
        let head =
            self.counters[HEAD].fetch_update(Relaxed, Relaxed, |head| Some(end(head).0.into())).ok()?;
        self.head = end(head);
        self.prepare(start(head).line() * LINE..end(head).line() * LINE);
        Some(start(head))
    }

    /// Keeps huge pages ahead of the log and the index. On small ones, each prefetch waits for a walk of the page tables.
    fn prepare(&self, reserved: std::ops::Range<usize>) {
        let ahead = |end: usize| (end + HUGE_PAGE / 2).next_multiple_of(HUGE_PAGE);
        let [before, now] = [reserved.start, reserved.end]
            .map(|end| if end < MIN_HUGE_BYTES { 0 } else { ahead(end) + HUGE_PAGE });
        if before < now && self.head.laps_since(Position(0)) == 0 {
            let log = size_of_val(self.region.memo_words()) / INDEX_SHARE;
            self.region.prepare_memos(log + before..log + now.min(size_of_val(self.log)));
            self.region.prepare_memos(0..ahead(self.buckets * LINE).min(size_of_val(self.index)));
        }
    }

    /// Counts an append, and splits a bucket if that is due. Both halves get every slot, and reuse those that are the other's.
    fn grow_index(&mut self) {
        let appends = self.counters[APPENDS].fetch_add(1, Relaxed);
        let new = buckets_after(appends);
        self.buckets = buckets_after(appends.saturating_add(1)).min(self.index.len());
        if new < self.buckets {
            let old = &self.index[new - self.buckets.next_power_of_two() / 2];
            self.index[new].iter().zip(old).for_each(|(new, old)| new.store(old.load(Relaxed), Relaxed));
        }
    }
}

#[inline]
fn buckets_after(appends: u64) -> usize {
    1 + appends as usize / RECORDS_A_BUCKET
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn region(bytes: usize) -> Region {
        let region = Region::create(1, 2).unwrap();
        region.resize_memos(bytes);
        region
    }

    fn hash(key: u64) -> u64 {
        xxh3_64(&key.to_le_bytes())
    }

    /// Each word of a record has its key and a version.
    fn put(region: &Region, key: u64, version: u32, words: usize) {
        Ring::of(region).unwrap().append(
            hash(key),
            &mut vec![
                [key << 32 | u64::from(version); LINE_WORDS];
                (HEADER_WORDS + words).div_ceil(LINE_WORDS)
            ],
        );
    }

    fn get(region: &Region, key: u64) -> Option<(Slot, Vec<u64>)> {
        let (ring, mut copy) = (Ring::of(region).unwrap(), Vec::new());
        let slot = ring.find(hash(key))?;
        ring.copy(hash(key), slot, &mut copy)?;
        let copy = copy.into_flattened();
        assert!(
            copy[HEADER_WORDS..].iter().all(|&word| word >> 32 == key && word == copy[HEADER_WORDS]),
            "it is torn"
        );
        Some((slot, copy))
    }

    #[test]
    fn rule_632_racing_writers_leave_only_whole_records() {
        let region = &region(16 << 10);
        let race = |seed| {
            let (mut random, mut found) = (fastrand::Rng::with_seed(seed), 0);
            for version in 0..200_000 {
                let key = random.u64(..40);
                match get(region, key).filter(|_| random.u8(..8) > 0) {
                    Some((slot, mut copy)) => {
                        copy.fill(key << 32 | u64::from(version));
                        Ring::of(region).unwrap().write_back(hash(key), slot, copy.as_chunks_mut().0);
                        found += 1;
                    }
                    None => put(region, key, version, random.usize(1..100)),
                }
            }
            assert!(found > 1000);
        };
        std::thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || race(seed))));
    }

    /// That covers whatever a writer may leave that dies, or that thaws a lap later.
    #[test]
    fn rule_632_any_words_anywhere_cost_only_records() {
        let (region, mut random) = (&region(16 << 10), fastrand::Rng::with_seed(1));
        for version in 0..50_000 {
            let Ring { counters, index, log, .. } = Ring::of(region).unwrap();
            let words = [&counters[..], index.as_flattened(), log.as_flattened()][random.usize(..20).min(2)];
            words[random.usize(..words.len())].store(random.u64(..) >> random.u32(..64), Relaxed);
            get(region, random.u64(..40));
            let key = random.u64(..40);
            put(region, key, version, random.usize(1..100));
            assert!(get(region, key).is_some_and(|(_, copy)| copy[HEADER_WORDS] as u32 == version));
        }
    }

    #[test]
    fn rule_632_a_record_is_lost_with_any_one_bit_or_if_two_of_its_words_or_lines_change_places() {
        let region = &region(16 << 10);
        let mut record: Vec<CopiedLine> =
            (0..4).map(|line| std::array::from_fn(|at| 8 * line + at as u64)).collect();
        let mut ring = Ring::of(region).unwrap();
        ring.append(hash(1), &mut record);
        let slot = ring.find(hash(1)).unwrap();
        let is_taken = |change: &dyn Fn(&mut [u64])| {
            let mut changed = record.clone().into_flattened();
            change(&mut changed);
            let words = ring.log[slot.position().line()..].as_flattened();
            words.iter().zip(changed).for_each(|(word, new)| word.store(new, Relaxed));
            ring.copy(hash(1), slot, &mut Vec::new()).is_some()
        };
        for at in 0..32 {
            assert!((0..64).all(|bit| !is_taken(&|words| words[at] ^= 1 << bit)));
            assert!((0..at).all(|other| !is_taken(&|words| words.swap(at, other))));
        }
        assert!(!is_taken(&|words| words[16..].rotate_left(LINE_WORDS)) && is_taken(&|_| {}));
    }

    #[test]
    fn few_recent_records_are_lost_however_often_the_log_has_wrapped() {
        let region = &region(8 << 20);
        for first in (0..600_000).step_by(10_000) {
            (first..first + 10_000).for_each(|key| put(region, key, 0, 50));
            assert!((first..first + 10_000).filter(|&key| get(region, key).is_none()).count() < 100);
        }
    }
}
