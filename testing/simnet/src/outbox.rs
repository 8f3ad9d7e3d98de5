//! Stands for the network in a test of one machine.

use hence_causal::Time;
use hence_wire::{Io, Message, Moment, Peer, codec};

/// Keeps what is sent, and delivers none of it.
#[derive(Default)]
pub struct Outbox {
    pub now: Moment,
    pub sent: Vec<(Peer, Message)>,
    /// Whether no peer reads its link, so that all which has been sent is a backlog.
    pub is_unread: bool,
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

    fn backlog(&self, peer: Peer) -> usize {
        let sent = self.sent.iter().filter(|(to, _)| *to == peer);
        if self.is_unread { sent.map(|(_, message)| codec::size(message)).sum() } else { 0 }
    }

    fn close(&mut self, _: Peer) {}

    fn halt(&mut self, reason: String) {
        panic!("{reason}")
    }
}
