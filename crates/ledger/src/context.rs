use hence_causal::{LedgerId, Time};
use hence_follow::Uplink;
use hence_wire::map::{Epoch, Map, Member, NodeId, Role};
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Io, Moment, Peer};

use crate::Tuning;
use crate::clock::Clock;
use crate::registry_probe::RegistryProbe;
use crate::replica::Files;
use crate::slow_members::Speeds;

/// What a node's ledgers share, lent to one of them for the length of an event.
pub struct Context<'a> {
    pub ledger: LedgerId,
    pub me: Member,
    /// Whether an operator has just said that the cluster is new.
    pub may_found: bool,
    pub io: &'a mut dyn Io,
    pub files: &'a mut Files,
    pub clock: &'a mut Clock,
    pub registry_probe: &'a mut RegistryProbe,
    pub speeds: &'a mut Speeds,
    pub uplink: &'a Uplink,
    pub map: &'a Map,
    pub tuning: &'a Tuning,
}

impl<'a> Context<'a> {
    /// This ledger's epoch, as the map has it.
    pub fn recorded_epoch(&self) -> &'a Epoch {
        &self.map.ledgers[usize::from(self.ledger)]
    }

    pub fn name(&self, node: NodeId) -> &'a str {
        self.map.nodes.get(&node).map_or("a removed node", |node| &node.name)
    }

    pub fn now(&self) -> Moment {
        self.io.now()
    }

    pub fn time(&self) -> Time {
        self.clock.read(self.now())
    }

    /// What most wall clocks say, or cluster time until that is known.
    pub fn date(&self) -> Time {
        self.clock.date(self.now()).unwrap_or_else(|| self.time())
    }

    pub fn hear(&mut self, time: Time) {
        self.clock.hear(self.io.now(), time);
    }

    pub fn registry_answers(&mut self) -> bool {
        self.registry_probe.registry_answers(self.uplink, self.io)
    }

    /// This node's own connection to another.
    pub fn peer(&self, node: NodeId) -> Option<Peer> {
        self.map.address(node, Role::Ledger).map(Peer::At)
    }

    pub fn send(&mut self, to: NodeId, step: Step) {
        if let Some(peer) = self.peer(to) {
            self.reply(peer, step);
        }
    }

    pub fn reply(&mut self, to: Peer, step: Step) {
        self.io.send(to, Replicate { ledger: self.ledger, from: self.me.node, step }.into());
    }

    /// Whether it hears no controller that knows of this epoch.
    pub fn is_cut_off(&self, epoch: &Epoch) -> bool {
        self.uplink.is_cut_off() || self.recorded_epoch().number < epoch.number
    }
}
