//! One request that no executor has answered yet, and where its next attempt goes.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{StartId, Time};
use hence_lattice::Text;
use hence_wire::map::Map;
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Request};
use hence_wire::{Address, Io, Moment, Peer, route};

use crate::copies::{self, Copies, Fingerprint, Sender};
use crate::credentials::{check_caller, checks_otherwise};
use crate::executors::{Executors, Search};
use crate::lane::Lane;
use crate::probes::CheckId;
use crate::reach::Reach;
use crate::refusals::Seniority;
use crate::secrets::id_of;
use crate::steps::Steps;
use crate::trace::Parent;
use crate::{Problem, Ticket};

/// An attempt's id is its ticket, then this many bits of its number.
pub const ATTEMPT_BITS: u32 = 8;
/// After this many failures a request gives up its affinity and its machine, and goes round the roster.
const FAILURES_NEARBY: u32 = 4;
/// What a job holds besides the texts whose length its client chooses.
const JOB_BYTES: usize = 2 << 10;

/// A request that has started, which is to say that its token has been raised under a lease.
pub struct Job {
    pub request: Request,
    pub sender: Option<Sender>,
    /// Tells its retries from other clients' equal calls. A query with no token goes by its `Idempotency-Key`, or else by its connection.
    pub retrier: Option<Sender>,
    /// Whether its client allows it less than the limit on a request.
    pub is_hurried: bool,
    /// Whether it has come with an internal key, which no `access` shuts out.
    pub is_internal: bool,
    /// The cluster's latest start when its token was checked.
    pub start: StartId,
    /// What its tokens named. The one that replaces them names no less.
    pub reached: hence_causal::Reached,
    /// The network address of a caller with no credential.
    pub source: Option<IpAddr>,
    pub affinity: Option<Text>,
    pub parent: Option<Parent>,
    /// Present if its client is to be told where its time went.
    pub steps: Option<Box<Steps>>,
    /// When it came to its lane, and for how long it had waited behind its user's other calls.
    pub arrived: Moment,
    /// When its request's date was read.
    pub dated: Moment,
    pub held_back: Duration,
    /// Since when it may have been waiting, in a socket too.
    pub waiting_since: Moment,
    /// The cluster time of that, as the gateway knew it when the request started.
    pub came: Time,
    /// Present if this gateway has refused the call before.
    pub seniority: Option<Seniority>,
    pub deadline: Moment,
    /// Its answer is held until this is confirmed.
    pub check: CheckId,
    /// The map by which it was let in.
    pub map: Option<Arc<Map>>,
}

impl Job {
    pub fn new(request: Request, start: StartId, arrived: Moment) -> Job {
        Job {
            deadline: arrived + request.time_left,
            request,
            start,
            reached: Default::default(),
            sender: None,
            retrier: None,
            is_hurried: false,
            is_internal: false,
            source: None,
            affinity: None,
            parent: None,
            steps: None,
            dated: arrived,
            arrived,
            held_back: Duration::ZERO,
            waiting_since: arrived,
            came: Time::ZERO,
            seniority: None,
            check: CheckId::default(),
            map: None,
        }
    }

    /// Notes when a client's call came (rule 85), by counting back from a cluster time that has come by `now`.
    /// The count leaves out any pause that this machine's clock has missed, so it may only make the call older than it was known to be.
    pub fn date_from(&mut self, time: Time, now: Moment) {
        if let Some(IdempotencyKey::Client { sent, .. }) = &mut self.request.key {
            *sent = self.came.min(time - now.since(self.waiting_since));
        }
    }

    /// Gives it the code and secrets that `map` has, and returns whether that is other code. If that code is not for it, it fails
    /// as a call that came now would. Where that is not known, its client is told to send it again. A route's request then gets
    /// [`Problem::NoSuchRoute`], on which it is [matched again](crate::successors).
    pub fn take_code_of(&mut self, map: &Map) -> Result<bool, Problem> {
        let Request { app, function, code, secrets, caller, step, key, .. } = &mut self.request;
        let old = self.map.as_ref().and_then(|map| map.apps.get(app));
        let (old, new) = old.zip(map.apps.get(app)).ok_or(Problem::Unavailable)?;
        let was = old.manifest.functions.get(function).ok_or(Problem::Unavailable)?;
        if old.manifest.namespace != new.manifest.namespace {
            return Err(Problem::Unavailable);
        }
        let refusal = |problem| match route::parts(function) {
            Some(_) => Problem::NoSuchRoute,
            None if key.is_some() && step.is_none() => problem,
            // A query's lease may be unconfirmed.
            None => Problem::Unavailable,
        };
        let is = new.manifest.functions.get(function).ok_or_else(|| refusal(Problem::NoSuchFunction))?;
        let is_new = |route: &&Text| !old.manifest.functions.contains_key(*route);
        if new.routes().filter(is_new).any(|other| route::overlap(function, other)) {
            return Err(Problem::NoSuchRoute);
        }
        if was.mutation != is.mutation
            || step.is_some() && was.timer != is.timer
            || checks_otherwise(was.access, is.access)
        {
            return Err(Problem::Unavailable);
        }
        if step.is_none() && was.access != is.access && !self.is_internal {
            check_caller(is.access, caller.is_end_user, caller.user.is_some()).map_err(refusal)?;
        }
        *secrets = id_of(map, new);
        Ok(std::mem::replace(code, new.code) != new.code)
    }

    /// Whether it takes a step that no executor may be given, by the gateway's newest map.
    pub fn is_paused(&self, map: Option<&Map>) -> bool {
        self.request.step.as_ref().is_some_and(|step| step.action.can_be_paused())
            && map.and_then(|map| map.apps.get(&self.request.app)).is_some_and(|app| app.jobs_paused)
    }

    /// A call on a busy value of a guard queues at its executor. In its function's window it would hold up the other values.
    pub fn needs_window(&self) -> bool {
        self.request.busy_guard.is_none()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let key = match &self.request.key {
            Some(IdempotencyKey::Client { key, .. }) => key.len(),
            _ => 0,
        };
        let claims = self.request.caller.user.as_ref().map_or(0, |user| user.claims.len());
        JOB_BYTES + self.request.arguments.len() + key + claims + self.affinity.as_deref().map_or(0, str::len)
    }
}

/// An attempt that still counts, though its executor seemed frozen and the request has been hedged.
#[derive(Clone, Copy)]
pub struct Hedged {
    pub on: Address,
    pub sent: Moment,
}

pub struct Pending {
    pub job: Box<Job>,
    /// The number of its lane in its app.
    pub lane: usize,
    /// The executor that it counts on, or `None` while it is in its lane's queue.
    pub on: Option<Address>,
    pub sent: Moment,
    /// The limit of its lane's window when it was sent.
    pub window: f32,
    pub failed_on: Option<Address>,
    /// Present if it is among its lane's [`Copies`].
    pub fingerprint: Option<Fingerprint>,
    /// Where another copy of the call is running.
    pub twin_on: Option<Address>,
    /// The attempt before the latest, if the latest is a hedge.
    pub hedged: Option<Hedged>,
    /// How many of its hedges have proved needless.
    pub needless_hedges: u32,
    pub attempts: u32,
    /// Whether an attempt other than the one that it counts on may have reached a ledger, or may yet.
    pub has_stray_attempt: bool,
    /// Whether its call has been dated by its ledger's time, and not by the floor.
    pub is_redated: bool,
    /// How many executors have died with it.
    pub losses: u32,
    /// How many executors have frozen while they had it, before the one that it is on.
    pub freezes: u32,
    /// Attempts that were lost, frozen or could not be served. Overload is no failure.
    pub failures: u32,
    /// It is dropped if it is in a queue at this moment or later, because its client has gone.
    pub unwanted_at: Moment,
}

impl Pending {
    pub fn new(job: Box<Job>, lane: usize) -> Pending {
        Pending {
            sent: job.arrived,
            job,
            lane,
            window: 0.0,
            on: None,
            failed_on: None,
            fingerprint: None,
            twin_on: None,
            hedged: None,
            needless_hedges: 0,
            attempts: 0,
            has_stray_attempt: false,
            is_redated: false,
            losses: 0,
            freezes: 0,
            failures: 0,
            unwanted_at: Moment::NEVER,
        }
    }

    /// Counts a new call among its copies, if it may have any. Returns whether it may run.
    pub fn join(&mut self, ticket: Ticket, copies: &mut Copies) -> bool {
        let Job { request, sender, .. } = &*self.job;
        let is_mutation = request.key.is_some();
        let may_have_copies = if is_mutation { sender.is_some() } else { !copies.is_empty() };
        let call = may_have_copies.then(|| copies::fingerprint(&self.job));
        self.fingerprint = call.filter(|&call| is_mutation || copies.contains(call));
        let Some(call) = self.fingerprint.filter(|&call| !copies.admit(call, ticket)) else { return true };
        copies.hold(call, ticket);
        false
    }

    /// Whether it is a query that has just come to [count as a copy](copies).
    pub fn has_become_late(&self, now: Moment) -> bool {
        now.since(self.job.arrived) >= copies::LATE
            && self.fingerprint.is_none()
            && self.job.request.key.is_none()
            && (self.job.sender.is_some() || self.unwanted_at < Moment::NEVER)
    }

    pub fn enter_window(&mut self, lane: &mut Lane, now: Moment) {
        if self.job.needs_window() {
            self.window = lane.sent(now);
        }
    }

    pub fn leave_window(&self, lane: &mut Lane) {
        if self.job.needs_window() {
            lane.window.release();
        }
    }

    /// When it is to be dropped, if it stays where it is.
    pub fn expiry(&self) -> Moment {
        self.job.deadline.min(if self.on.is_none() { self.unwanted_at } else { Moment::NEVER })
    }

    /// Whether a job would have so little time left that it might use up a try only for having waited here.
    pub fn is_too_late_for_a_try(&self, now: Moment) -> bool {
        let Job { request, arrived, deadline, .. } = &*self.job;
        request.step.as_ref().is_some_and(|it| it.action.runs_function())
            && 5 * now.since(*arrived) > deadline.since(now)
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
        let (affinity, avoid) = (self.job.affinity.as_deref(), self.failed_on.or(self.twin_on));
        let mut search = Search { executors, affinity, avoid, bytes: self.job.bytes(), now, io };
        if self.failures >= FAILURES_NEARBY {
            search.onward(&reach.all, (self.job.arrived.0 as u32).wrapping_add(self.failures))
        } else if let Some(guard) = self.job.request.busy_guard {
            search.home_of(guard, &reach.all)
        } else if reach.has_home() || reach.keeps_to_neighbours() {
            search.nearby(reach)
        } else {
            search.anywhere(&reach.all)
        }
    }

    /// Cancels the hedge and counts on the attempt before it again, if that one's executor has spoken since.
    pub fn cancel_needless_hedge(&mut self, ticket: Ticket, executors: &mut Executors, io: &mut dyn Io) {
        let Some(first) = self.hedged.take_if(|first| executors.has_spoken_since(first.on, self.sent)) else {
            return;
        };
        let Some(hedge) = self.on else { return };
        io.send(Peer::At(hedge), Invoke::Cancel(self.id(ticket)).into());
        executors.release(hedge);
        executors.count_on(first.on);
        self.on = Some(first.on);
        self.sent = first.sent;
        self.attempts -= 1;
        self.freezes -= 1;
        self.failures -= 1;
        self.needless_hedges += 1;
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
        self.hedged = self.on.map(|on| Hedged { on, sent: self.sent });
        if let Some(before) = self.on.replace(to) {
            executors.release(before);
            self.has_stray_attempt = true;
        }
        (self.attempts, self.sent) = (self.attempts + 1, now);
        let (id, time_left) = (self.id(ticket), self.job.deadline.since(now));
        executors.sent(to, id, now);
        let date = self.job.request.date + now.since(self.job.dated);
        let request = Request { id, roster: reach.all.version, time_left, date, ..self.job.request.clone() };
        io.send(Peer::At(to), Invoke::Request(request).into());
    }
}
