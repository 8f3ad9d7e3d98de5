//! Brings roles' maps up to date, with [patches](hence_wire::message::patch) where it can.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_wire::map::{Map, Role};
use hence_wire::message::control::Control;
use hence_wire::message::patch::{Encoded, Patch, Step};
use hence_wire::{Io, codec};

use crate::liveness::NodeRole;

/// A whole map that is larger than this is dear to send.
const CHEAP_BYTES: usize = 16 << 10;
/// A role's guide has this long to send one that is dear, before the other controllers do.
const GUIDES_TURN: Duration = Duration::from_secs(1);
/// Enough for the versions between two heartbeats, while nodes join as fast as they can.
const MAX_STEPS: usize = 512;

pub struct MapSender {
    latest: Encoded,
    /// They lead to the latest, within its era. Together they are smaller than it is.
    steps: VecDeque<Step>,
}

impl MapSender {
    pub fn new(map: Arc<Map>) -> MapSender {
        MapSender { latest: Encoded::new(map), steps: VecDeque::new() }
    }

    /// Makes this the map that it sends.
    pub fn follow(&mut self, map: &Arc<Map>) {
        if Arc::ptr_eq(map, &self.latest.map) {
            return;
        }
        let last = std::mem::replace(&mut self.latest, Encoded::new(map.clone()));
        if last.map.ballot.era != map.ballot.era || last.map.version >= map.version {
            return self.steps.clear();
        }
        self.steps.push_back(last.step_to(&self.latest));
        while self.steps.len() > MAX_STEPS || codec::size(&self.steps) > self.latest.size() {
            self.steps.pop_front();
        }
    }

    /// The index of the first step that a role needs, unless it needs the whole map. Controllers vote on whole ones.
    fn first_step(&self, to: &NodeRole) -> Option<usize> {
        let version = to.heartbeat.map_version.max(to.sent_version);
        let has_a_base = to.heartbeat.map_version > 0 && to.heartbeat.role != Role::Controller;
        self.steps.iter().rposition(|step| step.from.version == version).filter(|_| has_a_base)
    }

    /// How long a role that is behind is left to its guide, beyond its next heartbeat.
    pub fn guides_turn(&self, to: &NodeRole) -> Duration {
        let is_cheap = self.latest.size() <= CHEAP_BYTES || self.first_step(to).is_some();
        if is_cheap || to.heartbeat.role == Role::Controller { Duration::ZERO } else { GUIDES_TURN }
    }

    pub fn send(&self, to: &mut NodeRole, io: &mut dyn Io) {
        let (map, Some(peer)) = (self.latest.map.clone(), to.peer) else { return };
        let message = match self.first_step(to) {
            Some(first) => Control::Patch(Patch::new(self.steps.range(first..).cloned().collect(), map)),
            None => Control::Map(map),
        };
        to.sent_version = self.latest.map.version;
        io.send(peer, message.into());
    }
}
