//! A cluster on this machine: a process for each node, with nothing that supervises them.
//!
//! A node's own folder holds only its data. Who it is comes from the [`Plan`], so it can be started
//! on a folder that has been emptied. Nodes are stopped by killing them: a crash must lose nothing
//! anyway, and so recovery is the one path that every restart takes.

mod plan;
mod presence;

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

pub use plan::{Kind, Plan, Planned};
pub use presence::{Condition, Presence, Slot};

use crate::cluster::{Cluster, lock};
use crate::terminal::wait;

const TIMEOUT: Duration = Duration::from_secs(60);
/// A node has a shared lock on this file, as its standard input, from when it is spawned until it has taken its place.
/// So the nodes of a command that was killed never pass for dead.
pub const STARTING: &str = "starting.lock";

pub struct Local<'a> {
    pub cluster: &'a Cluster,
    pub plan: &'a Plan,
    pub presence: Presence,
}

/// Nodes that have been started by this process.
#[derive(Default)]
pub struct Started(Vec<(String, PathBuf, Child)>);

/// Commands that change which processes run take turns, each holding this.
pub fn take_turn(dir: &Path) -> Result<File> {
    // Not the folder itself, which other users may be able to open, and so to lock.
    lock(&dir.join("turn.lock"))
        .with_context(|| format!("cannot use a cluster in {}; name its folder with --dir", dir.display()))
}

/// Makes this process the `node`, for the rest of its life.
pub fn take_place(dir: &Path, node: &Planned) -> Result<()> {
    Presence::open(dir)?.take(Slot::Node(node.offset))?;
    Ok(File::from(std::io::stdin().as_fd().try_clone_to_owned()?).unlock()?)
}

impl<'a> Local<'a> {
    pub fn of(cluster: &'a Cluster) -> Result<Local<'a>> {
        let advice = "this cluster is on many machines; start and stop `hence join` on each of them instead";
        let plan = cluster.description.local.as_ref().context(advice)?;
        Ok(Local { cluster, plan, presence: Presence::open(&cluster.dir)? })
    }

    pub fn condition(&self, node: &Planned) -> Condition {
        self.presence.condition(Slot::Node(node.offset))
    }

    pub fn log(&self, node: &Planned) -> PathBuf {
        self.cluster.dir.join("logs").join(node.name()).with_extension("log")
    }

    pub fn is_running(&self) -> bool {
        self.plan.nodes.iter().any(|node| self.condition(node).pid().is_some())
    }

    fn wait_for_spawned_nodes(&self) -> Result<()> {
        let Ok(starting) = File::open(self.cluster.dir.join(STARTING)) else { return Ok(()) };
        wait("Waiting for nodes to start", TIMEOUT, || {
            Ok(starting.try_lock().is_err().then(|| "an earlier command has spawned them".into()))
        })
    }

    /// Those of `nodes` that are dead, once it is sure that their ports are free.
    pub fn startable(&self, nodes: &[Planned]) -> Result<Vec<Planned>> {
        self.wait_for_spawned_nodes()?;
        wait("Waiting for killed nodes to exit", TIMEOUT, || {
            Ok(nodes.iter().find(|node| self.condition(node) == Condition::Dying).map(Planned::name))
        })?;
        let dead: Vec<_> =
            nodes.iter().filter(|node| self.condition(node) == Condition::Dead).cloned().collect();
        for address in dead.iter().flat_map(|node| self.plan.addresses(node)) {
            if let Err(error) = crate::node::bind(address, hence_net::Listener::bind) {
                let way_out = match Cluster::exists(&self.cluster.dir) {
                    true => "after `hence down` move the cluster with `hence up --port`",
                    false => "choose another --port",
                };
                bail!("{error:#}; free the port, or {way_out}");
            }
        }
        Ok(dead)
    }

    /// Returns once each has taken its place, and will outlive this process and its terminal.
    pub fn start(&self, nodes: &[Planned]) -> Result<Started> {
        std::fs::create_dir_all(self.cluster.dir.join("logs"))?;
        if let Err(error) = Cluster::keep_from_git(&self.cluster.dir) {
            eprintln!("Cannot write a .gitignore in {}: {error}", self.cluster.dir.display());
        }
        drop(lock(&self.cluster.dir.join(STARTING))?);
        let mut started = Started(Vec::new());
        for node in nodes {
            let starting = File::open(self.cluster.dir.join(STARTING))?;
            starting.lock_shared()?;
            let log = File::options().append(true).create(true).open(self.log(node))?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["node", "run", &node.name(), "--dir"]).arg(&self.cluster.dir);
            command.current_dir("/").stdin(starting).stdout(log.try_clone()?).stderr(log);
            // Not a session each. Linux shares the cores equally between sessions, whatever their threads'
            // priorities, so all the executors together would count for no more than one store's fold.
            command.process_group(0);
            // SAFETY: `signal` is safe between fork and exec.
            unsafe {
                command.pre_exec(|| {
                    libc::signal(libc::SIGHUP, libc::SIG_IGN);
                    Ok(())
                })
            };
            started.0.push((node.name(), self.log(node), command.spawn()?));
        }
        wait("Starting nodes", TIMEOUT, || {
            started.check()?;
            Ok(nodes.iter().find(|node| self.condition(node) == Condition::Dead).map(Planned::name))
        })?;
        Ok(started)
    }

    pub fn stop(&self, node: &Planned) -> Result<()> {
        wait("Stopping", TIMEOUT, || {
            self.condition(node).pid().into_iter().for_each(kill);
            Ok((self.condition(node) != Condition::Dead).then(|| node.name()))
        })
    }

    /// Lets the gateways finish their calls first, and then stops the rest of `nodes`.
    pub fn stop_in_order(&self, nodes: &[Planned]) -> Result<()> {
        let serving =
            Vec::from_iter(nodes.iter().filter(|it| self.plan.node(it, &self.cluster.dir).url.is_some()));
        serving
            .iter()
            .filter_map(|node| self.condition(node).pid())
            .for_each(|pid| signal(pid, libc::SIGTERM));
        // One that takes longer is killed, which costs its callers a retry.
        _ = wait("Finishing calls", TIMEOUT, || {
            Ok(serving.iter().find(|node| self.condition(node).pid().is_some()).map(|node| node.name()))
        });
        nodes.iter().try_for_each(|node| self.stop(node))
    }

    pub fn stop_all(&self) -> Result<()> {
        self.wait_for_spawned_nodes()?;
        wait("Stopping", TIMEOUT, || {
            let everyone = self.presence.everyone();
            everyone.iter().copied().for_each(kill);
            ensure!(
                !(everyone.is_empty() && self.presence.has_unseen_holder()),
                "its processes cannot be seen from here, as from outside their container; run this where they are"
            );
            Ok((!everyone.is_empty()).then(|| format!("{} processes are left", everyone.len())))
        })
    }
}

impl Started {
    /// Fails, once for each, with the last words of a node that has exited.
    pub fn check(&mut self) -> Result<()> {
        let Some(index) = self.0.iter_mut().position(|(_, _, child)| matches!(child.try_wait(), Ok(Some(_))))
        else {
            return Ok(());
        };
        let (name, log, mut child) = self.0.remove(index);
        let text = std::fs::read_to_string(&log).unwrap_or_default();
        let last = text.lines().last().unwrap_or("").trim_start_matches("error: ");
        bail!("{name} stopped ({}): {last}; see {}", child.wait()?, log.display());
    }

    /// Their names and pids.
    pub fn nodes(&self) -> impl Iterator<Item = (&str, u32)> {
        self.0.iter().map(|(name, _, child)| (name.as_str(), child.id()))
    }
}

fn kill(pid: u32) {
    signal(pid, libc::SIGKILL);
}

fn signal(pid: u32, signal: libc::c_int) {
    // SAFETY: `kill` takes no pointers.
    unsafe { libc::kill(pid as libc::pid_t, signal) };
}
