//! More of a ledger is lost than the promises allow. `hence ledger recover` refuses, and a restore is whole.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, Tallies, eventually, uuid_v7};
use crate::identity::copy;
use crate::restores::{read_every_kind, write_every_kind};
use crate::store_files::{store_folders, wait_until_committed};

/// A cluster with a backup, which has every kind and four receipts.
struct Doomed {
    cluster: Cluster,
    client: Client,
    /// One key can be guessed, one is random with no date, one is dated now, and one is from a clock that is ten minutes fast.
    receipts: [(String, Value); 4],
    expected: Value,
    /// Those of ledger 0.
    members: Vec<String>,
    nodes: Vec<String>,
}

impl Doomed {
    fn with(options: &str) -> Doomed {
        let (cluster, mut client) =
            Cluster::serving_with(&format!("--request-limit-s 3 --history-s 4 {options}"));
        cluster.back_up();
        write_every_kind(&mut client, 0);
        let now = SystemTime::now();
        let keys = [
            "undated".into(),
            crate::restores::FIRST.into(),
            uuid_v7(now),
            uuid_v7(now + Duration::from_secs(600)),
        ];
        let receipts = keys.map(|key| {
            let result = client.send("gamble", &key, json!({"id": "gambles"})).ok();
            (key, result)
        });
        client.call("barrier", json!({"steps": [["register.put", "marker", "the first marker"]]})).ok();
        cluster.wait_until_backed_up();
        cluster.wait_until_whole();
        let status: Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
        let named = |is_wanted: fn(&&Value) -> bool| {
            let nodes = status["nodes"].as_array().unwrap().iter().filter(is_wanted);
            Vec::from_iter(nodes.map(|node| node["id"].as_str().unwrap().to_owned()))
        };
        let members = named(|node| node["ledgers"].as_array().is_some_and(|own| own.contains(&json!(0))));
        let nodes = named(|node| node["dir"].is_string());
        Doomed { expected: read_every_kind(&client), cluster, client, receipts, members, nodes }
    }

    fn folder(&self, member: usize) -> PathBuf {
        self.cluster.dir().join("nodes").join(&self.members[member])
    }

    /// Stops these nodes at one moment, under load.
    fn stop_under_load(&self, ids: &[String]) -> Tallies {
        Tallies::during(&self.client, || {
            eventually("the load has begun", || (Tallies::counts(&self.client)[0] > 0).then_some(()));
            self.cluster.wait_until_backed_up();
            self.stop(ids);
        })
    }

    fn stop(&self, ids: &[String]) {
        let running = || self.cluster.status().nodes.into_iter().filter(|it| it.up && ids.contains(&it.id));
        let nodes = Vec::from_iter(running());
        // They are frozen first, so that no survivor has time to replace another.
        nodes.iter().for_each(|node| node.signal(libc::SIGSTOP));
        nodes.iter().for_each(|node| node.kill());
        eventually("they are down", || running().next().is_none().then_some(()));
    }

    fn start(&self, ids: impl IntoIterator<Item = impl AsRef<str>>) {
        ids.into_iter().for_each(|id| _ = self.cluster.run(&format!("node start {}", id.as_ref())));
    }

    fn all_but(&self, absent: &[String]) -> Vec<String> {
        self.nodes.iter().filter(|id| !absent.contains(id)).cloned().collect()
    }

    /// Copies the first member's log, has the stores fold a later write, stops all nodes, and puts that copy back.
    fn stop_with_an_old_disk(&mut self) -> Tallies {
        let (ledger, image) = (self.folder(0).join("ledger"), self.cluster.scratch.path().join("image"));
        let nodes = self.cluster.nodes("ledger");
        nodes.iter().for_each(|node| node.freeze());
        copy(&ledger, &image);
        nodes.iter().for_each(|node| node.signal(libc::SIGCONT));
        self.client.write(json!([["register.put", "marker", "the second marker"]]));
        wait_until_committed(&mut self.client, &store_folders(&self.cluster), "the second marker");
        let tallies = self.stop_under_load(&self.nodes);
        fs::remove_dir_all(&ledger).unwrap();
        fs::rename(image, ledger).unwrap();
        tallies
    }

    fn add_two_nodes_until_advised(&self) {
        self.cluster.run_until_it_succeeds("storage add 2");
        eventually("it is advised", || {
            self.cluster.run("status").contains("`hence ledger recover`").then_some(())
        });
    }

    #[track_caller]
    fn expect_refusal(&self, reason: &str) {
        eventually(reason, || self.cluster.run("status").contains(reason).then_some(()));
        let refusal = self.cluster.refuses("ledger recover");
        for words in [reason, "`hence restore`", "`hence export --offline`"] {
            assert!(refusal.contains(words), "{words} is not in {refusal}");
        }
        for (key, first) in &self.receipts {
            let answer = self.client.stranger().post("gamble", Some(key), br#"{"id":"gambles"}"#).unwrap();
            assert!(answer.status >= 500 || answer.body == *first, "the retry of {key}: {}", answer.body);
        }
        assert!(self.cluster.run("status").contains("Not serving"));
    }

    #[track_caller]
    fn expect_a_whole_restore(&self, tallies: &Tallies) {
        self.cluster.run("down");
        let (new, mut client) = self.cluster.restore(&self.client, "--storage 3");
        self.expect_the_first_writes(&mut client);
        assert!(tallies.assert_a_prefix_and_retry(&client).iter().any(|&kept| kept > 0));
        new.wait_until_whole();
    }

    #[track_caller]
    fn expect_the_first_writes(&self, client: &mut Client) {
        assert_eq!(read_every_kind(client), self.expected);
        for (key, first) in &self.receipts {
            let again = client.send("gamble", key, json!({"id": "gambles"}));
            if client.is_of_a_restore && key == "undated" {
                assert_eq!(again.status, 410);
            } else {
                assert_eq!(again.ok(), *first);
            }
        }
    }
}

const NO_DISK: &str = "no running node has a member's disk";

fn lose_three_disks(doomed: &Doomed) {
    let tallies = doomed.stop_under_load(&doomed.nodes);
    (0..3).for_each(|member| fs::remove_dir_all(doomed.folder(member).join("ledger")).unwrap());
    doomed.start(&doomed.nodes);
    doomed.expect_refusal(NO_DISK);
    doomed.expect_a_whole_restore(&tallies);
}

#[test]
fn a_ledgers_three_disks_are_lost_in_a_power_failure_while_the_stores_have_folded_unequally() {
    lose_three_disks(&Doomed::with("--storage 3 --ledgers 2"));
}

/// The stores have those writes and nothing has their receipts, so a ledger that went on would apply the retries again.
#[test]
fn a_ledgers_three_disks_are_lost_once_the_stores_have_folded_writes_that_are_then_retried() {
    let mut doomed = Doomed::with("--storage 3 --ledgers 1");
    wait_until_committed(&mut doomed.client, &store_folders(&doomed.cluster), "the first marker");
    lose_three_disks(&doomed);
}

#[test]
fn a_ledgers_three_machines_are_lost_and_replaced_while_the_others_run() {
    let doomed = Doomed::with("--storage 6 --ledgers 1");
    let tallies = doomed.stop_under_load(&doomed.members);
    doomed.expect_refusal("none of its members");
    (0..3).for_each(|member| fs::remove_dir_all(doomed.folder(member)).unwrap());
    doomed.start(&doomed.members);
    doomed.expect_refusal(NO_DISK);
    doomed.expect_a_whole_restore(&tallies);
}

#[test]
fn two_disks_are_lost_and_the_third_has_a_bad_bit_in_a_recent_record() {
    let doomed = Doomed::with("--storage 3 --ledgers 1");
    // No store folds the record.
    doomed.cluster.run("settings --history-s 3600");
    let tallies = Tallies::during(&doomed.client, || {
        doomed.client.stranger().write(json!([["register.put", "marker", "<victim>"]]));
        doomed.cluster.wait_until_backed_up();
        doomed.stop(&doomed.nodes);
    });
    (0..2).for_each(|member| fs::remove_dir_all(doomed.folder(member)).unwrap());
    for entry in doomed.folder(2).join("ledger").read_dir().unwrap() {
        let path = entry.unwrap().path();
        if let Some(at) = memchr::memmem::find(&fs::read(&path).unwrap(), b"<victim>") {
            fs::File::options().write(true).open(path).unwrap().write_all_at(b"=", at as u64).unwrap();
        }
    }
    doomed.start(&doomed.nodes);
    // The hole is found only once the ledger tries to go on from its last disk.
    eventually("it asks", || doomed.cluster.run("status").contains("`hence ledger recover 0`").then_some(()));
    assert!(doomed.cluster.refuses("ledger recover").contains("that no running node has"));
    doomed.expect_refusal("that no running node has");
    doomed.expect_a_whole_restore(&tallies);
}

#[test]
fn the_one_disk_that_is_left_is_an_old_copy_until_the_others_return() {
    let mut doomed = Doomed::with("--storage 3 --ledgers 1");
    let tallies = doomed.stop_with_an_old_disk();
    doomed.start(doomed.all_but(&doomed.members[1..]));
    doomed.expect_refusal("it had gone further than the disks");

    doomed.start(&doomed.members[1..]);
    doomed.expect_the_first_writes(&mut doomed.client.stranger());
    tallies.assert_none_is_lost(&doomed.client);
    doomed.cluster.wait_until_whole();
}

/// No store that runs can say how far the ledger had gone, so only its reservation keeps the others from skipping a write.
#[test]
fn a_recovery_from_one_disk_while_no_store_has_rows_loses_nothing_once_they_return() {
    let doomed = Doomed::with("--storage 3 --ledgers 1");
    let tallies = doomed.stop_under_load(&doomed.nodes);
    fs::remove_dir_all(doomed.folder(0).join("store")).unwrap();
    doomed.start(doomed.all_but(&doomed.members[1..]));
    doomed.add_two_nodes_until_advised();
    doomed.cluster.run("ledger recover");

    doomed.start(&doomed.members[1..]);
    doomed.expect_the_first_writes(&mut doomed.client.stranger());
    tallies.assert_none_is_lost(&doomed.client);
    doomed.cluster.wait_until_whole();
}

/// Nothing that runs can tell that the disk is old. Stores that had gone further would skip the next writes.
#[test]
fn a_store_that_returns_from_past_a_recovery_stops_the_cluster() {
    let mut doomed = Doomed::with("--storage 3 --ledgers 1 --suspect-after-ms 5000");
    let tallies = doomed.stop_with_an_old_disk();
    let (rows, away) = (doomed.folder(0).join("store"), doomed.cluster.scratch.path().join("away"));
    let (backup, hidden) = (doomed.cluster.backup_folder(), doomed.cluster.scratch.path().join("hidden"));
    fs::rename(&rows, &away).unwrap();
    fs::rename(&backup, &hidden).unwrap();
    doomed.start(doomed.all_but(&doomed.members[1..]));
    doomed.add_two_nodes_until_advised();
    doomed.cluster.run("backup stop --force");
    doomed.cluster.run("ledger recover");

    doomed.stop(&doomed.members[..1]);
    fs::remove_dir_all(&rows).unwrap();
    fs::rename(away, rows).unwrap();
    doomed.start(&doomed.members[..1]);
    eventually("it stops", || {
        let status = doomed.cluster.run("status");
        (status.contains("has forked, and is stopped") && status.contains("Not serving")).then_some(())
    });
    assert!(doomed.cluster.refuses("ledger recover").contains("`hence restore`"));
    _ = fs::remove_dir_all(&backup);
    fs::rename(hidden, backup).unwrap();
    doomed.expect_a_whole_restore(&tallies);
}
