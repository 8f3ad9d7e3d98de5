//! `hence indexes`, and what other commands do to keep indexes true. [`hence_wire::index`] has the design.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_lattice::{Family, Key, Kind, Op, Place, Selector, Text, Value, Write};
use hence_wire::index::{self, BUILD, Change, Index, Phase};
use hence_wire::map::{Manifest, Map};
use hence_wire::message::admin::{Declined, Edit, Status};
use hence_wire::message::read::Want;
use hence_wire::message::survey::Selection;

use super::client::{Client, Request, Session, Way, may_be_too_large};
use super::export_date::await_ledgers;
use super::import::await_barrier;
use super::lost::append;
use super::scans::{scan, status_after_all_writes, with_retries};
use super::state::look_up;
use crate::cluster::{Cluster, app_named, in_parallel};
use crate::terminal::{print, spinner, table};

const KEYS_A_CALL: usize = 250;
const CALLS_AT_ONCE: usize = 8;
/// Where there is no terminal, progress is printed this often.
const LOG_EVERY: Duration = Duration::from_secs(10);

/// An id, whether it has entries from before, and in a map the field after which it is still to be done.
type Unbuilt = (Text, bool, Option<Text>);

/// Lists an app's indexes, and says which are built
#[derive(clap::Args)]
pub struct Indexes {
    app: String,
    /// Builds those that are not, as a deploy, a rollback and an import do by themselves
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

fn is_built(cluster: &Cluster, status: &Status, app: &str, name: &Text) -> Result<bool> {
    let deployed = app_named(&status.map, app)?;
    let (Some(index), Some(&Phase::Open(mark))) =
        (deployed.manifest.indexes.get(name), deployed.index_phases.get(name))
    else {
        return Ok(false);
    };
    let want = Want { key: index::mark(status.map.namespace(app), name, index), selector: Selector::Whole };
    Ok(look_up(cluster, status, vec![want])? == [Value::Max(Some(mark as f64))])
}

/// An even mark above all that the index has had. Cluster time never goes back, even in a restore.
fn next_mark(status: &Status, last: Option<Phase>) -> u64 {
    (status.frontier.0.max(last.map_or(0, Phase::mark)) + 1).next_multiple_of(2)
}

fn raise(namespace: &str, name: &str, index: &Index, mark: u64) -> Write {
    let Key { family, id } = index::mark(namespace, name, index);
    Write { family, op: Op::Raise(mark as f64), ids: [id].into() }
}

pub fn are_closed(map: &Map, app: &str) -> bool {
    map.apps.get(app).is_none_or(|app| {
        app.manifest.indexes.keys().all(|name| matches!(app.index_phases.get(name), Some(Phase::Closed(_))))
    })
}

/// Makes the app's indexes throw, but for those that the `next` code has too. It returns once no request can miss that.
pub fn close(cluster: &Cluster, map: &Map, app: &str, next: Option<&Manifest>) -> Result<()> {
    let none = Manifest::default();
    let (Some(deployed), next) = (map.apps.get(app), next.unwrap_or(&none)) else { return Ok(()) };
    let only_in = |one: &Manifest, other: &Manifest| {
        Vec::from_iter(
            one.indexes.clone().into_iter().filter(|(name, it)| other.indexes.get(name) != Some(it)),
        )
    };
    // A restore may have brought the mark of one that comes, with a map from before it.
    let (going, coming) = (only_in(&deployed.manifest, next), only_in(next, &deployed.manifest));
    if going.is_empty() && coming.is_empty() {
        return Ok(());
    }
    let status = status_after_all_writes(cluster)?;
    let mark = next_mark(&status, deployed.index_phases.values().copied().max_by_key(|it| it.mark())) + 1;
    let step = |from: &dyn Fn(&Text) -> Option<Phase>, to| {
        let change = |(name, index): &(Text, Index)| Change {
            name: name.clone(),
            index: index.clone(),
            from: from(name),
            to,
        };
        cluster.edit(Edit::Indexes { app: app.into(), changes: going.iter().map(change).collect() })
    };
    step(&|name| deployed.index_phases.get(name).copied(), Phase::Closing(mark))?;
    let writes =
        going.iter().chain(&coming).map(|(name, index)| raise(map.namespace(app), name, index, mark));
    publish(cluster, writes.collect(), &status)?;
    step(&|_| Some(Phase::Closing(mark)), Phase::Closed(mark)).map(drop)
}

/// Saves a record that has seen the frontier of `status`, and returns once no request can miss it.
fn publish(cluster: &Cluster, writes: Vec<Write>, status: &Status) -> Result<Status> {
    append(cluster, 0, writes, status.frontier)?;
    let status = status_after_all_writes(cluster)?;
    await_barrier(cluster).map(|()| status)
}

/// Builds those of an app's indexes that are not built. Returns a line about each.
pub fn build(cluster: &Cluster, app: &str) -> Result<Vec<String>> {
    let (map, mut report, mut failure) = (cluster.controllers_map()?, Vec::new(), None);
    for (name, index) in &app_named(&map, app)?.manifest.indexes {
        let advice = || {
            format!("the index {name} is not built, and its pages throw until `hence indexes {app} --build`")
        };
        match (Build { cluster, app, name, index }).run().with_context(advice) {
            Ok(line) => report.extend(line),
            Err(error) => failure = failure.or(Some(error)),
        }
    }
    failure.map_or(Ok(report), Err)
}

/// Makes an `edit` that gives the app the `next` code, and builds that code's indexes.
pub fn switch_code(
    cluster: &Cluster,
    before: &Map,
    app: &str,
    next: &Manifest,
    edit: Edit,
) -> Result<(Arc<Map>, Vec<String>)> {
    if before.apps.get(app).is_some_and(|it| it.manifest.indexes != next.indexes) {
        // Indexes are not closed for an edit that would be refused anyway.
        let mut draft = before.clone();
        draft.apps.values_mut().for_each(|app| app.index_phases.clear());
        hence_control::apply(&edit, &mut draft).map_err(Declined::Invalid)?;
        close(cluster, before, app, Some(next))?;
    }
    let map = cluster.edit(edit)?;
    let built =
        if next.indexes.is_empty() { Vec::new() } else { build(cluster, app).context("the code is live")? };
    Ok((map, built))
}

/// Does `work`, which deletes keys of any family, with every app's indexes closed. They are then built again.
pub fn rebuild_after(cluster: &Cluster, work: impl FnOnce() -> Result<()>) -> Result<()> {
    if cluster.status()?.map.apps.values().all(|app| app.manifest.indexes.is_empty()) {
        return work();
    }
    let close_all = || {
        let map = cluster.controllers_map()?;
        map.apps.keys().try_for_each(|app| close(cluster, &map, app, None)).map(|()| map)
    };
    close_all()?;
    work()?;
    // Another command may have built one meanwhile.
    for app in
        close_all()?.apps.iter().filter(|(_, it)| !it.manifest.indexes.is_empty()).map(|(name, _)| name)
    {
        match build(cluster, app) {
            Ok(report) => report.iter().for_each(|line| eprintln!("{line}")),
            Err(error) => eprintln!("hence: {error:#}"),
        }
    }
    Ok(())
}

struct Build<'a> {
    cluster: &'a Cluster,
    app: &'a str,
    name: &'a Text,
    index: &'a Index,
}

impl Build<'_> {
    /// `None` if it was built already.
    fn run(&self) -> Result<Option<String>> {
        let &Build { cluster, app, name, index } = self;
        let (status, began) = (status_after_all_writes(cluster)?, Instant::now());
        if is_built(cluster, &status, app, name)? {
            return Ok(None);
        }
        let from = app_named(&status.map, app)?.index_phases.get(name).copied();
        let mark = next_mark(&status, from);
        let change = Change { name: name.clone(), index: index.clone(), from, to: Phase::Open(mark) };
        let map = cluster.edit(Edit::Indexes { app: app.into(), changes: vec![change] })?;
        await_ledgers("Building an index", map.version, cluster)?;

        let ids = with_retries(|| self.list(&map))?;
        let count = ids.len();
        if count > 0 && app_named(&map, app)?.scale.max == 0 {
            return Ok(Some(format!(
                "The index {name} is not built, as {app} is stopped: start it, and run `hence indexes {app} --build`"
            )));
        }
        await_barrier(cluster)?;
        self.add_all(ids)?;
        let done = raise(map.namespace(app), name, index, mark);
        let status = publish(cluster, vec![done], &status_after_all_writes(cluster)?)?;
        ensure!(is_built(cluster, &status, app, name)?, "another command has overtaken this one");
        Ok(Some(format!("Built the index {name} over {count} ids in {:.1} s", began.elapsed().as_secs_f64())))
    }

    /// The ids that have records, and those that have entries. An import may have emptied one of the latter.
    /// They are in the stores' order, so that a call reads few blocks.
    fn list(&self, map: &Map) -> Result<Vec<Unbuilt>> {
        let (manifest, [_, records]) = (&app_named(map, self.app)?.manifest, index::families_of(self.name));
        let family = |name: &str, kind| Family::new(map.namespace(self.app), name, kind);
        let families = [
            family(&self.index.family, manifest.families[&self.index.family].kind),
            family(&records, Kind::Set),
        ];
        let (status, mut ids) = (status_after_all_writes(self.cluster)?, BTreeMap::new());
        scan(self.cluster, &status, Selection::keys_of(families).with_renewable(), |page| {
            for Key { family, id } in page.keys()?.into_iter().filter(|key| families.contains(&key.family)) {
                *ids.entry((Place::of(&id), id)).or_default() |= family == families[1];
            }
            Ok(())
        })?;
        Ok(ids.into_iter().map(|((_, id), has_entries)| (id, has_entries, None)).collect())
    }

    fn add_all(&self, mut left: Vec<Unbuilt>) -> Result<()> {
        let (total, done) = (left.len(), AtomicU64::new(0));
        let (bar, logged) =
            (spinner(format!("Building the index {}", self.name)), Mutex::new(Instant::now()));
        let show = |more: usize| {
            let done = done.fetch_add(more as u64, Relaxed) + more as u64;
            let text = format!("Building the index {}: {done} of {total} ids", self.name);
            let mut logged = logged.lock().expect("a panic aborts");
            if bar.is_hidden() && logged.elapsed() > LOG_EVERY {
                *logged = Instant::now();
                eprintln!("{text}");
            }
            bar.set_message(text);
        };
        while !left.is_empty() {
            let client =
                Client::new(self.cluster, &self.cluster.status()?, self.app, true, Way::from_environment())?;
            let shares = left.chunks(left.len().div_ceil(CALLS_AT_ONCE).max(KEYS_A_CALL));
            let rest = in_parallel(&Vec::from_iter(shares.enumerate()), |&(number, share)| {
                let mut client = client.worker(number);
                let add = |keys: &[Unbuilt]| {
                    self.add(&mut client, keys).inspect(|rest| show(keys.len() - rest.len()))
                };
                share.chunks(KEYS_A_CALL).map(add).collect::<Result<Vec<_>>>()
            });
            left = rest.into_iter().collect::<Result<Vec<_>>>()?.concat().concat();
        }
        Ok(())
    }

    /// Returns what is left to do of these keys. Large records may break a call's limits, so a call that fails is halved.
    fn add(&self, client: &mut Client, keys: &[Unbuilt]) -> Result<Vec<Unbuilt>> {
        let arguments = &serde_json::json!({ "name": self.name, "keys": keys }).to_string();
        let request = Request {
            function: BUILD,
            arguments,
            is_idempotent: true,
            is_divisible: keys.len() > 1,
            ..Request::default()
        };
        match client.call(request, &mut Session::default()) {
            Ok(rest) => Ok(serde_json::from_str(&rest)?),
            Err(error) if keys.len() > 1 && may_be_too_large(&error) => {
                let (first, second) = keys.split_at(keys.len() / 2);
                Ok([self.add(client, first)?, self.add(client, second)?].concat())
            }
            Err(error) => Err(error),
        }
    }
}
