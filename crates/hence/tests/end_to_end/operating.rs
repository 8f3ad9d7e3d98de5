//! Starting, stopping, scaling and repairing a local cluster.

use std::collections::BTreeSet;

use serde_json::json;

use crate::harness::{Client, Cluster, Ports, eventually};

/// Writes to many keys, so that every range and ledger holds something.
pub fn add_everywhere(client: &mut Client) {
    for batch in 0..10 {
        client.write((0..10).map(|index| json!(["counter.add", format!("{batch}{index}"), 1])).collect());
    }
}

#[track_caller]
pub fn assert_everywhere(client: &mut Client, count: u32) {
    let ids: Vec<_> = (0..100).map(|id| format!("{id:02}")).collect();
    assert_eq!(client.read(json!([["counter.getMany", ids]])), json!([vec![count; 100]]));
}

#[test]
fn status_lists_every_process_whatever_state_they_are_in() {
    let (cluster, _) = Cluster::serving_with("--ledgers 2");
    let status = cluster.status();
    assert_eq!(status.gateways[0], format!("http://127.0.0.1:{}", cluster.ports.first));
    let counts = ["gateway", "ledger", "store", "relay", "controller", "executor"]
        .map(|role| cluster.nodes(role).len());
    assert_eq!(counts, [3, 6, 6, 6, 3, 3]);
    assert_eq!(cluster.nodes("store").iter().map(|node| &node.zone).collect::<BTreeSet<_>>().len(), 3);
    assert!(
        status
            .nodes
            .iter()
            .flat_map(|node| &node.dir)
            .all(|dir| dir.starts_with(cluster.dir()) && dir.is_dir())
    );

    let pids = || cluster.status().nodes.iter().map(|node| node.pid).collect::<BTreeSet<_>>();
    let before = pids();
    assert_eq!(before.len(), status.nodes.len());
    cluster.up("");
    assert_eq!(pids(), before, "a second `up` changes nothing");

    let controllers = cluster.nodes("controller");
    controllers[0].kill();
    controllers[1..].iter().for_each(|controller| controller.signal(libc::SIGSTOP));
    eventually("no controller is up", || cluster.nodes("controller").is_empty().then_some(()));
    assert_eq!(cluster.nodes("store").len(), 6);
    assert!(cluster.run("status").contains(&format!("hence node start {}", controllers[0].id)));

    cluster.run("down");
    assert!(cluster.status().nodes.iter().all(|node| !node.up));
    for pid in before.into_iter().flatten() {
        let running = || std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|words| !words.is_empty());
        eventually("every process has gone", || (!running()).then_some(()));
    }
}

#[test]
fn nothing_is_lost_when_every_process_is_killed() {
    let (mut cluster, mut client) = Cluster::serving_with("--ledgers 2");
    let first = client.send("gamble", "once", json!({"id": "g"})).ok();
    let mut earlier_ports = Vec::new();
    for round in 1..=3 {
        add_everywhere(&mut client);
        cluster.status().nodes.iter().filter(|node| node.up).for_each(|node| node.kill());
        if round == 2 {
            earlier_ports.push(std::mem::replace(&mut cluster.ports, Ports::claim()));
            cluster.up("");
            client.gateways = cluster.status().gateways;
        } else {
            cluster.run("up --detach");
        }
        assert_everywhere(&mut client, round);
        assert_eq!(client.stranger().send("gamble", "once", json!({"id": "g"})).ok(), first);
    }
    cluster.run("down");
    cluster.run("up --detach");
    assert_everywhere(&mut client.stranger(), 3);
    cluster.wait_until_whole();
}

#[test]
fn wiped_nodes_become_whole_again() {
    let (cluster, mut client) = Cluster::serving_with("--ledgers 2");
    // In turn every node loses its disk, so in the end nothing is left of the first copies.
    for (round, victims) in (1..).zip(cluster.nodes("store").chunks(2)) {
        add_everywhere(&mut client);
        victims.iter().for_each(|victim| victim.kill());
        eventually("they are down", || (cluster.nodes("store").len() == 4).then_some(()));
        add_everywhere(&mut client);
        for victim in victims {
            std::fs::remove_dir_all(victim.dir.as_ref().unwrap()).unwrap();
            cluster.run(&format!("node start {}", victim.id));
        }
        cluster.wait_until_whole();
        assert_everywhere(&mut client, 2 * round);
    }
}

#[test]
fn verify_fails_while_a_copy_is_missing() {
    let (cluster, mut client) = Cluster::serving();
    add_everywhere(&mut client);
    cluster.run("verify");
    let victim = &cluster.nodes("store")[0];
    victim.kill();
    cluster.refuses("verify");
    assert_everywhere(&mut client, 1);
    cluster.run(&format!("node start {}", victim.id));
    add_everywhere(&mut client);
    cluster.wait_until_whole();
}

#[test]
fn executors_follow_their_bounds() {
    let (cluster, mut client) = Cluster::serving();
    cluster.run("scale contract --min 5 --max 5");
    cluster.wait_for_executors(5);

    cluster.run("scale contract --max 0");
    cluster.wait_for_executors(0);
    let refused = client.post("nothing", None, b"{}").unwrap();
    assert_eq!(refused.body["retryable"], true);

    cluster.run("scale contract --min 0 --max 2 --idle-s 1");
    client.call("nothing", json!({})).ok();
    cluster.wait_for_executors(0);
    client.post("nothing", None, b"{}").unwrap().ok();
}

#[test]
fn storage_grows_and_shrinks() {
    // A store that gives up a range outstays the history.
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --request-limit-s 4 --history-s 5");
    add_everywhere(&mut client);
    cluster.run("storage add 3");
    add_everywhere(&mut client);
    cluster.run("storage drain storage-1 storage-2 storage-3");
    assert_eq!(cluster.nodes("store").len(), 3);
    assert_everywhere(&mut client, 2);
    cluster.wait_until_whole();
    cluster.refuses(&format!("storage drain {}", cluster.nodes("store")[0].id));
}

#[test]
fn an_operator_decides_when_a_member_never_returns_from_a_power_failure() {
    let (cluster, mut client) = Cluster::serving_with("--storage 4");
    add_everywhere(&mut client);
    let status: serde_json::Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
    let lost =
        &status["nodes"].as_array().unwrap().iter().find(|node| node["ledgers"] == json!([0])).unwrap()["id"];
    let nodes = cluster.status().nodes;
    // Frozen first, so that no survivor has time to replace another.
    nodes.iter().for_each(|node| node.signal(libc::SIGSTOP));
    cluster.run("down");
    for node in nodes.iter().filter(|node| node.dir.is_some() && node.id != *lost) {
        cluster.run(&format!("node start {}", node.id));
    }
    eventually("status names the command", || {
        cluster.run("status").contains("hence ledger recover 0").then_some(())
    });
    cluster.run("ledger recover 0");
    assert_everywhere(&mut client, 1);
    add_everywhere(&mut client);
    cluster.wait_until_whole();
}

#[test]
fn murmurline_gives_the_bench_no_wrong_answer() {
    let cluster = Cluster::unstarted();
    cluster.up("--cache-mb 1");
    cluster.deploy(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline").as_ref());
    cluster.run("scale murmurline --min 3");
    cluster.run("bench --users 200 --rate 200 --seconds 3 --no-limits");
    cluster.wait_until_whole();
}

#[test]
fn rule_66_a_history_that_is_given_to_up_does_not_move_the_age_of_a_collapse() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1 --history-s 50");
    let registry =
        hence_registry::open(&hence_registry::Location::File(cluster.dir().join("registry"))).unwrap();
    for history in [600, 35] {
        cluster.run("down");
        cluster.run(&format!("up --detach --history-s {history}"));
        let settings = registry.read().unwrap().unwrap().settings;
        assert_eq!((settings.history.as_secs(), settings.collapse_age().as_secs()), (history, 50));
    }
}

#[test]
fn settings_that_are_changed_at_once_all_take_effect() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    for value in ["7001", "7002", "7003"] {
        std::thread::scope(|scope| {
            for flag in ["receipt-life-s", "scrub-rest-s", "purge-after-s", "copy-mb-s"] {
                let mut command = cluster.command(&format!("settings --{flag} {value}"));
                scope.spawn(move || crate::harness::succeeds(&mut command));
            }
        });
        assert_eq!(cluster.run("settings").matches(value).count(), 4);
    }
}

#[test]
fn up_goes_on_at_once_from_one_that_was_killed_as_it_spawned_its_nodes() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let last_log = cluster.dir().join("logs/storage-3.log");
    for _ in 0..10 {
        cluster.run("down");
        std::fs::remove_file(&last_log).unwrap();
        let mut first = cluster.command("up --detach").spawn().unwrap();
        while !last_log.exists() && first.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        // Its nodes are held up for a second, as on a crowded host.
        let children = format!("/proc/{0}/task/{0}/children", first.id());
        let children = std::fs::read_to_string(children).unwrap_or_default();
        let signal = |signal| {
            for pid in children.split_whitespace() {
                // SAFETY: `kill` takes no pointers.
                unsafe { libc::kill(pid.parse().unwrap(), signal) };
            }
        };
        first.kill().and_then(|()| first.wait()).unwrap();
        signal(libc::SIGSTOP);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(std::time::Duration::from_secs(1));
                signal(libc::SIGCONT);
            });
            cluster.up("");
        });
    }
}
