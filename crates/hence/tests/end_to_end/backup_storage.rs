//! What the status calls backed up can be restored, whatever the storage has been through.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use serde_json::json;

use crate::backups::{assert_verified, now_ms};
use crate::harness::{Cluster, has_namespace, succeeds};

/// A date is refused if a later map stands in for its own, unless that is from within two seconds.
const APART: Duration = Duration::from_secs(3);

#[test]
fn a_copy_of_the_backup_on_storage_nodes_gets_none_of_its_log() {
    if !has_namespace("--mount", "backup_storage::a_copy_of_the_backup_on_storage_nodes_gets_none_of_its_log")
    {
        return;
    }
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    let (folder, copy) = (cluster.backup_folder(), cluster.scratch.path().join("copy"));
    cluster.back_up();
    cluster.run("down");
    succeeds(Command::new("cp").arg("-a").arg(&folder).arg(&copy));
    for node in 1..=3 {
        let start = cluster.command(&format!("node start storage-{node}"));
        let script = r#"mount --bind "$1" "$2" && shift 2 && exec "$@""#;
        let mut apart = Command::new("unshare");
        apart.args(["--mount", "sh", "-c", script, "sh"]).arg(&copy).arg(&folder);
        apart.envs(start.get_envs().filter_map(|(name, value)| Some((name, value?))));
        succeeds(apart.arg(start.get_program()).args(start.get_args()).current_dir(cluster.scratch.path()));
    }
    cluster.up("");
    client.write(json!([["counter.add", "n", 1]]));
    cluster.wait_until_backed_up();
    assert_verified(&cluster);
}

#[test]
fn a_date_before_many_changes_of_the_map_is_restored_once_hung_storage_is_back() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    let (folder, away) = (cluster.backup_folder(), cluster.scratch.path().join("away"));
    cluster.back_up();
    fs::rename(&folder, &away).unwrap();
    // Whoever reads a pipe waits for as long as it is open.
    fs::create_dir(&folder).unwrap();
    succeeds(Command::new("mkfifo").arg(folder.join("label")));
    let pipe = fs::File::options().read(true).write(true).open(folder.join("label")).unwrap();
    client.write(json!([["counter.add", "n", 1]]));
    let date = now_ms() + 1000;
    sleep(Duration::from_secs(1) + APART);
    client.write(json!([["counter.add", "n", 1]]));
    (0..34).for_each(|_| drop(cluster.run("key contract --new")));
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&away, &folder).unwrap();
    drop(pipe);
    cluster.run("backup stop");

    let (_new, mut client) = cluster.restore(&client, &format!("--storage 3 --at {date}"));
    assert_eq!(client.read(json!([["counter.get", "n"]])), json!([1]));
}

#[test]
fn code_that_came_and_went_while_the_storage_was_away_is_restored() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let deploy = |version: u32| {
        let source =
            format!(r#"import {{ query }} from "hence"; export const version = query(() => {version});"#);
        cluster.deploy(&cluster.write_app("versions", &source))
    };
    let (client, folder, away) = (deploy(1), cluster.backup_folder(), cluster.scratch.path().join("away"));
    cluster.back_up();
    fs::rename(&folder, &away).unwrap();
    deploy(2);
    let date = now_ms() + 1000;
    sleep(Duration::from_secs(1) + APART);
    deploy(3);
    cluster.run("prune versions");
    // Controllers remember unused code for a minute.
    sleep(Duration::from_secs(60));
    fs::rename(&away, &folder).unwrap();
    cluster.run("backup stop");

    let (_new, mut client) = cluster.restore(&client, &format!("--storage 3 --at {date}"));
    assert_eq!(client.call("version", json!({})).ok(), 2);
}
