use hence_causal::{Stamp, Time};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Life, Op, Origin, Value};

/// Everything that happened to a key over a stretch of time, joined where the lattice allows:
/// ten thousand adds to a counter travel as one. The keys of a fan-out can share one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// The times of the first and the last op. What the value was in between is not recorded.
    pub first: Time,
    pub last: Time,
    ops: SmallVec<[(Op, Origin); 1]>,
    /// The earliest and the latest [time](Origin::time) of the ops that have been joined to others.
    joined: Option<(Time, Time)>,
}

impl Change {
    pub fn new(op: &Op, origin: &Origin) -> Change {
        let time = origin.stamp.time();
        let mut change = Change { first: time, last: time, ops: SmallVec::new(), joined: None };
        change.join(op, origin);
        change
    }

    /// One over the same time that says only that the key has changed. Whoever holds its value must drop it.
    pub fn without_ops(&self) -> Change {
        Change { first: self.first, last: self.last, ops: SmallVec::new(), joined: None }
    }

    /// False if they have been [left out](Change::without_ops).
    pub fn has_ops(&self) -> bool {
        !self.ops.is_empty()
    }

    /// Adds the next op by stamp.
    pub fn push(&mut self, op: &Op, origin: &Origin) {
        self.last = origin.stamp.time();
        if self.has_ops() {
            self.join(op, origin);
        }
    }

    fn join(&mut self, op: &Op, origin: &Origin) {
        if let Op::Clear = op {
            self.ops.clear();
            self.joined = None;
        }
        match (self.ops.last_mut(), op) {
            (Some((Op::Add(sum), _)), Op::Add(amount)) => *sum += *amount,
            (Some((Op::Assign(held), _)), Op::Assign(value)) => held.clone_from(value),
            (Some((Op::Raise(highest), _)), Op::Raise(number)) if number > highest => *highest = *number,
            (Some((Op::Raise(_), _)), Op::Raise(_)) => {}
            (_, Op::Insert(_) | Op::Remove(_) | Op::Revise(_) | Op::Expire(_)) => {
                return self.ops.push((op.clone(), origin.clone()));
            }
            // The other ops do not depend on their writer's view.
            _ => return self.ops.push((op.clone(), origin.without_view())),
        }
        for time in self.ops.last().map(|(_, first)| first.time()).into_iter().chain([origin.time()]) {
            let (earliest, latest) = self.joined.unwrap_or((time, time));
            self.joined = Some((earliest.min(time), latest.max(time)));
        }
    }

    /// Whether it can bring a value with this life up to date. It cannot if its ops were left out, or if some that were
    /// joined may lie on both sides of a date. Whoever holds the value must then drop it.
    pub fn applies_to(&self, life: &Life) -> bool {
        self.has_ops()
            && self.joined.is_none_or(|(earliest, latest)| {
                (self.clears() || life.is_even(earliest, latest))
                    && !self.ops().any(|op| matches!(op, Op::Expire(at) if *at <= latest))
            })
    }

    /// Its ops with their origins, in the order to fold them.
    pub fn deltas(&self) -> impl Iterator<Item = (&Op, &Origin)> {
        self.ops.iter().map(|(op, origin)| (op, origin))
    }

    /// Whether nothing is left of the earlier value. Only its first op can be a clear.
    pub fn clears(&self) -> bool {
        matches!(self.ops.first(), Some((Op::Clear, _)))
    }

    /// Its ops, in the order to fold them.
    pub fn ops(&self) -> impl DoubleEndedIterator<Item = &Op> + Clone {
        self.ops.iter().map(|(op, _)| op)
    }

    /// The stamps of the records that [add to the collection](Op::adds_to_collection).
    pub fn additions(&self) -> impl Iterator<Item = Stamp> {
        self.ops.iter().filter(|(op, _)| op.adds_to_collection()).map(|(_, origin)| origin.stamp)
    }

    /// About how many bytes of memory it takes.
    pub fn weight(&self) -> usize {
        let ops: usize = self.ops().map(|op| size_of::<(Op, Origin)>() + op.weight()).sum();
        size_of::<Change>() + ops
    }

    pub fn apply_to(&self, value: &mut Value) {
        assert!(
            self.applies_to(&value.life()),
            "a value was carried over a change that does not apply to it"
        );
        value.apply_all(self.deltas());
    }
}
