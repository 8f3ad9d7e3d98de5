//! `hence changes`. The client's reader is tested in `sdk/npm/test/changes.test.mjs`.

use std::collections::BTreeMap;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, fails, succeeds};

const APP: &str = r#"import { changes, mutation, register } from "hence";
    const posts = register("posts");
    changes("out", posts, { shards: 3 });
    export const put = mutation((ctx, all: object) => Object.entries(all).forEach(([id, value]) => posts.put(ctx, id, value)));
    export const remove = mutation((ctx, id: string) => posts.delete(ctx, id));"#;

fn serving() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let client = cluster.deploy(&cluster.write_app("app", APP));
    (cluster, client)
}

/// What a receiver that keeps the highest versions has after these lines.
fn received(lines: &str) -> Value {
    let mut changes =
        Vec::from_iter(lines.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok()));
    changes.sort_by_key(|change| change["version"].as_u64().unwrap());
    let states = BTreeMap::from_iter(changes.iter().map(|it| (it["id"].as_str().unwrap(), it.get("value"))));
    Value::from_iter(states.into_iter().filter_map(|(id, value)| Some((id, value?.clone()))))
}

#[test]
fn a_batch_stays_in_the_stream_until_a_program_has_taken_it() {
    let (cluster, mut client) = serving();
    let mut posts =
        Value::from_iter((0..40).map(|number| (format!("post \"{number}\"\n"), json!({ "n": number }))));
    posts["null"] = Value::Null;
    client.call("put", posts.clone()).ok();
    // These do not fit in one answer.
    for id in ["a", "b", "c", "d"] {
        posts[id] = id.repeat(2_500_000).into();
        client.call("put", json!({ id: posts[id] })).ok();
    }
    let changes = |words: &str| cluster.command(&format!("changes app out {words}"));
    assert!(received(&succeeds(&mut changes("--limit 4"))) == posts);
    let complaint = fails(changes("").args(["--", "sh", "-c", "cat > /dev/null; exit 3"]));
    assert!(complaint.contains("stays in the stream"), "{complaint}");
    assert!(fails(changes("").args(["--", "/no/such/program"])).contains("cannot run"));

    let taken = ["0,2", "1"].map(|shards| {
        succeeds(changes(&format!("--once --parallel 1 --shards {shards}")).args(["--", "cat"]))
    });
    assert!(received(&taken.join("\n")) == posts && taken.iter().all(|lines| !lines.is_empty()));
    assert_eq!(succeeds(&mut changes("")), "");
    assert!(fails(&mut changes("--shards 3")).contains("are 0 to 2"));
    assert!(cluster.refuses("changes app ou").contains("no stream of changes named"));
}

#[test]
fn a_reader_follows_puts_and_deletes_until_it_is_stopped() {
    let (cluster, mut client) = serving();
    let path = cluster.scratch.path().join("lines");
    let mut command = cluster.command("changes app out --parallel 1");
    command.args(["--", "cat"]);
    let mut reader =
        command.stdin(Stdio::null()).stdout(std::fs::File::create(&path).unwrap()).spawn().unwrap();
    let comes_to = |posts: Value| {
        eventually("the changes", || {
            (received(&std::fs::read_to_string(&path).unwrap()) == posts).then_some(())
        })
    };
    client.call("put", json!({ "a": 1, "b": 2 })).ok();
    comes_to(json!({ "a": 1, "b": 2 }));
    cluster.nodes("gateway")[0].kill();
    client.call("remove", json!("a")).ok();
    client.call("put", json!({ "b": 3 })).ok();
    comes_to(json!({ "b": 3 }));
    reader.kill().unwrap();
    reader.wait().unwrap();
}

#[test]
fn a_stream_keeps_its_number_of_shards_even_through_code_without_it() {
    let (cluster, mut client) = serving();
    let deploy = |from: &str, to: &str| {
        let mut command = cluster.command("deploy");
        command.arg(cluster.write_app("app", &APP.replace(from, to)));
        command
    };
    client.call("put", json!({ "a": 1, "b": 2, "c": 3, "d": 4 })).ok();
    assert!(fails(&mut deploy("shards: 3", "shards: 4")).contains("shards of out from 3 to 4"));
    assert!(!cluster.run("indexes app").contains("not built"));
    succeeds(&mut deploy(r#""out", posts, { shards: 3 }"#, r#""wider", posts, { shards: 4 }"#));
    assert!(fails(&mut deploy("shards: 3", "shards: 2")).contains("shards of out from 3 to 2"));
    cluster.run("rollback app");
    assert_eq!(cluster.run("changes app out --shards 0,1,1,2,0").lines().count(), 4);
}
