//! What the map holds for apps outlasts an upgrade: secrets, issuers' keys, paused jobs, and the backup's target.

use serde_json::json;

use super::recording::SECRET;
use super::{Facts, assert_opens_whole, unpack};
use crate::harness::{Cluster, succeeds};
use crate::jobs::await_counts;
use crate::users::{ONE, TWO, status_everywhere};

const ARCHIVE: &str = "03ac5f14-apps";

#[track_caller]
fn assert_apps_are_whole(cluster: &Cluster, facts: &Facts) {
    let mut club = facts.client_of("club", cluster);
    assert_eq!([ONE, TWO].map(|key| status_everywhere(&club, key)), [200, 401]);
    assert_eq!(club.call("reveal", json!({"name": "TOKEN"})).ok(), SECRET);

    assert!(cluster.run_until_it_succeeds("jobs jobs").contains("paused"));
    await_counts(cluster, [20, 1, 0]);
    cluster.run("jobs jobs --resume");
    await_counts(cluster, [0, 1, 0]);
    let tally = facts.client_of("jobs", cluster).call("tally", json!({"first": 0, "count": 20})).ok();
    assert_eq!(tally, json!([0, 20, 0]));
}

#[test]
fn a_cluster_of_03ac5f14_opens_whole() {
    let (cluster, facts, _) = assert_opens_whole(ARCHIVE);
    assert_apps_are_whole(&cluster, &facts);
}

/// A cluster whose folder has been moved stops its backup, so this is read before any start.
#[test]
fn its_map_still_names_the_backup() {
    let (cluster, _) = unpack(ARCHIVE);
    let registry = hence_registry::open(&hence_registry::Location::File(cluster.dir().join("registry")));
    let target = registry.unwrap().read().unwrap().unwrap().backup.unwrap();
    assert!(target.to.ends_with("/backup"), "{target:?}");
}

#[test]
fn its_backup_is_restored_whole() {
    let ((old, mut facts), new) = (unpack(ARCHIVE), Cluster::unstarted());
    succeeds(&mut new.restore_command(&old, "--storage 3"));
    facts.tokens.clear();
    facts.assert_all(&new);
    assert_apps_are_whole(&new, &facts);
    new.wait_until_whole();
}
