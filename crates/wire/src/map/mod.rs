//! The cluster map: the one document in the registry. It changes only on a failure, on scaling or
//! by an operator's command, and is never consulted on a request's path except from memory.

mod app;
mod epoch;
mod node;
mod range;

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use hence_causal::{LedgerId, Starts, Time};
use hence_lattice::{Place, Text};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::app::{
    App, AppKey, COMPUTED_GUARD, CodeId, Crons, Declaration, Deploy, Function, GuardChange, Manifest,
    Retired, RetiredMutation, Scale, Timer, USER_GUARD,
};
pub use self::epoch::{Branch, End, Epoch, Member};
pub use self::node::{MachineId, Node, Role, nowhere};
pub use self::range::{Move, Range};
use crate::ballot::Ballot;
use crate::growth::Growth;
use crate::import::Import;
use crate::level::Level;
use crate::rerouting::Rerouting;
use crate::{Address, Settings};

pub type NodeId = u32;

/// How many copies of a range or a ledger there are, each on a machine of its own.
pub const COPIES: usize = 3;
/// The fewest failure domains that those may be in.
pub const MIN_ZONES: usize = 2;

// The map is one value in etcd, of 1.5 MiB at most. Each part that can grow has a bound of its own, so that
// none can take the room that failovers and repairs need.

/// No range is split once there are this many.
pub const MAX_RANGES: usize = 16_384;
/// Each takes about 0.7 KB once it has had many failovers.
pub const MAX_LEDGERS: u16 = 256;
/// The most that nodes and apps may take together, compressed. An import's copy of its app's families counts too, and so do deletions.
pub const MAX_NODES_AND_APPS_BYTES: usize = 384 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Map {
    /// What nodes may send and store. It comes first, as the rest is encoded at it.
    #[serde(default = "first_level", deserialize_with = "Level::of_map")]
    pub level: Level,
    #[cfg(feature = "next-level")]
    #[serde(default)]
    pub finalised_in: crate::level::Since<{ crate::level::NEXT }, u64>,
    /// Rises with every change.
    pub version: u64,
    /// That of the last controller to write it. Any other process that changes the map leaves this as it is.
    #[serde(default)]
    pub ballot: Ballot,
    /// Signs session tokens, and tells this cluster's disks from another's.
    pub secret: [u8; 32],
    pub settings: Settings,
    /// Executors are not here: they come and go too fast.
    pub nodes: BTreeMap<NodeId, Node>,
    /// The current epoch of each ledger, by [`LedgerId`]. Their number only rises, unless the map goes back.
    pub ledgers: Vec<Epoch>,
    /// Each time that ledgers were added, the oldest first.
    #[serde(default)]
    pub growths: Vec<Growth>,
    /// Present if an earlier release has saved receipts in this cluster, or in one that it was restored from.
    #[serde(default = "Rerouting::begun")]
    pub rerouting: Option<Rerouting>,
    /// In order, covering every place. Empty until the cluster has enough stores.
    pub ranges: Vec<Range>,
    #[serde(default)]
    pub restoring: Option<crate::restore::Restoring>,
    /// The earliest cut that the cluster has been restored to. It cannot know which streams it had after that.
    #[serde(default)]
    pub restored_to: crate::level::Since<2, Option<hence_causal::Time>>,
    pub apps: BTreeMap<Text, App>,
    #[serde(default)]
    pub deletions: crate::deletion::Deletions,
    #[serde(default)]
    pub backup: Option<crate::backup::Target>,
    #[serde(default)]
    pub import: Option<Import>,
    /// One for each era.
    #[serde(default)]
    pub starts: Starts,
    /// The last few edits that came with a [`Ticket`](crate::message::admin::Ticket).
    #[serde(default)]
    pub recent_edits: RecentEdits,
}

fn first_level() -> Level {
    Level::FIRST
}

/// A map has the same bytes in a frame of any level, as patches need.
impl Serialize for Map {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.level.apply(|| Map::serialize(self, serializer))
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Map, D::Error> {
        Level::in_force().apply(|| Map::deserialize(deserializer))
    }
}

impl Map {
    /// The first version, with no nodes, ledgers or apps.
    pub fn new(secret: [u8; 32], settings: Settings) -> Map {
        Map {
            level: Level::NEWEST,
            #[cfg(feature = "next-level")]
            finalised_in: Default::default(),
            ballot: Default::default(),
            version: 1,
            secret,
            settings,
            nodes: BTreeMap::new(),
            ledgers: Vec::new(),
            growths: Vec::new(),
            rerouting: None,
            ranges: Vec::new(),
            restoring: None,
            restored_to: Default::default(),
            apps: BTreeMap::new(),
            deletions: Default::default(),
            backup: None,
            import: None,
            starts: Default::default(),
            recent_edits: Default::default(),
        }
    }

    /// Takes the cluster to a level, unless it is there already.
    pub fn finalise(&mut self, level: Level) {
        if level > self.level {
            self.level = level;
            #[cfg(feature = "next-level")]
            (self.finalised_in.0 = self.version);
        }
    }

    pub fn address(&self, node: NodeId, role: Role) -> Option<Address> {
        self.nodes.get(&node)?.roles.get(&role).copied()
    }

    /// Every node that has the role, and where it listens.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = (NodeId, Address)> {
        self.nodes.iter().filter_map(move |(&id, node)| Some((id, *node.roles.get(&role)?)))
    }

    /// Its failure domain; empty if there is no such node.
    pub fn zone(&self, node: NodeId) -> &str {
        self.nodes.get(&node).map_or("", |node| &node.zone)
    }

    /// How many failure domains these nodes are in.
    pub fn zones(&self, nodes: &[NodeId]) -> usize {
        let is_first = |at: usize| nodes[..at].iter().all(|&other| self.zone(other) != self.zone(nodes[at]));
        (0..nodes.len()).filter(|&at| is_first(at)).count()
    }

    /// The machine that a node is on, which is told by an IP address unless it has a name. A cluster with too few machines for three copies
    /// is taken for a trial, in which each address stands for one. If all storage is at 127.0.0.1, where no other
    /// machine can reach it, this is a local cluster, and each node stands for a machine.
    pub fn machine(&self, id: NodeId) -> MachineId {
        if let Some(named) = self.nodes.get(&id).and_then(Node::named_machine) {
            return named;
        }
        let is_local =
            || self.storage().flat_map(Node::ip).all(|ip| ip == Ipv4Addr::LOCALHOST || node::is_nowhere(ip));
        let ip = |node: &Node| node.machine.filter(|_| !self.lacks_machines()).or_else(|| node.ip());
        match self.nodes.get(&id).and_then(ip) {
            Some(ip) if ip != Ipv4Addr::LOCALHOST || !is_local() => MachineId::At(ip),
            _ => MachineId::Own(id),
        }
    }

    /// Whether storage nodes share machines under different addresses, and have fewer than three between them.
    pub fn lacks_machines(&self) -> bool {
        let mut machines = BTreeSet::new();
        let machine = |node: &Node| node.named_machine().or(node.machine_ip().map(MachineId::At));
        self.storage().all(|node| !machines.insert(machine(node)) || machines.len() < COPIES)
            && self.storage().any(|node| node.machine.is_some())
    }

    fn storage(&self) -> impl Iterator<Item = &Node> {
        self.nodes
            .values()
            .filter(|node| node.roles.contains_key(&Role::Ledger) || node.roles.contains_key(&Role::Store))
    }

    /// How many machines these nodes are on.
    pub fn machines(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().map(|&node| self.machine(node)).collect::<BTreeSet<_>>().len()
    }

    /// Whether `node` is on the machine of one of the `others`.
    pub fn shares_machine(&self, node: NodeId, others: &[NodeId]) -> bool {
        let machine = self.machine(node);
        others.iter().any(|&other| self.machine(other) == machine)
    }

    /// Whether these nodes can keep copies that outlast the loss of any two machines, or of a zone.
    pub fn is_spread(&self, nodes: &[NodeId]) -> bool {
        self.machines(nodes) >= COPIES && self.zones(nodes) >= MIN_ZONES
    }

    /// Whether `node` may be the next to get a copy, after those `chosen`, so that all are spread in the end.
    /// If the nodes that are `available` [are spread](Map::is_spread), one of them always may.
    pub fn may_choose(&self, node: NodeId, chosen: &[NodeId], available: &[NodeId]) -> bool {
        let with = [chosen, &[node]].concat();
        let adds_a_zone =
            |&other: &NodeId| self.zone(other) != self.zone(node) && !self.shares_machine(other, &with);
        !self.shares_machine(node, chosen)
            && (self.zones(&with) >= MIN_ZONES || (with.len() < COPIES && available.iter().any(adds_a_zone)))
    }

    /// How many ledgers and ranges a node has any part in.
    pub fn holdings(&self, node: NodeId) -> usize {
        let members = self.ledgers.iter().flat_map(|epoch| &epoch.members);
        members.filter(|member| member.node == node).count()
            + self.ranges.iter().filter(|range| range.involves(node)).count()
    }

    /// Names the set of controllers and their addresses. A lease or a barrier needs a majority under one name.
    pub fn council(&self) -> u64 {
        Place::of(&format!("{:?}", Vec::from_iter(self.with_role(Role::Controller)))).0
    }

    /// Whether both maps have the same nodes as controllers, wherever those are.
    pub fn has_controllers_of(&self, other: &Map) -> bool {
        let id = |(node, _)| node;
        self.with_role(Role::Controller).map(id).eq(other.with_role(Role::Controller).map(id))
    }

    /// Whether a node has gone to other addresses or another folder since a process joined as it, with that [`Node::tenure`].
    pub fn has_replaced(&self, node: NodeId, tenure: u64) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.tenure > tenure)
    }

    /// Whether a node has joined, and is no longer listed. Its id is the version that first had it.
    pub fn has_removed(&self, node: NodeId) -> bool {
        u64::from(node) < self.version && !self.nodes.contains_key(&node)
    }

    /// The code of every app's current deploy, and of those that it can roll back to.
    pub fn named_code(&self) -> BTreeSet<CodeId> {
        let earlier = self.apps.values().flat_map(|app| &app.earlier).map(|deploy| deploy.code);
        self.apps.values().map(|app| app.code).chain(earlier).collect()
    }

    /// A time by which every import whose time a store may have lost took effect. Only an earlier release's repair did
    /// that, and stores learn the times of those that the map remembers.
    pub fn imports_forgotten_by(&self) -> Time {
        let forgotten_by = self.import.as_ref().map_or(Time::ZERO, |it| it.forgotten_by());
        forgotten_by.min(self.deletions.untracked_imports.unwrap_or(Time::MAX))
    }

    /// See [`Manifest::namespace()`].
    pub fn namespace<'a>(&'a self, app: &'a str) -> &'a str {
        self.apps.get(app).map_or(app, |it| it.manifest.namespace(app))
    }

    pub fn leader(&self, ledger: LedgerId) -> Option<Address> {
        self.address(self.ledgers.get(usize::from(ledger))?.members.first()?.node, Role::Ledger)
    }

    pub fn range_of(&self, place: Place) -> Option<&Range> {
        Range::containing(place, &self.ranges)
    }
}

/// Which edits have been carried out, so that none is carried out again after a later one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecentEdits {
    /// Each one's id and the version that it made, the oldest first.
    pub done: Vec<(u64, u64)>,
    /// All that made a later version than this are there.
    pub forgotten: u64,
    /// What each was about, and the version that it made.
    #[serde(default)]
    pub subjects: crate::level::Since<2, Vec<(crate::subject::Subject, u64)>>,
}
