//! Waits until every ledger has heard of something in the map, and has closed all that it stamped before.

use hence_causal::Time;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::control::Detail;
use hence_wire::{Moment, Table};

use crate::liveness::Liveness;

#[derive(Default)]
pub struct Fence<News> {
    news: Option<News>,
    /// The era and version of a map that has it.
    map: (u64, u64),
    /// A time past all that they had stamped before, once all have heard.
    stamped: Option<Time>,
}

impl<News: PartialEq> Fence<News> {
    /// Returns that time once the frontier has reached it. `map` must have the `news`, and other news begins the wait again.
    pub fn passed(
        &mut self,
        news: News,
        map: &Map,
        liveness: &Liveness,
        frontier: Time,
        now: Moment,
    ) -> Option<Time> {
        if self.news.as_ref() != Some(&news) || self.map.0 != map.ballot.era {
            *self = Fence { news: Some(news), map: (map.ballot.era, map.version), stamped: None };
        }
        let heartbeats = liveness.present(Role::Ledger, now).map(|it| &it.heartbeat);
        let informed = heartbeats.filter(|it| (it.era, it.map_version) >= self.map);
        let details: Table<NodeId, &Detail> = informed.map(|it| (it.node, &it.report.detail)).collect();
        let mut members = map.ledgers.iter().flat_map(|epoch| &epoch.members);
        self.stamped = self.stamped.or_else(|| {
            members.try_fold(Time::ZERO, |latest, member| match details.get(&member.node)? {
                Detail::Ledger(logs) => Some(logs.iter().map(|log| log.last).fold(latest, Time::max)),
                _ => Some(latest),
            })
        });
        self.stamped.filter(|&time| time <= frontier)
    }
}
