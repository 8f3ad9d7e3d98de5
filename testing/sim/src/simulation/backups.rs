//! What is demanded of the backup after each round, and two trials of it in a cluster that is whole.

use std::sync::Arc;
use std::time::Duration;

use hence_backup::format::{BackupId, Commit, Object};
use hence_backup::{Backup, Error};
use hence_causal::Time;
use hence_lattice::Span;
use hence_store::Verify;
use hence_wire::message::admin::Status;

use super::restores::rebuild;
use super::{Simulation, TO_CONVERGE, TO_REPAIR};
use crate::cluster::Condition;
use crate::{Failure, check};

const CUTS_TO_CHECK: usize = 12;
const OUTAGE: Duration = Duration::from_secs(6);
/// By then every writer has heard of a change to the map, and one has had its turn.
const TO_NOTICE: Duration = Duration::from_secs(3);

fn failure(why: impl ToString) -> Failure {
    Failure::new("backup", why.to_string())
}

impl Simulation {
    pub(super) fn open_backup(&self) -> Result<Backup, Error> {
        Backup::open(Arc::new(self.cluster.backup_folder.files.clone()))
    }

    /// The backup must come to hold all that anyone has seen, and be whole wherever it is cut.
    pub(super) fn check_backup(&mut self) -> Result<(), Failure> {
        if self.plan.backup.is_none() {
            return Ok(());
        }
        if self.cluster.map().backup.is_none() {
            self.cluster.start_backup();
        }
        let times = Vec::from_iter(self.cluster.history.borrow().records.keys().map(|stamp| stamp.time()));
        let needed = times.last().copied().unwrap_or_default();
        self.await_until(self.now() + TO_REPAIR, |this| {
            let latest =
                this.open_backup().and_then(|it| it.window()).map_err(|it| it.to_string())?.latest.time;
            if latest >= needed {
                Ok(())
            } else {
                Err(format!("the backup is at {latest:?}, below {needed:?}"))
            }
        })?;
        let backup = self.open_backup().map_err(failure)?;
        let earliest = backup.window().map_err(failure)?.earliest.time;
        let mut cuts = Vec::from_iter(times.into_iter().filter(|&time| time > earliest));
        self.random.shuffle(&mut cuts);
        cuts.truncate(CUTS_TO_CHECK);
        cuts.iter_mut().for_each(|cut| cut.0 -= self.random.within(0..2));
        check::backup(&backup, &cuts, &self.cluster.deployed_code(), &self.cluster.history.borrow())
            .map_err(failure)
    }

    /// Does what `hence backup verify` does. Stores that are on the move, or past the cut, give no verdict.
    fn compare_backup(&mut self) -> Result<(), Failure> {
        let Ok(status) = self.status() else { return Ok(()) };
        let backup = self.open_backup().map_err(failure)?;
        let cut = backup.window().map_err(failure)?.latest.time;
        let rows = rebuild(&backup.plan(cut, &Span::ALL.into()).map_err(failure)?).map_err(failure)?;
        let (rebuilt, ranges) = (rows.digest(cut).map_err(failure)?, status.map.ranges.len());
        let found = self
            .consult(Verify::new(Status { frontier: cut, ..status }), Verify::outcome)
            .map_err(failure)?;
        if (found.snapshot, found.ranges) == (cut, ranges)
            && (found.sum, found.keys) != (rebuilt.sum, rebuilt.keys)
        {
            return Err(failure(format!("at {cut:?} it gives {rebuilt:?}, and the stores have {found:?}")));
        }
        Ok(())
    }

    /// Both need the ledgers to remember more than a few seconds.
    pub(super) fn try_backup(&mut self) -> Result<(), Failure> {
        let Some((target, _)) = self.plan.backup.clone() else { return Ok(()) };
        self.compare_backup()?;
        if self.plan.habits.keys_expire || target.hold_bytes == 0 {
            return Ok(());
        }
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.check_backup()?;
        if self.plan.disk_bytes.is_none() {
            self.outlast_an_outage()?;
        }
        self.refuse_another_history(BackupId(target.label))?;
        self.try_scan()
    }

    /// While its storage is away, the cluster serves, and the ledgers hold their log. So no moment is lost to the backup.
    fn outlast_an_outage(&mut self) -> Result<(), Failure> {
        self.cluster.backup_folder.set(Condition::Unmounted);
        self.workload.start(self.now());
        self.pass(OUTAGE);
        self.workload.stop();
        self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        self.await_until(self.now() + TO_CONVERGE, |this| this.audit().map(drop))?;
        let head = self.open_backup().map_err(failure)?.head().time;
        self.cluster.backup_folder.set(Condition::Sound);
        self.check_backup()?;
        match self.open_backup().and_then(|backup| backup.plan(Time(head.0 + 1), &Span::ALL.into())) {
            Err(Error::Gap { .. }) => Err(failure("a short outage of its storage has left a gap")),
            _ => Ok(()),
        }
    }

    /// A commit is forged, in which a log ends otherwise than its ledger's did then. Nothing may follow it.
    fn refuse_another_history(&mut self, id: BackupId) -> Result<(), Failure> {
        self.cluster.stop_backup();
        self.await_until(self.now() + TO_CONVERGE, |this| match this.cluster.map().backup {
            Some(_) => Err("the backup does not stop".into()),
            None => Ok(()),
        })?;
        self.wait(TO_NOTICE);
        let files = self.cluster.backup_folder.files.clone();
        let honest = files.objects().clone();
        let (name, bytes) =
            honest.iter().rfind(|(name, _)| name.starts_with(Commit::FOLDER)).expect("it has a window");
        let (last, link) = Commit::unseal(bytes, Some(id), name).map_err(failure)?;
        let mut forged = Commit { number: last.number + 1, previous: Some(link), ..last };
        let ledger = self.random.below(forged.ledgers.len());
        let entry = &mut forged.ledgers[ledger].last_entry;
        // To move an entry to the window's end forges nothing if it is there already.
        let earlier = entry.filter(|time| self.random.one_in(2) || *time == forged.end.time);
        *entry = Some(earlier.map_or(forged.end.time, |time| Time(time.0 - 1)));
        let forged = forged.seal_as(id, Commit::name(forged.number));
        files.objects().insert(forged.link.name, forged.bytes);
        let commits = || files.objects().keys().rfind(|name| name.starts_with(Commit::FOLDER)).cloned();
        let before = (commits(), self.open_backup().map_err(failure)?.head());

        self.cluster.start_backup();
        self.wait(TO_NOTICE);
        if (commits(), self.open_backup().map_err(failure)?.head()) != before {
            return Err(failure("it goes on from a history that the cluster does not have"));
        }
        files.objects().remove(&before.0.expect("the forged one is there"));
        self.check_backup()
    }
}
