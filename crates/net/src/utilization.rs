//! Whether a thread is busy, as opposed to stopped, robbed of its core by a hypervisor, or waiting for a disk.

use std::cell::Cell;
use std::time::Duration;

use hence_wire::Moment;

const PERIOD: Duration = Duration::from_millis(200);
/// Queues grow quickly beyond this share of the time.
const BUSY: f32 = 0.5;
/// A backlog elsewhere may outlast the thread's own.
const BUSY_LASTS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Sample {
    taken: Moment,
    runnable: Duration,
    busy_until: Moment,
}

thread_local!(static LAST: Cell<Sample> = Cell::default());

/// Whether the calling thread has lately been running, or waiting for a core, for most of the time.
pub fn is_busy(now: Moment) -> bool {
    let last = LAST.get();
    if now.since(last.taken) >= PERIOD {
        let runnable = hence_disk::thread_time() + time_in_run_queue().unwrap_or_default();
        let share = runnable.saturating_sub(last.runnable).div_duration_f32(now.since(last.taken));
        let busy_until = if share > BUSY { now + BUSY_LASTS } else { last.busy_until };
        LAST.set(Sample { taken: now, runnable, busy_until });
    }
    now < LAST.get().busy_until
}

pub(crate) fn time_in_run_queue() -> Option<Duration> {
    let counters = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    counters.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::now;

    #[test]
    fn a_thread_is_busy_while_it_spins_however_crowded_its_core_and_not_while_it_sleeps() {
        let began = now();
        while !is_busy(now()) {
            assert!(now().since(began) < Duration::from_secs(60));
        }
        std::thread::sleep(BUSY_LASTS + PERIOD);
        assert!(!is_busy(now()));
    }
}
