//! The [guests](hence_wire::guest) that one controller hears.
//!
//! **No two that are listed share a name or an address,** and only a [vacancy](crate::vacancies) remains of one that has been silent for a while.
//! Each controller makes its own list from introductions alone, so one that restarts has it again within a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{self, Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use hence_wire::guest::{Census, FIRST_GUEST, GuestSample, Introduction};
use hence_wire::map::{MachineId, Map, Node, NodeId, Role};
use hence_wire::message::probe::Neighbour;
use hence_wire::{Address, Moment};

use crate::vacancies::Vacancies;

/// A silent guest is shown as down for this long. That outlasts the time for which its executors may stay in a roster.
const REMEMBERED: Duration = Duration::from_secs(20);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// Guests take this long at most to hear that they are fewer, and so should speak more often.
const PACE_LASTS: Duration = Duration::from_secs(6);
/// How many other gateways, or cache servers, a gateway is told of. A store is told of no fewer gateways.
const NEIGHBOURS: usize = 4;
/// How many gateways one may probe. Enough are left after the loss of a zone, or of any two machines.
const PEERS: usize = 6;
/// They are chosen from this many, which nearly always include every zone.
const CANDIDATES: usize = 24;

struct Guest {
    node: Arc<Node>,
    heard: Moment,
    /// When it was `heard`.
    age: Duration,
}

#[derive(Default)]
pub struct Guests {
    listed: BTreeMap<NodeId, Guest>,
    by_name: BTreeMap<String, NodeId>,
    by_address: BTreeMap<Address, NodeId>,
    by_machine: BTreeSet<(Option<MachineId>, NodeId)>,
    /// Ids are random, so those that follow any id here are a fair sample, which few joins or deaths change.
    by_role: BTreeMap<Role, BTreeMap<NodeId, Address>>,
    /// Those that have left or been removed, and when each was last heard. They are not listed again.
    departed: BTreeMap<NodeId, Moment>,
    /// The largest recent census, and when it was last reached.
    peak: (Census, Moment),
    next_sweep: Moment,
    pub vacancies: Vacancies,
}

impl Guests {
    /// Lists a guest, in place of any older ones with its id, name or addresses, and returns those.
    /// The error is the name of a younger one, to which it must give way.
    pub fn hear(
        &mut self,
        Introduction { id, node, age }: Introduction,
        is_up: impl Fn(NodeId, Role) -> bool,
        now: Moment,
    ) -> Result<Vec<NodeId>, String> {
        if let Some(heard) = self.departed.get_mut(&id) {
            *heard = now;
            return Ok(Vec::new());
        }
        if let Some(known) = self.listed.get_mut(&id).filter(|known| known.node == node) {
            (known.heard, known.age) = (now, age);
            return Ok(Vec::new());
        }
        let neighbours = node.roles.values().filter_map(|address| self.by_address.get(address));
        let mut rivals = BTreeSet::from_iter(neighbours.chain(self.by_name.get(&node.name)).copied());
        rivals.extend(self.listed.contains_key(&id).then_some(id));
        // Two processes cannot listen at one address, so one of such a pair is only a late message, whatever its age.
        for (&id, rival) in
            rivals.iter().map(|id| (id, &self.listed[id])).filter(|(_, it)| !it.node.shares_address(&node))
        {
            if rival.age + now.since(rival.heard) < age
                && rival.node.roles.keys().any(|&role| is_up(id, role))
            {
                return Err(rival.node.name.clone());
            }
        }
        rivals.iter().for_each(|&rival| self.remove(rival, now));
        self.vacancies.fill(&node);
        self.by_machine.insert((node.home(), id));
        self.by_name.insert(node.name.clone(), id);
        for (&role, &address) in &node.roles {
            self.by_address.insert(address, id);
            self.by_role.entry(role).or_default().insert(id, address);
        }
        self.listed.insert(id, Guest { node, heard: now, age });
        assert_eq!(self.listed.len(), self.by_name.len(), "two guests are listed under one name");
        Ok(Vec::from_iter(rivals))
    }

    pub fn depart(&mut self, id: NodeId, now: Moment) {
        self.remove(id, now);
        self.departed.insert(id, now);
    }

    pub fn has_departed(&self, id: NodeId) -> bool {
        self.departed.contains_key(&id)
    }

    fn remove(&mut self, id: NodeId, now: Moment) {
        let Some(Guest { node, .. }) = self.listed.remove(&id) else { return };
        self.by_machine.remove(&(node.home(), id));
        self.by_name.remove(&node.name);
        node.roles.values().for_each(|address| _ = self.by_address.remove(address));
        self.by_role.values_mut().for_each(|holders| _ = holders.remove(&id));
        self.vacancies.open(id, node, now);
    }

    /// Forgets those that have long been silent. Returns whether it was time to look.
    pub fn sweep(&mut self, listening_since: Moment, now: Moment) -> bool {
        if now < self.next_sweep {
            return false;
        }
        self.next_sweep = now + SWEEP_EVERY;
        let is_gone = |heard: Moment| now.since(heard.max(listening_since)) > REMEMBERED;
        let gone = Vec::from_iter(self.listed.iter().filter(|(_, it)| is_gone(it.heard)).map(|(&id, _)| id));
        gone.into_iter().for_each(|id| self.remove(id, now));
        self.departed.retain(|_, heard| !is_gone(*heard));
        true
    }

    pub fn get(&self, id: NodeId) -> Option<&Node> {
        self.listed.get(&id).map(|guest| &*guest.node)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.listed.iter().map(|(&id, guest)| (id, &*guest.node))
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = (NodeId, Address)> {
        self.by_role.get(&role).into_iter().flatten().map(|(&id, &address)| (id, address))
    }

    /// Whether a guest has the name, or an address, of this node of the map.
    pub fn supersede(&self, node: &Node) -> bool {
        self.by_name.contains_key(&node.name)
            || node.roles.values().any(|at| self.by_address.contains_key(at))
    }

    pub fn census(&self) -> Census {
        Census {
            gateways: self.by_role.get(&Role::Gateway).map_or(0, BTreeMap::len),
            roles: self.by_address.len(),
        }
    }

    /// The largest census by which any guest may still be timing its heartbeats.
    pub fn slowest_pace(&mut self, now: Moment) -> Census {
        let (census, (peak, reached)) = (self.census(), self.peak);
        if census.roles >= peak.roles || now.since(reached) > PACE_LASTS {
            self.peak = (census, now);
        }
        self.peak.0
    }

    /// What a role of a node is to be told.
    pub fn sample(&self, id: NodeId, role: Role, map: &Map) -> GuestSample {
        let mut sample = GuestSample { census: self.census(), ..GuestSample::default() };
        let node = self.get(id).or(map.nodes.get(&id));
        let lacking = |role| node.filter(|node| !node.roles.contains_key(&role));
        match role {
            Role::Store if !self.listed.is_empty() => {
                let stores = || map.with_role(Role::Store);
                let (rank, count) = (stores().take_while(|it| it.0 < id).count(), stores().count().max(1));
                let start = FIRST_GUEST + FIRST_GUEST / count as NodeId * (rank % count) as NodeId;
                // Twice its share, as ids are not evenly spaced.
                let share = (2 * sample.census.gateways.div_ceil(count)).max(NEIGHBOURS);
                sample.gateways = self.following(start, Role::Gateway, share);
            }
            Role::Gateway => {
                sample.gateways = self.following(id, Role::Gateway, NEIGHBOURS);
                sample.peers = node.map_or(Vec::new(), |node| self.peers(id, node, map));
                if lacking(Role::Cache).is_some() {
                    sample.caches = self.following(id, Role::Cache, NEIGHBOURS);
                }
            }
            Role::Agent => {
                let beside = lacking(Role::Gateway).into_iter().flat_map(|it| self.beside(it, Role::Gateway));
                sample.gateways = beside.take(NEIGHBOURS).collect();
            }
            _ => {}
        }
        sample
    }

    /// Chooses a gateway's peers, each on a machine of its own, and evenly from the zones. They are in the order of the ring
    /// of ids. A gateway prefers the first ones, so each is probed by about as many as it probes.
    fn peers(&self, id: NodeId, own: &Node, map: &Map) -> Vec<Neighbour> {
        let within = |ids: (Bound<NodeId>, Bound<NodeId>)| {
            let guests = self.listed.range(ids).map(|(_, guest)| &*guest.node);
            map.nodes.range(ids).map(|(_, node)| node).chain(guests)
        };
        let ring = within((Excluded(id), Unbounded)).chain(within((Unbounded, Excluded(id))));
        let gateways = ring.filter_map(|node| Some((*node.roles.get(&Role::Gateway)?, node)));
        // Each with its rank in its zone.
        let mut near: Vec<(usize, Address, &Node)> = Vec::with_capacity(CANDIDATES);
        for (address, node) in gateways.take(CANDIDATES) {
            if node.home() != own.home() && near.iter().all(|it| it.2.home() != node.home()) {
                near.push((near.iter().filter(|it| it.2.zone == node.zone).count(), address, node));
            }
        }
        while near.len() > PEERS {
            near.remove((0..near.len()).max_by_key(|&place| near[place].0).expect("there are too many"));
        }
        let has_one_zone =
            near.iter().map(|it| it.2).chain(map.nodes.values()).all(|node| node.zone == own.zone);
        Vec::from_iter(
            near.iter().map(|it| Neighbour { address: it.1, is_far: has_one_zone || it.2.zone != own.zone }),
        )
    }

    /// The guests with a role that are on a node's machine.
    fn beside(&self, node: &Node, role: Role) -> impl Iterator<Item = Address> {
        let at_home = self.by_machine.range((node.home(), 0)..=(node.home(), NodeId::MAX));
        at_home.filter_map(move |(_, id)| self.listed[id].node.roles.get(&role).copied())
    }

    /// The addresses of so many guests with a role, going round from an id, and leaving that out.
    fn following(&self, id: NodeId, role: Role, count: usize) -> Vec<Address> {
        let ring = self.by_role.get(&role).into_iter().flat_map(|all| all.range(id..).chain(all.range(..id)));
        ring.filter(|&(&other, _)| other != id).map(|(_, &address)| address).take(count).collect()
    }
}
