//! Divides the cores of a busy local cluster among the machines that it stands for.
//!
//! Left alone, the kernel wakes a thread wherever its waker runs. So executors queue behind each other while cores idle, and
//! every role finds another's data in the core's caches. Here each serving machine gets some cores, with one for each of its
//! executors, and the other nodes share the rest. Gateways and caches may use those too, if much of them is idle.
//!
//! **No thread is confined unless the cluster is busy and its load divides evenly.** An import, calls at one gateway, or a host that
//! other programs crowd all leave every core open to every thread. See journal/the-hop-to-an-executor.md.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::Presence;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// Loads are averaged over about this many reviews, so that a fold moves nothing.
const SMOOTHING: f32 = 6.0;
/// With more processes than this for each core, looking at them all would cost more than it gains.
const MAX_PROCESSES_A_CORE: usize = 8;
/// A cluster is busy if it uses this share of its cores.
const BUSY: f32 = 0.35;
/// Its load divides evenly if no group's cores would be this many times as busy as the mean, or none would be crowded.
const MAX_IMBALANCE: f32 = 1.2;
const CROWDED: f32 = 0.7;
/// The other nodes lend their cores to a serving node while they have less than this share of its load on each.
const SLACK: f32 = 0.7;
/// The division that is in force is judged more leniently by this factor.
const HYSTERESIS: f32 = 1.1;
/// Threads are released in this many reviews, since one that was starting may have inherited its cores.
const RELEASES: u32 = 4;

/// A serving node, which stands for its executors too, or `None` for all the other nodes.
type Group = Option<u32>;

struct Process {
    parent: u32,
    cpu: Duration,
}

/// Starts a thread that divides the cores whenever no other process of the cluster does.
pub fn start(dir: &Path) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    // Closing it would give up this process's place.
    let presence = &*Box::leak(Box::new(Presence::open(dir)?));
    let lock = dir.join("cores.lock");
    let run = move || {
        let Ok(_turn) = crate::cluster::lock(&lock) else { return };
        let (mut partition, mut reviewed) = (Partition::default(), Instant::now());
        // The last process to do this may have died with a division in force.
        let (mut before, mut releases_due) = (BTreeMap::new(), RELEASES);
        loop {
            let processes = read_processes(presence, allowed.count() as usize * MAX_PROCESSES_A_CORE);
            let elapsed = std::mem::replace(&mut reviewed, Instant::now()).elapsed();
            partition.revise(loads(&before, &processes, elapsed), allowed.count() as usize);
            if !partition.cores.is_empty() {
                releases_due = RELEASES;
                partition.enforce(&processes, allowed);
            } else if releases_due > 0 {
                releases_due -= 1;
                partition.enforce(&read_processes(presence, usize::MAX), allowed);
            }
            before = processes;
            std::thread::sleep(REVIEW_EVERY);
        }
    };
    std::thread::Builder::new().name("partition".into()).spawn(run)?;
    Ok(())
}

/// Returns none if there are `too_many`.
fn read_processes(presence: &Presence, too_many: usize) -> BTreeMap<u32, Process> {
    let read = |pid: u32| {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
        let [parent, user, system] = [1, 11, 12].map(|index| fields.get(index)?.parse::<u64>().ok());
        Some((pid, Process { parent: parent? as u32, cpu: Duration::from_millis(10 * (user? + system?)) }))
    };
    let pids = Vec::from_iter(presence.holders().map(|(_, pid)| pid).take(too_many));
    if pids.len() == too_many { BTreeMap::new() } else { pids.into_iter().filter_map(read).collect() }
}

fn executors_of(node: u32, processes: &BTreeMap<u32, Process>) -> impl Iterator<Item = u32> {
    processes.iter().filter(move |(_, process)| process.parent == node).map(|(&pid, _)| pid)
}

fn nodes(processes: &BTreeMap<u32, Process>) -> impl Iterator<Item = (u32, Group)> {
    let nodes = processes.iter().filter(|(_, process)| !processes.contains_key(&process.parent));
    nodes.map(|(&node, _)| (node, executors_of(node, processes).next().map(|_| node)))
}

/// The cores that each group has kept busy.
fn loads(
    before: &BTreeMap<u32, Process>,
    now: &BTreeMap<u32, Process>,
    elapsed: Duration,
) -> BTreeMap<Group, f32> {
    let mut loads = BTreeMap::new();
    for (node, group) in nodes(now) {
        let used = |pid| now[&pid].cpu.checked_sub(before.get(&pid)?.cpu);
        let used: Duration = executors_of(node, now).chain([node]).filter_map(used).sum();
        *loads.entry(group).or_default() += used.div_duration_f32(elapsed.max(REVIEW_EVERY));
    }
    loads
}

#[derive(Default)]
struct Partition {
    loads: BTreeMap<Group, f32>,
    /// How many cores each group has. It is empty while all share all.
    cores: BTreeMap<Group, usize>,
}

impl Partition {
    fn revise(&mut self, mut loads: BTreeMap<Group, f32>, total: usize) {
        for (group, load) in &mut loads {
            let before = self.loads.get(group).copied().unwrap_or(*load);
            *load = before + (*load - before) / SMOOTHING;
        }
        let busiest = |cores: &BTreeMap<Group, usize>| {
            let shares = cores.iter().map(|(group, &count)| (*group, loads[group] / count as f32));
            shares.max_by(|one, other| one.1.total_cmp(&other.1)).unwrap_or((None, f32::INFINITY))
        };
        let mut best = BTreeMap::from_iter(loads.keys().map(|&group| (group, 1)));
        for _ in loads.len()..total {
            best.entry(busiest(&best).0).and_modify(|count| *count += 1);
        }
        let mean = loads.values().sum::<f32>() / total as f32;
        let suits = |cores: &BTreeMap<Group, usize>, leniency: f32| {
            (2..=total).contains(&cores.len())
                && cores.keys().eq(loads.keys())
                && mean * leniency >= BUSY
                && busiest(cores).1 <= leniency * CROWDED.max(MAX_IMBALANCE * mean).min(busiest(&best).1)
        };
        if !suits(&self.cores, HYSTERESIS) {
            let next = if suits(&best, 1.0) { best } else { BTreeMap::new() };
            if next != self.cores {
                tracing::info!(shares = ?Vec::from_iter(next.values()), "dividing this machine's cores anew");
            }
            self.cores = next;
        }
        self.loads = loads;
    }

    fn load_a_core(&self, group: Group) -> f32 {
        self.loads.get(&group).zip(self.cores.get(&group)).map_or(0.0, |(load, &count)| load / count as f32)
    }

    /// A node's main thread is left alone. It shows which cores the node was started on, and one that was given others keeps them.
    fn enforce(&self, processes: &BTreeMap<u32, Process>, allowed: CpuSet) {
        let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        let cores_of = |group| {
            let first = self.cores.range(..group).map(|(_, count)| count).sum::<usize>();
            self.cores.get(&group).map_or(&all[..], |count| &all[first..first + count])
        };
        for (node, group) in nodes(processes) {
            if sched_getaffinity(Pid::from_raw(node as i32)) != Ok(allowed) {
                continue;
            }
            let (own, executors) = (cores_of(group), Vec::from_iter(executors_of(node, processes)));
            let lent =
                if self.load_a_core(None) < SLACK * self.load_a_core(group) { cores_of(None) } else { &[] };
            further_threads(node).for_each(|thread| confine(thread, &[own, lent].concat()));
            let has_one_each = !self.cores.is_empty() && executors.len() <= own.len();
            for (index, executor) in executors.into_iter().enumerate() {
                confine(executor, if has_one_each { &own[index..=index] } else { own });
                further_threads(executor).for_each(|thread| confine(thread, own));
            }
        }
    }
}

/// All of a process's threads but the main one.
fn further_threads(pid: u32) -> impl Iterator<Item = u32> {
    let entries = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter(move |&thread| thread != pid)
}

fn confine(thread: u32, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    // It may have ended.
    _ = sched_setaffinity(Pid::from_raw(thread as i32), &set);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares of so many cores after each of these loads has lasted a while. The first group is the nodes that do not serve.
    fn shares_after(total: usize, loads: &[&[f32]]) -> Vec<usize> {
        let mut partition = Partition::default();
        for loads in loads.iter().flat_map(|loads| [loads; 50]) {
            let groups = [None].into_iter().chain((1..).map(Some));
            partition.revise(groups.zip(loads.iter().copied()).collect(), total);
        }
        partition.cores.into_values().collect()
    }

    const EVEN: &[f32] = &[1.5, 1.6, 1.6, 1.6];

    #[test]
    fn cores_are_divided_by_load_and_not_again_for_a_small_change() {
        assert_eq!(shares_after(8, &[EVEN]), [2, 2, 2, 2]);
        assert_eq!(shares_after(8, &[EVEN, &[4.0, 0.8, 0.8, 0.8]]), [5, 1, 1, 1]);
        assert_eq!(shares_after(8, &[&[1.5, 4.0], &[1.7, 4.0]]), [2, 6]);
        assert_eq!(shares_after(8, &[&[1.7, 4.0]]), [3, 5]);
    }

    #[test]
    fn all_share_all_if_the_load_is_light_or_uneven_or_cores_are_few() {
        assert!(shares_after(8, &[EVEN, &[0.3; 4]]).is_empty());
        assert!(shares_after(8, &[EVEN, &[5.0, 0.0, 0.0, 0.0]]).is_empty());
        assert!(shares_after(8, &[EVEN, &[1.0, 4.9, 0.0, 0.0]]).is_empty());
        assert!(shares_after(8, &[EVEN, &[]]).is_empty());
        assert!(shares_after(2, &[&[0.4; 4]]).is_empty());
    }

    #[test]
    fn an_executor_gets_a_core_of_its_own_and_is_released_with_the_division() {
        let allowed = sched_getaffinity(None).unwrap();
        let spawn =
            |_| std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        let children = [(); 2].map(spawn);
        let [node, executor] = children.each_ref().map(|child| child.id());
        let processes =
            [(node, 0), (executor, node)].map(|(pid, parent)| (pid, Process { parent, cpu: Duration::ZERO }));
        let (processes, cores) = (BTreeMap::from(processes), [(Some(node), allowed.count() as usize)].into());
        let cores_of = |pid: u32| sched_getaffinity(Pid::from_raw(pid as i32)).unwrap();
        Partition { cores, ..Partition::default() }.enforce(&processes, allowed);
        assert_eq!((cores_of(node), cores_of(executor).count()), (allowed, 1));
        Partition::default().enforce(&processes, allowed);
        assert_eq!(cores_of(executor), allowed);
        children.into_iter().for_each(|mut child| assert!(child.wait().unwrap().success()));
    }
}
