//! A cluster of twelve machines in three zones, set up as the operator's guide says: `hence init`,
//! `hence etcd` and `hence join`, with TLS between the nodes and HTTPS for the clients.
//!
//! Five machines have etcd, a controller and storage, and a sixth just storage. Three have a gateway
//! and executors. The last three stand by for storage to grow onto. Each role is its own process.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_bench::Target;
use rustix::process::{Pid, Signal, kill_process_group};

use super::hardware::{self, Hardware};
use super::network::Network;
use super::process::{output_of, spawn};
use crate::record::{NEIGHBOUR, OtherKeys};
use crate::users::{STEADY_KEY, SigningKey, key_set};

pub const MACHINES: usize = 12;
pub const ZONES: [&str; 3] = ["a", "b", "c"];
pub const APP: &str = "witness";
const SOURCE: &str = include_str!("../../app/witness/index.ts");
const ERRANDS: &str = include_str!("../../app/witness/errands.ts");
const USERS: &str = include_str!("../../app/witness/users.ts");
const WATCHES: &str = include_str!("../../app/witness/watches.ts");
const ERASING: &str = include_str!("../../app/witness/erasing.ts");
const JOBS: &str = include_str!("../../app/witness/jobs.ts");
const CATALOG: &str = include_str!("../../app/witness/catalog.ts");
const LOPSIDED: &str = include_str!("../../app/witness/lopsided.ts");
const FLOODS: &str = include_str!("../../app/witness/floods.ts");
const INDEXED: &str = include_str!("../../app/witness/indexed.ts");
const STREAMED: &str = include_str!("../../app/witness/streamed.ts");
const ORDERING: &str = include_str!("../../app/witness/ordering.ts");
const HOST: &str = "witness.test";
const ROUTES: &str = include_str!("../../app/witness/routes.ts");
const TICKETS: &str = include_str!("../../app/witness/tickets.ts");
const RETIRING: &str = include_str!("../../app/witness/retiring.ts");
const DATING: &str = include_str!("../../app/witness/dating.ts");
const RANKING: &str = include_str!("../../app/witness/ranking.ts");
const NEIGHBOURS_EXPORTS: &str = r#"export * from "./streamed";
    export { writeAndCompare as indexedWriteAndCompare, check as indexedCheck } from "./indexed";"#;
const TOOLS: &str = "hardware";
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Etcd,
    Controller,
    Storage,
    Gateway,
    /// The agent that starts a machine's executors, and their cache's server.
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

#[derive(clap::Args, Clone, Copy)]
pub struct Layout {
    // For tests only. Off by default, so that each role can be harmed alone. Turn it on to check the layout of a large
    // fleet. It has no gain to measure; journal/runs/outside-check.md has runs with it.
    /// Run all the roles of a gateway's machine as one node
    #[arg(long)]
    pub colocated: bool,
    /// How many executors the app has, on three machines
    #[arg(long, default_value_t = 6)]
    pub executors: usize,
    /// How many gateways those machines have. From five, they raise their floors in groups
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=30))]
    pub gateways: u16,
}

pub struct Node {
    pub name: String,
    pub role: Role,
    /// Further roles of the same process.
    also: Vec<Role>,
    pub machine: usize,
    port: u16,
    pub hardware: Hardware,
    log: PathBuf,
    pub folder: PathBuf,
    /// Whether it belongs to the cluster now, dead or alive.
    pub member: bool,
    /// Whether this process has been given a good reason to end by itself.
    pub may_stop: bool,
    process: Option<Child>,
}

impl Node {
    fn new(cluster_folder: &Path, name: String, role: Role, machine: usize) -> Result<Node> {
        Ok(Node {
            hardware: Hardware::new(&cluster_folder.join(TOOLS), &name)?,
            log: cluster_folder.join(format!("logs/{name}.log")),
            folder: cluster_folder.join("nodes").join(&name),
            name,
            role,
            also: Vec::new(),
            machine,
            port: role.port(),
            member: true,
            may_stop: false,
            process: None,
        })
    }

    pub fn zone(&self) -> usize {
        self.machine % ZONES.len()
    }

    pub fn runs(&self, role: Role) -> bool {
        self.role == role || self.also.contains(&role)
    }

    pub fn pid(&self) -> Option<Pid> {
        self.process.as_ref().map(Pid::from_child)
    }

    pub fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| matches!(process.try_wait(), Ok(None)))
    }

    /// A node that stops by itself must give the reason as the last line of its log.
    pub fn require_last_words(&self, reason: &str) -> Result<()> {
        let log = fs::read_to_string(&self.log)?;
        let last = log.lines().last().unwrap_or_default();
        ensure!(last.contains(reason), "{} stopped with `{last}`, which does not say `{reason}`", self.name);
        Ok(())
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

    /// How it has ended, if it has without being killed, since this was last asked.
    pub fn crashed(&mut self) -> Option<std::process::ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        (!std::mem::take(&mut self.may_stop)).then_some(status)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Which of a run's two programs. They are the same unless it checks an upgrade.
#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    First,
    Next,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub network: Network,
    pub layout: Layout,
    programs: [PathBuf; 2],
    /// What the nodes of each zone are started on.
    pub releases: [Release; ZONES.len()],
    pub commands_release: Release,
    pub folder: PathBuf,
}

impl Cluster {
    /// Returns once the app answers. `settings` are passed to `hence init`.
    pub fn start(
        programs: [PathBuf; 2],
        folder: PathBuf,
        layout: Layout,
        settings: &[String],
    ) -> Result<Cluster> {
        hardware::compile(&folder.join(TOOLS))?;
        let beside_gateway = [Role::Executor].into_iter();
        let (within, apart): (Vec<_>, Vec<_>) = beside_gateway.partition(|_| layout.colocated);
        let roles = [
            (Role::Etcd, 0..5),
            (Role::Controller, 0..5),
            (Role::Storage, 0..6),
            (Role::Gateway, 6..9),
            (Role::Storage, 9..MACHINES),
        ];
        let node = |(role, machine): (Role, usize)| {
            let mut node = Node::new(&folder, format!("{}-{machine}", role.name()), role, machine)?;
            node.also.extend(within.iter().filter(|_| role == Role::Gateway));
            node.member = machine < 9;
            Ok(node)
        };
        let places = roles
            .into_iter()
            .chain(apart.into_iter().map(|role| (role, 6..9)))
            .flat_map(|(role, machines)| machines.map(move |machine| (role, machine)));
        let mut nodes = places.map(node).collect::<Result<Vec<_>>>()?;
        for number in 3..layout.gateways {
            let machine = 6 + usize::from(number % 3);
            let mut further =
                Node::new(&folder, format!("gateway-{machine}-{number}"), Role::Gateway, machine)?;
            further.port = Role::Etcd.port() - 10 * number;
            nodes.push(further);
        }
        let mut cluster = Cluster {
            nodes,
            network: Network::new(MACHINES)?,
            layout,
            programs,
            releases: [Release::First; ZONES.len()],
            commands_release: Release::First,
            folder,
        };
        fs::create_dir_all(cluster.folder.join("logs"))?;
        let registry = format!("etcds://{}", cluster.addresses(Role::Etcd).join(","));
        let init = ["init", "--registry", &registry].into_iter().chain(settings.iter().map(String::as_str));
        cluster.hence(&init.collect::<Vec<_>>())?;
        cluster.start_the_dead()?;
        cluster.insist(|cluster| cluster.hence(&["found"]))?;
        cluster
            .insist(|cluster| cluster.hence(&["verify"]))
            .context("the new cluster did not become whole")?;
        for app in [APP, NEIGHBOUR] {
            cluster.insist(|cluster| cluster.deploy(app, 0))?;
        }
        cluster.scale(layout.executors)?;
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
            http2: false,
            hence: None,
        })
    }

    pub fn revoke(&self, key: &str) -> Result<()> {
        let listed = self.hence(&["key", APP, "--list"])?;
        let label = listed.split_whitespace().find(|word| key.starts_with(word)).context("no such label")?;
        self.hence(&["key", APP, "--revoke", label]).map(drop)
    }

    /// Has the app take the JWTs of this key and of the steady one, and no others.
    pub fn trust(&self, key: u8) -> Result<()> {
        let (mut keys, path) = (vec![STEADY_KEY, key], self.folder.join("jwks.json"));
        keys.dedup();
        fs::write(&path, key_set(&Vec::from_iter(keys.into_iter().map(SigningKey))))?;
        let jwks = path.to_string_lossy();
        self.hence(&["auth", APP, "--issuer", "issuer", "--audience", "audience", "--jwks", &jwks]).map(drop)
    }

    pub fn other_keys(&self) -> Result<OtherKeys> {
        self.trust(STEADY_KEY)?;
        let key = self.hence(&["key", APP, "--new"])?;
        self.revoke(&key)?;
        // A gateway is not promised to hear of that at once.
        std::thread::sleep(Duration::from_secs(1));
        let outside = std::net::TcpListener::bind((self.network.own_address(), 0))?;
        self.hence(&["allow", APP, &format!("http://{}", outside.local_addr()?)])?;
        self.hence(&["routes", APP, "--add-host", HOST])?;
        let status: serde_json::Value = serde_json::from_str(&self.hence(&["status", "--json"])?)?;
        Ok(OtherKeys {
            // At level 1, a deploy may hide a route's receipt.
            host: Some(HOST).filter(|_| status["level"].as_u64() >= Some(2)),
            outside: Some(outside.into()),
            neighbour_key: Some(self.hence(&["key", NEIGHBOUR])?),
            revoked_key: Some(key),
            takes_jwts: true,
            has_indexes: true,
            is_from_level_1: status["level"] == 1 && self.programs[0] != self.programs[1],
        })
    }

    /// Runs a command against the cluster, and returns what it printed.
    pub fn hence(&self, arguments: &[&str]) -> Result<String> {
        self.hence_within(PATIENCE, arguments)
    }

    pub fn hence_within(&self, patience: Duration, arguments: &[&str]) -> Result<String> {
        output_of(&mut self.command_within(patience, arguments))
            .with_context(|| format!("hence {}", arguments[0]))
    }

    /// A command against the cluster, for another thread to run.
    pub fn command(&self, arguments: &[&str]) -> Command {
        self.command_within(PATIENCE, arguments)
    }

    pub fn command_within(&self, patience: Duration, arguments: &[&str]) -> Command {
        let mut command = Command::new("timeout");
        command
            .arg(patience.as_secs().to_string())
            .arg(&self.programs[self.commands_release as usize])
            .args(arguments);
        command.env("HENCE_DIR", self.folder.join("cluster"));
        command
    }

    /// Each edition is different code that does the same, but that odd ones give `punchInTurn` a guard, and change the route.
    pub fn deploy(&self, app: &str, edition: u64) -> Result<String> {
        let folder = self.folder.join(app);
        fs::create_dir_all(&folder)?;
        let source = SOURCE.replace("EDITION = 0", &format!("EDITION = {edition}"));
        fs::write(folder.join("index.ts"), source + if app == NEIGHBOUR { NEIGHBOURS_EXPORTS } else { "" })?;
        fs::write(folder.join("indexed.ts"), INDEXED)?;
        fs::write(folder.join("streamed.ts"), STREAMED)?;
        fs::write(folder.join("ordering.ts"), ORDERING)?;
        fs::write(folder.join("retiring.ts"), RETIRING)?;
        fs::write(folder.join("dating.ts"), DATING)?;
        fs::write(folder.join("ranking.ts"), RANKING)?;
        fs::write(folder.join("tickets.ts"), TICKETS)?;
        let parity = format!("IS_ODD: boolean = {}", edition % 2 == 1);
        fs::write(folder.join("routes.ts"), ROUTES.replace("IS_ODD: boolean = false", &parity))?;
        let guard = format!("HAS_GUARD: boolean = {}", edition % 2 == 1);
        fs::write(folder.join("errands.ts"), ERRANDS.replace("HAS_GUARD: boolean = false", &guard))?;
        fs::write(folder.join("erasing.ts"), ERASING)?;
        fs::write(folder.join("jobs.ts"), JOBS)?;
        fs::write(folder.join("users.ts"), USERS)?;
        fs::write(folder.join("watches.ts"), WATCHES)?;
        fs::write(folder.join("catalog.ts"), CATALOG)?;
        fs::write(folder.join("lopsided.ts"), LOPSIDED)?;
        fs::write(folder.join("floods.ts"), FLOODS)?;
        self.hence(&["deploy", &folder.to_string_lossy()])
    }

    pub fn scale(&self, executors: usize) -> Result<String> {
        self.insist(|cluster| {
            cluster.hence(&["scale", APP, "--min", &executors.to_string(), "--max", &executors.to_string()])
        })
    }

    /// One more storage node, as for a second disk. It comes last in the cluster, and has yet to be started.
    pub fn add_second_storage(&mut self, machine: usize) -> Result<()> {
        let mut node = Node::new(&self.folder, format!("second-{machine}"), Role::Storage, machine)?;
        node.port += 1000;
        self.nodes.push(node);
        Ok(())
    }

    /// `hence verify` says nothing of etcd, so this waits until each of its members is a part of it.
    pub fn await_etcd(&self) -> Result<()> {
        self.etcdctl(&["endpoint", "health"]).map(drop).context("etcd did not get all its members back")
    }

    /// Runs it until it succeeds.
    pub fn etcdctl(&self, arguments: &[&str]) -> Result<String> {
        self.insist(|cluster| cluster.etcdctl_at(&cluster.addresses(Role::Etcd), arguments))
    }

    /// Fails unless the members of etcd on these machines all answer for a majority.
    pub fn require_etcd(&self, machines: &[usize]) -> Result<()> {
        let endpoint = |&machine: &usize| format!("{}:{}", self.network.address(machine), Role::Etcd.port());
        let health = ["--dial-timeout=1s", "--command-timeout=1s", "endpoint", "health"];
        self.etcdctl_at(&Vec::from_iter(machines.iter().map(endpoint)), &health).map(drop)
    }

    fn etcdctl_at(&self, endpoints: &[String], arguments: &[&str]) -> Result<String> {
        let mut command = Command::new("etcdctl");
        command.env("ETCDCTL_API", "3").current_dir(self.folder.join("cluster/credentials"));
        command.args(["--cacert", "authority.pem", "--cert", "member.pem", "--key", "member.key"]);
        output_of(command.args(["--endpoints", &endpoints.join(",")]).args(arguments))
    }

    pub fn start_the_dead(&mut self) -> Result<()> {
        self.start_those(|_| true)
    }

    /// The dead members that pass the test.
    pub fn start_those(&mut self, test: impl Fn(&Node) -> bool) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.member && node.process.is_none() && test(node)) {
            let (address, port) = (self.network.address(node.machine), node.port.to_string());
            let mut command =
                self.network.command(node.machine, &self.programs[self.releases[node.zone()] as usize]);
            let roles = node.also.iter().fold(node.role.name(), |roles, role| roles + "," + &role.name());
            node.hardware.attach(&mut command);
            match node.role {
                Role::Etcd => command.args(["etcd", "--address", &format!("{address}:{port}")]),
                role => command
                    .args(["join", "--address", &address, "--port", &port, "--name", &node.name])
                    .args(["--zone", ZONES[node.zone()], "--roles", &roles])
                    .args((role == Role::Gateway).then_some("--https")),
            };
            let log = File::options().create(true).append(true).open(&node.log)?;
            command.arg("--data").arg(&node.folder).env("HENCE_DIR", self.folder.join("cluster"));
            node.process = Some(spawn(command.stdout(log.try_clone()?).stderr(log))?);
        }
        Ok(())
    }

    fn addresses(&self, role: Role) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|node| node.role == role);
        nodes.map(|node| format!("{}:{}", self.network.address(node.machine), node.port)).collect()
    }

    pub fn insist<T>(&self, attempt: impl Fn(&Cluster) -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match attempt(self) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(250)),
                result => return result,
            }
        }
    }
}
