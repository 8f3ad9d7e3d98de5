//! Whose clocks decide the date.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_control::Controller;
use hence_follow::{Identity, Uplink};
use hence_lattice::Span;
use hence_registry::{Memory, Request};
use hence_simnet::{GENESIS, Host, World};
use hence_wire::clock::distance;
use hence_wire::map::{Epoch, Map, Member, Node, NodeId, Range, Role};
use hence_wire::restore::Restoring;
use hence_wire::{Moment, Settings};

use crate::cluster::{CONTROLLER, Cluster, ms, node};
use crate::stand_ins::{Ledger, Listener};

const DAY: i64 = 86_400;
const STORE: u16 = 2;

/// A cluster with no ledger yet. Its first machine has the only controller, and each machine has a store that only listens.
struct NewCluster {
    world: World,
    registry: Memory,
    hosts: Vec<Host>,
}

impl NewCluster {
    /// The first machine's wall clock is `error` seconds ahead.
    fn start(error: i64, restoring: Option<Restoring>) -> NewCluster {
        let mut world = World::new(1);
        let first = world.add_host("controller");
        world.set_wall_error(first, error);
        let nodes = vec![node("controller", &[(Role::Controller, first.address(CONTROLLER))])];
        let registry =
            Memory::new(Map { restoring, ..hence_control::found([0; 32], Settings::default(), 1, nodes) });
        let mut cluster = NewCluster { world, registry, hosts: vec![first] };
        let controller = Controller::new(cluster.identity(1), cluster.registry.client());
        cluster.world.start(first, first.address(CONTROLLER), controller);
        cluster.add_store(first, None);
        cluster
    }

    fn identity(&self, node: NodeId) -> Identity {
        let controllers = vec![self.hosts[0].address(CONTROLLER)];
        Identity { node, tenure: 0, guest: None, joins_again: false, pid: node, controllers }
    }

    fn change(&mut self, change: impl FnOnce(&mut Map)) {
        self.world.run_for(ms(2000));
        let mut map = self.registry.map();
        let expected = map.version;
        map.version += 1;
        change(&mut map);
        let swap = Request::Swap { expected, map: Arc::new(map), new_code: None, deadline: None };
        self.registry.client().submit(swap, Moment(0));
        self.world.run_for(ms(3000));
    }

    fn add_store(&mut self, host: Host, machine_name: Option<&str>) {
        let (id, address) = (100 + self.hosts.len() as NodeId, host.address(STORE));
        let listener = Listener { uplink: Uplink::new(self.identity(id), Role::Store), rosters: Vec::new() };
        let entry = Node {
            machine_name: machine_name.map(Into::into),
            ..node(&id.to_string(), &[(Role::Store, address)])
        };
        self.change(|map| drop(map.nodes.insert(id, entry)));
        self.world.start(host, address, listener);
    }

    /// Adds an address, at which the wall clock is `error` seconds ahead.
    fn join(&mut self, error: i64, machine_name: Option<&str>) {
        let host = self.world.add_host(format!("store{}", self.hosts.len()));
        self.world.set_wall_error(host, error);
        self.hosts.push(host);
        self.add_store(host, machine_name);
    }

    fn found_ledger(&mut self) {
        let members = vec![Member { node: 101, disk: 0, run: 0 }];
        self.change(|map| map.ledgers[0] = Epoch { number: 1, members, ..Epoch::default() });
    }

    /// How far cluster time is from the true date on the machine where it is furthest.
    fn error(&mut self) -> Duration {
        let truth = GENESIS + self.world.now();
        let mut error = |host: &Host| {
            let time =
                self.world.drive(host.address(STORE), |it: &mut Listener, io| it.uplink.time(io.now()));
            distance(time.flatten().expect("it has a date"), truth)
        };
        self.hosts.iter().map(&mut error).max().unwrap()
    }
}

#[test]
fn a_fast_clock_on_the_first_machine_does_not_date_a_new_cluster() {
    let mut cluster = NewCluster::start(DAY, None);
    (0..4).for_each(|_| cluster.join(0, None));
    cluster.found_ledger();
    assert!(cluster.error() < ms(1000));
}

#[test]
fn two_fast_clocks_among_the_first_three_machines_do_not_date_a_restore_onto_five() {
    let mut cluster =
        NewCluster::start(DAY, Some(Restoring { backup: Default::default(), cut: Time::ZERO, stores: 5 }));
    [DAY, 0].into_iter().for_each(|error| cluster.join(error, None));
    cluster.found_ledger();
    (0..2).for_each(|_| cluster.join(0, None));
    cluster.change(|map| map.ranges = vec![Range::new(Span::ALL, vec![101, 102, 103])]);
    assert!(cluster.error() < ms(1000));
}

#[test]
fn a_machine_with_many_addresses_has_one_vote_on_the_date() {
    let mut cluster = NewCluster::start(0, None);
    (0..2).for_each(|_| cluster.join(0, None));
    cluster.found_ledger();
    (0..4).for_each(|_| cluster.join(25, Some("large")));
    cluster.world.run_for(ms(3000));
    assert!(cluster.error() < ms(1000));
}

fn set_clocks(cluster: &mut Cluster, error: i64) {
    cluster.controllers.into_iter().for_each(|host| cluster.world.set_wall_error(host, error));
    cluster.world.run_for(ms(4000));
}

/// How far the date is behind the stand-in ledger's time, which goes by its own wall clock, in whole minutes.
fn lag(cluster: &Cluster) -> u64 {
    let closed = cluster.world.inspect::<Ledger>(cluster.ledger).unwrap().closed;
    (closed + ms(10_000)).since(cluster.gateway(0).uplink.pulse().date).as_secs() / 60
}

/// The controllers have started with a date that is an hour behind cluster time, and do not know why.
fn an_hour_behind() -> Cluster {
    let mut cluster = Cluster::start();
    set_clocks(&mut cluster, -3600);
    cluster.accept_clocks();
    for index in 0..3 {
        cluster.world.kill(cluster.controllers[index]);
        cluster.start_controller(index);
    }
    cluster.world.run_for(ms(12_000));
    assert_eq!(lag(&cluster), 60);
    cluster
}

#[test]
fn the_date_catches_up_with_cluster_time_when_slow_clocks_are_mended() {
    let mut cluster = an_hour_behind();
    set_clocks(&mut cluster, 0);
    assert_eq!(lag(&cluster), 0);

    // After an operator's word, the same jump is taken for a fault.
    set_clocks(&mut cluster, -3600);
    cluster.accept_clocks();
    set_clocks(&mut cluster, 0);
    assert_eq!(lag(&cluster), 60);
}

#[test]
fn a_date_that_is_behind_cluster_time_is_left_as_it_was_by_a_jump_that_does_not_last() {
    let mut cluster = an_hour_behind();
    set_clocks(&mut cluster, -1800);
    assert_eq!(lag(&cluster), 60);
    set_clocks(&mut cluster, 0);
    set_clocks(&mut cluster, -3600);
    assert_eq!(lag(&cluster), 60);
}

/// The ledger's lead stands for that of a new leader.
#[test]
fn a_failover_does_not_move_the_date_while_the_clocks_are_far_ahead() {
    let mut cluster = Cluster::start();
    set_clocks(&mut cluster, DAY);
    cluster.world.set_wall_error(cluster.world.host_of(cluster.ledger), 5);
    cluster.world.run_for(ms(4000));
    assert!(distance(cluster.gateway(0).uplink.pulse().date, GENESIS + cluster.world.now()) < ms(1000));
}
