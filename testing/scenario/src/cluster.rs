//! A local cluster that lasts as long as one scenario.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hence_wire::map::Role;
use hence_wire::message::admin::{self, Admin, Reply, Status};
use hence_wire::message::fleet::{Berth, Stage};
use hence_wire::{Address, Message};
use tempfile::TempDir;
use tokio::process::Command;

use crate::Options;

pub const APP: &str = "app";

pub struct Cluster {
    program: PathBuf,
    folder: TempDir,
    controller: Address,
    pub target: hence_bench::Target,
}

impl Cluster {
    /// With the scenarios' own app.
    pub async fn start(options: &Options, up: &str) -> Result<Cluster> {
        Cluster::start_with(options, up, &own_app(0)?.path().join(APP)).await
    }

    pub async fn deploy(&self, app: &Path) -> Result<()> {
        self.run([String::from("deploy"), app.display().to_string()]).await.map(drop)
    }

    pub async fn start_with(options: &Options, up: &str, app: &Path) -> Result<Cluster> {
        let name = app.file_name().context("an app is a folder")?.to_string_lossy().into_owned();
        let mut cluster = Cluster {
            program: options.program()?,
            folder: options.folder()?,
            controller: ([127, 0, 0, 1], 0).into(),
            target: target(Vec::new(), &name, None),
        };
        cluster.hence(&format!("up --detach --port {} {up}", options.port)).await?;
        cluster.deploy(app).await?;
        cluster.target.key = Some(cluster.hence(&format!("key {name}")).await?);

        let status: serde_json::Value = serde_json::from_str(&cluster.hence("status --json").await?)?;
        let nodes = status["nodes"].as_array().context("a status lists nodes")?;
        let controller =
            nodes.iter().find(|node| node["roles"][0] == "controller").context("no controller")?;
        cluster.controller = serde_json::from_value(controller["addresses"][0].clone())?;
        cluster.target.urls = serde_json::from_value(status["gateways"].clone())?;
        Ok(cluster)
    }

    /// Runs a command line, and returns what it printed.
    pub async fn hence(&self, line: &str) -> Result<String> {
        self.run(line.split_whitespace().map(String::from)).await.with_context(|| format!("hence {line}"))
    }

    /// One that has yet to be given its words.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.arg("--dir").arg(self.folder.path());
        command
    }

    /// Returns once no job is due.
    pub async fn await_jobs(&self) -> Result<()> {
        let line = format!("jobs {} --json", self.target.app);
        while serde_json::from_str::<serde_json::Value>(&self.hence(&line).await?)?["due"] != 0 {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    }

    async fn run(&self, arguments: impl IntoIterator<Item = String>) -> Result<String> {
        let output = self.command().args(arguments).output();
        let output = output.await.with_context(|| format!("cannot run {}", self.program.display()))?;
        let [printed, complaint] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(output.status.success(), "{printed}{complaint}");
        Ok(printed.trim().to_owned())
    }

    /// Dials a node as a member of the cluster, as the program's own commands do.
    pub fn connect(&self, address: Address) -> Result<hence_net::Client> {
        let read = |name: &str| std::fs::read_to_string(self.folder.path().join(name));
        let description: serde_json::Value = serde_json::from_str(&read("cluster.json")?)?;
        let name = description["name"].as_str().context("a cluster has a name")?;
        let tls = hence_net::Tls::new(&hence_net::tls::Credentials {
            authority: read("credentials/authority.pem")?,
            certificate: read("credentials/member.pem")?,
            key: read("credentials/member.key")?,
        })?;
        Ok(hence_net::Client::new(
            address,
            hence_net::Membership::local(name, self.folder.path(), Some(tls))?,
        )?)
    }

    /// Straight from a controller: `hence status` is too dear to run many times a second.
    pub async fn status(&self) -> Result<Status> {
        let ask = Admin::Ask { id: 0, command: Box::new(admin::Command::Status) };
        let mut controller = self.connect(self.controller)?;
        controller.send(ask);
        match tokio::task::spawn_blocking(move || controller.receive(Duration::from_secs(20))).await?? {
            Message::Admin(Admin::Answer { reply: Ok(Reply::Status(status)), .. }) => Ok(status),
            other => bail!("a controller answered {other:?}"),
        }
    }

    /// The CPU time that all the cluster's processes have used.
    pub async fn cpu(&self) -> Result<Duration> {
        let status = self.status().await?;
        let executors = status.executors.iter().filter_map(|executor| executor.berth.pid);
        let pids = std::collections::BTreeSet::from_iter(
            status.roles.iter().filter_map(|it| it.pid).chain(executors),
        );
        Ok(pids.into_iter().map(cpu_time).sum())
    }

    pub async fn cores_used(&self, length: Duration) -> Result<f64> {
        let before = self.cpu().await?;
        tokio::time::sleep(length).await;
        Ok(self.cpu().await?.saturating_sub(before).div_duration_f64(length))
    }

    /// The sum of a gauge over all gateways.
    pub async fn total(&self, gauge: &str) -> Result<f64> {
        let gateways = self.status().await?.roles.into_iter().filter(|it| it.role == Role::Gateway);
        Ok(gateways
            .flat_map(|it| it.report.gauges)
            .filter(|(name, _)| name == gauge)
            .map(|(_, value)| value)
            .sum())
    }

    /// The executors that have a process, those that are leaving too.
    pub async fn executors(&self) -> Result<Vec<Berth>> {
        let berths = self.status().await?.executors.into_iter().map(|executor| executor.berth);
        Ok(berths.filter(|berth| berth.pid.is_some()).collect())
    }

    /// Returns how long it took until there were just that many processes.
    pub async fn scale(&self, count: usize) -> Result<Duration> {
        let began = Instant::now();
        self.hence(&format!("scale {} --min {count} --max {count}", self.target.app)).await?;
        self.await_executors(count).await.map(|()| began.elapsed())
    }

    /// Returns how long it took until the other storage nodes were gone.
    pub async fn drain_storage_to(&self, count: usize) -> Result<Duration> {
        let (began, map) = (Instant::now(), self.status().await?.map);
        let leaving = map.with_role(Role::Store).skip(count).map(|(node, _)| map.nodes[&node].name.as_str());
        self.hence(&format!("storage drain {}", leaving.collect::<Vec<_>>().join(" "))).await?;
        Ok(began.elapsed())
    }

    pub async fn await_executors(&self, count: usize) -> Result<()> {
        let began = Instant::now();
        loop {
            let executors = self.executors().await?;
            if executors.len() == count && executors.iter().all(|berth| berth.stage == Stage::Serving) {
                return Ok(());
            }
            ensure!(began.elapsed().as_secs() < 300, "stuck at {} executors, not {count}", executors.len());
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let down = std::process::Command::new(&self.program)
            .arg("down")
            .arg("--dir")
            .arg(self.folder.path())
            .output();
        if !down.is_ok_and(|output| output.status.success()) {
            eprintln!("the cluster in {} may still be running", self.folder.path().display());
        }
    }
}

pub fn target(urls: Vec<String>, app: &str, key: Option<String>) -> hence_bench::Target {
    hence_bench::Target { urls, key, app: app.into(), ca: None, http2: false, hence: None }
}

/// A folder that holds the app's folder.
pub fn own_app(version: u32) -> Result<TempDir> {
    folder_with_app(&include_str!("../app/index.ts").replace("VERSION = 0", &format!("VERSION = {version}")))
}

/// The same, for any app of one file.
pub fn folder_with_app(source: &str) -> Result<TempDir> {
    let folder = tempfile::tempdir()?;
    std::fs::create_dir(folder.path().join(APP))?;
    std::fs::write(folder.path().join(APP).join("index.ts"), source)?;
    Ok(folder)
}

/// Says whether there was such a process.
pub fn kill(executor: &Berth) -> bool {
    // SAFETY: a signal touches none of this process's memory.
    executor.pid.is_some_and(|pid| unsafe { libc::kill(pid as libc::pid_t, libc::SIGKILL) } == 0)
}

/// Zero for a process that has ended.
fn cpu_time(pid: u32) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both are valid places for the answers.
    unsafe {
        if libc::clock_getcpuclockid(pid as libc::pid_t, &raw mut clock) == 0 {
            libc::clock_gettime(clock, &raw mut time);
        }
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
