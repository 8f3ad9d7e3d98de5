//! Rule 926: **a guarded attempt that writes has a time no earlier than that of any before it.**
//!
//! It has seen those that wrote, and so is later than they are. One that only read or threw is in no view. But it comes first in
//! the guard's order, and may have answered that a date had passed. A slow run from before that date must not count after it.

use hence_causal::{Time, View, rules};
use hence_wire::SecretTable;
use hence_wire::message::append::{Attempt, Verdict};

use crate::context::Context;

pub struct GuardTimes {
    /// By guard, the latest time of an attempt that wrote nothing.
    latest: SecretTable<u128, Time>,
    /// Those that are not listed are no later than this.
    forgotten: Time,
}

impl GuardTimes {
    /// For a leader whose log ends at `last`.
    pub fn after(last: Time) -> GuardTimes {
        GuardTimes { latest: SecretTable::default(), forgotten: last }
    }

    pub fn objection(&self, attempt: &Attempt) -> Option<Verdict> {
        let guard = attempt.guard.filter(|_| !attempt.writes().is_empty() && attempt.now() > Time::ZERO)?;
        let latest = self.latest.get(&guard).map_or(self.forgotten, |&time| time.max(self.forgotten));
        (attempt.now() < latest && rules::holds(926)).then(|| Verdict::Behind(View::at(latest)))
    }

    /// Notes an attempt that counts.
    pub fn note(&mut self, attempt: &Attempt, cx: &Context) {
        let Some(guard) = attempt.guard.filter(|_| attempt.writes().is_empty()) else { return };
        let (limit, latest) = (cx.map.settings.request_limit, self.latest.entry(guard).or_default());
        *latest = attempt.now().max(*latest);
        // No request that is still running began so long ago.
        if self.forgotten + limit + limit / 2 < cx.time() {
            self.forgotten = cx.time() - limit;
            self.latest.retain(|_, time| *time > self.forgotten);
        }
    }
}
