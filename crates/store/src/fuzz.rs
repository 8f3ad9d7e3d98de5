//! The private decoders, for `hence-decoders`.

use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Family, Key, Kind, Op, Origin, Record, Selector, Span, Write};
use hence_wire::message::read::Want;

use crate::effort::Effort;
use crate::engine::pack::{begin_frame, end_frame};
use crate::engine::{Cell, Engine, MemoryDisk, Mode, Reader, Rows, Version};
use crate::export::{Export, Ingest};
use crate::fold::{Backlog, fold};
use crate::history::{History, Question};
use crate::layout;

const ID: &str = "id";

/// Folds an op into one key's rows, and overwrites those with `values`, in order. Reading, merging,
/// hashing and folding them again may then fail, but must not panic: a store that panics at every
/// start never gets as far as copying better rows. Each value is also offered as a page of a copy.
pub fn rows(choice: u8, values: &[&[u8]]) {
    // The large forms have more rows than a head.
    let json = || format!("\"{}\"", "x".repeat(if choice < 128 { 1 } else { 5000 })).as_str().into();
    let page = Selector::Page { after: None, limit: 9 };
    let elements = vec![Selector::Element("a".into()), page];
    let (kind, op, selectors) = match choice % 7 {
        0 => (Kind::Register, Op::Assign(Some(json())), vec![Selector::Whole]),
        1 => (Kind::Versions, Op::Revise(json()), vec![Selector::Whole]),
        2 => (Kind::Counter, Op::Add(hence_lattice::Count(1)), vec![Selector::Whole]),
        3 => (Kind::Max, Op::Raise(1.0), vec![Selector::Whole]),
        4 => (Kind::Set, Op::Insert("a".into()), [elements, vec![Selector::Size]].concat()),
        5 => (Kind::Map, Op::AssignField("a".into(), Some(json())), elements),
        _ => (
            Kind::Feed,
            Op::Append { entry: json(), keep: 3 },
            vec![Selector::Newest(9, hence_lattice::Order::Appended), Selector::Size],
        ),
    };
    let family = Family(kind as u64);
    let origin = Origin::new(Stamp::new(Time(1), 0), View::default());
    let records = &[Arc::new(Record { origin, writes: vec![Write { family, op, ids: [ID.into()].into() }] })];
    let backlog = || Backlog::new(Span::ALL.into(), records);

    let engine = Engine::open(&MemoryDisk::default(), 0).expect("memory does not fail");
    let (mut writer, mut others) = (engine.writer(), values.iter());
    fold(Rows::default(), &[backlog()], Time::ZERO, &mut |key, cell| {
        writer.push(key, others.next().map_or(cell, |value| Cell::Inline(value)))
    })
    .expect("there are no rows yet");
    let mut version = Version::default();
    version.ingest(&Span::ALL.into(), writer.finish(&Span::ALL.into()).expect("memory does not fail"));

    let mut history = History::new(version.rows(), Time::ZERO, Span::ALL.into());
    history.extend(records, Time(2));
    let reader = Reader::new(version.rows(), Mode::Waiting);
    for selector in selectors {
        let want = Want { key: Key { family, id: ID.into() }, selector };
        for snapshot in [Time::ZERO, Time(2)] {
            _ = history.read(
                Question { reader: &reader, want: &want, snapshot, effort: &Effort::unlimited() },
                &mut (1 << 20),
            );
        }
    }
    if let Ok(mut export) = Export::new(&engine, version.rows(), backlog()) {
        let mut sum = 0;
        while let Ok(true) = export.step_inline(&mut |key, cell| {
            sum ^= layout::hash(key, cell);
            Ok(())
        }) {}
    }

    for value in values {
        let (mut ingest, mut frame) = (Ingest::new(&engine, Span::ALL.into()), Vec::new());
        let start = begin_frame(&mut frame);
        frame.extend_from_slice(value);
        end_frame(&mut frame, start, 0);
        _ = ingest.add(frame.into()).and_then(|()| ingest.finish());
    }
}
