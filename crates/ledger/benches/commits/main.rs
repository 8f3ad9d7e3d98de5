//! One ledger on real sockets and files, under open-loop load: what a write costs, and how long it
//! takes. `cargo bench -p hence-ledger --bench commits -- --help` lists what can be varied.
#![allow(clippy::disallowed_methods)]

mod followers;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use clap::{Parser, ValueEnum};
use hence_follow::Identity;
use hence_ledger::{Chore, Disk, FolderDisk, LedgerNode, Tuning};
use hence_net::{Counters, Driver, Listener, Tenant, Tls};
use hence_wire::map::{Epoch, Map, Node, NodeId, Role};
use hence_wire::message::append::{Append, Issued, Verdict};
use hence_wire::message::control::{Amendment, Control, Detail, Pulse};
use hence_wire::{Io, Machine, Message, Moment, Peer, Settings};
use writers::{Mix, Writer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: u32 = 6;
const WARM_UP: Duration = Duration::from_secs(3);
/// How many writes are in flight while the ledger is being aged, and the id that they all have.
const AGEING_WINDOW: u64 = 8192;
const AGEING_ID: u64 = 0;
/// A driver tells at most 127 machines apart.
const MACHINES_A_THREAD: usize = 100;

#[derive(Parser, Debug)]
struct Options {
    /// Writes a second.
    #[arg(long, default_value_t = 1000)]
    rate: u64,
    #[arg(long, default_value_t = 200)]
    bytes: usize,
    /// Writes what Murmurline does, in place of registers of that size.
    #[arg(long)]
    evening: bool,
    /// How many connections the writes come over.
    #[arg(long, default_value_t = 1)]
    executors: usize,
    /// The most writes in flight. With too high a rate, this finds the top one.
    #[arg(long, default_value_t = 1_000_000)]
    window: usize,
    /// How many storage machines follow the ledger, each with a store and a relay. A multiple of three.
    #[arg(long, default_value_t = 0)]
    machines: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long)]
    pace_us: Option<u64>,
    /// Adds this to every sync of one member, from the end of the warm-up.
    #[arg(long, default_value_t = 0)]
    slow_ms: u64,
    /// Which member that is. The leader is 0.
    #[arg(long, default_value_t = 1)]
    slow_member: usize,
    /// Only one sync in this many is slowed.
    #[arg(long, default_value_t = 1)]
    slow_every: u64,
    /// The kinds of idempotency key to measure, one after another.
    #[arg(long, value_delimiter = ',', default_value = "dated")]
    keys: Vec<Keys>,
    /// Measures once the ledger holds each of these numbers of receipts. An hour at 10,000 a second is 36000000.
    #[arg(long, value_delimiter = ',', default_value = "0")]
    receipts: Vec<u64>,
    /// With a short life and several --keys, the memory that is printed should level off.
    #[arg(long, default_value_t = 3600)]
    receipt_life_s: u64,
    /// Freezes a backup after each of those, twice at most, and measures while its successor copies.
    #[arg(long)]
    replace: bool,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Keys {
    /// UUIDv7.
    Dated,
    Random,
}

/// What the load and the main thread share.
struct Shared {
    map: Map,
    /// `None` while there is to be no measured load.
    keys: Option<Keys>,
    receipts: u64,
    /// Until there are this many receipts, writes are sent as fast as the ledger takes them.
    wanted_receipts: u64,
    unanswered: usize,
    /// When each write was due, and how long it took.
    latencies: Vec<(Instant, Duration)>,
    /// How far behind the wall clock each follower's frontier was, whenever it moved.
    lags: Vec<Duration>,
    /// The epoch in which each node last said that its copy was whole.
    whole_in: BTreeMap<NodeId, u64>,
    frozen: Vec<NodeId>,
}

impl Shared {
    fn is_whole(&self) -> bool {
        let epoch = &self.map.ledgers[0];
        epoch.members.iter().all(|member| self.whole_in.get(&member.node) == Some(&epoch.number))
    }
}

#[derive(Default)]
struct Meter {
    is_frozen: AtomicBool,
    syncs: AtomicU64,
    slow_ms: AtomicU64,
}

struct MeteredDisk {
    disk: FolderDisk,
    meter: Arc<Meter>,
    slow_every: u64,
}

impl Disk for MeteredDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.read(name, offset, length)
    }

    fn unread(&self) -> Vec<std::ops::Range<u64>> {
        self.disk.unread()
    }

    fn commit(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        while self.meter.is_frozen.load(Relaxed) {
            thread::park();
        }
        if self.meter.syncs.fetch_add(1, Relaxed).is_multiple_of(self.slow_every) {
            thread::sleep(Duration::from_millis(self.meter.slow_ms.load(Relaxed)));
        }
        self.disk.commit(name, offset, bytes)
    }

    fn write_unsynced(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.disk.write_unsynced(name, bytes)
    }

    fn queue(&mut self, chore: Chore) {
        self.disk.queue(chore);
    }

    fn chores_done(&mut self) -> io::Result<u64> {
        self.disk.chores_done()
    }

    fn free_space(&mut self) -> hence_ledger::FreeSpace {
        self.disk.free_space()
    }
}

/// The registry, which also ages the ledger.
struct Load {
    shared: Arc<Mutex<Shared>>,
    nodes: BTreeSet<Peer>,
    ageing_in_flight: u64,
}

impl Machine for Load {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let Shared { map, receipts, whole_in, frozen, .. } = &mut *self.shared.lock().unwrap();
        match message {
            Message::Control(Control::Heartbeat(heartbeat)) => {
                if let Detail::Ledger(ledgers) = heartbeat.report.detail {
                    whole_in
                        .extend(ledgers.iter().filter(|it| it.whole).map(|it| (heartbeat.node, it.epoch)));
                }
                let (wall, asked, down) = (io.wall(), heartbeat.sent, frozen.clone());
                io.send(
                    from,
                    Control::Pulse(Pulse { date: wall, asked, down, trim: wall, ..Pulse::default() }).into(),
                );
                if self.nodes.insert(from) {
                    io.send(from, Control::Map(Arc::new(map.clone())).into());
                }
            }
            Message::Control(Control::ProbeRegistry) => io.send(from, Control::RegistryAnswers.into()),
            Message::Control(Control::Propose(Amendment::NextEpoch { epoch, .. }))
                if epoch.number == map.ledgers[0].number + 1 =>
            {
                (map.ledgers[0], map.version) = (epoch, map.version + 1);
                self.nodes.iter().for_each(|&node| io.send(node, Control::Map(Arc::new(map.clone())).into()));
                self.ageing_in_flight = 0;
            }
            Message::Append(Append::Verdict { id: AGEING_ID, verdict, .. }) => {
                self.ageing_in_flight = self.ageing_in_flight.saturating_sub(1);
                *receipts += u64::from(matches!(verdict, Verdict::Saved(_)));
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let shared = self.shared.lock().unwrap();
        let Some(leader) = shared.map.leader(0) else { return Moment::NEVER };
        while self.ageing_in_flight
            < AGEING_WINDOW.min(shared.wanted_receipts.saturating_sub(shared.receipts))
        {
            self.ageing_in_flight += 1;
            let attempt = writers::attempt(Issued::After(io.wall()), Vec::new(), io);
            io.send(Peer::At(leader), Append::Submit { id: AGEING_ID, ledger: 0, attempt }.into());
        }
        io.now() + Duration::from_millis(10)
    }
}

/// Runs machines on as few threads as will do. The first gets the listener.
fn spawn<M: Machine + Send + 'static>(
    name: &str,
    mut listener: Option<Listener>,
    mut machines: Vec<M>,
    tls: &Tls,
) -> io::Result<Vec<Arc<Counters>>> {
    let mut counters = Vec::new();
    for threads_left in (1..=machines.len().div_ceil(MACHINES_A_THREAD)).rev() {
        let mut own = Vec::from_iter(machines.drain(..machines.len() / threads_left));
        let mut driver = Driver::coalescing(Duration::ZERO)?;
        for _ in &own {
            counters.push(driver.add(listener.take(), Some(tls.clone()))?.counters());
        }
        let run = move || driver.run_all(&mut Vec::from_iter(own.iter_mut().map(|it| Tenant::Machine(it))));
        thread::Builder::new().name(name.into()).spawn(run)?;
    }
    Ok(counters)
}

/// The time that the threads whose names begin so have spent on a core. A name ends in a newline.
fn cpu(prefix: &str) -> io::Result<Duration> {
    let mut total = Duration::ZERO;
    for task in fs::read_dir("/proc/self/task")? {
        let task = task?.path();
        if fs::read_to_string(task.join("comm"))?.starts_with(prefix) {
            let figures = fs::read_to_string(task.join("schedstat"))?;
            total +=
                Duration::from_nanos(figures.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0));
        }
    }
    Ok(total)
}

/// The resident memory of the whole process, in MB.
fn memory() -> io::Result<u64> {
    let figures = fs::read_to_string("/proc/self/statm")?;
    Ok(figures.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0u64) * 4096 / 1_000_000)
}

/// What the main thread drives and watches.
struct Bench {
    shared: Arc<Mutex<Shared>>,
    meters: Vec<Arc<Meter>>,
    traffic: Vec<Arc<Counters>>,
}

impl Bench {
    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().unwrap()
    }

    fn epoch(&self) -> Epoch {
        self.shared().map.ledgers[0].clone()
    }

    fn wait_until(&self, is_so: impl Fn(&Shared) -> bool) {
        while !is_so(&self.shared()) {
            thread::sleep(Duration::from_millis(2));
        }
    }

    /// Prints the figures of the writes that are due while `wait` runs, and then stops the load.
    fn measure(&self, what: &str, wait: impl FnOnce()) -> io::Result<()> {
        let syncs = || self.meters.iter().map(|meter| meter.syncs.load(Relaxed)).sum::<u64>();
        let (began, cpu_before, syncs_before) = (Instant::now(), cpu("ledger")?, syncs());
        let leader = self.epoch().members[0].node;
        let leaders_totals = || -> io::Result<[f64; 3]> {
            let micros = |suffix| cpu(&format!("ledger{leader}{suffix}")).map(|it| it.as_secs_f64() * 1e6);
            Ok([micros("\n")?, micros("-")?, self.traffic[leader as usize].bytes_sent.load(Relaxed) as f64])
        };
        let before = leaders_totals()?;
        self.shared().lags.clear();
        let epoch = self.epoch().number;
        wait();
        self.shared().keys = None;
        self.wait_until(|shared| shared.unanswered == 0);

        let seconds = began.elapsed().as_secs_f64();
        let all = std::mem::take(&mut self.shared().latencies);
        let mut latencies =
            Vec::from_iter(all.into_iter().filter(|(due, _)| *due >= began).map(|(_, took)| took));
        latencies.sort();
        let at = |share: f64| latencies[((latencies.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
        println!(
            "  {what}, {seconds:.1} s: {:.0} writes/s, {:.0} syncs/s, {:.1} us of CPU a write, {} new epochs; \
             ms: p50 {:.1}, p99 {:.1}, max {:.1}",
            latencies.len() as f64 / seconds,
            (syncs() - syncs_before) as f64 / seconds,
            (cpu("ledger")? - cpu_before).as_secs_f64() * 1e6 / latencies.len() as f64,
            self.epoch().number - epoch,
            at(0.5),
            at(0.99),
            at(1.0),
        );
        let (after, mut lags) = (leaders_totals()?, std::mem::take(&mut self.shared().lags));
        let [commits, sender, bytes] = [0, 1, 2].map(|it| (after[it] - before[it]) / latencies.len() as f64);
        lags.sort();
        let lag = |percent: usize| lags.get(lags.len() * percent / 100).copied().unwrap_or_default();
        println!(
            "    the leader, for a write: {commits:.1} us to commit, {sender:.1} us on its sender thread, {bytes:.0} bytes \
             sent; followers lag: p50 {:.1?}, p99 {:.1?}; {} MB in all",
            lag(50),
            lag(99),
            memory()?,
        );
        Ok(())
    }

    /// Freezes a backup, and measures from the failover until the newcomer is whole.
    fn replace(&self, keys: Keys) -> io::Result<()> {
        let epoch = self.epoch();
        let victim = epoch.members[1].node;
        self.shared().keys = Some(keys);
        self.shared().frozen.push(victim);
        self.meters[victim as usize].is_frozen.store(true, Relaxed);
        self.wait_until(|shared| shared.map.ledgers[0].number > epoch.number);
        self.measure(&format!("{keys:?} keys, while a newcomer copies"), || self.wait_until(Shared::is_whole))
    }
}

fn main() -> io::Result<()> {
    let options = Options::parse();
    let folder = tempfile::tempdir()?;
    let listen = || Listener::bind(([127, 0, 0, 1], 0).into());
    let describe = |id: u32, role, listener: &Listener| {
        let (name, zone, roles) =
            (format!("node{id}"), format!("zone{}", id % 3), [(role, listener.address())].into());
        (id, Node { name, zone, roles, ..Node::default() })
    };
    let controller = listen()?;
    let mut nodes = BTreeMap::from([describe(NODES, Role::Controller, &controller)]);
    let credentials = hence_net::tls::Authority::generate().and_then(|it| it.issue("node", &[]));
    let tls = credentials.and_then(|it| Tls::new(&it)).map_err(io::Error::other)?;
    let (mut meters, mut traffic) = (Vec::new(), Vec::new());
    for node in 0..NODES {
        let (listener, meter) = (listen()?, Arc::<Meter>::default());
        nodes.extend([describe(node, Role::Ledger, &listener)]);
        meters.push(meter.clone());
        let disk = FolderDisk::open(folder.path().join(node.to_string()))?;
        let disk = MeteredDisk { disk, meter, slow_every: options.slow_every };
        let mut tuning = Tuning::default();
        tuning.pace = options.pace_us.map_or(tuning.pace, Duration::from_micros);
        let identity = Identity {
            node,
            tenure: 0,
            guest: None,
            joins_again: false,
            pid: 0,
            controllers: vec![controller.address()],
        };
        let ledger = vec![LedgerNode::new(identity, disk, tuning).told_to_found(true)];
        traffic.extend(spawn(&format!("ledger{node}"), Some(listener), ledger, &tls)?);
    }

    let (ledgers, ranges, apps) = (vec![Epoch::default()], Vec::new(), BTreeMap::new());
    let map = Map {
        nodes,
        ledgers,
        ranges,
        apps,
        ..Map::new(
            [0; 32],
            Settings { receipt_life: Duration::from_secs(options.receipt_life_s), ..Settings::default() },
        )
    };
    let shared = Arc::new(Mutex::new(Shared {
        map,
        keys: None,
        receipts: 0,
        wanted_receipts: 0,
        unanswered: 0,
        latencies: Vec::new(),
        lags: Vec::new(),
        whole_in: BTreeMap::new(),
        frozen: Vec::new(),
    }));
    let load = Load { shared: shared.clone(), nodes: BTreeSet::new(), ageing_in_flight: 0 };
    spawn("load", Some(controller), vec![load], &tls)?;
    let mix = if options.evening { Mix::Evening } else { Mix::Register(options.bytes) };
    let (rate, window) =
        (options.rate as f64 / options.executors as f64, options.window.div_ceil(options.executors));
    let writers = (0..options.executors).map(|_| Writer::new(shared.clone(), rate, window, mix.clone()));
    spawn("writers", None, writers.collect(), &tls)?;
    spawn("followers", None, followers::of_machines(options.machines, &shared), &tls)?;

    let bench = Bench { shared, meters, traffic };
    for &receipts in &options.receipts {
        bench.shared().wanted_receipts = receipts;
        bench.wait_until(|shared| shared.receipts >= receipts && shared.is_whole());
        bench.shared().keys = Some(options.keys[0]);
        thread::sleep(WARM_UP);
        println!("{receipts} receipts, {} MB of memory in all, epoch {}", memory()?, bench.epoch().number);
        let slow_node = bench.epoch().members[options.slow_member].node;
        bench.meters[slow_node as usize].slow_ms.store(options.slow_ms, Relaxed);
        for &keys in &options.keys {
            bench.shared().keys = Some(keys);
            bench
                .measure(&format!("{keys:?} keys"), || thread::sleep(Duration::from_secs(options.seconds)))?;
        }
        if options.replace {
            bench.replace(options.keys[0])?;
        }
    }
    Ok(())
}
