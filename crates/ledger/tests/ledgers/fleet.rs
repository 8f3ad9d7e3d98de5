//! Loaded ledgers on machines of their own, which are only a few more than the ledgers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::{LedgerId, View};
use hence_ledger::Tuning;
use hence_simnet::{Fate, Random};
use hence_wire::map::NodeId;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Address, Message, Peer};

use crate::client::attempt;
use crate::cluster::{Cluster, millis, seconds};

const STEP: Duration = millis(5);
const STEPS_A_WRITE: u64 = 8;

struct Fleet {
    cluster: Cluster,
    executor: Address,
    steps: u64,
    /// When each write that is not yet saved began, and whom it was last sent to.
    unsaved: BTreeMap<u64, (LedgerId, Duration, Option<NodeId>)>,
    waits: Vec<Duration>,
    /// The percentage of its time that a node's host takes, and until when the node is stopped.
    stolen: BTreeMap<NodeId, (usize, Duration)>,
    /// For how long some node has led two ledgers.
    shared_for: Duration,
}

impl Fleet {
    /// The ledgers are founded on three nodes, as the others have yet to join.
    fn new(seed: u64, nodes: u32, ledgers: usize) -> Fleet {
        Fleet::with_tuning(seed, nodes, ledgers, Tuning::default())
    }

    fn with_tuning(seed: u64, nodes: u32, ledgers: usize, tuning: Tuning) -> Fleet {
        let mut cluster = Cluster::new(seed, 3, ledgers, Tuning { loaded_writes: 10, ..tuning });
        (3..nodes).for_each(|_| cluster.add_node());
        cluster.world.run_for(seconds(6 * ledgers as u64));
        let executor = cluster.world.add_probe("executor");
        let (unsaved, waits, stolen, shared_for) = Default::default();
        let mut fleet = Fleet { cluster, executor, steps: 0, unsaved, waits, stolen, shared_for };
        fleet.run_for(seconds(3));
        fleet
    }

    fn leaders(&self) -> Vec<NodeId> {
        self.cluster.registry.borrow().map.ledgers.iter().map(|epoch| epoch.members[0].node).collect()
    }

    fn has_a_shared_leader(&self) -> bool {
        BTreeSet::from_iter(self.leaders()).len() < self.leaders().len()
    }

    fn is_member(&self, node: NodeId) -> bool {
        self.cluster.map().ledgers.iter().flat_map(|epoch| &epoch.members).any(|it| it.node == node)
    }

    fn epochs(&self) -> u64 {
        self.cluster.map().ledgers.iter().map(|epoch| epoch.number).sum()
    }

    fn steal(&mut self, node: NodeId, percent: usize) {
        self.stolen.entry(node).or_default().0 = percent;
    }

    fn run_for(&mut self, span: Duration) {
        for _ in 0..span.div_duration_f32(STEP) as u64 {
            self.stop_and_resume();
            self.write();
            self.cluster.world.run_for(STEP);
            self.shared_for += STEP * self.has_a_shared_leader().into();
        }
    }

    /// A stop lasts for four steps on average.
    fn stop_and_resume(&mut self) {
        let Cluster { world, hosts, .. } = &mut self.cluster;
        let now = world.now();
        for (&node, (percent, until)) in self.stolen.iter_mut().filter(|(_, (_, until))| now >= *until) {
            world.resume(hosts[node as usize]);
            if *until + STEP <= now && world.random().below(4 * (100 - *percent)) < *percent {
                *until = now + STEP * world.random().within(1..8) as u32;
                world.pause(hosts[node as usize]);
            }
        }
    }

    fn write(&mut self) {
        let (now, leaders) = (self.cluster.world.now(), self.leaders());
        for (_, message) in self.cluster.world.received(self.executor) {
            match message {
                Message::Append(Append::Verdict { id, verdict: Verdict::NotNow, .. }) => {
                    self.unsaved.entry(id).and_modify(|(.., sent_to)| *sent_to = None);
                }
                Message::Append(Append::Verdict { id, verdict, .. }) => {
                    assert!(matches!(verdict, Verdict::Saved(_) | Verdict::Earlier { .. }), "{verdict:?}");
                    self.waits.extend(self.unsaved.remove(&id).map(|(_, began, _)| now - began));
                }
                _ => {}
            }
        }
        self.steps += 1;
        for ledger in (0..leaders.len() as LedgerId).filter(|_| self.steps.is_multiple_of(STEPS_A_WRITE)) {
            self.unsaved.insert(self.steps * 1000 + u64::from(ledger), (ledger, now, None));
        }
        for (&id, &mut (ledger, _, ref mut sent_to)) in &mut self.unsaved {
            let leader = leaders[usize::from(ledger)];
            if sent_to.replace(leader) != Some(leader) {
                let submit =
                    Append::Submit { id, ledger, attempt: attempt(id, id, None, View::default()).into() };
                self.cluster.world.send(self.executor, Peer::At(self.cluster.address(leader)), submit);
            }
        }
    }
}

#[test]
fn as_many_ledgers_as_nodes_come_to_rest_with_a_leader_on_each() {
    let mut fleet = Fleet::new(0, 15, 15);
    let before = fleet.epochs();
    fleet.cluster.world.run_for(seconds(20));
    assert!(!fleet.has_a_shared_leader(), "{:?}", fleet.leaders());
    assert_eq!(fleet.epochs(), before);
}

#[test]
fn a_leader_that_lags_is_left_for_a_spare_node_with_hardly_a_moment_on_another_leaders() {
    for ledger in 0..7 {
        let mut fleet = Fleet::new(1, 9, 7);
        let victim = fleet.leaders()[ledger];
        fleet.steal(victim, 70);
        fleet.run_for(seconds(20));
        assert!(!fleet.is_member(victim), "ledger {ledger}");
        assert!(fleet.shared_for < millis(500), "ledger {ledger}: {:?}", fleet.shared_for);
    }
}

#[test]
fn a_leader_that_lags_stays_if_every_other_node_leads() {
    let mut fleet = Fleet::new(1, 6, 6);
    fleet.steal(fleet.leaders()[0], 70);
    fleet.run_for(seconds(20));
    assert_eq!(fleet.shared_for, Duration::ZERO);
}

#[test]
fn a_dead_leaders_ledger_soon_reaches_a_spare_node_even_if_that_lags() {
    for (ledger, percent) in (0..7).flat_map(|ledger| [(ledger, 0), (ledger, 70)]) {
        let mut fleet = Fleet::new(1, 9, 7);
        let leaders = fleet.leaders();
        (0..9).filter(|node| !leaders.contains(node)).for_each(|spare| fleet.steal(spare, percent));
        fleet.run_for(seconds(8));
        fleet.cluster.world.cut_power(fleet.cluster.host(leaders[ledger]));
        fleet.run_for(seconds(10));
        assert!(fleet.shared_for < seconds(7), "ledger {ledger}, {percent}%: {:?}", fleet.shared_for);
        assert!(fleet.waits.iter().all(|&wait| wait < seconds(1)));
    }
}

#[test]
fn loaded_ledgers_do_not_go_back_to_a_node_that_lagged() {
    let mut fleet = Fleet::new(1, 9, 7);
    fleet.steal(0, 70);
    fleet.run_for(seconds(20));
    let before = fleet.epochs();
    fleet.run_for(seconds(60));
    assert_eq!(fleet.epochs(), before);
}

#[test]
fn a_loaded_ledger_bears_with_a_stall_of_200_ms() {
    for place in 0..3 {
        let mut fleet = Fleet::new(1, 6, 1);
        let (before, victim) = (fleet.epochs(), fleet.cluster.map().ledgers[0].members[place].node);
        fleet.cluster.world.pause(fleet.cluster.host(victim));
        fleet.run_for(millis(200));
        fleet.cluster.world.resume(fleet.cluster.host(victim));
        fleet.run_for(seconds(1));
        assert_eq!(fleet.epochs(), before, "at place {place}");
    }
}

#[test]
fn a_leader_whose_own_link_is_slow_does_not_blame_one_backup_after_another() {
    let mut fleet = Fleet::new(1, 12, 1);
    let members = fleet.cluster.map().ledgers[0].members.clone();
    fleet.steal(members[1].node, 70);
    while fleet.is_member(members[1].node) {
        assert!(fleet.cluster.world.now() < seconds(40));
        fleet.run_for(seconds(1));
    }
    let (before, leader) = (fleet.epochs(), fleet.cluster.host(members[0].node));
    for host in fleet.cluster.hosts.clone() {
        fleet.cluster.world.set_delay(leader, host, millis(1)..millis(90));
    }
    fleet.run_for(seconds(120));
    assert_eq!(fleet.epochs(), before);
}

/// How long a ledger with so many tables of receipts keeps the member at a place, once that is stopped 80% of the time.
/// Here a table holds one write, and takes a round trip of 4 ms to copy, as one of 15,000 receipts does on real disks.
fn time_to_leave(place: usize, tables: u64) -> Duration {
    leave_a_slow_member(place, tables).2
}

/// Returns the fleet as that member has just been left, the member, and how long that took.
fn leave_a_slow_member(place: usize, tables: u64) -> (Fleet, NodeId, Duration) {
    let mut fleet = Fleet::with_tuning(1, 6, 1, Tuning { table_bytes: 1, ..Tuning::default() });
    fleet.run_for(STEP * (STEPS_A_WRITE * tables - fleet.steps) as u32);
    let hosts = fleet.cluster.hosts.clone();
    for (&from, &to) in hosts.iter().flat_map(|from| hosts.iter().map(move |to| (from, to))) {
        fleet.cluster.world.set_delay(from, to, Duration::from_micros(1900)..Duration::from_micros(2100));
    }
    let (victim, began) = (fleet.cluster.map().ledgers[0].members[place].node, fleet.cluster.world.now());
    while fleet.is_member(victim) && fleet.cluster.world.now() < began + seconds(120) {
        fleet.cluster.world.pause(fleet.cluster.host(victim));
        fleet.run_for(millis(80));
        fleet.cluster.world.resume(fleet.cluster.host(victim));
        fleet.run_for(millis(20));
    }
    let took = fleet.cluster.world.now() - began;
    (fleet, victim, took)
}

/// It took 19 s for the leader and for the second backup, while the copy was made from them.
#[test]
fn a_slow_members_successor_copies_from_another() {
    for place in 0..3 {
        assert!(time_to_leave(place, 700) < seconds(8), "at place {place}");
    }
}

/// 700 tables are an hour's receipts at 2,900 writes a second.
#[test]
fn a_slow_member_is_left_before_an_hours_receipts_are_copied() {
    assert!(time_to_leave(2, 80) < seconds(5));
    for place in 0..3 {
        assert!(time_to_leave(place, 700) < seconds(5), "the member at {place} is left in time");
    }
}

#[test]
fn a_slow_member_that_is_left_early_keeps_the_third_copy_until_its_successor_has_one() {
    let (mut fleet, slow, _) = leave_a_slow_member(2, 700);
    let members = Vec::from_iter(fleet.cluster.map().ledgers[0].members.iter().map(|it| it.node));
    let newcomer = fleet.cluster.address(members[2]);
    fleet.cluster.world.set_filter(move |it| match it.message {
        Message::Replicate(Replicate { step: Step::Copy(..), .. }) if it.to == newcomer => Fate::Hold,
        _ => Fate::Deliver,
    });
    fleet.cluster.world.run_for(Tuning::default().linger + seconds(3));
    assert!(!fleet.is_member(slow), "it still counts as slow");

    // Nobody else has the oldest receipts.
    for &node in &members[..2] {
        fleet.cluster.world.cut_power(fleet.cluster.host(node));
        fleet.cluster.disk(node).wipe();
    }
    fleet.cluster.world.clear_filter();
    fleet.cluster.world.run_for(seconds(60));
    assert_eq!(fleet.cluster.audit(), [""; 0]);
}

#[test]
#[ignore = "prints a table for docs/operate/slow-machines.md"]
fn times_to_leave() {
    for tables in [80, 240, 700, 2400] {
        println!("{tables} tables: {:.1?}", [0, 1, 2].map(|place| time_to_leave(place, tables)));
    }
}

/// Each minute, a quarter of the hosts change how much they steal.
#[test]
#[ignore = "prints a table for journal/leaders-on-a-fleet.md"]
fn table() {
    for (nodes, ledgers, seed) in [(24, 20, 1), (24, 20, 2), (15, 15, 1)] {
        let (mut fleet, mut random) = (Fleet::new(seed, nodes, ledgers), Random::new(seed));
        let (before, hosts, mut p99s) = (fleet.epochs(), fleet.cluster.hosts.clone(), Vec::new());
        for (&from, &to) in hosts.iter().flat_map(|from| hosts.iter().map(move |to| (from, to))) {
            fleet.cluster.world.set_delay(from, to, millis(1)..millis(6));
        }
        fleet.shared_for = Duration::ZERO;
        for window in 0..60 {
            for node in 0..nodes {
                if window == 0 || random.one_in(4 * 12) {
                    fleet.steal(node, random.pick(&[1, 1, 2, 3, 5, 8, 12, 18, 25, 40]));
                }
            }
            fleet.waits.clear();
            fleet.run_for(seconds(5));
            fleet.waits.sort_unstable();
            p99s.push(fleet.waits[fleet.waits.len() * 99 / 100]);
        }
        p99s.sort_unstable();
        let (moves, shared) = (fleet.epochs() - before, fleet.shared_for);
        let (median, worst) = (p99s[30], p99s[59]);
        println!(
            "{ledgers} on {nodes}: {moves} moves, a shared leader for {shared:.1?}, p99 {median:?} to {worst:?}"
        );
    }
}
