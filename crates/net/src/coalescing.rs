//! Wake-up coalescing: a busy thread looks for new work at most once in each **window**.
//!
//! Waking a thread whose caches have gone cold costs more than a small request does. A network card
//! holds back its interrupts for the same reason, and so does Linux with `napi_defer_hard_irqs`.
//!
//! Only *new work from the network* is held back, which is whatever comes on TCP connections that others
//! have opened. Answers, and all that comes from the same machine, wake the thread at once. So a request
//! waits at most one window, where it comes in, however many hops it makes afterwards. The batch that
//! forms there stays together on those hops, and saves their wake-ups too.
//!
//! Holding back pays only if it gathers something. A client that waits for each answer, or a trickle of
//! requests, brings one at a time, and is then never made to wait.
//!
//! Under heavy load the window stretches, up to twice its length. Each batch costs its executor about two
//! requests' worth of cold caches, and a machine that is nearly full gains more from that than it loses to the wait.

use std::time::Duration;

use hence_wire::Moment;

/// The window is kept while a look finds at least this many requests, on average.
const MIN_BATCH: f32 = 1.1;
/// That average is over about this many looks.
const LOOKS: f32 = 32.0;
/// The window stretches in proportion to the load, once it would gather more requests than this unstretched.
const STRETCH_FROM: f32 = 5.0;
const MAX_STRETCH: f32 = 2.0;

pub(crate) struct Coalescing {
    window: Duration,
    /// The mean number of requests that a look would find if the window were not stretched.
    batch: f32,
    next_look: Moment,
}

impl Coalescing {
    pub fn new(window: Duration) -> Coalescing {
        Coalescing { window, batch: 1.0, next_look: Moment(0) }
    }

    /// Returns the moment before which new work is to be left where it is.
    pub fn next_look(&self) -> Moment {
        self.next_look
    }

    /// Notes that a look has found this many requests.
    pub fn looked(&mut self, found: usize, now: Moment) {
        if found > 0 {
            self.batch += (found as f32 / self.stretch() - self.batch) / LOOKS;
            if self.batch >= MIN_BATCH {
                self.next_look = now + self.window.mul_f32(self.stretch());
            }
        }
    }

    fn stretch(&self) -> f32 {
        (self.batch / STRETCH_FROM).clamp(1.0, MAX_STRETCH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_comes_in_batches_is_held_back() {
        let (mut coalescing, now) = (Coalescing::new(Duration::from_micros(300)), Moment(1000));
        let mut delay_after = |found: &[usize]| {
            found.iter().cycle().take(200).for_each(|&found| coalescing.looked(found, now));
            coalescing.next_look = now;
            coalescing.looked(1, now);
            coalescing.next_look().since(now).as_micros()
        };
        assert_eq!([delay_after(&[1]), delay_after(&[1, 2, 1]), delay_after(&[1, 0, 1])], [0, 300, 0]);
    }

    #[test]
    fn the_window_stretches_with_the_load_and_shrinks_again() {
        let (mut coalescing, mut now) = (Coalescing::new(Duration::from_millis(1)), Moment(0));
        let mut window = Duration::from_millis(1);
        let mut tenths_of_a_millisecond_at = |requests_a_millisecond: u128| {
            for _ in 0..500 {
                coalescing
                    .looked((window.as_micros().max(1000) * requests_a_millisecond / 1000) as usize, now);
                window = coalescing.next_look().since(now);
                now = coalescing.next_look();
            }
            (window.as_micros() + 50) / 100
        };
        assert_eq!([4, 50, 4].map(&mut tenths_of_a_millisecond_at), [10, 20, 10]);
    }
}
