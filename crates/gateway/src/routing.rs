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
use wire::map::CodeId;
use wire::message::control::Demand;
use wire::message::invoke::{Answer, IdempotencyKey, Invoke, Refusal, Roster};
use wire::message::span::Span;
use wire::{Address, Io, Moment, Peer, Table};

use crate::app::{App, Lane};
use crate::executors::{Executors, Word};
use crate::pending::{ATTEMPT_BITS, Job, Pending};
use crate::{Problem, Ticket};

/// A request may be what kills its executors, and must not go through the whole fleet.
const MAX_LOSSES: u32 = 12;
const CROWDED_ATTEMPTS: u32 = 3;
/// A request that is still being turned away at this age may do better at another gateway.
const PERSIST_FOR: Duration = Duration::from_secs(5);
const GIVE_UP_IN_QUEUE: Duration = Duration::from_secs(15);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(200);

const WATCH_EVERY: Duration = Duration::from_millis(10);
const EXPIRE_EVERY: Duration = Duration::from_millis(100);
const TRY_QUEUE_EVERY: Duration = Duration::from_millis(2);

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

    /// Takes the word of this machine's agent for how many cores each app keeps busy.
    pub fn observe_load(&mut self, busy: &[(Text, f32)], now: Moment) {
        for (name, cores) in busy {
            if let Some(app) = self.apps.get_mut(name) {
                app.reach.observe_load(*cores, now);
            }
        }
    }

    /// How many requests are running or waiting, and how many of those are queued.
    pub fn counts(&self) -> (usize, usize) {
        (self.pending.len(), self.apps.values().map(App::queued).sum())
    }

    /// Whether any request that is running or waiting names this code.
    pub fn uses(&self, code: CodeId) -> bool {
        self.pending.values().any(|pending| pending.job.request.code == code)
    }

    pub fn start(&mut self, ticket: Ticket, job: Job, now: Moment, io: &mut dyn Io) {
        let app = self.apps.entry(job.request.app.clone()).or_default();
        let Some(lane) = app.admit(&job.request, now) else {
            let problem = if app.reach.is_empty() { Problem::NoExecutor } else { Problem::Overloaded };
            return self.finished.push((ticket, job, Err(problem)));
        };
        let mut pending = Pending::new(job, lane);
        // Room on an executor is first for those who have been waiting for it.
        if app.next_lane(now).is_none()
            && app.lanes[lane].throttle.has_room(now)
            && let Some(executor) = pending.choose(&app.reach, &mut self.executors, now, io)
        {
            pending.send(ticket, executor, &app.reach, &mut self.executors, now, io);
            app.lanes[lane].throttle.sent();
        } else {
            app.lanes[lane].backlog.push(ticket, pending.job.arrived);
        }
        self.pending.insert(ticket, pending);
    }

    pub fn abandon(&mut self, ticket: Ticket, now: Moment) {
        if let Some(pending) = self.pending.get_mut(&ticket).filter(|pending| !pending.abandoned) {
            pending.abandoned = true;
            lane_of(&mut self.apps, pending).patience.hung_up(now.since(pending.job.arrived), now);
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
                let lane = lane_of(&mut self.apps, pending);
                lane.throttle.answered(now.since(pending.sent), now);
                lane.backlog.answered();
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
            Err(Refusal::StorageFull) => Err(Problem::StorageFull),
            Err(Refusal::TimedOut) => Err(Problem::TimedOut),
            Err(Refusal::KeyReused) => Err(Problem::KeyReused),
            // The client sent no key. An earlier attempt at this same call may have been applied.
            Err(Refusal::KeyExpired)
                if matches!(pending.job.request.key, Some(IdempotencyKey::Gateway { .. })) =>
            {
                Err(Problem::TimedOut)
            }
            Err(Refusal::KeyExpired) => Err(Problem::KeyExpired),
            Err(Refusal::KeyFromFuture) => Err(Problem::KeyFromFuture),
        };
        self.finish(ticket, result);
    }

    pub fn lost(&mut self, address: Address, now: Moment) {
        self.apps.values_mut().for_each(|app| app.reach.demote(address));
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
        lane_of(&mut self.apps, pending).throttle.release();
        self.pausing.insert((at, ticket));
        self.resent += 1;
    }

    /// Its ticket may be left in a queue, which skips it.
    fn finish(&mut self, ticket: Ticket, result: Result<Answer, Problem>) {
        let Pending { job, on, lane, .. } = self.pending.remove(&ticket).expect("a request finishes once");
        let app = self.apps.get_mut(&job.request.app).expect("apps are not forgotten");
        if let Some(executor) = on {
            self.executors.release(executor);
            app.lanes[lane].throttle.release();
        }
        app.release(&job.request, lane);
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
            self.cancel_unwanted(now, io);
        }
        for (_, ticket) in self.pausing.extract_if(..=(now, Ticket::MAX), |_| true) {
            if let Some(pending) = self.pending.get(&ticket) {
                lane_of(&mut self.apps, pending).backlog.push(ticket, pending.job.arrived);
            }
        }
        self.shed(now);
        self.send_queued(now, io);
        let mut next = if self.pending.is_empty() { Moment::NEVER } else { self.next_watch };
        for (name, app) in &mut self.apps {
            if app.next_lane(now).is_some() {
                next = next.min(now + TRY_QUEUE_EVERY);
            }
            if let Some(demand) = app.demand(name, report_every, now) {
                report(demand, io);
            }
        }
        self.pausing.first().map_or(next, |&(at, _)| next.min(at))
    }

    /// Refuses those at the heads of the queues that are no longer worth running.
    fn shed(&mut self, now: Moment) {
        let mut shed = Vec::new();
        for Lane { backlog, .. } in self.apps.values_mut().flat_map(|app| &mut app.lanes) {
            while let Some((ticket, arrived)) = backlog.front() {
                match self.pending.get(&ticket) {
                    None => {}
                    Some(pending) if pending.is_unwanted(now) => {
                        backlog.outwaited(now);
                        shed.push(ticket);
                    }
                    Some(_) if backlog.is_stale(arrived, now) => shed.push(ticket),
                    Some(_) => break,
                }
                backlog.pop();
            }
        }
        shed.into_iter().for_each(|ticket| self.finish(ticket, Err(Problem::Overloaded)));
    }

    fn send_queued(&mut self, now: Moment, io: &mut dyn Io) {
        let mut unwanted = Vec::new();
        for app in self.apps.values_mut() {
            while let Some(lane) = app.next_lane(now) {
                let Lane { backlog, throttle, .. } = &mut app.lanes[lane];
                let (ticket, _) = backlog.front().expect("the lane was chosen for its head");
                match self.pending.get_mut(&ticket) {
                    None => {}
                    Some(pending) if pending.is_unwanted(now) => unwanted.push(ticket),
                    Some(pending) => {
                        let Some(to) = pending.choose(&app.reach, &mut self.executors, now, io) else {
                            break;
                        };
                        pending.send(ticket, to, &app.reach, &mut self.executors, now, io);
                        throttle.sent();
                    }
                }
                backlog.pop();
            }
        }
        unwanted.into_iter().for_each(|ticket| self.finish(ticket, Err(Problem::Overloaded)));
    }

    /// Stops queries whose clients have gone, if others are waiting. A mutation is left to finish, as
    /// its client will be back for the outcome.
    fn cancel_unwanted(&mut self, now: Moment, io: &mut dyn Io) {
        for ticket in self.tickets(|pending| pending.is_unwanted(now) && pending.job.request.key.is_none()) {
            let pending = &self.pending[&ticket];
            let backlog = &mut lane_of(&mut self.apps, pending).backlog;
            if let Some(executor) = pending.on.filter(|_| backlog.queued() > 0) {
                backlog.outwaited(now);
                io.send(Peer::At(executor), Invoke::Cancel(pending.id(ticket)).into());
                self.finish(ticket, Err(Problem::Overloaded));
            }
        }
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

fn lane_of<'a>(apps: &'a mut BTreeMap<Text, App>, pending: &Pending) -> &'a mut Lane {
    &mut apps.get_mut(&pending.job.request.app).expect("apps are not forgotten").lanes[pending.lane]
}
