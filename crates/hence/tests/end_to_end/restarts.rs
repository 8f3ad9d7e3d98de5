//! A whole cluster restarts, except for one storage node that several ledgers have as a member.

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually};
use crate::operating::{add_everywhere, assert_everywhere};

/// Returns the node that stays down.
fn restart_all_but_one(options: &str) -> (Cluster, Client, String) {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 4 --ledgers 3 {options}"));
    add_everywhere(&mut client);
    let status: Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
    let memberships = |node: &&Value| node["ledgers"].as_array().unwrap().len();
    let busiest = status["nodes"].as_array().unwrap().iter().max_by_key(memberships).unwrap();
    let absent = busiest["id"].as_str().unwrap().to_owned();
    let nodes = cluster.status().nodes;
    // They are frozen first, so that no survivor has time to replace another.
    nodes.iter().for_each(|node| node.signal(libc::SIGSTOP));
    cluster.run("down");
    for node in nodes.iter().filter(|node| node.dir.is_some() && node.id != absent) {
        cluster.run(&format!("node start {}", node.id));
    }
    (cluster, client, absent)
}

#[test]
fn status_explains_the_wait_and_one_command_recovers_every_ledger() {
    let (cluster, mut client, absent) = restart_all_but_one("");
    let status = eventually("status names all three ledgers", || {
        Some(cluster.run("status")).filter(|status| status.contains("ledgers 0, 1, 2 wait"))
    });
    for words in ["Not serving", &absent, "old copies", "`hence ledger recover`", "--recover-after-s"] {
        assert!(status.contains(words), "{words} is not in {status}");
    }
    cluster.run("ledger recover");
    assert_everywhere(&mut client, 1);
    add_everywhere(&mut client);
    cluster.wait_until_whole();
    assert!(cluster.run("ledger recover").contains("No ledger"));
}

#[test]
fn with_the_setting_two_members_go_on_by_themselves_and_the_third_may_return() {
    let (cluster, mut client, absent) = restart_all_but_one("--recover-after-s 2");
    eventually("it serves", || {
        let status: Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
        (status["serving"] == json!(true)).then_some(())
    });
    assert_everywhere(&mut client, 1);
    add_everywhere(&mut client);
    cluster.run(&format!("node start {absent}"));
    cluster.wait_until_whole();
    assert_everywhere(&mut client, 2);
}
