//! Faults among the gateways, which carry each other's floors to the controllers, and among their brokers.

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
    kinds.push(("stop a gateway and its clocks", Nemesis::pause_unseen));
    kinds.push(("stop a controller and its clocks", Nemesis::pause_controller_unseen));
    kinds.push(("replace a serving machine", Nemesis::replace_serving_machine));
    kinds
}

pub fn kinds_with_brokers(random: &mut Random) -> Vec<(&'static str, Fault)> {
    let mut kinds: Vec<(&str, Fault)> = vec![
        ("cut a gateway from its brokers", Nemesis::cut_from_brokers),
        ("cut a broker from the controllers", Nemesis::cut_broker),
        ("slow a broker's links", Nemesis::slow_broker),
        ("pause a broker or a controller", Nemesis::pause_lender),
        ("kill a broker", Nemesis::kill_broker),
        ("cut a gateway from the controllers", Nemesis::cut_gateway),
        ("kill the controllers", Nemesis::kill_controllers),
    ];
    random.shuffle(&mut kinds);
    kinds.truncate(random.pick(&[1, 2, 4, 7]));
    kinds.push(("replace a serving machine", Nemesis::replace_serving_machine));
    kinds.push(("stop a gateway and its clocks", Nemesis::pause_unseen));
    kinds.push(("stop a controller and its clocks", Nemesis::pause_controller_unseen));
    kinds.push(("add or revoke a key", Nemesis::edit_keys));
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

    /// From some of them, and perhaps from the controllers too.
    fn cut_from_brokers(&mut self, cluster: &mut Cluster) -> Option<()> {
        let ([gateway, _], mut others) = (self.split_gateways(cluster), hosts_with(Role::Relay, cluster));
        others.retain(|_| !self.random.one_in(8));
        others.extend(hosts_with(Role::Controller, cluster).into_iter().filter(|_| self.random.one_in(2)));
        self.cut_either_way([gateway, others], cluster)
    }

    fn cut_broker(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (broker, mut controllers) =
            (self.choose(hosts_with(Role::Relay, cluster))?, hosts_with(Role::Controller, cluster));
        controllers.retain(|_| !self.random.one_in(4));
        self.cut_either_way([vec![broker], controllers], cluster)
    }

    fn cut_either_way(&mut self, mut sides: [Vec<Host>; 2], cluster: &mut Cluster) -> Option<()> {
        self.random.shuffle(&mut sides);
        cluster.world.cut_one_way(&sides[0], &sides[1]);
        if self.random.one_in(2) {
            cluster.world.cut_one_way(&sides[1], &sides[0]);
        }
        self.undo(cluster, Action::Heal)
    }

    /// Its grants come late, and are overtaken by another's.
    fn slow_broker(&mut self, cluster: &mut Cluster) -> Option<()> {
        let broker = self.choose(hosts_with(Role::Relay, cluster))?;
        let others = hosts_with(self.random.pick(&[Role::Gateway, Role::Controller]), cluster);
        let longest = self.random.pick(&[100, 400, 2000]);
        self.slow_between(broker, &others, longest, cluster)
    }

    fn pause_lender(&mut self, cluster: &mut Cluster) -> Option<()> {
        let role = self.random.pick(&[Role::Relay, Role::Controller]);
        self.choose(hosts_with(role, cluster)).map(|host| self.freeze(vec![host], cluster))
    }

    fn kill_broker(&mut self, cluster: &mut Cluster) -> Option<()> {
        let is_only_a_relay = |&node: &usize| cluster.nodes[node].roles.len() == 1;
        let node =
            self.choose(cluster.nodes_with(Role::Relay).into_iter().filter(is_only_a_relay).collect())?;
        cluster.kill(node);
        self.undo(cluster, Action::Start(node))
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
        let (&one, longest) = (gateway.first()?, self.random.pick(&[100, 2000]));
        self.slow_between(one, &others, longest, cluster)
    }

    fn slow_between(&mut self, one: Host, others: &[Host], millis: u64, cluster: &mut Cluster) -> Option<()> {
        let longest = Duration::from_millis(millis);
        let links = Vec::from_iter(others.iter().flat_map(|&other| [(one, other), (other, one)]));
        links.iter().for_each(|&(from, to)| cluster.world.set_delay(from, to, Duration::ZERO..longest));
        self.undo(cluster, Action::Hasten(links))
    }
}
