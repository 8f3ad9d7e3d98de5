//! A ledger that loses records, of which each store has taken in a different amount.

use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Kind, Op, Place, Span, Value, Write};
use hence_wire::import::{Import, Phase};
use hence_wire::loss::{Kept, Prefix, Settlement};
use hence_wire::map::{MAX_KEPT_SPANS, Map};
use hence_wire::message::replicate::Stretch;

use super::cluster::Cluster;
use super::damage::{
    assert_whole, corrupt, has_value, prepare_deletion, put_extra, recover, restart, seconds, start_all,
    value,
};
use super::rows::open;
use crate::{Lost, MemoryDisk};

/// Stops every store, one after another. Returns how far each has folded, and what it has whole.
fn cut_power(cluster: &mut Cluster) -> Vec<(Time, Spans)> {
    let stores = 0..cluster.stores.len();
    let stop = |store: usize| {
        let (host, disk) = cluster.stores[store].clone();
        cluster.world.kill(host);
        let pause = cluster.world.random().millis(0..200);
        cluster.world.run_for(pause);
        open(&disk.fork())
            .version()
            .checkpoint
            .clone()
            .map(|saved| (saved.base, saved.whole))
            .unwrap_or_default()
    };
    Vec::from_iter(stores.map(stop))
}

/// Has the model forget what none of `disks` had folded.
fn forget_what_had_no_copy(cluster: &mut Cluster, loss: Stretch, disks: Vec<(Time, Spans)>) {
    let is_lost = |place: Place, time: Time| {
        loss.contains(time) && !disks.iter().any(|(base, whole)| time <= *base && whole.contains(place))
    };
    cluster.with_ledger(|ledger| ledger.model.forget(is_lost));
}

/// The ledger loses its whole log, its end, or a stretch in the middle. Some stores lose their disks too, one may be
/// down until the others have gone on, and they restart meanwhile. Each read is then checked against a model that lacks
/// only what no store that was up had folded.
#[test]
fn a_ledgers_loss_costs_only_what_no_store_had_and_leaves_the_replicas_alike() {
    for seed in super::faults::seeds(12) {
        println!("seed {seed}");
        let stores = 3 + seed as usize % 4;
        let mut cluster = Cluster::new(seed, stores, stores);
        let mut random = cluster.world.random().fork();
        cluster.run(seconds(3));
        let mut disks = cut_power(&mut cluster);
        let (wiped, late) = (random.below(2 * stores), random.below(2 * stores));
        if wiped < stores {
            cluster.stores[wiped].1.wipe();
        }
        let (trimmed, closed) = (cluster.ledger().trimmed, cluster.ledger().closed);
        let middle = disks.iter().map(|(base, _)| *base).max().unwrap() - random.millis(0..100);
        let end = closed + Duration::from_millis(1);
        let loss = match seed % 3 {
            0 => Stretch { after: Time::ZERO, through: end },
            1 => Stretch { after: trimmed, through: end },
            _ => Stretch { after: middle - Duration::from_millis(400), through: middle },
        };
        cluster.with_ledger(|ledger| {
            ledger.lose(loss);
            ledger.trimmed = ledger.trimmed.min(loss.after);
        });
        cluster.world.run_for(seconds(2));
        (0..stores).filter(|&store| store != late).for_each(|store| cluster.start(store));
        for _ in 0..200 {
            cluster.world.run_for(Duration::from_millis(10));
            if !cluster.map().settlements.is_empty() && random.one_in(30) {
                let store = random.below(stores);
                (store != late).then(|| restart(&mut cluster, store, |_| {}));
            }
        }
        start_all(&mut cluster);
        for store in [wiped, late].into_iter().filter(|&store| store < stores) {
            disks[store] = Default::default();
        }
        forget_what_had_no_copy(&mut cluster, loss, disks);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
        assert_eq!(cluster.map().settlements, []);
    }
}

#[test]
fn a_loss_of_which_no_store_had_anything_makes_none_copy() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.run(seconds(2));
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    let after = cluster.ledger().closed;
    cluster.run(seconds(1));
    cut_power(&mut cluster);
    cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through: ledger.closed }));
    cluster.world.set_filter(|envelope| {
        let is_copy = matches!(
            envelope.message,
            hence_wire::Message::Survey(hence_wire::message::survey::Survey::Begin { .. })
        );
        assert!(!is_copy, "a store copies");
        hence_simnet::Fate::Deliver
    });
    start_all(&mut cluster);
    cluster.run(seconds(3));
    cluster.world.clear_filter();
    assert_whole(&mut cluster);
}

/// Every store has its rows from a copy that was made after the ledger's last record.
#[test]
fn rule_123_copied_rows_claim_no_record_that_their_source_lacked() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    let after = cluster.ledger().closed;
    for store in 0..3 {
        cluster.run(seconds(3));
        restart(&mut cluster, store, |disk| disk.wipe());
    }
    cluster.run(seconds(3));
    cut_power(&mut cluster);
    cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through: ledger.closed }));
    start_all(&mut cluster);
    let first = (0..300).find_map(|_| {
        cluster.world.run_for(Duration::from_millis(10));
        cluster.map().settlements.pop()
    });
    assert!(first.expect("it is settled").keeps_nothing());
    cluster.run(seconds(3));
    assert_whole(&mut cluster);
}

/// If they did, the store's share of one loss would seem to grow as its frontier moved on towards another's end.
#[test]
fn rule_123_copied_rows_claim_no_record_that_their_source_has_folded_since() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.run(seconds(3));
    let copier = cluster.stores[0].0.address(0).ip();
    let hold = |cluster: &mut Cluster, records: bool, copies: bool| {
        cluster.world.set_filter(move |envelope| match envelope.message {
            hence_wire::Message::Publish(_) if records && envelope.to.ip() == copier => {
                hence_simnet::Fate::Hold
            }
            hence_wire::Message::Survey(_) if copies => hence_simnet::Fate::Hold,
            _ => hence_simnet::Fate::Deliver,
        });
        cluster.world.run_for(Duration::from_millis(400));
    };
    restart(&mut cluster, 0, |disk| disk.wipe());
    hold(&mut cluster, false, true);
    hold(&mut cluster, true, true);
    hold(&mut cluster, true, false);
    let version = open(&cluster.stores[0].1.fork()).version();
    let saved = version.checkpoint.as_ref().filter(|it| !it.whole.is_empty()).expect("it has made a copy");
    assert!(version.newest.of(0) <= saved.base, "{:?} is above {:?}", version.newest, saved.base);
}

/// They were last folded, and found damaged, well after the ledger's last record.
#[test]
fn rule_123_rows_that_are_set_aside_claim_no_record_that_they_lack() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["lost"]);
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    let after = cluster.ledger().closed;
    cluster.run(seconds(3));
    (0..3).for_each(|store| corrupt(&mut cluster, store, "lost"));
    cluster.run(seconds(2));
    assert_eq!(has_value(&mut cluster, "lost"), None);
    cluster.with_ledger(|ledger| {
        ledger.lose(Stretch { after, through: ledger.closed + seconds(1) });
        ledger.is_idle = false;
    });
    cluster.world.run_for(seconds(3));
    restart(&mut cluster, 0, |disk| assert!(disk.corrupt_text(b"walue of lost.") > 0));
    cluster.run(seconds(5));
    assert_eq!(has_value(&mut cluster, "lost"), Some(true));
    assert_whole(&mut cluster);
}

#[test]
fn empty_disks_do_not_pass_for_replicas_after_a_ledger_has_lost_everything() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["old"]);
    let disks = cut_power(&mut cluster);
    (1..3).for_each(|store| cluster.stores[store].1.wipe());
    let loss = Stretch { after: Time::ZERO, through: cluster.ledger().closed };
    cluster.with_ledger(|ledger| {
        ledger.lose(loss);
        ledger.trimmed = Time::ZERO;
    });
    forget_what_had_no_copy(&mut cluster, loss, disks[..1].into());
    (1..3).for_each(|store| cluster.start(store));
    cluster.run(seconds(4));
    assert_eq!(has_value(&mut cluster, "old"), None);
    cluster.start(0);
    cluster.run(seconds(6));
    assert_eq!(has_value(&mut cluster, "old"), Some(true));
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
    assert!(is_confirmed, "`hence storage recover` would wait for ever");
}

/// The rows cannot be brought up to date while the ledger is down, so no store has them whole when its loss is settled.
#[test]
fn rule_176_rows_that_can_be_read_again_count_towards_a_loss_that_left_no_trace() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["aside"]);
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    let after = cluster.ledger().closed;
    cluster.run(seconds(3));
    (0..3).for_each(|store| corrupt(&mut cluster, store, "aside"));
    cluster.run(seconds(2));
    assert_eq!(has_value(&mut cluster, "aside"), None);
    cut_power(&mut cluster);
    assert!(cluster.stores[0].1.corrupt_text(b"walue of aside.") > 0);
    cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through: ledger.closed + seconds(1) }));
    cluster.world.run_for(seconds(1));
    start_all(&mut cluster);
    let first = (0..300).find_map(|_| {
        cluster.world.run_for(Duration::from_millis(10));
        cluster.map().settlements.pop()
    });
    assert!(first.expect("it is settled").keeps_nothing());
    cluster.run(seconds(5));
    assert_eq!(has_value(&mut cluster, "aside"), Some(true));
    assert_whole(&mut cluster);
}

/// The third store has all of a hole, and is down while it is settled. The others have some of it, but not in an id whose
/// rows they had set aside. Those go on without the hole, so the settlement must say so.
#[test]
fn rule_214_rows_that_are_read_again_past_a_hole_agree_with_a_store_that_was_down() {
    (0..4).for_each(|seed| return_with_all_of_a_hole(seed, false));
}

#[test]
fn rule_214_rows_that_are_mended_after_a_hole_is_settled_agree_with_a_store_that_was_down() {
    (0..4).for_each(|seed| return_with_all_of_a_hole(seed, true));
}

fn return_with_all_of_a_hole(seed: u64, is_mended_late: bool) {
    let mut cluster = Cluster::new(seed, 3, 3);
    cluster.with_ledger(|ledger| ledger.trims = false);
    put_extra(&mut cluster, &["aside"]);
    break_copies(&mut cluster);
    (0..2).for_each(|store| corrupt(&mut cluster, store, "aside"));
    cluster.world.run_for(seconds(3));
    let after = cluster.ledger().closed;
    put_unread(&mut cluster, &["aside"]);
    (0..2).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    let hole = Stretch { after, through: cluster.ledger().closed + seconds(1) };
    cluster.world.run_for(seconds(4));
    cluster.world.kill(cluster.stores[2].0);
    cluster.with_ledger(|ledger| ledger.lose(hole));
    if is_mended_late {
        // They find that they cannot read the rows before they come to the hole.
        cluster.world.set_filter(|envelope| match envelope.message {
            hence_wire::Message::Publish(_) => hence_simnet::Fate::Hold,
            _ => hence_simnet::Fate::Deliver,
        });
        (0..2).for_each(|store| cluster.start(store));
        cluster.world.run_for(seconds(2));
        cluster.world.clear_filter();
        cluster.world.run_for(seconds(3));
    }
    (0..2).for_each(|store| {
        restart(&mut cluster, store, |disk| assert!(disk.corrupt_text(b"walue of aside.") > 0))
    });
    cluster.world.clear_filter();
    cluster.world.run_for(seconds(5));
    assert_eq!(has_value(&mut cluster, "aside"), Some(true), "the rows wait for no store that is down");
    cluster.start(2);
    cluster.world.run_for(seconds(8));
    assert_eq!(cluster.problems(), [""; 0]);
}

/// An id is lost, and then the ledger's end. Its rows come back, or are given up with the writes since kept.
#[test]
fn rows_that_are_set_aside_outlast_a_loss_of_which_no_store_had_anything() {
    for is_mended in [true, false] {
        let mut cluster = Cluster::new(1, 3, 3);
        put_extra(&mut cluster, &["lost"]);
        (0..3).for_each(|store| corrupt(&mut cluster, store, "lost"));
        cluster.run(seconds(2));
        cluster.with_ledger(|ledger| ledger.is_idle = true);
        let after = cluster.ledger().closed;
        cluster.run(seconds(1));
        cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through: ledger.closed + seconds(1) }));
        cluster.world.run_for(seconds(3));
        if is_mended {
            assert!(cluster.stores[0].1.corrupt_text(b"walue of lost.") > 0);
        } else {
            put_extra(&mut cluster, &["lost"]);
            let spans = Lost::of(&cluster.status()).spans().into();
            cluster.with_ledger(|ledger| {
                ledger.extra_writes = vec![Write::discard_through(ledger.trimmed, spans)]
            });
        }
        cluster.run(seconds(5));
        assert_eq!(has_value(&mut cluster, "lost"), Some(true));
        assert_whole(&mut cluster);
    }
}

/// The first store has all of a hole and some of the log's end. It is up only while the end is settled, and the others,
/// which stand in the hole, only afterwards.
#[test]
fn losses_that_are_settled_by_different_stores_leave_one_that_agrees_with_all() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["old"]);
    (1..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    let behind = cluster.ledger().closed;
    cluster.run(seconds(1));
    let disks = cut_power(&mut cluster);
    let hole = Stretch { after: disks[1].0.min(disks[2].0) - Duration::from_millis(10), through: behind };
    let end = Stretch { after: behind + Duration::from_millis(100), through: cluster.ledger().closed };
    assert!(end.contains(disks[0].0));
    cluster.with_ledger(|ledger| [hole, end].into_iter().for_each(|loss| ledger.lose(loss)));
    forget_what_had_no_copy(&mut cluster, end, disks);
    cluster.world.run_for(seconds(2));

    cluster.start(0);
    cluster.world.run_for(seconds(2));
    assert!(cluster.map().settlement(0, end).is_some());
    cluster.world.kill(cluster.stores[0].0);
    (1..3).for_each(|store| cluster.start(store));
    cluster.world.run_for(seconds(2));
    cluster.start(0);
    cluster.run(seconds(6));
    assert_eq!(has_value(&mut cluster, "old"), Some(true));
    assert_whole(&mut cluster);
}

/// The empty store begins to follow after the loss, which ends long after the newest record.
#[test]
fn rule_121_a_store_that_holds_nothing_does_not_make_the_others_seem_far_behind() {
    let mut cluster = Cluster::new(1, 4, 4);
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    let after = cluster.ledger().closed;
    cluster.run(seconds(1));
    cut_power(&mut cluster);
    cluster.stores[2].1.wipe();
    cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through: ledger.closed + seconds(60) }));
    cluster.start(2);
    cluster.world.run_for(seconds(5));
    (0..2).for_each(|store| cluster.start(store));
    cluster.world.run_for(seconds(5));
    cluster.start(3);
    cluster.run(seconds(8));
    assert_whole(&mut cluster);
}

/// Writes to these registers in one record, and makes no reads meanwhile.
fn put_unread(cluster: &mut Cluster, ids: &[&str]) {
    let (family, op) = (Family::new("test", "extra", Kind::Register), Op::Assign(Some("1".into())));
    let write = Write { family, op, ids: ids.iter().map(|&id| id.into()).collect() };
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![write]);
    cluster.world.run_for(seconds(1));
}

/// The first store alone has folded a write to these registers, when the ledger loses its whole log.
fn with_one_store_ahead(stores: usize, ids: &[&str]) -> Cluster {
    let mut cluster = Cluster::new(1, stores, stores);
    put_extra(&mut cluster, &["old"]);
    (1..stores).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    put_unread(&mut cluster, ids);
    cut_power(&mut cluster);
    cluster.with_ledger(|ledger| {
        ledger.lose(Stretch { after: Time::ZERO, through: ledger.closed });
        ledger.trimmed = Time::ZERO;
    });
    cluster.world.run_for(seconds(2));
    cluster
}

/// A store cannot undo a fold, and has only its own ranges' part of a record.
#[test]
#[should_panic(expected = "it is there in part")]
fn known_issue_a_request_that_a_ledger_has_lost_may_be_kept_in_part() {
    let ids = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let mut cluster = with_one_store_ahead(6, &ids);
    start_all(&mut cluster);
    cluster.world.run_for(seconds(6));
    let kept = ids.map(|id| has_value(&mut cluster, id).unwrap());
    assert!(kept.iter().all(|&is_kept| is_kept == kept[0]), "it is there in part");
}

fn break_copies(cluster: &mut Cluster) {
    cluster.world.set_filter(|envelope| match envelope.message {
        hence_wire::Message::Survey(_) => hence_simnet::Fate::Break,
        _ => hence_simnet::Fate::Deliver,
    });
}

/// The store that had most of a loss serves the register `new`, and loses its disk before any other has copied from it.
fn with_the_store_ahead_lost() -> Cluster {
    let mut cluster = with_one_store_ahead(3, &["new"]);
    break_copies(&mut cluster);
    start_all(&mut cluster);
    cluster.world.run_for(seconds(2));
    assert_eq!(has_value(&mut cluster, "new"), Some(true));
    restart(&mut cluster, 0, MemoryDisk::wipe);
    cluster.world.clear_filter();
    cluster.world.run_for(seconds(6));
    cluster
}

#[test]
fn rule_140_a_range_outlasts_the_store_that_had_most_of_a_loss() {
    let mut cluster = with_the_store_ahead_lost();
    put_unread(&mut cluster, &["since"]);
    assert!(!recover(&mut cluster), "no flag is needed");
    cluster.world.run_for(seconds(6));
    assert!(has_value(&mut cluster, "old").is_some(), "a key that two disks have cannot be read");
    assert_eq!(["old", "new", "since"].map(|id| has_value(&mut cluster, id)), [true, false, true].map(Some));
    assert_eq!(cluster.problems(), [""; 0]);
}

/// The first store goes down with all of a loss, and the second is chosen and lost in its turn. The first then returns.
#[test]
fn older_rows_stay_until_those_that_were_chosen_have_been_copied() {
    for seed in super::faults::seeds(4) {
        println!("seed {seed}");
        let mut cluster = Cluster::new(seed, 3, 3);
        let (mut random, mut bases) = (cluster.world.random().fork(), Vec::new());
        for store in (0..3).rev() {
            cluster.world.run_for(seconds(1));
            cluster.world.kill(cluster.stores[store].0);
            bases.push(open(&cluster.stores[store].1.fork()).version().checkpoint.clone().unwrap().base);
        }
        let loss = Stretch { after: cluster.ledger().trimmed, through: cluster.ledger().closed };
        cluster.with_ledger(|ledger| ledger.lose(loss));
        break_copies(&mut cluster);
        cluster.world.run_for(seconds(2));
        start_all(&mut cluster);
        cluster.world.run_for(seconds(3));
        cluster.world.kill(cluster.stores[0].0);
        for wiped in [Some(1), None] {
            restart(&mut cluster, 1 + random.below(2), |_| {});
            cluster.world.run_for(seconds(4));
            assert!(!recover(&mut cluster));
            cluster.world.run_for(seconds(3));
            assert!(Lost::of(&cluster.status()).is_empty());
            wiped.inspect(|&store| restart(&mut cluster, store, MemoryDisk::wipe));
        }
        assert_eq!(cluster.ledger().model.discards, [], "rows were given up");
        cluster.world.clear_filter();
        cluster.start(0);
        forget_what_had_no_copy(&mut cluster, loss, vec![(bases[0], Span::ALL.into())]);
        cluster.run(seconds(8));
        assert_whole(&mut cluster);
    }
}

/// An import that deletes a register takes effect before the salvage or just after it, while stores restart. With nothing
/// whole, one that restarts follows from the present, and so may miss either record.
#[test]
fn a_salvage_loses_no_later_write_to_an_import_or_a_restart() {
    for seed in super::faults::seeds(12) {
        println!("seed {seed}");
        let mut cluster = with_the_store_ahead_lost();
        let (mut random, id) = (hence_simnet::Random::new(seed), cluster.ledger().closed);
        (0..3).for_each(|store| restart(&mut cluster, store, |disk| prepare_deletion(disk, id)));
        put_unread(&mut cluster, &["deleted", "since"]);
        cluster.world.run_for(seconds(2));
        let mut steps = [0, 1, 2, 2, 2, 2];
        steps.sort_by_cached_key(|_| random.below(100));
        for step in steps {
            match step {
                0 => cluster.with_ledger(|ledger| ledger.extra_writes.insert(0, Write::import(id))),
                1 => _ = recover_if_all_are_heard(&mut cluster),
                _ => restart(&mut cluster, random.below(3), |_| {}),
            }
            cluster.world.run_for(random.millis(10..60));
        }
        for _ in 0..3 {
            cluster.world.run_for(seconds(4));
            assert!(!recover_if_all_are_heard(&mut cluster), "no flag is needed");
        }
        let kept = ["old", "deleted", "since"].map(|id| has_value(&mut cluster, id));
        assert_eq!(kept, [true, false, true].map(Some));
        assert_eq!(cluster.problems(), [""; 0]);
    }
}

fn recover_if_all_are_heard(cluster: &mut Cluster) -> bool {
    assert!((0..200).any(|_| Lost::of(&cluster.status()).unheard.is_empty()), "a store is never heard");
    recover(cluster)
}

/// Caches and sessions may have seen the value. Nor may the older rows be erased without the flag.
#[test]
fn a_value_that_was_read_after_a_recovery_does_not_vanish_unasked() {
    let mut cluster = with_the_store_ahead_lost();
    assert_ne!(has_value(&mut cluster, "new"), Some(false));
    let lost = Lost::of(&cluster.status());
    assert!(lost.contains("old") && lost.may_have_sound_rows(), "{lost:?}");
}

/// An earlier loss has taken all the room that the map has for settlements.
#[test]
fn rule_142_a_loss_that_the_map_has_no_room_to_settle_costs_only_what_no_store_had() {
    let mut cluster = Cluster::new(1, 6, 6);
    let (map, earlier) = (cluster.map(), Stretch { after: Time::ZERO, through: Time(1) });
    let spans =
        (0..MAX_KEPT_SPANS as u64).map(|it| Span { first: Place(2 * it), last: Place(2 * it) }).collect();
    let kept = vec![Kept { spans, prefix: Prefix::all_of(earlier), version: 0 }];
    let settlements =
        vec![Settlement { ledger: 0, loss: earlier, floor: Time::ZERO, changed: Time::MAX, kept }];
    cluster.restore_registry(Map { version: map.version + 1, settlements, ..map }, 0);
    cluster.run(seconds(3));
    let disks = cut_power(&mut cluster);
    let loss = Stretch { after: cluster.ledger().trimmed, through: cluster.ledger().closed };
    cluster.with_ledger(|ledger| ledger.lose(loss));
    forget_what_had_no_copy(&mut cluster, loss, disks);
    cluster.world.run_for(seconds(2));
    start_all(&mut cluster);
    cluster.run(seconds(4));
    assert_eq!(cluster.map().settlement(0, loss).unwrap().kept, []);

    assert!(!recover(&mut cluster), "no flag is needed");
    cluster.run(seconds(8));
    assert_whole(&mut cluster);
}

/// The stores take in and fold this write, in a record of its own. The ledger then loses just that record.
fn keep_a_lost_write(cluster: &mut Cluster, write: Write) {
    let after = cluster.ledger().closed;
    cluster.with_ledger(|ledger| {
        (ledger.trims, ledger.is_idle) = (false, true);
        ledger.extra_writes = vec![write];
    });
    cluster.run(seconds(4));
    cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through: after + seconds(1) }));
    cluster.run(seconds(3));
}

/// The id's rows are set aside when the write comes, so only a replay could bring it to them.
#[test]
#[should_panic(expected = "the sound key lacks the write")]
fn known_issue_a_salvage_drops_a_write_that_stores_had_kept_of_a_loss() {
    let mut cluster = Cluster::new(1, 3, 3);
    let counter = Family::new("test", "another", Kind::Counter);
    let add = |ids: &[&str]| Write {
        family: counter,
        op: Op::Add(hence_lattice::Count(1)),
        ids: ids.iter().map(|&id| id.into()).collect(),
    };
    let op = Op::Assign(Some(format!("\"value of large.{}\"", " ".repeat(20_000)).as_str().into()));
    let large =
        Write { family: Family::new("test", "large", Kind::Register), op, ids: ["lost".into()].into() };
    for write in [large, add(&["lost", "whole"])] {
        cluster.with_ledger(|ledger| ledger.extra_writes = vec![write]);
        cluster.run(seconds(4));
    }
    (0..3).for_each(|store| corrupt(&mut cluster, store, "large"));
    cluster.run(seconds(4));
    keep_a_lost_write(&mut cluster, add(&["lost", "whole"]));
    recover(&mut cluster);
    cluster.run(seconds(4));
    let [sound, whole] = ["lost", "whole"].map(|id| value(&mut cluster, counter, id).unwrap());
    assert_eq!(whole, Value::Counter(hence_lattice::Count(2)));
    assert_ne!(sound, Value::Counter(hence_lattice::Count(0)));
    assert_eq!(sound, whole, "the sound key lacks the write");
}

/// The ledger still has a put, and has lost the delete that followed. The id's only value is damaged on every store.
fn keeps_a_delete_that_only_stores_have(is_merged: bool) -> bool {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.set(hence_wire::Settings { purge_after: seconds(3600), ..cluster.map().settings });
    let write = |name: &str, text: Option<&str>| {
        let (family, op) = (Family::new("test", name, Kind::Register), Op::Assign(text.map(Into::into)));
        Write { family, op, ids: ["lost".into()].into() }
    };
    let large = write("large", Some(&format!("\"value of large.{}\"", " ".repeat(20_000))));
    cluster.with_ledger(|ledger| {
        (ledger.trims, ledger.is_idle, ledger.extra_writes) = (false, true, vec![large])
    });
    cluster.run(seconds(1));
    // These make the oldest run too large to be merged with the tombstone's.
    let others = Vec::from_iter((0..100).map(|id| id.to_string()));
    put_extra(&mut cluster, &Vec::from_iter(others.iter().map(String::as_str)));
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![write("extra", Some("1"))]);
    // One fold has both, so no row has the put.
    cluster.world.run_for(Duration::from_millis(20));
    keep_a_lost_write(&mut cluster, write("extra", None));
    if is_merged {
        cluster.set(hence_wire::Settings { purge_after: seconds(10), ..cluster.map().settings });
        cluster.run(seconds(15));
    }
    assert_eq!(has_value(&mut cluster, "lost"), Some(false));
    (0..3).for_each(|store| corrupt(&mut cluster, store, "large"));
    cluster.run(seconds(5));
    assert!(!recover(&mut cluster), "no flag is needed");
    cluster.run(seconds(5));
    !has_value(&mut cluster, "lost").expect("the id can be read")
}

#[test]
fn rule_216_a_salvage_keeps_a_delete_that_only_stores_have() {
    assert!(keeps_a_delete_that_only_stores_have(false), "the deleted value is back");
}

#[test]
fn rule_226_a_salvage_keeps_a_delete_whose_tombstone_is_merged_away() {
    assert!(keeps_a_delete_that_only_stores_have(true), "the deleted value is back");
}

/// Store 0 is down during a delete, which the others merge away. They can read two of the id's three other keys.
fn keeps_a_delete_that_a_store_has_missed(is_lost: bool, its_damage: &[&str]) -> bool {
    let mut cluster = Cluster::new(1, 3, 3);
    super::salvage::put_large(&mut cluster, "lost", &["a", "b", "c"]);
    cluster.with_ledger(|ledger| (ledger.trims, ledger.is_idle) = (false, true));
    put_extra(&mut cluster, &["lost"]);
    cluster.world.kill(cluster.stores[0].0);
    let family = Family::new("test", "extra", Kind::Register);
    let delete = Write { family, op: Op::Assign(None), ids: ["lost".into()].into() };
    match is_lost {
        true => keep_a_lost_write(&mut cluster, delete),
        false => cluster.with_ledger(|ledger| ledger.extra_writes = vec![delete]),
    }
    cluster.run(seconds(15));
    assert_eq!(has_value(&mut cluster, "lost"), Some(false));
    (1..3).for_each(|store| corrupt(&mut cluster, store, "a"));
    its_damage.iter().for_each(|name| corrupt(&mut cluster, 0, name));
    cluster.run(seconds(8));
    assert!(recover(&mut cluster));
    cluster.run(seconds(5));
    !has_value(&mut cluster, "lost").expect("the id can be read")
}

#[test]
fn rule_226_an_older_store_lends_no_key_that_the_salvaged_rows_have_deleted() {
    for is_lost in [false, true] {
        assert!(keeps_a_delete_that_a_store_has_missed(is_lost, &["a", "b", "c"]), "lost: {is_lost}");
    }
}

#[test]
fn a_salvage_of_older_rows_replays_a_delete() {
    assert!(keeps_a_delete_that_a_store_has_missed(false, &["a"]));
}

#[test]
fn rule_301_a_salvage_keeps_a_lost_delete_that_only_a_lender_has_merged() {
    assert!(keeps_a_delete_that_a_store_has_missed(true, &["a"]), "the deleted value is back");
}

/// The chosen store cannot read the deleted key, so the put is replayed.
#[test]
fn rule_301_a_lender_deletes_a_key_that_the_salvaged_rows_cannot_read() {
    assert!(keeps_a_delete_that_a_store_has_missed(true, &["lost"]), "the deleted value is back");
}

/// Only store 0 can read the large value, and it is down while the others take in a write that the ledger then loses.
#[test]
fn rule_301_a_lender_empties_only_the_keys_that_it_knows_to_be_empty() {
    let mut cluster = Cluster::new(1, 3, 3);
    super::salvage::put_large(&mut cluster, "lost", &["a", "b"]);
    let [counter, feed, set] =
        [Kind::Counter, Kind::Feed, Kind::Set].map(|it| Family::new("test", "other", it));
    let write = |family, op| Write { family, op, ids: ["lost".into()].into() };
    cluster.with_ledger(|ledger| {
        ledger.extra_writes = vec![
            write(counter, Op::Add(hence_lattice::Count(5))),
            write(feed, Op::Append { entry: "1".into(), keep: 10 }),
            write(set, Op::Insert("member".into())),
        ]
    });
    cluster.run(seconds(4));
    let others =
        [feed, set, Family::new("test", "a", Kind::Register), Family::new("test", "b", Kind::Register)];
    let before = others.map(|family| value(&mut cluster, family, "lost").unwrap());
    cluster.world.kill(cluster.stores[0].0);
    keep_a_lost_write(&mut cluster, write(counter, Op::Add(hence_lattice::Count(-5))));
    (1..3).for_each(|store| corrupt(&mut cluster, store, "a"));
    corrupt(&mut cluster, 0, "b");
    cluster.run(seconds(8));
    recover(&mut cluster);
    cluster.run(seconds(5));
    assert_eq!(value(&mut cluster, counter, "lost"), Some(Value::Counter(hence_lattice::Count(0))));
    assert!(others.map(|family| value(&mut cluster, family, "lost").unwrap()) == before, "a key has changed");
}

/// Whether a write is taken in, if a ledger is recovered while the date is behind the stores `ahead`. They are down until
/// after the write, and the controller restarts. If it `stops_first`, nobody knows how far they had come.
fn takes_a_write_after_a_recovery_without(ahead: std::ops::Range<usize>, stops_first: bool) -> bool {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.with_ledger(|ledger| (ledger.trims, ledger.is_idle) = (false, true));
    cluster.world.run_for(seconds(2));
    (0..ahead.start).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    let date = cluster.ledger().closed;
    stops_first.then(|| cluster.stop_controller());
    cluster.world.run_for(seconds(6));
    put_unread(&mut cluster, &["old"]);
    cluster.world.run_for(seconds(2));
    ahead.clone().for_each(|store| cluster.world.kill(cluster.stores[store].0));
    cluster.with_ledger(|ledger| {
        ledger.fork_at(date);
        (ledger.closed, ledger.stalled) = (date, true);
    });
    cluster.restore_registry(cluster.map(), 0);
    cluster.world.run_for(seconds(2));
    cluster.with_ledger(|ledger| {
        ledger.lose(Stretch { after: date, through: date.max(ledger.followed()) + seconds(1) });
        ledger.stalled = false;
    });
    (0..ahead.start).for_each(|store| cluster.start(store));
    cluster.world.run_for(seconds(2));
    put_unread(&mut cluster, &["new"]);
    ahead.for_each(|store| cluster.start(store));
    cluster.world.run_for(seconds(15));
    assert_eq!(cluster.problems(), [""; 0]);
    has_value(&mut cluster, "new").expect("the id can be read")
}

#[test]
fn a_store_that_was_down_and_ahead_of_a_recovered_ledger_copies_what_it_would_skip() {
    assert!(takes_a_write_after_a_recovery_without(1..3, true));
}

#[test]
#[should_panic(expected = "the write is never taken in")]
fn known_issue_a_write_is_skipped_if_every_replica_outlasted_the_controllers_and_is_ahead_of_a_recovery() {
    assert!(takes_a_write_after_a_recovery_without(0..3, true), "the write is never taken in");
}

/// Only the third store has the lost write, and another key of its id is damaged there.
#[test]
fn rule_219_sound_keys_with_more_of_a_loss_are_added_to_a_replica_that_is_whole() {
    [true, false].into_iter().for_each(lose_what_only_damaged_rows_have);
}

/// No replica has the id whole when the loss is settled, so the settlement leaves it out.
#[test]
fn rows_that_are_mended_with_part_of_a_loss_can_be_salvaged() {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["lost"]);
    let after = cluster.ledger().closed;
    cluster.with_ledger(|ledger| ledger.trims = false);
    cluster.run(seconds(4));
    (0..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    (0..3).for_each(|store| corrupt(&mut cluster, store, "lost"));
    cluster.world.run_for(seconds(4));
    (0..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    cluster.world.run_for(seconds(2));
    let through = cluster.ledger().closed;
    cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through }));
    (0..3).for_each(|store| cluster.start(store));
    cluster.world.run_for(seconds(6));
    // A second flip mends the first letter.
    restart(&mut cluster, 2, |disk| assert!(disk.corrupt_text(b"walue of lost.") > 0));
    cluster.world.run_for(seconds(6));
    // The command acts only on what is lost in every report, for two rounds.
    for _ in 0..3000 {
        cluster.world.run_for(Duration::from_millis(10));
        assert!(Lost::of(&cluster.status()).contains("lost"), "the command would find nothing to do");
    }
    recover(&mut cluster);
    cluster.world.run_for(seconds(8));
    assert_eq!(has_value(&mut cluster, "lost"), Some(true), "a value that one store could read is gone");
}

/// Unless the damage `is_found_first`, that store passes for the best until the others copy from it.
fn lose_what_only_damaged_rows_have(is_found_first: bool) {
    let mut cluster = Cluster::new(1, 3, 3);
    let write = |name: &str, text: String| {
        let (family, op) =
            (Family::new("test", name, Kind::Register), Op::Assign(Some(text.as_str().into())));
        Write { family, op, ids: ["lost".into()].into() }
    };
    let large = write("large", format!("\"value of large.{}\"", " ".repeat(20_000)));
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![large]);
    cluster.run(seconds(4));
    (0..2).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    let after = cluster.ledger().closed;
    cluster.with_ledger(|ledger| {
        (ledger.trims, ledger.is_idle) = (false, true);
        ledger.extra_writes = vec![write("extra", "1".into())];
    });
    cluster.world.run_for(seconds(4));
    if is_found_first {
        corrupt(&mut cluster, 2, "large");
        cluster.world.run_for(seconds(4));
    }
    cluster.with_ledger(|ledger| ledger.lose(Stretch { after, through: after + seconds(1) }));
    if !is_found_first {
        assert!(cluster.stores[2].1.corrupt_text(b"value of large.") > 0);
    }
    (0..2).for_each(|store| cluster.start(store));
    cluster.world.run_for(seconds(8));
    assert!(Lost::of(&cluster.status()).remedy(cluster.ledger().trimmed).is_whole);
    assert!(!recover(&mut cluster), "`hence ledger recover` does this by itself");
    cluster.world.run_for(seconds(8));
    assert!(has_value(&mut cluster, "lost").unwrap(), "a write that one store could read is gone");
    let large = value(&mut cluster, Family::new("test", "large", Kind::Register), "lost");
    assert!(
        matches!(large, Some(hence_lattice::Value::Register(Some(_)))),
        "the key that it could not read is gone"
    );
    cluster.with_ledger(|ledger| (ledger.trims, ledger.is_idle) = (true, false));
    cluster.world.run_for(seconds(4));
    assert_whole(&mut cluster);
}

#[test]
fn rule_210_a_discard_keeps_nothing_from_before_an_import_whose_record_is_lost() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.with_ledger(|ledger| ledger.trims = false);
    put_extra(&mut cluster, &["deleted"]);
    let (id, place) = (cluster.ledger().closed, Place::of("deleted"));
    (0..3).for_each(|store| restart(&mut cluster, store, |disk| prepare_deletion(disk, id)));
    cluster.run(seconds(1));
    keep_a_lost_write(&mut cluster, Write::import(id));
    assert_eq!(has_value(&mut cluster, "deleted"), Some(false));
    let spans = [Span { first: place, last: place }].into();
    let discard = Lost::of(&cluster.status()).discard(cluster.ledger().trimmed, spans);
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![discard]);
    cluster.run(seconds(4));
    assert!(!has_value(&mut cluster, "deleted").unwrap(), "the write is back");
}

/// The range's three disks are lost, so only other stores remember the import. Its record is trimmed, and a repeat is not.
#[test]
fn rule_210_replicas_that_never_saw_an_import_know_its_repeat_through_restarts() {
    for seed in super::faults::seeds(4) {
        println!("seed {seed}");
        let mut cluster = Cluster::new(seed, 6, 6);
        let (mut random, id) = (cluster.world.random().fork(), cluster.ledger().closed);
        (0..6).for_each(|store| restart(&mut cluster, store, |disk| prepare_deletion(disk, id)));
        cluster.with_ledger(|ledger| (ledger.is_idle, ledger.extra_writes) = (true, vec![Write::import(id)]));
        cluster.world.run_for(seconds(5));
        cluster.with_ledger(|ledger| ledger.trims = false);
        put_unread(&mut cluster, &["deleted"]);
        cluster.with_ledger(|ledger| ledger.extra_writes = vec![Write::import(id)]);
        cluster.world.run_for(seconds(1));
        let replicas = cluster.map().range_of(Place::of("deleted")).unwrap().replicas.clone();
        let replicas = Vec::from_iter(replicas.iter().map(|&node| node as usize - 1));
        replicas.iter().for_each(|&store| restart(&mut cluster, store, MemoryDisk::wipe));
        cluster.world.run_for(seconds(2));
        recover(&mut cluster);
        for &store in &replicas {
            cluster.world.run_for(random.millis(5..30));
            restart(&mut cluster, store, |_| {});
        }
        for _ in 0..2 {
            cluster.world.run_for(seconds(4));
            recover_if_all_are_heard(&mut cluster);
        }
        assert_eq!(has_value(&mut cluster, "deleted"), Some(true));
        assert_eq!(cluster.problems(), [""; 0]);
    }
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
fn keeps_a_write_that_no_store_knows_to_follow_an_import(
    meanwhile: fn(&mut Cluster, Time, Time) -> Phase,
) -> bool {
    let (mut cluster, id) = with_a_prepared_import();
    let first = append_import(&mut cluster, id);
    cluster.world.run_for(seconds(5));
    cluster.with_ledger(|ledger| ledger.trims = false);
    put_unread(&mut cluster, &["between"]);
    let phase = meanwhile(&mut cluster, id, first);
    put_unread(&mut cluster, &["after"]);
    (0..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    restore_import(&mut cluster, id, phase);
    for _ in 0..2 {
        cluster.world.run_for(seconds(4));
        recover_if_all_are_heard(&mut cluster);
    }
    assert!(cluster.map().import.unwrap().is_over());
    assert_eq!(has_value(&mut cluster, "after"), Some(true));
    has_value(&mut cluster, "between").expect("the id can be read")
}

#[test]
fn rule_210_a_discard_knows_a_repeat_from_the_map_if_no_store_does() {
    assert!(keeps_a_write_that_no_store_knows_to_follow_an_import(|cluster, id, first| {
        append_import(cluster, id);
        Phase::Done(first)
    }));
}

#[test]
fn rule_310_a_record_whose_receipt_has_expired_is_not_saved_again() {
    assert!(keeps_a_write_that_no_store_knows_to_follow_an_import(|cluster, id, _| {
        restore_import(cluster, id, Phase::Committing);
        cluster.world.run_for(seconds(4));
        cluster.map().import.unwrap().phase
    }));
}

#[test]
fn rule_310_nor_is_one_that_nothing_remembers() {
    assert!(keeps_a_write_that_no_store_knows_to_follow_an_import(|_, _, _| Phase::Committing));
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

/// Nothing reads the rows that are set aside, until they have been chosen.
#[test]
fn rule_212_a_remedy_ends_though_the_rows_that_it_chose_prove_damaged() {
    let mut cluster = with_the_store_ahead_lost();
    (1..3).for_each(|store| assert!(cluster.stores[store].1.corrupt_text(b"value of old.") > 0));
    let place = Place::of("old");
    let mut left = Vec::new();
    while left.last().is_none_or(|it: &Spans| !it.is_empty()) {
        assert!(left.len() < 4, "{left:?}");
        let before = cluster.status();
        recover(&mut cluster);
        let time = Time(cluster.ledger().closed.0 + 1);
        assert_eq!(Lost::of(&before).left_by_remedy(&before, time), None);
        let outcome = (0..200).find_map(|_| Lost::of(&before).left_by_remedy(&cluster.status(), time));
        left.push(outcome.expect("`hence storage recover` would wait for ever"));
        cluster.world.run_for(seconds(3));
    }
    assert!(left[0].contains(place));
    assert_eq!(has_value(&mut cluster, "old"), Some(false));
    assert_eq!(cluster.problems(), [""; 0]);
}
