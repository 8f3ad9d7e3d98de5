use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Stamp, Time};

/// The most references that a token holds. Older ones are traded for a higher snapshot.
pub const MAX_REFERENCES: usize = 16;

/// A causally closed set of records: all up to a snapshot, and a few named ones above it.
///
/// A request reads exactly its view. A session token is a view too, read as a lower bound: the
/// session's next request must see at least that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    snapshot: Time,
    /// Ascending, and all above the snapshot.
    references: SmallVec<[Stamp; 2]>,
}

impl View {
    pub fn at(snapshot: Time) -> View {
        View { snapshot, references: SmallVec::new() }
    }

    pub fn snapshot(&self) -> Time {
        self.snapshot
    }

    pub fn references(&self) -> &[Stamp] {
        &self.references
    }

    pub fn contains(&self, stamp: Stamp) -> bool {
        stamp.time() <= self.snapshot || self.references.contains(&stamp)
    }

    /// Whether every record of `other` is in this view.
    pub fn holds_all_of(&self, other: &View) -> bool {
        other.snapshot <= self.snapshot && other.references.iter().all(|&stamp| self.contains(stamp))
    }

    /// The time of the newest thing in view. A record written on this view is stamped above it.
    pub fn ceiling(&self) -> Time {
        self.references.last().map_or(self.snapshot, |stamp| stamp.time())
    }

    /// Moves the snapshot up to `time`, if it is lower.
    pub fn raise(&mut self, time: Time) {
        if time > self.snapshot {
            self.snapshot = time;
            self.references.retain(|stamp| stamp.time() > time);
        }
    }

    /// Adds a record, whose own view must be within this one.
    pub fn include(&mut self, stamp: Stamp) {
        self.refer_to(stamp);
        self.keep_references(MAX_REFERENCES);
    }

    fn refer_to(&mut self, stamp: Stamp) {
        if let (true, Err(place)) = (stamp.time() > self.snapshot, self.references.binary_search(&stamp)) {
            self.references.insert(place, stamp);
        }
    }

    /// Trades the oldest references for a higher snapshot, if there are more than this many.
    pub fn keep_references(&mut self, most: usize) {
        if let Some(&newest_traded) = self.references.iter().nth_back(most) {
            self.raise(newest_traded.time());
        }
    }

    /// Becomes a view that holds both, and nothing else. It may have too many references for a token.
    pub fn unite(&mut self, other: &View) {
        self.raise(other.snapshot);
        other.references.iter().for_each(|&stamp| self.refer_to(stamp));
    }

    /// Becomes a view that holds both, and fits in a token.
    pub fn join(&mut self, other: &View) {
        self.unite(other);
        self.keep_references(MAX_REFERENCES);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::prelude::*;

    use super::*;

    pub fn views(times: u64) -> impl Strategy<Value = View> {
        (0..times, prop::collection::vec((0..times, 0..4u16), 0..24)).prop_map(|(snapshot, stamps)| {
            let mut view = View::at(Time(snapshot / 4));
            stamps.into_iter().for_each(|(time, ledger)| view.include(Stamp::new(Time(time), ledger)));
            view
        })
    }

    fn joined(a: &View, b: &View) -> View {
        let mut both = a.clone();
        both.join(b);
        both
    }

    proptest! {
        #[test]
        fn join_is_a_lattice(a in views(100), b in views(100), c in views(100)) {
            prop_assert_eq!(joined(&a, &a), a.clone());
            prop_assert_eq!(joined(&a, &b), joined(&b, &a));
            prop_assert_eq!(joined(&joined(&a, &b), &c), joined(&a, &joined(&b, &c)));
        }

        #[test]
        fn join_loses_nothing_and_stays_small(a in views(100), b in views(100)) {
            let both = joined(&a, &b);
            prop_assert!(both.holds_all_of(&a) && both.holds_all_of(&b));
            prop_assert!(both.references().len() <= MAX_REFERENCES);
            prop_assert!(both.snapshot() >= a.snapshot().max(b.snapshot()));
            prop_assert!(a.references().iter().chain(b.references()).all(|&stamp| both.contains(stamp)));
        }
    }
}
