//! The ledgers' disks fail reads and syncs, by way of `failing_disk.c`.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::json;

use crate::harness::{Client, Cluster, eventually, succeeds};

struct Faulty {
    cluster: Cluster,
    folders: Vec<PathBuf>,
}

impl Faulty {
    /// Three storage nodes, which are all members of the one ledger.
    fn serving(options: &str) -> (Faulty, Client) {
        let mut faulty = Faulty { cluster: Cluster::unstarted(), folders: Vec::new() };
        faulty.cluster.compile_library("failing_disk.c");
        let port = faulty.cluster.ports.first;
        faulty.run(&format!("up --detach --port {port} --storage 3 --ledgers 1 {options}"));
        let nodes = faulty.cluster.nodes("ledger");
        faulty.folders = nodes.into_iter().map(|node| node.dir.unwrap().join("ledger")).collect();
        let mut client = faulty.cluster.deploy_contract();
        client.write(json!([["counter.add", "a", 1]]));
        (faulty, client)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.cluster.scratch.path().join(name)
    }

    /// A command whose nodes get the faults.
    fn command(&self, words: &str) -> Command {
        let mut command = self.cluster.command(words);
        command.env("LD_PRELOAD", self.path("failing_disk.so")).env("FAULTS", self.cluster.scratch.path());
        command
    }

    fn run(&self, words: &str) {
        succeeds(&mut self.command(words));
    }

    fn begin(&self, fault: &str) {
        fs::write(self.path(fault), "").unwrap();
    }

    fn end(&self, fault: &str) {
        fs::remove_file(self.path(fault)).unwrap();
    }

    fn await_note(&self, name: &str) {
        eventually(name, || self.path(name).exists().then_some(()));
    }

    fn pids(&self) -> Vec<Option<i32>> {
        self.cluster.nodes("ledger").iter().map(|node| node.pid).collect()
    }
}

/// The files of a folder whose names end so, in order.
fn files(folder: &Path, end: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.to_str().unwrap().ends_with(end)).collect();
    paths.sort();
    paths
}

#[test]
fn a_write_whose_sync_failed_is_on_three_disks_before_its_200() {
    let (faulty, mut client) = Faulty::serving("");
    let put = json!({"steps": [["register.put", "b", "unlucky"]]});
    faulty.begin("sync");
    let mut writer = client.stranger();
    let writing = std::thread::spawn(move || writer.call("write", put).ok());
    let stopped = eventually("a member stops", || {
        let unwritten = fs::read_to_string(faulty.path("unwritten")).ok()?;
        let mut nodes = faulty.cluster.status().nodes.into_iter();
        nodes.find(|node| !node.up && unwritten.contains(&format!("/{}/ledger/", node.id)))
    });
    faulty.run(&format!("node start {}", stopped.id));
    writing.join().unwrap();
    faulty.cluster.run("down");

    // The power fails, and the two other disks are lost.
    if let Ok(unwritten) = fs::read_to_string(faulty.path("unwritten")) {
        let [offset, length, path] = Vec::from_iter(unwritten.trim().splitn(3, ' '))[..] else { panic!() };
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; length.parse().unwrap()], offset.parse().unwrap()).unwrap();
    }
    let kept = stopped.dir.unwrap().join("ledger");
    let has_it = |path: &PathBuf| fs::read(path).unwrap().windows(7).any(|bytes| bytes == b"unlucky");
    assert!([".log", ".copy"].iter().any(|end| files(&kept, end).iter().any(has_it)), "it is on two disks");
    faulty.folders.iter().filter(|it| **it != kept).for_each(|it| fs::remove_dir_all(it).unwrap());
    crate::old_copies::go_on_from_the_last_disk(&faulty.cluster);
    client.write(json!([["counter.add", "a", 1]]));
    eventually("it is read", || {
        (client.read(json!([["register.get", "b"]])) == json!(["unlucky"])).then_some(())
    });
}

#[test]
fn bad_sectors_are_mended_by_a_scrub_and_stop_no_node_from_starting() {
    let (faulty, mut client) = Faulty::serving("--scrub-rest-s 1");
    let pids = faulty.pids();
    let spoil = |path: &Path| {
        // The link keeps any other file from getting the inode.
        let inode = path.metadata().unwrap().ino();
        fs::hard_link(path, faulty.path(&inode.to_string())).unwrap();
    };
    spoil(&files(&faulty.folders[0], ".log")[0]);
    spoil(&faulty.folders[1].join("label"));
    eventually("both are found", || {
        let status = faulty.cluster.run("status");
        (status.contains(".log") && status.contains("label-")).then_some(())
    });
    faulty.cluster.wait_until_whole();
    assert_eq!(faulty.pids(), pids);

    // By default a log that fails to read is waited for after a restart of all, as the other two may be old copies.
    faulty.cluster.run("settings --recover-after-s 1");
    faulty.cluster.run("down");
    spoil(&files(&faulty.folders[2], ".log")[0]);
    faulty.run("up --detach");
    faulty.cluster.wait_until_whole();
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
}

#[test]
fn read_errors_on_every_member_cost_nothing_once_they_have_passed() {
    let (faulty, mut client) = Faulty::serving("--scrub-rest-s 1");
    let pids = faulty.pids();
    faulty.begin("all-reads");
    faulty.await_note("reads-failed");
    std::thread::sleep(std::time::Duration::from_secs(2));
    faulty.end("all-reads");
    assert_eq!(faulty.pids(), pids);
    assert_eq!(client.write(json!([["counter.add", "a", 1], ["counter.get", "a"]])), json!([2]));
    faulty.cluster.wait_until_whole();
    assert!(!faulty.cluster.run("status").contains("damaged"));
}

#[test]
fn logs_that_no_member_can_read_at_its_start_are_read_again_unasked() {
    let (faulty, mut client) = Faulty::serving("");
    let nodes = faulty.cluster.nodes("ledger");
    nodes.iter().for_each(|node| node.kill());
    let logs = Vec::from_iter(faulty.folders.iter().flat_map(|folder| files(folder, ".log")));
    let inodes = Vec::from_iter(logs.iter().map(|log| log.metadata().unwrap().ino().to_string()));
    inodes.iter().for_each(|inode| faulty.begin(inode));
    nodes.iter().for_each(|node| faulty.run(&format!("node start {}", node.id)));
    eventually("all three have failed to read", || {
        (faulty.cluster.run("status").matches("files are kept, such as").count() == 3).then_some(())
    });
    assert!(logs.iter().all(|log| log.exists()), "a log that was never copied has been renamed");

    let pids = faulty.pids();
    inodes.iter().for_each(|inode| faulty.end(inode));
    assert_eq!(client.write(json!([["counter.add", "a", 1], ["counter.get", "a"]])), json!([2]));
    faulty.cluster.wait_until_whole();
    assert_eq!(faulty.pids(), pids);
}
