//! The guarded calls within one request take turns (rule 65).
//!
//! The ledger holds requests with one guard apart, but knows nothing of their calls. A callee's writes count only
//! if every caller above it returns, so, as with the locks of nested transactions, a call that has had a guarded call
//! beneath it is guarded too until it returns. Each caller then need only keep its own callees apart, wherever they
//! run. A call waits for nothing but its callees and their elder siblings, so there is no deadlock.
//!
//! A callee that declares the guard waits for its turn, and begins with all that its caller has written by then.
//! Any other begins at once, since most never call a guarded function. If it does, and overlaps another's turn,
//! its run is dropped and it waits for a turn of its own.

use std::collections::VecDeque;

use crate::job::{Call, CallId, Wake, Work};
use crate::overlay::OwnWrites;

/// The turns of one call's callees.
#[derive(Default)]
pub struct Turns {
    /// The first has its turn, and the others have not begun.
    queue: VecDeque<CallId>,
    /// How many turns have added to the caller's writes.
    written: u32,
}

impl Work {
    /// Begins a callee, or has it wait for its turn.
    pub(crate) fn add_callee(&mut self, caller: CallId, id: CallId, callee: Call) {
        let Some(caller) = self.calls.get_mut(&caller) else { return };
        caller.callees.push(id);
        if callee.is_guarded {
            caller.turns.queue.push_back(id);
        }
        let must_wait = callee.is_guarded && caller.turns.queue.len() > 1;
        self.calls.insert(id, callee);
        if !must_wait {
            self.begin_callee(id);
        }
    }

    fn begin_callee(&mut self, id: CallId) {
        let Some(caller) = self.calls.get(&id).and_then(|call| self.calls.get(&call.caller?)) else { return };
        let (writes, turns_seen) = (caller.writes.all().to_vec(), caller.turns.written);
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.writes = OwnWrites::inheriting(writes);
        call.turns_seen = turns_seen;
        self.wake(id, Wake::Place);
    }

    /// Whether a callee that has just ended was guarded, and ran beside another's turn.
    pub(crate) fn ran_out_of_turn(&self, id: CallId) -> bool {
        let Some(call) = self.calls.get(&id).filter(|call| call.is_guarded) else { return false };
        let Some(Call { turns, .. }) = call.caller.and_then(|it| self.calls.get(&it)) else { return false };
        match turns.queue.front() {
            Some(&holder) => holder != id,
            None => call.turns_seen != turns.written,
        }
    }

    /// Has a callee whose run has been forgotten wait for a turn. It gets a new id, so that no late answer or
    /// cancellation of the old run is taken for the new one's.
    pub(crate) fn wait_for_turn(&mut self, id: CallId) {
        let (Some(call), renamed) = (self.calls.remove(&id), self.new_id()) else { return };
        let Some(caller) = call.caller else { return };
        self.add_callee(caller, renamed, Call { writes: OwnWrites::default(), ..call });
    }

    /// Ends a guarded callee's turn, once its caller has its writes, and begins the next.
    pub(crate) fn end_turn(&mut self, caller: CallId, has_written: bool) {
        let Some(caller) = self.calls.get_mut(&caller) else { return };
        caller.is_guarded = true;
        caller.turns.written += u32::from(has_written);
        caller.turns.queue.pop_front();
        if let Some(&next) = caller.turns.queue.front() {
            self.begin_callee(next);
        }
    }
}
