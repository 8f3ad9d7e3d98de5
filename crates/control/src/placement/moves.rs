//! Beginning, finishing and calling off moves.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use wire::map::{Move, NodeId, Range};

use super::sightings::Sightings;
use super::{COPIES, LEAST_ZONES};

/// How many ranges one store may be joining. It copies fewer at a time; the rest are queued.
const JOINS: usize = 8;
/// Balancing is never urgent, and leaves room for repair.
const BALANCING_JOINS: usize = 2;

/// Takes a range's moves as far as its stores' reports allow.
pub fn settle(range: &mut Range, seen: &Sightings) {
    range.joining.retain(|joining| !seen.gone(joining.to) && !seen.draining(joining.to));
    for joining in std::mem::take(&mut range.joining) {
        let informed = seen.sighting(joining.to).is_some_and(|store| store.map_version > joining.after);
        let replicas = swapped(&range.replicas, joining.from, joining.to);
        match seen.durable(joining.to, range) {
            // It counted on another move to keep the copies apart. It is chosen afresh.
            Some(_) if informed && seen.map.zones(&replicas) < LEAST_ZONES => {}
            Some(durable) if informed => {
                range.replicas = replicas;
                range.leaving.push(joining.from);
                range.handover = range.handover.max(durable);
            }
            _ => range.joining.push(joining),
        }
    }
    let outstayed = Some(range.handover + seen.map.settings.request_limit);
    if range.replicas.iter().all(|&node| seen.durable(node, range) >= outstayed) {
        range.leaving.clear();
    }
}

/// Begins the moves that are called for: repairs first, and balancing only if there are none.
pub fn begin(ranges: &mut [Range], seen: &Sightings) {
    let mut planner = Planner::new(ranges, seen);
    let mut repairing = false;
    for (index, range) in ranges.iter_mut().enumerate() {
        repairing |= range.replicas.iter().any(|&node| seen.gone(node));
        // With nothing to copy from, a move would only put the last copies at risk.
        if range.replicas.iter().chain(&range.leaving).any(|&node| seen.durable(node, range).is_some()) {
            planner.repair(range, index);
        }
    }
    if !repairing {
        planner.balance(ranges);
    }
}

/// The replicas, with `to` in the place of `from`.
pub fn swapped(replicas: &[NodeId], from: NodeId, to: NodeId) -> Vec<NodeId> {
    replicas.iter().map(|&node| if node == from { to } else { node }).collect()
}

/// The replicas, once the moves under way have finished.
pub fn planned(range: &Range) -> Vec<NodeId> {
    range
        .joining
        .iter()
        .fold(range.replicas.clone(), |nodes, joining| swapped(&nodes, joining.from, joining.to))
}

struct Planner<'a> {
    seen: &'a Sightings<'a>,
    /// Each range's share of the cluster's work. They add up to one.
    shares: Vec<f64>,
    /// The shares that each fit store will have once the moves under way have finished.
    loads: BTreeMap<NodeId, f64>,
    joins: BTreeMap<NodeId, usize>,
    lightest_first: Vec<NodeId>,
}

impl<'a> Planner<'a> {
    fn new(ranges: &[Range], seen: &'a Sightings<'a>) -> Planner<'a> {
        let operations: Vec<f64> = ranges.iter().map(|range| seen.usage(range).1).collect();
        let total: f64 = operations.iter().sum();
        // Places are hashes, so a range's width stands for its bytes. Its operations count for more
        // as the cluster gets busier: on a quiet one they are noise.
        let capacity = f64::from(seen.map.settings.store_operations) * seen.groups() as f64;
        let heat = (total / capacity).min(0.75);
        let share = |(range, operations): (&Range, f64)| {
            (1.0 - heat) * range.span.fraction() + heat * operations / total.max(1.0)
        };
        let shares: Vec<f64> = ranges.iter().zip(operations).map(share).collect();

        let loads = seen.fit.iter().map(|&node| (node, 0.0)).collect();
        let mut planner =
            Planner { seen, shares, loads, joins: BTreeMap::new(), lightest_first: seen.fit.clone() };
        for (index, range) in ranges.iter().enumerate() {
            planned(range).into_iter().for_each(|node| planner.charge(node, planner.shares[index]));
            range.joining.iter().for_each(|joining| *planner.joins.entry(joining.to).or_default() += 1);
        }
        planner.sort();
        planner
    }

    fn charge(&mut self, node: NodeId, share: f64) {
        self.loads.entry(node).and_modify(|load| *load += share);
    }

    fn sort(&mut self) {
        self.lightest_first.sort_by(|a, b| self.loads[a].total_cmp(&self.loads[b]));
    }

    fn joins(&self, node: NodeId) -> usize {
        self.joins.get(&node).copied().unwrap_or(0)
    }

    fn begin(&mut self, range: &mut Range, index: usize, from: NodeId, to: NodeId) {
        range.leaving.retain(|&node| node != to);
        range.joining.push(Move { from, to, after: self.seen.map.version });
        *self.joins.entry(to).or_default() += 1;
        self.charge(from, -self.shares[index]);
        self.charge(to, self.shares[index]);
        self.sort();
    }

    /// Replaces replicas that are gone or draining, or that share a failure domain needlessly.
    fn repair(&mut self, range: &mut Range, index: usize) {
        let seen = self.seen;
        let mut replicas = range.replicas.clone();
        replicas.sort_by_key(|&node| (!seen.gone(node), !seen.draining(node)));
        for from in replicas {
            let nodes = planned(range);
            let spread = seen.map.zones(&nodes);
            let least = match seen.gone(from) || seen.draining(from) {
                _ if !nodes.contains(&from) => continue,
                true => LEAST_ZONES,
                false if spread < COPIES && range.joining.is_empty() && seen.up(from) => spread + 1,
                false => continue,
            };
            let options = self.lightest_first.iter().copied().filter(|&to| !range.needs(to));
            let best = options
                .map(|to| (to, seen.map.zones(&swapped(&nodes, from, to))))
                .min_by_key(|&(to, zones)| (Reverse(zones), self.joins(to) >= JOINS));
            if let Some((to, _)) = best.filter(|&(to, zones)| zones >= least && self.joins(to) < JOINS) {
                self.begin(range, index, from, to);
            }
        }
    }

    /// Moves ranges from heavy stores to light ones, where the gain is too large to be noise.
    fn balance(&mut self, ranges: &mut [Range]) {
        let seen = self.seen;
        let tolerance = 0.2 * COPIES as f64 / seen.fit.len().max(1) as f64;
        let mut held: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
        for (index, range) in ranges.iter().enumerate() {
            if range.replicas.iter().all(|&node| seen.durable(node, range).is_some()) {
                range.replicas.iter().for_each(|&node| held.entry(node).or_default().push(index));
            }
        }
        // One move from each store a round, so that a new store takes a little from many.
        for from in self.lightest_first.clone().into_iter().rev() {
            let target = |&index: &usize| {
                let range = &ranges[index];
                let ceiling = self.loads[&from] - tolerance.max(1.5 * self.shares[index]);
                let mut lighter = self.lightest_first.iter().take_while(|to| self.loads[to] < ceiling);
                let to = lighter.find(|&&to| {
                    range.joining.is_empty()
                        && !range.needs(to)
                        && self.joins(to) < BALANCING_JOINS
                        && seen.map.zones(&swapped(&range.replicas, from, to))
                            >= seen.map.zones(&range.replicas)
                })?;
                Some((index, *to))
            };
            if let Some((index, to)) = held.get(&from).into_iter().flatten().find_map(target) {
                self.begin(&mut ranges[index], index, from, to);
            }
        }
    }
}
