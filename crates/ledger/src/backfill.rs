//! Filling a member's gaps, newest first, a piece at a time, from whichever node has them.

use std::time::Duration;

use wire::map::{Epoch, NodeId, Role};
use wire::message::replicate::{Horizon, Part, Piece, Step};
use wire::{Moment, Peer, Room};

use crate::context::Context;
use crate::expiry;
use crate::replica::Replica;

const PATIENCE: Duration = Duration::from_secs(1);
/// After a node that did not have the piece. Often it only has yet to hear that it was saved.
const PAUSE: Duration = Duration::from_millis(20);
/// While the last piece is being written.
const DISK_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Backfill {
    asked: Option<NodeId>,
    due: Moment,
    /// Which source is next.
    turn: usize,
    /// How many have been tried since one had something.
    failures: usize,
}

impl Backfill {
    pub fn poll(&mut self, epoch: &Epoch, replica: &mut Replica, cx: &mut Context) -> Moment {
        let now = cx.now();
        if now < self.due {
            return self.due;
        }
        if self.asked.is_some() {
            self.failed(now);
        }
        if cx.files.room == Room::Exhausted {
            return now + PAUSE;
        }
        if replica.is_writing_a_copy(cx.files) {
            return now + DISK_PAUSE;
        }
        let Some((part, gap)) = replica.gap() else {
            self.failures = 0;
            return Moment::NEVER;
        };
        // The leader has the most to do. Former members come after it, among all the other nodes.
        let members = epoch.members.iter().rev().map(|member| member.node);
        let others = cx.map.with_role(Role::Ledger).map(|(node, _)| node);
        let down = &cx.uplink.pulse().down;
        let sources: Vec<NodeId> =
            members.chain(others).filter(|node| *node != cx.me.node && !down.contains(node)).collect();
        self.due = now + PATIENCE;
        self.asked = sources.get(self.turn % sources.len().max(1)).copied();
        self.asked.into_iter().for_each(|source| cx.send(source, Step::Ask(part, gap)));
        self.due
    }

    pub fn copied(
        &mut self,
        from: NodeId,
        piece: Option<Piece>,
        horizon: Horizon,
        replica: &mut Replica,
        cx: &mut Context,
    ) {
        replica.log.marks.horizon.join(horizon);
        match piece {
            // A late piece is as good as any: on a slow network, all of them are late.
            Some(piece) => {
                replica.fill(piece, cx);
                self.failures = 0;
                if self.asked == Some(from) {
                    (self.asked, self.due) = (None, cx.now());
                }
            }
            None if self.asked == Some(from) => self.failed(cx.now()),
            None => {}
        }
    }

    pub fn lost(&mut self, peer: Peer, cx: &Context) {
        if self.asked.is_some_and(|source| cx.peer(source) == Some(peer)) {
            self.failed(cx.now());
        }
    }

    fn failed(&mut self, now: Moment) {
        *self = Backfill { asked: None, due: now + PAUSE, turn: self.turn + 1, failures: self.failures + 1 };
    }

    /// Whether every node has been asked twice in vain.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        self.failures > 2 * (2 + cx.map.with_role(Role::Ledger).count())
    }

    /// On an operator's word, counts what no node has as trimmed and forgotten.
    pub fn give_up(replica: &mut Replica, cx: &Context) {
        while let Some((part, gap)) = replica.gap() {
            tracing::warn!("ledger {} gives up its {part:?} through {:?}", cx.ledger, gap.through);
            let horizon = &mut replica.log.marks.horizon;
            match part {
                Part::Records => horizon.trimmed = horizon.trimmed.max(gap.through),
                Part::Receipts => expiry::give_up(horizon, gap.through, cx),
            }
        }
    }
}
