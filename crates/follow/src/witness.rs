//! A role that remembers how much feeds keep, for when the registry has forgotten (rule 77).

use std::collections::BTreeSet;

use wire::keeps::Keeps;
use wire::message::control::{Amendment, Control};
use wire::{Io, Machine, Message, Moment, Peer};

/// Puts the keeps on the node's disk, and says whether that worked.
pub type SaveKeeps = Box<dyn FnMut(&Keeps) -> bool>;

/// Stands before a ledger node, and passes on no map that has forgotten what an earlier one said of feeds. So after a
/// restart nothing is committed until the controllers have mended the map.
pub struct Witness<M> {
    role: M,
    keeps: Keeps,
    save: SaveKeeps,
    is_saved: bool,
    /// The controllers that have been told since they were last lost.
    told: BTreeSet<Peer>,
}

impl<M> Witness<M> {
    /// `keeps` are those that were last saved.
    pub fn new(role: M, keeps: Keeps, save: SaveKeeps) -> Witness<M> {
        Witness { role, keeps, save, is_saved: true, told: BTreeSet::new() }
    }
}

impl<M: Machine> Machine for Witness<M> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match &message {
            Message::Control(Control::Map(map)) => {
                if self.keeps.join(&Keeps::of(map)) || !self.is_saved {
                    self.is_saved = (self.save)(&self.keeps);
                }
                if self.keeps.is_ahead_of(map) {
                    self.told.remove(&from);
                    return;
                }
            }
            Message::Control(Control::Pulse(_)) if self.told.insert(from) && !self.keeps.is_empty() => {
                io.send(from, Control::Propose(Amendment::Keeps(self.keeps.clone())).into());
            }
            _ => {}
        }
        self.role.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.told.remove(&peer);
        self.role.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.role.poll(io)
    }

    fn can_sleep_until(&self) -> Moment {
        self.role.can_sleep_until()
    }
}
