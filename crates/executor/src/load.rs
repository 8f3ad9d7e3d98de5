//! When to turn a new request away. It does better at its gateway, which can send it elsewhere, see
//! that its client has gone, or refuse it. Calls are always taken: their requests have been paid for.

use std::time::Duration;

use lattice::Text;
use wire::Table;

const MAX_READY: usize = 256;
const MAX_READY_WORK: Duration = Duration::from_millis(25);
/// A longer step was more likely descheduled than expensive.
const LONGEST_SAMPLE: Duration = Duration::from_millis(10);

/// The slow lane takes any burst. Once it has this many calls and one has waited this long, it is
/// crowded, and takes only a few at a time until it has been empty.
const CROWD: usize = 16;
const CROWD_WAIT: Duration = Duration::from_millis(500);
const FEW: usize = 4;
/// A function that needed the slow lane this many times running is expected to need it again.
const HABIT: u8 = 8;

#[derive(Default)]
pub struct Load {
    /// A moving average.
    step: Duration,
    /// Requests taken in this turn, which are not ready yet.
    pub arrivals: usize,
    crowded: bool,
    slow_runs: Table<Text, u8>,
}

impl Load {
    pub fn stepped(&mut self, took: Duration) {
        self.step = (self.step * 15 + took.min(LONGEST_SAMPLE)) / 16;
    }

    pub fn is_swamped(&self, ready: usize) -> bool {
        let steps = ready + self.arrivals;
        steps > MAX_READY || self.step * steps as u32 > MAX_READY_WORK
    }

    /// Given how many calls the slow lane has, and the age of the oldest.
    pub fn slow_lane_is_full(&mut self, (calls, oldest): (usize, Duration)) -> bool {
        self.crowded = (self.crowded && calls > 0) || (calls >= CROWD && oldest > CROWD_WAIT);
        self.crowded && calls >= FEW
    }

    /// Such a function's requests are refused without spending a slice on each to find out.
    pub fn is_slow(&self, function: &Text) -> bool {
        self.slow_runs.get(function).is_some_and(|&runs| runs >= HABIT)
    }

    pub fn ran_slowly(&mut self, function: &Text) {
        let runs = self.slow_runs.entry(function.clone()).or_default();
        *runs = runs.saturating_add(1);
    }

    pub fn ran_quickly(&mut self, function: &Text) {
        if !self.slow_runs.is_empty() {
            self.slow_runs.remove(function);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dearer_steps_make_for_a_shorter_queue() {
        let room = |micros| {
            let mut load = Load::default();
            (0..200).for_each(|_| load.stepped(Duration::from_micros(micros)));
            (0..).find(|&ready| load.is_swamped(ready)).unwrap()
        };
        assert_eq!([room(50), room(1100), room(1_000_000)], [257, 23, 3]);
    }

    #[test]
    fn the_slow_lane_takes_a_burst_but_not_a_flood() {
        let (mut load, young, old) = (Load::default(), Duration::ZERO, Duration::from_secs(1));
        let moments = [(500, young), (8, old), (16, old), (4, young), (3, young), (0, young), (8, young)];
        assert_eq!(
            moments.map(|lane| load.slow_lane_is_full(lane)),
            [false, false, true, true, false, false, false]
        );
    }
}
