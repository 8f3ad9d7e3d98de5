//! One store on a real disk, with this program as its ledger, controller and relay.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hence_causal::{Stamp, Time, View};
use hence_follow::Identity;
use hence_lattice::{Origin, Record, Span, Value, Write};
use hence_store::Store;
use hence_wire::map::{Epoch, Member, Node, Range, Role};
use hence_wire::message::control::{Control, Detail};
use hence_wire::message::publish::Publish;
use hence_wire::message::read::{Fill, Query, Read, Want};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

const TICK: Duration = Duration::from_millis(10);

/// Time passes a tick at a time, as fast as the store can keep up.
#[derive(Default)]
struct Wire {
    now: Moment,
    /// While this is set, the clock also runs on with the thread's CPU time since then.
    running_since: Option<Duration>,
    stream: u64,
    durable: Time,
    gauges: BTreeMap<String, f64>,
    /// The answers that have come, by the number of their read.
    answers: BTreeMap<u64, Vec<Fill>>,
}

impl Io for Wire {
    fn now(&self) -> Moment {
        self.now + self.running_since.map_or(Duration::ZERO, |since| own_time() - since)
    }

    fn wall(&self) -> Time {
        Time::ZERO
    }

    fn random(&mut self) -> u64 {
        self.now.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20
    }

    fn send(&mut self, _to: Peer, message: Message) {
        match message {
            Message::Publish(Publish::Follow { stream, .. }) => self.stream = stream,
            Message::Read(Read::Got { id, results, .. }) => {
                self.answers.insert(id, results.into_iter().flatten().collect());
            }
            Message::Control(Control::Heartbeat(beat)) => {
                self.gauges =
                    beat.report.gauges.iter().map(|(name, value)| (name.to_string(), *value)).collect();
                if let Detail::Store(ranges) = beat.report.detail {
                    self.durable = ranges[0].durable.unwrap_or_default();
                }
            }
            _ => {}
        }
    }

    fn flush(&mut self) {}

    fn backlog(&self, _peer: Peer) -> usize {
        0
    }

    fn close(&mut self, _peer: Peer) {}

    fn halt(&mut self, reason: String) {
        panic!("{reason}");
    }
}

pub struct Rig {
    store: Store,
    folder: PathBuf,
    wire: Wire,
    closed: Time,
    unfolded: Vec<(Time, usize)>,
    memory: usize,
    /// The CPU time of each turn of the store.
    turns: Vec<Duration>,
    reads: u64,
}

impl Rig {
    pub fn new(folder: &Path, memory: usize) -> Rig {
        let at = Address::from(([127, 0, 0, 1], 1));
        let roles = [(Role::Ledger, at), (Role::Controller, at), (Role::Store, at)].into();
        let (name, zone, dir) = Default::default();
        let node = Node { name, zone, dir, roles, ..Node::default() };
        let settings = Settings { store_memory_bytes: Some(memory as u64), ..Settings::default() };
        let mut map = hence_control::found([0; 32], settings, 1, vec![node]);
        map.ledgers[0] =
            Epoch { number: 1, members: vec![Member { node: 1, disk: 0, run: 0 }], ..Epoch::default() };
        map.ranges.push(Range::new(Span::ALL, vec![1]));
        let waiting = std::thread::current();
        let identity =
            Identity { node: 1, tenure: 0, guest: None, joins_again: false, pid: 0, controllers: vec![at] };
        let store = Store::on_disk(identity, folder.into(), move || waiting.unpark());
        let mut rig = Rig {
            store,
            folder: folder.into(),
            wire: Wire::default(),
            closed: Time::ZERO,
            unfolded: Vec::new(),
            memory,
            turns: Vec::new(),
            reads: 0,
        };
        rig.turn(Some(Control::Map(Arc::new(map)).into()));
        rig
    }

    fn turn(&mut self, message: Option<Message>) {
        // Decoding a message is part of what it costs.
        let mut frame = Vec::new();
        message.into_iter().for_each(|message| hence_wire::codec::encode(&message, &mut frame));
        let began = own_time();
        let message =
            hence_wire::codec::decode(&frame).expect("it was just encoded").map(|(message, _)| message);
        message.into_iter().for_each(|message| self.store.receive(Peer::Caller(0), message, &mut self.wire));
        self.store.poll(&mut self.wire);
        self.turns.push(own_time() - began);
    }

    /// Publishes a record for each list of writes.
    pub fn tick(&mut self, requests: impl IntoIterator<Item = Vec<Write>>) {
        let after = self.closed;
        let origin = |index| Origin::new(Stamp::new(Time(after.0 + index), 0), View::at(after));
        let records =
            (1..).zip(requests).map(|(index, writes)| Arc::new(Record { origin: origin(index), writes }));
        let records: Vec<_> = records.collect();
        (self.closed, self.wire.now) = (after + TICK, self.wire.now + TICK);
        self.unfolded.push((self.closed, records.iter().map(|record| record.weight()).sum()));
        let (stream, through, durable) = (self.wire.stream, self.closed, self.wire.durable);
        self.turn(Some(
            Publish::Records {
                ledger: 0,
                stream,
                after,
                through,
                saved: Time::ZERO,
                records: Vec::into(records),
            }
            .into(),
        ));

        // A real store's folds and merges do not lag because time flies, nor does a real ledger run far ahead.
        if self.wire.durable > durable && self.unfolded.iter().any(|(_, weight)| *weight > 0) {
            self.finish_compacting(Duration::from_millis(40));
        }
        self.unfolded.retain(|(time, _)| *time > self.wire.durable);
        let unfolded: usize = self.unfolded.iter().map(|(_, weight)| weight).sum();
        let late = self.closed.since(self.wire.durable) > Duration::from_secs(26);
        if late || unfolded > self.memory / 4 {
            std::thread::park_timeout(TICK * if late { 1 } else { 10 });
        }
    }

    /// Publishes a backlog of a record each millisecond, and returns the CPU time of each turn until the store has
    /// taken it in.
    pub fn catch_up(&mut self, requests: impl IntoIterator<Item = Vec<Write>>) -> Vec<Duration> {
        let after = self.closed;
        let record = |writes| {
            self.closed = self.closed + Duration::from_millis(1);
            let origin = Origin::new(Stamp::new(self.closed, 0), View::at(after));
            Arc::new(Record { origin, writes })
        };
        let records = Vec::from_iter(requests.into_iter().map(record)).into();
        let (stream, through) = (self.wire.stream, self.closed);
        let backlog = Publish::Records { ledger: 0, stream, after, through, saved: Time::ZERO, records };
        self.store.receive(Peer::Caller(0), backlog.into(), &mut self.wire);
        let mut turns = Vec::new();
        loop {
            let began = *self.wire.running_since.insert(own_time());
            let next = self.store.poll(&mut self.wire);
            turns.push(own_time() - began);
            (self.wire.now, self.wire.running_since) = (self.wire.now(), None);
            if next > self.wire.now {
                return turns;
            }
        }
    }

    /// Goes on until all that was written is in rows, and none of it in memory.
    pub fn settle(&mut self) {
        let written = self.closed;
        while self.wire.durable < written + Duration::from_secs(70) {
            self.tick([]);
        }
        self.finish_compacting(Duration::from_secs(1));
    }

    /// Goes on until the store's other threads have been all but idle for this long.
    pub fn finish_compacting(&mut self, quiet: Duration) {
        let mut before = f64::MIN;
        while background_times().iter().sum::<f64>() - before > quiet.as_micros() as f64 / 100.0 {
            before = background_times().iter().sum();
            let end = Instant::now() + quiet;
            while let Some(left) = end.checked_duration_since(Instant::now()) {
                std::thread::park_timeout(left);
                self.turn(None);
            }
        }
    }

    /// Empties the kernel's cache of all the store's bytes but this part of them, the newest.
    pub fn evict(&self, kept: f64) {
        let mut files = files(&self.folder);
        files.sort_by_key(|(_, metadata)| std::cmp::Reverse(metadata.modified().unwrap()));
        let mut room = (kept * files.iter().map(|(_, metadata)| metadata.len()).sum::<u64>() as f64) as u64;
        for (path, metadata) in files {
            let start = room.min(metadata.len());
            room -= start;
            let file = fs::File::open(path).unwrap();
            // SAFETY: the descriptor is open, and no memory is passed.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), start as i64, 0, libc::POSIX_FADV_DONTNEED) };
        }
    }

    /// Sends a read, and returns its number.
    pub fn ask(&mut self, wants: Vec<Want>) -> u64 {
        let get = self.next_get(wants);
        self.turn(Some(get));
        self.reads
    }

    fn next_get(&mut self, wants: Vec<Want>) -> Message {
        self.reads += 1;
        Read::Get { id: self.reads, query: Query::new(self.closed - TICK, wants), time_left: 6000 * TICK }
            .into()
    }

    /// Delivers reads together, as a sender thread does. Returns their numbers.
    pub fn ask_together(&mut self, reads: impl Iterator<Item = Vec<Want>>) -> std::ops::Range<u64> {
        let first = self.reads + 1;
        for wants in reads {
            let get = self.next_get(wants);
            self.store.receive(Peer::Caller(0), get, &mut self.wire);
        }
        self.turn(None);
        first..self.reads + 1
    }

    /// Waits for the values that answer a read.
    pub fn answer(&mut self, read: u64) -> Vec<Value> {
        loop {
            if let Some(fills) = self.wire.answers.remove(&read) {
                return fills.into_iter().map(|fill| fill.value).collect();
            }
            std::thread::park_timeout(TICK);
            self.turn(None);
        }
    }

    pub fn get(&mut self, wants: Vec<Want>) -> Vec<Value> {
        let (count, read) = (wants.len(), self.ask(wants));
        let values = self.answer(read);
        assert_eq!(values.len(), count, "the store answers");
        values
    }

    /// Prints what `work` cost for each of `count`. The disk's reads are counted for the whole machine.
    pub fn measure(&mut self, label: &str, count: f64, work: impl FnOnce(&mut Rig)) {
        let device = fs::metadata(&self.folder).unwrap().dev();
        let disk = || [reading("io", "write_bytes"), reading("io", "read_bytes"), device_reads(device)];
        let (threads_before, disk_before) = (background_times(), disk());
        self.turns.clear();
        work(self);
        let (threads, disk) = (background_times(), disk());
        let [fold, merge, other] = [0, 1, 2].map(|at| (threads[at] - threads_before[at]) / count);
        let [written, read, reads] = [0, 1, 2].map(|at| (disk[at] - disk_before[at]) / count);
        let serve = self.turns.iter().sum::<Duration>().as_secs_f64() * 1e6 / count;
        println!(
            "{label:32} {:7.1} {serve:7.1} {fold:7.1} {merge:7.1} {other:7.1} {:8.1} {:7.1} {reads:5.1} {:7.0} {:7.0} {:7.0} {:7.1}",
            serve + fold + merge + other,
            written / 1e3,
            read / 1e3,
            self.wire.gauges["disk_bytes"] / 1e6,
            reading("status", "RssAnon") / 1e3,
            reading("status", "VmHWM") / 1e3,
            self.turns.iter().max().map_or(0.0, |turn| 1e3 * turn.as_secs_f64()),
        );
    }

    pub fn print_heading() {
        println!(
            "{:32} {:>7} {:>7} {:>7} {:>7} {:>7} {:>8} {:>7} {:>5} {:>7} {:>7} {:>7} {:>7}",
            "",
            "CPU µs",
            "serve",
            "fold",
            "merge",
            "other",
            "wrote KB",
            "read KB",
            "reads",
            "disk MB",
            "heap MB",
            "peak MB",
            "turn ms"
        );
    }
}

fn files(folder: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let within = |path: PathBuf| match path.metadata().unwrap() {
        metadata if metadata.is_dir() => files(&path),
        metadata => vec![(path, metadata)],
    };
    entries.flat_map(within).collect()
}

/// How many reads a block device has done, or zero if it is not one.
fn device_reads(device: u64) -> f64 {
    let path = format!("/sys/dev/block/{}:{}/stat", libc::major(device), libc::minor(device));
    let text = fs::read_to_string(path).unwrap_or_default();
    text.split_whitespace().next().map_or(0.0, |reads| reads.parse().unwrap())
}

fn own_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn reading(file: &str, name: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// The microseconds of CPU of the store's threads that fold, that merge, and that do anything else.
fn background_times() -> [f64; 3] {
    // A thread ends when it has been idle for a while, and its time must still count.
    static THREADS: Mutex<BTreeMap<PathBuf, (usize, f64)>> = Mutex::new(BTreeMap::new());
    let (mut threads, mut times) = (THREADS.lock().unwrap(), [0.0; 3]);
    for task in fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path()) {
        let read = |name| fs::read_to_string(task.join(name)).unwrap_or_default();
        let index = match read("comm").trim().strip_prefix("store-") {
            None => continue,
            Some("write") => 0,
            Some("merge") => 1,
            Some(_) => 2,
        };
        if let Some(Ok(nanoseconds)) = read("schedstat").split(' ').next().map(str::parse::<f64>) {
            threads.insert(task, (index, nanoseconds / 1e3));
        }
    }
    threads.values().for_each(|&(index, time)| times[index] += time);
    times
}
