//! Who is up, from heartbeats. All of it is hints: no answer's correctness rests on it.

use std::collections::BTreeMap;
use std::time::Duration;

use causal::Time;
use wire::cadence::HEARTBEAT;
use wire::map::{Map, NodeId, Role};
use wire::message::admin::RoleStatus;
use wire::message::control::{Detail, Heartbeat};
use wire::{Moment, Peer};

use crate::placement::{Sighting, Stores};

/// A role that has missed this many heartbeats is down.
pub const MISSED: u32 = 4;
/// Wall clocks this close to each other agree.
const AGREEMENT: Duration = Duration::from_secs(60);
/// How long a new controller waits for most wall clocks to agree, if it has not heard them all.
const ROLL_CALL: Duration = Duration::from_secs(10);

/// One role of one node, as last heard from.
pub struct Attendee {
    pub heartbeat: Heartbeat,
    /// `None` once its connection has broken.
    pub peer: Option<Peer>,
    /// The newest map sent on this connection.
    pub sent_version: u64,
    /// Whether its last heartbeat showed that it needs a newer map.
    pub behind: bool,
    heard: Moment,
}

pub struct Census {
    attendees: BTreeMap<(Role, NodeId), Attendee>,
    /// When this controller started or woke from a pause. It cannot tell who was silent before.
    listening_since: Moment,
    periods: Periods,
}

/// The times between heartbeats, which are dear to work out from a large map.
struct Periods {
    numerous: Duration,
    storage_and_relays: Duration,
}

impl Periods {
    fn of(map: &Map) -> Periods {
        Periods { numerous: map.heartbeat(Role::Gateway), storage_and_relays: map.heartbeat(Role::Store) }
    }
}

impl Census {
    pub fn new(map: &Map, now: Moment) -> Census {
        Census { attendees: BTreeMap::new(), listening_since: now, periods: Periods::of(map) }
    }

    /// How long a role may go unheard.
    fn silence(&self, role: Role) -> Duration {
        let period = match role {
            Role::Controller => HEARTBEAT,
            _ if role.is_numerous() => self.periods.numerous,
            _ => self.periods.storage_and_relays,
        };
        MISSED * period
    }

    /// Returns the attendee, and its previous heartbeat on this connection.
    pub fn record(
        &mut self,
        peer: Peer,
        heartbeat: Heartbeat,
        now: Moment,
    ) -> (&mut Attendee, Option<Heartbeat>) {
        let key = (heartbeat.role, heartbeat.node);
        let before = self.attendees.remove(&key).filter(|before| before.peer == Some(peer));
        let (sent_version, behind) = before.as_ref().map_or((0, false), |it| (it.sent_version, it.behind));
        let attendee = Attendee { heartbeat, peer: Some(peer), sent_version, behind, heard: now };
        (self.attendees.entry(key).or_insert(attendee), before.map(|before| before.heartbeat))
    }

    pub fn lost(&mut self, peer: Peer) {
        for attendee in self.attendees.values_mut() {
            attendee.peer.take_if(|held| *held == peer);
        }
    }

    pub fn adopt(&mut self, map: &Map) {
        self.periods = Periods::of(map);
        self.attendees.retain(|&(role, node), _| map.address(node, role).is_some());
    }

    pub fn attendees(&mut self) -> impl Iterator<Item = &mut Attendee> {
        self.attendees.values_mut()
    }

    /// Those with this role that have been heard from lately.
    pub fn present(&self, role: Role, now: Moment) -> impl Iterator<Item = &Attendee> {
        let attendees = self.attendees.range((role, 0)..=(role, NodeId::MAX)).map(|(_, attendee)| attendee);
        attendees.filter(move |attendee| {
            attendee.peer.is_some() && now.since(attendee.heard) <= self.silence(role)
        })
    }

    /// With the benefit of the doubt, if this controller has only just begun to listen.
    pub fn is_up(&self, node: NodeId, role: Role, now: Moment) -> bool {
        match self.attendees.get(&(role, node)) {
            Some(Attendee { peer: None, .. }) => false,
            Some(attendee) if now.since(attendee.heard) <= self.silence(role) => true,
            _ => now.since(self.listening_since) <= self.silence(role),
        }
    }

    pub fn map_version(&self, node: NodeId, role: Role) -> u64 {
        self.attendees.get(&(role, node)).map_or(0, |attendee| attendee.heartbeat.map_version)
    }

    pub fn down(&self, map: &Map, now: Moment) -> Vec<NodeId> {
        let down =
            map.nodes.iter().filter(|(id, node)| !node.roles.keys().any(|&role| self.is_up(**id, role, now)));
        down.map(|(&id, _)| id).collect()
    }

    /// The latest time that most machines' wall clocks have reached. Cluster time follows it up and
    /// never down, so a machine that has not been heard from counts as slow, and a machine has one
    /// vote however many nodes it runs.
    pub fn wall(&self, map: &Map, now: Moment) -> Time {
        let mut machines = BTreeMap::new();
        for (&id, node) in &map.nodes {
            for (&role, address) in &node.roles {
                let clock = machines.entry((address.ip(), &node.zone)).or_insert((Moment(0), Time::ZERO));
                if let Some(attendee) = self.attendees.get(&(role, id)) {
                    *clock =
                        (*clock).max((attendee.heard, attendee.heartbeat.wall + now.since(attendee.heard)));
                }
            }
        }
        let mut clocks: Vec<Time> = machines.into_values().map(|(_, wall)| wall).collect();
        clocks.sort_unstable();
        let median = clocks.get(clocks.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        // With some machines still to be heard, it may be a slow clock's. Ledgers that have just
        // started would then refuse good keys for lying in the future.
        let agreeing =
            clocks.iter().filter(|clock| clock.0.abs_diff(median.0) < AGREEMENT.as_micros() as u64);
        let premature = clocks.first() == Some(&Time::ZERO) && now.since(self.listening_since) < ROLL_CALL;
        if premature && 2 * agreeing.count() <= clocks.len() { Time::ZERO } else { median }
    }

    pub fn stores(&self, map: &Map, now: Moment) -> Stores<'_> {
        let sighting = |node| {
            let attendee = self.attendees.get(&(Role::Store, node));
            let heard = attendee.map_or(self.listening_since, |attendee| attendee.heard);
            let ranges = match attendee.map(|attendee| &attendee.heartbeat.report.detail) {
                Some(Detail::Store(ranges)) => &ranges[..],
                _ => &[],
            };
            Sighting { silent: now.since(heard), map_version: self.map_version(node, Role::Store), ranges }
        };
        map.with_role(Role::Store).map(|(node, _)| (node, sighting(node))).collect()
    }

    pub fn status(&self, map: &Map, now: Moment) -> Vec<RoleStatus> {
        let roles = map.nodes.iter().flat_map(|(&id, node)| node.roles.keys().map(move |&role| (id, role)));
        let status = |(node, role)| {
            let last = self.attendees.get(&(role, node)).map(|attendee| &attendee.heartbeat);
            RoleStatus {
                node,
                role,
                up: last.is_some() && self.is_up(node, role, now),
                pid: last.map(|last| last.pid),
                map_version: self.map_version(node, role),
                report: last.map(|last| last.report.clone()).unwrap_or_default(),
            }
        };
        roles.map(status).collect()
    }
}
