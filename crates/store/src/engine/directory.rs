//! Finds about where a place lies in a table's list of segments, in one trip to memory.
//!
//! Places are hashes, but a table has only its store's ranges, with wide gaps between them. So interpolating between its
//! first place and its last is wrong by hundreds of segments.

use hence_lattice::{Place, Span};

/// A store that holds a seventh of all places then has about two segments in each slot that has any.
const SLOTS_A_SEGMENT: usize = 4;

pub struct Directory {
    first: Place,
    /// A slot covers two to this many places.
    shift: u32,
    /// For each slot, the first segment that does not end below it.
    starts: Box<[u32]>,
}

impl Directory {
    /// Lists the places of some segments, which are in order.
    pub fn new(segments: &[Span]) -> Directory {
        let first = segments.first().map_or(Place(0), |span| span.first);
        let width = segments.last().map_or(0, |span| span.last.0.saturating_sub(first.0));
        let shift =
            (width / (SLOTS_A_SEGMENT * segments.len().max(1)) as u64 + 1).next_power_of_two().ilog2();
        let start =
            |slot: u64| segments.partition_point(|span| span.last.0 < first.0 + (slot << shift)) as u32;
        Directory { first, shift, starts: (0..=width >> shift).map(start).collect() }
    }

    /// The number of a segment at or a little before the first that may have a place. To find it does not read it.
    #[inline]
    pub fn start(&self, place: Place) -> &u32 {
        &self.starts
            [((place.0.saturating_sub(self.first.0) >> self.shift) as usize).min(self.starts.len() - 1)]
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        size_of_val(&*self.starts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_close_in_a_table_with_gaps() {
        let starts = (0..1u64 << 12).filter(|number| (number >> 6) % 7 == 0).map(|number| number << 52);
        let segments =
            Vec::from_iter(starts.map(|at| Span { first: Place(at), last: Place(at + ((1 << 52) - 1)) }));
        let directory = Directory::new(&segments);
        for (number, span) in (0..).zip(&segments) {
            assert!([span.first, span.last].iter().all(|&place| number - directory.start(place) < 4));
        }
        assert!(directory.weight() <= 16 * segments.len() + 4);
        assert_eq!(*Directory::new(&[]).start(Place(7)), 0);
    }
}
