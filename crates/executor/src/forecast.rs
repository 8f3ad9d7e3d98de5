//! Predicts whether a request will miss again after its first read, as a processor predicts a branch.
//!
//! A request that takes several trips to storage is among the slowest, so its first should not wait for a fuller packet.
//! Reads are told apart by their function and the family of their first key. A wrong guess costs only time.

use hence_lattice::Family;
use hence_wire::Table;
use hence_wire::flow::Flow;

/// A share is of about this many reads.
const MEMORY: f32 = 32.0;
/// Deploys may bring any number of functions and families.
const MAX_KINDS: usize = 4096;

pub type ReadKind = (Flow, Family);

#[derive(Default)]
pub struct Forecast {
    /// The share of first reads that had a second.
    followed: Table<ReadKind, f32>,
}

impl Forecast {
    /// Notes a request's first read, and returns whether it is likely to have a second.
    pub fn first(&mut self, kind: ReadKind) -> bool {
        if self.followed.len() >= MAX_KINDS {
            self.followed.clear();
        }
        let share = self.followed.entry(kind).or_default();
        *share -= *share / MEMORY;
        *share > 0.5
    }

    /// Notes the second read of a request whose first was of this kind.
    pub fn second(&mut self, kind: ReadKind) {
        self.followed.entry(kind).and_modify(|share| *share += 1.0 / MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::Kind;

    use super::*;

    #[test]
    fn only_reads_that_mostly_have_a_second_are_expected_to() {
        let kind = |family| (Flow::of("app", "page"), Family::new("app", family, Kind::Register));
        let (mut forecast, users, posts) = (Forecast::default(), kind("users"), kind("posts"));
        for (usual, rare) in [(users, posts), (posts, users)] {
            for number in 0..100 {
                _ = [usual, rare].map(|kind| forecast.first(kind));
                forecast.second(if number % 5 == 0 { rare } else { usual });
            }
            assert!(forecast.first(usual) && !forecast.first(rare));
        }
    }
}
