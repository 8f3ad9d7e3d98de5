//! Moving members when nothing has failed: off slow, full or draining nodes, into a third zone, onto new
//! nodes. This decides on a move, and `handover` makes it.
//!
//! First the newcomer serves as a **learner**: it copies the
//! history, and so shows that it can be reached and can sync. The members have three whole copies throughout, unless
//! one is short of room, or is so slow that writes cannot wait for a long copy. The newcomer then finishes its copy as a
//! member, as after a failover, and the node that was left keeps its own until then.
//!
//! A leader that lacks receipts can judge nothing until it has copied them all. So it hands over to any node that
//! has them, such as a former member that is back. Such a **holder** also takes the place of any other member
//! that is still copying (rule 234).
//!
//! A [loaded](crate::Tuning::loaded_writes) ledger moves to have a leader that leads no other, without waiting for the cluster to
//! settle. It would rather have that than leave a member that only lags, and it never moves to even out the backups.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::map::{End, Epoch, Member, NodeId, Role};
use hence_wire::message::replicate::{Batch, Health, Standing, Step};
use hence_wire::{Moment, Room};

use crate::context::Context;
use crate::detector::Detector;
use crate::placement::{self, Aims, Balance, Trio};
use crate::replica::Replica;

/// Ledgers take turns of this length, or they would all rush to a new node, or away from a shared one.
const TURN: Duration = Duration::from_millis(500);
/// A move that only evens the load waits this many times the usual calm after a failover, or after any
/// node has come or gone. Every move is a pause.
const SETTLING: u32 = 15;
/// A ledger that has had no write for this many times the usual calm has nobody to pause. That is how
/// it is while a new cluster's machines are still joining, and its ledgers are all on the first few.
const IDLE: u32 = 2;
const LOOK: Duration = Duration::from_millis(100);
/// How long a node that failed as a learner is passed over.
const SHUN: Duration = Duration::from_secs(5);
/// How much delay in all a slow member may cause while its successor makes a long copy.
const MAX_DELAY: Duration = Duration::from_millis(500);

pub struct Balancer {
    pub is_loaded: bool,
    next_look: Moment,
    /// Until then the epoch is ended only for a holder.
    calm_from: Moment,
    learner: Option<Learner>,
    shunned: BTreeMap<NodeId, Moment>,
    /// Of the other nodes that have said since the last look that they have a whole copy, the one with the newest.
    holder: Option<Standing>,
}

struct Learner {
    node: NodeId,
    /// All that was saved when it was chosen.
    history: Time,
    /// It is ready if it is whole up to here: all that was saved when it was last told.
    goal: Option<Time>,
    told: Time,
    heard: Moment,
    standing: Option<Standing>,
    /// It was chosen for the copy that it already has.
    is_holder: bool,
    /// For how long the slowest member has held up commits since it was chosen.
    delay: Duration,
}

impl Balancer {
    pub fn new(epoch: &Epoch, cx: &Context) -> Balancer {
        let calm_from = cx.now() + cx.tuning.calm;
        // A member that has only just failed is not taken back at once.
        let follows_a_move = epoch.ends.first() == Some(&End::OPEN);
        Balancer {
            is_loaded: false,
            next_look: if follows_a_move { cx.now() + LOOK } else { calm_from },
            calm_from,
            learner: None,
            shunned: BTreeMap::new(),
            holder: None,
        }
    }

    pub fn answered(&mut self, node: NodeId, standing: Standing, now: Moment) {
        if let Some(learner) = self.learner.as_mut().filter(|it| it.node == node) {
            (learner.standing, learner.heard) = (Some(standing), now);
        } else if standing.health.could_lead() && standing.last > self.holder.map_or(Time::ZERO, |it| it.last)
        {
            self.holder = Some(standing);
        }
    }

    /// Notes how long one member has held up a commit.
    pub fn held_up(&mut self, delay: Duration) {
        self.learner.iter_mut().for_each(|learner| learner.delay += delay);
    }

    /// The members to move to, if it is time to.
    pub fn poll(
        &mut self,
        epoch: &Epoch,
        health: &BTreeMap<NodeId, Health>,
        detector: &Detector,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> Option<Vec<Member>> {
        if cx.now() < self.next_look {
            return None;
        }
        self.next_look = cx.now() + LOOK;
        let learner = self.learner.as_ref().and_then(|it| it.standing);
        let mut trio = self.look(epoch, health, detector, replica, cx)?;
        // Only a whole member can lead at once.
        trio.sort_by_key(|node| !health.get(node).is_some_and(|health| health.whole));
        // One that is cut off would only be replaced again (rule 191). A change of members is worth making under another.
        let health_of = |node| health.get(&node).copied().or(learner.map(|it| it.health)).unwrap_or_default();
        let has_newcomer = epoch.members.iter().any(|member| !trio.contains(&member.node));
        if health_of(trio[0]).is_cut_off {
            let heir = (1..3).find(|&place| has_newcomer && health_of(trio[place]).could_lead())?;
            trio.swap(0, heir);
        }
        let learner = learner.map(|it| it.member);
        let process = |node| epoch.members.iter().copied().chain(learner).find(|it| it.node == node);
        trio.into_iter().map(process).collect()
    }

    fn look(
        &mut self,
        epoch: &Epoch,
        health: &BTreeMap<NodeId, Health>,
        detector: &Detector,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> Option<Trio> {
        let (now, marks) = (cx.now(), replica.marks());
        let by_speed = detector.may_leave_slow_disk(cx);
        let judged = |health: Health| match by_speed {
            true => health,
            false => Health { sync: Duration::ZERO, is_slow: false, ..health },
        };
        let disks = health.iter().map(|(&node, &health)| (node, judged(health)));
        let slow = unfit(disks.clone());
        let lagging =
            Vec::from_iter(self.learner.iter().filter(|it| it.lags()).map(|it| it.node).chain(slow.clone()));
        let members: Trio = std::array::from_fn(|place| epoch.members[place].node);
        let calm = health.values().all(|health| health.whole);
        // A slow or full member holds up every write, so it does not wait for a turn. One that only lags waits for any copy under way.
        let bad_disks = placement::slow_or_full(disks.clone());
        let urgent = (calm && !slow.is_empty()) || !bad_disks.is_empty();
        let may_act = now >= self.calm_from && (urgent || (calm && has_the_turn(self.is_loaded, cx)));
        let idle = cx.time().since(marks.saved) > IDLE * cx.tuning.calm;
        let is_busy = health.values().any(|health| health.is_busy);
        let is_settled = idle || (!is_busy && detector.is_settled(SETTLING * cx.tuning.calm, now));
        let aims = match (self.is_loaded, is_settled) {
            (true, _) => Aims { unfit: &bad_disks, lagging: &lagging, balance: Balance::Leaders },
            (false, true) => Aims { unfit: &slow, lagging: &[], balance: Balance::LeadersAndMembers },
            (false, false) => Aims { unfit: &slow, lagging: &[], balance: Balance::Nothing },
        };

        self.shunned.retain(|_, until| now < *until);
        let holder = self.holder.take();
        let lacks_receipts = !replica.has_all_receipts() && rules::holds(192);
        let leads = |node| placement::leads(cx.map, cx.ledger, node);
        let successor =
            detector.successor().filter(|&it| now < self.calm_from && leads(it) < leads(members[0]));
        let should_lead = |node| health[&node].could_lead() && (lacks_receipts || successor == Some(node));
        if let Some(place) = (1..3).find(|&place| should_lead(members[place])) {
            return Some(std::array::from_fn(|turn| members[(place + turn) % 3]));
        }
        let wants_holder = lacks_receipts || (!calm && !urgent && detector.may_take_back(cx));
        if lacks_receipts || (wants_holder && self.learner.is_none()) {
            let would_help =
                |node, cx: &Context| with_holder(node, members, health, lacks_receipts, cx).is_some();
            self.seek_holder(holder, would_help, epoch, marks.saved, cx);
        }
        if self.learner.is_none() && may_act {
            let usable = |node| is_usable(&self.shunned, node, cx);
            let trio = placement::improve(cx.map, cx.ledger, members, aims, usable)?;
            let Some(node) = trio.into_iter().find(|node| !members.contains(node)) else {
                // A leader that lags would hold up writes no less as a backup.
                return placement::improve(
                    cx.map,
                    cx.ledger,
                    members,
                    Aims { unfit: &bad_disks, ..aims },
                    |_| false,
                );
            };
            self.learner = Some(Learner::invite(node, epoch, marks.saved, cx));
        }

        let learner = self.learner.as_mut()?;
        let Learner { node, history, goal, told, heard, standing, delay, .. } = *learner;
        // A newcomer's speed always counts, or a ledger could go back to the disk that it has just left.
        let measured = health.iter().map(|(&node, &health)| (node, health));
        let is_slow = |it: Standing| unfit(measured.chain([(node, it.health)])).contains(&node);
        // A slow disk is still better than one that is full or is to be taken away, if there is no other. So it is
        // than a loaded leader that leads another.
        let must_leave = |member: &&NodeId| {
            health[*member].room != Room::Ample || cx.map.nodes.get(*member).is_none_or(|it| it.draining)
        };
        let would_relieve = |usable: &dyn Fn(NodeId) -> bool| {
            let fewest_leads =
                |trio: Trio| trio.map(|it| placement::leads(cx.map, cx.ledger, it)).into_iter().min();
            placement::improve(cx.map, cx.ledger, members, aims, usable).is_some_and(|trio| {
                members.iter().filter(must_leave).any(|it| !trio.contains(it))
                    || (self.is_loaded && fewest_leads(trio) < fewest_leads(members))
            })
        };
        let is_last_resort = |it: Standing| {
            it.health.room == Room::Ample
                && would_relieve(&|other| other == node)
                && !would_relieve(&|other| other != node && is_usable(&self.shunned, other, cx))
        };
        if standing.is_some_and(|it| is_slow(it) && !is_last_resort(it))
            || now.since(heard) > cx.map.settings.suspect_after + LOOK
        {
            self.shunned.insert(node, now + SHUN);
            self.learner = None;
            return None;
        }
        // A learner that lags, or copies from a slow member, may never keep up with new writes.
        let goal = if urgent || learner.lags() { Some(history) } else { goal };
        let caught_up = |it: Standing| it.health.whole && goal.is_some_and(|goal| it.last >= goal);
        if wants_holder && standing.is_some_and(caught_up) {
            self.learner = None;
            return with_holder(node, members, health, lacks_receipts, cx);
        }
        // A full member refuses writes, where a slow one only delays them. But a newcomer that must lead needs its copy.
        let is_full = health.values().any(|health| health.room != Room::Ample);
        let is_too_slow =
            calm && urgent && delay > MAX_DELAY && !learner.lags() && replica.is_long_to_copy(cx);
        let must_lead = members[1..].iter().all(|it| health[it].is_cut_off)
            && (slow.contains(&members[0]) || must_leave(&&members[0]));
        if may_act && standing.is_some_and(|it| ((is_full || is_too_slow) && !must_lead) || caught_up(it)) {
            // Other ledgers may have moved meanwhile, and perhaps to the same node.
            self.learner = None;
            return placement::improve(cx.map, cx.ledger, members, aims, |other| other == node);
        }
        (learner.goal, learner.told) = (standing.and(Some(told)), marks.saved);
        let saved = Batch { epoch: epoch.number, after: marks.saved, entries: Vec::new(), marks };
        cx.send(node, Step::CatchUp { saved, copy_bytes: replica.bytes() });
        None
    }

    /// Makes a learner of a node that has a whole copy, in place of any other, or else asks the other nodes whether they have one.
    fn seek_holder(
        &mut self,
        holder: Option<Standing>,
        would_help: impl Fn(NodeId, &Context) -> bool,
        epoch: &Epoch,
        saved: Time,
        cx: &mut Context,
    ) {
        if self.learner.as_ref().is_some_and(|learner| learner.is_holder) {
            return;
        }
        let is_member = |node| epoch.members.iter().any(|member| member.node == node);
        let nodes = cx.map.with_role(Role::Ledger).map(|(node, _)| node);
        let others = nodes.filter(|&node| !is_member(node) && is_usable(&self.shunned, node, cx));
        let others = Vec::from_iter(others.filter(|&node| would_help(node, cx)));
        match holder.map(|it| it.member.node).filter(|node| others.contains(node)) {
            Some(node) => {
                self.learner = Some(Learner { is_holder: true, ..Learner::invite(node, epoch, saved, cx) })
            }
            None => others.into_iter().for_each(|node| cx.send(node, Step::Probe)),
        }
    }
}

impl Learner {
    fn lags(&self) -> bool {
        self.standing.is_some_and(|it| it.health.is_slow)
    }

    fn invite(node: NodeId, epoch: &Epoch, history: Time, cx: &mut Context) -> Learner {
        cx.send(node, Step::Epoch(epoch.clone()));
        Learner {
            node,
            history,
            goal: None,
            told: history,
            heard: cx.now(),
            standing: None,
            is_holder: false,
            delay: Duration::ZERO,
        }
    }
}

/// The members with a `holder` in place of one that is not whole. If it `must_lead`, any may make way, and it may be draining.
fn with_holder(
    holder: NodeId,
    members: Trio,
    health: &BTreeMap<NodeId, Health>,
    must_lead: bool,
    cx: &Context,
) -> Option<Trio> {
    let is_whole = |node| health.get(&node).is_some_and(|health| health.whole);
    let preference = |node| (node != holder, !is_whole(node), is_whole(node) && node != members[0]);
    let trio =
        placement::choose(cx.map, cx.ledger, &[&members[..], &[holder]].concat(), preference, |_| true)?;
    let keeps_the_whole = members.iter().all(|node| trio.contains(node) || !is_whole(*node));
    let may_stay = cx.map.nodes.get(&holder).is_some_and(|node| !node.draining);
    (trio[0] == holder && (must_lead || (keeps_the_whole && may_stay))).then_some(trio)
}

/// Whether a node may be asked to be a learner.
fn is_usable(shunned: &BTreeMap<NodeId, Moment>, node: NodeId, cx: &Context) -> bool {
    !shunned.contains_key(&node) && !cx.uplink.pulse().down.contains(&node)
}

fn unfit(disks: impl Iterator<Item = (NodeId, Health)> + Clone) -> Vec<NodeId> {
    let lagging = disks.clone().filter(|(_, health)| health.is_slow).map(|(node, _)| node);
    lagging.chain(placement::slow_or_full(disks)).collect()
}

/// The end of each turn is left free, for a move to reach the map before the next ledger looks. Loaded ledgers that share
/// a leader cannot wait for all the others.
fn has_the_turn(is_loaded: bool, cx: &Context) -> bool {
    let sharing = if is_loaded { placement::sharing_a_leader(cx.map) } else { Vec::new() };
    let (place, count) = match sharing.binary_search(&cx.ledger) {
        Ok(place) => (place, sharing.len()),
        Err(_) => (cx.ledger.into(), cx.map.ledgers.len()),
    };
    let into_round = Duration::from_millis(cx.time().as_millis() % (TURN.as_millis() as u64 * count as u64));
    into_round.checked_sub(TURN * place as u32).is_some_and(|into_turn| into_turn < TURN - LOOK)
}
