//! Samples a machine, and a cluster's processes on it, on every whole second.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use procfs::KernelStats;
use procfs::prelude::*;
use procfs::process::{Process, Stat};
use serde::{Deserialize, Serialize};

/// Finding a process's share of memory walks its page tables, which can delay it, so that is done seldom.
const MEMORY_EVERY_S: u64 = 30;

/// What was used in the second that ended at `second`, in Unix time. Times are in microseconds.
#[derive(Default, Serialize, Deserialize)]
pub struct Sample {
    pub second: u64,
    pub cpu: f64,
    pub read_bytes: f64,
    pub written_bytes: f64,
    /// Shared pages are counted once among those who share them, mapped files too.
    pub memory_bytes: Option<f64>,
    /// The heaps of each kind of process, and the caches that they share.
    #[serde(default)]
    pub memory_parts: BTreeMap<String, f64>,
    pub roles: BTreeMap<String, Threads>,
    pub machine: Machine,
}

/// The threads of one role.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Threads {
    pub ran: f64,
    /// Ready, but without a core.
    pub waited: f64,
    /// The most that any one of them ran.
    pub busiest: f64,
}

/// All of the machine, whatever runs on it.
#[derive(Default, Serialize, Deserialize)]
pub struct Machine {
    pub busy: f64,
    pub idle: f64,
    /// Taken from a virtual machine by its host.
    pub stolen: f64,
    pub packets_sent: f64,
}

/// Turns running totals, each named by what it counts and a process or thread, into their growth.
#[derive(Default)]
struct Totals {
    before: BTreeMap<(&'static str, i32), u64>,
    now: BTreeMap<(&'static str, i32), u64>,
}

impl Totals {
    fn growth(&mut self, what: &'static str, id: i32, total: u64) -> f64 {
        self.now.insert((what, id), total);
        total.saturating_sub(self.before.get(&(what, id)).copied().unwrap_or(0)) as f64
    }

    fn ticks_as_micros(&mut self, what: &'static str, id: i32, ticks: u64) -> f64 {
        self.growth(what, id, ticks) * 1e6 / procfs::ticks_per_second() as f64
    }
}

pub fn run(roots: &[i32]) -> Result<()> {
    let mut totals = Totals::default();
    loop {
        let now = UNIX_EPOCH.elapsed()?;
        let second = now.as_secs() + 1;
        std::thread::sleep(Duration::from_secs(second) - now);
        let processes = descendants(roots)?;
        if processes.is_empty() {
            return Ok(());
        }
        let mut sample = Sample { second, machine: machine(&mut totals)?, ..Sample::default() };
        for (process, stat) in &processes {
            sample.cpu += totals.ticks_as_micros("cpu", stat.pid, stat.utime + stat.stime);
            // A process may end at any moment.
            _ = add_process(&mut sample, process, &mut totals);
        }
        if second % MEMORY_EVERY_S == 0 {
            processes.iter().for_each(|(process, _)| _ = add_memory(&mut sample, process));
        }
        if !totals.before.is_empty() {
            writeln!(std::io::stdout(), "{}", serde_json::to_string(&sample)?)?;
        }
        totals.before = std::mem::take(&mut totals.now);
    }
}

fn descendants(roots: &[i32]) -> Result<Vec<(Process, Stat)>> {
    let all = Vec::from_iter(procfs::process::all_processes()?.filter_map(|it| it.ok()?.stat().ok()));
    let mut found = Vec::from_iter(all.iter().filter(|it| roots.contains(&it.pid)));
    let mut next = 0;
    while let Some(parent) = found.get(next).map(|it| it.pid) {
        found.extend(all.iter().filter(|it| it.ppid == parent && !roots.contains(&it.pid)));
        next += 1;
    }
    Ok(found.into_iter().filter_map(|stat| Some((Process::new(stat.pid).ok()?, stat.clone()))).collect())
}

fn machine(totals: &mut Totals) -> Result<Machine> {
    let cpu = KernelStats::current()?.total;
    let busy = cpu.user + cpu.nice + cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
    // Only the busiest interface counts, as a tunnel's packets pass through several.
    let interfaces = procfs::net::dev_status()?.into_values().filter(|it| it.name != "lo");
    let packets = interfaces.map(|it| it.sent_packets).max().unwrap_or(0);
    Ok(Machine {
        busy: totals.ticks_as_micros("busy", 0, busy),
        idle: totals.ticks_as_micros("idle", 0, cpu.idle + cpu.iowait.unwrap_or(0)),
        stolen: totals.ticks_as_micros("stolen", 0, cpu.steal.unwrap_or(0)),
        packets_sent: totals.growth("packets", 0, packets),
    })
}

fn add_process(sample: &mut Sample, process: &Process, totals: &mut Totals) -> Result<()> {
    let io = process.io()?;
    sample.read_bytes += totals.growth("read", process.pid, io.read_bytes);
    sample.written_bytes += totals.growth("written", process.pid, io.write_bytes);
    for task in process.tasks()?.flatten() {
        let (Ok(stat), Ok(times)) = (task.stat(), task.schedstat()) else { continue };
        let threads = sample.roles.entry(role_of(&stat.comm).into()).or_default();
        let ran = totals.growth("ran", task.tid, times.sum_exec_runtime) / 1e3;
        threads.ran += ran;
        threads.waited += totals.growth("waited", task.tid, times.run_delay) / 1e3;
        threads.busiest = threads.busiest.max(ran);
    }
    Ok(())
}

/// Threads are named after their roles, but an executor's keep the program's name.
fn role_of(thread: &str) -> &str {
    thread.split(['-', ' ']).next().filter(|&name| name != "hence").unwrap_or("executor")
}

fn add_memory(sample: &mut Sample, process: &Process) -> Result<()> {
    let rollup = process.smaps_rollup()?.memory_map_rollup;
    let bytes = |name| rollup.iter().filter_map(|it| it.extension.map.get(name)).sum::<u64>() as f64;
    let threads = Vec::from_iter(process.tasks()?.filter_map(|task| Some(task.ok()?.stat().ok()?.comm)));
    let kinds = [("store", "storage"), ("agent", "serving"), ("controller", "control")];
    let kind = kinds.into_iter().find(|(role, _)| threads.iter().any(|thread| thread.contains(role)));
    *sample.memory_bytes.get_or_insert_default() += bytes("Pss");
    for (part, name) in [(kind.map_or("executors", |it| it.1), "Pss_Anon"), ("caches", "Pss_Shmem")] {
        *sample.memory_parts.entry(part.into()).or_default() += bytes(name);
    }
    Ok(())
}
