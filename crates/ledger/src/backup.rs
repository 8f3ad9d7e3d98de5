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
    waiting: Option<(Batch, usize)>,
}

impl Backup {
    pub fn new(now: Moment) -> Backup {
        Backup { leader: None, heard: now, waiting: None }
    }

    /// Returns false if the batch does not follow the last.
    pub fn take(&mut self, from: Peer, batch: Batch, mut last: causal::Time) -> bool {
        self.leader = Some(from);
        let Some((waiting, count)) = &mut self.waiting else {
            self.waiting = Some((batch, 1)).filter(|(batch, _)| batch.after == last);
            return self.waiting.is_some();
        };
        last = waiting.entries.last().map_or(last, |entry| entry.time());
        if batch.after == last {
            waiting.entries.extend(batch.entries);
            (waiting.marks, *count) = (batch.marks, *count + 1);
        }
        batch.after == last
    }

    /// A backup that has fallen behind syncs all that is waiting at once.
    pub fn sync(&mut self, replica: &mut Replica, cx: &mut Context) -> io::Result<()> {
        let (Some((batch, batches)), Some(leader)) = (self.waiting.take(), self.leader) else {
            return Ok(());
        };
        replica.append(&batch, cx)?;
        cx.reply(leader, Step::Synced { epoch: batch.epoch, batches, health: replica.health(cx.files) });
        self.heard = cx.now();
        Ok(())
    }

    /// When to give up on the leader.
    pub fn deadline(&self, patience: Duration, cx: &Context) -> Moment {
        self.heard + heartbeat(cx) + patience
    }
}
