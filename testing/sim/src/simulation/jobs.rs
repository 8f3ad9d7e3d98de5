//! Every job and timer that is due must be run, without anyone's help. After a restore none is, until an operator says so.

use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_wire::map::Role;
use hence_wire::message::admin::Edit;
use hence_wire::message::dispatch::{Dispatch, Order};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use super::{Simulation, TO_CONVERGE, TO_REPAIR};
use crate::Failure;
use crate::workload::APP;

/// A job that was refused just before the healing waits for 5 s, and so may the job that it schedules.
const TO_RUN: Duration = Duration::from_secs(15);

/// Sends old orders again, as a dispatcher would that had been frozen with them. Since then there may have been deploys,
/// failovers and restarts, and their receipts may have been forgotten.
struct LateDispatcher {
    orders: Vec<Order>,
    gateways: Vec<Address>,
}

impl Machine for LateDispatcher {
    fn receive(&mut self, _: Peer, _: Message, _: &mut dyn Io) {}

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        for (mut order, &gateway) in self.orders.drain(..).zip(self.gateways.iter().cycle()) {
            order.step.starter = 0;
            io.send(Peer::At(gateway), Dispatch::Start { id: 0, order: order.into() }.into());
        }
        Moment::NEVER
    }
}

impl Simulation {
    pub(super) fn repeat_old_orders(&mut self) {
        let Some(orders) = self.cluster.history.borrow().jobs.as_ref().map(|jobs| jobs.orders.clone()) else {
            return;
        };
        let gateways =
            self.cluster.nodes.iter().filter_map(|it| it.roles.get(&Role::Gateway).copied()).collect();
        let host = self.cluster.world.add_host("late-dispatcher");
        self.cluster.world.start(host, host.address(1), LateDispatcher { orders, gateways });
        self.wait(Duration::from_millis(500));
        self.cluster.world.kill(host);
    }

    /// Its store keeps up with the ledgers, so nothing replaces it, but it reaches no gateway.
    pub(super) fn cut_off_a_dispatcher(&mut self) {
        let store = self.cluster.node_with_id(self.random.pick(&self.cluster.map().ranges).replicas[0]);
        let hosts =
            |nodes: Vec<usize>| Vec::from_iter(nodes.into_iter().map(|node| self.cluster.nodes[node].host));
        let (store, gateways) = (hosts(Vec::from_iter(store)), hosts(self.cluster.nodes_with(Role::Gateway)));
        self.cluster.world.note(format_args!("a trial: {store:?} has no way to a gateway"));
        self.cluster.world.partition(&store, &gateways);
    }

    /// Waits until all has run that was due at the last audit.
    pub(super) fn await_jobs(&mut self) -> Result<(), Failure> {
        let now = |jobs: &crate::history::jobs::Jobs| {
            (jobs.date, jobs.stamps().max().map_or(Time::ZERO, Stamp::time))
        };
        let Some((date, time)) = self.cluster.history.borrow().jobs.as_ref().map(now) else {
            return Ok(());
        };
        self.await_until(self.now() + TO_RUN, |this| {
            this.audit()?;
            let history = this.cluster.history.borrow();
            let jobs = history.jobs.as_ref().expect("it had them before");
            // Clocks that were wrong may have been put back since.
            let date = date.min(jobs.date).as_millis();
            match (jobs.waiting(time).into_iter().filter(|&at| at <= date).count(), jobs.timer_due() <= date)
            {
                (0, false) => Ok(()),
                (count, timer) => {
                    Err(format!("{count} jobs are overdue, and whether the timer is is {timer}"))
                }
            }
        })
    }

    /// Requests that were claimed by gateways which died, or which still wait for responses, must then be sent again.
    pub(super) fn outwait_claims(&mut self) -> Result<(), Failure> {
        self.wait(Duration::from_millis(hence_jobs::outgoing::CLAIM + 1000));
        self.await_jobs()
    }

    /// For a cluster that has been restored to `cut`, and has then served clients for a round.
    pub(super) fn resume_jobs(&mut self, cut: Time) -> Result<(), Failure> {
        let last_run = |jobs: &crate::history::jobs::Jobs| jobs.reports.keys().next_back().copied();
        let Some(last) = self.cluster.history.borrow().jobs.as_ref().map(last_run) else { return Ok(()) };
        if last.is_some_and(|stamp| stamp.time() > cut) {
            return Err(Failure::new(
                "jobs",
                format!("one ran at {last:?}, though a restore leaves them paused"),
            ));
        }
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.cluster.edit(Edit::PauseJobs { app: APP.into(), paused: false });
        self.await_until(self.now() + TO_CONVERGE, Self::is_settled)?;
        self.await_jobs()
    }

    /// As [`Simulation::await_jobs`], unless they are paused.
    pub(super) fn await_running_jobs(&mut self) -> Result<(), Failure> {
        if self.plan.jobs && !self.cluster.map().apps[APP].jobs_paused { self.await_jobs() } else { Ok(()) }
    }
}
