//! What a node may use of its machine, and the sizes that follow from that when no setting gives them.

use std::collections::BTreeMap;
use std::path::Path;

use hence_wire::Address;
use hence_wire::map::Role;

/// Sockets and HTTP take about a third of a serving machine's time.
const CORES_AN_HTTP_THREAD: u32 = 3;

#[derive(Clone, Copy)]
pub struct Resources {
    pub cores: u32,
    pub memory_bytes: u64,
}

impl Resources {
    /// Returns all that this process may use, within the limits of its control groups.
    pub fn of_machine() -> Resources {
        let info = rustix::system::sysinfo();
        let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let limit = memory_limit(&groups, Path::new("/sys/fs/cgroup")).unwrap_or(u64::MAX);
        Resources { cores: cores(), memory_bytes: limit.min(info.totalram * u64::from(info.mem_unit)) }
    }

    /// Returns how many threads serve a gateway's connections, beside its own. A single one would only add
    /// two wake-ups to each batch.
    pub fn http_threads(&self) -> usize {
        let threads = (self.cores + 1) / CORES_AN_HTTP_THREAD;
        if threads > 1 { threads as usize } else { 0 }
    }

    /// Returns the memory of a node's cache and memo tables. The rest is for executors' heaps and for sockets.
    pub fn cache_memory(&self, roles: &BTreeMap<Role, Address>) -> hence_cache_server::Memory {
        let bytes = self.share(roles);
        hence_cache_server::Memory { cache_bytes: bytes / 2, memo_bytes: bytes / 16 }
    }

    /// Returns the memory of a node's store. The rest is mostly for the kernel's cache of its files.
    pub fn store_memory(&self, roles: &BTreeMap<Role, Address>) -> u64 {
        self.share(roles) / 4
    }

    /// Returns the memory in which a node's relay may note its caches' keys.
    pub fn relay_memory(&self, roles: &BTreeMap<Role, Address>) -> u64 {
        self.share(roles) / if roles.len() == 1 { 2 } else { 4 }
    }

    /// On a node that both serves and stores, each side goes by half of the memory.
    fn share(&self, roles: &BTreeMap<Role, Address>) -> u64 {
        let does_both = roles.contains_key(&Role::Cache) && roles.contains_key(&Role::Store);
        if does_both { self.memory_bytes / 2 } else { self.memory_bytes }
    }
}

/// Returns how many cores this process may use, within the limits of its control groups.
pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |count| count.get() as u32)
}

/// Returns the lowest limit of the control groups in `groups`, which is `/proc/self/cgroup`, and of their ancestors.
/// In a container the group's own path may not exist, and the limit is then at the `root`.
fn memory_limit(groups: &str, root: &Path) -> Option<u64> {
    let mut files = Vec::new();
    for (controllers, group) in groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")) {
        let (root, names): (_, &[&str]) = match controllers {
            "" => (root.into(), &["memory.max", "memory.high"]),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (root.join(controllers), &["memory.limit_in_bytes"])
            }
            _ => continue,
        };
        for group in Path::new(group).ancestors() {
            files.extend(names.iter().map(|name| root.join(group).join(name)));
        }
    }
    files.iter().filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_group_and_its_ancestors_counts_in_either_version() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("a/b/memory.max", "max\n"),
            ("a/memory.max", "900\n"),
            ("memory/memory.limit_in_bytes", "700\n"),
        ];
        for (file, limit) in files {
            let file = root.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, limit).unwrap();
        }
        let groups = ["0::/a/b\n", "0::/\n", "5:cpu:/a\n4:memory:/outside/the/container\n0::/\n"];
        assert_eq!(groups.map(|groups| memory_limit(groups, root.path())), [Some(900), None, Some(700)]);
    }

    #[test]
    fn a_small_machine_has_no_thread_for_http() {
        let threads = [1, 4, 5, 8, 32].map(|cores| Resources { cores, memory_bytes: 0 }.http_threads());
        assert_eq!(threads, [0, 0, 2, 3, 11]);
    }
}
