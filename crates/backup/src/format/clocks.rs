//! What a backup remembers of how the wall clocks and cluster time have run.

use std::time::Duration;

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use super::Point;

/// The most by which a cut may be out. Two kinds of time that differ by more have not run alike.
pub const MAX_ERROR: Duration = Duration::from_secs(2);

/// Two cuts in a row, between which the wall clocks went back or skipped some dates.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Jump {
    pub from: Point,
    pub to: Point,
}

/// As of a commit's end. An earlier release's commits have the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clocks {
    /// Nothing happened from the previous commit's end to here.
    pub quiet_until: Option<Point>,
    /// Those within the window, in order.
    pub jumps: Vec<Jump>,
    /// How much of the cluster's time so far is not known to have passed.
    pub skipped: Duration,
    /// The sum of the ledgers' epochs, and the end of the first commit that had it.
    pub epochs: Option<(u64, Time)>,
}

impl Clocks {
    /// Goes on from the `head` to the next cut. A writer that took both knows how much time has `elapsed` between them.
    /// Returns whether all kinds of time have run alike.
    pub fn advance(&mut self, head: Point, next: Point, elapsed: Option<Duration>) -> bool {
        let by_dates = Duration::from_millis(next.date_ms.saturating_sub(head.date_ms));
        let passed = elapsed.unwrap_or(by_dates);
        let has_jumped = next.date_ms < head.date_ms || by_dates.abs_diff(passed) > MAX_ERROR;
        let skipped = Some(next.time.since(head.time).saturating_sub(passed)).filter(|&it| it > MAX_ERROR);
        self.quiet_until = Some(head);
        self.jumps.extend(has_jumped.then_some(Jump { from: head, to: next }));
        self.skipped += skipped.unwrap_or_default();
        !has_jumped && skipped.is_none()
    }

    pub fn note_epochs(&mut self, sum: u64, end: Time) {
        self.epochs = self.epochs.filter(|&(known, _)| known == sum).or(Some((sum, end)));
    }

    /// Whether no ledger has had a new leader since the commit that ended then.
    pub fn has_run_evenly_since(&self, time: Time) -> bool {
        self.epochs.is_some_and(|(_, since)| since < time)
    }
}
