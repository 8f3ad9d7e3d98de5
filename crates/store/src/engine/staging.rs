//! What the manifest keeps of imports: the runs of the one under way, and the times of all that took effect.

use std::collections::BTreeMap;
use std::sync::Arc;

use hence_causal::{Stamp, Time};
use hence_lattice::spans::Spans;
use hence_wire::message::control::Imported;
use serde::{Deserialize, Serialize};

use super::set_aside::SetAside;
use super::version::{Run, Slice};
use crate::import::Progress;

/// A key's imported versions differ in their stamps' ledgers. Each further page of them is this much later, which is
/// more than any id in milliseconds. The last page is in 2005.
const PAGE_MICROS: u64 = 1 << 43;
const MAX_PAGES: u64 = 128;
/// No import began before this, unless the clocks were years behind.
const FIRST_ID_MILLIS: u64 = 1_700_000_000_000;

/// The runs of an import that has no record yet. No read looks at them.
#[derive(Clone)]
pub struct Staging {
    /// The import's id.
    pub import: Time,
    /// How much of each part is in the runs, or has been prepared.
    pub progress: BTreeMap<u32, Progress>,
    /// Lines that have not been prepared. The order of these runs means nothing.
    pub runs: Vec<Arc<Run>>,
    /// It has all the import's rows in `prepared_spans`.
    pub prepared: Arc<Run>,
    pub prepared_spans: Spans,
    /// Prepared rows whose files did not open at a start. The store may have voted for them, and they may be put back.
    pub missing: Vec<SetAside>,
}

impl Staging {
    /// An import of which nothing has come yet.
    pub fn new(import: Time, run_id: u64) -> Staging {
        let (progress, runs, prepared_spans, missing) = Default::default();
        Staging {
            import,
            progress,
            runs,
            prepared: Arc::new(Run::new(run_id, Vec::new())),
            prepared_spans,
            missing,
        }
    }

    /// Takes `spans` out of the chosen runs of lines, and drops those that become empty.
    pub fn remove(&mut self, spans: &Spans, is_chosen: impl Fn(&Run) -> bool) {
        for run in self.runs.iter_mut().filter(|run| is_chosen(run)) {
            Arc::make_mut(run).replace(spans, Vec::new());
        }
        self.runs.retain(|run| !run.slices.is_empty());
    }

    /// The spans of which it has anything.
    pub fn occupied(&self) -> Spans {
        self.progress
            .values()
            .fold(self.prepared_spans.union(&self.missing_spans()), |all, part| all.union(&part.begun()))
    }

    /// The spans of the rows that are missing.
    pub fn missing_spans(&self) -> Spans {
        self.missing.iter().flat_map(|it| it.spans.iter()).collect()
    }

    /// Takes `slices` as all of the import's rows in `spans`.
    pub fn add_prepared(&mut self, spans: &Spans, slices: Vec<Slice>) {
        self.replace(spans, slices);
        self.prepared_spans = self.prepared_spans.union(spans);
    }

    fn replace(&mut self, spans: &Spans, prepared: Vec<Slice>) {
        self.remove(spans, |_| true);
        Arc::make_mut(&mut self.prepared).replace(spans, prepared);
        self.missing.iter_mut().for_each(|missing| missing.remove(spans));
        self.missing.retain(|missing| !missing.spans.is_empty());
    }

    /// Drops all that it has in `spans`, as if none of it had been sent.
    pub fn forget(&mut self, spans: &Spans) {
        self.replace(spans, Vec::new());
        self.prepared_spans = self.prepared_spans.difference(spans);
        self.progress.values_mut().for_each(|progress| progress.restrict(&spans.complement()));
    }

    /// Its runs of lines, and the prepared one.
    pub fn all_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.iter().chain([&self.prepared])
    }

    /// Drops all lines, so that they are sent again.
    pub fn forget_unprepared(&mut self) {
        self.runs.clear();
        self.progress.values_mut().for_each(|progress| progress.restrict(&self.prepared_spans));
    }
}

/// The time at which each import took effect, by its id.
///
/// An import's rows are written before that time is known, so they hold a **provisional stamp**, the same on
/// every replica, which is resolved whenever it is read. A remove or a put therefore overrules what was
/// imported only if it saw the import (rule 61).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Imports(Arc<Vec<(Time, Time)>>);

impl Imports {
    /// It is the id in milliseconds read as microseconds, which is in 1970 and so below every real stamp.
    pub fn provisional_stamp(id: Time) -> Stamp {
        Stamp::new(Time(id.as_millis()), 0)
    }

    /// The provisional stamp of one of a key's versions, given the first's. They are in order.
    pub fn version_stamp(first: Stamp, index: usize) -> Stamp {
        let (page, within) = (index / Stamp::MAX_LEDGERS, index % Stamp::MAX_LEDGERS);
        Stamp::new(Time(first.time().0 + page as u64 * PAGE_MICROS), within as u16)
    }

    /// How many versions the import `id` can give a key. Their stamps must be below its own.
    pub fn max_versions(id: Time) -> usize {
        (id.0 / PAGE_MICROS).clamp(1, MAX_PAGES) as usize * Stamp::MAX_LEDGERS
    }

    /// The stamp of the import's record if `stamp` is a provisional one, and otherwise `stamp`.
    #[inline]
    pub fn resolve(&self, stamp: Stamp) -> Stamp {
        let Time(time) = stamp.time();
        if time >= MAX_PAGES * PAGE_MICROS {
            return stamp;
        }
        let found = self.0.binary_search_by_key(&(time % PAGE_MICROS), |(id, _)| id.as_millis());
        match found {
            Ok(at) => Stamp::new(self.0[at].1, 0),
            // An earlier release's repair has lost this import's time. It took effect after it began.
            Err(at) if at < self.0.len() && (FIRST_ID_MILLIS..PAGE_MICROS).contains(&time) => {
                Stamp::undated_import(Time::from_millis(time))
            }
            Err(_) => stamp,
        }
    }

    /// When an import took effect, if it is known to have.
    pub fn time_of(&self, id: Time) -> Option<Time> {
        self.0.binary_search_by_key(&id, |(id, _)| *id).ok().map(|at| self.0[at].1)
    }

    /// The one that began last.
    pub fn last(&self) -> Option<Imported> {
        self.0.last().map(|&(id, time)| Imported { id, time })
    }

    /// Learns of imports' records. If an import has several, the first counts.
    pub fn extend(&mut self, records: impl IntoIterator<Item = (Time, Time)>) {
        let all = Arc::make_mut(&mut self.0);
        all.extend(records);
        all.sort_unstable();
        all.dedup_by_key(|(id, _)| *id);
    }

    /// Each import's id and time.
    pub fn to_vec(&self) -> Vec<(Time, Time)> {
        Vec::clone(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_that_is_not_listed_counts_from_when_it_began() {
        let [forgotten, listed, recorded] =
            [0, 1000, 2000].map(|it| Time::from_millis(1_800_000_000_000 + it));
        let mut imports = Imports::default();
        imports.extend([(listed, recorded)]);
        assert_eq!(imports.resolve(Imports::provisional_stamp(forgotten)), Stamp::undated_import(forgotten));
        for real in [Time(5), forgotten].map(|time| Stamp::new(time, 1)) {
            assert_eq!(imports.resolve(real), real);
        }
    }
}
