//! No reader of a stream goes on while its receiver may have records that the cluster has lost.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::changes::{APP, received, serving};
use crate::harness::{Client, Cluster, eventually, fails, succeeds};
use crate::machines::Foreground;
use crate::offline_export::files_of_lines;
use crate::store_files::{BRISK, PURGING, flip, store_folders, wait_until_committed, wait_until_trimmed};

const NO_GATEWAY: &str = "http://127.0.0.1:1";
const LOST: &str = "a \"lost\"\nid";

fn take(cluster: &Cluster, app: &str) -> String {
    succeeds(cluster.command(&format!("changes {app} out --once")).args(["--", "cat"])) + "\n"
}

/// Leaves the app stopped.
fn import(cluster: &Cluster, app: &str, export: &Path) -> Client {
    let client = cluster.deploy(&cluster.write_app(app, APP));
    cluster.run(&format!("scale {app} --max 0"));
    succeeds(cluster.command(&format!("import {app}")).args(files_of_lines(export)));
    client
}

/// Gives a cluster whose stores have lost the record [`LOST`], and the lines that its receiver had taken before.
fn with_a_lost_record() -> (Cluster, String) {
    let (cluster, mut other) = Cluster::serving_with(&format!("{BRISK} {PURGING} --scrub-rest-s 1"));
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    client.call("put", json!({ "kept": 1, LOST: format!("value of victim{}", ".".repeat(9000)) })).ok();
    let (lines, folders) = (take(&cluster, "app"), store_folders(&cluster));
    assert!(received(&lines)[LOST].is_string());
    wait_until_committed(&mut other, &folders, "value of victim");
    wait_until_trimmed(&folders, "value of victim");
    cluster.run("down");
    folders.iter().for_each(|folder| assert!(flip(folder, "value of victim") > 0));
    (cluster, lines)
}

#[track_caller]
fn assert_is_mended_by_its_ids(cluster: &Cluster, lines: &str) {
    assert!(cluster.refuses("changes app out --once").contains("--ids FILE"));
    let write = |text: &str| fs::write(cluster.scratch.path().join("ids"), text).unwrap();
    for (text, complaint) in [("", "it has none"), ("kept\n", "JSON string")] {
        write(text);
        assert!(cluster.refuses("changes app out --ids ids").contains(complaint));
    }
    assert!(cluster.refuses("changes app out --once").contains("--ids FILE"));
    write(&format!("\u{feff}{}\r\n{}\r\n", json!("kept"), json!(LOST)));
    cluster.run("changes app out --ids ids");
    assert_eq!(received(&(lines.to_owned() + &take(cluster, "app"))), json!({ "kept": 1 }));
}

#[test]
fn a_receiver_that_lists_its_ids_is_rid_of_those_that_were_lost_and_deleted() {
    let (cluster, lines) = with_a_lost_record();
    cluster.up("");
    eventually("it is missed", || (!cluster.run("storage lost").is_empty()).then_some(()));
    crate::lost_ids::delete_lost(&cluster);
    assert_is_mended_by_its_ids(&cluster, &lines);
}

#[test]
fn a_receiver_that_lists_its_ids_is_rid_of_those_that_an_offline_export_lacks() {
    let ((old, lines), new) = (with_a_lost_record(), Cluster::unstarted());
    old.run("export app out --offline");
    new.up("--storage 3");
    import(&new, "app", &old.scratch.path().join("out"));
    new.run("scale app --max 1");
    assert_is_mended_by_its_ids(&new, &lines);
}

#[test]
fn a_stream_that_a_backup_never_knew_is_rewound_when_it_is_deployed_again() {
    let old = Cluster::unstarted();
    old.up("--storage 3");
    let mut client = old.deploy(&old.write_app("app", &APP.replace("changes(", "void (")));
    client.call("put", json!({ "kept": 1 })).ok();
    old.back_up();
    old.wait_until_backed_up();
    old.run("backup stop");
    let lines = ["app", "later"].map(|app| {
        old.deploy(&old.write_app(app, APP)).call("put", json!({ "lost": 1 })).ok();
        take(&old, app)
    });
    crate::restores::destroy(&old);

    let (new, _) = old.restore(&client, "--storage 3");
    for ((app, lines), left) in ["app", "later"].into_iter().zip(lines).zip([json!({ "kept": 1 }), json!({})])
    {
        new.deploy(&new.write_app(app, APP));
        let complaint = new.refuses(&format!("changes {app} out --once"));
        let (_, rest) = complaint.split_once("--rewound ").expect("the reader is told what to do");
        let version: u64 = rest.split('`').next().unwrap().parse().unwrap();
        let is_kept =
            |line: &&str| serde_json::from_str::<Value>(line).unwrap()["version"].as_u64() <= Some(version);
        let lines = Vec::from_iter(lines.lines().filter(is_kept)).join("\n");
        new.run(&format!("changes {app} out --rewound {version}"));
        // Only its first deploy stops it.
        new.deploy(&new.write_app(app, &format!("{APP} export const more = mutation(() => 1);")));
        assert_eq!(received(&format!("{lines}\n{}", take(&new, app))), left);
    }
}

/// Starts the stopped app `copy`, and has it delete the record `removed` before its stream is built.
fn remove_before_the_build(cluster: &Cluster, mut client: Client) {
    // With no way to a gateway it starts the app, and cannot build.
    let mut starting = cluster.command("scale copy --max 1");
    let mut starting = starting.env("HENCE_GATEWAY", NO_GATEWAY).stderr(Stdio::null()).spawn().unwrap();
    client.call("remove", json!("removed")).ok();
    starting.kill().unwrap();
    starting.wait().unwrap();
    cluster.run_until_it_succeeds("indexes copy --build");
}

#[test]
fn a_moved_stream_gives_a_deletion_that_comes_before_its_build() {
    let (cluster, mut client) = serving();
    client.call("put", json!({ "kept": 1, "removed": 1 })).ok();
    let mut lines = take(&cluster, "app");
    cluster.run("export app out");
    let client = import(&cluster, "copy", &cluster.scratch.path().join("out"));
    remove_before_the_build(&cluster, client);
    eventually("the receiver has the deletion", || {
        lines += &take(&cluster, "copy");
        (received(&lines) == json!({ "kept": 1 })).then_some(())
    });
}

/// The command is killed while it waits for another part, so that it surely misses the moment at which the import takes effect.
#[test]
#[should_panic(expected = "the receiver keeps a deleted record")]
fn known_issue_a_moved_stream_misses_an_early_deletion_if_its_import_was_killed() {
    // However slow the test is, no controller builds the stream before it does.
    let cluster = Cluster::unstarted();
    let mut up = cluster.command(&format!("up --detach --storage 3 --port {}", cluster.ports.first));
    succeeds(up.env("HENCE_GATEWAY", NO_GATEWAY));
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    let path = |name| cluster.scratch.path().join(name);
    client.call("put", json!({ "kept": 1, "removed": 1 })).ok();
    let mut lines = take(&cluster, "app");
    cluster.run("export app out");
    let client = cluster.deploy(&cluster.write_app("copy", APP));
    cluster.run("scale copy --max 0");
    let mut first = cluster.command("import copy --name move --part 0/2");
    let first = Foreground::start(first.args(files_of_lines(&path("out"))), &path("first.log"));
    eventually("it has sent all", || fs::read_to_string(path("first.log")).ok()?.find("waiting for 1 parts"));
    drop(first);
    fs::write(path("rest"), json!({ "family": "posts", "id": "more", "value": 1 }).to_string()).unwrap();
    cluster.run("import copy rest --name move --part 1/2");

    remove_before_the_build(&cluster, client);
    eventually("the stream has given all", || {
        let has_no_job = cluster.run_until_it_succeeds("jobs copy").starts_with("0 due, 0 later");
        lines += &take(&cluster, "copy");
        (has_no_job && received(&lines)["more"] == 1).then_some(())
    });
    assert_eq!(received(&lines), json!({ "kept": 1, "more": 1 }), "the receiver keeps a deleted record");
}

/// The stream is built before the command is run again, so no build will come upon its ids.
#[test]
fn a_named_import_that_is_killed_and_run_again_does_its_streams_work_and_rewinds_only_once() {
    let (cluster, mut client) = serving();
    let path = |name| cluster.scratch.path().join(name);
    client.call("put", json!({ "kept": 1, "removed": 1 })).ok();
    let mut lines = take(&cluster, "app");
    cluster.back_up();
    cluster.wait_until_backed_up();
    succeeds(cluster.command("export app out").arg("--from").arg(cluster.backup_folder()));
    // An export in parts lists an id with no record like this, if its deletion waits in the stream.
    let files = files_of_lines(&path("out"));
    for file in &files {
        let text = fs::read_to_string(file).unwrap();
        let is_left = |line: &&str| !(line.starts_with(r#"{"family""#) && line.contains("removed"));
        fs::write(file, Vec::from_iter(text.lines().filter(is_left)).join("\n")).unwrap();
    }

    cluster.deploy(&cluster.write_app("copy", APP));
    let part = || cluster.command("import copy --name move --part 0/2");
    let first = Foreground::start(part().args(&files), &path("first.log"));
    eventually("its part has ended", || {
        fs::read_to_string(path("first.log")).ok()?.find("waiting for 1 parts")
    });
    drop(first);
    fs::write(path("rest"), json!({ "family": "posts", "id": "more", "value": 1 }).to_string()).unwrap();
    cluster.run("import copy rest --name move --part 1/2");
    cluster.run_until_it_succeeds("indexes copy --build");
    assert!(cluster.refuses("changes copy out --once").contains("--rewound"));
    cluster.run("changes copy out --rewound 0");

    assert!(succeeds(part().args(&files)).contains("done already"));
    eventually("the receiver has the deletion", || {
        lines += &take(&cluster, "copy");
        (received(&lines) == json!({ "kept": 1, "more": 1 })).then_some(())
    });
    fs::write(path("other"), r#"{"exported":1,"stream":{"name":"out","kept":["foreign"]}}"#).unwrap();
    assert!(fails(part().arg("other")).contains("other lines"));
    assert!(fails(part().arg("-").stdin(Stdio::null())).contains("other lines"));
}

#[test]
#[should_panic(expected = "its reader goes on")]
fn known_issue_a_stream_is_not_rewound_if_it_is_first_deployed_after_an_import_from_a_backup() {
    let (cluster, mut client) = serving();
    client.call("put", json!({ "kept": 1 })).ok();
    cluster.back_up();
    cluster.wait_until_backed_up();
    succeeds(cluster.command("export app out").arg("--from").arg(cluster.backup_folder()));
    client.call("put", json!({ "lost": 1 })).ok();
    eventually("the receiver is ahead of the export", || {
        (received(&take(&cluster, "app"))["lost"] == 1).then_some(())
    });

    cluster.deploy(&cluster.write_app("copy", &APP.replace("changes(", "void (")));
    succeeds(cluster.command("import copy").args(files_of_lines(&cluster.scratch.path().join("out"))));
    cluster.deploy(&cluster.write_app("copy", APP));
    let reader = cluster.command("changes copy out --once").output().unwrap();
    assert!(String::from_utf8_lossy(&reader.stderr).contains("--rewound"), "its reader goes on");
}

#[test]
fn a_stream_from_a_backup_stays_rewound_through_exports() {
    let (cluster, _) = serving();
    cluster.back_up();
    cluster.wait_until_backed_up();
    succeeds(cluster.command("export app first").arg("--from").arg(cluster.backup_folder()));
    for (app, export, next) in [("copy", "first", "second"), ("moved", "second", "third")] {
        import(&cluster, app, &cluster.scratch.path().join(export));
        cluster.run(&format!("export {app} {next}"));
        cluster.run(&format!("scale {app} --max 1"));
        assert!(cluster.refuses(&format!("changes {app} out --once")).contains("--rewound"));
    }
}

#[test]
fn an_import_rewinds_a_stream_that_is_newer_than_its_backup_and_a_repeat_or_an_abort_leaves_streams_alone() {
    let (cluster, mut client) = serving();
    client.call("put", json!({ "kept": 1 })).ok();
    cluster
        .deploy(&cluster.write_app("early", &APP.replace("changes(", "void (")))
        .call("put", json!({ "kept": 1 }))
        .ok();
    cluster.back_up();
    cluster.wait_until_backed_up();
    succeeds(cluster.command("export early old").arg("--from").arg(cluster.backup_folder()));
    cluster.run("export app whole");
    let files = |name: &str| files_of_lines(&cluster.scratch.path().join(name));

    cluster.deploy(&cluster.write_app("copy", APP));
    fs::write(cluster.scratch.path().join("bad"), "bad").unwrap();
    fails(cluster.command("import copy").args(files("whole")).arg("bad"));
    // It may have given up by itself.
    cluster.command("import copy --abort").output().unwrap();
    assert_eq!(take(&cluster, "copy").trim(), "");

    succeeds(cluster.command("import copy").args(files("old")));
    assert!(cluster.refuses("changes copy out --once").contains("--rewound"));
    cluster.run("changes copy out --rewound 0");
    assert!(succeeds(cluster.command("import copy").args(files("old"))).contains("Nothing is left"));
    assert_eq!(received(&take(&cluster, "copy")), json!({ "kept": 1 }));
}
