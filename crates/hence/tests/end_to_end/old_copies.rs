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

/// As `rsync -rc --delete` does, which leaves alone the files that are the same in both.
fn synchronize(folder: &Path) {
    let script = r#"cd "$0"; for it in $(find . -type f); do cmp -s "$it" "$0.copy/$it" || rm "$it"; done
        cp -ru "$0.copy/." ."#;
    shell(script, folder);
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

/// Starts a local cluster whose ledgers have one disk left. Each must ask for an operator, who then lets it go on.
pub fn go_on_from_the_last_disk(cluster: &Cluster) {
    let _up = Foreground::start(&mut cluster.command("up --detach"), &cluster.scratch.path().join("up.log"));
    await_status(cluster, "has lost the latest disks");
    cluster.run("ledger recover");
    cluster.up("");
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
            await_status(&cluster, "`hence ledger recover 0`");
            cluster.run("down");
        }
        std::fs::remove_dir_all(&folders[2]).unwrap();
        std::fs::rename(&own, &folders[2]).unwrap();
        if copies == 1 {
            // One disk is still lost and one is old, so nothing bears out the third.
            go_on_from_the_last_disk(&cluster);
        } else {
            cluster.up("");
        }
        assert_eq!(client.write(add()), json!([2]));
    }
}

/// The controllers' folders are the latest, and nothing else is.
#[test]
fn rule_913_storage_that_goes_back_to_one_moment_waits_for_an_operator() {
    for copies in [2, 3] {
        let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1 --ledgers 1");
        let folders = ledger_folders(&cluster);
        client.write(add());
        cluster.run("down");
        folders.iter().for_each(|folder| set_aside(folder));
        cluster.up("");
        client.write(add());
        cluster.wait_until_whole();
        cluster.run("down");
        folders[..copies].iter().for_each(|folder| replace(folder));
        folders[copies..].iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
        go_on_from_the_last_disk(&cluster);
        // The operator has accepted the loss, and is not asked again.
        cluster.run("down");
        cluster.up("");
        assert_eq!(client.stranger().write(add()), json!([2]));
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
    await_status(&cluster, "`hence ledger recover 0`");
}

#[test]
fn after_a_full_restart_two_disks_go_on_unaided_and_one_on_an_operators_word() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1 --ledgers 2");
    let folders = ledger_folders(&cluster);
    for (count, left) in (1..).zip([2, 1, 2]) {
        assert_eq!(client.write(add()), json!([count]));
        cluster.wait_until_whole();
        cluster.run("down");
        folders[left..].iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
        if left == 1 {
            go_on_from_the_last_disk(&cluster);
        } else {
            cluster.up("");
        }
    }
    assert_eq!(client.write(add()), json!([4]));
}

fn start_first(fleet: &Fleet) -> [Foreground; 2] {
    [fleet.join(0, "controller,gateway,executor"), fleet.start("etcd", 0)]
}

fn start_storage(fleet: &Fleet, first: usize) -> Vec<Foreground> {
    (first..first + 3).map(|machine| fleet.join(machine, "storage")).collect()
}

/// The controller and etcd return from before any storage joined, and three new storage nodes start.
#[test]
fn ledgers_are_not_founded_again_unasked_and_their_storage_brings_them_back() {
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
    assert!(fleet.cluster.run("found").contains("nothing has changed"));
    drop(running);
    folders.iter().for_each(|folder| replace(folder));

    let (first, new) = (start_first(&fleet), start_storage(&fleet, 6));
    eventually("they have joined", || {
        fleet.cluster.run_until_it_succeeds("status");
        (fleet.cluster.nodes("ledger").len() == 3).then_some(())
    });
    std::thread::sleep(std::time::Duration::from_secs(3));
    await_status(&fleet.cluster, "`hence found`");

    let earlier = start_storage(&fleet, 3);
    await_status(&fleet.cluster, "To bring those back");
    drop((first, new, earlier));
    ["etcd-0", "join-0", "join-6", "join-7", "join-8"].into_iter().for_each(|folder| fleet.wipe(folder));
    let _running = (start_first(&fleet), start_storage(&fleet, 3));
    fleet.wait_until_serving(4);
    assert_eq!(client.write(add()), json!([2]));
}
