//! The continuous backup's threads: a writer, its watcher and its scrub beside each controller, and a helper on each storage node. They are threads of their
//! own, so that storage which hangs holds up nothing else.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use hence_backup::{Changes, Helper, OpenStorage, Scrub, Tuning, Watcher, Writer, storage};
use hence_net::{Driver, Membership, Waker};
use hence_wire::map::{Node, NodeId, Role};
use hence_wire::{Address, Machine};

use crate::cluster::Cluster;

/// Starts those that the node's roles call for. `ended` is told why one stopped.
pub fn spawn(cluster: &Cluster, id: NodeId, node: &Node, ended: &mpsc::Sender<Result<()>>) -> Result<()> {
    let threads = Threads { membership: cluster.membership(), ended: ended.clone() };
    if let Some(&controller) = node.roles.get(&Role::Controller) {
        let changes = Changes::default();
        let watcher = Watcher::new(id, controller, changes.clone());
        let own = threads.clone();
        let mut writer = own.start_writer(id, controller, changes.clone())?;
        // The last place may hang for good, and keep its writer.
        let watcher = watcher.on_move(move || match own.start_writer(id, controller, changes.clone()) {
            Ok(next) => std::mem::replace(&mut writer, next).stop(),
            Err(error) => _ = own.ended.send(Err(error)),
        });
        threads.run("backup-watcher", |_| watcher)?;
    }
    let sources =
        Vec::from_iter([Role::Ledger, Role::Store].iter().filter_map(|it| node.roles.get(it).copied()));
    if !sources.is_empty() {
        threads.run("backup-helper", |open| Helper::new(sources, open))?;
    }
    Ok(())
}

/// A failure is reported at once, and another node may do better.
fn opener() -> OpenStorage {
    Box::new(|it| storage::open(&it.to, it.access.as_ref(), Duration::ZERO))
}

#[derive(Clone)]
struct Threads {
    membership: Membership,
    ended: mpsc::Sender<Result<()>>,
}

impl Threads {
    fn start_writer(&self, id: NodeId, controller: Address, changes: Changes) -> Result<Waker> {
        let scrub = Scrub::default();
        let scrubbing = scrub.clone();
        std::thread::Builder::new().name("backup-scrub".into()).spawn(move || scrubbing.run(&opener()))?;
        self.run("backup", move |open| {
            Writer::new(id, controller, changes, open, Tuning::default()).with_scrub(scrub)
        })
    }

    /// The node goes on if the thread is stopped by what this returns.
    fn run<M: Machine>(
        &self,
        name: &'static str,
        make: impl FnOnce(OpenStorage) -> M + Send + 'static,
    ) -> Result<Waker> {
        let (mut driver, ended) = (Driver::new(None, self.membership.clone())?, self.ended.clone());
        let waker = driver.waker();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            if let failed @ Err(_) = driver.run(&mut make(opener())) {
                _ = ended.send(failed.with_context(|| format!("the thread {name} stopped")));
            }
        })?;
        Ok(waker)
    }
}
