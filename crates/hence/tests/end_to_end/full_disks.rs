//! Disks that fill. Some tests only lower a setting. The others mount small file systems, in a namespace of their own.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, has_namespace, succeeds, uuid_v7};
use crate::store_files::{flip, lose_victim, store_folders, wait_until_committed, wait_until_trimmed};

/// Short, so that folds, trims and repairs come within seconds.
pub const BRISK: &str =
    "--request-limit-s 2 --history-s 3 --repair-after-s 2 --store-memory-mb 32 --disk-reserve-mb 4";
const VALUE_BYTES: usize = 20_000;
const VALUES_A_BATCH: usize = 25;

/// Text that no engine can compress by much.
pub fn value(batch: usize, index: usize) -> String {
    let mut random = fastrand::Rng::with_seed((batch * VALUES_A_BATCH + index) as u64);
    (0..VALUE_BYTES).map(|_| random.alphanumeric()).collect()
}

/// The steps that write half a megabyte.
pub fn puts(batch: usize) -> Value {
    let put = |index| json!(["register.put", format!("{batch}/{index}"), value(batch, index)]);
    (0..VALUES_A_BATCH).map(put).collect()
}

fn deletes(batch: usize) -> Value {
    (0..VALUES_A_BATCH).map(|index| json!(["register.delete", format!("{batch}/{index}")])).collect()
}

/// Makes one attempt, and gives its status and code.
pub fn try_to_write(client: &mut Client, key: &str, steps: Value) -> Option<(u16, Value)> {
    let answer = client.post("write", Some(key), json!({ "steps": steps }).to_string().as_bytes()).ok()?;
    Some((answer.status, answer.body["code"].clone()))
}

pub fn assert_readable(client: &mut Client, batches: std::ops::Range<usize>) {
    for batch in batches {
        let read = client.read(json!([["register.get", format!("{batch}/7")]]));
        assert!(read == json!([value(batch, 7)]), "batch {batch} is lost");
    }
}

fn await_status(cluster: &Cluster, words: &str) {
    eventually(&format!("status says {words:?}"), || cluster.run("status").contains(words).then_some(()));
}

#[test]
fn a_full_cluster_says_so_early_takes_only_deletes_and_recovers() {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 --store-disk-mb 16 {BRISK}"));
    let first = uuid_v7(SystemTime::now());
    client.send("write", &first, json!({"steps": [["counter.add", "n", 1]]})).ok();
    (0..21).for_each(|batch| drop(client.write(puts(batch))));
    await_status(&cluster, "storage is filling");

    let (mut batch, mut key) = (21, uuid_v7(SystemTime::now()));
    eventually("a write is refused", || match try_to_write(&mut client, &key, puts(batch))? {
        (507, code) if code == "storage_full" => Some(()),
        (200, _) => {
            (batch, key) = (batch + 1, uuid_v7(SystemTime::now()));
            None
        }
        _ => None,
    });
    await_status(&cluster, "storage is full");
    assert_readable(&mut client, 0..batch);
    client.send("write", &first, json!({"steps": [["counter.add", "n", 1]]})).ok();
    client.write(json!([["register.delete", "0/0"], ["counter.add", "n", -1]]));

    cluster.run("settings --store-disk-mb 64");
    client.send("write", &key, json!({ "steps": puts(batch) })).ok();
    assert_eq!(client.read(json!([["counter.get", "n"]])), json!([0]));
    assert_readable(&mut client, 0..batch + 1);
}

#[test]
fn an_app_gets_out_of_a_full_cluster_by_deleting() {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 {BRISK}"));
    (0..30).for_each(|batch| drop(client.write(puts(batch))));
    cluster.run("settings --store-disk-mb 16");
    await_status(&cluster, "storage is full");
    (0..15).for_each(|batch| drop(client.write(deletes(batch))));
    client.write(puts(30));
    assert_readable(&mut client, 15..31);
}

/// A local cluster whose storage nodes each have a file system in memory.
struct SmallDisks {
    cluster: Cluster,
    folders: Vec<PathBuf>,
}

impl SmallDisks {
    fn serving(storage: usize) -> (SmallDisks, Client) {
        let (cluster, client) = Cluster::serving_with(&format!("--storage {storage} {BRISK}"));
        let folders: Vec<PathBuf> = cluster.nodes("store").into_iter().flat_map(|node| node.dir).collect();
        cluster.run("down");
        for folder in &folders {
            let script = r#"mv "$0" "$0.old"; mkdir "$0"; mount -t tmpfs -o size=512m none "$0"
                            cp -a "$0.old/." "$0"; rm -r "$0.old""#;
            succeeds(Command::new("sh").args(["-ec", script]).arg(folder));
        }
        cluster.run("up --detach");
        (SmallDisks { cluster, folders }, client)
    }

    /// Leaves no byte free.
    fn fill(&self) {
        for folder in &self.folders {
            fill(folder, 0);
        }
    }

    fn assert_up(&self, stores: usize) {
        assert_eq!(self.cluster.nodes("store").len(), stores, "a storage node has stopped");
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        self.folders.iter().for_each(|folder| drop(Command::new("umount").arg("-l").arg(folder).status()));
    }
}

/// Takes up the disk's free space, all but `left` bytes. Returns how much it has taken so far.
fn fill(folder: &Path, left: u64) -> u64 {
    let mut filler = File::options().create(true).append(true).open(folder.join("filler")).unwrap();
    io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
    let taken = filler.metadata().unwrap().len() - left;
    filler.set_len(taken).unwrap();
    taken
}

#[test]
fn a_cluster_on_disks_with_no_byte_free_restarts_and_serves_reads() {
    if !has_namespace("--mount", "full_disks::a_cluster_on_disks_with_no_byte_free_restarts_and_serves_reads")
    {
        return;
    }
    let (disks, mut client) = SmallDisks::serving(3);
    (0..10).for_each(|batch| drop(client.write(puts(batch))));
    disks.fill();
    await_status(&disks.cluster, "storage is full");
    let key = uuid_v7(SystemTime::now());
    eventually("a write is refused", || try_to_write(&mut client, &key, puts(10)).filter(|it| it.0 == 507));
    assert_readable(&mut client, 0..10);
    disks.assert_up(3);

    disks.cluster.run("down");
    disks.fill();
    disks.cluster.run("up --detach");
    assert_readable(&mut client.stranger(), 0..10);

    disks.folders.iter().for_each(|folder| fs::remove_file(folder.join("filler")).unwrap());
    client.send("write", &key, json!({ "steps": puts(10) })).ok();
    assert_readable(&mut client, 0..11);
    disks.cluster.wait_until_whole();
    disks.assert_up(3);
}

#[test]
fn a_lost_store_is_not_made_up_for_on_disks_that_have_no_room() {
    if !has_namespace("--mount", "full_disks::a_lost_store_is_not_made_up_for_on_disks_that_have_no_room") {
        return;
    }
    let (disks, mut client) = SmallDisks::serving(6);
    (0..80).for_each(|batch| drop(client.write(puts(batch))));
    // Each store holds 20 MB, and is left too little for any more. Trimming and compaction go on
    // freeing space for a while, which is taken up too.
    let mut taken = 0;
    eventually("the disks settle", || {
        std::thread::sleep(Duration::from_secs(5));
        let before = std::mem::replace(&mut taken, disks.folders.iter().map(|it| fill(it, 12 << 20)).sum());
        (taken < before + (1 << 20)).then_some(())
    });
    let lost = disks.cluster.nodes("store").pop().unwrap();
    lost.kill();
    await_status(&disks.cluster, "a store with room for a copy");
    assert_readable(&mut client, 0..80);
    disks.assert_up(5);

    disks.folders.iter().for_each(|folder| fs::remove_file(folder.join("filler")).unwrap());
    client.write(puts(80));
    disks.cluster.wait_until_whole();
    assert_readable(&mut client, 0..81);
    disks.assert_up(5);
}

#[test]
fn other_keys_are_read_while_lost_ids_are_repaired_or_deleted_on_full_disks() {
    let name = "full_disks::other_keys_are_read_while_lost_ids_are_repaired_or_deleted_on_full_disks";
    if !has_namespace("--mount", name) {
        return;
    }
    let (disks, mut client) = SmallDisks::serving(3);
    let (cluster, large) = (&disks.cluster, |id| format!("value of {id}{}", ".".repeat(42_000)));
    cluster.back_up();
    (0..10).for_each(|batch| drop(client.write(puts(batch))));
    client.write(json!(["victim", "doomed"].map(|id| json!(["register.put", id, large(id)]))));
    wait_until_committed(&mut client, &store_folders(cluster), "value of victim");
    lose_victim(cluster, |it| assert!(flip(it, "value of victim") > 0 && flip(it, "value of doomed") > 0));
    eventually("both are missed", || (cluster.run("storage lost doomed") == "doomed").then_some(()));
    disks.fill();
    // A full cluster still saves deletes, and their fold needs room.
    client.write((0..5000).map(|id| json!(["register.delete", format!("gone {id}")])).collect());
    await_status(cluster, "storage is full");
    let start = |words| cluster.command(words).spawn().unwrap();
    let keep_full = || {
        for _ in 0..20 {
            disks.fill();
            std::thread::sleep(Duration::from_millis(500));
        }
    };
    let deletion = start("storage delete doomed --with-later-writes");
    keep_full();
    assert_readable(&mut client, 0..5);
    let repair = start("storage recover");
    keep_full();
    assert_readable(&mut client, 5..10);

    disks.folders.iter().for_each(|folder| fs::remove_file(folder.join("filler")).unwrap());
    assert_eq!([deletion, repair].map(|mut command| command.wait().unwrap().success()), [true; 2]);
    let read = client.read(json!([["register.get", "victim"], ["register.get", "doomed"]]));
    assert!(read == json!([large("victim"), "undefined"]));
    cluster.wait_until_whole();
    cluster.wait_until_backed_up();
    succeeds(cluster.command("backup verify").arg(cluster.backup_folder()));
}

/// One store's tables are out of reach, and a copy does not fit beside its large values. Both other stores are then lost.
#[test]
fn a_store_with_no_room_for_a_copy_keeps_the_rows_that_it_cannot_read() {
    if !has_namespace(
        "--mount",
        "full_disks::a_store_with_no_room_for_a_copy_keeps_the_rows_that_it_cannot_read",
    ) {
        return;
    }
    let (disks, mut client) = SmallDisks::serving(3);
    let (cluster, folders) = (&disks.cluster, store_folders(&disks.cluster));
    (0..80).for_each(|batch| drop(client.write(puts(batch))));
    wait_until_committed(&mut client, &folders, &value(79, 0)[..50]);
    cluster.run("settings --purge-after-s 20");
    wait_until_trimmed(&folders, &value(79, 0)[..50]);
    cluster.run("down");
    // A table has keys, and a file of large values has none.
    let is_table = |path: &PathBuf| {
        path.extension().is_some_and(|it| it == "data") && fs::read(path).unwrap().contains(&b'/')
    };
    let files = fs::read_dir(folders[0].join("rows-1")).unwrap().map(|entry| entry.unwrap().path());
    let tables = Vec::from_iter(files.filter(is_table));
    tables.iter().for_each(|path| fs::rename(path, path.with_extension("gone")).unwrap());
    fill(&disks.folders[0], 20 << 20);
    cluster.run("up --detach");
    await_status(cluster, "add a store, or make its disk larger");
    // Several times `--repair-after-s`.
    std::thread::sleep(Duration::from_secs(8));

    cluster.run("down");
    folders[1..].iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    tables.iter().for_each(|path| fs::rename(path.with_extension("gone"), path).unwrap());
    cluster.run("up --detach");
    cluster.wait_until_whole();
    assert_readable(&mut client, 0..80);
}

#[test]
fn a_local_cluster_starts_though_its_registrys_disk_is_full() {
    if !has_namespace("--mount", "full_disks::a_local_cluster_starts_though_its_registrys_disk_is_full") {
        return;
    }
    let cluster = Cluster::unstarted();
    fs::create_dir_all(cluster.dir()).unwrap();
    succeeds(Command::new("mount").args(["-t", "tmpfs", "-o", "size=512m", "none"]).arg(cluster.dir()));
    let disk = SmallDisks { folders: vec![cluster.dir()], cluster };
    disk.cluster.up(&format!("--storage 3 --serving 1 {BRISK}"));
    let mut client = disk.cluster.deploy_contract();
    client.write(puts(0));
    disk.cluster.run("down");
    disk.fill();
    disk.cluster.run("up --detach");
    assert_readable(&mut client, 0..1);
    disk.cluster.run("down");
}

#[test]
fn a_file_system_with_no_size_is_not_taken_for_a_full_one() {
    if !has_namespace("--mount", "full_disks::a_file_system_with_no_size_is_not_taken_for_a_full_one") {
        return;
    }
    let cluster = Cluster::unstarted();
    fs::create_dir_all(cluster.dir()).unwrap();
    succeeds(Command::new("mount").args(["-t", "tmpfs", "-o", "size=0", "none"]).arg(cluster.dir()));
    let disk = SmallDisks { folders: vec![cluster.dir()], cluster };
    disk.cluster.up("--storage 3 --serving 1");
    disk.cluster.deploy_contract().write(puts(0));
    disk.cluster.run("down");
}
