//! Moving members when nothing has failed: off slow or draining nodes, into a third zone, onto new
//! nodes. A move is an ordinary change of epoch, which the leader begins by sealing itself.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::Moment;
use wire::map::{Epoch, NodeId};
use wire::message::replicate::{Health, Step};

use crate::context::Context;
use crate::placement::{self, Trio};

/// Ledgers take turns of this length, or they would all rush to the same new node.
const TURN: Duration = Duration::from_millis(250);
/// How long a node that failed its trial is passed over.
const SHUN: Duration = Duration::from_secs(5);

pub struct Balancer {
    next_look: Moment,
    trial: Option<Trial>,
    shunned: BTreeMap<NodeId, Moment>,
}

/// The newcomer must show that it can be reached and can sync, before a sound epoch is given up.
struct Trial {
    trio: Trio,
    newcomer: NodeId,
    deadline: Moment,
    /// How quickly it says that it syncs, if it answered in time.
    sync: Option<Duration>,
}

impl Balancer {
    pub fn new(cx: &Context) -> Balancer {
        Balancer { next_look: cx.now() + cx.tuning.calm, trial: None, shunned: BTreeMap::new() }
    }

    pub fn answered(&mut self, node: NodeId, health: Health, now: Moment) {
        if let Some(trial) =
            self.trial.as_mut().filter(|trial| node == trial.newcomer && now <= trial.deadline)
        {
            trial.sync = Some(health.sync);
        }
    }

    /// The members to move to, if it is time to. `round` is how long a commit takes at best.
    pub fn poll(
        &mut self,
        epoch: &Epoch,
        health: &BTreeMap<NodeId, Health>,
        round: Duration,
        cx: &mut Context,
    ) -> Option<Trio> {
        let now = cx.now();
        let syncs = health.iter().map(|(&node, health)| (node, health.sync));
        if let Some(trial) = self.trial.take_if(|trial| trial.sync.is_some() || now > trial.deadline) {
            let is_slow = |sync| {
                placement::slow(syncs.clone().chain([(trial.newcomer, sync)])).contains(&trial.newcomer)
            };
            if trial.sync.is_some_and(|sync| !is_slow(sync)) {
                return Some(trial.trio);
            }
            self.shunned.insert(trial.newcomer, now + SHUN);
        }
        if now < self.next_look || self.trial.is_some() {
            return None;
        }
        self.next_look = now + TURN / 2;
        self.shunned.retain(|_, until| now < *until);

        let slow = placement::slow(syncs);
        let turn = cx.time().as_millis() / TURN.as_millis() as u64 % cx.map.ledgers.len() as u64;
        let its_turn = turn == u64::from(cx.ledger) && health.values().all(|health| health.whole);
        if slow.is_empty() && !its_turn {
            return None;
        }
        let members: Trio = std::array::from_fn(|index| epoch.members[index].node);
        let usable = |node| !self.shunned.contains_key(&node) && !cx.uplink.pulse().down.contains(&node);
        let trio = placement::improve(cx.map, cx.ledger, members, &slow, usable)?;
        let Some(newcomer) = trio.into_iter().find(|node| !members.contains(node)) else { return Some(trio) };

        cx.send(newcomer, Step::Probe);
        // Where a member is slow so are commits, and they say nothing of what to expect.
        let allowance = placement::SLOW_SYNC * 3 + if slow.is_empty() { 3 * round } else { Duration::ZERO };
        self.trial = Some(Trial { trio, newcomer, deadline: now + allowance, sync: None });
        None
    }
}
