//! The rows that recent fan-outs will make, which the stores' last reports may not count yet.
//!
//! A fan-out is small in the log and large in the stores, so a burst could overfill them between two heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use lattice::Write;
use wire::Moment;

use crate::context::Context;

/// Time for a record to reach the stores, their heartbeats a controller, and its pulse this node.
const REPORTED_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct FanOuts {
    /// Oldest first.
    recent: VecDeque<(Moment, u64)>,
    bytes: u64,
}

impl FanOuts {
    /// Counts the writes of an attempt if the stores have room for them, and returns whether they have (rule 26).
    pub fn admit(&mut self, writes: &[Write], cx: &Context) -> bool {
        let stores_values = |write: &&Write| !write.op.deletes();
        let bytes = writes.iter().filter(stores_values).map(Write::spread).sum::<usize>() as u64;
        if bytes == 0 {
            return true;
        }
        let now = cx.now();
        while let Some((_, bytes)) =
            self.recent.pop_front_if(|(saved, _)| now.since(*saved) > REPORTED_WITHIN)
        {
            self.bytes -= bytes;
        }
        let share = cx.uplink.pulse().headroom.map(|headroom| headroom / cx.map.ledgers.len() as u64);
        let fits = share.is_none_or(|share| self.bytes + bytes <= share);
        if fits {
            self.recent.push_back((now, bytes));
            self.bytes += bytes;
        }
        fits
    }
}
