//! Scale-down races: nine executors in ten and half the storage leave while requests are running.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;

use crate::chains::Chains;
use crate::client::Crowd;
use crate::cluster::Cluster;
use crate::{Options, show};

/// About a tenth of a second in each of a long request's ten functions.
const LONG: u64 = 4_000_000;

pub async fn run(options: &Options) -> Result<()> {
    let (most, storage, sessions, steady) = if options.small { (100, 6, 8, 3) } else { (3000, 12, 64, 10) };
    let steady = Duration::from_secs(steady);
    let cluster = Cluster::start(options, &format!("--storage {storage}")).await?;
    show(&format!("0 to {most} executors"), format!("{:.1?}", cluster.scale(most).await?));

    // An executor that has never been called has not even loaded the code.
    let (crowd, chains) = (Crowd::new(&cluster)?, Chains::new(most));
    chains.walk(&crowd, sessions, Duration::ZERO, 0);
    while crowd.calls.get() < 2 * most as u64 {
        sleep(Duration::from_millis(100)).await;
        crowd.check()?;
    }
    crowd.stop().await?;
    let failed_warming = crowd.show_failures();
    chains.audit(&crowd).await?;
    sleep(steady).await;
    show_idle_cost(&cluster, steady).await?;

    let crowd = Crowd::new(&cluster)?;
    chains.walk(&crowd, sessions, Duration::from_millis(50), 0);
    chains.walk(&crowd, sessions / 8, Duration::from_millis(50), LONG);
    sleep(steady).await;
    let (shrunk, drained) =
        tokio::try_join!(cluster.scale(most / 10), cluster.drain_storage_to(storage / 2))?;
    show(&format!("{most} to {} executors", most / 10), format!("{shrunk:.1?}"));
    show(&format!("{storage} to {} storage nodes", storage / 2), format!("{drained:.1?}"));
    sleep(steady).await;
    crowd.stop().await?;

    let failed = crowd.show_failures();
    chains.audit(&crowd).await?;
    cluster.hence("verify").await?;
    ensure!(failed + failed_warming == 0, "requests failed");
    Ok(())
}

async fn show_idle_cost(cluster: &Cluster, span: Duration) -> Result<()> {
    let status = cluster.status().await?;
    let executors: Vec<u32> = status.executors.iter().filter_map(|executor| executor.berth.pid).collect();
    let mut nodes: Vec<u32> = status.roles.iter().filter_map(|role| role.pid).collect();
    nodes.dedup();
    let used = || [&executors, &nodes].map(|pids| pids.iter().map(|&pid| cpu_time(pid)).sum::<Duration>());
    let (before, began) = (used(), Instant::now());
    sleep(span).await;
    let (elapsed, after) = (began.elapsed(), used());
    let cores = |group: usize| after[group].saturating_sub(before[group]).div_duration_f64(elapsed);
    show("idle: cores used by all executors", format!("{:.3}", cores(0)));
    show("idle: cores used by all other nodes", format!("{:.3}", cores(1)));

    let mut sizes = executors.iter().map(|&pid| proportional_kilobytes(pid)).collect::<Result<Vec<_>>>()?;
    let [median, _, largest] = crate::spread(&mut sizes).map(|kilobytes| kilobytes as f64 / 1024.0);
    show(
        "idle: an executor's proportional set size",
        format!("median {median:.1} MiB, largest {largest:.1} MiB"),
    );
    Ok(())
}

fn cpu_time(pid: u32) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only to the variable that it is lent.
    unsafe {
        if libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0 {
            libc::clock_gettime(clock, &mut time);
        }
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn proportional_kilobytes(pid: u32) -> Result<u64> {
    let summary = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup"))?;
    let line =
        summary.lines().find_map(|line| line.strip_prefix("Pss:")).context("the kernel gives no Pss")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}
