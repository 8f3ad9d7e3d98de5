//! Builds the indexes that a command has left unbuilt. Each controller's node has a thread for this, and the first that is up acts.
//!
//! Marks are cluster times, and a build [renews](super::build::RENEW_EVERY) its own. So an app whose newest mark is old has no command at
//! work on its indexes. A wrong guess costs only a second build, or a command that must be run again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::Address;
use hence_wire::index::Phase;
use hence_wire::level::Level;
use hence_wire::map::{App, CodeId, Map, NodeId, Role};
use hence_wire::message::admin::{Command, Reply};

use super::build::RENEW_EVERY;
use super::{build, imports, is_built};
use crate::cluster::{Cluster, ask};

/// How long a command has to use the indexes that it has closed.
pub const CLOSED_FOR: Duration = Duration::from_secs(45);
const PATIENCE: Duration = RENEW_EVERY.saturating_mul(3);
/// A build that fails is tried again after twice as long each time, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// What is known of one app since its code or its phases last changed.
struct Watch {
    code: CodeId,
    phases: BTreeMap<Text, Phase>,
    /// When to look at its marks. `None` once they have been found built.
    due: Option<Instant>,
    /// It is kept for as long as the code is.
    pause: Duration,
}

/// Runs it on a thread of its own.
pub fn spawn(cluster: &Cluster, node: NodeId, controller: Address) -> Result<()> {
    let cluster = Cluster::open(&cluster.dir)?;
    std::thread::Builder::new().name("indexes".into()).spawn(move || {
        let mut watches = BTreeMap::new();
        loop {
            _ = watch(&cluster, node, controller, &mut watches);
            std::thread::sleep(LOOK_EVERY);
        }
    })?;
    Ok(())
}

/// Returns only if its controller does not answer.
fn watch(
    cluster: &Cluster,
    node: NodeId,
    controller: Address,
    watches: &mut BTreeMap<Text, Watch>,
) -> Result<()> {
    let (mut connection, mut map) = (cluster.connect(controller)?, None::<Arc<Map>>);
    loop {
        std::thread::sleep(LOOK_EVERY);
        let command = Command::Map { newer_than: map.as_ref().map_or(0, |map| map.version) };
        if let Reply::Map { newer, .. } = ask(&mut connection, command, ANSWER_TIMEOUT)? {
            map = newer.or(map);
        }
        // Commands of level 1 renew no marks.
        let Some(map) = map.as_deref().filter(|it| it.level >= Level(2) && it.restoring.is_none()) else {
            continue;
        };
        let may_build = |name: &Text| imports::allow_builds(map, name) && map.apps[name].scale.max > 0;
        watches.retain(|name, _| may_build(name));
        for (name, app) in map.apps.iter().filter(|(name, _)| may_build(name)) {
            let earlier = watches.get(name).filter(|it| it.code == app.code);
            if earlier.is_none_or(|it| it.phases != app.index_phases) {
                let (phases, pause) = (app.index_phases.clone(), earlier.map_or(PATIENCE, |it| it.pause));
                watches.insert(
                    name.clone(),
                    Watch { code: app.code, phases, due: Some(Instant::now() + pause), pause },
                );
            }
            if let Some(watch) =
                watches.get_mut(name).filter(|it| it.due.is_some_and(|due| due <= Instant::now()))
            {
                watch.look(cluster, node, name);
            }
        }
    }
}

impl Watch {
    fn look(&mut self, cluster: &Cluster, node: NodeId, app: &str) {
        match build_if_abandoned(cluster, node, app) {
            Ok(None) => (self.due, self.pause) = (None, PATIENCE),
            Ok(Some(wait)) => self.due = Some(Instant::now() + wait),
            Err(error) => {
                tracing::warn!("the indexes of {app} have yet to be built: {error:#}");
                self.pause = MAX_PAUSE.min(2 * self.pause);
                self.due = Some(Instant::now() + self.pause);
            }
        }
    }
}

/// Returns when to look again, unless they are all built.
fn build_if_abandoned(cluster: &Cluster, node: NodeId, app: &str) -> Result<Option<Duration>> {
    let status = cluster.status()?;
    let Some(deployed) = status.map.apps.get(app) else { return Ok(None) };
    let states = deployed.manifest.indexes.keys().map(|name| is_built(cluster, &status, app, name));
    if !states.collect::<Result<Vec<_>>>()?.contains(&false) {
        return Ok(None);
    }
    if status
        .roles
        .iter()
        .find(|it| it.role == Role::Controller && it.up)
        .is_none_or(|first| first.node != node)
    {
        return Ok(Some(PATIENCE));
    }
    if abandoned_at(deployed) >= status.frontier {
        return Ok(Some(abandoned_at(deployed).since(status.frontier).min(PATIENCE)));
    }
    build(cluster, app)?.iter().for_each(|line| tracing::info!("{app}: {line}"));
    Ok(None)
}

fn abandoned_at(app: &App) -> Time {
    let end =
        |&phase: &Phase| Time(phase.mark()) + if let Phase::Open(_) = phase { PATIENCE } else { CLOSED_FOR };
    app.index_phases.values().map(end).max().unwrap_or_default()
}
