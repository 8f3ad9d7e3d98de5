//! Rows are lost on every store, under load, and `hence storage recover` brings them back from the backup.
//!
//! Nothing is excused: every checker judges the run as if the rows had only been out of reach for a while.

use std::time::Duration;

use hence_backup::Backup;
use hence_lattice::spans::Spans;
use hence_restore::{LogMatch, Supply};
use hence_store::Lost;
use hence_store::rebuild::Donor;
use hence_wire::Machine;
use hence_wire::map::Role;

use super::imports::Importing;
use super::restores::rebuild;
use super::{AFTERMATH, LOOK_EVERY, Simulation, TO_CONVERGE, TO_REPAIR};
use crate::Failure;

impl Simulation {
    pub(super) fn lose_rows_and_repair(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.workload.start(self.now());
        let outdated = self.copy_backup()?;
        if self.plan.imports {
            self.importing = Some(Importing::plan(self.random.fork(), &self.plan, LOOK_EVERY, &self.cluster));
            self.await_until(self.now() + TO_REPAIR, Self::has_imported)?;
            self.check_backup()?;
        }
        let length = self.random.millis(0..2500);
        self.pass(length);
        self.harm_every_store();
        self.wait(2 * AFTERMATH);

        // The ledgers may have trimmed past its end, or saved an import since. It may then fail, but do no harm.
        if self.random.one_in(2) {
            _ = self.repair_from(&outdated, TO_CONVERGE);
        }
        if self.random.one_in(2) {
            let (backup, killed_after) = (self.copy_backup()?, self.random.millis(0..4000));
            self.disturb(|this| drop(this.repair_from(&backup, killed_after)));
        }
        self.repair_all_damage()?;
        self.pass(AFTERMATH);
        self.workload.stop();
        self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        self.await_until(self.now() + TO_REPAIR, |this| this.verify(false))?;
        self.check_backup()?;
        self.await_until(self.now() + TO_CONVERGE, Self::inspect)
    }

    /// Each is emptied, or has a bit of the same value flipped, and sometimes more.
    fn harm_every_store(&mut self) {
        let runs = Vec::from_iter(self.cluster.history.borrow().records.values().copied());
        let value =
            runs.get(self.random.below(runs.len())).map(|run| format!("{}.{}.", run.request, run.nonce));
        let one_wiped_in = self.random.pick(&[1, 1, 2, 100]);
        self.cluster
            .world
            .note(format_args!("a loss: {value:?} everywhere, and one store in {one_wiped_in}"));
        for node in self.cluster.nodes_with(Role::Store) {
            let disk = self.cluster.nodes[node].disks.clone().expect("it stores").store;
            if self.random.one_in(one_wiped_in) {
                self.cluster.kill(node);
                disk.wipe();
            } else if let Some(value) = &value {
                disk.corrupt_text(value.as_bytes());
                (0..self.random.pick(&[0, 0, 3])).for_each(|_| disk.corrupt(self.random.bits()));
            }
        }
    }

    /// `verify` reads every row, and so finds what no client has come upon.
    pub(super) fn repair_all_damage(&mut self) -> Result<(), Failure> {
        self.await_until(self.now() + TO_REPAIR, |this| {
            this.repair_from(&this.open_backup().map_err(|it| it.to_string())?, TO_CONVERGE)?;
            let status = this.status()?;
            let found = this.consult(hence_store::Verify::new(status), hence_store::Verify::outcome)?;
            if found.problems.is_empty() { this.is_settled() } else { Err(format!("{:?}", found.problems)) }
        })
    }

    /// Does what `hence storage recover` does, but is killed after `timeout`. It does not wait for stores to read their
    /// disks again, as a repair of rows that are not lost after all must do no harm.
    fn repair_from(&mut self, backup: &Backup, timeout: Duration) -> Result<(), String> {
        let status = self.status()?;
        let lost = Spans::from_iter(Lost::of(&status).spans());
        if lost.is_empty() {
            return Ok(());
        }
        self.cluster.world.note(format_args!("the operator repairs {lost:?}"));
        let plan = hence_restore::plan_repair(backup, &status.map, &lost).map_err(|it| it.to_string())?;
        let deadline = self.now() + timeout;
        self.run_command(LogMatch::new(status.map.clone(), &plan), LogMatch::outcome, deadline)?;
        let donor = Donor::simulated(rebuild(&plan).map_err(|it| it.to_string())?, plan.cut);
        let repaired = self.run_command(Supply::repair(status.map, donor), Supply::outcome, deadline)?;
        if repaired == lost {
            Ok(())
        } else {
            Err(format!("{:?} cannot be repaired", lost.difference(&repaired)))
        }
    }

    pub(super) fn run_command<M: Machine + 'static, T>(
        &mut self,
        command: M,
        outcome: fn(&mut M) -> Option<hence_restore::Result<T>>,
        deadline: Duration,
    ) -> Result<T, String> {
        let (host, mut end) = (self.cluster.world.add_host("repair"), None);
        self.cluster.world.start(host, host.address(1), command);
        while end.is_none() && self.now() < deadline {
            self.wait(LOOK_EVERY);
            end = self.cluster.world.drive(host.address(1), |command, _| outcome(command)).flatten();
        }
        self.cluster.world.kill(host);
        end.ok_or("the repair does not end")?.map_err(|it| it.to_string())
    }
}
