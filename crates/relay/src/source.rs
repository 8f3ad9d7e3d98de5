//! What the relay takes from the ledgers.
//!
//! Every record goes to every relay that has executors, which is the dearest product in the design.
//! So one that has none follows only the frontier. It can still take over from another at a moment's
//! notice, because the ledgers have the records that it skipped.

use std::time::Duration;

use causal::Time;
use follow::Follower;
use lattice::Span;
use wire::Moment;

use crate::recent::Recent;

/// Executors that leave a failed relay have got about this far, at worst.
const LOOK_BACK: Duration = Duration::from_millis(700);
const REST_AFTER: Duration = Duration::from_secs(5);

pub struct Source {
    pub follower: Follower,
    /// The highest that it has known; `None` until every ledger has been heard from.
    pub frontier: Option<Time>,
    /// `None` while it rests.
    pub recent: Option<Recent>,
    last_needed: Moment,
}

impl Source {
    pub fn resting(frontier: Option<Time>) -> Source {
        Source {
            follower: Follower::new(frontier, Vec::new()),
            frontier,
            recent: None,
            last_needed: Moment(0),
        }
    }

    /// Begins to follow the records, if it was resting, and says from when. `trim` is how far the
    /// ledgers may have dropped them.
    pub fn wake(&mut self, look_back: bool, trim: Time) -> Option<Time> {
        let frontier = self.frontier.filter(|_| self.recent.is_none())?;
        let start = if look_back { (frontier - LOOK_BACK).max(trim).min(frontier) } else { frontier };
        (self.follower, self.recent) =
            (Follower::new(Some(start), vec![Span::ALL]), Some(Recent::new(start)));
        Some(start)
    }

    /// Returns whether it has now gone back to rest.
    pub fn rest_unless(&mut self, needed: bool, now: Moment) -> bool {
        if needed {
            self.last_needed = now;
        }
        let rests = self.recent.is_some() && now.since(self.last_needed) > REST_AFTER;
        if rests {
            *self = Source::resting(self.frontier);
        }
        rests
    }

    /// The time after which it sees every record.
    pub fn start(&self) -> Time {
        self.recent.as_ref().map_or(Time::MAX, Recent::start)
    }
}
