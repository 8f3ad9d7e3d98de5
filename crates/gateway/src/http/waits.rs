//! Since when a request may have been waiting to be read. A ledger needs its age (rule 85), and no socket tells it.

use std::time::Duration;

use hence_wire::Moment;
use hence_wire::message::invoke::UNNOTICED_WAIT;

/// What has piled up in a pause, in sockets at either end and in the listener's queue, takes some time to read.
pub const CATCHING_UP: Duration = Duration::from_secs(3);

/// Notices when a worker has not been running, wherever in a turn it stopped, or one connection has not been read.
#[derive(Default)]
pub struct Pauses {
    last_ran: Option<Moment>,
    /// The start of the pause that it is catching up with, and when it will have.
    began: Moment,
    caught_up: Moment,
}

impl Pauses {
    /// Notes that the worker runs, as it must more often than [`UNNOTICED_WAIT`]. Returns since when
    /// whatever it reads next may have been waiting.
    pub fn run(&mut self, now: Moment) -> Moment {
        if let Some(last) = self.last_ran.replace(now) {
            self.note_wait(last, now);
        }
        self.waiting_since(now)
    }

    pub fn waiting_since(&self, now: Moment) -> Moment {
        if now < self.caught_up { self.began } else { now }
    }

    /// Notes that some socket may have gone unread since that moment.
    pub fn note_wait(&mut self, since: Moment, now: Moment) {
        if now.since(since) > UNNOTICED_WAIT {
            self.began = if since < self.caught_up { self.began.min(since) } else { since };
            self.caught_up = now + CATCHING_UP;
        }
    }
}

/// Since when the bytes in a connection's buffer may have been waiting, as pipelined requests do for long.
#[derive(Default)]
pub struct Arrivals {
    /// The first this many have waited since `oldest`, and any others since `newer`.
    old_bytes: usize,
    oldest: Moment,
    newer: Moment,
}

impl Arrivals {
    pub fn oldest(&self) -> Moment {
        self.oldest
    }

    /// Notes that `fresh` bytes have been put after the `held` ones.
    pub fn add(&mut self, held: usize, fresh: usize, since: Moment) {
        if held == 0 {
            *self = Arrivals { old_bytes: fresh, oldest: since, newer: since };
        } else if held == self.old_bytes {
            self.newer = since;
        }
    }

    /// Notes that the first bytes have been `taken`, and how many are `left`.
    pub fn take(&mut self, taken: usize, left: usize) {
        if taken < self.old_bytes {
            self.old_bytes -= taken;
        } else {
            self.old_bytes = left;
            self.oldest = self.newer;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Moment {
        Moment(seconds * 1_000_000)
    }

    #[test]
    fn what_is_read_after_a_pause_dates_from_before_it_and_before_any_that_it_interrupts() {
        let mut pauses = Pauses::default();
        let since = [10, 11, 100, 101, 200, 201, 202, 203].map(|now| pauses.run(at(now)));
        assert_eq!(since, [10, 11, 11, 11, 11, 11, 11, 203].map(at));
    }

    #[test]
    fn a_pipelined_request_is_never_younger_than_it_is_nor_much_older() {
        let mut arrivals = Arrivals::default();
        (0..3).for_each(|number| arrivals.add(10 * number, 10, at(number as u64)));
        for number in 0..100 {
            assert!((at(number.max(4) - 4)..=at(number)).contains(&arrivals.oldest()), "{number}");
            arrivals.take(10, 20);
            arrivals.add(20, 10, at(number + 3));
        }
    }
}
