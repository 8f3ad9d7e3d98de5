//! Live queries must come to show the last write, and the last deploy, though their clients only wait.

use hence_wire::map::Role;

use super::{Simulation, TO_CONVERGE};
use crate::workload::Call;
use crate::{Failure, check};

impl Simulation {
    /// Has some clients watch what a round will write only after many of its faults, its import included.
    pub(super) fn watch_round(&mut self) {
        let (now, mut history) = (self.now(), self.cluster.history.borrow_mut());
        let Some(watchers) = &mut self.watchers else { return };
        let import = history.imports.last().map(|import| import.run.request);
        for request in (history.requests.len()..).step_by(25).take(12).chain(import) {
            watchers.await_mark(request, now, &mut history);
        }
    }

    /// Returns the watchers' calls, given those that the other clients are about to send.
    pub(super) fn watchers_calls(&mut self, others: &[Call]) -> Vec<Call> {
        let (now, mut history) = (self.now(), self.cluster.history.borrow_mut());
        let Some(watchers) = &mut self.watchers else { return Vec::new() };
        for call in others.iter().filter(|_| self.workload.is_running()) {
            watchers.notice(history.sends[call.send].request, now, &mut history);
        }
        watchers.act(now, &history)
    }

    /// One machine's cache hears no relay, while its gateway keeps its lease.
    pub(super) fn cut_off_a_cache(&mut self) {
        let hosts = |role| {
            Vec::from_iter(self.cluster.nodes_with(role).iter().map(|&it| self.cluster.nodes[it].host))
        };
        let (cache, relays) = (self.random.pick(&hosts(Role::Cache)), hosts(Role::Relay));
        self.cluster.world.note(format_args!("a trial: {cache:?} has no way to a relay"));
        self.cluster.world.partition(&[cache], &relays);
    }

    pub(super) fn await_watches(&mut self) -> Result<(), Failure> {
        let now = self.now();
        let Some(watchers) = &mut self.watchers else { return Ok(()) };
        // This one shows which version of the code the others must come to.
        watchers.begin(vec![Vec::new()], usize::MAX, now, &mut self.cluster.history.borrow_mut());
        self.await_until(now + TO_CONVERGE, |this| {
            this.cluster.hang_up_on_frozen_gateways();
            let snapshot = this.audit()?;
            let open = this.watchers.as_ref().expect("it had them before").open();
            check::are_watches_current(&this.cluster.history.borrow(), &open, snapshot)
        })
    }
}
