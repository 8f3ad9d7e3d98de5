//! Repairs and fan-outs on disks that have little to spare.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_disk::Volume;
use hence_lattice::{Kind, Op, Origin, Record, Span, Value, Write};
use hence_simnet::Fate;
use hence_wire::message::control::Control;
use hence_wire::{Message, Settings, Space};

use super::backup::repair;
use super::cluster::Cluster;
use super::damage::{
    assert_whole, corrupt, fail_data_reads, has_value, put_extra, restart, seconds, start_all, unlist_ids,
    value,
};
use super::model::family;
use super::repairs::trim_to_the_first_store;
use super::rows::open;
use crate::MemoryDisk;
use crate::engine::{Disk, Run};
use crate::export::Export;
use crate::fold::Backlog;

/// Three idle stores, whose rows are mostly large values, each on a disk that is this many hundredths full.
fn with_large_values(percent: u64) -> Cluster {
    filled(Cluster::new(1, 3, 3), percent)
}

fn filled(mut cluster: Cluster, percent: u64) -> Cluster {
    cluster.set(Settings { disk_reserve_bytes: 0, ..cluster.map().settings });
    let large = Op::Assign(Some("1".repeat(20_000).as_str().into()));
    let family = hence_lattice::Family::new("test", "large", Kind::Register);
    let put = |id: u32| Write { family, op: large.clone(), ids: [id.to_string().into()].into() };
    cluster.with_ledger(|ledger| {
        ledger.is_idle = true;
        ledger.extra_writes = (0..100).map(put).collect();
    });
    cluster.run(seconds(4));
    put_extra(&mut cluster, &["recent", "newer", "newest", "last"]);
    (0..3).for_each(|store| resize(&mut cluster, store, |bytes| bytes * 100 / percent));
    cluster.run(seconds(1));
    cluster
}

/// Restarts a store on a disk whose size follows from that of its files.
pub fn resize(cluster: &mut Cluster, store: usize, size: impl FnOnce(u64) -> u64) {
    let volume = Volume::default();
    let disk = MemoryDisk::on(volume.clone());
    cluster.world.kill(cluster.stores[store].0);
    disk.restore(cluster.stores[store].1.image());
    volume.resize(size(disk.bytes()));
    cluster.stores[store].1 = disk;
    cluster.start(store);
}

#[test]
fn read_errors_on_every_store_need_no_room_for_a_second_copy() {
    let mut cluster = with_large_values(70);
    (0..3).for_each(|store| restart(&mut cluster, store, |disk| disk.fail_opens(true)));
    cluster.run(seconds(1));
    cluster.stores.iter().for_each(|(_, disk)| disk.fail_opens(false));
    cluster.run(seconds(10));
    assert_whole(&mut cluster);
}

/// Damage counts as lasting after 5 s, and no store can copy from another.
fn crowded_without_copies() -> Cluster {
    let mut cluster = with_large_values(70);
    cluster.set(Settings { repair_after: seconds(5), ..cluster.map().settings });
    block_copies(&mut cluster);
    cluster
}

fn block_copies(cluster: &mut Cluster) {
    cluster
        .world
        .set_filter(|it| if matches!(it.message, Message::Survey(_)) { Fate::Break } else { Fate::Deliver });
}

/// Whether a crowded store's rows outlast a read error of this length. The other two are whole meanwhile, and are then lost.
fn outlasts_a_read_error(length: Duration) -> bool {
    let mut cluster = crowded_without_copies();
    restart(&mut cluster, 0, |disk| disk.fail_opens(true));
    cluster.run(length);
    (1..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    cluster.stores[0].1.fail_opens(false);
    cluster.run(seconds(10));
    has_value(&mut cluster, "recent") == Some(true)
}

#[test]
fn a_read_error_that_passes_costs_a_crowded_store_no_rows() {
    assert!(outlasts_a_read_error(seconds(3)));
}

#[test]
fn a_long_read_error_costs_a_crowded_store_no_rows() {
    assert!(outlasts_a_read_error(seconds(10)), "the rows are gone");
}

/// The others would send copies all the while, slowly, and those do not fit beside the rows.
#[test]
fn rule_220_a_disk_that_fails_all_reads_keeps_its_rows_however_long_that_lasts() {
    for fails_opens in [false, true] {
        let mut cluster = with_large_values(70);
        cluster.limit_copies(200_000);
        cluster.run(seconds(1));
        restart(&mut cluster, 0, |disk| {
            if fails_opens { disk.fail_opens(true) } else { fail_data_reads(disk, true) }
        });
        for _ in 0..20 {
            cluster.run(seconds(1));
            assert!(!is_any_full(&mut cluster));
        }
        (1..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
        cluster.stores[0].1.fail_opens(false);
        fail_data_reads(&cluster.stores[0].1, false);
        cluster.run(seconds(10));
        assert!(reads_large_values(&mut cluster), "the rows are gone");
    }
}

fn reads_large_values(cluster: &mut Cluster) -> bool {
    let family = hence_lattice::Family::new("test", "large", Kind::Register);
    (0..100).all(|id| matches!(value(cluster, family, &id.to_string()), Some(Value::Register(Some(_)))))
}

fn is_any_full(cluster: &mut Cluster) -> bool {
    cluster.status().roles.iter().filter_map(|it| it.report.space).any(Space::is_full)
}

/// Gives a store's widest tables other names, as if they had too many ids to list, so that each costs its whole span.
fn hide_tables(disk: &MemoryDisk) -> Vec<String> {
    unlist_ids(disk);
    let widest = |run: &Arc<Run>| {
        let slice = run.slices.iter().max_by_key(|slice| slice.span.last.0 - slice.span.first.0).unwrap();
        slice.table.file.name()
    };
    hide(disk, open(&disk.fork()).version().runs.iter().map(widest).collect())
}

fn hide_all_tables(disk: &MemoryDisk) -> Vec<String> {
    hide(disk, open(&disk.fork()).version().tables().values().map(|(table, _)| table.file.name()).collect())
}

/// Returns the names of the tables and of their lists of ids.
fn hide(disk: &MemoryDisk, mut names: Vec<String>) -> Vec<String> {
    names.extend(names.clone().iter().map(|name| name.replace(".data", ".ids")));
    let folder = disk.open().unwrap().0;
    names.retain(|name| folder.open(name).unwrap().is_some());
    names.iter().for_each(|name| folder.rename(name, &format!("{name}.hidden")).unwrap());
    names
}

/// The first store has been repaired, or else has kept its damaged rows and asks for another store. Each time that it
/// does, one of those that are drained is brought in.
fn assert_whole_with_the_stores_that_it_asks_for(cluster: &mut Cluster) {
    for spare in 3..cluster.stores.len() {
        if cluster.status().roles[0].report.waiting_for.iter().any(|it| it.contains("add a store")) {
            let capacity = cluster.status().roles[0].report.space.unwrap().capacity;
            assert!(2 * cluster.stores[0].1.bytes() > capacity, "a second copy would fit");
            let version = open(&cluster.stores[0].1.fork()).version();
            assert!(version.recoverable() == version.damaged(), "it has dropped rows");
            cluster.drain(spare, false);
            cluster.run(seconds(15));
        }
    }
    assert_whole(cluster);
}

#[test]
fn a_store_that_waits_for_room_is_repaired_where_it_is_once_its_disk_is_larger() {
    let mut cluster = with_large_values(70);
    restart(&mut cluster, 0, |disk| _ = hide_all_tables(disk));
    cluster.run(seconds(15));
    assert!(!cluster.problems().is_empty());
    assert!(is_whole_once_there_is_room(cluster));
}

#[test]
fn a_full_store_repairs_a_damaged_value() {
    let mut cluster = with_large_values(80);
    corrupt(&mut cluster, 0, "last");
    cluster.run(seconds(2));
    assert_whole(&mut cluster);
}

/// Where a seed gives little memory, copies are committed in small parts, up to the disk's last byte. No reread then fits.
#[test]
fn a_repair_that_has_used_all_the_room_ends_on_a_fourth_store() {
    for seed in super::faults::seeds(9) {
        println!("seed {seed}");
        let mut cluster = filled(Cluster::new(seed, 3, 4), 70);
        restart(&mut cluster, 0, |disk| {
            let folder = disk.open().unwrap().0;
            for name in hide_tables(disk) {
                folder.rename(&format!("{name}.hidden"), &name).unwrap();
                name.ends_with(".data").then(|| folder.remove(&name));
            }
        });
        cluster.run(seconds(15));
        assert_whole_with_the_stores_that_it_asks_for(&mut cluster);
    }
}

/// A full store that is stuck has the cluster refuse writes.
#[test]
fn a_store_that_waits_for_room_beside_its_damaged_rows_does_not_count_as_full() {
    for seed in super::faults::seeds(5).chain([501]) {
        println!("seed {seed}");
        let mut cluster = filled(Cluster::new(seed, 3, 4), 70);
        restart(&mut cluster, 0, |disk| _ = hide_tables(disk));
        for _ in 0..60 {
            cluster.world.run_for(Duration::from_millis(200));
            assert!(!is_any_full(&mut cluster), "writes are refused");
        }
        assert_whole_with_the_stores_that_it_asks_for(&mut cluster);
    }
}

/// Whether a store's rows outlast a long loss of some of its files. The other two stores are lost as soon as it has
/// dropped them, or else after 20 s.
fn outlasts_hidden_tables(mut cluster: Cluster, hide: fn(&MemoryDisk) -> Vec<String>) -> bool {
    let mut names = Vec::new();
    restart(&mut cluster, 0, |disk| names = hide(disk));
    for _ in 0..2000 {
        cluster.world.run_for(Duration::from_millis(10));
        if open(&cluster.stores[0].1.fork()).version().set_aside.iter().any(|kept| kept.base.is_none()) {
            break;
        }
    }
    (1..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    let folder = cluster.stores[0].1.open().unwrap().0;
    names.iter().for_each(|name| folder.rename(&format!("{name}.hidden"), name).unwrap());
    cluster.run(seconds(10));
    reads_large_values(&mut cluster)
}

/// Whole disks fail, for less or more than `repair_after`, while copies come at any rate. Then two are lost.
#[test]
fn any_one_crowded_store_has_all_its_rows_once_random_read_errors_have_passed() {
    for seed in super::faults::seeds(4) {
        println!("seed {seed}");
        let mut random = hence_simnet::Random::new(seed);
        let mut cluster = filled(Cluster::new(seed, 3, 3), random.pick(&[50, 62, 70, 73]));
        cluster.limit_copies(random.pick(&[0, 100_000, 400_000]));
        for _ in 0..8 {
            let store = random.below(3);
            let disk = cluster.stores[store].1.clone();
            match random.below(5) {
                0 | 1 => fail_data_reads(&disk, true),
                2 => fail_data_reads(&disk, false),
                3 => disk.fail_opens(random.one_in(2)),
                _ => restart(&mut cluster, store, |_| {}),
            }
            cluster.run(random.millis(0..6000));
        }
        let last = random.below(3);
        (0..3).filter(|&it| it != last).for_each(|store| cluster.world.kill(cluster.stores[store].0));
        for (_, disk) in &cluster.stores {
            fail_data_reads(disk, false);
            disk.fail_opens(false);
        }
        cluster.run(seconds(8));
        assert!(reads_large_values(&mut cluster), "the rows are gone");
        start_all(&mut cluster);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
    }
}

#[test]
fn a_crowded_store_that_has_lost_tables_for_good_is_repaired_at_any_rate_of_copying() {
    for seed in super::faults::seeds(4) {
        println!("seed {seed}");
        let mut random = hence_simnet::Random::new(seed);
        let mut cluster = filled(Cluster::new(seed, 3, 4), random.within(45..73));
        cluster.limit_copies(random.pick(&[0, 400_000]));
        cluster.run(random.millis(500..1500));
        restart(&mut cluster, 0, |disk| {
            let (folder, one_in) = (disk.open().unwrap().0, random.pick(&[1, 3, 20]));
            let names = folder.list().unwrap().into_iter().filter(|name| name.ends_with(".data"));
            // They still take their room, as files with bad sectors do.
            for name in names.filter(|_| random.one_in(one_in)) {
                let length = folder.open(&name).unwrap().unwrap().length();
                folder.replace(&name, &vec![0; length as usize]).unwrap();
            }
        });
        cluster.run(seconds(15));
        assert_whole_with_the_stores_that_it_asks_for(&mut cluster);
    }
}

/// It has room to read a few rows again, but not to fold the writes that keep coming.
#[test]
fn rows_that_find_no_room_to_come_back_do_not_block_a_store_for_good() {
    for spare in [0, 10_000, 100_000] {
        let mut cluster = filled(Cluster::new(1, 3, 4), 40);
        restart(&mut cluster, 0, |disk| fail_data_reads(disk, true));
        cluster.run(seconds(3));
        resize(&mut cluster, 0, |bytes| bytes + spare);
        cluster.with_ledger(|ledger| ledger.is_idle = false);
        cluster.run(seconds(12));
        assert_whole_with_the_stores_that_it_asks_for(&mut cluster);
        assert!(
            open(&cluster.stores[0].1.fork()).version().set_aside_files().is_empty(),
            "with {spare} to spare"
        );
    }
}

/// Restarts these stores with all their rows set aside and readable again, on disks that writes keep full.
fn leave_no_room_to_come_back(cluster: &mut Cluster, stores: Range<usize>) {
    stores.clone().for_each(|store| restart(cluster, store, |disk| fail_data_reads(disk, true)));
    cluster.world.run_for(seconds(3));
    stores.for_each(|store| resize(cluster, store, |bytes| bytes));
    cluster.with_ledger(|ledger| ledger.is_idle = false);
}

fn is_whole_once_there_is_room(mut cluster: Cluster) -> bool {
    (0..3).for_each(|store| resize(&mut cluster, store, |_| 1 << 30));
    cluster.run(seconds(10));
    reads_large_values(&mut cluster) && cluster.problems().is_empty()
}

/// The last that it has heard is that the other two are whole.
#[test]
fn a_store_that_hears_no_controller_drops_no_rows() {
    let mut cluster = with_large_values(40);
    leave_no_room_to_come_back(&mut cluster, 0..1);
    cluster.world.run_for(seconds(1));
    cluster.world.set_filter(|it| match it.message {
        Message::Control(Control::Pulse(_)) => Fate::Break,
        _ => Fate::Deliver,
    });
    (1..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    cluster.world.run_for(seconds(10));
    cluster.world.clear_filter();
    assert!(is_whole_once_there_is_room(cluster), "the last copy is gone");
}

/// The other two disks are lost as soon as it has dropped the rows, or else after 10 s.
#[test]
fn rows_that_have_long_lacked_room_to_come_back_outlast_both_other_disks() {
    let mut cluster = with_large_values(40);
    leave_no_room_to_come_back(&mut cluster, 0..1);
    let disk = cluster.stores[0].1.clone();
    let full = disk.bytes();
    _ = cluster.world.run_until(seconds(10), |_| disk.bytes() < full / 2);
    (1..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    assert!(is_whole_once_there_is_room(cluster), "the last copy is gone");
}

/// Two or all three lack room at once, and the last disk is then lost.
#[test]
fn replicas_whose_rows_find_no_room_do_not_drop_them_on_each_others_word() {
    for together in [0..2, 0..3] {
        let mut cluster = with_large_values(40);
        leave_no_room_to_come_back(&mut cluster, together);
        cluster.world.run_for(seconds(10));
        restart(&mut cluster, 2, MemoryDisk::wipe);
        assert!(is_whole_once_there_is_room(cluster), "the last copy is gone");
    }
}

/// Rereads race with copies, and both may lack room. Power fails in the middle of any of that.
#[test]
fn a_repair_on_a_crowded_disk_outlasts_crashes() {
    for seed in super::faults::seeds(6) {
        println!("seed {seed}");
        let mut random = hence_simnet::Random::new(seed);
        // Over 75% all three are full, and a fourth may take the place of a sound one.
        let mut cluster = filled(Cluster::new(seed, 3, 5), random.within(40..88));
        cluster.limit_copies(random.pick(&[0, 200_000, 600_000]));
        cluster.run(seconds(1));
        match random.below(4) {
            0 => cluster = after_a_loss(cluster),
            1 => restart(&mut cluster, 0, MemoryDisk::wipe),
            2 => restart(&mut cluster, 0, |disk| _ = hide_tables(disk)),
            _ => restart(&mut cluster, 0, |disk| fail_data_reads(disk, true)),
        }
        for _ in 0..8 {
            cluster.run(random.millis(0..3000));
            fail_data_reads(&cluster.stores[0].1, false);
            restart(&mut cluster, random.pick(&[0, 0, 1, 2]), |disk| {
                disk.cut_power(random.below(1 << 30) as u64)
            });
        }
        cluster.limit_copies(0);
        cluster.run(seconds(15));
        assert!(reads_large_values(&mut cluster), "the rows are gone");
        assert_whole_with_the_stores_that_it_asks_for(&mut cluster);
    }
}

#[test]
fn a_crowded_store_drops_no_rows_for_a_copy_that_never_comes() {
    assert!(outlasts_hidden_tables(crowded_without_copies(), hide_tables), "the rows are gone");
}

/// The store cannot tell these files from ones that are lost, whose repair needs their room.
#[test]
fn a_long_loss_of_some_files_costs_a_store_no_rows_though_their_copy_does_not_fit() {
    let mut cluster = with_large_values(70);
    let (own, delay) = (cluster.stores[0].0, Duration::from_millis(20)..Duration::from_millis(30));
    (1..3).for_each(|store| cluster.world.set_delay(own, cluster.stores[store].0, delay.clone()));
    assert!(outlasts_hidden_tables(cluster, hide_all_tables), "the rows are gone");
}

#[test]
fn older_damage_does_not_make_a_crowded_store_drop_rows_for_a_short_read_error() {
    let mut cluster = crowded_without_copies();
    let family = hence_lattice::Family::new("test", "large", Kind::Register);
    let is_read = |cluster: &mut Cluster| (0..20).all(|id| value(cluster, family, &id.to_string()).is_some());
    corrupt(&mut cluster, 0, "last");
    cluster.run(seconds(10));
    (1..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    assert!(is_read(&mut cluster), "the old damage alone costs none of these");
    start_all(&mut cluster);
    cluster.run(seconds(3));
    cluster.stores[0].1.fail_reads(u64::MAX);
    cluster.run(seconds(3));
    (1..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    cluster.stores[0].1.fail_reads(0);
    cluster.run(seconds(10));
    assert!(is_read(&mut cluster), "the rows are gone");
}

#[test]
fn a_store_that_has_lost_a_table_is_repaired_or_asks_for_another_store() {
    let mut cluster = filled(Cluster::new(1, 3, 4), 70);
    restart(&mut cluster, 0, |disk| {
        // As if they had too many ids to list, so that each costs its whole span.
        unlist_ids(disk);
        // One of the widest of each run.
        for run in &open(&disk.fork()).version().runs {
            let widest =
                run.slices.iter().max_by_key(|slice| slice.span.last.0 - slice.span.first.0).unwrap();
            disk.open().unwrap().0.remove(&widest.table.file.name());
        }
    });
    cluster.run(seconds(15));
    assert_whole_with_the_stores_that_it_asks_for(&mut cluster);
}

/// It takes a megabyte in rows, and a hundredth of that as a record.
fn fan_out() -> Write {
    let op = Op::Append { entry: "1".repeat(2000).as_str().into(), keep: u64::MAX };
    let family = hence_lattice::Family::new("test", "large", Kind::Feed);
    Write { family, op, ids: (0..500).map(|id| id.to_string().into()).collect() }
}

#[test]
fn a_fan_out_that_has_yet_to_be_folded_counts_as_the_rows_that_it_will_be() {
    let mut cluster = with_large_values(95);
    let used =
        |cluster: &mut Cluster| cluster.status().roles.iter().find_map(|it| it.report.space).unwrap().used;
    let before = used(&mut cluster);
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![fan_out()]);
    cluster.world.run_for(Duration::from_millis(1500));
    assert!(used(&mut cluster) > before + 900_000);
}

#[test]
fn an_export_does_not_hold_the_rows_of_a_fan_out_in_memory() {
    let (disk, origin) = (MemoryDisk::default(), Origin::new(Stamp::new(Time(1), 0), View::default()));
    let (engine, write) = (open(&disk), Write { family: family(Kind::Feed), ..fan_out() });
    let backlog = Backlog::new(Span::ALL.into(), &[Arc::new(Record { origin, writes: vec![write; 10] })]);
    let export = Export::new(&engine, engine.version().rows(), backlog).unwrap();
    assert!(disk.bytes() > 10_000_000);
    drop(export);
    assert!(disk.bytes() < 10_000);
}

/// Only the first store has the last write, so that the others must copy everything from it.
fn after_a_loss(mut cluster: Cluster) -> Cluster {
    (1..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    let family = hence_lattice::Family::new("test", "extra", Kind::Register);
    let write = Write { family, op: Op::Assign(Some("1".into())), ids: ["new".into()].into() };
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![write]);
    cluster.world.run_for(seconds(1));
    cluster.world.kill(cluster.stores[0].0);
    trim_to_the_first_store(&mut cluster);
    cluster.world.run_for(seconds(2));
    start_all(&mut cluster);
    cluster
}

#[test]
fn stores_that_give_way_after_a_loss_need_no_room_for_a_second_copy() {
    let mut cluster = after_a_loss(with_large_values(65));
    cluster.run(seconds(15));
    assert_eq!(has_value(&mut cluster, "new"), Some(true));
    assert_whole(&mut cluster);
}

/// The store that had most of the loss loses its disk, up to so many tenths of a second into the others' copies.
fn lose_the_source_of_the_copies(mut cluster: Cluster, tenths: u32) {
    cluster.limit_copies(200_000);
    let mut cluster = after_a_loss(cluster);
    cluster.world.run_for(tenths * Duration::from_millis(100));
    restart(&mut cluster, 0, MemoryDisk::wipe);
    cluster.world.run_for(seconds(8));
    cluster.limit_copies(0);
    if !reads_large_values(&mut cluster) {
        repair(&mut cluster);
    }
    cluster.world.run_for(seconds(15));
    let family = hence_lattice::Family::new("test", "large", Kind::Register);
    let is_kept =
        |id: u32| matches!(value(&mut cluster, family, &id.to_string()), Some(Value::Register(Some(_))));
    assert!((0..100).all(is_kept), "a key that two disks had is gone after {tenths}");
    assert_eq!(has_value(&mut cluster, "new"), Some(true));
    assert_whole(&mut cluster);
}

#[test]
fn full_stores_whose_only_source_is_lost_are_repaired() {
    for tenths in [20, 50, 100, 150] {
        lose_the_source_of_the_copies(with_large_values(85), tenths);
    }
}

#[test]
fn full_stores_whose_only_source_is_lost_are_repaired_with_any_memory() {
    for seed in super::faults::seeds(10) {
        println!("seed {seed}");
        lose_the_source_of_the_copies(filled(Cluster::new(seed, 3, 3), 85), 50);
    }
}

/// A few large values make some spans much heavier than others, so their width does not say whether a repair will fit.
#[test]
fn a_repair_that_fits_is_not_given_up_on_the_way() {
    for seed in super::faults::seeds(10) {
        println!("seed {seed}");
        let mut cluster = after_a_loss(filled(Cluster::new(seed, 3, 3), 87));
        cluster.run(seconds(15));
        assert_whole(&mut cluster);
    }
}

#[test]
fn a_replica_that_has_lost_its_disk_copies_all_of_its_ranges_though_that_fills_it() {
    for seed in super::faults::seeds(7) {
        println!("seed {seed}");
        let mut cluster = filled(Cluster::new(seed, 3, 3), 85);
        cluster.limit_copies(200_000);
        restart(&mut cluster, 0, MemoryDisk::wipe);
        cluster.run(seconds(20));
        assert_whole(&mut cluster);
    }
}

#[test]
fn a_store_that_is_full_of_sound_rows_says_so_while_it_waits_for_a_repair() {
    let mut cluster = with_large_values(80);
    block_copies(&mut cluster);
    corrupt(&mut cluster, 0, "last");
    cluster.run(seconds(5));
    let status = cluster.status();
    let spaces = Vec::from_iter(status.roles.iter().filter_map(|it| it.report.space));
    assert!(spaces.len() == 3 && spaces.iter().all(|it| it.is_full()), "{spaces:?}");
}

#[test]
fn a_full_store_does_not_wait_for_the_turn_of_one_that_is_down() {
    let mut cluster = with_large_values(85);
    cluster.limit_copies(200_000);
    let mut cluster = after_a_loss(cluster);
    cluster.world.run_for(seconds(3));
    cluster.world.kill(cluster.stores[1].0);
    cluster.limit_copies(0);
    cluster.run(seconds(15));
    assert!(open(&cluster.stores[2].1.fork()).version().set_aside.is_empty());
}

/// Writes 9 MB in a second and a half, to so many keys, on disks of 4 MB. Returns whether a store says that it is full.
fn fills_up_with(keys: usize) -> bool {
    let mut cluster = Cluster::new(1, 3, 3);
    let (history, store_memory_bytes) = (seconds(40), Some(1 << 30));
    cluster.set(Settings {
        history,
        store_memory_bytes,
        store_disk_bytes: 4 << 20,
        ..cluster.map().settings
    });
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    cluster.run(seconds(1));
    let op = Op::Assign(Some("1".repeat(60_000).as_str().into()));
    let family = hence_lattice::Family::new("test", "large", Kind::Register);
    let put = |at: usize| Write { family, op: op.clone(), ids: [(at % keys).to_string().into()].into() };
    cluster.with_ledger(|ledger| ledger.extra_writes = (0..150).map(put).collect());
    (0..40).any(|_| is_any_full(&mut cluster))
}

#[test]
fn overwrites_that_are_still_in_memory_do_not_fill_a_disk_and_other_writes_do() {
    assert!(!fills_up_with(3));
    assert!(fills_up_with(150));
}

#[test]
fn a_store_that_one_key_fills_keeps_the_room_to_purge_it() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.set(Settings { disk_reserve_bytes: 0, ..cluster.map().settings });
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    cluster.run(seconds(2));
    (0..3).for_each(|store| resize(&mut cluster, store, |bytes| bytes + (1 << 20)));
    let family = hence_lattice::Family::new("test", "large", Kind::Map);
    let put = |field: String, value: Option<&str>| Write {
        family,
        op: Op::AssignField(field.into(), value.map(Into::into)),
        ids: ["large".into()].into(),
    };
    let publish = |cluster: &mut Cluster, writes| {
        cluster.with_ledger(|ledger| ledger.extra_writes = writes);
        cluster.world.run_for(Duration::from_millis(500));
    };
    publish(&mut cluster, vec![put("secret".into(), Some("1"))]);
    for round in 0.. {
        publish(&mut cluster, (0..40).map(|at| put(format!("{round}/{at:0100}"), Some("1"))).collect());
        if is_any_full(&mut cluster) {
            break;
        }
    }
    assert!(cluster.stores.iter().all(|(_, disk)| disk.holds(b"secret") && disk.bytes() > 400 << 10));
    publish(&mut cluster, vec![put("secret".into(), None)]);
    cluster.world.run_for(cluster.map().settings.purge_after);
    assert!(
        !cluster.stores.iter().any(|(_, disk)| disk.holds(b"secret")),
        "a deleted field stays: {:?}",
        Vec::from_iter(cluster.stores.iter().map(|it| (it.1.bytes(), it.1.names().len())))
    );
}
