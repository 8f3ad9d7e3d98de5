//! The continuous backup's threads: a writer, its watcher and its scrub beside each controller, and a helper on each storage node. They are threads of their
//! own, so that storage which hangs holds up nothing else.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use hence_backup::{Changes, Helper, OpenStorage, Scrub, Tuning, Watcher, Writer, storage};
use hence_net::Driver;
use hence_wire::Machine;
use hence_wire::map::{Node, NodeId, Role};

use crate::cluster::Cluster;

/// Starts those that the node's roles call for. `ended` is told why one stopped.
pub fn spawn(cluster: &Cluster, id: NodeId, node: &Node, ended: &mpsc::Sender<Result<()>>) -> Result<()> {
    if let Some(&controller) = node.roles.get(&Role::Controller) {
        let changes = Changes::default();
        let watcher = Watcher::new(id, controller, changes.clone());
        run("backup-watcher", cluster, ended, |_| watcher)?;
        let scrub = Scrub::default();
        let scrubbing = scrub.clone();
        std::thread::Builder::new().name("backup-scrub".into()).spawn(move || scrubbing.run(&opener()))?;
        run("backup", cluster, ended, move |open| {
            Writer::new(id, controller, changes, open, Tuning::default()).with_scrub(scrub)
        })?;
    }
    let sources =
        Vec::from_iter([Role::Ledger, Role::Store].iter().filter_map(|it| node.roles.get(it).copied()));
    if !sources.is_empty() {
        run("backup-helper", cluster, ended, |open| Helper::new(sources, open))?;
    }
    Ok(())
}

/// A failure is reported at once, and another node may do better.
fn opener() -> OpenStorage {
    Box::new(|it| storage::open(&it.to, it.access.as_ref(), Duration::ZERO))
}

fn run<M: Machine>(
    name: &'static str,
    cluster: &Cluster,
    ended: &mpsc::Sender<Result<()>>,
    make: impl FnOnce(OpenStorage) -> M + Send + 'static,
) -> Result<()> {
    let (mut driver, ended) = (Driver::new(None, cluster.membership())?, ended.clone());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let mut machine = make(opener());
        ended.send(driver.run(&mut machine).with_context(|| format!("the thread {name} stopped")))
    })?;
    Ok(())
}
