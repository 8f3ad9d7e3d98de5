//! History and folds, on the real engine and the simulated one.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_lattice::spans::Spans;
use hence_lattice::{Key, Kind, Op, Origin, Record, Selector, Span, Value, Write};
use hence_simnet::Random;
use hence_wire::Moment;
use hence_wire::message::read::Want;

use super::model::{Model, family};
use super::rows::{
    NEVER, exported, fold_backlog, fold_into, fold_with_horizon, hashes, open, read_at, write,
};
use crate::compaction::{self, Collector, Limits};
use crate::effort::Effort;
use crate::engine::{Disk, Fault, MemoryDisk, Mode, Reader, RealDisk, Rows};
use crate::export::{Export, Ingest};
use crate::history::{Chains, History, Question, Unread};

fn reads_match_the_model(seed: u64, disk: &dyn Disk) {
    let mut random = Random::new(seed);
    let mut model = Model::new(random.fork(), random.pick(&[2, 20]));
    let records_a_fold = random.pick(&[8, 30, 100, 1500]);
    let kept = Duration::from_micros(random.pick(&[300, 3000, 30_000]));
    let purge_after = random.pick(&[NEVER, Duration::from_millis(5)]);
    let engine = open(disk);
    // With one bucket or three, every key's chain is full of others' touches.
    let chains = Chains::new(0, &seed.to_le_bytes()).sized_for([0, 1, 1000][seed as usize % 3]);
    let mut history = History::new(engine.version().rows(), Time::ZERO, Span::ALL.into()).with_chains(chains);
    let (mut records, mut collector) = (Vec::new(), Collector::default());
    // A worker may come to a read long after the history, and other reads of the key, have gone on.
    let mut late = Vec::new();
    for time in (10..25_000).step_by(10).map(Time) {
        records.push(model.record(time));
        history.extend(&records[records.len() - 1..], Time(time.0 + 5));
        if random.one_in(records_a_fold) {
            let base = Time(time.0.saturating_sub(random.within(0..200))).max(history.newest.base);
            let backlog = history.backlog(&history.newest, Span::ALL.into(), base);
            fold_backlog(&engine, backlog, base, Time(base.0.saturating_sub(130)));
            history.succeed(engine.version().rows(), base, Span::ALL.into(), Moment(time.0));
        }
        while history.expire(kept, Moment(time.0)).is_some() {}
        // Steps are few, so that reads and folds find merges half done.
        if random.one_in(2) {
            let limits = Limits::new(history.oldest_fold().unwrap(), purge_after, None, 0);
            if random.one_in(20) {
                collector = Collector::default();
            }
            compaction::step(&engine, limits, &mut collector).unwrap();
            history.rebase(&engine.version());
        }
        if random.one_in(3) {
            let reach = random.pick(&[50, 50, time.0.min(kept.as_micros() as u64)]);
            let (want, snapshot) = (model.want(), Time(time.0.saturating_sub(random.within(0..reach))));
            let mut reader = Reader::new(history.at(snapshot, Span::ALL).unwrap().rows.clone(), Mode::Cached);
            let (mut excerpt, is_by_worker) = (history.excerpt(snapshot), random.one_in(4));
            // Only the first few changes are copied.
            (0..random.pick(&[1, 100])).for_each(|_| excerpt.add(&mut history, &want, snapshot));
            let fill = loop {
                let question =
                    Question { reader: &reader, want: &want, snapshot, effort: &Effort::serving() };
                let outcome = match is_by_worker {
                    true => excerpt.read(Some(excerpt.len() - 1), question, &mut (1 << 30)),
                    false => history.read(question, &mut (1 << 30)),
                };
                match outcome {
                    Err(Unread::Unfinished) => {}
                    Err(Unread::Fault(Fault::Cold)) => assert!(reader.fetch().unwrap()),
                    fill => break fill.unwrap(),
                }
            };
            model.check(&want, snapshot, &fill);
            reader.mode = Mode::Waiting;
            late.push((excerpt, reader, want, snapshot));
        }
        for (excerpt, reader, want, snapshot) in late.extract_if(.., |_| random.one_in(20)) {
            let question = Question { reader: &reader, want: &want, snapshot, effort: &Effort::unlimited() };
            model.check(&want, snapshot, &excerpt.read(Some(0), question, &mut (1 << 30)).unwrap());
        }
    }
    drop(late);

    // Copying and comparing rely on this: the rows are the same however the folds and merges fell.
    let unfolded = &records[records.partition_point(|it| it.stamp().time() <= history.newest.base)..];
    let (at_once, copied, all) =
        (open(&MemoryDisk::default()), open(&MemoryDisk::default()), Spans::from(Span::ALL));
    fold_into(&at_once, &records);
    let expected = hashes(&at_once);

    let backlog = history.backlog(&history.newest, all.clone(), Time::MAX);
    let mut export = Export::new(&engine, engine.version().rows(), backlog).unwrap();
    let (mut ingest, mut is_last) = (Ingest::new(&copied, all.clone()), false);
    while !is_last {
        let page;
        (page, is_last) = export.page(random.pick(&[5, 5000]), false).unwrap();
        ingest.add(page.into()).unwrap();
    }
    copied.commit(|version| version.ingest(&all, ingest.finish().unwrap())).unwrap();
    assert!(hashes(&copied) == expected, "seed {seed}, copied");

    fold_into(&engine, unfolded);
    assert!(hashes(&engine) == expected, "seed {seed}");
    drop((history, export, engine));
    assert!(hashes(&open(disk)) == expected, "seed {seed}, reopened");
}

#[test]
fn on_the_simulated_disk() {
    (0..12).for_each(|seed| reads_match_the_model(seed, &MemoryDisk::default()));
}

#[test]
fn on_the_real_engine() {
    for seed in 100..106 {
        let folder = tempfile::tempdir().unwrap();
        reads_match_the_model(seed, &RealDisk(folder.path().into()));
    }
}

#[test]
fn concurrent_inserts_shrink_to_the_size_of_one() {
    let insert = |time| {
        let write =
            Write { family: family(Kind::Set), op: Op::Insert("member".into()), ids: ["id".into()].into() };
        let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
        Arc::new(Record { origin, writes: vec![write] })
    };
    let [crowded, alone] = [(); 2].map(|()| open(&MemoryDisk::default()));
    let contested = fold_into(&crowded, &Vec::from_iter((1..=9).map(insert))).unwrap();
    // The stamp that is left is marked with the last ledger's number.
    let mut last = Record::clone(&insert(9));
    last.origin.stamp = Stamp::new(Time(9), Stamp::MAX_LEDGERS as u16 - 1);
    assert!(fold_into(&alone, &[Arc::new(last)]).is_none());

    assert!(fold_with_horizon(&crowded, &[contested.record], Time(9), contested.due).is_none());
    assert_eq!(exported(&crowded, Span::ALL.into()).unwrap(), exported(&alone, Span::ALL.into()).unwrap());
}

/// Takes in `earlier` records of one op, none of which has seen another, and folds them. Then takes in, reads and folds
/// one record of 300,000 ops. It allows a hundred times what that takes, and far less than quadratic work would.
fn repeat_in_one_record(kind: Kind, earlier: u64, selector: Selector, op: fn(u64) -> Op) -> Value {
    let work = move || {
        let key = Key { family: family(kind), id: "id".into() };
        let record = |time, ops| {
            let write = |index| Write { family: key.family, op: op(index), ids: [key.id.clone()].into() };
            let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
            Arc::new(Record { origin, writes: (0..ops).map(write).collect() })
        };
        let (engine, end) = (open(&MemoryDisk::default()), Time(earlier + 1));
        let earlier_records = Vec::from_iter((1..=earlier).map(|time| record(time, 1)));
        fold_with_horizon(&engine, &earlier_records, Time(earlier), Time::ZERO);
        let mut history = History::new(engine.version().rows(), Time(earlier), Span::ALL.into());
        let last = [record(end.0, 300_000)];
        history.extend(&last, end);
        let (reader, want) = (Reader::new(engine.version().rows(), Mode::Waiting), Want { key, selector });
        let fill = read_at(&mut history, &reader, &want, end).unwrap();
        fold_with_horizon(&engine, &last, end, Time::ZERO);
        fill.value
    };
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(work()));
    receiver.recv_timeout(Duration::from_secs(90)).expect("it ends")
}

#[test]
fn a_record_that_adds_one_member_over_and_over_takes_linear_time() {
    let value = repeat_in_one_record(Kind::Set, 0, Selector::Size, |_| Op::Insert("member".into()));
    assert!(matches!(value, Value::Set(set) if set.size() == Some(1)));
}

#[test]
fn a_record_that_removes_a_much_added_member_over_and_over_takes_linear_time() {
    let op = |index| match index % 2 {
        0 => Op::Insert("member".into()),
        _ => Op::RemoveSeen("member".into(), Box::default()),
    };
    let value = repeat_in_one_record(Kind::Set, 50_000, Selector::Size, op);
    assert!(matches!(value, Value::Set(set) if set.size() == Some(1)));
}

#[test]
fn a_record_that_puts_over_and_over_beside_many_versions_takes_linear_time() {
    let op = |_| Op::ReviseSeen("1".into(), Box::default());
    let value = repeat_in_one_record(Kind::Versions, 50_000, Selector::Whole, op);
    assert!(matches!(value, Value::Versions(versions) if versions.values().len() == 50_001));
}

#[test]
fn a_page_that_begins_with_very_many_removed_members_is_left_to_a_worker() {
    let (engine, member) = (open(&MemoryDisk::default()), |index: u32| format!("{index:05}").into());
    write(&engine, Kind::Set, (0..6000).map(|index| ("id".into(), Op::Insert(member(index)))));
    write(&engine, Kind::Set, (0..5000).map(|index| ("id".into(), Op::Remove(member(index)))));
    let key = Key { family: hence_lattice::Family(Kind::Set as u64), id: "id".into() };
    let want = Want { key, selector: Selector::Page { after: None, limit: 1 } };
    let mut history = History::new(engine.version().rows(), Time::ZERO, Span::ALL.into());
    let mut read = |reader: &Reader| read_at(&mut history, reader, &want, Time::ZERO);
    let mut reader = Reader::new(engine.version().rows(), Mode::Cached);
    loop {
        assert!(
            matches!(read(&reader), Err(Unread::Fault(Fault::Cold))),
            "the serving thread went through them all"
        );
        if !reader.fetch().unwrap() {
            break;
        }
    }
    reader.mode = Mode::Waiting;
    assert!(matches!(read(&reader).unwrap().value, Value::Set(set) if set.get("05000").is_some()));
}

#[test]
fn a_page_that_begins_with_very_many_unfolded_removes_is_left_to_a_worker() {
    let (family, member) =
        (hence_lattice::Family(Kind::Set as u64), |index: u32| format!("{index:05}").into());
    let record = |time, ops: Vec<Op>| {
        let origin = Origin::new(Stamp::new(Time(time), 0), View::at(Time(time - 1)));
        let write = |op| Write { family, op, ids: ["id".into()].into() };
        Arc::new(Record { origin, writes: ops.into_iter().map(write).collect() })
    };
    let inserts = record(1, (0..6000).map(|index| Op::Insert(member(index))).collect());
    let removes = record(2, (0..5000).map(|index| Op::Remove(member(index))).collect());
    let mut history = History::new(Rows::default(), Time::ZERO, Span::ALL.into());
    history.extend(&[inserts, removes], Time(2));
    let want =
        Want { key: Key { family, id: "id".into() }, selector: Selector::Page { after: None, limit: 1 } };
    let mut read = |mode| read_at(&mut history, &Reader::new(Rows::default(), mode), &want, Time(2));
    let on_serving_thread = read(Mode::Cached);
    assert!(matches!(on_serving_thread, Err(Unread::Fault(Fault::Cold))), "it went through them all");
    assert!(matches!(read(Mode::Waiting).unwrap().value, Value::Set(set) if set.get("05000").is_some()));
}
