//! One store on a real disk, with this program as its ledger, controller and relay.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use causal::{Stamp, Time, View};
use follow::Identity;
use hence_store::Store;
use lattice::{Origin, Record, Span, Write};
use wire::map::{Epoch, Member, Node, Range, Role};
use wire::message::control::{Control, Detail};
use wire::message::publish::Publish;
use wire::message::read::{Fill, Read, Want};
use wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

const TICK: Duration = Duration::from_millis(10);

/// Time passes a tick at a time, as fast as the store can keep up.
#[derive(Default)]
struct Wire {
    now: Moment,
    stream: u64,
    durable: Time,
    gauges: BTreeMap<String, f64>,
    fills: Option<Vec<Fill>>,
}

impl Io for Wire {
    fn now(&self) -> Moment {
        self.now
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
            Message::Read(Read::Got { results, .. }) => {
                self.fills = Some(results.into_iter().map(|fill| fill.expect("the store answers")).collect());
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
}

impl Rig {
    pub fn new(folder: &Path, memory: usize) -> Rig {
        let at = Address::from(([127, 0, 0, 1], 1));
        let roles = [(Role::Ledger, at), (Role::Controller, at), (Role::Store, at)].into();
        let (name, zone, dir) = Default::default();
        let node = Node { name, zone, dir, roles, url: None, draining: false, spare: false };
        let settings = Settings { store_memory_bytes: memory as u64, ..Settings::default() };
        let mut map = control::found([0; 32], settings, 1, vec![node]);
        map.ledgers[0] =
            Epoch { number: 1, members: vec![Member { node: 1, disk: 0, run: 0 }], ..Epoch::default() };
        map.ranges.push(Range::new(Span::ALL, vec![1]));
        let waiting = std::thread::current();
        let identity = Identity { node: 1, pid: 0, controllers: vec![at] };
        let store = Store::on_disk(identity, folder.into(), move || waiting.unpark());
        let mut rig = Rig {
            store,
            folder: folder.into(),
            wire: Wire::default(),
            closed: Time::ZERO,
            unfolded: Vec::new(),
            memory,
            turns: Vec::new(),
        };
        rig.turn(Some(Control::Map(Arc::new(map)).into()));
        rig
    }

    fn turn(&mut self, message: Option<Message>) {
        let began = own_time();
        message.into_iter().for_each(|message| self.store.receive(Peer::Caller(0), message, &mut self.wire));
        self.store.poll(&mut self.wire);
        self.turns.push(own_time() - began);
    }

    /// Publishes a record for each list of writes.
    pub fn tick(&mut self, requests: impl IntoIterator<Item = Vec<Write>>) {
        let after = self.closed;
        let origin = |index| Origin { stamp: Stamp::new(Time(after.0 + index), 0), view: View::at(after) };
        let records =
            (1..).zip(requests).map(|(index, writes)| Arc::new(Record { origin: origin(index), writes }));
        let records: Vec<_> = records.collect();
        (self.closed, self.wire.now) = (after + TICK, self.wire.now + TICK);
        self.unfolded.push((self.closed, records.iter().map(|record| record.weight()).sum()));
        let (stream, through) = (self.wire.stream, self.closed);
        self.turn(Some(
            Publish::Records { ledger: 0, stream, after, through, records: Vec::into(records) }.into(),
        ));

        // A real store's fold does not lag because time flies, nor does a real ledger run far ahead.
        self.unfolded.retain(|(time, _)| *time > self.wire.durable);
        let unfolded: usize = self.unfolded.iter().map(|(_, weight)| weight).sum();
        let late = self.closed.since(self.wire.durable) > Duration::from_secs(26);
        if late || unfolded > self.memory / 4 {
            std::thread::park_timeout(TICK * if late { 1 } else { 10 });
        }
    }

    /// Goes on until all that was written is in rows, and none of it in memory.
    pub fn settle(&mut self) {
        let written = self.closed;
        while self.wire.durable < written + Duration::from_secs(70) {
            self.tick([]);
        }
        self.finish_compacting();
    }

    pub fn finish_compacting(&self) {
        let mut compacting = 0.0;
        while std::mem::replace(&mut compacting, thread_times()[1]) != compacting {
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    /// Empties the kernel's cache of the store's files.
    pub fn evict(&self) {
        for table in fs::read_dir(self.folder.join("rows-1")).unwrap() {
            let file = fs::File::open(table.unwrap().path()).unwrap();
            // SAFETY: the descriptor is open, and no memory is passed.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
    }

    pub fn get(&mut self, wants: Vec<Want>) -> Vec<Fill> {
        self.turn(Some(Read::Get { id: 0, snapshot: self.closed - TICK, wants }.into()));
        loop {
            if let Some(fills) = self.wire.fills.take() {
                return fills;
            }
            std::thread::park_timeout(TICK);
            self.turn(None);
        }
    }

    /// Prints the microseconds that `work` took for each of `count`, by thread.
    pub fn measure(&mut self, label: &str, count: usize, work: impl FnOnce(&mut Rig)) {
        let (before, written) = (thread_times(), reading("io", "wchar"));
        self.turns.clear();
        work(self);
        let after = thread_times();
        let [fold, compact, bulk, read] = [0, 1, 2, 3].map(|at| (after[at] - before[at]) / count as f64);
        let serve = self.turns.iter().sum::<Duration>().as_secs_f64() * 1e6 / count as f64;
        self.turns.sort();
        println!(
            "{label:34} {:8.2} {serve:8.2} {fold:7.2} {compact:7.2} {:7.2} {:9.2} {:8.0} {:7.0} {:7.0}",
            serve + fold + compact + bulk + read,
            bulk + read,
            self.turns[self.turns.len() * 999 / 1000].as_secs_f64() * 1e3,
            (reading("io", "wchar") - written) / 1e6,
            self.wire.gauges["disk_bytes"] / 1e6,
            reading("status", "RssAnon") / 1e3,
        );
    }

    pub fn print_heading() {
        println!(
            "{:34} {:>8} {:>8} {:>7} {:>7} {:>7} {:>9} {:>8} {:>7} {:>7}",
            "µs each",
            "all",
            "serve",
            "fold",
            "compact",
            "other",
            "p99.9 ms",
            "wrote MB",
            "disk MB",
            "heap MB"
        );
    }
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

/// Microseconds of CPU.
fn thread_times() -> [f64; 4] {
    ["store-write", "store-merge", "store-bulk", "store-read"].map(|name| {
        let tasks = fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
        let named = tasks.filter(|task| fs::read_to_string(task.join("comm")).unwrap().trim() == name);
        let stats = named.map(|task| fs::read_to_string(task.join("schedstat")).unwrap());
        stats.map(|stat| stat.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e3).sum()
    })
}
