//! An id is damaged on every replica. It is refused, and then repaired from a backup with every key and every write.

use std::time::Duration;

use hence_lattice::{Family, Kind, Op, Place, Value, Write};
use hence_simnet::Fate;
use hence_wire::Message;
use hence_wire::message::publish::Publish;
use hence_wire::message::survey::{Purpose, Survey};

use super::backup::{Image, repair, repair_from};
use super::cluster::Cluster;
use super::damage::{
    assert_whole, corrupt, delete_lost, fail_data_reads, has_value, prepare_deletion, put_extra, restart,
    seconds, start_all, value,
};
use super::rows::open;
use crate::{Lost, MemoryDisk};

fn register(name: &str) -> Family {
    Family::new("test", name, Kind::Register)
}

/// Gives an id a register for each name, too large to share a block, and waits until that is only in rows.
pub fn put_large(cluster: &mut Cluster, id: &str, names: &[&str]) {
    let put = |name: &&str| {
        let value = format!("\"value of {name}.{}\"", " ".repeat(20_000));
        Write { family: register(name), op: Op::Assign(Some(value.as_str().into())), ids: [id.into()].into() }
    };
    cluster.with_ledger(|ledger| ledger.extra_writes = names.iter().map(put).collect());
    cluster.run(seconds(4));
}

/// Checks that the id `lost` is refused, and begins its repair.
fn repair_lost(cluster: &mut Cluster) {
    assert_eq!(has_value(cluster, "lost"), None);
    repair(cluster);
}

#[test]
fn a_lost_id_gets_back_its_damaged_key_and_its_sound_one() {
    let mut cluster = Cluster::new(1, 3, 3);
    let op = Op::Assign(Some(format!("\"value of another.{}\"", " ".repeat(20_000)).as_str().into()));
    let write =
        Write { family: Family::new("test", "another", Kind::Register), op, ids: ["lost".into()].into() };
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![write]);
    cluster.run(seconds(1));
    put_extra(&mut cluster, &["lost"]);
    (0..3).for_each(|store| corrupt(&mut cluster, store, "another"));
    cluster.run(seconds(4));
    repair_lost(&mut cluster);
    cluster.run(seconds(4));
    assert!(has_value(&mut cluster, "lost").unwrap(), "a sound row is gone");
    assert!(matches!(value(&mut cluster, register("another"), "lost"), Some(Value::Register(Some(_)))));
    assert_whole(&mut cluster);
}

/// The ledger still has the last writes to each key, which are in the rows too.
#[test]
fn a_repaired_id_has_each_write_once_and_no_value_from_under_a_damaged_one() {
    let mut cluster = Cluster::new(1, 3, 3);
    let [hidden, rewritten] = ["hidden", "rewritten"].map(|name| Family::new("test", name, Kind::Register));
    let [counter, feed] = [Kind::Counter, Kind::Feed].map(|kind| Family::new("test", "another", kind));
    let large = |text: &str| format!("\"value of {text}.{}\"", " ".repeat(20_000)).as_str().into();
    let publish = |cluster: &mut Cluster, writes: Vec<(Family, Op)>| {
        let writes = writes.into_iter().map(|(family, op)| Write { family, op, ids: ["lost".into()].into() });
        cluster.with_ledger(|ledger| ledger.extra_writes = writes.collect());
        cluster.run(seconds(4));
    };
    let append = |entry| (feed, Op::Append { entry, keep: 10 });
    let add = (counter, Op::Add(hence_lattice::Count(7)));
    publish(&mut cluster, vec![(hidden, Op::Assign(Some("1".into()))), add.clone(), append("1".into())]);
    let [first, second] = ["hidden", "rewritten"].map(|it| Op::Assign(Some(large(it))));
    publish(&mut cluster, vec![(hidden, first)]);
    cluster.with_ledger(|ledger| ledger.trims = false);
    publish(&mut cluster, vec![(rewritten, second), add, append("2".into())]);
    let before = [hidden, rewritten, counter, feed].map(|family| value(&mut cluster, family, "lost"));

    for store in 0..3 {
        ["hidden", "rewritten"].into_iter().for_each(|text| corrupt(&mut cluster, store, text));
    }
    cluster.run(seconds(4));
    assert_eq!(value(&mut cluster, counter, "lost"), None);
    repair_lost(&mut cluster);
    cluster.run(Duration::from_millis(30));
    (0..3).for_each(|store| restart(&mut cluster, store, |_| {}));
    cluster.with_ledger(|ledger| ledger.trims = true);
    cluster.run(seconds(6));
    assert_eq!([hidden, rewritten, counter, feed].map(|family| value(&mut cluster, family, "lost")), before);
    assert_whole(&mut cluster);
}

/// An id has three large registers, and each store is damaged in those that are listed for it. Returns which are kept.
fn repair_unlike_damage(damage: [&[&str]; 3]) -> [bool; 3] {
    repair_unlike_damage_and(damage, |_| {})
}

fn repair_unlike_damage_and(damage: [&[&str]; 3], then: impl FnOnce(&mut Cluster)) -> [bool; 3] {
    let (mut cluster, names) = (Cluster::new(1, 3, 3), ["a", "b", "c"]);
    put_large(&mut cluster, "lost", &names);
    cluster.stores.clone().into_iter().for_each(|(host, _)| cluster.world.kill(host));
    for (store, names) in damage.into_iter().enumerate() {
        names.iter().for_each(|name| corrupt(&mut cluster, store, name));
    }
    cluster.run(seconds(5));
    repair_lost(&mut cluster);
    then(&mut cluster);
    cluster.run(seconds(5));
    assert_whole(&mut cluster);
    names.map(|name| value(&mut cluster, register(name), "lost") != Some(Value::Register(None)))
}

#[test]
fn a_repair_is_whole_whichever_store_can_read_most() {
    for best in 0..3 {
        let mut damage: [&[&str]; 3] = [&["a", "b"], &["a", "c"], &["a", "b"]];
        damage[best] = &["a"];
        assert_eq!(repair_unlike_damage(damage), [true; 3], "store {best}");
    }
}

#[test]
fn a_repair_is_whole_though_no_two_stores_are_damaged_alike() {
    let kept = repair_unlike_damage([&["a", "b"], &["a", "b"], &["a", "c"]]);
    assert_eq!(kept, [true; 3], "a key that one store could read is gone");
}

/// Each store in turn, and then all, have no room for longer than `repair_after`.
#[test]
fn a_repair_outlasts_full_disks() {
    for full in [0..1, 1..2, 2..3, 0..3] {
        let kept = repair_unlike_damage_and([&["a", "b"], &["a", "c"], &["a", "b"]], |cluster| {
            full.clone().for_each(|store| super::room::resize(cluster, store, |bytes| bytes + 5000));
            cluster.world.run_for(seconds(12));
            full.clone().for_each(|store| super::room::resize(cluster, store, |_| 1 << 30));
        });
        assert_eq!(kept, [true; 3], "with {full:?} full");
    }
}

#[test]
fn a_repair_does_without_a_store_that_is_gone() {
    for gone in 0..3 {
        let kept = repair_unlike_damage_and([&["a", "b"], &["a", "c"], &["a", "b"]], |cluster| {
            cluster.world.kill(cluster.stores[gone].0);
            cluster.run(seconds(6));
            assert!(has_value(cluster, "lost").is_some());
            restart(cluster, gone, MemoryDisk::wipe);
        });
        assert_eq!(kept, [true; 3]);
    }
}

/// One store's reads fail from just after the repair begins.
#[test]
fn a_repair_outlasts_a_read_error_that_passes() {
    for store in 0..3 {
        let mut damage: [&[&str]; 3] = [&["a", "b"]; 3];
        damage[store] = &["a", "c"];
        let kept = repair_unlike_damage_and(damage, |cluster| {
            fail_data_reads(&cluster.stores[store].1, true);
            cluster.run(seconds(5));
            fail_data_reads(&cluster.stores[store].1, false);
        });
        assert_eq!(kept, [true; 3], "store {store}");
    }
}

/// Only the last store has the second key. Its block fails from just before the repair until after it.
#[test]
fn a_block_that_fails_throughout_a_repair_costs_no_key() {
    let kept = repair_unlike_damage_and([&["a", "b"], &["a", "b"], &["a", "c"]], |cluster| {
        let disk = cluster.stores[2].1.clone();
        assert!(disk.corrupt_text(b"value of b.") > 0);
        cluster.run(seconds(5));
        // A second flip mends the first letter.
        disk.corrupt_text(b"walue of b.");
    });
    assert_eq!(kept, [true; 3]);
}

/// The command has looked at the stores just before the last one's errors end.
#[test]
fn a_repair_agrees_with_a_store_whose_rows_have_become_whole() {
    let kept = repair_unlike_damage_and([&["a"], &["a"], &["a", "b"]], |cluster| {
        cluster.with_ledger(|ledger| ledger.trims = false);
        break_copies(cluster);
        // A second flip mends the first letter.
        restart(cluster, 2, |disk| {
            ["walue of a.", "walue of b."].iter().for_each(|it| _ = disk.corrupt_text(it.as_bytes()))
        });
        cluster.run(seconds(4));
        cluster.run(Duration::from_millis(300));
        cluster.world.clear_filter();
        cluster.run(seconds(6));
        cluster.with_ledger(|ledger| ledger.trims = true);
    });
    assert_eq!(kept, [true; 3]);
}

#[test]
fn nothing_is_confirmed_as_lost_while_a_store_can_read_no_file() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["lost"]);
    fail_data_reads(&cluster.stores[2].1, true);
    (0..2).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    (0..2).for_each(|store| corrupt(&mut cluster, store, "lost"));
    cluster.run(seconds(5));
    let mut first = Lost::of(&cluster.status());
    assert!(first.contains("lost"));
    cluster.run(seconds(5));
    assert!(first.recheck(&mut Lost::of(&cluster.status())).is_some(), "the only copy could be deleted");
    fail_data_reads(&cluster.stores[2].1, false);
    cluster.run(seconds(5));
    assert_eq!(has_value(&mut cluster, "lost"), Some(true));
}

fn break_copies(cluster: &mut Cluster) {
    cluster.world.set_filter(|envelope| match envelope.message {
        Message::Survey(Survey::Begin { purpose: Purpose::Copy, .. }) => Fate::Break,
        _ => Fate::Deliver,
    });
}

/// Each store in turn finds its damage, with writes in between. The third can read two feeds that no other can, and is down for a while
/// during the repair, as is the first.
#[test]
fn a_repair_of_rows_of_different_ages_applies_each_write_once() {
    for order in [[0, 1, 2], [2, 1, 0], [0, 2, 1]] {
        let mut cluster = Cluster::new(1, 3, 3);
        let feeds = ["a", "b", "c", "d", "e"].map(|name| (name, Family::new("test", name, Kind::Feed)));
        let append = |cluster: &mut Cluster, entry: &dyn Fn(&str) -> String| {
            let write = |(name, family)| {
                let op = Op::Append { entry: entry(name).as_str().into(), keep: 10 };
                Write { family, op, ids: ["lost".into()].into() }
            };
            cluster.with_ledger(|ledger| ledger.extra_writes = feeds.map(write).into());
            cluster.run(seconds(4));
        };
        append(&mut cluster, &|name| format!("\"value of {name}.{}\"", " ".repeat(20_000)));
        cluster.with_ledger(|ledger| ledger.trims = false);
        break_copies(&mut cluster);
        for store in order {
            let damaged: &[&str] = [&["d", "e"][..], &["c", "d", "e"], &["a", "b", "c"]][store];
            damaged.iter().for_each(|name| corrupt(&mut cluster, store, name));
            cluster.run(seconds(4));
            append(&mut cluster, &|_| store.to_string());
        }
        cluster.world.clear_filter();
        repair_lost(&mut cluster);
        cluster.world.kill(cluster.stores[2].0);
        cluster.run(seconds(3));
        restart(&mut cluster, 0, |_| {});
        cluster.run(seconds(5));
        cluster.start(2);
        cluster.with_ledger(|ledger| ledger.trims = true);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
        for (name, family) in feeds {
            let Some(Value::Feed(feed)) = value(&mut cluster, family, "lost") else {
                panic!("it is not read")
            };
            assert_eq!(feed.size(), 4, "{name} in {order:?}");
        }
    }
}

/// The first store finds its damage before an import that deletes one of its sound keys, and the others after that.
/// It has more sound keys than they have, or as many.
#[test]
fn no_older_rows_undo_an_import() {
    for damaged_first in [&["a"][..], &["a", "c"]] {
        let mut cluster = Cluster::new(1, 3, 3);
        put_large(&mut cluster, "deleted", &["a", "b", "c", "extra"]);
        cluster.with_ledger(|ledger| ledger.trims = false);
        break_copies(&mut cluster);
        let id = cluster.ledger().closed;
        (0..3).for_each(|store| restart(&mut cluster, store, |disk| prepare_deletion(disk, id)));
        damaged_first.iter().for_each(|name| corrupt(&mut cluster, 0, name));
        cluster.run(seconds(4));
        cluster.with_ledger(|ledger| ledger.extra_writes = vec![Write::import(id)]);
        cluster.run(seconds(4));
        let image = Image::of(&cluster.stores[1].1);
        (1..3).for_each(|store| corrupt(&mut cluster, store, "b"));
        cluster.run(seconds(5));
        cluster.world.clear_filter();
        repair_from(&mut cluster, image);
        cluster.with_ledger(|ledger| ledger.trims = true);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
        let has = |name| value(&mut cluster, register(name), "deleted") != Some(Value::Register(None));
        assert_eq!(["a", "b", "c", "extra"].map(has), [true, true, true, false], "{damaged_first:?}");
    }
}

/// The id has another key in another table or none, and one store may have been started on an empty disk since.
#[test]
fn a_lost_id_is_listed_and_repaired_whatever_other_rows_it_has() {
    for (has_another_key, is_wiped) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::new(1, 3, 3);
        put_extra(&mut cluster, &["lost"]);
        if has_another_key {
            // It is too long to share a block, should the tables be merged.
            let op = Op::Assign(Some("1".repeat(20_000).as_str().into()));
            let family = Family::new("test", "another", Kind::Register);
            let write = Write { family, op, ids: ["lost".into()].into() };
            cluster.with_ledger(|ledger| ledger.extra_writes = vec![write]);
            cluster.run(seconds(4));
        }
        (0..3).for_each(|store| corrupt(&mut cluster, store, "lost"));
        cluster.run(seconds(2));
        if is_wiped {
            restart(&mut cluster, 0, MemoryDisk::wipe);
        }
        cluster.run(seconds(4));
        let lost = Lost::of(&cluster.status());
        assert!(lost.contains("lost"));
        repair_lost(&mut cluster);
        cluster.run(seconds(4));
        assert_eq!(has_value(&mut cluster, "lost"), Some(true));
        assert_whole(&mut cluster);
    }
}

/// The store has been replaced, and stays on as `leaving` for as long as its successors are not whole.
#[test]
fn a_former_replica_that_missed_an_import_holds_up_no_deletion() {
    let mut cluster = Cluster::new(1, 3, 4);
    put_extra(&mut cluster, &["lost"]);
    cluster.drain(3, false);
    let is_leaving = |cluster: &mut Cluster| {
        hence_wire::map::Range::containing(Place::of("lost"), &cluster.map().ranges).unwrap().leaving == [1]
    };
    cluster.drain(0, true);
    while !is_leaving(&mut cluster) {
        cluster.world.run_for(Duration::from_millis(20));
    }
    let id = cluster.ledger().closed;
    // Until the import, the others could still repair the id from it.
    cluster
        .world
        .set_filter(|it| if let Message::Survey(_) = it.message { Fate::Break } else { Fate::Deliver });
    for store in 1..4 {
        restart(&mut cluster, store, |disk| prepare_deletion(disk, id));
        corrupt(&mut cluster, store, "lost");
    }
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![Write::import(id)]);
    cluster.run(seconds(1));
    cluster.world.clear_filter();
    cluster.run(seconds(5));
    let lost = Lost::of(&cluster.status());
    assert!(is_leaving(&mut cluster) && lost.contains("lost"));
    delete_lost(&mut cluster);
    cluster.run(seconds(6));
    assert_whole(&mut cluster);
}

/// The store is replaced while it is down, and returns once its successors are damaged. The first import deleted a key.
#[test]
fn a_former_replica_that_missed_two_imports_brings_back_nothing_that_they_deleted() {
    for is_damaged in [false, true] {
        let mut cluster = Cluster::new(1, 3, 4);
        put_large(&mut cluster, "deleted", &["a", "b", "c", "extra"]);
        cluster.with_ledger(|ledger| ledger.trims = false);
        if is_damaged {
            break_copies(&mut cluster);
            corrupt(&mut cluster, 0, "a");
            cluster.run(seconds(4));
        }
        cluster.world.kill(cluster.stores[0].0);
        cluster.world.clear_filter();
        cluster.drain(3, false);
        cluster.drain(0, true);
        cluster.run(seconds(15));
        assert!(cluster.map().ranges.iter().all(|range| !range.involves(1)));
        for _ in 0..2 {
            let id = cluster.ledger().closed;
            (1..4).for_each(|store| restart(&mut cluster, store, |disk| prepare_deletion(disk, id)));
            cluster.with_ledger(|ledger| ledger.extra_writes = vec![Write::import(id)]);
            cluster.run(seconds(4));
        }
        let image = Image::of(&cluster.stores[1].1);
        (1..4).for_each(|store| cluster.world.kill(cluster.stores[store].0));
        (1..4).for_each(|store| ["b", "c"].into_iter().for_each(|name| corrupt(&mut cluster, store, name)));
        cluster.run(seconds(4));
        cluster.start(0);
        cluster.run(seconds(6));
        repair_from(&mut cluster, image);
        cluster.run(seconds(8));
        cluster.with_ledger(|ledger| ledger.trims = true);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
        let has = |name| value(&mut cluster, register(name), "deleted") != Some(Value::Register(None));
        assert_eq!(["a", "b", "c", "extra"].map(has), [true, true, true, false], "{is_damaged}");
    }
}

/// The map lies in several blocks, of which one in the middle is damaged.
#[test]
fn a_repaired_id_keeps_no_part_of_a_damaged_map() {
    let mut cluster = Cluster::new(1, 3, 3);
    let [damaged, sound] = ["damaged", "sound"].map(|name| Family::new("test", name, Kind::Map));
    for family in [damaged, sound] {
        let put = |field: u32| {
            let value = format!("\"value of {}.{}\"", family.0 ^ u64::from(field), " ".repeat(500));
            let op = Op::AssignField(field.to_string().into(), Some(value.as_str().into()));
            Write { family, op, ids: ["lost".into()].into() }
        };
        cluster.with_ledger(|ledger| ledger.extra_writes = (100..200).map(put).collect());
        cluster.run(seconds(5));
    }
    let size = |cluster: &mut Cluster, family| match value(cluster, family, "lost") {
        Some(Value::Map(map)) => map.size(),
        other => panic!("{other:?}"),
    };
    (0..3).for_each(|store| corrupt(&mut cluster, store, &(damaged.0 ^ 150).to_string()));
    cluster.run(seconds(4));
    repair_lost(&mut cluster);
    cluster.run(seconds(4));
    assert_eq!([damaged, sound].map(|family| size(&mut cluster, family)), [Some(100); 2]);
    assert_whole(&mut cluster);
}

/// Each store opens its disk again and again, as it has nothing that the ledger can bring up to date.
#[test]
fn stores_that_are_stranded_are_seen_to_read_their_disks_again() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.run(seconds(3));
    (0..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    cluster.world.run_for(Duration::from_millis(2700));
    let mut first = Lost::of(&cluster.status());
    assert!(!first.is_empty() && first.unheard.is_empty());
    let is_confirmed = (0..16).any(|_| {
        cluster.world.run_for(Duration::from_millis(250));
        first.recheck(&mut Lost::of(&cluster.status())).is_none()
    });
    assert!(is_confirmed, "`hence storage delete` would wait for ever");
}

#[test]
fn stranded_stores_miss_no_deletion_while_they_open_their_disks_again() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.run(seconds(3));
    (0..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    cluster.world.run_for(seconds(2));
    assert!(!Lost::of(&cluster.status()).is_empty());
    cluster.world.set_filter(|envelope| match envelope.message {
        Message::Publish(Publish::Records { .. }) => Fate::Break,
        _ => Fate::Deliver,
    });
    delete_lost(&mut cluster);
    cluster.world.run_for(2 * cluster.map().settings.repair_after);
    cluster.world.set_filter(|_| Fate::Deliver);
    cluster.world.run_for(seconds(8));
    let lost = Lost::of(&cluster.status());
    assert!(lost.is_empty() && lost.unheard.is_empty(), "{lost:?}");
}

/// The ledger has nothing from before the first store's last fold.
#[test]
fn empty_disks_do_not_pass_for_replicas_while_the_last_one_is_down() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["old"]);
    (0..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    trim_to_the_first_store(&mut cluster);
    (1..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    cluster.run(seconds(4));
    assert_eq!(has_value(&mut cluster, "old"), None);
    start_all(&mut cluster);
    cluster.run(seconds(6));
    assert_eq!(has_value(&mut cluster, "old"), Some(true));
    assert_whole(&mut cluster);
}

/// Has the ledger drop all that the first store has folded, whatever the others have.
pub fn trim_to_the_first_store(cluster: &mut Cluster) {
    let base = open(&cluster.stores[0].1.fork()).version().checkpoint.as_ref().unwrap().base;
    cluster.with_ledger(|ledger| ledger.trimmed = base);
}

#[test]
fn a_repair_from_before_a_deletion_brings_back_only_what_was_written_since() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_large(&mut cluster, "lost", &["a", "b"]);
    (0..3).for_each(|store| corrupt(&mut cluster, store, "a"));
    cluster.run(seconds(4));
    delete_lost(&mut cluster);
    cluster.run(seconds(1));
    put_large(&mut cluster, "lost", &["c"]);
    (0..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    cluster.run(seconds(2));
    repair_lost(&mut cluster);
    cluster.run(seconds(5));
    assert_whole(&mut cluster);
    let has = |name| value(&mut cluster, register(name), "lost") != Some(Value::Register(None));
    assert_eq!(["a", "b", "c"].map(has), [false, false, true]);
}

/// With nothing whole, it follows the ledger only from its start, and so never sees the record.
#[test]
fn a_store_with_nothing_whole_that_restarts_across_a_deletion_keeps_its_files() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["lost"]);
    let all = hence_lattice::Span::ALL;
    (0..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    for store in 0..3 {
        let lose_all = |version: &mut crate::engine::Version| {
            version.set_aside(&all.into());
            version.set_aside.iter_mut().for_each(|kept| kept.base = None);
        };
        restart(&mut cluster, store, |disk| open(disk).commit(lose_all).unwrap());
    }
    cluster.run(seconds(3));
    assert_eq!(Lost::of(&cluster.status()).spans(), [all]);
    let (operator, time) = (cluster.world.add_probe("operator"), cluster.ledger().closed);
    for (host, _) in &cluster.stores {
        cluster.world.send(
            operator,
            hence_wire::Peer::At(host.address(1)),
            Survey::Keep { spans: vec![all], time },
        );
    }
    cluster.run(seconds(1));
    let answers = cluster.world.received(operator).into_iter();
    assert_eq!(answers.filter(|(_, it)| matches!(it, Message::Survey(Survey::Kept(Ok(true))))).count(), 3);
    cluster.world.kill(cluster.stores[2].0);
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![Write::delete_spans([all].into())]);
    cluster.run(seconds(1));
    cluster.start(2);
    cluster.run(seconds(8));
    assert_whole(&mut cluster);
    assert!(cluster.stores.iter().all(|(_, disk)| disk.has_kept(b"value of lost.")));
}
