//! From a tag to a word of bits, in one trip to memory.
//!
//! A relay looks up every key that is written, among millions. A Swiss table takes two trips for that, and only the
//! second can be prefetched. This is linear probing with the entries in place. It is in pieces that double one at a
//! time, as growing one table of a million entries would stall the relay for longer than a tick.

use hence_lattice::Tag;

pub const PIECES: usize = 256;
const MIN_SLOTS: usize = 4;

/// Tags, each with some bits set.
pub struct TagTable {
    pieces: Box<[Piece; PIECES]>,
    /// Tags can be chosen by users; positions must not be.
    seed: u64,
    /// Where [`TagTable::sweep`] has got to: a piece and a slot.
    hand: (usize, usize),
}

/// At most three quarters full.
struct Piece {
    /// There are a power of two. One with no bits is empty.
    slots: Box<[(Tag, u64)]>,
    len: usize,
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

/// Uses bits that the pieces themselves do not. The first piece gets twice the share of the last, so that they
/// come to double one at a time, and not all within a few thousand insertions.
#[inline]
fn piece_of(hash: u64) -> usize {
    let fraction = (hash >> 40) & 0xffff;
    let skewed = (2 * fraction + ((fraction * fraction) >> 16)) / 3;
    (skewed as usize * PIECES) >> 16
}

impl Piece {
    fn new(slots: usize) -> Piece {
        Piece { slots: vec![(Tag(0), 0); slots].into(), len: 0 }
    }

    /// The slot that has this tag, or else the empty one where it would go.
    #[inline]
    fn find(&self, hash: u64, tag: Tag) -> usize {
        let (mask, mut place) = (self.slots.len() - 1, hash as usize);
        while matches!(self.slots[place & mask], (other, 1..) if other != tag) {
            place = place.wrapping_add(1);
        }
        place & mask
    }

    /// Leaves it between a quarter and a half full.
    fn resize(&mut self, seed: u64) {
        let mut resized =
            Piece { len: self.len, ..Piece::new((2 * self.len).next_power_of_two().max(MIN_SLOTS)) };
        for &(tag, bits) in self.slots.iter().filter(|(_, bits)| *bits != 0) {
            resized.slots[resized.find(scatter(seed, tag), tag)] = (tag, bits);
        }
        *self = resized;
    }

    /// Clears some bits of a slot. If they were its last, it moves up the entries that a search would no longer
    /// reach, and returns true.
    fn clear(&mut self, mut hole: usize, bits: u64, seed: u64) -> bool {
        let (mask, before) = (self.slots.len() - 1, self.slots[hole].1);
        self.slots[hole].1 &= !bits;
        if before == 0 || before & !bits != 0 {
            return false;
        }
        self.len -= 1;
        let mut place = (hole + 1) & mask;
        while let (tag, 1..) = self.slots[place] {
            if place.wrapping_sub(scatter(seed, tag) as usize) & mask >= place.wrapping_sub(hole) & mask {
                self.slots.swap(hole, place);
                hole = place;
            }
            place = (place + 1) & mask;
        }
        true
    }
}

impl TagTable {
    pub fn new(seed: u64) -> TagTable {
        TagTable { pieces: Box::new(std::array::from_fn(|_| Piece::new(MIN_SLOTS))), seed, hand: (0, 0) }
    }

    /// How many tags have any bits.
    pub fn len(&self) -> usize {
        self.pieces.iter().map(|piece| piece.len).sum()
    }

    #[inline]
    pub fn get(&self, tag: Tag) -> u64 {
        let hash = scatter(self.seed, tag);
        let piece = &self.pieces[piece_of(hash)];
        piece.slots[piece.find(hash, tag)].1
    }

    /// Starts loading the first slots in which a tag is looked for.
    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        let hash = scatter(self.seed, tag);
        let slots = &self.pieces[piece_of(hash)].slots;
        let onward = &slots[hash as usize & (slots.len() - 1)..];
        hence_lattice::prefetch(&onward[..onward.len().min(MIN_SLOTS)]);
    }

    pub fn set(&mut self, tag: Tag, bit: usize) {
        self.set_all(tag, 1 << bit);
    }

    /// Sets these bits, of which there must be at least one.
    pub fn set_all(&mut self, tag: Tag, bits: u64) {
        let hash = scatter(self.seed, tag);
        let piece = &mut self.pieces[piece_of(hash)];
        let slot = &mut piece.slots[piece.find(hash, tag)];
        piece.len += usize::from(slot.1 == 0);
        *slot = (tag, slot.1 | bits);
        if 4 * piece.len > 3 * piece.slots.len() {
            piece.resize(self.seed);
        }
    }

    pub fn clear(&mut self, tag: Tag, bit: usize) {
        let hash = scatter(self.seed, tag);
        let piece = &mut self.pieces[piece_of(hash)];
        piece.clear(piece.find(hash, tag), 1 << bit, self.seed);
    }

    /// Goes on round the table for so many steps, and clears each entry's `unwanted` bits. A piece that is left mostly
    /// empty is shrunk, which ends the call. Returns how many pieces it came to the end of.
    pub fn sweep(&mut self, steps: usize, mut unwanted: impl FnMut(Tag, u64) -> u64) -> usize {
        let mut ended = 0;
        for _ in 0..steps {
            let (index, place) = self.hand;
            let piece = &mut self.pieces[index];
            match piece.slots.get(place) {
                Some(&(tag, bits @ 1..)) => {
                    // Another entry may take the place of one that goes.
                    self.hand.1 += usize::from(!piece.clear(place, unwanted(tag, bits), self.seed));
                }
                Some(_) => self.hand.1 += 1,
                None => {
                    self.hand = ((index + 1) % PIECES, 0);
                    ended += 1;
                    if piece.len < piece.slots.len() / 8 {
                        piece.resize(self.seed);
                        break;
                    }
                }
            }
        }
        ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_the_bits_that_were_set_and_not_cleared() {
        let (mut table, mut rng, mut model) =
            (TagTable::new(1), fastrand::Rng::with_seed(1), vec![0u64; 20_000]);
        for round in 0..20 {
            for _ in 0..20_000 {
                let (tag, bit) = (rng.usize(..model.len()), rng.usize(..2));
                let is_set = rng.u8(..4) > round % 4;
                (if is_set { TagTable::set } else { TagTable::clear })(&mut table, Tag(tag as u64), bit);
                model[tag] = model[tag] & !(1 << bit) | u64::from(is_set) << bit;
            }
            let unwanted = |tag: Tag, _| if tag.0.is_multiple_of(16) { 0 } else { u64::from(round % 5) };
            let mut ended = 0;
            while ended <= PIECES {
                ended += table.sweep(100, unwanted);
            }
            for (tag, bits) in (0..).map(Tag).zip(&mut model) {
                *bits &= !unwanted(tag, *bits);
                assert_eq!(table.get(tag), *bits);
            }
            assert_eq!(table.len(), model.iter().filter(|&&bits| bits != 0).count());
        }
    }

    #[test]
    fn tags_that_share_a_half_are_spread_out() {
        for shift in [0, 32] {
            let buckets = (0..1000).map(|half| scatter(1, Tag(half << shift)) & 0xffff);
            assert!(std::collections::BTreeSet::from_iter(buckets).len() > 900);
        }
    }

    #[test]
    fn pieces_double_at_different_times() {
        let (mut table, mut rng) = (TagTable::new(1), fastrand::Rng::with_seed(1));
        let slots = |table: &TagTable| table.pieces.iter().map(|piece| piece.slots.len()).sum::<usize>();
        for batch in 0..200 {
            let before = slots(&table);
            (0..10_000).for_each(|_| table.set(Tag(rng.u64(..)), 0));
            assert!(batch < 50 || slots(&table) < before + before / 16, "in batch {batch}");
        }
    }
}
