//! Which keys a table lacks, told in one trip to memory.
//!
//! A table's index takes half a dozen trips to show that an id is absent, and knows nothing of families. So to look for
//! one key of a busy id read a block of every run. A table that lies over others therefore gets a Bloom filter as it is
//! written. All the keys of an id share one word of that.
//!
//! A filter is only in memory. A table that is opened has none, and neither has one for which there was no room.

use hence_lattice::Place;

use super::row::RowKey;

/// About one absent key in fifty then passes.
const KEYS_A_WORD: usize = 5;
const BITS_A_KEY: u32 = 4;

/// Says where in any filter a key is.
#[derive(Clone, Copy, PartialEq)]
pub struct Probe {
    word: u32,
    bits: u32,
}

impl Probe {
    /// That of the key which a row belongs to.
    #[inline]
    pub fn of(RowKey { place, family, .. }: RowKey) -> Probe {
        // A table's places have their upper bits in common, and not their lower.
        let bits = ((place.0 ^ family.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        Probe { word: place.0 as u32, bits }
    }

    #[inline]
    fn mask(self) -> u64 {
        (1..=BITS_A_KEY).fold(0, |mask, bit| mask | 1 << (self.bits >> (u32::BITS - 6 * bit) & 63))
    }
}

pub struct Filter(Box<[u64]>);

impl Filter {
    /// The memory that a filter of so many keys takes.
    pub fn weight_for(keys: usize) -> u64 {
        (size_of::<u64>() * (1 + keys / KEYS_A_WORD)) as u64
    }

    pub fn new(keys: &[Probe]) -> Filter {
        let mut filter = Filter(vec![0; Filter::weight_for(keys.len()) as usize / size_of::<u64>()].into());
        keys.iter().for_each(|key| filter.0[filter.position(key.word)] |= key.mask());
        filter
    }

    pub fn weight(&self) -> u64 {
        size_of_val(&*self.0) as u64
    }

    #[inline]
    fn position(&self, word: u32) -> usize {
        ((u64::from(word) * self.0.len() as u64) >> u32::BITS) as usize
    }

    /// Starts loading from memory what it knows of the keys at a place.
    #[inline]
    pub fn prefetch(&self, place: Place) {
        hence_lattice::prefetch(&self.0[self.position(place.0 as u32)]);
    }

    #[inline]
    pub fn may_have(&self, key: Probe) -> bool {
        self.0[self.position(key.word)] & key.mask() == key.mask()
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Kind};

    use super::*;

    #[test]
    fn it_has_all_its_keys_and_few_others_even_of_the_same_ids() {
        let probes = |name: &str, ids: std::ops::Range<u32>| {
            let family = Family::new("app", name, Kind::Set);
            // A table covers a small part of the places.
            let place = |id: u32| Place(Place::of(&id.to_string()).0 >> 20);
            Vec::from_iter(ids.map(|id| Probe::of(RowKey::new(place(id), b"", family))))
        };
        let own = probes("own", 0..10_000);
        let filter = Filter::new(&own);
        assert!(own.iter().all(|&key| filter.may_have(key)));
        for others in [probes("other", 0..10_000), probes("own", 10_000..20_000)] {
            assert!(others.iter().filter(|&&key| filter.may_have(key)).count() < 300);
        }
    }
}
