//! Whether the server is slow in itself, judged by how late its timers fire.
//!
//! Every miss on the machine takes two of the server's turns, and its executors have no other way to
//! storage. The time that misses take would blame the server for a slow store. Its timers wait for nobody else.

use std::time::Duration;

use hence_wire::Moment;

/// A timer is on time within this, which is flow control's target for a whole miss.
const TOLERANCE: Duration = Duration::from_millis(10);
/// The most that one late timer counts for, so that a single pause proves nothing.
const LONGEST: Duration = Duration::from_millis(250);
/// What each timer that is on time takes off the debt.
const CREDIT: Duration = Duration::from_millis(50);
/// The server is slow from when its debt reaches this until it is paid off.
const LIMIT: Duration = Duration::from_secs(1);

/// A server that is in use has a timer of its own this often. Its other timers come and go with its relays' messages, and
/// one that is set for about a turn ahead would look punctual however long turns are.
const PERIOD: Duration = Duration::from_millis(40);

/// A leaky bucket of lateness.
#[derive(Default)]
pub struct Lateness {
    due: Option<Moment>,
    debt: Duration,
    is_slow: bool,
}

impl Lateness {
    /// When the timer that it goes by is next due, if the server is in use.
    pub fn next_sample(&self, now: Moment) -> Moment {
        self.due.filter(|&due| due > now).unwrap_or(Moment::NEVER).min(now + PERIOD)
    }

    /// How late that is, for a turn at `now`.
    pub fn overdue(&self, now: Moment) -> Duration {
        self.due.map_or(Duration::ZERO, |due| now.since(due))
    }

    /// Notes a turn at `now`, and when the next is due.
    pub fn turn(&mut self, now: Moment, next: Moment) {
        let Some(due) = self.due.replace(next.max(now)).filter(|&due| due <= now) else { return };
        let late = now.since(due);
        self.debt = if late > TOLERANCE {
            (self.debt + late.min(LONGEST)).min(LIMIT)
        } else {
            self.debt.saturating_sub(CREDIT)
        };
        self.is_slow = self.debt == LIMIT || (self.is_slow && !self.debt.is_zero());
    }

    /// Whether most of its timers have been late for a second or more.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_slow_after(late_millis: &[&[u64]]) -> bool {
        let (mut lateness, mut due) = (Lateness::default(), Moment(0));
        lateness.turn(due, due);
        for late in late_millis.concat() {
            let now = due + Duration::from_millis(late);
            due = now + TOLERANCE;
            lateness.turn(now, due);
        }
        lateness.is_slow()
    }

    #[test]
    fn only_lasting_lateness_is_slowness() {
        assert!(!is_slow_after(&[&[60_000]]));
        assert!(!is_slow_after(&[&[9; 1000]]));
        assert!(!is_slow_after(&[&[80, 0, 0].repeat(1000)]));
        assert!(is_slow_after(&[&[80, 30, 60, 0].repeat(10)]));
        assert!(!is_slow_after(&[&[700; 100], &[0; 20]]));
    }
}
