//! How many executors an app should have.
//!
//! The signal is the CPU time that its executors use. Requests in flight would also count those
//! that wait for a disk, and would answer a slow ledger with executors that cannot help.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Moment;
use wire::map::Scale;

/// The share of a core that an executor should use at the worst recent moment.
const AIM: f32 = 0.65;
/// Above this, CPU time no longer shows how much work is waiting, so the fleet doubles.
const SATURATED: f32 = 0.85;
/// The fleet stays as large as it had to be at any time in this long.
const MEMORY: Duration = Duration::from_secs(10);
/// A leaving executor's users miss the cache on their next one. To spread those misses, a step
/// down sheds a quarter of the fleet at most, or a few.
const STEP_DOWN_EVERY: Duration = Duration::from_secs(1);
const A_FEW: u32 = 16;

#[derive(Clone, Copy)]
pub struct Load {
    /// Whether a gateway has seen a call since the last observation.
    pub called: bool,
    /// Cores kept busy, and the executors that did so.
    pub busy: f32,
    pub serving: u32,
    /// Of all agents together. Load alone never asks for more executors than this.
    pub cores: u32,
}

pub struct Scaler {
    target: u32,
    last_call: Option<Moment>,
    /// Recent needs, each later and smaller than the one before.
    peaks: VecDeque<(Moment, u32)>,
    stepped_down: Moment,
}

impl Scaler {
    /// Executors that are already `running` are taken to be needed, until the load is known.
    pub fn new(running: u32, now: Moment) -> Scaler {
        let last_call = (running > 0).then_some(now);
        Scaler { target: running, last_call, peaks: [(now, running)].into(), stepped_down: now }
    }

    pub fn target(&self) -> u32 {
        self.target
    }

    pub fn observe(&mut self, scale: Scale, load: Load, now: Moment) {
        if load.called {
            self.last_call = Some(now);
        }
        let saturated = load.busy > SATURATED * load.serving as f32;
        let need = ((load.busy / AIM).ceil() as u32).max(if saturated { 2 * load.serving } else { 0 });
        let need = need.min(load.cores).max(1);
        self.peaks.retain(|&(at, peak)| peak > need && now < at + MEMORY);
        self.peaks.push_back((now, need));

        let awake = self.last_call.is_some_and(|call| now < call + scale.idle);
        let wanted = if awake { self.peaks[0].1 } else { 0 }.max(scale.min).min(scale.max);
        if wanted >= self.target || wanted == 0 {
            self.target = wanted;
        } else if now >= self.stepped_down + STEP_DOWN_EVERY {
            self.target = wanted.max(self.target.saturating_sub(A_FEW.max(self.target / 4)));
            self.stepped_down = now;
        }
    }
}
