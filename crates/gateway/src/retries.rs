//! Calls that have been refused before, and wait in order of [seniority](crate::refusals).

use std::collections::VecDeque;
use std::time::Duration;

use hence_wire::Moment;

use crate::Ticket;
use crate::queue::SHORT_WAIT;

struct Retry {
    ticket: Ticket,
    arrived: Moment,
    first_attempt: Moment,
}

impl Retry {
    /// Rule 380. A client that has waited long gains nothing by a quick refusal, and would lose its turn to later calls.
    fn max_wait(&self) -> Duration {
        SHORT_WAIT.max(self.arrived.since(self.first_attempt) / 10)
    }
}

/// The most senior is first.
#[derive(Default)]
pub struct Retries(VecDeque<Retry>);

impl Retries {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// For how long the most senior has been trying.
    pub fn longest_wait(&self, now: Moment) -> Duration {
        self.0.front().map_or(Duration::ZERO, |retry| now.since(retry.first_attempt))
    }

    pub fn push(&mut self, ticket: Ticket, arrived: Moment, first_attempt: Moment) {
        let place = self.0.partition_point(|other| other.first_attempt <= first_attempt);
        self.0.insert(place, Retry { ticket, arrived, first_attempt });
    }

    pub fn take(&mut self, place: usize) -> Option<Ticket> {
        self.0.remove(place).map(|retry| retry.ticket)
    }

    /// The place of one that there is no room for, or that has waited too long. It is never the most senior.
    pub fn excess(&self, window: f32, now: Moment) -> Option<usize> {
        let is_excess = |(place, retry): &(usize, &Retry)| {
            *place >= window as usize || now.since(retry.arrived) > retry.max_wait()
        };
        self.0.iter().enumerate().skip(1).rfind(is_excess).map(|(place, _)| place)
    }

    pub fn retain(&mut self, is_pending: impl Fn(Ticket) -> bool) {
        self.0.retain(|retry| is_pending(retry.ticket));
    }
}
