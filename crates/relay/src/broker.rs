//! A broker renews the leases of many gateways at once, so that controllers keep nothing for each and hear from none.
//!
//! It runs beside a relay, which tells it of the map (`principal`), but on a thread of its own. So leases go on however long the relay's turns are.
//!
//! To a controller a broker is one holder, whose floor and map are the lowest of its gateways'. It grants nothing itself. In each
//! **cycle** it asks every controller, and passes their grants to the gateways that had asked before that.
//!
//! The controllers' argument for barriers and revocations needs three things of a holder, and a broker keeps each:
//!
//! 1. *Its lease ends before the controller stops waiting for it.* **A grant goes only to gateways whose request had come before the
//!    broker sent its own** (rule 965). A gateway counts from its request, which is thus earlier than the controller's grant. A slow or
//!    paused broker only shortens a lease.
//! 2. *It starts no request below the floor that it has reported.* **A gateway is counted from its request until that lease has run out
//!    or been given back, and its floor rises only on its own word** (rule 966). One that comes later is sent a floor that is at least
//!    any that was reported (rule 967).
//! 3. *It uses no lease under an earlier map than it has reported.* The same holds of maps: a grant that is passed on names the highest
//!    that was reported as the least under which it counts (rule 967).
//!
//! A gateway says how long a lease it needs. The broker asks for the longest of those, and cuts each gateway's grants down to its own.
//!
//! A gateway leaves a broker because its link to that one is stuck, so its reports would not get there either. Its new broker therefore
//! **passes its word on** to whoever may still count it. That is safe however late it comes, as a gateway's floor and map only rise.
//!
//! A broker that restarts is a new holder, and the controllers wait for the old one's lease to run out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::ballot::Edition;
use hence_wire::leasing::{Leasing, outlasting};
use hence_wire::level::Since;
use hence_wire::message::brokerage::{Brokerage, Clientele, Standing, Terms};
use hence_wire::message::control::{Control, Grant, Renewal};
use hence_wire::message::floors::{FloorReport, Floors};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

/// Once most controllers have answered, the rest have this long. Any of them may have cleared more.
const STRAGGLERS: Duration = Duration::from_millis(5);

/// A gateway that may hold a lease through this broker.
struct Client {
    floor: Time,
    map: Edition,
    expires: Moment,
    /// Since when it has been asking with that map, though it needs a later one.
    behind: Option<Moment>,
    /// Whether it has turned to another broker, which now counts it too.
    has_turned: bool,
}

#[derive(Clone, Copy)]
struct Request {
    from: Peer,
    /// By the gateway's clock.
    asked: Moment,
    came: Moment,
    length: Duration,
}

/// By holder.
type Requests = BTreeMap<u64, Request>;

struct Cycle {
    began: Moment,
    requests: Requests,
    grants: Vec<(Address, Grant)>,
    /// When to pass those on.
    due: Moment,
}

/// The machine that brokers leases. It does nothing until its relay has spoken.
#[derive(Default)]
pub struct Broker {
    terms: Option<Box<Terms>>,
    book: Book,
}

impl Machine for Broker {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match (message, &self.terms) {
            (Message::Brokerage(Brokerage::Terms(terms)), _) => {
                self.terms = Some(terms);
                io.send(from, Brokerage::Clients(self.book.gateways()).into());
            }
            (Message::Brokerage(message), Some(terms)) => self.book.receive(from, message, terms, io.now()),
            (Message::Control(Control::Grant(grant)), Some(terms)) if let Peer::At(controller) = from => {
                self.book.grant(controller, grant, terms.controllers.len(), io.now())
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.terms.as_ref().map_or(Moment::NEVER, |terms| self.book.poll(terms, io))
    }
}

/// A broker's clients, and what it has said for them.
#[derive(Default)]
struct Book {
    /// Its name as a holder, while it has clients.
    holder: Option<u64>,
    clients: BTreeMap<u64, Client>,
    /// Those that have come since the last cycle began.
    requests: Requests,
    /// What those have said, by the lender that is to hear it and then by holder.
    to_pass_on: BTreeMap<Address, BTreeMap<u64, Standing>>,
    cycles: VecDeque<Cycle>,
    next_cycle: Moment,
    /// The highest that any controller has granted, or that it has reported.
    floor: Time,
    /// The highest that any controller has offered.
    offered: Time,
    /// Recent floors, and when the last lease that began with a lower one will have run out.
    aging: VecDeque<(Moment, Time)>,
    aged_floor: Time,
    reported_map: Edition,
    /// The map that a gateway needs.
    required: Edition,
    awaited: Time,
}

impl Book {
    fn gateways(&self) -> u32 {
        self.clients.values().filter(|client| !client.has_turned).count() as u32
    }

    fn receive(&mut self, from: Peer, message: Brokerage, terms: &Terms, now: Moment) {
        match message {
            Brokerage::Ask { standing, asked, length, lenders: Since(lenders) } => {
                for lender in lenders {
                    self.to_pass_on.entry(lender).or_default().insert(standing.holder, standing);
                }
                let new = Client {
                    floor: self.floor,
                    map: self.reported_map,
                    expires: now,
                    behind: None,
                    has_turned: false,
                };
                self.clients.entry(standing.holder).or_insert(new);
                self.hear(standing, false);
                let client = self.clients.get_mut(&standing.holder).expect("it has just been added");
                // One that asks, but never gets the map, must not hold up a revocation for ever.
                if client.map >= self.required || now <= *client.behind.get_or_insert(now) + terms.grace {
                    let length = terms.settings.lease_for(length);
                    let wait = if rules::holds(966) { outlasting(length) } else { length / 8 };
                    client.expires = client.expires.max(now + wait);
                    let request = Request { from, asked, came: now, length };
                    self.requests.insert(standing.holder, request);
                    if let Some(earlier) = self.cycles.front_mut().filter(|_| !rules::holds(965)) {
                        earlier.requests.insert(standing.holder, request);
                    }
                }
            }
            Brokerage::Report(standing) => self.hear(standing, true),
            Brokerage::GiveBack { holder } => _ = self.clients.remove(&holder),
            _ => {}
        }
    }

    fn hear(&mut self, Standing { holder, floor, map, awaited }: Standing, has_turned: bool) {
        let Some(client) = self.clients.get_mut(&holder) else { return };
        client.has_turned = has_turned;
        client.floor = client.floor.max(floor);
        if map > client.map {
            (client.map, client.behind) = (map, None);
        }
        self.awaited = self.awaited.max(awaited.unwrap_or_default());
    }

    /// Takes a controller's answer, of so many `controllers`.
    fn grant(&mut self, from: Address, grant: Grant, controllers: usize, now: Moment) {
        let Some(cycle) = self.cycles.iter_mut().find(|cycle| cycle.began == grant.asked) else { return };
        self.floor = self.floor.max(grant.floor);
        self.offered = self.offered.max(grant.offered.0).max(self.floor);
        self.required = self.required.max((grant.era, grant.map_version));
        cycle.grants.push((from, grant));
        if cycle.grants.len() >= controllers {
            cycle.due = now;
        } else if cycle.grants.len() > controllers / 2 {
            cycle.due = cycle.due.min(now + STRAGGLERS);
        }
    }

    /// Returns when it next needs a turn.
    fn poll(&mut self, terms: &Terms, io: &mut dyn Io) -> Moment {
        let now = io.now();
        while let Some(at) = self.cycles.iter().position(|cycle| now >= cycle.due) {
            let cycle = self.cycles.remove(at).expect("it has just been found");
            self.pass_on(cycle, io);
        }
        if self.clients.is_empty() && self.holder.is_none() {
            return Moment::NEVER;
        }
        if now >= self.next_cycle {
            self.next_cycle = now + terms.settings.broker_period();
            self.clients.retain(|_, client| now < client.expires);
            if self.clients.is_empty() {
                self.retire(terms, io);
            } else {
                self.tell_lenders(terms, io);
                self.begin_cycle(terms, io);
            }
        }
        self.cycles.iter().map(|cycle| cycle.due).fold(self.next_cycle, Moment::min)
    }

    /// What is for a controller leaves in the same packet as the renewal.
    fn tell_lenders(&mut self, terms: &Terms, io: &mut dyn Io) {
        for (lender, standings) in std::mem::take(&mut self.to_pass_on) {
            let (to, standings) = (Peer::At(lender), standings.into_values());
            if terms.controllers.contains(&lender) {
                let reports =
                    standings.map(|it| FloorReport { holder: it.holder, floor: it.floor, awaited: None });
                io.send(to, Floors::Reports(reports.collect()).into());
            } else {
                standings.for_each(|standing| io.send(to, Brokerage::Report(standing).into()));
            }
        }
    }

    fn begin_cycle(&mut self, terms: &Terms, io: &mut dyn Io) {
        let (now, lease) = (io.now(), terms.settings.brokered_lease());
        let length = self.requests.values().map(|request| request.length).fold(lease, Duration::max);
        let run_out = self.clients.values().map(|it| it.expires).fold(now + outlasting(lease), Moment::max);
        self.aging.push_back((run_out, self.floor));
        while let Some((_, floor)) = self.aging.pop_front_if(|(aged, _)| *aged <= now) {
            self.aged_floor = floor;
        }
        let floor = match terms.settings.leasing {
            Leasing::Aged => self.aged_floor,
            _ => self.clients.values().map(|it| it.floor).fold(self.offered, Time::min).max(self.aged_floor),
        };
        self.floor = self.floor.max(floor);
        // Newcomers are held to this, and gateways are sent only the maps that are required.
        let earliest = self.clients.values().map(|it| it.map).fold(self.required, Edition::min);
        self.reported_map = self.reported_map.max(earliest);
        let renewal = Renewal {
            holder: *self.holder.get_or_insert_with(|| io.random()),
            address: None,
            council: terms.council,
            asked: now,
            floor,
            map: self.reported_map,
            clientele: Some(Clientele {
                gateways: self.gateways(),
                awaited: self.awaited,
                length: Since(length),
            }),
        };
        terms.controllers.iter().for_each(|&it| io.send(Peer::At(it), Control::Renew(renewal).into()));
        let requests = std::mem::take(&mut self.requests);
        self.cycles.push_back(Cycle { began: now, requests, grants: Vec::new(), due: now + length });
    }

    fn pass_on(&self, Cycle { requests, mut grants, .. }: Cycle, io: &mut dyn Io) {
        for (_, grant) in grants.iter_mut().filter(|_| rules::holds(967)) {
            (grant.floor, grant.least) = (self.floor, grant.least.max(self.reported_map));
            (grant.era, grant.map_version) = (grant.era, grant.map_version).max(self.reported_map);
        }
        for Request { from, asked, came, length } in requests.into_values().filter(|_| !grants.is_empty()) {
            let grants = grants.iter().map(|&(controller, grant)| {
                let (length, at_broker) = (length.min(grant.length), io.now().since(came));
                (controller, Grant { asked, length, at_broker, ..grant })
            });
            io.send(from, Brokerage::Grants(grants.collect()).into());
        }
    }

    /// With no client left, it spares barriers the wait for its own lease.
    fn retire(&mut self, terms: &Terms, io: &mut dyn Io) {
        let Some(holder) = std::mem::take(self).holder else { return };
        for &controller in &terms.controllers {
            io.send(Peer::At(controller), Brokerage::GiveBack { holder }.into());
        }
    }
}

#[cfg(test)]
mod tests;
