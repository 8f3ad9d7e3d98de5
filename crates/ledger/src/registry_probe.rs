//! Asking whether the registry is there, before giving up an epoch that could still go on.
//!
//! With the registry down a seal can gain nothing. Taking it back needs `unseal`, after which the
//! ledger depends on every newcomer that it has proposed.

use std::time::Duration;

use hence_follow::Uplink;
use hence_wire::message::control::Control;
use hence_wire::{Io, Moment};

/// How soon to look again if there is no answer.
pub const AGAIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct RegistryProbe {
    /// Set only for the turn in which an answer comes: an older one proves nothing.
    pub answered: bool,
    next: Moment,
}

impl RegistryProbe {
    /// If this is false, the question has been asked, and the answer will bring another turn.
    pub fn registry_answers(&mut self, uplink: &Uplink, io: &mut dyn Io) -> bool {
        if !self.answered && io.now() >= self.next {
            uplink.broadcast(Control::ProbeRegistry, io);
            self.next = io.now() + AGAIN;
        }
        self.answered
    }
}
