//! A storage node that is from a lost history stops the cluster.
//!
//! Its disk may have the last copy of that history's writes, which the new one would trim or overwrite. So **its roles are never
//! given a map of another history than its own copy's**, and it tells the controllers, who then grant no lease.

use std::sync::Arc;

use hence_follow::Patcher;
use hence_wire::cadence::HEARTBEAT;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::control::Control;
use hence_wire::{Io, Machine, Message, Moment, Peer};

/// Stands before a store or a ledger node.
pub struct HistoryCheck<M> {
    role: M,
    node: NodeId,
    patcher: Patcher,
    latest: Option<Arc<Map>>,
    /// The last map before the latest start, which may yet find the ledgers to have ended short of it.
    earlier: Option<Arc<Map>>,
    /// A map of another history, and when next to tell its controllers.
    foreign: Option<(Arc<Map>, Moment)>,
}

impl<M> HistoryCheck<M> {
    pub fn new(role: M, node: NodeId, saved: Option<Arc<Map>>) -> HistoryCheck<M> {
        HistoryCheck { role, node, patcher: Patcher::default(), latest: saved, earlier: None, foreign: None }
    }
}

fn has_come_from(map: &Map, earlier: &Map) -> bool {
    // A start's ceiling leaves out a ledger that was being added, which may have run on for longer.
    let followed = earlier.ledgers.iter().take(earlier.followed_ledgers().into());
    let reached = followed.map(|epoch| epoch.start).max().unwrap_or_default();
    map.starts.has(earlier.starts.latest(), reached, |end| {
        earlier.ledgers.get(usize::from(end.ledger)).is_some_and(|epoch| epoch.number > end.epoch)
    })
}

impl<M: Machine> Machine for HistoryCheck<M> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let Some(message) = self.patcher.expand(from, message, io) else { return };
        if let Message::Control(Control::Map(map)) = &message {
            let has_diverged = |own: &Arc<Map>| !has_come_from(map, own) && !has_come_from(own, map);
            if self.foreign.is_some() || self.latest.iter().chain(&self.earlier).any(has_diverged) {
                if self.foreign.replace((map.clone(), io.now())).is_none() {
                    tracing::error!(
                        "the cluster has gone back in time, so this node keeps its files as they are"
                    );
                }
                return;
            }
            if self.latest.as_ref().is_none_or(|own| own.rank() < map.rank())
                && let Some(own) = self.latest.replace(map.clone())
                && own.starts.latest() != map.starts.latest()
            {
                self.earlier = Some(own);
            }
        }
        self.role.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.role.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let next = self.role.poll(io);
        let Some((map, due)) = &mut self.foreign else { return next };
        if io.now() >= *due {
            *due = io.now() + HEARTBEAT;
            for (_, controller) in map.with_role(Role::Controller) {
                io.send(Peer::At(controller), Control::LostHistory { node: self.node }.into());
            }
        }
        next.min(*due)
    }

    fn can_sleep_until(&self) -> Moment {
        self.role.can_sleep_until()
    }
}
