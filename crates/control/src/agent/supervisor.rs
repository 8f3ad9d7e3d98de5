//! An agent's executors, each through its life:
//!
//! ```text
//! Starting ──ready──► Serving ──unassigned──► Leaving ──a moment later──► drained ──► gone
//!                      ▲   │ dies, or is frozen and killed
//!                      └───┘ started again at the same address
//! ```
//!
//! A replacement keeps the address, so a death is no news to controllers or gateways: a gateway
//! sees its connection break, and soon dials again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use hence_lattice::Text;
use hence_wire::message::fleet::{Assignment, Berth, Stage};
use hence_wire::message::invoke::Invoke;
use hence_wire::{Address, Io, Moment, Peer};

use super::start_failures::StartFailures;
use super::{Launch, Launcher};

/// More would only compete for the cores with executors that are serving.
const STARTING_AT_ONCE: usize = 8;
/// A start that takes this long goes on, but another machine may try too.
const SLOW_START: Duration = Duration::from_secs(5);
const START_LIMIT: Duration = Duration::from_secs(20);
/// So many starts in a row may fail for ports that are in use.
pub(super) const MAX_FAILURES: u32 = 2 * STARTING_AT_ONCE as u32;
pub(super) const TRY_AGAIN: Duration = Duration::from_secs(30);
/// Time for gateways to hear that an executor has left the roster, before it refuses them.
const NOTICE: Duration = Duration::from_secs(1);
/// A process that dies younger than this is not replaced until it would have been this old.
const MIN_LIFE: Duration = Duration::from_millis(100);
const PING_EVERY: Duration = Duration::from_secs(2);
/// Until a first ping is answered, and once one has not been. If it is an app's only executor, the app is down meanwhile.
const PING_AGAIN: Duration = Duration::from_secs(1);
/// Counted, not timed, so that an agent that was itself frozen blames nobody. An executor that
/// uses CPU time may only be overloaded, and is given longer.
const PINGS_UNTIL_FROZEN: u32 = 4;
/// One that has never been seen to work has nothing to lose, and the next machine may be as bad.
const PINGS_UNTIL_STILLBORN: u32 = 2;
const PINGS_UNTIL_STUCK: u32 = 60;
/// An executor that was ready for less than this share of a round is taken to have been idle for the rest of that share.
const MIN_SHARE_OF_A_ROUND: f32 = 0.8;

struct Executor {
    app: Text,
    berth: Berth,
    /// The launcher's id for it, from `start` until `Exited`.
    process: Option<u64>,
    launched: Moment,
    ready_since: Moment,
    /// When it is next to be launched, pinged, drained or killed.
    due: Moment,
    drained: bool,
    cpu: Duration,
    cpu_at_ping: Duration,
    unanswered_pings: u32,
    /// Whether its process has answered a ping, or has run since one.
    is_proven: bool,
}

pub struct Supervisor {
    launcher: Box<dyn Launcher>,
    host: IpAddr,
    /// The longest unused first, so that an old roster is unlikely to name a new executor.
    free_ports: VecDeque<u16>,
    executors: BTreeMap<u16, Executor>,
    launches: u64,
    /// Starts that have failed in a row, and when to try the next.
    failures: u32,
    start_after: Moment,
    pub start_failures: StartFailures,
    pub replacements: u64,
    /// The berths have changed since the last roll.
    pub changed: bool,
}

/// A process's id ends in its port.
fn port_of(id: u64) -> u16 {
    id as u16
}

impl Supervisor {
    pub fn new(host: IpAddr, ports: Vec<u16>, launcher: Box<dyn Launcher>) -> Supervisor {
        Supervisor {
            launcher,
            host,
            free_ports: ports.into(),
            executors: BTreeMap::new(),
            launches: 0,
            failures: 0,
            start_after: Moment(0),
            start_failures: StartFailures::default(),
            replacements: 0,
            changed: true,
        }
    }

    pub fn launcher(&mut self) -> &mut dyn Launcher {
        &mut *self.launcher
    }

    pub fn room(&self) -> usize {
        self.free_ports.len() + self.executors.len()
    }

    pub fn count(&self) -> usize {
        self.executors.len()
    }

    pub fn cannot_start(&self) -> bool {
        self.failures > MAX_FAILURES
    }

    /// Whether its slots are better off elsewhere. That wears off, as only a start can show that it is mended.
    pub fn is_failing(&self, now: Moment) -> bool {
        self.cannot_start() && now < self.start_after + TRY_AGAIN
    }

    pub fn berths(&self) -> BTreeMap<Text, Vec<Berth>> {
        let mut berths = BTreeMap::<Text, Vec<Berth>>::new();
        for executor in self.executors.values() {
            berths.entry(executor.app.clone()).or_default().push(executor.berth);
        }
        berths
    }

    pub fn berth_of(&self, id: u64) -> Option<(&Text, Berth)> {
        self.executors.get(&port_of(id)).map(|executor| (&executor.app, executor.berth))
    }

    pub fn ready(&mut self, id: u64, pid: u32, io: &mut dyn Io) {
        let Some(executor) = self.executors.get_mut(&port_of(id)) else { return };
        executor.berth.pid = Some(pid);
        executor.cpu = self.launcher.cpu(id);
        executor.ready_since = io.now();
        if executor.berth.stage != Stage::Leaving {
            (executor.berth.stage, executor.due) = (Stage::Serving, io.now() + PING_EVERY);
        }
        (self.failures, self.changed) = (0, true);
    }

    pub fn exited(&mut self, id: u64, io: &mut dyn Io) {
        let Some(executor) = self.executors.get_mut(&port_of(id)) else { return };
        io.close(Peer::At(executor.berth.address));
        self.changed = true;
        if executor.berth.stage != Stage::Leaving {
            self.start_failures.ended(&executor.app, executor.berth.slot, executor.is_proven, io.now());
        }
        let was_ready = executor.berth.pid.take().is_some();
        if was_ready && executor.berth.stage == Stage::Serving {
            (executor.process, executor.due) = (None, executor.launched + MIN_LIFE);
            self.replacements += 1;
            return;
        }
        if !was_ready {
            // Most likely the port is in use. The slot gets the next one, after a growing pause.
            self.failures += 1;
            self.start_after = io.now() + Duration::from_millis(u64::from(self.failures.min(32)).pow(2));
        }
        self.executors.remove(&port_of(id));
        self.free_ports.push_back(port_of(id));
    }

    pub fn pong(&mut self, from: Address) {
        if let Some(executor) = self.executors.get_mut(&from.port()) {
            executor.unanswered_pings = 0;
            executor.is_proven = true;
        }
    }

    /// By app, the cores kept busy since this was last asked, a `round` ago. The time that an executor took to start is left
    /// out, or those that have just been added would never seem full.
    pub fn cores_busy(&mut self, round: Duration, now: Moment) -> BTreeMap<Text, f32> {
        let mut used = BTreeMap::<Text, f32>::new();
        for executor in self.executors.values_mut() {
            if let (Some(id), Some(_)) = (executor.process, executor.berth.pid) {
                let total = self.launcher.cpu(id).max(executor.cpu);
                let span =
                    now.since(executor.ready_since).max(round.mul_f32(MIN_SHARE_OF_A_ROUND)).min(round);
                *used.entry(executor.app.clone()).or_default() +=
                    (total - executor.cpu).div_duration_f32(span);
                executor.cpu = total;
            }
        }
        used
    }

    /// Sends away the executors that are not assigned, and gives a berth to the slots that have none.
    pub fn follow(&mut self, assignment: &Assignment, now: Moment) {
        self.start_failures.forget(assignment, now);
        let staying = self.executors.values().filter(|executor| executor.berth.stage != Stage::Leaving);
        let berthed: BTreeSet<_> =
            staying.map(|executor| (executor.app.clone(), executor.berth.slot)).collect();
        for executor in self.executors.values_mut().filter(|executor| executor.berth.stage != Stage::Leaving)
        {
            let Executor { app, berth, .. } = executor;
            let assigned = assignment.get(app).is_some_and(|slots| slots.contains(&berth.slot));
            if !assigned {
                (berth.stage, executor.due, self.changed) = (Stage::Leaving, now + NOTICE, true);
            }
        }

        let starting =
            self.executors.values().filter(|executor| executor.berth.stage == Stage::Starting).count();
        let slots = assignment.iter().flat_map(|(app, slots)| slots.iter().map(|&slot| (app.clone(), slot)));
        for (app, slot) in
            slots.filter(|slot| !berthed.contains(slot)).take(STARTING_AT_ONCE.saturating_sub(starting))
        {
            let Some(port) = self.free_ports.pop_front() else { break };
            let address = Address::new(self.host, port);
            let executor = Executor {
                app,
                berth: Berth { slot, address, pid: None, stage: Stage::Starting },
                process: None,
                launched: now,
                ready_since: now,
                due: self.start_after,
                drained: false,
                cpu: Duration::ZERO,
                cpu_at_ping: Duration::ZERO,
                unanswered_pings: 0,
                is_proven: false,
            };
            self.executors.insert(port, executor);
        }
    }

    /// Does what is due, and returns when the next launch is: all else can wait for a regular turn.
    pub fn tend(&mut self, cache_server: Address, drain_limit: Duration, io: &mut dyn Io) -> Moment {
        let now = io.now();
        let never_launched = |_: &u16, executor: &mut Executor| {
            executor.berth.stage == Stage::Leaving && executor.process.is_none()
        };
        self.free_ports.extend(self.executors.extract_if(.., never_launched).map(|(port, _)| port));

        for (&port, executor) in self.executors.iter_mut().filter(|(_, executor)| now >= executor.due) {
            let Berth { address, pid, stage, .. } = executor.berth;
            let wait = match (executor.process, stage, pid) {
                (None, ..) => {
                    self.launches += 1;
                    let id = self.launches << 16 | u64::from(port);
                    self.launcher
                        .start(id, Launch { app: executor.app.clone(), listen: address, cache_server });
                    (executor.process, executor.launched) = (Some(id), now);
                    executor.unanswered_pings = 0;
                    executor.is_proven = false;
                    SLOW_START
                }
                (Some(_), Stage::Starting | Stage::Serving, None)
                    if now < executor.launched + START_LIMIT =>
                {
                    self.start_failures.give_up(&executor.app, now);
                    self.changed = true;
                    (executor.launched + START_LIMIT).since(now)
                }
                (Some(id), Stage::Leaving, _) if !executor.drained => {
                    self.launcher.drain(id);
                    executor.drained = true;
                    drain_limit
                }
                (Some(id), Stage::Serving, Some(_)) if !executor.seems_frozen(self.launcher.cpu(id)) => {
                    io.send(Peer::At(address), Invoke::Ping.into());
                    let cpu = self.launcher.cpu(id);
                    executor.is_proven |= executor.unanswered_pings > 0 && cpu > executor.cpu_at_ping;
                    executor.unanswered_pings += 1;
                    executor.cpu_at_ping = cpu;
                    if executor.unanswered_pings > 1 || !executor.is_proven { PING_AGAIN } else { PING_EVERY }
                }
                (Some(id), ..) => {
                    tracing::warn!("killing the executor at {address}, which does not respond");
                    if pid.is_none() && stage != Stage::Leaving {
                        // A start that hangs is no matter of ports, and many more would take minutes.
                        self.failures = self.failures.max(MAX_FAILURES);
                    }
                    if !executor.is_proven && stage != Stage::Leaving {
                        self.start_failures.give_up(&executor.app, now);
                    }
                    self.launcher.kill(id);
                    START_LIMIT
                }
            };
            executor.due = now + wait;
        }
        let waiting = self.executors.values().filter(|executor| executor.process.is_none());
        waiting.map(|executor| executor.due).min().unwrap_or(Moment::NEVER)
    }
}

impl Executor {
    fn seems_frozen(&self, cpu: Duration) -> bool {
        let if_still = if self.is_proven { PINGS_UNTIL_FROZEN } else { PINGS_UNTIL_STILLBORN };
        self.unanswered_pings >= if cpu == self.cpu_at_ping { if_still } else { PINGS_UNTIL_STUCK }
    }
}
