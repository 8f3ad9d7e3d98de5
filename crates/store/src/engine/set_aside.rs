//! Rows that could not be read, or that may differ from other replicas'. They leave the runs, so that folds and merges
//! go on without them, but their files stay as they are. A read that failed may succeed later, and this may be the last copy.
//!
//! So damaged rows go only once they have been replaced here, or their range is whole on three other stores. No lack of
//! room shortens that: nothing tells a file that is lost for good from one that will be back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::loss::Newest;
use hence_wire::map::NodeId;
use hence_wire::message::control::Flaw;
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

/// Whether a store may go on from rows that it has set aside (rule 140).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// They are what any replica had at their time.
    #[default]
    Agreed,
    /// Only once an operator has chosen them.
    Disputed(Flaw),
    /// An operator has, by a [`hence_lattice::Salvage`] at this time.
    Chosen { time: Time, discard_through: Option<Time> },
}

impl Standing {
    pub fn is_disputed(self) -> bool {
        matches!(self, Standing::Disputed(_))
    }

    /// The time of the record that chose them.
    pub fn chosen(self) -> Option<Time> {
        if let Standing::Chosen { time, .. } = self { Some(time) } else { None }
    }

    /// The time up to which their damaged keys are given up, if they are.
    pub fn discard_through(self) -> Option<Time> {
        if let Standing::Chosen { discard_through, .. } = self { discard_through } else { None }
    }
}

/// A store that has set aside damaged rows of the same ids as those that are chosen, and may read other keys there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lender {
    /// The time of its rows.
    pub base: Time,
    pub store: NodeId,
}

/// The rows of some spans, as they were when they stopped being whole. They are kept until the spans are whole
/// again, or have been given up.
#[derive(Clone)]
pub struct SetAside {
    pub spans: Spans,
    /// The rows are the fold of every record up to this. It is `None` if the spans were not whole.
    pub base: Option<Time>,
    /// The time of the record that gave up all until `base`, if that is why there are no rows.
    pub given_up: Option<Time>,
    /// That record's [`hence_lattice::Discard::last_import`].
    pub last_import: Option<Time>,
    pub standing: Standing,
    /// If they are chosen, these add their sound keys (rule 215). The oldest come first.
    pub lenders: BTreeSet<Lender>,
    pub newest: Newest,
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
        let newest = Newest::all(base.unwrap_or_default());
        let (standing, files) = (Standing::Agreed, files.into_values().collect());
        let lenders = BTreeSet::new();
        SetAside { spans, base, given_up: None, last_import: None, standing, lenders, newest, runs, files }
    }

    /// The time after which it needs the ledgers' records, if it can be brought up to date.
    pub fn replayed_after(&self) -> Option<Time> {
        self.standing.discard_through().or(self.base)
    }

    /// Lets go of `spans`, and of the tables that only they needed.
    pub(super) fn remove(&mut self, spans: &Spans) {
        self.spans = self.spans.difference(spans);
        let before = self.tables();
        self.runs.iter_mut().for_each(|run| run.retain(|&(_, span)| self.spans.overlaps(span)));
        let unneeded = &before - &self.tables();
        self.files.retain(|file| !unneeded.contains(&file.number));
    }

    pub(super) fn has_disputed_files_from_before(&self, time: Time) -> bool {
        self.standing.is_disputed() && !self.files.is_empty() && self.base.unwrap_or_default() < time
    }

    fn tables(&self) -> BTreeSet<u64> {
        self.runs.iter().flatten().map(|(table, _)| table.number).collect()
    }
}
