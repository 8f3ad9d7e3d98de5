//! Which table may hold a key's receipt: one index in memory over all of a replica's tables.
//!
//! It is a [linear hash table] of fingerprints, so a look-up reads one bucket however many receipts
//! there are, and it grows by splitting one bucket at a time. An entry takes six bytes: a part of the
//! key's hash, and the number of its table. The entries of a table that has gone are passed over,
//! until a sweep that goes round the buckets removes them.
//!
//! [linear hash table]: https://en.wikipedia.org/wiki/Linear_hashing

use hence_causal::Time;

/// With 36 million receipts, one new key in 1,900 has the fingerprint of another, and reads a block in vain.
pub const FINGERPRINT_BITS: u32 = 36;
/// A fingerprint's lowest bits are not stored, as they are part of its bucket's number.
const IMPLIED_BITS: u32 = 10;
/// A table is a megabyte of receipts or more of records, so these number terabytes.
const NUMBER_BITS: u32 = 48 - (FINGERPRINT_BITS - IMPLIED_BITS);
/// The mean number of entries in a bucket.
const BUCKET_LOAD: usize = 128;
/// A full bucket grows by this many entries.
const BUCKET_GROWTH: usize = 16;
/// The sweep rests while no more than one entry in this many is dead.
const DEAD_SHARE: usize = 16;
/// The sweep looks at about this many entries in one call, besides those that new tables pay for.
const SWEEP_STEP: usize = 1 << 16;

/// What the index calls a table. The number of one that has gone is used again only millions of tables later.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Number(u32);

#[derive(Default)]
pub struct Index {
    buckets: Vec<Vec<Entry>>,
    /// How many entries the buckets hold, and how many of those are of tables that have gone.
    entries: usize,
    dead: usize,
    tables: hence_wire::Table<Number, Indexed>,
    last_number: u32,
    /// The bucket that was swept last.
    swept: usize,
    /// How many entries all look-ups, splits and sweeps have gone over.
    pub steps: u64,
}

struct Indexed {
    /// The end of the table's stretch.
    end: Time,
    entries: usize,
}

#[derive(Clone, Copy)]
struct Entry([u8; 6]);

impl Entry {
    fn new(fingerprint: u64, number: Number) -> Entry {
        let [low @ .., _, _] =
            (fingerprint >> IMPLIED_BITS << NUMBER_BITS | u64::from(number.0)).to_le_bytes();
        Entry(low)
    }

    #[inline]
    fn bits(self) -> u64 {
        let mut bytes = [0; 8];
        bytes[..6].copy_from_slice(&self.0);
        u64::from_le_bytes(bytes)
    }

    /// Its fingerprint, with zeros for the implied bits.
    #[inline]
    fn fingerprint(self) -> u64 {
        self.bits() >> NUMBER_BITS << IMPLIED_BITS
    }

    #[inline]
    fn number(self) -> Number {
        Number(self.bits() as u32 % (1 << NUMBER_BITS))
    }
}

impl Index {
    /// Adds the keys of the table that ends at `end`. The work is in proportion to their number.
    pub fn insert(&mut self, end: Time, fingerprints: &[u64]) -> Number {
        let mut numbers =
            (1..=1 << NUMBER_BITS).map(|step| Number((self.last_number + step) % (1 << NUMBER_BITS)));
        let number = numbers.find(|it| !self.tables.contains_key(it)).expect("there are too many tables");
        self.last_number = number.0;
        self.tables.insert(number, Indexed { end, entries: fingerprints.len() });
        self.sweep_up_to(DEAD_SHARE * fingerprints.len());

        self.entries += fingerprints.len();
        if self.buckets.is_empty() {
            self.buckets.resize_with(1 << IMPLIED_BITS, Vec::new);
        }
        while self.buckets.len() * BUCKET_LOAD < self.entries {
            self.split();
        }
        for &fingerprint in fingerprints {
            let place = self.place(fingerprint);
            let bucket = &mut self.buckets[place];
            if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(BUCKET_GROWTH);
            }
            bucket.push(Entry::new(fingerprint, number));
        }
        number
    }

    /// Takes a table out. Its entries go later.
    pub fn remove(&mut self, number: Number) {
        self.dead += self.tables.remove(&number).map_or(0, |table| table.entries);
    }

    /// The ends of the tables that may hold a key, newest first.
    pub fn find(&mut self, fingerprint: u64) -> Vec<Time> {
        if self.buckets.is_empty() {
            return Vec::new();
        }
        let bucket = &self.buckets[self.place(fingerprint)];
        self.steps += bucket.len() as u64;
        let stored = fingerprint >> IMPLIED_BITS << IMPLIED_BITS;
        let matches = bucket.iter().filter(|entry| entry.fingerprint() == stored);
        let mut ends =
            Vec::from_iter(matches.filter_map(|entry| Some(self.tables.get(&entry.number())?.end)));
        ends.sort_unstable_by(|one, other| other.cmp(one));
        ends
    }

    /// Removes some of the entries of tables that have gone.
    pub fn sweep(&mut self) {
        self.sweep_up_to(SWEEP_STEP);
    }

    fn sweep_up_to(&mut self, mut budget: usize) {
        while budget > 0 && self.dead * DEAD_SHARE > self.entries {
            self.swept = (self.swept + 1) % self.buckets.len();
            let bucket = &mut self.buckets[self.swept];
            let before = bucket.len();
            bucket.retain(|entry| self.tables.contains_key(&entry.number()));
            bucket.shrink_to(bucket.len().next_multiple_of(BUCKET_GROWTH));
            self.entries -= before - bucket.len();
            self.dead -= before - bucket.len();
            self.steps += before as u64;
            budget = budget.saturating_sub(before.max(1));
        }
    }

    /// The bucket of a fingerprint. One that has been split in this round goes by one more bit than the rest.
    fn place(&self, fingerprint: u64) -> usize {
        let span = self.buckets.len().next_power_of_two();
        let place = fingerprint as usize % span;
        if place < self.buckets.len() { place } else { place - span / 2 }
    }

    /// Adds a bucket, which takes half of the entries of an older one.
    fn split(&mut self) {
        let bit = 1 << self.buckets.len().ilog2();
        let older = self.buckets.len() - bit;
        let entries = std::mem::take(&mut self.buckets[older]);
        self.steps += entries.len() as u64;
        let (stay, go): (Vec<_>, Vec<_>) = entries.iter().partition(|it| it.fingerprint() & bit as u64 == 0);
        // Copies have no room to spare.
        self.buckets[older] = stay.to_vec();
        self.buckets.push(go.to_vec());
    }
}

#[cfg(test)]
mod tests {
    use hence_simnet::Random;

    use super::*;

    const KEYS: usize = 5000;

    fn keys(table: u64) -> Vec<u64> {
        let mut random = Random::new(table);
        (0..KEYS).map(|_| random.bits() % (1 << FINGERPRINT_BITS)).collect()
    }

    fn bytes(index: &Index) -> usize {
        index.buckets.iter().map(|bucket| size_of_val(bucket) + size_of::<Entry>() * bucket.capacity()).sum()
    }

    #[test]
    fn it_finds_every_live_key_with_bounded_work_and_memory_as_tables_come_and_go() {
        const LIVE: u64 = 200;
        // The numbers wrap round on the way.
        let mut index = Index { last_number: (1 << NUMBER_BITS) - 300, ..Index::default() };
        let mut numbers = std::collections::VecDeque::new();
        for table in 0..4 * LIVE {
            let before = index.steps;
            numbers.push_back(index.insert(Time(table), &keys(table)));
            assert!(index.steps - before < 20 * KEYS as u64, "adding table {table} is a long pause");
            if let Some(oldest) = table.checked_sub(LIVE) {
                index.remove(numbers.pop_front().unwrap());
                assert!(index.find(keys(oldest)[0]).is_empty());
                assert!(bytes(&index) < 8 * LIVE as usize * KEYS, "{} bytes", bytes(&index));
            }
        }
        assert!(index.buckets.iter().all(|bucket| bucket.len() < 3 * BUCKET_LOAD));
        for table in 3 * LIVE..4 * LIVE {
            assert!(keys(table).into_iter().all(|key| index.find(key).contains(&Time(table))));
        }

        numbers.into_iter().for_each(|number| index.remove(number));
        (0..20).for_each(|_| index.sweep());
        assert_eq!((index.entries, index.dead), (0, 0));
        assert!(bytes(&index) < LIVE as usize * KEYS / 4);
    }
}
