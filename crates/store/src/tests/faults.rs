//! Every read in these is checked against the model: see `Cluster::run`.

use std::rc::Rc;
use std::time::Duration;

use hence_lattice::spans::Spans;
use hence_lattice::{Family, Key, Kind, Op, Place, Selector, Span, Value, Write};
use hence_simnet::Fate;
use hence_wire::Message;
use hence_wire::map::{Map, Range};
use hence_wire::message::read::Want;
use hence_wire::message::survey::{Content, Sample, Survey};

use super::cluster::Cluster;
use super::model::family;
use super::rows::open;
use crate::engine::{Cell, RowKey};
use crate::{List, Lookup, Verify};

const NONE: [String; 0] = [];

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn seeds(count: u64) -> std::ops::Range<u64> {
    0..std::env::var("HENCE_SEEDS").map_or(count, |count| count.parse().unwrap())
}

#[test]
fn a_quiet_cluster_answers_trims_and_can_be_inspected() {
    let mut cluster = Cluster::new(1, 6, 6);
    assert_eq!(cluster.run(seconds(3)), 0);
    assert!(cluster.ledger().closed.since(cluster.ledger().trimmed) < seconds(3));
    assert_eq!(cluster.problems(), NONE);

    let status = cluster.status();
    let ids = cluster.operate(List::new(&status, family(Kind::Set), 1000), List::outcome).unwrap();
    assert_eq!(ids, cluster.ledger().model.ids(Kind::Set, status.frontier));
    let (status, key) = (cluster.status(), Key { family: family(Kind::Max), id: "".into() });
    let lookup = Lookup::new(&status, Want { key: key.clone(), selector: Selector::Whole });
    assert_eq!(
        cluster.operate(lookup, Lookup::outcome),
        Ok(cluster.ledger().model.value(&key, status.frontier))
    );
}

#[test]
fn verify_finds_a_replica_that_differs_or_is_down() {
    let mut cluster = Cluster::new(2, 3, 3);
    cluster.world.kill(cluster.stores[0].0);
    assert!(cluster.problems()[0].contains("node1"));

    let engine = open(&cluster.stores[0].1);
    let (mut writer, checkpoint) = (engine.writer(), engine.version().checkpoint.clone().unwrap());
    writer.push(RowKey::head(Place::of("odd"), Family(0), "odd"), Cell::Inline(b"1")).unwrap();
    let slices = writer.finish(&Span::ALL.into()).unwrap();
    engine.commit(|version| version.add_fold(slices, checkpoint)).unwrap();
    cluster.start(0);
    cluster.run(seconds(1));
    assert!(matches!(&cluster.problems()[..], [problem] if problem.contains("differ")));
}

/// What `hence verify` says under writes, while each fold takes 20 s.
fn problems_with_slow_folds(memory_bytes: u64) -> Vec<String> {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.set(hence_wire::Settings { store_memory_bytes: Some(memory_bytes), ..cluster.map().settings });
    cluster.run(seconds(1));
    crate::workers::FOLD_TIME.set(seconds(20));
    cluster.run(seconds(4));
    let problems = cluster.problems();
    crate::workers::FOLD_TIME.take();
    problems
}

#[test]
fn verify_passes_while_what_is_not_yet_folded_fits_in_memory() {
    assert_eq!(problems_with_slow_folds(1 << 30), NONE);
}

#[test]
#[should_panic(expected = "is behind the others")]
fn known_issue_a_store_with_little_memory_falls_behind_while_its_folds_are_slow() {
    assert_eq!(problems_with_slow_folds(200 << 10), NONE);
}

/// A cluster whose stores have so little memory that a survey takes many pages.
fn with_small_pages(stores: usize) -> Cluster {
    let mut clusters = (11..).map(|seed| Cluster::new(seed, stores, stores));
    clusters.find(|cluster| cluster.map().settings.store_memory_bytes.unwrap() < 1 << 20).unwrap()
}

#[test]
fn verify_keeps_to_one_snapshot_for_longer_than_the_history_lasts() {
    let mut cluster = with_small_pages(6);
    cluster.run(seconds(3));
    cluster.world.set_filter(|envelope| match envelope.message {
        Message::Survey(Survey::Next { .. }) => Fate::Hold,
        _ => Fate::Deliver,
    });
    let (status, host) = (cluster.status(), cluster.world.add_host("verify"));
    let (snapshot, ranges) = (status.frontier, status.map.ranges.len());
    cluster.world.start(host, host.address(1), Verify::new(status));
    let outcome = |cluster: &Cluster| cluster.world.inspect(host.address(1)).and_then(Verify::outcome);
    // Meanwhile the history moves on, and the runs of that snapshot are merged away.
    cluster.run(seconds(12));
    assert_eq!(outcome(&cluster), None);
    cluster.world.set_filter(|_| Fate::Deliver);
    cluster.run(seconds(2));
    let findings = outcome(&cluster).unwrap();
    assert_eq!((findings.snapshot, findings.ranges), (snapshot, ranges));

    let half = Verify::sampling(cluster.status(), Sample::new(0.5, 7));
    let half = cluster.operate(half, Verify::outcome);
    assert!(half.ranges == ranges && (findings.keys / 4..findings.keys * 3 / 4).contains(&half.keys));
}

#[test]
fn a_copy_goes_on_after_crashes_from_what_it_has_committed() {
    let mut cluster = with_small_pages(3);
    let ids = Vec::from_iter((0..600).map(|id| id.to_string()));
    put_extra(&mut cluster, &Vec::from_iter(ids.iter().map(String::as_str)));
    cluster.run(seconds(8));
    cluster.world.kill(cluster.stores[0].0);
    cluster.stores[0].1.wipe();

    // No run of the store is sent a whole range.
    let allowance = Rc::new(std::cell::Cell::new(0));
    let left = allowance.clone();
    cluster.world.set_filter(move |envelope| match envelope.message {
        Message::Survey(Survey::Page { content: Content::Rows { frame, .. }, .. }) => {
            left.set(left.get() - frame.len() as i64);
            if left.get() > 0 { Fate::Deliver } else { Fate::Break }
        }
        _ => Fate::Deliver,
    });
    let ranges = cluster.map().ranges.len() as i64;
    for _ in 0..12 {
        allowance.set(ranges * 40_000);
        cluster.start(0);
        cluster.run(Duration::from_millis(500));
        cluster.world.kill(cluster.stores[0].0);
    }
    allowance.set(0);
    cluster.start(0);
    cluster.run(seconds(1));
    assert_eq!(cluster.problems(), NONE);
}

#[test]
fn a_failing_disk_stops_its_node_and_others_take_over() {
    let mut cluster = Cluster::new(3, 6, 6);
    cluster.stores[0].1.fail(true);
    assert_eq!(cluster.run(seconds(8)), 0);
    assert!(cluster.world.take_halts()[0].1.contains("cannot use its disk"));
    assert!(cluster.map().ranges.iter().all(|range| !range.involves(1)));
    assert_eq!(cluster.problems(), NONE);
}

#[test]
fn snapshots_stay_readable_while_the_frontier_stands_and_a_wiped_store_is_filled() {
    let mut cluster = Cluster::new(4, 3, 3);
    cluster.with_ledger(|ledger| ledger.stalled = true);
    cluster.run(seconds(5));
    let (status, key) = (cluster.status(), Key { family: family(Kind::Counter), id: "".into() });
    let earlier = hence_wire::message::admin::Status { frontier: status.frontier - seconds(1) / 2, ..status };
    assert!(
        cluster
            .operate(Lookup::new(&earlier, Want { key, selector: Selector::Whole }), Lookup::outcome)
            .is_ok()
    );

    cluster.world.kill(cluster.stores[0].0);
    cluster.stores[0].1.wipe();
    cluster.start(0);
    cluster.with_ledger(|ledger| ledger.stalled = false);
    cluster.run(seconds(2));
    assert_eq!(cluster.problems(), NONE);
}

#[test]
fn a_key_larger_than_a_frame_is_copied_compared_and_listed() {
    let mut cluster = Cluster::new(7, 3, 3);
    let family = Family::new("test", "huge", Kind::Versions);
    let value = format!("\"{}\"", "x".repeat(7_000_000));
    let put = Write { family, op: Op::Revise(value.as_str().into()), ids: ["key".into()].into() };
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![put; 12]);
    cluster.run(seconds(4));

    cluster.world.kill(cluster.stores[0].0);
    cluster.stores[0].1.wipe();
    cluster.start(0);
    cluster.run(seconds(4));
    assert_eq!(cluster.problems(), NONE);
    assert!(cluster.stores[0].1.bytes() > 84_000_000);
    let status = cluster.status();
    assert_eq!(cluster.operate(List::new(&status, family, 9), List::outcome).unwrap(), ["key"]);
}

#[test]
fn a_copy_keeps_to_the_rate_that_is_set() {
    let mut cluster = Cluster::new(7, 3, 3);
    let family = Family::new("test", "large", Kind::Register);
    let op = Op::Assign(Some(format!("\"{}\"", "x".repeat(100_000)).as_str().into()));
    let put = Write { family, op, ids: (0..300).map(|id| id.to_string().into()).collect() };
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![put]);
    cluster.limit_copies(8_000_000);
    cluster.run(seconds(4));

    cluster.world.kill(cluster.stores[0].0);
    cluster.stores[0].1.wipe();
    cluster.start(0);
    cluster.run(seconds(1));
    assert!(cluster.stores[0].1.bytes() < 20_000_000);
    cluster.run(seconds(6));
    assert!(cluster.stores[0].1.bytes() > 30_000_000);
    assert_eq!(cluster.problems(), NONE);
}

/// Half of all writes go to one id, and a store's memory holds two seconds of them. Copies take far longer.
#[test]
fn slow_copies_under_heavy_writes_end_in_bounded_memory_and_hold_back_no_read() {
    let clusters = (11..).map(|seed| Cluster::new(seed, 6, 6));
    let small = clusters.filter(|cluster| cluster.map().settings.store_memory_bytes.unwrap() < 1 << 20);
    seeds(2).zip(small).for_each(|(_, cluster)| drain_slowly(cluster));
}

fn drain_slowly(mut cluster: Cluster) {
    cluster.limit_copies(4000);
    cluster.run(seconds(12));
    (3..6).for_each(|store| cluster.drain(store, true));
    let is_drained = |map: &Map| map.ranges.iter().all(|range| (4..=6).all(|node| !range.involves(node)));
    let mut elapsed = 0;
    while !is_drained(&cluster.map()) {
        elapsed += 1;
        assert!(elapsed < 120, "the copies do not end");
        assert_eq!(cluster.run(seconds(1)), 0, "reads go unanswered in second {elapsed}");
        let status = cluster.status();
        for (name, bytes) in status.roles.iter().flat_map(|role| &role.report.gauges) {
            let limit = status.map.settings.store_memory_bytes.unwrap() as f64 / 2.0;
            assert!(name != "copy_backlog_bytes" || *bytes < limit, "copies hold {bytes} bytes of records");
        }
    }
    assert!(elapsed > 10, "the copies were meant to be slow");
    assert_eq!(cluster.problems(), NONE);
}

#[test]
fn ledgers_trim_past_a_copy_that_never_ends_but_wait_for_a_store_that_is_down() {
    let mut cluster = Cluster::new(8, 3, 3);
    let untrimmed = |cluster: &Cluster| cluster.ledger().closed.since(cluster.ledger().trimmed);
    cluster.world.kill(cluster.stores[0].0);
    cluster.run(seconds(6));
    assert!(untrimmed(&cluster) > seconds(6), "its disk may yet come back");

    cluster.stores[0].1.wipe();
    cluster.world.set_filter(|envelope| match envelope.message {
        Message::Survey(Survey::Page { .. }) => Fate::Break,
        _ => Fate::Deliver,
    });
    cluster.start(0);
    assert_eq!(cluster.run(seconds(6)), 0);
    assert!(untrimmed(&cluster) < seconds(4));

    cluster.world.set_filter(|_| Fate::Deliver);
    cluster.run(seconds(6));
    assert_eq!(cluster.problems(), NONE);
}

/// Writes `"value of ID"` to each of some registers that the model does not know.
fn put_extra(cluster: &mut Cluster, ids: &[&str]) -> Family {
    let family = Family::new("test", "extra", Kind::Register);
    let put = |id: &&str| {
        let value = format!("\"value of {id}{}\"", " ".repeat(700));
        Write { family, op: Op::Assign(Some(value.as_str().into())), ids: [(*id).into()].into() }
    };
    cluster.with_ledger(|ledger| ledger.extra_writes = ids.iter().map(put).collect());
    family
}

#[test]
fn a_flipped_bit_on_each_of_three_stores_costs_only_its_block() {
    let mut cluster = Cluster::new(9, 3, 3);
    let ids = ["first", "second", "third"];
    let family = put_extra(&mut cluster, &ids);
    cluster.run(seconds(4));
    let copied = Rc::new(std::cell::Cell::new(0));
    let counter = copied.clone();
    cluster.world.set_filter(move |envelope| {
        if let Message::Survey(Survey::Page { content: Content::Rows { frame, .. }, .. }) = envelope.message {
            counter.set(counter.get() + frame.len() as u64);
        }
        Fate::Deliver
    });
    for (store, id) in ids.iter().enumerate() {
        cluster.world.kill(cluster.stores[store].0);
        assert!(cluster.stores[store].1.corrupt_text(format!("value of {id}").as_bytes()) > 0);
    }
    (0..3).for_each(|store| cluster.start(store));
    cluster.run(seconds(1));
    assert_eq!(cluster.run(seconds(3)), 0);
    assert_eq!(cluster.problems(), NONE);
    assert!((1..cluster.stores[0].1.bytes() / 4).contains(&copied.get()), "{} bytes", copied.get());
    for id in ids {
        let want = Want { key: Key { family, id: id.into() }, selector: Selector::Whole };
        let lookup = Lookup::new(&cluster.status(), want);
        assert!(matches!(cluster.operate(lookup, Lookup::outcome), Ok(Value::Register(Some(_)))));
    }
}

#[test]
fn a_key_that_is_damaged_everywhere_is_reported_and_never_taken_for_absent() {
    let mut cluster = Cluster::new(10, 3, 3);
    let family = put_extra(&mut cluster, &["lost"]);
    cluster.run(seconds(4));
    for store in 0..3 {
        assert!(cluster.stores[store].1.corrupt_text(b"value of lost") > 0);
    }
    for _restart in 0..2 {
        for store in 0..3 {
            cluster.world.kill(cluster.stores[store].0);
            cluster.start(store);
        }
        cluster.run(seconds(4));
        let want = Want { key: Key { family, id: "lost".into() }, selector: Selector::Whole };
        let status = cluster.status();
        assert_eq!(status.roles.iter().filter(|role| !role.report.warnings.is_empty()).count(), 3);
        assert!(cluster.operate(Lookup::new(&status, want), Lookup::outcome).is_err());
        assert_eq!(cluster.problems().len(), 1);
        assert!(cluster.stores.iter().all(|(_, disk)| disk.holds(b"alue of lost")), "it is kept");
    }
}

#[test]
fn deleted_data_leaves_the_disks_in_the_time_that_is_set() {
    let mut cluster = Cluster::new(11, 3, 3);
    let family = put_extra(&mut cluster, &["secret"]);
    cluster.run(seconds(5));
    assert!(cluster.stores.iter().all(|(_, disk)| disk.holds(b"value of secret")));
    let delete = Write { family, op: Op::Assign(None), ids: ["secret".into()].into() };
    cluster.with_ledger(|ledger| (ledger.extra_writes, ledger.is_idle) = (vec![delete], true));
    cluster.run(cluster.map().settings.purge_after);
    assert!(cluster.stores.iter().all(|(_, disk)| !disk.holds(b"secret")));
}

#[test]
fn six_stores_become_twenty_four_and_six_again_and_every_read_is_answered() {
    let mut cluster = Cluster::new(5, 6, 24);
    (6..24).for_each(|store| cluster.drain(store, false));
    assert_eq!(cluster.run(seconds(10)), 0);
    assert!((1..=24).all(|node| cluster.map().ranges.iter().any(|range| range.replicas.contains(&node))));
    assert_eq!(cluster.problems(), NONE);

    (6..24).for_each(|store| cluster.drain(store, true));
    assert_eq!(cluster.run(seconds(10)), 0);
    assert!((7..=24).all(|node| cluster.map().ranges.iter().all(|range| !range.involves(node))));
    assert!(cluster.stores[6..].iter().all(|(_, disk)| disk.bytes() < 100), "only manifests are left");
    assert_eq!(cluster.problems(), NONE);
}

/// Every range has left all three stores that the old map names. Other changes may have raised the old
/// map's version past the disks' before the stores see it, and not every store may have been restarted.
#[test]
fn a_registry_restored_from_an_old_copy_loses_no_range() {
    for (raised_by, restarted) in [(1000, 6), (0, 6), (1000, 0), (0, 3)] {
        let mut cluster = Cluster::new(6, 3, 6);
        let mut old = cluster.map();
        (3..6).for_each(|store| cluster.drain(store, false));
        (0..3).for_each(|store| cluster.drain(store, true));
        cluster.run(seconds(12));
        assert!(cluster.stores[..3].iter().all(|(_, disk)| disk.bytes() < 100), "only manifests are left");

        old.version += raised_by;
        cluster.restore_registry(old, restarted);
        cluster.run(seconds(12));
        assert_eq!((cluster.run(seconds(1)), cluster.problems()), (0, Vec::new()));

        // A store that still runs on a later map does not take the restored one. Operators are told to restart all.
        for store in (restarted..6).filter(|_| raised_by == 0) {
            cluster.world.kill(cluster.stores[store].0);
            cluster.start(store);
            assert_eq!(cluster.run(seconds(2)), 0);
        }
        assert!(cluster.stores[3..].iter().all(|(_, disk)| disk.bytes() < 100), "strays go in the end");
    }
}

#[test]
fn random_faults_lose_nothing() {
    random_faults(true);
}

#[test]
fn random_faults_lose_nothing_though_damage_lies_hidden() {
    random_faults(false);
}

/// In each round at most two disks are harmed, and any number of stores are disturbed.
fn random_faults(scrubs_often: bool) {
    for seed in seeds(8) {
        println!("seed {seed}");
        let scrub_rest = seconds(if scrubs_often { 2 } else { 600 });
        let mut cluster = Cluster::with_scrub_rest(seed, 3 + seed as usize % 4, 7, scrub_rest);
        let mut random = cluster.world.random().fork();
        for _ in 0..3 {
            let images: Vec<_> = cluster.stores.iter().map(|(_, disk)| disk.image()).collect();
            let harmed = [random.below(7), random.below(7)];
            let mut excused = Vec::new();
            for _ in 0..8 {
                let store = if random.one_in(2) { random.pick(&harmed) } else { random.below(7) };
                let (host, disk) = cluster.stores[store].clone();
                match random.below(7) {
                    _ if !cluster.world.is_up(host) => cluster.start(store),
                    0 => cluster.drain(store, random.one_in(2)),
                    1 => cluster.world.isolate(&[host]),
                    2 => cluster.world.heal(),
                    3 if harmed.contains(&store) => {
                        disk.corrupt(random.bits());
                        excused.push(format!(": node{} has no whole copy", store + 1));
                    }
                    _ => {
                        cluster.world.kill(host);
                        match random.below(3) {
                            0 if harmed.contains(&store) => disk.wipe(),
                            1 if harmed.contains(&store) => disk.restore(images[store].clone()),
                            _ => {}
                        }
                        if random.one_in(2) {
                            cluster.start(store);
                        }
                    }
                }
                let longest = random.pick(&[100, 100, 3000]);
                cluster.run(random.millis(0..longest));
            }
            cluster.world.heal();
            for store in 0..7 {
                if !cluster.world.is_up(cluster.stores[store].0) {
                    cluster.start(store);
                }
            }
            cluster.run(seconds(6));
            if !scrubs_often && !excused.is_empty() {
                // Verify may be the first to read a store's damage. No read may wait for the repair.
                let problems = cluster.problems();
                let is_excused = |problem: &String| excused.iter().any(|excuse| problem.ends_with(excuse));
                assert!(problems.iter().all(is_excused), "{problems:?}");
                assert_eq!(cluster.run(seconds(2)), 0);
            }
            assert_eq!(cluster.problems(), NONE);
            assert_eq!(cluster.run(seconds(1)), 0);
            assert!(cluster.world.take_halts().is_empty());
        }
    }
}

#[test]
fn verify_fails_if_two_copies_are_on_one_machine() {
    let mut cluster = Cluster::new(11, 3, 3);
    cluster.run(seconds(3));
    assert_eq!(cluster.problems(), Vec::<String>::new());
    let mut status = cluster.status();
    let map = std::sync::Arc::make_mut(&mut status.map);
    // A node's first role tells its machine. This way its store stays where it can be asked.
    let neighbour = map.address(1, hence_wire::map::Role::Store).unwrap();
    map.nodes.get_mut(&2).unwrap().roles.insert(hence_wire::map::Role::Gateway, neighbour);
    map.ledgers[0].members = (1..=3).map(|node| hence_wire::map::Member { node, disk: 0, run: 0 }).collect();
    let ranges = map.ranges.len();
    let problems = cluster.operate(Verify::new(status), Verify::outcome).problems;
    assert_eq!(problems.iter().filter(|it| it.contains("not on three machines")).count(), ranges + 1);
}

/// The planned source of a move has lost the range since, and is too far away to say so twice before a copy is stale.
#[test]
fn a_move_gets_past_a_slow_source_that_lacks_the_range() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.run(Duration::from_secs(3));
    cluster.world.set_filter(|envelope| match envelope.message {
        hence_wire::Message::Survey(_) => hence_simnet::Fate::Break,
        _ => hence_simnet::Fate::Deliver,
    });
    cluster.drain(3, false);
    cluster.drain(0, true);
    cluster.run(Duration::from_secs(1));
    let map = cluster.map();
    let (range, planned) =
        map.ranges.iter().find_map(|it| Some((it, *it.joining.first()?))).expect("one moves");
    let index = |node| (0..4).find(|&store| cluster.identity(store).node == node).unwrap();
    let (source, target) = (index(planned.source), index(planned.to));
    let hosts = [source, target].map(|store| cluster.stores[store].0);
    super::damage::restart(&mut cluster, source, crate::MemoryDisk::wipe);
    cluster.world.set_delay(hosts[0], hosts[1], Duration::from_millis(300)..Duration::from_millis(301));
    cluster.world.set_filter(move |envelope| match envelope.message {
        hence_wire::Message::Survey(hence_wire::message::survey::Survey::Begin { .. })
            if envelope.from.ip() == hosts[0].address(0).ip() =>
        {
            hence_simnet::Fate::Hold
        }
        _ => hence_simnet::Fate::Deliver,
    });
    cluster.run(Duration::from_secs(8));
    assert!(cluster.map().range_of(range.span.first).unwrap().replicas.contains(&planned.to));
}

#[test]
fn a_thousand_tiny_ranges_are_copied_from_slow_stores_in_a_few_turns() {
    let mut cluster = Cluster::new(1, 3, 3);
    let all = Spans::from(Span::ALL);
    let range = |spans: Spans| Range::new(spans.iter().next().unwrap(), vec![1, 2, 3]);
    let (ranges, version) = (all.divide(1000).map(range).collect(), cluster.map().version + 1000);
    cluster.restore_registry(Map { ranges, version, ..cluster.map() }, 3);
    cluster.with_ledger(|ledger| ledger.is_idle = true);
    cluster.run(seconds(3));
    super::damage::restart(&mut cluster, 0, crate::MemoryDisk::wipe);
    let turn = Duration::from_millis(200);
    (1..3).for_each(|store| {
        cluster.world.set_turn_time(cluster.stores[store].0.address(1), turn..turn * 11 / 10)
    });
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.map().ranges.len(), 1000);
    let whole = open(&cluster.stores[0].1.fork()).version().checkpoint.clone().unwrap().whole;
    assert!(whole == all, "{} of all places were copied", whole.iter().map(Span::fraction).sum::<f64>());
}
