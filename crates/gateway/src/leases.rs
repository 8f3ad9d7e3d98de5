//! The gateway's half of a barrier.
//!
//! A gateway starts requests only while it holds leases from a majority of controllers, and never
//! below its *floor*. A controller calls a time *cleared* once every gateway that may hold one of
//! its leases has reported a floor at or above it; its later grants carry that floor too. A barrier
//! is answered once a majority has cleared its time. The two majorities share a controller, so
//! whichever gateway takes the next request has raised its floor already, or has no lease.
//!
//! A barrier waits for every gateway to learn a floor and then to report it. Renewals would do that, but
//! they are rare. So a gateway that holds a barrier tells the controllers, which then ask all gateways in a round.
//! While rounds go on, it tells them in its answers to those.
//!
//! In a large fleet it asks a [broker](crate::brokers), which brings it the same controllers' grants for a shorter lease. It then
//! renews so often that barriers need no rounds. If renewals are late it [asks for a longer one](crate::lease_length), and if brokers
//! are too slow even for that, it tops its lease up from the controllers.
//!
//! Besides the floor that it must take, a controller *offers* a later one. The gateway takes that as far as its own cache has come.
//!
//! A majority must be of one *term*: its controllers agree on which process each of them is. Otherwise a controller and
//! its clone could be the shared member of two majorities that do not meet. For the same reason a process counts once, even if it answers at
//! two controllers' addresses, as when a floating address has moved to its machine.
//!
//! Nothing here trusts two clocks to agree, only that they run at about the same rate. A hypervisor may stop the monotonic
//! clock along with its machine, so **a lease ends as soon as either that or the wall clock says so**. It may stop both,
//! which is why [other clocks must confirm](crate::probes) the lease of each request.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hence_causal::Time;
use hence_follow::Uplink;
use hence_wire::level::Since;
use hence_wire::map::{Map, Role};
use hence_wire::message::brokerage::Standing;
use hence_wire::message::control::{Control, Grant, Renewal};
use hence_wire::message::floors::{FloorReport, Floors, Round};
use hence_wire::message::probe::Reading;
use hence_wire::{Address, Io, Moment, Peer};

use crate::brokers::Brokers;
use crate::delegate::Delegate;
use crate::own_cache::OwnCache;

/// This part of a lease goes unused, in case this clock runs slower than the controller's.
pub const SLACK: u32 = 16;

/// How long other clocks may show a lease to have run. Whoever granted it waits a quarter longer than it said. Half of that is
/// used here, so that the margins of an estimate do not fail a call that came just before the lease's end.
fn with_grace(length: Duration) -> Duration {
    length + length / 5
}

/// The latest lease that a majority has granted, as other machines' clocks can time it.
#[derive(Clone, Default)]
pub struct Lease {
    /// No grant that it rests on was asked for earlier.
    pub asked: Moment,
    pub length: Duration,
    /// When each controller's grant ends, by that controller's clock.
    pub ends: Vec<(Address, Reading)>,
    /// How many controllers there are.
    pub controllers: usize,
}

/// The end of a lease, by each of this machine's clocks.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    moment: Moment,
    wall: Time,
}

impl End {
    pub fn is_after(self, now: Moment, wall: Time) -> bool {
        now < self.moment && wall < self.wall
    }
}

#[derive(Default)]
struct Granted {
    /// When the last renewal was sent.
    asked: Option<Moment>,
    /// That of its last word. It has granted the other two in this term.
    term: u64,
    until: End,
    /// When the grant that lasts so long was asked for, and its end by the controller's own clock.
    longest: Option<(Moment, Reading)>,
    /// When the latest renewal that it has granted was sent.
    since: Moment,
    cleared: Time,
    /// The date that its last grant gave, less this machine's monotonic clock when that came.
    origin: Time,
    /// Until then it expects another round.
    in_rounds_until: Moment,
    /// Whether the process at this address counts at another already.
    is_double: bool,
}

impl Granted {
    fn enter(&mut self, term: u64) {
        if term != self.term && hence_causal::rules::holds(512) {
            *self = Granted { asked: self.asked, term, ..Granted::default() };
        }
    }
}

#[derive(Default)]
pub struct Leases {
    address: Option<Address>,
    is_given_back: bool,
    delegate: Delegate,
    pub brokers: Brokers,
    pub cache: OwnCache,
    /// How often a lease has ended before the next came.
    pub lapses: u64,
    was_held: bool,
    council: u64,
    map_version: u64,
    era: u64,
    /// That of the longest lease.
    length: Duration,
    renewal: Duration,
    controllers: BTreeMap<Address, Granted>,
    /// When the renewals of the last lease's length were sent, and what the wall clock showed.
    renewals: VecDeque<(Moment, Time)>,
    /// The times of the first and the last barrier that are held.
    first_awaited: Option<Time>,
    last_awaited: Option<Time>,
    next_renewal: Moment,
    floor: Time,
    lease: Lease,
    /// The four of these that a majority has granted.
    until: End,
    since: Moment,
    cleared: Time,
    origin: Time,
}

impl Leases {
    pub fn follow(&mut self, map: &Map, uplink: &Uplink, holder: u64, now: Moment) {
        if self.is_given_back {
            return;
        }
        self.address = uplink.address();
        self.brokers.choose(map, uplink.own().map_or("", |own| &own.zone), holder);
        self.length = map.settings.lease;
        self.next_renewal = Moment(0);
        self.map_version = map.version;
        self.era = map.ballot.era;
        let controllers = || map.with_role(Role::Controller).map(|(_, address)| address);
        if self.council != map.council()
            || !controllers().all(|address| self.controllers.contains_key(&address))
        {
            self.controllers = controllers().map(|address| (address, Granted::default())).collect();
            (self.council, self.since) = (map.council(), Moment(0));
            // That is a lapse like any other, which running calls wait out.
            self.until.moment = self.until.moment.min(now);
        }
    }

    /// Ends the lease for good, and only then tells the controllers. With none to ask, no grant counts any more.
    pub fn give_back(&mut self, holder: u64, uplink: &Uplink, io: &mut dyn Io) {
        self.is_given_back = true;
        self.controllers.clear();
        self.until = End::default();
        self.brokers.give_back(holder, io);
        uplink.broadcast(Control::Leave { node: uplink.node(), holder }, io);
    }

    /// Asks every controller again in this turn.
    pub fn renew_now(&mut self) {
        self.controllers.values_mut().for_each(|granted| granted.asked = None);
        self.next_renewal = Moment(0);
        self.brokers.ask_now();
    }

    pub fn lost(&mut self, peer: Address, now: Moment) {
        self.brokers.lost(peer, now);
    }

    /// Ends the lease if the wall clock has passed its end. This must come between a request's arrival and its start.
    pub fn heed_wall_clock(&mut self, now: Moment, wall: Time) {
        if now < self.until.moment && wall >= self.until.wall {
            self.until.moment = now;
            self.renew_now();
        }
    }

    /// Takes the grants that a broker has passed on.
    pub fn brokered(&mut self, broker: Address, grants: Vec<(Address, Grant)>, now: Moment, wall: Time) {
        let since = self.since;
        if let Some((_, grant)) = grants.first().filter(|_| !self.is_given_back) {
            self.brokers.note_count(broker, grant.length, now);
            self.brokers.note_transit(now.since(grant.asked).saturating_sub(grant.at_broker), now);
        }
        grants.into_iter().for_each(|(controller, grant)| self.take_grant(controller, grant, now, wall));
        if self.since > since {
            self.brokers.note_renewal(self.since, now);
        }
        self.brokers.ask_now();
    }

    /// Takes a grant that a controller has sent itself.
    pub fn grant(&mut self, from: Address, grant: Grant, now: Moment, wall: Time) {
        self.brokers.note_direct_count(from, grant.length, now);
        self.take_grant(from, grant, now, wall);
    }

    fn take_grant(&mut self, from: Address, grant: Grant, now: Moment, wall: Time) {
        let Grant {
            council,
            term,
            map_version,
            era,
            least,
            asked,
            length,
            reading,
            at_broker,
            floor,
            offered,
            cleared,
            date: Since(date),
        } = grant;
        let length = length - length / SLACK;
        let is_its_process =
            |other: &Granted| other.longest.is_some_and(|(_, end)| end.clock == reading.clock);
        let is_double = self.controllers.iter().any(|(&at, other)| at != from && is_its_process(other));
        let Some(granted) = self.controllers.get_mut(&from).filter(|_| council == self.council) else {
            return;
        };
        granted.is_double = is_double;
        if is_double {
            return;
        }
        if hence_causal::rules::holds(15) {
            self.floor = self.floor.max(floor).max(self.cache.has_reached(offered.0));
        }
        // A grant may have been long on its way, and the controller's count began before it left.
        let renewal = self.renewals.get(self.renewals.partition_point(|&(sent, _)| sent < asked));
        let renewal = renewal.filter(|&&(sent, _)| sent == asked).copied();
        let (start, start_by_wall) =
            if hence_causal::rules::holds(16) { renewal.unwrap_or((asked, Time::ZERO)) } else { (now, wall) };
        // Rule 86: operators' commands do not wait for a gateway that is cut off, so it may have missed some.
        let has_its_map = (era, map_version) <= (self.era, self.map_version);
        granted.enter(term);
        let is_running = granted.until.is_after(now, wall);
        // Rule 501. Each era has a start, without which no token may be judged or signed.
        if (is_running && era <= self.era && least <= (self.era, self.map_version)) || has_its_map {
            if start + length >= granted.until.moment {
                granted.longest = Some((
                    start,
                    Reading {
                        shows: reading.shows + with_grace(length).saturating_sub(at_broker),
                        ..reading
                    },
                ));
            }
            granted.until = granted.until.max(End { moment: start + length, wall: start_by_wall + length });
            granted.since = granted.since.max(start);
        }
        granted.cleared = granted.cleared.max(cleared);
        granted.origin = date - now.since(Moment(0));
        self.report_change(now);
        let until = self.by_majority(from, |granted| granted.until);
        if until >= self.until {
            self.until = until;
            self.lease = self.lease_in(term);
            self.origin = self.by_majority(from, |granted| granted.origin);
        }
        self.since = self.since.max(self.by_majority(from, |granted| granted.since));
        self.cleared = self.cleared.max(self.by_majority(from, |granted| granted.cleared));
        self.heed_wall_clock(now, wall);

        let keeps_to_cleared = self.floor >= self.cleared || !hence_causal::rules::holds(15);
        assert!(keeps_to_cleared, "rule 15: this gateway's floor is below a time that was cleared");
        let last_asked = self.renewals.back().map(|&(sent, _)| sent);
        let runs_from_asking = Some(start) <= last_asked || !hence_causal::rules::holds(16);
        assert!(runs_from_asking, "rule 16: a lease starts later than it was asked for");
    }

    /// Describes the lease that a majority has just granted in this term.
    fn lease_in(&self, term: u64) -> Lease {
        let in_term = self.controllers.iter().filter(|(_, granted)| granted.term == term);
        let majority = in_term.clone().filter(|(_, granted)| granted.until >= self.until);
        let asked = majority.filter_map(|(_, granted)| Some(granted.longest?.0)).min().unwrap_or_default();
        Lease {
            asked,
            length: with_grace(self.until.moment.since(asked)),
            ends: in_term.filter_map(|(&address, granted)| Some((address, granted.longest?.1))).collect(),
            controllers: self.controllers.len(),
        }
    }

    /// Takes its part in a controller's round.
    pub fn receive(&mut self, from: Peer, message: Floors, holder: u64, io: &mut dyn Io) {
        match (from, message) {
            (Peer::At(controller), Floors::Begin { round, others }) => {
                let own = self.raise_floor(controller, round, holder, io.now());
                self.delegate.begin(controller, round, own, &others, io);
            }
            (_, Floors::Raise { controller, round }) => {
                let report = self.raise_floor(controller, round, holder, io.now());
                io.send(from, Floors::Raised { controller, report }.into());
            }
            (_, Floors::Raised { controller, report }) => self.delegate.hear(controller, report),
            _ => {}
        }
    }

    fn raise_floor(&mut self, controller: Address, round: Round, holder: u64, now: Moment) -> FloorReport {
        if let Some(granted) = self.controllers.get_mut(&controller) {
            granted.in_rounds_until = if round.has_sequel { now + self.renewal } else { now };
            if hence_causal::rules::holds(15) {
                self.floor = self.floor.max(round.floor).max(self.cache.has_reached(round.offered.0));
            }
            // A grant may have overtaken it, and a word from an earlier term would void that.
            if granted.term == round.term {
                self.hear_cleared(controller, round.council, round.term, round.cleared);
            }
        }
        FloorReport { holder, floor: self.floor, awaited: self.last_awaited.filter(|&it| it > self.cleared) }
    }

    /// Takes a controller's word that it has cleared a time.
    pub fn hear_cleared(&mut self, from: Address, council: u64, term: u64, time: Time) {
        let Some(granted) =
            self.controllers.get_mut(&from).filter(|it| council == self.council && !it.is_double)
        else {
            return;
        };
        granted.enter(term);
        granted.cleared = granted.cleared.max(time);
        if hence_causal::rules::holds(15) {
            self.floor = self.floor.max(time);
        }
        self.cleared = self.cleared.max(self.by_majority(from, |granted| granted.cleared));
    }

    /// The highest value that more than half of the controllers have reached in the term of the one that has just spoken.
    fn by_majority<T: Ord + Copy + Default>(&self, speaker: Address, value: impl Fn(&Granted) -> T) -> T {
        let term = self.controllers[&speaker].term;
        let in_term = |granted: &Granted| if granted.term == term { value(granted) } else { T::default() };
        let mut values: Vec<T> = self.controllers.values().map(in_term).collect();
        values.sort_unstable();
        values[(values.len() - 1) / 2]
    }

    /// The floor for a request that starts now, if one may.
    pub fn floor(&self, now: Moment) -> Option<Time> {
        (now < self.until.moment || !hence_causal::rules::holds(hence_causal::rules::CAUSALITY))
            .then_some(self.floor)
    }

    /// A date that has come, by the grants that the lease rests on. Zero if they gave none.
    pub fn date(&self, now: Moment) -> Time {
        if self.origin == Time::ZERO { Time::ZERO } else { self.origin + now.since(Moment(0)) }
    }

    pub fn end(&self) -> End {
        self.until
    }

    pub fn latest(&self) -> &Lease {
        &self.lease
    }

    /// Whether a majority has granted leases that were asked for after a moment.
    pub fn were_asked_for_after(&self, moment: Moment) -> bool {
        self.since > moment
    }

    pub fn has_just_lapsed(&self, within: Duration, now: Moment) -> bool {
        self.floor(now).is_none() && self.until.moment > Moment(0) && now < self.until.moment + within
    }

    /// Whether its lease has lapsed for this long, and most controllers have granted it nothing meanwhile, in any term.
    pub fn is_cut_off(&self, span: Duration, now: Moment) -> bool {
        let is_long_over = |until: End| now >= until.moment + span;
        let silent = || self.controllers.values().filter(|granted| is_long_over(granted.until)).count();
        is_long_over(self.until) && 2 * silent() >= self.controllers.len()
    }

    /// No gateway will start a request below this.
    pub fn cleared(&self) -> Time {
        self.cleared
    }

    /// Renews if that is due, and returns when it next needs a turn. `awaited` are the times of the barriers that are held.
    pub fn poll(
        &mut self,
        holder: u64,
        awaited: impl Iterator<Item = Time> + Clone,
        uplink: &mut Uplink,
        io: &mut dyn Io,
    ) -> Moment {
        if !hence_causal::rules::holds(hence_causal::rules::CAUSALITY) {
            return Moment::NEVER;
        }
        let (now, first) = (io.now(), awaited.clone().min());
        self.report_change(now);
        self.last_awaited = awaited.max();
        let has_brokers = uplink.has_brokers() && !self.is_given_back;
        if now >= self.brokers.due(has_brokers) {
            self.note_asking(now, io);
            let (floor, map, awaited) = (self.floor, (self.era, self.map_version), self.last_awaited);
            self.brokers.speak(Standing { holder, floor, map, awaited }, has_brokers, now, io);
            self.delegate.close_idle_links(now, io);
        }
        let next = self.brokers.due(has_brokers).min(self.delegate.poll(now, io));
        let given_up = self.brokers.given_up(self.until.moment, now);
        if has_brokers && now < given_up {
            return next.min(given_up);
        }
        if let Some(time) = first.filter(|_| first != self.first_awaited) {
            self.first_awaited = first;
            for (&controller, _) in self.controllers.iter().filter(|(_, it)| now >= it.in_rounds_until) {
                io.send(Peer::At(controller), Control::AwaitClearing { holder, time }.into());
            }
        }
        if now >= self.next_renewal {
            self.next_renewal = self.renew(holder, uplink, io);
        }
        self.next_renewal.min(next)
    }

    fn report_change(&mut self, now: Moment) {
        let is_held = now < self.until.moment;
        if is_held {
            self.cache.note_floor(self.floor);
        } else if now > self.until.moment + self.length || self.until == End::default() {
            self.cache.doubt();
        }
        match (std::mem::replace(&mut self.was_held, is_held), is_held) {
            (false, true) => tracing::info!("it holds a lease"),
            (true, false) if !self.is_given_back => {
                self.lapses += 1;
                tracing::warn!(
                    "its lease has lapsed, so it starts no call until most controllers renew that"
                );
            }
            _ => {}
        }
    }

    /// Notes what both clocks show as it asks for a lease.
    fn note_asking(&mut self, now: Moment, io: &dyn Io) {
        while self.renewals.pop_front_if(|(sent, _)| now >= *sent + self.length).is_some() {}
        self.renewals.push_back((now, io.wall()));
    }

    /// Asks the controllers in turn, so that each report carries a floor that another has only just granted.
    fn renew(&mut self, holder: u64, uplink: &mut Uplink, io: &mut dyn Io) -> Moment {
        self.renewal = uplink.renewal();
        let period = self.renewal.as_micros().max(1) as u64;
        let (now, count, mut next) = (io.now(), self.controllers.len() as u64, Moment::NEVER);
        self.note_asking(now, io);
        for (turn, (&controller, granted)) in (0..).zip(&mut self.controllers) {
            // `holder` is random, which keeps gateways out of step with each other.
            let phase = holder % period + turn * period / count;
            let turn_after = |moment: Moment| Moment(moment.0 + period - (moment.0 + phase) % period);
            if granted.asked.is_none_or(|asked| now >= turn_after(asked)) {
                granted.asked = Some(now);
                let (address, council, floor) = (self.address, self.council, self.floor);
                let map = (self.era, self.map_version);
                let renew = Control::Renew(Renewal {
                    holder,
                    address,
                    council,
                    asked: now,
                    floor,
                    map,
                    clientele: None,
                });
                io.send(Peer::At(controller), renew.into());
                uplink.flush(controller, io);
            }
            next = next.min(turn_after(now));
        }
        next
    }
}
