//! A step whose calls ask for the same job runs on one thread, and counts those in its first call.
//! `hence_jobs::lineage` has the design.

use hence_jobs::lineage::{self, Lineage, Name};
use hence_wire::message::invoke::Outcome;
use uuid::Uuid;

use crate::job::{CallId, Work};

impl Work {
    /// The first call of this one's step, if that is gathered.
    pub(crate) fn gatherer(&self, id: CallId) -> Option<CallId> {
        let call = self.calls.get(&id)?;
        call.lineage.as_ref().filter(|it| it.is_gathered())?;
        Some(self.jobs.get(&call.job)?.run.first_call)
    }

    /// The id of a call's next job, if that follows from a cause.
    pub(crate) fn name_job(&mut self, id: CallId, function: &str, arguments: &str) -> Option<Uuid> {
        let thing = match self.calls.get_mut(&id)?.lineage.as_mut()?.name(function, arguments) {
            Name::Id(id) => return Some(id),
            Name::Shared(thing) => thing,
        };
        let number = self.lineage(id).last()?.lineage.as_ref()?.free_number(thing);
        self.up_from(id, |it| it.take(thing, number));
        Some(lineage::numbered(thing, number))
    }

    pub(crate) fn forget_names(&mut self, id: CallId) {
        let taken = self.calls.get_mut(&id).and_then(|call| call.lineage.as_mut()).map(Lineage::forget_run);
        if let Some(taken) = taken.filter(|it| !it.is_empty()) {
            self.up_from(id, |it| it.give_back(&taken));
        }
    }

    /// If a call's end leaves a number unused, which one would depend on the order. Returns the call that must then begin again.
    pub(crate) fn stop_sharing(&mut self, id: CallId, outcome: &Outcome) -> Option<CallId> {
        let (first, lineage) = (self.gatherer(id)?, self.calls.get(&id)?.lineage.as_ref()?);
        let is_unused = match outcome {
            Outcome::Threw(_) => id != first && lineage.has_taken_any(),
            _ => id == first && lineage.has_gap(),
        };
        let call = self.calls.get_mut(&first).filter(|_| is_unused)?;
        call.lineage.as_mut()?.stop_sharing();
        call.reruns.grant_rerun();
        Some(first)
    }

    fn up_from(&mut self, id: CallId, mut change: impl FnMut(&mut Lineage)) {
        let mut next = Some(id);
        while let Some(call) = next.and_then(|id| self.calls.get_mut(&id)) {
            call.lineage.iter_mut().for_each(&mut change);
            next = call.caller;
        }
    }
}
