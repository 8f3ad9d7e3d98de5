//! Takes one read apart by store, and puts the answers together again.
//!
//! Any replica will do, so a want that one store is slow or unable to answer goes to the next. If none
//! can yet, they are all asked again after a pause, until the read's deadline.
//!
//! A want that is already on its way to a store, for the same snapshot or an earlier one, is not sent
//! again. It joins that *flight*, and goes to a store itself only if the answer does not hold for it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::hash_map::Entry;
use hence_causal::rules;
use hence_lattice::{Place, Tag};
use hence_wire::flow::{Hop, Timing};
use hence_wire::map::{Map, NodeId, Range};
use hence_wire::message::read::{Fill, Query, Read, Unable, Want};
use hence_wire::{Address, Io, Moment, Peer, Shrinking, Table, codec};
use smallvec::{SmallVec, smallvec};

use crate::cover;
use crate::outbox::{self, Outbox};
use crate::stores::{Debt, Rank, Stores};
use crate::waits::Waits;

/// A read that has taken this long may be hedged even to a suspect. It is also the longest pause before a retry.
const LAST_RESORT: Duration = Duration::from_millis(100);
/// A large value takes long to send, so a read of one is not hedged before this.
const LARGE_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// An answer that nobody needs is awaited for this long, to learn how slow its store is.
const MAX_LATENESS: Duration = Duration::from_millis(300);
/// A store reads a get's wants one after another. Those past this many are shared with the other replicas.
const LONG_GET: usize = 256;
/// So many of a get's slots begin their trips to memory together.
const SLOTS_AHEAD: usize = 16;
/// A read is cut short once it has more than this. Its values must fit a frame, and a function must not be able to
/// fill its reader's memory.
pub const MAX_ANSWER_BYTES: usize = codec::MAX_FRAME / 16 * 15;

/// One read, with what its owner wants it for.
pub struct Pending<T> {
    pub purpose: T,
    pub query: Query,
    slots: Vec<Slot>,
    /// The size of the values that it has.
    bytes: usize,
    /// How long its useful gets queued.
    pub waits: Waits,
    begun: Moment,
    deadline: Moment,
    /// Whether a store has left some of it for later. A hedge would only fetch a large value twice.
    is_large: bool,
    /// Its gets that other replicas have been asked for too.
    hedged: Vec<u64>,
}

/// How one want is getting on.
struct Slot {
    result: Result<Fill, Unable>,
    part: Part,
    /// A bit for each of the range's candidates.
    asked: u32,
    unanswered: u8,
}

/// Where a want's result comes from.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    /// The owner knew it.
    Known,
    /// It asks stores.
    Alone,
    /// It asks stores, and others may wait for it in the flight under this tag.
    Leader(Tag),
    /// It waits in another's flight.
    Follower,
}

/// One want of one read.
#[derive(Clone, Copy)]
struct SlotId {
    read: u64,
    index: usize,
}

/// A want that stores are being asked for, and the equal wants that wait for it.
struct Flight {
    leader: SlotId,
    followers: Vec<SlotId>,
}

/// Its hash has a secret seed, as users choose ids.
type Flights = hashbrown::HashMap<Tag, Flight>;

/// Places in a read. Most gets are for the few keys of one id.
type Slots = SmallVec<[usize; 6]>;

/// One message to one store.
struct Get {
    read: u64,
    store: NodeId,
    address: Address,
    slots: Slots,
    sent: Moment,
    /// How many times it has been overdue.
    timeouts: u32,
    /// Whether the store was already suspect. Trying it must not use up the budget for hedges.
    is_probe: bool,
    race: Race,
    _debt: Debt,
}

/// How a get stands against another replica's.
#[derive(Clone, Copy, PartialEq)]
enum Race {
    /// It is hedged only once it is overdue.
    None,
    /// Another replica is to be asked soon.
    Planned,
    Begun,
    /// This store has answered first, in so long.
    Beaten(NodeId, Duration),
    /// The same, and it is past its allowance.
    Lost(NodeId, Duration),
}

impl Race {
    fn winner(self) -> Option<(NodeId, Duration)> {
        if let Race::Beaten(store, took) | Race::Lost(store, took) = self {
            Some((store, took))
        } else {
            None
        }
    }
}

/// The reads under way.
pub struct Reads<T> {
    pending: Table<u64, Box<Pending<T>>>,
    flights: Flights,
    /// The followers of flights that have ended, with what their leaders got.
    landed: Vec<(SlotId, Option<Fill>)>,
    /// When to ask again for what no store could give, soonest first.
    retries: BinaryHeap<Reverse<(Moment, u64)>>,
    gets: Table<u64, Get>,
    /// The id of each that has yet to leave, and its start on a second replica if it is to race one.
    outbox: Outbox<(u64, Option<Duration>)>,
    /// When to look at each get again, soonest first.
    hedges: BinaryHeap<Reverse<(Moment, u64)>>,
    stores: Stores,
    next_id: u64,
    shrinking: Shrinking,
    /// The reads that are over, for the owner to take.
    pub finished: Vec<Box<Pending<T>>>,
    /// How many wants have been answered by another's flight.
    pub joined: u64,
}

impl<T> Default for Reads<T> {
    fn default() -> Self {
        Reads {
            pending: Table::default(),
            flights: Flights::default(),
            landed: Vec::new(),
            retries: BinaryHeap::new(),
            gets: Table::default(),
            outbox: Outbox::default(),
            hedges: BinaryHeap::new(),
            stores: Stores::default(),
            next_id: 0,
            shrinking: Shrinking::default(),
            finished: Vec::new(),
            joined: 0,
        }
    }
}

/// Where the reader and the stores are.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    pub map: &'a Map,
    /// These may be newer than the map's.
    pub ranges: &'a [Range],
    pub node: NodeId,
}

/// Orders what different stores say of one want, by how much it tells the reader.
fn worth(result: &Result<Fill, Unable>) -> u8 {
    match result {
        Err(Unable::Behind | Unable::NotHere) => 0,
        Err(Unable::Expired) => 1,
        Err(Unable::Overloaded(_)) => 2,
        Err(Unable::Deferred) => 3,
        Ok(_) | Err(Unable::TooLarge) => 4,
    }
}

impl Slot {
    fn settled(&self) -> bool {
        matches!(self.result, Ok(_) | Err(Unable::TooLarge))
    }

    fn is_waiting(&self) -> bool {
        !self.settled() && (self.unanswered > 0 || self.part == Part::Follower)
    }

    fn is_deferred(&self) -> bool {
        matches!(self.result, Err(Unable::Deferred))
    }

    /// Ends the flight that it leads, if any.
    fn land(&mut self, flights: &mut Flights, landed: &mut Vec<(SlotId, Option<Fill>)>) {
        let Part::Leader(tag) = self.part else { return };
        self.part = Part::Alone;
        if let Some(Flight { followers, .. }) = flights.remove(&tag).filter(|it| !it.followers.is_empty()) {
            landed.extend(followers.into_iter().map(|follower| (follower, self.result.clone().ok())));
        }
    }
}

impl<T> Pending<T> {
    /// A read of which stores will be asked for all that `known` does not answer.
    pub fn new(
        purpose: T,
        query: Query,
        known: impl Fn(&Want) -> Option<Fill>,
        now: Moment,
        time_left: Duration,
    ) -> Box<Pending<T>> {
        let mut bytes = 0;
        let slot = |want| {
            let known = if bytes > MAX_ANSWER_BYTES { None } else { known(want) };
            bytes += known.as_ref().map_or(0, codec::size);
            let part = if known.is_some() { Part::Known } else { Part::Alone };
            Slot { result: known.ok_or(Unable::NotHere), part, asked: 0, unanswered: 0 }
        };
        let slots = query.wants.iter().map(slot).collect();
        Box::new(Pending {
            purpose,
            query,
            slots,
            bytes,
            waits: Waits::default(),
            begun: now,
            deadline: now + time_left,
            is_large: false,
            hedged: Vec::new(),
        })
    }

    /// The wants that were not known at the start, with their results so far.
    pub fn fetched(&self) -> impl Iterator<Item = (&Want, &Result<Fill, Unable>)> {
        let all = self.query.wants.iter().zip(&self.slots);
        all.filter(|(_, slot)| slot.part != Part::Known).map(|(want, slot)| (want, &slot.result))
    }

    fn needs(&self, get: &Get) -> bool {
        get.slots.iter().any(|&slot| !self.slots[slot].settled())
    }

    /// The size of the values that it has.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Why it has failed, if it has. One that was only cut short has not: it has [all that it may](MAX_ANSWER_BYTES),
    /// or as many large values as the stores' rations gave it in its time.
    pub fn failure(&self) -> Option<Unable> {
        let is_cut_short = self.bytes > MAX_ANSWER_BYTES || self.is_large && self.bytes > 0;
        self.shortfall().filter(|&why| why != Unable::Behind || !is_cut_short)
    }

    /// Why it cannot be answered whole, if it cannot.
    fn shortfall(&self) -> Option<Unable> {
        let errors = || self.slots.iter().filter_map(|slot| slot.result.as_ref().err().copied());
        let is_final =
            |why: &Unable| matches!(why, Unable::TooLarge | Unable::Expired | Unable::Overloaded(_));
        errors().find(is_final).or(errors().next().map(|_| Unable::Behind))
    }

    /// Its purpose, its wants, and one result for each.
    pub fn into_parts(self) -> (T, Arc<[Want]>, Vec<Result<Fill, Unable>>) {
        (self.purpose, self.query.wants, self.slots.into_iter().map(|slot| slot.result).collect())
    }
}

impl<T> Reads<T> {
    /// How many reads are under way.
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// A wait that is small beside a get's round trip. It is zero while round trips are short.
    pub fn beat(&self) -> Duration {
        outbox::beat(self.stores.round_trip())
    }

    /// Starts a read. It comes back in [`Reads::finished`], however it ends.
    pub fn begin(&mut self, mut pending: Box<Pending<T>>, site: Site, io: &mut dyn Io) {
        self.next_id += 1;
        let (read, all) = (self.next_id, 0..pending.query.wants.len());
        for (index, (want, slot)) in pending.query.wants.iter().zip(&mut pending.slots).enumerate() {
            if slot.part == Part::Known {
                continue;
            }
            let id = SlotId { read, index };
            match self.flights.entry(want.key.tag()) {
                Entry::Vacant(entry) => {
                    slot.part = Part::Leader(*entry.key());
                    entry.insert(Flight { leader: id, followers: Vec::new() });
                }
                Entry::Occupied(mut entry) => {
                    let Flight { leader, followers } = entry.get_mut();
                    // A store may have to wait for a later snapshot, and this read should not.
                    let is_alike = |other: &Pending<T>| {
                        other.query.snapshot <= pending.query.snapshot
                            && other.query.wants[leader.index] == *want
                    };
                    if self.pending.get(&leader.read).is_some_and(|other| is_alike(other)) {
                        slot.part = Part::Follower;
                        followers.push(id);
                    }
                }
            }
        }
        self.pending.insert(read, pending);
        self.ask(read, all, true, site, io);
    }

    fn finish(&mut self, read: u64, io: &mut dyn Io) {
        let Some(mut pending) = self.pending.remove(&read) else { return };
        // Hedges would multiply a long read's work, and make the next one late enough to be hedged too.
        if pending.slots.len() > LONG_GET {
            for (id, get) in self.gets.extract_if(|_, get| get.read == read) {
                io.send(Peer::At(get.address), Read::Cancel(id).into());
            }
        }
        pending.slots.iter_mut().for_each(|slot| slot.land(&mut self.flights, &mut self.landed));
        self.finished.push(pending);
    }

    /// Gives followers what their leaders got, or else sends them to the stores.
    fn resume_followers(&mut self, site: Site, io: &mut dyn Io) {
        while !self.landed.is_empty() {
            let mut landed = std::mem::take(&mut self.landed);
            landed.sort_by_key(|(id, _)| id.read);
            for same_read in landed.chunk_by_mut(|a, b| a.0.read == b.0.read) {
                let read = same_read[0].0.read;
                let Some(pending) = self.pending.get_mut(&read) else { continue };
                for (id, fill) in same_read.iter_mut() {
                    let slot = &mut pending.slots[id.index];
                    slot.part = Part::Alone;
                    // Rule 43: the leader's snapshot may be another, and the key may have changed in between.
                    let holds = |fill: &Fill| (fill.since..=fill.through).contains(&pending.query.snapshot);
                    if let Some(fill) = fill.take().filter(|fill| !rules::holds(43) || holds(fill)) {
                        pending.bytes += codec::size(&fill);
                        slot.result = Ok(fill);
                        self.joined += 1;
                    }
                }
                self.ask(read, same_read.iter().map(|(id, _)| id.index), true, site, io);
            }
        }
    }

    /// Sends each unsettled slot to its next candidate, and finishes the read if nothing is left
    /// to wait for.
    fn ask(&mut self, read: u64, slots: impl Iterator<Item = usize>, any: bool, site: Site, io: &mut dyn Io) {
        let Some(pending) = self.pending.get_mut(&read) else { return };
        if pending.bytes > MAX_ANSWER_BYTES {
            return self.finish(read, io);
        }
        let now = io.now();
        self.stores.follow(site);
        let mut groups: SmallVec<[(NodeId, Address, Slots); 16]> = SmallVec::new();
        let wants = pending.query.wants.iter().zip(&pending.slots);
        let new = wants.filter(|(_, it)| it.asked == 0 && !it.settled() && it.part != Part::Follower);
        let places = new.map(|(want, _)| Place::of(&want.key.id));
        let preferred =
            cover::choose(places, site, self.stores.count(), |store| self.stores.is_sound(store, now));
        // Wants come in runs that share a range, and ranges share their stores.
        let mut last_choice: Option<(&Range, _, _)> = None;
        for index in slots {
            let slot = &mut pending.slots[index];
            if slot.settled() || slot.part == Part::Follower {
                continue;
            }
            let place = Place::of(&pending.query.wants[index].key.id);
            let same = last_choice.map(|(range, ..)| range).filter(|range| range.span.contains(place));
            let Some(range) = same.or_else(|| Range::containing(place, site.ranges)) else { continue };
            let untried = || {
                (0..32)
                    .zip(Stores::candidates(range))
                    .filter(|&(bit, store)| {
                        slot.asked >> bit & 1 == 0 && (any || !self.stores.has_just_failed(store, now))
                    })
                    .filter_map(|(bit, store)| Some((bit, store, self.stores.address(store)?)))
            };
            let choose = || {
                untried().min_by_key(|&(_, store, _)| {
                    (!preferred.includes(range, store), self.stores.rank(store, range, site.node, now))
                })
            };
            let choice = match last_choice {
                Some((other, asked, choice))
                    if asked == slot.asked
                        && (same.is_some() || Stores::candidates(other).eq(Stores::candidates(range))) =>
                {
                    choice
                }
                _ => choose(),
            };
            last_choice = Some((range, slot.asked, choice));
            let Some(mut choice) = choice else { continue };
            let share = |store| groups.iter().find(|group| group.0 == store).map_or(0, |group| group.2.len());
            if share(choice.1) >= LONG_GET {
                let is_sound = |store| range.replicas.contains(&store) && !self.stores.is_suspect(store);
                let others = untried().filter(|&(_, store, _)| is_sound(store));
                choice = others.min_by_key(|&(_, store, _)| share(store)).unwrap_or(choice);
            }
            let (bit, store, address) = choice;
            slot.asked |= 1 << bit;
            slot.unanswered += 1;
            match groups.iter_mut().find(|group| group.0 == store) {
                Some(group) => group.2.push(index),
                None => groups.push((store, address, smallvec![index])),
            }
        }

        for (store, address, slots) in groups {
            self.next_id += 1;
            let (id, is_probe) = (self.next_id, self.stores.is_suspect(store));
            let _debt = self.stores.sent(store, now);
            let is_first = slots.len() <= LONG_GET && pending.slots[slots[0]].asked.is_power_of_two();
            let start = (is_first && !pending.is_large).then(|| self.stores.race(store, now)).flatten();
            let race = if start.is_some() { Race::Planned } else { Race::None };
            self.gets.insert(
                id,
                Get { read, store, address, slots, sent: now, timeouts: 0, is_probe, race, _debt },
            );
            self.outbox.add(address, (id, start), pending.query.is_urgent, now);
        }
        if pending.slots.iter().any(Slot::is_waiting) {
            return;
        }
        if pending.shortfall() == Some(Unable::Behind) && now < pending.deadline {
            // A refusal that was slow in coming is a sign of load, and a quick retry would add to it.
            let pause = (Hop::backoff(0) + now.since(pending.begun)).min(LAST_RESORT);
            self.retries.push(Reverse((now + pause, read)));
        } else {
            self.finish(read, io);
        }
    }

    /// Takes a [`Read::Got`].
    pub fn got(
        &mut self,
        id: u64,
        results: Vec<Result<Fill, Unable>>,
        timing: Timing,
        site: Site,
        io: &mut dyn Io,
    ) {
        let (Some(get), now) = (self.gets.remove(&id), io.now()) else { return };
        if let Some(winner) = get.race.winner() {
            self.stores.compare(get.store, now.since(get.sent), winner, now);
        }
        if let Some(pending) = self.pending.get(&get.read) {
            get.slots.iter().take(SLOTS_AHEAD).for_each(|&at| hence_lattice::prefetch(&pending.slots[at]));
        }
        let failure = results.iter().find_map(|result| match result {
            Err(Unable::Behind) => Some("is behind"),
            Err(Unable::Overloaded(_)) => Some("is overloaded"),
            _ => None,
        });
        if let Some(why) = failure {
            self.stores.failed(get.store, why, now);
        } else {
            let round_trip = now.since(get.sent);
            let wait = self.stores.wait(get.address, get.sent, timing, now);
            let needed_by = self.pending.get_mut(&get.read).filter(|pending| pending.needs(&get));
            let rank = match (get.race, &needed_by) {
                (Race::Beaten(_, fellow) | Race::Lost(_, fellow), _) => Rank::Beaten(fellow),
                (_, None) => Rank::Unneeded,
                (Race::None, _) => Rank::Alone,
                (Race::Planned | Race::Begun, _) => Rank::Won,
            };
            self.stores.answered(get.store, round_trip, timing, rank, now);
            if let Some(pending) = needed_by {
                pending.waits.add(wait);
                // A refusal is quick to give, and beats nobody.
                if !pending.hedged.is_empty() && results.iter().all(Result::is_ok) {
                    self.beat_rivals(id, &get, round_trip);
                }
            }
        }
        self.close(get, results, site, io);
    }

    /// Marks the earlier gets to which the answer to this one leaves nothing to add.
    fn beat_rivals(&mut self, id: u64, get: &Get, took: Duration) {
        let pending = &self.pending[&get.read];
        let mut is_answered = Vec::from_iter(pending.slots.iter().map(Slot::settled));
        get.slots.iter().for_each(|&slot| is_answered[slot] = true);
        for &rival_id in pending.hedged.iter().filter(|&&rival| rival < id) {
            let rival = self.gets.get_mut(&rival_id).filter(|rival| rival.race.winner().is_none());
            if let Some(rival) = rival.filter(|rival| rival.slots.iter().all(|&slot| is_answered[slot])) {
                rival.race = Race::Beaten(get.store, took);
                self.hedges.push(Reverse((rival.sent + Stores::allowance(took), rival_id)));
            }
        }
    }

    /// Takes the end of any connection.
    pub fn lost(&mut self, peer: Peer, site: Site, io: &mut dyn Io) {
        let broken: Vec<_> = self.gets.extract_if(|_, get| Peer::At(get.address) == peer).collect();
        for (_, get) in broken {
            self.stores.failed(get.store, "cannot be reached", io.now());
            self.close(get, Vec::new(), site, io);
        }
    }

    /// Records what a get brought, which may be nothing, and asks others for the rest.
    fn close(&mut self, get: Get, results: Vec<Result<Fill, Unable>>, site: Site, io: &mut dyn Io) {
        let Some(pending) = self.pending.get_mut(&get.read) else { return };
        let mut results = results.into_iter();
        for &index in &get.slots {
            let (slot, result) = (&mut pending.slots[index], results.next().unwrap_or(Err(Unable::Behind)));
            slot.unanswered -= 1;
            if !slot.settled() && worth(&result) >= worth(&slot.result) {
                if let Ok(fill) = &result {
                    assert!(
                        !rules::holds(10) || (fill.since..=fill.through).contains(&pending.query.snapshot),
                        "rule 10: store {} answered a read at {:?} with a value of another snapshot",
                        get.store,
                        pending.query.snapshot
                    );
                    pending.bytes += codec::size(fill);
                }
                slot.result = result;
                pending.is_large |= slot.is_deferred();
            }
            if slot.settled() {
                slot.land(&mut self.flights, &mut self.landed);
            }
        }
        if pending.needs(&get)
            || pending.bytes > MAX_ANSWER_BYTES
            || !pending.slots.iter().any(Slot::is_waiting)
        {
            self.ask(get.read, get.slots.into_iter(), true, site, io);
        }
    }

    /// Hedges the gets that are overdue, goes on with the reads that were waiting, and sends what is due.
    pub fn poll(&mut self, site: Site, io: &mut dyn Io) {
        let now = io.now();
        while let Some(&Reverse((due, read))) = self.retries.peek()
            && due <= now
        {
            self.retries.pop();
            let Some(pending) = self.pending.get_mut(&read) else { continue };
            for slot in pending.slots.iter_mut().filter(|slot| !slot.settled()) {
                slot.asked = 0;
                slot.result = Err(Unable::Behind);
            }
            let all = 0..pending.slots.len();
            self.ask(read, all, true, site, io);
        }
        while let Some(&Reverse((due, id))) = self.hedges.peek()
            && (due <= now || !self.gets.contains_key(&id))
        {
            self.hedges.pop();
            self.overdue(id, site, io);
        }
        self.resume_followers(site, io);
        self.send(now, io);
        if self.shrinking.is_due(now) {
            self.pending.shrink_to(Shrinking::room(self.pending.len()));
            self.gets.shrink_to(Shrinking::room(self.gets.len()));
            self.flights.shrink_to(Shrinking::room(self.flights.len()));
        }
    }

    /// Sends the gets that the outbox lets go.
    fn send(&mut self, now: Moment, io: &mut dyn Io) {
        let (round_trip, way) = (self.stores.round_trip(), self.stores.way());
        self.outbox.release(round_trip, way, self.stores.count(), now, |store, (id, start)| {
            let Some(get) = self.gets.get_mut(&id) else { return false };
            let Some(pending) = self.pending.get(&get.read).filter(|pending| pending.needs(get)) else {
                self.gets.remove(&id);
                return false;
            };
            get.sent = now;
            let due = now + start.unwrap_or_else(|| self.stores.timeout(0));
            self.hedges.push(Reverse((pending.deadline.min(due), id)));
            let (query, time_left) = (pending.query.part(&get.slots), pending.deadline.since(now));
            io.send(Peer::At(store), Read::Get { id, query, time_left }.into());
            true
        });
    }

    /// Hedges a get that has had no answer yet, or gives its read up.
    fn overdue(&mut self, id: u64, site: Site, io: &mut dyn Io) {
        let (Some(get), now) = (self.gets.get_mut(&id), io.now()) else { return };
        let (read, waited) = (get.read, now.since(get.sent));
        if let Some(winner) = get.race.winner() {
            let allowance = Stores::allowance(winner.1);
            if waited >= allowance && matches!(get.race, Race::Beaten(..)) {
                get.race = Race::Lost(winner.0, winner.1);
                self.stores.lost_by_far(get.store, now);
                self.hedges.push(Reverse((get.sent + allowance + MAX_LATENESS, id)));
            } else if waited >= allowance + MAX_LATENESS {
                self.stores.compare(get.store, waited, winner, io.now());
                self.gets.remove(&id);
            }
            return;
        }
        let Some(pending) = self.pending.get(&read) else {
            // Its read is over. A prompt word from this store would still clear it.
            if waited < self.stores.timeout(1) {
                self.hedges.push(Reverse((get.sent + self.stores.timeout(1), id)));
            } else {
                self.gets.remove(&id);
            }
            return;
        };
        if now >= pending.deadline {
            self.gets.remove(&id);
            return self.finish(read, io);
        }
        if get.race == Race::Planned {
            let is_affordable = get.is_probe || self.stores.try_hedge();
            get.race = if is_affordable { Race::Begun } else { Race::None };
            self.hedges.push(Reverse((pending.deadline.min(now + self.stores.timeout(0)), id)));
            if is_affordable {
                self.hedge(id, false, site, io);
            }
            return;
        }
        // The timeout may have grown since the get was sent, if all stores have become slower.
        let least = if pending.is_large { LARGE_READ_TIMEOUT } else { Duration::ZERO };
        let timeout = self.stores.timeout(get.timeouts).max(least);
        if waited < timeout {
            return self.hedges.push(Reverse((pending.deadline.min(get.sent + timeout), id)));
        }
        get.timeouts += 1;
        self.hedges.push(Reverse((pending.deadline.min(now + timeout), id)));
        self.stores.suspect(get.store, now);
        // When all stores are suspect the cause is load, and hedging would add to it.
        let is_last_resort = now.since(pending.begun) > LAST_RESORT && self.stores.try_hedge();
        if is_last_resort || get.is_probe || self.stores.try_hedge() {
            self.hedge(id, is_last_resort, site, io);
        }
    }

    /// Asks other replicas for the wants of a get whose read is under way. With `any`, they may be suspects.
    fn hedge(&mut self, id: u64, any: bool, site: Site, io: &mut dyn Io) {
        let Get { read, ref slots, .. } = self.gets[&id];
        self.pending.get_mut(&read).into_iter().for_each(|pending| pending.hedged.push(id));
        self.ask(read, slots.clone().into_iter(), any, site, io);
    }

    /// When it must next be polled.
    pub fn deadline(&self) -> Moment {
        let dues = self.hedges.peek().into_iter().chain(self.retries.peek()).map(|&Reverse((due, _))| due);
        dues.chain(self.outbox.deadline())
            .chain((!self.landed.is_empty()).then_some(Moment(0)))
            .min()
            .unwrap_or(Moment::NEVER)
    }
}
