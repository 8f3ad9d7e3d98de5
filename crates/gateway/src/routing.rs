//! Gets each request answered by some executor.
//!
//! A request may be sent any number of times, even to two executors at once: a query changes
//! nothing, and a mutation's key makes every attempt give the first one's outcome. So the first
//! answer from any attempt is taken, and a wrong suspicion costs only the work.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use lattice::Text;
use wire::message::control::Demand;
use wire::message::invoke::{Answer, Invoke, Refusal, Request, Roster};
use wire::message::span::Span;
use wire::{Address, Io, Moment, Peer, Table};

use crate::backlog::Backlog;
use crate::executors::{Executors, FROZEN_AFTER, Word};
use crate::reach::Reach;
use crate::trace::Parent;
use crate::{Problem, Ticket};

/// An attempt's id is its ticket, then this many bits of its number.
const ATTEMPT_BITS: u32 = 8;
/// A request may be what kills its executors, and must not go through the whole fleet.
const MAX_LOSSES: u32 = 12;
/// After this many failures a request gives up its affinity and its machine, and goes round the roster.
const FAILURES_NEARBY: u32 = 4;
const CROWDED_ATTEMPTS: u32 = 3;
/// A request that is still being turned away at this age may do better at another gateway.
const PERSIST_FOR: Duration = Duration::from_secs(5);
const GIVE_UP_IN_QUEUE: Duration = Duration::from_secs(15);
/// A client that has hung up may still be listening, so only a long wait is cut short.
const ABANDONED_WAIT: Duration = Duration::from_millis(150);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(200);

const WATCH_EVERY: Duration = Duration::from_millis(10);
const EXPIRE_EVERY: Duration = Duration::from_millis(100);
const TRY_QUEUE_EVERY: Duration = Duration::from_millis(2);
const DEMAND_WHILE_NONE: Duration = Duration::from_millis(50);

/// A request that has started, which is to say that its token has been raised under a lease.
pub struct Job {
    pub request: Request,
    pub affinity: Option<Text>,
    pub parent: Option<Parent>,
    pub arrived: Moment,
    pub deadline: Moment,
}

struct Pending {
    job: Job,
    /// The executor that it counts on, or `None` while it is in a queue or pausing.
    on: Option<Address>,
    sent: Moment,
    failed_on: Option<Address>,
    attempts: u32,
    losses: u32,
    /// Attempts that were lost, frozen or could not be served. Being busy is no failure.
    failures: u32,
    /// How long its executor may ignore a ping. It doubles with each move, in case the executors are
    /// only starved of CPU, and running everything twice is what keeps them so.
    patience: Duration,
    pause: Duration,
    abandoned: bool,
}

#[derive(Default)]
struct App {
    reach: Reach,
    backlog: Backlog,
    /// Calls since the last report of demand, and when that was.
    calls: u32,
    reported: Option<Moment>,
}

#[derive(Default)]
pub struct Router {
    pending: Table<Ticket, Pending>,
    apps: BTreeMap<Text, App>,
    executors: Executors,
    /// This machine, if routing is local.
    host: Option<IpAddr>,
    pausing: BTreeSet<(Moment, Ticket)>,
    next_watch: Moment,
    next_expiry: Moment,
    pub finished: Vec<(Ticket, Job, Result<Answer, Problem>)>,
    pub resent: u64,
}

impl Pending {
    fn id(&self, ticket: Ticket) -> u64 {
        ticket << ATTEMPT_BITS | u64::from(self.attempts % (1 << ATTEMPT_BITS))
    }

    fn choose(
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

    fn send(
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

impl Router {
    pub fn roster(&self, app: &str) -> Arc<Roster> {
        let empty = || Arc::new(Roster { app: app.into(), ..Roster::default() });
        self.apps
            .get(app)
            .map(|known| known.reach.all.clone())
            .filter(|roster| roster.app == app)
            .unwrap_or_else(empty)
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.apps.entry(roster.app.clone()).or_default().reach.follow(roster, self.host);
    }

    /// Prefers the executors of this machine from now on, or with `None` no longer.
    pub fn keep_to(&mut self, host: Option<IpAddr>) {
        if std::mem::replace(&mut self.host, host) != host {
            self.apps.values_mut().for_each(|app| app.reach.follow(app.reach.all.clone(), host));
        }
    }

    /// How many requests are running or waiting, and how many of those are queued.
    pub fn counts(&self) -> (usize, usize) {
        (self.pending.len(), self.apps.values().map(|app| app.backlog.queued()).sum())
    }

    pub fn start(&mut self, ticket: Ticket, job: Job, now: Moment, io: &mut dyn Io) {
        let app = self.apps.entry(job.request.app.clone()).or_default();
        app.calls = app.calls.saturating_add(1);
        if !app.backlog.admit(job.request.arguments.len(), now) {
            let any = !app.reach.is_empty();
            return self.finished.push((
                ticket,
                job,
                Err(if any { Problem::Overloaded } else { Problem::NoExecutor }),
            ));
        }
        let mut pending = Pending {
            job,
            on: None,
            sent: now,
            failed_on: None,
            attempts: 0,
            losses: 0,
            failures: 0,
            patience: FROZEN_AFTER,
            pause: Duration::ZERO,
            abandoned: false,
        };
        if app.backlog.queued() == 0
            && let Some(executor) = pending.choose(&app.reach, &mut self.executors, now, io)
        {
            pending.send(ticket, executor, &app.reach, &mut self.executors, now, io);
        } else {
            app.backlog.push(ticket, pending.job.arrived);
        }
        self.pending.insert(ticket, pending);
    }

    pub fn abandon(&mut self, ticket: Ticket) {
        if let Some(pending) = self.pending.get_mut(&ticket) {
            pending.abandoned = true;
        }
    }

    pub fn pong(&mut self, from: Address, now: Moment) {
        self.executors.heard(from, Word::Pong, now);
    }

    pub fn reply(&mut self, from: Address, id: u64, reply: Result<Answer, Refusal>, now: Moment) {
        let word = match reply {
            Err(Refusal::Busy) => Word::Busy(id),
            Err(Refusal::Unavailable) => Word::Unavailable(id),
            _ => Word::Answer(id),
        };
        self.executors.heard(from, word, now);
        let ticket = id >> ATTEMPT_BITS;
        let Some(pending) = self.pending.get_mut(&ticket) else { return };
        let is_latest = pending.on == Some(from) && pending.id(ticket) == id;
        let result = match reply {
            Ok(mut answer) => {
                let arrived = pending.job.arrived;
                Span::align(&mut answer.spans, pending.sent.since(arrived), now.since(arrived));
                Ok(answer)
            }
            Err(_) if !is_latest => return,
            Err(Refusal::Busy) => return self.try_again(ticket, Moment(0)),
            // Queueing it here would hold up the app's quick calls behind it.
            Err(Refusal::Crowded) if pending.attempts < CROWDED_ATTEMPTS => {
                return self.try_again(ticket, Moment(0));
            }
            Err(Refusal::Crowded) => Err(Problem::Overloaded),
            Err(Refusal::Unavailable)
                if now.since(pending.job.arrived) < PERSIST_FOR || pending.attempts == 1 =>
            {
                pending.failures += 1;
                let at = now + pending.pause;
                pending.pause = (pending.pause * 2 + TRY_QUEUE_EVERY).min(LONGEST_RETRY_PAUSE);
                return self.try_again(ticket, at);
            }
            Err(Refusal::Unavailable) => Err(Problem::Unavailable),
            Err(Refusal::TimedOut) => Err(Problem::TimedOut),
            Err(Refusal::KeyReused) => Err(Problem::KeyReused),
            Err(Refusal::KeyExpired) => Err(Problem::KeyExpired),
            Err(Refusal::KeyFromFuture) => Err(Problem::KeyFromFuture),
        };
        self.finish(ticket, result);
    }

    pub fn lost(&mut self, address: Address, now: Moment) {
        if !self.executors.lost(address, now) {
            return;
        }
        for ticket in self.tickets(|pending| pending.on == Some(address)) {
            let pending = self.pending.get_mut(&ticket).expect("just listed");
            (pending.losses, pending.failures) = (pending.losses + 1, pending.failures + 1);
            if pending.losses < MAX_LOSSES {
                self.try_again(ticket, Moment(0));
            } else {
                self.finish(ticket, Err(Problem::Unavailable));
            }
        }
    }

    /// Refuses the requests of an app that wait for an executor, because none will come.
    pub fn stop(&mut self, app: &str) {
        for ticket in self.tickets(|pending| pending.on.is_none() && pending.job.request.app == app) {
            self.finish(ticket, Err(Problem::Stopped));
        }
    }

    fn tickets(&self, test: impl Fn(&Pending) -> bool) -> Vec<Ticket> {
        self.pending.iter().filter(|(_, pending)| test(pending)).map(|(&ticket, _)| ticket).collect()
    }

    fn try_again(&mut self, ticket: Ticket, at: Moment) {
        let pending = self.pending.get_mut(&ticket).expect("only a pending request is tried again");
        pending.failed_on = pending.on.take();
        self.executors.release(pending.failed_on.expect("it had been sent"));
        self.pausing.insert((at, ticket));
        self.resent += 1;
    }

    /// Its ticket may be left in a queue, which skips it.
    fn finish(&mut self, ticket: Ticket, result: Result<Answer, Problem>) {
        let Pending { job, on, .. } = self.pending.remove(&ticket).expect("a request finishes once");
        if let Some(executor) = on {
            self.executors.release(executor);
        }
        let app = self.apps.get_mut(&job.request.app).expect("apps are not forgotten");
        app.backlog.release(job.request.arguments.len());
        self.finished.push((ticket, job, result));
    }

    /// Does what is due, gives `report` the demand to send, and returns when more will be due.
    pub fn poll(
        &mut self,
        now: Moment,
        report_every: Duration,
        io: &mut dyn Io,
        mut report: impl FnMut(Demand, &mut dyn Io),
    ) -> Moment {
        if now >= self.next_watch {
            self.next_watch = now + WATCH_EVERY;
            self.leave_the_frozen(now, io);
        }
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRE_EVERY;
            self.expire(now);
        }
        for (_, ticket) in self.pausing.extract_if(..=(now, Ticket::MAX), |_| true) {
            if let Some(Pending { job, .. }) = self.pending.get(&ticket) {
                self.apps.entry(job.request.app.clone()).or_default().backlog.push(ticket, job.arrived);
            }
        }
        let mut next = if self.pending.is_empty() { Moment::NEVER } else { self.next_watch };
        let mut shed = Vec::new();
        for (name, app) in &mut self.apps {
            while let Some(ticket) = app.backlog.front() {
                match self.pending.get_mut(&ticket) {
                    None => {}
                    Some(pending) if pending.abandoned && now.since(pending.job.arrived) > ABANDONED_WAIT => {
                        app.backlog.outwaited(now);
                        shed.push(ticket);
                    }
                    Some(pending) => {
                        let Some(executor) = pending.choose(&app.reach, &mut self.executors, now, io) else {
                            next = next.min(now + TRY_QUEUE_EVERY);
                            break;
                        };
                        if app.backlog.is_stale(pending.job.arrived, now) {
                            shed.push(ticket);
                        } else {
                            pending.send(ticket, executor, &app.reach, &mut self.executors, now, io);
                        }
                    }
                }
                app.backlog.pop();
            }
            if let Some(demand) = app.demand(name, report_every, now) {
                report(demand, io);
            }
        }
        shed.into_iter().for_each(|ticket| self.finish(ticket, Err(Problem::Overloaded)));
        self.pausing.first().map_or(next, |&(at, _)| next.min(at))
    }

    fn leave_the_frozen(&mut self, now: Moment, io: &mut dyn Io) {
        let frozen = self.executors.watch(now, io);
        if frozen.is_empty() {
            return;
        }
        for (&ticket, pending) in &mut self.pending {
            let silence = pending.on.and_then(|executor| frozen.get(&executor));
            if silence.is_some_and(|&silence| silence >= pending.patience) {
                let reach = &self.apps[&pending.job.request.app].reach;
                // When a whole host stalls, sending its requests round and round would only add to that.
                if let Some(other) = pending.choose(reach, &mut self.executors, now, io)
                    && !self.executors.is_silent(other, now)
                {
                    pending.send(ticket, other, reach, &mut self.executors, now, io);
                    (pending.patience, pending.failures) = (pending.patience * 2, pending.failures + 1);
                    self.resent += 1;
                }
            }
        }
    }

    fn expire(&mut self, now: Moment) {
        for ticket in self.tickets(|pending| now >= pending.job.deadline) {
            self.finish(ticket, Err(Problem::TimedOut));
        }
        for ticket in self.tickets(|pending| {
            pending.on.is_none() && now.since(pending.job.arrived) > GIVE_UP_IN_QUEUE && pending.attempts == 0
        }) {
            self.finish(ticket, Err(Problem::NoExecutor));
        }
    }
}

impl App {
    fn demand(&mut self, name: &Text, every: Duration, now: Moment) -> Option<Demand> {
        let held = self.backlog.queued();
        let has_none = held > 0 && self.reach.is_empty();
        let period = if has_none { DEMAND_WHILE_NONE } else { every };
        let is_due = self.reported.is_none_or(|reported| now.since(reported) >= period);
        (is_due && (self.calls > 0 || self.backlog.requests() > 0)).then(|| {
            self.reported = Some(now);
            Demand { app: name.clone(), requests: std::mem::take(&mut self.calls), held: held as u32 }
        })
    }
}
