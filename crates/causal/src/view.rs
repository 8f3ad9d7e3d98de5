use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{Stamp, Time};

/// The most [numbers](View::numbers) that a token has for its references. Older ones are traded for a higher snapshot.
pub const MAX_REFERENCES: usize = 16;
/// The most references that those may stand for.
pub const MAX_CHAINED: usize = 250;

type References = SmallVec<[Stamp; 2]>;

/// A causally closed set of records: all up to a snapshot, and a few named ones above it.
///
/// A request reads exactly its view. A session token is a view too, read as a lower bound: the
/// session's next request must see at least that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    snapshot: Time,
    /// Ascending, and all above the snapshot.
    #[serde(serialize_with = "pack", deserialize_with = "unpack")]
    references: References,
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
        stamp.time() <= self.snapshot || self.references.binary_search(&stamp).is_ok()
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

    /// Trades the oldest references for a higher snapshot, if they take more than this many [numbers](View::numbers).
    pub fn fit(&mut self, numbers: usize) {
        self.keep_references(MAX_CHAINED);
        let mut used = 0;
        let newest_traded = runs(&self.references).rfind(|run| {
            used += run.len().min(2);
            used > numbers
        });
        self.raise(newest_traded.and_then(<[Stamp]>::last).map_or(Time::ZERO, |stamp| stamp.time()));
    }

    /// The references as they are stored and sent. A run of three or more consecutive stamps, such as a busy guard makes, is its
    /// first and then how many follow. No reference is as low as such a count, as its time would be zero.
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        numbers(&self.references).map(|number| number.0)
    }

    /// The view with these [numbers](View::numbers).
    pub fn from_numbers(snapshot: Time, numbers: impl Iterator<Item = u64>) -> View {
        let mut view = View::at(snapshot);
        view.extend(expand(numbers.map(Stamp)));
        view
    }

    /// Becomes a view that holds both, and nothing else. It may have too many references for a token.
    pub fn unite(&mut self, other: &View) {
        self.raise(other.snapshot);
        // In a chain each view mostly has the other's references already.
        let others = &other.references[other.references.partition_point(|it| it.time() <= self.snapshot)..];
        let shared = self.references.iter().zip(others).take_while(|(own, other)| own == other).count();
        self.extend(others[shared..].iter().copied());
    }

    /// Becomes a view that holds both, and fits in a token.
    pub fn join(&mut self, other: &View) {
        self.unite(other);
        self.keep_references(MAX_REFERENCES);
    }
}

/// Adds records, and trades no reference.
impl Extend<Stamp> for View {
    fn extend<T: IntoIterator<Item = Stamp>>(&mut self, stamps: T) {
        stamps.into_iter().for_each(|stamp| self.refer_to(stamp));
    }
}

fn runs(references: &[Stamp]) -> impl DoubleEndedIterator<Item = &[Stamp]> {
    references.chunk_by(|stamp, next| stamp.next() == *next)
}

fn numbers(references: &[Stamp]) -> impl Iterator<Item = Stamp> {
    runs(references).flat_map(|run| run.chunks(MAX_CHAINED)).flat_map(|run| {
        let second = if run.len() > 2 { Some(Stamp(run.len() as u64 - 1)) } else { run.get(1).copied() };
        [run[0]].into_iter().chain(second)
    })
}

fn expand(numbers: impl Iterator<Item = Stamp>) -> References {
    let mut references = References::new();
    for number in numbers {
        match references.last() {
            Some(&first) if number.0 < MAX_CHAINED as u64 => {
                let later = std::iter::successors(Some(first.next()), |stamp| Some(stamp.next()));
                references.extend(later.take(number.0 as usize));
            }
            _ => references.push(number),
        }
    }
    references
}

fn pack<S: Serializer>(references: &References, serializer: S) -> Result<S::Ok, S::Error> {
    References::from_iter(numbers(references)).serialize(serializer)
}

fn unpack<'de, D: Deserializer<'de>>(deserializer: D) -> Result<References, D::Error> {
    Ok(expand(References::deserialize(deserializer)?.into_iter()))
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
        fn runs_of_stamps_take_two_numbers_and_lose_nothing(runs in prop::collection::vec((1..2000u64, 0..2u16, 1..300u64), 0..12)) {
            let mut view = View::default();
            for (first, ledger, length) in runs {
                view.extend((first..first + length).map(|time| Stamp::new(Time(time), ledger)));
            }
            prop_assert_eq!(&View::from_numbers(Time::ZERO, view.numbers()), &view);
            let mut fitted = view.clone();
            fitted.fit(MAX_REFERENCES);
            prop_assert!(fitted.holds_all_of(&view) && fitted.numbers().count() <= MAX_REFERENCES);
            prop_assert!(fitted == view || view.numbers().count() > MAX_REFERENCES || view.references().len() > MAX_CHAINED);
        }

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
