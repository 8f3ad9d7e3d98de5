//! Keys with dates: in folds, merges, reads and comparisons, and how they leave the disk.

use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Count, Kind, Op, Place, Span};
use hence_simnet::Random;
use hence_wire::Moment;

use super::model::Model;
use super::rows::{compact, fold_backlog, fold_with_horizon, hashes, open, put, read_at, write};
use crate::compaction::{self, Collector, Limits};
use crate::engine::{Engine, MemoryDisk, Mode, Reader};
use crate::export::Export;
use crate::fold::Backlog;
use crate::history::{Chains, History};
use crate::layout::{self, dates::Expired};

const SECOND: Duration = Duration::from_secs(1);

/// The hashes of the rows that a copy at the engine's checkpoint has.
fn copied(engine: &Engine) -> Vec<u128> {
    let (version, mut rows) = (engine.version(), Vec::new());
    let expired = Expired::LapsedAt(version.checkpoint.as_ref().unwrap().base);
    let mut export =
        Export::new(engine, version.rows(), Backlog::new(Span::ALL.into(), &[])).unwrap().without(expired);
    while export
        .step_inline(&mut |key, cell| {
            rows.push(layout::hash(key, cell));
            Ok(())
        })
        .unwrap()
    {}
    rows
}

fn limits_of(history: &History) -> Limits {
    Limits::new(history.oldest_fold().unwrap(), 20 * SECOND, None, 0).reading_from(history.oldest_snapshot())
}

/// Returns whether the store had purged anything that one which never merges still has.
fn reads_match_the_model(seed: u64, vary: impl Fn(Model) -> Model) -> bool {
    let mut random = Random::new(seed);
    let mut model =
        vary(Model::new(random.fork(), random.pick(&[2, 20, 90])).with_dates(random.pick(&[3, 30])));
    let (records_a_fold, kept) = (random.pick(&[8, 30, 100]), SECOND * random.pick(&[3, 20]));
    let (engine, all) = (open(&MemoryDisk::default()), Spans::from(Span::ALL));
    let chains = Chains::new(0, &seed.to_le_bytes()).sized_for(1000);
    let mut history = History::new(engine.version().rows(), Time::ZERO, all.clone()).with_chains(chains);
    let (mut records, mut collector, mut time) = (Vec::new(), Collector::default(), Time::ZERO);
    for _ in 0..2000 {
        time = time + if random.one_in(300) { 50 * SECOND } else { SECOND / 5 };
        records.push(model.record(time));
        history.extend(&records[records.len() - 1..], time);
        if random.one_in(records_a_fold) {
            fold_backlog(&engine, history.backlog(&history.newest, all.clone(), time), time, Time::ZERO);
            history.succeed(engine.version().rows(), time, all.clone(), Moment(time.0));
        }
        while history.expire(kept, Moment(time.0)).is_some() {}
        compaction::step(&engine, limits_of(&history), &mut collector).unwrap();
        history.rebase(&engine.version());

        let (want, snapshot) = (model.want(), time - kept.mul_f64(random.pick(&[0.0, 0.1, 0.9])));
        let reader = Reader::new(history.at(snapshot, Span::ALL).unwrap().rows.clone(), Mode::Waiting);
        let fill = read_at(&mut history, &reader, &want, snapshot).unwrap();
        model.check(&want, snapshot, &fill);
    }
    fold_backlog(&engine, history.backlog(&history.newest, all, time), time, Time::ZERO);
    let at_once = open(&MemoryDisk::default());
    fold_with_horizon(&at_once, &records, time, Time::ZERO);
    assert!(copied(&engine) == copied(&at_once), "seed {seed}");
    hashes(&engine).len() < hashes(&at_once).len()
}

#[test]
fn rule_923_no_read_or_copy_shows_when_a_store_has_purged_a_key() {
    assert!(
        (0..16).filter(|&seed| reads_match_the_model(seed, |it| it)).count() >= 4,
        "too little was purged"
    );
}

#[test]
fn ordered_feeds_read_and_copy_alike_however_they_were_folded_and_redeclared() {
    for seed in 0..16 {
        let one_in = [30, 10_000][seed as usize / 8];
        reads_match_the_model(seed, |it| {
            it.with_dates(one_in).with_ordered_feeds([3, 40, 300, 3000][seed as usize % 4])
        });
    }
}

/// Folds nothing, for so many seconds, and compacts after each.
fn idle(engine: &Engine, seconds: u32) {
    for _ in 0..seconds {
        fold_with_horizon(
            engine,
            &[],
            engine.version().checkpoint.as_ref().unwrap().base + SECOND,
            Time::ZERO,
        );
        compact(engine, 10 * SECOND);
    }
}

#[test]
fn an_idle_store_purges_a_key_a_minute_after_its_date() {
    let engine = open(&MemoryDisk::default());
    let date = ("brief".into(), Op::Expire(Time::ZERO + 100 * SECOND));
    write(&engine, Kind::Register, [date, put("brief", "secret", 5000), put("lasting", "text", 0)]);
    idle(&engine, 150);
    assert_eq!(hashes(&engine).len(), 2);
    idle(&engine, 20);
    assert_eq!(hashes(&engine).len(), 1);
    assert!(engine.version().file_bytes < 5000);
}

#[test]
fn a_key_is_not_purged_while_the_history_has_a_snapshot_from_before_its_date() {
    let (engine, all) = (open(&MemoryDisk::default()), Spans::from(Span::ALL));
    let date = ("brief".into(), Op::Expire(Time::ZERO + 5 * SECOND));
    write(&engine, Kind::Register, [date, put("brief", "offer", 5000), put("lasting", "text", 0)]);
    let (early, mut collector) = (Time::ZERO + SECOND, Collector::default());
    let mut history = History::new(engine.version().rows(), early, all.clone());
    for (kept, seconds, rows) in [(300 * SECOND, 1..20, 2), (SECOND, 20..30, 1)] {
        for time in seconds.map(|tens| Time::ZERO + tens * 10 * SECOND) {
            fold_with_horizon(&engine, &[], time, Time::ZERO);
            history.succeed(engine.version().rows(), time, all.clone(), Moment(time.0));
            while history.expire(kept, Moment(time.0)).is_some() {}
            while compaction::step(&engine, limits_of(&history), &mut collector).unwrap() {}
            history.rebase(&engine.version());
        }
        assert_eq!((history.covering(early).is_some(), hashes(&engine).len()), (rows == 2, rows));
    }
}

#[test]
fn an_idle_store_erases_an_expired_value_that_shares_a_file_with_lasting_ones() {
    let disk = MemoryDisk::default();
    let engine = open(&disk);
    let date = ("brief".into(), Op::Expire(Time::ZERO + 100 * SECOND));
    write(&engine, Kind::Register, [date, put("brief", "secret", 2500), put("lasting", "text", 3300)]);
    let mut collector = Collector::default();
    for time in (2..200).map(|seconds| Time::ZERO + seconds * SECOND) {
        fold_with_horizon(&engine, &[], time, Time::ZERO);
        while compaction::step(&engine, Limits::new(u64::MAX, 10 * SECOND, None, 0), &mut collector).unwrap()
        {
        }
    }
    assert_eq!(hashes(&engine).len(), 1);
    assert!(disk.holds(b"text") && !disk.holds(b"secret"));
}

#[test]
fn rule_923_a_key_that_a_newer_run_renews_is_not_purged() {
    let engine = open(&MemoryDisk::default());
    let ops = |at| [Op::Expire(Time::ZERO + at * SECOND), Op::Add(Count(1))].map(|op| ("id".to_owned(), op));
    write(&engine, Kind::Counter, ops(5));
    let (old, mut collector) = (engine.version().folds, Collector::default());
    write(&engine, Kind::Counter, ops(900));
    let expected = hashes(&engine);
    // The history holds the second run back, while sweeps pass over the first.
    let limits = Limits::new(old, 10 * SECOND, None, 0);
    let sweep = crate::engine::Sweep { start: Time::ZERO, fold: old, next: Some(Place(0)) };
    fold_with_horizon(&engine, &[], Time::ZERO + 200 * SECOND, Time::ZERO);
    engine.commit(|version| version.purge.sweep = Some(sweep)).unwrap();
    while compaction::step(&engine, limits, &mut collector).unwrap() {}
    assert_eq!(hashes(&engine), expected);
}
