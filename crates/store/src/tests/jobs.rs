//! The jobs that change an engine, drawn at random, and a way to compare what engines hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Record, Span};
use hence_simnet::Random;

use super::model::Model;
use super::rows::{NEVER, exported, fold_into, open};
use crate::compaction::{self, Collector, Limits};
use crate::engine::{Checkpoint, Engine, MemoryDisk, Mode, Reader, Result, Rows, Run, RunCursor};
use crate::export::{Export, Ingest};
use crate::fold::Backlog;
use crate::import::Progress;
use crate::layout;

/// Each makes one commit at most.
#[derive(Clone)]
pub enum Job {
    Fold(Vec<Arc<Record>>),
    /// Takes in a page of another store's rows.
    Copy(Spans, Bytes),
    Drop(Spans),
    SetAside(Spans),
    /// Takes one step of compaction, if one is due.
    Compact(Limits),
}

impl Job {
    /// Runs it to its end.
    pub fn run(&self, engine: &Engine) {
        match self {
            Job::Fold(records) => _ = fold_into(engine, records),
            Job::Copy(spans, page) => {
                let mut ingest = Ingest::new(engine, spans.clone());
                ingest.add(page.clone()).unwrap();
                let slices = ingest.finish().unwrap();
                let old = engine.version().checkpoint.clone().expect("a fold comes first");
                let checkpoint = Checkpoint { whole: old.whole.union(spans), ..old };
                engine
                    .commit(|version| {
                        version.ingest(spans, slices);
                        version.add_fold(Vec::new(), checkpoint);
                    })
                    .unwrap();
            }
            Job::Drop(spans) => engine.commit(|version| version.remove(spans)).unwrap(),
            Job::SetAside(spans) => engine.commit(|version| version.set_aside(spans)).unwrap(),
            Job::Compact(limits) => _ = compaction::step(engine, *limits, &mut Collector::default()).unwrap(),
        }
    }
}

/// Draws jobs.
pub struct Jobs {
    pub random: Random,
    model: Model,
    time: u64,
    /// What copies come from. Its rows differ from those that they replace, so that a lost copy shows.
    source: Engine,
}

impl Jobs {
    /// The same seed gives the same jobs.
    pub fn new(seed: u64) -> Jobs {
        let mut random = Random::new(seed);
        let (mut other, source) = (Model::new(random.fork(), 40), open(&MemoryDisk::default()));
        fold_into(&source, &Vec::from_iter((1..30).map(|time| other.record(Time(time)))));
        Jobs { model: Model::new(random.fork(), 40), time: 100, source, random }
    }

    fn spans(&mut self) -> Spans {
        let width = u64::MAX / self.random.pick(&[2, 5, 30]);
        let first = self.random.within(0..u64::MAX - width);
        Span { first: Place(first), last: Place(first + width) }.into()
    }

    /// A fold of a few records, which are above all that were drawn before.
    pub fn fold(&mut self) -> Job {
        let record = |_| {
            self.time += 10;
            self.model.record(Time(self.time))
        };
        Job::Fold((0..self.random.within(1..20)).map(record).collect())
    }

    /// One job of each kind that the replica runs, and a fold first.
    pub fn writes(&mut self) -> [Job; 4] {
        let spans = self.spans();
        let backlog = Backlog::new(spans.clone(), &[]);
        let mut export = Export::new(&self.source, self.source.version().rows(), backlog).unwrap();
        let copy = Job::Copy(spans, export.page(1 << 20, false).unwrap().0.into());
        [self.fold(), copy, Job::Drop(self.spans()), Job::SetAside(self.spans())]
    }

    /// A step of compaction, under limits that call for each kind of step in time.
    pub fn compact(&mut self) -> Job {
        let purge_after = self.random.pick(&[NEVER, NEVER, NEVER, Duration::ZERO]);
        let full = self.random.one_in(4).then(hence_wire::Space::default);
        Job::Compact(Limits::new(u64::MAX, purge_after, full, 0))
    }

    /// A job of any kind. The first is a fold.
    pub fn any(&mut self) -> Job {
        match self.random.below(6) {
            _ if self.time == 100 => self.fold(),
            0 => self.fold(),
            1 | 2 => {
                let writes = self.writes();
                self.random.pick(&writes)
            }
            _ => self.compact(),
        }
    }
}

/// What an engine holds, however that is divided among runs and files.
#[derive(Debug, PartialEq)]
pub struct Held {
    checkpoint: Option<Checkpoint>,
    damaged: Spans,
    rows: Vec<(Place, u128, u64)>,
    staged: Option<Staged>,
}

#[derive(Debug, PartialEq)]
struct Staged {
    progress: BTreeMap<u32, Progress>,
    prepared_spans: Spans,
    /// The hashes of the rows of each run.
    runs: Vec<Vec<u128>>,
}

impl Held {
    /// Reads every row and every blob, none of which may be damaged.
    pub fn by(engine: &Engine) -> Held {
        let version = engine.version();
        let staged = version.staging.as_ref().map(|staging| Staged {
            progress: staging.progress.clone(),
            prepared_spans: staging.prepared_spans.clone(),
            runs: staging.all_runs().map(|run| hashes(run).unwrap()).collect(),
        });
        let rows = exported(engine, Span::ALL.into()).unwrap();
        let damage = engine.take_damage();
        assert!(damage.is_empty(), "{damage:?}");
        assert!(!version.slices().any(|slice| slice.table.is_damaged()), "a table needs to be rewritten");
        Held { checkpoint: version.checkpoint.clone(), damaged: version.damaged(), rows, staged }
    }
}

fn hashes(run: &Run) -> Result<Vec<u128>> {
    let reader = Reader::new(Rows::default(), Mode::Scan);
    let (mut cursor, mut hashes) = (RunCursor::new(run.slices.clone(), &reader)?, Vec::new());
    while let Some(row) = &cursor.current {
        row.value(&reader)?;
        hashes.push(layout::hash(row.key(), row.cell()?));
        cursor.advance(&reader)?;
    }
    Ok(hashes)
}
