//! Faults aimed at the read path. Most are too short for a cache to leave its relay, and end one by one.

use std::time::Duration;

use hence_simnet::{Host, Random};
use hence_wire::map::Role;

use super::{Action, Fault, Nemesis};
use crate::cluster::Cluster;

const ALWAYS: [(&str, Fault); 2] = [
    ("a relay lags", |nemesis, cluster| nemesis.delay([(Role::Ledger, false), (Role::Relay, true)], cluster)),
    ("slow fetches", |nemesis, cluster| nemesis.delay([(Role::Store, false), (Role::Cache, false)], cluster)),
];

const SOMETIMES: [(&str, Fault); 13] = [
    ("slow fetches for pushes", |it, cluster| {
        it.delay([(Role::Relay, false), (Role::Store, false)], cluster)
    }),
    ("slow from a relay", |it, cluster| it.delay([(Role::Relay, true), (Role::Cache, false)], cluster)),
    ("slow to relays", |it, cluster| it.delay([(Role::Cache, true), (Role::Relay, false)], cluster)),
    ("pause a relay", |nemesis, cluster| nemesis.pause_briefly(Role::Relay, cluster)),
    ("pause a cache server", |nemesis, cluster| nemesis.pause_briefly(Role::Cache, cluster)),
    ("a relay's sender is slow", |nemesis, cluster| nemesis.slow_sender(Role::Relay, cluster)),
    ("a cache server's sender is slow", |nemesis, cluster| nemesis.slow_sender(Role::Cache, cluster)),
    ("kill a relay", Nemesis::kill_relay),
    ("kill a shard's relays", Nemesis::kill_shard),
    ("break a cache's subscriptions", Nemesis::break_subscriptions),
    ("reshard", |nemesis, cluster| nemesis.operate(Cluster::reshard, cluster)),
    ("scale", |nemesis, cluster| nemesis.operate(Cluster::scale, cluster)),
    ("change the tick", |nemesis, cluster| nemesis.operate(Cluster::change_tick, cluster)),
];

pub fn kinds(random: &mut Random) -> Vec<(&'static str, Fault)> {
    let mut kinds = SOMETIMES.to_vec();
    random.shuffle(&mut kinds);
    kinds.truncate(random.pick(&[0, 1, 2, 4, 6, SOMETIMES.len()]));
    kinds.extend(ALWAYS.repeat(1 + kinds.len() / 4));
    kinds
}

impl Nemesis {
    /// Those of all nodes with the role, or of just one.
    fn hosts_with(&mut self, (role, is_one): (Role, bool), cluster: &Cluster) -> Vec<Host> {
        let hosts = Vec::from_iter(cluster.nodes_with(role).into_iter().map(|node| cluster.nodes[node].host));
        if is_one { vec![self.random.pick(&hosts)] } else { hosts }
    }

    /// These faults come faster than an operator can work, so a command waits for the one before.
    fn operate(
        &mut self,
        command: fn(&mut Cluster, &mut Random) -> Option<()>,
        cluster: &mut Cluster,
    ) -> Option<()> {
        cluster.is_operator_idle().then(|| command(cluster, &mut self.random))?
    }

    fn delay(&mut self, ends: [(Role, bool); 2], cluster: &mut Cluster) -> Option<()> {
        let [senders, receivers] = ends.map(|end| self.hosts_with(end, cluster));
        let longest = Duration::from_millis(self.random.pick(&[30, 100, 250]));
        let links =
            Vec::from_iter(senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))));
        links.iter().for_each(|&(from, to)| cluster.world.set_delay(from, to, longest / 2..longest));
        let length = self.random.millis(50..1000);
        self.plan(cluster, length, Action::Hasten(links));
        Some(())
    }

    fn pause_briefly(&mut self, role: Role, cluster: &mut Cluster) -> Option<()> {
        let (host, length) = (self.hosts_with((role, true), cluster)[0], self.random.millis(10..200));
        cluster.world.pause(host);
        self.plan(cluster, length, Action::Resume(host));
        Some(())
    }

    fn slow_sender(&mut self, role: Role, cluster: &mut Cluster) -> Option<()> {
        let node = self.choose(cluster.nodes_with(role))?;
        let longest = Duration::from_millis(self.random.pick(&[5, 30, 300]));
        cluster.world.set_offload_time(cluster.nodes[node].roles[&role], Duration::ZERO..longest);
        let length = self.random.millis(50..300);
        self.plan(cluster, length, Action::Recover(node));
        Some(())
    }

    fn kill_relay(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.choose(cluster.nodes_with(Role::Relay))?;
        cluster.kill(node);
        self.undo(cluster, Action::Start(node))
    }

    /// Another shard's relay must stand in, and so goes back to follow two spans.
    fn kill_shard(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (relays, length) = (self.choose(cluster.map().relays_by_shard())?, self.random.millis(50..1000));
        for node in Vec::from_iter(relays.into_iter().filter_map(|id| cluster.node_with_id(id))) {
            cluster.kill(node);
            self.plan(cluster, length, Action::Start(node));
        }
        Some(())
    }

    fn break_subscriptions(&mut self, cluster: &mut Cluster) -> Option<()> {
        let cache = self.hosts_with((Role::Cache, true), cluster)[0];
        for relay in self.hosts_with((Role::Relay, false), cluster) {
            if self.random.one_in(2) {
                cluster.world.break_connections(cache, relay);
            }
        }
        Some(())
    }
}
