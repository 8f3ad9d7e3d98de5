//! Which block of a table has a key, or that none has, told in one trip to memory.
//!
//! A table's index takes half a dozen trips to find an id, and knows nothing of families. So to look for one key of a
//! busy id read a block of every run. A table that lies over others therefore gets a **locator** as it is written: a hash
//! table of its keys' fingerprints, each with its block. All the keys of an id begin in one line of that.
//!
//! **It never misses a key that the table has.** About one absent key in a thousand is sent to some block, in vain.
//!
//! A locator is only in memory. A table that is opened has none, and neither has one for which there was no room.

use std::ops::Range;

use hence_lattice::{Place, prefetch};

use super::row::RowKey;

const SLOTS_A_LINE: usize = 16;
/// One line in ten is then full, and goes on in the next.
const KEYS_A_LINE: usize = 11;
/// Only ids that were chosen to collide fill so many in a row. Their table gets no locator.
const MAX_FULL_LINES: usize = 64;
/// A slot has a fingerprint, which is never zero, above the number of a block.
const BLOCK_BITS: u32 = 18;
/// In place of a number, for an id that has several blocks.
const NO_BLOCK: u32 = (1 << BLOCK_BITS) - 1;
/// So many keys' lines are fetched from memory together.
const AHEAD: usize = 32;

/// Says where in any locator a key is.
#[derive(Clone, Copy)]
pub struct Probe {
    line: u32,
    slot: u32,
}

impl Probe {
    /// That of the key which a row belongs to.
    #[inline]
    pub fn of(RowKey { place, family, .. }: RowKey) -> Probe {
        let hash = ((place.0 ^ family.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        // A table's places have their upper bits in common, and not their lower.
        Probe { line: place.0 as u32, slot: (hash >> BLOCK_BITS).max(1) << BLOCK_BITS }
    }

    #[inline]
    fn matches(self, slot: u32) -> bool {
        (self.slot ^ slot) >> BLOCK_BITS == 0
    }
}

/// What a locator says of a key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Absent,
    /// If the table has the key, all the rows of its id are in the block with this number.
    Block(u32),
    /// The index must be asked.
    Unknown,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u32; SLOTS_A_LINE]);

pub struct Locator {
    lines: Box<[Line]>,
    blocks: Box<[Range<u32>]>,
}

impl Locator {
    pub fn weight(&self) -> u64 {
        (size_of_val(&*self.lines) + size_of_val(&*self.blocks)) as u64
    }

    #[inline]
    fn first_line(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.lines.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn line_after(&self, line: usize) -> usize {
        if line + 1 < self.lines.len() { line + 1 } else { 0 }
    }

    /// Returns `None` if it has to pass too many full lines.
    fn insert(&mut self, key: Probe) -> Option<()> {
        let mut line = self.first_line(key.line);
        for _ in 0..MAX_FULL_LINES {
            let slots = &mut self.lines[line].0;
            let used: usize = slots.iter().map(|&slot| usize::from(slot != 0)).sum();
            if let Some(free) = slots.get_mut(used) {
                *free = key.slot;
                return Some(());
            }
            line = self.line_after(line);
        }
        None
    }

    /// Starts loading from memory what it knows of the keys at a place, which may go on in a second line.
    #[inline]
    pub fn prefetch(&self, place: Place) {
        let first = self.first_line(place.0 as u32);
        prefetch(&self.lines[first..self.lines.len().min(first + 2)]);
    }

    /// It also starts loading the extent of the block that it names.
    #[inline]
    pub fn find(&self, key: Probe) -> Answer {
        let (mut line, mut matches, mut block) = (self.first_line(key.line), 0, 0);
        for _ in 0..MAX_FULL_LINES {
            let slots = &self.lines[line].0;
            for &slot in slots {
                matches += u32::from(key.matches(slot));
                block |= if key.matches(slot) { slot & NO_BLOCK } else { 0 };
            }
            if slots[SLOTS_A_LINE - 1] == 0 {
                break;
            }
            line = self.line_after(line);
        }
        match matches {
            0 => Answer::Absent,
            1 if block != NO_BLOCK => {
                prefetch(&self.blocks[block as usize]);
                Answer::Block(block)
            }
            _ => Answer::Unknown,
        }
    }

    /// Where a block lies in its table's file.
    #[inline]
    pub fn extent(&self, block: u32) -> Range<u64> {
        let Range { start, end } = self.blocks[block as usize];
        start.into()..end.into()
    }
}

/// Collects what a locator needs to know, as its table is written.
#[derive(Default)]
pub struct LocatorBuilder {
    keys: Vec<Probe>,
    blocks: Vec<Range<u32>>,
    /// The last place, where its keys begin, and whether it has several blocks.
    place: Option<Place>,
    first_key: usize,
    is_split: bool,
    /// Whether a block lies too far into the file to be listed.
    is_too_long: bool,
}

impl LocatorBuilder {
    /// Notes a row of the current block.
    #[inline]
    pub fn note(&mut self, row: RowKey) {
        let (key, block) = (Probe::of(row), self.blocks.len().min(NO_BLOCK as usize) as u32);
        if self.place.replace(row.place) != Some(row.place) {
            (self.first_key, self.is_split) = (self.keys.len(), false);
        }
        let own = &mut self.keys[self.first_key..];
        if !self.is_split && own.first().is_some_and(|first| first.slot & NO_BLOCK != block) {
            self.is_split = true;
            own.iter_mut().for_each(|key| key.slot |= NO_BLOCK);
        }
        if !own.last().is_some_and(|last| key.matches(last.slot)) {
            self.keys.push(Probe { slot: key.slot | if self.is_split { NO_BLOCK } else { block }, ..key });
        }
    }

    pub fn end_block(&mut self, extent: Range<u64>) {
        self.is_too_long |= extent.end > u32::MAX.into();
        self.blocks.push(extent.start as u32..extent.end as u32);
    }

    fn lines(&self) -> usize {
        1 + self.keys.len() / KEYS_A_LINE
    }

    /// The memory that its locator will take.
    pub fn weight(&self) -> u64 {
        (self.lines() * size_of::<Line>() + size_of_val(&*self.blocks)) as u64
    }

    pub fn finish(self) -> Option<Locator> {
        let lines = vec![Line::default(); self.lines()].into();
        let mut locator =
            Some(Locator { lines, blocks: self.blocks.into() }).filter(|_| !self.is_too_long)?;
        for keys in self.keys.chunks(AHEAD) {
            keys.iter().for_each(|key| prefetch(&locator.lines[locator.first_line(key.line)]));
            keys.iter().try_for_each(|&key| locator.insert(key))?;
        }
        Some(locator)
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Kind};

    use super::*;

    fn key(name: &str, id: u32) -> RowKey<'static> {
        // A table covers a small part of the places.
        RowKey::new(Place(Place::of(&id.to_string()).0 >> 20), b"", Family::new("app", name, Kind::Set))
    }

    fn locator<'a>(blocks: impl IntoIterator<Item = &'a [RowKey<'a>]>) -> Option<Locator> {
        let mut builder = LocatorBuilder::default();
        for (number, rows) in (0..).zip(blocks) {
            rows.iter().for_each(|&row| builder.note(row));
            builder.end_block(100 * number..100 * number + 90);
        }
        let weight = builder.weight();
        builder.finish().inspect(|locator| assert_eq!(locator.weight(), weight))
    }

    #[test]
    fn it_has_the_blocks_of_all_its_keys_and_of_few_others_even_of_the_same_ids() {
        let own = Vec::from_iter((0..20_000).flat_map(|id| [key("one", id), key("two", id)]));
        let (locator, mut unknown) = (locator(own.chunks(10)).unwrap(), 0);
        for (at, &key) in (0..).zip(&own) {
            match locator.find(Probe::of(key)) {
                Answer::Block(block) => assert_eq!(locator.extent(block).start, at / 10 * 100),
                Answer::Unknown => unknown += 1,
                Answer::Absent => panic!("it lacks key {at}"),
            }
        }
        let others = (0..20_000).flat_map(|id| [key("other", id), key("one", 20_000 + id)]);
        let in_vain = others.filter(|&key| locator.find(Probe::of(key)) != Answer::Absent).count();
        assert!(
            unknown < 100 && in_vain < 100,
            "{unknown} are unknown, and {in_vain} are looked for in vain"
        );
        assert!(locator.weight() < 7 * own.len() as u64);
    }

    #[test]
    fn every_key_of_an_id_that_has_several_blocks_is_left_to_the_index() {
        let [before, first, long, last, after] =
            [("a", 1), ("a", 2), ("b", 2), ("c", 2), ("a", 3)].map(|(name, id)| key(name, id));
        let blocks: [&[RowKey]; 3] = [&[before, first, long], &[long.with_part(b"1")], &[last, after]];
        let locator = locator(blocks).unwrap();
        let answers = [before, first, long, last, after].map(|key| locator.find(Probe::of(key)));
        assert_eq!(
            answers,
            [Answer::Block(0), Answer::Unknown, Answer::Unknown, Answer::Unknown, Answer::Block(2)]
        );
    }

    #[test]
    fn a_table_of_ids_that_all_want_one_line_gets_none() {
        let keys = Vec::from_iter((0..5000).map(|id| RowKey::first_at(Place(id << 32))));
        assert!(locator(keys.chunks(10)).is_none());
    }
}
