//! The scan that `hence export` makes, under load and while stores die. The backup says what it must give.

use std::time::Duration;

use hence_lattice::Span;
use hence_store::Scan;
use hence_wire::map::Role;
use hence_wire::message::survey::{Digest, Selection};

use super::restores::rebuild;
use super::{Simulation, TO_CONVERGE, TO_REPAIR};
use crate::Failure;

const LOOK_EVERY: Duration = Duration::from_millis(1);

fn failure(why: impl ToString) -> Failure {
    Failure::new("export", why.to_string())
}

impl Simulation {
    pub(super) fn try_scan(&mut self) -> Result<(), Failure> {
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.workload.start(self.now());
        let warming = self.random.millis(0..300);
        self.pass(warming);
        let status = self.status().map_err(failure)?;
        let scanned = self.scan_and_cut_off(Scan::new(&status, Selection::ALL));
        self.workload.stop();
        self.await_until(self.now() + TO_REPAIR, |this| {
            let is_there = this.open_backup().is_ok_and(|backup| backup.head().time >= status.frontier);
            if is_there { Ok(()) } else { Err("the backup is behind".into()) }
        })?;
        // A scan may fail, as when a range has just moved, and its snapshot may have left the backup's window.
        let plan = self.copy_backup()?.plan(status.frontier, &Span::ALL.into());
        if let (Some(scanned), Ok(plan)) = (scanned, plan) {
            let rebuilt = rebuild(&plan).map_err(failure)?.digest(status.frontier).map_err(failure)?;
            if scanned != rebuilt {
                return Err(failure(format!("a scan gives {scanned:?}, and the backup {rebuilt:?}")));
            }
        }
        self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        self.await_until(self.now() + TO_CONVERGE, |this| this.audit().map(drop))
    }

    /// Adds up a scan's rows. After its first pages, its connections to two stores break.
    fn scan_and_cut_off(&mut self, scan: Scan) -> Option<Digest> {
        let host = self.cluster.world.add_host("export");
        self.cluster.world.start(host, host.address(1), scan);
        let (mut digest, mut victims) = (Digest::default(), self.cluster.nodes_with(Role::Store));
        self.random.shuffle(&mut victims);
        victims.truncate(2);
        loop {
            self.pass(LOOK_EVERY);
            let look = |scan: &mut Scan, _: &mut dyn hence_wire::Io| (scan.take_pages(), scan.outcome());
            let (pages, outcome) = self.cluster.world.drive(host.address(1), look)?;
            pages.iter().for_each(|page| page.add_to(&mut digest).expect("the scan has read it"));
            if let Some(outcome) = outcome {
                self.cluster.world.kill(host);
                return outcome.ok().map(|()| digest);
            }
            if let Some(victim) = victims.pop_if(|_| !pages.is_empty()) {
                self.cluster.world.break_connections(host, self.cluster.nodes[victim].host);
            }
        }
    }
}
