//! History and folds, on the real engine and the simulated one.

use std::sync::Arc;

use causal::{Stamp, Time, View};
use lattice::{Kind, Op, Origin, Place, Record, Span, Write};
use wire::Moment;
use world::Random;

use super::model::{Model, family};
use crate::engine::{Batch, Disk, Engine, Folder, MemoryDisk, Row};
use crate::fold::{Backlog, Contested, fold};
use crate::history::History;
use crate::layout;

pub fn fold_into(engine: &dyn Engine, records: &[Arc<Record>]) -> Option<Contested> {
    let mut batch = Batch::new();
    // No view of the model's is older than this.
    let horizon = records.last().map_or(Time::ZERO, |last| Time(last.stamp().time().0.saturating_sub(130)));
    let contested = fold(
        &*engine.rows(),
        &[Backlog { spans: Span::ALL.into(), records: records.to_vec() }],
        horizon,
        &mut batch,
    )
    .unwrap();
    engine.commit(batch).unwrap();
    contested
}

pub fn all_rows(engine: &dyn Engine) -> crate::engine::Result<Vec<Row>> {
    let (from, to) = layout::bounds(Span::ALL);
    engine.rows().scan(&from, &to).collect()
}

fn reads_match_the_model(seed: u64, disk: &dyn Disk) {
    let mut random = Random::new(seed);
    let mut model = Model::new(random.fork(), random.pick(&[2, 20]));
    let records_a_fold = random.pick(&[30, 100, 1500]);
    let engine = disk.open(1 << 20).unwrap();
    let mut history = History::new(engine.rows(), Time::ZERO, Span::ALL.into());
    let mut records = Vec::new();
    for time in (10..25_000).step_by(10).map(Time) {
        records.push(model.record(time));
        history.newest.extend(records.last().cloned(), Time(time.0 + 5));
        if random.one_in(records_a_fold) {
            let base = Time(time.0.saturating_sub(random.within(0..200))).max(history.newest.base);
            fold_into(&*engine, history.newest.records(history.newest.base, base));
            history.succeed(engine.rows(), base, Span::ALL.into(), Moment(0));
        }
        if random.one_in(3) {
            let reach = random.pick(&[50, 50, time.0]);
            let (want, snapshot) = (model.want(), Time(time.0.saturating_sub(random.within(0..reach))));
            let place = Place::of(&want.key.id);
            let generation = history.at(snapshot, Span::ALL).unwrap();
            let mut excerpt = generation.excerpt([&want.key, &want.key].into_iter());
            let reader = if random.one_in(4) { &mut excerpt } else { generation };
            model.check(&want, snapshot, &reader.read(&want, place, snapshot, &mut (1 << 30)).unwrap());
        }
    }

    // Copying and comparing rely on this: the rows are the same however the folds fell.
    fold_into(&*engine, history.newest.records(history.newest.base, Time::MAX));
    let at_once = MemoryDisk::default().open(0).unwrap();
    fold_into(&*at_once, &records);
    let hashes = |engine: &dyn Engine| Vec::from_iter(all_rows(engine).unwrap().iter().map(layout::hash));
    let expected = hashes(&*at_once);
    assert!(hashes(&*engine) == expected, "seed {seed}");
    drop((history, engine));
    assert!(hashes(&*disk.open(1 << 20).unwrap()) == expected, "seed {seed}, reopened");
}

#[test]
fn on_the_simulated_disk() {
    (0..12).for_each(|seed| reads_match_the_model(seed, &MemoryDisk::default()));
}

#[test]
fn on_the_real_engine() {
    for seed in 100..106 {
        let folder = tempfile::tempdir().unwrap();
        reads_match_the_model(seed, &Folder(folder.path().into()));
    }
}

#[test]
fn concurrent_inserts_shrink_to_the_size_of_one() {
    let insert = |time| {
        let write =
            Write { family: family(Kind::Set), op: Op::Insert("member".into()), ids: ["id".into()].into() };
        let origin = Origin { stamp: Stamp::new(Time(time), 0), view: View::default() };
        Arc::new(Record { origin, writes: vec![write] })
    };
    let [crowded, alone] = [(); 2].map(|()| MemoryDisk::default().open(0).unwrap());
    let contested = fold_into(&*crowded, &Vec::from_iter((1..=9).map(insert))).unwrap();
    assert!(fold_into(&*alone, &[insert(9)]).is_none());

    let (backlog, mut batch) =
        (Backlog { spans: Span::ALL.into(), records: vec![contested.record] }, Batch::new());
    assert!(fold(&*crowded.rows(), &[backlog], contested.due, &mut batch).unwrap().is_none());
    crowded.commit(batch).unwrap();
    assert_eq!(all_rows(&*crowded).unwrap(), all_rows(&*alone).unwrap());
}
