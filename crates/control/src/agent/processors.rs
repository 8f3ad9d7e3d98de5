//! How busy the cores are that this node may use.

use hence_disk::CoreTimes;

/// What a virtual machine's host took counts as busy, and waiting for a disk does not.
#[derive(Default)]
pub struct Processors {
    /// As they were when last asked.
    times: CoreTimes,
}

impl Processors {
    /// The share of their time that they have been busy since the last call.
    pub fn busy(&mut self) -> f32 {
        let before = std::mem::replace(&mut self.times, CoreTimes::read());
        let total = self.times.total.saturating_sub(before.total);
        let busy = total.saturating_sub(self.times.idle.saturating_sub(before.idle));
        if total.is_zero() { 0.0 } else { busy.div_duration_f32(total) }
    }
}
