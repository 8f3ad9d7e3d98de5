//! The machines that cannot reach storage.
//!
//! Their executors answer pings, and refuse a call only after it has waited for seconds. A request must not wait so at
//! each of its calls, whichever executors make them. So the executor that has waited in vain says so, and the news
//! goes ahead of every call and every return for as long as it holds.

use std::time::Duration;

use hence_wire::map::MachineId;
use hence_wire::message::invoke::Invoke;
use hence_wire::{Io, Moment, Peer, Table};

/// Such a machine gets no calls for this long.
pub const PASS_OVER: Duration = Duration::from_secs(10);
/// News is this much older for each executor that passes it on, so that it cannot go round for ever.
const AGE_A_HOP: Duration = Duration::from_millis(100);

/// Until when each machine is passed over.
#[derive(Default)]
pub struct CutOff(Table<MachineId, Moment>);

impl CutOff {
    pub fn contains(&self, machine: MachineId, now: Moment) -> bool {
        self.0.get(&machine).is_some_and(|&until| now < until)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Tells another executor of them, if there are any.
    pub fn share(&self, to: Peer, io: &mut dyn Io) {
        for (&machine, until) in &self.0 {
            let time_left = until.since(io.now()).saturating_sub(AGE_A_HOP);
            if !time_left.is_zero() {
                io.send(to, Invoke::CutOff { machine, time_left }.into());
            }
        }
    }

    /// Passes a machine over for `time`. Returns whether that is news.
    pub fn insert(&mut self, machine: MachineId, time: Duration, now: Moment) -> bool {
        let is_news = !self.contains(machine, now);
        if is_news {
            self.0.insert(machine, now + time.min(PASS_OVER));
        }
        is_news
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|_, until| now < *until);
    }
}
