//! Going through some families' keys at a snapshot that has every write so far.

use anyhow::{Result, ensure};
use hence_causal::Time;
use hence_store::{Page, Scan, ScanFailure};
use hence_wire::message::admin::Status;
use hence_wire::message::survey::Selection;

use super::export_date::LEDGERS_HEAR_WITHIN;
use super::lost::append;
use crate::cluster::{Cluster, in_parallel};
use crate::terminal::wait;

const MAX_TRIES: usize = 3;
/// Time for controllers to notice a store that has failed or returned.
const BETWEEN_TRIES: std::time::Duration = std::time::Duration::from_secs(2);

/// The stores could not give a snapshot, though they may give a later one.
#[derive(Debug, thiserror::Error)]
#[error("{0}; see `hence status`")]
struct Interrupted(ScanFailure);

/// A status whose frontier is past all that any ledger has taken, as that is stamped below an empty record which it saves now.
pub fn status_after_all_writes(cluster: &Cluster) -> Result<Status> {
    let mut status = cluster.status()?;
    let ledgers = Vec::from_iter(0..status.map.followed_ledgers());
    let times = in_parallel(&ledgers, |&ledger| append(cluster, ledger, Vec::new(), status.frontier));
    let saved = times.into_iter().try_fold(Time::ZERO, |latest, time| time.map(|time| latest.max(time)))?;
    wait("Catching up", LEDGERS_HEAR_WITHIN, || {
        status = cluster.status()?;
        Ok((status.frontier < saved).then(|| "the frontier is behind".into()))
    })?;
    Ok(status)
}

/// Refuses a status whose frontier is no snapshot of the cluster's data. Stores would find every key empty there.
pub fn check_snapshot(status: &Status) -> Result<()> {
    ensure!(status.map.restoring.is_none(), "the cluster's restore has not finished");
    ensure!(
        status.frontier > Time::ZERO,
        "some ledger has not served since the controllers started; see `hence status`"
    );
    Ok(())
}

/// Has `take` take each page, at the frontier of `status`.
pub fn scan(
    cluster: &Cluster,
    status: &Status,
    selection: Selection,
    mut take: impl FnMut(Page) -> Result<()>,
) -> Result<()> {
    check_snapshot(status)?;
    let outcome = |scan: &mut Scan| match scan.take_pages().into_iter().try_for_each(&mut take) {
        Ok(()) => scan.outcome().map(|outcome| Ok(outcome.map_err(Interrupted)?)),
        Err(error) => Some(Err(error)),
    };
    cluster.run_with(|_| Scan::new(status, selection), outcome)?
}

/// Begins `work` again if stores fail its scan. It does so for every restart of a store, but only a few times if no store can give a range.
pub fn with_retries<T>(mut work: impl FnMut() -> Result<T>) -> Result<T> {
    let mut failures_in_a_row = 0;
    loop {
        let outcome = work();
        let Some(Interrupted(why)) = outcome.as_ref().err().and_then(|error| error.downcast_ref()) else {
            return outcome;
        };
        failures_in_a_row = if let ScanFailure::Outlived(_) = why { 0 } else { failures_in_a_row + 1 };
        if failures_in_a_row == MAX_TRIES {
            return outcome;
        }
        eprintln!("Beginning again, as {why}");
        std::thread::sleep(BETWEEN_TRIES);
    }
}
