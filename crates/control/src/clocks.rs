//! What the machines' wall clocks say, taken together. No answer's correctness rests on it.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::message::control::{DateBounds, Jump, Report};

/// Wall clocks this close to each other agree.
const AGREEMENT: Duration = Duration::from_secs(60);
/// Fewer machines than this may well have the same wrong date.
const MIN_UNANIMOUS: usize = 3;
/// A warning names no more machines than this.
const MAX_NAMED: usize = 5;

/// One machine's wall clock.
pub struct Reading<'a> {
    /// The name of a node on the machine.
    pub node: &'a str,
    /// What it shows now, going by its last heartbeat. Zero if there has been none.
    pub date: Time,
    /// Whether that heartbeat was recent.
    pub is_fresh: bool,
}

/// Every machine's wall clock. A machine has one vote however many nodes it runs.
pub struct Clocks<'a> {
    readings: Vec<Reading<'a>>,
    /// The latest cluster time that is known. It settles a tie.
    closed: Time,
}

impl<'a> Clocks<'a> {
    pub fn new(mut readings: Vec<Reading<'a>>, closed: Time) -> Clocks<'a> {
        readings.sort_by_key(|reading| reading.date);
        Clocks { readings, closed }
    }

    /// A machine that has not been heard from counts as slow.
    pub fn median(&self) -> Time {
        self.median_of(&self.readings)
    }

    /// Of two middle clocks that disagree, the one nearer to cluster time is taken for right.
    fn median_of(&self, readings: &[Reading]) -> Time {
        let Some(last) = readings.len().checked_sub(1) else { return Time::ZERO };
        let (low, high) = (readings[last / 2].date, readings[last.div_ceil(2)].date);
        let is_tied = low > Time::ZERO && distance(low, high) >= AGREEMENT;
        if is_tied && distance(high, self.closed) < distance(low, self.closed) { high } else { low }
    }

    /// Whether hearing from the remaining machines could not move the median far.
    pub fn is_settled(&self) -> bool {
        let (all, median) = (&self.readings, self.median());
        let agreeing = all.iter().filter(|reading| distance(reading.date, median) < AGREEMENT);
        all.iter().all(|reading| reading.date > Time::ZERO) || 2 * agreeing.count() > all.len()
    }

    fn heard(&self) -> &[Reading<'a>] {
        &self.readings[self.readings.partition_point(|reading| reading.date == Time::ZERO)..]
    }

    /// The median of the clocks that have been heard, if there are several and they all agree.
    pub fn unanimous(&self) -> Option<Time> {
        let heard = self.heard();
        let agree = distance(heard.first()?.date, heard.last()?.date) < AGREEMENT;
        (agree && heard.len() >= MIN_UNANIMOUS).then(|| self.median_of(heard))
    }

    /// If most clocks have been heard: of those that may yet prove to be the median, the nearest to cluster time.
    pub fn likeliest(&self) -> Option<Time> {
        let (heard, half) = (self.heard(), self.readings.len() / 2);
        let possible = &heard[heard.len().checked_sub(half + 1)?..=half];
        possible.iter().map(|reading| reading.date).min_by_key(|&date| distance(date, self.closed))
    }

    /// Reports how far the clocks are from each other and from `cluster_time`, if that is known.
    /// Every controller gives the gauges, and only one that `leads` the warnings.
    pub fn report(&self, cluster_time: Option<Time>, leads: bool, report: &mut Report) {
        let median = self.median();
        if median == Time::ZERO {
            return;
        }
        let fresh = || self.readings.iter().filter(|reading| reading.is_fresh);
        let wrong: Vec<_> = fresh().filter(|reading| distance(reading.date, median) >= AGREEMENT).collect();
        let worst = fresh().map(|reading| distance(reading.date, median)).max().unwrap_or_default();
        let cluster_time = cluster_time.unwrap_or(median);
        report.gauges.extend([
            ("wrong_clocks".into(), wrong.len() as f64),
            ("clock_error_seconds".into(), worst.as_secs_f64()),
            ("clocks_ahead_seconds".into(), (median.0 as f64 - cluster_time.0 as f64) / 1e6),
        ]);
        if leads && !wrong.is_empty() {
            let named = wrong.iter().take(MAX_NAMED);
            let named: Vec<_> =
                named.map(|it| format!("{} is {}", it.node, offset(it.date, median))).collect();
            report.warnings.push(format!(
                "the wall clocks of {} of {} machines disagree with the median: {}",
                wrong.len(),
                self.readings.len(),
                named.join(", ")
            ));
        }
        if leads && distance(median, cluster_time) >= AGREEMENT {
            report.warnings.push(format!(
                "most wall clocks are {}, compared with cluster time: they have jumped, or the cluster has been \
                 down. ctx.now() follows them, so check that they are right",
                offset(median, cluster_time)
            ));
        }
    }
}

/// Sees a jump in the dates that this controller gives, as roles take some heartbeats to tell of it.
#[derive(Default)]
pub struct JumpWatch {
    last: Option<(Time, Moment)>,
    pub seen: Option<(Jump, Moment)>,
}

impl JumpWatch {
    /// A change while a jump `is_known` may be its correction.
    pub fn note(&mut self, date: Time, closed: Time, is_known: bool, now: Moment) {
        if date > Time::ZERO
            && let Some((last, given)) = self.last.replace((date, now))
        {
            let from = last + now.since(given);
            if !is_known && distance(from, date) > Jump::LEAST {
                self.seen = Some((Jump { at: closed, from }, now));
            }
        }
    }
}

/// Bounds on the median of the clocks of all `machines`, from `readings` of some, if those are at least half.
pub fn median_bounds(machines: usize, mut readings: Vec<DateBounds>) -> Option<DateBounds> {
    let half = machines.div_ceil(2);
    let age = readings.iter().map(|reading| reading.age).max()?;
    readings.sort_by_key(|reading| reading.low);
    let low = readings[readings.len().checked_sub(half)?].low;
    readings.sort_by_key(|reading| reading.high);
    Some(DateBounds { low, high: readings[half - 1].high, age })
}

fn distance(one: Time, other: Time) -> Duration {
    one.since(other).max(other.since(one))
}

fn offset(date: Time, from: Time) -> String {
    format!("{:.0} s {}", distance(date, from).as_secs_f64(), if date > from { "ahead" } else { "behind" })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400_000_000;

    /// Clocks that show these days, in a cluster whose time is at day 50. Day 0 has not been heard.
    fn clocks(days: &[u64]) -> Clocks<'static> {
        let reading = |day| Reading { node: "", date: Time(day * DAY), is_fresh: true };
        Clocks::new(days.iter().map(reading).collect(), Time(50 * DAY))
    }

    #[test]
    fn most_machines_give_a_date_though_their_clocks_disagree() {
        let day = |days: &[u64]| clocks(days).likeliest().map(|date| date.0 / DAY);
        assert_eq!(day(&[0, 0, 1, 50, 50, 50]), Some(50));
        assert_eq!(day(&[0, 1, 50, 99]), Some(50));
        assert_eq!(day(&[0, 0, 1, 1, 50]), Some(50));
        assert_eq!(day(&[0, 0, 50, 99, 99]), Some(50));
        assert_eq!(day(&[0, 50, 70, 80, 99]), Some(70));
        assert_eq!(day(&[0, 0, 0, 1, 1, 50]), None);
    }

    #[test]
    fn a_minority_is_unanimous_if_no_other_clock_is_heard() {
        assert_eq!(clocks(&[0, 0, 0, 0, 50, 50, 50]).unanimous(), Some(Time(50 * DAY)));
        assert_eq!(clocks(&[0, 0, 0, 1, 50, 50, 50]).unanimous(), None);
    }

    #[test]
    fn cluster_time_settles_an_even_split() {
        assert_eq!(clocks(&[0, 1, 51]).likeliest(), Some(Time(51 * DAY)));
        assert_eq!(clocks(&[1, 1, 51, 51]).median(), Time(51 * DAY));
        assert_eq!(clocks(&[51, 99]).median(), Time(51 * DAY));
        assert_eq!(clocks(&[0, 51]).median(), Time::ZERO);
    }

    #[test]
    fn the_median_is_within_its_bounds_whatever_the_silent_machines_show() {
        let bounds = |machines, dates: &[u64]| {
            let reading = |&date| DateBounds { low: Time(date), high: Time(date), age: Duration::ZERO };
            median_bounds(machines, dates.iter().map(reading).collect()).map(|it| (it.low.0, it.high.0))
        };
        assert_eq!(bounds(3, &[9, 1, 5]), Some((5, 5)));
        assert_eq!(bounds(3, &[9, 1]), Some((1, 9)));
        assert_eq!(bounds(5, &[5, 9, 5, 5]), Some((5, 5)));
        assert_eq!(bounds(2, &[5]), Some((5, 5)));
        assert_eq!(bounds(5, &[5, 5]), None);
    }
}
