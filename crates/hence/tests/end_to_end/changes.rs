//! `hence changes`. The client's reader is tested in `sdk/npm/test/changes.test.mjs`.

use std::collections::BTreeMap;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, fails, succeeds};

pub const APP: &str = r#"import { changes, mutation, register } from "hence";
    const posts = register("posts");
    changes("out", posts, { shards: 3 });
    export const put = mutation((ctx, all: object) => Object.entries(all).forEach(([id, value]) => posts.put(ctx, id, value)));
    export const remove = mutation((ctx, id: string) => posts.delete(ctx, id));"#;

pub fn serving() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let client = cluster.deploy(&cluster.write_app("app", APP));
    (cluster, client)
}

/// What a receiver that keeps the highest versions has after these lines.
pub fn received(lines: &str) -> Value {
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

/// The lines of one pass, which it takes out of the stream.
fn drain(cluster: &Cluster, app: &str) -> String {
    succeeds(cluster.command(&format!("changes {app} out --once --parallel 1")).args(["--", "cat"])) + "\n"
}

const DATES: &str = r#"
    export const endIn = mutation((ctx, { id, ms }: any) => posts.clear(ctx, id, { at: ctx.now() + ms }));"#;

#[test]
fn no_value_is_too_large_or_too_deep_for_a_stream_and_no_large_one_hides_an_expiry() {
    let more = r#"
        export const large = mutation((ctx, id: string) => posts.put(ctx, id, "x".repeat(7_800_000)));
        export const deep = mutation((ctx) => posts.put(ctx, "deep", JSON.parse("[".repeat(1000) + "]".repeat(1000))));
        export const expire = mutation((ctx) => ["large", "small"].forEach((id) => posts.clear(ctx, id, { at: ctx.now() - 29_000 })));"#;
    let (cluster, mut client) = crate::indexes::serving(&format!("{APP}{more}"));
    // To put so many objects takes most of a call's time.
    let objects = json!({ "family": "posts", "id": "large", "value": vec![json!({}); 2_600_000] });
    succeeds(cluster.command("import app").arg(crate::indexes::lines(&cluster, [objects])));
    client.call("large", json!("long")).ok();
    client.call("deep", json!({})).ok();
    client.call("put", json!({ "small": 1 })).ok();
    let lines = drain(&cluster, "app");
    assert_eq!(lines.lines().count(), 4);
    assert!(lines.contains(&"x".repeat(7_800_000)));
    assert!(lines.contains(&format!(r#""value":{}{}}}"#, "[".repeat(1000), "]".repeat(1000))));
    assert_eq!(lines.matches("{}").count(), 2_600_000);

    client.call("expire", json!({})).ok();
    let mut later = String::new();
    eventually("the expiries", || {
        later += &drain(&cluster, "app");
        ["large", "small"].iter().all(|id| later.contains(&format!(r#""id":"{id}"}}"#))).then_some(())
    });
}

#[test]
fn a_key_that_had_only_a_date_when_its_stream_was_built_has_a_sweep_for_that_date() {
    let (cluster, mut client) =
        crate::indexes::serving(&format!("{}{DATES}", APP.replace("changes(\"", "void (\"")));
    client.call("endIn", json!({ "id": "empty", "ms": 3_600_000 })).ok();
    succeeds(cluster.command("deploy").arg(cluster.write_app("app", &format!("{APP}{DATES}"))));
    assert_eq!(crate::index_upkeep::jobs(&cluster)["later"], 1);
}

#[test]
fn a_record_that_an_import_brings_back_and_that_is_deleted_before_the_build_does_not_stay_in_the_receiver() {
    let (cluster, mut client) = serving();
    client.call("put", json!({ "a": 1 })).ok();
    client.call("remove", json!("a")).ok();
    eventually("the sweep", || (crate::indexes::stored(&cluster, "out")[1] == json!([])).then_some(()));
    cluster.run("scale app --max 0");
    let lines =
        crate::indexes::lines(&cluster, [json!({ "family": "posts", "id": "a", "value": "imported" })]);
    succeeds(cluster.command("import app").arg(lines));
    let mut starting = cluster.command("scale app --max 2");
    // With no way to a gateway it starts the app, and cannot build.
    let mut starting =
        starting.env("HENCE_GATEWAY", "http://127.0.0.1:1").stderr(Stdio::null()).spawn().unwrap();
    let read = json!({ "name": "out", "shard": 0, "after": null, "limit": 10 });
    let mut seen = String::new();
    for shard in 0..3 {
        let mut read = read.clone();
        read["shard"] = shard.into();
        let batch = client.call("$index%2Fread", read).ok();
        for mut item in batch["items"].as_array().unwrap().clone() {
            item["version"] = batch["version"].clone();
            seen += &format!("{item}\n");
        }
        client
            .call("$index%2Fdone", json!({ "name": "out", "shard": shard, "members": batch["members"] }))
            .ok();
    }
    client.call("remove", json!("a")).ok();
    starting.kill().unwrap();
    starting.wait().unwrap();
    cluster.run("indexes app --build");
    eventually("the deletion", || {
        seen += &drain(&cluster, "app");
        (received(&seen) == json!({})).then_some(())
    });
}

#[test]
fn a_reader_that_goes_on_from_an_imported_export_misses_no_deletion_or_expiry() {
    let source = format!("{APP}{DATES}");
    let (cluster, mut client) = crate::indexes::serving(&source);
    client.call("put", json!({ "kept": 1, "swept": 2, "unswept": 3, "expired": 4, "expiring": 5 })).ok();
    let mut seen = drain(&cluster, "app");
    client.call("remove", json!("swept")).ok();
    eventually("its entry", || cluster.run("changes app out").contains("swept").then_some(()));
    cluster.run("jobs app --pause");
    client.call("remove", json!("unswept")).ok();
    client.call("endIn", json!({ "id": "expired", "ms": 0 })).ok();
    client.call("endIn", json!({ "id": "expiring", "ms": 3_600_000 })).ok();
    let out = cluster.scratch.path().join("out");
    assert!(succeeds(cluster.command("export app").arg(&out)).starts_with("Exported "));

    // By the import, the last has long expired too.
    let files =
        Vec::from_iter(out.read_dir().unwrap().map(|entry| entry.unwrap().path()).filter(|it| it.is_file()));
    for file in &files {
        let age = |line: &str| {
            let mut line: Value = serde_json::from_str(line).unwrap();
            line.get_mut("expires").map(|date| *date = 1000.into()).map(|()| line.to_string())
        };
        let text = std::fs::read_to_string(file).unwrap();
        std::fs::write(file, String::from_iter(text.lines().map(|it| age(it).unwrap_or(it.into()) + "\n")))
            .unwrap();
    }
    cluster.deploy(&cluster.write_app("copy", &source));
    cluster.run("scale copy --max 0");
    succeeds(cluster.command("import copy").args(&files));
    assert!(cluster.run("scale copy --max 2").contains("Built the index out"));
    seen += &drain(&cluster, "copy");
    assert_eq!(received(&seen), json!({ "kept": 1 }));
}

#[test]
fn an_export_in_parts_lists_no_live_record_as_gone_and_still_carries_deletions() {
    let (cluster, mut client) = serving();
    cluster.back_up();
    client.call("put", json!({ "deleted": 1 })).ok();
    let seen = drain(&cluster, "app");
    client.call("remove", json!("deleted")).ok();
    let live = Value::from_iter((0..40).map(|number| (format!("post{number}"), number)));
    client.call("put", live.clone()).ok();
    let (date, backup) = (cluster.wait_until_backed_up(), cluster.backup_folder());
    let files = Vec::from_iter((0..3).flat_map(|part| {
        cluster.run(&format!("export app out{part} --from {} --at {date} --part {part}/3", backup.display()));
        crate::offline_export::files_of_lines(&cluster.scratch.path().join(format!("out{part}")))
    }));
    let text = String::from_iter(files.iter().map(|file| std::fs::read_to_string(file).unwrap()));
    assert!(!text.lines().any(|line| line.contains(r#""gone""#) && line.contains("post")), "{text}");

    // With none of the register's lines, it is still the build that gives the deletion.
    let of_streams =
        files.iter().filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("streams"));
    for (app, files, left) in
        [("copy", Vec::from_iter(&files), live), ("empty", of_streams.collect(), json!({}))]
    {
        cluster.deploy(&cluster.write_app(app, APP));
        succeeds(cluster.command(&format!("import {app}")).args(files));
        let stopped = cluster.refuses(&format!("changes {app} out"));
        let version = stopped.rsplit(' ').next().unwrap().trim_matches(|it: char| !it.is_ascii_digit());
        cluster.run(&format!("changes {app} out --rewound {version}"));
        assert_eq!(received(&(seen.clone() + &drain(&cluster, app))), left);
    }
}

#[test]
fn a_stream_and_an_index_cannot_take_each_others_names() {
    let (cluster, _) = serving();
    let deploy = |declared: &str| {
        let source = APP
            .replace("{ changes,", "{ changes, index,")
            .replace(r#"changes("out", posts, { shards: 3 })"#, declared);
        let mut command = cluster.command("deploy");
        command.arg(cluster.write_app("app", &source));
        command
    };
    assert!(fails(&mut deploy(r#"index("out", posts, () => [])"#)).contains("another name"));
    succeeds(&mut deploy(r#"index("all", posts, () => [])"#));
    assert!(fails(&mut deploy(r#"index("out", posts, () => [])"#)).contains("another name"));
    assert!(fails(&mut deploy(r#"changes("all", posts)"#)).contains("another name"));
    cluster.run("rollback app");
}

#[test]
fn a_reader_whose_folder_has_no_key_makes_none() {
    let (cluster, _) = serving();
    let keys = cluster.run("key app --list");
    std::fs::remove_file(cluster.dir().join("keys/app")).unwrap();
    cluster.run("changes app out");
    assert_eq!(cluster.run("key app --list"), keys);
}

#[test]
fn after_a_restore_no_reader_goes_on_until_its_receiver_has_dropped_what_was_lost() {
    let (old, mut client) = serving();
    let take = |cluster: &Cluster| succeeds(cluster.command("changes app out --once").args(["--", "cat"]));
    old.back_up();
    client.call("put", json!({ "kept": 1, "edited": 1, "removed": 1 })).ok();
    let mut lines = take(&old);
    let date = old.wait_until_backed_up();
    client.call("put", json!({ "edited": 2, "new": 2 })).ok();
    client.call("remove", json!("removed")).ok();
    eventually("the receiver has what will be lost", || {
        lines += &format!("\n{}", take(&old));
        (received(&lines) == json!({ "kept": 1, "edited": 2, "new": 2 })).then_some(())
    });
    let with_another = format!("{APP} changes('later', posts);");
    old.deploy(&old.write_app("app", &with_another));
    old.wait_until_backed_up();
    crate::restores::destroy(&old);

    let (new, _) = old.restore(&client, &format!("--storage 3 --at {date}"));
    let complaint = new.refuses("changes app out --once");
    let (_, rest) = complaint.split_once("--rewound ").expect("the reader is told what to do");
    let version: u64 = rest.split('`').next().unwrap().parse().unwrap();
    assert!(new.refuses(&format!("changes app out --rewound {}", version + 1)).contains("has gone back"));
    let is_kept = |line: &&str| {
        serde_json::from_str::<Value>(line).is_ok_and(|it| it["version"].as_u64() <= Some(version))
    };
    let lines = Vec::from_iter(lines.lines().filter(is_kept)).join("\n");
    new.run(&format!("changes app out --rewound {version}"));
    assert_eq!(
        received(&format!("{lines}\n{}", take(&new))),
        json!({ "kept": 1, "edited": 1, "removed": 1 })
    );

    new.deploy(&new.write_app("app", &with_another));
    assert!(new.refuses("changes app later --once").contains("--rewound"));
}

#[test]
fn a_batch_of_long_ids_is_no_larger_than_its_reader_can_finish() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let mut client = cluster.deploy(&cluster.write_app("app", &APP.replace("shards: 3", "shards: 1")));
    for first in (0..4800).step_by(200) {
        client.call("put", Value::from_iter((first..first + 200).map(|id| (format!("{id:0900}"), 1)))).ok();
    }
    let lines = succeeds(cluster.command("changes app out --once").args(["--", "cut", "-c", "1"]));
    assert_eq!(lines.lines().count(), 4800);
}
