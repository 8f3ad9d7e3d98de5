//! A store's part in an import, up to its vote: taking pieces, keeping the staged runs few, and preparing.
//!
//! Two jobs may run at once. One **flushes** the pieces that have come into a new run. The other takes a
//! **step** of a merge, which moves one span from some runs to another and commits. Any union of staged runs
//! is as good as any other, so a merge that a crash cuts short needs no record. Each job shares its work
//! among the cores (`parallel`).
//!
//! What it has of ranges that have moved away is dropped, and on a full disk the files that held it are rewritten.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hence_causal::{Time, rules};
use hence_disk::budget::Pacer;
use hence_lattice::spans::Spans;
use hence_wire::import::{Import, Phase};
use hence_wire::message::control::Prepared;
use hence_wire::message::import::{Piece, Stage};
use hence_wire::{Io, Moment, Peer};

use super::parallel::Parallelism;
use super::prepare::Preparer;
use super::progress::Progress;
use super::reclaim::Rewrite;
use super::staged::{self, Checked, Union};
use crate::engine::pack::take_frame;
use crate::engine::{Engine, Fault, Imports, Result, Run, Sink, Slice, Staging};
use crate::replica::REREAD_PAUSE;
use crate::space::RETRY_WHEN_FULL;
use crate::workers::{Done, Lane, Workers};

/// Pieces may take this part of a store's memory, and the cursors of a merge twice as much.
const MEMORY_SHARE: u64 = 8;
/// A third of this is flushed at a time, so a lone command's usual window still lets it send during a flush.
const MAX_BUDGET: u64 = 192 << 20;
/// What each thread of a merge needs for each of its runs.
const CURSOR_BYTES: u64 = 256 << 10;
/// A few pieces are flushed once no more have come for this long. Small runs would only have to be merged.
const FLUSH_AFTER: Duration = Duration::from_millis(100);

/// What a store knows that bears on an import.
pub struct Situation<'a> {
    pub import: Option<&'a Import>,
    pub memory_bytes: u64,
    /// The spans that the map wants it to have.
    pub needed: &'a Spans,
    /// Those, and the spans that it has yet to be let go from.
    pub held: &'a Spans,
    /// `None` if it has no rows that records could bring up to date.
    pub frontier: Option<Time>,
    pub is_full: bool,
}

/// What came of a job.
pub struct Staged {
    was_flush: bool,
    failure: Option<Fault>,
}

/// A merge of staged runs into one.
#[derive(Clone)]
struct Merge {
    inputs: Vec<u64>,
    output: u64,
}

/// Takes part in the cluster's import, if there is one.
#[derive(Default)]
pub struct Stager {
    /// The import that pieces are being taken for.
    open: Option<Time>,
    /// By part, what is synced, being flushed or queued.
    accepted: BTreeMap<u32, Progress>,
    queue: Vec<Checked>,
    queued_bytes: u64,
    flush_due: Moment,
    budget: u64,
    /// The commands that have asked, and their parts.
    senders: BTreeMap<Peer, u32>,
    is_flushing: bool,
    is_stepping: bool,
    merge: Option<Merge>,
    /// The spans that the step under way is dropping.
    forgetting: Spans,
    /// The spans whose lines a command has taken back, until a step drops them.
    retracted: Spans,
    /// When next to look for files that are missing.
    search_due: Moment,
    /// Why the last job failed, and when to go on.
    last_failure: Option<(String, Moment)>,
}

impl Stager {
    /// Takes a message from an import's command. Lines outside `held` are passed over.
    pub fn receive(&mut self, from: Peer, message: Stage, held: &Spans, engine: &Engine, io: &mut dyn Io) {
        match message {
            Stage::Ask { id, import, part } if self.open == Some(import) => {
                self.senders.insert(from, part);
                self.tell(from, Some(id), engine, io);
            }
            Stage::Piece(piece) if self.open == Some(piece.import) => self.accept(piece, held, io.now()),
            Stage::Retract { import, part, spans } if self.open == Some(import) => {
                let spans = spans.into_iter().filter(|span| span.first <= span.last).collect();
                let begun = self.accepted.get(&part).map(Progress::begun).unwrap_or_default();
                self.retracted = self.retracted.union(&begun.intersection(&spans));
            }
            _ => {}
        }
    }

    /// A command's connection has broken.
    pub fn lost(&mut self, peer: Peer) {
        self.senders.remove(&peer);
    }

    /// A piece that is dropped here is sent again once its command has asked where the store stands.
    fn accept(&mut self, mut piece: Piece, held: &Spans, now: Moment) {
        let Some(lines) = take_frame(&mut Bytes::from(std::mem::take(&mut piece.lines).into_vec()), 0) else {
            return tracing::warn!("a piece of an import fails its checksum, and will be sent again");
        };
        if self.queued_bytes > self.budget
            || self.last_failure.is_some()
            || piece.part >= hence_wire::import::MAX_PARTS
        {
            return;
        }
        // A batch counts only on top of the very batches that came before it.
        let offered = piece.spans.iter().copied().filter(|span| span.first <= span.last).collect();
        let offered = held.intersection(&offered);
        let spans = self.accepted.entry(piece.part).or_default().advance(&offered, piece.from, piece.to);
        if !spans.is_empty() {
            self.flush_due = now + FLUSH_AFTER;
            self.queued_bytes += (size_of::<Checked>() + lines.len()) as u64;
            self.queue.push(Checked { piece, spans, lines });
        }
    }

    fn tell(&self, peer: Peer, answers: Option<u64>, engine: &Engine, io: &mut dyn Io) {
        let (version, part) = (engine.version(), self.senders[&peer]);
        let synced = version.staging.as_ref().and_then(|staging| staging.progress.get(&part));
        let progress = Stage::Progress {
            answers,
            accepted: self.accepted.get(&part).map(Into::into).unwrap_or_default(),
            synced: synced.map(Into::into).unwrap_or_default(),
            window: if self.last_failure.is_some() {
                0
            } else {
                (self.budget / self.senders.len() as u64).max(1)
            },
            obstacle: self.last_failure.as_ref().map(|(why, _)| why.clone()),
        };
        io.send(peer, progress.into());
    }

    /// Takes a worker's outcome.
    pub fn finished(&mut self, Staged { was_flush, failure }: Staged, engine: &Engine, io: &mut dyn Io) {
        *(if was_flush { &mut self.is_flushing } else { &mut self.is_stepping }) = false;
        if !was_flush {
            self.forgetting = Spans::default();
        }
        if let Some(fault) = failure {
            tracing::warn!("an import cannot be staged just now: {fault}");
            self.last_failure = Some((fault.to_string(), io.now() + RETRY_WHEN_FULL));
        }
        if was_flush {
            self.senders.keys().for_each(|&peer| self.tell(peer, None, engine, io));
        }
    }

    /// The store's vote. It stands until the import is decided, for as long as the store holds the span.
    pub fn vote(&self, engine: &Engine) -> Option<Prepared> {
        let version = engine.version();
        let staging = version.staging.as_ref()?;
        // The map may give a span back while it is being dropped.
        let spans = staging.prepared_spans.difference(&self.forgetting);
        Some(Prepared { import: staging.import, spans: spans.iter().collect() })
    }

    /// Starts whatever jobs there are to do.
    pub fn poll(
        &mut self,
        store: Situation,
        engine: &Arc<Engine>,
        workers: &mut Workers,
        now: Moment,
    ) -> Moment {
        let version = engine.version();
        if !self.is_stepping
            && now >= self.search_due
            && version.staging.iter().any(|it| !it.missing.is_empty())
        {
            self.search_due = now + REREAD_PAUSE;
            self.run(false, engine, workers, find_missing);
        }
        let Some(import) = store.import else { return Moment::NEVER };
        let is_wanted = import.phase == Phase::Staging && version.imports.time_of(import.id).is_none();
        let staging = version.staging.as_ref();
        if self.open.is_some_and(|id| !is_wanted || id != import.id || staging.is_none()) {
            self.close();
        }
        self.budget = (store.memory_bytes / MEMORY_SHARE).min(MAX_BUDGET);
        if store.is_full && self.open.is_some() && self.last_failure.is_none() {
            self.last_failure = Some(("its disk is full".into(), now + RETRY_WHEN_FULL));
        }
        let is_idle = !self.is_flushing && !self.is_stepping;
        if let Some((_, until)) = self.last_failure {
            if now < until || !is_idle {
                return if is_idle { until } else { Moment::NEVER };
            }
            // What was in memory is forgotten, since it may rest on a flush that failed.
            self.last_failure = None;
            self.open = None;
        }
        // Rows that are set aside may yet be read again, and would then need the import laid over them.
        let is_kept = matches!(import.phase, Phase::Committed(_)) && !version.set_aside.is_empty();
        match staging {
            Some(staging) if staging.import == import.id && is_wanted => {
                let (id, unheld) = (import.id, staging.occupied().difference(store.held));
                let voted = staging.prepared_spans.union(&staging.missing_spans());
                let unwanted = unheld.union(&self.retracted.difference(&voted));
                if !unwanted.is_empty() {
                    self.open = None;
                    if is_idle {
                        (self.forgetting, self.retracted) = (unwanted.clone(), Spans::default());
                        self.run(false, engine, workers, move |engine| {
                            commit(engine, id, |it| it.forget(&unwanted))
                        });
                    }
                    return Moment::NEVER;
                }
                if self.open.is_none() && is_idle {
                    if let Some(rewrite) = store.is_full.then(|| Rewrite::choose(staging)).flatten() {
                        self.run(false, engine, workers, move |engine| {
                            commit(engine, id, rewrite.write(engine)?)
                        });
                        return Moment::NEVER;
                    }
                    self.open = Some(import.id);
                    self.accepted = staging.progress.clone();
                    self.queue.clear();
                    self.queued_bytes = 0;
                    self.merge = None;
                }
                if self.open.is_some() {
                    return self.work(staging, import, store.needed, engine, workers, now);
                }
            }
            Some(staging) if is_idle && is_obsolete(staging.import, import, store.frontier) && !is_kept => {
                tracing::info!("the store deletes what it had staged for an import that is over");
                self.run(false, engine, workers, |engine| engine.commit(|version| version.staging = None));
            }
            None if is_idle && is_wanted && !store.needed.is_empty() => {
                let staging = Staging::new(import.id, engine.new_run_id());
                self.run(false, engine, workers, |engine| {
                    engine.commit(|version| version.staging = Some(staging))
                });
            }
            _ => {}
        }
        Moment::NEVER
    }

    fn close(&mut self) {
        let Stager { is_flushing, is_stepping, forgetting, .. } = std::mem::take(self);
        *self = Stager { is_flushing, is_stepping, forgetting, ..Stager::default() };
    }

    fn work(
        &mut self,
        staging: &Staging,
        import: &Import,
        needed: &Spans,
        engine: &Arc<Engine>,
        workers: &mut Workers,
        now: Moment,
    ) -> Moment {
        let parallelism = workers.parallelism();
        let fan_in = (2 * self.budget / CURSOR_BYTES / parallelism.ways as u64).clamp(4, 256) as usize;
        if !self.is_stepping {
            self.step(staging, complete(staging, import, needed), fan_in, engine, workers);
        }
        // Flushes wait for merges, and so the commands do too.
        if self.is_flushing || self.queue.is_empty() || staging.runs.len() >= 4 * fan_in {
            return Moment::NEVER;
        }
        if now < self.flush_due && self.queued_bytes < self.budget / 3 {
            return self.flush_due;
        }
        let (id, pieces) = (import.id, std::mem::take(&mut self.queue));
        self.queued_bytes = 0;
        self.run(true, engine, workers, move |engine| flush(engine, id, &pieces, parallelism));
        Moment::NEVER
    }

    /// Prepares more of `unprepared` if the runs are few enough, and otherwise merges the smallest.
    fn step(
        &mut self,
        staging: &Staging,
        unprepared: Spans,
        fan_in: usize,
        engine: &Arc<Engine>,
        workers: &mut Workers,
    ) {
        let (id, runs, parallelism) = (staging.import, staging.runs.clone(), workers.parallelism());
        self.merge.take_if(|merge| runs.iter().all(|run| !merge.inputs.contains(&run.id)));
        let allowed = if unprepared.is_empty() { 2 * fan_in } else { fan_in };
        if self.merge.is_none() && runs.len() > allowed {
            let mut smallest = Vec::from_iter(runs.iter().map(|run| (run.row_bytes() as u64, run.id)));
            smallest.sort_unstable();
            let count = if unprepared.is_empty() { fan_in } else { fan_in.min(runs.len() - allowed + 1) };
            let inputs = smallest[..count].iter().map(|(_, id)| *id).collect();
            self.merge = Some(Merge { inputs, output: engine.new_run_id() });
        }
        match self.merge.clone() {
            Some(merge) => self
                .run(false, engine, workers, move |engine| merge_step(engine, id, runs, merge, parallelism)),
            None if unprepared.is_empty() => {}
            None => self.run(false, engine, workers, move |engine| {
                prepare_step(engine, id, &runs, &unprepared, parallelism)
            }),
        }
    }

    fn run(
        &mut self,
        is_flush: bool,
        engine: &Arc<Engine>,
        workers: &mut Workers,
        job: impl FnOnce(&Engine) -> Result<()> + Send + 'static,
    ) {
        *(if is_flush { &mut self.is_flushing } else { &mut self.is_stepping }) = true;
        let engine = engine.clone();
        workers.run(Lane::Import, move || {
            let mut outcome = job(&engine);
            if let (Err(Fault::Damaged(_) | Fault::Malformed), false) = (&outcome, is_flush) {
                // The commands still have the lines, and find that they must send them again.
                let forget =
                    engine.commit(|version| version.staging.iter_mut().for_each(Staging::forget_unprepared));
                outcome = forget.and(outcome);
            }
            match outcome {
                Err(fatal @ (Fault::Failed(_) | Fault::Unreadable(_))) => Err(fatal),
                outcome => Ok(Done::Staged(Staged { was_flush: is_flush, failure: outcome.err() })),
            }
        });
    }
}

/// Whether no record can come any more that needs what was staged for the import `staged`. A map that names
/// an earlier import is out of date, and settles nothing.
fn is_obsolete(staged: Time, latest: &Import, frontier: Option<Time>) -> bool {
    let has_passed = |time| frontier.is_none_or(|frontier| frontier >= time) || !rules::holds(60);
    match latest.phase {
        _ if latest.id != staged => latest.id > staged && has_passed(latest.id),
        Phase::Aborted => true,
        Phase::Committed(time) | Phase::Done(time) => has_passed(time),
        Phase::Staging | Phase::Committing => false,
    }
}

/// The needed spans in which every part has been staged to its end, and that are not prepared yet.
fn complete(staging: &Staging, import: &Import, needed: &Spans) -> Spans {
    let mut spans = if import.ends.contains(&None) {
        Spans::default()
    } else {
        needed.difference(&staging.prepared_spans)
    };
    for (part, end) in (0..).zip(import.ends.iter().flatten()) {
        if spans.is_empty() || !rules::holds(63) {
            break;
        }
        spans = spans.intersection(&staging.progress.get(&part).cloned().unwrap_or_default().at(*end));
    }
    spans
}

/// Commits an edit to what is staged, unless that belongs to another import by now.
fn commit(engine: &Engine, id: Time, edit: impl FnOnce(&mut Staging)) -> Result<()> {
    engine.commit(|version| version.staging.iter_mut().find(|staging| staging.import == id).map_or((), edit))
}

fn flush(engine: &Engine, id: Time, pieces: &[Checked], parallelism: Parallelism) -> Result<()> {
    let spans = pieces.iter().flat_map(|piece| piece.spans.iter()).collect();
    let bytes: usize = pieces.iter().map(|piece| piece.lines.len()).sum();
    let shares = parallelism.one_step(&spans, bytes as f64, engine);
    let slices = parallelism.write(&shares, engine, |share, writer| {
        staged::write(pieces, share, Imports::provisional_stamp(id), &mut |key, cell| writer.push(key, cell))
    })?;
    let run = Run::new(engine.new_run_id(), slices);
    commit(engine, id, |staging| {
        let mut progress = staging.progress.clone();
        let follows_on = |Checked { piece, spans, .. }: &Checked| {
            progress.entry(piece.part).or_default().advance(spans, piece.from, piece.to) == *spans
        };
        // They do not if damage has been found meanwhile.
        if pieces.iter().all(follows_on) {
            staging.progress = progress;
            staging.runs.extend((!run.slices.is_empty()).then(|| Arc::new(run)));
        }
    })
}

/// Goes through the first stretch of `spans`, for as long as a step should take. `write` writes the rows of
/// each share of that. Returns the stretch, and its tables.
fn write_step(
    engine: &Engine,
    runs: &[Arc<Run>],
    spans: &Spans,
    parallelism: Parallelism,
    write: impl Fn(Union, &mut Sink) -> Result<()> + Sync,
) -> Result<(Spans, Vec<Slice>)> {
    let bytes = runs.iter().flat_map(|run| run.within(spans)).map(|slice| slice.row_bytes()).sum();
    let shares = parallelism.first_step(spans, bytes, engine);
    let slices = parallelism.write(&shares, engine, |share, writer| {
        let mut pacer = Pacer::default();
        write(Union::new(runs, share)?, &mut |key, cell| {
            pacer.tick();
            writer.push(key, cell)
        })
    })?;
    Ok((shares.iter().flat_map(Spans::iter).collect(), slices))
}

fn merge_step(
    engine: &Engine,
    id: Time,
    mut runs: Vec<Arc<Run>>,
    merge: Merge,
    parallelism: Parallelism,
) -> Result<()> {
    runs.retain(|run| merge.inputs.contains(&run.id));
    let left: Spans = runs.iter().flat_map(|run| &run.slices).map(|slice| slice.span).collect();
    let (done, slices) = write_step(engine, &runs, &left, parallelism, |mut union, sink| {
        while let Some(row) = union.row() {
            sink(row.key(), row.cell()?)?;
            union.advance()?;
        }
        Ok(())
    })?;
    commit(engine, id, |staging| {
        staging.remove(&done, |run| merge.inputs.contains(&run.id));
        match staging.runs.iter_mut().find(|run| run.id == merge.output) {
            Some(output) => Arc::make_mut(output).replace(&done, slices),
            None => {
                staging.runs.extend((!slices.is_empty()).then(|| Arc::new(Run::new(merge.output, slices))))
            }
        }
    })
}

fn prepare_step(
    engine: &Engine,
    id: Time,
    runs: &[Arc<Run>],
    unprepared: &Spans,
    parallelism: Parallelism,
) -> Result<()> {
    let (done, slices) = write_step(engine, runs, unprepared, parallelism, |mut union, sink| {
        let mut preparer = Preparer::new(engine, runs, Imports::provisional_stamp(id));
        while union.row().is_some() {
            preparer.key(&mut union, sink)?;
        }
        Ok(())
    })?;
    commit(engine, id, |staging| staging.add_prepared(&done, slices))
}

/// Takes back the prepared rows whose files are there again.
fn find_missing(engine: &Engine) -> Result<()> {
    let Some(staging) = engine.version().staging.clone() else { return Ok(()) };
    for missing in &staging.missing {
        let (runs, _) = engine.reopen(missing, &Default::default())?;
        let slices = Vec::from_iter(runs.iter().flat_map(|run| run.within(&missing.spans)));
        let found = Spans::from_iter(slices.iter().map(|slice| slice.span));
        if !found.is_empty() {
            commit(engine, staging.import, |staging| staging.add_prepared(&found, slices))?;
        }
    }
    Ok(())
}
