//! Where the segments of tables' indexes are kept in memory.
//!
//! A lookup needs a segment of every run, and to find one in a shared cache takes a lock and four trips to memory.
//! So a table **pins** the segments that are read while there is room, for as long as it lives. Half of the memory
//! is for those, and the other half is a cache of the rest. Tables' filters may take a quarter of it first.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use super::filter::{Filter, FilterBuilder};
use super::index::Segment;

/// Filters take at most this part of the memory.
const FILTERS_SHARE: u64 = 4;

/// The number of a table, and of a segment in it.
type SegmentId = (u64, usize);

/// The memory that all the tables of an engine share.
pub struct IndexCache {
    unpinned: Cache<SegmentId, Arc<Segment>, ByWeight, FxBuildHasher>,
    capacity: AtomicU64,
    /// Filters count as pinned too.
    pinned_bytes: AtomicU64,
    filter_bytes: AtomicU64,
}

/// Has the cache count bytes.
#[derive(Clone)]
struct ByWeight;

impl Weighter<SegmentId, Arc<Segment>> for ByWeight {
    fn weight(&self, _: &SegmentId, segment: &Arc<Segment>) -> u64 {
        segment.weight() as u64
    }
}

impl IndexCache {
    /// Makes a cache of this size, which behaves alike on every machine.
    pub fn new(bytes: u64) -> IndexCache {
        let mut options = OptionsBuilder::new();
        options.weight_capacity(bytes / 2).estimated_items_capacity(1 + bytes as usize / 8192).shards(4);
        let options = options.build().expect("they are complete");
        IndexCache {
            unpinned: Cache::with_options(options, ByWeight, FxBuildHasher, Default::default()),
            capacity: AtomicU64::new(bytes),
            pinned_bytes: AtomicU64::new(0),
            filter_bytes: AtomicU64::new(0),
        }
    }

    /// The memory that segments take, pinned or not.
    pub fn weight(&self) -> u64 {
        self.unpinned.weight() + self.pinned_bytes.load(Relaxed)
    }

    /// Bounds the weight. What is pinned already stays, and the cache makes room for it.
    pub fn set_capacity(&self, bytes: u64) {
        self.capacity.store(bytes, Relaxed);
        self.unpinned.set_capacity(bytes.saturating_sub(self.pinned_bytes.load(Relaxed).max(bytes / 2)));
    }
}

/// Those of one table's segments that are in memory.
pub struct Segments {
    cache: Arc<IndexCache>,
    table: u64,
    pinned: Box<[OnceLock<Arc<Segment>>]>,
    filter: Option<Filter>,
}

impl Segments {
    /// Begins with none of the table's `count` segments.
    pub fn new(cache: Arc<IndexCache>, table: u64, count: usize) -> Segments {
        Segments { cache, table, pinned: (0..count).map(|_| OnceLock::new()).collect(), filter: None }
    }

    /// Gives the table a filter, if there is room. The cache makes way for it at the next commit.
    pub fn add_filter(&mut self, builder: FilterBuilder) {
        let (cache, weight) = (&self.cache, builder.weight());
        if cache.filter_bytes.load(Relaxed) + weight <= cache.capacity.load(Relaxed) / FILTERS_SHARE {
            cache.filter_bytes.fetch_add(weight, Relaxed);
            cache.pinned_bytes.fetch_add(weight, Relaxed);
            self.filter = Some(builder.finish());
        }
    }

    #[inline]
    pub fn filter(&self) -> Option<&Filter> {
        self.filter.as_ref()
    }

    /// The memory that it takes with no segments.
    pub fn weight(&self) -> usize {
        size_of_val(&*self.pinned)
    }

    /// A segment, if there is such a one and it is pinned.
    #[inline]
    pub fn pinned(&self, number: usize) -> Option<&Arc<Segment>> {
        self.pinned.get(number)?.get()
    }

    /// Starts loading from memory whether a segment is pinned.
    #[inline]
    pub fn prefetch(&self, number: usize) {
        self.pinned.get(number).into_iter().for_each(hence_lattice::prefetch);
    }

    /// A segment, if it is pinned or cached.
    pub fn get(&self, number: usize) -> Option<Arc<Segment>> {
        self.pinned(number).cloned().or_else(|| self.cache.unpinned.get(&(self.table, number)))
    }

    /// Pins a segment if there is room, and otherwise caches it.
    pub fn insert(&self, number: usize, segment: Arc<Segment>) {
        let (cache, weight) = (&self.cache, segment.weight() as u64);
        if cache.pinned_bytes.load(Relaxed) + weight > cache.capacity.load(Relaxed) / 2 {
            cache.unpinned.insert((self.table, number), segment);
        } else if self.pinned[number].set(segment).is_ok() {
            cache.pinned_bytes.fetch_add(weight, Relaxed);
        }
    }
}

impl Drop for Segments {
    fn drop(&mut self) {
        let weight = self.filter.as_ref().map_or(0, Filter::weight);
        self.cache.filter_bytes.fetch_sub(weight, Relaxed);
        self.cache.pinned_bytes.fetch_sub(weight, Relaxed);
        for (number, pinned) in self.pinned.iter().enumerate() {
            self.cache.unpinned.remove(&(self.table, number));
            self.cache.pinned_bytes.fetch_sub(pinned.get().map_or(0, |it| it.weight() as u64), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::Place;

    use super::*;
    use crate::engine::RowKeyBuf;
    use crate::engine::index::SegmentBuilder;

    #[test]
    fn half_of_the_memory_is_pinned_until_its_table_goes() {
        let mut builder = SegmentBuilder::default();
        builder.note(Place(1));
        builder.end_block(100, &RowKeyBuf::default());
        let segment = Arc::new(builder.finish().unwrap().0);
        let capacity = 200 * segment.weight() as u64;
        let cache = Arc::new(IndexCache::new(capacity));
        for table in 0..2 {
            let segments = Segments::new(cache.clone(), table, 1000);
            (0..1000).for_each(|number| segments.insert(number, segment.clone()));
            assert_eq!((0..1000).filter_map(|number| segments.pinned(number)).count(), 100);
            assert!(capacity * 3 / 4 < cache.weight() && cache.weight() <= capacity);
        }
        assert_eq!(cache.weight(), 0);
    }
}
