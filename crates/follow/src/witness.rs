//! A role that remembers how much feeds keep, for when the registry has forgotten (rule 77).

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::keeps::Keeps;
use hence_wire::message::control::{Amendment, Control};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

const SAVE_AGAIN: Duration = Duration::from_secs(2);

/// Puts the keeps on the node's disk, and says whether that worked.
pub type SaveKeeps = Box<dyn FnMut(&Keeps) -> bool>;

/// Stands before a ledger node, and passes on no map that has forgotten what an earlier one said of feeds. So after a
/// restart nothing is committed until the controllers have mended the map.
pub struct Witness<M> {
    role: M,
    keeps: Keeps,
    save: SaveKeeps,
    /// When to try again, if they could not be saved.
    next_save: Option<Moment>,
    /// The controllers that have been told since they were last lost.
    told: BTreeSet<Peer>,
}

impl<M> Witness<M> {
    /// `keeps` are those that were last saved.
    pub fn new(role: M, keeps: Keeps, save: SaveKeeps) -> Witness<M> {
        Witness { role, keeps, save, next_save: None, told: BTreeSet::new() }
    }

    fn save(&mut self, now: Moment) {
        self.next_save = (!(self.save)(&self.keeps)).then_some(now + SAVE_AGAIN);
    }
}

impl<M: Machine> Machine for Witness<M> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match &message {
            Message::Control(Control::Map(map)) => {
                if self.keeps.join(&Keeps::of(map)) {
                    self.save(io.now());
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
        if self.next_save.is_some_and(|next| io.now() >= next) {
            self.save(io.now());
        }
        match self.next_save {
            Some(next) => next.min(self.role.poll(&mut Unsaved(io))),
            None => self.role.poll(io),
        }
    }

    fn can_sleep_until(&self) -> Moment {
        self.role.can_sleep_until()
    }
}

/// Has the role's heartbeats say that the keeps of their map are not on the disk (rule 78). The role must have
/// that map all the same, as failovers need it.
struct Unsaved<'a>(&'a mut dyn Io);

impl Io for Unsaved<'_> {
    fn send(&mut self, to: Peer, mut message: Message) {
        if let Message::Control(Control::Heartbeat(heartbeat)) = &mut message {
            heartbeat.report.has_unsaved_keeps = true;
            heartbeat
                .report
                .warnings
                .push("it cannot note how much feeds keep; make room on its disk".into());
        }
        self.0.send(to, message);
    }

    fn now(&self) -> Moment {
        self.0.now()
    }

    fn wall(&self) -> Time {
        self.0.wall()
    }

    fn random(&mut self) -> u64 {
        self.0.random()
    }

    fn flush(&mut self) {
        self.0.flush();
    }

    fn backlog(&self, peer: Peer) -> usize {
        self.0.backlog(peer)
    }

    fn close(&mut self, peer: Peer) {
        self.0.close(peer);
    }

    fn halt(&mut self, reason: String) {
        self.0.halt(reason);
    }

    fn find_controllers(&mut self, newer_than: u64) -> Option<Vec<Address>> {
        self.0.find_controllers(newer_than)
    }
}
