//! A clone of a whole machine has the original's files, paths and name, and sees the same backup.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::backups::{assert_says, await_output};
use crate::harness::{Cluster, succeeds};
use crate::restores::{destroy, files_in};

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
    let files = files_in(&cluster.backup_folder());

    fs::rename(image, cluster.dir()).unwrap();
    cluster.up("");
    client.stranger().write(json!([["counter.add", "of the clone", 1]]));
    await_output(&cluster, "status", "or that of a clone");
    assert_eq!(files_in(&cluster.backup_folder()), files);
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
