//! The gateways and brokers that may hold a lease from one controller.
//!
//! Every renewal asks for the lowest floor of all, so **the holders are also kept in order of floor, of map and of expiry,** and no
//! renewal walks them. The orders always list exactly the holders.

use std::collections::BTreeSet;

use hence_causal::Time;
use hence_wire::ballot::Edition;
use hence_wire::{Moment, Table};

use crate::rounds::Contact;
use crate::tally::Tally;

#[derive(Clone, Copy)]
pub struct Holder {
    pub contact: Contact,
    /// If it is a broker: how many gateways it stands for.
    pub clients: Option<u32>,
    pub floor: Time,
    pub expires: Moment,
    /// It uses no lease from this controller under an earlier map.
    pub map: Edition,
    /// Since when it has been renewing with that map, though it needs a later one.
    pub behind: Option<Moment>,
}

#[derive(Default)]
pub struct Holders {
    by_id: Table<u64, Holder>,
    floors: Tally<Time>,
    maps: Tally<Edition>,
    expiries: BTreeSet<(Moment, u64)>,
    brokers: usize,
    clients: usize,
}

impl Holders {
    /// How many are gateways, and not brokers.
    pub fn direct(&self) -> usize {
        self.by_id.len() - self.brokers
    }

    /// How many gateways they all stand for.
    pub fn gateways(&self) -> usize {
        self.direct() + self.clients
    }

    pub fn get(&self, id: u64) -> Option<Holder> {
        self.by_id.get(&id).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Holder)> {
        self.by_id.iter().map(|(&id, holder)| (id, holder))
    }

    pub fn put(&mut self, id: u64, holder: Holder) {
        self.remove(id);
        self.by_id.insert(id, holder);
        self.brokers += usize::from(holder.clients.is_some());
        self.clients += holder.clients.unwrap_or(0) as usize;
        self.floors.add(holder.floor);
        self.maps.add(holder.map);
        self.expiries.insert((holder.expires, id));
        assert_eq!(self.expiries.len(), self.by_id.len(), "a holder's lease has no end, or two");
    }

    pub fn raise_floor(&mut self, id: u64, floor: Time) {
        if let Some(holder) = self.by_id.get_mut(&id).filter(|holder| holder.floor < floor) {
            self.floors.remove(std::mem::replace(&mut holder.floor, floor));
            self.floors.add(floor);
        }
    }

    pub fn remove(&mut self, id: u64) {
        let Some(holder) = self.by_id.remove(&id) else { return };
        self.brokers -= usize::from(holder.clients.is_some());
        self.clients -= holder.clients.unwrap_or(0) as usize;
        self.floors.remove(holder.floor);
        self.maps.remove(holder.map);
        self.expiries.remove(&(holder.expires, id));
    }

    /// Drops those whose leases have run out.
    pub fn expire(&mut self, now: Moment) {
        while let Some(&(_, id)) = self.expiries.first().filter(|(expires, _)| *expires <= now) {
            self.remove(id);
        }
    }

    pub fn lowest_floor(&self) -> Option<Time> {
        self.floors.least()
    }

    pub fn earliest_map(&self) -> Option<Edition> {
        self.maps.least()
    }
}
