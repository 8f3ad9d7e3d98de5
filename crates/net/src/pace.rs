//! Fewer, fuller turns for a machine that is woken very often.
//!
//! Waking a thread costs both it and the sender more than handling a small message does. A machine
//! whose sockets are ready several times in each `period` therefore naps between turns, as a network
//! card holds back interrupts. A quiet machine never naps, nor does one whose turns fill the period.

use std::time::Duration;

use wire::Moment;

const WINDOW: Duration = Duration::from_millis(50);
/// Below this many events in a period, a nap would gather too little to be worth its delay.
const WORTHWHILE: u32 = 2;

#[derive(Default)]
pub struct Pace {
    pub period: Duration,
    window_began: Moment,
    events: u32,
    napping: bool,
    last_turn: Moment,
}

impl Pace {
    pub fn turn_began(&mut self, now: Moment, events: usize) {
        (self.last_turn, self.events) = (now, self.events + events as u32);
        let window = now.since(self.window_began);
        if window >= WINDOW {
            self.napping = !self.period.is_zero() && self.period * self.events >= window * WORTHWHILE;
            (self.window_began, self.events) = (now, 0);
        }
    }

    pub fn nap(&self, deadline: Moment) {
        if self.napping {
            std::thread::sleep(deadline.min(self.last_turn + self.period).since(crate::now()));
        }
    }
}
