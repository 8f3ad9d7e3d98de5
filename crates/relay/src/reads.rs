//! Takes one read apart by store, and puts the answers together again.
//!
//! Any replica will do, so a want that one store is slow or unable to answer goes to the next. It
//! fails only when every candidate has had its turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cache::Cache;
use causal::Time;
use lattice::Place;
use wire::map::{Map, NodeId, Role};
use wire::message::read::{Fill, Read, Unable, Want};
use wire::{Address, Io, Moment, Peer, Table, codec};

use crate::stores::Stores;

const GIVE_UP: Duration = Duration::from_secs(2);
/// A store that is itself avoided is worth a hedge only after this long. When all are slow the
/// cause is load, and hedging would add to it.
const LAST_RESORT: Duration = Duration::from_millis(100);
const AVOID_SILENT: Duration = Duration::from_secs(1);
const AVOID_BEHIND: Duration = Duration::from_millis(250);
/// One read's values must fit a frame, and a function must not be able to fill the relay's memory.
const ANSWER_BYTES: usize = codec::MAX_FRAME / 16 * 15;

/// What is left of one answer's room.
#[derive(Clone, Copy)]
pub struct Room(Option<usize>);

impl Room {
    pub const WHOLE: Room = Room(Some(ANSWER_BYTES));

    pub fn take(&mut self, fill: &Fill) {
        self.0 = self.0.and_then(|left| left.checked_sub(codec::size(fill)));
    }

    /// What a shared cache has for a want, while there is room for it.
    pub fn share(&mut self, want: &Want, snapshot: Time, cache: &Cache) -> Option<Fill> {
        let known = if self.is_overfull() { None } else { cache.share(want, snapshot) };
        known.inspect(|fill| self.take(fill))
    }

    pub fn is_overfull(self) -> bool {
        self.0.is_none()
    }
}

/// Whom a read is for.
#[derive(Clone, Copy)]
pub struct Reader {
    pub peer: Peer,
    pub id: u64,
    pub watched_after: Option<Time>,
    /// The same for the relay's own cache, if that expects the fills.
    pub shared_after: Option<Time>,
}

pub struct Pending {
    pub reader: Reader,
    pub wants: Arc<[Want]>,
    pub slots: Vec<Slot>,
    room: Room,
    snapshot: Time,
    begun: Moment,
}

/// How one want is getting on.
pub struct Slot {
    pub result: Result<Fill, Unable>,
    /// A bit for each of the range's candidates. Zero if the relay's own cache answered.
    pub asked: u32,
    unanswered: u8,
}

/// One message to one store.
struct Get {
    read: u64,
    store: NodeId,
    address: Address,
    slots: Vec<usize>,
    sent: Moment,
}

#[derive(Default)]
pub struct Reads {
    pending: Table<u64, Pending>,
    gets: Table<u64, Get>,
    /// When to look at each get again, soonest first, near enough.
    hedges: VecDeque<(Moment, u64)>,
    stores: Stores,
    next_id: u64,
    pub finished: Vec<Pending>,
}

/// Where the relay stands.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    pub map: &'a Map,
    pub node: NodeId,
}

impl Slot {
    pub fn new(known: Option<Fill>) -> Slot {
        Slot { result: known.ok_or(Unable::NotHere), asked: 0, unanswered: 0 }
    }

    fn settled(&self) -> bool {
        matches!(self.result, Ok(_) | Err(Unable::TooLarge))
    }
}

impl Reads {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn begin(
        &mut self,
        (reader, snapshot): (Reader, Time),
        wants: Arc<[Want]>,
        (slots, room): (Vec<Slot>, Room),
        site: Site,
        io: &mut dyn Io,
    ) {
        self.next_id += 1;
        let (read, all) = (self.next_id, 0..wants.len());
        self.pending.insert(read, Pending { reader, wants, slots, room, snapshot, begun: io.now() });
        self.ask(read, all, true, site, io);
    }

    /// Sends each unsettled slot to its next candidate, and finishes the read if nothing is left
    /// to wait for.
    fn ask(&mut self, read: u64, slots: impl Iterator<Item = usize>, any: bool, site: Site, io: &mut dyn Io) {
        let Some(pending) = self.pending.get_mut(&read) else { return };
        if pending.room.is_overfull() {
            pending.slots.iter_mut().for_each(|slot| slot.result = Err(Unable::TooLarge));
            return self.finished.extend(self.pending.remove(&read));
        }
        let now = io.now();
        let mut groups: Vec<(NodeId, Address, Vec<usize>)> = Vec::new();
        // Wants come in runs that share a range, and ranges share their stores.
        let mut last_choice = None;
        for index in slots {
            let slot = &mut pending.slots[index];
            let range = site.map.range_of(Place::of(&pending.wants[index].key.id));
            let Some(range) = range.filter(|_| !slot.settled()) else { continue };
            let choose = || {
                let untried =
                    (0..32).zip(Stores::candidates(range)).filter(|(bit, _)| slot.asked >> bit & 1 == 0);
                let (bit, store) = untried
                    .filter(|&(_, store)| any || !self.stores.avoids(store, now))
                    .min_by_key(|&(_, store)| self.stores.rank(store, range, site.map, site.node, now))?;
                Some((bit, store, site.map.address(store, Role::Store)?))
            };
            let choice = match last_choice {
                Some((other, asked, choice))
                    if asked == slot.asked && Stores::candidates(other).eq(Stores::candidates(range)) =>
                {
                    choice
                }
                _ => choose(),
            };
            last_choice = Some((range, slot.asked, choice));
            let Some((bit, store, address)) = choice else { continue };
            slot.asked |= 1 << bit;
            slot.unanswered += 1;
            match groups.iter_mut().find(|group| group.0 == store) {
                Some(group) => group.2.push(index),
                None => groups.push((store, address, vec![index])),
            }
        }

        for (store, address, slots) in groups {
            self.next_id += 1;
            let (id, snapshot) = (self.next_id, pending.snapshot);
            let wants = slots.iter().map(|&index| pending.wants[index].clone()).collect();
            io.send(Peer::At(address), Read::Get { id, snapshot, wants }.into());
            self.gets.insert(id, Get { read, store, address, slots, sent: now });
            self.hedges.push_back((now + self.stores.hedge_after(), id));
        }
        if pending.slots.iter().all(|slot| slot.settled() || slot.unanswered == 0) {
            self.finished.extend(self.pending.remove(&read));
        }
    }

    pub fn got(&mut self, id: u64, results: Vec<Result<Fill, Unable>>, site: Site, io: &mut dyn Io) {
        let Some(get) = self.gets.remove(&id) else { return };
        if results.iter().any(|result| matches!(result, Err(Unable::Behind))) {
            self.stores.avoid(get.store, io.now() + AVOID_BEHIND);
        } else {
            self.stores.answered(get.store, get.sent, io.now());
        }
        self.close(get, results, site, io);
    }

    pub fn lost(&mut self, peer: Peer, site: Site, io: &mut dyn Io) {
        let broken: Vec<_> = self.gets.extract_if(|_, get| Peer::At(get.address) == peer).collect();
        for (_, get) in broken {
            self.stores.avoid(get.store, io.now() + AVOID_SILENT);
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
            // `Expired` outranks the other failures: it tells the executor that waiting is no use.
            if !slot.settled() && (result.is_ok() || !matches!(slot.result, Err(Unable::Expired))) {
                if let Ok(fill) = &result {
                    assert!(
                        !causal::rules::holds(10) || (fill.since..=fill.through).contains(&pending.snapshot),
                        "rule 10: store {} answered a read at {:?} with a value of another snapshot",
                        get.store,
                        pending.snapshot
                    );
                    pending.room.take(fill);
                }
                slot.result = result;
            }
        }
        self.ask(get.read, get.slots.into_iter(), true, site, io);
    }

    /// Hedges the gets that are overdue.
    pub fn poll(&mut self, site: Site, io: &mut dyn Io) -> Moment {
        let now = io.now();
        while let Some((_, id)) =
            self.hedges.pop_front_if(|(due, id)| *due <= now || !self.gets.contains_key(id))
        {
            let Some(get) = self.gets.get(&id) else { continue };
            self.stores.avoid(get.store, now + AVOID_SILENT);
            let waited = self.pending.get(&get.read).map(|pending| now.since(pending.begun));
            match waited {
                Some(waited) if waited < GIVE_UP => {
                    self.hedges.push_back((now + self.stores.hedge_after(), id));
                    if self.stores.may_hedge(get.store, get.sent, now) {
                        let (read, slots) = (get.read, get.slots.clone());
                        self.ask(read, slots.into_iter(), waited > LAST_RESORT, site, io);
                    }
                }
                Some(_) => {
                    self.finished.extend(self.pending.remove(&get.read));
                    self.gets.remove(&id);
                }
                // Another store answered. A late word from this one still tells how slow it was.
                None if now.since(get.sent) < LAST_RESORT => {
                    self.hedges.push_back((now + self.stores.hedge_after(), id))
                }
                None => drop(self.gets.remove(&id)),
            }
        }
        self.hedges.front().map_or(Moment::NEVER, |&(due, _)| due)
    }
}
