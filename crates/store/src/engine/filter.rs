//! Which keys a table lacks, told in one trip to memory.
//!
//! A table's index takes half a dozen trips to show that an id is absent, and knows nothing of families. So to look for
//! one key of a busy id read a block of every run. A table that lies over others therefore gets a Bloom filter as it is
//! written. All the keys of an id share one word of that. The elements of large sets and maps are in it too, unless they are very
//! many: every run has a head of a busy one, and few have any given element.
//!
//! A filter is only in memory. A table that is opened has none, and neither has one for which there was no room.

use hence_lattice::{Kind, Place};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::row::RowKey;

/// About one absent key in fifty then passes.
const KEYS_A_WORD: usize = 5;
const BITS_A_KEY: u32 = 4;
/// A filter has at most so many elements, which would otherwise take the room of other tables' keys.
const MAX_ELEMENTS: usize = 1 << 17;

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

    /// That of a row which is an element of a set or a map.
    #[inline]
    pub fn of_element(RowKey { place, family, part, .. }: RowKey) -> Option<Probe> {
        let name = part.filter(|_| matches!(family.kind(), Kind::Set | Kind::Map))?;
        let hash = xxh3_64_with_seed(name, place.0 ^ family.0);
        Some(Probe { word: hash as u32, bits: (hash >> 32) as u32 })
    }

    #[inline]
    fn mask(self) -> u64 {
        (1..=BITS_A_KEY).fold(0, |mask, bit| mask | 1 << (self.bits >> (u32::BITS - 6 * bit) & 63))
    }
}

/// Collects what a filter is to have, as its table is written.
#[derive(Default)]
pub struct FilterBuilder {
    keys: Vec<Probe>,
    elements: Vec<Probe>,
    lacks_elements: bool,
}

impl FilterBuilder {
    #[inline]
    pub fn note(&mut self, row: RowKey) {
        if self.keys.last() != Some(&Probe::of(row)) {
            self.keys.push(Probe::of(row));
        }
        if !self.lacks_elements
            && let Some(element) = Probe::of_element(row)
        {
            self.elements.push(element);
            if self.elements.len() > MAX_ELEMENTS {
                (self.elements, self.lacks_elements) = (Vec::new(), true);
            }
        }
    }

    fn words(&self) -> usize {
        1 + (self.keys.len() + self.elements.len()) / KEYS_A_WORD
    }

    /// The memory that its filter will take.
    pub fn weight(&self) -> u64 {
        (size_of::<u64>() * self.words()) as u64
    }

    pub fn finish(self) -> Filter {
        let mut filter = Filter { words: vec![0; self.words()].into(), lacks_elements: self.lacks_elements };
        self.keys
            .iter()
            .chain(&self.elements)
            .for_each(|it| filter.words[filter.position(it.word)] |= it.mask());
        filter
    }
}

pub struct Filter {
    words: Box<[u64]>,
    lacks_elements: bool,
}

impl Filter {
    pub fn weight(&self) -> u64 {
        size_of_val(&*self.words) as u64
    }

    #[inline]
    fn position(&self, word: u32) -> usize {
        ((u64::from(word) * self.words.len() as u64) >> u32::BITS) as usize
    }

    /// Starts loading from memory what it knows of the keys at a place.
    #[inline]
    pub fn prefetch(&self, place: Place) {
        hence_lattice::prefetch(&self.words[self.position(place.0 as u32)]);
    }

    #[inline]
    pub fn may_have(&self, key: Probe) -> bool {
        self.words[self.position(key.word)] & key.mask() == key.mask()
    }

    #[inline]
    pub fn may_have_element(&self, element: Probe) -> bool {
        self.lacks_elements || self.may_have(element)
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Kind};

    use super::*;

    #[test]
    fn it_has_all_its_keys_and_few_others_even_of_the_same_ids() {
        let keys = |name: &str, ids: std::ops::Range<u32>| {
            let family = Family::new("app", name, Kind::Set);
            // A table covers a small part of the places.
            let place = |id: u32| Place(Place::of(&id.to_string()).0 >> 20);
            Vec::from_iter(ids.map(|id| RowKey::new(place(id), b"", family)))
        };
        let own = keys("own", 0..10_000);
        let mut builder = FilterBuilder::default();
        own.iter().for_each(|&key| builder.note(key));
        let filter = builder.finish();
        assert!(own.iter().all(|&key| filter.may_have(Probe::of(key))));
        for others in [keys("other", 0..10_000), keys("own", 10_000..20_000)] {
            assert!(others.iter().filter(|&&key| filter.may_have(Probe::of(key))).count() < 300);
        }
    }

    #[test]
    fn it_has_all_its_elements_and_few_others_unless_they_are_too_many_to_keep() {
        let head = RowKey::head(Place(1), Family::new("app", "members", Kind::Set), "id");
        for count in [1000, MAX_ELEMENTS + 1] {
            let mut builder = FilterBuilder::default();
            (0..count).for_each(|name| builder.note(head.with_part(&name.to_be_bytes())));
            let filter = builder.finish();
            let may_have = |name: &usize| {
                filter.may_have_element(Probe::of_element(head.with_part(&name.to_be_bytes())).unwrap())
            };
            assert!((0..count).all(|name| may_have(&name)) && filter.weight() < 2000);
            assert!(count > MAX_ELEMENTS || (count..2 * count).filter(may_have).count() < 50);
        }
    }
}
