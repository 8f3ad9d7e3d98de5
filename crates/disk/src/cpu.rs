//! What the kernel says of the time that threads and cores have spent.

use std::time::Duration;

/// The unit of `/proc/stat`.
const TICK: Duration = Duration::from_millis(10);

/// Running totals for the cores that this process may use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CoreTimes {
    pub cores: usize,
    /// Waiting for a disk counts as idle, and what a virtual machine's host took does not.
    pub idle: Duration,
    pub total: Duration,
}

impl CoreTimes {
    /// Reads them. If the kernel keeps none, they are zero.
    pub fn read() -> CoreTimes {
        let allowed = process_cores();
        let is_allowed =
            |core| allowed.is_none_or(|set| core < rustix::thread::CpuSet::MAX_CPU && set.is_set(core));
        CoreTimes::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default(), is_allowed)
    }

    fn parse(stat: &str, is_allowed: impl Fn(usize) -> bool) -> CoreTimes {
        let mut times = CoreTimes::default();
        for (core, columns) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
            if core.parse().is_ok_and(&is_allowed) {
                let mut columns = columns.split(' ').map_while(|ticks| ticks.parse::<f64>().ok());
                // They are user, nice, system, idle, iowait, irq, softirq and steal.
                let spent: [Duration; 8] =
                    std::array::from_fn(|_| TICK.mul_f64(columns.next().unwrap_or(0.0)));
                times.cores += 1;
                times.idle += spent[3] + spent[4];
                times.total += spent.iter().sum();
            }
        }
        CoreTimes { cores: times.cores.max(1), ..times }
    }
}

/// The calling thread may be pinned to one core. A node's main thread never is.
fn process_cores() -> Option<rustix::thread::CpuSet> {
    rustix::thread::sched_getaffinity(Some(rustix::process::getpid())).ok()
}

/// Lets the calling thread run on any of its node's cores.
pub fn use_all_cores() {
    process_cores().inspect(|cores| _ = rustix::thread::sched_setaffinity(None, cores));
}

/// The CPU time that the calling thread has used.
pub fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count() {
        let stat = "cpu  900 0 0 900 0 0 0 0 0 0\ncpu0 800 0 0 0 0 0 0 0 0 0\ncpu1 100 0 50 700 100 0 0 50 0 0\nintr 7";
        let expected = CoreTimes { cores: 1, idle: Duration::from_secs(8), total: Duration::from_secs(10) };
        assert_eq!(CoreTimes::parse(stat, |core| core != 0), expected);
    }
}
