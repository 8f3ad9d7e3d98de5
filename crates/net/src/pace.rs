//! Fewer, fuller turns for a machine that is woken very often.
//!
//! Waking a thread, on caches that have gone cold, costs more than handling a small message does.
//! A machine with several things to do in each `period` therefore naps between turns, as a network
//! card holds back interrupts. A quiet machine never naps, nor does one whose turns fill the period.
//!
//! The more work there is, the longer a nap may be, up to a limit: a full machine needs the saving most.
//!
//! Naps are cheap only if work arrives regardless. A few clients that each wait for an answer would
//! simply be slowed down. So each cycle begins with a window without naps, and they stop for the
//! rest of the cycle as soon as a window brings clearly less work than that one did.

use std::time::Duration;

use wire::Moment;

const WINDOW: Duration = Duration::from_millis(50);
const WINDOWS_A_CYCLE: u32 = 20;
/// With less work than this in a period, a nap would gather too little to be worth its delay.
const WORTHWHILE: f64 = 2.0;
const CLEARLY_LESS: f64 = 0.75;

#[derive(Default)]
pub struct Pace {
    pub period: Duration,
    /// What the period may grow to.
    pub longest: Duration,
    window: u32,
    window_began: Moment,
    /// Messages and other events in this window.
    work: usize,
    /// The work a period in this cycle's first window.
    unpaced: f64,
    napping: bool,
    last_turn: Moment,
}

impl Pace {
    pub fn note_turn(&mut self, began: Moment, work: usize) {
        let length = began.since(self.window_began);
        if length >= WINDOW {
            let rate = self.work as f64 * self.period.div_duration_f64(length);
            if self.window == 0 {
                (self.unpaced, self.napping) = (rate, rate >= WORTHWHILE);
            }
            (self.window, self.window_began, self.work) = ((self.window + 1) % WINDOWS_A_CYCLE, began, 0);
            self.napping &= self.window > 0 && rate >= self.unpaced * CLEARLY_LESS;
        }
        (self.last_turn, self.work) = (began, self.work + work);
    }

    /// The next turn begins no sooner than this, unless the machine has a deadline.
    pub fn next_turn(&self, in_a_hurry: bool) -> Option<Moment> {
        let longest = if in_a_hurry { self.period } else { self.longest.max(self.period) };
        self.napping.then(|| self.last_turn + self.period.mul_f64(self.unpaced / WORTHWHILE).min(longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of ten seconds spent napping, if a turn finds `work(time since the last one)`.
    fn share_napping(soonest: Duration, work: impl Fn(Duration) -> usize) -> f64 {
        let mut pace = Pace { period: Duration::from_micros(500), ..Pace::default() };
        let (mut now, mut napped) = (Moment(0), Duration::ZERO);
        while now < Moment(10_000_000) {
            let gap = pace.next_turn(false).map_or(soonest, |next| next.since(now).max(soonest));
            napped += if gap > soonest { gap } else { Duration::ZERO };
            now = now + gap;
            pace.note_turn(now, work(gap));
        }
        napped.as_secs_f64() / 10.0
    }

    #[test]
    fn naps_grow_with_the_work_unless_the_machine_is_in_a_hurry() {
        let nap = |unpaced, in_a_hurry| {
            let (period, longest) = (Duration::from_millis(1), Duration::from_millis(2));
            Pace { period, longest, unpaced, napping: true, ..Pace::default() }
                .next_turn(in_a_hurry)
                .unwrap()
                .0
        };
        assert_eq!(
            [nap(2.0, false), nap(3.0, false), nap(9.0, false), nap(9.0, true)],
            [1000, 1500, 2000, 1000]
        );
    }

    #[test]
    fn it_naps_only_when_that_gathers_work_and_slows_nobody() {
        let often = Duration::from_micros(100);
        assert!(share_napping(often, |gap| gap.as_micros() as usize / 100) > 0.9);
        assert!(share_napping(often, |_| 8) < 0.06, "eight clients that wait for their answers");
        assert_eq!(share_napping(4 * often, |_| 1), 0.0);
    }
}
