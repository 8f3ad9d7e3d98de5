//! The guarded calls within one request take turns (rule 65).
//!
//! The ledger holds requests with one guard apart, but knows nothing of their calls. A callee's writes count only
//! if every caller above it returns, so, as with the locks of nested transactions, a call that has had a guarded call
//! beneath it is guarded too until it returns. Each caller then need only keep its own callees apart, from each other
//! and from itself, wherever they run.
//!
//! A callee that declares the guard is queued. The first in the queue begins once its caller waits for nothing but the
//! queue, with all that the caller has written by then. So nothing can wake the caller until that turn is over. Any
//! other callee begins at once, since most never call a guarded function. If it does, its run counts only if it could
//! have been a turn. Only queued callees wait for anything but their own work, so there is no deadlock.

use crate::call::{Call, CallId};
use crate::overlay::OwnWrites;
use crate::programs::Programs;
use crate::run_queue::Wake;
use crate::work::Work;

impl Work {
    /// Begins a callee, or has it wait for its turn.
    pub(crate) fn add_callee(&mut self, caller: CallId, id: CallId, callee: Call) {
        let Some(caller) = self.calls.get_mut(&caller) else { return };
        caller.callees.push(id);
        if callee.is_guarded {
            caller.queued.push_back(id);
            self.calls.insert(id, Box::new(callee));
        } else {
            self.calls.insert(id, Box::new(callee));
            self.begin_callee(id);
        }
    }

    /// Begins a callee with all that its caller has written so far.
    fn begin_callee(&mut self, id: CallId) {
        let caller = self.calls.get(&id).and_then(|call| call.caller);
        let Some(caller) = caller.and_then(|caller| self.calls.get_mut(&caller)) else { return };
        let (writes, mark) = (caller.writes.share(), caller.writes.log.mark());
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.writes = writes;
        call.callers_mark = mark;
        self.wake(id, Wake::Place);
    }
}

/// How many callees that have begun a call is waiting for, unless it waits for a read too.
fn running_callees(id: CallId, work: &Work, programs: &mut Programs) -> Option<usize> {
    let call = work.calls.get(&id)?;
    let runtime = programs.runtime(work.jobs.get(&call.job)?.scope.code)?;
    runtime.awaited_callees(id)?.checked_sub(call.queued.len())
}

/// Begins the next of a call's queued callees, if it waits for nothing else.
pub fn pass(caller: CallId, work: &mut Work, programs: &mut Programs) {
    if work.calls.get(&caller).is_some_and(|call| !call.queued.is_empty())
        && running_callees(caller, work, programs) == Some(0)
        && let Some(next) = work.calls.get_mut(&caller).and_then(|call| call.queued.pop_front())
    {
        work.begin_callee(next);
    }
}

/// Whether a callee that has just ended was guarded, and has missed some of its caller's writes or would return in
/// the middle of its other work.
pub fn ran_out_of_turn(id: CallId, work: &Work, programs: &mut Programs) -> bool {
    let Some(&Call { is_guarded: true, caller: Some(caller), callers_mark, .. }) =
        work.calls.get(&id).map(Box::as_ref)
    else {
        return false;
    };
    work.calls.get(&caller).is_some_and(|caller| caller.writes.log.mark() != callers_mark)
        || running_callees(caller, work, programs) != Some(1)
}

/// Has a callee whose run was dropped wait for a turn. It gets a new id, so that no late answer or cancellation of
/// the old run is taken for the new one's.
pub fn requeue(id: CallId, work: &mut Work, programs: &mut Programs) {
    let (Some(call), renamed) = (work.calls.remove(&id), work.new_id()) else { return };
    let Some(caller) = call.caller else { return };
    work.add_callee(caller, renamed, Call { writes: OwnWrites::default(), ..*call });
    pass(caller, work, programs);
}
