//! The whole cluster, in one thread, from one seed.
//!
//! The machines are the production ones, and functions run in the real runtime. Only sockets, clocks,
//! disks, the registry and the starting of processes are simulated. A seed draws a `plan`; clients
//! (`workload`) call an app while a `nemesis` does harm; the `cluster` is healed and must recover;
//! and the `history` goes to one `check` for each promise. `docs/internals/simulation.md` says how to use it.

mod check;
mod cluster;
mod history;
mod nemesis;
#[cfg(test)]
mod overload;
mod plan;
mod simulation;
mod workload;

use std::time::Duration;

/// The function runtime needs 2 MB, beneath the simulator's own frames.
const STACK_BYTES: usize = 16 << 20;

/// What a run that kept every promise went through.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Summary {
    pub simulated: Duration,
    pub answers: usize,
    pub records: usize,
    pub faults: usize,
    pub epochs: u64,
    /// Of every message and its time.
    pub hash: u64,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{promise}: {detail}")]
pub struct Failure {
    pub promise: &'static str,
    pub detail: String,
}

impl Failure {
    fn new(promise: &'static str, detail: impl Into<String>) -> Failure {
        Failure { promise, detail: detail.into() }
    }
}

/// What a run's load and faults are aimed at. Each has its own series of seeds.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Focus {
    /// Every role, under light load.
    All,
    /// Caches and relays: a few busy keys, slow fetches, and shards that lag.
    Caches,
    /// Callees that share their callers' writes, in loops and side by side, on executors that die and freeze.
    Callees,
    /// Two busy values of a guard, whose requests run on each other's unsaved writes.
    Guards,
    /// Barriers, through so many gateways that they raise their floors in groups.
    Barriers,
    /// Barriers and revocations, through gateways that renew with relays while machines join and die.
    Brokers,
    /// The continuous backup, which one seed in four of the first series has too.
    Backups,
    /// A cluster that is destroyed under load, and restored under faults, to another size and perhaps an earlier moment.
    Restores,
    /// Rows that are lost on every store, and repaired from the backup.
    Repairs,
    /// A ledger that loses more than is promised, an operator who insists, and a restore if the ledger refuses.
    LostLedgers,
    /// Read errors in the ledgers' files on every node at once, among other faults.
    LedgerReads,
    /// Whole computers that return from images under shifting partitions, and a registry that goes back or forks.
    Images,
    /// Rows that are lost with no backup, and `hence storage delete`.
    Deletions,
    /// Jobs and timers, under the faults of the other series in turn.
    Jobs,
    /// Live queries, likewise.
    Watches,
    /// Clears of every kind of key, and pages in reverse, likewise.
    Clears,
    /// The same, with dates on every kind of key.
    Dates,
    /// The same, with feeds that are ordered, and used more.
    OrderedFeeds,
    /// Ledgers that are added under load, likewise.
    Growth,
    /// Requests to the outside and keys that expire, beside jobs and under the same faults.
    Sends,
    /// Indexes and a stream, in an app of their own, while processes die and links fail.
    Indexes,
    /// A deploy that adds a guard and makes a family retirable, likewise, with retries and retired keys.
    Deploys,
}

impl Focus {
    /// The series whose faults a seed of this one has.
    fn faults_of(self, seed: u64) -> Focus {
        use Focus::*;
        let series: &[Focus] = match self {
            Jobs | Sends => &[All, All, All, Restores, All, Images, All, Repairs, All, Caches, LedgerReads],
            Clears | Dates | OrderedFeeds => {
                &[All, Caches, Callees, Guards, All, Restores, Caches, Repairs, All, Images, Deletions]
            }
            Watches => &[All, Caches, All, Callees, All, Caches, Images],
            Growth => &[
                All,
                Guards,
                Jobs,
                Restores,
                All,
                Images,
                Backups,
                Repairs,
                Barriers,
                LedgerReads,
                LostLedgers,
                Watches,
                Caches,
            ],
            _ => &[self],
        };
        series[seed as usize % series.len()]
    }
}

/// Runs one seed. With `trace` it prints every message and fault, which changes nothing else.
/// It has a thread of its own, so that nothing is left over from the seed before.
pub fn run(seed: u64, trace: bool) -> Result<Summary, Failure> {
    run_focused(Focus::All, seed, trace)
}

/// Like [`run`], for a seed of any series.
pub fn run_focused(focus: Focus, seed: u64, trace: bool) -> Result<Summary, Failure> {
    let simulate = move || match simulation::Simulation::new(focus, seed, trace) {
        simulation if focus == Focus::Indexes => simulation.run_with_indexes(),
        simulation if focus == Focus::Deploys => simulation.run_with_a_deploy(),
        simulation => simulation.run(),
    };
    let thread =
        std::thread::Builder::new().name(format!("seed {seed}")).stack_size(STACK_BYTES).spawn(simulate);
    thread.expect("a thread starts").join().unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Failure::new("no panic", text.unwrap_or_default()))
    })
}
