//! One cache, fed by a relay for each shard of the keys.
//!
//! The relays tick apart, and a cache has one frontier. That is the lowest of theirs, and what the others
//! send above it is held back until it gets there. A read is split by shard and put together again.

use std::sync::Arc;

use cache::Cache;
use causal::{Time, rules};
use lattice::{Change, Tag};
use wire::flow::Wait;
use wire::message::read::{Fill, Query};
use wire::message::watch::{Directory, Watch};
use wire::shards::Shard;
use wire::{Io, Moment, Peer, Settings, Table};

use crate::reads::{Answer, Reads};
use crate::subscription::{Fed, Relays, Subscription};

/// If one shard stalls until the others have this many changes waiting, the cache starts again empty.
const MAX_HELD_CHANGES: usize = 1 << 20;

/// What one message to a relay is for.
enum Part {
    /// All of a read.
    Whole(u64),
    /// These wants of a read that was split.
    Some { read: u64, indexes: Vec<usize> },
}

/// A read that has wants in several shards.
struct Split {
    fills: Vec<Option<Fill>>,
    parts_left: usize,
    wait: Option<Wait>,
}

struct Feed {
    subscription: Subscription,
    reads: Reads<Part>,
}

/// Keeps a cache fed, and gets its reads answered, whichever relays fail.
#[derive(Default)]
pub struct Subscriptions {
    /// By shard. There are none until it has been told of relays.
    feeds: Vec<Feed>,
    splits: Table<u64, Split>,
    last_part: u64,
    directory: Option<Arc<Directory>>,
    /// The reads that have ended, for the owner to take. The cache has been offered their fills.
    pub answers: Vec<Answer<u64>>,
}

impl Subscriptions {
    /// Takes the relays of each shard, and the settings that its waits follow.
    /// If the number of shards has changed, each new one subscribes from
    /// the cache's frontier, so the cache keeps its entries if the relays can replay from there.
    pub fn prefer(&mut self, shards: Vec<Relays>, settings: &Settings, cache: &mut Cache, io: &mut dyn Io) {
        if shards.len() != self.feeds.len() {
            // Rule 45: what the old shards held back is dropped, so only the cache's own frontier is sure.
            let highest = self.feeds.iter().filter_map(|feed| feed.subscription.frontier()).max();
            let sure = if rules::holds(45) { Some(cache.frontier()) } else { highest };
            self.divide(shards.len(), sure.filter(|_| self.is_fed()), cache, io);
        }
        self.feeds
            .iter_mut()
            .zip(shards)
            .for_each(|(feed, relays)| feed.subscription.prefer(relays, settings));
    }

    fn divide(&mut self, count: usize, frontier: Option<Time>, cache: &mut Cache, io: &mut dyn Io) {
        self.unsubscribe(cache, io);
        let feed = |index| Feed {
            subscription: Subscription::new(Shard { index, count }, frontier),
            reads: Reads::default(),
        };
        let old = std::mem::replace(&mut self.feeds, (0..count).map(feed).collect());
        // Any relay can answer the reads that are under way.
        old.into_iter().for_each(|feed| self.feeds[0].reads.adopt(feed.reads));
    }

    fn unsubscribe(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        for index in 0..self.feeds.len() {
            if let Some(relay) = self.feeds[index].subscription.stop(io) {
                self.reads_lost(relay, cache, io.now());
            }
        }
    }

    fn is_fed(&self) -> bool {
        self.lowest_frontier().is_some()
    }

    fn lowest_frontier(&self) -> Option<Time> {
        self.feeds.iter().map(|feed| feed.subscription.frontier()).min().flatten()
    }

    fn is_evicting(&self) -> bool {
        self.feeds.iter().any(|feed| feed.subscription.is_evicting())
    }

    /// Since when some shard has had no relay, if one has none.
    pub fn unfed_since(&self) -> Option<Moment> {
        self.feeds.iter().filter_map(|feed| feed.subscription.unfed_since()).min()
    }

    /// How many shards there are.
    pub fn shards(&self) -> usize {
        self.feeds.len()
    }

    /// `None` until the cache has a frontier.
    pub fn directory(&self) -> Option<&Arc<Directory>> {
        self.directory.as_ref().filter(|_| self.is_fed())
    }

    /// Someone needs a snapshot that others have had for a while, and this cache has not.
    pub fn note_lag(&mut self, snapshot: Time, now: Moment) {
        let lagging = self.feeds.iter_mut().filter(|feed| feed.subscription.frontier() < Some(snapshot));
        lagging.for_each(|feed| feed.subscription.note_lag(now));
    }

    /// Begins a read, which comes back in [`Subscriptions::answers`] however it ends.
    pub fn read(&mut self, read: u64, query: Query, cache: &mut Cache, io: &mut dyn Io) {
        let (count, wants) = (self.feeds.len(), &query.wants);
        match count {
            0 => return self.finish(Answer::failed(Part::Whole(read))),
            _ if count == 1 || wants.is_empty() => return self.send(0, Part::Whole(read), query, cache, io),
            _ => {}
        }
        let mut sorted: Vec<_> =
            wants.iter().map(|want| Shard::of(want.key.tag(), count).index).zip(0..).collect();
        sorted.sort_unstable();
        let parts = sorted.chunk_by(|a, b| a.0 == b.0);
        self.splits.insert(
            read,
            Split { fills: vec![None; wants.len()], parts_left: parts.clone().count(), wait: None },
        );
        for part in parts {
            let indexes: Vec<usize> = part.iter().map(|&(_, index)| index).collect();
            let query = query.part(&indexes);
            self.send(part[0].0, Part::Some { read, indexes }, query, cache, io);
        }
    }

    fn send(&mut self, shard: usize, part: Part, query: Query, cache: &mut Cache, io: &mut dyn Io) {
        self.last_part += 1;
        let Feed { subscription, reads } = &mut self.feeds[shard];
        reads.begin((self.last_part, part), query, subscription, cache, io);
    }

    fn finish(&mut self, Answer { purpose: part, fills, wait }: Answer<Part>) {
        match (part, fills) {
            (Part::Whole(read), fills) => self.answers.push(Answer { purpose: read, fills, wait }),
            (Part::Some { read, .. }, Err(why)) => {
                self.answers.extend(self.splits.remove(&read).map(|_| Answer {
                    purpose: read,
                    fills: Err(why),
                    wait,
                }));
            }
            (Part::Some { read, indexes }, Ok(fills)) => {
                let Some(split) = self.splits.get_mut(&read) else { return };
                indexes.into_iter().zip(fills).for_each(|(index, fill)| split.fills[index] = Some(fill));
                split.wait = Wait::longer(split.wait, wait);
                split.parts_left -= 1;
                if split.parts_left == 0
                    && let Some(Split { fills, wait, .. }) = self.splits.remove(&read)
                {
                    self.answers.push(Answer {
                        purpose: read,
                        fills: Ok(fills.into_iter().flatten().collect()),
                        wait,
                    });
                }
            }
        }
    }

    /// Whether any read is under way.
    pub fn is_reading(&self) -> bool {
        self.feeds.iter().any(|feed| !feed.reads.is_empty())
    }

    /// Takes any message from a relay. Returns whether the directory has changed.
    pub fn receive(&mut self, from: Peer, message: Watch, cache: &mut Cache, io: &mut dyn Io) -> bool {
        let now = io.now();
        let feeding = self.feeds.iter().position(|feed| feed.subscription.feeds_from(from));
        match (message, feeding) {
            (Watch::Filled { id, watched_after, results, timing }, _) => {
                feeding.iter().for_each(|&shard| self.feeds[shard].subscription.hear(from, now));
                if let Some(Feed { subscription, reads }) =
                    self.feeds.iter_mut().find(|feed| feed.reads.has(id))
                    && let Some(answer) =
                        reads.filled((from, id, watched_after), results, timing, subscription, cache, now)
                {
                    self.finish(answer);
                }
            }
            (Watch::Reached(frontier), _) => {
                self.feeds.iter_mut().for_each(|feed| feed.subscription.reached(from, frontier, now));
            }
            (message, Some(shard)) => match self.feeds[shard].subscription.receive(message, cache, io) {
                Some(Fed::Directory(directory)) => {
                    return self.directory.replace(directory.clone()) != Some(directory);
                }
                Some(Fed::Frontier) => self.advance(cache, io),
                None => {}
            },
            (_, None) => {}
        }
        false
    }

    /// Moves the cache's frontier as far as every shard has got, and tells relays what it has dropped.
    fn advance(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        let highest = || self.feeds.iter().filter_map(|feed| feed.subscription.frontier()).max();
        // Rule 45: a frontier vouches for every key.
        let reached =
            self.lowest_frontier().map(|lowest| if rules::holds(45) { Some(lowest) } else { highest() });
        // Rule 11: no entry may be carried over a gap.
        let reached = reached.flatten().filter(|_| !self.is_evicting());
        if let Some(reached) = reached.filter(|&reached| reached > cache.frontier()) {
            let frontier = self.whole_changes_through(reached).max(cache.frontier());
            let held = self.feeds.iter_mut().map(|feed| &mut feed.subscription.held);
            let due: Vec<_> = held.flat_map(|held| held.extract_if(.., |it| it.last <= frontier)).collect();
            cache.advance(frontier, &due);
            if self.feeds.len() > 1 {
                // Every relay has passed the frontier, so each has its part of these records.
                let mut stamps: Vec<_> = due.iter().flat_map(|change| change.additions()).collect();
                stamps.sort_unstable();
                stamps.dedup();
                self.feeds.iter().for_each(|feed| feed.subscription.show_interest(&stamps, io));
            }
        } else if self.feeds.iter().map(|feed| feed.subscription.held.len()).sum::<usize>() > MAX_HELD_CHANGES
        {
            tracing::warn!("a shard has stalled for too long, so the cache starts again empty");
            self.reset(cache, io);
        }
        self.forget_dropped(cache, io);
    }

    fn forget_dropped(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        let mut dropped: Vec<Vec<Tag>> = vec![Vec::new(); self.feeds.len()];
        for tag in cache.take_dropped() {
            dropped[Shard::of(tag, self.feeds.len()).index].push(tag);
        }
        self.feeds.iter_mut().zip(dropped).for_each(|(feed, tags)| feed.subscription.forget(tags, io));
    }

    fn held(&self) -> impl Iterator<Item = &Arc<Change>> {
        self.feeds.iter().flat_map(|feed| &feed.subscription.held)
    }

    /// The latest time, up to `time`, that falls within no joined change. Relays join only within a tick and
    /// nearly always stop on one, so this is nearly always `time` itself.
    fn whole_changes_through(&self, mut time: Time) -> Time {
        // Rule 47: a joined change cannot be cut, so no frontier may have a part of one below it.
        while let Some(cut) = self.held().find(|it| rules::holds(47) && it.first <= time && time < it.last) {
            let Some(before) = cut.first.0.checked_sub(1) else { return Time::ZERO };
            time = Time(before);
        }
        time
    }

    fn reset(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        self.unsubscribe(cache, io);
        cache.reset(Time::ZERO);
    }

    /// Takes the end of any connection.
    pub fn lost(&mut self, peer: Peer, cache: &mut Cache, now: Moment) {
        self.feeds.iter_mut().for_each(|feed| feed.subscription.lost(peer, now));
        self.reads_lost(peer, cache, now);
    }

    fn reads_lost(&mut self, peer: Peer, cache: &mut Cache, now: Moment) {
        self.feeds.iter_mut().for_each(|feed| feed.reads.lost(peer, cache, now));
    }

    /// Sends overdue reads again, or gives them up.
    pub fn patrol(&mut self, cache: &mut Cache, io: &mut dyn Io) {
        for index in 0..self.feeds.len() {
            let Feed { subscription, reads } = &mut self.feeds[index];
            for (_, part) in reads.patrol(subscription, cache, io) {
                self.finish(Answer::failed(part));
            }
        }
    }

    /// Subscribes, and leaves relays that fail. It stays subscribed only while `busy`.
    pub fn poll(&mut self, busy: bool, cache: &mut Cache, io: &mut dyn Io) {
        if !busy && self.feeds.iter().any(|feed| !feed.subscription.is_stopped()) {
            self.reset(cache, io);
        }
        if self.unfed_since().is_some() {
            // There may be no ticks, and the next relay must not be sent all of these in one message.
            self.forget_dropped(cache, io);
        }
        for index in (0..self.feeds.len()).filter(|_| busy) {
            if self.feeds[index].subscription.evict(cache) {
                self.advance(cache, io);
            }
            // A connection carries one subscription, so no two shards share a relay.
            let (before, rest) = self.feeds.split_at_mut(index);
            let (feed, after) = rest.split_at_mut(1);
            let is_taken =
                |relay| before.iter().chain(&*after).any(|it| it.subscription.feeds_from(Peer::At(relay)));
            if let Some(left) = feed[0].subscription.poll(&is_taken, io) {
                self.reads_lost(left, cache, io.now());
            }
        }
    }

    /// When it must next be polled.
    pub fn deadline(&self) -> Moment {
        if self.is_evicting() {
            return Moment(0);
        }
        self.feeds.iter().map(|feed| feed.subscription.deadline()).min().unwrap_or(Moment::NEVER)
    }
}
