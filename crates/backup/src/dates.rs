//! From a date to the cluster's time, between two commits.
//!
//! Only a commit's end has both. Between two ends the cluster's time may have stood still, as it does while the cluster
//! is down, or jumped, as when it catches up. Nothing says when, so a date that this leaves in doubt is refused.
//! So is one whose map may be from later, because no writer saw when that was made.

use std::time::Duration;

use hence_causal::Time;

use crate::format::{Commit, Point, SavedMap};
use crate::reader::Objects;
use crate::{Error, Result};

/// The most by which a cut may be out.
const MAX_ERROR: Duration = Duration::from_secs(2);

/// The cut for a date that is after the end of `previous`, and before that of the next `commit`.
pub fn cut_between(previous: &Commit, commit: &Commit, date_ms: u64, objects: &Objects) -> Result<Time> {
    let (start, end) = (previous.end, commit.end);
    if start.time < commit.after {
        return Err(previous
            .window
            .map_or(Error::Incomplete, |it| Error::Gap { earlier_ms: it.latest.date_ms }));
    }
    let unknown = || Error::UnknownTime { earlier_ms: start.date_ms, later_ms: end.date_ms };
    let cut = interpolate(start, end, date_ms).ok_or_else(unknown)?;
    let SavedMap { heard_ms, .. } = objects.get(commit.map_at(cut)?)?;
    if Duration::from_millis(heard_ms.saturating_sub(date_ms)) > MAX_ERROR { Err(unknown()) } else { Ok(cut) }
}

fn interpolate(start: Point, end: Point, date_ms: u64) -> Option<Time> {
    let since = Duration::from_millis(date_ms.saturating_sub(start.date_ms));
    let until = Duration::from_millis(end.date_ms - date_ms);
    let (forward, backward) = (start.time + since, end.time - until);
    let (early, late) = (forward.min(backward), forward.max(backward));
    // An early cut would leave out writes that were acknowledged by the date.
    (late.since(early).min(since + until) <= MAX_ERROR).then_some(late.min(end.time))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All numbers are in milliseconds after the first commit's end.
    fn cut(end_time: u64, end_date: u64, date: u64) -> Option<u64> {
        const START: u64 = 100_000;
        let point = |time, date| Point { time: Time::from_millis(START + time), date_ms: START + date };
        interpolate(point(0, 0), point(end_time, end_date), START + date).map(|cut| cut.as_millis() - START)
    }

    #[test]
    fn a_cut_is_late_rather_than_early() {
        assert_eq!(cut(60_000, 60_000, 7_000), Some(7_000));
        assert_eq!(cut(900, 1_000, 400), Some(400));
        assert_eq!(cut(1_100, 1_000, 400), Some(500));
        assert_eq!(cut(900, 1_000, 950), Some(900));
    }

    #[test]
    fn a_jump_leaves_only_a_long_interval_in_doubt() {
        assert_eq!(cut(41_000, 1_000, 400), Some(40_400));
        assert_eq!(cut(60_000, 20_000, 7_000), None);
        assert_eq!(cut(20_000, 60_000, 7_000), None);
    }
}
