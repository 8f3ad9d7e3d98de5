//! Callers that have yet to show that they are members. Anyone can be one, so they get only so many descriptors,
//! and only a part of each turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use hence_wire::Moment;

/// Each port's share of the files that the process may open. A node has up to seven ports.
const SHARE_OF_FILES: u64 = 32;
const MIN_CALLERS: u64 = 16;
/// Each may hold some tens of kilobytes of a handshake.
const MAX_CALLERS: u64 = 1024;
/// A step of a handshake takes a tenth of a millisecond or two, while members wait. A turn has one more for each member that
/// spoke in the last, so that a busy role, whose turns are long, still lets a whole fleet in soon.
const MIN_READS_A_TURN: usize = 8;
const MAX_READS_A_TURN: usize = 128;
const MAX_ACCEPTS_A_TURN: usize = 64;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The links of one port's callers that have not greeted, by their tokens, which rise.
pub(crate) struct Strangers {
    limit: usize,
    hosts: BTreeMap<u64, Option<IpAddr>>,
    by_host: BTreeMap<Option<IpAddr>, BTreeSet<u64>>,
    /// How many have been ready to be read in this turn.
    ready: usize,
    members_ready: usize,
    /// How many may be read in this turn.
    reads: usize,
    /// Some were left unread in the last.
    is_behind: bool,
}

impl Strangers {
    pub fn new(open_file_limit: u64) -> Strangers {
        let limit = (open_file_limit / SHARE_OF_FILES).clamp(MIN_CALLERS, MAX_CALLERS) as usize;
        Strangers {
            limit,
            hosts: BTreeMap::new(),
            by_host: BTreeMap::new(),
            ready: 0,
            members_ready: 0,
            reads: MIN_READS_A_TURN,
            is_behind: false,
        }
    }

    /// How many to accept in this turn. A member must get some turns to greet in before later callers displace it, so while
    /// handshakes are behind, the rest wait in the kernel's queue.
    pub fn accepts(&self) -> usize {
        if self.is_behind { 1 } else { MAX_ACCEPTS_A_TURN.min(self.limit / 8) }
    }

    /// Whether a link that is ready must wait for a later turn.
    pub fn defers(&mut self, token: u64) -> bool {
        let is_stranger = self.hosts.contains_key(&token);
        self.ready += usize::from(is_stranger);
        self.members_ready += usize::from(!is_stranger);
        is_stranger && self.ready > self.reads
    }

    pub fn end_turn(&mut self) {
        self.is_behind = std::mem::take(&mut self.ready) > self.reads;
        self.reads = (MIN_READS_A_TURN + std::mem::take(&mut self.members_ready)).min(MAX_READS_A_TURN);
    }

    /// Returns the one that must make room, if any. It is the oldest from the host that has the most, so that a flood
    /// from one host ends no handshake of another's.
    pub fn admit(&mut self, token: u64, host: Option<IpAddr>) -> Option<u64> {
        self.hosts.insert(token, host);
        self.by_host.entry(host).or_default().insert(token);
        if self.hosts.len() <= self.limit {
            return None;
        }
        self.by_host.values().max_by_key(|tokens| (tokens.len(), Reverse(tokens.first())))?.first().copied()
    }

    /// For one that has greeted, or gone.
    pub fn forget(&mut self, token: u64) {
        if let Some(host) = self.hosts.remove(&token)
            && let Some(tokens) = self.by_host.get_mut(&host)
            && tokens.remove(&token)
            && tokens.is_empty()
        {
            self.by_host.remove(&host);
        }
    }
}

/// Spaces out a warning that anyone can cause, as often as they like.
#[derive(Default)]
pub(crate) struct RareWarning {
    next: Moment,
    left_out: u64,
}

impl RareWarning {
    pub fn warn(&mut self, now: Moment, line: std::fmt::Arguments) {
        if now < self.next {
            self.left_out += 1;
            return;
        }
        self.next = now + WARNING_INTERVAL;
        match std::mem::take(&mut self.left_out) {
            0 => tracing::warn!("{line}"),
            more => tracing::warn!("{line} (and {more} more like it since the last such line)"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_host_displaces_only_its_own() {
        let (mut strangers, host) = (Strangers::new(0), |last| Some(IpAddr::from([10, 0, 0, last])));
        assert_eq!(strangers.admit(0, host(1)), None);
        for token in 1..1000 {
            let displaced = strangers.admit(token, host(2));
            assert_eq!(displaced, (token + 1).checked_sub(MIN_CALLERS).filter(|&oldest| oldest > 0));
            displaced.into_iter().for_each(|token| strangers.forget(token));
        }
    }
}
