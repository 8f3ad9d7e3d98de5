//! Prints what a run cost for each request that was answered.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde::Deserialize;

use crate::costs::Costs;
use crate::record::{Sample, Threads};
use crate::{parse, print_row, read};

/// Prints what a run cost for each request that was answered
#[derive(clap::Args)]
pub struct Report {
    /// What `hence bench --json` printed
    run: PathBuf,
    /// What `record` printed on each machine
    #[arg(required = true)]
    recordings: Vec<PathBuf>,
    /// Add a row for each window
    #[arg(long)]
    windows: bool,
    /// Save the costs, for `growth`
    #[arg(long)]
    out: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Summary {
    run: Run,
    requests_per_s: f64,
    writes: Class,
    windows: Vec<Window>,
}

#[derive(Deserialize)]
struct Run {
    start_ms: u64,
    warm_up_s: u64,
    seconds: u64,
}

#[derive(Deserialize)]
struct Class {
    answered: f64,
}

#[derive(Deserialize)]
struct Window {
    at_s: u64,
    seconds: u64,
    requests_per_s: f64,
}

impl Report {
    pub fn run(self) -> Result<()> {
        let Summary { run, requests_per_s, writes, windows } = parse(&read(&self.run)?, &self.run)?;
        let recordings: Vec<_> = self.recordings.iter().map(|path| read_recording(path)).try_collect()?;
        let start = run.start_ms / 1000 + run.warm_up_s;
        let costs = Costs {
            requests: requests_per_s,
            writes: writes.answered / run.seconds as f64,
            ..Costs::between(&recordings, start, start + run.seconds)
        };
        ensure!(!costs.machines.is_empty(), "nothing was recorded during the run");
        if self.windows {
            print_windows(&recordings, start, &windows, &costs.dearest_roles());
            print_memory(&recordings, start, &windows);
        }
        print(&costs);
        if let Some(out) = self.out {
            std::fs::write(out, serde_json::to_string(&costs)?)?;
        }
        Ok(())
    }
}

/// The recorder may be in the middle of its last line.
fn read_recording(path: &Path) -> Result<Vec<Sample>> {
    read(path)?
        .split_inclusive('\n')
        .filter(|line| line.ends_with('\n'))
        .map(|line| parse(line, path))
        .collect()
}

fn print_windows(recordings: &[Vec<Sample>], start: u64, windows: &[Window], roles: &[&str]) {
    print_row(
        ["at s", "answered/s", "cores", "memory MB", "CPU µs"].iter().chain(roles).map(|&it| it.into()),
    );
    for &Window { at_s, seconds, requests_per_s } in windows {
        let costs = Costs::between(recordings, start + at_s, start + at_s + seconds);
        let (cores, megabytes) = (costs.cpu / 1e6, costs.memory_bytes / MB);
        let first = [
            at_s.to_string(),
            format!("{requests_per_s:.0}"),
            format!("{cores:.2}"),
            format!("{megabytes:.0}"),
        ];
        let times = [costs.cpu].into_iter().chain(roles.iter().map(|role| costs.ran(role)));
        print_row(first.into_iter().chain(times.map(|time| format!("{:.1}", time / requests_per_s))));
    }
}

/// Prints a row for each window in which memory was read.
fn print_memory(recordings: &[Vec<Sample>], start: u64, windows: &[Window]) {
    let parts = BTreeSet::from_iter(recordings.iter().flatten().flat_map(|it| it.memory_parts.keys()));
    print_row(["MB at s".into()].into_iter().chain(parts.iter().map(|&part| part.clone())));
    for window in windows {
        let span = start + window.at_s..start + window.at_s + window.seconds;
        let is_reading = |it: &&Sample| span.contains(&it.second) && !it.memory_parts.is_empty();
        let last = Vec::from_iter(recordings.iter().filter_map(|samples| samples.iter().rfind(is_reading)));
        let bytes = |part| last.iter().filter_map(|it| it.memory_parts.get(part)).sum::<f64>();
        if let Some(reading) = last.first() {
            let sizes = parts.iter().map(|&part| format!("{:.0}", bytes(part) / MB));
            print_row([(reading.second - start).to_string()].into_iter().chain(sizes));
        }
    }
}

const MB: f64 = (1 << 20) as f64;

fn print(costs: &Costs) {
    let each = |amount: f64| amount / costs.requests;
    let by_role = |figure: &dyn Fn(Threads) -> f64| {
        costs.dearest_roles().iter().map(|&role| format!("{role} {:.1}", figure(costs.roles[role]))).join(" ")
    };
    println!("CPU µs a request: {:.1} = {}", each(costs.cpu), by_role(&|it| each(it.ran)));
    println!("Waiting for a core, µs a request: {}", by_role(&|it| each(it.waited)));
    println!("The busiest thread, %: {}", by_role(&|it| it.busiest / 1e4));
    println!(
        "Disk KB a request: {:.2} read, {:.2} written",
        each(costs.read_bytes) / 1e3,
        each(costs.written_bytes) / 1e3
    );
    if costs.memory_bytes > 0.0 {
        println!("Memory near the end: {:.0} MB", costs.memory_bytes / MB);
    }
    if costs.machines.len() > 1 {
        let (machines, micros, packets) =
            (costs.machines.len(), each(costs.machines_busy), each(costs.packets_sent));
        println!("{machines} whole machines, a request: {micros:.0} µs, {packets:.1} packets");
        let (busy, stolen): (Vec<_>, Vec<_>) = costs.machines.iter().copied().unzip();
        println!("Their time, %: busy {}; taken by their hosts {}", spread(busy), spread(stolen));
    }
}

fn spread(mut shares: Vec<f64>) -> String {
    shares.sort_by(f64::total_cmp);
    format!("{:.0} (median) to {:.0}", 100.0 * shares[shares.len() / 2], 100.0 * shares[shares.len() - 1])
}
