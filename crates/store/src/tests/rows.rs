//! An engine, driven the way that a store drives it.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Key, Kind, Op, Origin, Place, Record, Selector, Span, Value, Write};
use hence_wire::message::read::{Fill, Want};

use crate::compaction::{self, Collector, Limits};
use crate::effort::Effort;
use crate::engine::{Checkpoint, Disk, Engine, Mode, Reader, Result, Rows, Sink};
use crate::export::Export;
use crate::fold::{Backlog, Contested, fold};
use crate::history::{History, Question, Unread};
use crate::layout;

pub const NEVER: Duration = Duration::from_secs(1 << 30);

pub fn open(disk: &dyn Disk) -> Engine {
    Engine::open(disk, 1 << 20).unwrap()
}

/// Folds records that are above all earlier ones.
pub fn fold_into(engine: &Engine, records: &[Arc<Record>]) -> Option<Contested> {
    let base = records.last().map_or(Time::ZERO, |last| last.stamp().time());
    // No view of the model's is older than this.
    fold_with_horizon(engine, records, base, Time(base.0.saturating_sub(130)))
}

pub fn fold_with_horizon(
    engine: &Engine,
    records: &[Arc<Record>],
    base: Time,
    horizon: Time,
) -> Option<Contested> {
    fold_backlog(engine, Backlog::new(Span::ALL.into(), records), base, horizon)
}

pub fn fold_backlog(engine: &Engine, backlog: Backlog, base: Time, horizon: Time) -> Option<Contested> {
    add_run(engine, base, |sink| fold(engine.version().rows(), &[backlog], horizon, sink))
}

/// Commits the rows that `write` gives, as a fold up to `base`.
pub fn add_run<T>(engine: &Engine, base: Time, write: impl FnOnce(&mut Sink) -> Result<T>) -> T {
    let (whole, mut writer) = (Spans::from(Span::ALL), engine.writer());
    writer.is_over_others = !engine.version().runs.is_empty();
    let outcome = write(&mut |key, cell| writer.push(key, cell));
    let slices = writer.finish(&whole).unwrap();
    let checkpoint = Checkpoint {
        cluster: 0,
        map_version: 0,
        base,
        whole,
        lineage: Default::default(),
        reached: Default::default(),
    };
    engine.commit(|version| version.add_fold(slices, checkpoint)).unwrap();
    outcome.unwrap()
}

/// Folds one op on each of some ids, a second after the last fold.
pub fn write(engine: &Engine, kind: Kind, ops: impl IntoIterator<Item = (String, Op)>) {
    let time =
        engine.version().checkpoint.as_ref().map_or(Time::ZERO, |saved| saved.base) + Duration::from_secs(1);
    let write = |(id, op): (String, Op)| Write { family: Family(kind as u64), op, ids: [id.into()].into() };
    let origin = Origin::new(Stamp::new(time, 0), View::at(Time(time.0 - 1)));
    fold_into(engine, &[Arc::new(Record { origin, writes: ops.into_iter().map(write).collect() })]);
}

/// Puts `text`, padded to `bytes`, in a register.
pub fn put(id: impl ToString, text: &str, bytes: usize) -> (String, Op) {
    (id.to_string(), Op::Assign(Some(format!("\"{text}{}\"", " ".repeat(bytes)).as_str().into())))
}

/// Reads a register.
pub fn get(rows: Rows, id: impl ToString) -> Result<Option<String>> {
    let want = Want { key: Key { family: Family(0), id: id.to_string().into() }, selector: Selector::Whole };
    let mut history = History::new(rows.clone(), Time::ZERO, Span::ALL.into());
    let reader = Reader::new(rows, Mode::Waiting);
    match read_at(&mut history, &reader, &want, Time::ZERO) {
        Ok(fill) => {
            let Value::Register(json) = fill.value else { panic!("{fill:?}") };
            Ok(json.map(|json| json.trim_matches(['"', ' ']).into()))
        }
        Err(Unread::Fault(fault)) => Err(fault),
        Err(Unread::TooLarge | Unread::Unfinished) => panic!("too large"),
    }
}

/// Takes every step of compaction that is due.
pub fn compact(engine: &Engine, purge_after: Duration) {
    let (limits, mut collector) = (Limits::new(u64::MAX, purge_after, None, 0), Collector::default());
    while compaction::step(engine, limits, &mut collector).unwrap() {}
}

/// The place, hash and length of each row that an export of `spans` has.
pub fn exported(engine: &Engine, spans: Spans) -> Result<Vec<(Place, u128, u64)>> {
    let mut export = Export::new(engine, engine.version().rows(), Backlog::new(spans, &[]))?;
    let mut rows = Vec::new();
    while export.step_inline(&mut |key, cell| {
        rows.push((key.place, layout::hash(key, cell), cell.length()));
        Ok(())
    })? {}
    Ok(rows)
}

/// The hashes of all its rows.
pub fn hashes(engine: &Engine) -> Vec<u128> {
    exported(engine, Span::ALL.into()).unwrap().into_iter().map(|(_, hash, _)| hash).collect()
}

/// Reads with no limit on the effort or the answer.
pub fn read_at(
    history: &mut History,
    reader: &Reader,
    want: &Want,
    snapshot: Time,
) -> std::result::Result<Fill, Unread> {
    history.read(Question { reader, want, snapshot, effort: &Effort::unlimited() }, &mut (1 << 30))
}
