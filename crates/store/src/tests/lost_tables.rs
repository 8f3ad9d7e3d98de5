//! Tables that are missing on every replica, be they the same or different ones.

use std::ops::Range;

use hence_lattice::{Place, Span};
use hence_wire::Settings;
use hence_wire::map::NodeId;

use super::backup::repair;
use super::cluster::Cluster;
use super::damage::{
    assert_whole, delete_lost, family, has_value, put_extra, restart, seconds, start_all, unlist_ids,
};
use super::rows::open;
use crate::engine::{Cell, Disk, RowKey};
use crate::{Lost, MemoryDisk};

#[test]
fn replicas_that_each_lack_another_table_name_them_and_keep_everything_until_one_is_back() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["sound"]);
    cluster.stores.clone().iter().for_each(|&(host, _)| cluster.world.kill(host));
    let mut removed = Vec::new();
    for store in 0..3 {
        restart(&mut cluster, store, |disk| {
            // The manifest lists the ids of some small tables, which would tell that this id is not in them.
            unlist_ids(disk);
            let version = open(&disk.fork()).version();
            let covering = version.slices().filter(|slice| slice.span.contains(Place::of("sound")));
            let names = Vec::from_iter(covering.map(|slice| slice.table.file.name()));
            let (folder, name) = (disk.open().unwrap().0, names[store % names.len()].clone());
            folder.rename(&name, "elsewhere").unwrap();
            folder.remove(&name.replace(".data", ".ids"));
            removed.push((store as NodeId + 1, name));
        });
    }
    cluster.run(seconds(12));
    let lost = Lost::of(&cluster.status());
    assert!(lost.contains("sound") && has_value(&mut cluster, "sound").is_none());
    assert_eq!(Vec::from_iter(lost.files), removed);

    for (store, (_, name)) in removed.iter().enumerate() {
        cluster.stores[store].1.open().unwrap().0.rename("elsewhere", name).unwrap();
    }
    cluster.run(seconds(6));
    assert_eq!(has_value(&mut cluster, "sound"), Some(true));
    assert_whole(&mut cluster);
}

/// Each store loses another recent table, which has this many ids. Returns whether an older key can then be read.
fn outlasts_different_missing_tables(ids: u32, has_roster: bool) -> bool {
    outlasts_harm_to_different_tables(ids, has_roster, remove_file)
}

/// `harm` is given the name of each file, and where its footer begins.
fn outlasts_harm_to_different_tables(ids: u32, has_roster: bool, harm: fn(&MemoryDisk, &str, u64)) -> bool {
    let mut cluster = with_harmed_tables(|store| store * ids..(store + 1) * ids, (has_roster, false), harm);
    has_value(&mut cluster, "old") == Some(true) && cluster.problems().is_empty()
}

fn remove_file(disk: &MemoryDisk, name: &str, _: u64) {
    disk.open().unwrap().0.remove(name);
}

/// Stores that have the key `old`, and have each come to harm in a newer table of other ids.
fn with_harmed_tables(
    ids: impl Fn(u32) -> Range<u32>,
    (has_roster, is_one_table): (bool, bool),
    harm: fn(&MemoryDisk, &str, u64),
) -> Cluster {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.set(Settings { purge_after: seconds(3600), ..cluster.map().settings });
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    put_extra(&mut cluster, &["old"]);
    cluster.stores.iter().for_each(|&(host, _)| cluster.world.kill(host));
    for (store, (_, disk)) in cluster.stores.iter().enumerate() {
        // It has only tombstones for keys that never were, so the replicas stay alike.
        let mut engine = open(disk);
        engine.sizes.table = if is_one_table { u64::MAX } else { engine.sizes.table };
        let mut ids =
            Vec::from_iter(ids(store as u32).map(|id| format!("never/{id}")).map(|id| (Place::of(&id), id)));
        ids.sort_unstable();
        let mut writer = engine.writer();
        writer.is_over_others = has_roster;
        ids.iter().for_each(|(place, id)| {
            writer.push(RowKey::head(*place, family(), id), Cell::Tombstone).unwrap()
        });
        let slices = writer.finish(&Span::ALL.into()).unwrap();
        let files = Vec::from_iter(slices.iter().map(|it| (it.table.file.name(), it.table.footer_offset())));
        engine.commit(|version| version.add_fold(slices, version.checkpoint.clone().unwrap())).unwrap();
        drop(engine);
        files.iter().for_each(|(name, footer)| harm(disk, name, *footer));
    }
    start_all(&mut cluster);
    cluster.run(seconds(6));
    cluster
}

#[test]
fn stores_that_each_lack_another_small_table_repair_each_other() {
    assert!(outlasts_different_missing_tables(100, false));
}

#[test]
fn stores_that_each_lack_another_large_table_repair_each_other() {
    assert!(outlasts_different_missing_tables(5000, true), "a sound key cannot be read");
}

#[test]
fn stores_that_each_lose_the_index_of_another_table_repair_each_other() {
    for ids in [100, 5000] {
        let is_read = outlasts_harm_to_different_tables(ids, true, |disk, name, footer| {
            let folder = disk.open().unwrap().0;
            let file = folder.open(name).unwrap().unwrap();
            let mut bytes = file.read(0..file.length()).unwrap().to_vec();
            bytes[..footer as usize].fill(0);
            folder.replace(name, &bytes).unwrap();
        });
        assert!(is_read, "a sound key cannot be read");
    }
}

#[test]
fn stores_that_each_lack_more_ids_than_are_told_apart_at_once_repair_each_other() {
    let mut cluster = with_harmed_tables(|store| store * 5000..(store + 1) * 5000, (true, true), remove_file);
    cluster.run(seconds(6));
    assert!(has_value(&mut cluster, "old") == Some(true) && cluster.problems().is_empty());
}

#[test]
fn the_ids_beside_a_large_table_that_every_store_lacks_are_refused_and_then_repaired() {
    let mut cluster = with_harmed_tables(|_| 0..9000, (true, true), remove_file);
    let reads_all =
        |cluster: &mut Cluster| (0..20).all(|id| has_value(cluster, &format!("other/{id}")).is_some());
    assert!(!reads_all(&mut cluster));
    assert_repaired(&mut cluster);
    assert!(reads_all(&mut cluster));
}

fn assert_repaired(cluster: &mut Cluster) {
    repair(cluster);
    cluster.run(seconds(6));
    assert_eq!(has_value(cluster, "old"), Some(true));
    assert_whole(cluster);
}

#[test]
fn rule_147_deleting_a_large_table_that_every_store_lacks_erases_no_other_id() {
    let mut cluster = with_harmed_tables(|_| 0..9000, (true, true), remove_file);
    assert!(Lost::of(&cluster.status()).has_untold());
    for _ in 0..5 {
        delete_lost(&mut cluster);
        cluster.run(seconds(5));
    }
    assert_eq!(has_value(&mut cluster, "old"), Some(true), "a sound key is gone");
    assert!(Lost::of(&cluster.status()).is_empty() && cluster.problems().is_empty());
}

#[test]
fn the_overlap_of_lost_tables_with_no_rosters_is_refused_and_then_repaired() {
    let mut cluster =
        with_harmed_tables(|store| store * 5000..(store + 1) * 5000, (false, false), remove_file);
    assert_eq!(has_value(&mut cluster, "old"), None);
    assert_repaired(&mut cluster);
}

/// They are every table and file of large values, with the lists of ids. The other two stores are lost meanwhile.
#[test]
fn files_that_are_put_back_while_their_store_is_down_are_read_again() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["old"]);
    super::repairs::put_large(&mut cluster, "old", &["a", "b"]);
    let (folder, mut names) = (cluster.stores[0].1.open().unwrap().0, Vec::new());
    cluster.stores.clone().iter().for_each(|&(host, _)| cluster.world.kill(host));
    restart(&mut cluster, 0, |disk| {
        names.extend(disk.names().into_iter().filter(|name| name != "manifest"));
        names.iter().for_each(|name| folder.rename(name, &format!("{name}.gone")).unwrap());
    });
    (1..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    cluster.run(seconds(3));
    assert_eq!(has_value(&mut cluster, "old"), None);
    restart(&mut cluster, 0, |_| {
        names.iter().for_each(|name| folder.rename(&format!("{name}.gone"), name).unwrap())
    });
    cluster.run(seconds(6));
    assert_eq!(has_value(&mut cluster, "old"), Some(true));
    assert_whole(&mut cluster);
}
