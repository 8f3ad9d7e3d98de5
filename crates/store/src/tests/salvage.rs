//! What `hence storage recover` keeps of an id that is damaged on every replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Kind, Op, Origin, Place, Record, Value, Write};
use hence_simnet::Fate;
use hence_wire::Message;
use hence_wire::message::survey::{Purpose, Survey};

use super::cluster::Cluster;
use super::damage::{
    assert_whole, corrupt, fail_data_reads, has_value, prepare_deletion, put_extra, recover, restart,
    seconds, value,
};
use super::rows::{fold_into, open, put, write};
use crate::engine::{Fault, Standing};
use crate::replica::{count_sound_keys, lend};
use crate::{Lost, MemoryDisk, Operation};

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

#[test]
fn rule_141_a_lost_id_keeps_its_sound_keys() {
    let mut cluster = Cluster::new(1, 3, 3);
    let op = Op::Assign(Some(format!("\"value of another.{}\"", " ".repeat(20_000)).as_str().into()));
    let write =
        Write { family: Family::new("test", "another", Kind::Register), op, ids: ["lost".into()].into() };
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![write]);
    cluster.run(seconds(1));
    put_extra(&mut cluster, &["lost"]);
    (0..3).for_each(|store| corrupt(&mut cluster, store, "another"));
    cluster.run(seconds(4));
    assert!(recover(&mut cluster), "the operator is asked first");
    cluster.run(seconds(4));
    assert!(has_value(&mut cluster, "lost").unwrap(), "a sound row is gone");
    assert_whole(&mut cluster);
}

/// The ledger still has the last writes to each key, which are in the rows too.
#[test]
fn a_salvaged_id_has_each_write_once_and_no_value_from_under_a_damaged_one() {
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
    let before = [rewritten, counter, feed].map(|family| value(&mut cluster, family, "lost"));

    for store in 0..3 {
        ["hidden", "rewritten"].into_iter().for_each(|text| corrupt(&mut cluster, store, text));
    }
    cluster.run(seconds(4));
    assert_eq!(value(&mut cluster, counter, "lost"), None);
    recover(&mut cluster);
    cluster.run(Duration::from_millis(30));
    (0..3).for_each(|store| restart(&mut cluster, store, |_| {}));
    cluster.with_ledger(|ledger| ledger.trims = true);
    cluster.run(seconds(6));
    assert_eq!([rewritten, counter, feed].map(|family| value(&mut cluster, family, "lost")), before);
    assert_eq!(value(&mut cluster, hidden, "lost"), Some(Value::Register(None)));
    assert_whole(&mut cluster);
}

/// An id has three large registers, and each store is damaged in those that are listed for it. Returns which are kept.
fn salvage_unlike_damage(damage: [&[&str]; 3]) -> [bool; 3] {
    salvage_unlike_damage_and(damage, |_| {})
}

fn salvage_unlike_damage_and(damage: [&[&str]; 3], then: impl FnOnce(&mut Cluster)) -> [bool; 3] {
    let (mut cluster, names) = (Cluster::new(1, 3, 3), ["a", "b", "c"]);
    put_large(&mut cluster, "lost", &names);
    cluster.stores.clone().into_iter().for_each(|(host, _)| cluster.world.kill(host));
    for (store, names) in damage.into_iter().enumerate() {
        names.iter().for_each(|name| corrupt(&mut cluster, store, name));
    }
    cluster.run(seconds(5));
    assert!(recover(&mut cluster), "it needs the flag");
    then(&mut cluster);
    cluster.run(seconds(5));
    assert_whole(&mut cluster);
    names.map(|name| value(&mut cluster, register(name), "lost") != Some(Value::Register(None)))
}

#[test]
fn rule_213_a_damaged_id_is_salvaged_from_the_store_that_can_read_most_of_its_keys() {
    for best in 0..3 {
        let mut damage: [&[&str]; 3] = [&["a", "b"], &["a", "c"], &["a", "b"]];
        damage[best] = &["a"];
        assert_eq!(salvage_unlike_damage(damage), [false, true, true], "store {best}");
    }
}

#[test]
fn rule_215_a_salvage_keeps_each_key_that_any_store_can_read() {
    let kept = salvage_unlike_damage([&["a", "b"], &["a", "b"], &["a", "c"]]);
    assert_eq!(kept, [false, true, true], "a key that one store could read is gone");
}

/// Each store in turn, and then all, have no room for longer than `repair_after`.
#[test]
fn a_salvage_that_meets_full_disks_still_keeps_each_key_that_any_store_can_read() {
    for full in [0..1, 1..2, 2..3, 0..3] {
        let kept = salvage_unlike_damage_and([&["a", "b"], &["a", "c"], &["a", "b"]], |cluster| {
            full.clone().for_each(|store| super::room::resize(cluster, store, |bytes| bytes + 5000));
            cluster.world.run_for(seconds(12));
            full.clone().for_each(|store| super::room::resize(cluster, store, |_| 1 << 30));
        });
        assert_eq!(kept, [false, true, true], "with {full:?} full");
    }
}

#[test]
fn a_second_salvage_does_without_a_lender_that_is_gone() {
    let kept = salvage_unlike_damage_and([&["a", "b"], &["a", "c"], &["a", "b"]], |cluster| {
        let is_salvage =
            |write: &Write| if let Op::Salvage(all) = &write.op { Some(all[0].store) } else { None };
        let chosen = cluster.ledger().extra_writes.iter().find_map(is_salvage);
        let gone = if chosen == Some(1) { 2 } else { 0 };
        cluster.world.kill(cluster.stores[gone].0);
        cluster.run(seconds(6));
        assert!(recover(cluster));
        cluster.run(seconds(5));
        restart(cluster, gone, MemoryDisk::wipe);
    });
    assert_eq!(kept, [false, true, true]);
}

/// One store's reads fail from just after the record is sent. In turn it is the chosen one and each lender.
#[test]
fn rule_217_a_salvage_gives_up_no_key_for_a_read_error_that_passes() {
    for store in 0..3 {
        let mut damage: [&[&str]; 3] = [&["a", "b"]; 3];
        damage[store] = &["a", "c"];
        let kept = salvage_unlike_damage_and(damage, |cluster| {
            fail_data_reads(&cluster.stores[store].1, true);
            cluster.run(seconds(5));
            fail_data_reads(&cluster.stores[store].1, false);
        });
        assert_eq!(kept, [false, true, true], "store {store}");
    }
}

/// Only the last store has the second key. Its block fails from just before the salvage until after it.
#[test]
#[should_panic(expected = "the key is gone")]
fn known_issue_a_block_that_fails_throughout_a_salvage_is_given_up() {
    let kept = salvage_unlike_damage_and([&["a", "b"], &["a", "b"], &["a", "c"]], |cluster| {
        let disk = cluster.stores[2].1.clone();
        assert!(disk.corrupt_text(b"value of b.") > 0);
        cluster.run(seconds(5));
        // A second flip mends the first letter.
        disk.corrupt_text(b"walue of b.");
    });
    assert!(kept[1], "the key is gone");
}

/// The store does this between two tries at rows whose read errors may be over.
#[test]
fn the_keys_of_a_crowded_place_are_not_each_read_to_be_counted() {
    assert!(count_crowded_place(Op::Assign(Some("1".into()))) > 0);
}

#[test]
fn the_tombstones_of_a_crowded_place_are_not_each_read_to_be_counted() {
    assert_eq!(count_crowded_place(Op::Assign(None)), 0);
}

/// Counts the sound keys of a place at which `op` has written thousands, in fewer reads than there are keys.
fn count_crowded_place(op: Op) -> u32 {
    let (disk, all, keys) = (MemoryDisk::default(), Spans::default().complement(), 5000);
    let (engine, reads) = (open(&disk), Arc::new(AtomicU64::new(0)));
    let write = |key: u64| Write {
        family: register(&key.to_string()),
        op: op.clone(),
        ids: ["crowded".into()].into(),
    };
    let origin = Origin { stamp: Stamp::new(Time(2), 0), view: View::at(Time(1)) };
    fold_into(&engine, &[Arc::new(Record { origin, writes: (0..keys).map(write).collect() })]);
    let counted = reads.clone();
    disk.before_each_operation(move |_, _| _ = counted.fetch_add(1, Ordering::Relaxed));
    let runs = Vec::from_iter(engine.version().runs.iter().cloned().map(Arc::unwrap_or_clone));
    let count = count_sound_keys(&runs, &all).unwrap()[&Place::of("crowded")];
    assert!(reads.load(Ordering::Relaxed) < keys, "{reads:?} reads");
    count
}

#[test]
fn rule_217_a_loan_is_whole_or_refused_whichever_reads_fail() {
    let (disk, all) = (MemoryDisk::default(), Spans::default().complement());
    let engine = open(&disk);
    write(&engine, Kind::Register, (0..3).map(|id| put(id, "a blob", 3000)));
    engine.commit(|version| version.set_aside(&all, Standing::Agreed)).unwrap();
    let count = || {
        let (mut export, mut rows) = (lend(&engine, &engine.version().set_aside, &all, &[])?, 0);
        disk.remove_hook();
        disk.fail_reads(0);
        while export.step(&mut |_, _| {
            rows += 1;
            Ok(())
        })? {}
        Ok::<_, Fault>(rows)
    };
    assert_eq!(count().unwrap(), 3);
    for (first, length) in (0..40).flat_map(|first| [1, 3, 100].map(|length| (first, length))) {
        let (own, mut reads) = (disk.clone(), 0);
        disk.before_each_operation(move |operation, _| {
            own.fail_reads(u64::from((first..first + length).contains(&reads)));
            reads += u64::from(operation == Operation::Read);
        });
        assert_eq!(count().unwrap_or(3), 3, "{length} reads from {first}");
    }
}

/// The command has looked at the stores just before the last one's errors end.
#[test]
fn rule_217_a_salvage_waits_for_a_lender_whose_rows_have_become_whole() {
    let kept = salvage_unlike_damage_and([&["a"], &["a"], &["a", "b"]], |cluster| {
        let record = cluster.with_ledger(|ledger| std::mem::take(&mut ledger.extra_writes));
        cluster.with_ledger(|ledger| ledger.trims = false);
        break_copies(cluster);
        // A second flip mends the first letter.
        restart(cluster, 2, |disk| {
            ["walue of a.", "walue of b."].iter().for_each(|it| _ = disk.corrupt_text(it.as_bytes()))
        });
        cluster.run(seconds(4));
        cluster.with_ledger(|ledger| ledger.extra_writes = record);
        cluster.run(Duration::from_millis(300));
        cluster.world.clear_filter();
        cluster.run(seconds(6));
        recover(cluster);
        cluster.with_ledger(|ledger| ledger.trims = true);
    });
    assert_eq!(kept, [true; 3]);
}

#[test]
fn rule_218_nothing_is_confirmed_as_lost_while_a_store_can_read_no_file() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["lost"]);
    fail_data_reads(&cluster.stores[2].1, true);
    (0..2).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    (0..2).for_each(|store| corrupt(&mut cluster, store, "lost"));
    cluster.run(seconds(5));
    let mut first = Lost::of(&cluster.status());
    assert!(first.contains("lost"));
    cluster.run(seconds(5));
    assert!(first.recheck(&mut Lost::of(&cluster.status())).is_some(), "the only copy would be given up");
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
/// after the record, as is the one that is chosen.
#[test]
fn rule_215_a_salvage_waits_for_keys_that_are_lent_and_applies_each_write_once() {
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
        recover(&mut cluster);
        cluster.world.kill(cluster.stores[2].0);
        cluster.run(seconds(3));
        restart(&mut cluster, 0, |_| {});
        cluster.run(seconds(5));
        assert!(Lost::of(&cluster.status()).contains("lost"));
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
fn rule_215_no_key_that_is_lent_undoes_an_import() {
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
        (1..3).for_each(|store| corrupt(&mut cluster, store, "b"));
        cluster.run(seconds(5));
        cluster.world.clear_filter();
        recover(&mut cluster);
        cluster.with_ledger(|ledger| ledger.trims = true);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
        let has = |name| value(&mut cluster, register(name), "deleted") != Some(Value::Register(None));
        assert_eq!(["a", "b", "c", "extra"].map(has), [true, true, true, false], "{damaged_first:?}");
    }
}

/// The id has another key in another table or none, and one store may have been started on an empty disk since.
#[test]
fn a_lost_id_is_said_to_have_sound_rows_just_if_it_has() {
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
        assert!(!is_wiped || !lost.unusable.contains(&1));
        assert_eq!(lost.may_have_sound_rows(), has_another_key, "{lost:?}");
    }
}

/// The store has been replaced, and stays on as `leaving` for as long as its successors are not whole.
#[test]
fn a_former_replica_that_missed_an_import_is_not_said_to_have_sound_rows() {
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
    assert!(!recover(&mut cluster), "{lost:?}");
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
        (1..4).for_each(|store| cluster.world.kill(cluster.stores[store].0));
        (1..4).for_each(|store| ["b", "c"].into_iter().for_each(|name| corrupt(&mut cluster, store, name)));
        cluster.run(seconds(4));
        cluster.start(0);
        cluster.run(seconds(6));
        assert!(recover(&mut cluster), "it needs the flag");
        cluster.run(seconds(8));
        // Its damaged rows are chosen, and cannot pass the import. The command then picks again (rule 212).
        if is_damaged {
            recover(&mut cluster);
        }
        cluster.with_ledger(|ledger| ledger.trims = true);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
        let has = |name| value(&mut cluster, register(name), "deleted") != Some(Value::Register(None));
        assert_eq!(["a", "extra"].map(has), [true, false], "{is_damaged}");
    }
}

/// The map lies in several blocks, of which one in the middle is damaged.
#[test]
fn a_salvaged_id_keeps_no_part_of_a_damaged_map() {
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
    assert!(recover(&mut cluster));
    cluster.run(seconds(4));
    assert_eq!([damaged, sound].map(|family| size(&mut cluster, family)), [Some(0), Some(100)]);
    assert_whole(&mut cluster);
}
