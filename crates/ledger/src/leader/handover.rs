//! Changing a sound ledger's members without ever waiting for the registry.
//!
//! A proposal that gets no answer may take effect at any later time. One that says where the log
//! ends therefore needs the log to have stopped. This one does not say: it names an epoch that takes
//! over the leader's whole log, however long that is by then. Meanwhile the leader goes on.
//!
//! It is safe whenever it lands, because the leader proposes only once every member of the next
//! epoch has synced a batch, and from then on saves nothing without them all: a newcomer is a
//! **joint member** for the rest of the epoch. So each of them holds all that was saved, and stops the old
//! epoch by entering the new. The new leader begins only with the old one's last entry, so every log
//! is still a prefix of the leader's, and nothing is cut. If it never gets that, the new epoch is
//! recovered like any other.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::map::{End, Epoch, Member};
use hence_wire::message::control::Amendment;

use crate::context::Context;
use crate::recovery;
use crate::replica::Replica;

const PROPOSE_AGAIN: Duration = Duration::from_millis(100);

/// It is never dropped but with the epoch.
pub struct Handover {
    members: Vec<Member>,
    next_proposal: Moment,
}

impl Handover {
    pub fn new(members: Vec<Member>) -> Handover {
        Handover { members, next_proposal: Moment(0) }
    }

    /// To be called when the old members and the new have all synced a batch.
    pub fn propose(
        &mut self,
        epoch: &Epoch,
        closed: Time,
        all_whole: bool,
        replica: &Replica,
        cx: &mut Context,
    ) {
        if cx.now() >= self.next_proposal {
            self.next_proposal = cx.now() + PROPOSE_AGAIN;
            let mut epoch = recovery::successor(epoch, End::OPEN, self.members.clone(), closed, all_whole);
            epoch.note_thresholds(replica.threshold, cx.map);
            if let Some(counts) = super::ownership::next_counts(&epoch, cx) {
                epoch.counts = counts;
            }
            cx.uplink.propose(Amendment::NextEpoch { ledger: cx.ledger, epoch, is_cold: false }, cx.io);
        }
    }
}
