//! Stands for the network in this crate's tests.

use hence_causal::Time;
use hence_wire::{Io, Message, Moment, Peer};

#[derive(Default)]
pub struct Outbox {
    pub now: Moment,
    pub sent: Vec<(Peer, Message)>,
}

impl Io for Outbox {
    fn now(&self) -> Moment {
        self.now
    }

    fn wall(&self) -> Time {
        Time::ZERO
    }

    fn random(&mut self) -> u64 {
        self.now.0
    }

    fn send(&mut self, to: Peer, message: Message) {
        self.sent.push((to, message));
    }

    fn flush(&mut self) {}

    fn backlog(&self, _: Peer) -> usize {
        0
    }

    fn close(&mut self, _: Peer) {}

    fn halt(&mut self, reason: String) {
        panic!("{reason}")
    }
}
