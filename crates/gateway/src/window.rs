//! How many calls of one function may be in flight.
//!
//! Wherever the bottleneck is, its queue is in proportion to what is in flight. So after each round the
//! window is multiplied by the target over the measured wait, and a constant is added, as in [FAST TCP].
//! The bottleneck stays busy with a short queue, and the constant makes the windows that share it converge.
//! The signal is the time that answers say they *queued*, so a call that is far away, long by nature
//! or stuck does not narrow the window.
//!
//! [FAST TCP]: https://doi.org/10.1109/TNET.2006.886335

use std::ops::Range;
use std::time::Duration;

use hence_wire::Moment;

/// The wait that keeps a bottleneck busy. A longer one only adds delay.
pub const TARGET: Duration = Duration::from_millis(10);
/// What a window gains in each round in which it was full.
const INCREMENT: f32 = 4.0;
/// It gains up to this much more, as the wait before it grows through this range.
const MAX_BONUS: f32 = 10.0;
const BEHIND: Range<Duration> = Duration::from_millis(40)..Duration::from_millis(100);
/// A window that is little used is this wide, which leaves room for a burst.
const AT_REST: f32 = 64.0;
/// It is at most twice the most calls that were lately in flight. That count fades so, as calls may come in clumps.
const PEAK_FADING: f32 = 0.9;

/// A congestion window, counted in calls.
pub struct Window {
    limit: f32,
    in_flight: u32,
    usual_peak: f32,
    /// Until then a silence is explained by the queue that the latest answer waited in.
    silent_until: Moment,
    round: Round,
}

#[derive(Default)]
struct Round {
    /// The most calls that were in flight at once.
    peak: u32,
    /// The answers of calls that missed the cache, and of the rest. The few may be all that fills a store.
    missed: Waits,
    others: Waits,
}

/// Sums over some answers.
#[derive(Default)]
struct Waits {
    count: f32,
    /// Their waits, in multiples of the target.
    pressure: f32,
    /// The limits under which their calls were sent.
    limit: f32,
}

impl Waits {
    /// Returns the mean pressure, and the mean limit that caused it.
    fn mean(&self) -> Option<(f32, f32)> {
        (self.count > 0.0).then(|| (self.pressure / self.count, self.limit / self.count))
    }
}

impl Default for Window {
    fn default() -> Window {
        Window {
            limit: AT_REST,
            in_flight: 0,
            usual_peak: 0.0,
            silent_until: Moment(0),
            round: Round::default(),
        }
    }
}

impl Window {
    /// How many calls may be in flight now.
    pub fn limit(&self) -> f32 {
        self.limit
    }

    /// How many are.
    pub fn in_flight(&self) -> u32 {
        self.in_flight
    }

    /// Whether another call may be sent.
    pub fn has_room(&self) -> bool {
        self.in_flight < self.limit as u32
    }

    /// Counts a call in.
    pub fn acquire(&mut self) {
        self.in_flight += 1;
        self.round.peak = self.round.peak.max(self.in_flight);
    }

    /// Counts a call out, however it ended.
    pub fn release(&mut self) {
        self.in_flight -= 1;
    }

    /// Takes the wait of a call that was sent under that limit. Returns whether it was over the target.
    pub fn answered(&mut self, wait: Duration, has_missed: bool, limit: f32, now: Moment) -> bool {
        let waits = if has_missed { &mut self.round.missed } else { &mut self.round.others };
        waits.count += 1.0;
        // The cap keeps a few long waits from outweighing the rest, and a cut from being more than half.
        waits.pressure += wait.div_duration_f32(TARGET).min(2.0);
        waits.limit += limit;
        self.silent_until = now + wait;
        wait > TARGET
    }

    /// Adds to the increment of a window whose calls have waited so long to enter it. Those that share a bottleneck then get
    /// equal waits rather than equal parts, and none has to refuse while another's queue is short.
    pub fn widen_for(&mut self, queued: Duration) {
        let part =
            queued.saturating_sub(BEHIND.start).div_duration_f32(BEHIND.end.saturating_sub(BEHIND.start));
        self.limit += MAX_BONUS * part.min(1.0);
    }

    /// Sets the limit for the next round. Returns whether the last one's answers had queued enough to keep
    /// it from doubling, which shows a busy bottleneck.
    pub fn end_round(&mut self, now: Moment) -> bool {
        let Round { peak, missed, others } = std::mem::take(&mut self.round);
        self.round.peak = self.in_flight;
        let worst = missed.mean().into_iter().chain(others.mean()).max_by(|a, b| a.0.total_cmp(&b.0));
        let limit = match worst {
            // It is the old limit that is cut, or a queue that lasts many rounds would be cut for in each.
            Some((pressure, old_limit)) if pressure > 1.0 => old_limit / pressure + INCREMENT,
            Some((pressure, _)) => self.limit / pressure.max(0.5) + INCREMENT,
            None if now < self.silent_until => self.limit,
            // The calls in flight may be stuck, and others may not be.
            None => self.limit + INCREMENT,
        };
        self.usual_peak = (self.usual_peak * PEAK_FADING).max(peak as f32);
        self.limit = limit.min(AT_REST.max(2.0 * self.usual_peak));
        worst.is_some_and(|(pressure, _)| pressure > 0.5)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Senders that always have more to send share a server that takes 100 µs for a call, and is
    /// `distance` µs away. Returns what each had answered in the fifth second, and the last wait.
    fn share(senders: usize, distance: u64) -> (Vec<u32>, Duration) {
        let mut windows: Vec<_> = (0..senders).map(|_| Window::default()).collect();
        // The first has a head start.
        windows[0].limit = 1000.0;
        let (mut answered, mut wait) = (vec![0; senders], Duration::ZERO);
        let (mut in_flight, mut free) = (VecDeque::<(u64, u64, usize, f32)>::new(), 0);
        for now in (0..5_000_000).step_by(100) {
            while let Some((done, sent, sender, limit)) = in_flight.pop_front_if(|(done, ..)| *done <= now) {
                wait = Duration::from_micros(done - sent - distance);
                windows[sender].answered(wait, true, limit, Moment(now));
                windows[sender].release();
                answered[sender] += u32::from(now >= 4_000_000);
            }
            for (sender, window) in windows.iter_mut().enumerate() {
                if now % 50_000 == 0 {
                    window.end_round(Moment(now));
                }
                while window.has_room() {
                    window.acquire();
                    free = free.max(now) + 100;
                    in_flight.push_back((free + distance, now, sender, window.limit()));
                }
            }
        }
        (answered, wait)
    }

    #[test]
    fn a_bottleneck_is_kept_busy_with_a_short_queue_and_shared_evenly() {
        let (answered, wait) = share(4, 0);
        assert!(answered.iter().all(|count| (2200..2800).contains(count)), "{answered:?}");
        assert!(answered.iter().sum::<u32>() > 9900 && wait < Duration::from_millis(15), "{wait:?}");
    }

    #[test]
    fn distance_is_not_taken_for_a_queue() {
        let (answered, _) = share(1, 25_000);
        assert!(answered[0] > 9900, "{answered:?}");
    }

    #[test]
    fn a_few_calls_that_queue_for_storage_are_not_hidden_by_many_that_hit() {
        let mut window = Window::default();
        (0..99).for_each(|_| _ = window.answered(Duration::ZERO, false, 64.0, Moment(1)));
        window.answered(3 * TARGET, true, 64.0, Moment(1));
        assert!(window.end_round(Moment(2)));
    }

    #[test]
    fn the_calls_of_one_window_cut_it_once() {
        let mut window = Window::default();
        for round in 1..4 {
            window.answered(9 * TARGET, false, 64.0, Moment(1));
            window.end_round(Moment(1 + round));
        }
        assert_eq!(window.limit(), 36.0);
    }

    #[test]
    fn one_round_without_a_wait_does_not_throw_a_narrow_window_open() {
        let mut window = Window { limit: 6.0, ..Window::default() };
        window.answered(Duration::ZERO, false, 6.0, Moment(1));
        window.end_round(Moment(2));
        assert!((7.0..20.0).contains(&window.limit()), "{}", window.limit());
    }

    #[test]
    fn a_silence_that_the_last_wait_explains_does_not_widen_the_window() {
        let mut window = Window::default();
        window.answered(Duration::from_millis(400), true, 64.0, Moment(0));
        let mut limit_by = |rounds: std::ops::Range<u64>| {
            rounds.for_each(|round| _ = window.end_round(Moment(round * 50_000)));
            window.limit()
        };
        assert_eq!([limit_by(0..1), limit_by(1..8), limit_by(8..10)], [36.0, 36.0, 44.0]);
    }
}
