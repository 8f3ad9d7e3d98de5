//! How late a run's writes may be saved. An attempt that comes later is refused, and its function runs again at a new time.
//!
//! A record's writes are judged against their keys' dates at its request's time, so most lateness is harmless: a write
//! to a life that has ended meanwhile ends with that life.
//!
//! Invariant: **nothing that a run has read from one life of a key is written into the next.** Only a clear or a later date
//! carries writes into another life. So a run that has read a key, and clears it or writes it with a later date, is saved
//! before the date that it read. Any other run that depends on a date is saved within [`MAX_LATENESS`] of it, as a later
//! record would not be judged at its own time.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Life, MAX_LATENESS, Op, Tag, Write};
use hence_wire::dates_read::{ALWAYS, DatesRead};

/// The fence of a run at `now` which has read keys with these dates. A [punctual](crate::restarts::Restarts::is_punctual)
/// one must also be saved before the dates that it gives or replaces, of the keys whose dates it has read. Its answer
/// does not depend on the others.
pub fn of(writes: &[Write], read: &DatesRead, now: Time, is_punctual: bool) -> Option<Time> {
    let is_date = |write: &&Write| matches!(write.op, Op::Expire(_));
    if read.next_end().is_none() && !writes.iter().any(|write| is_date(&write)) {
        return None;
    }
    let changed = BTreeSet::from_iter(writes.iter().filter(|write| !is_date(write)).flat_map(tags));
    let grace = if is_punctual { Duration::ZERO } else { MAX_LATENESS };
    let fences = |write: &Write, tag: Tag| {
        let times = read.of([tag].into_iter());
        let until = Some(times.end).filter(|&end| end < ALWAYS.end);
        let for_read = until.map(|until| match write.op {
            Op::Clear => until,
            Op::Expire(at) if at > until && changed.contains(&tag) => until,
            Op::Expire(_) => until + grace,
            _ => until + MAX_LATENESS,
        });
        let for_date = match write.op {
            Op::Expire(Life::RETIRED) => None,
            Op::Expire(at) if at > now && times != ALWAYS => Some(at + grace),
            Op::Expire(at) => Some(at.max(now) + MAX_LATENESS),
            _ => None,
        };
        for_read.into_iter().chain(for_date)
    };
    writes.iter().flat_map(|write| tags(write).flat_map(|tag| fences(write, tag))).min()
}

fn tags(write: &Write) -> impl Iterator<Item = Tag> {
    write.ids.iter().map(|id| Tag::of(write.family, id))
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Kind};

    use super::*;

    /// In seconds, for a run at 100 that has read a key which lasts until 110.
    fn fence(id: &str, ops: &[Op], is_punctual: bool) -> Option<u64> {
        let (family, mut read) = (Family::new("app", "carts", Kind::Register), DatesRead::default());
        read.judge(Tag::of(family, "read"), Some(second(110)), second(100));
        let writes =
            Vec::from_iter(ops.iter().cloned().map(|op| Write { family, op, ids: [id.into()].into() }));
        of(&writes, &read, second(100), is_punctual).map(|it| it.as_millis() / 1000)
    }

    fn second(seconds: u64) -> Time {
        Time::from_millis(seconds * 1000)
    }

    const PUT: Op = Op::Assign(None);

    #[test]
    fn nothing_that_was_read_from_one_life_is_written_into_the_next() {
        assert_eq!(fence("read", &[Op::Expire(second(200)), PUT], false), Some(110));
        assert_eq!(fence("read", &[Op::Clear, PUT], false), Some(110));
    }

    #[test]
    fn only_the_first_runs_must_be_in_time_for_a_window_or_a_bare_renewal() {
        for ops in [&[Op::Expire(second(110)), PUT][..], &[Op::Expire(second(200))]] {
            assert_eq!([true, false].map(|it| fence("read", ops, it)), [110, 140].map(Some));
        }
    }

    #[test]
    fn other_runs_may_be_late_unless_they_would_be_judged_after_a_date() {
        assert_eq!(fence("read", &[PUT], true), Some(140));
        assert_eq!(fence("unread", &[Op::Expire(second(1))], true), Some(130));
        assert_eq!(fence("unread", &[Op::Expire(second(110)), PUT], true), Some(140));
        assert_eq!(fence("unread", &[Op::Clear, PUT], true), None);
    }
}
