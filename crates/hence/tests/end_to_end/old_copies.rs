//! Folders return from copies of their files, and no process has run on that could say how old those are.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, succeeds};
use crate::identity::copy;
use crate::machines::{Fleet, Foreground};

fn add() -> Value {
    json!([["counter.add", "n", 1], ["counter.get", "n"]])
}

fn set_aside(folder: &Path) {
    copy(folder, &folder.with_extension("copy"));
}

fn replace(folder: &Path) {
    std::fs::remove_dir_all(folder).unwrap();
    copy(&folder.with_extension("copy"), folder);
}

fn shell(script: &str, folder: &Path) {
    succeeds(Command::new("sh").args(["-c", script]).arg(folder));
}

/// As `rsync -a --delete` does, which leaves alone the file that is the same in both.
fn synchronize(folder: &Path) {
    shell(
        r#"find "$0" -type f ! -name origin -delete && rm "$0.copy/ledger/origin" && cp -a "$0.copy/." "$0""#,
        folder,
    );
}

fn refill(folder: &Path) {
    shell(r#"find "$0" -type f -delete"#, folder);
    overwrite(folder);
}

fn overwrite(folder: &Path) {
    shell(r#"cp -r "$0.copy/." "$0""#, folder);
}

fn await_status(cluster: &Cluster, words: &str) {
    eventually(words, || {
        let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
        assert!(!status.contains("Serving at"), "{status}");
        status.contains(words).then_some(())
    });
}

fn ledger_folders(cluster: &Cluster) -> Vec<PathBuf> {
    cluster.nodes("ledger").into_iter().map(|node| node.dir.unwrap()).collect()
}

#[test]
fn a_ledger_with_only_copies_left_waits_for_a_members_own_folder() {
    for (copies, put_back) in
        [(1, replace as fn(&Path)), (1, synchronize), (1, refill), (1, overwrite), (2, replace)]
    {
        let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1 --ledgers 1");
        let folders = ledger_folders(&cluster);
        for node in &cluster.nodes("ledger")[..copies] {
            node.freeze();
            set_aside(node.dir.as_ref().unwrap());
            node.signal(libc::SIGCONT);
        }
        client.write(add());
        cluster.run("down");
        let own = folders[2].with_extension("own");
        std::fs::rename(&folders[2], &own).unwrap();
        folders[..copies].iter().for_each(|folder| put_back(folder));
        folders[copies..2].iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
        for _ in 0..2 {
            let _up = Foreground::start(&mut cluster.command("up --detach"), &own.with_extension("log"));
            await_status(&cluster, "Bring back a member");
            cluster.run("down");
        }
        std::fs::remove_dir_all(&folders[2]).unwrap();
        std::fs::rename(&own, &folders[2]).unwrap();
        cluster.up("");
        assert_eq!(client.write(add()), json!([2]));
    }
}

/// The later start has written only new segments, so `rsync -a --delete` touches none of the copy's.
#[test]
fn so_does_one_whose_last_folder_is_synchronized_with_a_copy_from_before_a_restart() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1 --ledgers 1");
    let folders = ledger_folders(&cluster);
    cluster.run("down");
    set_aside(&folders[0]);
    cluster.up("");
    client.write(add());
    cluster.run("down");
    let script = r#"cd "$0"; for it in $(find . -type f); do [ -e "$0.copy/$it" ] && [ ! "$it" -nt "$0.copy/$it" ] || rm "$it"; done
        cp -au "$0.copy/." ."#;
    shell(script, &folders[0]);
    folders[1..].iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
    let _up = Foreground::start(&mut cluster.command("up --detach"), &folders[0].with_extension("log"));
    await_status(&cluster, "Bring back a member");
}

#[test]
fn a_last_disk_goes_on_unaided_and_a_copy_of_it_on_an_operators_word() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1 --ledgers 2");
    let folders = ledger_folders(&cluster);
    // Once the copy has served, it is the node's own disk.
    for (count, is_copied) in (1..).zip([false, true, false]) {
        assert_eq!(client.write(add()), json!([count]));
        cluster.wait_until_whole();
        cluster.run("down");
        folders[1..].iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
        if is_copied {
            set_aside(&folders[0]);
            replace(&folders[0]);
            let _up =
                Foreground::start(&mut cluster.command("up --detach"), &folders[0].with_extension("log"));
            (0..2).for_each(|ledger| await_status(&cluster, &format!("ledger {ledger} has only copies")));
            cluster.run("ledger recover");
        } else {
            cluster.up("");
        }
    }
    assert_eq!(client.write(add()), json!([4]));
}

/// Makes a controller's copied folder like one on an image of the whole disk.
pub fn pass_for_the_original(fleet: &Fleet, machine: usize) {
    std::fs::remove_file(fleet.cluster.scratch.path().join(format!("join-{machine}/origin.json"))).unwrap();
}

/// Makes the cluster's folder like a copy from before any storage joined.
pub fn forget_the_ledgers(fleet: &Fleet) {
    std::fs::remove_file(fleet.cluster.dir().join("ledgers-founded")).unwrap();
}

fn start_first(fleet: &Fleet) -> [Foreground; 2] {
    [fleet.join(0, "controller,gateway,executor"), fleet.start("etcd", 0)]
}

fn start_storage(fleet: &Fleet, first: usize) -> Vec<Foreground> {
    (first..first + 3).map(|machine| fleet.join(machine, "storage")).collect()
}

/// The controller and etcd return from before any storage joined. `restart` starts them, and three new storage nodes.
fn assert_storage_brings_back_the_ledgers(restart: fn(&Fleet) -> ([Foreground; 2], Vec<Foreground>)) {
    let fleet = Fleet::init("etcds", 1);
    let first = start_first(&fleet);
    fleet.cluster.run_until_it_succeeds("status");
    drop(first);
    let folders = ["etcd-0", "join-0"].map(|it| fleet.cluster.scratch.path().join(it));
    folders.iter().for_each(|folder| set_aside(folder));
    let running = (start_first(&fleet), start_storage(&fleet, 3));
    fleet.wait_until_serving(4);
    let mut client = fleet.client();
    client.write(add());
    drop(running);
    folders.iter().for_each(|folder| replace(folder));

    let _running = (restart(&fleet), start_storage(&fleet, 3));
    fleet.wait_until_serving(7);
    assert_eq!(client.write(add()), json!([2]));
}

fn restart_and_wait(fleet: &Fleet) -> ([Foreground; 2], Vec<Foreground>) {
    let running = (start_first(fleet), start_storage(fleet, 6));
    await_status(&fleet.cluster, "any storage node that has had the map");
    running
}

#[test]
fn a_controller_on_a_copy_from_before_the_ledgers_waits_for_their_storage() {
    assert_storage_brings_back_the_ledgers(|fleet| {
        forget_the_ledgers(fleet);
        restart_and_wait(fleet)
    });
}

#[test]
fn so_does_one_on_an_image_if_the_clusters_folder_has_met_the_ledgers() {
    assert_storage_brings_back_the_ledgers(|fleet| {
        pass_for_the_original(fleet, 0);
        restart_and_wait(fleet)
    });
}

#[test]
fn new_storage_whose_folder_has_met_the_ledgers_does_not_found_them_again() {
    assert_storage_brings_back_the_ledgers(|fleet| {
        pass_for_the_original(fleet, 0);
        forget_the_ledgers(fleet);
        let first = start_first(fleet);
        fleet.cluster.run_until_it_succeeds("status");
        std::fs::write(fleet.cluster.dir().join("ledgers-founded"), "").unwrap();
        let storage = start_storage(fleet, 6);
        eventually("a new node waits", || {
            let log = std::fs::read_to_string(fleet.cluster.scratch.path().join("join-6.log")).unwrap();
            log.contains("has gone back to before its ledgers were founded").then_some(())
        });
        assert!(fleet.cluster.nodes("ledger").is_empty());
        drop(first);
        ["etcd-0", "join-0"].into_iter().for_each(|folder| fleet.wipe(folder));
        (start_first(fleet), storage)
    });
}
