//! The batch in flight. It is sent again to a backup whose connection breaks.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::map::{Epoch, Member, NodeId};
use hence_wire::message::append::Verdict;
use hence_wire::message::replicate::{Batch, Health, Step};
use hence_wire::{Moment, Peer};

use super::Requester;
use crate::backup::{self, LOSSES};
use crate::canvass::Canvass;
use crate::context::Context;
use crate::slow_members::BatchTimes;

/// Between calls to a backup that seems to be gone, but cannot be replaced yet.
pub const REDIAL: Duration = Duration::from_millis(50);

pub struct Round {
    batch: Batch,
    /// How long after the last member to sync it the next may take.
    pub timeout: Duration,
    /// When it was sent, or a member last finished syncing it.
    pub progressed: Moment,
    pub verdicts: Vec<(Requester, Verdict)>,
    /// It is overdue, but the leader's own disk is as slow.
    pub is_excused: bool,
    pub canvass: Canvass,
    pub times: BatchTimes,
    joint_members: Vec<Member>,
    /// The backups that have not synced it yet.
    awaited: BTreeMap<NodeId, Delivery>,
}

#[derive(Default)]
struct Delivery {
    due: Moment,
    losses: u32,
}

impl Round {
    pub fn new(
        batch: Batch,
        epoch: &Epoch,
        joint_members: &[Member],
        timeout: Duration,
        now: Moment,
    ) -> Round {
        let backups = epoch.members[1..].iter().chain(joint_members);
        let awaited = backups.map(|backup| (backup.node, Delivery::default())).collect();
        Round {
            batch,
            timeout,
            progressed: now,
            verdicts: Vec::new(),
            is_excused: false,
            canvass: Canvass::default(),
            times: BatchTimes::new(now),
            joint_members: joint_members.to_vec(),
            awaited,
        }
    }

    pub fn first(&self) -> Option<Time> {
        self.batch.entries.first().map(|entry| entry.time())
    }

    /// The time of the log's last entry, once it has this batch.
    fn last(&self) -> Time {
        self.batch.entries.last().map_or(self.batch.after, |entry| entry.time())
    }

    /// Sends the batch to whoever is due it.
    pub fn send(&mut self, epoch: &Epoch, all_whole: bool, cx: &mut Context) {
        let timeout = backup::heartbeat_interval(self.last(), cx) + self.timeout;
        for (&node, delivery) in &mut self.awaited {
            if cx.now() < delivery.due {
                continue;
            }
            delivery.due = Moment::NEVER;
            if delivery.losses > 0 {
                cx.send(node, Step::Epoch(epoch.clone()));
            }
            if let Some(&member) = self.joint_members.iter().find(|member| member.node == node) {
                cx.send(node, Step::Enlist { epoch: epoch.number, member });
            }
            cx.send(node, super::heartbeat(epoch, timeout, all_whole, cx));
            cx.send(node, Step::Batch(self.batch.clone()));
        }
    }

    pub fn lost(&mut self, peer: Peer, cx: &Context) {
        for (_, delivery) in self.awaited.iter_mut().filter(|(node, _)| cx.peer(**node) == Some(peer)) {
            delivery.losses = delivery.losses.saturating_add(1);
            delivery.due = if delivery.losses < LOSSES { cx.now() } else { cx.now() + REDIAL };
        }
    }

    pub fn synced(&mut self, backup: NodeId, before: Option<Health>, health: Health, cx: &mut Context) {
        if self.awaited.remove(&backup).is_some() {
            self.progressed = cx.now();
            self.times.synced(backup, before, health, cx);
        }
    }

    /// When those that are still awaited are to be suspected. Time runs from the others' syncs, so a stall
    /// that all three share counts against none.
    pub fn deadline(&self) -> Moment {
        self.progressed + self.timeout
    }

    pub fn is_saved(&self) -> bool {
        self.awaited.is_empty()
    }

    /// False of a round that began before the last of `joint_members` was enlisted.
    pub fn includes(&self, joint_members: &[Member]) -> bool {
        self.joint_members == joint_members
    }

    pub fn awaited(&self) -> Vec<NodeId> {
        self.awaited.keys().copied().collect()
    }

    pub fn unreachable(&self) -> Vec<NodeId> {
        let gone = self.awaited.iter().filter(|(_, delivery)| delivery.losses >= LOSSES);
        gone.map(|(&node, _)| node).collect()
    }
}
