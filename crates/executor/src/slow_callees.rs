//! Runs that do not count, because a callee elsewhere may have been slow.
//!
//! A caller holds what it needs until its callee answers, and may begin more work meanwhile. How much it then holds at once
//! depends on another executor's cache, queue and health. So **only a run that waits for no other thread can be failed for
//! its CPU time or memory.** Any other begins again with its callees nearer.

use crate::call::{Call, CallId, Placement};
use crate::work::Work;

impl Work {
    /// A call, and then each caller above it on this executor.
    pub(crate) fn lineage(&self, id: CallId) -> impl Iterator<Item = &Call> {
        std::iter::successors(self.calls.get(&id), |call| self.calls.get(&call.caller?)).map(Box::as_ref)
    }

    pub(crate) fn must_run_here(&self, id: CallId) -> bool {
        self.lineage(id).any(|call| call.placement != Placement::ByAffinity)
    }

    /// Has a run that broke a limit not count, if any call beneath it is on another thread. The call must then begin again.
    pub(crate) fn excuse_wait(&mut self, id: CallId) -> bool {
        if !self.waits_for_others(id) {
            return false;
        }
        let Some(call) = self.calls.get_mut(&id) else { return false };
        call.placement = match call.placement {
            Placement::ByAffinity => Placement::Here,
            Placement::Here | Placement::SlowLane => Placement::SlowLane,
        };
        call.reruns.grant_rerun();
        true
    }

    fn waits_for_others(&self, id: CallId) -> bool {
        let mut callees = self.calls.get(&id).into_iter().flat_map(|call| &call.callees);
        callees.any(|id| self.calls.get(id).is_some_and(|it| it.is_elsewhere || self.waits_for_others(*id)))
    }
}
