//! `hence verify`: every replica of every range hashes its rows at one snapshot.
//!
//! Each store is asked at the start about all its ranges. It holds on to that snapshot's files until it
//! has been through them, so the comparison may take far longer than the history lasts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::Time;
use hence_wire::map::{COPIES, MIN_ZONES, Map, NodeId, Range, Role};
use hence_wire::message::admin::Status;
use hence_wire::message::survey::{Content, Digest, MAX_RANGES_A_SURVEY, Purpose, Sample};
use hence_wire::{Io, Machine, Message, Moment, Peer};

use super::errand::{Errand, Failure};

/// How often all stores are asked again at a later snapshot, because one no longer had the last.
const MAX_RESTARTS: u32 = 5;

/// What a comparison has shown.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Findings {
    /// All ranges were compared at this one.
    pub snapshot: Time,
    /// The ranges whose replicas are identical as far as they were compared, and the keys that were.
    pub ranges: usize,
    pub keys: u64,
    /// The wrapping sum of those keys' digests.
    pub sum: u128,
    /// How many ranges no replica has read.
    pub unread: usize,
    pub problems: Vec<String>,
}

/// One survey of one store.
struct Replica {
    node: NodeId,
    /// `None` if the store is known to be down.
    survey: Option<Errand>,
    /// The indexes of its ranges in the map, in order.
    ranges: Vec<usize>,
    /// For each of those, what it has hashed so far, or `None` if it has no whole copy.
    digests: Vec<Option<Digest>>,
    /// How many of its ranges it has been through.
    passed: usize,
}

/// Compares the stores.
pub struct Verify {
    map: Arc<Map>,
    sample: Sample,
    down: BTreeSet<NodeId>,
    snapshot: Time,
    restarts: u32,
    /// Empty until the first turn.
    stores: Vec<Replica>,
    problems: Vec<String>,
}

impl Verify {
    /// Compares every key at the frontier that `status` has.
    pub fn new(status: Status) -> Verify {
        Verify::sampling(status, Sample::ALL)
    }

    /// Checks that every replica has all of its ranges, but compares only a part of each.
    pub fn sampling(status: Status, sample: Sample) -> Verify {
        let mut problems = ledger_problems(&status);
        if status.map.ranges.is_empty() {
            problems.push("the cluster has no ranges yet".into());
        }
        let down = status.roles.iter().filter(|role| role.role == Role::Store && !role.up);
        Verify {
            down: down.map(|role| role.node).collect(),
            map: status.map,
            sample,
            snapshot: status.frontier,
            restarts: 0,
            stores: Vec::new(),
            problems,
        }
    }

    /// The share of the ranges that the slowest store has been through.
    pub fn progress(&self) -> f64 {
        let running = self.stores.iter().filter(|store| store.is_running());
        running.map(|store| store.passed as f64 / store.ranges.len() as f64).reduce(f64::min).unwrap_or(0.0)
    }

    /// A problem that the outcome is sure to have, if one has been found yet.
    pub fn first_problem(&self) -> Option<String> {
        let of_store = |store: &Replica| {
            let name = || name(&self.map, store.node);
            match store.survey.as_ref().map(|survey| survey.end) {
                None => Some(format!("{} is down", name())),
                Some(Some(Err(failure))) => Some(format!("{} {failure}", name())),
                Some(_) => store
                    .digests
                    .contains(&None)
                    .then(|| format!("there is no whole copy of a range on {}", name())),
            }
        };
        self.problems.first().cloned().or_else(|| self.stores.iter().find_map(of_store))
    }

    /// `None` while it goes on.
    pub fn outcome(&self) -> Option<Findings> {
        let has_begun = !self.stores.is_empty() || self.map.ranges.is_empty();
        (has_begun && !self.stores.iter().any(Replica::is_running)).then(|| self.judge())
    }

    fn begin(&mut self, io: &mut dyn Io) {
        let mut held = BTreeMap::<NodeId, Vec<usize>>::new();
        for (index, range) in self.map.ranges.iter().enumerate() {
            BTreeSet::from_iter(&range.replicas)
                .iter()
                .for_each(|&&node| held.entry(node).or_default().push(index));
        }
        for (node, ranges) in held {
            let address = self.map.address(node, Role::Store).filter(|_| !self.down.contains(&node));
            for ranges in ranges.chunks(MAX_RANGES_A_SURVEY) {
                let spans = ranges.iter().map(|&index| self.map.ranges[index].span).collect();
                let purpose = Purpose::Compare(self.sample);
                let survey = address.map(|at| Errand::new(at, spans, self.snapshot, purpose, io));
                let digests = vec![Some(Digest::default()); ranges.len()];
                self.stores.push(Replica { node, survey, ranges: ranges.into(), digests, passed: 0 });
            }
        }
    }

    fn judge(&self) -> Findings {
        let (map, problems) = (&self.map, self.problems.clone());
        let mut findings = Findings { snapshot: self.snapshot, problems, ..Findings::default() };
        let mut answers = vec![Vec::new(); map.ranges.len()];
        for store @ &Replica { node, .. } in &self.stores {
            let why = match store.survey.as_ref().map(|survey| survey.end) {
                None => "is down".into(),
                Some(Some(Err(failure))) => failure.to_string(),
                Some(_) => {
                    let own = store.ranges.iter().zip(&store.digests);
                    own.for_each(|(&index, &digest)| answers[index].push((node, digest)));
                    continue;
                }
            };
            findings.problems.push(format!("{} ranges: {} {why}", store.ranges.len(), name(map, node)));
        }
        for (range, answers) in map.ranges.iter().zip(answers) {
            let digests = Vec::from_iter(answers.iter().filter_map(|&(node, digest)| Some((node, digest?))));
            let lacking = answers.iter().filter(|(_, digest)| digest.is_none());
            let lacking = Vec::from_iter(lacking.map(|&(node, _)| name(map, node))).join(", ");
            findings.unread += usize::from(digests.is_empty());
            if digests.iter().any(|(_, digest)| *digest != digests[0].1) {
                let told = |&(node, Digest { sum, keys }): &(NodeId, Digest)| {
                    format!("{} has {keys} keys with digest {:08x}", name(map, node), sum as u32)
                };
                let all = Vec::from_iter(digests.iter().map(told)).join(", ");
                findings.problems.push(format!("{}: the replicas differ: {all}", label(range)));
            } else if !lacking.is_empty() {
                findings.problems.push(format!("{}: there is no whole copy on {lacking}", label(range)));
            } else if let Some(problem) = misplacement(map, &range.replicas, "copies") {
                findings.problems.push(format!("{}: {problem}", label(range)));
            } else if digests.len() == range.replicas.len() {
                findings.ranges += 1;
                findings.keys += digests[0].1.keys;
                findings.sum = findings.sum.wrapping_add(digests[0].1.sum);
            }
        }
        findings
    }
}

impl Replica {
    fn is_running(&self) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.end.is_none())
    }

    fn add(&mut self, digests: &[(u32, Digest)], lacking: &[u32]) {
        for &index in lacking {
            self.digests.get_mut(index as usize).map(Option::take);
        }
        for &(index, more) in digests {
            if let Some(Some(digest)) = self.digests.get_mut(index as usize) {
                digest.sum = digest.sum.wrapping_add(more.sum);
                digest.keys += more.keys;
                self.passed = index as usize;
            }
        }
    }
}

impl Machine for Verify {
    fn receive(&mut self, _from: Peer, message: Message, io: &mut dyn Io) {
        for store in &mut self.stores {
            let page = store.survey.as_mut().and_then(|survey| survey.receive(&message, io));
            if let Some(Content::Digests { digests, lacking }) = page {
                store.add(digests, lacking);
            }
        }
    }

    fn lost(&mut self, peer: Peer, _io: &mut dyn Io) {
        self.stores.iter_mut().flat_map(|store| &mut store.survey).for_each(|survey| survey.lost(peer));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let ends = self.stores.iter().filter_map(|store| store.survey.as_ref()?.end?.err());
        let later =
            ends.filter_map(|end| if let Failure::Expired(frontier) = end { Some(frontier) } else { None });
        if let Some(frontier) = later.max().filter(|_| self.restarts < MAX_RESTARTS) {
            self.snapshot = self.snapshot.max(frontier);
            self.restarts += 1;
            self.stores.clear();
        }
        if self.stores.is_empty() {
            self.begin(io);
        }
        let surveys = self.stores.iter_mut().flat_map(|store| &mut store.survey);
        surveys.map(|survey| survey.poll(io)).min().unwrap_or(Moment::NEVER)
    }
}

fn name(map: &Map, node: NodeId) -> String {
    map.nodes.get(&node).map_or_else(|| format!("node {node}"), |node| node.name.clone())
}

fn label(range: &Range) -> String {
    format!("range {:016x}", range.span.first.0)
}

/// Why the loss of two machines or a zone could take all the `copies` on these nodes, if it could.
fn misplacement(map: &Map, nodes: &[NodeId], copies: &str) -> Option<String> {
    let known = Vec::from_iter(nodes.iter().copied().filter(|node| map.nodes.contains_key(node)));
    if BTreeSet::from_iter(&known).len() < COPIES || map.zones(&known) < MIN_ZONES {
        return Some(format!("it lacks three {copies} in two failure domains"));
    }
    let names = Vec::from_iter(known.iter().map(|&node| name(map, node))).join(", ");
    (!map.is_spread(&known)).then(|| format!("its {copies} are not on three machines: {names}"))
}

/// Whether members are up and whole is for the ledgers' own audit, which asks them. What they last told a
/// controller is out of date after every move, and one slow sync makes them seem down.
fn ledger_problems(status: &Status) -> Vec<String> {
    let mut problems = Vec::new();
    for (ledger, epoch) in (0..).zip(&status.map.ledgers) {
        let members: Vec<NodeId> = epoch.members.iter().map(|member| member.node).collect();
        if let Some(problem) = misplacement(&status.map, &members, "members") {
            problems.push(format!("ledger {ledger}: {problem}"));
        }
    }
    problems
}
