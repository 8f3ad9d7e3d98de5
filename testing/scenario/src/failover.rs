//! How long a ledger's writes wait when its leader or a backup is killed, frozen or given a slow disk.
//!
//! The cluster has one ledger, so every write is that ledger's. It needs `etcd`, and `strace` to
//! slow a node's syncs from outside.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::process::Stdio;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_wire::map::{NodeId, Role};
use serde_json::json;
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::client::Crowd;
use crate::cluster::Cluster;
use crate::{Options, show, show_times};

const SESSIONS: usize = 16;
const PAUSE: Duration = Duration::from_millis(20);
const FAULT_LASTS: Duration = Duration::from_secs(3);
/// The limit for the slowest 1% of writes.
const WRITE_LIMIT: Duration = Duration::from_millis(50);
/// Above the ports of the cluster itself.
const ETCD_PORTS: [u16; 3] = [990, 992, 994];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Kill,
    Freeze,
    /// Each sync takes this many milliseconds more.
    SlowDisk(u32),
    /// Whichever node has the victim's place loses its core for 50 to 500 ms, again and again.
    Pauses,
}

const FAULTS: [Fault; 4] = [Fault::Kill, Fault::Freeze, Fault::SlowDisk(50), Fault::SlowDisk(2000)];

/// Each slow disk comes just after false suspicions, and is quicker than a timeout that those have raised.
const STALLS: [Fault; 6] = [
    Fault::Pauses,
    Fault::SlowDisk(100),
    Fault::Pauses,
    Fault::SlowDisk(250),
    Fault::Pauses,
    Fault::SlowDisk(600),
];

#[derive(clap::Args)]
pub struct Failover {
    /// Pause members again and again instead, and give them slow disks in between
    #[arg(long)]
    stalls: bool,
    /// How often each fault hits the leader, and a backup
    #[arg(long, default_value_t = 16)]
    rounds: u32,
}

impl Failover {
    pub async fn run(&self, options: &Options) -> Result<()> {
        run(if self.stalls { &STALLS } else { &FAULTS }, if options.small { 1 } else { self.rounds }, options)
            .await
    }
}

async fn run(faults: &[Fault], rounds: u32, options: &Options) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (registry, _etcd) = start_etcd(options, folder.path()).await?;
    let cluster = Cluster::start(options, &format!("--ledgers 1 --registry {registry}")).await?;
    cluster.scale(4).await?;

    let crowd = Crowd::new(&cluster)?;
    let (longest, writes) = (Rc::new(Cell::new(Duration::ZERO)), Rc::new(Cell::new(0)));
    let late_writes = Rc::new(Cell::new(0));
    let (waited, written, late) = (longest.clone(), writes.clone(), late_writes.clone());
    crowd.start(SESSIONS, PAUSE, async move |session| {
        let (began, affinity) = (Instant::now(), fastrand::u32(..).to_string());
        session.call::<String>("touch", json!({ "id": "all", "amount": 1 }), &affinity).await?;
        waited.update(|longest| longest.max(began.elapsed()));
        written.update(|count| count + 1);
        late.update(|count| count + u64::from(began.elapsed() > WRITE_LIMIT));
        Ok(())
    });

    let (mut waits, mut calm) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let mut replacements = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..rounds {
        for (fault, leader) in faults.iter().flat_map(|&fault| [(fault, true), (fault, false)]) {
            await_whole(&cluster).await?;
            longest.take();
            sleep(Duration::from_millis(500)).await;
            let place = if leader { 0 } else { fastrand::usize(1..3) };
            let (victim, pid) = member(&cluster, place).await?;
            calm.push(longest.take());
            let (_, took) =
                tokio::try_join!(inflict(fault, place, pid, &cluster), replacement(victim, &cluster))?;
            replacements.entry(fault).or_default().push(took);
            // A write that outlasted the fault is counted once it is answered.
            await_whole(&cluster).await?;
            waits
                .entry((fault, if leader { "the leader" } else { "a backup" }))
                .or_default()
                .push(longest.take());
            crowd.check()?;
        }
    }
    crowd.stop().await?;

    println!("The longest that any write waited");
    show_times("in half a second before each fault", &mut calm);
    waits.iter_mut().for_each(|((fault, whom), waits)| show_times(&format!("{fault:?}, {whom}"), waits));
    show_times("in any fault", &mut waits.into_values().flatten().collect::<Vec<_>>());
    println!("Until the member was replaced, or the fault was over");
    replacements.iter_mut().for_each(|(fault, times)| show_times(&format!("{fault:?}"), times));
    show("Writes that took over 50 ms", format!("{} of {}", late_writes.get(), writes.get()));
    show("Epochs", cluster.status().await?.map.ledgers[0].number);
    crowd.show_failures();
    sleep(Duration::from_secs(1)).await;
    let total: u64 = crowd.session().call("touches", json!({ "id": "all" }), "").await?;
    ensure!(total == writes.get(), "{total} writes were applied, and {} acknowledged", writes.get());
    Ok(())
}

/// Three members, run as `hence etcd` runs them. Returns their URL.
async fn start_etcd(options: &Options, folder: &std::path::Path) -> Result<(String, Vec<Child>)> {
    let hence = || -> Result<Command> {
        let mut command = Command::new(options.program()?);
        command.env("HENCE_DIR", folder.join("cluster")).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(command)
    };
    let addresses = ETCD_PORTS.map(|offset| format!("127.0.0.1:{}", options.port + offset));
    let registry = format!("etcd://{}", addresses.join(","));
    ensure!(hence()?.args(["init", "--registry", &registry]).status().await?.success(), "hence init failed");
    let start = |address: &String| {
        let mut command = hence()?;
        command.args(["etcd", "--address", address, "--data"]).arg(folder.join(address));
        Ok(command.kill_on_drop(true).spawn()?)
    };
    let members = addresses.iter().map(start).collect::<Result<_>>()?;
    sleep(Duration::from_secs(3)).await;
    Ok((registry, members))
}

async fn member(cluster: &Cluster, place: usize) -> Result<(NodeId, u32)> {
    let status = cluster.status().await?;
    let node = status.map.ledgers[0].members[place].node;
    let role = status.roles.iter().find(|role| role.node == node && role.role == Role::Ledger);
    Ok((node, role.and_then(|role| role.pid).context("a member has no process")?))
}

async fn replacement(victim: NodeId, cluster: &Cluster) -> Result<Duration> {
    let began = Instant::now();
    while began.elapsed() < FAULT_LASTS
        && cluster.status().await?.map.ledgers[0].members.iter().any(|member| member.node == victim)
    {
        sleep(Duration::from_millis(25)).await;
    }
    Ok(began.elapsed())
}

/// Returns once the fault has been undone.
async fn inflict(fault: Fault, place: usize, pid: u32, cluster: &Cluster) -> Result<()> {
    match fault {
        Fault::Kill => {
            signal(pid, libc::SIGKILL);
            sleep(FAULT_LASTS).await;
            cluster.hence("up --detach").await?;
        }
        Fault::Freeze => {
            signal(pid, libc::SIGSTOP);
            sleep(FAULT_LASTS).await;
            signal(pid, libc::SIGCONT);
        }
        Fault::Pauses => {
            for millis in [350, 50, 500, 150, 400, 100, 450, 250] {
                let (_, pid) = member(cluster, place).await?;
                signal(pid, libc::SIGSTOP);
                sleep(Duration::from_millis(millis)).await;
                signal(pid, libc::SIGCONT);
                sleep(Duration::from_millis(300)).await;
            }
        }
        Fault::SlowDisk(millis) => {
            let mut strace = Command::new("strace");
            strace.args(["-qfo", "/dev/null", "-e", "trace=fsync,fdatasync", "-p", &pid.to_string(), "-e"]);
            let mut strace = strace.arg(format!("inject=fsync,fdatasync:delay_enter={millis}ms")).spawn()?;
            sleep(FAULT_LASTS).await;
            ensure!(strace.try_wait()?.is_none(), "strace cannot slow the node's disk");
            strace.id().into_iter().for_each(|strace| signal(strace, libc::SIGINT));
            strace.wait().await?;
        }
    }
    Ok(())
}

fn signal(pid: u32, signal: libc::c_int) {
    // SAFETY: a signal touches none of this process's memory.
    unsafe { libc::kill(pid as libc::pid_t, signal) };
}

async fn await_whole(cluster: &Cluster) -> Result<()> {
    let began = Instant::now();
    while let Err(error) = cluster.hence("verify").await {
        ensure!(began.elapsed().as_secs() < 60, "the cluster is not whole again: {error:#}");
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}
