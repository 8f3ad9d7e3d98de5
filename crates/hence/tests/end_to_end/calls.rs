//! `ctx`, and requests that span several functions and executors.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, together};

fn call(function: &str, steps: Value, affinity: Option<&str>) -> Value {
    json!(["call", function, { "steps": steps }, affinity])
}

/// A call that stays on its executor, and enough affinities that some do not.
const PLACES: [Option<&str>; 6] = [None, Some("a"), Some("b"), Some("c"), Some("d"), Some("e")];

#[test]
fn functions_have_imports_a_clock_and_nothing_else() {
    let (cluster, mut client) = Cluster::serving();
    assert_eq!(client.call("nothing", json!({})).ok(), Value::Null);
    assert_eq!(client.call("loud", json!({"text": "hi"})).ok(), "HI!");
    assert_eq!(client.call("globals", json!({})).ok(), json!([]));
    assert_eq!(cluster.run(r#"call contract echo {"a":[1]}"#), r#"{"a":[1]}"#);

    let steps = json!([["now"], ["uuid"], ["random"]]);
    let calls = PLACES.map(|place| call("read", steps.clone(), place));
    let results = client.read(json!(calls));
    let distinct = |index: usize| {
        let values = results.as_array().unwrap().iter().map(|result| result[index].to_string());
        values.collect::<std::collections::BTreeSet<_>>().len()
    };
    assert_eq!([0, 1, 2].map(distinct), [1, PLACES.len(), PLACES.len()]);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    assert!(results[0][0].as_u64().unwrap().abs_diff(now) < 600_000, "Unix milliseconds");
}

#[test]
fn a_throw_applies_nothing_and_names_its_line() {
    let (cluster, mut client) = Cluster::serving();
    for place in PLACES {
        let steps = json!([["counter.add", "a", 1], call("write", json!([["throw", "no way"]]), place)]);
        let answer = client.call("write", json!({ "steps": steps }));
        assert!(answer.thrown().contains("no way") && answer.thrown().contains("refuse.ts:4"), "{answer:?}");

        let steps = json!([call("write", json!([["counter.add", "a", 1]]), place)]);
        client.call("read", json!({ "steps": steps })).thrown();
    }
    client.call("read", json!({"steps": [["counter.add", "a", 1]]})).thrown();
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([0]));
    assert!(cluster.refuses(r#"call contract read {"steps":[["throw","oops"]]}"#).contains("oops"));
}

#[test]
fn callers_and_callees_see_each_others_writes() {
    let (_cluster, mut client) = Cluster::serving();
    for (index, place) in PLACES.into_iter().enumerate() {
        let id = index.to_string();
        let (get, add) = (json!(["counter.get", id]), |amount: u32| json!(["counter.add", id, amount]));
        let nested = call("write", json!([get, add(100)]), Some(&id));
        let results = client.write(json!([
            add(1),
            call("write", json!([get, add(10), nested]), place),
            get,
            ["try", call("write", json!([add(1000), nested, ["throw", "dropped"]]), place)],
            get,
            [
                "together",
                call("write", json!([add(2)]), place),
                call("write", json!([add(2)]), Some("other"))
            ],
            call("read", json!([get]), place),
        ]));
        assert_eq!(results, json!([[1, [11]], 111, "caught", 111, [[], []], [115]]));
        assert_eq!(client.read(json!([get])), json!([115]));
    }
}

#[test]
fn stats_count_calls_executors_and_hits() {
    let (_cluster, mut client) = Cluster::serving();
    let steps: Vec<_> =
        (0..40).map(|index| call("read", json!([["counter.get", "a"]]), Some(&index.to_string()))).collect();
    eventually("a request that uses every executor and only hits", || {
        let answer = client.call("read", json!({ "steps": steps }));
        assert_eq!(answer.stat("calls"), 41);
        (["executors", "hits", "misses"].map(|name| answer.stat(name)) == [3, 40, 0]).then_some(())
    });
    assert_eq!(client.call("dive", json!({"depth": 32})).ok(), "bottom");
    client.call("dive", json!({"depth": 34})).thrown();
}

#[test]
fn a_request_reads_one_snapshot_while_executors_die() {
    let (cluster, client) = Cluster::serving();
    let each = |step: fn(String) -> Value, function| -> Value {
        (0..10)
            .map(|index| index.to_string())
            .map(|id| call(function, json!([step(id.clone())]), Some(&id)))
            .collect()
    };
    let (writes, reads) =
        (each(|id| json!(["counter.add", id, 1]), "write"), each(|id| json!(["counter.get", id]), "read"));
    let done = AtomicBool::new(false);
    let written = together(5, |role| {
        let (mut client, mut written, mut seen) = (client.stranger(), 0, 0);
        if role == 0 {
            for _ in 0..4 {
                std::thread::sleep(std::time::Duration::from_millis(500));
                cluster.nodes("executor").first().inspect(|executor| executor.kill());
            }
            done.store(true, Ordering::Relaxed);
        }
        while !done.load(Ordering::Relaxed) {
            if role % 2 == 0 {
                client.write(writes.clone());
                written += 1;
            }
            let counts: Vec<[u64; 1]> = serde_json::from_value(client.read(reads.clone())).unwrap();
            assert!(counts.iter().all(|count| *count == counts[0]), "half a request: {counts:?}");
            assert!(counts[0][0] >= seen.max(written), "went back");
            seen = counts[0][0];
        }
        (client, written)
    });
    let mut all = client.stranger();
    written.iter().for_each(|(writer, _)| all.join(writer));
    let total: u64 = written.iter().map(|(_, count)| count).sum();
    assert_eq!(all.read(reads), json!(vec![[total]; 10]));
    cluster.wait_for_executors(3);
}
