//! Queries that wait for a change, one at a time and in batches.

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, Waiting, eventually};

const SOURCE: &str = r#"
import { AppError, counter, memo, mutation, query } from "hence";
const counts = counter("counts"), VERSION = 1;
export const add = mutation((ctx, ids) => ids.forEach((id) => counts.add(ctx, id, 1)));
export const count = query((ctx, id) => counts.get(ctx, id));
const remembered = memo((ctx, id) => counts.get(ctx, id));
export const byMemo = query((ctx, id) => remembered.get(ctx, id));
export const byCallees = query((ctx, ids) => Promise.all(ids.map((id) => ctx.call(count, id, { affinity: id }))));
export const atLeast = query(async (ctx, [id, least]) => {
  if ((await counts.get(ctx, id)) < least) throw new AppError("too few");
  return "enough";
});
export const version = query(() => VERSION);
export const many = query(async (ctx, [from, keys]) => {
  await counts.getMany(ctx, Array.from({ length: keys }, (_, id) => `${from + id}`));
});
export const manyUnless = query(async (ctx, id) => (await counts.get(ctx, id)) || ctx.call(many, [0, 10_001]));
export const large = query(() => "x".repeat(4_000_000));
"#;

fn serving() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let client = cluster.deploy(&cluster.write_app("live", SOURCE));
    (cluster, client)
}

#[test]
fn a_call_waits_until_its_outcome_differs_however_it_read_the_key() {
    let (cluster, mut client) = serving();
    cluster.run("scale live --min 3");
    cluster.wait_for_executors(3);
    let digest = client.live("count", "300000", "", json!("a")).header("Hence-Digest").to_owned();
    for _ in 0..client.gateways.len() {
        let same = client.live("count", "30", &digest, json!("a"));
        assert_eq!((same.status, same.header("Hence-Digest")), (204, &*digest));
        client.call("byMemo", json!("a")).ok();
    }

    let ids = json!(["a", "b", "c", "d", "e", "f"]);
    let queries =
        [("count", json!("a")), ("byMemo", json!("a")), ("byCallees", ids), ("atLeast", json!(["a", 2]))];
    let [direct, by_memo, by_callees, thrown] =
        queries.map(|(name, args)| Waiting::begin(&client, name, args));
    cluster.await_waits(4);
    client.call("add", json!(["a"])).ok();
    let answers = [direct, by_memo, by_callees].map(|waiting| waiting.answer().ok());
    assert_eq!(answers, [json!(1), json!(1), json!([1, 0, 0, 0, 0, 0])]);
    client.call("add", json!(["a"])).ok();
    assert_eq!(thrown.answer().ok(), "enough");
}

#[test]
fn waits_outlast_executors_and_relays_and_follow_imports_and_deploys() {
    let (cluster, mut client) = serving();
    cluster.run("scale live --idle-s 1");
    let [idle, killed, moved, imported] =
        ["a", "b", "c", "d"].map(|id| Waiting::begin(&client, "count", json!(id)));
    let deployed = Waiting::begin(&client, "version", json!({}));
    cluster.await_waits(5);

    // So they run nothing.
    cluster.wait_for_executors(0);
    eventually("the caches are empty", || (cluster.total("cache.cached_keys") == 0.0).then_some(()));
    client.call("add", json!(["a"])).ok();
    assert_eq!(idle.answer().ok(), 1);

    cluster.run("scale live --min 3 --max 3");
    cluster.wait_for_executors(3);
    cluster.nodes("executor").iter().for_each(|executor| executor.kill());
    client.call("add", json!(["b"])).ok();
    assert_eq!(killed.answer().ok(), 1);

    for relay in cluster.nodes("relay") {
        relay.kill();
        eventually("it is down", || cluster.nodes("relay").iter().all(|it| it.id != relay.id).then_some(()));
        cluster.run(&format!("node start {}", relay.id));
        client.call("add", json!(["other"])).ok();
    }
    client.call("add", json!(["c"])).ok();
    assert_eq!(moved.answer().ok(), 1);

    std::fs::write(cluster.scratch.path().join("lines"), r#"{"family":"counts","id":"d","value":7}"#)
        .unwrap();
    cluster.run("import live lines");
    assert_eq!(imported.answer().ok(), 7);

    cluster.deploy(&cluster.write_app("live", &SOURCE.replace("VERSION = 1", "VERSION = 2")));
    assert_eq!(deployed.answer().ok(), 2);
}

#[test]
fn a_batchs_results_advance_together_and_reach_the_last_write() {
    let (_cluster, mut client) = serving();
    let ids = Vec::from_iter((0..40).map(|id| id.to_string()));
    let mut queries = Value::from_iter(ids.iter().map(|id| json!({ "function": "count", "args": id })));
    let (mut writer, mut shown) = (client.clone(), -1);
    std::thread::scope(|scope| {
        scope.spawn(|| (0..200).for_each(|_| drop(writer.call("add", json!(ids)).ok())));
        while shown < 200 {
            let items = client.watch("300000", queries.clone()).ok();
            let count = items[0]["result"].as_i64().unwrap();
            assert!(std::mem::replace(&mut shown, count) < count);
            for (query, item) in queries.as_array_mut().unwrap().iter_mut().zip(items.as_array().unwrap()) {
                assert_eq!(item["result"], count, "{items}");
                query["unless"] = item["digest"].clone();
            }
        }
    });
    assert_eq!(client.watch("20", queries.clone()).status, 204);
    client.call("add", json!(["1"])).ok();
    let items = client.watch("0", queries).ok();
    assert_eq!(json!([items[0], items[1]["result"], items[2]]), json!([null, 201, null]));
}

#[test]
fn what_is_past_a_limit_is_refused_and_one_querys_trouble_is_its_own() {
    let (_cluster, mut client) = serving();
    for (function, wait, args, complaint) in [
        ("count", "300001", json!("a"), "300,000"),
        ("count", "soon", json!("a"), "300,000"),
        ("add", "10", json!(["a"]), "a mutation"),
        ("many", "10", json!([0, 10_001]), "10,000 keys"),
    ] {
        let answer = client.live(function, wait, "", args);
        assert!(answer.status == 400 && answer.body.to_string().contains(complaint), "{answer:?}");
    }
    let query = |function: &str, args: Value| json!({ "function": function, "args": args });
    for (batch, complaint) in [
        (json!([]), "1 to 256"),
        (vec![query("version", json!({})); 257].into(), "1 to 256"),
        (json!([{ "name": "count" }]), "unknown field `name`"),
        (vec![query("large", json!({})); 5].into(), "16 MiB"),
        (Value::from_iter((0..6).map(|n| query("many", json!([n * 9000, 9000])))), "50,000"),
    ] {
        let answer = client.watch("0", batch);
        assert!(answer.status == 400 && answer.body.to_string().contains(complaint), "{answer:?}");
    }

    let functions =
        [("absent", json!({})), ("add", json!(["a"])), ("atLeast", json!(["a", 1])), ("count", json!("a"))];
    let batch = json!(functions.map(|(function, args)| query(function, args)));
    let items = client.watch("0", batch.clone()).ok();
    let got = json!([
        items[0]["error"]["status"],
        items[1]["error"]["status"],
        items[2]["error"]["data"],
        items[3]["result"]
    ]);
    assert_eq!(got, json!([404, 400, "too few", 0]));
    assert_eq!(
        Client { token: "junk".into(), ..client.clone() }.watch("0", batch.clone()).body["code"],
        "bad_token"
    );
    assert_eq!(Client { key: "junk".into(), ..client }.watch("0", batch).status, 401);
}

#[test]
fn a_query_that_was_refused_for_its_keys_is_answered_once_it_reads_fewer() {
    let (cluster, mut client) = serving();
    let mut batch = json!([{ "function": "manyUnless", "args": "a" }]);
    let refused = client.watch("0", batch.clone()).ok();
    assert_eq!(refused[0]["error"]["code"], "too_many_keys");
    batch[0]["unless"] = refused[0]["digest"].clone();
    let waiting = Waiting::batch(&client, batch);
    cluster.await_waits(1);
    client.call("add", json!(["a"])).ok();
    assert_eq!(waiting.answer().ok()[0]["result"], 1);
}

#[test]
fn a_gateway_that_cannot_hear_of_changes_ends_its_waits() {
    let (cluster, mut client) = serving();
    let digest = client.live("count", "0", "", json!("a")).header("Hence-Digest").to_owned();
    let headers = [("Hence-Wait", "300000"), ("Hence-Unless", &*digest)];
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| client.request("call/count", &headers, br#""a""#));
        eventually("it waits", || {
            (cluster.total("gateway.waits") > 0.0 || waiting.is_finished()).then_some(())
        });
        cluster.nodes("controller").iter().for_each(|controller| controller.kill());
        assert_eq!(waiting.join().unwrap().unwrap().status, 503);
    });
}
