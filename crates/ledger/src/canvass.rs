//! Asking whether other nodes are any quicker, before giving up an epoch for a member that is only late.
//!
//! The next epoch needs three nodes that answer. While every machine stalls there are none, and a failover only adds copies
//! to their work, which makes more of them late. So this is asked first, as in Raft's pre-vote. It takes one round trip.
//!
//! A node that keeps stalling itself also allows the member twice as long as its own stalls. This shelters no member that stalls
//! alone, as it is the sound ones that suspect it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::{Epoch, NodeId};
use hence_wire::message::replicate::Step;

use crate::context::Context;
use crate::placement;

/// How soon to ask again.
pub const AGAIN: Duration = Duration::from_millis(50);
/// If it has not asked for longer than this, this node was stalled itself, and the answers that it then finds are old.
const AWAKE: Duration = Duration::from_millis(150);
/// A node that has asked in vain for this many times `suspect_after` seals even so, as a recovery can say what it lacks.
const PATIENCE: u32 = 4;
const NODES_A_ZONE: usize = 2;
/// A shorter stall makes nobody late. A longer one counts as this long, since a member that has died must still be replaced.
const STALLS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(2);
/// Stalls are recent for this many times the longer one's length.
const STALL_LASTS: u32 = 6;

/// The last two times that this node was not listening: for how long, and until when.
#[derive(Default)]
pub struct RecentStalls([(Duration, Moment); 2]);

impl RecentStalls {
    /// Takes the time for which the node has not been listening, up to `now`.
    pub fn add(&mut self, length: Duration, now: Moment) {
        let [_, last @ (_, ended)] = self.0;
        let length = length.min(now.since(ended)).min(*STALLS.end());
        if STALLS.contains(&length) {
            self.0 = [last, (length, now)];
        }
    }

    /// How long the next may be. It is zero unless both are recent, as a single pause says nothing of that.
    fn expected(&self, now: Moment) -> Duration {
        let [(earlier, ended), (last, _)] = self.0;
        let longer = earlier.max(last);
        if !earlier.is_zero() && now.since(ended) < STALL_LASTS * longer { longer } else { Duration::ZERO }
    }
}

/// It lasts for as long as a member is overdue.
#[derive(Default)]
pub struct Canvass {
    began: Option<Moment>,
    asked: Option<Moment>,
    /// For how long it has been asking, less this node's own stalls.
    waited: Duration,
    answered: BTreeMap<NodeId, Moment>,
}

impl Canvass {
    /// If this is false, it is to be asked again when a node answers, or after [`AGAIN`].
    pub fn favours_a_failover(&mut self, epoch: &Epoch, cx: &mut Context) -> bool {
        let (now, suspect_after) = (cx.now(), cx.map.settings.suspect_after);
        if now.since(*self.began.get_or_insert(now)) < 2 * cx.speeds.stalls.expected(now) {
            return false;
        }
        self.answered.retain(|_, at| now.since(*at) < suspect_after);
        if self.asked.is_none_or(|asked| now.since(asked) >= AGAIN) {
            self.waited +=
                self.asked.replace(now).map_or(Duration::ZERO, |asked| now.since(asked).min(AWAKE));
            let members = Vec::from_iter(epoch.members.iter().map(|member| member.node));
            let is_unlikely = |node| members.contains(&node) || cx.uplink.pulse().down.contains(&node);
            let mut others = placement::candidates(cx.map, cx.ledger, NODES_A_ZONE, is_unlikely);
            others.retain(|node| !members.contains(node));
            let me = cx.me.node;
            for node in members.into_iter().chain(others).filter(|&node| node != me) {
                cx.send(node, Step::Probe);
            }
        }
        self.answered.len() >= 2 || self.waited >= PATIENCE * suspect_after
    }

    pub fn answered(&mut self, node: NodeId, now: Moment) {
        if self.asked.is_some_and(|asked| now.since(asked) <= AWAKE) {
            self.answered.insert(node, now);
        }
    }
}
