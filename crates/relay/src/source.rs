//! What the relay takes from the ledgers.
//!
//! Taking in records is the dearest thing that a relay does. So it follows only the spans that its
//! caches have subscribed to, and with no caches only the frontier. It can still take over any span from
//! another relay at a moment's notice, because the ledgers have the records that it skipped.

use std::time::Duration;

use hence_causal::{Time, rules};
use hence_follow::Follower;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::Moment;

use crate::recent::Recent;

/// Caches that leave a failed relay have usually got this far.
pub const LOOK_BACK: Duration = Duration::from_millis(700);
/// How long a span is followed after its last cache has left.
const LINGER: Duration = Duration::from_secs(5);

/// The ledgers' streams, for some spans of the keys.
pub struct Source {
    pub follower: Follower,
    /// The highest that it has known; `None` until every ledger has been heard from.
    pub frontier: Option<Time>,
    /// `None` while it follows no span.
    pub recent: Option<Recent>,
    spans: Vec<Span>,
    last_all_needed: Moment,
}

/// The same places, in sorted spans that do not touch.
pub fn merged(spans: Vec<Span>) -> Vec<Span> {
    Spans::from_iter(spans).iter().collect()
}

impl Source {
    /// Follows the frontier alone.
    pub fn resting(frontier: Option<Time>) -> Source {
        let follower = Follower::new(frontier, Vec::new());
        Source { follower, frontier, recent: None, spans: Vec::new(), last_all_needed: Moment(0) }
    }

    /// The share of all keys that it follows.
    pub fn fraction(&self) -> f64 {
        self.spans.iter().fold(0.0, |sum, span| sum + span.fraction())
    }

    /// Follows a span too, unless it does already, and says from when it has started again. A cache needs it `after`
    /// some time, if it has keys. `trim` is how far the ledgers may have dropped their records.
    pub fn widen(&mut self, span: Span, after: Option<Time>, trim: Time) -> Option<Time> {
        let is_covered = self.spans.iter().any(|held| held.contains(span.first) && held.contains(span.last));
        let frontier = self.frontier.filter(|_| !is_covered)?;
        let wanted = if after.is_none() && self.recent.is_none() { frontier } else { frontier - LOOK_BACK };
        let mut start = wanted.max(trim).min(frontier);
        // The caches that it feeds already must not be carried over records that it has yet to send.
        if let Some(recent) = self.recent.as_ref().filter(|_| rules::holds(45)) {
            start = start.min(recent.frontier());
        }
        self.spans = merged([&self.spans[..], &[span]].concat());
        self.follower = Follower::new(Some(start), self.spans.clone());
        self.recent = Some(Recent::new(start));
        Some(start)
    }

    /// Stops following what has long been outside `needed`, which is [`merged`]. If it does, it returns the
    /// time from which it follows the rest.
    pub fn narrow(&mut self, needed: &[Span], now: Moment) -> Option<Time> {
        if needed == self.spans {
            self.last_all_needed = now;
        }
        let recent = self.recent.as_ref().filter(|_| now.since(self.last_all_needed) > LINGER)?;
        let frontier = recent.frontier();
        if needed.is_empty() {
            *self = Source::resting(self.frontier);
        } else {
            self.spans = needed.to_vec();
            self.follower = Follower::new(Some(frontier), self.spans.clone());
        }
        Some(frontier)
    }
}
