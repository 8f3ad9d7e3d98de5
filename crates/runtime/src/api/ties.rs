//! How far a [merge](super::merge) follows entries that tie in their field `by`.
//!
//! Pages agree on the order within a tie only if each has read all of it. A long one is not read to its end. A page may end
//! there, but none may begin there, as it could skip entries.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hence_wire::{SecretSet, SecretTable};

pub const MAX_TIE_BYTES: usize = 8 << 20;
/// What each copy of an entry counts for, so that many small ones make a long tie too.
const BYTES_A_COPY: usize = 32;
/// The JSON of so many of each feed counts once, however many feeds share it. More would take too much reading.
const SHAREABLE: usize = 4;

/// What a merge has seen of the ties in which it may begin or end. Fields and entries are hashed.
#[derive(Default)]
pub struct Ties {
    bytes: SecretTable<u64, usize>,
    entries: SecretSet<u64>,
    /// By field, and by the place of their feed.
    copies: SecretTable<(u64, usize), usize>,
    /// The feeds that have given enough entries in this round, and whose last may tie with older ones.
    unfinished: Vec<(u64, usize)>,
}

impl Ties {
    /// Takes a feed's entries that have this field, as far as it has been read.
    pub fn count<'a>(&mut self, field: &str, place: usize, all: impl Iterator<Item = &'a str>) {
        let field = hash(field);
        let (bytes, copies) =
            (self.bytes.entry(field).or_default(), self.copies.entry((field, place)).or_default());
        for json in all.skip(*copies) {
            *copies += 1;
            *bytes += BYTES_A_COPY
                + if *copies > SHAREABLE || self.entries.insert(hash(json)) { json.len() } else { 0 };
        }
    }

    pub fn may_go_on(&mut self, field: &str, place: usize) {
        self.unfinished.push((hash(field), place));
    }

    pub fn is_last_unfinished(&self, place: usize) -> bool {
        self.unfinished.last().is_some_and(|it| it.1 == place)
    }

    pub fn bytes(&self, field: &str) -> usize {
        self.bytes.get(&hash(field)).copied().unwrap_or(0)
    }

    /// Adds the feeds that must be read on for the tie in which the page ends. Returns how deep a read should show it to be too long.
    pub fn follow(&mut self, field: Option<&str>, depth: u32, deeper: &mut Vec<usize>) -> u32 {
        let feeds = std::mem::take(&mut self.unfinished);
        let Some((field, bytes @ 1..=MAX_TIE_BYTES)) = field.map(|it| (hash(it), self.bytes(it))) else {
            return u32::MAX;
        };
        deeper.extend(feeds.iter().filter(|it| it.0 == field).map(|it| it.1));
        ((MAX_TIE_BYTES + MAX_TIE_BYTES / 4) * depth as usize).div_ceil(bytes).try_into().unwrap_or(u32::MAX)
    }
}

fn hash(text: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(text)
}
