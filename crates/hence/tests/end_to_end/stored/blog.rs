//! Dates, indexes, a stream, routes' receipts and waiting sweeps come whole out of a folder, a backup and an export.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use super::{Facts, Receipt, assert_opens_whole, unpack};
use crate::harness::{Client, Cluster, eventually, succeeds};

const APP: &str = include_str!("../../apps/blog/index.ts");
const HOST: &str = "blog.test";
const CENTURY_MS: u64 = 3_153_600_000_000;
/// The ids that a reader of the stream had been given when the archive was made.
const RECEIVED: [&str; 6] = ["brief", "deleted", "kept", "lasting", "moved", "retired"];

fn deploy(cluster: &Cluster) -> Client {
    let client = cluster.deploy(&cluster.write_app("blog", APP));
    cluster.run(&format!("routes blog --add-host {HOST}"));
    client
}

fn post(cluster: &Cluster, path: &str, key: &str) -> (u16, Value) {
    eventually("the route has an outcome", || {
        let request =
            Client::http().build().new_agent().post(format!("{}{path}", cluster.status().gateways[0]));
        let request =
            request.header("Host", HOST).header("User-Agent", "test").header("Idempotency-Key", key);
        let (head, mut body) = request.send("body").ok()?.into_parts();
        let status = head.status.as_u16();
        (status < 500 && status != 429).then(|| (status, body.read_to_string().unwrap().into()))
    })
}

/// The last state of each record that waits in the stream.
fn drain(cluster: &Cluster) -> BTreeMap<String, Value> {
    let lines = succeeds(cluster.command("changes blog out --once").args(["--", "cat"]));
    let changes = lines.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    changes.map(|change| (change["id"].as_str().unwrap().into(), change["value"].clone())).collect()
}

/// Leaves the app's jobs paused, with a sweep waiting for each later edit and for two dates.
pub fn record(cluster: &Cluster, facts: &mut Facts) {
    let mut client = deploy(cluster);
    for (at, id) in RECEIVED.into_iter().enumerate() {
        client.call("edit", json!({"id": id, "post": {"tag": "old", "at": at}})).ok();
    }
    let mut received = BTreeMap::new();
    eventually("the reader has every post", || {
        received.extend(drain(cluster));
        (received.len() == RECEIVED.len()).then_some(())
    });
    cluster.run("jobs blog --pause");
    for edit in [
        json!({"id": "moved", "post": {"tag": "new", "at": 9}}),
        json!({"id": "deleted"}),
        json!({"id": "brief", "post": {"tag": "new", "at": 1}, "life": 10_000}),
        json!({"id": "lasting", "post": {"tag": "new", "at": 2}, "life": CENTURY_MS}),
    ] {
        client.call("edit", edit).ok();
    }
    client.call("retire", json!("retired")).ok();
    for (user, at) in [("ada", 1), ("bob", 2), ("ada", 3)] {
        client.call("like", json!({"user": user, "at": at})).ok();
    }
    let requests = [
        ("/pay/ada", "3f1c1f0e-5d0b-4c57-9a55-0d6f2b7c8e01"),
        ("/pay/ada?again", "a key that can be guessed"),
        ("/draw/ada", "3f1c1f0e-5d0b-4c57-9a55-0d6f2b7c8e02"),
        ("/draw/ada?again", "another"),
    ];
    let receipts = requests.map(|(path, key)| {
        let (status, body) = post(cluster, path, key);
        assert_eq!(status, 200, "{body}");
        Receipt { function: path.into(), key: key.into(), arguments: Value::Null, status, body }
    });
    facts.other_receipts.insert("blog".into(), receipts.into());
    facts.other_app_keys.insert("blog".into(), client.key);
    cluster.run("export blog blog-export");
}

/// A retry gets its first outcome, or 410 if `may_be_unknown`.
#[track_caller]
fn retry(cluster: &Cluster, facts: &Facts, may_be_unknown: bool) {
    for Receipt { function: path, key, body, .. } in &facts.other_receipts["blog"] {
        let (status, found) = post(cluster, path, key);
        assert!(found == *body || may_be_unknown && status == 410, "the retry of {key}: {status} {found}");
    }
}

#[track_caller]
fn assert_state(client: &mut Client) {
    client.call("edit", json!({"id": "retired", "post": {"tag": "new", "at": 0}})).ok();
    let state = json!({
        "old": ["kept"], "new": ["lasting", "moved"], "likers": ["bob", "ada"],
        "best": ["retired", "retired"], "paid": 202,
    });
    assert_eq!(client.call("state", json!({})).ok(), state);
}

#[track_caller]
fn assert_sweeps_reach_the_stream(cluster: &Cluster, is_restored: bool) {
    cluster.run("jobs blog --resume");
    let mut changes = json!({
        "brief": null, "deleted": null, "retired": null,
        "lasting": {"tag": "new", "at": 2}, "moved": {"tag": "new", "at": 9},
    });
    if is_restored {
        cluster.run("changes blog out --rewound 0");
        changes["kept"] = json!({"tag": "old", "at": 2});
    }
    let mut received = BTreeMap::new();
    eventually("the stream has every change", || {
        received.extend(drain(cluster));
        (json!(received) == changes).then_some(())
    });
    eventually("no sweep is due, and none has failed", || {
        let jobs: Value = serde_json::from_str(&cluster.run_until_it_succeeds("jobs blog --json")).ok()?;
        (json!([jobs["due"], jobs["failed"]]) == json!([0, 0])).then_some(())
    });
}

#[test]
fn a_cluster_of_424dc34a_opens_whole_before_and_after_it_is_finalised() {
    let (cluster, facts, _) = assert_opens_whole("424dc34a-blog");
    let mut client = facts.client_of("blog", &cluster);
    retry(&cluster, &facts, false);
    assert_state(&mut client);

    let routes = "import { route } from 'hence'; export const a = route.get('/:a', () => {}), b = route.get('/*b', () => {});";
    let for_level_2 = cluster.write_app("hooks", routes);
    assert!(crate::harness::fails(cluster.command("deploy").arg(&for_level_2)).contains("upgrade finalise"));
    fs::write(cluster.scratch.path().join("keys"), r#"{"exported":1,"level":2,"apps":[],"used":[]}"#)
        .unwrap();
    assert!(cluster.refuses("import contract keys").contains("upgrade finalise"));

    cluster.run_until_it_succeeds("upgrade finalise");
    cluster.deploy(&for_level_2);
    facts.assert_all(&cluster);
    retry(&cluster, &facts, false);
    assert_state(&mut client);
    assert_sweeps_reach_the_stream(&cluster, false);
    let report = succeeds(cluster.command("deploy").arg(cluster.write_app("blog", APP)));
    assert!(!report.contains("Built"), "no index has changed: {report}");
    retry(&cluster, &facts, false);
    assert_state(&mut client);
    cluster.wait_until_whole();
}

#[test]
fn an_index_has_no_reach_until_the_upgrade_is_finalised_and_is_then_built_for_a_hidden_change() {
    let (cluster, ..) = assert_opens_whole("424dc34a-blog");
    let builds = |rate: u8| {
        let app = cluster.write_app("blog", &format!("{APP}\n(Number.prototype as any).rate = {rate};"));
        succeeds(cluster.command("deploy").arg(app)).contains("Built")
    };
    assert!(!builds(1), "an executor of level 1 would take it for another index");
    cluster.run_until_it_succeeds("upgrade finalise");
    assert_eq!([1, 1, 2, 2].map(builds), [false, false, true, false]);
}

#[test]
fn a_change_that_level_1_has_missed_is_mended_by_finalising_and_a_rollback_over_it_builds_the_index() {
    let (cluster, ..) = assert_opens_whole("424dc34a-blog");
    let deploy = |method: &str| {
        let source = format!(
            r#"import {{ index, mutation, query, register }} from "hence";
            String.prototype.slug = function () {{ return this.{method}(); }};
            const tags = register("tags"), bySlug = index("bySlug", tags, (tag) => [{{ in: tag.slug() }}]);
            export const put = mutation((ctx, id) => tags.put(ctx, id, "Rust"));
            export const count = query(async (ctx) => (await bySlug.page(ctx, "Rust".slug())).items.length);"#
        );
        cluster.deploy(&cluster.write_app("tags", &source))
    };
    deploy("toUpperCase").call("put", json!("first")).ok();
    let mut client = deploy("toLowerCase");
    client.call("put", json!("second")).ok();
    cluster.run_until_it_succeeds("upgrade finalise");
    assert_eq!(client.call("count", json!({})).ok(), 2);
    assert!(cluster.run("rollback tags").contains("Built"));
    assert_eq!(client.call("count", json!({})).ok(), 2);
}

#[test]
fn a_backup_of_424dc34a_is_restored_whole() {
    let ((old, mut facts), new) = (unpack("424dc34a-blog"), Cluster::unstarted());
    succeeds(&mut new.restore_command(&old, "--storage 3"));
    facts.tokens.clear();
    facts.assert_values(&mut Client::new(new.status().gateways, "contract", facts.app_key.clone()));
    retry(&new, &facts, true);
    assert_state(&mut facts.client_of("blog", &new));
    assert_sweeps_reach_the_stream(&new, true);
    new.wait_until_whole();
}

#[test]
fn an_export_of_424dc34a_is_imported_whole() {
    let ((old, facts), new) = (unpack("424dc34a-blog"), Cluster::unstarted());
    new.up("--storage 3");
    let mut client = deploy(&new);
    let files = fs::read_dir(old.scratch.path().join("blog-export")).unwrap().map(|it| it.unwrap().path());
    new.run("scale blog --max 0");
    succeeds(
        new.command("import blog").args(files.filter(|it| it.extension().is_some_and(|it| it == "jsonl"))),
    );
    new.run("scale blog --max 1");
    new.run("indexes blog --build");
    retry(&new, &facts, true);
    assert_state(&mut client);
}
