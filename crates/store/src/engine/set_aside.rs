//! Rows that could not be read. They leave the runs, so that folds and merges
//! go on without them, but their files stay as they are. A read that failed may succeed later, and this may be the last copy.
//!
//! So damaged rows go only once they have been replaced here, or their range is whole on three other stores. No lack of
//! room shortens that: nothing tells a file that is lost for good from one that will be back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use serde::{Deserialize, Serialize};

use super::files::Claim;
use super::table::Table;
use super::version::{Run, Slice};

/// All that is needed to open a table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TableAddress {
    pub number: u64,
    pub footer_offset: u64,
    pub length: u64,
    /// The manifest has these in its second appendix.
    #[serde(skip)]
    pub roster_checksum: Option<u64>,
}

impl TableAddress {
    /// The address of a table that is open.
    pub fn of(table: &Table) -> TableAddress {
        let (number, length) = (table.file.number(), table.file.handle.length());
        TableAddress {
            number,
            footer_offset: table.footer_offset(),
            length,
            roster_checksum: table.roster_checksum,
        }
    }
}

/// The slices of a run, with their tables closed.
pub type ClosedRun = Vec<(TableAddress, Span)>;

/// The rows of some spans, as they were when they stopped being whole. They are kept until the spans are whole
/// again, or have left this store, or an operator has deleted them.
#[derive(Clone)]
pub struct SetAside {
    pub spans: Spans,
    /// The rows are the fold of every record up to this. It is `None` if the spans were not whole.
    pub base: Option<Time>,
    /// The time of the deletion that has left these rows empty. They hold for no earlier snapshot.
    pub deletion: Option<Time>,
    /// Newest first. Only what lies in `spans` counts.
    pub(super) runs: Vec<ClosedRun>,
    pub(super) files: Vec<Arc<Claim>>,
}

impl SetAside {
    /// Keeps what `runs` have in `spans`.
    pub(super) fn new(spans: Spans, base: Option<Time>, runs: &[Arc<Run>]) -> SetAside {
        let is_needed = |slice: &&Slice| spans.overlaps(slice.span);
        let slices = runs.iter().flat_map(|run| &run.slices).filter(is_needed);
        let files = slices.flat_map(|slice| slice.table.blob_files.iter().chain([&slice.table.file]));
        let files = BTreeMap::from_iter(files.map(|file| (file.number(), file.claim.clone())));
        let close = |run: &Arc<Run>| {
            run.slices.iter().filter(is_needed).map(|it| (TableAddress::of(&it.table), it.span)).collect()
        };
        let runs = runs.iter().map(close).filter(|run: &ClosedRun| !run.is_empty()).collect();
        SetAside { spans, base, deletion: None, runs, files: files.into_values().collect() }
    }

    /// Its runs, newest first, each as if it alone had been set aside.
    pub fn each_run(&self) -> impl DoubleEndedIterator<Item = SetAside> {
        self.runs.iter().map(|run| SetAside { runs: vec![run.clone()], ..self.clone() })
    }

    /// Lets go of `spans`, and of the tables that only they needed.
    pub(super) fn remove(&mut self, spans: &Spans) {
        self.spans = self.spans.difference(spans);
        let before = self.tables();
        self.runs.iter_mut().for_each(|run| run.retain(|&(_, span)| self.spans.overlaps(span)));
        let unneeded = &before - &self.tables();
        self.files.retain(|file| !unneeded.contains(&file.number));
    }

    /// Whether a file that it does not list may be one that was missing when it was set aside, and has been put back.
    pub(super) fn may_need(&self, number: u64) -> bool {
        self.files.iter().map(|file| file.number).chain(self.tables()).any(|listed| number <= listed)
    }

    fn tables(&self) -> BTreeSet<u64> {
        self.runs.iter().flatten().map(|(table, _)| table.number).collect()
    }
}
