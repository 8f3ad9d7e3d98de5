//! What lies in the storage nodes' files: deleted data, and flipped bits.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::harness::{Client, Cluster, eventually};

/// Short, so that folds and trims come within seconds.
pub const BRISK: &str = "--storage 3 --request-limit-s 2 --history-s 3";
/// Short, so that trimmed records soon leave the disk.
pub const PURGING: &str = "--purge-after-s 20";

/// Each file under `folder` that holds `text`, and where.
pub fn find(folder: &Path, text: &str) -> Vec<(PathBuf, usize)> {
    let within = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => {
            let at = bytes.windows(text.len()).position(|window| window == text.as_bytes());
            Vec::from_iter(at.map(|at| (path, at)))
        }
        Err(_) => find(&path, text),
    };
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| !path.ends_with("ballast")).flat_map(within).collect()
}

pub fn store_folders(cluster: &Cluster) -> Vec<PathBuf> {
    cluster.nodes("store").iter().map(|node| node.dir.as_ref().unwrap().join("store")).collect()
}

/// Flips a bit at the start of `text` in a store's files, and returns how often it is there.
pub fn flip(folder: &Path, text: &str) -> usize {
    let flip = |(path, at): &(PathBuf, usize)| {
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        file.write_all_at(&[text.as_bytes()[0] ^ 1], *at as u64).unwrap();
    };
    find(folder, text).iter().inspect(|found| flip(found)).count()
}

/// Waits until every store has committed a file that holds `text`. The bytes show before that, and a restart would
/// then remove the file. A store runs one fold at a time, so the bytes of a later write prove the commit.
pub fn wait_until_committed(client: &mut Client, folders: &[PathBuf], text: &str) {
    let all_have = |text| folders.iter().all(|folder| !find(folder, text).is_empty()).then_some(());
    eventually("the stores have it", || all_have(text));
    client.write(json!([["register.put", "marker", "in the next fold"]]));
    eventually("the stores have committed it", || all_have("in the next fold"));
}

/// A cluster whose stores have the register `victim` in their files, in a block of its own.
pub fn with_victim() -> (Cluster, Client, Vec<PathBuf>) {
    with_victim_and("")
}

fn with_victim_and(options: &str) -> (Cluster, Client, Vec<PathBuf>) {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1 {options}"));
    let put = |id: &str| json!(["register.put", id, format!("value of {id}{}", ".".repeat(1500))]);
    client.write(json!([put("victim"), put("sound")]));
    let folders = store_folders(&cluster);
    wait_until_committed(&mut client, &folders, "value of victim");
    (cluster, client, folders)
}

/// Waits until no ledger's log has `text`, so that no store can replay it. That needs [`PURGING`].
pub fn wait_until_trimmed(folders: &[PathBuf], text: &str) {
    let is_in_a_log = |folder: &PathBuf| {
        let found = find(&folder.with_file_name("ledger"), text);
        found.iter().any(|(path, _)| path.extension().is_some_and(|it| it == "log"))
    };
    eventually("it is trimmed", || (!folders.iter().any(is_in_a_log)).then_some(()));
}

/// Like [`with_victim`], but only the stores have it.
pub fn with_trimmed_victim() -> (Cluster, Client, Vec<PathBuf>) {
    let (cluster, client, folders) = with_victim_and(PURGING);
    wait_until_trimmed(&folders, "value of victim");
    (cluster, client, folders)
}

#[test]
fn rows_that_no_store_could_read_for_a_while_come_back_with_the_writes_since() {
    let (cluster, mut client, folders) = with_victim();
    cluster.run("down");
    folders.iter().for_each(|folder| assert!(flip(folder, "value of victim") > 0));
    cluster.up("");
    eventually("it is missed", || (cluster.run("storage lost victim sound") == "victim").then_some(()));
    client.write(json!([["counter.add", "victim", 7], ["register.put", "later", "a later value"]]));
    let is_folded = |folder: &PathBuf| !find(folder, "a later value").is_empty();
    eventually("the stores fold past that", || folders.iter().all(is_folded).then_some(()));

    assert!(flip(&folders[0], "walue of victim") > 0);
    cluster.wait_until_whole();
    let read = client.read(json!([["counter.get", "victim"], ["register.get", "victim"]]));
    assert!(read[0] == 7 && read[1].as_str().unwrap().starts_with("value of victim"));
}

/// Has `harm` done to each store's folder while it is stopped, and waits until the register `victim` is listed as lost.
pub fn lose_victim(cluster: &Cluster, harm: impl Fn(&Path)) {
    let (stores, folders) = (cluster.nodes("store"), store_folders(cluster));
    stores.iter().for_each(|node| node.kill());
    folders.iter().for_each(|folder| harm(folder));
    stores.iter().for_each(|node| _ = cluster.run(&format!("node start {}", node.id)));
    // A store that has yet to report may at first say that it has the victim, until it has read its files.
    eventually("every store misses it", || {
        let said = cluster.command("storage lost victim").output().unwrap();
        let doubts = String::from_utf8_lossy(&said.stderr);
        assert!(said.status.success(), "{doubts}");
        (said.stdout == b"victim\n" && !doubts.contains("there may be one on")).then_some(())
    });
}

#[test]
fn deleted_data_leaves_every_disk_of_an_idle_cluster() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --purge-after-s 20"));
    let large = format!("a secret{}", ".".repeat(42_000));
    client.write(json!([
        ["register.put", "small", "a secret"],
        ["register.put", "large", large],
        ["register.put", "kept", ".".repeat(42_000)],
    ]));
    let is_folded = |folder: &PathBuf| !find(folder, "a secret").is_empty();
    eventually("the stores have it", || store_folders(&cluster).iter().all(is_folded).then_some(()));

    client.write(json!([["register.delete", "small"], ["register.delete", "large"]]));
    eventually("no file has it", || find(&cluster.dir(), "a secret").is_empty().then_some(()));
    assert_eq!(client.stranger().read(json!([["register.get", "kept"]])), json!([".".repeat(42_000)]));
}

#[test]
fn a_flipped_bit_on_each_of_three_stores_is_repaired_where_it_is() {
    let (cluster, mut client) = Cluster::serving_with(BRISK);
    let value = |id: usize| format!("the value of {id} {}", ".".repeat(1500));
    client.write((0..300).map(|id| json!(["register.put", id.to_string(), value(id)])).collect());
    let folders = store_folders(&cluster);
    wait_until_committed(&mut client, &folders, &value(0));
    cluster.wait_until_whole();

    cluster.run("down");
    let damaged = |id: usize| value(id).replacen('t', "u", 1);
    for (id, folder) in folders.iter().enumerate() {
        for (path, at) in find(folder, &value(id)) {
            let mut bytes = fs::read(&path).unwrap();
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        assert!(!find(folder, &damaged(id)).is_empty());
    }
    cluster.up("");
    let reads = (0..300).map(|id| json!(["register.get", id.to_string()])).collect();
    assert!(client.read(reads) == (0..300).map(value).collect::<serde_json::Value>());
    cluster.wait_until_whole();
    for (id, folder) in folders.iter().enumerate() {
        eventually("the damaged file is gone", || find(folder, &damaged(id)).is_empty().then_some(()));
        assert!(!folder.join("rows-2").exists());
    }
}

#[test]
fn deleted_data_leaves_a_ledgers_damaged_file_though_its_node_restarts() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1"));
    let folder = store_folders(&cluster)[0].with_file_name("ledger");
    client
        .write(json!([["register.put", "a", "the rotten value"], ["register.put", "b", "the erased value"]]));
    client.write(json!([["register.delete", "b"]]));
    cluster.run("down");
    assert!(flip(&folder, "the rotten value") > 0);
    cluster.up("");
    cluster.run(&format!("settings {PURGING}"));
    let (path, _) =
        eventually("it is set aside", || find(&folder, "the erased value").into_iter().find(is_set_aside));
    cluster.run("down");
    cluster.up("");
    eventually("it is purged", || find(&folder, "the erased value").is_empty().then_some(()));
    assert!(path.exists() && cluster.run("status").contains("has been damaged"));
}

#[test]
fn a_log_that_has_lost_its_end_is_kept_and_then_emptied() {
    let (cluster, mut client) = Cluster::serving_with(BRISK);
    let folder = store_folders(&cluster)[0].with_file_name("ledger");
    client.write(json!([["register.put", "a", "the kept value"]]));
    client.write(json!([["register.put", "b", "the lost value"]]));
    client.write(json!([["register.put", "c", "the last value"]]));
    cluster.run("down");
    for (path, at) in find(&folder, "the lost value") {
        fs::OpenOptions::new().write(true).open(path).unwrap().set_len(at as u64).unwrap();
    }
    cluster.up("");
    cluster.run(&format!("settings {PURGING}"));
    let is_kept = || find(&folder, "the kept value").iter().any(is_set_aside);
    eventually("it is set aside", || is_kept().then_some(()));
    eventually("it is emptied", || (!is_kept()).then_some(()));
    let reads = json!([["register.get", "a"], ["register.get", "b"], ["register.get", "c"]]);
    assert_eq!(client.read(reads), json!(["the kept value", "the lost value", "the last value"]));
    cluster.run("verify");
}

fn is_set_aside((path, _): &(PathBuf, usize)) -> bool {
    path.extension().is_some_and(|it| it == "damaged")
}
