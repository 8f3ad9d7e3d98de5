//! Who is up, from heartbeats. All of it is hints: no answer's correctness rests on it.

use std::cell::Cell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::Time;
use hence_wire::cadence::{HEARTBEAT, MISSED};
use hence_wire::clock::Proof;
use hence_wire::guest::{Census, Introduction, is_guest};
use hence_wire::map::{Map, Node, NodeId, Role};
use hence_wire::message::admin::RoleStatus;
use hence_wire::message::control::{Detail, Heartbeat};
use hence_wire::{Moment, Peer};

use crate::clocks::{self, Clocks, Reading};
use crate::guests::Guests;
use crate::placement::{StoreReport, Stores};

/// The machines that a new controller has not heard by then have no vote on the date until it does: they may be switched off.
const WAIT_FOR_CLOCKS: Duration = Duration::from_secs(8);
/// A serving node that the map lists is taken to have gone if it has not been heard in this long.
const WAIT_FOR_LISTED: Duration = Duration::from_secs(10);

/// One role of one node, as last heard from.
pub struct NodeRole {
    pub heartbeat: Heartbeat,
    /// `None` once its connection has broken.
    pub peer: Option<Peer>,
    /// The newest map sent on this connection.
    pub sent_version: u64,
    /// Since when its heartbeats have shown the same map, though it needs a newer one.
    pub behind: Option<Moment>,
    heard: Moment,
}

impl NodeRole {
    /// What its clocks showed, if the age of its heartbeat is known.
    fn clocks(&self, node: &str, now: Moment) -> Option<Reading> {
        let Heartbeat { wall, proof, sent_after, .. } = self.heartbeat;
        // A later moment is from a node that has not heard this controller since it restarted.
        let age = (sent_after <= self.heard).then(|| now.since(sent_after))?;
        Some(Reading { node: node.into(), wall, proof, least_age: now.since(self.heard), age })
    }
}

pub struct Liveness {
    node_roles: BTreeMap<(Role, NodeId), NodeRole>,
    /// When this controller started or woke from a pause. It cannot tell who was silent before.
    listening_since: Moment,
    pub guests: Guests,
    periods: Periods,
    /// The gateway that an edit last waited for.
    laggard: Cell<NodeId>,
    /// Since when each of these nodes' agents has been heard without its cache server.
    cacheless: BTreeMap<NodeId, Moment>,
}

/// The times between heartbeats, which are dear to work out from a large map.
struct Periods {
    numerous: Duration,
    storage_and_relays: Duration,
}

impl Periods {
    fn of(map: &Map, guests: Census) -> Periods {
        Periods {
            numerous: map.heartbeat(Role::Gateway, guests),
            storage_and_relays: map.heartbeat(Role::Store, guests),
        }
    }
}

/// The nodes whose cache servers are slow, and those of them that are silent.
pub struct SlowCaches {
    pub nodes: BTreeSet<NodeId>,
    pub silent: BTreeSet<NodeId>,
}

impl Liveness {
    pub fn new(map: &Map, now: Moment) -> Liveness {
        Liveness {
            node_roles: BTreeMap::new(),
            listening_since: now,
            guests: Guests::default(),
            periods: Periods::of(map, Census::default()),
            laggard: Cell::default(),
            cacheless: BTreeMap::new(),
        }
    }

    /// Forgets all that it has heard, but for who the guests are.
    pub fn listen_afresh(&mut self, map: &Map, now: Moment) {
        *self = Liveness { guests: std::mem::take(&mut self.guests), ..Liveness::new(map, now) };
        self.review_guests(map, now);
    }

    /// See [`Guests::hear`].
    pub fn introduce(&mut self, introduction: Introduction, now: Moment) -> Result<Vec<NodeId>, String> {
        let mut guests = std::mem::take(&mut self.guests);
        let outcome = guests.hear(introduction, |node, role| self.is_up(node, role, now), now);
        self.guests = guests;
        outcome
    }

    /// Follows the number of guests, and forgets those that have gone.
    pub fn review_guests(&mut self, map: &Map, now: Moment) {
        self.periods = Periods::of(map, self.guests.slowest_pace(now));
        if self.guests.sweep(self.listening_since, now) {
            self.guests.vacancies.sweep(map, now);
            let silence = self.silence(Role::Gateway);
            self.node_roles.retain(|&(_, node), it| {
                !is_guest(node) || now.since(it.heard) <= silence || self.guests.get(node).is_some()
            });
        }
    }

    /// The time between the heartbeats of gateways, agents and cache servers.
    pub fn serving_period(&self) -> Duration {
        self.periods.numerous
    }

    /// Whether the cluster is served by guests, so that no list says whom this controller has yet to hear.
    pub fn expects_guests(&self, map: &Map) -> bool {
        self.guests.census().roles > 0
            || [Role::Gateway, Role::Agent].iter().all(|&role| map.with_role(role).next().is_none())
    }

    /// The map's nodes, and then the guests.
    pub fn nodes<'a>(&'a self, map: &'a Map) -> impl Iterator<Item = (NodeId, &'a Node)> {
        map.nodes.iter().map(|(&id, node)| (id, node)).chain(self.guests.iter())
    }

    pub fn node<'a>(&'a self, map: &'a Map, id: NodeId) -> Option<&'a Node> {
        map.nodes.get(&id).or_else(|| self.guests.get(id))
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

    /// Returns the node role, and its previous heartbeat on this connection.
    pub fn record(
        &mut self,
        peer: Peer,
        heartbeat: Heartbeat,
        now: Moment,
    ) -> (&mut NodeRole, Option<Heartbeat>) {
        let fresh =
            |heartbeat| NodeRole { heartbeat, peer: Some(peer), sent_version: 0, behind: None, heard: now };
        match self.node_roles.entry((heartbeat.role, heartbeat.node)) {
            Entry::Vacant(entry) => (entry.insert(fresh(heartbeat)), None),
            Entry::Occupied(entry) => {
                let known = entry.into_mut();
                let before =
                    Some(std::mem::replace(known, fresh(heartbeat))).filter(|it| it.peer == Some(peer));
                if let Some(before) = &before {
                    known.sent_version = before.sent_version;
                    known.behind =
                        before.behind.filter(|_| before.heartbeat.map_version == known.heartbeat.map_version);
                }
                (known, before.map(|before| before.heartbeat))
            }
        }
    }

    pub fn lost(&mut self, peer: Peer) {
        for node_role in self.node_roles.values_mut() {
            node_role.peer.take_if(|held| *held == peer);
        }
    }

    pub fn adopt(&mut self, map: &Map, now: Moment) {
        self.review_guests(map, now);
        self.node_roles.retain(|&(role, node), node_role| {
            // A gateway takes calls for as long as it runs, so edits wait for it even if it has been removed.
            let counts = is_guest(node)
                || map.address(node, role).is_some()
                || (role == Role::Gateway && node_role.peer.is_some());
            counts && !map.has_replaced(node, node_role.heartbeat.tenure)
        });
    }

    pub fn node_role(&mut self, node: NodeId, role: Role) -> Option<&mut NodeRole> {
        self.node_roles.get_mut(&(role, node))
    }

    pub fn node_roles(&mut self) -> impl Iterator<Item = &mut NodeRole> {
        self.node_roles.values_mut()
    }

    /// The highest time that any store or controller has said that all ledgers have closed, even one that has gone down since.
    pub fn highest_closed(&self) -> Time {
        let of = |role| self.node_roles.range((role, 0)..=(role, NodeId::MAX));
        of(Role::Store)
            .chain(of(Role::Controller))
            .map(|(_, it)| it.heartbeat.report.closed)
            .max()
            .unwrap_or_default()
    }

    /// Those with this role that have been heard from lately.
    pub fn present(&self, role: Role, now: Moment) -> impl Iterator<Item = &NodeRole> {
        let node_roles =
            self.node_roles.range((role, 0)..=(role, NodeId::MAX)).map(|(_, node_role)| node_role);
        node_roles.filter(move |node_role| {
            node_role.peer.is_some() && now.since(node_role.heard) <= self.silence(role)
        })
    }

    /// The nodes whose cache servers say that they are slow, or say nothing while their agents go on.
    /// If none says anything, there is nowhere better to go.
    pub fn slow_caches(&mut self, map: &Map, now: Moment) -> SlowCaches {
        let heartbeats = |role| self.present(role, now).map(|node_role| &node_role.heartbeat);
        let heard = BTreeSet::from_iter(heartbeats(Role::Cache).map(|cache| cache.node));
        let mut slow =
            BTreeSet::from_iter(heartbeats(Role::Cache).filter(|it| it.report.is_slow).map(|it| it.node));
        let cacheless = heartbeats(Role::Agent).map(|agent| agent.node).filter(|node| {
            !heard.is_empty()
                && !heard.contains(node)
                && self.node(map, *node).is_some_and(|it| it.roles.contains_key(&Role::Cache))
        });
        self.cacheless =
            cacheless.map(|node| (node, self.cacheless.get(&node).copied().unwrap_or(now))).collect();
        // When a node starts or wakes, one of the two is heard first.
        let silent =
            self.cacheless.iter().filter(|&(_, &since)| now.since(since) > self.silence(Role::Cache));
        let silent = BTreeSet::from_iter(silent.map(|(&node, _)| node));
        slow.extend(&silent);
        SlowCaches { nodes: slow, silent }
    }

    /// With the benefit of the doubt, if this controller has only just begun to listen.
    pub fn is_up(&self, node: NodeId, role: Role, now: Moment) -> bool {
        match self.node_roles.get(&(role, node)) {
            Some(NodeRole { peer: None, .. }) => false,
            Some(node_role) if now.since(node_role.heard) <= self.silence(role) => true,
            _ => now.since(self.listening_since) <= self.silence(role),
        }
    }

    /// Whether it is too soon to tell that a role which has not been heard is down, or that the frontier, which
    /// last `advanced` then, stands still.
    pub fn is_provisional(&self, map: &Map, advanced: Moment, now: Moment) -> bool {
        let is_early = |role| now.since(self.listening_since) <= self.silence(role);
        let mut roles =
            map.nodes.iter().flat_map(|(&id, node)| node.roles.keys().map(move |&role| (role, id)));
        (advanced <= self.listening_since && is_early(Role::Ledger))
            || (self.expects_guests(map) && is_early(Role::Gateway))
            || roles.any(|key| is_early(key.0) && !self.node_roles.contains_key(&key))
    }

    /// Whether a ledger's node says that its log has forked.
    pub fn hears_of_a_fork(&self, now: Moment) -> bool {
        self.present(Role::Ledger, now).any(|node_role| node_role.heartbeat.report.has_forked())
    }

    pub fn map_version(&self, node: NodeId, role: Role) -> u64 {
        self.node_roles.get(&(role, node)).map_or(0, |node_role| node_role.heartbeat.map_version)
    }

    /// Whether this version, and no other map's, has reached every gateway that is up. A waiting edit asks in every turn, so the
    /// search goes on from the gateway at which the last one stopped.
    pub fn gateways_have(&self, map: &Map, version: u64, now: Moment) -> bool {
        let (first, last) = ((Role::Gateway, 0), (Role::Gateway, NodeId::MAX));
        let start = (Role::Gateway, self.laggard.get());
        let heard = self.node_roles.range(start..=last).chain(self.node_roles.range(first..start));
        let behind = heard.filter(|(_, it)| it.heartbeat.map_version < version).map(|(&(_, node), _)| node);
        let mut behind = behind.chain(self.listed_gateways_without(map, version));
        let laggard = behind.find(|&node| self.is_up(node, Role::Gateway, now));
        laggard.inspect(|&node| self.laggard.set(node)).is_none()
    }

    /// The map's gateways that this version is not known to have reached, up or down.
    pub fn listed_gateways_without(&self, map: &Map, version: u64) -> impl Iterator<Item = NodeId> {
        let listed = map.with_role(Role::Gateway).map(|(node, _)| node);
        listed.filter(move |&node| self.map_version(node, Role::Gateway) < version)
    }

    /// Whether it has listened for a good while, and heard nothing from this node.
    pub fn has_never_heard(&self, id: NodeId, node: &Node, now: Moment) -> bool {
        now.since(self.listening_since) > WAIT_FOR_LISTED
            && node.roles.keys().all(|&role| !self.node_roles.contains_key(&(role, id)))
    }

    /// Whether this version has reached every ledger node that is up, and the leader of every ledger that has
    /// members, unless that has been stopped. One that seems to be down may only be cut off.
    pub fn ledgers_have(&self, map: &Map, version: u64, now: Moment) -> bool {
        let has = |node| self.map_version(node, Role::Ledger) >= version;
        let has_sealed = |node, ledger: usize, epoch: u64| {
            let detail = self.node_roles.get(&(Role::Ledger, node)).map(|it| &it.heartbeat.report.detail);
            let Some(Detail::Ledger(reports)) = detail else { return false };
            reports.iter().any(|it| (usize::from(it.ledger), it.epoch) == (ledger, epoch) && it.is_sealed)
        };
        let mut founded = map.ledgers.iter().enumerate().filter(|(_, epoch)| !epoch.members.is_empty());
        map.with_role(Role::Ledger).all(|(node, _)| has(node) || !self.is_up(node, Role::Ledger, now))
            && founded.all(|(ledger, epoch)| {
                let mut members = epoch.members.iter().map(|member| member.node);
                let is_stopped = members.any(|node| has(node) && has_sealed(node, ledger, epoch.number));
                has(epoch.members[0].node) || is_stopped
            })
    }

    pub fn down(&self, map: &Map, now: Moment) -> Vec<NodeId> {
        let down =
            map.nodes.iter().filter(|(id, node)| !node.roles.keys().any(|&role| self.is_up(**id, role, now)));
        down.map(|(&id, _)| id).collect()
    }

    fn has_a_vote(&self, node: NodeId, role: Role, now: Moment) -> bool {
        now.since(self.listening_since) < WAIT_FOR_CLOCKS || self.node_roles.contains_key(&(role, node))
    }

    /// The clocks of the machines that keep the date, going only by heartbeats that are known to have been sent lately.
    pub fn clocks(&self, map: &Map, now: Moment) -> Clocks {
        let (mut machines, machine_of) = (BTreeMap::new(), clocks::machines_of(map));
        for (&id, node) in &map.nodes {
            for &role in node.roles.keys().filter(|&&it| it.keeps_the_date() && self.has_a_vote(id, it, now))
            {
                let first: &mut Option<Reading> = machines.entry(machine_of(node)).or_default();
                // A node that is new to a machine knows less than one that has counted there.
                if first.as_ref().is_none_or(|it| !matches!(it.proof, Proof::Counted(_))) {
                    let reading = self.node_roles.get(&(role, id)).and_then(|it| it.clocks(&node.name, now));
                    let knows_more = |it: &Reading| first.is_none() || it.proof != Proof::Vouched;
                    *first =
                        reading.filter(|it| it.age <= self.silence(role) && knows_more(it)).or(first.take());
                }
            }
        }
        Clocks { machines: machines.len(), readings: machines.into_values().flatten().collect() }
    }

    pub fn stores(&self, map: &Map, now: Moment) -> Stores<'_> {
        let store_report = |node| {
            let node_role = self.node_roles.get(&(Role::Store, node));
            let heard = node_role.map_or(self.listening_since, |node_role| node_role.heard);
            let ranges = match node_role.map(|node_role| &node_role.heartbeat.report.detail) {
                Some(Detail::Store(ranges)) => &ranges[..],
                _ => &[],
            };
            let space = node_role.and_then(|node_role| node_role.heartbeat.report.space);
            let effort = node_role.and_then(|node_role| node_role.heartbeat.report.effort);
            StoreReport {
                silent: now.since(heard),
                map_version: self.map_version(node, Role::Store),
                ranges,
                space,
                effort,
            }
        };
        map.with_role(Role::Store).map(|(node, _)| (node, store_report(node))).collect()
    }

    pub fn status(&self, map: &Map, now: Moment) -> Vec<RoleStatus> {
        let roles = map.nodes.iter().flat_map(|(&id, node)| node.roles.keys().map(move |&role| (id, role)));
        let status = |(node, role)| {
            let last = self.node_roles.get(&(role, node)).map(|node_role| &node_role.heartbeat);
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
