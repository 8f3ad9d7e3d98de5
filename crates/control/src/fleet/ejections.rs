//! Which machines give up their executors because their cache servers are slow, or frozen.
//!
//! Such a machine's executors answer promptly and have no backlog, so gateways see nothing wrong with
//! them. But each of their misses waits for the server, and a request with many never ends.
//!
//! **No machine is ejected for being busy.** A server is also late when it has too much to do, and moving its executors would
//! then pass the overload on. So a [busy](hence_wire::Io::is_busy) server never says that it is slow. And one that says so keeps its
//! executors for as long as it keeps them at work.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::NodeId;

use crate::liveness::SlowCaches;

/// A server with no executors has little to be late for, so it stays out this long after it seems well.
const EJECTION: Duration = Duration::from_secs(30);
/// One machine in this many may be out. If more are slow the cause is general, and moves would add to it.
const ONE_IN: usize = 10;
/// However few the machines, this many silent ones may be out. They serve nothing, and any two may fail.
const MIN_SILENT: usize = 2;
/// A machine is busy if its executors have used this share of its cores at any time in this long.
const BUSY: f32 = 0.1;
const BUSY_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Ejections {
    last_busy: BTreeMap<NodeId, Moment>,
    last_slow: BTreeMap<NodeId, Moment>,
}

impl Ejections {
    /// Takes the share of a machine's cores that its executors are using.
    pub fn observe_load(&mut self, node: NodeId, share: f32, now: Moment) {
        if share >= BUSY {
            self.last_busy.insert(node, now);
        }
    }

    /// Takes the machines that could run executors, and those that are `slow` now.
    pub fn revise(&mut self, machines: &[NodeId], slow: &SlowCaches, now: Moment) {
        let allowed = machines.len().div_ceil(ONE_IN).max(slow.silent.len().min(MIN_SILENT));
        let allowed = allowed.min(machines.len().saturating_sub(1));
        let before = std::mem::take(&mut self.last_slow);
        let mut candidates = before.clone();
        candidates.retain(|node, &mut at| now < at + EJECTION && machines.contains(node));
        // If too many are slow, the silent ones may still be few enough.
        let among =
            |nodes: &BTreeSet<NodeId>| Vec::from_iter(machines.iter().filter(|it| nodes.contains(it)));
        let worst = [&slow.nodes, &slow.silent].map(among).into_iter().find(|nodes| nodes.len() <= allowed);
        self.last_busy.retain(|_, &mut at| now < at + BUSY_LASTS);
        let is_sick = |node: &&NodeId| slow.silent.contains(node) || !self.last_busy.contains_key(node);
        candidates.extend(worst.into_iter().flatten().filter(is_sick).map(|&node| (node, now)));
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|&(_, at)| Reverse(at));
        self.last_slow.extend(candidates.into_iter().take(allowed));

        for node in self.last_slow.keys().filter(|node| !before.contains_key(node)) {
            tracing::warn!("moving executors off node {node}, as its cache server is slow or silent");
        }
        for node in before.keys().filter(|node| !self.contains(**node)) {
            tracing::info!("node {node} may be given executors again");
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.last_slow.contains_key(&node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those that are out of so many machines, after these were slow at these seconds.
    fn ejected(machines: NodeId, rounds: &[(u64, &[NodeId])]) -> Vec<NodeId> {
        let (mut ejections, machines) = (Ejections::default(), Vec::from_iter(0..machines));
        for &(second, slow) in rounds {
            let slow = SlowCaches { nodes: slow.iter().copied().collect(), silent: Default::default() };
            ejections.revise(&machines, &slow, Moment(second * 1_000_000));
        }
        ejections.last_slow.into_keys().collect()
    }

    #[test]
    fn a_slow_machine_stays_out_for_a_while_or_until_another_is_slow() {
        assert_eq!(ejected(3, &[(0, &[1]), (29, &[])]), [1]);
        assert_eq!(ejected(3, &[(0, &[1]), (5, &[2])]), [2]);
        assert!(ejected(3, &[(0, &[1]), (30, &[])]).is_empty());
    }

    #[test]
    fn a_silent_machine_is_out_though_another_is_slow() {
        let mut ejections = Ejections::default();
        ejections.revise(&[0, 1, 2], &SlowCaches { nodes: [0, 2].into(), silent: [2].into() }, Moment(0));
        assert!(ejections.contains(2));
    }

    #[test]
    fn a_late_server_is_ejected_only_once_its_executors_starve_or_it_falls_silent() {
        for (share, silent, second, is_out) in
            [(0.3, None, 60, false), (0.01, None, 4, false), (0.01, None, 5, true), (0.3, Some(1), 0, true)]
        {
            let (mut ejections, now) = (Ejections::default(), Moment(second * 1_000_000));
            ejections.observe_load(1, 0.3, Moment(0));
            ejections.observe_load(1, share, now);
            ejections.revise(
                &[0, 1, 2],
                &SlowCaches { nodes: [1].into(), silent: silent.into_iter().collect() },
                now,
            );
            assert_eq!(ejections.contains(1), is_out);
        }
    }

    #[test]
    fn general_slowness_moves_nothing_and_the_last_machine_stays() {
        assert_eq!(ejected(20, &[(0, &[1, 2])]), [1, 2]);
        assert!(ejected(20, &[(0, &[1, 2, 3])]).is_empty());
        assert!(ejected(1, &[(0, &[0])]).is_empty());
    }
}
