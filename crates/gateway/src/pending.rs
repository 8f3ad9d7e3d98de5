//! One request that no executor has answered yet, and where its next attempt goes.

use std::time::Duration;

use lattice::Text;
use wire::message::invoke::{Invoke, Request};
use wire::{Address, Io, Moment, Peer};

use crate::Ticket;
use crate::executors::{Executors, FROZEN_AFTER};
use crate::reach::Reach;
use crate::trace::Parent;

/// An attempt's id is its ticket, then this many bits of its number.
pub const ATTEMPT_BITS: u32 = 8;
/// After this many failures a request gives up its affinity and its machine, and goes round the roster.
const FAILURES_NEARBY: u32 = 4;
/// A client that has hung up may still be listening, so only a long wait is cut short.
const ABANDONED_WAIT: Duration = Duration::from_millis(150);

/// A request that has started, which is to say that its token has been raised under a lease.
pub struct Job {
    pub request: Request,
    pub affinity: Option<Text>,
    pub parent: Option<Parent>,
    pub arrived: Moment,
    pub deadline: Moment,
}

pub struct Pending {
    pub job: Job,
    /// Among its app's.
    pub lane: usize,
    /// The executor that it counts on, or `None` while it is in a queue or pausing.
    pub on: Option<Address>,
    pub sent: Moment,
    pub failed_on: Option<Address>,
    pub attempts: u32,
    pub losses: u32,
    /// Attempts that were lost, frozen or could not be served. Being busy is no failure.
    pub failures: u32,
    /// How long its executor may ignore a ping. It doubles with each move, in case the executors are
    /// only starved of CPU, and running everything twice is what keeps them so.
    pub patience: Duration,
    pub pause: Duration,
    pub abandoned: bool,
}

impl Pending {
    pub fn new(job: Job, lane: usize) -> Pending {
        Pending {
            sent: job.arrived,
            job,
            lane,
            on: None,
            failed_on: None,
            attempts: 0,
            losses: 0,
            failures: 0,
            patience: FROZEN_AFTER,
            pause: Duration::ZERO,
            abandoned: false,
        }
    }

    pub fn is_unwanted(&self, now: Moment) -> bool {
        self.abandoned && now.since(self.job.arrived) > ABANDONED_WAIT
    }

    pub fn id(&self, ticket: Ticket) -> u64 {
        ticket << ATTEMPT_BITS | u64::from(self.attempts % (1 << ATTEMPT_BITS))
    }

    pub fn choose(
        &self,
        reach: &Reach,
        executors: &mut Executors,
        now: Moment,
        io: &mut dyn Io,
    ) -> Option<Address> {
        let affinity = self.job.affinity.as_deref();
        if self.failures >= FAILURES_NEARBY {
            let slot = (self.job.arrived.0 as u32).wrapping_add(self.failures);
            executors.choose_from(&reach.all, slot, self.failed_on, now, io)
        } else if reach.has_home() {
            executors.choose_nearby(reach, affinity, self.failed_on, now, io)
        } else {
            executors.choose(&reach.all, affinity, self.failed_on, now, io)
        }
    }

    pub fn send(
        &mut self,
        ticket: Ticket,
        to: Address,
        reach: &Reach,
        executors: &mut Executors,
        now: Moment,
        io: &mut dyn Io,
    ) {
        if let Some(before) = self.on.replace(to) {
            executors.release(before);
        }
        (self.attempts, self.sent) = (self.attempts + 1, now);
        let (id, time_left) = (self.id(ticket), self.job.deadline.since(now));
        executors.sent(to, id, now);
        let request = Request { id, roster: reach.all.version, time_left, ..self.job.request.clone() };
        io.send(Peer::At(to), Invoke::Request(request).into());
    }
}
