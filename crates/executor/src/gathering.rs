//! A step whose calls ask for the same job runs on one thread, and counts those in its first call.
//! `hence_jobs::lineage` has the design.

use hence_jobs::lineage::{self, Lineage, Name};
use uuid::Uuid;

use crate::job::{Call, CallId, Work};

impl Work {
    /// The first call of this one's step, if that is gathered.
    pub(crate) fn gatherer(&self, id: CallId) -> Option<CallId> {
        let call = self.calls.get(&id)?;
        call.lineage.as_ref().filter(|it| it.is_gathered())?;
        Some(self.jobs.get(&call.job)?.run.first_call)
    }

    /// The id of a call's next job, if that follows from a cause.
    pub(crate) fn name_job(
        &mut self,
        id: CallId,
        function: &str,
        arguments: &str,
        at: Option<u64>,
    ) -> Option<Uuid> {
        let thing = match self.calls.get_mut(&id)?.lineage.as_mut()?.name(function, arguments) {
            Name::Id(id) => return Some(id),
            Name::Shared(thing) => thing,
        };
        let first = self.gatherer(id)?;
        let first = self.calls.get_mut(&first)?.lineage.as_mut()?;
        first.note(thing, arguments, at);
        let number = first.free_number(thing);
        self.up_from(id, |it| it.take(thing, number));
        Some(lineage::numbered(thing, number))
    }

    pub(crate) fn forget_names(&mut self, id: CallId) {
        let taken = self.calls.get_mut(&id).and_then(|call| call.lineage.as_mut()).map(Lineage::forget_run);
        if let Some(taken) = taken.filter(|it| !it.is_empty()) {
            self.up_from(id, |it| it.give_back(&taken));
        }
    }

    /// Whether a call that has ended is a step's first, and must begin again with its callees in turn.
    pub(crate) fn must_run_in_turn(&mut self, id: CallId) -> bool {
        let Some(Call { caller: None, lineage: Some(lineage), reruns, .. }) = self.calls.get_mut(&id) else {
            return false;
        };
        let must = lineage.depends_on_order() && !std::mem::replace(&mut lineage.is_in_turn, true);
        if must {
            reruns.grant_rerun();
        }
        must
    }

    fn up_from(&mut self, id: CallId, mut change: impl FnMut(&mut Lineage)) {
        let mut next = Some(id);
        while let Some(call) = next.and_then(|id| self.calls.get_mut(&id)) {
            call.lineage.iter_mut().for_each(&mut change);
            next = call.caller;
        }
    }
}
