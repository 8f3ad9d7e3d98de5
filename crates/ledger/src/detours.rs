//! A way to the leader for those that cannot reach it: a backup passes on executors' attempts.
//!
//! The backups hear the leader, so to them nothing is wrong, and one executor's word is too little to
//! end an epoch on. A detour needs no suspicion, and so cannot be a false one.
//!
//! If the backup gets no verdicts either, attempts do not reach the leader by any way, though its batches and their
//! answers do. A link that drops only large packets does that. The backup then suspects it: see `Backup::passed_on`.

use std::collections::VecDeque;
use std::sync::Arc;

use hence_causal::LedgerId;
use hence_wire::message::append::{Append, Attempt, CommitTime, Verdict};
use hence_wire::{Io, Peer};

use crate::leader::Requester;

/// Beyond this many, the oldest is forgotten. Its executor will try again.
const MAX_PENDING: usize = 4096;
/// A leader that is this far behind is overloaded or frozen, and gains nothing by more.
const MAX_BACKLOG: usize = 1 << 20;

#[derive(Default)]
pub struct Detours {
    /// In order of their ids.
    pending: VecDeque<(u64, Peer, LedgerId, Requester)>,
    last_id: u64,
}

impl Detours {
    pub fn pass_on(
        &mut self,
        requester: Requester,
        ledger: LedgerId,
        attempt: Arc<Attempt>,
        leader: Peer,
        io: &mut dyn Io,
    ) {
        if io.backlog(leader) > MAX_BACKLOG {
            return requester.tell(Verdict::NotNow, io);
        }
        if self.pending.len() == MAX_PENDING {
            self.pending.pop_front();
        }
        self.last_id += 1;
        self.pending.push_back((self.last_id, leader, ledger, requester));
        io.send(leader, Append::Submit { id: self.last_id, ledger, attempt }.into());
    }

    /// Returns the ledger whose leader has answered.
    pub fn pass_back(
        &mut self,
        id: u64,
        verdict: Verdict,
        commit_time: CommitTime,
        io: &mut dyn Io,
    ) -> Option<LedgerId> {
        let place = self.pending.binary_search_by_key(&id, |(id, ..)| *id);
        let (.., ledger, requester) = self.pending.remove(place.ok()?)?;
        requester.tell_after(commit_time, verdict, io);
        Some(ledger)
    }

    pub fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        for (.., requester) in self.pending.iter().filter(|(_, leader, ..)| *leader == peer) {
            requester.tell(Verdict::NotNow, io);
        }
        self.pending.retain(|(_, leader, ..)| *leader != peer);
    }
}
