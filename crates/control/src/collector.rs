//! When a controller has the registry delete old code and its own history.
//!
//! Nothing here bears on safety, which [`hence_registry::Backend::collect`] provides. Code that a swap has
//! dropped from the map goes at once, so that deletion keeps up with any rate of deploys. Other code
//! that the map does not name may be on its way in, and is given time: deleting it would only make
//! its deploy store it again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use hence_registry::{Registry, Request};
use hence_wire::Moment;
use hence_wire::map::{CodeId, Map};

use crate::edit_queue;

/// How often the leading controller collects, and how long any waits if that did not make room.
const INTERVAL: Duration = Duration::from_secs(10);
/// Each swap leaves an old map in etcd's history. Those of a burst are collected together.
const DELAY_AFTER_SWAP: Duration = Duration::from_secs(1);

/// One controller's garbage collection. It has one request out at a time.
#[derive(Default)]
pub struct Collector {
    /// Stored code that the map does not name, and when it may be deleted.
    unnamed: BTreeMap<CodeId, Moment>,
    /// Code that this controller's swaps have dropped since the last request.
    dropped: BTreeSet<CodeId>,
    /// When to collect for the sake of this controller's own swaps.
    due: Option<Moment>,
    periodic_due: Moment,
    /// Why the last request made no room, if the registry is full.
    still_full: Option<io::Error>,
    busy: bool,
}

impl Collector {
    /// Notes that this controller has replaced `old` with `new`.
    pub fn swapped(&mut self, old: &Map, new: &Map, now: Moment) {
        self.dropped.extend(old.named_code().difference(&new.named_code()));
        let due = if self.dropped.is_empty() { now + DELAY_AFTER_SWAP } else { now };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    /// Notes that the registry had no room for a swap, which may be a failover's.
    pub fn swap_lacked_room(&mut self, now: Moment) {
        self.due = Some(now);
    }

    /// Whether it is time to collect. `leads` says whether this controller leads.
    pub fn is_due(&self, leads: impl FnOnce() -> bool, now: Moment) -> bool {
        let (rested, wanted) = (now >= self.periodic_due, self.due.is_some_and(|due| now >= due));
        !self.busy && (rested || self.still_full.is_none()) && (wanted || (rested && leads()))
    }

    /// Asks the registry to collect, and to say which code it has.
    pub fn start(&mut self, registry: &mut dyn Registry, now: Moment) {
        let mut candidates = std::mem::take(&mut self.dropped);
        candidates.extend(self.unnamed.iter().filter(|(_, due)| now >= **due).map(|(&id, _)| id));
        self.busy = true;
        self.due = None;
        registry.submit(Request::Collect(candidates), now);
        registry.submit(Request::ListCode, now);
    }

    /// Takes the registry's answer: the code that it still holds and the map does not name.
    pub fn finish(&mut self, result: io::Result<BTreeSet<CodeId>>, now: Moment) {
        if let (Err(error), None) = (&result, &self.still_full) {
            tracing::warn!("cannot free room in the registry: {error}");
        }
        self.busy = false;
        self.periodic_due = now + INTERVAL;
        if let Ok(unnamed) = &result {
            let due = |&id| (id, self.unnamed.get(&id).copied().unwrap_or(now + edit_queue::EDIT_TIMEOUT));
            self.unnamed = unnamed.iter().map(due).collect();
        }
        self.still_full = result.err().filter(|error| error.kind() == io::ErrorKind::StorageFull);
    }

    /// What the operator must do, if collecting has not made room. Only a leader's is up to date.
    pub fn waiting_for(&self) -> Option<String> {
        self.still_full.as_ref().map(|error| format!("room in the registry: {error}"))
    }
}
