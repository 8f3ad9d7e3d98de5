//! `hence restore --at`, for dates at which the backup was not being written.

use std::fs;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use hence_backup::Backup;
use hence_backup::storage::Folder;
use serde_json::json;

use crate::backups::now_ms;
use crate::harness::{Client, Cluster, fails};
use crate::restores::destroy;

/// More than a cut, or a map's place in the log, may be out by.
const MARGIN: Duration = Duration::from_secs(4);
/// The cluster's time skips a downtime of up to 30 s.
const LONG_DOWNTIME: Duration = Duration::from_secs(35);

fn quiet_date() -> u64 {
    sleep(MARGIN);
    let date = now_ms();
    sleep(MARGIN);
    date
}

fn deploy(cluster: &Cluster, version: u32) -> Client {
    let source = format!("import {{ query }} from 'hence'; export const version = query(() => {version});");
    cluster.deploy(&cluster.write_app("app", &source))
}

#[test]
fn a_date_that_was_backed_up_only_after_a_downtime_has_just_the_writes_before_it() {
    let (old, mut client) = Cluster::serving_with("--storage 3");
    old.back_up();
    let away = old.scratch.path().join("away");
    fs::rename(old.backup_folder(), &away).unwrap();
    client.write(json!([["counter.add", "a", 1]]));
    let date = quiet_date();
    client.write(json!([["counter.add", "a", 1]]));
    old.refuses("down");
    sleep(LONG_DOWNTIME);
    fs::rename(&away, old.backup_folder()).unwrap();
    old.up("");
    old.wait_until_backed_up();
    destroy(&old);

    let (_new, mut client) = old.restore(&client, &format!("--storage 3 --at {date}"));
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
}

#[test]
fn a_date_at_which_the_folder_was_away_has_the_code_of_its_own_time() {
    let old = Cluster::unstarted();
    old.up("--storage 3");
    let client = deploy(&old, 1);
    old.back_up();
    let away = old.scratch.path().join("away");
    fs::rename(old.backup_folder(), &away).unwrap();
    let dates = [2, 3].map(|next| {
        let date = quiet_date();
        deploy(&old, next);
        date
    });
    fs::rename(&away, old.backup_folder()).unwrap();
    let latest = old.wait_until_backed_up();
    destroy(&old);

    for (date, version) in dates.into_iter().chain([latest]).zip(1..) {
        let (_new, mut client) = old.restore(&client, &format!("--storage 3 --at {date}"));
        assert_eq!(client.call("version", json!({})).ok(), version);
    }
}

#[test]
fn a_date_that_may_be_before_a_deploy_is_refused_if_a_restart_has_lost_when_that_was() {
    let (old, new) = (Cluster::unstarted(), Cluster::unstarted());
    old.up("--storage 3");
    deploy(&old, 1);
    old.back_up();
    let away = old.scratch.path().join("away");
    fs::rename(old.backup_folder(), &away).unwrap();
    let date = quiet_date();
    deploy(&old, 2);
    old.refuses("down");
    fs::rename(&away, old.backup_folder()).unwrap();
    old.up("");
    old.wait_until_backed_up();
    assert!(fails(&mut new.restore_command(&old, &format!("--at {date}"))).contains("their dates are"));
}

#[test]
fn a_quiet_date_keeps_its_cut() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    cluster.back_up();
    let date = quiet_date();
    let cut = || {
        cluster.wait_until_backed_up();
        Backup::open(Arc::new(Folder::new(cluster.backup_folder()))).unwrap().cut_at(date).unwrap()
    };
    let before = cut();
    client.write(json!([["counter.add", "a", 1]]));
    assert_eq!(cut(), before);
}
