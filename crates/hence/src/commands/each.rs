//! `hence each`: lists a family's ids, schedules a job for each, and waits for those. See [`hence_jobs::each`].

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_jobs::each::Note;
use hence_jobs::queue::Field;
use hence_jobs::{Hidden, MAX_JOBS_A_REQUEST, each, steps};
use hence_lattice::{Family, Selector, Text, Value};
use hence_wire::map::{COMPUTED_GUARD, Map};
use hence_wire::message::admin::Edit;
use hence_wire::message::dispatch::{Action, Progress, Step};
use hence_wire::message::read::Want;
use hence_wire::message::survey::Selection;
use itertools::Itertools;

use super::jobs::Reader;
use super::scans::{scan, status_after_all_writes, with_retries};
use super::state::look_up;
use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, spinner, wait};

/// For one batch to be saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(300);

/// Runs a mutation once for each id of a family, as jobs, and waits until all have run
///
/// If it is interrupted, the jobs that it has scheduled still run. Run it again to finish the rest.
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
        cluster.edit(Edit::UseJobs { app: self.app.as_str().into() })?;
        let mut reader = Reader { cluster, status: status_after_all_writes(cluster)?, app: &self.app };
        let mut note = Note::first(&self.family, &self.function);
        note = read_note(&reader, &note)?.unwrap_or(note);
        if note.has_ended {
            note = note.successor();
        } else if note.steps > 0 {
            eprintln!("Going on with an unfinished run, which has scheduled {} jobs", note.jobs);
        }
        let (ids, walk) = (with_retries(|| list(cluster, family))?, note.walk());
        self.schedule(&mut reader, &mut note, ids)
            .context("some jobs may not be scheduled yet: run this again")?;
        let count = note.jobs;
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
        while !note.has_ended {
            self.take_step(&mut reader, &mut note, &[])?;
        }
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

    fn schedule(&self, reader: &mut Reader, note: &mut Note, ids: Vec<File>) -> Result<()> {
        let read = |file| serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter::<Text>();
        let mut ids = ids.into_iter().map(read).kmerge_by(|one, other| {
            one.as_deref().ok().map(each::order) < other.as_deref().ok().map(each::order)
        });
        loop {
            let mut batch = ids.by_ref().take(MAX_JOBS_A_REQUEST).collect::<Result<Vec<_>, _>>()?;
            if batch.is_empty() {
                return Ok(());
            }
            while !note.has_ended
                && let Some(first) = batch.iter().position(|id| !note.has_passed(id))
            {
                batch.drain(..first);
                self.take_step(reader, note, &batch)?;
            }
        }
    }

    /// Moves the note on, by a step for these ids or else by those of another command.
    fn take_step(&self, reader: &mut Reader, note: &mut Note, ids: &[Text]) -> Result<()> {
        let step = Step {
            action: Action::Each { walk: note.walk() },
            number: note.steps,
            progress: Progress::default(),
            starter: 0,
            may_be_first: false,
        };
        let (task, mut next) = (each::batch(&self.function, ids, note), note.after(ids));
        wait(&format!("Scheduling job {}", note.jobs), SAVE_TIMEOUT, || {
            let mut take = || {
                reader.status = reader.cluster.status()?;
                match read_note(reader, note)?.filter(|saved| saved.is_after(note)) {
                    Some(saved) => next = saved,
                    None => _ = reader.submit(&reader.order(task.clone(), step))?,
                }
                anyhow::Ok(())
            };
            Ok(take().err().map(|why| why.to_string()))
        })?;
        ensure!(next.walk() == note.walk(), "another command has finished this run, and begun the next");
        *note = next;
        Ok(())
    }
}

/// What is saved in the place of a note.
fn read_note(reader: &Reader, note: &Note) -> Result<Option<Note>> {
    let want = Want { key: note.key(reader.status.map.namespace(reader.app)), selector: Selector::Whole };
    match look_up(reader.cluster, &reader.status, vec![want])?.pop() {
        Some(Value::Register(Some(json))) => Ok(Some(serde_json::from_str(&json)?)),
        _ => Ok(None),
    }
}

/// The ids that a family has at one snapshot, as JSON strings in temporary files. Each has its own in order.
fn list(cluster: &Cluster, family: Family) -> Result<Vec<File>> {
    let (status, _progress) = (status_after_all_writes(cluster)?, spinner("Listing the ids"));
    let mut files = BTreeMap::new();
    scan(cluster, &status, Selection::keys_of([family]), |page| {
        let file = match files.entry(page.stream) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(BufWriter::new(tempfile::tempfile()?)),
        };
        let keys = page.keys()?.into_iter().filter(|key| key.family == family);
        let mut keys = keys.sorted_by(|one, other| each::order(&one.id).cmp(&each::order(&other.id)));
        Ok(keys.try_for_each(|key| serde_json::to_writer(&mut *file, &key.id))?)
    })?;
    let rewound = |file: BufWriter<File>| {
        let mut file = file.into_inner()?;
        file.rewind()?;
        Ok(file)
    };
    files.into_values().map(rewound).collect()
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
