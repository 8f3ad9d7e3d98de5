//! Clusters that have the same addresses, or copies of one folder, are kept apart.

use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::harness::{Cluster, eventually, fails, hence, succeeds};
use crate::machines::{EVERYTHING, Fleet, Foreground, host};

pub fn copy(from: &Path, to: &Path) {
    succeeds(Command::new("cp").arg("-a").args([from, to]));
}

#[test]
fn commands_for_a_cluster_that_is_down_do_not_reach_another_on_its_port() {
    let (cluster, mut client) = Cluster::serving_with("--storage 4 --serving 1");
    client.write(json!([["counter.add", "a", 1]]));
    cluster.run("down");
    let scratch = cluster.scratch.path();
    // One has the same name, map and credentials as the cluster that will be up. The other has none of them.
    copy(&cluster.dir(), &scratch.join("copy"));
    let other = |folder: &str, words: &str| {
        let mut command = hence();
        command.args(words.split(' ')).arg("--dir").arg(scratch.join(folder));
        command
    };
    succeeds(&mut other(
        "own",
        &format!("up --detach --storage 4 --serving 1 --port {}", cluster.ports.first),
    ));
    succeeds(&mut other("own", "down"));
    cluster.up("");

    for folder in ["copy", "own"] {
        assert!(succeeds(&mut other(folder, "status")).contains("Not serving"));
        for words in ["key contract --new", "settings --cache-mb 7", "storage drain storage-1", "verify"] {
            fails(&mut other(folder, words));
        }
        assert!(scratch.join(folder).join("nodes/storage-1").exists());
    }
    assert_eq!(cluster.nodes("store").len(), 4);
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
}

/// Starts a controller, and three machines that do all else. It then loses the first, and etcd's data. The other
/// nodes are frozen, so that they do not put the map back.
fn lose_the_map(fleet: &Fleet) -> Vec<Foreground> {
    let (etcd, controller) = (fleet.start("etcd", 0), fleet.join(0, "controller"));
    let roles = EVERYTHING.trim_start_matches("controller,");
    let mut running: Vec<_> = (1..4).map(|machine| fleet.join(machine, roles)).collect();
    fleet.wait_until_serving(4);
    running.iter().for_each(|node| node.signal(libc::SIGSTOP));
    drop((etcd, controller));
    fleet.wipe("etcd-0");
    fleet.wipe("join-0");
    running.push(fleet.start("etcd", 0));
    running
}

#[test]
fn a_folder_that_has_met_its_cluster_founds_no_other() {
    let fleet = Fleet::init("etcds", 1);
    let running = lose_the_map(&fleet);
    std::fs::remove_file(fleet.cluster.scratch.path().join("join-0.log")).unwrap();
    let _controller = fleet.join(0, "controller");
    let log = eventually("the controller waits, or starts", || {
        Some(fleet.log("join-0")).filter(|log| log.contains("has lost") || log.contains("is node"))
    });
    assert!(!log.contains("is node"), "{log}");
    eventually("status says so", || fleet.cluster.refuses("status").contains("has lost").then_some(()));

    running.iter().for_each(|node| node.signal(libc::SIGCONT));
    fleet.wait_until_serving(4);
}

#[test]
fn running_nodes_do_not_follow_a_cluster_that_an_unused_copy_of_the_folder_founds() {
    let fleet = Fleet::init("etcds", 1);
    let (scratch, port) = (fleet.cluster.scratch.path(), fleet.cluster.ports.first);
    copy(&fleet.cluster.dir(), &scratch.join("unused"));
    let running = lose_the_map(&fleet);
    let unused = |words: &str| {
        let mut command = hence();
        command.current_dir(scratch).args(words.split(' ')).args(["--dir", "unused"]);
        command
    };
    let words =
        format!("join --zone z0 --roles controller --data join-0 --port {port} --address {}", host(0));
    let _controller = Foreground::start(&mut unused(&words), &scratch.join("founder.log"));
    eventually("it founds a cluster", || scratch.join("join-0/owner.json").exists().then_some(()));
    running.iter().for_each(|node| node.signal(libc::SIGCONT));

    for machine in 1..4 {
        let refuses = || fleet.log(&format!("join-{machine}")).contains("founded separately");
        eventually("the node refuses the new controller", || refuses().then_some(()));
    }
    eventually("the new cluster's status says that the map is lost", || {
        String::from_utf8(unused("status").output().unwrap().stdout)
            .unwrap()
            .contains("has lost")
            .then_some(())
    });
    eventually("so does the old one's", || {
        fleet.cluster.refuses("status").contains("has lost").then_some(())
    });
    fleet.cluster.refuses("settings --cache-mb 7");
}

#[test]
fn controllers_refill_an_empty_registry_and_take_no_other_clusters_map() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let path = cluster.dir().join("registry");
    let registry = hence_registry::open(&hence_registry::Location::File(path.clone())).unwrap();
    std::fs::remove_file(path.join("map")).unwrap();
    let mut map = eventually("the map is back", || registry.read().unwrap());

    (map.secret, map.version) = ([7; 32], 1 << 20);
    map.nodes.values_mut().for_each(|node| node.name = format!("impostor-{}", node.name));
    eventually("another takes its place", || {
        registry.replace(registry.read().unwrap()?.version, &map, None, None).unwrap().then_some(())
    });
    // A change makes a controller read the registry first.
    let refusal = cluster.refuses("settings --cache-mb 7");
    assert!(refusal.contains("outcome unknown") && refusal.contains("has lost"), "{refusal}");
    assert!(!cluster.run("status").contains("impostor"));
}
