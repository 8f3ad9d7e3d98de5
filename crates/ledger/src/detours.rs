//! A way to the leader for those that cannot reach it: a backup passes on executors' attempts, and followers' streams.
//!
//! The backups hear the leader, so to them nothing is wrong, and one executor's word is too little to
//! end an epoch on. A detour needs no suspicion, and so cannot be a false one.
//!
//! If the backup gets no verdicts either, attempts do not reach the leader by any way, though its batches and their
//! answers do. A link that drops only large packets does that. The backup then suspects it: see `Backup::passed_on`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use causal::LedgerId;
use wire::message::append::{Append, Attempt, Verdict};
use wire::message::publish::{DETOUR_TIMEOUT, Publish};
use wire::{Io, Moment, Peer};

use crate::leader::Asker;

/// Beyond this many, the oldest is forgotten. Its executor will try again.
const MAX_PENDING: usize = 4096;
/// A leader that is this far behind is overloaded or frozen, and gains nothing by more.
const MAX_BACKLOG: usize = 1 << 20;

#[derive(Default)]
pub struct Detours {
    /// In order of their ids.
    pending: VecDeque<(u64, Peer, LedgerId, Asker)>,
    last_id: u64,
    /// By their ledgers and ids.
    streams: BTreeMap<(LedgerId, u64), Route>,
}

/// The two ends of a stream that this node passes on.
struct Route {
    follower: Peer,
    leader: Peer,
    /// When the follower was last heard from.
    heard: Moment,
}

impl Detours {
    pub fn pass_on(
        &mut self,
        asker: Asker,
        ledger: LedgerId,
        attempt: Arc<Attempt>,
        leader: Peer,
        io: &mut dyn Io,
    ) {
        if io.backlog(leader) > MAX_BACKLOG {
            return asker.tell(Verdict::NotNow, io);
        }
        if self.pending.len() == MAX_PENDING {
            self.pending.pop_front();
        }
        self.last_id += 1;
        self.pending.push_back((self.last_id, leader, ledger, asker));
        io.send(leader, Append::Submit { id: self.last_id, ledger, attempt }.into());
    }

    /// Returns the ledger whose leader has answered.
    pub fn pass_back(
        &mut self,
        id: u64,
        verdict: Verdict,
        commit_time: Duration,
        io: &mut dyn Io,
    ) -> Option<LedgerId> {
        let place = self.pending.binary_search_by_key(&id, |(id, ..)| *id);
        let (.., ledger, asker) = self.pending.remove(place.ok()?)?;
        asker.tell_after(commit_time, verdict, io);
        Some(ledger)
    }

    /// Passes on the `request` that opens a stream.
    pub fn open_stream(&mut self, follower: Peer, request: Publish, leader: Peer, io: &mut dyn Io) {
        let now = io.now();
        self.streams.retain(|_, route| now.since(route.heard) < DETOUR_TIMEOUT);
        if io.backlog(leader) <= MAX_BACKLOG {
            self.streams.insert(request.stream(), Route { follower, leader, heard: now });
            io.send(leader, request.into());
        }
    }

    /// Passes a message on to the other end of its stream, or returns it if that stream is no detour through here.
    pub fn forward(&mut self, from: Peer, message: Publish, io: &mut dyn Io) -> Option<Publish> {
        let Some(route) = self.streams.get_mut(&message.stream()) else { return Some(message) };
        if from == route.follower {
            route.heard = io.now();
            io.send(route.leader, message.into());
        } else if from == route.leader {
            io.send(route.follower, message.into());
        }
        None
    }

    pub fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        // What was lost with the connection would be a gap in the stream.
        self.streams.retain(|_, route| route.follower != peer && route.leader != peer);
        for (.., asker) in self.pending.iter().filter(|(_, leader, ..)| *leader == peer) {
            asker.tell(Verdict::NotNow, io);
        }
        self.pending.retain(|(_, leader, ..)| *leader != peer);
    }
}
