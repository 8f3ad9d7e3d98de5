//! Wake-up coalescing: a busy thread looks for new work at most once in each **window**.
//!
//! Waking a thread whose caches have gone cold costs more than a small request does. A network card
//! holds back its interrupts for the same reason, and so does Linux with `napi_defer_hard_irqs`.
//!
//! Only *new work from the network* is held back, which is whatever comes on TCP connections that others
//! have opened, but for those that the machine has [hastened](hence_wire::Io::hasten). Answers, and all that comes from the same machine, wake the thread at once. So a request
//! waits at most one window, where it comes in, however many hops it makes afterwards. The batch that
//! forms there stays together on those hops, and saves their wake-ups too.
//!
//! A thread that only serves clients may [hold back its answers too](crate::Driver::coalesce_answers).
//!
//! Holding back pays only if it gathers something. A client that waits for each answer, or a trickle of
//! requests, brings one at a time, and is then never made to wait.
//!
//! Under load the window **stretches**. Each batch costs its executor about two requests' worth of cold caches, and every
//! later hop a wake-up, so a machine that is nearly full gains more from large batches than it loses to the wait. Stretched
//! windows end at multiples of their length, so that the batches of a gateway's several threads merge.

use std::time::Duration;

use hence_disk::CoreTimes;
use hence_wire::Moment;

/// The window is kept while a look finds at least this many requests, on average.
const MIN_BATCH: f32 = 1.1;
/// That average is over about this many looks.
const LOOKS: f32 = 32.0;

/// The window is `times` as long if it would gather this `batch` unstretched, and this share of the cores is `busy`.
struct Stretch {
    times: u32,
    batch: f32,
    busy: f32,
}

/// The longest is kept for when CPU is short, as it saves 2 to 5% of that for several milliseconds of p99.
const STRETCHES: [Stretch; 3] = [
    Stretch { times: 4, batch: 3.0, busy: 0.85 },
    Stretch { times: 2, batch: 3.0, busy: 0.35 },
    Stretch { times: 2, batch: 7.0, busy: 0.0 },
];
/// A stretch is kept down to this share of its thresholds, since it makes the cores less busy.
const HYSTERESIS: f32 = 0.9;
/// From this busy share of the cores, each wake-up and packet delays other work, and answers are worth holding back.
const CONTENDED: f32 = 0.6;
const READ_CORES_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Coalescing {
    window: Duration,
    /// The mean number of requests that a look would find if the window were not stretched.
    batch: f32,
    stretch: u32,
    /// Shifts the ends of this process's windows, so that the gateways of one host do not all wake together.
    phase: u64,
    next_look: Moment,
    cores: Cores,
}

/// How busy the cores are that this process may use.
#[derive(Default)]
struct Cores {
    busy: f32,
    times: CoreTimes,
    next_reading: Moment,
}

impl Cores {
    fn busy(&mut self, now: Moment) -> f32 {
        if now >= self.next_reading {
            self.next_reading = now + READ_CORES_EVERY;
            let before = std::mem::replace(&mut self.times, CoreTimes::read());
            let total = self.times.total.saturating_sub(before.total);
            let busy = total.saturating_sub(self.times.idle.saturating_sub(before.idle));
            self.busy = busy.div_duration_f32(total.max(READ_CORES_EVERY));
        }
        self.busy
    }
}

impl Coalescing {
    pub fn new(window: Duration) -> Coalescing {
        let phase = std::process::id().wrapping_mul(0x9e37_79b9).into();
        Coalescing { window, batch: 1.0, stretch: 1, phase, next_look: Moment(0), cores: Cores::default() }
    }

    /// Returns the moment before which new work is to be left where it is.
    pub fn next_look(&self) -> Moment {
        self.next_look
    }

    /// Whether the window is stretched on a machine whose cores are contended.
    pub fn is_saving_cpu(&self) -> bool {
        self.stretch > 1 && self.cores.busy >= CONTENDED
    }

    /// Notes that a look has found this many requests.
    pub fn looked(&mut self, found: usize, now: Moment) {
        if found == 0 || self.window.is_zero() {
            return;
        }
        self.batch += (found as f32 / self.stretch as f32 - self.batch) / LOOKS;
        let is_due = |stretch: &&Stretch| {
            let share = if stretch.times <= self.stretch { HYSTERESIS } else { 1.0 };
            self.batch >= share * stretch.batch && self.cores.busy(now) >= share * stretch.busy
        };
        self.stretch = STRETCHES.iter().find(is_due).map_or(1, |stretch| stretch.times);
        if self.stretch > 1 {
            let period = (self.window * self.stretch).as_micros() as u64;
            self.next_look = Moment((now.0 + self.phase + 1).next_multiple_of(period) - self.phase);
        } else if self.batch >= MIN_BATCH {
            self.next_look = now + self.window;
        }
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
    fn cpu_is_saved_only_where_batches_are_large_and_cores_contended() {
        let is_saving_at = |(found, busy)| {
            let mut coalescing = Coalescing::new(Duration::from_millis(1));
            coalescing.cores = Cores { busy, next_reading: Moment::NEVER, ..Cores::default() };
            (0..500).for_each(|_| coalescing.looked(found * coalescing.stretch as usize, Moment(0)));
            coalescing.is_saving_cpu()
        };
        let loads = [(50, 0.5), (2, 0.9), (4, 0.7), (4, 0.9)];
        assert_eq!(loads.map(is_saving_at), [false, false, true, true]);
    }

    #[test]
    fn the_window_stretches_with_the_load_and_shrinks_again() {
        let (mut coalescing, mut now) = (Coalescing::new(Duration::from_millis(1)), Moment(123));
        coalescing.cores.next_reading = Moment::NEVER;
        let mut millis = 1;
        let window_at = |(requests_a_millisecond, busy)| {
            coalescing.cores.busy = busy;
            for _ in 0..500 {
                coalescing.looked(millis as usize * requests_a_millisecond as usize, now);
                millis = (coalescing.next_look().0.saturating_sub(now.0) / 1000).max(1);
                now = coalescing.next_look().max(now);
            }
            assert!(
                millis == 1 || (now.0 + coalescing.phase).is_multiple_of(1000 * millis),
                "other threads look at other moments"
            );
            millis
        };
        let loads = [(4, 0.1), (50, 0.1), (4, 0.8), (4, 0.9), (4, 0.8), (2, 0.9), (50, 0.9), (4, 0.1)];
        assert_eq!(loads.map(window_at), [1, 2, 2, 4, 4, 1, 4, 1]);
    }
}
