//! The time that a node loses because it is not running at all, as opposed to being busy.

use std::time::Duration;

use crate::Moment;

/// Timers are this coarse, and a driver has work of its own between turns.
const ON_TIME: Duration = Duration::from_millis(10);

/// Times the gaps between a node's turns against the timers that it has asked for.
#[derive(Default)]
pub struct Wakeups {
    /// When the turn under way began.
    began: Option<Moment>,
    due: Option<Moment>,
    last_turn: Duration,
    /// How late this turn began.
    late: Duration,
    total: Duration,
    long_turns: Duration,
    /// When the last turn ended.
    slept: Option<Moment>,
    idle: Duration,
}

impl Wakeups {
    /// Notes that the node is at work, on a message or in its `poll`. It reads the clock once a turn.
    pub fn work(&mut self, now: impl FnOnce() -> Moment) {
        if self.began.is_none() {
            let now = *self.began.insert(now());
            let late = self.due.map(|due| now.since(due));
            self.late = late.filter(|&late| late > ON_TIME).unwrap_or_default();
            self.total += self.late;
            self.idle += now.since(self.slept.unwrap_or(now));
        }
    }

    /// Notes that a turn is ending, and when the next is `due`.
    pub fn sleep(&mut self, now: Moment, due: Moment) {
        self.last_turn = now.since(self.began.take().unwrap_or(now));
        if self.last_turn > ON_TIME {
            self.long_turns += self.last_turn;
        }
        self.due = Some(due.max(now));
        self.slept = Some(now);
    }

    /// How late this turn began.
    pub fn late(&self) -> Duration {
        self.late
    }

    /// How late all turns have begun, this one included.
    pub fn total(&self) -> Duration {
        self.total
    }

    /// The same, with the turns that were too long for anything else to be on time. If the node is not busy, it was stopped in them.
    pub fn lost(&self) -> Duration {
        self.total + self.long_turns
    }

    /// All the time between its turns so far.
    pub fn idle(&self) -> Duration {
        self.idle
    }

    /// The longest that a message which is taken `now` may have waited for this node.
    pub fn deaf_for(&self, now: Moment) -> Duration {
        self.last_turn + self.late + now.since(self.began.unwrap_or(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_lost_time_whether_it_comes_between_turns_or_in_one() {
        let mut wakeups = Wakeups::default();
        for (began, ended, lost) in [(0, 5, 0), (10, 15, 0), (95, 96, 80), (96, 176, 160), (176, 177, 160)] {
            wakeups.work(|| Moment(1000 * began));
            wakeups.sleep(Moment(1000 * ended), Moment(0));
            assert_eq!(wakeups.lost().as_millis(), lost);
        }
    }
}
