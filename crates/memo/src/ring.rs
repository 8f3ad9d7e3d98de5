//! Records by hash, in a fixed amount of memory: a circular log and an index of it, as in
//! [MICA](https://www.usenix.org/conference/nsdi14/technical-sessions/presentation/lim).
//!
//! Finding a record takes two trips to memory, and both can be started ahead. The index grows by
//! linear hashing, a bucket at a time, so that it never stalls and stays as dense as the log. A record that the
//! log's head reaches is dropped, unless it has been used since the head last passed.
//!
//! **Every slot of the index leads to the start of a whole record with that slot's hash.** Any record may be lost.

use bytemuck::{Pod, Zeroable};
use hence_cache::{Arena, HUGE_PAGE};

const LINE: usize = 64;
/// The part of the memory that the index may grow to.
const INDEX_SHARE: usize = 16;
/// A bucket that has yet to be split has up to twice as many, and one that is full drops a record.
const RECORDS_A_BUCKET: usize = 2;
/// Of one append, so that a log full of records in use stalls nobody.
const MAX_SECOND_CHANCES: usize = 16;
/// A smaller log is left on small pages, so that an executor with little to keep stays small.
const MIN_HUGE_BYTES: usize = HUGE_PAGE;
const LINES_BITS: u32 = 4;

type Bucket = [Slot; LINE / size_of::<Slot>()];

/// What is kept of a key's hash. Of two records that share one, only the later is found.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Hash(u32);

impl Hash {
    #[inline]
    pub fn new(whole: u64) -> Hash {
        Hash((whole >> (32 + LINES_BITS)) as u32)
    }
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Slot {
    /// The hash, and below it how many of the record's lines to prefetch. It is zero in an empty slot.
    hash_and_lines: u32,
    first_line: u32,
}

impl Slot {
    #[inline]
    fn hash(self) -> Hash {
        Hash(self.hash_and_lines >> LINES_BITS)
    }

    #[inline]
    fn lines(self) -> usize {
        self.hash_and_lines as usize % (1 << LINES_BITS)
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    hash: Hash,
    lines: u32,
    was_used: u64,
}

/// Where a record lies, until the next [`Ring::put`].
#[derive(Clone, Copy, PartialEq)]
pub struct Offset(usize);

pub struct Ring {
    index: Arena,
    buckets: usize,
    max_buckets: usize,
    records: usize,
    log: Arena,
    capacity: usize,
    /// Huge pages have been asked for up to here.
    prepared: usize,
    /// This lap's records end here.
    head: usize,
    /// What is left of the last lap's.
    older: std::ops::Range<usize>,
}

impl Ring {
    /// The memory is taken as it is used. `None` if it is too little, or cannot be had.
    pub fn new(bytes: usize) -> Option<Ring> {
        let lines = (bytes / LINE).min(u32::MAX as usize);
        let buckets = Some(lines / INDEX_SHARE).filter(|&buckets| buckets > 0)?;
        let [index, log] = [buckets, lines - buckets].map(|lines| Arena::new(lines * LINE).ok());
        Some(Ring {
            index: index?,
            buckets: 1,
            max_buckets: buckets,
            records: 0,
            log: log?,
            capacity: (lines - buckets) * LINE,
            prepared: 0,
            head: 0,
            older: 0..0,
        })
    }

    pub fn bytes(&self) -> usize {
        self.buckets * LINE + self.head + self.older.len()
    }

    #[inline]
    fn place_of(&self, hash: Hash) -> usize {
        let span = self.buckets.next_power_of_two();
        let place = hash.0 as usize & (span - 1);
        if place < self.buckets { place } else { place - span / 2 }
    }

    #[inline]
    fn bucket(&self, hash: Hash) -> &Bucket {
        &bytemuck::cast_slice(&self.index)[self.place_of(hash)]
    }

    fn bucket_at(&mut self, place: usize) -> &mut Bucket {
        &mut bytemuck::cast_slice_mut(&mut self.index)[place]
    }

    /// Which slot of its bucket has this hash. A branch for each would be mispredicted.
    #[inline]
    fn way_of(&self, hash: Hash) -> Option<usize> {
        let is_match = |slot: &Slot| (slot.hash() == hash) & (slot.lines() > 0);
        let matches =
            self.bucket(hash).iter().rev().fold(0, |bits, slot| bits << 1 | u32::from(is_match(slot)));
        (matches != 0).then(|| matches.trailing_zeros() as usize)
    }

    #[inline]
    fn header(&mut self, Offset(at): Offset) -> &mut Header {
        bytemuck::from_bytes_mut(&mut self.log[at..at + size_of::<Header>()])
    }

    /// Says that [`Ring::find`] is about to be asked.
    #[inline]
    pub fn prefetch(&self, hash: Hash) {
        hence_lattice::prefetch(self.bucket(hash));
    }

    /// Also starts loading the record.
    #[inline]
    pub fn find(&self, hash: Hash) -> Option<Offset> {
        let slot = self.bucket(hash)[self.way_of(hash)?];
        let at = slot.first_line as usize * LINE;
        (0..slot.lines()).for_each(|line| hence_lattice::prefetch(&self.log[at + line * LINE]));
        Some(Offset(at))
    }

    /// A record's bytes, which are aligned to eight.
    #[inline]
    pub fn record(&mut self, offset: Offset) -> &mut [u8] {
        let end = offset.0 + self.header(offset).lines as usize * LINE;
        &mut self.log[offset.0 + size_of::<Header>()..end]
    }

    #[inline]
    pub fn note_use(&mut self, offset: Offset) {
        self.header(offset).was_used = 1;
    }

    /// Room for a record of at least `bytes`, in place of any with this hash. It must be under half of the memory.
    pub fn put(&mut self, hash: Hash, bytes: usize) -> &mut [u8] {
        let lines = (size_of::<Header>() + bytes).div_ceil(LINE);
        let held = self.find(hash);
        if let Some(held) =
            held.filter(|&held| (lines..2 * lines).contains(&(self.header(held).lines as usize)))
        {
            self.note_use(held);
            return self.record(held);
        }
        self.forget(hash);
        self.make_room(lines * LINE);
        self.prepare();
        let offset = Offset(self.head);
        *self.header(offset) = Header { hash, lines: lines as u32, was_used: held.is_some().into() };
        self.publish();
        self.record(offset)
    }

    /// Keeps huge pages ahead of the log and the index. On small ones, each prefetch waits for a walk of the page tables.
    fn prepare(&mut self) {
        let ahead = |end: usize| (end + HUGE_PAGE / 2).next_multiple_of(HUGE_PAGE);
        if self.head >= MIN_HUGE_BYTES && ahead(self.head) > self.prepared {
            self.log.prepare(std::mem::replace(&mut self.prepared, ahead(self.head))..self.prepared);
            self.index.prepare(0..ahead(self.buckets * LINE));
        }
    }

    fn make_room(&mut self, bytes: usize) {
        let mut second_chances = 0..MAX_SECOND_CHANCES;
        while self.head + bytes > if self.older.is_empty() { self.capacity } else { self.older.start } {
            if self.older.is_empty() {
                assert!(self.head > 0, "a record fits in an empty log");
                self.older = 0..std::mem::take(&mut self.head);
            }
            let oldest = Offset(self.older.start);
            let Header { hash, lines, was_used } = *self.header(oldest);
            self.older.start += lines as usize * LINE;
            if self.find(hash) != Some(oldest) {
                continue;
            }
            self.forget(hash);
            if was_used != 0 && second_chances.next().is_some() {
                self.header(oldest).was_used = 0;
                self.log.copy_within(oldest.0..self.older.start, self.head);
                self.publish();
            }
        }
    }

    fn forget(&mut self, hash: Hash) {
        if let Some(way) = self.way_of(hash) {
            self.bucket_at(self.place_of(hash))[way] = Slot::default();
            self.records -= 1;
        }
    }

    /// Indexes the record at the head, whose hash has no slot, and moves the head past it.
    fn publish(&mut self) {
        if self.records >= self.buckets * RECORDS_A_BUCKET && self.buckets < self.max_buckets {
            self.split();
        }
        let Header { hash, lines, .. } = *self.header(Offset(self.head));
        let first_line = (self.head / LINE) as u32;
        self.head += lines as usize * LINE;
        let bucket = self.bucket_at(self.place_of(hash));
        // An empty slot, or else that of the record which the head will reach first.
        let slot =
            bucket.iter_mut().min_by_key(|it| (it.lines() > 0, it.first_line.wrapping_sub(first_line)));
        let hash_and_lines = hash.0 << LINES_BITS | lines.min((1 << LINES_BITS) - 1);
        let replaced =
            std::mem::replace(slot.expect("a bucket has slots"), Slot { hash_and_lines, first_line });
        self.records += usize::from(replaced.lines() == 0);
    }

    fn split(&mut self) {
        let new = self.buckets;
        self.buckets += 1;
        let old = new - self.buckets.next_power_of_two() / 2;
        for (way, slot) in std::mem::take(self.bucket_at(old)).into_iter().enumerate() {
            if slot.lines() > 0 {
                self.bucket_at(self.place_of(slot.hash()))[way] = slot;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(key: u64) -> Hash {
        Hash::new(hence_lattice::Place::of(&key.to_string()).0 * u64::from(key > 0))
    }

    #[test]
    fn what_is_found_is_what_was_put_last() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let bytes = random.usize(1 << 10..200 << 10);
            let (mut ring, mut model, mut found) = (Ring::new(bytes).unwrap(), vec![Vec::new(); 500], 0);
            for _ in 0..20_000 {
                let key = random.usize(..model.len());
                if random.bool() {
                    model[key] = vec![random.u8(..); random.usize(1..bytes / 16) >> random.u8(..6)];
                    ring.put(hash(key as u64), model[key].len())[..model[key].len()]
                        .copy_from_slice(&model[key]);
                } else if let Some(offset) = ring.find(hash(key as u64)) {
                    assert!(ring.record(offset).starts_with(&model[key]), "seed {seed}");
                    ring.note_use(offset);
                    found += 1;
                }
                assert!(ring.bytes() <= bytes);
            }
            assert!(found > 100, "seed {seed}");
        }
    }

    #[test]
    fn few_records_are_lost_while_there_is_room() {
        let mut ring = Ring::new(64 << 20).unwrap();
        (0..100_000).for_each(|key| _ = ring.put(hash(key), 400));
        assert!((0..100_000).filter(|&key| ring.find(hash(key)).is_none()).count() < 1000);
    }
}
