//! `hence export`, from a cluster that is serving or from its backup.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use itertools::Itertools;
use serde_json::{Value, json};

use crate::backups::assert_says;
use crate::harness::{Cluster, Tallies, eventually, has_namespace, succeeds};
use crate::offline_export::files_of_lines;
use crate::restores::{destroy, read_every_kind, write_every_kind};

/// The value of each line of a new export, by its family and id. No key may have two.
#[track_caller]
pub fn export(cluster: &Cluster, app: &str, name: &str) -> BTreeMap<String, Value> {
    cluster.run(&format!("export {app} {name}"));
    values_in(&files_of_lines(&cluster.scratch.path().join(name)))
}

#[track_caller]
fn values_in(files: &[PathBuf]) -> BTreeMap<String, Value> {
    let text = String::from_iter(files.iter().map(|file| fs::read_to_string(file).unwrap()));
    let mut values = BTreeMap::new();
    for line in text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        if let Some((family, id)) = line["family"].as_str().zip(line["id"].as_str()) {
            assert_eq!(values.insert(format!("{family}/{id}"), line["value"].clone()), None, "{line}");
        }
    }
    values
}

#[test]
fn it_is_one_snapshot_with_every_acknowledged_write_though_stores_die() {
    let (cluster, mut client) = Cluster::serving_with("--storage 5 --ledgers 2");
    write_every_kind(&mut client, 1);
    let mut last = String::new();
    Tallies::during(&client.stranger(), || {
        for round in 1..=6 {
            if round % 3 == 0 {
                cluster.wait_until_whole();
                cluster.nodes("store")[0].kill();
            }
            client.write((0..20).map(|id| json!(["counter.add", format!("round-{id}"), 1])).collect());
            last = format!("out-{round}");
            let values = export(&cluster, "contract", &last);
            (0..20).for_each(|id| assert_eq!(values[&format!("counter/round-{id}")], round));
            for (key, tally) in values.iter().filter(|(key, _)| key.contains("tally")) {
                assert_eq!(values[&key.replace("tally", "twin")], *tally, "a request is there in part");
            }
        }
    });

    let (new, new_client) = Cluster::serving_with("--storage 3");
    succeeds(new.command("import contract").args(files_of_lines(&cluster.scratch.path().join(last))));
    assert!(read_every_kind(&new_client) == read_every_kind(&client));
    assert!(Tallies::counts(&new_client).iter().any(|&count| count > 0));
}

#[test]
fn parts_from_a_backup_need_no_cluster_and_are_together_the_export_of_their_date() {
    let (old, mut client) = Cluster::serving_with("--storage 3 --ledgers 2");
    write_every_kind(&mut client, 1);
    old.back_up();
    write_every_kind(&mut client, 2);
    let (values, date) = (read_every_kind(&client), old.wait_until_backed_up());
    let expected = export(&old, "contract", "expected");
    write_every_kind(&mut client, 3);
    let latest = export(&old, "contract", "expected-latest");
    old.wait_until_backed_up();
    destroy(&old);

    let files_of = |name: &str, options: &str| {
        old.run(&format!("export contract {name} --from {} {options}", old.backup_folder().display()));
        files_of_lines(&old.scratch.path().join(name))
    };
    assert!(values_in(&files_of("latest", "")) == latest && latest != expected);
    let files =
        [0, 1, 2].map(|part| files_of(&format!("part-{part}"), &format!("--at {date} --part {part}/3")));
    assert!(files.iter().all(|files| !values_in(files).is_empty()));
    assert!(values_in(&files.concat()) == expected);
    assert!(files.iter().flatten().map(|file| file.file_name()).all_unique());
    assert_says(
        old.refuses(&format!("export unknown none --from {}", old.backup_folder().display())),
        "there is no app",
    );

    let (new, new_client) = Cluster::serving_with("--storage 3");
    succeeds(new.command("import contract").args(files.concat()));
    assert!(read_every_kind(&new_client) == values);
}

#[test]
fn a_key_that_expired_while_nothing_was_written_is_left_out_of_a_backups_export() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let source = "import { mutation, query, register } from 'hence';
        const codes = register('codes');
        export const issue = mutation((ctx, { id, life }) => {
          codes.put(ctx, id, 1), codes.clear(ctx, id, { at: ctx.now() + life });
        });
        export const has = query(async (ctx, id) => (await codes.get(ctx, id)) !== undefined);";
    let mut client = cluster.deploy(&cluster.write_app("app", source));
    cluster.back_up();
    client.call("issue", json!({"id": "lasting", "life": 3_600_000})).ok();
    client.call("issue", json!({"id": "brief", "life": 3000})).ok();
    eventually("it expires", || (client.call("has", json!("brief")).ok() == false).then_some(()));
    let date = cluster.wait_until_backed_up();
    cluster.wait_until_backed_up();
    let report =
        cluster.run(&format!("export app out --from {} --at {date}", cluster.backup_folder().display()));
    assert_says(report, "Exported 1 keys");
}

#[test]
fn it_has_one_apps_keys_and_replaces_nothing() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    write_every_kind(&mut client, 1);
    let source = "import { counter, mutation } from 'hence';
        const counts = counter('counter');
        export const add = mutation((ctx) => counts.add(ctx, 'own', 1));";
    let mut other = cluster.deploy(&cluster.write_app("other", source));
    assert_eq!(export(&cluster, "other", "none"), BTreeMap::new());
    other.call("add", json!({})).ok();
    fs::create_dir(cluster.scratch.path().join("out")).unwrap();
    assert_eq!(export(&cluster, "other", "out"), [("counter/own".into(), json!(1))].into());
    assert_says(cluster.refuses("export contract out"), "exists already");
    assert_says(cluster.refuses("export unknown second"), "there is no app");
}

#[test]
fn it_follows_a_link_and_says_what_to_name_in_a_volume() {
    if !has_namespace("--mount", "online_export::it_follows_a_link_and_says_what_to_name_in_a_volume") {
        return;
    }
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
    client.write(json!([["counter.add", "a", 1]]));
    let path = |name| cluster.scratch.path().join(name);
    ["folder", "volume"].into_iter().for_each(|name| fs::create_dir(path(name)).unwrap());
    std::os::unix::fs::symlink(path("folder"), path("link")).unwrap();
    assert_eq!(export(&cluster, "contract", "link")["counter/a"], 1);

    succeeds(Command::new("mount").arg("--bind").args([path("volume"), path("volume")]));
    assert_says(cluster.refuses("export contract volume"), "name a new folder in it");
    assert_eq!(export(&cluster, "contract", "volume/export")["counter/a"], 1);
    succeeds(Command::new("umount").arg(path("volume")));
}

#[test]
fn an_export_with_raw_numbers_is_imported_with_all_their_digits() {
    let source = "import { mutation, register } from 'hence';
        const values = register('values');
        export const put = mutation((ctx) => values.put(ctx, 'a', ['1e999', '9007199254740993', '-0', '1.50'].map(JSON.rawJSON)));";
    let (cluster, _) = Cluster::serving();
    cluster.deploy(&cluster.write_app("raw", source)).call("put", json!({})).ok();
    cluster.run("export raw out");
    cluster.deploy(&cluster.write_app("copy", source));
    succeeds(cluster.command("import copy").args(files_of_lines(&cluster.scratch.path().join("out"))));
    assert_eq!(cluster.run("state copy values a"), "[1e999,9007199254740993,-0,1.50]");
}

#[test]
fn the_export_of_a_stopped_app_waits_for_its_last_calls() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --request-limit-s 600 --history-s 700");
    let executor = cluster.nodes("executor").remove(0);
    executor.freeze();
    cluster.run("scale contract --max 0");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(2));
            executor.signal(libc::SIGCONT);
        });
        cluster.run("export contract out");
        assert!(
            !std::path::Path::new(&format!("/proc/{}", executor.pid.unwrap())).exists(),
            "it has not waited"
        );
    });
}
