//! No one process carries all of a backup, or of a restore.

use std::fs;

use crate::backups::{assert_says, assert_verified};
use crate::full_disks::puts;
use crate::harness::{Cluster, Node, Tallies, eventually, fails, succeeds};
use crate::machines::{EVERYTHING, Fleet, Foreground};
use crate::restores::{destroy, files_in, read_every_kind, write_every_kind};

/// What the threads of that name have written to files and sockets.
fn bytes_written(nodes: Vec<Node>, name: &str) -> u64 {
    let threads =
        nodes.iter().flat_map(|node| fs::read_dir(format!("/proc/{}/task", node.pid.unwrap())).unwrap());
    let threads = threads.flatten().map(|thread| thread.path());
    let named =
        threads.filter(|it| fs::read_to_string(it.join("comm")).is_ok_and(|own| own.trim_end() == name));
    let counters = String::from_iter(named.map(|thread| fs::read_to_string(thread.join("io")).unwrap()));
    counters.lines().filter_map(|line| line.strip_prefix("wchar: ")?.parse::<u64>().ok()).sum()
}

#[test]
fn storage_nodes_write_their_own_parts_and_the_writer_steps_in_for_those_that_hang() {
    let (cluster, mut client) = Cluster::serving_with("--storage 4 --ledgers 2");
    (0..4).for_each(|batch| drop(client.write(puts(batch))));
    let tallies = Tallies::during(&client.stranger(), || {
        cluster.run("backup start backup --renew-s 4");
        eventually("helpers have written most of the rows and the log", || {
            let files = ["rows", "log"].map(|kind| files_in(&cluster.backup_folder().join(kind))).concat();
            let stored: u64 = files.iter().flat_map(fs::metadata).map(|it| it.len()).sum();
            (2 * bytes_written(cluster.nodes("store"), "backup-helper") > stored).then_some(())
        });
        let helpers = cluster.nodes("store").into_iter().map(|node| node.thread("backup-helper").unwrap());
        let frozen = Vec::from_iter(helpers.filter(|helper| helper.freeze()));
        write_every_kind(&mut client, 1);
        cluster.wait_until_backed_up();
        frozen.into_iter().for_each(|helper| helper.thaw());
        cluster.wait_until_backed_up();
        assert_verified(&cluster);
    });
    cluster.wait_until_backed_up();
    destroy(&cluster);
    let (_new, client) = cluster.restore(&client, "--storage 3");
    tallies.assert_none_is_lost(&client);
}

#[test]
fn commands_share_a_restore_which_serves_only_once_every_part_of_one_date_is_there() {
    let (old, mut client) = Cluster::serving_with("--storage 3 --ledgers 2");
    write_every_kind(&mut client, 1);
    old.back_up();
    let tallies = Tallies::during(&client.stranger(), || write_every_kind(&mut client, 2));
    let (values, date) = (read_every_kind(&client), old.wait_until_backed_up());
    write_every_kind(&mut client, 3);
    let later = old.wait_until_backed_up();
    destroy(&old);

    let fleet = Fleet::init_with("etcds", 1, "--for-restore");
    let (cluster, _etcd) = (&fleet.cluster, fleet.start("etcd", 0));
    let part = |index: usize, date: u64| {
        let mut command = cluster.command(&format!("restore --storage 3 --at {date} --part {index}/3"));
        command.arg(old.backup_folder());
        command
    };
    let log = cluster.scratch.path().join("restore.log");
    let _first = Foreground::start(&mut part(0, date), &log);
    let join = format!("--port {} --roles {EVERYTHING}", cluster.ports.first);
    let _nodes = [0, 1, 2].map(|machine| fleet.start(&format!("join --zone z{machine} {join}"), machine));
    assert_says(fails(&mut part(2, later)), "another backup or date");
    succeeds(&mut part(1, date));
    assert_says(cluster.run("status"), "Not serving");
    succeeds(&mut part(2, date));
    eventually("the first part has ended", || {
        fs::read_to_string(&log).unwrap().contains("Restored").then_some(())
    });

    fleet.wait_until_serving(3);
    let client = cluster.welcome(&client);
    assert!(read_every_kind(&client) == values);
    tallies.assert_none_is_lost(&client);
    cluster.wait_until_whole();
}

#[test]
fn it_is_whole_after_added_ledgers_an_import_expiry_and_deaths_and_so_is_a_restore_whose_parts_die() {
    let (old, mut client) = Cluster::serving_with("--storage 4 --ledgers 1");
    let line = r#"{"family": "counter", "id": "imported", "value": 7}"#;
    fs::write(old.scratch.path().join("lines"), line).unwrap();
    old.run("backup start backup --renew-s 3 --keep-s 4");
    let tallies = Tallies::during(&client.stranger(), || {
        for (round, command) in ["ledger grow 2", "import contract lines", "ledger grow 3"].iter().enumerate()
        {
            client.write(puts(round));
            old.run(command);
            old.nodes("store")[round].kill();
            old.run_until_it_succeeds(&format!("node start storage-{}", round + 1));
            write_every_kind(&mut client, 1);
            old.wait_until_whole();
        }
    });
    let (values, date) = (read_every_kind(&client), old.wait_until_backed_up());
    destroy(&old);

    let fleet = Fleet::init_with("etcds", 1, "--for-restore");
    let (cluster, _etcd) = (&fleet.cluster, fleet.start("etcd", 0));
    let part = |index: usize| {
        let mut command = cluster.command(&format!("restore --storage 3 --at {date} --part {index}/2"));
        Foreground::start(
            command.arg(old.backup_folder()),
            &cluster.scratch.path().join(format!("part-{index}")),
        )
    };
    let await_words = |index: usize, words: &str| {
        let log = cluster.scratch.path().join(format!("part-{index}"));
        eventually(words, || fs::read_to_string(&log).unwrap().contains(words).then_some(()))
    };
    let join = |machine| {
        fleet.start(
            &format!("join --zone z{machine} --port {} --roles {EVERYTHING}", cluster.ports.first),
            machine,
        )
    };
    let (first, mut nodes) = (part(0), Vec::from([0, 1, 2].map(join)));
    await_words(0, "The rows are ready");
    cluster.run_until_it_succeeds("status");
    drop(first);
    let second = part(1);
    await_words(1, "The rows are ready");
    drop((second, nodes.pop()));
    let _again = (part(1), join(2));
    await_words(1, "is restored");
    drop(nodes.pop());
    let _again = (part(0), join(1));
    await_words(0, "Restored");

    fleet.wait_until_serving(3);
    let mut client = cluster.welcome(&client);
    assert!(read_every_kind(&client) == values);
    assert_eq!(client.read(serde_json::json!([["counter.get", "imported"]]))[0], 7);
    tallies.assert_none_is_lost(&client);
    cluster.wait_until_whole();
}
