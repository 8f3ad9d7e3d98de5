//! A cluster of twelve machines in three zones, set up as the operator's guide says: `hence init`,
//! `hence etcd` and `hence join`, with TLS between the nodes and HTTPS for the clients.
//!
//! Five machines have etcd, a controller and storage, and a sixth just storage. Three have a gateway
//! and executors. The last three stand by for storage to grow onto. Each role is its own process.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bench::Target;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;

use super::network::Network;
use super::process::{output_of, spawn};

pub const MACHINES: usize = 12;
pub const ZONES: [&str; 3] = ["a", "b", "c"];
pub const APP: &str = "witness";
const SOURCE: &str = include_str!("../../app/witness/index.ts");
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Etcd,
    Controller,
    Storage,
    Gateway,
    /// The agent that starts a machine's executors.
    Executor,
}

impl Role {
    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    fn port(self) -> u16 {
        20_000 + 10 * self as u16
    }
}

pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: usize,
    pub folder: PathBuf,
    /// Whether it belongs to the cluster now, dead or alive.
    pub member: bool,
    /// Whether this process has been given a good reason to end by itself.
    pub may_stop: bool,
    process: Option<Child>,
}

impl Node {
    pub fn zone(&self) -> usize {
        self.machine % ZONES.len()
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(process) = &self.process {
            // It fails only if all are dead, which `crashed` reports.
            let _ = kill_process_group(Pid::from_child(process), signal);
        }
    }

    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.may_stop = false;
        self.process.take().map(|mut process| process.wait());
    }

    /// Whether it has ended without being killed, since this was last asked.
    pub fn crashed(&mut self) -> bool {
        self.process.take_if(|process| matches!(process.try_wait(), Ok(Some(_)))).is_some() && !self.may_stop
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub network: Network,
    program: PathBuf,
    folder: PathBuf,
}

impl Cluster {
    /// Returns once the app answers. `settings` are passed to `hence init`.
    pub fn start(program: PathBuf, folder: PathBuf, settings: &[String]) -> Result<Cluster> {
        let layout = [
            (Role::Etcd, 0..5),
            (Role::Controller, 0..5),
            (Role::Storage, 0..6),
            (Role::Gateway, 6..9),
            (Role::Executor, 6..9),
            (Role::Storage, 9..MACHINES),
        ];
        let node = |(role, machine): (Role, usize)| {
            let name = format!("{}-{machine}", role.name());
            Node {
                folder: folder.join("nodes").join(&name),
                name,
                role,
                machine,
                member: machine < 9,
                may_stop: false,
                process: None,
            }
        };
        let places =
            layout.into_iter().flat_map(|(role, machines)| machines.map(move |machine| (role, machine)));
        let nodes = places.map(node).collect();
        let mut cluster = Cluster { nodes, network: Network::new(MACHINES)?, program, folder };
        fs::create_dir_all(cluster.folder.join("logs"))?;
        let registry = format!("etcds://{}", cluster.addresses(Role::Etcd).join(","));
        let init = ["init", "--registry", &registry].into_iter().chain(settings.iter().map(String::as_str));
        cluster.hence(&init.collect::<Vec<_>>())?;
        cluster.start_the_dead()?;
        cluster
            .insist(|cluster| cluster.hence(&["verify"]))
            .context("the new cluster did not become whole")?;
        cluster.insist(|cluster| cluster.deploy(0))?;
        cluster.scale(6)?;
        let plan = r#"{"room": "", "route": [], "looks": []}"#;
        cluster
            .insist(|cluster| cluster.hence(&["call", APP, "read", plan]))
            .context("the app does not answer")?;
        Ok(cluster)
    }

    pub fn target(&self) -> Result<Target> {
        Ok(Target {
            urls: self.addresses(Role::Gateway).iter().map(|address| format!("https://{address}")).collect(),
            key: Some(self.hence(&["key", APP])?),
            app: APP.to_owned(),
            ca: Some(self.folder.join("cluster/credentials/authority.pem")),
        })
    }

    /// Runs a command against the cluster, and returns what it printed.
    pub fn hence(&self, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new("timeout");
        command.arg(PATIENCE.as_secs().to_string()).arg(&self.program).args(arguments);
        output_of(command.env("HENCE_DIR", self.folder.join("cluster")))
            .with_context(|| format!("hence {}", arguments[0]))
    }

    /// Each edition is different code that does the same.
    pub fn deploy(&self, edition: u64) -> Result<String> {
        let folder = self.folder.join(APP);
        fs::create_dir_all(&folder)?;
        fs::write(
            folder.join("index.ts"),
            format!("{SOURCE}\nexport const edition = query(async () => {edition});\n"),
        )?;
        self.hence(&["deploy", &folder.to_string_lossy()])
    }

    pub fn scale(&self, executors: usize) -> Result<String> {
        self.insist(|cluster| {
            cluster.hence(&["scale", APP, "--min", &executors.to_string(), "--max", &executors.to_string()])
        })
    }

    /// The processes that run the app's functions.
    pub fn executors(&self) -> Result<Vec<Pid>> {
        let status: Value =
            serde_json::from_str(&self.insist(|cluster| cluster.hence(&["status", "--json"]))?)?;
        let agents: Vec<Pid> =
            self.nodes.iter().filter_map(|node| node.process.as_ref().map(Pid::from_child)).collect();
        let is_executor =
            |node: &&Value| node["roles"].as_array().is_some_and(|roles| roles.contains(&"executor".into()));
        let listed = status["nodes"].as_array().into_iter().flatten().filter(is_executor);
        let pids = listed.filter_map(|node| Pid::from_raw(node["pid"].as_i64()? as i32));
        // The list may be out of date, and a number that has been reused is someone else's process.
        Ok(pids.filter(|&pid| parent_of(pid).is_some_and(|parent| agents.contains(&parent))).collect())
    }

    pub fn start_the_dead(&mut self) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.member && node.process.is_none()) {
            let (address, port) = (self.network.address(node.machine), node.role.port().to_string());
            let mut command = self.network.command(node.machine, &self.program);
            match node.role {
                Role::Etcd => command.args(["etcd", "--address", &format!("{address}:{port}")]),
                role => command
                    .args(["join", "--address", &address, "--port", &port, "--name", &node.name])
                    .args(["--zone", ZONES[node.zone()], "--roles", &role.name()])
                    .args((role == Role::Gateway).then_some("--https")),
            };
            let log = File::options()
                .create(true)
                .append(true)
                .open(self.folder.join(format!("logs/{}.log", node.name)))?;
            command.arg("--data").arg(&node.folder).env("HENCE_DIR", self.folder.join("cluster"));
            node.process = Some(spawn(command.stdout(log.try_clone()?).stderr(log))?);
        }
        Ok(())
    }

    fn addresses(&self, role: Role) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|node| node.role == role);
        nodes.map(|node| format!("{}:{}", self.network.address(node.machine), role.port())).collect()
    }

    fn insist(&self, attempt: impl Fn(&Cluster) -> Result<String>) -> Result<String> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match attempt(self) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(250)),
                result => return result,
            }
        }
    }
}

fn parent_of(pid: Pid) -> Option<Pid> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Pid::from_raw(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()?)
}
