//! Tokens have no room to [list](hence_causal::Reached) every ledger's last entry. A ledger that they leave out is **anchored**:
//! **it closes no time past its last saved entry**, so the end of its log shows whether a token has seen more.
//!
//! A busy ledger has such an entry in every tick. Any other saves a blank one.

use hence_causal::{Stamp, Time};
use hence_wire::Moment;

use super::judge::PendingBatch;
use super::{BEFORE_TICK, Leader};
use crate::clock::on_tick;
use crate::context::Context;
use crate::replica::Replica;

/// The highest time that this ledger may close.
pub fn limit(replica: &Replica, cx: &Context) -> Time {
    if is_anchored(cx) { replica.marks().saved } else { Time::MAX }
}

fn is_anchored(cx: &Context) -> bool {
    cx.ledger >= cx.tuning.listed_ledgers
}

impl Leader {
    /// When it needs an entry to close the next time. `Moment::NEVER` if it could not stamp one.
    pub(super) fn next_anchor(&self, cx: &Context) -> Moment {
        let due = on_tick(self.last_entry, self.closing.0) + self.closing.0;
        if is_anchored(cx) && self.is_recorded && self.to_overtake.is_none() && cx.time() < self.reserved {
            cx.clock.when(due)
        } else {
            Moment::NEVER
        }
    }

    /// Ends a batch with a blank entry, if that lets another time be closed.
    pub(super) fn anchor(&self, pending: &mut PendingBatch, cx: &mut Context) {
        if self.next_anchor(cx) == Moment::NEVER {
            return;
        }
        let last = pending.entries.last().map_or(self.last_entry, |entry| entry.time());
        // A paced batch leaves just before the tick that it is to close. The clock gets there before the next is stamped.
        let is_paced =
            self.next_paced > cx.time() + 2 * BEFORE_TICK && pending.entries.len() > 1 && !self.filled;
        let due = on_tick(if is_paced { cx.time() + BEFORE_TICK } else { cx.time() }, self.closing.0);
        let time = due.max(cx.time());
        if last < due && self.closed.max(self.epoch.start) < time && time <= self.reserved {
            pending.add_blank(Stamp::new(time, cx.ledger), cx);
        }
    }
}
