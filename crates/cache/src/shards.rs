use hashbrown::HashTable;
use hence_lattice::Tag;

const SHARDS: usize = 256;

/// A table by [`Tag`], in pieces. Growing one table of a million entries would stall its thread
/// for longer than a read may take.
pub struct Shards<T> {
    tables: Box<[HashTable<(Tag, T)>; SHARDS]>,
    /// Tags can be chosen by users; positions must not be.
    seed: u64,
    len: usize,
    /// Where [`Shards::sweep`] has got to: a table and a bucket.
    hand: (usize, usize),
}

/// Every bit of a tag counts, since users can choose ids whose tags share any part.
#[inline]
fn scatter(seed: u64, tag: Tag) -> u64 {
    let fold = |word: u64| {
        let product = u128::from(word ^ seed) * 0x9e37_79b9_7f4a_7c15;
        (product >> 64) as u64 ^ product as u64
    };
    fold(fold(tag.0))
}

/// Uses bits that the tables themselves do not. The first table gets twice the share of the last, so that they
/// come to double one at a time, and not all within a few thousand insertions.
#[inline]
fn shard(hash: u64) -> usize {
    let fraction = (hash >> 40) & 0xffff;
    let skewed = (2 * fraction + ((fraction * fraction) >> 16)) / 3;
    (skewed as usize * SHARDS) >> 16
}

impl<T> Shards<T> {
    /// How many tables it is in.
    pub const TABLES: usize = SHARDS;

    pub fn new(seed: u64) -> Self {
        Shards { tables: Box::new(std::array::from_fn(|_| HashTable::new())), seed, len: 0, hand: (0, 0) }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn get(&self, tag: Tag) -> Option<&T> {
        let hash = scatter(self.seed, tag);
        self.tables[shard(hash)].find(hash, |held| held.0 == tag).map(|held| &held.1)
    }

    /// Starts loading the entries that probably have these tags.
    #[inline]
    pub fn prefetch(&self, tags: &[Tag]) {
        for hash in tags.iter().map(|&tag| scatter(self.seed, tag)) {
            self.tables[shard(hash)].iter_hash(hash).take(1).for_each(hence_lattice::prefetch);
        }
    }

    pub fn get_mut(&mut self, tag: Tag) -> Option<&mut T> {
        let hash = scatter(self.seed, tag);
        self.tables[shard(hash)].find_mut(hash, |held| held.0 == tag).map(|held| &mut held.1)
    }

    pub fn get_or_insert_with(&mut self, tag: Tag, make: impl FnOnce() -> T) -> &mut T {
        let (seed, hash) = (self.seed, scatter(self.seed, tag));
        let entry = self.tables[shard(hash)].entry(hash, |held| held.0 == tag, |held| scatter(seed, held.0));
        let held = entry.or_insert_with(|| {
            self.len += 1;
            (tag, make())
        });
        &mut held.into_mut().1
    }

    pub fn remove(&mut self, tag: Tag) -> Option<T> {
        let hash = scatter(self.seed, tag);
        let ((_, value), _) = self.tables[shard(hash)].find_entry(hash, |held| held.0 == tag).ok()?.remove();
        self.len -= 1;
        Some(value)
    }

    pub fn clear(&mut self) {
        *self = Shards::new(self.seed);
    }

    /// Goes on round the tables for `buckets` buckets, and removes the entries that are not to be kept. A table
    /// that is left mostly empty is shrunk, which ends the call. Returns how many tables it came to the end of.
    pub fn retain_some(&mut self, buckets: usize, mut keep: impl FnMut(Tag, &mut T) -> bool) -> usize {
        let mut ended = 0;
        for _ in 0..buckets {
            let (index, bucket) = self.hand;
            let table = &mut self.tables[index];
            if let Ok(mut entry) = table.get_bucket_entry(bucket) {
                let (tag, value) = entry.get_mut();
                if !keep(*tag, value) {
                    entry.remove();
                    self.len -= 1;
                }
            }
            self.hand = (index, bucket + 1);
            if bucket + 1 >= table.num_buckets() {
                self.hand = ((index + 1) % SHARDS, 0);
                ended += 1;
                if table.len() < table.num_buckets() / 8 {
                    table.shrink_to(2 * table.len(), |held| scatter(self.seed, held.0));
                    break;
                }
            }
        }
        ended
    }

    /// The next entry, going round and round. `None` only if there are none.
    pub fn sweep(&mut self) -> Option<(Tag, &mut T)> {
        if self.is_empty() {
            return None;
        }
        loop {
            let (table, bucket) = self.hand;
            let last = bucket + 1 >= self.tables[table].num_buckets();
            self.hand = if last { ((table + 1) % SHARDS, 0) } else { (table, bucket + 1) };
            if self.tables[table].get_bucket(bucket).is_some() {
                return self.tables[table].get_bucket_mut(bucket).map(|held| (held.0, &mut held.1));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tags_that_share_a_half_are_spread_out() {
        for shift in [0, 32] {
            let buckets = (0..1000).map(|half| scatter(1, Tag(half << shift)) & 0xffff);
            assert!(std::collections::BTreeSet::from_iter(buckets).len() > 900);
        }
    }

    #[test]
    fn tables_double_at_different_times() {
        let (mut shards, mut rng) = (Shards::new(1), fastrand::Rng::with_seed(1));
        let buckets = |shards: &Shards<()>| shards.tables.iter().map(HashTable::num_buckets).sum::<usize>();
        for batch in 0..200 {
            let before = buckets(&shards);
            (0..10_000).for_each(|_| *shards.get_or_insert_with(Tag(rng.u64(..)), || ()));
            assert!(batch < 50 || buckets(&shards) < before + before / 16, "in batch {batch}");
        }
    }
}
