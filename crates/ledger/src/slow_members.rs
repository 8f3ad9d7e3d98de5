//! Members that are never late enough to be suspected, but often later than the others.
//!
//! Every write waits for all three members, so the worst one's delays are everyone's, whether its disk, its link or its core is
//! to blame. The leader compares the members' times for each batch, and tells an [outlier](Outliers) that it is one. That
//! node then says so in its health, so that every ledger leaves it and none joins it. Leaving is a planned move, so a wrong
//! verdict stops no write.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::flow::{EJECTION, Outliers, Wakeups};
use hence_wire::map::NodeId;
use hence_wire::message::replicate::{Health, Step};

use crate::canvass::RecentStalls;
use crate::context::Context;

/// A batch that takes every member less than this is held against none. Writes can spare that, and a move copies the whole
/// ledger. To excuse each by itself would give all the debt to one that is only just slower than the others.
const IN_TIME: Duration = Duration::from_millis(20);

/// A host that is crowded stays so for minutes. So a node that is found slow again soon after it was taken back stays out
/// for twice as long each time, up to this.
const MAX_EJECTION: Duration = Duration::from_secs(240);

/// What a node knows of its own speed, and of the members' in the ledgers that it leads.
#[derive(Default)]
pub struct Speeds {
    pub wakeups: Wakeups,
    pub stalls: RecentStalls,
    members: Outliers<NodeId>,
    /// The least time that each has ever needed beyond its sync. A node in a far zone is not slow, and the next one there would be no nearer.
    distances: BTreeMap<NodeId, Duration>,
    slow_until: Moment,
    /// How long its last ejection was for.
    ejection: Duration,
}

impl Speeds {
    /// Whether some leader has lately found this node slow.
    pub fn is_slow(&self, now: Moment) -> bool {
        now < self.slow_until
    }

    pub fn found_slow(&mut self, now: Moment) {
        if !self.is_slow(now) {
            let is_relapse = now.since(self.slow_until) < MAX_EJECTION;
            self.ejection = (2 * self.ejection * is_relapse.into()).clamp(EJECTION, MAX_EJECTION);
        }
        self.slow_until = now + self.ejection;
    }
}

/// Forgets the nodes that are in no ledger which this one leads. Their debts have stopped growing, so beside them any member
/// would look slow once the leader's own network is.
pub fn forget_former_members(cx: &mut Context) {
    let led =
        cx.map.ledgers.iter().filter(|epoch| epoch.members.first().is_some_and(|it| it.node == cx.me.node));
    let members = Vec::from_iter(led.flat_map(|epoch| &epoch.members).map(|member| member.node));
    cx.speeds.members.retain(|node| members.contains(&node));
}

/// How long each member takes over one batch.
pub struct BatchTimes {
    sent: Moment,
    took: Vec<(NodeId, Duration)>,
    /// The two longest, with no allowance for distance.
    longest: [Duration; 2],
}

impl BatchTimes {
    pub fn new(sent: Moment) -> BatchTimes {
        BatchTimes { sent, took: Vec::new(), longest: Default::default() }
    }

    /// Notes that a member has synced the batch, with its `health` now and `before`.
    ///
    /// A backup is not charged for the time in which the leader was not listening. Each member is charged for the turns that it
    /// has begun late, or else a stall that all share would look like the leader's.
    pub fn synced(&mut self, node: NodeId, before: Option<Health>, health: Health, cx: &mut Context) {
        let now = cx.now();
        let unheard = if node == cx.me.node { Duration::ZERO } else { cx.speeds.wakeups.deaf_for(now) };
        let before = before.filter(|it| *it != Health::default()).unwrap_or(health);
        let late = health.lateness.saturating_sub(before.lateness);
        let took = now.since(self.sent);
        let distance = cx.speeds.distances.entry(node).or_insert(took);
        *distance = took.saturating_sub(health.sync_timeout).min(*distance);
        let ([slowest, next], whole) = (self.longest, took.saturating_sub(unheard).max(late));
        self.longest = [slowest.max(whole), next.max(slowest.min(whole))];
        self.took.push((node, took.saturating_sub(unheard + *distance).max(late)));
    }

    /// How much longer the slowest member took than the next, unless it was in time.
    pub fn delay(&self) -> Duration {
        let [slowest, next] = self.longest;
        if slowest < IN_TIME { Duration::ZERO } else { slowest - next }
    }

    /// Compares each member with the others' disks, once all have synced the batch.
    pub fn compare(self, health: &BTreeMap<NodeId, Health>, cx: &mut Context) {
        if health.values().any(|member| member.is_busy) {
            return;
        }
        let now = cx.now();
        let is_in_time = self.took.iter().all(|&(_, took)| took < IN_TIME);
        for &(node, took) in &self.took {
            let others = self.took.iter().filter(|(other, _)| *other != node);
            let fellow = others.map(|(other, _)| health[other].sync_timeout).max();
            let took = if is_in_time { Duration::ZERO } else { took };
            if !cx.speeds.members.compare(node, took, fellow.unwrap_or_default(), now)
                || health[&node].is_slow
            {
                continue;
            }
            tracing::warn!(
                ledger = cx.ledger,
                "{} keeps syncing later than the other members",
                cx.name(node)
            );
            if node == cx.me.node { cx.speeds.found_slow(now) } else { cx.send(node, Step::FoundSlow) }
        }
    }
}
