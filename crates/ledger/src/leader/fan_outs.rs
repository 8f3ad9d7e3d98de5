//! The rows that recent fan-outs will make, which the stores' last reports may not count yet.
//!
//! A fan-out is small in the log and large in the stores, so a burst could overfill them between two heartbeats. Each
//! leader therefore **claims** room in its own, and controllers tell all of them every claim. A leader may use an equal
//! share of what the others have not claimed at once. For more, it first gives them time to hear of its claim (rule 133).

use std::collections::VecDeque;
use std::time::Duration;

use causal::{LedgerId, rules};
use lattice::Write;
use wire::Moment;
use wire::message::append::Verdict;

use crate::context::Context;

/// Time for a record to reach the stores, their heartbeats a controller, and its pulse this node.
const REPORTED_WITHIN: Duration = Duration::from_secs(3);
/// One takes a claim to the controllers, and another brings it to the other leaders. The third is to spare.
const HEARTBEATS_IN_A_TURN: u32 = 3;

#[derive(Default)]
pub struct FanOuts {
    /// Oldest first.
    recent: VecDeque<(Moment, u64)>,
    bytes: u64,
    advance: Option<Advance>,
}

/// Room that is claimed before it is used.
struct Advance {
    bytes: u64,
    since: Moment,
    last_wanted: Moment,
}

impl FanOuts {
    /// The bytes of rows that the other ledgers must leave room for.
    pub fn claim(&mut self, now: Moment) -> u64 {
        self.expire(now);
        self.advance.as_ref().map_or(self.bytes, |advance| advance.bytes.max(self.bytes))
    }

    /// What to tell an attempt if the stores may have no room for its writes (rule 26). Otherwise they are counted.
    pub fn objection(&mut self, writes: &[Write], cx: &Context) -> Option<Verdict> {
        let stores_values = |write: &&Write| !write.op.deletes();
        let bytes = writes.iter().filter(stores_values).map(Write::spread).sum::<usize>() as u64;
        if bytes == 0 {
            return None;
        }
        self.expire(cx.now());
        let needed = self.bytes + bytes;
        let left = room_beside(|other| other != cx.ledger, cx);
        if needed > left / cx.map.ledgers.len() as u64 {
            // Of claims that do not all fit, those of the later ledgers give way, unless they have been used.
            let turns =
                (needed <= room_beside(|other| other < cx.ledger, cx)).then(|| self.announce(needed, cx));
            match turns {
                Some(1..) if needed <= left => {}
                Some(0) if needed <= left && !rules::holds(133) => {}
                Some(0 | 1) => return Some(Verdict::NotNow),
                _ => {
                    self.advance.take_if(|advance| advance.bytes > left);
                    return Some(Verdict::StorageFull);
                }
            }
        }
        self.recent.push_back((cx.now(), bytes));
        self.bytes = needed;
        None
    }

    /// Claims so many bytes, and returns for how many turns that has stood. In one, all leaders hear of a change.
    fn announce(&mut self, bytes: u64, cx: &Context) -> u32 {
        let now = cx.now();
        self.advance.take_if(|advance| advance.bytes < bytes);
        let advance = self.advance.get_or_insert(Advance { bytes, since: now, last_wanted: now });
        advance.last_wanted = now;
        let is_heard =
            cx.uplink.pulse().claims.iter().any(|&(ledger, claim)| ledger == cx.ledger && claim >= bytes);
        let turn = cx.uplink.period() * HEARTBEATS_IN_A_TURN;
        if is_heard { now.since(advance.since).div_duration_f32(turn) as u32 } else { 0 }
    }

    fn expire(&mut self, now: Moment) {
        self.advance.take_if(|advance| now.since(advance.last_wanted) > REPORTED_WITHIN);
        while let Some((_, bytes)) =
            self.recent.pop_front_if(|(saved, _)| now.since(*saved) > REPORTED_WITHIN)
        {
            self.bytes -= bytes;
        }
    }
}

/// The stores' room, less what some ledgers have claimed.
fn room_beside(is_counted: impl Fn(LedgerId) -> bool, cx: &Context) -> u64 {
    let pulse = cx.uplink.pulse();
    let claimed = pulse.claims.iter().filter(|(ledger, _)| is_counted(*ledger)).map(|(_, bytes)| bytes).sum();
    pulse.headroom.map_or(u64::MAX, |headroom| headroom.saturating_sub(claimed))
}
