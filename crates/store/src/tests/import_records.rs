//! An import's record that is repeated, or whose receipt has expired, takes effect once.

use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_lattice::{Family, Kind, Op, Write};
use hence_wire::import::{Import, Phase};
use hence_wire::map::Map;

use super::backup::{Image, repair_from};
use super::cluster::Cluster;
use super::damage::{has_value, prepare_deletion, put_extra, restart, seconds};
use super::rows::open;
use crate::MemoryDisk;
use crate::engine::{Disk, Imports};

/// Writes to these registers in one record, and makes no reads meanwhile.
fn put_unread(cluster: &mut Cluster, ids: &[&str]) {
    let (family, op) = (Family::new("test", "extra", Kind::Register), Op::Assign(Some("1".into())));
    let write = Write { family, op, ids: ids.iter().map(|&id| id.into()).collect() };
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![write]);
    cluster.world.run_for(seconds(1));
}

/// Has the ledger save the record of the import `id`, and returns its time.
fn append_import(cluster: &mut Cluster, id: Time) -> Time {
    cluster.with_ledger(|ledger| (ledger.is_idle, ledger.extra_writes) = (true, vec![Write::import(id)]));
    cluster.world.run_for(Duration::from_millis(20));
    cluster.ledger().closed
}

/// Restarts everything with a map whose import is in this phase, and a ledger that has forgotten every receipt.
fn restore_import(cluster: &mut Cluster, id: Time, phase: Phase) {
    let import = Import {
        id,
        app: "test".into(),
        name: "".into(),
        families: [].into(),
        ends: Vec::new(),
        phase,
        earlier: Vec::new(),
    };
    cluster.with_ledger(|ledger| ledger.forgotten = Some(ledger.closed));
    let map = cluster.map();
    cluster.restore_registry(Map { import: Some(import), version: map.version + 1, ..map }, 3);
}

/// A cluster whose stores have prepared an import, and its id.
fn with_a_prepared_import() -> (Cluster, Time) {
    let mut cluster = Cluster::new(1, 3, 3);
    let id = cluster.ledger().closed;
    (0..3).for_each(|store| restart(&mut cluster, store, |disk| prepare_deletion(disk, id)));
    (cluster, id)
}

/// Whether a write outlasts the loss of every store's disk, if it follows an import whose record has been trimmed.
/// `meanwhile` is given the import's id and time, and returns the phase that the map has after the loss.
/// The import must have so many `records` in the end.
fn keeps_a_write_that_no_store_knows_to_follow_an_import(
    records: usize,
    meanwhile: fn(&mut Cluster, Time, Time) -> Phase,
) -> bool {
    let (mut cluster, id) = with_a_prepared_import();
    let first = append_import(&mut cluster, id);
    cluster.world.run_for(seconds(5));
    cluster.with_ledger(|ledger| ledger.trims = false);
    let image = Image::of(&cluster.stores[0].1);
    put_unread(&mut cluster, &["deleted"]);
    let phase = meanwhile(&mut cluster, id, first);
    put_unread(&mut cluster, &["after"]);
    (0..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    restore_import(&mut cluster, id, phase);
    cluster.world.run_for(seconds(4));
    assert_eq!(has_value(&mut cluster, "after"), None);
    repair_from(&mut cluster, image);
    for store in 0..3 {
        cluster.world.run_for(Duration::from_millis(20));
        restart(&mut cluster, store, |_| {});
    }
    cluster.world.run_for(seconds(4));
    assert_eq!(
        cluster.ledger().archive.iter().filter(|it| it.import().is_some()).count(),
        records,
        "the import has been saved again"
    );
    assert!(cluster.map().import.unwrap().is_over());
    assert_eq!(has_value(&mut cluster, "after"), Some(true));
    has_value(&mut cluster, "deleted").expect("the id can be read")
}

#[test]
fn a_repair_knows_a_repeat_though_no_store_does() {
    assert!(keeps_a_write_that_no_store_knows_to_follow_an_import(2, |cluster, id, first| {
        append_import(cluster, id);
        Phase::Done(first)
    }));
}

#[test]
fn rule_310_a_record_whose_receipt_has_expired_is_not_saved_again() {
    assert!(keeps_a_write_that_no_store_knows_to_follow_an_import(1, |cluster, id, _| {
        restore_import(cluster, id, Phase::Committing);
        cluster.world.run_for(seconds(4));
        cluster.map().import.unwrap().phase
    }));
}

#[test]
fn rule_310_nor_is_one_that_nothing_remembers() {
    assert!(keeps_a_write_that_no_store_knows_to_follow_an_import(1, |_, _, _| Phase::Committing));
}

#[test]
fn an_import_that_is_older_than_any_receipt_commits_once_a_store_shows_that_it_has_no_record() {
    let (mut cluster, id) = with_a_prepared_import();
    put_extra(&mut cluster, &["deleted"]);
    restore_import(&mut cluster, id, Phase::Committing);
    cluster.world.run_for(seconds(6));
    assert!(matches!(cluster.map().import.unwrap().phase, Phase::Done(_)));
    assert_eq!(has_value(&mut cluster, "deleted"), Some(false));
}

#[test]
fn a_prepared_import_outlasts_a_restart_of_every_store() {
    commit_after_a_start(None);
}

#[test]
fn a_prepared_import_outlasts_a_start_without_its_files() {
    commit_after_a_start(Some(false));
}

#[test]
fn an_imports_files_may_come_back_after_its_record() {
    commit_after_a_start(Some(true));
}

/// Every store has voted for an import, and restarts. If its files are missing then, this says whether they come back late.
fn commit_after_a_start(are_late: Option<bool>) {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["deleted", "other"]);
    let (id, mut gone) = (cluster.ledger().closed, Vec::new());
    for store in 0..3 {
        restart(&mut cluster, store, |disk| {
            let before = disk.names();
            prepare_deletion(disk, id);
            for name in disk.names().into_iter().filter(|name| are_late.is_some() && !before.contains(name)) {
                disk.open().unwrap().0.rename(&name, &format!("{name}.gone")).unwrap();
                gone.push((disk.clone(), name));
            }
            open(disk).commit(|_| {}).unwrap();
        });
    }
    if are_late == Some(true) {
        append_import(&mut cluster, id);
        cluster.world.run_for(seconds(6));
        assert_eq!(has_value(&mut cluster, "deleted"), None);
    }
    for (disk, name) in gone {
        disk.open().unwrap().0.rename(&format!("{name}.gone"), &name).unwrap();
    }
    if are_late != Some(true) {
        append_import(&mut cluster, id);
    }
    cluster.world.run_for(seconds(6));
    assert!(!has_value(&mut cluster, "deleted").expect("the import's rows are gone"));
    assert_eq!(has_value(&mut cluster, "other"), Some(true));
}

#[test]
fn stores_that_an_earlier_release_repaired_learn_their_imports_from_the_map() {
    let (time, stamps) = start_with_no_imports_listed(true);
    assert!(stamps.iter().all(|stamp| stamp.time() == time), "earlier tokens have seen it: {stamps:?}");
}

#[test]
fn an_import_that_the_map_has_forgotten_is_undated_in_such_stores() {
    let (time, stamps) = start_with_no_imports_listed(false);
    assert!(
        stamps.iter().all(|stamp| stamp.is_undated_import(time)),
        "earlier tokens have seen it: {stamps:?}"
    );
}

/// Returns an import's time, and the stamp that each store gives its rows.
fn start_with_no_imports_listed(is_in_the_map: bool) -> (Time, Vec<Stamp>) {
    let (mut cluster, id) = with_a_prepared_import();
    let time = append_import(&mut cluster, id);
    if is_in_the_map {
        restore_import(&mut cluster, id, Phase::Done(time));
    }
    cluster.world.run_for(seconds(5));
    for store in 0..3 {
        restart(&mut cluster, store, |disk| open(disk).commit(|it| it.imports = Imports::default()).unwrap());
    }
    cluster.world.run_for(seconds(1));
    let resolve =
        |disk: &MemoryDisk| open(&disk.fork()).version().imports.resolve(Imports::provisional_stamp(id));
    (time, cluster.stores.iter().map(|(_, disk)| resolve(disk)).collect())
}
