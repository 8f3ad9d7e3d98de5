//! Calls on other executors.
//!
//! A call carries the request's view and the writes so far, and brings back an outcome and more
//! writes. The callee holds nothing else, so if it dies or freezes the call simply goes to the next
//! executor, or in the end runs here. Only one answer is taken.
//!
//! On a starved machine live callees look frozen, at every depth of a request at once. So a call that
//! is given up is cancelled all the way down, and each further attempt is given longer. Otherwise the
//! work would multiply with each level, and keep the machine starved.

use std::sync::Arc;
use std::time::Duration;

use wire::message::invoke::{self, Invoke, Refusal, Returned, Roster};
use wire::{Address, Io, Moment, Peer, Table};

use crate::Executor;
use crate::executor::SlowLane;
use crate::job::{CallId, Job, Root, RootKind, Wake, Work};

const MAX_ATTEMPTS: u8 = 3;
const PING_AFTER: Duration = Duration::from_millis(30);
const FROZEN_AFTER: Duration = Duration::from_millis(100);
const SHUN_DEAD: Duration = Duration::from_millis(100);
const SHUN_FROZEN: Duration = Duration::from_secs(2);
/// With an executor dying every second, the roster is always about to be out of date.
const ASK_ROSTER_EVERY: Duration = Duration::from_millis(500);
const WAIT_FOR_ROSTER: Duration = Duration::from_millis(50);

struct Sent {
    to: Address,
    at: Moment,
    attempts: u8,
}

#[derive(Default)]
struct Callee {
    heard: Moment,
    pinged: Option<Moment>,
}

pub struct Remote {
    /// This executor's.
    pub address: Address,
    roster: Option<Arc<Roster>>,
    roster_asked: Option<Moment>,
    /// Calls that wait for the roster.
    unplaced: Vec<CallId>,
    sent: Table<CallId, Sent>,
    cancelled: Vec<(Address, CallId)>,
    /// Executors that owe an answer.
    callees: Table<Address, Callee>,
    shunned: Table<Address, Moment>,
    start_slow_lane: Option<SlowLane>,
    slow_lane: Option<Address>,
}

impl Remote {
    pub fn new(address: Address, start_slow_lane: Option<SlowLane>) -> Remote {
        Remote {
            address,
            roster: None,
            roster_asked: None,
            unplaced: Vec::new(),
            sent: Table::default(),
            cancelled: Vec::new(),
            callees: Table::default(),
            shunned: Table::default(),
            start_slow_lane,
            slow_lane: None,
        }
    }

    /// The calls that are in the slow lane.
    pub fn in_slow_lane(&self) -> impl Iterator<Item = CallId> {
        self.sent.iter().filter(|(_, sent)| Some(sent.to) == self.slow_lane).map(|(&id, _)| id)
    }

    pub fn has(&self, call: CallId) -> bool {
        self.sent.contains_key(&call)
    }

    pub fn cancel(&mut self, call: CallId) {
        self.cancelled.extend(self.sent.remove(&call).map(|sent| (sent.to, call)));
    }

    pub fn send_cancellations(&mut self, io: &mut dyn Io) {
        for (callee, call) in self.cancelled.drain(..) {
            io.send(Peer::At(callee), Invoke::Cancel(call).into());
        }
    }

    pub fn heard(&mut self, from: Peer, now: Moment) {
        if let Peer::At(address) = from
            && let Some(callee) = self.callees.get_mut(&address)
        {
            *callee = Callee { heard: now, pinged: None };
        }
    }

    pub fn share_roster(&self, to: Peer, io: &mut dyn Io) {
        if let Some(roster) = &self.roster {
            io.send(to, Invoke::Roster(roster.clone()).into());
        }
    }

    pub fn learn(&mut self, roster: Arc<Roster>, work: &mut Work) {
        self.roster = Some(roster);
        self.unplaced.drain(..).for_each(|id| work.wake(id, Wake::Place));
    }

    /// Whether a newer roster than this one's is on its way, having asked for it if it may.
    fn awaits_roster(&mut self, job: &Job, app: &str, io: &mut dyn Io) -> bool {
        if self.roster.as_ref().is_some_and(|roster| roster.version == job.scope.roster) {
            return false;
        }
        let now = io.now();
        if self.roster_asked.is_none_or(|asked| now.since(asked) > ASK_ROSTER_EVERY) {
            self.roster_asked = Some(now);
            io.send(job.from, Invoke::AskRoster { app: app.into() }.into());
            return true;
        }
        !self.unplaced.is_empty()
    }
}

impl Executor {
    /// Returns false if the call is to run here.
    pub(crate) fn place_elsewhere(&mut self, id: CallId, io: &mut dyn Io) -> bool {
        let Some(call) = self.work.calls.get(&id) else { return true };
        let Some(job) = self.work.jobs.get(&call.job) else { return true };
        if call.affinity.is_some() && self.remote.awaits_roster(job, &self.app, io) {
            self.remote.unplaced.push(id);
            return true;
        }
        self.send_by_affinity(id, 0, io)
    }

    fn send_by_affinity(&mut self, id: CallId, attempts: u8, io: &mut dyn Io) -> bool {
        let affinity = self.work.calls.get(&id).and_then(|call| call.affinity.as_ref());
        let Some((affinity, roster)) = affinity.zip(self.remote.roster.as_ref()) else { return false };
        let now = io.now();
        let usable = |to: &Address| self.remote.shunned.get(to).is_none_or(|&until| now >= until);
        let choice = roster.choices(affinity).find(usable);
        let Some(to) = choice.filter(|&to| to != self.remote.address && attempts < MAX_ATTEMPTS) else {
            return false;
        };
        self.remote.callees.entry(to).or_default();
        self.send_call(id, to, attempts, io);
        true
    }

    pub(crate) fn send_to_slow_lane(&mut self, id: CallId, io: &mut dyn Io) {
        if let Some(mut start) = self.remote.start_slow_lane.take() {
            self.remote.slow_lane = start();
        }
        match (self.remote.slow_lane, self.work.calls.get(&id)) {
            (Some(lane), _) => self.send_call(id, lane, 0, io),
            (None, Some(call)) => self.refuse(call.job, Refusal::Unavailable, io),
            (None, None) => {}
        }
    }

    fn send_call(&mut self, id: CallId, to: Address, attempts: u8, io: &mut dyn Io) {
        let Some(call) = self.work.calls.get(&id) else { return };
        let Some(job) = self.work.jobs.get(&call.job) else { return };
        let now = io.now();
        let message = invoke::Call {
            id,
            app: self.app.clone(),
            function: call.function.clone(),
            arguments: call.arguments.clone(),
            scope: job.scope.clone(),
            writes: call.writes.inherited().to_vec(),
            depth: call.depth,
            may_write: call.may_write,
            time_left: job.deadline.since(now),
        };
        io.send(Peer::At(to), Invoke::Call(message).into());
        self.remote.sent.insert(id, Sent { to, at: now, attempts: attempts + 1 });
    }

    pub(crate) fn called(&mut self, from: Peer, call: invoke::Call, io: &mut dyn Io) {
        let invoke::Call { id, app, function, arguments, scope, writes, depth, may_write, time_left } = call;
        let root = Root { function, arguments, kind: RootKind::Call { writes, depth, may_write } };
        let now = io.now();
        self.accept(Job::new(from, id, root, scope, now, now + time_left), app == self.app, io);
    }

    pub(crate) fn returned(&mut self, from: Peer, id: CallId, returned: Option<Returned>, io: &mut dyn Io) {
        self.remote.heard(from, io.now());
        let Some(&Sent { to, at, .. }) = self.remote.sent.get(&id).filter(|sent| Peer::At(sent.to) == from)
        else {
            return;
        };
        let Some(Returned { outcome, writes, barrier, stats, executors, spans }) = returned else {
            self.remote.shunned.insert(to, io.now() + SHUN_DEAD);
            return self.send_again(id, io);
        };
        self.remote.sent.remove(&id);
        if let Some(call) = self.work.calls.get(&id).filter(|_| Some(to) == self.remote.slow_lane) {
            self.slow.returned(&call.function, io.now().since(at));
        }
        let Some(job) = self.work.calls.get(&id).and_then(|call| self.work.jobs.get_mut(&call.job)) else {
            return;
        };
        if let Some(trace) = &mut job.trace {
            trace.adopt(id, spans, at, io.now());
        }
        let run = &mut job.run;
        run.barrier |= barrier;
        run.stats.calls += stats.calls;
        run.stats.hits += stats.hits;
        run.stats.misses += stats.misses;
        if let Some(wait) = stats.wait {
            wait.keep_if_worse(&mut run.stats.wait);
        }
        for executor in executors {
            if executor != self.remote.address && !run.other_executors.contains(&executor) {
                run.other_executors.push(executor);
            }
        }
        self.finish_call(id, outcome, writes, io);
    }

    fn send_again(&mut self, id: CallId, io: &mut dyn Io) {
        let Some(sent) = self.remote.sent.remove(&id) else { return };
        if Some(sent.to) == self.remote.slow_lane {
            if let Some(call) = self.work.calls.get(&id) {
                self.refuse(call.job, Refusal::Unavailable, io);
            }
        } else if !self.send_by_affinity(id, sent.attempts, io) {
            self.work.wake(id, Wake::Start);
        }
    }

    pub(crate) fn lost_callee(&mut self, peer: Peer, io: &mut dyn Io) {
        if let Peer::At(address) = peer {
            self.give_up_on(address, SHUN_DEAD, io);
        }
    }

    fn give_up_on(&mut self, address: Address, shun: Duration, io: &mut dyn Io) {
        self.remote.callees.remove(&address);
        self.remote.shunned.insert(address, io.now() + shun);
        let owed = self.remote.sent.iter().filter(|(_, sent)| sent.to == address).map(|(&id, _)| id);
        for id in owed.collect::<Vec<_>>() {
            self.send_again(id, io);
        }
    }

    pub(crate) fn patrol_remote(&mut self, io: &mut dyn Io) {
        let (now, remote) = (io.now(), &mut self.remote);
        remote.shunned.retain(|_, until| now < *until);
        if remote.roster_asked.is_some_and(|asked| now.since(asked) > WAIT_FOR_ROSTER) {
            remote.unplaced.drain(..).for_each(|id| self.work.wake(id, Wake::Place));
        }

        let mut owing = Table::default();
        for sent in remote.sent.values() {
            let (since, attempts) = owing.entry(sent.to).or_insert((sent.at, sent.attempts));
            (*since, *attempts) = (sent.at.min(*since), sent.attempts.min(*attempts));
        }
        remote.callees.retain(|address, _| owing.contains_key(address));
        let (mut frozen, longest_wait) =
            (Vec::new(), (self.link.settings.request_limit / 8).max(FROZEN_AFTER));
        for (&address, callee) in &mut remote.callees {
            let (since, attempts) = owing[&address];
            let patience = (FROZEN_AFTER * u32::from(attempts).pow(3)).min(longest_wait);
            match callee.pinged {
                Some(pinged) if now.since(pinged) > patience => frozen.push(address),
                None if now.since(callee.heard.max(since)) > PING_AFTER => {
                    callee.pinged = Some(now);
                    io.send(Peer::At(address), Invoke::Ping.into());
                }
                _ => {}
            }
        }
        for address in frozen {
            io.close(Peer::At(address));
            self.give_up_on(address, SHUN_FROZEN, io);
        }
    }
}
