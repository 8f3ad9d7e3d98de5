//! A command that has to do with the backup succeeds only if it has done what it names, and changes nothing else.

use std::fs;
use std::time::Duration;

use hence_backup::format::Options;
use hence_backup::storage::Folder;
use serde_json::json;

use crate::backups::assert_says;
use crate::harness::{Client, Cluster};
use crate::restores::destroy;

fn add(client: &mut Client) {
    client.write(json!([["counter.add", "n", 1]]));
}

#[track_caller]
fn assert_restores(cluster: &Cluster, client: &Client, adds: u32) {
    let (_new, mut client) = cluster.restore(client, "--storage 3");
    assert_eq!(client.read(json!([["counter.get", "n"]])), json!([adds]));
}

#[test]
fn an_option_that_is_left_out_keeps_its_value_even_after_a_stop() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    cluster.run("backup start backup --keep-s 7776000");
    cluster.run("backup start backup --hold-mb 2");
    cluster.run("backup stop");
    cluster.run("backup start backup --renew-s 500");
    let last = hence_backup::last_commit(std::sync::Arc::new(Folder::new(cluster.backup_folder())));
    let [keep, renew_after] = [7_776_000, 500].map(Duration::from_secs);
    assert_eq!(last.unwrap().unwrap().options, Some(Options { keep, renew_after, hold_bytes: 2 << 20 }));
}

#[test]
fn start_takes_a_folder_with_the_draft_that_an_interrupted_one_left() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    fs::create_dir(cluster.backup_folder()).unwrap();
    fs::write(cluster.backup_folder().join(".unfinished-Ab12Cd"), "hence-backup").unwrap();
    assert_says(cluster.run("backup start backup"), "Backing up to");
}

#[test]
fn stop_leaves_a_backup_running_that_lacks_writes() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    let (folder, away) = (cluster.backup_folder(), cluster.scratch.path().join("away"));
    cluster.back_up();
    fs::rename(&folder, &away).unwrap();
    add(&mut client);
    assert_says(cluster.refuses("backup stop"), "is left running");
    fs::rename(&away, &folder).unwrap();
    cluster.run("backup stop");
    assert_restores(&cluster, &client, 1);
}

#[test]
fn down_waits_for_the_backup() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    add(&mut client);
    destroy(&cluster);
    assert_restores(&cluster, &client, 1);
}

#[test]
fn down_fails_if_the_backup_lacks_writes_until_that_is_stopped_by_force() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    fs::rename(cluster.backup_folder(), cluster.scratch.path().join("away")).unwrap();
    add(&mut client);
    assert_says(cluster.refuses("down"), "is stopped, but its backup lacks the latest writes");
    cluster.up("");
    assert_says(cluster.run("backup stop --force"), "Stopped");
    cluster.run("down");
}

#[test]
fn a_key_stays_revoked_in_a_restore_of_an_earlier_date() {
    let (old, client) = Cluster::serving_with("--storage 3");
    let key = old.run("key contract --new");
    let listed = old.run("key contract --list");
    let label =
        listed.lines().filter_map(|line| line.split_whitespace().next()).find(|it| key.contains(it)).unwrap();
    old.back_up();
    let date = old.wait_until_backed_up();
    old.run(&format!("key contract --revoke {label}"));
    old.run("backup stop");

    let (_new, mut kept) = old.restore(&client, &format!("--storage 3 --at {date}"));
    add(&mut kept);
    assert_eq!(Client { key, ..kept.stranger() }.call("read", json!({"steps": []})).status, 401);
}

#[test]
fn nothing_is_deleted_that_the_backup_could_not_bring_back() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    fs::rename(cluster.backup_folder(), cluster.scratch.path().join("away")).unwrap();
    assert_says(cluster.refuses("delete contract --yes"), "the backup is behind");
    add(&mut client);
    cluster.run("backup stop --force");
}

#[test]
fn down_fails_if_the_backup_lacks_writes_from_before_the_ledgers_stopped() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    fs::rename(cluster.backup_folder(), cluster.scratch.path().join("away")).unwrap();
    add(&mut client);
    cluster.nodes("store")[0].kill();
    cluster.nodes("store")[1].kill();
    assert_says(cluster.refuses("down"), "is stopped, but its backup lacks the latest writes");
}

#[test]
fn the_options_outlast_the_loss_of_the_folder() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    cluster.run("backup start backup --keep-s 7776000");
    fs::rename(cluster.backup_folder(), cluster.scratch.path().join("lost")).unwrap();
    cluster.run("backup start backup");
    let last = hence_backup::last_commit(std::sync::Arc::new(Folder::new(cluster.backup_folder())));
    assert_eq!(last.unwrap().unwrap().options.unwrap().keep.as_secs(), 7_776_000);
}

#[test]
fn down_fails_if_nothing_shows_that_the_backup_has_every_write() {
    for role in ["controller", "ledger"] {
        let (cluster, mut client) = Cluster::serving_with("--storage 3");
        cluster.back_up();
        let nodes = cluster.nodes(role);
        add(&mut client);
        nodes.iter().for_each(|node| node.kill());
        assert_says(cluster.refuses("down"), "is stopped, but its backup");
    }
}
