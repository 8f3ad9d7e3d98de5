use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::network::Pipe;

/// A reason to look at something. Events are never cancelled, so each may find nothing to do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    Arrival(Pipe),
    Timeout(Pipe),
    Timer(usize),
    TurnEnd(usize),
}

/// True time in microseconds, and what is to come. Events at one time keep their order.
#[derive(Default)]
pub struct Schedule {
    pub now: u64,
    added: u64,
    events: BinaryHeap<Reverse<(u64, u64, Event)>>,
}

impl Schedule {
    pub fn after(&self, span: Duration) -> u64 {
        self.now + span.as_micros() as u64
    }

    pub fn add(&mut self, at: u64, event: Event) {
        self.added += 1;
        self.events.push(Reverse((at.max(self.now), self.added, event)));
    }

    /// Moves to the next event, or to `end` if that comes first.
    pub fn next(&mut self, end: u64) -> Option<Event> {
        if self.events.peek().is_none_or(|Reverse((at, ..))| *at > end) {
            self.now = self.now.max(end);
            return None;
        }
        let Reverse((at, _, event)) = self.events.pop()?;
        self.now = at;
        Some(event)
    }
}
