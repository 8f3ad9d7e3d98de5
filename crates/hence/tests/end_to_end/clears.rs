//! `clear`, on keys of every kind and size.

use std::time::SystemTime;

use serde_json::{Value, json};

use crate::full_disks::{self, try_to_write};
use crate::harness::{Cluster, eventually, together, uuid_v7};
use crate::store_files::{BRISK, PURGING, find, store_folders, wait_until_committed};

const KINDS: [&str; 7] = ["register", "versions", "counter", "max", "set", "map", "feed"];

pub fn writes(id: &str, text: &str) -> Value {
    json!([
        ["register.put", id, text],
        ["versions.put", id, text, {"onlySeen": true}],
        ["counter.add", id, text.len()],
        ["max.raise", id, text.len()],
        ["set.add", id, text],
        ["map.put", id, text, 1],
        ["feed.append", id, text],
    ])
}

pub fn reads(id: &str) -> Value {
    let methods = ["get", "get", "get", "get", "members", "entries", "newest"];
    KINDS.iter().zip(methods).map(|(kind, method)| json!([format!("{kind}.{method}"), id])).collect()
}

pub fn clears(id: &str, options: Value) -> Value {
    KINDS.iter().map(|kind| json!([format!("{kind}.clear"), id, options])).collect()
}

/// What [`reads`] gives after one of [`writes`].
pub fn only(text: &str) -> Value {
    json!([text, [text], text.len(), text.len(), [text], [[text, 1]], [text]])
}

pub fn never_written() -> Value {
    json!(["undefined", [], 0, "undefined", [], [], []])
}

pub fn in_turn<const N: usize>(scripts: [Value; N]) -> Value {
    scripts.iter().flat_map(|steps| steps.as_array().unwrap()).cloned().collect()
}

#[test]
fn a_cleared_key_of_any_kind_is_as_new_and_its_id_leaves_every_disk() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} {PURGING}"));
    client.write(in_turn([writes("a secret id", "a secret"), writes("reused", "a secret")]));
    wait_until_committed(&mut client, &store_folders(&cluster), "a secret id");
    assert_eq!(client.read(reads("a secret id")), only("a secret"));

    assert_eq!(
        client.write(in_turn([clears("a secret id", Value::Null), reads("a secret id")])),
        never_written()
    );
    client.write(clears("a secret that was never written", Value::Null));
    client.write(in_turn([clears("reused", Value::Null), writes("reused", "new")]));
    let (both, expected) =
        (in_turn([reads("a secret id"), reads("reused")]), in_turn([never_written(), only("new")]));
    assert_eq!(client.read(both.clone()), expected);
    eventually("no file has it", || find(&cluster.dir(), "a secret").is_empty().then_some(()));
    assert_eq!(client.stranger().read(both.clone()), expected);
    cluster.run("down");
    cluster.up("");
    assert_eq!(client.read(both), expected);
}

#[test]
fn a_large_set_reads_in_reverse_and_copies_agree_while_clears_race_adds() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --store-memory-mb 32");
    let member = |number: u32| format!("{number:06}");
    let line = json!({"family": "set", "id": "large", "value": Vec::from_iter((0..300_000).map(member))});
    std::fs::write(cluster.scratch.path().join("set.jsonl"), line.to_string()).unwrap();
    cluster.run("import contract set.jsonl");
    let page = |after: Option<String>| json!(["set.members", "large", {"reverse": true, "limit": 2, "after": after}]);
    eventually("it is there", || (client.read(json!([["set.size", "large"]]))[0] == 300_000).then_some(()));
    let pages = json!([
        ["set.remove", "large", member(299_999)],
        page(None),
        page(Some(member(1000))),
        page(Some(member(1)))
    ]);
    assert_eq!(client.write(pages), json!([["299998", "299997"], ["000999", "000998"], ["000000"]]));

    // To read all that it had would break a limit.
    assert_eq!(client.write(json!([["set.clear", "large"], ["set.members", "large"]])), json!([[]]));
    together(4, |thread| {
        let mut client = client.stranger();
        match thread {
            0 => (0..3).for_each(|_| drop(cluster.run("verify"))),
            1 => (0..30).for_each(|_| drop(client.write(clears("large", Value::Null)))),
            _ => (0..100).for_each(|turn| drop(client.write(writes("large", &member(turn))))),
        }
    });
    cluster.run("verify");
}

#[test]
fn a_full_cluster_takes_a_clear_and_then_has_room() {
    let (_cluster, mut client) =
        Cluster::serving_with(&format!("--storage 3 --store-disk-mb 16 {}", full_disks::BRISK));
    let (mut filler, mut batches) = (client.stranger(), 0..);
    let mut await_answer = |status| {
        eventually(&format!("a write gets {status}"), || {
            let batch = batches.next()?;
            let put = |index| {
                json!(["map.put", "large", format!("{batch}/{index}"), full_disks::value(batch, index)])
            };
            try_to_write(&mut filler, &uuid_v7(SystemTime::now()), (0..25).map(put).collect())
                .filter(|it| it.0 == status)
        })
    };
    await_answer(507);
    client.write(json!([["map.clear", "large"]]));
    await_answer(200);
}

#[test]
fn a_timer_that_only_clears_runs_on_a_full_cluster() {
    const APP: &str = "import { map, mutation, query } from 'hence';
        const heap = map('heap');
        export const write = mutation((ctx, { steps }) => steps.forEach((it) => heap.put(ctx, 'all', ctx.uuid(), it)));
        export const first = query((ctx) => heap.entries(ctx, 'all', { limit: 1 }));
        export const sweep = mutation({ every: 200 }, (ctx) => heap.clear(ctx, 'all'));";
    let cluster = Cluster::unstarted();
    cluster.up(&format!("--storage 3 --store-disk-mb 16 {}", full_disks::BRISK));
    let mut client = cluster.deploy(&cluster.write_app("swept", APP));
    cluster.run("jobs swept --pause");
    let mut batches = 0..;
    eventually("the cluster is full", || {
        let batch = batches.next()?;
        let values = (0..25).map(|index| json!(full_disks::value(batch, index)));
        try_to_write(&mut client, &uuid_v7(SystemTime::now()), values.collect()).filter(|it| it.0 == 507)
    });
    cluster.run("jobs swept --resume");
    eventually("it has swept", || (client.call("first", json!({})).ok() == json!([])).then_some(()));
}
