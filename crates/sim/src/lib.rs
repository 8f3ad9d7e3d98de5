//! The whole cluster, in one thread, from one seed.
//!
//! The machines are the production ones, and functions run in the real runtime. Only sockets, clocks,
//! disks, the registry and the starting of processes are simulated. A seed draws a `plan`; clients
//! (`workload`) call an app while a `nemesis` does harm; the `cluster` is healed and must recover;
//! and the `history` goes to one `check` for each promise. `docs/simulation.md` says how to use it.

mod check;
mod cluster;
mod history;
mod nemesis;
mod plan;
mod simulation;
mod workload;

use std::time::Duration;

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

/// Runs one seed. With `trace` it prints every message and fault, which changes nothing else.
pub fn run(seed: u64, trace: bool) -> Result<Summary, Failure> {
    std::panic::catch_unwind(|| simulation::Simulation::new(seed, trace).run()).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Failure::new("no panic", text.unwrap_or_default()))
    })
}
