//! A clone of a whole machine has the original's files, paths and name, and sees the same backup.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use hence_backup::Backup;
use hence_backup::storage::Folder;
use hence_lattice::Span;
use serde_json::{Value, json};

use crate::backups::{assert_says, await_output, history_in};
use crate::harness::{Cluster, fails, succeeds};
use crate::restores::destroy;

/// No write tells the two apart, so the ledgers' logs match the backup's.
#[test]
fn a_clone_adds_nothing_once_the_original_has_gone_on() {
    let (cluster, client) = Cluster::serving_with("--storage 3");
    let image = cluster.scratch.path().join("image");
    cluster.back_up();
    cluster.run("down");
    succeeds(Command::new("cp").arg("-a").arg(cluster.dir()).arg(&image));
    cluster.up("");
    cluster.wait_until_backed_up();
    destroy(&cluster);
    let files = history_in(&cluster);

    fs::rename(image, cluster.dir()).unwrap();
    cluster.up("");
    client.stranger().write(json!([["counter.add", "of the clone", 1]]));
    await_output(&cluster, "status", "or that of a clone");
    assert_eq!(history_in(&cluster), files);
}

#[test]
fn a_clone_that_starts_first_is_told_by_its_machines_id() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    cluster.back_up();
    cluster.run("down");
    let note = cluster.dir().join("folder.json");
    let mut folder: Value = serde_json::from_slice(&fs::read(&note).unwrap()).unwrap();
    let has_an_id = folder["machine"] != json!([null, null]);
    folder["machine"] = json!(["the original's", "the original's"]);
    fs::write(note, folder.to_string()).unwrap();

    cluster.up("");
    // A machine with no id cannot tell, and must then keep its backup.
    assert_says(cluster.run("backup stop"), if has_an_id { "No backup is running" } else { "Stopped" });
}

#[test]
fn a_restore_does_not_choose_for_a_clone_that_has_taken_the_backup() {
    let (cluster, client) = Cluster::serving_with("--storage 3");
    let original = cluster.scratch.path().join("original");
    cluster.back_up();
    cluster.run("down");
    succeeds(Command::new("cp").arg("-a").arg(cluster.dir()).arg(&original));
    cluster.up("");
    client.stranger().write(json!([["counter.add", "of the clone", 1]]));
    cluster.wait_until_backed_up();
    destroy(&cluster);

    fs::rename(original, cluster.dir()).unwrap();
    cluster.up("");
    await_output(&cluster, "status", "or that of a clone");
    assert_says(
        fails(&mut Cluster::unstarted().restore_command(&cluster, "--storage 3")),
        "with another history",
    );
}

#[test]
fn a_restore_does_not_choose_for_a_clone_that_has_outlived_its_original() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    let [original, clone] = ["original", "clone"].map(|name| cluster.scratch.path().join(name));
    cluster.back_up();
    cluster.run("down");
    succeeds(Command::new("cp").arg("-a").arg(cluster.dir()).arg(&original));
    cluster.up("");
    cluster.run("down");
    fs::rename(cluster.dir(), &clone).unwrap();

    fs::rename(&original, cluster.dir()).unwrap();
    cluster.up("");
    await_output(&cluster, "status", "or that of a clone");
    cluster.run("backup stop");
    destroy(&cluster);

    fs::rename(clone, cluster.dir()).unwrap();
    cluster.up("");
    cluster.wait_until_backed_up();
    let refusal = fails(&mut Cluster::unstarted().restore_command(&cluster, "--storage 3"));
    assert_says(refusal, "with another history");
}

/// The original has no receipt that tells the two logs apart.
#[test]
fn lost_keys_are_not_repaired_from_a_clones_backup() {
    let (original, clone) = (Cluster::unstarted(), Cluster::unstarted());
    original.up("--storage 3 --serving 1");
    original.run("down");
    succeeds(Command::new("cp").arg("-aT").arg(original.dir()).arg(clone.dir()));
    let [own, other] = [&original, &clone].map(|cluster| {
        cluster.up("");
        cluster.back_up();
        Backup::open(Arc::new(Folder::new(cluster.backup_folder()))).unwrap()
    });
    let registry = hence_registry::open(&hence_registry::Location::File(original.dir().join("registry")));
    let map = registry.unwrap().read().unwrap().unwrap();
    let plan = |backup| hence_restore::plan_repair(backup, &map, &Span::ALL.into());
    assert!(plan(&own).is_ok() && plan(&other).is_err());
}
