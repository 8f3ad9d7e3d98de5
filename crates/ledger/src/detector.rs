//! The failure detector: how long a member may be late before the others replace it.
//!
//! A false suspicion is safe, and pauses writes for less time than most stalls last. So the timeout is
//! short, and only five things make it longer. None of them is the late member's own record, since a
//! detector that learns from that comes to put up with a disk that is failing.
//!
//! - **Slow disks all round.** Each node estimates its syncs as TCP does its round trips, and the
//!   median of the three members counts, once for each sync that a batch may find ahead of it.
//! - **A stall that its own disk shares.** No estimate knows of a sudden one. So before a member suspects another it
//!   times a sync of its own, and allows the other as long. That shelters no slow disk, as it is the sound members that suspect it.
//! - **Futile failovers.** One that ends with the same members, or with an epoch that saves next to nothing,
//!   doubles the timeout, as a failed view change does in [PBFT]. One that replaced a stalled member has
//!   helped, however soon that member is back.
//! - **A copy or a move under way.** Replacing a second member before the first newcomer has the history could
//!   leave nobody able to lead. One late round is forgiven then, but not two in a row.
//! - **Many writes.** A [loaded](crate::Tuning::loaded_writes) ledger's failover takes longer than its network's stalls do, and is
//!   followed by a large copy. One round may then be late by the whole of `suspect_after`, but not two in a row.
//!
//! A member that is late by this timeout is not given up while the other nodes are no quicker: see [`canvass`](crate::canvass).
//!
//! The leader works the timeout out, and tells the backups with each batch. It syncs on its own thread,
//! so to them a leader with a slow disk is merely late, as a frozen one is.
//!
//! [PBFT]: https://pmg.csail.mit.edu/papers/osdi99.pdf

use std::io;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::{End, Epoch, NodeId};

use crate::context::Context;
use crate::placement::SLOW_SYNC;
use crate::replica::Replica;

/// The most times that the timeout is doubled.
const MAX_BACKOFF: u32 = 3;
/// One doubling is undone after each such time without a failover.
const BACKOFF_DECAY: Duration = Duration::from_secs(5);

/// An epoch that saved fewer batches than this never really worked. An idle one saves as many in a second.
const MIN_USEFUL_BATCHES: u64 = 10;

/// A sync that ended longer ago than this says nothing of how the disk is now.
const RECENT: Duration = Duration::from_millis(100);

/// The slowest of a disk's latest syncs.
#[derive(Default)]
pub struct RecentSync {
    took: Duration,
    stale_at: Moment,
}

impl RecentSync {
    pub fn add(&mut self, took: Duration, now: Moment) {
        if took >= self.took || now >= self.stale_at {
            *self = RecentSync { took, stale_at: now + RECENT };
        }
    }
}

/// What one node has seen of one ledger's recent failures.
#[derive(Default)]
pub struct Detector {
    /// How many syncs a batch may have to wait for, its own included.
    syncs_in_a_wait: u32,
    /// How often the timeout had been doubled at the last failover.
    backoff: u32,
    last_failover: Option<Moment>,
    /// How many planned moves have followed closely on one another, not counting the first.
    repeated_moves: u32,
    last_move: Option<Moment>,
    /// The node that a planned move brought in, if that is how this epoch began.
    moved_in: Option<NodeId>,
    /// Whether the last epoch's leader is no member of this one.
    has_lost_its_leader: bool,
    /// How many failovers in a row have replaced such a node.
    relapses: u32,
    /// The nodes that the controllers call down, and when that last changed.
    down: Vec<NodeId>,
    down_changed: Option<Moment>,
}

impl Detector {
    /// Returns how late a member may be. `sync` is the longest that a sound disk's sync should take.
    pub fn timeout(&self, sync: Duration, cx: &Context) -> Duration {
        // Two syncs in a row may both be that slow. More will seldom be.
        let others = self.syncs_in_a_wait.saturating_sub(2) * cx.files.sync_estimate.round_trip().min(sync);
        (cx.map.settings.suspect_after * 2 / 5 + 2 * sync + others) * (1 << self.backoff(cx.now()))
    }

    /// Returns how late a member may be while the ledger is moving, or is not known to have three whole copies.
    pub fn cautious_timeout(&self, sync: Duration, cx: &Context) -> Duration {
        self.timeout(sync, cx).max(2 * cx.map.settings.suspect_after)
    }

    /// Returns when to look again at a member that has been `overdue` since then, if this node's own disk explains that.
    pub fn shared_stall(
        &self,
        overdue: Moment,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<Option<Moment>> {
        if cx.now() >= cx.files.recent_sync.stale_at {
            replica.time_a_sync(cx)?;
        }
        let RecentSync { took, stale_at } = cx.files.recent_sync;
        // The other may be timing a sync too, and this one's own has used up as long.
        let until = overdue + (self.syncs_in_a_wait + 2) * took;
        Ok((took > SLOW_SYNC && cx.now() < until).then_some(until.min(stale_at)))
    }

    fn backoff(&self, now: Moment) -> u32 {
        let decayed = self.last_failover.map_or(0.0, |last| now.since(last).div_duration_f32(BACKOFF_DECAY));
        self.backoff.saturating_sub(decayed as u32)
    }

    /// A node syncs for all its ledgers on one thread. A batch that has just missed a turn may wait for each of the
    /// others twice (rule 173).
    pub fn count_neighbours(&mut self, cx: &Context) {
        let ledgers_on = |node| cx.map.ledgers.iter().filter(|epoch| has(epoch, node)).count() as u32;
        let most = cx.recorded_epoch().members.iter().map(|member| ledgers_on(member.node)).max();
        self.syncs_in_a_wait = 2 * most.unwrap_or(1) - 1;
    }

    /// Takes note that `next` has followed `last`, in which this node wrote so many `batches`.
    pub fn epoch_changed(&mut self, last: &Epoch, next: &Epoch, batches: u64, cx: &Context) {
        let now = cx.now();
        self.has_lost_its_leader = last.members.first().is_some_and(|leader| !has(next, leader.node));
        if next.ends.first() == Some(&End::OPEN) {
            let is_repeat = self.last_move.is_some_and(|at| now.since(at) < 2 * self.rest_between_moves(cx));
            self.repeated_moves = if is_repeat { MAX_BACKOFF.min(self.repeated_moves + 1) } else { 0 };
            self.last_move = Some(now);
            self.moved_in = next.members.iter().map(|member| member.node).find(|&node| !has(last, node));
            return;
        }
        if last.number == 0 {
            return;
        }
        let has_relapsed = self.moved_in.take().is_some_and(|node| !has(next, node));
        self.relapses = if has_relapsed { self.relapses + 1 } else { 0 };
        let is_futile = next.members.iter().all(|member| last.members.contains(member))
            || (last.members.contains(&cx.me) && batches < MIN_USEFUL_BATCHES);
        self.backoff = MAX_BACKOFF.min(self.backoff(now) + u32::from(is_futile));
        self.last_failover = Some(now);
        if is_futile && next.members.first() == Some(&cx.me) {
            let timeout = self.timeout(Duration::ZERO, cx);
            tracing::info!(
                ledger = cx.ledger,
                ?timeout,
                "waiting longer for members, as failovers are not helping"
            );
        }
    }

    /// The node that a planned move brought in for the last leader. It could not lead at once, so another member does.
    pub fn successor(&self) -> Option<NodeId> {
        self.moved_in.filter(|_| self.has_lost_its_leader)
    }

    /// Whether a disk's speed is a reason for a planned move. When all disks are erratic, some member always
    /// looks slow and no move helps, so each move that closely follows another doubles the wait for the next.
    pub fn may_leave_slow_disk(&self, cx: &Context) -> bool {
        self.repeated_moves == 0
            || self.last_move.is_none_or(|at| cx.now().since(at) >= self.rest_between_moves(cx))
    }

    fn rest_between_moves(&self, cx: &Context) -> Duration {
        cx.tuning.calm * (2 << self.repeated_moves)
    }

    /// Whether a former member may take a newcomer's place. Each time that one fails again the wait doubles, so that
    /// in the end a newcomer finishes its copy (rule 235).
    pub fn may_take_back(&self, cx: &Context) -> bool {
        let wait = cx.tuning.calm * 2u32.saturating_pow(self.relapses);
        self.relapses == 0 || self.last_failover.is_none_or(|at| cx.now().since(at) >= wait)
    }

    /// Takes the controllers' list of the nodes that are down.
    pub fn note_down(&mut self, down: &[NodeId], now: Moment) {
        if self.down != down {
            self.down = down.to_vec();
            self.down_changed = Some(now);
        }
    }

    /// Whether, for this long, the ledger has not failed over and no node has gone down or come back.
    pub fn is_settled(&self, span: Duration, now: Moment) -> bool {
        self.down_changed.max(self.last_failover).is_none_or(|changed| now.since(changed) >= span)
    }
}

fn has(epoch: &Epoch, node: NodeId) -> bool {
    epoch.members.iter().any(|member| member.node == node)
}
