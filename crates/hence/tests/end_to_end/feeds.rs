//! Ordered feeds.

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, succeeds, together};

fn deploy(cluster: &Cluster, options: &str) -> Client {
    let source = format!(
        "import {{ feed, memo, mutation, query }} from 'hence';
        const scores = feed('scores', {options});
        const best = memo((ctx, id) => scores.newest(ctx, id, 3));
        export const add = mutation((ctx, {{ id, entries }}) => {{
            for (const entry of entries) scores.append(ctx, id, entry);
            return scores.newest(ctx, id, 3);
        }});
        export const read = query(async (ctx, id) =>
            ({{ all: await scores.newest(ctx, id), best: await best.get(ctx, id), size: await scores.size(ctx, id) }}));
        export const merge = query((ctx, {{ ids, limit, ...options }}) => scores.mergeNewest(ctx, ids, limit, options));"
    );
    cluster.deploy(&cluster.write_app("app", &source))
}

fn start() -> Cluster {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    cluster
}

fn add(client: &mut Client, id: &str, entries: Value) -> Value {
    client.call("add", json!({"id": id, "entries": entries})).ok()
}

#[track_caller]
fn holds(client: &Client, id: &str, all: Value) {
    let entries = all.as_array().unwrap();
    let expected = json!({"all": all, "best": entries[..entries.len().min(3)], "size": entries.len()});
    let mut stranger = client.stranger();
    eventually("the feed has its entries", || {
        (stranger.call("read", json!(id)).ok() == expected).then_some(())
    });
}

#[test]
fn an_ordered_feed_keeps_its_greatest_whatever_the_order_of_commits() {
    let cluster = start();
    let mut client = deploy(&cluster, "{ keep: 30, ordered: true }");
    together(4, |writer| {
        let mut client = client.stranger();
        for number in (0..100).skip(writer).step_by(4) {
            let best: Vec<u32> =
                serde_json::from_value(add(&mut client, "a", json!([number * 37 % 100]))).unwrap();
            assert!(best.is_sorted_by(|a, b| a > b), "{best:?}");
        }
    });
    holds(&client, "a", (70..100).rev().collect());

    add(&mut client, "b", json!([9, "a\"", null, "a#", 10, "a", {"at": 1}, 10, -1.5, "a b"]));
    let mixed = json!(["a#", "a\"", "a b", "a", 10, 10, 9, -1.5, {"at": 1}, null]);
    holds(&client, "b", mixed.clone());
    assert_eq!(
        client.call("merge", json!({"ids": ["a", "b"], "limit": 3, "below": "a b"})).ok(),
        json!(["a", 99, 98])
    );

    // The order of their JSON is not that of their field.
    add(&mut client, "c", (1..13).map(|at| json!({"at": at})).collect());
    assert_eq!(
        client.call("merge", json!({"ids": ["c"], "limit": 2, "by": "at"})).ok(),
        json!([{"at": 12}, {"at": 11}])
    );

    cluster.run("down");
    cluster.up("");
    cluster.run_until_it_succeeds("verify");
    holds(&client, "a", (70..100).rev().collect());
    holds(&client, "b", mixed);
}

#[test]
fn a_merge_of_many_ordered_feeds_rules_out_only_what_cannot_count() {
    let cluster = start();
    let mut client = deploy(&cluster, "{ ordered: true }");
    let entries: [fn(u32) -> Value; 4] = [
        |number| json!(number),
        |number| json!(format!("{number:02}")),
        |number| json!(format!("a start that they all share {number:02}")),
        |number| json!(format!("\"{number:02}")),
    ];
    for (form, entry) in entries.into_iter().enumerate() {
        // Each top is that of three feeds, and every fifth feed is empty.
        let numbers =
            |feed: u32| if feed.is_multiple_of(5) { vec![] } else { vec![feed / 3 * 3, feed / 3, feed / 2] };
        let ids = Vec::from_iter((0..90).map(|feed| format!("{form}.{feed}")));
        (0..)
            .zip(&ids)
            .for_each(|(feed, id)| _ = add(&mut client, id, numbers(feed).into_iter().map(entry).collect()));
        let all = std::collections::BTreeSet::from_iter((0..90).flat_map(numbers).chain([80]));
        for limit in [40, 1, 2, 7, 20, 40] {
            let merged = client
                .call("merge", json!({"ids": ids, "limit": limit, "with": [entry(80)], "dense": true}))
                .ok();
            assert_eq!(merged, all.iter().rev().take(limit).copied().map(entry).collect::<Value>());
        }
    }
}

#[test]
fn a_feed_becomes_ordered_with_no_loss() {
    let cluster = start();
    let mut client = deploy(&cluster, "{ keep: 12 }");
    let entries = json!([50, 11, 7, 3, 9, 1, 8, 2, 6, 4, 10, 5]);
    for id in ["read", "written"] {
        assert_eq!(add(&mut client, id, entries.clone()), json!([5, 10, 4]));
    }
    let mut client = deploy(&cluster, "{ keep: 12, ordered: true }");
    holds(&client, "read", json!([50, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1]));
    assert_eq!(add(&mut client, "written", json!([20, 0])), json!([50, 20, 11]));
    holds(&client, "written", json!([50, 20, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2]));

    let mut client = deploy(&cluster, "{ keep: 13 }");
    assert_eq!(add(&mut client, "written", json!([0])), json!([0, 50, 20]));
    cluster.run_until_it_succeeds("verify");
}

#[test]
fn an_import_keeps_the_greatest_and_an_export_gives_them_back() {
    let cluster = start();
    let mut client = deploy(&cluster, "{ keep: 4, ordered: true }");
    let long = "x".repeat(100_000);
    let lines = [json!([7, 1, long, 3]), (0..6).rev().collect()]
        .map(|it| json!({"family": "scores", "id": "a", "value": it}));
    std::fs::write(cluster.scratch.path().join("lines"), format!("{}\n{}\n", lines[0], lines[1])).unwrap();
    cluster.run("import app lines");
    holds(&client, "a", json!([long, 7, 5, 4]));
    add(&mut client, "a", json!([6]));
    cluster.run("export app out");
    add(&mut client, "a", json!([8]));
    let files = std::fs::read_dir(cluster.scratch.path().join("out")).unwrap().map(|it| it.unwrap().path());
    succeeds(
        cluster.command("import app").args(files.filter(|it| it.extension().is_some_and(|it| it == "jsonl"))),
    );
    holds(&client, "a", json!([long, 7, 6, 5]));
}
