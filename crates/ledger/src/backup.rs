//! A backup syncs the leader's batches, and watches for them to stop.

use std::io;
use std::time::Duration;

use wire::map::NodeId;
use wire::message::replicate::{Batch, Step};
use wire::{Moment, Peer};

use crate::context::Context;
use crate::replica::Replica;

/// The longest that a leader goes without sending a batch.
pub fn heartbeat(cx: &Context) -> Duration {
    cx.map.settings.suspect_after / 3
}

/// A connection that breaks is made again. This many losses in a row mean that nobody is there.
pub const LOSSES: u32 = 3;

pub fn acknowledge(leader: Peer, batch: Batch, replica: &mut Replica, cx: &mut Context) -> io::Result<()> {
    let epoch = batch.epoch;
    replica.extend(batch, cx)?;
    let (last, reserved) = (replica.log.last, replica.marks().reserved);
    cx.reply(leader, Step::Synced { epoch, last, reserved, health: replica.health(cx.files) });
    Ok(())
}

pub struct Backup {
    /// The connection that batches come on.
    leader: Option<Peer>,
    heard: Moment,
    /// Connections with the leader that have broken or failed since then.
    losses: u32,
}

impl Backup {
    pub fn new(now: Moment) -> Backup {
        Backup { leader: None, heard: now, losses: 0 }
    }

    pub fn sync(
        &mut self,
        from: Peer,
        batch: Batch,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<()> {
        acknowledge(from, batch, replica, cx)?;
        *self = Backup { leader: Some(from), ..Backup::new(cx.now()) };
        Ok(())
    }

    /// Calls the leader back, to tell a broken connection from a dead process.
    pub fn lost(&mut self, peer: Peer, leader: NodeId, cx: &mut Context) {
        if self.leader == Some(peer) || cx.peer(leader) == Some(peer) {
            self.losses = self.losses.saturating_add(1);
            if !self.leader_is_gone() {
                cx.send(leader, Step::Probe);
            }
        }
    }

    pub fn leader_is_gone(&self) -> bool {
        self.losses >= LOSSES
    }

    /// When to give up on the leader.
    pub fn deadline(&self, patience: Duration, cx: &Context) -> Moment {
        if self.leader_is_gone() { self.heard } else { self.heard + heartbeat(cx) + patience }
    }
}
