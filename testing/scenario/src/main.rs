//! The failures that show only at scale, each as a scenario that prints what it measured.
//!
//! A scenario starts a local cluster of its own with the `hence` program, and calls it over HTTP.
//! It fails on a wrong answer, a lost request or a size over its bound. It never fails on a time.

#![allow(clippy::disallowed_methods)]

mod bloat;
mod chains;
mod client;
mod cluster;
mod evening;
mod failover;
mod gaps;
mod plot;
mod rollout;
mod shrink;
mod storage;
mod wake;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
#[command(about = "Runs a scaling scenario on a local cluster of its own")]
struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
struct Options {
    /// At a size that fits a small machine
    #[arg(long, global = true)]
    small: bool,
    /// The cluster uses ports from here up
    #[arg(long, global = true, default_value_t = 15_000)]
    port: u16,
    /// The program to run [default: the one beside this]
    #[arg(long, global = true)]
    hence: Option<PathBuf>,
    /// Keep the cluster's folder, for its logs
    #[arg(long, global = true)]
    keep: bool,
}

impl Options {
    fn program(&self) -> Result<PathBuf> {
        Ok(self.hence.clone().unwrap_or(std::env::current_exe()?.with_file_name("hence")))
    }
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// 10,000 executors come and go, all writing the same register, counter and set
    Bloat,
    /// Executors are killed in the middle of ten-function requests, thousands of times
    Gaps,
    /// 3,000 executors shrink to 300 under load, while half the storage nodes are drained
    Shrink,
    /// Storage grows from 6 nodes to 24 and back, under load
    Storage,
    /// A ledger's leader or backup is killed, frozen or given a slow disk, 128 times
    Failover(failover::Failover),
    /// New code is deployed again and again, under load
    Rollout,
    /// The first call to an app that has no executor
    Wake,
    /// Executors follow Murmurline's load through an evening, or another shape
    Evening(evening::Evening),
}

fn main() -> Result<()> {
    hence_net::raise_file_limit();
    let Arguments { scenario, options } = Arguments::parse();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        match scenario {
            Scenario::Bloat => bloat::run(&options).await,
            Scenario::Gaps => gaps::run(&options).await,
            Scenario::Shrink => shrink::run(&options).await,
            Scenario::Storage => storage::run(&options).await,
            Scenario::Failover(failover) => failover.run(&options).await,
            Scenario::Rollout => rollout::run(&options).await,
            Scenario::Wake => wake::run(&options).await,
            Scenario::Evening(evening) => evening.run(&options).await,
        }
    })?;
    println!("PASS");
    Ok(())
}

fn show(what: &str, figure: impl std::fmt::Display) {
    println!("{what:<58}{figure}");
}

/// The median, the 99th percentile and the largest.
fn spread<T: Ord + Copy + Default>(samples: &mut [T]) -> [T; 3] {
    samples.sort_unstable();
    [50, 99, 100].map(|percent| {
        let rank = (samples.len() * percent).div_ceil(100);
        samples.get(rank.saturating_sub(1)).copied().unwrap_or_default()
    })
}

fn show_times(what: &str, times: &mut [std::time::Duration]) {
    let [median, tail, worst] = spread(times);
    show(what, format!("{} of them: median {median:.1?}, p99 {tail:.1?}, worst {worst:.1?}", times.len()));
}
