//! Faults among the gateways, which carry each other's floors to the controllers.

use std::time::Duration;

use hence_simnet::{Host, Random};
use hence_wire::map::Role;

use super::{Action, Fault, Nemesis};
use crate::cluster::Cluster;

pub fn kinds(random: &mut Random) -> Vec<(&'static str, Fault)> {
    let mut kinds: Vec<(&str, Fault)> = vec![
        ("cut a gateway from the others", Nemesis::part_gateways),
        ("cut a gateway from all that raise its floor", Nemesis::deafen_gateway),
        ("slow links between gateways", Nemesis::slow_gateways),
        ("cut a gateway from the controllers", Nemesis::cut_gateway),
        ("kill the controllers", Nemesis::kill_controllers),
    ];
    random.shuffle(&mut kinds);
    kinds.truncate(random.pick(&[1, 2, 5]));
    kinds.push(("replace a serving machine", Nemesis::replace_serving_machine));
    kinds
}

fn hosts_with(role: Role, cluster: &Cluster) -> Vec<Host> {
    cluster.nodes_with(role).iter().map(|&node| cluster.nodes[node].host).collect()
}

impl Nemesis {
    /// One gateway, and the others.
    fn split_gateways(&mut self, cluster: &Cluster) -> [Vec<Host>; 2] {
        let mut gateways = hosts_with(Role::Gateway, cluster);
        self.random.shuffle(&mut gateways);
        let others = gateways.split_off(gateways.len().min(1));
        [gateways, others]
    }

    /// It leaves in order or dies, and a guest takes its place.
    fn replace_serving_machine(&mut self, cluster: &mut Cluster) -> Option<()> {
        let only_serves = |&node: &usize| cluster.nodes[node].roles.keys().all(|role| role.is_numerous());
        let node = self.choose((0..cluster.nodes.len()).filter(only_serves).collect())?;
        if self.random.one_in(3) {
            cluster.kill(node);
        } else {
            cluster.ask_to_leave(node, self.random.millis(0..100));
        }
        self.undo(cluster, Action::ReplaceByGuest(node))
    }

    fn part_gateways(&mut self, cluster: &mut Cluster) -> Option<()> {
        let mut sides = self.split_gateways(cluster);
        self.random.shuffle(&mut sides);
        cluster.world.cut_one_way(&sides[0], &sides[1]);
        self.undo(cluster, Action::Heal)
    }

    /// It goes on starting requests at its old floor, until its lease runs out.
    fn deafen_gateway(&mut self, cluster: &mut Cluster) -> Option<()> {
        let [gateway, others] = self.split_gateways(cluster);
        cluster.world.cut_one_way(&[others, hosts_with(Role::Controller, cluster)].concat(), &gateway);
        self.undo(cluster, Action::Heal)
    }

    /// What they carry is overtaken by grants, and by later rounds.
    fn slow_gateways(&mut self, cluster: &mut Cluster) -> Option<()> {
        let [gateway, others] = self.split_gateways(cluster);
        let (&one, longest) = (gateway.first()?, Duration::from_millis(self.random.pick(&[100, 2000])));
        let links = Vec::from_iter(others.iter().flat_map(|&other| [(one, other), (other, one)]));
        links.iter().for_each(|&(from, to)| cluster.world.set_delay(from, to, Duration::ZERO..longest));
        self.undo(cluster, Action::Hasten(links))
    }
}
