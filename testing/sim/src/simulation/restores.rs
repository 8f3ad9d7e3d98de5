//! A cluster is lost, and another is restored from its backup.
//!
//! The new one goes on with the old one's history up to the cut. Clients and the nemesis are at it from before it has
//! any rows, and the command crashes and freezes too. So every checker judges the restore, and all that follows it.

use std::sync::Arc;
use std::time::Duration;

use hence_backup::storage::Memory;
use hence_backup::{Backup, Plan};
use hence_causal::{Signer, Time};
use hence_lattice::Span;
use hence_restore::Supply;
use hence_simnet::{Host, Random};
use hence_store::rebuild::{Donor, Rebuild};
use hence_wire::import::Phase;
use hence_wire::map::{Map, Role};
use hence_wire::message::admin::Edit;
use hence_wire::restore::Restoring;

use super::imports::Importing;
use super::{Simulation, TO_CONVERGE, TO_REPAIR};
use crate::cluster::Cluster;
use crate::{Failure, check};

const LOOK_EVERY: Duration = Duration::from_millis(20);
const SLOW_TURN: Duration = Duration::from_secs(1);

fn failure(why: impl ToString) -> Failure {
    Failure::new("restore", why.to_string())
}

/// The rows of a plan, made with as little memory as the stores have.
pub fn rebuild(plan: &Plan) -> hence_restore::Result<Rebuild> {
    let settings = &plan.map.settings;
    let mut rows =
        Rebuild::simulated(settings.store_memory_bytes.unwrap_or(1 << 30), settings.collapse_age())?;
    hence_restore::rebuild_rows(plan, &mut rows).map(|()| rows)
}

/// `hence restore` from when it has founded its cluster, and the operator who runs it again.
pub struct Restorer {
    random: Random,
    plan: Arc<Plan>,
    table_bytes: usize,
    /// `None` while it is not running.
    host: Option<Host>,
    /// It is left alone from then on.
    calm_from: Duration,
    next_look: Duration,
}

impl Restorer {
    /// When it next needs to act.
    pub fn next_due(&self) -> Duration {
        self.next_look
    }

    /// Starts, harms and reaps the command.
    pub fn act(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let Some(host) = self.host else {
            let donor =
                Donor::simulated(rebuild(&self.plan).expect("it has been rebuilt before"), self.plan.cut);
            let supply = Supply::restore(cluster.map().into(), donor, self.plan.clone(), self.table_bytes);
            let host = *self.host.insert(cluster.world.add_host("restore"));
            return cluster.world.start(host, host.address(1), supply);
        };
        cluster.world.resume(host);
        match cluster.world.drive(host.address(1), |supply: &mut Supply, _| supply.outcome()).flatten() {
            Some(Ok(_)) => self.end(host, cluster),
            Some(Err(error)) => cluster.history.borrow_mut().complaints.push(format!("a restore: {error}")),
            None if now < self.calm_from && self.random.one_in(40) => {
                self.next_look += self.random.millis(0..800);
                if self.random.one_in(2) {
                    cluster.world.pause(host);
                } else {
                    cluster.world.kill(host);
                    self.host = None;
                }
            }
            None => {}
        }
    }

    /// The command never runs again, so all that it has sent must outlast a power cut at this very moment.
    fn end(&mut self, host: Host, cluster: &mut Cluster) {
        cluster.world.note(format_args!("the restore is done"));
        cluster.world.kill(host);
        cluster.edit(Edit::EndRestore);
        self.next_look = Duration::MAX;
        if self.calm_from.is_zero() {
            (0..cluster.nodes.len()).for_each(|node| cluster.cut_power(node));
        }
    }
}

impl Simulation {
    /// The backup stops at some moment under load and faults. Its cluster goes on only to show what it had saved by then.
    pub(super) fn destroy_and_restore(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.workload.start(self.now());
        let (length, mut backup) = (self.random.millis(0..5000), None);
        self.importing = self
            .plan
            .imports
            .then(|| Importing::plan(self.random.fork(), &self.plan, length / 2, &self.cluster));
        let mut run = |this: &mut Self| {
            this.pass(length);
            backup = Some(this.copy_backup());
        };
        if self.random.one_in(2) {
            self.disturb(run)
        } else {
            run(self)
        }
        self.workload.stop();
        self.await_until(self.now() + TO_REPAIR, Self::has_imported)?;
        self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        self.await_until(self.now() + TO_CONVERGE, |this| this.audit().map(drop))?;
        check::all(&self.cluster.history.borrow())?;

        let backup = backup.expect("it has been copied")?;
        let window = backup.window().map_err(failure)?;
        let mut cuts = Vec::from_iter(self.cluster.history.borrow().records.keys().map(|stamp| stamp.time()));
        cuts.retain(|time| (window.earliest.time..=window.latest.time).contains(time));
        cuts.push(window.earliest.time);
        let earlier = Time(self.random.pick(&cuts).0 - self.random.within(0..2));
        let is_earlier = self.random.one_in(2) && backup.plan(earlier, &Span::ALL.into()).is_ok();
        let cut = if is_earlier { earlier } else { window.latest.time };
        self.restore(&backup, cut)?;
        self.resume_late()?;
        self.restore_with_slow_ledgers(&backup, cut)
    }

    /// The command meets stores and controllers that have yet to hear from any ledger. Then the stores are slow, so that
    /// the receipts could be sent before the rows.
    fn restore_with_slow_ledgers(&mut self, backup: &Backup, cut: Time) -> Result<(), Failure> {
        check::all(&self.cluster.history.borrow())?;
        let plan = self.replace_cluster(backup, cut)?;
        self.start_restorer(plan, Duration::ZERO);
        for role in [Role::Ledger, Role::Store] {
            for node in self.cluster.nodes_with(role) {
                self.cluster.set_pace(node, Some((role, SLOW_TURN)));
            }
            self.wait(2 * SLOW_TURN);
        }
        self.cluster.heal();
        self.await_until(self.now() + TO_REPAIR, Self::is_restored)?;
        self.await_until(self.now() + TO_CONVERGE, |this| this.audit().map(drop))?;
        self.resume_jobs(cut)
    }

    /// As if the command had died just before its end. It is run again once the ledgers have trimmed past the cut, so
    /// that it has nothing to give, and while a store is empty. The other replicas fill that one.
    fn resume_late(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        let Restorer { plan, table_bytes, .. } = self.restorer.take().expect("there has been a restore");
        let map =
            Map { restoring: Some(Restoring { backup: 0, cut: plan.cut, stores: 0 }), ..self.cluster.map() };
        let store = self.cluster.node_with_id(map.ranges[0].replicas[0]).expect("the cluster is whole");
        self.cluster.kill(store);
        self.cluster.nodes[store].disks.iter().for_each(|disks| disks.store.wipe());
        let donor = Donor::simulated(rebuild(&plan).map_err(failure)?, plan.cut);
        let command = Supply::restore(map.into(), donor, plan, table_bytes);
        self.run_command(command, Supply::outcome, self.now() + TO_REPAIR).map(drop).map_err(failure)
    }

    /// The backup as it would be left if its cluster were destroyed now.
    pub(super) fn copy_backup(&self) -> Result<Backup, Failure> {
        let copy = Memory::default();
        copy.objects().clone_from(&self.cluster.backup_folder.files.objects());
        Backup::open(Arc::new(copy)).map_err(failure)
    }

    /// Replaces the cluster by an empty one of another shape, which is founded from the backup.
    fn replace_cluster(&mut self, backup: &Backup, cut: Time) -> Result<Plan, Failure> {
        let plan = backup.plan(cut, &Span::ALL.into()).map_err(failure)?;
        self.plan.backup = None;
        self.plan.storage_nodes = self.random.pick(&[5, 6, 7, 9]);
        self.plan.controllers = self.random.pick(&[3, 5]);
        self.cluster =
            self.cluster.successor(&self.plan, &plan, &rebuild(&plan).map_err(failure)?, &mut self.random);
        self.cluster
            .world
            .note(format_args!("a restore to {cut:?}, on {} storage nodes", self.plan.storage_nodes));
        self.importing = None;
        self.check_restored_import()?;
        let signer = Signer::new(&self.cluster.map().secret);
        self.workload.move_to(signer, &plan, self.now(), &mut self.cluster.history.borrow_mut());
        Ok(plan)
    }

    fn start_restorer(&mut self, plan: Plan, calm_from: Duration) {
        self.restorer = Some(Restorer {
            random: self.random.fork(),
            plan: plan.into(),
            table_bytes: self.plan.tuning.table_bytes,
            host: None,
            calm_from,
            next_look: self.now(),
        });
    }

    /// Replaces the cluster by one that is restored to `cut`, and has that go through a round.
    pub(super) fn restore(&mut self, backup: &Backup, cut: Time) -> Result<(), Failure> {
        let plan = self.replace_cluster(backup, cut)?;
        self.await_founding()?;

        let (length, is_rough) = (self.random.millis(1000..5000), !self.random.one_in(3));
        self.start_restorer(plan, if is_rough { self.now() + length } else { Duration::ZERO });
        if !is_rough {
            self.await_until(self.now() + TO_CONVERGE, Self::is_restored)?;
        }
        self.round(length)?;
        self.await_until(self.now() + TO_CONVERGE, Self::is_restored)?;
        self.resume_jobs(cut)
    }

    /// Nodes crash meanwhile. The nemesis takes aim by the ledgers' members and the ranges, and so comes later.
    fn await_founding(&mut self) -> Result<(), Failure> {
        let calm_from = self.now() + self.random.millis(0..2000);
        self.await_until(self.now() + TO_REPAIR, |this| {
            if this.now() < calm_from && this.random.one_in(3) {
                this.cluster.cut_power(this.random.below(this.cluster.nodes.len()));
            }
            let map = this.cluster.map();
            let is_founded = !map.ranges.is_empty() && map.ledgers.iter().all(|epoch| epoch.number > 0);
            if is_founded {
                Ok(())
            } else {
                Err("the restored cluster has no ranges, or a ledger has no members".into())
            }
        })?;
        // No ledger may be left to restarted members alone, as the round may destroy one of them.
        self.wait(Duration::from_secs(1));
        Ok(())
    }

    fn is_restored(&mut self) -> Result<(), String> {
        self.cluster
            .map()
            .restoring
            .map_or_else(|| self.is_settled(), |_| Err("the restore does not end".into()))
    }

    /// The map must call its import done just if the cut has that, and otherwise leave room for the next.
    fn check_restored_import(&self) -> Result<(), Failure> {
        let Some(import) = self.cluster.map().import else { return Ok(()) };
        let is_kept = self.cluster.history.borrow().imports.iter().any(|it| it.id == Some(import.id));
        match (import.phase, is_kept) {
            (Phase::Done(_), true) | (Phase::Aborted, false) => Ok(()),
            (phase, _) => {
                Err(failure(format!("an import is {phase:?}, and whether the cut has it is {is_kept}")))
            }
        }
    }
}
