//! Runs the operator's command to get and to give up machines, as the controllers' numbers say.

mod pool;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_wire::guest::is_guest;
use hence_wire::map::{COPIES, NodeId, Role};
use hence_wire::message::admin::Status;
use pool::{Action, Limits, Machine, Pool};
use serde::Serialize;

use crate::cluster::{Cluster, node_named};
use crate::terminal::print;

/// It waits this many times as long as a status took, so that a large fleet's costs the controllers little.
const RESTS_A_STATUS: u32 = 20;
const LEAST_REST: Duration = Duration::from_secs(1);
const SERVING_AT_ONCE: usize = 256;

/// Starts and stops machines as the load changes, with a program of yours. It runs in the foreground
#[derive(clap::Args)]
pub struct Autoscale {
    /// It is run as `PROGRAM get|release serving|storage NAME ZONE`
    program: PathBuf,
    /// The fewest serving machines, counting those that you started
    #[arg(long, value_name = "N", default_value_t = 3)]
    min: usize,
    /// The most serving machines
    #[arg(long, value_name = "N")]
    max: usize,
    /// Also get storage machines, up to this many in all, and drain those that are no longer wanted
    #[arg(long, value_name = "N")]
    max_storage: Option<usize>,
    /// Give a machine up once the load has not wanted it for this long
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = clap::value_parser!(u32).range(5..))]
    hold_s: u32,
    /// Give a machine up if it takes longer than this to join, or is down for longer
    #[arg(long, value_name = "N", default_value_t = 300, value_parser = clap::value_parser!(u32).range(5..))]
    patience_s: u32,
}

/// How many machines the load wants, by the leading controller. A number is missing while that cannot tell.
#[derive(Default, Serialize)]
pub struct Wanted {
    serving: Option<usize>,
    storage: Option<usize>,
}

impl From<&Status> for Wanted {
    fn from(status: &Status) -> Wanted {
        let controllers = status.roles.iter().filter(|it| it.role == Role::Controller && it.up);
        let leader = controllers.map(|it| &it.report.gauges).find(|it| it.contains(&("leads".into(), 1.0)));
        let gauge = |name: &str| Some(leader?.iter().find(|(it, _)| it == name)?.1 as usize);
        Wanted { serving: gauge("serving_machines_wanted"), storage: gauge("storage_machines_wanted") }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Serving,
    Storage,
}

impl Kind {
    fn name(self) -> &'static str {
        if self == Kind::Serving { "serving" } else { "storage" }
    }

    fn wanted(self, wanted: &Wanted) -> Option<usize> {
        if self == Kind::Serving { wanted.serving } else { wanted.storage }
    }

    /// Its machines, and whether each is up. A store that is draining or spare takes no load, and counts as down.
    fn listed(self, status: &Status) -> Vec<(Machine, bool)> {
        let role = if self == Kind::Serving { Role::Agent } else { Role::Store };
        let listed = status.roles.iter().filter(|it| it.role == role).filter_map(|it| {
            let node = status.map.nodes.get(&it.node)?;
            Some((Machine { name: node.name.clone(), zone: node.zone.clone() }, it.up && !node.draining))
        });
        listed.collect()
    }
}

impl Autoscale {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        ensure!(
            cluster.description.local.is_none(),
            "machines cannot join a cluster from `hence up`; make one with `hence init`"
        );
        ensure!(self.min <= self.max, "--min is above --max");
        ensure!(self.max_storage.is_none_or(|it| it >= COPIES), "--max-storage must be at least {COPIES}");
        let [hold, patience] = [self.hold_s, self.patience_s].map(|it| Duration::from_secs(it.into()));
        let pool = |kind: Kind, machines, at_once| {
            (kind, Pool::new(kind.name(), Limits { machines, hold, patience, at_once }))
        };
        let mut pools = BTreeMap::from([pool(Kind::Serving, self.min..=self.max, SERVING_AT_ONCE)]);
        pools.extend(self.max_storage.map(|most| pool(Kind::Storage, COPIES..=most, COPIES)));

        let (report, ended) = mpsc::channel::<(Kind, Action, String, bool)>();
        std::thread::scope(|scope| {
            loop {
                let began = Instant::now();
                let status =
                    cluster.status().inspect_err(|error| eprintln!("waiting for the cluster: {error:#}"));
                let rest = (began.elapsed() * RESTS_A_STATUS).clamp(LEAST_REST, hold / 4);
                for (kind, action, name, succeeded) in ended.try_iter() {
                    pools.entry(kind).and_modify(|pool| pool.ended(action, &name, succeeded, Instant::now()));
                }
                for status in status.iter().filter(|status| !status.is_provisional) {
                    let (zones, wanted) = (zones_in_use(status), Wanted::from(status));
                    for (kind, pool) in &mut pools {
                        let Some(wanted) = kind.wanted(&wanted) else { continue };
                        for (action, machine) in
                            pool.step(&kind.listed(status), &zones, wanted, Instant::now())
                        {
                            let (this, kind, report) = (&self, *kind, report.clone());
                            let listed_as = node_named(&status.map, &machine.name).ok();
                            scope.spawn(move || {
                                let done = this.carry_out(cluster, action, kind, &machine, listed_as);
                                let done = done.inspect_err(|error| eprintln!("{}: {error:#}", machine.name));
                                _ = report.send((kind, action, machine.name, done.is_ok()));
                            });
                        }
                    }
                }
                std::thread::sleep(rest);
            }
        })
    }

    fn carry_out(
        &self,
        cluster: &Cluster,
        action: Action,
        kind: Kind,
        machine: &Machine,
        listed_as: Option<NodeId>,
    ) -> Result<()> {
        let verb = if action == Action::Get { "get" } else { "release" };
        let words = [verb, kind.name(), &machine.name, &machine.zone];
        print(words.join(" "));
        if (action, kind) == (Action::Release, Kind::Storage)
            && node_named(&cluster.status()?.map, &machine.name).is_ok()
        {
            super::storage::drain(cluster, std::slice::from_ref(&machine.name))?;
            super::up::remove(&cluster.dir, &machine.name)?;
        }
        let status = Command::new(&self.program)
            .args(words)
            .env("HENCE_DIR", &cluster.dir)
            .stdin(Stdio::null())
            .status();
        let status = status.with_context(|| format!("cannot run {}", self.program.display()))?;
        ensure!(status.success(), "`{} {verb}` ended with {status}", self.program.display());
        // A rolling restart would otherwise wait for it to come back.
        listed_as
            .filter(|&node| action == Action::Release && is_guest(node))
            .map_or(Ok(()), |guest| cluster.forget(guest))
    }
}

/// The zones in which a store is up. So no machine is asked for in a zone that has been lost.
fn zones_in_use(status: &Status) -> BTreeSet<String> {
    let stores = status.roles.iter().filter(|it| it.role == Role::Store && it.up);
    stores.map(|it| status.map.zone(it.node).to_owned()).collect()
}
