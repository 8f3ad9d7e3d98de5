//! Sets of places.

use serde::{Deserialize, Serialize};

use crate::{Place, Span};

/// A set of places, as spans that are in order and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(Vec<Span>);

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Spans {
        let mut spans = Vec::from_iter(spans);
        // Unlike the unstable sort, this merges stretches that are in order, as those of a union are.
        spans.sort();
        spans.dedup_by(|next, kept| {
            let touches = next.first.0 <= kept.last.0.saturating_add(1);
            if touches {
                kept.last = kept.last.max(next.last);
            }
            touches
        });
        Spans(spans)
    }
}

impl From<Span> for Spans {
    fn from(span: Span) -> Spans {
        Spans(vec![span])
    }
}

/// The places that are in both, if there are any.
pub fn overlap(a: Span, b: Span) -> Option<Span> {
    Some(Span { first: a.first.max(b.first), last: a.last.min(b.last) })
        .filter(|span| span.first <= span.last)
}

impl Spans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Span> {
        self.0.iter().copied()
    }

    #[inline]
    pub fn contains(&self, place: Place) -> bool {
        self.covers(Span { first: place, last: place })
    }

    #[inline]
    pub fn covers(&self, span: Span) -> bool {
        let at = self.0.partition_point(|own| own.last < span.last);
        self.0.get(at).is_some_and(|own| own.first <= span.first)
    }

    /// Whether any of it lies in `span`.
    pub fn overlaps(&self, span: Span) -> bool {
        self.within(span).next().is_some()
    }

    /// The parts of it that lie in `span`.
    pub fn within(&self, span: Span) -> impl Iterator<Item = Span> + Clone {
        let onward = &self.0[self.0.partition_point(|own| own.last < span.first)..];
        onward.iter().map_while(move |own| overlap(*own, span))
    }

    /// The places that are in it and not in `other`.
    pub fn difference(&self, other: &Spans) -> Spans {
        self.intersection(&other.complement())
    }

    pub fn union(&self, other: &Spans) -> Spans {
        self.iter().chain(other.iter()).collect()
    }

    /// It goes through only the smaller, as a failing disk leaves thousands of spans.
    pub fn intersection(&self, other: &Spans) -> Spans {
        let (few, many) = if self.0.len() < other.0.len() { (self, other) } else { (other, self) };
        Spans(few.iter().flat_map(|span| many.within(span)).collect())
    }

    /// Cuts it into `count` sets of equally many places, the lowest first. Any that would be empty are left out.
    pub fn divide(&self, count: usize) -> impl Iterator<Item = Spans> {
        let size = |span: Span| u128::from(span.last.0 - span.first.0) + 1;
        let total: u128 = self.iter().map(size).sum();
        // The place that has this many of its places before it.
        let place = move |mut before: u128| {
            let span =
                self.iter().find(|&span| before.checked_sub(size(span)).map(|rest| before = rest).is_none());
            Place(span.expect("it has that many places").first.0 + before as u64)
        };
        let edge = move |index: usize| total * index as u128 / count as u128;
        (0..count).filter(move |&index| edge(index) < edge(index + 1)).map(move |index| {
            self.within(Span { first: place(edge(index)), last: place(edge(index + 1) - 1) }).collect()
        })
    }

    pub fn complement(&self) -> Spans {
        let mut gaps = Vec::new();
        let mut next = Some(0);
        for span in self.iter() {
            if let Some(first) = next.filter(|&first| first < span.first.0) {
                gaps.push(Span { first: Place(first), last: Place(span.first.0 - 1) });
            }
            next = span.last.0.checked_add(1);
        }
        gaps.extend(next.map(|first| Span { first: Place(first), last: Place(u64::MAX) }));
        Spans(gaps)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The ten lowest places and the ten highest.
    fn place(index: u64) -> Place {
        Place(if index < 10 { index } else { u64::MAX - (19 - index) })
    }

    fn spans() -> impl Strategy<Value = Vec<Span>> {
        let span = |(a, b): (u64, u64)| Span { first: place(a.min(b)), last: place(a.max(b)) };
        prop::collection::vec((0..20u64, 0..20u64).prop_map(span), 0..4)
    }

    /// It would take hours if each intersection went through all of them.
    #[test]
    fn an_intersection_with_one_span_costs_little_however_many_there_are() {
        let single = |index: u64| Span { first: Place(2 * index), last: Place(2 * index) };
        let many = Spans::from_iter((0..500_000).map(single));
        assert!(many.iter().map(Spans::from).all(|one| many.intersection(&one) == one));
    }

    proptest! {
        #[test]
        fn a_division_has_each_place_once_and_in_order(spans in spans(), count in 1..30usize) {
            let whole = Spans::from_iter(spans);
            let pieces = Vec::from_iter(whole.divide(count).flat_map(|share| share.0));
            prop_assert!(pieces.is_sorted_by(|a, b| a.last < b.first));
            prop_assert_eq!(Spans::from_iter(pieces), whole);
        }

        #[test]
        fn they_behave_as_sets(a in spans(), b in spans()) {
            let (left, right) = (Spans::from_iter(a.clone()), Spans::from_iter(b.clone()));
            prop_assert_eq!(left.intersection(&right), left.complement().union(&right.complement()).complement());
            for place in (0..20).map(place) {
                let within = |spans: &[Span]| spans.iter().any(|span| span.contains(place));
                prop_assert_eq!(left.complement().contains(place), !within(&a));
                prop_assert_eq!(left.union(&right).contains(place), within(&a) || within(&b));
                prop_assert_eq!(left.difference(&right).contains(place), within(&a) && !within(&b));
                prop_assert_eq!(left.intersection(&right).contains(place), within(&a) && within(&b));
            }
        }
    }
}
