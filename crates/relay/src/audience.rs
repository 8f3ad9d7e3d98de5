//! Sets of watchers, and how each is packed into one word of the table.
//!
//! A relay may feed ten caches that hold the same keys, or a thousand that each hold their own. A word is a bitmap of the
//! first 63 slots, or up to four slots of any number, or else the place of a larger set that is kept beside the table.

use smallvec::SmallVec;

/// A watcher's number. It is used again once the watcher has left and its watches have been swept up.
pub type Slot = usize;

const WORD: usize = u64::BITS as usize;
const NOT_A_BITMAP: u64 = 1 << 63;
const SPILLED: u64 = 3 << 62;
const FIELDS: usize = 4;
const FIELD_BITS: usize = 15;
/// A field has a slot's number plus one, and zero if it is not in use.
const FIELD: u64 = (1 << FIELD_BITS) - 1;

/// A set of slots.
#[derive(Clone, Debug, Default)]
pub struct Audience(SmallVec<[u64; 4]>);

impl Audience {
    /// The set of one slot.
    pub fn of(slot: Slot) -> Audience {
        let mut audience = Audience::default();
        audience.insert(slot);
        audience
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.0.get(slot / WORD).is_some_and(|word| word >> (slot % WORD) & 1 == 1)
    }

    pub fn insert(&mut self, slot: Slot) {
        self.widen(slot / WORD + 1);
        self.0[slot / WORD] |= 1 << (slot % WORD);
    }

    pub fn remove(&mut self, slot: Slot) {
        self.0.get_mut(slot / WORD).into_iter().for_each(|word| *word &= !(1 << (slot % WORD)));
    }

    fn widen(&mut self, words: usize) {
        if self.0.len() < words {
            self.0.resize(words, 0);
        }
    }

    /// Adds the slots of another set.
    pub fn include(&mut self, other: &Audience) {
        self.widen(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    /// Takes away the slots of another set.
    pub fn exclude(&mut self, other: &Audience) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= !other);
    }

    /// The slots that are not in another set.
    pub fn without(&self, other: &Audience) -> Audience {
        let mut rest = self.clone();
        rest.exclude(other);
        rest
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().enumerate().flat_map(|(place, &word)| bits(word).map(move |bit| place * WORD + bit))
    }

    /// The word that holds it, if one can. That of an empty set is zero.
    #[inline]
    fn packed(&self) -> Option<u64> {
        let Some((&first, rest)) = self.0.split_first() else { return Some(0) };
        if first & NOT_A_BITMAP == 0 && rest.iter().all(|&word| word == 0) {
            return Some(first);
        }
        self.slots().enumerate().try_fold(NOT_A_BITMAP, |word, (place, slot)| {
            (place < FIELDS && (slot as u64) < FIELD)
                .then(|| word | (slot as u64 + 1) << (place * FIELD_BITS))
        })
    }
}

/// The places of the bits that are set.
#[inline]
fn bits(word: u64) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

/// The sets that fit in no word.
#[derive(Default)]
pub struct Spills {
    sets: Vec<Audience>,
    free: Vec<usize>,
}

impl Spills {
    pub fn len(&self) -> usize {
        self.sets.len() - self.free.len()
    }

    /// The set that a word stands for.
    #[inline]
    pub fn unpack(&self, word: u64) -> Audience {
        if word & NOT_A_BITMAP == 0 {
            return Audience(SmallVec::from_buf_and_len([word, 0, 0, 0], 1));
        } else if word & SPILLED == SPILLED {
            return self.sets[(word & !SPILLED) as usize].clone();
        }
        let mut audience = Audience::default();
        let fields = (0..FIELDS).map(|place| word >> (place * FIELD_BITS) & FIELD);
        fields.filter_map(|field| field.checked_sub(1)).for_each(|slot| audience.insert(slot as Slot));
        audience
    }

    /// Changes the set that a word stands for, and returns the word that must take its place.
    #[inline]
    pub fn update(&mut self, word: u64, change: impl FnOnce(&mut Audience)) -> u64 {
        let mut audience = if word & SPILLED == SPILLED {
            std::mem::take(&mut self.sets[*self.free.push_mut((word & !SPILLED) as usize)])
        } else {
            self.unpack(word)
        };
        change(&mut audience);
        audience.packed().unwrap_or_else(|| {
            let place = self.free.pop().unwrap_or(self.sets.len());
            self.sets.resize_with(self.sets.len().max(place + 1), Audience::default);
            self.sets[place] = audience;
            SPILLED | place as u64
        })
    }
}
