//! The steps of one app that a dispatcher has started, and how many more it may.
//!
//! A gateway's lanes decide how fast jobs run. This only keeps their queues short, so that a backlog stays in the stores:
//! the window grows by one for each prompt answer while it is full, and halves on a slow answer or a refusal.
//! At its narrowest it has as much room again for other functions than one that fills it, as that may be the only slow one.

use std::time::Duration;

use hence_jobs::queue::Field;
use hence_lattice::Text;
use hence_wire::{Moment, Table};

use crate::agenda::Source;

const FIRST_LIMIT: usize = 64;
const LIMITS: std::ops::RangeInclusive<usize> = 4..=1024;
/// With so many that wait to be tried again, or for their records to reach the store, no new one is started.
const MAX_HELD: usize = 8192;
/// A step that is refused waits for this long, twice as long the next time, and so on up to `MAX_PAUSE`.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(5);
const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// A step that was to be tried again, and has not been found for this long, is gone.
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// Names a step. A timer's has only its number.
pub type StepId = (Source, Field);

/// A step that the store may still show as due.
struct Hold {
    stage: Stage,
    refusals: u32,
}

#[derive(Clone, Copy)]
enum Stage {
    Running,
    /// It is not started again before then.
    Resting(Moment),
    /// It may be, since then.
    Released(Moment),
}

pub struct Window {
    limit: usize,
    running: usize,
    running_by_function: Table<Text, usize>,
    /// Steps that were started before this say nothing of the present limit.
    narrowed: Moment,
    held: Table<StepId, Hold>,
    released: usize,
    next_sweep: Moment,
}

impl Default for Window {
    fn default() -> Window {
        let held = Table::default();
        Window {
            limit: FIRST_LIMIT,
            running: 0,
            running_by_function: Table::default(),
            narrowed: Moment(0),
            held,
            released: 0,
            next_sweep: Moment(0),
        }
    }
}

impl Window {
    /// How many more steps may be started now.
    pub fn room(&self) -> usize {
        let limit = if self.is_narrowest() { 2 * self.limit } else { self.limit };
        limit.saturating_sub(self.running).min((MAX_HELD + self.released).saturating_sub(self.held.len()))
    }

    fn is_narrowest(&self) -> bool {
        self.limit == *LIMITS.start()
    }

    /// Whether the room that is left is only for others.
    pub fn is_filled_by(&self, function: &Text) -> bool {
        self.is_narrowest() && self.running_by_function.get(function) >= Some(&self.limit)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Whether a step has been started, and is not yet to be again.
    pub fn holds(&self, step: &StepId) -> bool {
        self.held.get(step).is_some_and(|hold| !matches!(hold.stage, Stage::Released(_)))
    }

    pub fn start(&mut self, step: StepId, function: &Text) {
        *self.running_by_function.entry(function.clone()).or_default() += 1;
        let refusals = self.remove(&step).map_or(0, |hold| hold.refusals);
        self.held.insert(step, Hold { stage: Stage::Running, refusals });
        self.running += 1;
    }

    /// Takes the end of a step that was started at `sent`. One that was saved is held until the store has its record.
    pub fn end(
        &mut self,
        step: &StepId,
        function: &Text,
        is_saved: bool,
        sent: Moment,
        target: Duration,
        now: Moment,
    ) {
        if is_saved && now.since(sent) < target {
            self.limit = (self.limit + usize::from(2 * self.running > self.limit)).min(*LIMITS.end());
        } else if sent >= self.narrowed {
            self.limit = (self.limit / 2).max(*LIMITS.start());
            self.narrowed = now;
        }
        self.running = self.running.saturating_sub(1);
        if let Some((function, count @ 2..)) = self.running_by_function.remove_entry(function) {
            self.running_by_function.insert(function, count - 1);
        }
        if let Some(hold) = self.held.get_mut(step).filter(|hold| matches!(hold.stage, Stage::Running)) {
            let pause =
                if is_saved { MAX_PAUSE } else { MAX_PAUSE.min(FIRST_PAUSE * (1 << hold.refusals.min(16))) };
            *hold = Hold { stage: Stage::Resting(now + pause), refusals: hold.refusals + 1 };
        }
    }

    /// The store has a step's record.
    pub fn forget(&mut self, step: &StepId) {
        self.remove(step);
    }

    fn remove(&mut self, step: &StepId) -> Option<Hold> {
        let hold = self.held.remove(step)?;
        self.released -= usize::from(matches!(hold.stage, Stage::Released(_)));
        Some(hold)
    }

    /// Shows `release` each step whose pause has ended.
    pub fn sweep(&mut self, now: Moment, mut release: impl FnMut(&StepId)) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_EVERY;
        self.held.retain(|step, hold| match hold.stage {
            Stage::Resting(until) if until <= now => {
                release(step);
                hold.stage = Stage::Released(now);
                self.released += 1;
                true
            }
            Stage::Released(since) if now.since(since) > FORGET_AFTER => {
                self.released -= 1;
                false
            }
            _ => true,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_is_refused_waits_ever_longer_and_narrows_the_window() {
        let (mut window, step) = (Window::default(), (Source::Timer("f".into()), Field::default()));
        let (mut now, mut pauses) = (Moment(0), Vec::new());
        for _ in 0..8 {
            let sent = now;
            window.start(step.clone(), &"f".into());
            window.end(&step, &"f".into(), false, sent, Duration::MAX, now);
            while window.holds(&step) {
                now = now + SWEEP_EVERY;
                window.sweep(now, |_| pauses.push(now.since(sent).as_millis()));
            }
        }
        assert_eq!(pauses, [100, 200, 400, 800, 1600, 3200, 5000, 5000]);
        for number in 0..*LIMITS.start() as u64 {
            assert!(!window.is_filled_by(&"f".into()));
            window.start((step.0.clone(), Field { step: number, ..step.1 }), &"f".into());
        }
        assert!(window.is_filled_by(&"f".into()) && !window.is_filled_by(&"other".into()));
        assert_eq!(window.room(), *LIMITS.start());
    }
}
