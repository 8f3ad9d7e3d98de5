//! `hence indexes`, and what other commands do to keep indexes true. [`hence_wire::index`] has the design.

mod build;
pub mod imports;
pub mod moved_streams;
pub mod resume;
pub mod rewound;
mod unchanged;

use std::sync::Arc;

use anyhow::{Context, Result};
use hence_causal::Time;
use hence_lattice::{Key, Op, Selector, Text, Value, Write};
use hence_wire::index::{self, Change, Index, Phase};
use hence_wire::map::{Manifest, Map};
use hence_wire::message::admin::{Declined, Edit, Status};
use hence_wire::message::append::{Commit, Purpose};
use hence_wire::message::read::Want;

use super::client::has_code;
use super::import::await_barrier;
use super::lost::submit;
use super::scans::status_after_all_writes;
use super::state::look_up;
use crate::cluster::{Cluster, app_named, in_parallel};
use crate::terminal::{print, table};
use build::Build;
pub use unchanged::{changed_by_rollback, keep_unchanged};

const CLOSINGS_AT_ONCE: usize = 32;

/// Lists an app's indexes, and says which are built
#[derive(clap::Args)]
pub struct Indexes {
    app: String,
    /// Builds those that are not, now. A deploy, a rollback and an import do that by themselves
    #[arg(long)]
    build: bool,
}

impl Indexes {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        if self.build {
            build(cluster, &self.app)?.into_iter().for_each(print);
        }
        let status = status_after_all_writes(cluster)?;
        let row = |(name, index): (&Text, &Index)| {
            let state = if is_built(cluster, &status, &self.app, name)? { "built" } else { "not built" };
            Ok(vec![name.to_string(), index.family.to_string(), state.into()])
        };
        table(
            &app_named(&status.map, &self.app)?
                .manifest
                .indexes
                .iter()
                .map(row)
                .collect::<Result<Vec<_>>>()?,
        );
        Ok(())
    }
}

pub fn is_built(cluster: &Cluster, status: &Status, app: &str, name: &Text) -> Result<bool> {
    let Some(&Phase::Open(mark)) = app_named(&status.map, app)?.index_phases.get(name) else {
        return Ok(false);
    };
    Ok(mark_now(cluster, status, app, name)? == Some(mark))
}

/// As the app's data has it.
fn mark_now(cluster: &Cluster, status: &Status, app: &str, name: &Text) -> Result<Option<u64>> {
    let Some(index) = app_named(&status.map, app)?.manifest.indexes.get(name) else { return Ok(None) };
    let want = Want { key: index::mark(status.map.namespace(app), name, index), selector: Selector::Whole };
    Ok(match look_up(cluster, status, vec![want])?[..] {
        [Value::Max(mark)] => mark.map(|it| it as u64),
        _ => None,
    })
}

/// Gives some indexes a phase, if each still has the one beside it.
fn move_on<'a>(
    cluster: &Cluster,
    app: &str,
    indexes: impl IntoIterator<Item = (&'a Text, &'a Index, Option<Phase>)>,
    to: Phase,
) -> Result<Arc<Map>> {
    let change = |(name, index, from): (&Text, &Index, _)| Change {
        name: name.clone(),
        index: index.clone(),
        from,
        to,
    };
    cluster.edit(Edit::Indexes { app: app.into(), changes: indexes.into_iter().map(change).collect() })
}

/// An even mark above all that the index has had. Cluster time never goes back, even in a restore.
fn next_mark(status: &Status, last: Option<Phase>) -> u64 {
    (status.frontier.0.max(last.map_or(0, Phase::mark)) + 1).next_multiple_of(2)
}

fn raise(namespace: &str, name: &str, index: &Index, mark: u64) -> Write {
    let Key { family, id } = index::mark(namespace, name, index);
    Write { family, op: Op::Raise(mark as f64), ids: [id].into() }
}

/// Some indexes of an app, whose records are about to be written without their entries.
struct Closing<'a> {
    cluster: &'a Cluster,
    map: &'a Map,
    app: &'a str,
    /// Each with its phase in that map.
    indexes: Vec<(&'a Text, &'a Index, Option<Phase>)>,
    status: Status,
    mark: u64,
}

impl<'a> Closing<'a> {
    fn of(
        cluster: &'a Cluster,
        map: &'a Map,
        app: &'a str,
        is_chosen: impl Fn(&Text, &Index) -> bool,
    ) -> Result<Self> {
        let (deployed, status) = (app_named(map, app)?, status_after_all_writes(cluster)?);
        let chosen = deployed.manifest.indexes.iter().filter(|(name, index)| is_chosen(name, index));
        let indexes =
            chosen.map(|(name, index)| (name, index, deployed.index_phases.get(name).copied())).collect();
        let mark = next_mark(&status, deployed.index_phases.values().copied().max_by_key(|it| it.mark())) + 1;
        Ok(Closing { cluster, map, app, indexes, status, mark })
    }

    /// Makes their pages throw, and those of some `others` that the map does not have. It returns once no request can miss that.
    fn close(&self, others: impl Iterator<Item = (&'a Text, &'a Index)>) -> Result<()> {
        let &Closing { cluster, map, app, ref indexes, mark, .. } = self;
        move_on(cluster, app, indexes.clone(), Phase::Closing(mark))?;
        let all = indexes.iter().map(|&(name, index, _)| (name, index)).chain(others);
        publish(
            cluster,
            all.map(|(name, index)| raise(map.namespace(app), name, index, mark)).collect(),
            &self.status,
        )?;
        let closing = indexes.iter().map(|&(name, index, _)| (name, index, Some(Phase::Closing(mark))));
        move_on(cluster, app, closing, Phase::Closed(mark)).map(drop)
    }

    /// Those that were built when this was made.
    fn built(&self) -> Result<Vec<(&'a Text, &'a Index)>> {
        let mut built = Vec::new();
        for &(name, index, phase) in &self.indexes {
            let mark = mark_now(self.cluster, &self.status, self.app, name)?;
            built.extend(phase.filter(|&it| Some(it) == mark.map(Phase::Open)).map(|_| (name, index)));
        }
        Ok(built)
    }

    /// Opens the indexes that were `built` again, with no build. Other code or another closing would have changed their phases, so only an
    /// import can have written their records meanwhile.
    fn undo(&self, built: &[(&Text, &Index)]) -> Result<()> {
        let (&Closing { cluster, map, app, .. }, status) = (self, status_after_all_writes(self.cluster)?);
        let phases = app_named(&cluster.controllers_map()?, app)?.index_phases.clone();
        let still_closed = Vec::from_iter(built.iter().filter_map(|&(name, index)| {
            Some((name, index, Some(*phases.get(name).filter(|it| it.mark() == self.mark)?)))
        }));
        if still_closed.is_empty() {
            return Ok(());
        }
        let (mark, import) = (next_mark(&status, Some(Phase::Closed(self.mark))), |map: &Map| {
            map.import.as_ref().map(|it| (it.id, it.is_over()))
        });
        let opened = move_on(cluster, app, still_closed.clone(), Phase::Open(mark))?;
        if import(&opened) != import(map) {
            return build(cluster, app).map(drop);
        }
        let writes = still_closed.iter().map(|(name, index, _)| raise(map.namespace(app), name, index, mark));
        publish(cluster, writes.collect(), &status).map(drop)
    }
}

/// Saves a record of marks that has seen the frontier of `status`, and returns once no request can miss it.
fn publish(cluster: &Cluster, writes: Vec<Write>, status: &Status) -> Result<Status> {
    // Marks need no room, so that a full cluster can drop an index.
    let commit = Commit { upkeep: 0..writes.len(), writes, barrier: true, ..Commit::default() };
    submit(None, cluster, 0, Purpose::Commit(commit), status.frontier)?;
    let status = status_after_all_writes(cluster)?;
    await_barrier(cluster).map(|()| status)
}

/// Builds those of an app's indexes that are not built. Returns a line about each.
pub fn build(cluster: &Cluster, app: &str) -> Result<Vec<String>> {
    let (map, mut report, mut failure) = (cluster.controllers_map()?, Vec::new(), None);
    let manifest = &app_named(&map, app)?.manifest;
    for (name, index) in &manifest.indexes {
        let advice = || {
            format!(
                "the index {name} is not built, so calls that read it are refused: `hence indexes {app} --build` tries again"
            )
        };
        match Build::of(cluster, app, manifest, name, index).run().with_context(advice) {
            Ok(line) => report.extend(line),
            Err(error) => failure = failure.or(Some(error)),
        }
    }
    failure.map_or(Ok(report), Err)
}

/// Gives each built index of level 1 any entries that it lacks, as a deploy at that level can miss a change to its function.
/// Pages are served meanwhile.
pub fn fill_those_of_level_1(cluster: &Cluster) -> Result<()> {
    if cluster.controllers_map()?.apps.values().all(|app| unchanged::of_level_1(app).next().is_none()) {
        return Ok(());
    }
    let (status, mut failure) = (status_after_all_writes(cluster)?, None);
    let map = &status.map;
    for (app, deployed) in &map.apps {
        for (name, index) in unchanged::of_level_1(deployed) {
            let fill = || {
                let build = Build::of(cluster, app, &deployed.manifest, name, index);
                if !is_built(cluster, &status, app, name)? {
                    return Ok(());
                }
                let filled = build.fill(map);
                // The app is stopped, or its function refuses a record. A build then has to follow.
                if filled.as_ref().map_or_else(|error| has_code(error, "function_error"), Option::is_none) {
                    Closing::of(cluster, map, app, |it, _| it == name)?.close(std::iter::empty())?;
                }
                filled?;
                // No request may then miss the entries.
                status_after_all_writes(cluster)?;
                await_barrier(cluster)
            };
            failure =
                failure.or(fill().with_context(|| format!("cannot check the index {name} of {app}")).err());
        }
    }
    failure.map_or(Ok(()), Err)
}

/// The context of an error that came after a deploy or a rollback had taken effect.
#[derive(Debug, thiserror::Error)]
#[error("the code is live")]
pub struct CodeIsLive;

/// Makes an `edit` that gives the app the `next` code, and builds that code's indexes. Some that it lists alike may have `changed`.
pub fn switch_code(
    cluster: &Cluster,
    before: &Map,
    app: &str,
    next: &Manifest,
    changed: &[Text],
    edit: Edit,
) -> Result<(Arc<Map>, Vec<String>)> {
    let present = before.apps.get(app).map(|it| &it.manifest);
    let map = match present.filter(|it| it.indexes != next.indexes || !changed.is_empty()) {
        None => cluster.edit(edit)?,
        Some(present) => {
            // Indexes are not closed for an edit that would be refused anyway.
            let mut draft = before.clone();
            draft.apps.values_mut().for_each(|app| app.index_phases.clear());
            hence_control::apply(&edit, &mut draft).map_err(Declined::Invalid)?;
            let going = Closing::of(cluster, before, app, |name, index| {
                next.indexes.get(name) != Some(index) || changed.contains(name)
            })?;
            let built = going.built()?;
            // A restore may have brought the mark of one that comes, with a map from before it.
            let coming =
                next.indexes.iter().filter(|&(name, index)| present.indexes.get(name) != Some(index));
            // If this fails too, the controllers build them.
            going.close(coming).and_then(|()| cluster.edit(edit)).inspect_err(|_| _ = going.undo(&built))?
        }
    };
    let built = if next.indexes.is_empty() { Vec::new() } else { build(cluster, app).context(CodeIsLive)? };
    Ok((map, built))
}

/// Does `work`, which deletes keys of any family, with every app's indexes closed. They are then built again.
///
/// Its record must be stamped by the time that it is given, after which the controllers may build them.
pub fn rebuild_after(cluster: &Cluster, work: impl FnOnce(Option<Time>) -> Result<()>) -> Result<()> {
    let status = cluster.status()?;
    if status.map.apps.values().all(|app| app.manifest.indexes.is_empty()) {
        return work(None);
    }
    let close_all = || {
        let map = cluster.controllers_map()?;
        let apps = Vec::from_iter(
            map.apps.iter().filter(|(_, it)| !it.manifest.indexes.is_empty()).map(|it| it.0.clone()),
        );
        let close = |app: &Text| Closing::of(cluster, &map, app, |_, _| true)?.close(std::iter::empty());
        apps.chunks(CLOSINGS_AT_ONCE).flat_map(|apps| in_parallel(apps, close)).collect::<Result<()>>()
    };
    close_all()?;
    work(Some(status.frontier + resume::CLOSED_FOR))?;
    // Another command may have built one meanwhile.
    close_all()?;
    build_all(cluster)
}

/// Builds every app's unbuilt indexes. A build that fails is only reported, as the controllers try it again.
pub fn build_all(cluster: &Cluster) -> Result<()> {
    for (app, _) in cluster.controllers_map()?.apps.iter().filter(|(_, it)| !it.manifest.indexes.is_empty()) {
        match build(cluster, app) {
            Ok(report) => report.iter().for_each(|line| eprintln!("{line}")),
            Err(error) => eprintln!("hence: {error:#}"),
        }
    }
    Ok(())
}
