//! Keeps an import of jobs from dropping an app's own, or from bringing back one that has run. An import replaces whole
//! ids, and unrelated jobs share one.
//!
//! Invariant: **no ledger that has heard of an import with an app's hidden families saves a write to them until it is
//! over,** but for the removal of old expiries. So if they hold no job once every ledger has heard, they hold none when it takes effect. The import's command
//! checks that before it sends a line of theirs.
//!
//! Invariant: **an app has a [`mark`] from the first step of any of its jobs on.** A job that is done leaves no other
//! trace, so an app with a mark takes no jobs from an import.

use std::collections::BTreeMap;

use hence_lattice::{Family, Json, Key, Kind, MAX_JSON_DEPTH, Op, Text, Write};
use hence_wire::import::Import;
use hence_wire::map::{App, Declaration, Map};
use serde::de::IgnoredAny;
use uuid::Uuid;

use crate::outgoing::Exchange;
use crate::queue::{Bucket, Field, Stored};
use crate::{Hidden, old_expiries};

/// More than any job takes, and far from an overflow.
const MAX_STEPS: u64 = u32::MAX as u64;

/// A max that has a value once the app has run a job. No manifest has its family, so it is neither exported nor imported.
pub fn mark(app: &str) -> Key {
    Key { family: Family::new(app, Hidden::Jobs.name(), Kind::Max), id: "$ran".into() }
}

/// A max with the time of the last import into the app that was known by this `sign`. It has the family of the [`mark`].
pub fn past_import(app: &str, sign: &str) -> Key {
    Key { id: format!("$import/{}", blake3::hash(sign.as_bytes())).into(), ..mark(app) }
}

pub(crate) fn write_mark(app: &str) -> Write {
    let Key { family, id } = mark(app);
    Write { family, op: Op::Raise(1.0), ids: [id].into() }
}

/// The families that an import may name. The hidden ones are left out unless the app is stopped, so that its jobs go on.
pub fn families_of(app: &App) -> BTreeMap<Text, Declaration> {
    let mut families = app.manifest.families.clone();
    families.retain(|name, _| !Hidden::has_name(name) && !hence_wire::index::is_reserved(name));
    if app.scale.max == 0 {
        families.extend(Hidden::ALL.map(Hidden::declaration));
    }
    families
}

/// The import under way, if it may name its app's hidden families.
pub fn with_jobs(map: &Map) -> Option<&Import> {
    let has_jobs = |import: &Import| Hidden::ALL.iter().any(|it| import.families.contains_key(it.name()));
    map.import.as_ref().filter(|import| !import.is_over() && has_jobs(import))
}

/// Whether a ledger must put these writes off until an import is over.
pub fn must_wait(writes: &[Write], map: &Map) -> bool {
    with_jobs(map).is_some_and(|import| {
        let hidden = Hidden::ALL.map(|hidden| hidden.family(map.namespace(&import.app)));
        let is_conversion =
            |op: &Op| matches!(op, Op::AssignField(_, None) | Op::Clear) && old_expiries::hold_up_import(map);
        writes.iter().any(|write| hidden.contains(&write.family) && !is_conversion(&write.op))
    })
}

/// Refuses a field of `$jobs` that no request could have written. A step removes only the field that its job should have.
/// It also refuses a job that `app` could not run or send, as that would use up its tries.
pub fn check_waiting(app: &App, id: &str, name: &str, json: &str) -> Result<(), String> {
    if Bucket::with_id(id).is_none() {
        return old_expiries::check(id, name, json);
    }
    let field = Field::parse(name).filter(|field| field.to_string() == name && field.step <= MAX_STEPS);
    let field = field.ok_or_else(|| {
        format!("{name:.80} is no job's name: that is a date of 16 digits, a lower-case UUID and a step, with / between")
    })?;
    let Stored { task, .. } = check_job(id, field.job, &[false, true], json)?;
    let (job, exchange) = (field.job, Exchange::of(&task.function, &task.arguments));
    if let Some(Err(why)) = exchange.as_ref().map(|it| it.request.prepare(&app.secrets, &app.origins)) {
        return Err(format!("the job {job} has a request to send, but {why}"));
    }
    let is_known = |name: &Text| {
        hence_wire::index::is_reserved(name)
            || app.manifest.functions.get(app.present_name(name)).is_some_and(|it| it.mutation)
    };
    match exchange.map_or(Some(task.function), |it| it.then.map(|(function, _)| function)) {
        Some(name) if !is_known(&name) => Err(format!(
            "the job {job} needs a mutation named {name:?}. If that was renamed, deploy it under both names first"
        )),
        _ => Ok(()),
    }
}

/// The same for a field of `$failed`.
pub fn check_failed(id: &str, name: &str, json: &str) -> Result<(), String> {
    let job = name.parse().ok().filter(|job: &Uuid| job.to_string() == name);
    let job = job.ok_or_else(|| format!("{name:.80} is no failed job's name: that is a lower-case UUID"))?;
    let failure = check_job(id, job, &[false], json)?.failure.filter(|it| it.steps <= MAX_STEPS);
    failure.map(drop).ok_or_else(|| format!("the job {job} does not say how it failed"))
}

fn check_job(id: &str, job: Uuid, timed: &[bool], json: &str) -> Result<Stored, String> {
    if timed.iter().all(|&is_timed| Bucket::of(job, is_timed).id() != id) {
        return Err(format!("the job {job} does not belong under the id {id}"));
    }
    let stored: Stored = serde_json::from_str(json).map_err(|error| format!("{job} is no job: {error}"))?;
    let claims = stored.task.user.as_ref().map(|user| &user.claims);
    let is_sound =
        |json: &Json| Json::depth(json) <= MAX_JSON_DEPTH && serde_json::from_str::<IgnoredAny>(json).is_ok();
    if !claims.into_iter().chain([&stored.task.arguments]).all(is_sound) {
        return Err(format!(
            "the arguments and claims of the job {job} must be JSON, nested at most {MAX_JSON_DEPTH} deep"
        ));
    }
    Ok(stored)
}
