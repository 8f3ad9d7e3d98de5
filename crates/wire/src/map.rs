//! The cluster map: the one document in the registry. It changes only on a failure, on scaling or
//! by an operator's command, and is never consulted on a request's path except from memory.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use hence_causal::{LedgerId, Starts, Time};
use hence_lattice::{Kind, Place, Span, Text};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::auth::{Access, Auth, Origins, Secrets};
use crate::ballot::Ballot;
use crate::growth::{Counts, Growth};
use crate::import::Import;
use crate::loss::Loss;
use crate::message::replicate::Part;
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
/// The most that nodes and apps may take together, compressed. An import's copy of its app's families counts too.
pub const MAX_NODES_AND_APPS_BYTES: usize = 384 << 10;

/// Tells the nodes that are lost together when a machine is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MachineId {
    At(IpAddr),
    /// A node that stands for a machine, as in a local cluster.
    Own(NodeId),
}

/// The first half of the IPv6 addresses that lead nowhere. See RFC 6666.
const DISCARD_PREFIX: u128 = 0x100 << 48;

/// An address of its own, at which nothing listens, for a role whose whereabouts are not known.
pub fn nowhere(node: NodeId, role: Role) -> Address {
    (Ipv6Addr::from_bits(DISCARD_PREFIX << 64 | u128::from(node)), 1 + role as u16).into()
}

fn is_nowhere(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.to_bits() >> 64 == DISCARD_PREFIX)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Map {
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
    /// In order, covering every place. Empty until the cluster has enough stores.
    pub ranges: Vec<Range>,
    #[serde(default)]
    pub restoring: Option<crate::restore::Restoring>,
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

impl Map {
    /// The first version, with no nodes, ledgers or apps.
    pub fn new(secret: [u8; 32], settings: Settings) -> Map {
        Map {
            ballot: Default::default(),
            version: 1,
            secret,
            settings,
            nodes: BTreeMap::new(),
            ledgers: Vec::new(),
            growths: Vec::new(),
            ranges: Vec::new(),
            restoring: None,
            apps: BTreeMap::new(),
            deletions: Default::default(),
            backup: None,
            import: None,
            starts: Default::default(),
            recent_edits: Default::default(),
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

    /// The machine that a node is on, which is told by an IP address. A cluster with too few machines for three copies
    /// is taken for a trial, in which each address stands for one. If all storage is at 127.0.0.1, where no other
    /// machine can reach it, this is a local cluster, and each node stands for a machine.
    pub fn machine(&self, id: NodeId) -> MachineId {
        let is_local =
            || self.storage().flat_map(Node::ip).all(|ip| ip == Ipv4Addr::LOCALHOST || is_nowhere(ip));
        let ip = |node: &Node| node.machine.filter(|_| !self.lacks_machines()).or_else(|| node.ip());
        match self.nodes.get(&id).and_then(ip) {
            Some(ip) if ip != Ipv4Addr::LOCALHOST || !is_local() => MachineId::At(ip),
            _ => MachineId::Own(id),
        }
    }

    /// Whether storage nodes share machines under different addresses, and have fewer than three between them.
    pub fn lacks_machines(&self) -> bool {
        let mut machines = BTreeSet::new();
        self.storage().all(|node| !machines.insert(node.machine_ip()) || machines.len() < COPIES)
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

    /// The code of every app's current deploy, and of those that it can roll back to.
    pub fn named_code(&self) -> BTreeSet<CodeId> {
        let earlier = self.apps.values().flat_map(|app| &app.earlier).map(|deploy| deploy.code);
        self.apps.values().map(|app| app.code).chain(earlier).collect()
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Gateway,
    Relay,
    Ledger,
    Store,
    Controller,
    /// Starts and stops the executors of its machine.
    Agent,
    /// Writes the cache that the executors of its machine read. It goes with every agent.
    Cache,
}

/// A process. Each of its roles is a machine with a port of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    /// Its failure domain.
    pub zone: String,
    pub dir: String,
    pub roles: BTreeMap<Role, Address>,
    /// Where a gateway takes calls.
    pub url: Option<String>,
    /// It is to hold no ranges and no ledgers: it is being drained, or is a spare.
    pub draining: bool,
    /// The controllers may set and clear `draining`, as disk use and load call for.
    pub spare: bool,
    /// Rises each time that its name goes to other addresses or another folder, to about the version of the map. Zero until then.
    #[serde(default)]
    pub tenure: u64,
    /// The address that stands for its machine, if the nodes there have different ones (rule 150).
    #[serde(default)]
    pub machine: Option<IpAddr>,
}

impl Node {
    /// The address at which its roles listen.
    pub fn ip(&self) -> Option<IpAddr> {
        self.roles.values().next().map(Address::ip)
    }

    /// The address that it has in common with the other nodes of its machine.
    pub fn machine_ip(&self) -> Option<IpAddr> {
        self.machine.or_else(|| self.ip())
    }
}

/// Which edits have been carried out, so that none is carried out again after a later one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecentEdits {
    /// Each one's id and the version that it made, the oldest first.
    pub done: Vec<(u64, u64)>,
    /// All that made a later version than this are there.
    pub forgotten: u64,
}

impl RecentEdits {
    /// The id of the last one that was carried out by that version. Zero if there is none, or it is forgotten.
    pub fn last_by(&self, version: u64) -> u64 {
        self.done.iter().rfind(|&&(_, made)| made <= version).map_or(0, |&(id, _)| id)
    }
}

/// Who keeps a ledger for a stretch of its life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Epoch {
    /// Zero, with no members, until the ledger has been founded.
    pub number: u64,
    /// The leader comes first.
    pub members: Vec<Member>,
    /// This one stamps only above this. Unless the last one's end was overtaken, earlier epochs
    /// stamped and closed nothing above it.
    pub start: Time,
    /// How each of the last few epochs ended, the newest first. None is dropped until the members are whole.
    pub ends: Vec<End>,
    /// The number and last entry of every epoch that an operator ended. These are kept for good, so that a member
    /// which is long away can tell whether it had saved more.
    #[serde(default)]
    pub forced: Vec<(u64, Time)>,
    /// The number of every epoch that was ended from disks that may have been old ones, and their highest reservation.
    /// Only the oldest of very many are dropped: see [`Epoch::has_left_out`].
    #[serde(default)]
    pub ceilings: Vec<(u64, Time)>,
    /// The last few points at which its history could have forked, the oldest first. None is dropped while a node is away.
    #[serde(default)]
    pub branches: Vec<Branch>,
    /// This and the next are unused, but have their places in the ledgers' files.
    #[serde(default)]
    pub unproven: Vec<Branch>,
    /// Of all the nodes that have been members, the last to have joined the cluster.
    #[serde(default)]
    pub newest_member: NodeId,
    /// What an earlier release has given up. Nothing adds to it.
    #[serde(default)]
    pub losses: Vec<Loss>,
    /// The numbers of ledgers that its keys have been divided among. It takes none that they give a later owner.
    #[serde(default)]
    pub counts: Counts,
}

/// Begun by a founding, and by any recovery that has fewer than two members which never stopped. If the
/// registry had gone back in time, the same epochs may have been made before, on another branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    /// The number of its first epoch.
    pub first: u64,
    /// The run of the process that proposed that.
    pub run: u64,
}

impl Epoch {
    /// The end of the last stretch whose records an earlier release has given up.
    pub fn lost_through(&self) -> Option<Time> {
        self.losses.iter().filter(|loss| loss.lacks(Part::Records)).map(|loss| loss.stretch.through).max()
    }

    /// Whether a follower that had come to `time` by the epoch `number` has more than this one went on from.
    pub fn has_left_out(&self, number: u64, time: Time) -> bool {
        self.ceilings.iter().any(|&(ended, ceiling)| number <= ended && ceiling < time)
    }

    /// Whether neither of the two is the other, or has come from it.
    pub fn has_diverged_from(&self, other: &Epoch) -> bool {
        let number = self.number.min(other.number);
        let last = |branches: &[Branch]| branches.iter().rfind(|branch| branch.first <= number).copied();
        last(&self.branches).zip(last(&other.branches)).is_some_and(|(one, another)| one != another)
    }

    /// Whether a member that has synced this reservation must take it that the last leader went on
    /// working while this epoch was being recorded. Its whole log is then handed over.
    pub fn is_handed_over(&self, reserved: Time) -> bool {
        self.ends.first().is_some_and(|end| reserved > end.reserved)
    }
}

/// Where an epoch's log ends, unless its leader has gone on regardless.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// The time of the last entry that counts.
    pub last: Time,
    /// The leader could stamp no higher at the time. A log that goes higher has **overtaken** this
    /// end, and is kept whole.
    pub reserved: Time,
}

impl End {
    /// One that is overtaken from the first.
    pub const OPEN: End = End { last: Time::ZERO, reserved: Time::ZERO };

    /// Where to cut a log that ends at `last`, after these ends, the newest first. It is `Time::MAX`
    /// if the log has overtaken them all.
    pub fn cut(ends: &[End], last: Time) -> Time {
        let apply =
            |cut: Time, end: &End| if cut.min(last) <= end.reserved { cut.min(end.last) } else { cut };
        ends.iter().rfold(Time::MAX, apply)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    /// Random, made when the disk was first used.
    pub disk: u64,
    /// Random, made when the process started. No later process can pass for it.
    pub run: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub span: Span,
    /// The stores that answer for it. None leads.
    pub replicas: Vec<NodeId>,
    /// Stores that are copying it.
    pub joining: Vec<Move>,
    /// Former replicas, which still answer for the snapshots that their successors lack.
    pub leaving: Vec<NodeId>,
    /// The newest replica has no history below this.
    pub handover: Time,
}

impl Range {
    pub fn new(span: Span, replicas: Vec<NodeId>) -> Range {
        Range { span, replicas, joining: Vec::new(), leaving: Vec::new(), handover: Time::ZERO }
    }

    /// Finds a place among ranges that are in order.
    pub fn containing(place: Place, ranges: &[Range]) -> Option<&Range> {
        ranges.get(ranges.partition_point(|range| range.span.last < place))
    }

    /// Whether `node` must have a copy: it is a replica, or is to become one.
    pub fn needs(&self, node: NodeId) -> bool {
        self.replicas.contains(&node) || self.joining.iter().any(|joining| joining.to == node)
    }

    /// Whether `node` has any part in it.
    pub fn involves(&self, node: NodeId) -> bool {
        self.needs(node) || self.leaving.contains(&node)
    }
}

/// `to` takes the place of the replica `from` once it has a whole copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
    /// The store that `to` first asks for the copy. Placement spreads these, so that none sends too many.
    pub source: NodeId,
    /// The last version of the map before the move. What `to` said by then does not count.
    pub after: u64,
}

/// A hash of a bundle of code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CodeId(pub u128);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct App {
    pub code: CodeId,
    /// Roughly the room that the code takes in the registry.
    pub code_bytes: u64,
    pub manifest: Manifest,
    /// Earlier deploys, the newest last.
    pub earlier: Vec<Deploy>,
    pub retired: Retired,
    pub keys: Vec<AppKey>,
    pub scale: Scale,
    #[serde(default)]
    pub auth: Option<Auth>,
    #[serde(default)]
    pub secrets: Secrets,
    #[serde(default)]
    pub origins: Origins,
    /// None of its jobs is started.
    #[serde(default)]
    pub jobs_paused: bool,
}

impl App {
    /// One that has had only this deploy, and has no keys.
    pub fn new(Deploy { code, code_bytes, manifest }: Deploy, scale: Scale) -> App {
        App {
            code,
            code_bytes,
            manifest,
            earlier: Vec::new(),
            retired: Retired::default(),
            keys: Vec::new(),
            scale,
            auth: None,
            secrets: Secrets::new(),
            origins: Origins::new(),
            jobs_paused: false,
        }
    }
}

/// One version of an app's code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deploy {
    pub code: CodeId,
    /// Roughly the room that the code takes in the registry.
    pub code_bytes: u64,
    pub manifest: Manifest,
}

/// What earlier code declared and the current code does not. Later code must agree with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retired {
    /// Each is kept until no request to it can be retried.
    pub mutations: BTreeMap<Text, RetiredMutation>,
    /// These are kept for good, as their data is.
    pub families: BTreeMap<Text, Declaration>,
    /// How often an operator has let each family lose data.
    #[serde(default)]
    pub losses: BTreeMap<Text, u64>,
    /// The feeds among `families` that are declared there for code which is yet to go live (rule 311).
    #[serde(default)]
    pub announced: BTreeSet<Text>,
}

/// A mutation that is no longer exported, but whose receipts may still be asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetiredMutation {
    /// The name of the argument that it guarded on.
    pub guard: Option<Text>,
    /// The last version of the map in which it was exported.
    pub version: u64,
    #[serde(default)]
    pub access: Access,
}

/// What a bundle exports and declares.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub functions: BTreeMap<Text, Function>,
    pub families: BTreeMap<Text, Declaration>,
    /// Its app's [namespace](crate::deletion), if that is not the app's name.
    #[serde(default)]
    pub namespace: Option<Text>,
}

impl Manifest {
    /// What stands for its `app` in the names of families, guards and receipts.
    pub fn namespace<'a>(&'a self, app: &'a str) -> &'a str {
        self.namespace.as_deref().unwrap_or(app)
    }
}

/// How a bundle declares a family.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    pub kind: Kind,
    /// How many entries a feed keeps. It is `u64::MAX` for one that keeps everything, and for other kinds.
    pub keep: u64,
}

/// A field that is added must have a default, which must leave the id of stored code as it is.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Function {
    pub mutation: bool,
    pub barrier: bool,
    /// The name of the argument that it guards on, [`USER_GUARD`] or [`COMPUTED_GUARD`]. That guard names its receipts.
    pub guard: Option<Text>,
    /// Whether its code says which guard it needs, which may be another than that one.
    #[serde(default)]
    pub computes_guard: bool,
    #[serde(default)]
    pub access: Access,
    #[serde(default)]
    pub timer: Option<Timer>,
}

/// The map's size is bounded as JSON, so there the options that few functions use are left out. Postcard needs them all.
impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Function { mutation, barrier, guard, computes_guard, access, timer } = self;
        let is_whole = !serializer.is_human_readable() || self.has_later_options();
        let mut fields = serializer.serialize_struct("Function", if is_whole { 6 } else { 3 })?;
        fields.serialize_field("mutation", mutation)?;
        fields.serialize_field("barrier", barrier)?;
        fields.serialize_field("guard", guard)?;
        if is_whole {
            fields.serialize_field("computes_guard", computes_guard)?;
            fields.serialize_field("access", access)?;
            fields.serialize_field("timer", timer)?;
        }
        fields.end()
    }
}

impl Function {
    /// Whether it uses any option that format 7 of the registry lacked.
    pub fn has_later_options(&self) -> bool {
        self.computes_guard || self.access != Access::default() || self.timer.is_some()
    }
}

/// The guard whose value is the user's id.
pub const USER_GUARD: &str = "$user";
/// The guard under which a request finds the one that it computes. Its value is the user's id and all the arguments, so a key
/// that is used again with others may lead to another guard, and count as new there.
pub const COMPUTED_GUARD: &str = "{ name, value }";

/// When a mutation runs by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Timer {
    /// In milliseconds.
    Every(u64),
    Cron(Text),
}

/// A key that may call an app. Only its hash is kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppKey {
    /// The key's first few characters, to list and revoke it by.
    pub label: Text,
    /// BLAKE3 of the key's text.
    pub hash: [u8; 32],
    pub made: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    pub min: u32,
    pub max: u32,
    /// How long the last executor outlives the last call.
    pub idle: std::time::Duration,
}
