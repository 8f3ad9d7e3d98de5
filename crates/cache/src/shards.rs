use hashbrown::HashTable;
use lattice::Tag;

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

/// Keys with one id are mostly read together, so they start from the same bucket and lie side by
/// side. The top seven bits, by which a table tells neighbours apart, still differ.
#[inline]
fn scatter(seed: u64, tag: Tag) -> u64 {
    let product = u128::from(tag.of_id_alone() ^ seed) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64 ^ (tag.0 & 0x7f << 57)
}

/// Uses bits that the tables themselves do not.
#[inline]
fn shard(hash: u64) -> usize {
    (hash >> 40) as usize % SHARDS
}

impl<T> Shards<T> {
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
            self.tables[shard(hash)].iter_hash(hash).take(1).for_each(lattice::prefetch);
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

    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.tables.iter().flatten().map(|held| held.0)
    }

    pub fn clear(&mut self) {
        *self = Shards::new(self.seed);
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
