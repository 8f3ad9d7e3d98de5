//! Barrier leases: how a gateway learns that no gateway can start a request below a stamp.
//!
//! A gateway starts requests only while most controllers lease to it, and only at or above the
//! floors that they granted. It answers a barrier once most controllers have `cleared` its stamp.
//! The two majorities share a controller. Either that one counted the gateway's floor before it
//! cleared the stamp, or it granted the lease afterwards, with a floor above the stamp.
//!
//! Renewals alone would clear every stamp in time. A gateway that holds a barrier hurries that up: as
//! soon as the frontier has passed the stamp, the controller asks every holder to raise its floor, in a [round](crate::rounds),
//! and tells the waiting gateway when all have. An app without barriers pays for none of it.
//!
//! **A holder's floor counts only on that holder's own word**. Other gateways may carry the word, however late, since
//! it names one process, whose floor never falls. They may carry back what was cleared too, which also stays true. Only a
//! renewal, which nobody carries, makes a holder or extends a lease.
//!
//! In a large fleet the holders are **brokers**: relays that each renew for many gateways, and answer for their floors and maps.
//! Their leases are as short as those gateways can do with, so a barrier waits less for one that has died.
//!
//! A gateway that leaves **gives its lease back**: it ends the lease for good, and only then says so. Nothing waits for it after that.
//!
//! A controller that starts knows neither whom it leased to nor what it cleared. So it clears
//! nothing until any such lease has run out, and grants nothing until its floor has passed a
//! *probe*: an empty record that it appends after starting. What was cleared before lies below a
//! frontier, and so below the stamp of any later record.
//!
//! Majorities are of one *council*, the set of controllers, which changes by one member at a time:
//! the majorities of two councils in a row always meet. A second change waits until most members
//! have known of the first for a whole lease, when nothing can be granted under the council before.
//! Each change is followed by a new probe, which covers what earlier councils cleared.
//!
//! A member may be two processes, if one is a clone. So a gateway counts only grants of one [term](crate::council), and
//! "starts" above means "is admitted": from then on every majority with the old process has a member in a later term.
//!
//! A revocation is done by the same argument as a barrier. A controller **enforces** a map once all who may hold its leases have
//! that, whether or not they are still among the cluster's nodes, and the command waits until most controllers do.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time, View};
use hence_wire::ballot::Edition;
use hence_wire::cadence::{HEARTBEAT, MISSED};
use hence_wire::leasing::outlasting;
use hence_wire::level::Since;
use hence_wire::map::Map;
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::control::{Control, Grant, Renewal};
use hence_wire::message::floors::{FloorReport, Round};
use hence_wire::message::probe::Reading;
use hence_wire::{Io, Moment, Peer, Settings};

use crate::holders::{Holder, Holders};
use crate::rounds::{self, Contact, Rounds};
use crate::trail::Trail;

const PROBE_AGAIN: Duration = Duration::from_millis(50);

enum Probe {
    /// Any answer to `id` will do, as it is new with each start and each council.
    Sending {
        id: u64,
        due: Moment,
    },
    Saved(Time),
}

pub struct Leases {
    council: u64,
    /// The map that a gateway needs in order to judge calls.
    required: Edition,
    /// For how long a running lease is renewed without that, while it is on its way.
    grace: Duration,
    /// No holder has an earlier map than this.
    held_by_all: Edition,
    /// The term in which this controller may grant and clear, if it is admitted.
    term: Option<u64>,
    /// Since when most of the council has been known to know of it.
    council_known: Option<Moment>,
    /// Those that it started with, for the lengths of leases.
    settings: Settings,
    /// How long it waits for the longest to run out.
    lease: Duration,
    started: Moment,
    /// Names this process's clock in its grants.
    clock: u64,
    probe: Probe,
    frontier: Time,
    trail: Trail,
    /// Recent floors, and when the last grant below each will have run out.
    aging: VecDeque<(Moment, Time)>,
    /// Every grant that is still good carried this floor or a higher one. So a gateway that keeps
    /// asking, but never hears, delays a barrier by no more than a dead one does.
    aged_floor: Time,
    holders: Holders,
    /// The times that holders wait to see cleared, each with its holder.
    awaited: BTreeSet<(Time, u64)>,
    /// The last time that a holder waits for a round to say is cleared.
    awaited_in_rounds: Time,
    rounds: Rounds,
    last_round: Round,
    /// Whether an awaited time may have been cleared since `poll` last looked.
    may_have_cleared: bool,
    /// The highest time that this process has cleared. It is kept only to check grants against.
    cleared: Time,
}

/// How long to wait for a lease of this length to run out.
fn wait_for(length: Duration) -> Duration {
    if hence_causal::rules::holds(16) { outlasting(length) } else { length / 4 }
}

impl Leases {
    pub fn new(map: &Map, io: &mut dyn Io) -> Leases {
        Leases {
            council: map.council(),
            required: map.edition(),
            grace: MISSED * HEARTBEAT,
            held_by_all: Edition::default(),
            term: None,
            council_known: None,
            settings: map.settings.clone(),
            lease: wait_for(map.settings.lease),
            started: io.now(),
            clock: io.random(),
            probe: Probe::Sending { id: io.random(), due: io.now() },
            frontier: Time::ZERO,
            trail: Trail::default(),
            aging: VecDeque::new(),
            aged_floor: Time::ZERO,
            holders: Holders::default(),
            awaited: BTreeSet::new(),
            awaited_in_rounds: Time::ZERO,
            rounds: Rounds::default(),
            last_round: Round::default(),
            may_have_cleared: false,
            cleared: Time::ZERO,
        }
    }

    /// Returns whether this is another council than before.
    pub fn follow_council(&mut self, map: &Map, io: &mut dyn Io) -> bool {
        let changed = std::mem::replace(&mut self.council, map.council()) != self.council;
        if changed {
            self.probe = Probe::Sending { id: io.random(), due: io.now() };
        }
        changed
    }

    /// Has later grants end a gateway's lapse only once it has this map.
    pub fn require(&mut self, map: &Map) {
        self.required = map.edition();
    }

    /// Takes the time between a gateway's heartbeats, which are what bring it a map.
    pub fn set_pace(&mut self, heartbeat: Duration) {
        self.grace = MISSED * heartbeat;
    }

    /// The latest map, up to its own, whose apps and settings every holder of a lease from this controller has.
    pub fn enforced(&mut self, own: &Map, now: Moment) -> Edition {
        if self.term.is_none() || !self.have_run_out(Some(self.started), now) {
            return Edition::default();
        }
        if self.held_by_all < self.required {
            self.holders.expire(now);
            self.held_by_all = self.holders.earliest_map().into_iter().fold(self.required, Edition::min);
        }
        if self.held_by_all < self.required { self.held_by_all } else { own.edition() }
    }

    /// Takes the present term, or `None` while this controller is not admitted.
    pub fn follow_term(&mut self, term: Option<u64>, io: &mut dyn Io) {
        if std::mem::replace(&mut self.term, term).is_none() && term.is_some() {
            self.started = io.now();
            self.probe = Probe::Sending { id: io.random(), due: io.now() };
        }
    }

    pub fn term(&self) -> Option<u64> {
        self.term
    }

    pub fn doubt_that_most_know_the_council(&mut self) {
        self.council_known = None;
    }

    pub fn most_know_the_council(&mut self, now: Moment) {
        self.council_known.get_or_insert(now);
    }

    pub fn council_may_change(&self, now: Moment) -> bool {
        self.have_run_out(self.council_known, now)
    }

    /// Whether all leases have run out that were granted before a moment, if that has come.
    pub fn have_run_out(&self, granted_before: Option<Moment>, now: Moment) -> bool {
        granted_before.is_some_and(|moment| now > moment + self.lease)
    }

    pub fn frontier(&self) -> Time {
        self.frontier
    }

    /// How many gateways may hold its leases.
    pub fn holders(&self) -> usize {
        self.holders.gateways()
    }

    pub fn is_granting(&self) -> bool {
        let has_passed_probe = matches!(self.probe, Probe::Saved(time) if time <= self.trail.floor());
        self.term.is_some() && (has_passed_probe || !hence_causal::rules::holds(17))
    }

    pub fn advance(&mut self, frontier: Time, now: Moment) {
        self.frontier = self.frontier.max(frontier);
        self.trail.note_frontier(frontier, now);
    }

    pub fn renew(&mut self, peer: Peer, renewal: Renewal, date: Time, now: Moment) -> Option<Control> {
        let Renewal { holder, address, council, asked, floor, map, clientele } = renewal;
        if council != self.council || !self.is_granting() {
            return None;
        }
        self.holders.expire(now);
        let granted = self.granted_floor();
        // One that has a lease may go on using it, and never see this grant.
        let (contact, required) = (Contact { peer, address }, self.required);
        let new =
            Holder { contact, clients: None, floor: granted, expires: now, map: required, behind: None };
        let (id, mut holder) = (holder, self.holders.get(holder).unwrap_or(new));
        (holder.contact, holder.clients) = (contact, clientele.map(|it| it.gateways));
        self.awaited_in_rounds = self.awaited_in_rounds.max(clientele.unwrap_or_default().awaited);
        // A broker must have the time to drop a gateway of its own that is behind.
        let (length, grace) = match clientele {
            Some(clientele) => (self.settings.lease_for(clientele.length), 2 * self.grace + self.lease),
            None => (self.settings.lease, self.grace),
        };
        holder.floor = holder.floor.max(floor);
        self.may_have_cleared = true;
        if map > holder.map {
            (holder.map, holder.behind) = (map, None);
        }
        // One that asks, but never gets the map, must not hold up a revocation for ever.
        if holder.map < required && now > *holder.behind.get_or_insert(now) + grace {
            self.holders.put(id, holder);
            return None;
        }
        holder.expires = holder.expires.max(now + wait_for(length));
        self.holders.put(id, holder);
        let cleared = self.clear(now);
        let ((era, map_version), least) = (required, holder.map);
        Some(Control::Grant(Grant {
            council,
            term: self.term?,
            map_version,
            era,
            least,
            asked,
            length,
            reading: Reading { clock: self.clock, shows: now },
            at_broker: Duration::ZERO,
            floor: self.granted_floor(),
            offered: self.offered_floor(),
            cleared,
            date: Since(date),
        }))
    }

    /// Takes a holder's word that it will start no more requests.
    pub fn take_back(&mut self, holder: u64) {
        self.holders.remove(holder);
        self.may_have_cleared = true;
    }

    /// Notes that a holder waits for a time to be cleared.
    pub fn await_clearing(&mut self, holder: u64, time: Time) {
        self.awaited.retain(|(_, other)| *other != holder && self.holders.get(*other).is_some());
        self.awaited.insert((time, holder));
        self.may_have_cleared = true;
    }

    /// Takes a holder's word for its floor. Its lease is not extended.
    pub fn floor_raised(&mut self, FloorReport { holder, floor, awaited }: FloorReport) {
        let is_grouped = rounds::are_grouped(self.holders.direct());
        if self.holders.get(holder).is_none() {
            return;
        }
        self.holders.raise_floor(holder, floor);
        self.may_have_cleared = true;
        if let Some(time) = awaited.filter(|_| is_grouped) {
            self.awaited_in_rounds = self.awaited_in_rounds.max(time);
        }
        if is_grouped && !hence_causal::rules::holds(770) {
            let others = Vec::from_iter(self.holders.iter().map(|(other, _)| other));
            others.into_iter().for_each(|other| self.holders.raise_floor(other, floor));
        }
    }

    /// What it has cleared, for one that waits as a gateway does for a barrier, but holds no lease.
    pub fn cleared(&mut self, now: Moment) -> Time {
        if self.is_granting() { self.clear(now) } else { Time::ZERO }
    }

    fn granted_floor(&self) -> Time {
        if hence_causal::rules::holds(15) { self.trail.floor() } else { Time::ZERO }
    }

    fn offered_floor(&self) -> Since<2, Time> {
        Since(if hence_causal::rules::holds(15) { self.trail.offered() } else { Time::ZERO })
    }

    /// Returns the time below which no holder of a lease from this controller will start a request.
    fn clear(&mut self, now: Moment) -> Time {
        let forgotten_leases = hence_causal::rules::holds(17) && now < self.started + self.lease;
        let lowest = self.holders.lowest_floor().into_iter().fold(self.trail.offered(), Time::min);
        let lowest = if hence_causal::rules::holds(15) { lowest.max(self.aged_floor) } else { lowest };
        let cleared = if forgotten_leases { Time::ZERO } else { lowest };
        self.trail.hold_to(cleared);
        self.check_grant(self.granted_floor(), cleared, now);
        cleared
    }

    /// Makes floors of the frontiers that have trailed for long enough. Returns when a barrier next needs that.
    fn raise_own_floor(&mut self, map: &Map, now: Moment) -> Moment {
        let awaits_after = |time| {
            self.awaited_in_rounds > time
                || self.awaited.iter().any(|&(awaited, _)| time < awaited && awaited <= self.frontier)
        };
        let next = self.trail.advance(map, self.holders.gateways(), awaits_after, now);
        // No lease is granted until then, so it does not wait for late caches.
        if let Probe::Saved(probe) = self.probe
            && probe <= self.trail.offered()
        {
            self.trail.hold_to(probe);
        }
        if self.aging.back().map_or(self.aged_floor, |&(_, floor)| floor) < self.trail.floor() {
            self.aging.push_back((now + self.lease, self.trail.floor()));
        }
        next
    }

    fn awaits_between(&self, after: Time, through: Time) -> bool {
        self.awaited.iter().any(|&(time, _)| after < time && time <= through)
    }

    /// Asks holders to raise their floors past what is awaited, and answers those whose wait is over.
    /// Returns when to call it again.
    pub fn hurry_barriers(&mut self, map: &Map, io: &mut dyn Io) -> Moment {
        let now = io.now();
        let (council, last) = (self.council, self.last_round);
        let is_awaited = !self.awaited.is_empty() || self.awaited_in_rounds > last.cleared;
        let Some(term) = self.term.filter(|_| is_awaited && self.is_granting()) else {
            return Moment::NEVER;
        };
        if std::mem::take(&mut self.may_have_cleared) {
            let time = self.clear(now);
            for (_, holder) in self.awaited.extract_if(..=(time, u64::MAX), |_| true) {
                if let Some(holder) = self.holders.get(holder) {
                    io.send(holder.contact.peer, Control::Cleared { council, term, time }.into());
                }
            }
        }
        let offered = self.offered_floor();
        let has_passed_one = self.awaits_between(last.offered.0, offered.0)
            || self.awaits_between(last.floor, self.granted_floor());
        if !has_passed_one && self.awaited_in_rounds <= last.cleared {
            return Moment::NEVER;
        }
        if now < self.rounds.due() {
            return self.rounds.due();
        }
        let (cleared, floor) = (self.clear(now), self.granted_floor());
        if (floor, offered, cleared) == (last.floor, last.offered, last.cleared) {
            return Moment::NEVER;
        }
        self.last_round =
            Round { floor, offered, council, term, cleared, has_sequel: self.awaited_in_rounds > cleared };
        let is_for_all = self.awaited_in_rounds > last.cleared || rounds::are_grouped(self.holders.direct());
        let gateways = self.holders.iter().map(|(_, holder)| holder).filter(|it| it.clients.is_none());
        let asked = gateways.filter(|holder| is_for_all || holder.floor < offered.0);
        self.rounds.begin(self.last_round, asked.map(|it| it.contact).collect(), map.settings.tick, io);
        // If another controller has raised them all already, none will answer.
        self.may_have_cleared = true;
        now
    }

    /// Stops the controller rather than send a grant that could let a request miss a barrier.
    fn check_grant(&mut self, floor: Time, cleared: Time, now: Moment) {
        self.cleared = self.cleared.max(cleared);
        if hence_causal::rules::holds(15) {
            assert!(floor >= self.cleared, "rule 15: a grant's floor is below a time that was cleared");
        }
        if hence_causal::rules::holds(17) {
            let has_passed_probe = matches!(self.probe, Probe::Saved(probe) if probe <= floor);
            assert!(
                has_passed_probe || !hence_causal::rules::holds(15),
                "rule 17: a grant is below the probe"
            );
            let has_waited = now.since(self.started) >= self.lease;
            assert!(has_waited || cleared == Time::ZERO, "rule 17: cleared while old leases may run");
        }
    }

    pub fn receive(&mut self, message: Append) {
        if let (Append::Verdict { id, verdict: Verdict::Saved(stamp), .. }, Probe::Sending { id: sent, .. }) =
            (message, &self.probe)
            && id == *sent
        {
            self.probe = Probe::Saved(stamp.time());
        }
    }

    pub fn poll(&mut self, map: &Map, io: &mut dyn Io) -> Moment {
        let outlasts_gateways = self.lease > map.settings.lease || !hence_causal::rules::holds(16);
        assert!(outlasts_gateways, "rule 16: gateways' leases are longer than this controller waits");
        let now = io.now();
        self.holders.expire(now);
        let next_floor = self.raise_own_floor(map, now);
        while let Some((_, floor)) = self.aging.pop_front_if(|(aged, _)| *aged <= now) {
            self.aged_floor = floor;
        }
        let Probe::Sending { id, due } = &mut self.probe else { return next_floor };
        if now >= *due && self.frontier > Time::ZERO {
            // A ledger that has just been added may stamp below a frontier.
            let ledger = (io.random() % u64::from(map.founding_ledgers())) as LedgerId;
            let key = u128::from(io.random()) << 64 | u128::from(io.random());
            let attempt = Arc::new(Attempt::new(
                Claim { key, fingerprint: 0, issued: Issued::Unknown },
                View::at(self.frontier),
                Purpose::commit(Vec::new()),
            ));
            if let Some(leader) = map.leader(ledger) {
                io.send(Peer::At(leader), Append::Submit { id: *id, ledger, attempt }.into());
            }
            *due = now + PROBE_AGAIN;
        }
        if self.frontier > Time::ZERO { next_floor.min(*due) } else { next_floor }
    }
}
