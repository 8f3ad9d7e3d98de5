//! The leader's end of a chain: attempts on one guard, each of which ran on the unsaved writes of the one before.
//!
//! **A link counts only directly after the very run that it read.** Its view then gains the records that it had under no
//! stamp, and from there on it is judged and saved like any other attempt. A new leader knows no chain, so it only makes
//! the links that were under way run again.

use std::time::Duration;

use hence_causal::{View, rules};
use hence_lattice::Origin;
use hence_wire::message::append::{Attempt, Follows, Link};
use hence_wire::{Moment, SecretTable};

/// A link that takes longer than this to follow, or up to twice this, runs again.
const REMEMBERED: Duration = Duration::from_secs(5);
const BUSY_LASTS: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Chains {
    /// By guard.
    ends: SecretTable<u128, End>,
    next_sweep: Moment,
    busy_until: Moment,
}

/// The last attempt that was stamped.
struct End {
    run: u64,
    token: View,
    stamped: Moment,
}

impl Chains {
    /// Adds the records that an attempt follows to its view. Returns false if they are not those that were stamped.
    pub fn attach(&self, attempt: &mut Attempt) -> bool {
        let Some(Follows { run, unsaved }) = attempt.follows() else { return true };
        let Some(end) = attempt.guard.and_then(|guard| self.ends.get(&guard)) else { return false };
        let mut view = attempt.view.clone();
        view.unite(&end.token);
        // They were folded last, and over the attempt's own snapshot.
        let is_as_read = view.snapshot() == attempt.view.snapshot()
            && view.references().strip_prefix(attempt.view.references()).map(<[_]>::len) == Some(unsaved);
        attempt.view = view;
        (end.run == run && is_as_read) || !rules::holds(660)
    }

    pub fn stamped(&mut self, guard: u128, link: Link, origin: &Origin, now: Moment) {
        if now >= self.next_sweep {
            self.next_sweep = now + REMEMBERED;
            self.ends.retain(|_, end| now.since(end.stamped) < REMEMBERED);
        }
        if link.follows.is_some() {
            self.busy_until = now + BUSY_LASTS;
        }
        self.ends.insert(guard, End { run: link.run, token: origin.token(), stamped: now });
    }

    /// Whether some guard's calls are queueing.
    pub fn is_busy(&self, now: Moment) -> bool {
        now < self.busy_until
    }
}
