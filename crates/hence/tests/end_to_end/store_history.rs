//! Fan-outs and busy keys, read from stores that fold, freeze, restart and lose their disks meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually};
use crate::store_files::BRISK;

/// More than a chunk of a store's journal holds.
const READERS: usize = 1500;
/// Enough of these soon give a key a log of its own.
const CHANGES_A_ROUND: usize = 100;

fn until_answered(client: &mut Client, function: &str, key: &str, steps: Vec<Value>) -> Value {
    let body = json!({ "steps": steps }).to_string();
    let send = || {
        client
            .post(function, Some(key), body.as_bytes())
            .ok()
            .filter(|it| it.status != 429 && it.status < 500)
    };
    eventually("it is answered", send).ok()
}

#[test]
fn fan_outs_and_busy_keys_read_right_while_stores_fold_freeze_and_are_refilled() {
    // A cache then drops a key at each change, so every read goes to a store.
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --push-limit 0"));
    let harm = || {
        for (turn, node) in cluster.nodes("store").into_iter().enumerate() {
            for _ in 0..8 {
                node.freeze();
                std::thread::sleep(Duration::from_millis(60));
                node.signal(libc::SIGCONT);
                std::thread::sleep(Duration::from_millis(300));
            }
            node.kill();
            if turn == 1 {
                std::fs::remove_dir_all(node.dir.unwrap().join("store")).unwrap();
            }
            cluster.run(&format!("node start {}", node.id));
            cluster.wait_until_whole();
        }
    };
    let readers = Vec::from_iter((0..READERS).map(|reader| format!("reader {reader}")));
    let member = |number: usize| format!("{:04}", number * 7919 % 3001);
    std::thread::scope(|scope| {
        let (harm, mut members) = (scope.spawn(harm), BTreeSet::new());
        for round in (0..).take_while(|&round| round < 30 || !harm.is_finished()) {
            let mut steps = vec![json!(["feed.appendMany", readers, round])];
            for number in round * CHANGES_A_ROUND..(round + 1) * CHANGES_A_ROUND {
                let is_added = number % 3 > 0;
                _ = if is_added { members.insert(member(number)) } else { members.remove(&member(number)) };
                steps.push(json!([if is_added { "set.add" } else { "set.remove" }, "busy", member(number)]));
                steps.push(json!(["counter.add", "busy", 1]));
            }
            until_answered(&mut client, "write", &format!("round-{round}"), steps);
            let reads = vec![
                json!(["feed.newest", readers[round * 37 % READERS], 3]),
                json!(["counter.get", "busy"]),
                json!(["set.size", "busy"]),
                json!(["set.members", "busy", {"limit": 20}]),
            ];
            let (newest, first) =
                (Vec::from_iter((0..=round).rev().take(3)), Vec::from_iter(members.iter().take(20)));
            let expected = json!([newest, (round + 1) * CHANGES_A_ROUND, members.len(), first]);
            assert_eq!(until_answered(&mut client, "read", "read", reads), expected);
        }
    });
    cluster.run("verify");
}
