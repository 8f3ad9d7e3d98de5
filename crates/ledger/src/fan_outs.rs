//! The rows that recent fan-outs will make, which the stores' last reports may not count yet.
//!
//! A fan-out is small in the log and large in the stores, so a burst could overfill them between two heartbeats. Each
//! member of a ledger therefore **claims** room for them in its own, so that a claim outlasts a leader, and controllers tell
//! all of them every claim. A leader may use an equal share of what the others have not claimed at once. For more, it first
//! gives them time to hear of its claim.
//!
//! A claim may be for rows that the stores have already counted. So only their own report refuses a fan-out, and claims delay it.

use std::collections::VecDeque;
use std::time::Duration;

use hence_causal::{LedgerId, rules};
use hence_lattice::Write;
use hence_wire::message::append::{Attempt, Verdict};
use hence_wire::{Moment, SecretTable};

use crate::context::Context;

/// Time for a record to reach the stores, their heartbeats a controller, and its pulse this node.
const REPORTED_WITHIN: Duration = Duration::from_secs(3);
/// One brings a claim to the other leaders, one takes what they had used by then to the controllers, and one brings that here.
const HEARTBEATS_TO_WAIT: u32 = 3;
/// An attempt that has not been sent again for this long is no longer waiting.
const ABANDONED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FanOuts {
    /// Oldest first.
    recent: VecDeque<(Moment, u64)>,
    recent_bytes: u64,
    /// By their keys.
    waiting: SecretTable<u128, Waiting>,
    waiting_bytes: u64,
}

/// An attempt whose room is claimed before it is used.
struct Waiting {
    bytes: u64,
    /// The ledger's whole claim when it came.
    claim: u64,
    /// When a pulse first had that.
    heard: Option<Moment>,
    last_sent: Moment,
}

impl FanOuts {
    /// The bytes of rows that the other ledgers must leave room for.
    pub fn claim(&mut self, now: Moment) -> u64 {
        self.expire(now);
        self.waiting.retain(|_, waiting| now.since(waiting.last_sent) < ABANDONED_AFTER);
        self.waiting_bytes = self.waiting.values().map(|waiting| waiting.bytes).sum();
        self.recent_bytes + self.waiting_bytes
    }

    /// Counts writes that a leader has taken.
    pub fn count<'a>(&mut self, writes: impl IntoIterator<Item = &'a Write>, now: Moment) {
        self.add(spread(writes), now);
    }

    /// What to tell an attempt if the stores may have no room for its writes (rule 26). Otherwise they are counted.
    pub fn objection(&mut self, attempt: &Attempt, cx: &Context) -> Option<Verdict> {
        let bytes = spread(attempt.writes());
        if bytes == 0 {
            return None;
        }
        self.expire(cx.now());
        let earlier = self.waiting.remove(&attempt.claim.key);
        self.waiting_bytes -= earlier.as_ref().map_or(0, |earlier| earlier.bytes);
        if bytes > room_beside(|_| false, cx) {
            return Some(Verdict::StorageFull);
        }
        let (needed, left) = (self.recent_bytes + bytes, room_beside(|other| other != cx.ledger, cx));
        let earlier = earlier.filter(|earlier| earlier.bytes >= bytes);
        let wait = cx.uplink.period() * HEARTBEATS_TO_WAIT;
        let is_known = earlier.as_ref().and_then(|it| it.heard).is_some_and(|heard| cx.now() >= heard + wait);
        if needed <= if is_known || !rules::holds(133) { left } else { left / cx.map.ledgers.len() as u64 } {
            self.add(bytes, cx.now());
            return None;
        }
        // Of claims that do not all fit, those of the later ledgers give way.
        let claim = needed + self.waiting_bytes;
        if claim <= room_beside(|other| other < cx.ledger, cx) {
            let mut waiting = earlier.unwrap_or(Waiting { bytes, claim, heard: None, last_sent: cx.now() });
            if cx
                .uplink
                .pulse()
                .claims
                .get(&cx.ledger)
                .is_some_and(|&heard| heard >= waiting.claim.min(claim))
            {
                waiting.heard.get_or_insert(cx.now());
            }
            waiting.last_sent = cx.now();
            self.waiting_bytes += waiting.bytes;
            self.waiting.insert(attempt.claim.key, waiting);
        }
        Some(Verdict::NotNow)
    }

    fn add(&mut self, bytes: u64, now: Moment) {
        self.recent.extend((bytes > 0).then_some((now, bytes)));
        self.recent_bytes += bytes;
    }

    fn expire(&mut self, now: Moment) {
        while let Some((_, bytes)) =
            self.recent.pop_front_if(|(saved, _)| now.since(*saved) > REPORTED_WITHIN)
        {
            self.recent_bytes -= bytes;
        }
    }
}

/// How much more room some writes take in the stores than in the log.
fn spread<'a>(writes: impl IntoIterator<Item = &'a Write>) -> u64 {
    writes.into_iter().filter(|write| !write.op.deletes()).map(Write::spread).sum::<usize>() as u64
}

/// The stores' room, less what some ledgers have claimed.
fn room_beside(is_counted: impl Fn(LedgerId) -> bool, cx: &Context) -> u64 {
    let pulse = cx.uplink.pulse();
    let claimed =
        pulse.claims.iter().filter(|(ledger, _)| is_counted(**ledger)).map(|(_, bytes)| bytes).sum();
    pulse.headroom.map_or(u64::MAX, |headroom| headroom.saturating_sub(claimed))
}
