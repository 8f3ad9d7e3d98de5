//! Which caches watch which keys.
//!
//! Each cache has a slot, and a watched tag has a word with a bit for each of 64 slots. So a key costs
//! the same 16 bytes of table however many caches hold it, and a write costs one lookup.

use std::sync::Arc;
use std::time::Duration;

use hence_cache::Interest;
use hence_causal::{Reached, Stamp, Time, rules};
use hence_lattice::{Family, Place, Record, Span, Tag, Write};
use hence_wire::message::publish::Shipment;
use hence_wire::message::watch::{Changes, Row, Watch};
use hence_wire::{Io, Peer, Table};
use smallvec::SmallVec;

use crate::source::merged;
use crate::tag_table::{PIECES, TagTable};
use crate::unsent::Unsent;

/// A cache with this much unread is frozen or cut off. It will subscribe again if it can.
const MAX_BACKLOG: usize = 32 << 20;
/// A moving cache may begin with all the recent records to catch up on, and then fall as far behind as any other.
const MAX_UNSENT: usize = crate::recent::MAX_BYTES + MAX_BACKLOG;
/// Records wait while their connection has this much unread, so that other answers do not queue behind them.
const MAX_RECORDS_BACKLOG: usize = 1 << 20;
/// So many tags take a cache about a millisecond to look up.
const MAX_WRITTEN: usize = 16 << 10;
/// How many slots of the table one step of a sweep looks at.
const SWEEP: usize = 8192;
/// A sweep may begin in the middle of a piece, so it comes to the end of that one twice.
const WHOLE_SWEEP: usize = PIECES + 1;
/// So many tags are fetched from memory together.
const PREFETCHED: usize = 32;
const GROUP: usize = u64::BITS as usize;

/// A watcher's number. It is used again once the watcher has left and its bits have been swept up.
pub type Slot = usize;

/// The slot of the relay's own cache.
pub const OWN: Slot = 0;

/// A set of slots.
#[derive(Clone, Debug, Default)]
pub struct Audience(SmallVec<[u64; 2]>);

impl Audience {
    /// The set of one slot.
    pub fn of(slot: Slot) -> Audience {
        Audience((0..=slot / GROUP).map(|group| u64::from(group == slot / GROUP) << (slot % GROUP)).collect())
    }

    /// Whether it has no slots.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    /// Whether it has this slot.
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.get(slot / GROUP).is_some_and(|word| word >> (slot % GROUP) & 1 == 1)
    }

    /// Adds the slots of another set.
    pub fn include(&mut self, other: &Audience) {
        if self.0.len() < other.0.len() {
            self.0.resize(other.0.len(), 0);
        }
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    /// The slots that are not in another set.
    pub fn without(&self, other: &Audience) -> Audience {
        let others = other.0.iter().chain(std::iter::repeat(&0));
        Audience(self.0.iter().zip(others).map(|(word, other)| word & !other).collect())
    }

    fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().enumerate().flat_map(|(group, &word)| bits(word).map(move |bit| group * GROUP + bit))
    }
}

/// The places of the bits that are set.
#[inline]
fn bits(word: u64) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

struct Watcher {
    peer: Peer,
    span: Span,
    /// It has every change up to here.
    frontier: Time,
    /// How many `Forget` messages it has sent since it subscribed.
    forgets: u64,
    /// Whether it holds keys that it has not listed yet.
    is_listing: bool,
    /// It gets whole records in place of changes until it has listed its keys and caught up, unless it has
    /// [subscribed lightly](Watch::SubscribeLightly).
    unsent: Option<Unsent>,
    /// The places of its changes among those that are being published.
    changes: Vec<u32>,
    rows: Vec<Arc<Row>>,
}

/// The watches of 64 slots.
struct Group {
    by_tag: TagTable,
    /// The slots that have a watcher.
    live: u64,
    /// The slots whose watchers have left, and whose bits may still be in the table.
    departed: u64,
    /// How many more pieces the sweep must come to the end of.
    unswept: usize,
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
    groups: Vec<Group>,
    /// What all the watchers' spans cover.
    spans: Vec<Span>,
    seed: u64,
    /// It is sent with every frontier.
    pub reached: Reached,
}

impl Watchers {
    /// No watchers yet, but for the relay's [own](OWN) cache.
    pub fn new(seed: u64) -> Watchers {
        let mut watchers = Watchers {
            slots: Table::default(),
            watchers: Vec::new(),
            groups: Vec::new(),
            spans: Vec::new(),
            seed,
            reached: Reached::default(),
        };
        watchers.take_slot();
        watchers
    }

    /// The connections of all subscribed caches.
    pub fn peers(&self) -> impl ExactSizeIterator<Item = Peer> {
        self.slots.keys().copied()
    }

    /// About how many tags are watched.
    pub fn tags(&self) -> usize {
        self.groups.iter().map(|group| group.by_tag.len()).sum()
    }

    /// The places that any cache has subscribed to, in sorted spans that do not touch.
    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    fn gather_spans(&mut self) {
        self.spans = merged(self.watchers.iter().flatten().map(|watcher| watcher.span).collect());
    }

    /// A peer's slot and frontier, if it has subscribed to a span that has all these ids.
    pub fn find<'a>(&self, peer: Peer, mut ids: impl Iterator<Item = &'a str>) -> Option<(Slot, Time)> {
        let slot = *self.slots.get(&peer)?;
        let watcher = self.watchers[slot].as_ref()?;
        ids.all(|id| watcher.covers(|| Place::of(id))).then_some((slot, watcher.frontier))
    }

    /// Whether a peer has subscribed, to only some of the keys.
    pub fn has_one_of_several_shards(&self, peer: Peer) -> bool {
        let watcher = self.slots.get(&peer).and_then(|&slot| self.watchers[slot].as_ref());
        watcher.is_some_and(|watcher| watcher.span != Span::ALL)
    }

    /// Subscribes a peer that has every change up to `frontier`, and may have keys to [list](Watchers::list).
    pub fn add(&mut self, peer: Peer, span: Span, frontier: Time, is_listing: bool) -> Slot {
        self.remove(peer);
        let slot = self.take_slot();
        self.slots.insert(peer, slot);
        self.watchers[slot] = Some(Watcher {
            peer,
            span,
            frontier,
            forgets: 0,
            is_listing,
            unsent: is_listing.then(|| Unsent::new(frontier)),
            changes: Vec::new(),
            rows: Vec::new(),
        });
        self.gather_spans();
        slot
    }

    /// Queues the records up to `frontier` that a cache has missed while it moved.
    pub fn replay<'a>(&mut self, slot: Slot, frontier: Time, gap: impl Iterator<Item = &'a Arc<Record>>) {
        if let Some(unsent) = self.watchers[slot].as_mut().and_then(|watcher| watcher.unsent.as_mut()) {
            unsent.extend(frontier, gap);
        }
    }

    /// As [`Watchers::replay`], but from now on the cache is sent only the tags of what it misses.
    pub fn replay_tags<'a>(
        &mut self,
        slot: Slot,
        frontier: Time,
        gap: impl Iterator<Item = &'a Arc<Record>>,
        io: &mut dyn Io,
    ) {
        let Some(watcher) = &mut self.watchers[slot] else { return };
        let writes = gap.flat_map(|record| &record.writes);
        send_written(watcher.peer, writes.flat_map(|it| it.ids.iter().map(|id| Tag::of(it.family, id))), io);
        (watcher.frontier, watcher.unsent) = (watcher.frontier.max(frontier), None);
    }

    /// Tells those caches of the writes to keys that they may have yet to list. It must precede [`Watchers::publish`].
    pub fn publish_tags(&self, written: &[(Tag, Stamp)], io: &mut dyn Io) {
        for (slot, watcher) in self.watchers.iter().enumerate() {
            let Some(watcher) = watcher.as_ref().filter(|it| it.is_listing && it.unsent.is_none()) else {
                continue;
            };
            let is_watched = |tag| self.groups[slot / GROUP].by_tag.get(tag) >> (slot % GROUP) & 1 == 1;
            let missed =
                written.iter().filter(|&&(tag, stamp)| stamp.time() > watcher.frontier && !is_watched(tag));
            send_written(watcher.peer, missed.map(|&(tag, _)| tag), io);
        }
    }

    /// Sends moving caches as many of their records as their connections take. Returns whether any are left.
    pub fn send_records(&mut self, tick: Duration, io: &mut dyn Io) -> bool {
        let (mut are_left, mut shipments) = (false, Table::default());
        for watcher in self.watchers.iter_mut().flatten() {
            let Some(unsent) = &mut watcher.unsent else { continue };
            let room = MAX_RECORDS_BACKLOG.saturating_sub(io.backlog(watcher.peer));
            let to_keep = unsent.bytes().saturating_sub(room);
            while unsent.bytes() > to_keep {
                let (frontier, records) = unsent.take_tick(tick);
                // Caches that move together are sent the same ticks, and each is encoded once.
                let stretch = Vec::from_iter(records.iter().map(Arc::as_ptr));
                let records = shipments.entry(stretch).or_insert_with(|| Shipment::shared(records)).clone();
                watcher.frontier = frontier;
                io.send(watcher.peer, Watch::Records { frontier, reached: self.reached, records }.into());
            }
            are_left |= unsent.bytes() > 0;
        }
        are_left
    }

    fn take_slot(&mut self) -> Slot {
        let has_room = |group: &Group| group.live | group.departed != u64::MAX;
        let index = self.groups.iter().position(has_room).unwrap_or_else(|| {
            self.groups.push(Group { by_tag: TagTable::new(self.seed), live: 0, departed: 0, unswept: 0 });
            self.watchers.resize_with(self.groups.len() * GROUP, || None);
            self.groups.len() - 1
        });
        let group = &mut self.groups[index];
        let bit = (group.live | group.departed).trailing_ones() as usize;
        group.live |= 1 << bit;
        index * GROUP + bit
    }

    /// Unsubscribes a peer, if it is subscribed.
    pub fn remove(&mut self, peer: Peer) {
        let Some(slot) = self.slots.remove(&peer) else { return };
        self.watchers[slot] = None;
        self.gather_spans();
        let group = &mut self.groups[slot / GROUP];
        group.live &= !(1 << (slot % GROUP));
        group.departed |= 1 << (slot % GROUP);
        group.unswept = WHOLE_SWEEP;
    }

    /// Has the next sweep end the watches that the relay's own cache no longer needs.
    pub fn sweep_own(&mut self) {
        self.groups[OWN / GROUP].unswept = WHOLE_SWEEP;
    }

    /// Takes one step of ending the watches of departed caches, and those of the relay's own that it does
    /// not `need`. Returns false if none was left.
    pub fn sweep(&mut self, needs: impl Fn(Tag) -> bool) -> bool {
        let Some(index) = self.groups.iter().position(|group| group.unswept > 0) else { return false };
        let own = u64::from(index == OWN / GROUP) << (OWN % GROUP);
        let Group { by_tag, live, departed, unswept } = &mut self.groups[index];
        // A table that grows meanwhile may hide a bit from the sweep. The slot's next watcher is then sent
        // a change that it does not need, and forgets the tag.
        let unwanted = |tag, word| if word & own != 0 && !needs(tag) { !*live | own } else { !*live };
        let ended = by_tag.sweep(SWEEP, unwanted);
        *unswept = unswept.saturating_sub(ended);
        if *unswept == 0 {
            *departed = 0;
        }
        true
    }

    /// Takes a [`Watch::List`]. Returns false if the peer has not subscribed.
    pub fn list(&mut self, peer: Peer, tags: &[Tag], is_last: bool) -> bool {
        let Some(&slot) = self.slots.get(&peer) else { return false };
        self.watch_all(slot, tags);
        // Only the whole list says which changes the cache can do without.
        if is_last || !rules::holds(48) {
            self.watchers[slot].iter_mut().for_each(|watcher| watcher.is_listing = false);
        }
        true
    }

    /// From now on the slot gets every change to keys with this tag.
    pub fn watch(&mut self, slot: Slot, tag: Tag) {
        self.groups[slot / GROUP].by_tag.set(tag, slot % GROUP);
    }

    /// Does that for each of these.
    pub fn watch_all(&mut self, slot: Slot, tags: &[Tag]) {
        self.update(slot, tags, TagTable::set);
    }

    /// Ends a slot's watches on these tags.
    pub fn unwatch(&mut self, slot: Slot, tags: &[Tag]) {
        self.update(slot, tags, TagTable::clear);
    }

    fn update(&mut self, slot: Slot, tags: &[Tag], change: impl Fn(&mut TagTable, Tag, usize)) {
        let by_tag = &mut self.groups[slot / GROUP].by_tag;
        for tags in tags.chunks(PREFETCHED) {
            tags.iter().for_each(|&tag| by_tag.prefetch(tag));
            tags.iter().for_each(|&tag| change(by_tag, tag, slot % GROUP));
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
        self.groups.iter().for_each(|group| tags.iter().for_each(|&tag| group.by_tag.prefetch(tag)));
    }

    /// The slots that watch a tag.
    #[inline]
    pub fn audience(&self, tag: Tag) -> Audience {
        let mut words = SmallVec::new();
        for group in &self.groups {
            words.push(group.by_tag.get(tag) & group.live);
        }
        Audience(words)
    }

    /// Sends every cache the frontier, and those of the changes that it watches. For one that is still moving, the
    /// records are queued instead.
    pub fn publish(
        &mut self,
        frontier: Time,
        records: &[Arc<Record>],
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
        let mut stuck = Vec::new();
        for watcher in self.watchers.iter_mut().flatten() {
            let changes = changes.pick(watcher.changes.drain(..).collect());
            watcher.unsent.take_if(|unsent| unsent.bytes() == 0 && !watcher.is_listing);
            watcher.unsent.iter_mut().for_each(|unsent| unsent.extend(frontier, records));
            let unsent = watcher.unsent.as_ref().map(Unsent::bytes);
            if io.backlog(watcher.peer) > MAX_BACKLOG || unsent > Some(MAX_UNSENT) {
                stuck.push(watcher.peer);
                continue;
            }
            let message = match unsent {
                None => Watch::Changes { frontier, reached: self.reached, changes },
                Some(0) => Watch::Records { frontier, reached: self.reached, records: Shipment::default() },
                Some(_) => continue,
            };
            watcher.frontier = watcher.frontier.max(frontier);
            io.send(watcher.peer, message.into());
        }
        for peer in stuck {
            io.close(peer);
            self.remove(peer);
        }
    }

    /// Queues a row for those of `audience` that do not watch its key, and says how many they are.
    pub fn queue_row(&mut self, row: &Arc<Row>, audience: &Audience) -> u64 {
        let (tag, place, mut queued) = (row.key.tag(), Place::of(&row.key.id), 0);
        let groups = self.groups.iter_mut().zip(self.watchers.chunks_mut(GROUP));
        for ((group, watchers), &word) in groups.zip(&audience.0).filter(|(_, word)| **word != 0) {
            let mut sent = 0;
            for bit in bits(word & !group.by_tag.get(tag)) {
                if let Some(watcher) = watchers[bit].as_mut().filter(|it| it.covers(|| place)) {
                    watcher.rows.push(row.clone());
                    sent |= 1 << bit;
                }
            }
            queued += u64::from(u64::count_ones(sent));
            // A pushed row is watched from the moment that it is sent.
            if sent != 0 && rules::holds(41) {
                group.by_tag.set_all(tag, sent);
            }
        }
        queued
    }

    /// Sends the queued rows, which must be done before the frontier moves.
    pub fn send_rows(&mut self, io: &mut dyn Io) {
        for watcher in self.watchers.iter_mut().flatten().filter(|watcher| !watcher.rows.is_empty()) {
            let rows = std::mem::take(&mut watcher.rows);
            let message = Watch::Pushed { watched_after: watcher.frontier, forgets: watcher.forgets, rows };
            io.send(watcher.peer, message.into());
        }
    }
}

fn send_written(peer: Peer, tags: impl Iterator<Item = Tag>, io: &mut dyn Io) {
    let mut tags = tags.peekable();
    while tags.peek().is_some() {
        io.send(peer, Watch::Written(tags.by_ref().take(MAX_WRITTEN).collect()).into());
    }
}

impl Watcher {
    /// The relay may not be following any other key, now or later.
    fn covers(&self, place: impl FnOnce() -> Place) -> bool {
        self.span == Span::ALL || !rules::holds(46) || self.span.contains(place())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A relay is not told how much memory it has.
    #[test]
    #[should_panic(expected = "it keeps every key")]
    fn known_issue_a_relay_watches_keys_without_bound() {
        let mut watchers = Watchers::new(0);
        let slot = watchers.add(Peer::Caller(0), Span::ALL, Time::ZERO, false);
        (0..4_000_000).for_each(|tag| watchers.watch(slot, Tag(tag)));
        assert!(watchers.tags() < 4_000_000, "it keeps every key");
    }

    #[test]
    fn a_slot_is_used_again_only_once_its_watches_are_swept_up() {
        let mut watchers = Watchers::new(0);
        let slots: Vec<_> =
            (0..100).map(|peer| watchers.add(Peer::Caller(peer), Span::ALL, Time::ZERO, false)).collect();
        slots.iter().for_each(|&slot| watchers.watch(slot, Tag(7)));
        assert_eq!(watchers.audience(Tag(7)).slots().collect::<Vec<_>>(), slots);

        watchers.remove(Peer::Caller(3));
        assert!(!slots.contains(&watchers.add(Peer::Caller(100), Span::ALL, Time::ZERO, false)));
        while watchers.sweep(|_| true) {}
        assert_eq!(watchers.add(Peer::Caller(101), Span::ALL, Time::ZERO, false), slots[3]);
        assert!(!watchers.audience(Tag(7)).contains(slots[3]));
    }

    #[test]
    fn the_watches_of_a_departed_cache_and_of_a_reset_one_end_in_short_steps() {
        let mut watchers = Watchers::new(0);
        let slot = watchers.add(Peer::Caller(0), Span::ALL, Time::ZERO, false);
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
