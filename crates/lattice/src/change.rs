use hence_causal::{LedgerId, Stamp, Time, View};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{Life, Op, Origin, Value};

/// Everything that happened to a key over a stretch of time, joined where the lattice allows:
/// ten thousand adds to a counter travel as one. The keys of a fan-out can share one.
#[derive(Clone, Debug)]
pub struct Change {
    /// The times of the first and the last op. What the value was in between is not recorded.
    pub first: Time,
    pub last: Time,
    ops: SmallVec<[(Op, Origin); 1]>,
    /// The earliest and the latest [time](Origin::time) of the ops that have been joined to others.
    joined: Option<(Time, Time)>,
}

/// A change as it is sent, which is never stored. A cache may be sent tens for each request, and their times lie close
/// together. So each time is given by its distance from `first`, which takes a byte or three in place of eight.
#[derive(Serialize, Deserialize)]
struct Sent<O, V> {
    first: Time,
    last: i64,
    ops: SmallVec<[SentOp<O, V>; 1]>,
    joined: Option<(i64, i64)>,
}

/// An op, its stamp's ledger and time, its writer's view, and its `now` if it has one.
type SentOp<O, V> = (O, LedgerId, i64, V, Option<i64>);

impl Serialize for Change {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let distance = |time: Time| time.0.wrapping_sub(self.first.0).cast_signed();
        let ops = self.ops.iter().map(|(op, Origin { stamp, view, now })| {
            (op, stamp.ledger(), distance(stamp.time()), view, (*now != Time::ZERO).then(|| distance(*now)))
        });
        let joined = self.joined.map(|(earliest, latest)| (distance(earliest), distance(latest)));
        Sent { first: self.first, last: distance(self.last), ops: ops.collect(), joined }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Change, D::Error> {
        let Sent::<Op, View> { first, last, ops, joined } = Sent::deserialize(deserializer)?;
        let time = |distance: i64| Time(first.0.wrapping_add_signed(distance));
        let ops = ops.into_iter().map(|(op, ledger, stamped, view, now)| {
            let is_stamp = time(stamped) <= Time::MAX && usize::from(ledger) < Stamp::MAX_LEDGERS;
            let stamp = is_stamp.then(|| Stamp::new(time(stamped), ledger))?;
            Some((op, Origin { stamp, view, now: now.map_or(Time::ZERO, time) }))
        });
        let ops =
            ops.collect::<Option<_>>().ok_or_else(|| serde::de::Error::custom("no stamp is so high"))?;
        let joined = joined.map(|(earliest, latest)| (time(earliest), time(latest)));
        Ok(Change { first, last: time(last), ops, joined })
    }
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
            (_, Op::Insert(_) | Op::Remove(_) | Op::Revise(_) | Op::Expire(_) | Op::Date(_)) => {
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
                // Such a date goes by its stamp too.
                let latest = if self.ops().any(|op| matches!(op, Op::Date(_))) { self.last } else { latest };
                (self.clears() || life.is_even(earliest, latest))
                    && !self.ops().filter_map(Op::date).any(|at| at <= latest)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Count;

    #[test]
    fn a_change_is_sent_whole_and_its_times_take_few_bytes() {
        let time = |micros: u64| Time(1_800_000_000_000_000 + micros);
        let origin = |at, now| Origin { stamp: Stamp::new(time(at), 23), view: View::at(time(0)), now };
        let mut change = Change::new(&Op::Add(Count(1)), &origin(9000, time(5000)));
        assert!(postcard::to_stdvec(&change).unwrap().len() <= 20);
        change.push(&Op::Add(Count(1)), &origin(9500, time(20_000)));
        change.push(&Op::Insert("a".into()), &origin(9900, Time::ZERO));
        let sent: Change = postcard::from_bytes(&postcard::to_stdvec(&change).unwrap()).unwrap();
        assert_eq!(format!("{sent:?}"), format!("{change:?}"));
    }
}
