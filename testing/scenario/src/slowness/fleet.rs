//! Twelve machines on one host: six store, three serve and three control.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hence_machines::hardware::{self, Hardware};
use hence_machines::network::Network;
use hence_machines::process::{output_of, spawn};
use serde::Deserialize;
use tempfile::TempDir;

use crate::Options;

pub const MACHINES: usize = 12;
pub const STORAGE: std::ops::Range<usize> = 0..6;
pub const SERVING: std::ops::Range<usize> = 6..9;
const CONTROL: std::ops::Range<usize> = 9..MACHINES;

/// A process and its children, which are killed when this is dropped.
pub struct Group(Child);

impl Group {
    pub fn signal(&self, signal: libc::c_int) {
        // SAFETY: a signal touches none of this process's memory.
        unsafe { libc::killpg(self.0.id() as libc::pid_t, signal) };
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.signal(libc::SIGKILL);
        _ = self.0.wait();
    }
}

pub struct Fleet<'a> {
    /// By machine.
    pub nodes: Vec<(Group, Hardware)>,
    others: Vec<Group>,
    pub network: &'a Network,
    program: PathBuf,
    pub folder: TempDir,
}

#[derive(Deserialize)]
struct Status {
    nodes: Vec<Listed>,
    leaders: Vec<String>,
}

#[derive(Deserialize)]
struct Listed {
    id: String,
    ledgers: Vec<usize>,
    gauges: serde_json::Map<String, serde_json::Value>,
}

/// What a storage machine is doing beside storing.
#[derive(Clone, Copy)]
pub struct Duties {
    pub leads: bool,
    pub is_member: bool,
    pub feeds_a_cache: bool,
}

impl<'a> Fleet<'a> {
    /// It has one ledger, so that every write is that ledger's.
    pub fn start(network: &'a Network, options: &Options) -> Result<Fleet<'a>> {
        let (program, folder) = (options.program()?, options.folder()?);
        let mut fleet = Fleet { nodes: Vec::new(), others: Vec::new(), network, program, folder };
        let tools = fleet.folder.path().join("hardware");
        hardware::compile(&tools)?;
        let members = Vec::from_iter(CONTROL.map(|machine| network.address(machine)));
        fleet.hence(&format!("init --ledgers 1 --registry etcds://{}", members.join(",")))?;
        for machine in CONTROL {
            let name = format!("etcd-{machine}");
            fleet.others.push(fleet.spawn(fleet.on(machine, "etcd", &name), &name)?);
        }
        for machine in 0..MACHINES {
            let roles = match machine {
                _ if STORAGE.contains(&machine) => "storage",
                _ if SERVING.contains(&machine) => "gateway,executor",
                _ => "controller",
            };
            let (name, zone) = (format!("node-{machine}"), machine % 3);
            let join =
                format!("join --plain-http --name {name} --zone {zone} --roles {roles} --memory-mb 4096");
            let (mut command, hardware) = (fleet.on(machine, &join, &name), Hardware::new(&tools, &name)?);
            hardware.attach(&mut command);
            fleet.nodes.push((fleet.spawn(command, &name)?, hardware));
        }
        fleet.hence("found")?;
        let began = Instant::now();
        while let Err(error) = fleet.hence("verify").and_then(|_| fleet.duties()) {
            if began.elapsed() > Duration::from_secs(60) {
                return Err(error.context("the cluster did not become whole"));
            }
            std::thread::sleep(Duration::from_millis(250));
        }
        Ok(fleet)
    }

    fn on(&self, machine: usize, line: &str, name: &str) -> Command {
        let mut command = self.network.command(machine, &self.program);
        command.args(line.split(' ')).args(["--dir", "cluster", "--data", name]).current_dir(&self.folder);
        command.args(["--address", &self.network.address(machine)]);
        command
    }

    fn spawn(&self, mut command: Command, name: &str) -> Result<Group> {
        let log = File::create(self.folder.path().join(format!("{name}.log")))?;
        spawn(command.stdout(log.try_clone()?).stderr(log)).map(Group)
    }

    /// Runs a command line, and returns what it printed.
    pub fn hence(&self, line: &str) -> Result<String> {
        let mut command = Command::new(&self.program);
        command.args(line.split_whitespace()).arg("--dir").arg(self.folder.path().join("cluster"));
        output_of(&mut command).with_context(|| format!("hence {line}"))
    }

    /// Each as `HOST:PORT`.
    pub fn gateways(&self) -> Vec<String> {
        SERVING.map(|machine| format!("{}:7700", self.network.address(machine))).collect()
    }

    /// Starts HAProxy before the gateways, and returns its address.
    pub fn add_balancer(&mut self, config: &Path) -> Result<String> {
        let (mut command, address) = (Command::new("haproxy"), "127.0.0.1:8080");
        command.args(["-db", "-f"]).arg(config).env("PATH", std::env::var("PATH")? + ":/usr/sbin");
        command.envs([("HENCE_BIND", address), ("HENCE_MAXCONN", "4000")]);
        command.envs(["HENCE_1", "HENCE_2", "HENCE_3"].into_iter().zip(self.gateways()));
        self.others.push(self.spawn(command, "haproxy")?);
        std::thread::sleep(Duration::from_secs(1));
        Ok(address.into())
    }

    /// By storage machine.
    pub fn duties(&self) -> Result<Vec<Duties>> {
        let Status { nodes, leaders } = serde_json::from_str(&self.hence("status --json")?)?;
        let of = |machine| {
            let node = nodes.iter().find(|node| node.id == format!("node-{machine}"))?;
            Some(Duties {
                leads: leaders.contains(&node.id),
                is_member: !node.ledgers.is_empty(),
                feeds_a_cache: node.gauges.get("relay.executors")?.as_f64()? > 0.0,
            })
        };
        STORAGE.map(of).collect::<Option<_>>().context("a storage node has not joined")
    }

    /// By machine.
    pub fn logs(&self) -> std::io::Result<Vec<String>> {
        let log = |machine| std::fs::read_to_string(self.folder.path().join(format!("node-{machine}.log")));
        (0..MACHINES).map(log).collect()
    }
}
