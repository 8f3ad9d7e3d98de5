//! The failures that show only at scale, each as a scenario that prints what it measured.
//!
//! A scenario starts a local cluster of its own with the `hence` program, and calls it over HTTP.
//! It fails on a wrong answer, a lost request or a size over its bound. It never fails on a time.

#![allow(clippy::disallowed_methods)]

mod bloat;
mod chains;
mod client;
mod cluster;
mod erasing;
mod evening;
mod failover;
mod gaps;
mod guard;
mod indexes;
mod jobs;
mod plot;
mod rollout;
mod shrink;
mod slowness;
mod storage;
mod stream;
mod wake;
mod watches;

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
        Ok(std::path::absolute(
            self.hence.clone().unwrap_or(std::env::current_exe()?.with_file_name("hence")),
        )?)
    }

    /// A new folder for a cluster.
    fn folder(&self) -> Result<tempfile::TempDir> {
        let folder =
            tempfile::Builder::new().prefix("hence-scenario-").disable_cleanup(self.keep).tempdir()?;
        if self.keep {
            show("the cluster's folder", folder.path().display());
        }
        Ok(folder)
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
    /// 20,000 jobs a second, a backlog of them, and ten million that wait
    Jobs(jobs::Jobs),
    /// A set of a million is paged through and cleared, and as many keys expire
    Erasing,
    /// What an index costs: its build over a million records, a page and a put
    Indexes,
    /// `hence changes` keeps a PostgreSQL table equal to a register, while both sides are killed
    Stream(stream::Stream),
    /// 100,000 live queries, and how soon they show a write
    Watches(watches::Watches),
    /// Executors follow Murmurline's load through an evening, or another shape
    Evening(evening::Evening),
    /// A link, a machine, a store or every disk is slow, under Murmurline's load
    Slowness(slowness::Slowness),
    /// 16 to 1,000 clients call a guarded mutation on one value, and a few others on values of their own
    Guard {
        /// Each call also reads a key that no cache has
        #[arg(long)]
        cold: bool,
    },
}

fn main() -> Result<()> {
    hence_net::raise_file_limit();
    let Arguments { scenario, options } = Arguments::parse();
    match scenario {
        Scenario::Bloat => block_on(bloat::run(&options)),
        Scenario::Gaps => block_on(gaps::run(&options)),
        Scenario::Shrink => block_on(shrink::run(&options)),
        Scenario::Storage => block_on(storage::run(&options)),
        Scenario::Failover(failover) => block_on(failover.run(&options)),
        Scenario::Rollout => block_on(rollout::run(&options)),
        Scenario::Wake => block_on(wake::run(&options)),
        Scenario::Erasing => block_on(erasing::run(&options)),
        Scenario::Indexes => block_on(indexes::run(&options)),
        Scenario::Stream(stream) => block_on(stream.run(&options)),
        Scenario::Jobs(jobs) => block_on(jobs.run(&options)),
        Scenario::Watches(watches) => block_on(watches.run(&options)),
        Scenario::Evening(evening) => block_on(evening.run(&options)),
        Scenario::Slowness(slowness) => slowness.run(&options),
        Scenario::Guard { cold } => block_on(guard::run(cold, &options)),
    }?;
    println!("PASS");
    Ok(())
}

fn block_on<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, task)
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
