//! How far a [merge](super::merge) follows entries that tie in their field `by`.
//!
//! Pages agree on the order within a tie only if each has read all of it. A long one is not read to its end. A page may end
//! there, but none may begin there, as it could skip entries.

use std::mem::take;

pub const MAX_TIE_BYTES: usize = 8 << 20;
/// What each counts for besides its JSON, so that many small ones make a long tie too.
pub const BYTES_A_TIED_ENTRY: usize = 32;

/// A feed that has given enough entries, and whose last may tie with older ones.
pub struct Tied {
    pub place: usize,
    pub field: String,
    /// Of the entries with that field, as far as it has been read.
    pub bytes: usize,
}

/// What one round has seen of them.
#[derive(Default)]
pub struct Ties {
    pub feeds: Vec<Tied>,
    /// Of the entries that tie with `below`, by their feed's place.
    pub first_bytes: hence_wire::Table<usize, usize>,
}

impl Ties {
    pub fn begins_in_long_one(&self) -> bool {
        self.first_bytes.values().sum::<usize>() > MAX_TIE_BYTES
    }

    /// Adds the feeds that must be read on for the tie in which the page ends. Returns how deep a read should show it to be too long.
    pub fn follow(&mut self, field: Option<&str>, depth: u32, deeper: &mut Vec<usize>) -> u32 {
        let mut feeds = take(&mut self.feeds);
        feeds.retain(|it| Some(&*it.field) == field);
        let bytes = feeds.iter().map(|it| it.bytes).sum();
        if !(1..=MAX_TIE_BYTES).contains(&bytes) {
            return u32::MAX;
        }
        deeper.extend(feeds.iter().map(|it| it.place));
        ((MAX_TIE_BYTES + MAX_TIE_BYTES / 4) * depth as usize).div_ceil(bytes).try_into().unwrap_or(u32::MAX)
    }
}
