//! Everything that changes the rows: folds, copied rows, and sweeping out ranges that have left.
//!
//! One job runs at a time, and each commits the manifest that is true of its result. So at any crash
//! the disk says exactly what it holds.

use std::sync::Arc;

use causal::Time;
use lattice::Span;
use wire::map::Map;
use wire::{Io, Moment};

use super::copy::{Copy, Stretch};
use crate::engine::{Batch, Bytes, Engine, Fault, Result, Rows};
use crate::fold::{Backlog, Contested, fold};
use crate::history::History;
use crate::layout::{self, Manifest};
use crate::space::RETRY_WHEN_FULL;
use crate::spans::Spans;
use crate::workers::{Done, Lane, Workers};

/// How many folds there are in the time that history is kept. Rarer folds write a busy key less
/// often, and leave more for a restart to replay.
const FOLDS_A_HISTORY: u32 = 2;
/// A fold stops short of the frontier by this part of that time. History is lost in a restart, and
/// this keeps the snapshots that executors were using readable after one.
const SHORT_OF_FRONTIER: u32 = 80;
const SWEPT_ROWS: usize = 100_000;

pub enum Written {
    Folded(Arc<dyn Rows>, Option<Contested>),
    Copied,
    /// Where to go on in the span, unless it is clean.
    Swept(Span, Option<Bytes>),
    /// The disk was full. These are the rows as they are now, and the manifest from before the job.
    NoRoom(Arc<dyn Rows>, Option<Manifest>),
}

/// What there may be to write.
pub struct Chores<'a> {
    pub map: &'a Map,
    pub history: Option<&'a mut History>,
    pub copies: &'a mut Vec<Copy>,
    pub may_sweep: bool,
    /// Sweeping comes first, as it makes room for the rest.
    pub is_full: bool,
    pub stretch_bytes: usize,
}

pub struct Writer {
    engine: Arc<dyn Engine>,
    cluster: u64,
    /// What the disk says once the job under way is done.
    saved: Option<Manifest>,
    busy: bool,
    /// When to write again, if the disk has been found full and no fold has fitted since.
    retry: Option<Moment>,
    /// The base of the fold under way, and what it makes whole.
    folding: Option<(Time, Spans)>,
    next_fold: Option<Moment>,
    /// The part of the usual weight that calls for the next fold. It is drawn at random, as stores that
    /// share the load equally would otherwise all fold at the same moment.
    heavy_at: f64,
    /// Folds and copies take turns when both are pressing.
    folded_last: bool,
    /// A former replica is let go once the rows pass one of these times, so each calls for a fold.
    pub awaited: Vec<Time>,
    /// They are forgotten in a restart or a move, and then shrink when they are next written.
    contested: Vec<Contested>,
    /// Spans that may have rows and are not held, each with how far it has been swept.
    dirty: Vec<(Span, Option<Bytes>)>,
}

impl Writer {
    pub fn new(engine: Arc<dyn Engine>, cluster: u64, saved: Option<Manifest>) -> Writer {
        let dirty = Vec::new();
        Writer {
            engine,
            cluster,
            saved,
            busy: false,
            retry: None,
            folding: None,
            next_fold: None,
            heavy_at: 1.0,
            folded_last: false,
            awaited: Vec::new(),
            contested: Vec::new(),
            dirty,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    /// Whether the disk has been found full, and no fold has fitted since.
    pub fn is_blocked(&self) -> bool {
        self.retry.is_some()
    }

    pub fn folding(&self) -> Option<&Spans> {
        self.folding.as_ref().map(|(_, whole)| whole)
    }

    /// The history that the fold under way was for is gone.
    pub fn abandon_fold(&mut self) {
        self.folding = None;
    }

    pub fn restrict(&mut self, held: &Spans) {
        if let Some((_, whole)) = &mut self.folding {
            *whole = whole.intersection(held);
        }
        self.dirty = held.complement().iter().map(|span| (span, None)).collect();
    }

    pub fn written(&mut self, written: Written, history: Option<&mut History>, now: Moment) {
        self.busy = false;
        match written {
            Written::Folded(rows, contested) => {
                self.retry = None;
                self.contested.extend(contested);
                if let Some(((base, whole), history)) = self.folding.take().zip(history) {
                    history.succeed(rows, base, whole, now);
                }
            }
            Written::NoRoom(rows, saved) => {
                // They are the same rows wherever a span is whole, and hold on to no replaced table.
                history.into_iter().for_each(|history| history.newest.rows = rows.clone());
                self.saved = saved;
                self.folding = None;
                self.retry = Some(now + RETRY_WHEN_FULL);
                self.next_fold = self.retry;
            }
            Written::Copied => {}
            Written::Swept(span, None) => self.dirty.retain(|(dirty, _)| *dirty != span),
            Written::Swept(span, next) => {
                self.dirty
                    .iter_mut()
                    .filter(|(dirty, _)| *dirty == span)
                    .for_each(|(_, from)| from.clone_from(&next));
            }
        }
    }

    pub fn poll(&mut self, mut chores: Chores, workers: &mut Workers, io: &mut dyn Io) -> Moment {
        let interval = chores.map.settings.history / FOLDS_A_HISTORY;
        let now = io.now();
        if let Some(retry) = self.retry.filter(|&retry| now < retry) {
            return retry;
        }
        if !self.busy && chores.may_sweep && chores.is_full {
            self.sweep(&chores, workers);
        }
        // At random, so that the replicas of a range are not all busy at once.
        let mut later = || now + interval.mul_f64(0.75 + (io.random() % 1000) as f64 / 2000.0);
        let due = now >= *self.next_fold.get_or_insert_with(&mut later);
        if !self.busy && self.folded_last {
            self.store_copied(&mut chores, workers);
        }
        if !self.busy && (self.fold(due, &mut chores, workers, now) || due) {
            self.retry = self.retry.filter(|_| self.busy);
            self.next_fold = Some(later());
            self.heavy_at = 0.5 + (io.random() % 1000) as f64 / 1000.0;
        }
        if !self.busy {
            self.store_copied(&mut chores, workers);
        }
        if !self.busy && chores.may_sweep {
            self.sweep(&chores, workers);
        }
        self.next_fold.filter(|_| !self.busy).unwrap_or(Moment::NEVER)
    }

    /// Returns whether a fold was called for.
    fn fold(&mut self, due: bool, chores: &mut Chores, workers: &mut Workers, now: Moment) -> bool {
        let Some(history) = &mut chores.history else { return false };
        let (newest, settings) = (&history.newest, &chores.map.settings);
        let heavy = newest.weight as f64 > (settings.store_memory_bytes / 16) as f64 * self.heavy_at;
        let complete: Vec<Copy> = chores.copies.extract_if(.., |copy| copy.is_complete()).collect();
        let wanted = if heavy { newest.end } else { newest.end - settings.history / SHORT_OF_FRONTIER };
        let base = complete.iter().map(|copy| copy.snapshot).fold(wanted.max(newest.base), Time::max);
        let horizon = base - settings.history;
        let idle = newest.weight == 0 && self.contested.iter().any(|contested| contested.due <= horizon);
        let awaited = self.awaited.iter().any(|&time| newest.base < time && time <= base);
        if complete.is_empty() && !((due || heavy || idle || awaited) && base > newest.base) {
            return false;
        }

        let visits = self
            .contested
            .extract_if(.., |contested| contested.due <= horizon)
            .map(|contested| contested.record);
        let records = newest.records(newest.base, base).iter().cloned().chain(visits).collect();
        let mut backlogs = vec![Backlog { spans: newest.whole.clone(), records }];
        for Copy { span, mut records, .. } in complete {
            records.retain(|record| record.stamp().time() <= base);
            backlogs.push(Backlog { spans: span.into(), records });
        }
        let whole: Spans = backlogs.iter().flat_map(|backlog| backlog.spans.iter()).collect();
        if whole.is_empty() {
            // The disk is left alone: it may hold the last copy of something, however old.
            history.succeed(newest.rows.clone(), base, whole, now);
            return true;
        }
        (self.folding, self.folded_last) = (Some((base, whole.clone())), true);
        self.run(chores.map, (base, whole), workers, move |engine, mut batch| {
            let contested = fold(&*engine.rows(), &backlogs, horizon, &mut batch)?;
            engine.commit(batch)?;
            Ok(Written::Folded(engine.rows(), contested))
        });
        true
    }

    fn store_copied(&mut self, chores: &mut Chores, workers: &mut Workers) {
        let stretches = chores.copies.iter_mut().filter_map(|copy| copy.take_stretch(chores.stretch_bytes));
        let stretches: Vec<Stretch> = stretches.collect();
        if stretches.is_empty() {
            return;
        }
        self.folded_last = false;
        self.run(chores.map, chores.standing(), workers, move |engine, mut batch| {
            let existing = engine.rows();
            for Stretch { from, to, rows } in stretches {
                for row in existing.scan(&from, &to) {
                    let (key, _) = row?;
                    if rows.binary_search_by(|(copied, _)| copied.cmp(&key)).is_err() {
                        batch.push((key, None));
                    }
                }
                batch.extend(rows.into_iter().map(|(key, value)| (key, Some(value))));
            }
            batch.sort_by(|(a, _), (b, _)| a.cmp(b));
            engine.commit(batch).map(|()| Written::Copied)
        });
    }

    fn sweep(&mut self, chores: &Chores, workers: &mut Workers) {
        // A disk that was never written has nothing to sweep, and must stay known for a new one.
        let Some((span, resume)) = self.dirty.first().filter(|_| self.saved.is_some()).cloned() else {
            return;
        };
        self.run(chores.map, chores.standing(), workers, move |engine, manifest| {
            engine.commit(manifest)?;
            let (start, to) = layout::bounds(span);
            if resume.is_none() {
                engine.shed(&start, &to)?;
            }
            let existing = engine.rows();
            let rows = existing.scan(&resume.unwrap_or(start), &to).take(SWEPT_ROWS);
            let batch = rows.map(|row| Ok((row?.0, None))).collect::<Result<Batch>>()?;
            let next = batch.get(SWEPT_ROWS - 1).map(|(key, _)| layout::successor(key));
            engine.commit(batch).map(|()| Written::Swept(span, next))
        });
    }

    /// Starts a job, giving it a batch with the new manifest if that has changed.
    fn run(
        &mut self,
        map: &Map,
        (base, whole): (Time, Spans),
        workers: &mut Workers,
        job: impl FnOnce(&dyn Engine, Batch) -> Result<Written> + Send + 'static,
    ) {
        let manifest = Manifest { cluster: self.cluster, map_version: map.version, base, whole };
        let batch = Batch::from_iter((self.saved.as_ref() != Some(&manifest)).then(|| manifest.row()));
        let before = self.saved.replace(manifest);
        self.busy = true;
        let engine = self.engine.clone();
        workers.run(Lane::Write, move || match job(&*engine, batch) {
            Err(Fault::Full(_)) => Ok(Done::Written(Written::NoRoom(engine.rows(), before))),
            outcome => outcome.map(Done::Written),
        });
    }
}

impl Chores<'_> {
    /// The base of the rows, and what is whole in them.
    fn standing(&self) -> (Time, Spans) {
        let newest = self.history.as_ref().map(|history| &history.newest);
        newest.map_or_else(Default::default, |newest| (newest.base, newest.whole.clone()))
    }
}
