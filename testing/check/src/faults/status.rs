//! What `hence status --json` and the registry say of where things are. It serves to aim faults, and never to excuse one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::cluster::{APP, Cluster, Node, Role};

/// Its members, by their places in the cluster.
pub struct Ledger {
    pub leader: usize,
    pub backups: [usize; 2],
}

impl Ledger {
    /// The leader comes first.
    pub fn members(&self) -> [usize; 3] {
        [self.leader, self.backups[0], self.backups[1]]
    }
}

#[derive(Deserialize)]
struct Status {
    nodes: Vec<Listed>,
    /// By ledger.
    leaders: Vec<String>,
    waiting_for: Vec<String>,
}

#[derive(Deserialize)]
struct Listed {
    id: String,
    up: bool,
    pid: Option<i32>,
    app: Option<String>,
    ledgers: Vec<usize>,
    #[serde(default)]
    gauges: BTreeMap<String, Option<f64>>,
}

#[derive(Deserialize)]
struct Map {
    nodes: BTreeMap<u64, Named>,
    ranges: Vec<Range>,
    settings: Settings,
    apps: BTreeMap<String, App>,
}

#[derive(Deserialize)]
struct App {
    code: Box<RawValue>,
    keys: Vec<Key>,
}

#[derive(Deserialize)]
struct Key {
    label: String,
}

#[derive(Deserialize)]
struct Named {
    name: String,
}

#[derive(Deserialize)]
struct Range {
    replicas: Vec<u64>,
}

#[derive(Deserialize)]
struct Settings {
    shards: u64,
}

impl Cluster {
    fn map(&self) -> Result<Map> {
        let keys = self.etcdctl(&["get", "--prefix", "/hence/", "--keys-only"])?;
        let key = keys.lines().find(|key| key.ends_with("/map")).context("the registry has no map")?;
        let document = self.etcdctl(&["get", key, "--print-value-only"])?;
        Ok(serde_json::from_str(document.split_once('\n').context("the map has no heading")?.1)?)
    }

    pub fn shards(&self) -> Result<u64> {
        Ok(self.map()?.settings.shards)
    }

    /// The app's code and its keys, as the registry has them.
    pub fn code_and_keys(&self) -> Result<String> {
        let App { code, keys } = self.map()?.apps.remove(APP).context("the registry lacks the app")?;
        Ok(format!("code {code} and keys {:?}", Vec::from_iter(keys.iter().map(|key| &key.label))))
    }

    /// Fails unless the members of etcd and the controllers on these machines all count.
    pub fn require_voters(&self, machines: &[usize]) -> Result<()> {
        self.require_etcd(machines)?;
        let Status { nodes, waiting_for, .. } = self.status()?;
        let controllers = self.nodes.iter().filter(|node| node.role == Role::Controller);
        for node in controllers.filter(|node| machines.contains(&node.machine)) {
            let is_up = |listed: &Listed| listed.up && listed.pid.and_then(Pid::from_raw) == node.pid();
            ensure!(nodes.iter().any(is_up), "{} is not up", node.name);
        }
        ensure!(!waiting_for.concat().contains("has restarted, and"), "{waiting_for:?}");
        Ok(())
    }

    /// For each range, the machines that have its replicas.
    pub fn machines_of_ranges(&self) -> Result<Vec<Vec<usize>>> {
        let Map { nodes, ranges, .. } = self.map()?;
        let node = |id: &u64| self.nodes.iter().find(|node| node.member && node.name == nodes[id].name);
        let machines = |range: &Range| range.replicas.iter().filter_map(node).map(|it| it.machine).collect();
        Ok(ranges.iter().map(machines).collect())
    }

    fn status(&self) -> Result<Status> {
        Ok(serde_json::from_str(&self.hence(&["status", "--json"])?)?)
    }

    pub fn waiting_for(&self) -> Result<String> {
        Ok(self.status()?.waiting_for.join("\n"))
    }

    /// By the process of each store.
    pub fn keys_read_in_batches(&self) -> Result<BTreeMap<i32, u64>> {
        let keys =
            |node: Listed| Some((node.pid?, (*node.gauges.get("store.keys_read_in_batches")?)? as u64));
        Ok(self.insist(Cluster::status)?.nodes.into_iter().filter_map(keys).collect())
    }

    pub fn ledgers(&self) -> Result<Vec<Ledger>> {
        self.insist(|cluster| {
            let status = cluster.status()?;
            let place = |name: &String| cluster.nodes.iter().position(|node| node.name == *name);
            let ledger = |(number, leader): (usize, &String)| {
                let backups =
                    status.nodes.iter().filter(|node| node.ledgers.contains(&number) && node.id != *leader);
                let backups: Vec<_> = backups.filter_map(|node| place(&node.id)).collect();
                Some(Ledger { leader: place(leader)?, backups: backups.try_into().ok()? })
            };
            let ledgers: Option<Vec<_>> = status.leaders.iter().enumerate().map(ledger).collect();
            ledgers.filter(|ledgers| !ledgers.is_empty()).context("not every ledger has three members")
        })
    }

    /// The processes that run the witness app's functions.
    pub fn executors(&self) -> Result<Vec<Pid>> {
        let agents: Vec<Pid> = self.nodes.iter().filter_map(Node::pid).collect();
        let listed = self.insist(Cluster::status)?.nodes.into_iter();
        let pids = listed
            .filter(|node| node.app.as_deref() == Some(APP))
            .filter_map(|node| Pid::from_raw(node.pid?));
        // The list may be out of date, and a number that has been reused is someone else's process.
        Ok(pids.filter(|&pid| parent_of(pid).is_some_and(|parent| agents.contains(&parent))).collect())
    }

    pub fn await_executors(&self, wanted: usize, limit: Duration) -> Result<()> {
        let began = Instant::now();
        loop {
            let running = self.executors()?.len();
            if running == wanted {
                return Ok(());
            }
            ensure!(began.elapsed() < limit, "after {limit:?} there were {running} executors, not {wanted}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

fn parent_of(pid: Pid) -> Option<Pid> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Pid::from_raw(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()?)
}
