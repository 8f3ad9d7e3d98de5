//! Three stores live through some weeks, with a day scaled to a minute of simulated time. What they keep,
//! and what they do for each write, must stay within bounds that do not depend on their age.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hence_lattice::{Family, Kind, Op, Write};
use hence_simnet::Random;
use hence_wire::Settings;

use super::cluster::Cluster;
use super::faults::seeds;
use crate::engine::{Disk, DiskCounts, MemoryDisk, Sizes};

const SECONDS_A_DAY: u64 = 60;
const STORES: usize = 3;
/// A few folds of the steady load fill a table, and the idle data takes many.
const SIZES: Sizes = Sizes {
    block: 1024,
    sector: MemoryDisk::SECTOR_BYTES,
    id: 16 << 10,
    segment: 3 << 10,
    blob: 2500,
    table: 128 << 10,
};
const SMALL: usize = 200;
const LARGE: usize = 3000;
const FEED_KEEP: u64 = 20;
/// A value is written by its fold and once for each of about four tiers, with its key and the index.
const MAX_AMPLIFICATION: u64 = 6;
/// What the simulation takes apart from the stores' indexes: their history, the ledger, the controller and their messages.
const MAX_OTHER_MEMORY: u64 = 1 << 20;

/// Makes writes, and knows how many bytes of values they carry and how many of those are live.
struct Workload {
    random: Random,
    writes: Vec<Write>,
    /// The ids of the keys that come and go.
    sessions: Range<u64>,
    next_id: u64,
    ops: u64,
    written: u64,
    live: u64,
}

impl Workload {
    fn write(&mut self, family: &str, ids: impl IntoIterator<Item = u64>, bytes: usize) {
        let json = format!("\"{family}{}\"", " ".repeat(bytes.saturating_sub(family.len() + 2)));
        let (kind, op) = match family {
            "feed" => (Kind::Feed, Op::Append { entry: json.as_str().into(), keep: FEED_KEEP }),
            _ => (Kind::Register, Op::Assign((bytes > 0).then(|| json.as_str().into()))),
        };
        let ids = Vec::from_iter(ids.into_iter().map(|id| format!("{family}{id}").into()));
        self.ops += ids.len() as u64;
        self.written += (ids.len() * bytes) as u64;
        self.writes.push(Write {
            family: Family::new("test", family, kind),
            op,
            ids: ids.into_iter().collect(),
        });
    }

    /// Adds keys that are never written again.
    fn insert(&mut self, count: u64, bytes: usize) {
        self.next_id += count;
        self.live += count * bytes as u64;
        self.write("idle", self.next_id - count..self.next_id, bytes);
    }

    fn overwrite(&mut self, family: &str, count: u64, among: u64, bytes: usize) {
        let first = self.random.within(0..among - count);
        self.write(family, first..first + count, bytes);
    }

    /// Writes every key that [`Workload::churn`] goes on to change.
    fn found(&mut self) {
        self.write("small", 0..2000, SMALL);
        self.write("large", 0..200, LARGE);
        self.write("session", self.sessions.clone(), SMALL);
        (0..FEED_KEEP).for_each(|_| self.write("feed", 0..50, SMALL));
        self.live = self.written;
    }

    /// A second of overwrites, deletes and trimmed feeds, which leaves as much live as there was.
    fn churn(&mut self) {
        self.overwrite("small", 40, 2000, SMALL);
        self.overwrite("large", 4, 200, LARGE);
        self.overwrite("feed", 20, 50, SMALL);
        let Range { start, end } = self.sessions;
        self.write("session", start..start + 10, 0);
        self.write("session", end..end + 10, SMALL);
        self.sessions = start + 10..end + 10;
    }

    /// A second in which nothing dies.
    fn grow(&mut self) {
        self.insert(20, SMALL);
        self.insert(4, LARGE);
    }
}

/// The most that any store kept at the end of any second of a day, and what a store did on average.
#[derive(Debug, Default)]
struct Day {
    files: u64,
    open_files: u64,
    disk_bytes: u64,
    live_bytes: u64,
    /// The whole simulation's, less the disks' contents.
    heap_bytes: u64,
    /// The least of that, which only a leak would raise.
    min_heap_bytes: u64,
    ops: u64,
    value_bytes: u64,
    data_bytes_written: u64,
    manifest_bytes_written: u64,
    bytes_read: u64,
    file_operations: u64,
    allocations: u64,
    /// The most that any store wrote in one second.
    burst: u64,
}

struct Life {
    cluster: Cluster,
    workload: Workload,
    /// What has been allocated and not freed.
    allocated: i64,
}

impl Life {
    fn new(seed: u64) -> Life {
        let mut life = None;
        let heap = allocation_counter::measure(|| life = Some(Life::unmeasured(seed)));
        Life { allocated: heap.bytes_current, ..life.unwrap() }
    }

    fn unmeasured(seed: u64) -> Life {
        // A scrub reads everything, whatever is written, so it would hide the reads that writes cause.
        let mut cluster = Cluster::with_scrub_rest(seed, STORES, STORES, Duration::from_secs(1 << 20));
        cluster.with_ledger(|ledger| ledger.is_idle = true);
        let purge_after = Duration::from_secs(SECONDS_A_DAY);
        cluster.set(Settings { purge_after, store_memory_bytes: Some(16 << 20), ..cluster.map().settings });
        cluster.world.run_for(Duration::from_secs(1));
        for store in 0..STORES {
            cluster.world.kill(cluster.stores[store].0);
            cluster.stores[store].1.set_sizes(SIZES);
            cluster.start(store);
        }
        let (random, writes) = (Random::new(seed), Vec::new());
        let mut workload =
            Workload { random, writes, sessions: 0..1000, next_id: 0, ops: 0, written: 0, live: 0 };
        workload.found();
        Life { cluster, workload, allocated: 0 }
    }

    fn day(&mut self, each_second: impl Fn(&mut Workload)) -> Day {
        let Life { cluster, workload, allocated } = self;
        let disks = Vec::from_iter(cluster.stores.iter().map(|(_, disk)| disk.clone()));
        let total = |count: fn(DiskCounts) -> u64| disks.iter().map(|disk| count(disk.counts())).sum::<u64>();
        let data_written = || Vec::from_iter(disks.iter().map(|disk| disk.counts().data_bytes_written));
        let mut day = Day { min_heap_bytes: u64::MAX, ..Day::default() };
        for _ in 0..SECONDS_A_DAY {
            let counts: [fn(DiskCounts) -> u64; 4] = [
                |it| it.data_bytes_written,
                |it| it.manifest_bytes_written,
                |it| it.bytes_read,
                |it| it.operations,
            ];
            let (before, data_before) = (counts.map(total), data_written());
            let heap = allocation_counter::measure(|| {
                each_second(workload);
                cluster.with_ledger(|ledger| ledger.extra_writes.extend(workload.writes.drain(..).rev()));
                cluster.world.run_for(Duration::from_secs(1));
                cluster.with_ledger(|ledger| ledger.archive = Vec::new());
                // A simulated disk keeps a removed file in memory until its folder is synced.
                disks.iter().for_each(|disk| disk.open().unwrap().0.sync().unwrap());
            });
            let [data, manifests, read, operations] =
                std::array::from_fn(|at| total(counts[at]) - before[at]);
            day.data_bytes_written += data / STORES as u64;
            day.manifest_bytes_written += manifests / STORES as u64;
            day.bytes_read += read / STORES as u64;
            day.file_operations += operations / STORES as u64;
            let each = data_written().into_iter().zip(data_before).map(|(now, then)| now - then);
            day.burst = each.fold(day.burst, u64::max);
            day.allocations += heap.count_total / STORES as u64;
            *allocated += heap.bytes_current;
            let on_disks: u64 = disks.iter().map(MemoryDisk::bytes).sum();
            let heap_bytes = u64::try_from(*allocated - on_disks as i64).unwrap();
            day.heap_bytes = day.heap_bytes.max(heap_bytes);
            day.min_heap_bytes = day.min_heap_bytes.min(heap_bytes);
            for disk in &disks {
                day.files = day.files.max(disk.names().len() as u64);
                day.open_files = day.open_files.max(disk.counts().open_files);
                day.disk_bytes = day.disk_bytes.max(disk.bytes());
            }
        }
        day.live_bytes = workload.live;
        day.ops = std::mem::take(&mut workload.ops);
        day.value_bytes = std::mem::take(&mut workload.written);
        println!("{day:?}");
        day
    }

    fn days(&mut self, count: usize, each_second: fn(&mut Workload)) -> Vec<Day> {
        (0..count).map(|_| self.day(each_second)).collect()
    }
}

/// Gathers the bounds that are broken, so that one run shows them all.
#[derive(Default)]
struct Bounds(BTreeSet<String>);

impl Bounds {
    /// `measure` gives a day's count, and its limit.
    fn each(&mut self, what: &str, days: &[Day], measure: impl Fn(&Day) -> (u64, u64)) {
        let worst = days.iter().map(measure).max_by_key(|(count, limit)| 1000 * count / (limit + 1));
        self.at_most(what, worst.unwrap());
    }

    fn at_most(&mut self, what: &str, (count, limit): (u64, u64)) {
        println!("{what}: {count} of {limit}");
        self.0.extend((count > limit).then(|| format!("{what}: {count} is over {limit}")));
    }

    /// The second half of the days may have a tenth more than the first, which is left to chance.
    fn flat(&mut self, what: &str, days: &[Day], count: fn(&Day) -> u64) {
        let (young, old) = days.split_at(days.len() / 2);
        let [young, old] = [young, old].map(|days| days.iter().map(count).sum::<u64>() / days.len() as u64);
        self.at_most(&format!("{what} with age"), (old, young + young / 10));
    }
}

#[test]
fn weeks_of_writes_wear_nothing_out() {
    seeds(1).for_each(age);
}

fn age(seed: u64) {
    let (mut life, mut bounds) = (Life::new(seed), Bounds::default());
    life.day(|workload| {
        workload.insert(400, SMALL);
        workload.insert(20, LARGE);
    });
    // The first day of each kind finishes what the days before it left to do.
    let mut days = |count: usize, each_second| life.days(count + 1, each_second).split_off(1);
    let steady = days(14, Workload::churn);
    let idle = days(2, |_| {});
    let growing = days(7, Workload::grow);

    for (name, days) in [("steady", &steady), ("idle", &idle), ("growing", &growing)] {
        let mut each = |what: &str, measure: fn(&Day) -> (u64, u64)| {
            bounds.each(&format!("{name}: {what}"), days, measure);
        };
        // Under overwrites, each table may have a small file of blobs or two beside the large ones.
        each("files", |day| (day.files, 4 * day.live_bytes / SIZES.table));
        each("open files", |day| (day.open_files, day.files));
        each("memory", |day| (day.heap_bytes, MAX_OTHER_MEMORY + day.live_bytes / 20));
        each("space", |day| (day.disk_bytes, day.live_bytes * 3 / 2));
        // No store may rewrite much of what it holds at once.
        each("bytes written in a burst", |day| (day.burst, day.live_bytes / 4));
    }

    for (name, days) in [("idle", &idle), ("growing", &growing)] {
        let files = |day: &Day| (day.files, 3 * day.live_bytes / SIZES.table + 30);
        bounds.each(&format!("{name}: files with no overwrites"), days, files);
    }

    // Something dies in every table, so each of a day's two sweeps rewrites the rows, but only once. New
    // values pass through half of the tiers before a sweep takes them.
    bounds.each("steady: bytes written", &steady, |day| {
        (day.data_bytes_written, MAX_AMPLIFICATION / 2 * day.value_bytes + 2 * day.disk_bytes)
    });
    bounds.each("steady: file operations for each write", &steady, |day| (day.file_operations, 3 * day.ops));
    bounds.each("steady: allocations for each write", &steady, |day| (day.allocations, 100 * day.ops));
    bounds.flat("files", &steady, |day| day.files);
    bounds.flat("the most memory", &steady, |day| day.heap_bytes);
    bounds.flat("the least memory", &steady, |day| day.min_heap_bytes);
    bounds.flat("space", &steady, |day| day.disk_bytes);
    bounds.flat("bytes written", &steady, |day| day.data_bytes_written);
    bounds.flat("bytes of manifests", &steady, |day| day.manifest_bytes_written);
    bounds.flat("bytes read", &steady, |day| day.bytes_read);
    bounds.flat("file operations", &steady, |day| day.file_operations);
    bounds.flat("allocations", &steady, |day| day.allocations);

    bounds.each("idle: bytes written", &idle, |day| (day.data_bytes_written, 0));
    bounds.each("idle: bytes read", &idle, |day| (day.bytes_read, 0));
    bounds.each("idle: space", &idle, |day| (day.disk_bytes, day.live_bytes * 6 / 5));

    // Nothing dies, so only tiers are merged, however much lies idle. A large tier comes seldom.
    let sum = |count: fn(&Day) -> u64| growing.iter().map(count).sum::<u64>();
    let limit = MAX_AMPLIFICATION * sum(|day| day.value_bytes);
    bounds.at_most("growing: bytes written", (sum(|day| day.data_bytes_written), limit));

    assert!(bounds.0.is_empty(), "seed {seed}: {:#?}", bounds.0);
    assert!(life.cluster.world.take_halts().is_empty() && life.cluster.problems().is_empty());
}
