//! Whether what a process remembers is of the cluster's present history.
//!
//! When every ledger goes on from its disks, those may be old images, and the new history passes through the same times as the
//! lost one. Nothing in a cached row, a memo or a floor says which it is from. So **a node with no disk outlives no such start**.
//! One with a disk has its own evidence, and stops the cluster if that has gone back.

use std::time::Duration;

use hence_causal::{StartId, Starts, Time};
use hence_wire::message::control::Pulse;

/// Far more than a role's word of the closed time can lag. Ledgers that get this much further have not stopped.
const RUNNING_ON: Duration = Duration::from_secs(10);

pub struct Lineage {
    /// All that the process remembers is known to be of the history that this start began.
    start: StartId,
    /// A later one, and the closed time when that was first seen.
    unproven: Option<(StartId, Time)>,
    /// The highest closed time in any pulse.
    closed: Time,
}

impl Lineage {
    pub fn new(starts: &Starts) -> Lineage {
        Lineage { start: starts.latest(), unproven: None, closed: Time::ZERO }
    }

    /// Takes a pulse, beside the `starts` of this role's map. One that has overtaken the next map may be of another history.
    pub fn hear(&mut self, pulse: &Pulse, starts: &Starts) {
        // Time leaps when the ledgers take up a downtime, which is no sign that they have run on.
        if let Some((_, then)) =
            self.unproven.as_mut().filter(|_| pulse.closed > self.closed + RUNNING_ON / 2)
        {
            *then = pulse.closed.max(*then);
        }
        self.closed = self.closed.max(pulse.closed);
        let has_run_on =
            |then: Time| pulse.history == starts.latest_from_disks() && pulse.closed > then + RUNNING_ON;
        // Only the controllers had restarted then.
        if let Some((start, _)) = self.unproven.take_if(|(_, then)| has_run_on(*then)) {
            self.start = start;
        }
    }

    /// Whether a peer that is of this `history` shows as much as a map would. The map may be slow to come, or too large to.
    pub fn is_broken_by_peer(&self, history: StartId, starts: &Starts) -> bool {
        history != 0 && !starts.is_no_later(history, self.start)
    }

    /// Takes a new map's starts, and the highest time that was known to be closed before it came.
    pub fn is_broken_by(&mut self, starts: &Starts, closed: Time) -> bool {
        let latest = starts.latest();
        if latest != self.unproven.map_or(self.start, |(start, _)| start) {
            self.unproven = Some((latest, closed));
        }
        starts.may_have_lost(self.start)
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::LedgerEnd;

    use super::*;

    #[test]
    fn only_a_start_that_the_ledgers_did_not_run_through_breaks_it() {
        for (leap, ran_on_for, history, is_broken) in
            [(0, 1, 0, true), (0, 60, 0, false), (0, 60, 2, true), (59, 60, 0, true)]
        {
            let mut starts = Starts::default();
            starts.push(1);
            let mut lineage = Lineage::new(&starts);
            starts.push(2);
            assert!(!lineage.is_broken_by(&starts, Time(5)));
            let last = Time(5) + Duration::from_secs(ran_on_for);
            for closed in (leap..=ran_on_for).map(|it| Time(5) + Duration::from_secs(it)) {
                lineage.hear(&Pulse { closed, history, ..Pulse::default() }, &starts);
            }
            starts.note_end(LedgerEnd { ledger: 0, epoch: 1, last, reserved: last }, 1);
            assert_eq!(lineage.is_broken_by(&starts, last), is_broken);
        }
    }
}
