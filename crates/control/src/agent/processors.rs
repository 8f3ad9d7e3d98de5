//! How busy this machine is.

/// What a virtual machine's host took counts as busy, and waiting for a disk does not.
#[derive(Default)]
pub struct Processors {
    /// The clock ticks that all cores had spent busy, and in all, when last asked.
    ticks: (u64, u64),
}

impl Processors {
    /// The share of their time that they have been busy since the last call.
    pub fn busy(&mut self) -> f32 {
        let Some((busy, all)) = ticks() else { return 0.0 };
        let before = std::mem::replace(&mut self.ticks, (busy, all));
        busy.saturating_sub(before.0) as f32 / all.saturating_sub(before.1).max(1) as f32
    }
}

fn ticks() -> Option<(u64, u64)> {
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    let mut columns = text.split_whitespace().skip(1).map_while(|column| column.parse::<u64>().ok());
    let [user, nice, system, idle, waiting, interrupts, soft_interrupts, stolen] =
        std::array::from_fn(|_| columns.next().unwrap_or(0));
    let busy = user + nice + system + interrupts + soft_interrupts + stolen;
    Some((busy, busy + idle + waiting))
}
