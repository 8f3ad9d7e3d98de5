//! The gateway's half of a barrier.
//!
//! A gateway starts requests only while it holds leases from a majority of controllers, and never
//! below its *floor*. A controller calls a time *cleared* once every gateway that may hold one of
//! its leases has reported a floor at or above it; its later grants carry that floor too. A barrier
//! is answered once a majority has cleared its time. The two majorities share a controller, so
//! whichever gateway takes the next request has raised its floor already, or has no lease.
//!
//! A barrier waits for every gateway to learn a floor and then to report it. Renewals would do that, but
//! they are rare. So a gateway that holds a barrier tells the controllers, which then ask all gateways at once.
//!
//! A majority must be of one *term*: its controllers agree on which process each of them is. Otherwise a controller and
//! its clone could be the shared member of two majorities that do not meet.
//!
//! Nothing here trusts two clocks to agree, only that they run at about the same rate.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::map::{Map, Role};
use hence_wire::message::control::Control;
use hence_wire::{Address, Io, Moment, Peer};

/// A lease outlasts several lost renewals, and a barrier whose own messages are lost waits for two.
/// With many gateways this gives way to [`Map::shortest_renewal`].
const RENEWALS_A_LEASE: u32 = 10;
/// This part of a lease goes unused, in case this clock runs slower than the controller's.
const SLACK: u32 = 16;

/// What a [`Control::Grant`] says.
pub struct Grant {
    pub council: u64,
    pub term: u64,
    pub map_version: u64,
    pub era: u64,
    pub asked: Moment,
    pub floor: Time,
    pub cleared: Time,
}

#[derive(Default)]
struct Granted {
    /// When the last renewal was sent.
    asked: Option<Moment>,
    /// That of its last word. It has granted the other two in this term.
    term: u64,
    until: Moment,
    cleared: Time,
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
    council: u64,
    map_version: u64,
    era: u64,
    length: Duration,
    renewal: Duration,
    controllers: BTreeMap<Address, Granted>,
    /// When a renewal was last sent to any controller. It is kept only to check leases against.
    last_asked: Moment,
    /// The time that controllers were last asked to clear.
    awaited: Option<Time>,
    next_renewal: Moment,
    floor: Time,
    /// The two of these that a majority has granted.
    until: Moment,
    cleared: Time,
}

impl Leases {
    pub fn follow(&mut self, map: &Map) {
        self.length = map.settings.lease - map.settings.lease / SLACK;
        self.renewal = map.shortest_renewal().max(map.settings.lease / RENEWALS_A_LEASE);
        self.next_renewal = Moment(0);
        self.map_version = map.version;
        self.era = map.ballot.era;
        let controllers = || map.with_role(Role::Controller).map(|(_, address)| address);
        if self.council != map.council()
            || !controllers().all(|address| self.controllers.contains_key(&address))
        {
            self.controllers = controllers().map(|address| (address, Granted::default())).collect();
            (self.council, self.until) = (map.council(), Moment(0));
        }
    }

    pub fn grant(&mut self, from: Address, grant: Grant, now: Moment) {
        let Grant { council, term, map_version, era, asked, floor, cleared } = grant;
        let Some(granted) = self.controllers.get_mut(&from).filter(|_| council == self.council) else {
            return;
        };
        if hence_causal::rules::holds(15) {
            self.floor = self.floor.max(floor);
        }
        // A grant may have been long on its way, and the controller's count began before it left.
        let start = if hence_causal::rules::holds(16) { asked } else { now };
        // Rule 86: operators' commands do not wait for a gateway that is cut off, so it may have missed some.
        let has_its_map = (era, map_version) <= (self.era, self.map_version);
        granted.enter(term);
        // Rule 501. Each era has a start, without which no token may be judged or signed.
        if (now < granted.until && era <= self.era) || has_its_map {
            granted.until = granted.until.max(start + self.length);
        }
        granted.cleared = granted.cleared.max(cleared);
        self.until = self.until.max(self.by_majority(from, |granted| granted.until));
        self.cleared = self.cleared.max(self.by_majority(from, |granted| granted.cleared));

        let keeps_to_cleared = self.floor >= self.cleared || !hence_causal::rules::holds(15);
        assert!(keeps_to_cleared, "rule 15: this gateway's floor is below a time that was cleared");
        let runs_from_asking = start <= self.last_asked || !hence_causal::rules::holds(16);
        assert!(runs_from_asking, "rule 16: a lease starts later than it was asked for");
    }

    /// Raises the floor as a controller asks, and tells it so.
    pub fn raise_floor(&mut self, controller: Peer, holder: u64, floor: Time, io: &mut dyn Io) {
        if hence_causal::rules::holds(15) {
            self.floor = self.floor.max(floor);
        }
        io.send(controller, Control::FloorRaised { holder, floor: self.floor }.into());
    }

    /// Takes a controller's word that it has cleared a time.
    pub fn hear_cleared(&mut self, from: Address, council: u64, term: u64, time: Time) {
        let Some(granted) = self.controllers.get_mut(&from).filter(|_| council == self.council) else {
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
        (now < self.until || !hence_causal::rules::holds(hence_causal::rules::CAUSALITY))
            .then_some(self.floor)
    }

    /// Whether a majority has granted leases that were asked for after a moment.
    pub fn were_asked_for_after(&self, moment: Moment) -> bool {
        self.until > moment + self.length
    }

    pub fn has_just_lapsed(&self, within: Duration, now: Moment) -> bool {
        self.floor(now).is_none() && now < self.until + within
    }

    /// No gateway will start a request below this.
    pub fn cleared(&self) -> Time {
        self.cleared
    }

    /// Renews if that is due, and returns when it next is. `awaited` is the time of the earliest barrier that is held.
    pub fn poll(&mut self, holder: u64, awaited: Option<Time>, io: &mut dyn Io) -> Moment {
        if !hence_causal::rules::holds(hence_causal::rules::CAUSALITY) {
            return Moment::NEVER;
        }
        if let Some(time) = awaited.filter(|_| awaited != self.awaited) {
            self.awaited = awaited;
            for &controller in self.controllers.keys() {
                io.send(Peer::At(controller), Control::AwaitClearing { holder, time }.into());
            }
        }
        if io.now() >= self.next_renewal {
            self.next_renewal = self.renew(holder, io);
        }
        self.next_renewal
    }

    /// Asks the controllers in turn, so that each report carries a floor that another has only just granted.
    fn renew(&mut self, holder: u64, io: &mut dyn Io) -> Moment {
        let period = self.renewal.as_micros().max(1) as u64;
        let (now, count, mut next) = (io.now(), self.controllers.len() as u64, Moment::NEVER);
        for (turn, (&controller, granted)) in (0..).zip(&mut self.controllers) {
            // `holder` is random, which keeps gateways out of step with each other.
            let phase = holder % period + turn * period / count;
            let turn_after = |moment: Moment| Moment(moment.0 + period - (moment.0 + phase) % period);
            if granted.asked.is_none_or(|asked| now >= turn_after(asked)) {
                granted.asked = Some(now);
                self.last_asked = now;
                let renew = Control::Renew { holder, council: self.council, asked: now, floor: self.floor };
                io.send(Peer::At(controller), renew.into());
            }
            next = next.min(turn_after(now));
        }
        next
    }
}
