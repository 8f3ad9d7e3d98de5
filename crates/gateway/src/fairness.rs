//! Fair queueing between users, in front of the lanes, so that one user's flood holds up no other.
//!
//! A **flow** is one user's calls of one function. It may always have one call in its lane. It may have more only while
//! the lane would send them at once, and the rest wait here. So a lane's queue takes one call from each user, which
//! makes it a round robin, and a flood neither lengthens it nor makes it shed.
//!
//! A lane's window is too coarse to protect others from costly calls: it starts wide, and never closes altogether. So a flow
//! has a window too, which gains one with each call that did not queue, and loses one with each that did. It is set aside while
//! none of the flow's calls ends, since they may be waiting for a ledger that the others do not need.
//!
//! Callers with no credential share a flow, so that many addresses outweigh no user. Within it their addresses take turns.
//! The app's own calls do not come here.
//!
//! Invariant: a flow with calls waiting has one in its lane, whose end lets the next in.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use hence_wire::message::invoke::{Answer, Request};
use hence_wire::{Moment, Table};

use crate::pending::Job;
use crate::rota::Rota;
use crate::window::TARGET;
use crate::{Problem, Ticket};

/// A flow's window at first, and a user's at most.
const FIRST_WINDOW: usize = 4;
const MAX_RUNNING: usize = 16;
/// A user's calls take no more of a lane once they hold this much. Callers with no credential get `MAX_RUNNING` times it.
const MAX_RUNNING_BYTES: usize = 1 << 20;
/// For all the calls that wait here.
const MAX_WAITING_BYTES: usize = 128 << 20;
/// A caller may hold this part of what is left of that, and a flow as much as is left, so there is always room for a smaller one.
const SHARE_OF_FREE: usize = 16;
/// A call whose turn comes later than this is refused, as its client is sending more than can be served.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// Longer than a call may compute, and shorter than a client's patience.
const STALL: Duration = Duration::from_millis(1500);
const SWEEP_EVERY: Duration = Duration::from_millis(100);

/// A keyed hash of an app, a function and a user. Nothing may depend on its value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FlowId(u64);

/// The address of a caller with no credential.
type Source = Option<IpAddr>;

#[derive(Default)]
struct Flow {
    window: usize,
    running: usize,
    /// When its latest call was answered.
    moved: Moment,
    running_bytes: usize,
    waiting: Rota<Source, (Ticket, Box<Job>, Source)>,
    waiting_bytes: usize,
    bytes_by_source: BTreeMap<Source, usize>,
}

impl Flow {
    fn may_run(&self, job: &Job, now: Moment, has_room: impl FnOnce(&Request) -> bool) -> bool {
        let is_within_limits = match job.request.caller.user {
            Some(_) => self.running < MAX_RUNNING && self.running_bytes < MAX_RUNNING_BYTES,
            None => self.running_bytes < MAX_RUNNING * MAX_RUNNING_BYTES,
        };
        let is_within_window = self.running < self.window || self.is_stalled(job, now);
        self.running == 0 || is_within_window && is_within_limits && has_room(&job.request)
    }

    fn is_stalled(&self, waiting: &Job, now: Moment) -> bool {
        now >= self.moved.max(waiting.arrived) + STALL
    }

    /// Whether a further call of so many bytes may wait, when all flows have left so many `free`.
    fn can_hold(&self, source: Source, bytes: usize, free: usize) -> bool {
        self.bytes_by_source.get(&source).unwrap_or(&0) + bytes <= free / SHARE_OF_FREE
            && self.waiting_bytes <= free
    }

    fn count_in(&mut self, job: &Job) {
        self.running += 1;
        self.running_bytes += job.bytes();
    }
}

fn is_late(job: &Job, now: Moment) -> bool {
    now >= job.deadline.min(job.arrived + MAX_WAIT)
}

/// A call that waits no longer.
pub struct Turn {
    pub ticket: Ticket,
    pub job: Box<Job>,
    /// If not, it is to be refused.
    pub is_admitted: bool,
}

#[derive(Default)]
pub struct Fairness {
    hasher: std::hash::RandomState,
    flows: Table<FlowId, Flow>,
    waiting_bytes: usize,
    next_sweep: Moment,
}

impl Fairness {
    /// `None` for the app's own requests.
    pub fn flow_of(&self, request: &Request) -> Option<FlowId> {
        let name =
            (&request.app, &request.function, request.caller.scope().filter(|_| request.step.is_none())?);
        Some(FlowId(std::hash::BuildHasher::hash_one(&self.hasher, name)))
    }

    /// Whether a new call may go to its lane now. If so, [`Fairness::finished`] must hear of its end. `has_room` is whether
    /// the lane would send it at once.
    pub fn admit(&mut self, id: FlowId, job: &Job, has_room: impl FnOnce(&Request) -> bool) -> bool {
        let flow = self.flows.entry(id).or_insert_with(|| Flow { window: FIRST_WINDOW, ..Flow::default() });
        let is_admitted = flow.waiting.front().is_none() && flow.may_run(job, job.arrived, has_room);
        if is_admitted {
            flow.count_in(job);
        }
        is_admitted
    }

    /// Whether a call of so many bytes would have to wait now, and find no room to.
    pub fn would_refuse(&self, id: FlowId, source: Source, bytes: usize) -> bool {
        let backlogged = self.flows.get(&id).filter(|flow| flow.waiting_bytes > 0);
        backlogged.is_some_and(|flow| !flow.can_hold(source, bytes, MAX_WAITING_BYTES - self.waiting_bytes))
    }

    /// Has a call wait that was not admitted, or returns it if there is no room.
    pub fn hold_back(&mut self, id: FlowId, source: Source, ticket: Ticket, job: Box<Job>) -> Option<Turn> {
        let flow = self.flows.entry(id).or_default();
        assert!(flow.running > 0, "a call would wait with none ahead of it");
        if !flow.can_hold(source, job.bytes(), MAX_WAITING_BYTES - self.waiting_bytes) {
            return Some(Turn { ticket, job, is_admitted: false });
        }
        flow.waiting_bytes += job.bytes();
        self.waiting_bytes += job.bytes();
        *flow.bytes_by_source.entry(source).or_default() += job.bytes();
        flow.waiting.push(source, (ticket, job, source));
        None
    }

    /// Notes that a call has left its lane. The caller then takes the flow's [turns](Fairness::next_turn).
    pub fn finished(&mut self, id: FlowId, job: &Job, result: &Result<Box<Answer>, Problem>, now: Moment) {
        if let Some(flow) = self.flows.get_mut(&id) {
            if result.is_ok() {
                flow.moved = now;
            }
            flow.window = match result {
                Ok(answer) if answer.stats.wait.is_none_or(|wait| wait.time <= TARGET) => flow.window + 1,
                _ => flow.window - 1,
            }
            .clamp(1, flow.running + FIRST_WINDOW);
            flow.running -= 1;
            flow.running_bytes -= job.bytes();
        }
    }

    /// Takes a flow's next call, if it need wait no longer.
    pub fn next_turn(
        &mut self,
        id: FlowId,
        now: Moment,
        has_room: impl FnOnce(&Request) -> bool,
    ) -> Option<Turn> {
        let flow = self.flows.get_mut(&id)?;
        let Some((_, oldest, _)) = flow.waiting.front() else {
            if flow.running == 0 {
                self.flows.remove(&id);
            }
            return None;
        };
        let is_late = is_late(oldest, now);
        if !is_late && !flow.may_run(oldest, now, has_room) {
            return None;
        }
        let (ticket, mut job, source) = flow.waiting.pop(|_| true)?;
        let own = flow.bytes_by_source.remove(&source).expect("it has been counted") - job.bytes();
        flow.bytes_by_source.extend((own > 0).then_some((source, own)));
        flow.waiting_bytes -= job.bytes();
        self.waiting_bytes -= job.bytes();
        // A lane goes by `arrived`: it would put this call ahead of other users', and take its wait for an overload.
        job.held_back = now.since(job.arrived);
        job.arrived = now;
        if !is_late {
            flow.count_in(&job);
        }
        Some(Turn { ticket, job, is_admitted: !is_late })
    }

    /// The flows whose oldest calls have waited too long, and so may have a [turn](Fairness::next_turn) though none has finished.
    pub fn overdue(&mut self, now: Moment) -> Vec<FlowId> {
        if self.waiting_bytes == 0 || now < self.next_sweep {
            return Vec::new();
        }
        self.next_sweep = now + SWEEP_EVERY;
        let by_ticket = BTreeMap::from_iter(self.flows.iter().filter_map(|(&id, flow)| {
            flow.waiting
                .front()
                .filter(|(_, job, _)| is_late(job, now) || flow.is_stalled(job, now))
                .map(|&(ticket, ..)| (ticket, id))
        }));
        by_ticket.into_values().collect()
    }

    /// Whether no user has a call under way.
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// The requests that wait here, in no order.
    pub fn waiting(&self) -> impl Iterator<Item = &Request> {
        self.flows.values().flat_map(|flow| flow.waiting.iter()).map(|(_, job, _)| &job.request)
    }
}
