//! `hence each`: lists a family's ids, schedules a job for each, and waits for those. See [`hence_jobs::each`].

use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_jobs::queue::Field;
use hence_jobs::{Hidden, MAX_JOBS_A_REQUEST, each, steps};
use hence_lattice::{Family, Text};
use hence_wire::map::{COMPUTED_GUARD, Map};
use hence_wire::message::admin::Edit;
use hence_wire::message::dispatch::{Action, Progress, Step};
use hence_wire::message::survey::Selection;

use super::jobs::Reader;
use super::scans::{scan, status_after_all_writes, with_retries};
use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, spinner, wait};

/// For one batch to be saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(300);

/// Runs a mutation once for each id of a family, as jobs, and waits until all have run
///
/// If it is interrupted, the jobs that it has scheduled still run. To run it again begins afresh.
#[derive(clap::Args)]
pub struct Each {
    app: String,
    family: String,
    /// It gets {"id": ID}
    function: String,
}

impl Each {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let family = self.check(&cluster.status()?.map)?;
        let (ids, walk) = (with_retries(|| list(cluster, family))?, u64::from_le_bytes(crate::random()));
        cluster.edit(Edit::UseJobs { app: self.app.as_str().into() })?;
        let mut reader = Reader { cluster, status: cluster.status()?, app: &self.app };
        let count =
            self.schedule(&mut reader, walk, ids).context("only some of its jobs may have been scheduled")?;
        let (mut scheduled, mut failed) = (None, 0);
        wait(&format!("Running {count} jobs"), Duration::MAX, || {
            let mut look = || {
                reader.status =
                    if scheduled.is_some() { cluster.status() } else { status_after_all_writes(cluster) }?;
                ensure!(
                    reader.status.frontier >= *scheduled.get_or_insert(reader.status.frontier),
                    "the frontier is behind"
                );
                ensure!(!is_any_left(&reader, walk)?, "some are left");
                count_failed(&reader, walk).map(|count| failed = count)
            };
            let obstacle = look().err().map(|why| why.to_string());
            app_named(&reader.status.map, &self.app).map(|_| obstacle)
        })?;
        ensure!(failed == 0, "{failed} of {count} jobs have failed: see `hence jobs {} --failed`", self.app);
        print(format!("Ran {} for {count} ids of {}", self.function, self.family));
        Ok(())
    }

    fn check(&self, map: &Map) -> Result<Family> {
        let Each { app: name, family, function } = self;
        let app = app_named(map, name)?;
        let declared = app.manifest.families.get(family.as_str()).filter(|_| !Hidden::has_name(family));
        let declared = declared
            .with_context(|| format!("there is no family {family}; `hence state {name}` lists them"))?;
        let mutation = app.manifest.functions.get(function.as_str()).filter(|it| it.mutation);
        let mutation = mutation.with_context(|| format!("{name} has no mutation named {function}"))?;
        if let Some(guard) = mutation.guard.as_deref().filter(|it| !["id", COMPUTED_GUARD].contains(it)) {
            bail!(
                "{function} guards on {guard:?}, but these jobs have only {{ id }} and no user, so they would not take \
                 turns with the app's edits. Export it under a new name, with guard: {{ name: {guard:?}, value: \
                 ({{ id }}) => id }}, or whichever value the edits of that id have"
            );
        }
        ensure!(!app.jobs_paused && app.scale.max > 0, "{name} is stopped, or its jobs are paused");
        Ok(Family::new(map.namespace(name), family, declared.kind))
    }

    /// Returns how many ids there were.
    fn schedule(&self, reader: &mut Reader, walk: u64, ids: File) -> Result<usize> {
        let (mut ids, mut count) =
            (serde_json::Deserializer::from_reader(BufReader::new(ids)).into_iter(), 0);
        for number in 0.. {
            let batch = ids.by_ref().take(MAX_JOBS_A_REQUEST).collect::<Result<Vec<Text>, _>>()?;
            if batch.is_empty() {
                break;
            }
            let step = Step {
                action: Action::Each { walk },
                number,
                progress: Progress::default(),
                starter: 0,
                may_be_first: false,
            };
            let order = reader.order(each::batch(&self.function, &batch), step);
            wait(&format!("Scheduling job {count}"), SAVE_TIMEOUT, || {
                let saved = reader.cluster.status().and_then(|status| {
                    reader.status = status;
                    reader.submit(&order)
                });
                Ok(saved.err().map(|why| why.to_string()))
            })?;
            count += batch.len();
        }
        Ok(count)
    }
}

/// The ids that a family has at one snapshot, as JSON strings in a temporary file.
fn list(cluster: &Cluster, family: Family) -> Result<File> {
    let (status, _progress) = (status_after_all_writes(cluster)?, spinner("Listing the ids"));
    let mut file = BufWriter::new(tempfile::tempfile()?);
    scan(cluster, &status, Selection::keys_of([family]), |page| {
        let mut keys = page.keys()?.into_iter().filter(|key| key.family == family);
        Ok(keys.try_for_each(|key| serde_json::to_writer(&mut file, &key.id))?)
    })?;
    let mut file = file.into_inner()?;
    file.rewind()?;
    Ok(file)
}

fn is_any_left(reader: &Reader, walk: u64) -> Result<bool> {
    let (horizon, mut is_found) =
        (hence_net::wall().max(reader.status.frontier).as_millis() + steps::MAX_PAUSE, false);
    let mut buckets = reader.sizes(Hidden::Jobs)?;
    buckets.retain(|(bucket, _)| !bucket.has_expiries());
    reader.scan(Hidden::Jobs, &buckets, |bucket, name, _| {
        let field = Field::parse(name).unwrap_or_default();
        is_found |= each::is_of_walk(field.job, walk);
        !is_found && (!bucket.is_timed() || field.at < horizon)
    })?;
    Ok(is_found)
}

fn count_failed(reader: &Reader, walk: u64) -> Result<usize> {
    let mut count = 0;
    reader.scan(Hidden::Failed, &reader.sizes(Hidden::Failed)?, |_, id, _| {
        count += usize::from(id.parse().is_ok_and(|job| each::is_of_walk(job, walk)));
        true
    })?;
    Ok(count)
}
