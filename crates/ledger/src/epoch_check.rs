//! Making sure that the epoch which the registry names is the latest.
//!
//! A registry goes back in time when it is restored, or when most of its machines return from old images of
//! their disks. Going on from the epoch that it then names would fork the log. So every ledger node keeps the
//! latest epoch on its disk, member or not (rule 71), and one that has a later one stops a recovery for good.
//!
//! The nodes that know better may be down or slow. But a later epoch had members on three machines in two zones. So there
//! was none if the nodes that are **in doubt** could not have made one between them. Those are the ones that
//! are silent, those that have started on empty disks, and the members whose disks are not as they left
//! them: see [`has_lost_something`].
//!
//! That is a proof, short of harm to a disk that does not show. It can always be had while two machines or one
//! zone are lost. With more nodes silent, as when dead ones have not been removed, the word of members whose
//! disks are all intact is taken instead: they stopped together, so none of them outlived the epoch.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::Moment;
use hence_wire::map::{Epoch, Member, NodeId, Role};
use hence_wire::message::replicate::{Standing, Step};

use crate::context::Context;

/// How long the silent nodes are waited for, if they could not have made an epoch.
const SHORT_WAIT: Duration = Duration::from_secs(1);
/// And if they could, but are all down, and the members' word is taken.
const LONG_WAIT: Duration = Duration::from_secs(5);
/// How often a node with a blank disk asks the leader where it stands.
const INQUIRE_AGAIN: Duration = Duration::from_millis(500);

/// Whether a member's disk is not as the member left it: another, an emptied one, or an old copy.
pub fn has_lost_something(epoch: &Epoch, was: &Member, is: &Standing, confirmed: Time) -> bool {
    is.member.disk != was.disk || is_old(epoch, is, confirmed)
}

/// `confirmed` is a reservation that some member knows to have been on all three disks. A leader reserves
/// several times a second, so an old copy shows unless it was made just as that member stopped.
pub fn is_old(epoch: &Epoch, is: &Standing, confirmed: Time) -> bool {
    // What was reserved in earlier epochs need not have reached this one's newcomers.
    is.reserved == Time::ZERO || (confirmed > epoch.start && is.reserved < confirmed)
}

/// How a node with a blank disk learns that it has forgotten nothing: it sees all three members of its epoch at work.
#[derive(Default)]
pub struct Inquiry {
    next: Moment,
    /// The leader's reservation when it first answered.
    reserved: Option<Time>,
}

impl Inquiry {
    pub fn poll(&mut self, leader: NodeId, cx: &mut Context) -> Moment {
        if cx.now() >= self.next {
            self.next = cx.now() + INQUIRE_AGAIN;
            cx.send(leader, Step::Probe);
        }
        self.next
    }

    /// One answer shows nothing, as a leader that has been frozen may not know that it has been replaced.
    pub fn shows_work(&mut self, leader: &Standing) -> bool {
        leader.confirmed > *self.reserved.get_or_insert(leader.reserved)
    }
}

/// What one recovery has heard from all the ledger nodes.
#[derive(Default)]
pub struct EpochCheck {
    /// When every node was first asked.
    began: Option<Moment>,
    /// The nodes that have said that they know of no later epoch.
    present: BTreeSet<NodeId>,
    /// Those of them that would not know, as their disks were empty.
    blank: BTreeSet<NodeId>,
    /// And those whose disks have been emptied since they joined. The others have never been in an epoch.
    emptied: BTreeSet<NodeId>,
    /// The last node to say that it has a later epoch, and when.
    later: Option<(NodeId, Moment)>,
    /// The first node to say that its ledger or its store is on another branch.
    diverged: Option<NodeId>,
}

impl EpochCheck {
    pub fn answered(&mut self, node: NodeId, standing: &Standing) {
        self.present.insert(node);
        if standing.is_blank && rules::holds(103) {
            self.blank.insert(node);
            self.emptied.extend((!standing.is_new).then_some(node));
        }
    }

    pub fn heard_of_later(&mut self, node: NodeId, now: Moment) {
        self.later = Some((node, now));
    }

    pub fn heard_of_another_branch(&mut self, node: NodeId) {
        self.diverged.get_or_insert(node);
    }

    /// A node that has shown that the registry has gone back. Only an operator can then end the recovery.
    pub fn objector(&self) -> Option<NodeId> {
        self.diverged.or(self.later.map(|(node, _)| node)).filter(|_| rules::holds(70))
    }

    /// Whether a node has had a later epoch within `span`. It will lead an operator's recovery from there.
    pub fn is_outranked(&self, span: Duration, now: Moment) -> bool {
        self.later.is_some_and(|(_, heard)| now.since(heard) < span)
    }

    pub fn has_forked(&self) -> bool {
        self.diverged.is_some()
    }

    /// Begins the epoch check if need be, and returns whom to ask.
    pub fn call(&mut self, cx: &Context) -> Vec<NodeId> {
        self.began.get_or_insert(cx.now());
        self.silent(cx).collect()
    }

    pub fn silent(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        cx.map.with_role(Role::Ledger).map(|(node, _)| node).filter(|node| !self.present.contains(node))
    }

    /// Whether any node has answered that is not a member, and has its disk.
    pub fn has_a_witness(&self, epoch: &Epoch) -> bool {
        self.present
            .difference(&self.blank)
            .any(|&node| epoch.members.iter().all(|member| member.node != node))
    }

    /// Whether enough nodes have had their say, given the members that [`has_lost_something`].
    pub fn is_over(&self, epoch: &Epoch, harmed: &[NodeId], cx: &Context) -> bool {
        let mut in_doubt: BTreeSet<NodeId> = self.silent(cx).collect();
        if in_doubt.is_empty() || !rules::holds(70) {
            return true;
        }
        let are_down = in_doubt.iter().all(|node| cx.uplink.pulse().down.contains(node));
        in_doubt.extend(harmed);
        // Before the first epoch every disk is empty.
        in_doubt.extend(self.emptied.iter().filter(|_| epoch.number > 0));
        let could_be_an_epoch = cx.map.is_spread(&Vec::from_iter(in_doubt));
        // Before the first epoch there are no members whose word could be taken.
        if could_be_an_epoch && !(are_down && harmed.is_empty() && epoch.number > 0) {
            return false;
        }
        let wait = if could_be_an_epoch { LONG_WAIT } else { SHORT_WAIT };
        self.began.is_some_and(|began| cx.now() >= began + wait)
    }
}
