//! Fetches from the ledgers the part of a cache's gap that the relay was not following.
//!
//! A relay that has only just taken on a shard remembers none of its records. A cache that came to it late would have to drop
//! all of that shard's keys, and fetch them again from the stores. So it waits here instead, while a second stream brings the
//! missing records. The caches that the relay feeds already are not held up.
//!
//! Invariant: **a waiting cache's messages are taken in order, and only later.** So to the protocol this is a slower network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_follow::{Advance, Follower};
use hence_lattice::{Span, Tag};
use hence_wire::map::Map;
use hence_wire::message::publish::Publish;
use hence_wire::message::watch::Watch;
use hence_wire::{Io, Moment, Peer};

use crate::recent::{Recent, Stretch};
use crate::source::LOOK_BACK;

/// Ledgers read through all their records for a replay, so a longer gap is not worth it.
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// A cache whose records have not come by then starts empty.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// For how long records are kept for further caches of the same shard.
const KEEP: Duration = Duration::from_secs(30);

/// One span's records from before the relay's own.
struct Past {
    span: Span,
    /// The time after which they were asked for.
    start: Time,
    records: Recent,
    /// `None` once they have come.
    follower: Option<Follower>,
    began: Moment,
}

struct Waiter {
    after: Time,
    /// Its `Subscribe`, and all that it has sent since.
    messages: Vec<Watch>,
}

/// The caches that wait for old records, and those records. Ledgers give a relay one replay at a time.
#[derive(Default)]
pub struct Backfill {
    past: Option<Past>,
    waiters: BTreeMap<Peer, Waiter>,
    /// Records up to here could not be had, and are not asked for again.
    given_up_through: Time,
}

impl Backfill {
    /// Every stretch of a span that ends after a time, if the relay has them all.
    pub fn gap<'a>(&'a self, span: Span, after: Time, recent: &'a Recent) -> Option<Vec<&'a Arc<Stretch>>> {
        if let Some(gap) = recent.after(after) {
            return Some(gap.collect());
        }
        let past =
            self.past.as_ref().filter(|it| it.span == span && it.records.frontier() <= recent.frontier())?;
        Some(past.records.after(after)?.chain(recent.after(past.records.frontier())?).collect())
    }

    /// Has a cache wait for its gap, if the ledgers should still have that. They may have dropped records up to `trim`.
    pub fn fetch(
        &mut self,
        cache: Peer,
        (span, after, keys): (Span, Time, u64),
        frontier: Time,
        trim: Time,
        now: Moment,
    ) -> bool {
        let earliest = (frontier - LONGEST_GAP).max(trim).max(self.given_up_through);
        if after < earliest || keys == 0 {
            return false;
        }
        if !self.is_fetching() {
            // Others are likely to follow, from about as far back.
            let start = (after - LOOK_BACK).max(earliest);
            tracing::info!(
                "fetching the last {:.1?} of records, for a cache that has come late",
                frontier.since(start)
            );
            let follower = Some(Follower::replay(start, vec![span]));
            self.past = Some(Past { span, start, records: Recent::new(start), follower, began: now });
        }
        let messages = vec![Watch::Subscribe { span, after: Some(after), keys }];
        self.waiters.insert(cache, Waiter { after, messages });
        true
    }

    pub fn is_fetching(&self) -> bool {
        !self.waiters.is_empty() || self.past.as_ref().is_some_and(|past| past.follower.is_some())
    }

    /// The caches that wait, and how far each has been fed.
    pub fn waiters(&self) -> impl Iterator<Item = (Peer, Time)> {
        self.waiters.iter().map(|(&cache, waiter)| (cache, waiter.after))
    }

    /// Keeps a message for later if its cache is waiting, and otherwise gives it back.
    pub fn hold(&mut self, from: Peer, message: Watch) -> Option<Watch> {
        let Some(waiter) = self.waiters.get_mut(&from) else { return Some(message) };
        waiter.messages.push(message);
        None
    }

    fn follower(&mut self) -> Option<&mut Follower> {
        self.past.as_mut()?.follower.as_mut()
    }

    pub fn receive(&mut self, message: &Publish, io: &mut dyn Io) {
        self.follower().into_iter().for_each(|follower| follower.receive(message.clone(), io));
    }

    pub fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.waiters.remove(&peer);
        self.follower().into_iter().for_each(|follower| follower.lost(peer, io));
    }

    /// There is a gap in the records, which ends at this time, and no replay may lead a cache across it.
    pub fn give_up(&mut self, through: Time, io: &mut dyn Io) {
        self.given_up_through = self.given_up_through.max(through);
        self.past.take().and_then(|past| past.follower).into_iter().for_each(|follower| follower.stop(io));
    }

    /// Returns when it next needs a turn.
    pub fn poll(&mut self, map: &Map, recent: Option<&Recent>, io: &mut dyn Io) -> Moment {
        self.take_in(recent, io);
        self.follower().map_or(Moment::NEVER, |follower| follower.poll(map, io))
    }

    /// Takes in what has come, until it meets the relay's `recent` records.
    fn take_in(&mut self, recent: Option<&Recent>, io: &mut dyn Io) {
        let now = io.now();
        self.past.take_if(|past| past.follower.is_none() && now.since(past.began) > KEEP);
        let Some(Past { span, start, records, follower: stream, began }) = &mut self.past else { return };
        let Some(follower) = stream else { return };
        let advance = follower.advance();
        let is_lost = follower.trimmed() || advance.as_ref().is_some_and(Advance::has_bulk_record);
        let Some(recent) = recent.filter(|_| !is_lost && now.since(*began) < LONGEST_WAIT) else {
            return self.give_up(recent.map_or(Time::ZERO, Recent::frontier), io);
        };
        advance.into_iter().for_each(|it| records.push(stretch(it), span.fraction()));
        // What did not fit would not fit the next time either.
        if records.start() > *start {
            self.given_up_through = self.given_up_through.max(records.start());
        }
        if recent.after(records.frontier()).is_some() {
            stream.take().into_iter().for_each(|follower| follower.stop(io));
        }
    }

    /// Once the records have come, or never will, returns the waiting caches' messages to be taken again.
    pub fn release(&mut self, recent: Option<&Recent>) -> Vec<(Peer, Watch)> {
        let is_early = |past: &Past| {
            past.follower.is_some() || recent.is_some_and(|it| it.frontier() < past.records.frontier())
        };
        if self.past.as_ref().is_some_and(is_early) {
            return Vec::new();
        }
        let waiters = std::mem::take(&mut self.waiters).into_iter();
        waiters.flat_map(|(cache, waiter)| waiter.messages.into_iter().map(move |it| (cache, it))).collect()
    }
}

fn stretch(advance: Advance) -> Arc<Stretch> {
    let writes = advance.records.iter().flat_map(|record| &record.writes);
    let tags = Vec::from_iter(writes.flat_map(|write| write.ids.iter().map(|id| Tag::of(write.family, id))));
    Arc::new(Stretch::new(advance, tags.into_iter()))
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::{Count, Family, Kind, Op, Origin, Record, Write};

    use super::*;
    use crate::recent::MAX_TAGS;
    use hence_simnet::Outbox;

    #[test]
    fn a_gap_with_more_keys_than_can_be_kept_is_fetched_only_once() {
        let (mut backfill, mut io) = (Backfill::default(), Outbox::default());
        let (after, keys) = (Time(10_000_000), 1 << 16);
        let frontier = Time(after.0 + (3 * MAX_TAGS / keys) as u64);
        let wait =
            |it: &mut Backfill| it.fetch(Peer::Caller(1), (Span::ALL, after, 1), frontier, after, Moment(0));
        assert!(wait(&mut backfill));
        let (family, ids) =
            (Family::new("app", "counts", Kind::Counter), (0..keys).map(|id| id.to_string().into()));
        let writes = vec![Write { family, op: Op::Add(Count(1)), ids: ids.collect() }];
        let record =
            Arc::new(Record { origin: Origin::new(Stamp::new(frontier, 0), View::default()), writes });
        for time in after.0..frontier.0 {
            let advance =
                Advance { after: Time(time), frontier: Time(time + 1), records: vec![record.clone()] };
            let stretch = Stretch::new(advance, (0..keys).map(|tag| Tag(tag as u64)));
            backfill.past.as_mut().unwrap().records.push(Arc::new(stretch), 1.0);
        }
        let recent = Recent::new(frontier);
        backfill.take_in(Some(&recent), &mut io);
        assert_eq!(backfill.release(Some(&recent)).len(), 1);
        assert!(backfill.gap(Span::ALL, after, &recent).is_none() && !wait(&mut backfill));
    }
}
