//! The few gateways that one dispatcher uses, and what each owes it.
//!
//! The stores divide the gateways among themselves, so that all are used and no store talks to many. One that is lost or
//! silent is passed over for the next, until it answers a ping.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::dispatch::{Dispatch, Order};
use hence_wire::{Address, Io, Moment, Peer, Table};

const MIN_USED: usize = 3;
const PING_AFTER: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_millis(750);

struct Link<T> {
    /// By id.
    owed: Table<u64, T>,
    heard: Moment,
    /// When it was sent a ping that it has not answered.
    pinged: Option<Moment>,
    is_suspect: bool,
}

/// `T` is what is kept of each order until its answer.
pub struct Gateways<T> {
    /// All of them, in this dispatcher's order of preference.
    ring: Vec<Address>,
    /// How many of the first are guests.
    guests: usize,
    /// How many are used at once.
    used: usize,
    links: BTreeMap<Address, Link<T>>,
    last_id: u64,
}

impl<T> Default for Gateways<T> {
    fn default() -> Self {
        Gateways { ring: Vec::new(), guests: 0, used: 0, links: BTreeMap::new(), last_id: 0 }
    }
}

impl<T> Gateways<T> {
    pub fn follow(&mut self, map: &Map, node: NodeId, guests: &[Address]) {
        self.ring = map.with_role(Role::Gateway).map(|(_, address)| address).collect();
        let stores = map.with_role(Role::Store).count().max(1);
        let rank = map.with_role(Role::Store).position(|(store, _)| store == node).unwrap_or(0);
        let first = rank * self.ring.len() / stores;
        self.ring.rotate_left(first);
        self.used = self.ring.len().div_ceil(stores).max(MIN_USED) + guests.len();
        self.ring.splice(..0, guests.iter().copied());
        self.guests = guests.len();
        self.links.retain(|address, link| !link.owed.is_empty() || self.ring.contains(address));
    }

    /// The guests that the controllers have given it.
    pub fn guests(&self) -> &[Address] {
        &self.ring[..self.guests]
    }

    fn usable(&self) -> impl Iterator<Item = Address> {
        let is_sound = |address: &Address| self.links.get(address).is_none_or(|link| !link.is_suspect);
        self.ring.iter().copied().filter(is_sound).take(self.used)
    }

    pub fn is_any_usable(&self) -> bool {
        self.usable().next().is_some()
    }

    /// Sends an order to the next gateway in turn. One must be [usable](Gateways::is_any_usable).
    pub fn send(&mut self, order: Order, kept: T, io: &mut dyn Io) {
        self.last_id += 1;
        let address =
            self.usable().nth(self.last_id as usize % self.usable().count()).expect("one is usable");
        let new = || Link { owed: Table::default(), heard: io.now(), pinged: None, is_suspect: false };
        let link = self.links.entry(address).or_insert_with(new);
        if link.owed.is_empty() {
            link.heard = io.now();
        }
        link.owed.insert(self.last_id, kept);
        io.send(Peer::At(address), Dispatch::Start { id: self.last_id, order: order.into() }.into());
    }

    /// Takes an answer, and returns what was kept of its order.
    pub fn ended(&mut self, from: Address, id: u64, was_ready: bool, now: Moment) -> Option<T> {
        let link = self.hear(from, now)?;
        link.is_suspect |= !was_ready;
        link.owed.remove(&id)
    }

    pub fn pong(&mut self, from: Address, now: Moment) {
        if let Some(link) = self.hear(from, now) {
            link.is_suspect = false;
        }
    }

    fn hear(&mut self, from: Address, now: Moment) -> Option<&mut Link<T>> {
        let link = self.links.get_mut(&from)?;
        link.heard = now;
        link.pinged = None;
        Some(link)
    }

    /// Takes the end of any connection, and returns the orders that will now have no answer.
    pub fn lost(&mut self, address: Address, now: Moment) -> Vec<T> {
        let Some(link) = self.hear(address, now) else { return Vec::new() };
        link.is_suspect = true;
        link.owed.drain().map(|(_, kept)| kept).collect()
    }

    /// Pings those that are silent or suspect, and gives up on any that has not answered. Returns their orders.
    pub fn sweep(&mut self, io: &mut dyn Io) -> Vec<T> {
        let (now, mut silent) = (io.now(), Vec::new());
        for (&address, link) in self.links.iter_mut().filter(|(_, it)| it.is_suspect || !it.owed.is_empty()) {
            match link.pinged {
                Some(pinged) if now.since(pinged) > TIMEOUT => silent.push(address),
                None if now.since(link.heard) > PING_AFTER => {
                    link.pinged = Some(now);
                    io.send(Peer::At(address), Dispatch::Ping.into());
                }
                _ => {}
            }
        }
        silent.iter().for_each(|&address| io.close(Peer::At(address)));
        silent.into_iter().flat_map(|address| self.lost(address, now)).collect()
    }

    pub fn is_anything_owed(&self) -> bool {
        self.links.values().any(|link| !link.owed.is_empty())
    }
}
