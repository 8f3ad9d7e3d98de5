//! Faults between computers, and between controllers and the registry.

use std::time::Duration;

use hence_simnet::Host;
use hence_wire::map::Role;

use super::{Action, Nemesis};
use crate::cluster::{Cluster, ZONES};

const FLAPS: u32 = 8;

impl Nemesis {
    pub(super) fn partition(&mut self, cluster: &mut Cluster) -> Option<()> {
        let side = self.side(cluster);
        cluster.world.partition(&side, &cluster.hosts_but(&side));
        self.undo(cluster, Action::Heal)
    }

    pub(super) fn partition_one_way(&mut self, cluster: &mut Cluster) -> Option<()> {
        let side = self.side(cluster);
        let mut sides = [cluster.hosts_but(&side), side];
        self.random.shuffle(&mut sides);
        cluster.world.cut_one_way(&sides[0], &sides[1]);
        self.undo(cluster, Action::Heal)
    }

    pub(super) fn start_flapping(&mut self, cluster: &mut Cluster) -> Option<()> {
        let side = self.side(cluster);
        self.flap(side, FLAPS, cluster);
        Some(())
    }

    pub(super) fn flap(&mut self, side: Vec<Host>, times: u32, cluster: &mut Cluster) {
        if times.is_multiple_of(2) {
            cluster.world.partition(&side, &cluster.hosts_but(&side));
        } else {
            cluster.world.heal();
        }
        if times > 1 {
            let wait = self.random.millis(30..500);
            self.plan(cluster, wait, Action::Flap { side, times: times - 1 });
        }
    }

    /// Both ends still reach everyone else.
    pub(super) fn cut_link(&mut self, cluster: &mut Cluster) -> Option<()> {
        let [one, other] = self.ends(cluster);
        cluster.world.partition(&one, &other);
        self.undo(cluster, Action::Heal)
    }

    /// It still reaches executors, so only its lease stops it from missing a barrier.
    pub(super) fn cut_gateway(&mut self, cluster: &mut Cluster) -> Option<()> {
        let gateway = [cluster.nodes[self.choose(cluster.nodes_with(Role::Gateway))?].host];
        let controllers: Vec<Host> =
            cluster.nodes_with(Role::Controller).iter().map(|&node| cluster.nodes[node].host).collect();
        let spared = self.random.pick(&[0, 0, 1, 2]);
        cluster.world.cut_one_way(&controllers[spared..], &gateway);
        if self.random.one_in(2) {
            cluster.world.cut_one_way(&gateway, &controllers[spared..]);
        }
        self.undo(cluster, Action::Heal)
    }

    pub(super) fn slow_link(&mut self, cluster: &mut Cluster) -> Option<()> {
        let [senders, receivers] = self.ends(cluster);
        let delay = Duration::ZERO..Duration::from_millis(self.random.pick(&[30, 300, 1000]));
        for from in senders {
            receivers.iter().for_each(|&to| cluster.world.set_delay(from, to, delay.clone()));
        }
        self.undo(cluster, Action::Heal)
    }

    /// Connections stall one by one, so that two between the same hosts overtake each other.
    pub(super) fn lose_packets(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (one_in, longest) = self.random.pick(&[(5, 100), (20, 700), (100, 1500)]);
        cluster.world.lose_packets(one_in, Duration::from_millis(longest));
        self.undo(cluster, Action::Heal)
    }

    pub(super) fn break_connections(&mut self, cluster: &mut Cluster) -> Option<()> {
        let computer = self.any_computer(cluster);
        let others: Vec<Host> =
            cluster.hosts_but(&[]).into_iter().filter(|_| self.random.one_in(2)).collect();
        for host in cluster.hosts_on(&[computer]) {
            others.iter().for_each(|&other| cluster.world.break_connections(host, other));
        }
        Some(())
    }

    pub(super) fn stop_registry(&mut self, cluster: &mut Cluster) -> Option<()> {
        cluster.stop_registry();
        self.undo(cluster, Action::RegistryUp)
    }

    pub(super) fn slow_registry(&mut self, cluster: &mut Cluster) -> Option<()> {
        for node in cluster.nodes_with(Role::Controller) {
            cluster.nodes[node].registry_lag.set(Duration::from_millis(self.random.pick(&[0, 20, 150, 800])));
        }
        self.undo(cluster, Action::RegistryUp)
    }

    fn ends(&mut self, cluster: &Cluster) -> [Vec<Host>; 2] {
        [(); 2].map(|()| cluster.hosts_on(&[self.any_computer(cluster)]))
    }

    /// One computer, its zone, or it and any others.
    fn side(&mut self, cluster: &Cluster) -> Vec<Host> {
        let (computer, shape) = (self.any_computer(cluster), self.random.below(3));
        let mut computers = cluster.computers();
        computers.retain(|&other| match shape {
            0 => other == computer,
            1 => other % ZONES == computer % ZONES,
            _ => other == computer || self.random.one_in(3),
        });
        cluster.hosts_on(&computers)
    }
}
