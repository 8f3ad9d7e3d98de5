//! A leader keeps its links to its backups, and loses some or all of the others.

use std::cell::RefCell;
use std::rc::Rc;

use hence_ledger::Tuning;
use world::Host;

use crate::client::{Client, History};
use crate::cluster::{Cluster, seconds};

struct Island {
    cluster: Cluster,
    history: Rc<RefCell<History>>,
    clients: Vec<Host>,
    leader: Host,
    /// The ledger nodes that are no members of ledger 0.
    outsiders: Vec<Host>,
}

impl Island {
    fn new(nodes: u32, ledgers: usize) -> Island {
        let (mut cluster, history) = (Cluster::new(1, nodes, ledgers, Tuning::default()), Rc::default());
        let clients = Vec::from_iter((0..3).map(|_| Client::start(&mut cluster, &history)));
        cluster.world.run_for(seconds(1));
        let members = cluster.map().ledgers[0].members.clone();
        let outsiders = (0..nodes).filter(|&node| members.iter().all(|member| member.node != node));
        let outsiders = outsiders.map(|node| cluster.host(node)).collect();
        Island { leader: cluster.host(members[0].node), cluster, history, clients, outsiders }
    }

    fn epochs(&self) -> u64 {
        self.cluster.map().ledgers.iter().map(|epoch| epoch.number).sum()
    }

    /// Runs for so many seconds, at the end of each of which every follower must be up to date.
    #[track_caller]
    fn expect_followers_to_keep_up(&mut self, count: u64) {
        for _ in 0..count {
            self.cluster.world.run_for(seconds(1));
            let lag = (world::GENESIS + self.cluster.world.now()).since(self.history.borrow().frontier());
            assert!(lag < seconds(1), "a follower is {lag:?} behind");
        }
    }

    /// Every follower must have been handed each acknowledged record once.
    fn heal_and_check(mut self) {
        self.cluster.world.heal();
        self.history.borrow_mut().stopped = true;
        self.cluster.world.run_for(seconds(10));
        self.history.borrow().check();
        let reports = &self.cluster.registry.borrow().reports;
        let gauges = reports.values().flat_map(|report| &report.gauges);
        let streams: f64 = gauges.filter(|(name, _)| &**name == "ledger_0_followers").map(|it| it.1).sum();
        assert_eq!(streams, 3.0, "detours have outlived the cut");
    }
}

#[test]
fn followers_that_cannot_reach_the_leader_follow_it_by_way_of_a_backup() {
    for cut in 1..=3 {
        let mut island = Island::new(6, 1);
        island
            .cluster
            .world
            .partition(&[island.leader], &[&island.clients[..cut], &island.outsiders].concat());
        island.cluster.world.run_for(seconds(2));
        island.expect_followers_to_keep_up(10);
        assert_eq!(island.epochs(), 1);
        island.heal_and_check();
    }
}

#[test]
fn a_leader_that_reaches_only_its_backups_is_replaced_for_good() {
    // The second has a ledger for each node to lead, so that balance is a reason to go back.
    for (nodes, ledgers) in [(6, 1), (3, 3)] {
        let mut island = Island::new(nodes, ledgers);
        let (leader, controller) = (island.cluster.map().ledgers[0].members[0], island.cluster.controller);
        let others = [&island.clients[..], &island.outsiders, &[controller]].concat();
        island.cluster.world.partition(&[island.leader], &others);
        island.cluster.world.run_for(seconds(6));
        assert_ne!(island.cluster.map().ledgers[0].members[0], leader, "the leader has kept its place");
        let epochs = island.epochs();
        island.expect_followers_to_keep_up(45);
        assert_eq!(island.epochs(), epochs);
        island.heal_and_check();
    }
}

#[test]
fn no_leader_is_replaced_because_the_controllers_or_the_followers_are_cut_off() {
    let mut island = Island::new(3, 3);
    for cut_off in [vec![island.cluster.controller], island.clients.clone()] {
        island.cluster.world.isolate(&cut_off);
        island.cluster.world.run_for(seconds(10));
        island.cluster.world.heal();
        island.cluster.world.run_for(seconds(10));
        assert_eq!(island.epochs(), 3);
    }
    island.heal_and_check();
}
