//! Taking a seal back, when all three members are alive and the registry does not answer.
//!
//! The trouble is the proposals that are out. Any of them may yet land, however much later, and each
//! says where the log ends. They cannot be withdrawn, so they are **overtaken**: an [`End`] cuts only
//! a log that has no entry above its `reserved`, and the leader puts one there.
//!
//! 1. The leader asks both backups to unseal on some [`Terms`]. A backup unseals only if these cover
//!    all that it has proposed: every newcomer, and every start. Otherwise it answers with its own.
//! 2. From then on the newcomers are **joint members**: nothing is saved in this epoch without them too.
//! 3. The leader has all of them sync a reservation above every start. Only then does it stamp an
//!    empty entry above those starts. Until that is saved, it judges, closes and marks nothing.
//!
//! A proposal that lands is safe at each point.
//!
//! - If it was covered, and no log has the empty entry, nothing has happened, and it ends the epoch
//!   as it says. Once that entry is saved, all of its members hold all that was saved and cut
//!   nothing, even after a restart. In between, the logs that it cuts lose only what was not saved.
//! - Its leader begins from that end only if it has not synced the higher reservation. Then it never
//!   will, and no log can get the empty entry. Otherwise it takes over the old leader's whole log, as
//!   in a planned move. Either way every log is a prefix of its own.
//! - If a member made it later, that member is sealed again, and its start is above all stamps so far.
//! - Anyone else, such as a member that has restarted, proposes on the strength of another's seal. So
//!   a seal that such a process has asked for is never taken back.
//!
//! [`End`]: hence_wire::map::End

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::keeps::Keeps;
use hence_wire::map::{Epoch, Member, NodeId};
use hence_wire::message::replicate::{Step, Terms};

use crate::context::Context;

/// How long the registry is given to end an epoch whose members are all answering.
pub const REGISTRY_WAIT: Duration = Duration::from_millis(300);
const ASK_AGAIN: Duration = Duration::from_millis(50);
/// Long, for the sake of slow members. A backup that has unsealed in vain suspects sooner than this.
const GIVE_UP: Duration = Duration::from_secs(3);

/// What binds a member for the rest of an epoch, sealed or not.
#[derive(Default)]
pub struct Promises {
    /// They cover all that it has proposed, and all that it has agreed to.
    pub terms: Terms,
    /// Another process relies on its seal.
    pub sealed_for_good: bool,
    /// How far it has closed, if it has led.
    pub closed: Time,
    /// All three members have been whole, so that no earlier member has the last copy of anything.
    pub was_whole: bool,
}

impl Promises {
    pub fn proposed(&mut self, epoch: &Epoch, members: &[Member], start: Time) {
        let joint_members =
            members.iter().copied().filter(|member| !epoch.members.contains(member)).collect();
        self.terms.join(&Terms { joint_members, above: start });
    }

    /// A node answers for one process, so no round could include two of the same node.
    pub fn can_be_kept(&self, epoch: &Epoch) -> bool {
        let everyone = epoch.members.iter().chain(&self.terms.joint_members);
        let nodes: BTreeSet<NodeId> = everyone.clone().map(|member| member.node).collect();
        !self.sealed_for_good && nodes.len() == everyone.count()
    }
}

/// A sealed leader's attempt to get both backups to agree to the same terms.
pub struct UnsealRequest {
    agreed: BTreeSet<NodeId>,
    next_ask: Moment,
    gives_up: Moment,
}

impl UnsealRequest {
    /// Each unseal request has higher terms than the last, which tells the seals before it from those after.
    pub fn new(terms: &mut Terms, reserved: Time, now: Moment) -> UnsealRequest {
        terms.above = Time(terms.above.max(reserved).0 + 1);
        UnsealRequest { agreed: BTreeSet::new(), next_ask: now, gives_up: now + GIVE_UP }
    }

    pub fn answered(&mut self, backup: NodeId, theirs: &Terms, terms: &mut Terms, now: Moment) {
        if !terms.cover(theirs) {
            terms.join(theirs);
            *self = UnsealRequest { gives_up: self.gives_up, ..UnsealRequest::new(terms, Time::ZERO, now) };
        } else if theirs.cover(terms) {
            self.agreed.insert(backup);
        }
    }

    pub fn is_granted(&self, epoch: &Epoch) -> bool {
        epoch.members[1..].iter().all(|backup| self.agreed.contains(&backup.node))
    }

    /// `None` once it is time to give up.
    pub fn poll(&mut self, epoch: &Epoch, terms: &Terms, cx: &mut Context) -> Option<Moment> {
        if cx.now() >= self.next_ask {
            self.next_ask = cx.now() + ASK_AGAIN;
            for backup in epoch.members[1..].iter().filter(|backup| !self.agreed.contains(&backup.node)) {
                cx.send(
                    backup.node,
                    Step::Resume { epoch: epoch.number, terms: terms.clone(), keeps: Keeps::of(cx.map) },
                );
            }
        }
        (cx.now() < self.gives_up).then_some(self.next_ask)
    }
}
