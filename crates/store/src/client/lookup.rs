use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Place, Value};
use hence_wire::map::Role;
use hence_wire::message::admin::Status;
use hence_wire::message::read::{Query, Read, Unable, Want};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

const SILENCE: Duration = Duration::from_secs(2);
/// Before a store is asked again for large values that it had no room for.
const DEFERRAL: Duration = Duration::from_millis(10);

struct Slot {
    want: Want,
    /// The last is asked next.
    untried: Vec<Address>,
    value: Option<Value>,
}

/// Reads some keys, each from its stores in turn until one answers.
pub struct Lookup {
    snapshot: Time,
    slots: Vec<Slot>,
    /// The id of this round's reads, and the slots that each store has yet to answer for.
    round: u64,
    asked: BTreeMap<Address, Vec<usize>>,
    due: Moment,
    pause: Duration,
    failure: Option<&'static str>,
}

impl Lookup {
    pub fn new(status: &Status, want: Want) -> Lookup {
        Lookup::of_all(status, vec![want])
    }

    pub fn of_all(status: &Status, wants: Vec<Want>) -> Lookup {
        let down = Vec::from_iter(
            status.roles.iter().filter(|it| it.role == Role::Store && !it.up).map(|it| it.node),
        );
        let slot = |want: Want| {
            let range = status.map.range_of(Place::of(&want.key.id));
            let mut stores =
                Vec::from_iter(range.iter().flat_map(|range| range.leaving.iter().chain(&range.replicas)));
            stores.sort_by_key(|node| !down.contains(node));
            let untried =
                stores.into_iter().filter_map(|&node| status.map.address(node, Role::Store)).collect();
            Slot { want, untried, value: None }
        };
        Lookup {
            snapshot: status.frontier,
            slots: wants.into_iter().map(slot).collect(),
            round: 0,
            asked: BTreeMap::new(),
            due: Moment(0),
            pause: Duration::ZERO,
            failure: None,
        }
    }

    /// The value of its one key.
    pub fn outcome(&self) -> Option<Result<Value, String>> {
        Some(self.values()?.map(|mut values| values.swap_remove(0)))
    }

    /// A value for each want, in order.
    pub fn values(&self) -> Option<Result<Vec<Value>, String>> {
        if let Some(failure) = self.failure {
            return Some(Err(failure.into()));
        }
        self.asked
            .is_empty()
            .then(|| self.slots.iter().map(|slot| slot.value.clone()).collect::<Option<_>>())?
            .map(Ok)
    }

    fn ask_for_the_rest(&mut self, io: &mut dyn Io) {
        self.round += 1;
        self.asked.clear();
        for (place, slot) in self.slots.iter_mut().enumerate().filter(|(_, slot)| slot.value.is_none()) {
            match slot.untried.pop() {
                Some(store) => self.asked.entry(store).or_default().push(place),
                None => self.failure = Some("none of its stores can answer: see `hence status`"),
            }
        }
        for (&store, places) in &self.asked {
            let wants = Vec::from_iter(places.iter().map(|&place| self.slots[place].want.clone()));
            let get =
                Read::Get { id: self.round, query: Query::new(self.snapshot, wants), time_left: SILENCE };
            io.send(Peer::At(store), get.into());
        }
        self.due = io.now() + SILENCE;
    }

    fn end_round_if_answered(&mut self, now: Moment) {
        if self.asked.is_empty() {
            self.due = now + std::mem::take(&mut self.pause);
        }
    }
}

impl Machine for Lookup {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let (Peer::At(store), Message::Read(Read::Got { id, results, .. })) = (from, message) else { return };
        let Some(places) = (id == self.round).then(|| self.asked.remove(&store)).flatten() else { return };
        for (place, result) in places.into_iter().zip(results) {
            match result {
                Ok(fill) => self.slots[place].value = Some(fill.value),
                Err(Unable::TooLarge) => self.failure = Some("it is too large: ask for less of it"),
                Err(Unable::Deferred) => {
                    self.slots[place].untried.push(store);
                    self.pause = DEFERRAL;
                }
                Err(_) => {}
            }
        }
        self.end_round_if_answered(io.now());
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.asked.retain(|&store, _| Peer::At(store) != peer);
        self.end_round_if_answered(io.now());
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if self.failure.is_none() && io.now() >= self.due {
            self.ask_for_the_rest(io);
        }
        self.due
    }
}
