//! The machines that cannot reach storage.
//!
//! Their executors answer pings, and refuse a call only after it has waited for seconds. A request must not wait so at
//! each of its calls, whichever executors make them. So the executor that has waited in vain says so, and the news
//! goes ahead of every call and every return for as long as it holds.

use std::net::IpAddr;
use std::time::Duration;

use hence_wire::message::invoke::{Invoke, Refusal};
use hence_wire::{Io, Moment, Peer, Table};

use crate::Executor;
use crate::job::JobId;

/// Such a machine gets no calls for this long.
const PASS_OVER: Duration = Duration::from_secs(10);
/// News is this much older for each executor that passes it on, so that it cannot go round for ever.
const AGE_A_HOP: Duration = Duration::from_millis(100);

/// Until when each machine is passed over.
#[derive(Default)]
pub struct CutOff(Table<IpAddr, Moment>);

impl CutOff {
    pub fn contains(&self, machine: IpAddr, now: Moment) -> bool {
        self.0.get(&machine).is_some_and(|&until| now < until)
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

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|_, until| now < *until);
    }
}

impl Executor {
    /// Refuses a job that has waited in vain for storage.
    pub(crate) fn give_up_on_storage(&mut self, id: JobId, io: &mut dyn Io) {
        if self.work.jobs.get(&id).is_some_and(|job| !job.is_request()) {
            self.pass_over(self.remote.address.ip(), PASS_OVER, io);
        }
        self.refuse(id, Refusal::Unavailable, io);
    }

    /// If that is news of this machine, its calls go back to their callers: those of one chain would wait in turn.
    pub(crate) fn pass_over(&mut self, machine: IpAddr, time: Duration, io: &mut dyn Io) {
        if self.cut_off.contains(machine, io.now()) {
            return;
        }
        self.cut_off.0.insert(machine, io.now() + time.min(PASS_OVER));
        if machine == self.remote.address.ip() {
            for id in self.jobs_where(|job| !job.is_request()) {
                self.refuse(id, Refusal::Unavailable, io);
            }
        }
    }
}
