//! When a role [sleeps](crate::Machine::can_sleep_until) between turns, whatever comes.
//!
//! In a fleet its messages come one by one from many peers, and each would wake it. That costs the waker and the role more than
//! most messages do. So while they come often, it takes a turn only so often. See journal/naps-in-a-fleet.md.

use std::time::Duration;

use super::LeakyBucket;
use crate::Moment;

/// The naps of one role.
#[derive(Default)]
pub struct Naps {
    turns: LeakyBucket<16>,
    until: Moment,
}

impl Naps {
    /// Notes that a turn has begun, and for how long from now on messages may wait.
    pub fn turn(&mut self, nap: Duration, now: Moment) {
        // A nap in which nothing comes is one more wake-up. So naps pay only if most turns follow one at once.
        let interval = nap * 3 / 2;
        self.turns.add(interval, now);
        self.until = if nap.is_zero() || self.turns.is_low(interval, now) { Moment(0) } else { now + nap };
    }

    /// When the next turn may begin.
    pub fn until(&self) -> Moment {
        self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many turns it takes for a thousand messages that come so far apart, and how many of those it naps after.
    fn turns_and_naps(nap_micros: u64, gap_micros: u64) -> (u32, u32) {
        let (mut naps, mut now, mut counts) = (Naps::default(), Moment(0), (0, 0));
        for comes in (1..=1000).map(|message| Moment(message * gap_micros)) {
            if comes > now {
                now = comes.max(naps.until());
                naps.turn(Duration::from_micros(nap_micros), now);
                counts = (counts.0 + 1, counts.1 + u32::from(naps.until() > now));
            }
        }
        counts
    }

    #[test]
    fn it_naps_only_while_messages_come_often() {
        assert!(turns_and_naps(500, 100).0 < 220);
        assert_eq!([turns_and_naps(0, 100), turns_and_naps(500, 1000)], [(1000, 0); 2]);
    }
}
