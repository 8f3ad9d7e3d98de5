//! One ledger on real sockets and files, under open-loop load: what a write costs, and how long it
//! takes. `cargo bench -p hence-ledger --bench commits -- --help` lists what can be varied.
#![allow(clippy::disallowed_methods)]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use clap::{Parser, ValueEnum};
use hence_causal::View;
use hence_follow::Identity;
use hence_lattice::{Family, Kind, Op, Write};
use hence_ledger::{Chore, Disk, FolderDisk, LedgerNode, Tuning};
use hence_wire::map::{Epoch, Map, Node, NodeId, Role};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Verdict};
use hence_wire::message::control::{Amendment, Control, Detail, Pulse};
use hence_wire::message::invoke::Outcome;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: u32 = 6;
const WARM_UP: Duration = Duration::from_secs(3);
/// How many writes are in flight while the ledger is being aged, and the id that they all have.
const AGEING_WINDOW: u64 = 8192;
const AGEING_ID: u64 = 0;

#[derive(Parser, Debug)]
struct Options {
    /// Writes a second.
    #[arg(long, default_value_t = 1000)]
    rate: u64,
    #[arg(long, default_value_t = 200)]
    bytes: usize,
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

/// The registry and the writer in one.
struct Load {
    shared: Arc<Mutex<Shared>>,
    nodes: BTreeSet<Peer>,
    rate: u64,
    write: Write,
    next: Moment,
    /// By key: when it was due, and when to send it again.
    pending: BTreeMap<u64, (Moment, Moment)>,
    ageing_in_flight: u64,
}

fn submit(id: u64, claim: Claim, writes: Vec<Write>, leader: Address, io: &mut dyn Io) {
    let outcome = Outcome::Returned("null".into());
    let attempt = Attempt {
        claim,
        guard: None,
        view: View::default(),
        writes,
        outcome,
        barrier: false,
        only_asks: false,
        rerun_within: None,
    };
    io.send(Peer::At(leader), Append::Submit { id, ledger: 0, attempt: Arc::new(attempt) }.into());
}

impl Machine for Load {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let Shared { map, receipts, latencies, whole_in, frozen, .. } = &mut *self.shared.lock().unwrap();
        match message {
            Message::Control(Control::Heartbeat(heartbeat)) => {
                if let Detail::Ledger(ledgers) = heartbeat.report.detail {
                    whole_in
                        .extend(ledgers.iter().filter(|it| it.whole).map(|it| (heartbeat.node, it.epoch)));
                }
                let (wall, asked, down) = (io.wall(), heartbeat.sent, frozen.clone());
                io.send(
                    from,
                    Control::Pulse(Pulse { wall, asked, down, trim: wall, ..Pulse::default() }).into(),
                );
                if self.nodes.insert(from) {
                    io.send(from, Control::Map(Arc::new(map.clone())).into());
                }
            }
            Message::Control(Control::Knock) => io.send(from, Control::RegistryAnswers.into()),
            Message::Control(Control::Propose(Amendment::NextEpoch { epoch, .. }))
                if epoch.number == map.ledgers[0].number + 1 =>
            {
                (map.ledgers[0], map.version) = (epoch, map.version + 1);
                self.nodes.iter().for_each(|&node| io.send(node, Control::Map(Arc::new(map.clone())).into()));
                self.pending.values_mut().for_each(|(_, again)| *again = io.now());
                self.ageing_in_flight = 0;
            }
            Message::Append(Append::Verdict { id: AGEING_ID, verdict, .. }) => {
                self.ageing_in_flight = self.ageing_in_flight.saturating_sub(1);
                *receipts += u64::from(matches!(verdict, Verdict::Saved(_)));
            }
            Message::Append(Append::Verdict { id, verdict: Verdict::NotNow, .. }) => {
                self.pending.entry(id).and_modify(|(_, again)| *again = io.now() + Duration::from_millis(10));
            }
            Message::Append(Append::Verdict { id, .. }) => {
                let took = self.pending.remove(&id).map(|(due, _)| io.now().since(due));
                latencies.extend(took.map(|took| (Instant::now() - took, took)));
                *receipts += 1;
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let mut shared = self.shared.lock().unwrap();
        let Some(leader) = shared.map.leader(0) else { return Moment::NEVER };
        let (now, wall) = (io.now(), io.wall());
        while self.ageing_in_flight
            < AGEING_WINDOW.min(shared.wanted_receipts.saturating_sub(shared.receipts))
        {
            self.ageing_in_flight += 1;
            let claim = Claim { key: random_key(io.random()), fingerprint: 0, issued: Issued::After(wall) };
            submit(AGEING_ID, claim, Vec::new(), leader, io);
        }
        if shared.keys.is_none() || self.next == Moment(0) {
            self.next = now + Duration::from_millis(10);
        }
        while self.next <= now {
            self.pending.insert(io.random(), (self.next, now));
            let gap = -(1.0 - io.random() as f64 / 2f64.powi(64)).ln() / self.rate as f64;
            self.next = self.next + Duration::from_secs_f64(gap.min(1.0));
        }
        for (&id, (due, again)) in self.pending.iter_mut().filter(|(_, (_, again))| *again <= now) {
            *again = Moment::NEVER;
            let issued = match shared.keys {
                Some(Keys::Random) => Issued::Unknown,
                Some(Keys::Dated) | None => Issued::Dated(wall - now.since(*due)),
            };
            submit(
                id,
                Claim { key: random_key(id), fingerprint: 0, issued },
                vec![self.write.clone()],
                leader,
                io,
            );
        }
        shared.unanswered = self.pending.len();
        self.pending.values().map(|(_, again)| *again).fold(self.next, Moment::min)
    }
}

/// Real keys are hashes, and take all of their 16 bytes.
fn random_key(draw: u64) -> u128 {
    u128::from(draw) << 64 | u128::from(draw)
}

fn spawn(
    name: &str,
    listener: hence_net::Listener,
    mut machine: impl Machine + Send + 'static,
) -> io::Result<()> {
    let mut driver = hence_net::Driver::new(Some(listener), None)?;
    thread::Builder::new().name(name.into()).spawn(move || driver.run(&mut machine)).map(drop)
}

/// The time that the ledgers' threads have spent on a core.
fn ledger_cpu() -> io::Result<Duration> {
    let mut total = Duration::ZERO;
    for task in fs::read_dir("/proc/self/task")? {
        let task = task?.path();
        if fs::read_to_string(task.join("comm"))?.starts_with("ledger") {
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
        let (began, cpu_before, syncs_before) = (Instant::now(), ledger_cpu()?, syncs());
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
            (ledger_cpu()? - cpu_before).as_secs_f64() * 1e6 / latencies.len() as f64,
            self.epoch().number - epoch,
            at(0.5),
            at(0.99),
            at(1.0),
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
    let listen = || hence_net::Listener::bind(([127, 0, 0, 1], 0).into());
    let describe = |id: u32, role, listener: &hence_net::Listener| {
        let (name, zone, roles) =
            (format!("node{id}"), format!("zone{}", id % 3), [(role, listener.address())].into());
        (id, Node { name, zone, roles, ..Node::default() })
    };
    let controller = listen()?;
    let mut nodes = BTreeMap::from([describe(NODES, Role::Controller, &controller)]);
    let mut meters = Vec::new();
    for node in 0..NODES {
        let (listener, meter) = (listen()?, Arc::<Meter>::default());
        nodes.extend([describe(node, Role::Ledger, &listener)]);
        meters.push(meter.clone());
        let disk = FolderDisk::open(folder.path().join(node.to_string()))?;
        let disk = MeteredDisk { disk, meter, slow_every: options.slow_every };
        let mut tuning = Tuning::default();
        tuning.pace = options.pace_us.map_or(tuning.pace, Duration::from_micros);
        let identity = Identity { node, tenure: 0, pid: 0, controllers: vec![controller.address()] };
        spawn("ledger", listener, LedgerNode::new(identity, disk, tuning))?;
    }

    let (ledgers, ranges, apps) = (vec![Epoch::default()], Vec::new(), BTreeMap::new());
    let map = Map {
        version: 1,
        ballot: Default::default(),
        secret: [0; 32],
        settings: Settings::default(),
        nodes,
        ledgers,
        ranges,
        restoring: None,
        apps,
        backup: None,
        import: None,
        starts: Default::default(),
        recent_edits: Default::default(),
    };
    let shared = Arc::new(Mutex::new(Shared {
        map,
        keys: None,
        receipts: 0,
        wanted_receipts: 0,
        unanswered: 0,
        latencies: Vec::new(),
        whole_in: BTreeMap::new(),
        frozen: Vec::new(),
    }));
    let op = Op::Assign(Some("7".repeat(options.bytes).as_str().into()));
    let load = Load {
        shared: shared.clone(),
        nodes: BTreeSet::new(),
        rate: options.rate,
        write: Write { family: Family::new("app", "values", Kind::Register), op, ids: ["id".into()].into() },
        next: Moment(0),
        pending: BTreeMap::new(),
        ageing_in_flight: 0,
    };
    spawn("load", controller, load)?;

    let bench = Bench { shared, meters };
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
