//! How busy and how alive each executor is, as far as its answers show, and which to use.
//!
//! Requests in flight are a poor measure of load: a thousand writes waiting for a ledger cost an
//! executor nothing. But it starts requests in order, so an answer proves that all those sent
//! earlier have been taken up. Its *load* is the number sent since. A pong proves the same, and is
//! asked for when the load is high or the executor is silent. One that owes nothing is left alone.

use std::collections::VecDeque;
use std::time::Duration;

use lattice::Place;
use wire::message::invoke::{Invoke, Roster};
use wire::{Address, Io, Moment, Peer, Table};

use crate::reach::Reach;

/// At this load an executor is sent no more, and requests wait here, where any executor can get them.
const WINDOW: usize = 128;
/// `Busy` halves an executor's window, down to this, and each answer widens it by one.
const LEAST_WINDOW: usize = 1;
/// How much more load an affinity puts up with, to stay where its data is cached. It must be
/// more than gathers while an executor naps or waits for a core: a request that moves misses everything.
const LOYALTY: usize = 32;
/// A queue of this length whose head has waited this long counts for more than its length. Requests
/// are dear there, as they are on a replacement whose cache is still cold.
const SLUGGISH: (usize, Duration) = (10, Duration::from_millis(6));
/// Counts as load on an executor that is slow to answer a ping, or has lately been unable to serve.
const DOUBT: usize = 80;
/// How far to look for room, so that a full fleet costs no more to search than a small one.
const CANDIDATES: usize = 24;

const PING_AFTER: Duration = Duration::from_millis(30);
const DOUBT_AFTER: Duration = Duration::from_millis(25);
pub const FROZEN_AFTER: Duration = Duration::from_millis(100);
/// Only sending shows that the other end has dropped a connection.
const PING_AGAIN: Duration = Duration::from_millis(500);
/// Each executor's silence is judged against the others': when all are slow the cause is load, and
/// pings and second attempts would only add to it. This is the most that is allowed for that.
const MOST_ALLOWANCE: Duration = Duration::from_secs(1);
const DOUBT_LASTS: Duration = Duration::from_millis(100);
/// A neighbour that says `Busy` has its own gateway's work. Moving more there would only cost packets.
const FULL_LASTS: Duration = Duration::from_millis(500);
const FIRST_REST: Duration = Duration::from_millis(2);
const LONGEST_REST: Duration = Duration::from_millis(40);
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// Stands for a ping among the ids of requests.
const PING: u64 = u64::MAX;

#[derive(Default)]
struct Executor {
    /// Sent, and not known to have been taken up.
    unconfirmed: VecDeque<(u64, Moment)>,
    /// How much narrower than `WINDOW` its window is.
    narrowed: usize,
    /// Requests that count on its answer.
    owed: u32,
    silent_since: Moment,
    /// When the first and the last of the pings in this silence were sent.
    pinged: Option<(Moment, Moment)>,
    /// Its connection was lost, so it gets only pings until it answers one.
    lost: bool,
    rest: Duration,
    resting_until: Moment,
    doubted_until: Moment,
    full_until: Moment,
}

impl Executor {
    fn unanswered_for(&self, allowance: Duration, now: Moment) -> Duration {
        self.pinged.map_or(Duration::ZERO, |(first, _)| now.since(first + allowance))
    }

    fn owes_pong(&self) -> bool {
        self.unconfirmed.iter().any(|&(id, _)| id == PING)
    }

    fn is_sluggish(&self, now: Moment) -> bool {
        self.unconfirmed.len() >= SLUGGISH.0 && now.since(self.unconfirmed[0].1) >= SLUGGISH.1
    }

    fn ping(&mut self, address: Address, now: Moment, io: &mut dyn Io) {
        match &mut self.pinged {
            Some((_, last)) if now.since(*last) < PING_AGAIN => return,
            Some((_, last)) => *last = now,
            None => self.pinged = Some((now, now)),
        }
        if !self.owes_pong() {
            self.unconfirmed.push_back((PING, now));
        }
        io.send(Peer::At(address), Invoke::Ping.into());
    }

    fn rest(&mut self, now: Moment) {
        if now >= self.resting_until {
            self.rest = (self.rest * 2).clamp(FIRST_REST, LONGEST_REST);
            self.resting_until = now + self.rest;
        }
    }
}

/// What an executor said.
pub enum Word {
    Answer(u64),
    Busy(u64),
    Unavailable(u64),
    Pong,
}

#[derive(Default)]
pub struct Executors {
    known: Table<Address, Executor>,
    /// How long an executor takes to say anything at all: a moving average.
    usual_silence: Duration,
}

impl Executors {
    /// Where a request should go, if anywhere has room. `avoid` has just failed it.
    pub fn choose(
        &mut self,
        roster: &Roster,
        affinity: Option<&str>,
        avoid: Option<Address>,
        now: Moment,
        io: &mut dyn Io,
    ) -> Option<Address> {
        let random = io.random();
        if let Some(affinity) = affinity {
            // If all its own choices are dead, the next try must not be at the same ones.
            let preferred = self.first_with_room(roster.choices(affinity).take(CANDIDATES), avoid, now, io);
            return preferred.or_else(|| self.choose_from(roster, random as u32, avoid, now, io));
        }
        let two = [random as u32, (random >> 32) as u32].map(|start| {
            from_slot(roster, start).take(CANDIDATES).find_map(|address| self.weigh(address, avoid, now, io))
        });
        two.into_iter().flatten().min_by_key(|&(_, load)| load).map(|(address, _)| address)
    }

    /// As `choose`, but on this machine or else a neighbour, unless none of those is alive.
    pub fn choose_nearby(
        &mut self,
        reach: &Reach,
        affinity: Option<&str>,
        avoid: Option<Address>,
        now: Moment,
        io: &mut dyn Io,
    ) -> Option<Address> {
        let hash = affinity.map_or_else(|| io.random(), |affinity| Place::of(affinity).0);
        let mut at_home = None;
        for roster in [reach.preferred(hash >> 32), &reach.home] {
            at_home = self.choose(roster, affinity, avoid, now, io);
            let load = at_home.and_then(|home| self.weigh(home, avoid, now, io));
            if load.is_some_and(|(_, load)| load <= LOYALTY) {
                return at_home;
            }
        }
        let are_gone = |roster: &Roster| roster.slots.iter().flatten().all(|&it| self.is_gone(it, now));
        let is_homeless = are_gone(&reach.home);
        if is_homeless && are_gone(&reach.neighbours) {
            return self.choose(&reach.all, affinity, avoid, now, io);
        }
        let has_spare = |address: &Address| self.known.get(address).is_none_or(|it| now >= it.full_until);
        let neighbours = from_slot(&reach.neighbours, hash as u32).filter(|it| is_homeless || has_spare(it));
        let nearby: Vec<Address> = at_home.into_iter().chain(neighbours).collect();
        self.first_with_room(nearby.into_iter(), avoid, now, io)
    }

    /// As `choose`, but whatever the affinity, from this slot on.
    pub fn choose_from(
        &mut self,
        roster: &Roster,
        slot: u32,
        avoid: Option<Address>,
        now: Moment,
        io: &mut dyn Io,
    ) -> Option<Address> {
        self.first_with_room(from_slot(roster, slot).take(CANDIDATES), avoid, now, io)
    }

    /// A hot affinity looks further and further, and so spreads over as many executors as it needs.
    /// When all are equally busy, nothing is gained by moving, and none moves.
    fn first_with_room(
        &mut self,
        candidates: impl Iterator<Item = Address>,
        avoid: Option<Address>,
        now: Moment,
        io: &mut dyn Io,
    ) -> Option<Address> {
        let mut candidates = candidates.filter_map(|address| self.weigh(address, avoid, now, io));
        let mut best = candidates.next()?;
        while best.1 > LOYALTY
            && let Some(next) = candidates.next()
        {
            if best.1 > LOYALTY + next.1 + next.1.min(LOYALTY) {
                best = next;
            }
        }
        Some(best.0)
    }

    fn weigh(
        &mut self,
        address: Address,
        avoid: Option<Address>,
        now: Moment,
        io: &mut dyn Io,
    ) -> Option<(Address, usize)> {
        Some((address, self.load(address, now, io)? + if avoid == Some(address) { WINDOW } else { 0 }))
    }

    /// Whether it is dead or frozen, as opposed to full.
    fn is_gone(&self, address: Address, now: Moment) -> bool {
        let is_frozen = |executor: &Executor| executor.unanswered_for(self.allowance(), now) >= FROZEN_AFTER;
        self.known.get(&address).is_some_and(|executor| executor.lost || is_frozen(executor))
    }

    /// `None` if it can take nothing now. Being wanted is what gets a lost executor tried again.
    fn load(&mut self, address: Address, now: Moment, io: &mut dyn Io) -> Option<usize> {
        let allowance = self.allowance();
        let Some(executor) = self.known.get_mut(&address) else { return Some(0) };
        if now < executor.resting_until {
            return None;
        }
        let (load, unanswered) = (executor.unconfirmed.len(), executor.unanswered_for(allowance, now));
        if executor.lost || unanswered >= FROZEN_AFTER {
            executor.ping(address, now, io);
            return None;
        }
        if load > 0 && 2 * load + executor.narrowed >= WINDOW && !executor.owes_pong() {
            executor.ping(address, now, io);
        }
        let doubted = unanswered >= DOUBT_AFTER || now < executor.doubted_until;
        let penalty = if doubted { DOUBT } else { usize::from(executor.is_sluggish(now)) * (LOYALTY + load) };
        (load + executor.narrowed < WINDOW).then_some(load + penalty)
    }

    fn allowance(&self) -> Duration {
        (self.usual_silence * 4).min(MOST_ALLOWANCE)
    }

    /// Whether it is slow to answer a ping.
    pub fn is_silent(&self, address: Address, now: Moment) -> bool {
        let allowance = self.allowance();
        self.known
            .get(&address)
            .is_some_and(|executor| executor.unanswered_for(allowance, now) >= DOUBT_AFTER)
    }

    pub fn sent(&mut self, address: Address, id: u64, now: Moment) {
        let executor = self.known.entry(address).or_default();
        if executor.owed == 0 {
            executor.silent_since = now;
        }
        executor.owed += 1;
        executor.unconfirmed.push_back((id, now));
    }

    /// A request no longer counts on this executor.
    pub fn release(&mut self, address: Address) {
        if let Some(executor) = self.known.get_mut(&address) {
            executor.owed -= 1;
        }
    }

    pub fn heard(&mut self, address: Address, word: Word, now: Moment) {
        let Some(executor) = self.known.get_mut(&address) else { return };
        if executor.owed > 0 {
            // The wait before the ping is left out, or long requests would make the allowance feed itself.
            let since_ping = executor.pinged.map_or(Duration::ZERO, |(first, _)| now.since(first));
            let silence = now.since(executor.silent_since).min(PING_AFTER + since_ping).min(MOST_ALLOWANCE);
            self.usual_silence = (self.usual_silence * 127 + silence) / 128;
        }
        (executor.silent_since, executor.pinged, executor.lost) = (now, None, false);
        let id = match word {
            Word::Answer(id) => {
                (executor.rest, executor.narrowed) = (Duration::ZERO, executor.narrowed.saturating_sub(1));
                id
            }
            Word::Busy(id) => {
                executor.narrowed = WINDOW - ((WINDOW - executor.narrowed) / 2).max(LEAST_WINDOW);
                executor.full_until = now + FULL_LASTS;
                executor.rest(now);
                id
            }
            Word::Unavailable(id) => {
                executor.doubted_until = now + DOUBT_LASTS;
                id
            }
            Word::Pong => PING,
        };
        if let Some(place) = executor.unconfirmed.iter().position(|&(other, _)| other == id) {
            executor.unconfirmed.drain(..=place);
        }
    }

    /// Returns whether any request was counting on it.
    pub fn lost(&mut self, address: Address, now: Moment) -> bool {
        let Some(executor) = self.known.get_mut(&address) else { return false };
        (executor.lost, executor.pinged, executor.silent_since) = (true, None, now);
        executor.unconfirmed.clear();
        executor.narrowed = 0;
        executor.rest(now);
        executor.owed > 0
    }

    /// Pings those that owe an answer and are silent. Returns those that seem to be frozen, and
    /// how long each has left its ping unanswered.
    pub fn watch(&mut self, now: Moment, io: &mut dyn Io) -> Table<Address, Duration> {
        let (mut frozen, allowance) = (Table::default(), self.allowance());
        self.known.retain(|&address, executor| {
            let silence = now.since(executor.silent_since);
            if executor.owed > 0 && silence >= PING_AFTER + allowance {
                executor.ping(address, now, io);
                if executor.unanswered_for(allowance, now) >= FROZEN_AFTER {
                    frozen.insert(address, executor.unanswered_for(allowance, now));
                }
            }
            executor.owed > 0 || executor.pinged.is_some() || silence < FORGET_AFTER
        });
        frozen
    }
}

/// A roster's executors, from any slot on and round again.
fn from_slot(roster: &Roster, start: u32) -> impl Iterator<Item = Address> {
    let (before, after) = roster.slots.split_at(start as usize % roster.slots.len().max(1));
    after.iter().chain(before).flatten().copied()
}
