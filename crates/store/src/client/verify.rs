//! `hence verify`: every replica of every range hashes its rows at one snapshot.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use causal::Time;
use wire::map::{Map, NodeId, Range, Role};
use wire::message::admin::Status;
use wire::message::survey::{Content, Purpose};
use wire::{Io, Machine, Message, Moment, Peer};

use super::errand::{Errand, Failure};

const COPIES: usize = 3;
/// How many ranges one store is asked about at once.
const AT_ONCE: usize = 2;
const ATTEMPTS: u32 = 5;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Findings {
    /// If the comparison outlasts the stores' history, later ranges are compared at later snapshots,
    /// and this is the last.
    pub snapshot: Time,
    /// The ranges whose replicas are identical, and the keys in them.
    pub ranges: usize,
    pub keys: u64,
    pub problems: Vec<String>,
}

struct Comparison {
    range: usize,
    attempt: u32,
    /// For each replica, its survey, and the sum and count so far.
    replicas: Vec<(NodeId, Errand, (u128, u64))>,
}

pub struct Verify {
    map: Arc<Map>,
    down: BTreeSet<NodeId>,
    /// Each range, and how often it has been tried.
    waiting: VecDeque<(usize, u32)>,
    running: Vec<Comparison>,
    findings: Findings,
}

impl Verify {
    pub fn new(status: Status) -> Verify {
        let mut problems = ledger_problems(&status);
        if status.map.ranges.is_empty() {
            problems.push("the cluster has no ranges yet".into());
        }
        let down = status.roles.iter().filter(|role| role.role == Role::Store && !role.up);
        Verify {
            down: down.map(|role| role.node).collect(),
            waiting: (0..status.map.ranges.len()).map(|range| (range, 0)).collect(),
            running: Vec::new(),
            findings: Findings { snapshot: status.frontier, problems, ..Findings::default() },
            map: status.map,
        }
    }

    pub fn outcome(&self) -> Option<Findings> {
        (self.waiting.is_empty() && self.running.is_empty()).then(|| self.findings.clone())
    }

    fn begin(&mut self, index: usize, attempt: u32, io: &mut dyn Io) {
        let range = &self.map.ranges[index];
        let mut replicas = Vec::new();
        for &node in &range.replicas {
            match self.map.address(node, Role::Store).filter(|_| !self.down.contains(&node)) {
                Some(at) => {
                    let errand = Errand::new(at, range.span, self.findings.snapshot, Purpose::Compare, io);
                    replicas.push((node, errand, (0, 0)));
                }
                None => {
                    return self.findings.problems.push(format!(
                        "{}: {} is down",
                        label(range),
                        name(&self.map, node)
                    ));
                }
            }
        }
        self.running.push(Comparison { range: index, attempt, replicas });
    }

    fn judge(&mut self, Comparison { range: index, attempt, replicas }: Comparison) {
        let (range, findings) = (&self.map.ranges[index], &mut self.findings);
        let failed = replicas.iter().find_map(|(node, errand, _)| Some((*node, errand.end?.err()?)));
        let problem = match failed {
            Some((_, Failure::Expired(frontier))) if attempt < ATTEMPTS => {
                findings.snapshot = findings.snapshot.max(frontier);
                return self.waiting.push_front((index, attempt + 1));
            }
            Some((node, failure)) => {
                self.down.extend((failure == Failure::Silent).then_some(node));
                format!("{} {failure}", name(&self.map, node))
            }
            None if !spread(&self.map, &range.replicas) => {
                "it lacks three copies in two failure domains".into()
            }
            None if replicas.iter().any(|(.., digest)| *digest != replicas[0].2) => {
                let told = |(node, _, (sum, keys)): &(NodeId, Errand, (u128, u64))| {
                    format!("{} has {keys} keys with digest {:08x}", name(&self.map, *node), *sum as u32)
                };
                format!("the replicas differ: {}", replicas.iter().map(told).collect::<Vec<_>>().join(", "))
            }
            None => {
                findings.ranges += 1;
                findings.keys += replicas[0].2.1;
                return;
            }
        };
        findings.problems.push(format!("{}: {problem}", label(range)));
    }
}

impl Machine for Verify {
    fn receive(&mut self, _from: Peer, message: Message, io: &mut dyn Io) {
        for (_, errand, digest) in self.running.iter_mut().flat_map(|comparison| &mut comparison.replicas) {
            if let Some(Content::Digest { sum, keys }) = errand.receive(&message, io) {
                *digest = (digest.0.wrapping_add(*sum), digest.1 + keys);
            }
        }
    }

    fn lost(&mut self, peer: Peer, _io: &mut dyn Io) {
        self.running
            .iter_mut()
            .flat_map(|comparison| &mut comparison.replicas)
            .for_each(|(_, errand, _)| errand.lost(peer));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let ended =
            |comparison: &Comparison| comparison.replicas.iter().all(|(_, errand, _)| errand.end.is_some());
        for comparison in self.running.extract_if(.., |comparison| ended(comparison)).collect::<Vec<_>>() {
            self.judge(comparison);
        }
        let mut asked = wire::Table::<NodeId, usize>::default();
        for (node, ..) in self.running.iter().flat_map(|comparison| &comparison.replicas) {
            *asked.entry(*node).or_default() += 1;
        }
        let map = self.map.clone();
        for (index, attempt) in std::mem::take(&mut self.waiting) {
            let replicas = &map.ranges[index].replicas;
            if replicas.iter().any(|node| asked.get(node) >= Some(&AT_ONCE)) {
                self.waiting.push_back((index, attempt));
            } else {
                replicas.iter().for_each(|&node| *asked.entry(node).or_default() += 1);
                self.begin(index, attempt, io);
            }
        }
        let errands = self.running.iter_mut().flat_map(|comparison| &mut comparison.replicas);
        let next = errands.map(|(_, errand, _)| errand.poll(io)).min().unwrap_or(Moment::NEVER);
        let idle = self.running.is_empty() && !self.waiting.is_empty();
        if idle || self.running.iter().any(ended) { io.now() } else { next }
    }
}

fn name(map: &Map, node: NodeId) -> String {
    map.nodes.get(&node).map_or_else(|| format!("node {node}"), |node| node.name.clone())
}

fn label(range: &Range) -> String {
    format!("range {:016x}", range.span.first.0)
}

fn spread(map: &Map, nodes: &[NodeId]) -> bool {
    let zones: BTreeSet<_> =
        nodes.iter().filter_map(|node| map.nodes.get(node)).map(|node| &node.zone).collect();
    BTreeSet::from_iter(nodes).len() >= COPIES && zones.len() >= 2
}

/// Whether members are whole is for the ledgers' own audit, which asks them. What they last told a
/// controller is out of date after every move.
fn ledger_problems(status: &Status) -> Vec<String> {
    let mut problems = Vec::new();
    for (ledger, epoch) in (0..).zip(&status.map.ledgers) {
        let members: Vec<NodeId> = epoch.members.iter().map(|member| member.node).collect();
        if !spread(&status.map, &members) {
            problems.push(format!("ledger {ledger}: it lacks three members in two failure domains"));
        }
        let is_up = |node| {
            status.roles.iter().any(|role| (role.node, role.role, role.up) == (node, Role::Ledger, true))
        };
        for node in members.into_iter().filter(|&node| !is_up(node)) {
            problems.push(format!("ledger {ledger}: {} is down", name(&status.map, node)));
        }
    }
    problems
}
