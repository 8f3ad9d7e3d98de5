//! The continuous backup's threads: a writer and its watcher beside each controller, and a helper on each storage node. They are threads of their
//! own, so that storage which hangs holds up nothing else.

use std::sync::mpsc;

use anyhow::{Context, Result};
use hence_backup::{Changes, Helper, OpenStorage, Tuning, Watcher, Writer, storage};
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
        run("backup", cluster, ended, move |open| {
            Writer::new(id, controller, changes, open, Tuning::default())
        })?;
    }
    let sources =
        Vec::from_iter([Role::Ledger, Role::Store].iter().filter_map(|it| node.roles.get(it).copied()));
    if !sources.is_empty() {
        run("backup-helper", cluster, ended, |open| Helper::new(sources, open))?;
    }
    Ok(())
}

fn run<M: Machine>(
    name: &'static str,
    cluster: &Cluster,
    ended: &mpsc::Sender<Result<()>>,
    make: impl FnOnce(OpenStorage) -> M + Send + 'static,
) -> Result<()> {
    let (mut driver, ended) = (Driver::new(None, cluster.membership())?, ended.clone());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let mut machine = make(Box::new(|it| storage::open(&it.to, it.access.as_ref())));
        ended.send(driver.run(&mut machine).with_context(|| format!("the thread {name} stopped")))
    })?;
    Ok(())
}
