//! How many executors an app should have, and which machines need them.
//!
//! The signal is the CPU time that its executors use. Requests in flight would also count those
//! that wait for a disk, and would answer a slow ledger with executors that cannot help. But the first
//! reading of it takes a heartbeat or two, so a backlog at a gateway is taken to show one busy core.
//!
//! An executor that waits costs a few megabytes, and gateways pack calls onto as few as the load needs. So
//! there are far more than that, up to one for every second core. The gateway, the cache and the network need the other cores,
//! and each further executor makes batches smaller and keeps memos of its own. So there are more only while those that run
//! are nearly full, which shows that cores are free for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::{NodeId, Scale};

/// There is room for this many times the worst recent load. So executors that are full, whose CPU time no
/// longer shows how much work is waiting, become this many times as many at the next reading.
const HEADROOM: f32 = 8.0;
/// Beyond half of the cores, there are only so many that each keeps this share of one busy.
const NEARLY_FULL: f32 = 0.8;
/// Above this share they are full, and their CPU time hides how much work is waiting. Each core then gets one.
const FULL: f32 = 0.95;
/// The fleet stays as large as it had to be at any time in this long.
const MEMORY: Duration = Duration::from_secs(10);
/// A leaving executor's users miss the cache on their next one. To spread those misses, a step
/// down sheds a quarter of the fleet at most, or a few.
const STEP_DOWN_EVERY: Duration = Duration::from_secs(1);
const A_FEW: u32 = 16;

/// What gateways have said of an app since the last observation.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Calls {
    #[default]
    None,
    Some,
    Backlog,
}

/// An app's load on one machine, or on all together.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub calls: Calls,
    /// The cores that its executors have kept busy.
    pub busy: f32,
    /// How many of them are serving.
    pub serving: u32,
    /// Load alone never asks for more executors than this.
    pub cores: u32,
}

impl Load {
    fn executors(self) -> u32 {
        let busy = if self.calls == Calls::Backlog { self.busy.max(1.0) } else { self.busy };
        // The second is the spare that takes over from one that dies.
        let half = self.cores.div_ceil(2).max(2);
        let are_full = self.busy > FULL * self.serving.max(half) as f32;
        let carried = if are_full { self.cores } else { half.max((busy / NEARLY_FULL).ceil() as u32) };
        ((busy * HEADROOM).ceil() as u32).min(carried).min(self.cores).max(1)
    }
}

/// How many executors some load has lately needed.
#[derive(Default)]
struct Need {
    last_call: Option<Moment>,
    /// Recent needs, each later and smaller than the one before.
    peaks: VecDeque<(Moment, u32)>,
}

impl Need {
    /// Returns the need, which is zero once there has been no call for the `idle` time.
    fn observe(&mut self, load: Load, idle: Duration, now: Moment) -> u32 {
        if load.calls > Calls::None {
            self.last_call = Some(now);
        }
        let need = load.executors();
        self.peaks.retain(|&(at, peak)| peak > need && now < at + MEMORY);
        self.peaks.push_back((now, need));
        if self.last_call.is_some_and(|call| now < call + idle) { self.peaks[0].1 } else { 0 }
    }
}

pub struct Scaler {
    target: u32,
    overall: Need,
    /// Of the machines whose gateways have had calls, and prefer their own executors.
    local: BTreeMap<NodeId, (Need, u32)>,
    stepped_down: Moment,
}

impl Scaler {
    /// Executors that are already `running` are taken to be needed, until the load is known.
    pub fn new(running: u32, now: Moment) -> Scaler {
        let overall = Need { last_call: (running > 0).then_some(now), peaks: [(now, running)].into() };
        Scaler { target: running, overall, local: BTreeMap::new(), stepped_down: now }
    }

    pub fn target(&self) -> u32 {
        self.target
    }

    /// Returns how many executors a machine needs for its own gateway's calls.
    pub fn local_need(&self, agent: NodeId) -> u32 {
        self.local.get(&agent).map_or(0, |(_, count)| *count)
    }

    /// Takes the load of each machine that is present, and the most that any gateway has said of `calls`.
    pub fn observe(&mut self, scale: Scale, calls: Calls, machines: &BTreeMap<NodeId, Load>, now: Moment) {
        for (&agent, _) in machines.iter().filter(|(_, load)| load.calls > Calls::None) {
            self.local.entry(agent).or_default();
        }
        self.local.retain(|agent, (need, count)| {
            *count = machines.get(agent).map_or(0, |&load| need.observe(load, scale.idle, now));
            *count > 0
        });
        let busy = machines.values().map(|load| load.busy).sum();
        let cores = machines.values().map(|load| load.cores).sum();
        let serving = machines.values().map(|load| load.serving).sum();
        let overall = self.overall.observe(Load { calls, busy, serving, cores }, scale.idle, now);
        let local = self.local.values().map(|(_, count)| count).sum();

        let wanted = overall.max(local).max(scale.min).min(scale.max);
        if wanted >= self.target || wanted == 0 {
            self.target = wanted;
        } else if now >= self.stepped_down + STEP_DOWN_EVERY {
            self.target = wanted.max(self.target.saturating_sub(A_FEW.max(self.target / 4)));
            self.stepped_down = now;
        }
    }
}
