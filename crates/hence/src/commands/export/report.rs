//! What an offline export has, and what it lacks: in full for a file, and in a few sentences for the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use hence_causal::{LedgerId, Time};
use hence_lattice::Span;
use hence_store::jsonl::Summary;
use hence_store::offline::Source;
use hence_wire::map::COPIES;
use hence_wire::message::replicate::Stretch;
use serde::Serialize;

use crate::commands::logs::date;

pub const FILE: &str = "report.json";

#[derive(Serialize)]
pub struct Report {
    pub keys: u64,
    /// Whether it has every write that the folders show to have been made.
    pub whole: bool,
    /// The oldest rows first.
    parts: Vec<Part>,
    /// For each ledger, how many logs go to its end.
    ledger_copies: Vec<usize>,
    unused_folders: BTreeMap<String, String>,
}

/// The keys that came from one store's folder.
#[derive(Serialize)]
struct Part {
    /// `None` if no store can read them.
    folder: Option<String>,
    share_of_ids: f64,
    places: Vec<String>,
    rows_through: Date,
    missing: Vec<Missing>,
    unapplied_imports: Vec<Date>,
}

/// Requests that a ledger saved, or may have, of which a part has no writes.
#[derive(Serialize)]
struct Missing {
    ledger: LedgerId,
    after: Date,
    /// `None` if it has nothing later of that ledger.
    through: Option<Date>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Date(Time);

impl Serialize for Date {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&date(self.0))
    }
}

impl Report {
    pub fn new(
        shares: Vec<(Vec<Source>, Vec<Summary>)>,
        stores: &hence_store::offline::Remains,
        ledgers: &hence_ledger::Remains,
    ) -> Report {
        let (sources, summaries): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
        let mut by_folder = BTreeMap::<(Time, Option<PathBuf>), Vec<Source>>::new();
        for source in sources.into_iter().flatten() {
            by_folder.entry((source.base, source.folder.clone())).or_default().push(source);
        }
        let parts = Vec::from_iter(by_folder.values().map(|sources| Part::new(sources, ledgers)));
        let summaries = || summaries.iter().flatten();
        Report {
            keys: summaries().map(|summary| summary.keys).sum(),
            whole: parts.iter().all(|part| part.missing.is_empty() && part.unapplied_imports.is_empty()),
            parts,
            ledger_copies: ledgers.copies().collect(),
            unused_folders: stores
                .left_out
                .iter()
                .map(|(path, why)| (path.display().to_string(), why.clone()))
                .collect(),
        }
    }

    pub fn findings(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(
            self.unused_folders.iter().map(|(path, why)| format!("{path} was not used: {why}")),
        );
        for part in self.parts.iter().filter(|part| part.folder.is_none() && !part.missing.is_empty()) {
            lines.push(format!(
                "Lost: no store can read the rows of {} spans of places, which are {:.2}% of all. Keys there have only \
                 the writes that ledgers still held",
                part.places.len(),
                100.0 * part.share_of_ids
            ));
        }
        lines.extend(
            (0..).zip(&self.ledger_copies).filter_map(|(ledger, &copies)| self.finding(ledger, copies)),
        );
        let unapplied = BTreeSet::from_iter(self.parts.iter().flat_map(|part| &part.unapplied_imports));
        lines.extend(unapplied.iter().map(|it| format!("Lost: some keys lack the import of {}", date(it.0))));
        lines.push(match self.whole {
            true => "Nothing is known to be lost".into(),
            false => format!("This is no causal snapshot: a write may show without its cause. {FILE} has each span and time"),
        });
        lines
    }

    /// What a ledger lacks after the times of the rows that were found.
    fn finding(&self, ledger: LedgerId, copies: usize) -> Option<String> {
        let oldest = self.parts.iter().find(|part| part.folder.is_some()).or(self.parts.first())?;
        let newest = self.parts.last()?.rows_through;
        let missing = Vec::from_iter(oldest.missing.iter().filter(|missing| missing.ledger == ledger));
        let Some((first, last)) = missing.first().zip(missing.last()) else {
            return (copies < COPIES).then(|| {
                format!("Ledger {ledger} has {copies} of {COPIES} copies. If those are old images, its later writes are lost")
            });
        };
        let until = last.through.map(|end| format!(" and until {}", date(end.0))).unwrap_or_default();
        let partly = match first.after < newest {
            true => format!(". Those until {} may be kept in part", date(newest.0)),
            false => String::new(),
        };
        Some(format!(
            "Lost: requests that ledger {ledger} saved after {}{until}{partly}",
            date(first.after.0)
        ))
    }
}

impl Part {
    /// All the sources are of one folder.
    fn new(sources: &[Source], ledgers: &hence_ledger::Remains) -> Part {
        let Source { folder, base, .. } = &sources[0];
        let spans =
            hence_lattice::spans::Spans::from_iter(sources.iter().flat_map(|source| source.spans.iter()));
        let missing = |(ledger, Stretch { after, through })| Missing {
            ledger,
            after: Date(after),
            through: (through < Time::MAX).then_some(Date(through)),
        };
        let unapplied = BTreeSet::from_iter(sources.iter().flat_map(|source| &source.unapplied));
        Part {
            folder: folder.as_ref().map(|path| path.display().to_string()),
            share_of_ids: spans.iter().map(Span::fraction).sum(),
            places: spans
                .iter()
                .map(|Span { first, last }| format!("{:016x}-{:016x}", first.0, last.0))
                .collect(),
            rows_through: Date(*base),
            missing: ledgers.missing(*base).into_iter().map(missing).collect(),
            unapplied_imports: unapplied.into_iter().copied().map(Date).collect(),
        }
    }
}
