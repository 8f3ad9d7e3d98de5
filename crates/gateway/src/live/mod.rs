//! Live queries: calls that wait at their gateway until their outcome is not the one that their client has.
//!
//! ```text
//! call ─► New ─► Running ── differs ──► 200 or 422
//!                 ▲  │ the same
//!                 │  ▼
//!            Queued ◄─ Asleep ── time is up ──► 204
//! ```
//!
//! A **run** is an ordinary call of each query, so leases, credentials, windows and retries all apply to it. A wait that
//! is asleep holds nothing in any executor. Its read set is with a cache server (`link`), which says when to wake it.
//! A needless wake costs only a run, and `quota` bounds what those take.
//!
//! Invariant: a wait that is asleep either has a time to run again, or its last run's read set is with a cache server
//! that keeps up, and its app still has the code and the secrets of that run.

mod effort;
mod entrance;
mod keys;
mod link;
mod places;
mod question;
mod quota;
mod rest;
mod run;
mod wait;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_lattice::{Tag, Text};
use hence_wire::guest::GuestSample;
use hence_wire::map::{App, Map, NodeId, Role};
use hence_wire::message::invoke::Request;
use hence_wire::message::wake::Wait as Message;
use hence_wire::{Address, Io, Moment, Table};

use crate::call::Directory;
use crate::routing::{ABANDONED_WAIT, Router};
use crate::{Call, Problem, Response, Ticket};
use effort::Effort;
use link::Link;
use places::{Pass, STALL};
use question::Question;
use quota::Quota;
use rest::MIN_RERUN_GAP;
pub use run::Basis;
use run::{Run, Verdict};
use wait::{LastRun, State, Wait};

/// One whose read set is not known runs this often.
const POLL_GAP: Duration = Duration::from_secs(5);
/// Waits that are only in doubt run this far apart, or closer if they would otherwise take longer than the next.
const DOUBT_GAP: Duration = Duration::from_micros(500);
const MAX_DOUBT_SPREAD: Duration = Duration::from_secs(4);
/// A call is refused once so many of its runs in a row have been torn.
const MAX_TORN_RUNS: u32 = 3;
/// So many waits are seen to in one turn, so that calls are not held up.
const WAITS_A_TURN: usize = 64;
/// A turn concludes runs until their effort adds up to this, and begins as much of each app's reruns.
const EFFORT_A_TURN: Duration = Duration::from_millis(1);
/// A run of less effort is concluded at once, as that adds little to taking its answers.
const SLIGHT_EFFORT: Duration = Duration::from_micros(100);
/// How soon to look again whether the cache server has caught up.
const LINK_RECHECK: Duration = Duration::from_millis(10);

/// What the rest of the gateway knows at this moment.
pub struct Context<'a> {
    pub directory: &'a Directory,
    pub router: &'a Router,
    pub node: NodeId,
    pub guests: &'a GuestSample,
    pub date: Time,
    /// Cluster time, by which keys expire.
    pub time: Time,
    /// `None` once the gateway has been without a lease for too long. Until then a lapse makes it zero.
    pub floor: Option<Time>,
}

fn sum(tags: &[Tag]) -> u64 {
    tags.iter().fold(0, |sum, tag| sum.wrapping_add(tag.0))
}

#[derive(Default)]
pub struct Live {
    waits: Table<Ticket, Box<Wait>>,
    /// The wait and the query that each call under way is for.
    runs: Table<Ticket, (Ticket, usize)>,
    /// The waits whose runs are over, and have yet to be concluded.
    over: VecDeque<Ticket>,
    serial: u64,
    timers: BTreeSet<(Moment, Ticket)>,
    quotas: BTreeMap<Text, Quota>,
    link: Link,
    next_doubt: Moment,
    /// The waits whose credentials a new map may have revoked.
    unchecked: BTreeSet<Ticket>,
    gateways: usize,
    /// How many apps have reruns under way, or queued.
    busy_apps: u32,
    /// The calls for the gateway to start, and their responses.
    pub calls: Vec<(Ticket, Call<String>)>,
    pub ended: Vec<(Ticket, Response, Option<Basis>)>,
    /// For clients.
    pub responses: Vec<(Ticket, Response)>,
    pub reruns: u64,
}

impl Live {
    /// How many calls are waiting, or running in order to.
    pub fn len(&self) -> usize {
        self.waits.len()
    }

    /// Takes a call that [is live](Call::is_live). Unless it is refused, it gets one of the `responses`.
    pub fn begin(
        &mut self,
        ticket: Ticket,
        call: Call<&str>,
        directory: &Directory,
        date: Time,
        now: Moment,
    ) -> Result<(), Problem> {
        let mut wait = Wait::new(Question::of(call)?, directory, date, now)?;
        let quota = self.quotas.entry(call.app.into()).or_default();
        let keys = if wait.question.wait.is_zero() { 0 } else { quota.entrance.keys_of(|| wait.hash(), now) };
        wait.hold(keys, quota)?;
        quota.entrance.enqueue(ticket, &wait.end_user);
        self.waits.insert(ticket, Box::new(wait));
        self.set_timer(ticket, now + entrance::MAX_WAIT);
        Ok(())
    }

    /// Starts the first runs that their apps have room for.
    fn let_in(&mut self, now: Moment) {
        let mut due = Vec::new();
        for Quota { entrance, .. } in self.quotas.values_mut() {
            while let Some(ticket) = entrance.dequeue() {
                let Some(wait) = self.waits.get_mut(&ticket) else { continue };
                wait.pass = Some(entrance.enter(&wait.end_user, wait.queries_at_once()));
                due.push(ticket);
            }
        }
        for ticket in due {
            self.run(ticket, now);
            if self.wait(ticket).is_abandoned {
                self.wait(ticket).state.run().abandon(now);
            }
        }
    }

    /// Has a run give its places back if it has had no answer since it was last looked at.
    fn review_run(&mut self, ticket: Ticket, now: Moment) {
        let wait = self.waits.get_mut(&ticket).expect("it is running");
        let quota = self.quotas.get_mut(wait.question.app()).expect("it has begun");
        let answered = wait.state.run().effort.queries;
        let pass = wait.pass.as_mut().expect("only a run with places has a timer");
        if std::mem::replace(&mut pass.answered, answered) != answered {
            return self.set_timer(ticket, now + STALL);
        }
        if wait.last.is_some() {
            quota.stall_rerun(&wait.end_user, &mut pass.effort);
        } else {
            quota.entrance.leave(&wait.end_user, *pass);
            wait.pass = None;
        }
        self.set_timer(ticket, Moment::NEVER);
    }

    /// Makes a request a run of a live query, if it is for one of the `calls`.
    pub fn prepare(&self, ticket: Ticket, request: &mut Request) -> Result<(), Problem> {
        let Some((wait, _)) = self.runs.get(&ticket) else { return Ok(()) };
        if request.key.is_some() {
            return Err(Problem::BadRequest("only a query can be watched, and this is a mutation"));
        }
        let State::Running(run) = &self.waits[wait].state else { unreachable!("a run outlasts its calls") };
        run.prepare(request);
        Ok(())
    }

    /// Whether a ticket is that of one of the `calls`, whose response is to be added to those that have `ended`.
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.runs.contains_key(&ticket)
    }

    fn wait(&mut self, ticket: Ticket) -> &mut Wait {
        self.waits.get_mut(&ticket).expect("it has not been answered")
    }

    fn set_timer(&mut self, ticket: Ticket, at: Moment) {
        let earlier = std::mem::replace(&mut self.wait(ticket).timer, at);
        self.timers.remove(&(earlier, ticket));
        self.timers.extend((at < Moment::NEVER).then_some((at, ticket)));
    }

    fn run(&mut self, ticket: Ticket, now: Moment) {
        let run = Run::new(self.wait(ticket).woken_for);
        self.begin_run(ticket, run, now);
    }

    fn begin_run(&mut self, ticket: Ticket, run: Run, now: Moment) {
        let timer = self.wait(ticket).pass.map_or(Moment::NEVER, |_| now + STALL);
        self.set_timer(ticket, timer);
        self.wait(ticket).state = State::Running(Box::new(run));
        self.start_queries(ticket);
    }

    /// Starts as many of a run's queries as may run.
    fn start_queries(&mut self, ticket: Ticket) {
        let wait = self.waits.get_mut(&ticket).expect("it has not been answered");
        let Wait { question, state: State::Running(run), .. } = &mut **wait else { return };
        while let Some(query) = run.next_query(question) {
            self.serial += 1;
            let call = crate::http::ticket_of_live_run(self.serial);
            self.runs.insert(call, (ticket, query));
            self.calls.push((call, question.call(query)));
        }
    }

    fn take_response(
        &mut self,
        (call, response, basis): (Ticket, Response, Option<Basis>),
        context: &Context,
        io: &mut dyn Io,
    ) {
        let (ticket, query) = self.runs.remove(&call).expect("a call gets one response");
        let wait = self.waits.get_mut(&ticket).expect("a run outlasts its calls");
        let run = wait.state.run();
        run.take(&wait.question, query, response, basis);
        run.stop_if_unwanted(&wait.question, io.now());
        if !run.is_over(&wait.question) {
            wait.hold_results(self.quotas.get_mut(wait.question.app()).expect("it has begun"));
        }
        let run = wait.state.run();
        if !run.is_over(&wait.question) {
            self.start_queries(ticket);
        } else if wait.question.is_batch && run.effort.time() > SLIGHT_EFFORT {
            self.over.push_back(ticket);
        } else {
            self.conclude(ticket, context, io);
        }
    }

    /// Answers a wait whose run is over, or puts it to sleep, or has it run again.
    fn conclude(&mut self, ticket: Ticket, context: &Context, io: &mut dyn Io) {
        let wait = self.waits.get_mut(&ticket).expect("it has just run");
        let run = std::mem::take(wait.state.run());
        let quota = self.quotas.get_mut(wait.question.app()).expect("it has begun");
        wait.hold_results(quota);
        let is_rerun = wait.last.is_some();
        if let Some(pass) = wait.pass.take_if(|_| !is_rerun) {
            quota.entrance.leave(&wait.end_user, pass);
        }
        quota.entrance.learn(run.effort);
        if run.is_behind_dates {
            let run = Run::catching_up(context.time.max(wait.woken_for));
            return self.begin_run(ticket, run, io.now());
        }
        wait.torn_runs = if run.is_torn { wait.torn_runs + 1 } else { 0 };
        if (1..MAX_TORN_RUNS).contains(&wait.torn_runs) {
            return self.run(ticket, io.now());
        }
        if let Some(pass) = wait.pass.take() {
            quota.end_rerun(&wait.end_user, pass.effort);
        }
        // What is wrong with a batch's credential or tokens is no one query's outcome.
        let session = match wait.question.is_batch {
            true => context.directory.join_tokens(&wait.question.caller(), context.date),
            false => Ok(String::new()),
        };
        let to_expiry = run
            .expires
            .filter(|_| rules::holds(924))
            .map(|at| at.since(context.time).min(2 * wait.question.wait));
        let gap = run.lacks_reads.then_some(POLL_GAP).into_iter().chain(to_expiry).min();
        let poll_at = gap.map(|gap| wait.rest.end.max(io.now() + gap));
        let effort = run.effort;
        let verdict =
            if run.is_torn { Err(Problem::Unavailable) } else { run.conclude(&wait.question, session) };
        // The cache server keeps the keys of a wait that has read the same again. After an answer it gets them anew.
        if let Some(last) = &wait.last
            && !matches!(&verdict, Ok(Verdict::Unchanged { tags, .. }) if sum(tags) == last.sum_of_tags)
        {
            let replacing = Effort { replaced_keys: effort.keys, ..Effort::default() };
            quota.charge(replacing.time(), self.busy_apps, io.now());
        }
        match verdict {
            Ok(Verdict::Changed(served)) => self.finish(ticket, Ok(served), io),
            Ok(Verdict::Unchanged { served, .. }) if io.now() >= wait.until => {
                self.finish(ticket, Ok(served), io)
            }
            Ok(Verdict::Unchanged { served, snapshot, tags }) => {
                let last = LastRun { unchanged: served, snapshot, effort, sum_of_tags: sum(&tags) };
                if let Err(problem) = self.park(ticket, last, tags, context, io) {
                    self.finish(ticket, Err(problem), io);
                } else if let Some(due) = poll_at {
                    let wait = self.wait(ticket);
                    wait.state = State::Asleep(due);
                    let timer = wait.timer.min(due);
                    self.set_timer(ticket, timer);
                }
            }
            // Under overload a wait loses freshness. Refused, it would come back as a call.
            Err(problem) if is_rerun && problem.status() == 429 && io.now() + MIN_RERUN_GAP < wait.until => {
                let due = wait.rest.end.max(io.now() + MIN_RERUN_GAP);
                wait.state = State::Asleep(due);
                self.set_timer(ticket, due);
            }
            Err(problem) => self.finish(ticket, Err(problem), io),
        }
    }

    /// Puts a wait to sleep until one of these keys is written above its last run's snapshot.
    fn park(
        &mut self,
        ticket: Ticket,
        last: LastRun,
        tags: Vec<Tag>,
        context: &Context,
        io: &mut dyn Io,
    ) -> Result<(), Problem> {
        if self.link.is_full(io) {
            return Err(Problem::TooManyWaits);
        }
        let snapshot = last.snapshot;
        let wait = self.waits.get_mut(&ticket).expect("it has just run");
        let (timer, app) =
            (wait.end(context.directory, context.date, io.now())?, Text::from(wait.question.app()));
        let quota = self.quotas.get_mut(&app).expect("it has begun");
        wait.hold(tags.len(), quota)
            .inspect_err(|_| quota.entrance.turn_away(wait.hash(), tags.len(), io.now()))?;
        wait.state = State::Asleep(Moment::NEVER);
        if wait.last.replace(last).is_none() {
            self.link.count_in();
        }
        self.set_timer(ticket, timer);
        self.link
            .open(&context.directory.map, context.node, &context.guests.caches, io)
            .ok_or(Problem::CacheStuck)?;
        self.link.send(Message::Begin { id: ticket, app, snapshot, tags }, io);
        Ok(())
    }

    fn finish(&mut self, ticket: Ticket, response: Response, io: &mut dyn Io) {
        self.set_timer(ticket, Moment::NEVER);
        let wait = self.waits.remove(&ticket).expect("a call gets one response");
        wait.release(self.quotas.get_mut(wait.question.app()).expect("it has begun"));
        if wait.last.is_some() {
            self.link.end(ticket, io);
        }
        self.responses.push((ticket, response));
    }

    /// The client has hung up. It may still be listening, so its time is simply up.
    pub fn abandon(&mut self, ticket: Ticket, now: Moment) {
        let Some(wait) = self.waits.get_mut(&ticket) else { return };
        wait.until = now;
        match &mut wait.state {
            State::Running(run) => run.abandon(now),
            State::New(limit) => {
                *limit = (now + ABANDONED_WAIT).min(*limit);
                let limit = *limit;
                wait.is_abandoned = true;
                self.set_timer(ticket, limit);
            }
            _ => self.set_timer(ticket, now),
        }
    }

    /// Takes a cache server's message.
    pub fn receive(&mut self, message: Message, now: Moment) {
        match message {
            Message::Woken { id, time, is_certain } => {
                let is_news =
                    |wait: &&mut Box<Wait>| wait.last.as_ref().is_some_and(|last| time > last.snapshot);
                if let Some(wait) = self.waits.get_mut(&id).filter(is_news) {
                    wait.woken_for = wait.woken_for.max(time);
                    self.wake(id, is_certain, now);
                }
            }
            Message::Fed(frontier) => self.link.fed(frontier),
            _ => {}
        }
    }

    /// Has a wait run again, if it is asleep. One that is running will tell its cache server what it has seen.
    fn wake(&mut self, ticket: Ticket, is_certain: bool, now: Moment) {
        let gap = DOUBT_GAP.min(MAX_DOUBT_SPREAD / self.waits.len() as u32);
        let wait = self.waits.get_mut(&ticket).expect("only a wait is woken");
        let State::Asleep(due) = &mut wait.state else { return };
        if is_certain {
            *due = wait.rest.take_news();
        } else if *due > self.next_doubt.max(now) + gap {
            self.next_doubt = self.next_doubt.max(now) + gap;
            *due = wait.rest.end.max(self.next_doubt);
        }
        let timer = wait.timer.min(*due);
        self.set_timer(ticket, timer);
    }

    /// Takes the end of any connection.
    pub fn lost(&mut self, peer: Address, now: Moment) {
        if self.link.lost(peer) && rules::holds(798) {
            Vec::from_iter(self.waits.keys().copied()).into_iter().for_each(|it| self.wake(it, false, now));
        }
    }

    /// Takes a new map, and the one before it.
    pub fn follow(&mut self, map: &Map, earlier: Option<&Map>, now: Moment) {
        self.gateways = map.with_role(Role::Gateway).count();
        let Some(earlier) = earlier.filter(|_| !self.waits.is_empty()) else { return };
        for (name, old) in &earlier.apps {
            let differs = |test: &dyn Fn(&App) -> bool| map.apps.get(name).is_none_or(test);
            let runs_otherwise =
                differs(&|new| new.code != old.code || new.secrets != old.secrets) && rules::holds(797);
            let admits_fewer = differs(&|new| new.auth != old.auth || !new.keys.starts_with(&old.keys));
            if !runs_otherwise && !admits_fewer {
                continue;
            }
            let waits = self.waits.iter().filter(|(_, wait)| wait.question.app() == name.as_str());
            for ticket in Vec::from_iter(waits.map(|(&ticket, _)| ticket)) {
                self.unchecked.extend(admits_fewer.then_some(ticket));
                match &mut self.wait(ticket).state {
                    _ if !runs_otherwise => {}
                    State::Running(run) => run.is_torn = true,
                    _ => self.wake(ticket, false, now),
                }
            }
        }
    }

    /// Ends a wait that is not running if its time is up or its credential is no good, and else queues it if it is due.
    fn review(&mut self, ticket: Ticket, context: &Context, io: &mut dyn Io) {
        let (now, Some(wait)) = (io.now(), self.waits.get_mut(&ticket)) else { return };
        match wait.state {
            State::New(limit) if now >= limit => return self.finish(ticket, Err(Problem::Busy), io),
            State::Running(_) if now >= wait.timer => return self.review_run(ticket, now),
            State::New(_) | State::Running(_) => return,
            State::Asleep(_) | State::Queued => {}
        }
        let mut timer = match wait.end(context.directory, context.date, now) {
            Err(problem) => return self.finish(ticket, Err(problem), io),
            Ok(_) if now >= wait.until => {
                let unchanged = wait.last.as_ref().expect("it has run").unchanged.clone();
                return self.finish(ticket, Ok(unchanged), io);
            }
            Ok(end) => end,
        };
        match wait.state {
            State::Asleep(due) if due > now => timer = timer.min(due),
            State::Asleep(_) => {
                wait.state = State::Queued;
                self.quotas.get_mut(wait.question.app()).expect("it has waited").enqueue(
                    ticket,
                    &wait.end_user,
                    wait.cpu(),
                );
            }
            _ => {}
        }
        self.set_timer(ticket, timer);
    }

    /// Starts the reruns that their apps can afford. Returns when the next can be.
    fn rerun(&mut self, context: &Context, now: Moment) -> Moment {
        let (mut due, mut put_off) = (Vec::new(), Vec::new());
        self.busy_apps = self.quotas.values().filter(|quota| quota.is_busy()).count() as u32;
        for (app, quota) in &mut self.quotas {
            let mut effort = Duration::ZERO;
            while effort < EFFORT_A_TURN
                && quota.next_rerun() <= now
                && let Some(ticket) = quota.dequeue()
            {
                let Some(wait) = self.waits.get_mut(&ticket) else { continue };
                let cpu = wait.cpu();
                let executors = context.router.roster(app).slots.len()
                    / (self.gateways + context.guests.census.gateways).max(1);
                if let Err(later) =
                    quota.begin_rerun(&wait.end_user, (cpu, wait.effort_at_once()), executors as u32, now)
                {
                    wait.state = State::Asleep(later);
                    wait.rest.put_off(later);
                    put_off.push((ticket, wait.timer.min(later)));
                    continue;
                }
                wait.pass = Some(Pass { effort: wait.effort_at_once(), answered: 0 });
                quota.charge(wait.effort(), self.busy_apps, now);
                effort += wait.effort();
                wait.rest.begin_after(cpu, now);
                due.push(ticket);
            }
        }
        put_off.into_iter().for_each(|(ticket, at)| self.set_timer(ticket, at));
        self.reruns += due.len() as u64;
        due.into_iter().for_each(|ticket| self.run(ticket, now));
        self.quotas.values().map(Quota::next_rerun).min().unwrap_or(Moment::NEVER)
    }

    /// Ends every wait that is between runs, as this gateway cannot tell when it should run.
    fn give_up(&mut self, problem: Problem, io: &mut dyn Io) {
        let waits =
            self.waits.iter().filter(|(_, wait)| matches!(wait.state, State::Asleep(_) | State::Queued));
        let tickets = Vec::from_iter(waits.map(|(&ticket, _)| ticket));
        if !tickets.is_empty() {
            tracing::warn!("ending {} live queries' waits: {}", tickets.len(), problem.describe().2);
        }
        tickets.into_iter().for_each(|ticket| self.finish(ticket, Err(problem.clone()), io));
    }

    /// Does what is due, and returns when more will be.
    pub fn poll(&mut self, context: &Context, io: &mut dyn Io) -> Moment {
        let now = io.now();
        std::mem::take(&mut self.ended).into_iter().for_each(|ended| self.take_response(ended, context, io));
        let mut effort = Duration::ZERO;
        while let Some(ticket) = self.over.pop_front_if(|_| effort < EFFORT_A_TURN) {
            effort += self.wait(ticket).state.run().effort.time();
            self.conclude(ticket, context, io);
        }
        let mut next = Moment::NEVER;
        match context.floor {
            None => self.give_up(Problem::NoLease, io),
            Some(floor) => match self.link.poll(floor, io) {
                Some(probe) => next = probe,
                None => self.give_up(Problem::CacheStuck, io),
            },
        }
        for _ in 0..WAITS_A_TURN {
            let due = self.timers.first().filter(|&&(at, _)| at <= now).map(|&(_, ticket)| ticket);
            let Some(ticket) = due.or_else(|| self.unchecked.pop_first()) else { break };
            self.review(ticket, context, io);
        }
        self.let_in(now);
        next = next.min(if self.link.is_behind(io) { now + LINK_RECHECK } else { self.rerun(context, now) });
        if self.unchecked.is_empty() && self.over.is_empty() {
            self.timers.first().map_or(next, |&(at, _)| next.min(at))
        } else {
            now
        }
    }
}
