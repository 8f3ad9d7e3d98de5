//! Callers that have yet to show that they are members. Anyone can be one, so they get only so many descriptors.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use wire::Moment;

/// Each port's share of the files that the process may open. A node has up to seven ports.
const SHARE_OF_FILES: u64 = 32;
const MIN_CALLERS: u64 = 16;
/// Each may hold some tens of kilobytes of a handshake.
const MAX_CALLERS: u64 = 1024;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The links of one port's callers that have not greeted, by their tokens, which rise.
pub(crate) struct Strangers {
    limit: usize,
    hosts: BTreeMap<u64, Option<IpAddr>>,
    by_host: BTreeMap<Option<IpAddr>, BTreeSet<u64>>,
}

impl Strangers {
    pub fn new(open_file_limit: u64) -> Strangers {
        let limit = (open_file_limit / SHARE_OF_FILES).clamp(MIN_CALLERS, MAX_CALLERS) as usize;
        Strangers { limit, hosts: BTreeMap::new(), by_host: BTreeMap::new() }
    }

    pub fn limit(&self) -> usize {
        self.limit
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
