//! `hence upgrade`: restarts a cluster on this build, once it has found that this build can take it over.
//!
//! The checks need no node, as the running build may be one that refuses this one. They read the registry and the nodes' folders,
//! and change neither.

mod finalise;
mod roll;
mod serving;

use std::io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use hence_causal::Time;
use hence_registry::Backend;
use hence_runtime::{Limits, Runtime};
use hence_wire::level::Level;
use hence_wire::map::{CodeId, Map, Node, Role};
use hence_wire::message::invoke::Bundle;

pub use self::finalise::progress;
use super::apps::short;
use super::up::{Up, check_upgrade};
use crate::cluster::{Cluster, maps, obstacle_to_serving};
use crate::local::{Local, Started, take_turn};
use crate::node::{check_formats, role_name};
use crate::terminal::{print, spinner};

/// Checks every folder and loads every app with this build, and only then restarts the cluster on it
///
/// Run it with the new program. It restarts a local cluster one zone at a time. Until `hence upgrade finalise`, running it with the
/// old program goes back. From a release that had no levels it restarts all nodes at once, and clients that retry see a pause.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Upgrade {
    #[command(subcommand)]
    step: Option<Step>,
    /// Only check. On many machines, do this on each before you restart any
    #[arg(long)]
    check: bool,
    /// The data folders of this machine's `hence join`s [default: those of a local cluster]
    #[arg(long, value_name = "FOLDER", num_args = 1.., requires = "check")]
    data: Vec<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Waits until every node is up and has caught up, so that the next zone may be restarted
    Wait {
        /// How long to wait before it fails
        #[arg(long, value_name = "N", default_value_t = 600)]
        timeout_s: u32,
        /// How much longer to wait then, for caches to warm
        #[arg(long, value_name = "N", default_value_t = roll::SETTLE_S)]
        settle_s: u32,
        /// How many serving machines to wait for, if their number is changing [default: one for each that has stopped in
        /// the last hour]
        #[arg(long, value_name = "N", env = "HENCE_WAIT_FOR_SERVING")]
        serving: Option<usize>,
    },
    /// Turns on what is new in this release, once every node runs it. There is no way back from this
    #[command(alias = "finalize")]
    Finalise,
}

impl Upgrade {
    pub fn run(self, dir: &Path) -> Result<()> {
        let cluster = Cluster::open(dir)?;
        match self.step {
            Some(Step::Finalise) => finalise::finalise(&cluster),
            Some(Step::Wait { timeout_s, settle_s, serving }) => {
                let patience = Duration::from_secs(timeout_s.into());
                roll::wait_until_whole(&cluster, Started::default(), serving, patience)?;
                roll::settle(&cluster, settle_s, serving, patience)?;
                print("The cluster is whole, so one zone may be restarted");
                Ok(())
            }
            None if self.check => self.check(&cluster),
            None => self.restart(dir),
        }
    }

    fn restart(&self, dir: &Path) -> Result<()> {
        let (_turn, cluster) = (take_turn(dir)?, Cluster::open(dir)?);
        ensure!(
            cluster.description.local.is_some(),
            "this cluster is on many machines: run `hence upgrade --check --data FOLDER` on each, and then restart \
             one zone at a time, with `hence upgrade wait` after each"
        );
        self.check(&cluster)?;
        let began = Instant::now();
        // One that is not serving, or does not talk to this build, has nothing to gain from going in turn.
        if cluster.status().is_ok_and(|status| obstacle_to_serving(&status, Time::ZERO).is_none()) {
            roll::roll(&Local::of(&cluster)?)
                .context("the upgrade has stopped part way; mend this, and run it again")?;
        } else {
            Up::restart(dir)?;
        }
        print(format!("Serving on this build, after {:.1} s", began.elapsed().as_secs_f64()));
        cluster
            .status()
            .ok()
            .as_ref()
            .and_then(progress)
            .into_iter()
            .for_each(|it| print(format!("Note: {it}")));
        Ok(())
    }

    fn check(&self, cluster: &Cluster) -> Result<()> {
        let checking = spinner("Checking folders and apps");
        let checked =
            self.nodes(cluster).and_then(|nodes| Ok((check_nodes_and_apps(cluster, &nodes)?, nodes.len())));
        let (map, folders) =
            checked.context("this build cannot take over the cluster, which is as it was")?;
        if map.level == Level(1)
            && cluster.description.local.is_none()
            && let Err(error) =
                cluster.status().and_then(|it| serving::count_before_upgrade(&cluster.dir, &it))
        {
            eprintln!(
                "The serving machines were not counted, so give `hence upgrade wait` --serving N: {error:#}"
            );
        }
        drop(checking);
        print(format!("This build opens {folders} nodes' folders, and loads {} apps", map.apps.len()));
        Ok(())
    }

    fn nodes(&self, cluster: &Cluster) -> Result<Vec<Node>> {
        match &cluster.description.local {
            Some(plan) if self.data.is_empty() => Ok(plan.nodes(&cluster.dir).collect()),
            _ => self.data.iter().map(|folder| node_in(folder)).collect(),
        }
    }
}

/// Stands for the node whose folder this is, with the roles that have data there.
fn node_in(folder: &Path) -> Result<Node> {
    let name = crate::node::name_in(folder)?
        .with_context(|| format!("{} is no node's data folder", folder.display()))?;
    let roles = [Role::Ledger, Role::Store].into_iter().filter(|&role| folder.join(role_name(role)).exists());
    let roles = roles.map(|role| (role, hence_wire::map::nowhere(0, role))).collect();
    Ok(Node { name, dir: folder.display().to_string(), roles, ..Node::default() })
}

fn check_nodes_and_apps(cluster: &Cluster, nodes: &[Node]) -> Result<Map> {
    nodes.iter().try_for_each(check_formats)?;
    let local = cluster.description.local.as_ref().map(|_| cluster.dir.as_path());
    let shared = local.into_iter().flat_map(|dir| ["logs", "registry"].map(|name| dir.join(name)));
    shared.chain(nodes.iter().flat_map(folders_of)).try_for_each(|folder| check_takes_writes(&folder))?;
    let mut sources = vec![cluster.registry()?];
    let map = maps::newest(&*sources[0], nodes)?.context("neither the registry nor any folder has a map")?;
    ensure!(map.restoring.is_none(), "a restore is unfinished");
    check_upgrade(&map, nodes)?;

    sources.extend(nodes.iter().flat_map(maps::copies_in));
    for (name, app) in &map.apps {
        let bundle = load(name, app.code, &sources)
            .with_context(|| format!("{name} does not load, so mend and deploy it first"))?;
        warn_of_changes(name, &bundle);
        for earlier in &app.earlier {
            if let Err(error) = load(name, earlier.code, &sources) {
                eprintln!(
                    "Do not roll {name} back to {}, which does not load: {error:#}",
                    short(earlier.code)
                );
            }
        }
    }
    Ok(map)
}

fn folders_of(node: &Node) -> impl Iterator<Item = PathBuf> {
    let of_data = [Role::Ledger, Role::Store].map(|role| Path::new(&node.dir).join(role_name(role)));
    [PathBuf::from(&node.dir)].into_iter().chain(of_data).chain(maps::folders_in(node))
}

/// A node does not start on a folder that takes no write, and after a full restart the others wait for it.
/// It does start on one that is full, or missing.
fn check_takes_writes(folder: &Path) -> Result<()> {
    match tempfile::tempfile_in(folder).and_then(|mut file| file.write_all(&[0]).and(file.sync_all())) {
        Err(error) if matches!(error.kind(), NotFound | StorageFull | QuotaExceeded) => Ok(()),
        written => written.with_context(|| {
            format!("cannot write in {}; mend its disk, or remove its node", folder.display())
        }),
    }
}

/// Runs the code's top level, as an executor will.
fn load(app: &str, code: CodeId, sources: &[Box<dyn Backend>]) -> Result<Bundle> {
    let bundle = sources.iter().find_map(|source| source.code(code).ok().flatten());
    let bundle = bundle.context("its code cannot be read from the registry")?;
    Runtime::load(app, &bundle, Limits::default()).map_err(|error| anyhow!(error))?;
    Ok(bundle)
}

fn warn_of_changes(app: &str, bundle: &Bundle) {
    let hence_bundler::Changes { places, packages } = hence_bundler::changes(bundle);
    for (file, places) in places {
        for (line, variable) in places {
            eprintln!(
                "{app}: {file}:{line} changes `{variable}` of the top level. A call that gets there will fail"
            );
        }
    }
    if !packages.is_empty() {
        let packages = Vec::from_iter(packages).join(", ");
        eprintln!(
            "{app}: these packages can change their top level, so try the calls that use them under this build's `hence dev`: {packages}"
        );
    }
}
