//! Rule 280: whether an import may be aborted.
//!
//! A map that has been restored may not know that the import was committed, and nothing tells such a map from any other.
//! Nor does it help that stores have not prepared it, as they may have been wiped since or replaced before. So it takes
//! rows that have followed the ledgers to the present, and have met no record.

use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::message::admin::Status;
use hence_wire::message::control::{Detail, Report};

/// Looks for an import's record in one status after another.
pub struct RecordSearch {
    id: Time,
    /// The first frontier that was seen.
    began: Option<Time>,
    /// No record that was saved before the search is later. A ledger that stands still may have yet to close one.
    present: Option<Time>,
}

impl RecordSearch {
    pub fn new(id: Time) -> RecordSearch {
        RecordSearch { id, began: None, present: None }
    }

    /// Whether the import has a record, once that is known.
    pub fn look(&mut self, status: &Status) -> Option<bool> {
        let reports = || status.roles.iter().map(|role| &role.report);
        if reports().filter_map(Report::last_import).any(|last| last.id >= self.id) {
            return Some(true);
        }
        if Time::ZERO < status.frontier && *self.began.get_or_insert(status.frontier) < status.frontier {
            self.present.get_or_insert(reports().map(|it| it.closed).fold(status.frontier, Time::max));
        }
        let present = self.present?;
        let ranges = reports().filter(|it| it.unrecorded_until(self.id) >= Some(present)).flat_map(|it| {
            match &it.detail {
                Detail::Store(ranges) => &ranges[..],
                _ => &[],
            }
        });
        // Rows that an operator has given up know of no earlier import, so one range cannot speak for the others.
        let whole = Spans::from_iter(ranges.filter(|range| range.durable.is_some()).map(|range| range.span));
        whole.covers(Span::ALL).then_some(false)
    }
}
