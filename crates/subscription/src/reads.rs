//! Gets each read answered by some relay, and puts the answer in the cache if that is safe.

use std::time::Duration;

use cache::Cache;
use causal::{Time, rules};
use wire::flow::{Hop, Resource, Timing, Transit, Wait};
use wire::message::read::{Fill, Query, Unable};
use wire::message::watch::Watch;
use wire::{Address, Io, Moment, Peer, Table};

use crate::subscription::Subscription;

/// The relay hedges between stores itself. This is for when the relay is the slow one.
const MIN_TIMEOUT: Duration = Duration::from_millis(25);
/// A relay that still ticks gets this long.
const LATEST_HEDGE: Duration = Duration::from_secs(1);
/// And this much more for each key, since a large read is slow by nature and is dear to repeat.
const TIME_PER_KEY: Duration = Duration::from_millis(1);
/// A read may serve many requests and fills the cache, so it has a deadline of its own.
const TIME_LIMIT: Duration = Duration::from_secs(3);

struct Read<T> {
    purpose: T,
    query: Query,
    /// The relay whose answer may go in the cache, which then expects it.
    watched_by: Option<Peer>,
    last_sent_to: Option<Peer>,
    /// It has been neither refused nor lost there.
    under_way: bool,
    attempts: u32,
    begun: Moment,
    again: Moment,
}

/// How a read ended.
pub struct Answer<T> {
    pub purpose: T,
    /// One for each want, or a reason not to try again from here.
    pub fills: Result<Vec<Fill>, Unable>,
    /// The longest that it queued, at the relay or beyond.
    pub wait: Option<Wait>,
}

impl<T> Answer<T> {
    /// Makes the answer of a read that no relay could serve.
    pub(crate) fn failed(purpose: T) -> Answer<T> {
        Answer { purpose, fills: Err(Unable::Behind), wait: None }
    }
}

/// The reads under way, each with what its owner wants it for.
pub struct Reads<T> {
    reads: Table<u64, Read<T>>,
    hop: Hop,
    /// Whether the last read that was hedged was answered by another relay than the one in use. That one is
    /// then slower than the rest, so neither its round trips nor its ticks are a reason to wait for it.
    is_outrun: bool,
    transits: Table<Address, Transit>,
}

impl<T> Default for Reads<T> {
    fn default() -> Self {
        Reads {
            reads: Table::default(),
            hop: Hop::new(MIN_TIMEOUT),
            is_outrun: false,
            transits: Table::default(),
        }
    }
}

impl<T> Read<T> {
    /// Each attempt goes to the next relay.
    fn send(&mut self, id: u64, hop: &Hop, subscription: &Subscription, io: &mut dyn Io) {
        let Some(relay) = subscription.relay(self.attempts as usize) else { return };
        let time_left = (self.begun + TIME_LIMIT).since(io.now());
        io.send(relay, Watch::Read { id, query: self.query.clone(), time_left }.into());
        let mut wait = hop.timeout_after(self.attempts.min(4)).min(subscription.longest_wait());
        if self.under_way {
            // The stores may be reading every attempt so far, so each hedge waits until the read's age has doubled.
            wait = wait.max(io.now().since(self.begun).min(time_left));
        }
        (self.last_sent_to, self.under_way) = (Some(relay), true);
        self.again = io.now() + wait;
        self.attempts += 1;
    }

    /// A relay that still ticks is busy, not stuck. So are the others, most likely.
    fn is_queued(&self, is_outrun: bool, subscription: &Subscription, now: Moment) -> bool {
        let work = TIME_PER_KEY * self.query.wants.len() as u32;
        let queueing = if is_outrun { Duration::ZERO } else { LATEST_HEDGE.min(subscription.longest_wait()) };
        let is_recent = now.since(self.begun) <= queueing + work;
        self.under_way
            && self.last_sent_to.is_some_and(|relay| subscription.is_alive(relay, now))
            && is_recent
    }

    fn unwatch(&mut self, cache: &mut Cache) {
        if self.watched_by.take().is_some() {
            self.query.wants.iter().for_each(|want| cache.fill(&want.key, None));
        }
    }
}

impl<T> Reads<T> {
    /// Whether this read is under way.
    pub fn has(&self, id: u64) -> bool {
        self.reads.contains_key(&id)
    }

    /// Takes over reads whose relay has been [lost](Reads::lost).
    pub fn adopt(&mut self, other: Reads<T>) {
        self.reads.extend(other.reads);
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// `id` must never be used again.
    pub fn begin(
        &mut self,
        (id, purpose): (u64, T),
        query: Query,
        subscription: &Subscription,
        cache: &mut Cache,
        io: &mut dyn Io,
    ) {
        let watched_by = subscription.relay(0).filter(|&relay| subscription.feeds_from(relay));
        if watched_by.is_some() {
            query.wants.iter().for_each(|want| cache.expect(&want.key));
        }
        let (begun, last_sent_to, under_way) = (io.now(), None, false);
        let mut read =
            Read { purpose, query, watched_by, last_sent_to, under_way, attempts: 0, begun, again: begun };
        read.send(id, &self.hop, subscription, io);
        if self.is_outrun {
            read.again = read.again.min(begun + MIN_TIMEOUT);
        }
        self.reads.insert(id, read);
    }

    /// The connection to `peer` has ended, and with it whatever that relay watched.
    pub fn lost(&mut self, peer: Peer, cache: &mut Cache, now: Moment) {
        for read in self.reads.values_mut() {
            if read.watched_by == Some(peer) {
                read.unwatch(cache);
            }
            if read.last_sent_to == Some(peer) {
                (read.under_way, read.again) = (false, read.again.min(now));
            }
        }
    }

    /// Sends overdue reads again. Returns those that it has given up.
    pub fn patrol(
        &mut self,
        subscription: &mut Subscription,
        cache: &mut Cache,
        io: &mut dyn Io,
    ) -> Vec<(u64, T)> {
        let now = io.now();
        let over = self.reads.extract_if(|&id, read| {
            if now < read.again {
                return false;
            }
            let is_over = now.since(read.begun) >= TIME_LIMIT;
            if is_over {
                read.unwatch(cache);
            } else if read.is_queued(self.is_outrun, subscription, now) {
                subscription.challenge(io);
            } else {
                read.send(id, &self.hop, subscription, io);
            }
            is_over
        });
        over.map(|(id, read)| (id, read.purpose)).collect()
    }

    /// Takes a [`Watch::Filled`]. `None` if the read goes on, or had ended already.
    pub fn filled(
        &mut self,
        (from, id, watched_after): (Peer, u64, Option<Time>),
        results: Vec<Result<Fill, Unable>>,
        timing: Timing,
        subscription: &Subscription,
        cache: &mut Cache,
        now: Moment,
    ) -> Option<Answer<T>> {
        let read = self.reads.get_mut(&id).filter(|read| read.query.wants.len() == results.len())?;
        let has = |why: &Unable| results.iter().any(|result| result.as_ref().err() == Some(why));
        let overloaded = results.iter().find_map(|result| match result {
            Err(why @ Unable::Overloaded(_)) => Some(*why),
            _ => None,
        });
        let hopeless = [Unable::TooLarge, Unable::Expired].into_iter().find(has).or(overloaded);
        if hopeless.is_none() && results.iter().any(Result::is_err) {
            // A refusal that was slow in coming is a sign of load, and a quick retry would add to it.
            let took = now.since(read.begun).min(self.hop.timeout_after(3));
            let pause = (Hop::backoff(read.attempts) + took).min(subscription.longest_wait() / 2);
            (read.under_way, read.again) = (false, now + pause);
            return None;
        }

        let mut read = self.reads.remove(&id)?;
        let watched_after =
            watched_after.filter(|_| read.watched_by == Some(from) && subscription.feeds_from(from));
        let fills = hopeless.map_or_else(|| results.into_iter().collect::<Result<Vec<_>, _>>(), Err);
        let holds_at = |fill: &Fill| (fill.since..=fill.through).contains(&read.query.snapshot);
        assert!(
            !rules::holds(10) || fills.iter().flatten().all(holds_at),
            "rule 10: {from:?} answered a read at {:?} with a value of another snapshot",
            read.query.snapshot
        );
        match (&fills, watched_after) {
            (Ok(fills), Some(after)) => {
                for (want, fill) in read.query.wants.iter().zip(fills) {
                    cache.fill(&want.key, Some((fill.clone(), after)));
                }
            }
            _ => read.unwatch(cache),
        }
        let Peer::At(node) = from else { return Some(Answer { purpose: read.purpose, fills, wait: None }) };
        let transit = self.transits.entry(node).or_default();
        // With several attempts it is not known which one this answers (Karn's rule).
        if read.attempts == 1 {
            self.hop.measure(now.since(read.begun));
            transit.measure(read.begun, timing.held, now);
        } else {
            self.is_outrun = Some(from) != subscription.relay(0);
        }
        let wait = Wait { node, resource: Resource::Reads, time: transit.standing() }.then(timing.wait);
        Some(Answer { purpose: read.purpose, fills, wait: Some(wait) })
    }
}
