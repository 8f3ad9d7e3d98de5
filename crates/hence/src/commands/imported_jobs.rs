//! Lets an import have lines of jobs and timers only where none is lost by it, or runs twice. See [`hence_jobs::imports`].
//!
//! No batch with such a line is sent before the check, as a command that resumes does not parse what the stores have.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use hence_jobs::{Hidden, imports, timer};
use hence_lattice::{Family, Key, Selector, Value};
use hence_store::import::{BadLine, Batch, Schema};
use hence_wire::map::App;
use hence_wire::message::admin::{Edit, Status};
use hence_wire::message::read::Want;
use hence_wire::message::survey::Selection;

use super::export_date::await_ledgers;
use super::state::look_up;
use crate::cluster::{Cluster, app_named};

const REFUSAL: &str = "it could replace the app's own jobs. The families $jobs, $failed and $timers go only into an app \
    that is stopped by `hence scale APP --max 0`, and has no job that waits or has failed. Stop it, use a new \
    app, or leave those lines out. But if this import has been made already, nothing is left to do";

const REPEAT: &str = "this app has run jobs, or has data, so it may have run these. Use a new app, or leave out the \
    lines of the families $jobs and $failed. But if this import has been made already, nothing is left to do";

/// What an app that has no job may yet be given.
struct Allowed {
    app: Arc<App>,
    has_run_jobs: bool,
    /// These keep their own states, which know of later runs.
    timers_in_use: Vec<Key>,
}

/// Parsers ask for the check, and the command makes it.
#[derive(Default)]
pub struct JobsCheck {
    is_wanted: AtomicBool,
    has_refused: AtomicBool,
    allowed: OnceLock<Option<Allowed>>,
}

impl JobsCheck {
    /// Blocks at a line of jobs or timers until the check has been made.
    pub fn parse(&self, text: &[u8], schema: &Schema) -> Result<Batch, BadLine> {
        let note =
            |bad: &BadLine| _ = self.has_refused.fetch_or([REFUSAL, REPEAT].contains(&&*bad.why), SeqCst);
        self.parse_allowed(text, schema).inspect_err(note)
    }

    fn parse_allowed(&self, text: &[u8], schema: &Schema) -> Result<Batch, BadLine> {
        let mut without_jobs = schema.clone();
        Hidden::ALL.iter().for_each(|hidden| without_jobs.refuse(hidden.name(), REFUSAL));
        let parsed = Batch::parse(text, &without_jobs);
        let has_jobs = parsed.as_ref().is_err_and(|bad| bad.why == REFUSAL);
        let Some(allowed) = has_jobs.then(|| self.await_check()).flatten() else { return parsed };
        let mut schema = schema.clone();
        schema.kept.clone_from(&allowed.timers_in_use);
        let app = allowed.app.clone();
        let check_waiting =
            move |id: &str, name: &str, json: &str| imports::check_waiting(&app, id, name, json);
        schema.check_fields(Hidden::Jobs.name(), Arc::new(check_waiting));
        schema.check_fields(Hidden::Failed.name(), Arc::new(imports::check_failed));
        if allowed.has_run_jobs {
            [Hidden::Jobs, Hidden::Failed].iter().for_each(|hidden| schema.refuse(hidden.name(), REPEAT));
        }
        Batch::parse(text, &schema)
    }

    pub fn has_refused(&self) -> bool {
        self.has_refused.load(SeqCst)
    }

    fn await_check(&self) -> Option<&Allowed> {
        self.is_wanted.store(true, SeqCst);
        self.allowed.wait().as_ref()
    }

    pub fn make_if_wanted(&self, cluster: &Cluster, app: &str) -> Result<()> {
        if self.is_wanted.load(SeqCst) && self.allowed.get().is_none() {
            _ = self.allowed.set(check(cluster, app)?);
        }
        Ok(())
    }
}

/// `None` if the import could lose a job.
fn check(cluster: &Cluster, app: &str) -> Result<Option<Allowed>> {
    let map = cluster.status()?.map;
    if imports::with_jobs(&map).is_none_or(|import| import.app != app) {
        return Ok(None);
    }
    await_ledgers("Checking that the app has no jobs", map.version, cluster)?;
    let status = super::scans::status_after_all_writes(cluster)?;
    let allowed = read_past_runs(cluster, &status, app)?;
    if super::jobs::has_any(cluster, status, app)? {
        return Ok(None);
    }
    // Its code may run jobs, and schedule none.
    cluster.edit(Edit::UseJobs { app: app.into() })?;
    Ok(Some(allowed))
}

fn read_past_runs(cluster: &Cluster, status: &Status, app: &str) -> Result<Allowed> {
    let known = app_named(&status.map, app)?;
    let functions = &known.manifest.functions;
    let namespace = status.map.namespace(app);
    let key = |function: &str| Key { family: Hidden::Timers.family(namespace), id: function.into() };
    let keys = functions.keys().map(|function| key(function)).chain([imports::mark(namespace)]);
    let mut values =
        look_up(cluster, status, keys.map(|key| Want { key, selector: Selector::Whole }).collect())?;
    let has_run_jobs =
        values.pop() != Some(Value::Max(None)) || may_have_unmarked_runs(cluster, status, app)?;
    let in_use = functions.iter().zip(values).filter_map(|((name, function), state)| {
        let Value::Register(Some(state)) = state else { return None };
        timer::State::parse(&state)?.has_run(function.timer.as_ref()).then(|| key(name))
    });
    Ok(Allowed { app: known.clone().into(), has_run_jobs, timers_in_use: in_use.collect() })
}

/// The first builds with jobs left no mark. Any restart may have been an upgrade, and any restore of their backup.
/// An app with no data is safe even so, as nothing is left of whatever its jobs did.
fn may_have_unmarked_runs(cluster: &Cluster, status: &Status, name: &str) -> Result<bool> {
    if status.map.starts.began_empty() {
        return Ok(false);
    }
    let app = app_named(&status.map, name)?;
    let declared = app.manifest.families.iter().chain(&app.retired.families);
    let families = declared
        .filter(|(family, _)| !Hidden::has_name(family) && !hence_wire::index::is_reserved(family))
        .map(|(family, it)| Family::new(status.map.namespace(name), family, it.kind));
    let (families, mut has_data) = (Vec::from_iter(families), false);
    super::scans::scan(cluster, status, Selection::keys_of(families.iter().copied()), |page| {
        has_data |= page.keys()?.iter().any(|key| families.contains(&key.family));
        Ok(())
    })?;
    Ok(has_data)
}
