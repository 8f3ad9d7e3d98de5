//! Which caches watch which keys.
//!
//! Each cache has a slot, and one table has the slots that watch each tag. So a write costs one lookup, however many caches
//! there are or have been.
//!
//! The table is bounded. Near its limit the relay asks caches to give up keys that they have not been reading, and at the
//! limit it begins no more watches. **Only a cache's own `Forget` ends a watch,** so no entry goes stale for want of room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_cache::Interest;
use hence_causal::{Reached, Stamp, Time, rules};
use hence_lattice::{Family, Place, Span, Tag, Write};
use hence_wire::message::watch::{Changes, Row, Watch};
use hence_wire::{Io, Peer, Table};

use crate::audience::{Audience, Slot};
use crate::mover::Mover;
use crate::recent::Stretch;
use crate::source::merged;
use crate::tag_table::{Hand, PIECES, TagTable};

/// A cache with this much unread is frozen or cut off. It will subscribe again if it can.
const MAX_BACKLOG: usize = 32 << 20;
/// A moving cache may begin with all the recent and the backfilled records to catch up on, and then fall as far behind as any other.
const MAX_UNSENT: usize = 2 * crate::recent::MAX_BYTES + MAX_BACKLOG;
/// How many slots of the table one step of a sweep looks at.
const SWEEP: usize = 8192;
/// A sweep may begin in the middle of a piece, so it comes to the end of that one twice.
const WHOLE_SWEEP: usize = PIECES + 1;
/// So many tags are fetched from memory together.
const PREFETCHED: usize = 32;
/// The table's limit, unless the relay is told of its machine's memory.
pub const USUAL_LIMIT: usize = 1 << 30;
/// One step of asking for room names a key for this many bytes of the limit, so that few more go than must.
const BYTES_A_SPARED_KEY: usize = 4096;

/// The slot of the relay's own cache.
pub const OWN: Slot = 0;

struct Watcher {
    peer: Peer,
    span: Span,
    /// It has every change up to here.
    frontier: Time,
    /// How many `Forget` messages it has sent since it subscribed.
    forgets: u64,
    /// The places of its changes among those that are being published.
    changes: Vec<u32>,
    rows: Vec<Arc<Row>>,
}

/// The removal of watches that nobody needs. Those who leave meanwhile wait for the next, so each comes to an end.
#[derive(Default)]
struct Sweep {
    hand: Hand,
    /// How many more pieces it must come to the end of.
    pieces: usize,
    /// The slots that it frees.
    slots: Audience,
    is_another_due: bool,
}

/// Looks up the keys of one record, and notes them, and who watches a collection that it adds to.
pub struct Lookup<'a> {
    pub watchers: &'a Watchers,
    pub stamp: Stamp,
    pub written: &'a mut Vec<(Tag, Stamp)>,
    pub told: Audience,
}

impl Interest for Lookup<'_> {
    type Audience = Audience;

    fn prefetch(&self, _: Family, tags: &[Tag]) {
        self.watchers.prefetch(tags);
    }

    #[inline]
    fn audience(&mut self, write: &Write, tag: Tag) -> Option<Audience> {
        self.written.push((tag, self.stamp));
        let audience = Some(self.watchers.audience(tag)).filter(|audience| !audience.is_empty())?;
        if write.op.adds_to_collection() {
            self.told.include(&audience);
        }
        Some(audience)
    }
}

/// The caches that a relay feeds, and the tags that each of them watches.
pub struct Watchers {
    slots: Table<Peer, Slot>,
    watchers: Vec<Option<Watcher>>,
    /// Those that have come from another relay, and are not yet fed by the table.
    movers: BTreeMap<Slot, Mover>,
    /// Those that have rows queued.
    with_rows: Vec<Slot>,
    by_tag: TagTable,
    /// The most bytes that the table may take.
    pub limit: usize,
    /// The slots whose watchers have left, and may still be in the table.
    departed: Audience,
    sweep: Sweep,
    /// Where the search for keys to give up goes on.
    sparing: Hand,
    /// What all the watchers' spans cover.
    spans: Vec<Span>,
    /// It is sent with every frontier.
    pub reached: Reached,
}

impl Watchers {
    /// No watchers yet, but for the relay's [own](OWN) cache.
    pub fn new(seed: u64) -> Watchers {
        Watchers {
            slots: Table::default(),
            watchers: vec![None],
            movers: BTreeMap::new(),
            with_rows: Vec::new(),
            by_tag: TagTable::new(seed),
            limit: USUAL_LIMIT,
            departed: Audience::default(),
            sweep: Sweep::default(),
            sparing: Hand::default(),
            spans: Vec::new(),
            reached: Reached::default(),
        }
    }

    /// The connections of all subscribed caches.
    pub fn peers(&self) -> impl ExactSizeIterator<Item = Peer> {
        self.slots.keys().copied()
    }

    /// About how many tags are watched.
    pub fn tags(&self) -> usize {
        self.by_tag.len()
    }

    /// Whether no more watches may begin.
    pub fn is_full(&self) -> bool {
        self.by_tag.bytes() >= self.limit
    }

    /// How many caches are moving here.
    pub fn movers(&self) -> usize {
        self.movers.len()
    }

    /// The places that any cache has subscribed to, in sorted spans that do not touch.
    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    fn gather_spans(&mut self) {
        self.spans = merged(self.watchers.iter().flatten().map(|watcher| watcher.span).collect());
    }

    /// A peer's slot, and the time after which it gets every change to its keys, if it has subscribed to a span that has all these ids.
    pub fn find<'a>(&self, peer: Peer, mut ids: impl Iterator<Item = &'a str>) -> Option<(Slot, Time)> {
        let slot = *self.slots.get(&peer)?;
        let watcher = self.watchers[slot].as_ref()?;
        let unreplayable = self.movers.get(&slot).map(|mover| mover.unreplayable).unwrap_or_default();
        ids.all(|id| watcher.covers(|| Place::of(id))).then_some((slot, watcher.frontier.max(unreplayable)))
    }

    /// Whether a peer has subscribed, to only some of the keys.
    pub fn has_one_of_several_shards(&self, peer: Peer) -> bool {
        let watcher = self.slots.get(&peer).and_then(|&slot| self.watchers[slot].as_ref());
        watcher.is_some_and(|watcher| watcher.span != Span::ALL)
    }

    /// Subscribes a peer that has every change up to `frontier`, and holds no keys unless it is then given a [gap](Watchers::replay).
    pub fn add(&mut self, peer: Peer, span: Span, frontier: Time) -> Slot {
        self.remove(peer);
        let is_free = |&slot: &Slot| self.watchers[slot].is_none() && !self.departed.contains(slot);
        let slot = (OWN + 1..self.watchers.len()).find(is_free).unwrap_or(self.watchers.len());
        self.watchers.resize_with(self.watchers.len().max(slot + 1), || None);
        self.slots.insert(peer, slot);
        self.watchers[slot] =
            Some(Watcher { peer, span, frontier, forgets: 0, changes: Vec::new(), rows: Vec::new() });
        self.gather_spans();
        slot
    }

    /// Begins to feed a cache that has keys to [list](Watchers::list), with what it has missed since `after`.
    pub fn replay<'a>(
        &mut self,
        slot: Slot,
        after: Time,
        gap: impl Iterator<Item = &'a Arc<Stretch>>,
        io: &mut dyn Io,
    ) {
        let mut mover = Mover::new(after);
        gap.for_each(|stretch| mover.push(stretch));
        self.watchers[slot].iter().for_each(|watcher| _ = watcher.ask(&mut mover, io));
        self.movers.insert(slot, mover);
    }

    /// Takes a [`Watch::Held`]. It may come after the cache has arrived, and then says nothing new.
    pub fn held(&mut self, peer: Peer, places: &[u32], tick: Duration, io: &mut dyn Io) {
        let Some(slot) = self.slots.get(&peer) else { return };
        let (Some(watcher), Some(mover)) = (&mut self.watchers[*slot], self.movers.get_mut(slot)) else {
            return;
        };
        watcher.catch_up(mover.answer(places).into_iter(), tick, self.reached, io);
        watcher.ask(mover, io);
    }

    /// Unsubscribes a peer, if it is subscribed.
    pub fn remove(&mut self, peer: Peer) {
        let Some(slot) = self.slots.remove(&peer) else { return };
        self.watchers[slot] = None;
        self.movers.remove(&slot);
        self.gather_spans();
        self.departed.insert(slot);
        self.sweep.is_another_due = true;
    }

    /// Has the next sweep end the watches that the relay's own cache no longer needs.
    pub fn sweep_own(&mut self) {
        self.sweep.is_another_due = true;
    }

    /// Takes one step of ending the watches of departed caches, and those of the relay's own that it does
    /// not `need`. Returns false if none was left.
    pub fn sweep(&mut self, needs: impl Fn(Tag) -> bool) -> bool {
        let Watchers { sweep, departed, .. } = self;
        if sweep.pieces == 0 {
            if !std::mem::take(&mut sweep.is_another_due) {
                return false;
            }
            (sweep.pieces, sweep.slots) = (WHOLE_SWEEP, departed.clone());
        }
        // A table that grows meanwhile may hide a watch from the sweep. The slot's next watcher is then sent
        // a change that it does not need, and forgets the tag.
        let ended = self.by_tag.walk(&mut sweep.hand, SWEEP, |tag, audience| {
            audience.exclude(departed);
            if audience.contains(OWN) && !needs(tag) {
                audience.remove(OWN);
            }
        });
        sweep.pieces = sweep.pieces.saturating_sub(ended);
        if sweep.pieces == 0 {
            departed.exclude(&sweep.slots);
        }
        true
    }

    /// If the table is nearly full, asks the watchers of its next few keys to give them up. Returns whether it was.
    pub fn ask_for_room(&mut self, io: &mut dyn Io) -> bool {
        if self.by_tag.bytes() < self.limit / 8 * 7 {
            return false;
        }
        let mut asked = BTreeMap::<Peer, Vec<Tag>>::new();
        let mut left = (self.limit / BYTES_A_SPARED_KEY).clamp(1, SWEEP / 2);
        for _ in 0..SWEEP {
            self.by_tag.walk(&mut self.sparing, 1, |tag, audience| {
                for watcher in audience.slots().filter_map(|slot| self.watchers[slot].as_ref()) {
                    asked.entry(watcher.peer).or_default().push(tag);
                    left = left.saturating_sub(1);
                }
            });
            if left == 0 {
                break;
            }
        }
        asked.into_iter().for_each(|(peer, tags)| io.send(peer, Watch::Spare(tags).into()));
        true
    }

    /// Takes a [`Watch::List`]. Returns false if the peer has not subscribed.
    pub fn list(&mut self, peer: Peer, tags: &[Tag], is_last: bool) -> bool {
        let Some(&slot) = self.slots.get(&peer) else { return false };
        self.watch_all(slot, tags);
        // Only the whole list says which changes the cache can do without.
        if is_last || !rules::holds(48) {
            self.movers.entry(slot).and_modify(|mover| mover.is_listed = true);
        }
        true
    }

    /// From now on the slot gets every change to keys with this tag.
    pub fn watch(&mut self, slot: Slot, tag: Tag) {
        self.by_tag.update(tag, |audience| audience.insert(slot));
    }

    /// Does that for each of these.
    pub fn watch_all(&mut self, slot: Slot, tags: &[Tag]) {
        self.update(tags, |audience| audience.insert(slot));
    }

    /// Ends a slot's watches on these tags.
    pub fn unwatch(&mut self, slot: Slot, tags: &[Tag]) {
        self.update(tags, |audience| audience.remove(slot));
    }

    fn update(&mut self, tags: &[Tag], change: impl Fn(&mut Audience)) {
        for tags in tags.chunks(PREFETCHED) {
            self.prefetch(tags);
            tags.iter().for_each(|&tag| self.by_tag.update(tag, &change));
        }
    }

    /// Takes a [`Watch::Forget`].
    pub fn forget(&mut self, peer: Peer, tags: &[Tag]) {
        let Some(&slot) = self.slots.get(&peer) else { return };
        self.watchers[slot].iter_mut().for_each(|watcher| watcher.forgets += 1);
        self.unwatch(slot, tags);
    }

    /// Says that these tags are about to be looked up, so that their trips to main memory overlap.
    pub fn prefetch(&self, tags: &[Tag]) {
        tags.iter().for_each(|&tag| self.by_tag.prefetch(tag));
    }

    /// The slots that watch a tag.
    #[inline]
    pub fn audience(&self, tag: Tag) -> Audience {
        let mut audience = self.by_tag.get(tag);
        audience.exclude(&self.departed);
        audience
    }

    /// Has the table feed the caches whose lists are in, from the next stretch on.
    pub fn admit_movers(&mut self, tick: Duration, io: &mut dyn Io) {
        for (slot, mover) in self.movers.extract_if(.., |_, mover| mover.has_arrived()) {
            let watched = |stretch: Arc<Stretch>| {
                let tags = stretch.tags.iter().copied().filter(|&tag| self.by_tag.get(tag).contains(slot));
                (stretch.clone(), tags.collect())
            };
            if let Some(watcher) = &mut self.watchers[slot] {
                watcher.catch_up(mover.unanswered().map(watched), tick, self.reached, io);
            }
        }
    }

    /// Sends every cache the frontier, and those of the changes that it watches. One that is still moving is
    /// asked about the `stretch` instead.
    pub fn publish(
        &mut self,
        frontier: Time,
        stretch: Option<&Arc<Stretch>>,
        (changes, audiences): (&Changes, &[Audience]),
        io: &mut dyn Io,
    ) {
        for (place, (changed, audience)) in (0..).zip(changes.iter().zip(audiences)) {
            for slot in audience.slots() {
                // A relay that has gone back, to follow another span too, meets some changes again.
                let lacking = self.watchers[slot].iter_mut().filter(|it| changed.change.last > it.frontier);
                lacking.for_each(|watcher| watcher.changes.push(place));
            }
        }
        let (mut stuck, reached) = (Vec::new(), self.reached);
        for (slot, watcher) in self.watchers.iter_mut().enumerate() {
            let Some(watcher) = watcher else { continue };
            let changes = changes.pick(watcher.changes.drain(..).collect());
            let mover = self.movers.get_mut(&slot);
            if io.backlog(watcher.peer) > MAX_BACKLOG
                || mover.as_ref().is_some_and(|it| it.bytes > MAX_UNSENT)
            {
                stuck.push(watcher.peer);
            } else if let Some(mover) = mover {
                stretch.into_iter().for_each(|stretch| mover.push(stretch));
                if !watcher.ask(mover, io) {
                    watcher.send(watcher.frontier, reached, Changes::default(), io);
                }
            } else {
                watcher.send(frontier, reached, changes, io);
            }
        }
        for peer in stuck {
            io.close(peer);
            self.remove(peer);
        }
    }

    /// Queues a row for those of `audience` that do not watch its key, and says how many they are.
    pub fn queue_row(&mut self, row: &Arc<Row>, audience: &Audience) -> u64 {
        if self.is_full() {
            return 0;
        }
        let (tag, place, mut queued) = (row.key.tag(), Place::of(&row.key.id), 0);
        self.by_tag.update(tag, |watching| {
            for slot in audience.without(watching).slots() {
                let Some(watcher) = self.watchers[slot].as_mut().filter(|it| it.covers(|| place)) else {
                    continue;
                };
                self.with_rows.extend(watcher.rows.is_empty().then_some(slot));
                watcher.rows.push(row.clone());
                queued += 1;
                // A pushed row is watched from the moment that it is sent.
                if rules::holds(41) {
                    watching.insert(slot);
                }
            }
        });
        queued
    }

    /// Sends the queued rows, which must be done before the frontier moves.
    pub fn send_rows(&mut self, io: &mut dyn Io) {
        for slot in self.with_rows.drain(..) {
            let Some(watcher) = &mut self.watchers[slot] else { continue };
            // A cache that is moving may have said already that it does not hold these.
            let watched_after = self.movers.get(&slot).map_or(watcher.frontier, |mover| mover.queued);
            let rows = std::mem::take(&mut watcher.rows);
            io.send(watcher.peer, Watch::Pushed { watched_after, forgets: watcher.forgets, rows }.into());
        }
    }
}

impl Watcher {
    fn send(&mut self, frontier: Time, reached: Reached, changes: Changes, io: &mut dyn Io) {
        self.frontier = self.frontier.max(frontier);
        io.send(self.peer, Watch::Changes { frontier, reached, changes }.into());
    }

    /// Sends the questions that are due, and returns whether there were any.
    fn ask(&self, mover: &mut Mover, io: &mut dyn Io) -> bool {
        std::iter::from_fn(|| mover.ask()).map(|question| io.send(self.peer, question.into())).count() > 0
    }

    /// Sends each stretch's changes to some of its tags. A long gap thus makes no larger messages than a tick does.
    fn catch_up(
        &mut self,
        held: impl Iterator<Item = (Arc<Stretch>, Vec<Tag>)>,
        tick: Duration,
        reached: Reached,
        io: &mut dyn Io,
    ) {
        let mut held = held.peekable();
        while let Some((stretch, tags)) = held.next() {
            let changes = stretch.changes(&tags, self.frontier, tick);
            if !changes.is_empty() || held.peek().is_none() {
                self.send(stretch.frontier, reached, changes, io);
            }
        }
    }

    /// The relay may not be following any other key, now or later.
    fn covers(&self, place: impl FnOnce() -> Place) -> bool {
        self.span == Span::ALL || !rules::holds(46) || self.span.contains(place())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_used_again_only_once_its_watches_are_swept_up() {
        let mut watchers = Watchers::new(0);
        let slots: Vec<_> =
            (0..100).map(|peer| watchers.add(Peer::Caller(peer), Span::ALL, Time::ZERO)).collect();
        slots.iter().for_each(|&slot| watchers.watch(slot, Tag(7)));
        assert_eq!(watchers.audience(Tag(7)).slots().collect::<Vec<_>>(), slots);

        watchers.remove(Peer::Caller(3));
        assert!(!slots.contains(&watchers.add(Peer::Caller(100), Span::ALL, Time::ZERO)));
        while watchers.sweep(|_| true) {}
        assert_eq!(watchers.add(Peer::Caller(101), Span::ALL, Time::ZERO), slots[3]);
        assert!(!watchers.audience(Tag(7)).contains(slots[3]));
    }

    #[test]
    fn caches_that_come_and_go_without_end_take_few_slots() {
        let mut watchers = Watchers::new(0);
        (0..50_000).for_each(|tag| watchers.watch(OWN, Tag(tag)));
        for peer in (0..500).map(Peer::Caller) {
            assert!(watchers.add(peer, Span::ALL, Time::ZERO) < 64);
            watchers.remove(peer);
            watchers.sweep(|_| true);
        }
    }

    #[test]
    fn the_watches_of_a_departed_cache_and_of_a_reset_one_end_in_short_steps() {
        let mut watchers = Watchers::new(0);
        let slot = watchers.add(Peer::Caller(0), Span::ALL, Time::ZERO);
        (0..200_000).for_each(|tag| watchers.watch(slot, Tag(tag)));
        (0..1000).for_each(|tag| watchers.watch(OWN, Tag(tag)));
        watchers.remove(Peer::Caller(0));
        let mut before = watchers.tags();
        while watchers.sweep(|tag| tag.0 < 10) {
            assert!(before - watchers.tags() <= SWEEP);
            before = watchers.tags();
        }
        assert_eq!(watchers.tags(), 10);
        assert!((0..10).all(|tag| watchers.audience(Tag(tag)).contains(OWN)));
    }
}
