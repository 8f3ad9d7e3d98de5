//! How busy the store is, and with how much work. Placement takes the ratio for the store's speed.
//!
//! It is as busy as the busier of its serving thread and its readers. The serving thread counts while
//! it runs or waits for a core, so a machine that is shared or throttled shows as slow. The readers
//! count while they wait for the disk, so a slow disk does too.

use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::{Map, NodeId};
use hence_wire::message::control::Effort;

/// Readings are smoothed over about this long, so that a burst moves no range.
const SMOOTHING: Duration = Duration::from_secs(20);

/// Running totals, since the store started.
#[derive(Clone, Copy)]
pub struct Totals {
    /// Keys read and written.
    pub operations: u64,
    /// The time that the serving thread has run or waited for a core.
    pub serving: Duration,
    /// The time that a reader has spent on its jobs, on average.
    pub reading: Duration,
}

/// Smooths a store's totals into rates.
#[derive(Default)]
pub struct Meter {
    last: Option<(Moment, Totals)>,
    operations: f64,
    serving: f64,
    reading: f64,
}

impl Meter {
    /// Takes a reading. One that is taken during a copy is left out: that work says nothing of the
    /// store's speed, and counting it would have each move call for another.
    pub fn sample(&mut self, totals: Totals, is_copying: bool, now: Moment) -> Effort {
        if let Some((then, before)) = self.last.replace((now, totals)).filter(|_| !is_copying) {
            let period = SMOOTHING.max(now.since(then));
            let kept = 1.0 - now.since(then).div_duration_f64(period);
            let smooth = |rate: &mut f64, growth: f64| *rate = *rate * kept + growth / period.as_secs_f64();
            smooth(&mut self.operations, totals.operations.saturating_sub(before.operations) as f64);
            smooth(&mut self.serving, totals.serving.saturating_sub(before.serving).as_secs_f64());
            smooth(&mut self.reading, totals.reading.saturating_sub(before.reading).as_secs_f64());
        }
        Effort { operations_per_second: self.operations, busy: self.serving.max(self.reading) }
    }
}

/// Whether the map has `node` sending or receiving a copy.
pub fn is_copying(map: &Map, node: NodeId) -> bool {
    map.ranges
        .iter()
        .flat_map(|range| &range.joining)
        .any(|joining| [joining.source, joining.to].contains(&node))
}

/// The time that the calling thread has run or waited for a core, if the kernel keeps count.
pub fn runnable_time() -> Option<Duration> {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let nanoseconds = counts.split_whitespace().take(2).map(|count| count.parse::<u64>().ok());
    nanoseconds.sum::<Option<u64>>().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busier_resource_counts_and_copies_do_not() {
        let mut meter = Meter::default();
        let mut totals = Totals { operations: 0, serving: Duration::ZERO, reading: Duration::ZERO };
        let mut effort = Effort::default();
        for second in 0..300 {
            let is_copying = second >= 200;
            totals.operations += 1000;
            totals.serving += Duration::from_millis(if is_copying { 900 } else { 100 });
            totals.reading += Duration::from_millis(400);
            effort = meter.sample(totals, is_copying, Moment(0) + Duration::from_secs(second));
        }
        assert!((effort.busy - 0.4).abs() < 0.01 && (effort.operations_per_second - 1000.0).abs() < 1.0);
    }
}
