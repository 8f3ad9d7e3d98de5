//! What the status calls backed up can be restored, whatever the storage has been through.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use hence_backup::Backup;
use hence_backup::storage::Folder;
use hence_lattice::Span;
use serde_json::json;

use crate::backups::{assert_says, assert_verified, await_output, now_ms};
use crate::harness::{Cluster, eventually, has_namespace, succeeds};
use crate::restores::files_in;
use crate::store_files::find;

/// A date is refused if a later map stands in for its own, unless that is from within two seconds.
const APART: Duration = Duration::from_secs(3);

/// Whoever reads a pipe waits for as long as it is open.
struct Hang {
    folder: PathBuf,
    pipe: fs::File,
}

impl Hang {
    fn begin(cluster: &Cluster) -> Hang {
        let folder = cluster.backup_folder();
        fs::rename(&folder, folder.with_file_name("away")).unwrap();
        fs::create_dir(&folder).unwrap();
        succeeds(Command::new("mkfifo").arg(folder.join("label")));
        Hang { pipe: fs::File::options().read(true).write(true).open(folder.join("label")).unwrap(), folder }
    }

    fn end(self) {
        fs::remove_dir_all(&self.folder).unwrap();
        fs::rename(self.folder.with_file_name("away"), &self.folder).unwrap();
        drop(self.pipe);
    }
}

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
    cluster.back_up();
    let hang = Hang::begin(&cluster);
    // Each writer takes over in its turn, and hangs too.
    sleep(2 * APART);
    client.write(json!([["counter.add", "n", 1]]));
    let date = now_ms() + 1000;
    sleep(Duration::from_secs(1) + APART);
    client.write(json!([["counter.add", "n", 1]]));
    (0..34).for_each(|_| drop(cluster.run("key contract --new")));
    hang.end();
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

#[test]
fn storage_that_hangs_from_the_start_is_warned_of() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    cluster.run("down");
    let hang = Hang::begin(&cluster);
    cluster.up("");
    await_output(&cluster, "status", "the backup is behind");
    hang.end();
}

#[test]
fn a_file_that_rots_is_warned_of() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --scrub-rest-s 1");
    cluster.back_up();
    let file = files_in(&cluster.backup_folder().join("code")).remove(0);
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    // Writers that gave way may have left copies that nothing names.
    files_in(&cluster.backup_folder().join("code")).iter().for_each(|file| fs::write(file, &bytes).unwrap());
    await_output(&cluster, "status", "is damaged");
    assert_says(cluster.refuses("backup stop"), "the backup's file code/");
}

#[test]
fn stray_files_and_a_head_that_goes_once_it_is_listed_stop_no_reader() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    cluster.run("down");
    let (folder, window) = (cluster.backup_folder(), cluster.run("backup status backup"));
    for head in files_in(&folder.join("head")) {
        fs::remove_file(&head).unwrap();
        std::os::unix::fs::symlink("nowhere", head).unwrap();
    }
    for stray in ["head/desktop.ini", "catalog/desktop.ini"] {
        fs::write(folder.join(stray), "[ViewState]").unwrap();
    }
    assert_eq!(cluster.run("backup status backup"), window);
}

fn import(cluster: &Cluster, lines: &[serde_json::Value]) {
    let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
    fs::write(cluster.scratch.path().join("lines"), text).unwrap();
    cluster.run("import contract lines");
}

#[test]
fn imports_are_replayed_from_the_images_before_them() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    client.write(json!([["counter.add", "n", 100], ["set.add", "s", "old"], ["set.add", "emptied", "old"]]));
    cluster.back_up();
    let set = |id, value| json!({"family": "set", "id": id, "value": value});
    import(&cluster, &[json!({"family": "counter", "id": "n", "value": 7}), set("emptied", json!([]))]);
    client.write(json!([["counter.add", "n", 1]]));
    import(&cluster, &[set("s", json!(["a", "b"]))]);
    client.write(json!([["set.remove", "s", "a"]]));
    cluster.run("backup verify backup");
    cluster.run("backup stop");
    let last = hence_backup::last_commit(Arc::new(Folder::new(cluster.backup_folder()))).unwrap().unwrap();
    assert_eq!(last.images_from, last.log_start, "the moments after an import cannot be restored");
    let (_new, mut client) = cluster.restore(&client, "--storage 3");
    let read =
        json!([["counter.get", "n"], ["set.size", "s"], ["set.has", "s", "b"], ["set.size", "emptied"]]);
    assert_eq!(client.read(read), json!([8, 1, true, 0]));
}

#[test]
fn an_imports_rows_last_as_long_as_a_short_window_needs_them() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    cluster.run("backup start backup --keep-s 1 --renew-s 1");
    for value in 0..10 {
        import(
            &cluster,
            &[json!({"family": "register", "id": "r", "value": format!("Zq7Kx2Vw9Jm4-{value}")})],
        );
        sleep(Duration::from_millis(700));
        cluster.run("backup verify backup");
    }
    cluster.run("backup stop");
    let grep = Command::new("grep").args(["-rqs", "Zq7Kx2Vw9Jm4-0"]).arg(cluster.backup_folder()).status();
    assert!(!grep.unwrap().success(), "it is still there");
}

#[test]
fn erased_data_leaves_the_backup_before_its_receipts_do() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    let secret = "Zq7Kx2Vw9Jm4";
    cluster.run("backup start backup --keep-s 1 --renew-s 1");
    assert_eq!(client.send("ticket", crate::restores::FIRST, json!({"lock": "door"})).ok(), 1);
    client.write(json!([["register.put", "secret", secret]]));
    client.write(json!([["register.delete", "secret"]]));
    for _ in 0..10 {
        client.write(json!([["counter.add", "n", 1]]));
        sleep(Duration::from_secs(1));
    }
    cluster.run("backup stop");
    let grep = Command::new("grep").args(["-rqs", secret]).arg(cluster.backup_folder()).status();
    assert!(!grep.unwrap().success(), "it is still there");
    cluster.run("backup verify backup --offline");
    let (_new, mut client) = cluster.restore(&client, "--storage 3");
    assert_eq!(client.send("ticket", crate::restores::FIRST, json!({"lock": "door"})).ok(), 1);
}

#[test]
fn a_restore_finds_receipts_whose_log_has_gone_since_it_began() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --ledgers 1");
    cluster.run("backup start backup --keep-s 8 --renew-s 1");
    client.write(json!([["register.put", "note", "Zq7Kx2Vw9Jm4"]]));
    sleep(Duration::from_secs(7));
    cluster.wait_until_backed_up();
    let backup = Backup::open(Arc::new(Folder::new(cluster.backup_folder()))).unwrap();
    let plan = backup.plan(backup.head().time, &Span::ALL.into()).unwrap();
    let times = || Vec::from_iter(plan.receipts(0).map(|receipt| receipt.unwrap().time));
    let (before, log) = (times(), cluster.backup_folder().join("log"));
    eventually("the log has gone", || find(&log, "Zq7Kx2Vw9Jm4").is_empty().then_some(()));
    assert!(!before.is_empty() && times() == before);
}

#[test]
fn a_restore_does_without_receipts_that_have_expired_since_it_began() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --ledgers 1 --receipt-life-s 2");
    let mut write = || {
        client.write(json!([["counter.add", "n", 1]]));
        sleep(Duration::from_millis(200));
    };
    write();
    cluster.run("backup start backup --keep-s 12 --renew-s 1");
    let receipts = cluster.backup_folder().join("receipts");
    // The first write's receipt may have expired before the backup began.
    let early = eventually("the backup has a receipt", || {
        write();
        receipts.exists().then(|| files_in(&receipts))?.into_iter().next()
    });
    (0..50).for_each(|_| write());
    let backup = Backup::open(Arc::new(Folder::new(cluster.backup_folder()))).unwrap();
    let plan = backup.plan(backup.head().time, &Span::ALL.into()).unwrap();
    let times = || Vec::from_iter(plan.receipts(0).map(|receipt| receipt.unwrap().time));
    let before = times();
    eventually("they have gone", || {
        write();
        (!early.exists()).then_some(())
    });
    assert!(!before.is_empty() && times() == before);
}

#[test]
fn a_backup_goes_to_a_new_folder_though_its_old_one_hangs_for_good() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    let _hang = Hang::begin(&cluster);
    for _ in 0..20 {
        client.write(json!([["counter.add", "n", 1]]));
        sleep(Duration::from_secs(1));
    }
    cluster.run("backup stop --force");
    let mut start = cluster.command("backup start other").spawn().unwrap();
    assert!(eventually("it is complete", || start.try_wait().unwrap()).success());
    cluster.run("backup verify other");
}

#[test]
fn a_restored_retirement_shares_its_version_with_no_later_one() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    let [_, client] = ["old", "current"].map(|name| {
        let source = format!("import {{ mutation }} from 'hence'; export const {name} = mutation(() => 1);");
        cluster.deploy(&cluster.write_app("renamed", &source))
    });
    cluster.back_up();
    let (new, _) = cluster.restore(&client, "--storage 3");
    new.back_up();
    let backup = Backup::open(Arc::new(Folder::new(new.backup_folder()))).unwrap();
    let map = backup.plan(backup.head().time, &Span::ALL.into()).unwrap().map;
    assert_eq!(map.apps["renamed"].retired.mutations["old"].version, 0);
}
