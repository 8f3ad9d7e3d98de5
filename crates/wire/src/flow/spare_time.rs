//! Paces a chore by the time that its role has to spare.
//!
//! A fixed rate is either too slow for a role with room, or fills one that has none. So each step of the chore must be earned
//! by some time between turns. A role that never rests still takes a step now and then, so the chore comes to an end.

use std::time::Duration;

use crate::Moment;

/// What one chore's last step has yet to be paid for.
#[derive(Default)]
pub struct SpareTime {
    /// When the last turn ended, if no other has begun.
    rested: Option<Moment>,
    owed: Duration,
    latest: Moment,
}

impl SpareTime {
    /// Notes that the role is at work, on a message or in its `poll`. It reads the clock only if something is owed.
    pub fn work(&mut self, now: impl FnOnce() -> Moment) {
        if let Some(rested) = self.rested.take() {
            self.owed = self.owed.saturating_sub(now().since(rested));
        }
    }

    /// Notes that a turn is ending.
    pub fn rest(&mut self, now: impl FnOnce() -> Moment) {
        self.rested = (!self.owed.is_zero()).then(now);
    }

    /// Notes a step. The next is due after so much `rest`, or else `patience` times that long from now.
    pub fn step(&mut self, rest: Duration, patience: u32, now: Moment) {
        (self.owed, self.latest) = (rest, now + rest * patience);
    }

    /// When the next step is due, if the role has nothing else to do until then.
    pub fn due(&self, now: Moment) -> Moment {
        self.latest.min(now + self.owed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps in a second of turns, which begin each millisecond and take so long.
    fn steps(turn_micros: u64) -> usize {
        let mut spare = SpareTime::default();
        let takes_a_step = |&now: &Moment| {
            spare.work(|| now);
            let is_due = spare.due(now) <= now;
            if is_due {
                spare.step(Duration::from_millis(4), 5, now);
            }
            spare.rest(|| now + Duration::from_micros(turn_micros));
            is_due
        };
        (0..1000).map(|millis| Moment(1000 * millis)).filter(takes_a_step).count()
    }

    #[test]
    fn steps_follow_the_time_to_spare_and_never_stop() {
        assert_eq!([0, 500, 1000].map(steps), [250, 125, 50]);
    }
}
