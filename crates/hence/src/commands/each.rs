//! `hence each`: lists a family's ids, schedules a job for each, and waits for those. See [`hence_jobs::each`].

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_jobs::each::Note;
use hence_jobs::queue::{Bucket, Field};
use hence_jobs::{Hidden, MAX_JOBS_A_REQUEST, each};
use hence_lattice::{Family, Key, Selector, Text, Value};
use hence_wire::map::{COMPUTED_GUARD, Map};
use hence_wire::message::admin::Edit;
use hence_wire::message::dispatch::{Action, Progress, Step};
use hence_wire::message::read::Want;
use hence_wire::message::survey::Selection;
use uuid::Uuid;

use super::jobs::Reader;
use super::scans::{scan, status_after_all_writes, with_retries};
use super::state::look_up;
use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, spinner, wait};

/// For one batch to be saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(300);
/// How many steps' marks are read at once from each key of a log.
const LOG_PAGE: u32 = 2;

/// How many pairs of buckets are searched at one snapshot, which must outlast that.
const PAIRS_AT_ONCE: usize = 256;

/// Stand for the ids that a walk has scheduled.
type Marks = BTreeSet<Uuid>;

#[derive(Debug, thiserror::Error)]
#[error("another command has finished this run")]
struct Overtaken;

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
        let mut note = Note::first(&self.family, family.kind(), &self.function);
        note = read_note(&reader, &note)?.unwrap_or(note);
        if note.has_ended {
            note = note.successor();
        }
        let mut marks = read_log(&reader, note.log(0..))?;
        if !marks.is_empty() {
            eprintln!("Going on with an unfinished run, which has scheduled {} jobs", marks.len());
        }
        let (ids, is_own) = (with_retries(|| list(cluster, family))?, note.test_of_jobs());
        self.schedule(&mut reader, &mut note, &mut marks, ids).map_err(|error| {
            match error.is::<Overtaken>() {
                true => error,
                false => error.context("some jobs may not be scheduled yet: run this again"),
            }
        })?;
        let count = marks.len();
        let (mut scheduled, mut search) = (None, Search::default());
        wait(&format!("Running {count} jobs"), Duration::MAX, || {
            let mut look = || {
                reader.status =
                    if scheduled.is_some() { cluster.status() } else { status_after_all_writes(cluster) }?;
                let least = *scheduled.get_or_insert(reader.status.frontier);
                ensure!(reader.status.frontier >= least, "the frontier is behind");
                let is_any_left = search.is_any_left(&mut reader, &is_own);
                scheduled = Some(reader.status.frontier);
                ensure!(!is_any_left?, "some are left");
                Ok(())
            };
            let obstacle = look().err().map(|why| why.to_string());
            app_named(&reader.status.map, &self.app).map(|_| obstacle)
        })?;
        let failed = search.failed;
        ensure!(failed == 0, "{failed} of {count} jobs have failed: see `hence jobs {} --failed`", self.app);
        print(format!("Ran {} for {count} ids of {}", self.function, self.family));
        while !note.has_ended {
            self.take_step(&mut reader, &mut note, &mut marks, &[])?;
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

    /// Adds to the `marks` of the ids that have been scheduled.
    fn schedule(&self, reader: &mut Reader, note: &mut Note, marks: &mut Marks, ids: File) -> Result<()> {
        let mut ids = serde_json::Deserializer::from_reader(BufReader::new(ids)).into_iter::<Text>();
        loop {
            let mut batch = ids.by_ref().take(MAX_JOBS_A_REQUEST).collect::<Result<Vec<_>, _>>()?;
            if batch.is_empty() {
                return Ok(());
            }
            loop {
                batch.retain(|id| !marks.contains(&each::mark(id)));
                if batch.is_empty() {
                    break;
                }
                ensure!(!note.has_ended, Overtaken);
                self.take_step(reader, note, marks, &batch)?;
            }
        }
    }

    /// Moves the note on, by a step for these ids or else by those of another command.
    fn take_step(&self, reader: &mut Reader, note: &mut Note, marks: &mut Marks, ids: &[Text]) -> Result<()> {
        let step = Step {
            action: Action::Each { walk: note.walk() },
            number: note.steps,
            progress: Progress::default(),
            starter: 0,
            may_be_first: false,
        };
        let (task, mut next) = (each::batch(&self.function, ids, note), note.after(ids));
        let mut new = Marks::from_iter(ids.iter().map(|id| each::mark(id)));
        wait(&format!("Scheduling job {}", marks.len()), SAVE_TIMEOUT, || {
            let mut take = || {
                reader.status = reader.cluster.status()?;
                match read_note(reader, note)?.filter(|saved| saved.is_after(note)) {
                    Some(saved) => {
                        (new, next) = (read_log(reader, note.log(note.steps + 1..=saved.steps))?, saved)
                    }
                    None => _ = reader.submit(&reader.order(task.clone(), step))?,
                }
                anyhow::Ok(())
            };
            Ok(take().err().map(|why| why.to_string()))
        })?;
        ensure!(next.walk() == note.walk(), Overtaken);
        marks.extend(new);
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

/// The marks in these keys of a log.
fn read_log(reader: &Reader, ids: BTreeSet<Text>) -> Result<Marks> {
    let (family, mut marks) = (Hidden::Jobs.family(reader.status.map.namespace(reader.app)), Marks::new());
    let mut unread = Vec::from_iter(ids.into_iter().map(|id| (Key { family, id }, None)));
    while !unread.is_empty() {
        // A long log outlasts a snapshot.
        let latest = reader.cluster.status()?;
        let status = if latest.frontier > reader.status.frontier { &latest } else { &reader.status };
        let wants = unread
            .iter()
            .cloned()
            .map(|(key, after)| Want { key, selector: Selector::Page { after, limit: LOG_PAGE } });
        let values = look_up(reader.cluster, status, wants.collect())?;
        for ((key, after), value) in std::mem::take(&mut unread).into_iter().zip(values) {
            let Value::Map(fields) = value else { bail!("a store has answered another question") };
            let page = Vec::from_iter(fields.page(after.as_deref(), LOG_PAGE));
            for (_, json) in &page {
                marks.extend(serde_json::from_str::<Vec<Uuid>>(json)?);
            }
            unread.extend(page.get(LOG_PAGE as usize - 1).map(|&(last, _)| (key, Some(Text::from(last)))));
        }
    }
    Ok(marks)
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

/// Looks for a run's jobs that wait, and counts those that have failed.
///
/// A job stays in its pair of buckets, though a failure or a retry moves it between two families. So a pair is searched in both at
/// one snapshot, and one that has had none waiting need not be searched again.
#[derive(Default)]
struct Search {
    /// `None` until it has begun.
    unsearched: Option<Vec<[Bucket; 2]>>,
    failed: usize,
    has_waited: bool,
}

impl Search {
    fn is_any_left(&mut self, reader: &mut Reader, is_own: impl Fn(Uuid) -> bool) -> Result<bool> {
        let pairs = match &mut self.unsearched {
            Some(pairs) => pairs,
            unknown => {
                let buckets = [reader.sizes(Hidden::Jobs)?, reader.sizes(Hidden::Failed)?].concat();
                let pairs = BTreeSet::from_iter(buckets.into_iter().map(|(bucket, _)| bucket.pair()));
                unknown.insert(Vec::from_iter(pairs))
            }
        };
        while !pairs.is_empty() {
            let (rest, mut is_found, mut failed) = (pairs.len().saturating_sub(PAIRS_AT_ONCE), false, 0);
            let buckets = Vec::from_iter(pairs[rest..].as_flattened().iter().map(|&bucket| (bucket, 0)));
            reader.scan(Hidden::Jobs, &buckets, |_, name, _| {
                is_found |= Field::parse(name).is_some_and(|field| is_own(field.job));
                !is_found
            })?;
            if is_found {
                self.has_waited = true;
                return Ok(true);
            }
            reader.scan(Hidden::Failed, &buckets, |_, id, _| {
                failed += usize::from(id.parse().is_ok_and(&is_own));
                true
            })?;
            self.failed += failed;
            pairs.truncate(rest);
            let latest = reader.cluster.status()?;
            if latest.frontier > reader.status.frontier {
                reader.status = latest;
            }
        }
        // Those that had failed may have been retried since.
        let is_stale = self.failed > 0 && self.has_waited;
        if is_stale {
            *self = Search::default();
        }
        Ok(is_stale)
    }
}
