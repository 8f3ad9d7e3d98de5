//! The clients. They only send and write down; none but the [`floods`] judges an answer.

mod browsers;
mod caller;
mod chats;
mod dates;
mod erasures;
mod errands;
pub mod floods;
mod generate;
mod http;
mod indexes;
mod jobs;
mod rankings;
mod restored;
mod retirements;
mod room;
mod routes;
mod streams;
mod turns;
mod users;
mod watchers;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use hence_bench::Target;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, LocalSet};

use crate::history::{Event, Id, Micros, Recording, SECOND};
use caller::Caller;
use errands::Errands;
pub use errands::NEIGHBOUR;
use room::Room;

#[derive(clap::Args, Clone)]
pub struct Load {
    /// Picks the requests, and the faults and their victims [default: random]
    #[arg(long, default_value_t = fastrand::u64(..1_000_000), hide_default_value = true)]
    pub seed: u64,
    /// Groups of six writers and three readers who share keys
    #[arg(long, default_value_t = 4)]
    pub rooms: usize,
    /// A client's mean pause between requests
    #[arg(long, default_value_t = 20)]
    pub pause_ms: u64,
    /// How long the cluster remembers a key. Old keys are seen to expire only if this is short, but
    /// below 90 they may do so while a write is still waiting
    #[arg(long, default_value_t = 3600)]
    pub receipt_life_s: u64,
}

/// Without these, the errands that need them are left out.
#[derive(clap::Args, Clone)]
pub struct OtherKeys {
    /// A key of the same app, deployed once more from a folder named `neighbour`
    #[arg(long)]
    pub neighbour_key: Option<String>,
    /// A key of the app that has been revoked
    #[arg(long)]
    pub revoked_key: Option<String>,
    /// Whether the app trusts the keys in [`crate::users`]. Anyone can sign with those, so only a cluster of the check's own does
    #[arg(skip)]
    pub takes_jwts: bool,
    /// Whether the neighbour has the functions of `app/witness/indexed.ts` and `streamed.ts`.
    #[arg(skip)]
    pub has_indexes: bool,
    /// Whether the cluster is to be upgraded from level 1, at which expired data can come back.
    #[arg(skip)]
    pub is_from_level_1: bool,
    /// Where the app's routes are served.
    #[arg(skip)]
    pub host: Option<&'static str>,
    /// Where the app is allowed to send requests.
    #[arg(skip)]
    pub outside: Option<Arc<std::net::TcpListener>>,
}

/// What the clients mostly do. A fault may ask for whatever would show its harm.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Usual,
    /// Nobody begins a write.
    Lull,
    /// Old writes are sent again, without waiting for answers.
    Replaying,
    /// Pairs of new writes race for one key, without waiting for answers.
    Racing,
    /// Many writes are barriers, and strangers keep looking through every gateway.
    Watching,
    /// New counters are read and added to many times at once, through every gateway.
    Tallying,
    /// Some writes have keys that are dated by a clock that has jumped this far.
    ClockAhead {
        seconds: i64,
    },
}

/// What the thread that runs the clients shares with the one that directs the run.
struct Shared {
    recording: Arc<Recording>,
    stopping: AtomicBool,
    phase: Mutex<Phase>,
    /// When each operation began that has no final answer yet.
    waiting: Mutex<BTreeMap<Id, Micros>>,
    /// When an attempt last got each status.
    statuses: Mutex<BTreeMap<u16, Micros>>,
    listing: streams::Listing,
}

/// Running clients, as their director sees them.
pub struct Clients {
    name: String,
    receipt_life: Duration,
    shared: Arc<Shared>,
    audits: mpsc::UnboundedSender<()>,
    restored: restored::Auditor,
    done: std::sync::mpsc::Receiver<()>,
    thread: std::thread::JoinHandle<Result<()>>,
}

impl Clients {
    pub fn start(target: Target, keys: OtherKeys, load: Load, recording: Arc<Recording>) -> Result<Clients> {
        // Reports a bad target now, rather than when the thread is joined.
        http::Gateway::all(&target, 0)?;
        recording.add(&Event::ReceiptLife(load.receipt_life_s * SECOND));
        let shared = Arc::new(Shared {
            recording,
            stopping: AtomicBool::new(false),
            phase: Mutex::new(Phase::Usual),
            waiting: Mutex::default(),
            statuses: Mutex::default(),
            listing: streams::Listing::default(),
        });
        let (audits, mut audits_wanted) = mpsc::unbounded_channel();
        let (restored, restored_audits) = restored::Auditor::new();
        let (say_done, done) = std::sync::mpsc::channel();
        let (name, for_thread) = (format!("{:x}", fastrand::u32(..)), shared.clone());
        let (run, receipt_life) = (name.clone(), Duration::from_secs(load.receipt_life_s));
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            LocalSet::new().block_on(&runtime, async {
                let caller = Rc::new(Caller::new(&target, for_thread)?);
                let mut rng = Rng::with_seed(load.seed);
                let room = |number| Rc::new(Room::new(format!("{run}-{number}"), caller.clone(), &load));
                let rooms: Vec<_> = (0..load.rooms).map(room).collect();
                let mut tasks = JoinSet::new();
                rooms.iter().for_each(|room| room.open(&mut tasks, &mut rng));
                tokio::task::spawn_local(restored_audits.serve(caller.clone(), rooms.clone()));
                let errands = Rc::new(Errands::new(run, caller.clone(), &target, &keys)?);
                errands.open(&mut tasks, &mut rng);
                browsers::open(&errands, &mut tasks, &mut rng);
                if keys.takes_jwts {
                    users::open(&errands, &mut tasks);
                }
                watchers::open(&errands, &mut tasks);
                let erasures =
                    keys.outside.map(|it| erasures::Erasures::open(&errands, &it, &mut tasks)).transpose()?;
                let jobs = jobs::Jobs::open(&errands, &mut tasks);
                if keys.has_indexes {
                    indexes::open(&errands, &mut tasks, &mut rng);
                }
                let streams =
                    keys.has_indexes.then(|| streams::Streams::open(&errands, &mut tasks, &mut rng));
                let retirements = retirements::Retirements::open(&errands, &mut tasks, &mut rng);
                if !keys.is_from_level_1 {
                    dates::open(&errands, &mut tasks, &mut rng);
                }
                rankings::open(&errands, &mut tasks, &mut rng);
                chats::open(&errands, &mut tasks, &mut rng);
                turns::open(&errands, &mut tasks, &mut rng);
                if let Some(host) = keys.host {
                    routes::open(&errands, host, receipt_life, &mut tasks, &mut rng);
                }
                loop {
                    std::mem::take(&mut tasks).join_all().await;
                    while caller.is_waiting() {
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                    say_done.send(())?;
                    let Some(()) = audits_wanted.recv().await else { return Ok(()) };
                    rooms.iter().for_each(|room| room.audit(&mut tasks));
                    errands.audit(&mut tasks);
                    jobs.audit(&mut tasks);
                    retirements.audit(&mut tasks);
                    streams.iter().for_each(|streams| streams.audit(&mut tasks));
                    erasures.iter().for_each(|erasures| erasures.audit(&mut tasks));
                    browsers::audit(&errands, &mut tasks);
                }
            })
        });
        Ok(Clients { name, receipt_life, shared, audits, restored, done, thread })
    }

    /// Begins the id of every key that these clients use.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn listing(&self) -> &streams::Listing {
        &self.shared.listing
    }

    pub fn receipt_life(&self) -> Duration {
        self.receipt_life
    }

    pub fn set_phase(&self, phase: Phase) {
        *self.shared.phase.lock().expect("no client panics") = phase;
    }

    /// How long the oldest unanswered operation has waited.
    pub fn longest_wait(&self) -> Duration {
        let waiting = self.shared.waiting.lock().expect("no client panics");
        waiting.values().next().map_or(Duration::ZERO, |&began| self.shared.recording.since(began))
    }

    /// Whether any attempt has got this status in the last so long.
    pub fn have_seen(&self, status: u16, within: Duration) -> bool {
        let statuses = self.shared.statuses.lock().expect("no client panics");
        statuses.get(&status).is_some_and(|&seen| self.shared.recording.since(seen) <= within)
    }

    /// Returns once every operation has its answer, or has given up.
    pub fn stop(&self) -> Result<()> {
        self.shared.stopping.store(true, Ordering::Relaxed);
        Ok(self.done.recv()?)
    }

    /// Reads every key without a token, and sends old writes again. The clients must have stopped.
    pub fn audit(&self) -> Result<()> {
        self.audits.send(())?;
        Ok(self.done.recv()?)
    }

    /// Does the same to another cluster, which has been restored to a date between `after` and `before`. It adds no write.
    pub fn audit_restored(&self, target: Target, after: Micros, before: Micros) -> Result<()> {
        self.restored.audit(target, after, before)
    }

    pub fn finish(self) -> Result<()> {
        drop(self.audits);
        self.thread.join().expect("no client panics")?;
        self.shared.recording.finish()
    }
}
