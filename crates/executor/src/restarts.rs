//! Why a request drops its run and begins again on a later view, and how often it may.
//!
//! A restart saves nothing, so it costs only time, and all causes share the time that the request has left. A single call
//! that begins again on the same view, for what the cache lacked, is a [rerun](crate::reruns).

use std::time::Duration;

/// A request that keeps losing its snapshot may do better on another executor.
const MAX_LOST_SNAPSHOTS: u8 = 2;
/// So many runs must be saved before the dates that they have read. Later ones may go by renewals, as each may outlast some date.
const PUNCTUAL_RUNS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// The stores can no longer answer a read at its snapshot.
    LostSnapshot,
    /// It [found a key expired](crate::job::Job::is_behind_dates) that may have been renewed above its snapshot.
    BehindDates,
    /// Its snapshot is too old for it to [replace](hence_lattice::Life::date_beyond) the dates that it has seen.
    CrowdedDates,
    /// Its attempt came too late for its [fence](crate::fence).
    PastFence,
    /// Its view lacks something that its ledger requires, such as its guard's last record.
    LostRace,
    /// A saved outcome has sent it to another [guard](crate::guards).
    Moved,
    /// It has only [asked for its receipt](crate::replays), and has been given none.
    NoReceipt,
    /// It has an outcome already, and so need not wait for its turn.
    HasReceipt,
}

/// One request's.
#[derive(Default)]
pub struct Restarts {
    counts: [u8; Cause::HasReceipt as usize + 1],
    last: Option<Cause>,
    /// The [lead](crate::ahead) that its next run is to have.
    pub lead: Duration,
}

impl Restarts {
    /// Notes a restart, or returns false if the request must be refused instead.
    #[must_use]
    pub fn spend(&mut self, cause: Cause) -> bool {
        let count = &mut self.counts[cause as usize];
        (*count, self.last) = (count.saturating_add(1), Some(cause));
        cause != Cause::LostSnapshot || *count <= MAX_LOST_SNAPSHOTS
    }

    pub fn is_first_run(&self) -> bool {
        self.last.is_none()
    }

    /// Whether the present run follows one that was behind its keys' dates.
    pub fn catches_up(&self) -> bool {
        self.last == Some(Cause::BehindDates)
    }

    pub fn has_been_late(&self) -> bool {
        self.counts[Cause::PastFence as usize] > 0
    }

    /// Whether the present run must be saved before the dates that it has read.
    pub fn is_punctual(&self) -> bool {
        self.counts[Cause::PastFence as usize] < PUNCTUAL_RUNS
    }
}
