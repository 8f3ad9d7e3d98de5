//! A whole cluster restarts, except for one storage node that several ledgers have as a member.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::SystemTime;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, uuid_v7};
use crate::operating::{add_everywhere, assert_everywhere};

fn serving(options: &str) -> (Cluster, Client) {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 4 --ledgers 3 {options}"));
    add_everywhere(&mut client);
    (cluster, client)
}

/// Returns the node that stays down.
fn restart_all_but_one(cluster: &Cluster) -> String {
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
    absent
}

#[test]
fn status_explains_the_wait_and_one_command_recovers_every_ledger() {
    let (cluster, mut client) = serving("");
    let absent = restart_all_but_one(&cluster);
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
fn a_recovery_that_loses_nothing_refuses_no_call_that_waited_for_it() {
    let (cluster, mut client) = serving("");
    restart_all_but_one(&cluster);
    let keys = Vec::from_iter((0..10).map(|_| uuid_v7(SystemTime::now())));
    eventually("they wait", || cluster.run("status").contains("ledgers 0, 1, 2 wait").then_some(()));
    cluster.run("ledger recover");
    for key in keys {
        client.send("write", &key, json!({"steps": [["counter.add", "waited", 1]]})).ok();
    }
    assert_eq!(client.read(json!([["counter.get", "waited"]])), json!([10]));
}

#[test]
fn with_the_setting_two_members_go_on_by_themselves_and_the_third_may_return() {
    let (cluster, mut client) = serving("--recover-after-s 2");
    let absent = restart_all_but_one(&cluster);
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

#[test]
fn with_the_setting_every_write_under_way_at_the_restart_counts_once() {
    let (cluster, mut client) = serving("--recover-after-s 1");
    let (acknowledged, stop) = (Arc::new(AtomicU32::new(0)), Arc::new(AtomicBool::new(false)));
    let spawn_writer = |_| {
        let (mut client, acknowledged, stop) = (client.stranger(), acknowledged.clone(), stop.clone());
        std::thread::spawn(move || {
            while !stop.load(Relaxed) {
                client.write(json!([["counter.add", "writes", 1]]));
                acknowledged.fetch_add(1, Relaxed);
            }
            client
        })
    };
    let writers: Vec<_> = (0..8).map(spawn_writer).collect();
    let await_more_writes = || {
        let before = acknowledged.load(Relaxed);
        eventually("writes are acknowledged", || (acknowledged.load(Relaxed) > before + 200).then_some(()));
    };
    await_more_writes();
    restart_all_but_one(&cluster);
    await_more_writes();
    stop.store(true, Relaxed);
    writers.into_iter().for_each(|writer| client.join(&writer.join().unwrap()));
    assert_eq!(client.read(json!([["counter.get", "writes"]])), json!([acknowledged.load(Relaxed)]));
    cluster.wait_until_whole();
}

#[test]
fn no_command_finds_the_data_gone_while_a_young_clusters_ledger_waits() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    client.write(json!([["counter.add", "paid", 100]]));
    restart_all_but_one(&cluster);
    cluster.run_until_it_succeeds("status");
    let output = cluster.command("state contract counter paid").output().unwrap();
    assert!(!output.status.success() || output.stdout == b"100\n", "{output:?}");
}
