//! The limit on the number of calls. It is an outcome, so it must not depend on where they ran, or how often.
//!
//! A call's count is of the calls that it has made, and of all beneath those that have no affinity. One with an
//! affinity begins a count of its own, even if it happens to run here. A run that is dropped counts for nothing.

use crate::job::{CallId, Work};

pub const MAX_CALLS: u32 = 20_000;

pub fn complaint() -> String {
    format!("a request may make at most {MAX_CALLS} calls")
}

impl Work {
    /// Changes the count of a call, and of each caller that it counts towards. Returns the last of those counts.
    pub(crate) fn count_calls(&mut self, id: CallId, change: impl Fn(u32) -> u32) -> u32 {
        let (mut next, mut count) = (Some(id), 0);
        while let Some(call) = next.and_then(|id| self.calls.get_mut(&id)) {
            count = change(call.calls_made);
            call.calls_made = count;
            next = call.caller.filter(|_| call.affinity.is_none());
        }
        count
    }

    /// Takes the calls of a run that is dropped off the counts.
    pub(crate) fn uncount_calls(&mut self, id: CallId) {
        if let Some(made) = self.calls.get(&id).map(|call| call.calls_made).filter(|&made| made > 0) {
            self.count_calls(id, |count| count.saturating_sub(made));
        }
    }
}
