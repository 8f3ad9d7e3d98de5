//! Reads what is left in the folders of stopped stores, and brings it up to date with what is left of the ledgers.
//!
//! **No file of a store is changed.** The engine is opened on a scratch folder of links to them, so whatever it
//! removes or replaces is a link. **No key is given in part:** each id comes from the newest folder that can read all
//! its rows, which a first pass finds out. Damage that appears only later fails the export.

use std::io::{self, Write};
use std::iter::Peekable;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Record, Span};
use hence_wire::map::Map;
use tempfile::TempDir;

use crate::engine::{Cell, Checkpoint, Engine, Fault, Imports, RealDisk, Result, RowKey, Rows, Run, Slice};
use crate::export::Export;
use crate::fold::Backlog;
use crate::jsonl::Lines;
use crate::layout::dates::Expired;
use crate::replica::Replay;

const INDEX_BYTES: u64 = 64 << 20;
/// Records are folded once they weigh this much.
const FOLD_BYTES: usize = 64 << 20;

/// The stores' folders that have rows.
pub struct Remains {
    /// The newest first.
    folders: Vec<Folder>,
    scratch: PathBuf,
    /// The folders that are of no use, and why.
    pub left_out: Vec<(PathBuf, String)>,
}

struct Folder {
    /// `None` for the empty rows that every store begins with.
    path: Option<PathBuf>,
    base: Time,
    whole: Spans,
}

/// Where the keys of some spans came from.
pub struct Source {
    pub spans: Spans,
    /// `None` if no folder can read them, so that they have only what the ledgers still hold.
    pub folder: Option<PathBuf>,
    /// The rows had every record up to this time.
    pub base: Time,
    /// The times of later records that name no keys, such as an import's, whose rows the folder lacks.
    pub unapplied: Vec<Time>,
}

impl Remains {
    /// Reads each folder's manifest. It writes only within `scratch`.
    pub fn open(paths: &[PathBuf], map: &Map, scratch: &Path) -> Result<Remains> {
        let (mut folders, mut left_out) = (Vec::new(), Vec::new());
        for path in paths {
            let saved = match open_engine(Some(path), scratch) {
                Ok((engine, _links)) => engine.version().checkpoint.clone(),
                Err(fault @ (Fault::Unreadable(_) | Fault::Unavailable(_))) => {
                    left_out.push((path.clone(), fault.to_string()));
                    None
                }
                Err(fault) => return Err(Fault::Failed(format!("{}: {fault}", path.display()).into())),
            };
            let Some(saved) = saved else { continue };
            if saved.cluster != Checkpoint::cluster_of(map) {
                return Err(Fault::Failed(format!("{} is another cluster's", path.display()).into()));
            } else if saved.lineage.forks(map, saved.base).is_empty() {
                folders.push(Folder { path: Some(path.clone()), base: saved.base, whole: saved.whole });
            } else {
                left_out
                    .push((path.clone(), "its rows follow another branch of a ledger than the map".into()));
            }
        }
        folders.sort_by_key(|folder| std::cmp::Reverse(folder.base));
        folders.push(Folder { path: None, base: Time::ZERO, whole: Span::ALL.into() });
        Ok(Remains { folders, scratch: scratch.into(), left_out })
    }

    /// The time of the newest rows. Every ledger had come this far.
    pub fn newest(&self) -> Time {
        self.folders[0].base
    }

    /// Shows each of `outputs` the keys in `share`. `records` gives those that the ledgers hold after a time, in order.
    pub fn export<R: Iterator<Item = io::Result<Arc<Record>>>>(
        &self,
        mut share: Spans,
        records: impl Fn(Time) -> R,
        outputs: &mut [Lines<impl Write>],
    ) -> Result<Vec<Source>> {
        let mut sources = Vec::new();
        for Folder { path, base, whole } in &self.folders {
            let wanted = whole.intersection(&share);
            if wanted.is_empty() {
                continue;
            }
            let (engine, _links) = open_engine(path.as_deref(), &self.scratch)?;
            let spans = sound_part(&engine.version().rows(), wanted)?;
            if spans.is_empty() {
                continue;
            }
            let mut updated = Updated::new(&engine, &spans);
            let unapplied = updated.apply(&records, *base)?;
            let mut export =
                Export::of_runs(updated.rows().within(&spans))?.without(Expired::At(self.newest()));
            while export
                .step_inline(&mut |row, cell| outputs.iter_mut().try_for_each(|it| it.push(row, cell)))?
            {
            }
            share = share.difference(&spans);
            sources.push(Source { spans: spans.clone(), folder: path.clone(), base: *base, unapplied });
        }
        Ok(sources)
    }
}

/// The time up to which a stopped store has folded its rows, if it has any.
pub fn folded_through(folder: &Path, scratch: &Path) -> Result<Option<Time>> {
    let (engine, _links) = open_engine(Some(folder), scratch)?;
    Ok(engine.version().checkpoint.as_ref().map(|saved| saved.base))
}

/// Opens links to the newest rows in a store's folder. The links last as long as the second value.
fn open_engine(folder: Option<&Path>, scratch: &Path) -> Result<(Engine, TempDir)> {
    let links = TempDir::new_in(scratch)?;
    let disk = RealDisk(links.path().into());
    folder.map_or(Ok(()), |folder| disk.link_to(&RealDisk(folder.into())))?;
    Ok((Engine::open(&disk, INDEX_BYTES)?, links))
}

/// The part of `spans` in which every row can be read.
fn sound_part(rows: &Rows, mut spans: Spans) -> Result<Spans> {
    let mut from = Place(0);
    loop {
        let rest: Spans = spans.within(Span { first: from, ..Span::ALL }).collect();
        let scan = Export::of_runs(rows.within(&rest)).and_then(|mut export| {
            let mut note = |row: RowKey, _: Cell| {
                from = row.place;
                Ok(())
            };
            while export.step_checked(&mut note)? {}
            Ok(())
        });
        match scan {
            Err(Fault::Damaged(damage)) if !damage.spans.intersection(&rest).is_empty() => {
                spans = spans.difference(&damage.spans);
            }
            scan => return scan.map(|()| spans),
        }
    }
}

/// A store's rows in some spans, with the records since. No manifest lists the runs that it adds.
struct Updated<'a> {
    engine: &'a Engine,
    spans: &'a Spans,
    /// The oldest first.
    runs: Vec<Vec<Slice>>,
    imports: Imports,
}

impl<'a> Updated<'a> {
    fn new(engine: &'a Engine, spans: &'a Spans) -> Updated<'a> {
        let version = engine.version();
        let runs = version.rows().within(spans).into_iter().rev().collect();
        Updated { engine, spans, runs, imports: version.imports.clone() }
    }

    fn rows(&self) -> Rows {
        Rows::uncommitted(&self.runs, &self.imports)
    }

    /// Returns [`Source::unapplied`].
    fn apply<R: Iterator<Item = io::Result<Arc<Record>>>>(
        &mut self,
        log: impl Fn(Time) -> R,
        base: Time,
    ) -> Result<Vec<Time>> {
        let (mut records, mut unapplied) = (log(base).peekable(), Vec::new());
        while let Some(bulk) = self.fold_to_bulk(&mut records, self.spans)? {
            let (through, time) = (bulk.deleted_through(), bulk.stamp().time());
            if let Some(deleted) = bulk.deleted_spans() {
                let kept = deleted.complement();
                self.runs.iter_mut().for_each(|run| *run = Run::new(0, std::mem::take(run)).within(&kept));
                let spared =
                    log(through).take_while(|it| !it.as_ref().is_ok_and(|it| it.stamp().time() > time));
                let (mut spared, spans) = (spared.peekable(), deleted.intersection(self.spans));
                while let Some(passed) = self.fold_to_bulk(&mut spared, &spans)? {
                    unapplied.extend(passed.import().map(|_| passed.stamp().time()));
                }
            } else if !bulk.import().is_some_and(|id| self.import(id, time)) {
                unapplied.push(time);
            }
        }
        Ok(unapplied)
    }

    /// Folds the writes to `spans` up to the next bulk record, and returns that. It comes after the others of its time.
    fn fold_to_bulk(
        &mut self,
        records: &mut Peekable<impl Iterator<Item = io::Result<Arc<Record>>>>,
        spans: &Spans,
    ) -> Result<Option<Arc<Record>>> {
        let (mut backlog, mut weight, mut bulk, mut end) = (Vec::new(), 0, None, Time::MAX);
        while let Some(record) =
            records.next_if(|it| !it.as_ref().is_ok_and(|it| it.stamp().time() > end)).transpose()?
        {
            if record.is_bulk() {
                end = record.stamp().time();
                bulk = Some(record);
                continue;
            }
            weight += record.weight();
            backlog.push(record);
            if weight > FOLD_BYTES {
                self.fold(std::mem::take(&mut backlog), spans)?;
                weight = 0;
            }
        }
        self.fold(backlog, spans).map(|()| bulk)
    }

    fn fold(&mut self, records: Vec<Arc<Record>>, spans: &Spans) -> Result<()> {
        // Lines have no stamps, so a set's member may as well keep all its inserts.
        let replay = Replay { batch_bytes: FOLD_BYTES, collapse_age: Duration::from_secs(u32::MAX.into()) };
        replay.fold(self.engine, Backlog::new(spans.clone(), &records), &mut self.runs, &self.imports)
    }

    /// Returns whether it had all that an import's record needs. Of its records, the first counts.
    fn import(&mut self, id: Time, time: Time) -> bool {
        if self.imports.time_of(id).is_some() {
            return true;
        }
        self.imports.extend([(id, time)]);
        let version = self.engine.version();
        version.staging.as_ref().filter(|staging| staging.import == id).is_some_and(|staging| {
            self.runs.push(staging.prepared.within(self.spans));
            self.spans.difference(&staging.prepared_spans).is_empty()
        })
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::{Count, Family, Kind, Op, Origin, Value, Write};

    use super::*;
    use crate::engine::{MemoryDisk, Mode, Reader};

    /// What is left of a counter that another ledger adds to at the times 1 to 4, if this `deletion` is saved at 3.
    fn counted(deletion: Write) -> Value {
        let family = Family::new("test", "count", Kind::Counter);
        let record = |time, ledger, write| {
            let origin = Origin::new(Stamp::new(Time(time), ledger), View::default());
            Arc::new(Record { origin, writes: vec![write] })
        };
        let add = Write { family, op: Op::Add(Count(1)), ids: ["id".into()].into() };
        let mut log = Vec::from_iter((1..=4).map(|time| record(time, 1, add.clone())));
        log.insert(2, record(3, 0, deletion));
        let (engine, all) = (Engine::open(&MemoryDisk::default(), 0).unwrap(), Span::ALL.into());
        let mut updated = Updated::new(&engine, &all);
        let after = |time| log.iter().filter(move |it| it.stamp().time() > time).cloned().map(Ok);
        assert_eq!(updated.apply(after, Time::ZERO).unwrap(), []);
        let reader = Reader::new(updated.rows(), Mode::Waiting);
        crate::layout::scalar::load(&reader, RowKey::head(Place::of("id"), family, "id")).unwrap()
    }

    #[test]
    fn a_deletion_erases_the_same_writes_as_in_a_store() {
        assert_eq!(counted(Write::delete_spans([Span::ALL].into())), Value::Counter(Count(1)));
        assert_eq!(
            counted(Write::delete_spans_through([Span::ALL].into(), Time(1))),
            Value::Counter(Count(3))
        );
    }
}
