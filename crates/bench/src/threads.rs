//! Runs a driver's parts, each on its own thread and event loop, under one progress bar.

use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::task::LocalSet;

use crate::args::Part;

pub fn each<T: Send>(
    driver: Part,
    threads: u32,
    work: impl AsyncFn(Part) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    // The usual soft limit of 1,024 files is fewer than a few threads' connections.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let run = |part| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, work(part))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = driver.split(threads).map(|part| scope.spawn(move || run(part))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a driver thread panicked")).collect()
    })
}

/// Confines the calling thread to one of the cores that it may use, counting from the last.
pub fn pin(number: u32) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core));
    let mut only = CpuSet::new();
    only.set(cores.cycle().nth(number as usize).expect("a thread that runs has a core"));
    Ok(sched_setaffinity(None, &only)?)
}

pub fn progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:18} {wide_bar} {percent:>3}% {eta:>4}");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
    bar.enable_steady_tick(Duration::from_millis(500));
    bar
}
