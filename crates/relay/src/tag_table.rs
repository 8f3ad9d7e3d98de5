//! From a tag to those who watch it, in one trip to memory, however many caches a relay feeds.
//!
//! A relay looks up every key that is written, among millions. A Swiss table takes two trips for that, and only the
//! second can be prefetched. This is linear probing with the entries in place. It is in pieces that double one at a
//! time, as growing one table of a million entries would stall the relay for longer than a tick.

use hence_lattice::Tag;

use crate::audience::{Audience, Spills};

pub const PIECES: usize = 256;
const MIN_SLOTS: usize = 4;
/// What an entry takes in a piece that has just doubled.
const BYTES_A_TAG: usize = 43;
/// What a set of a few hundred watchers takes besides.
const BYTES_A_SPILL: usize = 128;

/// Tags, each with at least one watcher.
pub struct TagTable {
    pieces: Box<[Piece; PIECES]>,
    spills: Spills,
    len: usize,
    /// Tags can be chosen by users; positions must not be.
    seed: u64,
}

/// How far a [walk](TagTable::walk) round the table has got.
#[derive(Default)]
pub struct Hand {
    piece: usize,
    slot: usize,
}

/// At most three quarters full.
struct Piece {
    /// There are a power of two. One whose word is zero is empty.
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

    /// Empties a slot, and moves up the entries that a search would no longer reach.
    fn remove(&mut self, mut hole: usize, seed: u64) {
        let mask = self.slots.len() - 1;
        self.slots[hole].1 = 0;
        self.len -= 1;
        let mut place = (hole + 1) & mask;
        while let (tag, 1..) = self.slots[place] {
            if place.wrapping_sub(scatter(seed, tag) as usize) & mask >= place.wrapping_sub(hole) & mask {
                self.slots.swap(hole, place);
                hole = place;
            }
            place = (place + 1) & mask;
        }
    }
}

impl TagTable {
    pub fn new(seed: u64) -> TagTable {
        let pieces = Box::new(std::array::from_fn(|_| Piece::new(MIN_SLOTS)));
        TagTable { pieces, spills: Spills::default(), len: 0, seed }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The most memory that so many entries take, unless many have just been removed.
    pub fn bytes(&self) -> usize {
        self.len * BYTES_A_TAG + self.spills.len() * BYTES_A_SPILL
    }

    #[inline]
    pub fn get(&self, tag: Tag) -> Audience {
        let hash = scatter(self.seed, tag);
        let piece = &self.pieces[piece_of(hash)];
        self.spills.unpack(piece.slots[piece.find(hash, tag)].1)
    }

    /// Starts loading the first slots in which a tag is looked for.
    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        let hash = scatter(self.seed, tag);
        let slots = &self.pieces[piece_of(hash)].slots;
        let onward = &slots[hash as usize & (slots.len() - 1)..];
        hence_lattice::prefetch(&onward[..onward.len().min(MIN_SLOTS)]);
    }

    /// Changes who watches a tag.
    #[inline]
    pub fn update(&mut self, tag: Tag, change: impl FnOnce(&mut Audience)) {
        let hash = scatter(self.seed, tag);
        let piece = &mut self.pieces[piece_of(hash)];
        let place = piece.find(hash, tag);
        let before = piece.slots[place].1;
        match (before, self.spills.update(before, change)) {
            (0, 0) => {}
            (_, 0) => {
                piece.remove(place, self.seed);
                self.len -= 1;
            }
            (_, after) => {
                piece.slots[place] = (tag, after);
                piece.len += usize::from(before == 0);
                self.len += usize::from(before == 0);
                if 4 * piece.len > 3 * piece.slots.len() {
                    piece.resize(self.seed);
                }
            }
        }
    }

    /// Goes on round the table for so many steps, and lets `visit` take watchers from each entry. A piece that is left mostly
    /// empty is shrunk, which ends the call. Returns how many pieces it came to the end of.
    pub fn walk(
        &mut self,
        hand: &mut Hand,
        steps: usize,
        mut visit: impl FnMut(Tag, &mut Audience),
    ) -> usize {
        let mut ended = 0;
        for _ in 0..steps {
            let piece = &mut self.pieces[hand.piece];
            match piece.slots.get_mut(hand.slot) {
                Some((tag, word @ 1..)) => {
                    *word = self.spills.update(*word, |audience| visit(*tag, audience));
                    if *word == 0 {
                        // Another entry may take its place.
                        piece.remove(hand.slot, self.seed);
                        self.len -= 1;
                    } else {
                        hand.slot += 1;
                    }
                }
                Some(_) => hand.slot += 1,
                None => {
                    *hand = Hand { piece: (hand.piece + 1) % PIECES, slot: 0 };
                    ended += 1;
                    if piece.len < piece.slots.len() / 8 && piece.slots.len() > MIN_SLOTS {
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
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_has_the_watchers_that_were_added_and_not_removed() {
        const SLOTS: [usize; 10] = [0, 1, 2, 62, 63, 64, 700, 32_766, 32_767, 40_000];
        let (mut table, mut hand, mut rng) = (TagTable::new(1), Hand::default(), fastrand::Rng::with_seed(1));
        let mut model = vec![BTreeSet::new(); 3000];
        for round in 0..20 {
            for _ in 0..10_000 {
                let (tag, slot) = (rng.usize(..model.len()), SLOTS[rng.usize(..=round % SLOTS.len())]);
                if rng.usize(..4) > round % 4 {
                    table.update(Tag(tag as u64), |audience| audience.insert(slot));
                    model[tag].insert(slot);
                } else {
                    table.update(Tag(tag as u64), |audience| audience.remove(slot));
                    model[tag].remove(&slot);
                }
            }
            let (departed, mut ended) = (SLOTS[round * 7 % SLOTS.len()], 0);
            while ended <= PIECES {
                ended += table.walk(&mut hand, 100, |_, audience| audience.remove(departed));
            }
            for (tag, slots) in (0..).map(Tag).zip(&mut model) {
                slots.remove(&departed);
                assert_eq!(BTreeSet::from_iter(table.get(tag).slots()), *slots);
            }
            assert_eq!(table.len(), model.iter().filter(|slots| !slots.is_empty()).count());
        }
        (0..3000).for_each(|tag| table.update(Tag(tag), |audience| *audience = Audience::default()));
        assert_eq!(table.bytes(), 0);
    }

    #[test]
    fn tags_that_share_a_half_are_spread_out() {
        for shift in [0, 32] {
            let buckets = (0..1000).map(|half| scatter(1, Tag(half << shift)) & 0xffff);
            assert!(BTreeSet::from_iter(buckets).len() > 900);
        }
    }

    #[test]
    fn pieces_double_at_different_times() {
        let (mut table, mut rng) = (TagTable::new(1), fastrand::Rng::with_seed(1));
        let slots = |table: &TagTable| table.pieces.iter().map(|piece| piece.slots.len()).sum::<usize>();
        for batch in 0..200 {
            let before = slots(&table);
            (0..10_000).for_each(|_| table.update(Tag(rng.u64(..)), |audience| audience.insert(0)));
            assert!(batch < 50 || slots(&table) < before + before / 16, "in batch {batch}");
        }
    }
}
