//! Caches and their relays, through imports, changes of shards and relays that lag.

use std::path::Path;
use std::time::Duration;

use serde_json::json;

use crate::harness::{Client, Cluster, eventually};

fn import(cluster: &Cluster, app: &str, line: serde_json::Value) {
    std::fs::write(cluster.scratch.path().join("line.jsonl"), line.to_string()).unwrap();
    cluster.run(&format!("import {app} line.jsonl"));
}

fn deploy_murmurline(cluster: &Cluster) {
    cluster.deploy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/murmurline"));
}

#[test]
fn an_import_empties_only_its_own_apps_part_of_a_cache() {
    let (cluster, mut client) = Cluster::serving_with("--storage 6 --serving 1 --shards 2");
    deploy_murmurline(&cluster);
    let steps = json!({"steps": [["counter.getMany", Vec::from_iter((0..100).map(|id| id.to_string()))]]});
    let hits = |client: &mut Client| (client.call("read", steps.clone()).stat("misses") == 0).then_some(());
    // A crowded machine may lose a cache for other reasons. The barrier takes the cache past the import.
    eventually("the keys outlast an import into another app", || {
        eventually("they are cached", || hits(&mut client));
        let line = json!({"family": "reactionCounts", "id": "0", "value": 1});
        std::thread::scope(|scope| {
            let importing = scope.spawn(|| import(&cluster, "murmurline", line));
            while !importing.is_finished() {
                hits(&mut client)?;
                std::thread::sleep(Duration::from_millis(500));
            }
            Some(())
        })?;
        client.call("barrier", json!({"steps": [["counter.add", "other", 1]]})).ok();
        hits(&mut client)
    });
    import(&cluster, "contract", json!({"family": "counter", "id": "7", "value": 5}));
    assert_eq!(client.read(json!([["counter.get", "7"]])), json!([5]));
}

#[test]
fn busy_caches_answer_rightly_while_relays_lag_shards_change_and_lines_are_imported() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 6 --serving 1 --shards 2 --cache-mb 2");
    deploy_murmurline(&cluster);
    let options = "--users 5000 --follows 20 --posts 2 --rate 800 --warm-up 0 --seconds 15 --no-limits";
    cluster.run(&format!("bench load {options}"));
    std::thread::scope(|scope| {
        let load = scope.spawn(|| cluster.run(&format!("bench run {options}")));
        for shards in [1, 2].into_iter().cycle().take_while(|_| !load.is_finished()) {
            for (relay, millis) in cluster.nodes("relay").iter().zip([40, 100, 250].into_iter().cycle()) {
                relay.freeze();
                std::thread::sleep(Duration::from_millis(millis));
                relay.signal(libc::SIGCONT);
                std::thread::sleep(Duration::from_millis(200));
            }
            cluster.run_until_it_succeeds(&format!("settings --shards {shards}"));
            import(&cluster, "murmurline", json!({"family": "reactionCounts", "id": "none", "value": 1}));
        }
    });
}
