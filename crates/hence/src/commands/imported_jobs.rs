//! Lets an import have lines of jobs and timers only if its app has no job. See [`hence_jobs::imports`].
//!
//! No batch with such a line is sent before the check, as a command that resumes does not parse what the stores have.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;
use hence_causal::{LedgerId, Time};
use hence_jobs::Hidden;
use hence_store::import::{BadLine, Batch, Schema};

use super::export_date::{LEDGERS_HEAR_WITHIN, await_ledgers};
use crate::cluster::Cluster;
use crate::terminal::wait;

const REFUSAL: &str = "it could replace the app's own jobs. The families $jobs, $failed and $timers go only into an app \
    that uses them, is stopped by `hence scale APP --max 0`, and has no job that waits or has failed. Stop it, use a new \
    app, or leave those lines out";

/// Parsers ask for the check, and the command makes it.
#[derive(Default)]
pub struct JobsCheck {
    is_wanted: AtomicBool,
    has_passed: OnceLock<bool>,
}

impl JobsCheck {
    /// Blocks at a line of jobs or timers until the check has been made.
    pub fn parse(&self, text: &[u8], schema: &Schema) -> Result<Batch, BadLine> {
        let mut without_jobs = schema.clone();
        Hidden::ALL.iter().for_each(|hidden| without_jobs.refuse(hidden.name(), REFUSAL));
        match Batch::parse(text, &without_jobs) {
            Err(bad) if bad.why == REFUSAL && self.passes() => Batch::parse(text, schema),
            parsed => parsed,
        }
    }

    fn passes(&self) -> bool {
        self.is_wanted.store(true, SeqCst);
        *self.has_passed.wait()
    }

    pub fn make_if_wanted(&self, cluster: &Cluster, app: &str) -> Result<()> {
        if self.is_wanted.load(SeqCst) && self.has_passed.get().is_none() {
            _ = self.has_passed.set(can_lose_no_job(cluster, app)?);
        }
        Ok(())
    }
}

fn can_lose_no_job(cluster: &Cluster, app: &str) -> Result<bool> {
    let map = cluster.status()?.map;
    if hence_jobs::imports::with_jobs(&map).is_none_or(|import| import.app != app) {
        return Ok(false);
    }
    const ACTIVITY: &str = "Checking that the app has no jobs";
    await_ledgers(ACTIVITY, map.version, cluster)?;
    // Whatever a ledger took before it heard is stamped below an empty record that it saves now.
    let mut status = cluster.status()?;
    let mut saved = Time::ZERO;
    for ledger in 0..map.ledgers.len() as LedgerId {
        saved = saved.max(super::lost::append(cluster, ledger, Vec::new(), status.frontier)?);
    }
    wait(ACTIVITY, LEDGERS_HEAR_WITHIN, || {
        status = cluster.status()?;
        Ok((status.frontier < saved).then(|| "the frontier is behind".into()))
    })?;
    Ok(!super::jobs::has_any(cluster, status, app)?)
}
