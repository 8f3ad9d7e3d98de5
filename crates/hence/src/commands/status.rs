//! Every process of a cluster, and what the cluster is waiting for.

use anyhow::Result;
use hence_lattice::Text;
use hence_wire::level::Level;
use hence_wire::map::Role;
use hence_wire::message::admin;
use serde::Serialize;

use super::overview::Overview;
use super::{backup, ledger};
use crate::cluster::{
    Cluster, complaints, lack_of_controllers, obstacle_to_serving, obstacle_to_writing, stuck_roles, warnings,
};
use crate::local::{Condition, Local, Slot};
use crate::node::role_name;
use crate::terminal::{print, table};

/// Shows the nodes and apps, and what the cluster is waiting for
#[derive(clap::Args)]
pub struct Status {
    /// For programs; it lists every executor too
    #[arg(long)]
    json: bool,
    /// List every node of a large cluster, in place of a summary
    #[arg(long)]
    all: bool,
}

#[derive(Default, Serialize)]
pub struct Report {
    /// Programs are given every gateway, up or not.
    gateways: Vec<String>,
    nodes: Vec<Process>,
    apps: Vec<App>,
    /// The node that leads each ledger.
    leaders: Vec<Option<String>>,
    serving: bool,
    /// The level that the last upgrade was finalised at.
    level: Option<Level>,
    machines_wanted: super::autoscale::Wanted,
    backup: Option<backup::Summary>,
    waiting_for: Vec<String>,
    warnings: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overview: Option<Overview>,
}

#[derive(Default, Serialize)]
pub(super) struct Process {
    pub id: String,
    pub roles: Vec<&'static str>,
    pub zone: String,
    pub up: bool,
    /// Its process runs, but one of its roles is silent, or no relay feeds its cache.
    stuck: bool,
    pid: Option<u32>,
    /// The newest level that its build knows.
    level: Option<Level>,
    dir: Option<String>,
    addresses: Vec<hence_wire::Address>,
    #[serde(skip)]
    url: Option<String>,
    /// For an executor.
    app: Option<String>,
    /// An operator is emptying it.
    draining: bool,
    /// It is in reserve, and holds data only while the controllers find that the others need help.
    spare: bool,
    /// The ledgers that it is a member of, and how many ranges it answers for.
    pub ledgers: Vec<usize>,
    pub ranges: usize,
    gauges: serde_json::Map<String, serde_json::Value>,
}

#[derive(Serialize)]
struct App {
    name: String,
    code: String,
    executors: usize,
    min: u32,
    max: u32,
    functions: Vec<Text>,
    families: Vec<Text>,
}

impl Status {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let report = match Local::of(cluster) {
            Ok(local) => Report::local(&local),
            Err(_) => Report::on_machines(cluster)?,
        };
        if self.json {
            print(serde_json::to_string(&report)?);
        } else if self.all {
            report.with_live_gateways().show();
        } else {
            report.for_people().show();
        }
        Ok(())
    }
}

impl From<&admin::Status> for Report {
    fn from(status: &admin::Status) -> Report {
        let map = &status.map;
        let mut nodes = Vec::new();
        let is_unfed = |its: &&admin::RoleStatus| {
            its.role == Role::Cache && its.up && !its.report.waiting_for.is_empty()
        };
        let stuck: Vec<_> =
            stuck_roles(status).chain(status.roles.iter().filter(is_unfed)).map(|role| role.node).collect();
        for (&id, node) in &map.nodes {
            let roles: Vec<_> = status.roles.iter().filter(|role| role.node == id).collect();
            let up = !node.roles.is_empty() && roles.iter().all(|role| role.up);
            let is_member =
                |ledger: &usize| map.ledgers[*ledger].members.iter().any(|member| member.node == id);
            let gauges = roles.iter().flat_map(|its| {
                let gauges = its.report.gauges.iter();
                gauges.map(|(name, value)| (format!("{}.{name}", role_name(its.role)), (*value).into()))
            });
            nodes.push(Process {
                up,
                stuck: stuck.contains(&id),
                pid: roles.iter().find_map(|role| role.pid).filter(|_| up),
                level: roles.iter().find(|role| role.up).map(|role| role.report.level),
                ledgers: (0..map.ledgers.len()).filter(is_member).collect(),
                ranges: map.ranges.iter().filter(|range| range.replicas.contains(&id)).count(),
                gauges: gauges.collect(),
                ..Process::from(node)
            });
        }
        // Nodes are numbered as they happen to join. This puts storage-9 before storage-10.
        nodes.sort_by_key(|node| (node.roles.clone(), node.id.len(), node.id.clone()));
        for executor in status.executors.iter().filter(|executor| executor.berth.pid.is_some()) {
            let agent_is_up =
                |its: &admin::RoleStatus| (its.node, its.role, its.up) == (executor.agent, Role::Agent, true);
            nodes.push(Process {
                id: format!("executor-{}-{}.{}", executor.app, executor.agent, executor.berth.slot),
                roles: vec!["executor"],
                zone: map.nodes.get(&executor.agent).map(|node| node.zone.clone()).unwrap_or_default(),
                up: status.roles.iter().any(agent_is_up),
                pid: executor.berth.pid,
                addresses: vec![executor.berth.address],
                app: Some(executor.app.to_string()),
                ..Process::default()
            });
        }
        let apps = map.apps.iter().map(|(name, app)| App {
            name: name.to_string(),
            code: super::apps::short(app.code),
            executors: nodes.iter().filter(|node| node.up && node.app.as_deref() == Some(name)).count(),
            min: app.scale.min,
            max: app.scale.max,
            functions: app.manifest.functions.keys().cloned().collect(),
            families: app.manifest.families.keys().cloned().collect(),
        });
        let obstacle = lack_of_controllers(status)
            .or_else(|| obstacle_to_serving(status, hence_causal::Time::ZERO))
            .or_else(|| obstacle_to_writing(status));
        Report {
            gateways: map.nodes.values().filter_map(|node| node.url.clone()).collect(),
            apps: apps.collect(),
            leaders: map
                .ledgers
                .iter()
                .map(|epoch| Some(map.nodes.get(&epoch.members.first()?.node)?.name.clone()))
                .collect(),
            nodes,
            serving: obstacle.is_none(),
            level: Some(map.level),
            machines_wanted: status.into(),
            waiting_for: obstacle
                .into_iter()
                .chain(complaints(status))
                .chain(ledger::advice(status))
                .collect(),
            backup: backup::Summary::of(status),
            overview: None,
            warnings: warnings(status)
                .into_iter()
                .chain(backup::Summary::warning(status))
                .chain(super::upgrade::progress(status))
                .collect(),
        }
    }
}

impl From<&hence_wire::map::Node> for Process {
    fn from(node: &hence_wire::map::Node) -> Process {
        Process {
            id: node.name.clone(),
            roles: node.roles.keys().map(|&role| role_name(role)).collect(),
            zone: node.zone.clone(),
            dir: Some(node.dir.clone()),
            addresses: node.roles.values().copied().collect(),
            url: node.url.clone(),
            draining: node.draining && !node.spare,
            spare: node.spare,
            ..Process::default()
        }
    }
}

impl Process {
    pub fn state(&self) -> &'static str {
        match self {
            Process { stuck: true, .. } => "STUCK",
            Process { up: false, .. } => "DOWN",
            Process { spare: true, .. } => "spare",
            Process { draining: true, .. } => "draining",
            _ => "up",
        }
    }

    pub fn disk_used(&self) -> Option<f64> {
        self.gauges.get("store.disk_used_ratio")?.as_f64()
    }
}

impl Report {
    /// Voters that wait are asked directly, since no controller may serve until they go on.
    fn on_machines(cluster: &Cluster) -> Result<Report> {
        let (status, voters, shortfall) = std::thread::scope(|scope| {
            let voters = scope.spawn(|| cluster.waiting_voters());
            let etcd = scope.spawn(|| super::etcd::Shortfall::of(cluster));
            (cluster.status(), voters.join().expect("a panic aborts"), etcd.join().expect("a panic aborts"))
        });
        let mut report = match status {
            Ok(status) => Report::from(&status),
            Err(error) if voters.is_empty() => return Err(error),
            Err(_) => Report::default(),
        };
        report.waiting_for.extend(voters.iter().map(ToString::to_string));
        report.warnings.extend(shortfall.map(|it| it.warning()));
        Ok(report)
    }

    /// On this machine the kernel knows who is alive sooner than controllers do, and without them.
    fn local(local: &Local) -> Report {
        let planned: Vec<_> = local.plan.nodes(&local.cluster.dir).collect();
        let mut report = match local.cluster.status() {
            Ok(status) => match ledger::mismatch(local.cluster, &status) {
                Some(mismatch) => Report { waiting_for: vec![mismatch], ..Report::from(&status) },
                None => Report::from(&status),
            },
            Err(error) => Report {
                gateways: planned.iter().filter_map(|node| node.url.clone()).collect(),
                nodes: planned.iter().map(Process::from).collect(),
                waiting_for: vec![error.to_string()],
                ..Report::default()
            },
        };
        let stopped = !local.is_running();
        for process in &mut report.nodes {
            let condition = match (local.plan.named(&process.id), process.pid) {
                (Some(node), _) => local.condition(node),
                (None, Some(pid)) => local.presence.condition(Slot::Executor(pid)),
                (None, None) => Condition::Dead,
            };
            (process.up, process.pid) = (matches!(condition, Condition::Running(_)), condition.pid());
            process.stuck &= process.up;
            if process.app.is_none() && !stopped {
                report.waiting_for.extend(match condition {
                    Condition::Running(_) => None,
                    Condition::Frozen(pid) => Some(format!("{} is frozen: `kill -CONT {pid}`", process.id)),
                    _ => Some(format!(
                        "{0} is dead: see `hence logs`, then `hence node start {0}`",
                        process.id
                    )),
                });
            }
        }
        report.nodes.retain(|process| process.app.is_none() || process.pid.is_some());
        report
    }

    fn with_live_gateways(self) -> Report {
        let gateways = self.nodes.iter().filter(|node| node.up).filter_map(|node| node.url.clone());
        Report { gateways: gateways.collect(), ..self }
    }

    /// Leaves out the gateways that are down, and sums up a large cluster.
    pub fn for_people(self) -> Report {
        let it = self.with_live_gateways();
        let nodes = Vec::from_iter(it.nodes.iter().filter(|node| node.app.is_none()));
        Report { overview: Overview::of(&nodes, &it.gateways, &it.waiting_for, &it.warnings), ..it }
    }

    fn show_nodes(&self) {
        let mut nodes = headings("NODE ZONE ROLES STATE PID LEDGERS RANGES DISK");
        for node in self.nodes.iter().filter(|node| node.app.is_none()) {
            nodes.push(vec![
                node.id.clone(),
                node.zone.clone(),
                node.roles.join(","),
                node.state().into(),
                node.pid.map(|pid| pid.to_string()).unwrap_or_default(),
                node.ledgers.iter().map(usize::to_string).collect::<Vec<_>>().join(","),
                unless_zero(node.ranges),
                percent(node.disk_used()),
            ]);
        }
        table(&nodes);
    }

    fn show(&self) {
        let (gateways, waiting_for, warnings) = match &self.overview {
            Some(overview) => {
                overview.show_nodes();
                (overview.gateways.clone(), &overview.waiting_for, &overview.warnings)
            }
            None => {
                self.show_nodes();
                (self.gateways.join(" "), &self.waiting_for, &self.warnings)
            }
        };
        if !self.apps.is_empty() {
            let mut apps = headings("APP CODE EXECUTORS BOUNDS");
            apps.extend(self.apps.iter().map(|App { name, code, executors, min, max, .. }| {
                vec![name.clone(), code.clone(), executors.to_string(), format!("{min} to {max}")]
            }));
            print("");
            table(&apps);
        }
        print(if self.serving { format!("\nServing at {gateways}") } else { "\nNot serving".into() });
        waiting_for.iter().for_each(|what| print(format!("  - {what}")));
        self.backup.iter().for_each(print);
        warnings.iter().for_each(|what| print(format!("Warning: {what}")));
    }
}

pub(super) fn headings(words: &str) -> Vec<Vec<String>> {
    vec![words.split(' ').map(String::from).collect()]
}

pub(super) fn unless_zero(count: usize) -> String {
    if count > 0 { count.to_string() } else { String::new() }
}

pub(super) fn percent(share: Option<f64>) -> String {
    share.map(|share| format!("{:.0}%", 100.0 * share)).unwrap_or_default()
}
