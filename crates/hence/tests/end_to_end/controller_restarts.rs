//! Controllers restart while one of them is away.

use serde_json::json;

use crate::harness::{Client, Cluster, eventually};
use crate::machines::{Fleet, host};

const WAITS: &str = "its controller has restarted, and waits for controller-3";

/// Kills all three after a write, and starts two again.
fn restart_two(options: &str) -> (Cluster, Client) {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 --serving 1 {options}"));
    client.write(json!([["counter.add", "a", 1]]));
    cluster.nodes("controller").iter().for_each(|node| node.kill());
    ["controller-1", "controller-2"].iter().for_each(|name| drop(cluster.run(&format!("node start {name}"))));
    (cluster, client)
}

fn expect_a_barrier(client: &mut Client) {
    let barrier = json!({"steps": [["counter.add", "a", 1], ["counter.get", "a"]]});
    assert_eq!(client.call("barrier", barrier).ok(), json!([2]));
}

#[test]
fn they_say_whom_they_wait_for_and_an_operator_releases_them() {
    let (cluster, mut client) = restart_two("");
    let status = eventually("they wait", || Some(cluster.run("status")).filter(|it| it.contains(WAITS)));
    assert!(status.contains("Not serving") && status.contains("`hence ledger recover`"), "{status}");
    assert!(cluster.run("ledger recover").contains("goes on without controller-3"));
    expect_a_barrier(&mut client);
    cluster.run("node start controller-3");
    cluster.wait_until_whole();
    assert!(!cluster.run("status").contains("has restarted"));
}

#[test]
fn recover_after_releases_them() {
    let (_cluster, mut client) = restart_two("--recover-after-s 2");
    expect_a_barrier(&mut client);
}

#[test]
fn verify_fails_while_one_waits_and_the_last_to_answer_admits_it() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
    client.write(json!([["counter.add", "a", 1]]));
    cluster.wait_until_whole();
    cluster.nodes("controller")[1..].iter().for_each(|node| node.kill());
    cluster.run("node start controller-2");
    eventually("verify waits in vain", || {
        cluster.refuses("verify").contains("waits for controller-3").then_some(())
    });
    cluster.run("node start controller-3");
    expect_a_barrier(&mut client);
    cluster.wait_until_whole();
}

/// The storage nodes go on calling the old addresses, and no controller may tell them the new ones yet.
#[test]
fn most_controllers_are_replaced_at_new_addresses_on_empty_disks() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let mut controllers = Vec::from_iter((0..3).map(|machine| fleet.join(machine, "controller")));
    let _others = Vec::from_iter((3..6).map(|machine| fleet.join(machine, "storage,gateway,executor")));
    fleet.wait_until_serving(6);
    let mut client = fleet.client();
    client.write(json!([["counter.add", "a", 1]]));
    controllers.truncate(1);
    controllers.extend([1, 2].map(|machine| {
        let (old, port) = (host(machine), fleet.cluster.ports.first);
        let words = format!(
            "join --name {old}:{port} --zone z{machine} --roles controller --port {port} --take-over"
        );
        fleet.start(&words, 6 + machine)
    }));
    expect_a_barrier(&mut client);
}

#[test]
fn verify_tells_whether_another_zone_may_be_stopped() {
    let (cluster, _client) = Cluster::serving_with("--storage 3 --serving 1");
    let controllers = cluster.nodes("controller");
    let comes_to_refuse = |words: &str, reason: &str| {
        eventually(reason, || {
            let output = cluster.command(words).output().unwrap();
            (!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(reason))
                .then_some(())
        })
    };
    cluster.run_until_it_succeeds("verify --all-up");
    controllers[0].kill();
    comes_to_refuse("verify --all-up", &format!("these nodes are down: {}", controllers[0].id));
    assert!(cluster.run_until_it_succeeds("verify").contains("stop no other controller"));
    controllers[1].kill();
    comes_to_refuse("verify", "these controllers are down");
}
