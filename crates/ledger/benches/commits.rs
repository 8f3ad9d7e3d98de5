//! One ledger on real sockets and files, under open-loop load: what a write costs, and how long it
//! takes. `cargo bench -p hence-ledger --bench commits -- --help` lists what can be varied.
#![allow(clippy::disallowed_methods)]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io, thread};

use causal::View;
use clap::Parser;
use follow::Identity;
use hence_ledger::{Chore, Disk, FolderDisk, LedgerNode, Tuning};
use lattice::{Family, Kind, Op, Write};
use wire::map::{Epoch, Map, Node, Role};
use wire::message::append::{Append, Attempt, Claim, Issued, Verdict};
use wire::message::control::{Amendment, Control, Pulse};
use wire::message::invoke::Outcome;
use wire::{Io, Machine, Message, Moment, Peer, Settings};

const NODES: u32 = 6;
const WARM_UP: Duration = Duration::from_secs(3);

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
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Default)]
struct Meter {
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

    fn commit(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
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
    map: Arc<Mutex<Map>>,
    nodes: BTreeSet<Peer>,
    rate: u64,
    write: Write,
    next: Option<Moment>,
    /// By key: when it was due, and when to send it again.
    pending: BTreeMap<u64, (Moment, Moment)>,
    latencies: Arc<Mutex<Vec<Duration>>>,
}

impl Machine for Load {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let mut map = self.map.lock().unwrap();
        match message {
            Message::Control(Control::Heartbeat(_)) => {
                io.send(
                    from,
                    Control::Pulse(Pulse { wall: io.wall(), trim: io.wall(), ..Pulse::default() }).into(),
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
            }
            Message::Append(Append::Verdict { id, verdict: Verdict::NotNow }) => {
                self.pending.entry(id).and_modify(|(_, again)| *again = io.now() + Duration::from_millis(10));
            }
            Message::Append(Append::Verdict { id, .. }) => {
                let took = self.pending.remove(&id).map(|(due, _)| io.now().since(due));
                self.latencies.lock().unwrap().extend(took);
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let Some(leader) = self.map.lock().unwrap().leader(0) else { return Moment::NEVER };
        let now = io.now();
        let next = self.next.get_or_insert(now);
        while *next <= now {
            self.pending.insert(io.random(), (*next, now));
            let gap = -(1.0 - io.random() as f64 / 2f64.powi(64)).ln() / self.rate as f64;
            *next = *next + Duration::from_secs_f64(gap.min(1.0));
        }
        for (&id, (due, again)) in self.pending.iter_mut().filter(|(_, (_, again))| *again <= now) {
            *again = Moment::NEVER;
            let claim =
                Claim { key: id.into(), fingerprint: 0, issued: Issued::Dated(io.wall() - now.since(*due)) };
            let (writes, outcome) = (vec![self.write.clone()], Outcome::Returned("null".into()));
            let attempt =
                Attempt { claim, guard: None, view: View::default(), writes, outcome, barrier: false };
            io.send(Peer::At(leader), Append::Submit { id, ledger: 0, attempt: Arc::new(attempt) }.into());
        }
        self.pending.values().map(|(_, again)| *again).fold(*next, Moment::min)
    }
}

fn spawn(name: &str, listener: net::Listener, mut machine: impl Machine + Send + 'static) -> io::Result<()> {
    let mut driver = net::Driver::new(Some(listener), None)?;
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

fn main() -> io::Result<()> {
    let options = Options::parse();
    let folder = tempfile::tempdir()?;
    let listen = || net::Listener::bind(([127, 0, 0, 1], 0).into());
    let describe = |id: u32, role, listener: &net::Listener| {
        let (name, zone, roles) =
            (format!("node{id}"), format!("zone{}", id % 3), [(role, listener.address())].into());
        (id, Node { name, zone, dir: String::new(), roles, url: None, draining: false, spare: false })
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
        let identity = Identity { node, pid: 0, controllers: vec![controller.address()] };
        spawn("ledger", listener, LedgerNode::new(identity, disk, tuning))?;
    }

    let (ledgers, ranges, apps) = (vec![Epoch::default()], Vec::new(), BTreeMap::new());
    let map = Map {
        version: 1,
        secret: [0; 32],
        settings: Settings::default(),
        nodes,
        ledgers,
        ranges,
        apps,
        import: None,
    };
    let (map, latencies) = (Arc::new(Mutex::new(map)), Arc::<Mutex<Vec<_>>>::default());
    let op = Op::Assign(Some("7".repeat(options.bytes).as_str().into()));
    let load = Load {
        map: map.clone(),
        nodes: BTreeSet::new(),
        rate: options.rate,
        write: Write { family: Family::new("app", "values", Kind::Register), op, ids: ["id".into()].into() },
        next: None,
        pending: BTreeMap::new(),
        latencies: latencies.clone(),
    };
    spawn("load", controller, load)?;

    thread::sleep(WARM_UP);
    let epoch = map.lock().unwrap().ledgers[0].clone();
    meters[epoch.members[options.slow_member].node as usize].slow_ms.store(options.slow_ms, Relaxed);
    let syncs = || meters.iter().map(|meter| meter.syncs.load(Relaxed)).sum::<u64>();
    let (cpu_before, syncs_before) = (ledger_cpu()?, syncs());
    latencies.lock().unwrap().clear();
    thread::sleep(Duration::from_secs(options.seconds));

    let mut latencies = latencies.lock().unwrap().clone();
    latencies.sort();
    let at = |share: f64| latencies[((latencies.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
    println!(
        "{} writes/s, {} syncs/s, {:.1} us of CPU a write, {} new epochs; ms: p50 {:.1}, p99 {:.1}, max {:.1}",
        latencies.len() as u64 / options.seconds,
        (syncs() - syncs_before) / options.seconds,
        (ledger_cpu()? - cpu_before).as_secs_f64() * 1e6 / latencies.len() as f64,
        map.lock().unwrap().ledgers[0].number - epoch.number,
        at(0.5),
        at(0.99),
        at(1.0),
    );
    Ok(())
}
