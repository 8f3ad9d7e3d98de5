//! A backup syncs the leader's batches, and watches for them to stop.

use std::io;
use std::time::Duration;

use wire::message::replicate::{Batch, Step};
use wire::{Moment, Peer};

use crate::context::Context;
use crate::replica::Replica;

/// The longest that a leader goes without sending a batch.
pub fn heartbeat(cx: &Context) -> Duration {
    cx.map.settings.suspect_after / 3
}

pub struct Backup {
    /// The connection that batches come on.
    pub leader: Option<Peer>,
    heard: Moment,
}

impl Backup {
    pub fn new(now: Moment) -> Backup {
        Backup { leader: None, heard: now }
    }

    pub fn sync(
        &mut self,
        from: Peer,
        batch: &Batch,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<()> {
        replica.append(batch, cx)?;
        cx.reply(from, Step::Synced { epoch: batch.epoch, health: replica.health(cx.files) });
        (self.leader, self.heard) = (Some(from), cx.now());
        Ok(())
    }

    /// When to give up on the leader.
    pub fn deadline(&self, patience: Duration, cx: &Context) -> Moment {
        self.heard + heartbeat(cx) + patience
    }
}
