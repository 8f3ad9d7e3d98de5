//! The private decoders, for `hence-hostile`.

use std::sync::Arc;

use causal::{Stamp, Time, View};
use lattice::{Family, Key, Kind, Op, Origin, Place, Record, Selector, Span, Write};
use wire::message::read::Want;

use crate::engine::{Batch, Disk, MemoryDisk};
use crate::fold::{Backlog, fold};
use crate::history::History;
use crate::layout::{self, Manifest};

const ID: &str = "id";

/// Folds an op into one key's rows, and overwrites those with `values`, in order. Reading, hashing
/// and folding them again may then fail, but must not panic: a store that panics at every start
/// never gets as far as copying better rows.
pub fn rows(choice: u8, values: &[&[u8]]) {
    // The large forms have more rows than a head.
    let json = || format!("\"{}\"", "x".repeat(if choice < 128 { 1 } else { 5000 })).as_str().into();
    let page = Selector::Page { after: None, limit: 9 };
    let elements = vec![Selector::Element("a".into()), page];
    let (kind, op, selectors) = match choice % 7 {
        0 => (Kind::Register, Op::Assign(Some(json())), vec![Selector::Whole]),
        1 => (Kind::Versions, Op::Revise(json()), vec![Selector::Whole]),
        2 => (Kind::Counter, Op::Add(lattice::Count(1)), vec![Selector::Whole]),
        3 => (Kind::Max, Op::Raise(1.0), vec![Selector::Whole]),
        4 => (Kind::Set, Op::Insert("a".into()), [elements, vec![Selector::Size]].concat()),
        5 => (Kind::Map, Op::AssignField("a".into(), Some(json())), elements),
        _ => (Kind::Feed, Op::Append { entry: json(), keep: 3 }, vec![Selector::Newest(9), Selector::Size]),
    };
    let family = Family(kind as u64);
    let origin = Origin { stamp: Stamp::new(Time(1), 0), view: View::default() };
    let record = Arc::new(Record { origin, writes: vec![Write { family, op, ids: [ID.into()].into() }] });
    let backlogs = [Backlog { spans: Span::ALL.into(), records: vec![record.clone()] }];

    let engine = MemoryDisk::default().open(0).expect("memory does not fail");
    let mut batch = Batch::new();
    fold(&*engine.rows(), &backlogs, Time::ZERO, &mut batch).expect("there are no rows yet");
    batch.insert(0, ([0].into(), None));
    for ((key, held), &value) in batch.iter_mut().zip(values) {
        let row = (key.clone(), value.into());
        _ = (layout::hash(&row), layout::keys_in(&row).count());
        *held = Some(row.1);
    }
    engine.commit(batch).expect("memory does not fail");

    _ = Manifest::load(&*engine.rows());
    let mut history = History::new(engine.rows(), Time::ZERO, Span::ALL.into());
    history.newest.extend([record], Time(2));
    for selector in selectors {
        let want = Want { key: Key { family, id: ID.into() }, selector };
        for snapshot in [Time::ZERO, Time(2)] {
            _ = history.newest.read(&want, Place::of(ID), snapshot, &mut (1 << 20));
        }
    }
    _ = fold(&*engine.rows(), &backlogs, Time(2), &mut Batch::new());
}
