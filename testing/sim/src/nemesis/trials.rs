//! Faults that must not stop service, however long they last. One is left in place while clients
//! go on, and only then healed.

use std::time::Duration;

use hence_simnet::Random;

use super::victims;
use crate::cluster::Cluster;

/// Does one such harm to a whole cluster.
pub fn begin_trial(random: &mut Random, cluster: &mut Cluster) {
    let mut computers = victims::choose(random, cluster);
    if random.one_in(2) {
        random.shuffle(&mut computers);
        computers.truncate(1);
    }
    let (nodes, hosts) = (cluster.nodes_on(&computers), cluster.hosts_on(&computers));
    let trial = random.pick(&[
        "dead",
        "frozen",
        "off",
        "cut off",
        "slow",
        "full disks",
        "frozen executor",
        "no way to a leader",
        "no registry",
    ]);
    cluster.world.note(format_args!("a trial: {trial}; computers {computers:?}"));
    match trial {
        "dead" => nodes.into_iter().for_each(|node| cluster.kill(node)),
        "frozen" => hosts.into_iter().for_each(|host| cluster.world.pause(host)),
        "off" => nodes.into_iter().for_each(|node| cluster.cut_power(node)),
        "cut off" => cluster.world.partition(&hosts, &cluster.hosts_but(&hosts)),
        "slow" => nodes.into_iter().take(1).for_each(|node| {
            let roles: Vec<_> = cluster.nodes[node].roles.keys().copied().collect();
            cluster
                .set_pace(node, Some((random.pick(&roles), Duration::from_millis(random.pick(&[100, 700])))));
        }),
        // Data does not go to nodes that an operator is draining, so they would be no help.
        "full disks" if cluster.map().nodes.values().all(|node| !node.draining) => nodes
            .into_iter()
            .flat_map(|node| &cluster.nodes[node].disks)
            .for_each(|disks| disks.volume.keep_full()),
        "frozen executor" => {
            cluster.executors().into_iter().take(1).for_each(|host| cluster.world.pause(host))
        }
        "no way to a leader" => {
            let leader = cluster.node_with_id(random.pick(&cluster.map().ledgers).members[0].node);
            let leader = Vec::from_iter(leader.map(|node| cluster.nodes[node].host));
            cluster.world.partition(&cluster.executors(), &leader);
        }
        _ => cluster.stop_registry(),
    }
}

/// Cuts the power of all but one or two computers, or a zone. Those few lose power too, or else run on
/// but are cut off. Returns their nodes, which are to be left out of the restart.
pub fn stop_all_but_some(random: &mut Random, cluster: &mut Cluster) -> Vec<usize> {
    let mut computers = victims::choose(random, cluster);
    if !random.one_in(3) {
        random.shuffle(&mut computers);
        computers.truncate(1);
    }
    let (away, hosts) = (cluster.nodes_on(&computers), cluster.hosts_on(&computers));
    let fate = random.pick(&["off", "cut off"]);
    cluster
        .world
        .note(format_args!("a trial: a restart of all but computers {computers:?}, which are {fate}"));
    if fate == "off" {
        away.iter().for_each(|&node| cluster.cut_power(node));
    } else {
        cluster.world.partition(&hosts, &cluster.hosts_but(&hosts));
    }
    let others = (0..cluster.nodes.len()).filter(|node| !away.contains(node));
    others.for_each(|node| cluster.cut_power(node));
    away
}
