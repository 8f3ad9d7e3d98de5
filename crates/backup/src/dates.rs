//! From a date to a cut.
//!
//! Cuts are in the order of cluster time. Their dates are in that order only between two of the wall clocks' [`Jump`]s, so a
//! date may have no cut, or several.
//!
//! Only a commit's end has both kinds of time. Between two ends the cluster's time may have stood still, as it does while
//! the cluster is down, or jumped, as when it catches up. Nothing says when, so a date that this leaves in doubt is refused.
//! So is one whose map may be from later, because no writer saw when that was made.

use std::time::Duration;

use hence_causal::Time;

use crate::format::{Commit, Jump, MAX_ERROR, Point, SavedMap, Window};
use crate::{Backup, Error, Result};

/// A new leader begins ahead of the last by about this much at most. That wears off by half of the time that passes.
const FAILOVER_LEAD: Duration = Duration::from_secs(1);

impl Backup {
    /// The cut for a date in the window, in milliseconds since 1970, if the clocks showed that only once.
    pub fn cut_at(&self, date_ms: u64) -> Result<Time> {
        match self.cuts_at(date_ms)?[..] {
            [cut] => Ok(cut),
            ref cuts => Err(Error::RepeatedDate { times: cuts.len() }),
        }
    }

    /// A cut for each time that the clocks showed a date, the first one first. There is at least one.
    pub fn cuts_at(&self, date_ms: u64) -> Result<Vec<Time>> {
        let (window, jumps) = (self.window()?, &self.last.clocks.jumps);
        let (mut cuts, mut refusal) = (Vec::<Time>::new(), None);
        for stretch in steady_stretches(window, jumps) {
            if (stretch.earliest.date_ms..=stretch.latest.date_ms).contains(&date_ms) {
                match self.cut_within(stretch, date_ms) {
                    Ok(cut) => {
                        cuts.pop_if(|last| cut.since(*last) <= MAX_ERROR);
                        cuts.push(cut);
                    }
                    Err(error @ Error::Object { .. }) => return Err(error),
                    Err(error) => refusal = Some(error),
                }
            }
        }
        let skipped = jumps.iter().find(|it| (it.from.date_ms..it.to.date_ms).contains(&date_ms));
        match cuts.is_empty() {
            true => {
                Err(refusal.or(skipped.map(|it| unknown(it.from, it.to))).unwrap_or(self.outside_window()))
            }
            false => Ok(cuts),
        }
    }

    /// The cluster's time at a date that has this cut. It is later than the cut if nothing was being written then.
    pub fn time_at(&self, cut: Time, date_ms: u64) -> Result<Time> {
        let next = self.stored(self.first_commit(|it: &Commit| it.end.time > cut)?.number)?;
        // While nothing happens, the window grows with no commit.
        let quiet_until =
            if next.end.time > cut { next.clocks.quiet_until } else { Some(self.window()?.latest) };
        let before =
            |quiet: Point| Some(quiet.time - Duration::from_millis(quiet.date_ms.checked_sub(date_ms)?));
        Ok(quiet_until.and_then(before).map_or(cut, |time| time.max(cut)))
    }

    fn cut_within(&self, Window { earliest, latest }: Window, date_ms: u64) -> Result<Time> {
        if date_ms == earliest.date_ms {
            return Ok(earliest.time);
        }
        let has_reached = |it: &Commit| {
            it.end.time >= latest.time || (it.end.time >= earliest.time && it.end.date_ms >= date_ms)
        };
        let commit = self.stored(self.first_commit(has_reached)?.number)?;
        // A date at which nothing happened has the cut of the commit before it, whatever has been written since.
        let cut = match commit
            .previous
            .as_ref()
            .filter(|_| date_ms < commit.end.date_ms || commit.end.time > latest.time)
        {
            Some(previous) => self.cut_between(&self.objects.get(previous)?, &commit, date_ms)?,
            None => commit.end.time,
        };
        Ok(cut.clamp(earliest.time, latest.time))
    }

    /// The cut for a date that is after the end of `previous`, and before that of the next `commit`.
    fn cut_between(&self, previous: &Commit, commit: &Commit, date_ms: u64) -> Result<Time> {
        let (start, end) = (commit.clocks.quiet_until.unwrap_or(previous.end), commit.end);
        if date_ms <= start.date_ms {
            return Ok(previous.end.time);
        }
        if previous.end.time < commit.after {
            return Err(previous
                .window
                .map_or(Error::Incomplete, |it| Error::Gap { earlier_ms: it.latest.date_ms }));
        }
        let is_even = commit.clocks.has_run_evenly_since(previous.end.time);
        let cut = interpolate(start, end, date_ms, is_even).ok_or(unknown(start, end))?;
        let SavedMap { heard_ms, .. } = self.objects.get(commit.map_at(cut)?)?;
        let is_map_known = Duration::from_millis(heard_ms.saturating_sub(date_ms)) <= MAX_ERROR
            || previous.maps.last().is_some_and(|(_, link)| commit.map_at(cut).is_ok_and(|it| it == link));
        if is_map_known { Ok(cut) } else { Err(unknown(start, end)) }
    }
}

fn unknown(earlier: Point, later: Point) -> Error {
    Error::UnknownTime { earlier_ms: earlier.date_ms, later_ms: later.date_ms }
}

/// The parts of a window in which the clocks did not jump.
fn steady_stretches(Window { earliest, latest }: Window, jumps: &[Jump]) -> impl Iterator<Item = Window> {
    let within = jumps.iter().filter(move |it| earliest.time <= it.from.time && it.to.time <= latest.time);
    let starts = [earliest].into_iter().chain(within.clone().map(|it| it.to));
    starts.zip(within.map(|it| it.from).chain([latest])).map(|(earliest, latest)| Window { earliest, latest })
}

/// Unless cluster time `is_even`, a failover may have moved it on.
fn interpolate(start: Point, end: Point, date_ms: u64, is_even: bool) -> Option<Time> {
    let since = Duration::from_millis(date_ms.saturating_sub(start.date_ms));
    let until = Duration::from_millis(end.date_ms.checked_sub(date_ms)?);
    let (forward, backward) = (start.time + since, end.time - until);
    let (early, late) = (forward.min(backward), forward.max(backward));
    let worn_off = if is_even { Duration::ZERO } else { FAILOVER_LEAD.min(until / 2) };
    // An early cut would leave out writes that were acknowledged by the date.
    (late.since(early).min(since + until) <= MAX_ERROR).then_some(late.max(backward + worn_off).min(end.time))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All numbers are in milliseconds after the first commit's end.
    fn cut_if(is_even: bool, end_time: u64, end_date: u64, date: u64) -> Option<u64> {
        const START: u64 = 100_000;
        let point = |time, date| Point { time: Time::from_millis(START + time), date_ms: START + date };
        interpolate(point(0, 0), point(end_time, end_date), START + date, is_even)
            .map(|cut| cut.as_millis() - START)
    }

    fn cut(end_time: u64, end_date: u64, date: u64) -> Option<u64> {
        cut_if(true, end_time, end_date, date)
    }

    #[test]
    fn a_cut_is_late_rather_than_early() {
        assert_eq!(cut(60_000, 60_000, 7_000), Some(7_000));
        assert_eq!(cut(900, 1_000, 400), Some(400));
        assert_eq!(cut(1_100, 1_000, 400), Some(500));
        assert_eq!(cut(900, 1_000, 950), Some(900));
    }

    #[test]
    fn a_cut_allows_for_a_new_leaders_lead_that_has_worn_off() {
        // At 200 a leader began 400 ahead.
        assert_eq!(cut_if(false, 1_000, 1_000, 200), Some(600));
    }

    #[test]
    fn a_jump_leaves_only_a_long_interval_in_doubt() {
        assert_eq!(cut(41_000, 1_000, 400), Some(40_400));
        assert_eq!(cut(60_000, 20_000, 7_000), None);
        assert_eq!(cut(20_000, 60_000, 7_000), None);
    }
}
