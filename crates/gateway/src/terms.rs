//! What a call is judged by, apart from the map.
//!
//! Invariant: **a call's date and age are as new as its lease.** Pulses give the date only now and then, and this machine's monotonic
//! clock carries it on between them. That clock may have stood still through a pause. So the date is never taken to be earlier than
//! the grants of the lease say, which [other clocks confirm](crate::probes).

use std::collections::VecDeque;
use std::time::Duration;

use hence_causal::Time;
use hence_follow::Uplink;
use hence_wire::Moment;

use crate::http::CATCHING_UP;
use crate::leases::Leases;

/// No failover moves cluster time on by this much at once.
const LEAP: Duration = Duration::from_secs(1);
const MAX_LEAPS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// No request starts below this snapshot.
    pub floor: Time,
    /// JWTs are judged by this. The machine's own wall clock may be hours out.
    pub date: Time,
    /// Cluster time.
    pub time: Time,
}

impl Terms {
    /// Those under which a call may start now, if it may.
    pub fn of(leases: &Leases, uplink: &Uplink, now: Moment) -> Option<Terms> {
        let (floor, date) = (leases.floor(now)?, uplink.date(now)?.max(leases.date(now)));
        Some(Terms { floor, date, time: uplink.time(now)?.max(date).max(floor) })
    }
}

/// Tells the cluster time at which a call came (rule 85).
///
/// If cluster time leaps ahead of this machine's monotonic clock, that clock may have missed a pause. Whatever is in the gateway then, or
/// is read from its sockets soon after, may have come before the pause.
#[derive(Default)]
pub struct Timeline {
    /// Cluster time, less the monotonic clock.
    origin: Option<Time>,
    /// The same before each recent leap, beside the moment until which what is read may be from then.
    earlier: VecDeque<(Moment, Time)>,
}

impl Timeline {
    /// Notes the present cluster `time`.
    pub fn follow(&mut self, time: Time, now: Moment) {
        let origin = time - now.since(Moment(0));
        if let Some(before) = self.origin.replace(origin).filter(|&before| origin > before + LEAP) {
            self.earlier.push_back((now + CATCHING_UP, before));
        }
        if self.earlier.len() > MAX_LEAPS {
            let (_, oldest) = self.earlier.pop_front().expect("there are many");
            self.earlier[0].1 = oldest;
        }
    }

    /// A cluster time that had come when a call did, given since when the call seems to have waited.
    pub fn time_at(&self, moment: Moment) -> Time {
        let earlier = self.earlier.iter().find(|&&(until, _)| moment < until).map(|&(_, origin)| origin);
        earlier.or(self.origin).unwrap_or_default() + moment.since(Moment(0))
    }
}
