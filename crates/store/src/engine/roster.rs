//! Which ids a small table has, kept apart from it.
//!
//! A recent table has few ids, but they are spread over all places. If only the table knew them, its loss would cost
//! every key. So the manifest has them too.

use lattice::spans::Spans;
use lattice::{Place, Span};
use serde::{Deserialize, Serialize};

/// The most ids that a roster lists. Each becomes a span of its own if the table is lost.
const MAX_IDS: usize = 2048;

/// The upper half of the place of each id, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roster(Vec<u32>);

impl Roster {
    /// Adds the next row's place, unless that would make it too long.
    pub fn with(mut self, place: Place) -> Option<Roster> {
        let upper = (place.0 >> 32) as u32;
        if self.0.last() != Some(&upper) {
            self.0.push(upper);
        }
        (self.0.len() <= MAX_IDS).then_some(self)
    }

    pub fn ids(&self) -> usize {
        self.0.len()
    }

    /// All the places at which its table may have rows.
    pub fn places(&self) -> Spans {
        let firsts = self.0.iter().map(|&upper| u64::from(upper) << 32);
        firsts.map(|first| Span { first: Place(first), last: Place(first | u64::from(u32::MAX)) }).collect()
    }
}
