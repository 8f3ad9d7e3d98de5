//! Confirms by other machines' clocks that a lease was still running when a request arrived.
//!
//! A hypervisor can pause a machine so that none of its clocks counts the pause. The gateway then wakes believing in a lease
//! that ended long ago, and may have missed barriers and revocations.
//!
//! Invariant: **a request has no effect and gets no answer until other machines' clocks, read after it arrived, have shown
//! that its lease had not ended** (rule 955). A query runs meanwhile. A mutation, a job and a send wait before they start.
//!
//! Requests that arrive together share one **check**, which any of these can confirm:
//!
//! - Two other gateways, one of them in another zone, echo a **probe**. The first two prompt ones of its peers are
//!   asked, and the rest only if those are late. Every gateway thus answers about as many probes as it sends.
//! - Most controllers answer a renewal. This serves a cluster with too few gateways, and a gateway whose peers are silent.
//!   Such early renewals are rationed by the number of gateways, so their total does not grow with the cluster or its load.
//!
//! Spare CPU buys latency: as its machine gets busy, a gateway makes fewer checks, and more requests share each.
//!
//! A request needs no check if a trusted load balancer has put its monotonic clock's reading on it, or if all the controllers
//! are on this machine, as a pause then stops their count of the lease too.

mod clock;
mod peers;

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use hence_causal::rules;
use hence_wire::map::{Map, Node, Role};
use hence_wire::message::control::Grant;
use hence_wire::message::probe::{Neighbour, Reading};
use hence_wire::{Address, Io, Moment, Table};

use crate::leases::{Lease, Leases, SLACK};
use clock::OtherClock;
use peers::{ASK_LATE_EVERY, Peer, first_pair};

/// The least time between checks while the machine has CPU to spare.
const IDLE_GAP: Duration = Duration::from_micros(200);
/// The same on a busy machine of one core. A check costs a gateway eight packets, counting the probes that it answers.
const BUSY_GAP: Duration = Duration::from_millis(8);
/// More cores shorten that, up to this many.
const MAX_CORES: u32 = 8;
/// The gap grows from the one to the other as the busy share of the machine's CPU goes through this range.
const LOADS: Range<f32> = 0.4..0.8;
/// All gateways together renew early no more often than this.
const RENEWAL_GAP: Duration = Duration::from_micros(500);
/// In a fleet so large that each would wait longer than this, the regular renewals do nearly as well.
const MAX_RENEWAL_GAP: Duration = Duration::from_millis(100);
/// A check that the peers have left open for this long goes to the controllers too.
const RENEW_AFTER: Duration = Duration::from_millis(10);
/// Every peer's clock is read this often, so that it can stand in for another at once.
const READ_ALL_EVERY: Duration = Duration::from_secs(1);
/// A check fails if most controllers have answered renewals that were sent this much later, and it is still unconfirmed.
const OVERTAKEN_AFTER: Duration = Duration::from_millis(50);
/// It also fails after this long with no such answers.
const GIVE_UP_AFTER: Duration = Duration::from_millis(2000);
const MAX_UNANSWERED: usize = 16;
const MAX_FAILED: usize = 1024;
const MAX_BALANCERS: usize = 1024;
/// A balancer's clock that shows more than twenty years is a wall clock. A step back of that would hide a pause, so it confirms nothing.
const MAX_UPTIME: Duration = Duration::from_secs(20 * 365 * 86_400);

/// The number of a check. The default is for a request that needs none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pending,
    Confirmed,
    Failed,
}

struct Check {
    id: CheckId,
    /// The lease that its requests arrived under.
    lease: Lease,
    /// That lease's end by the clock of each peer that has yet to confirm it.
    peers_ends: Vec<(Address, Reading)>,
    confirming_peers: Vec<Address>,
    confirming_controllers: usize,
    /// When its last request came.
    joined: Moment,
    /// When it stopped taking requests. Only clocks that were asked for since then count.
    closed: Option<Moment>,
}

impl Check {
    /// The latest that another clock can have shown when the last request came, given its answer to a question sent at `asked`.
    /// A pause that this machine's clock has missed in between only makes that later.
    fn on_arrival(&self, reading: Reading, asked: Moment) -> Reading {
        let waited = asked.since(self.joined);
        let shows = Moment(reading.shows.0.saturating_sub((waited - waited / SLACK).as_micros() as u64));
        Reading { shows, ..reading }
    }
}

#[derive(Default)]
pub struct Probes {
    are_needed: bool,
    /// The whole cluster is on this machine, though its nodes' addresses differ.
    pub is_on_one_machine: bool,
    /// How much longer than [`IDLE_GAP`] the time between checks must be.
    extra_gap: Duration,
    next_close: Moment,
    peers: Vec<Peer>,
    /// By address and name, as two balancers may have drawn the same name.
    balancers: Table<(IpAddr, u64), OtherClock>,
    listed_gateways: usize,
    guest_gateways: usize,
    /// Oldest first. Only the last can be open.
    pending: VecDeque<Check>,
    /// Once it is full, every earlier check is taken to have failed too.
    failed: BTreeSet<CheckId>,
    last: CheckId,
    last_closed: CheckId,
    last_renewal: Moment,
    next_reading_of_all: Moment,
}

impl Probes {
    /// Takes the share of its machine's cores that is busy.
    pub fn set_load(&mut self, load: f32, cores: u32) {
        let shortage = ((load - LOADS.start) / (LOADS.end - LOADS.start)).clamp(0.0, 1.0);
        self.extra_gap = (BUSY_GAP / cores.clamp(1, MAX_CORES) - IDLE_GAP).mul_f32(shortage);
    }

    /// `own` is `None` while this gateway does not know its node.
    pub fn follow(&mut self, map: &Map, own: Option<&Node>) {
        let is_elsewhere = |(id, _)| own.is_none_or(|own| own.home() != map.nodes[&id].home());
        self.are_needed = map.with_role(Role::Controller).any(is_elsewhere)
            && !self.is_on_one_machine
            && rules::holds(955)
            && rules::holds(rules::CAUSALITY);
        self.listed_gateways = map.with_role(Role::Gateway).count();
    }

    /// Takes a controller's choice of peers, and its count of the gateways that are guests.
    pub fn set_peers(&mut self, chosen: &[Neighbour], guest_gateways: usize, io: &mut dyn Io) {
        self.guest_gateways = guest_gateways;
        // A controller that has just started may know too few.
        if chosen.len() < 2 || self.peers.iter().map(Peer::neighbour).eq(chosen.iter().copied()) {
            return;
        }
        let mut earlier = std::mem::take(&mut self.peers);
        for &neighbour in chosen {
            let known = earlier.extract_if(.., |peer| peer.neighbour() == neighbour).next();
            self.peers.push(known.unwrap_or_else(|| Peer::new(neighbour)));
        }
        // Its peers change again and again as a fleet grows.
        for former in earlier.iter().filter(|former| chosen.iter().all(|it| it.address != former.address)) {
            io.close(hence_wire::Peer::At(former.address));
        }
        self.next_reading_of_all = Moment(0);
    }

    /// Returns the check for a request that has arrived under `lease`. `dated` has a trusted balancer's address, and its reading.
    pub fn join(&mut self, lease: &Lease, dated: Option<(IpAddr, Reading)>, now: Moment) -> CheckId {
        if !self.are_needed || dated.is_some_and(|dated| self.balancer_confirms(dated, lease, now)) {
            return CheckId::default();
        }
        // While nothing is answered a check stays open for long, and its lease must not run out under newcomers.
        if let Some(open) = self.pending.back_mut().filter(|check| check.closed.is_none()) {
            if lease.asked.since(open.lease.asked) < lease.length / 8 {
                open.joined = now;
                return open.id;
            }
            self.close(now);
        }
        self.last.0 += 1;
        let end = |peer: &Peer| Some((peer.address, peer.clock.end_of(lease)?));
        self.pending.push_back(Check {
            id: self.last,
            lease: lease.clone(),
            peers_ends: self.peers.iter().filter_map(end).collect(),
            confirming_peers: Vec::new(),
            confirming_controllers: 0,
            joined: now,
            closed: None,
        });
        self.last
    }

    fn balancer_confirms(&mut self, (from, reading): (IpAddr, Reading), lease: &Lease, now: Moment) -> bool {
        if reading.shows.since(Moment(0)) > MAX_UPTIME {
            return false;
        }
        if self.balancers.len() > MAX_BALANCERS {
            self.balancers.clear();
        }
        let clock = self.balancers.entry((from, reading.clock)).or_default();
        clock.note(reading, lease, now);
        clock.end_of(lease).is_some_and(|end| reading.is_before(end))
    }

    pub fn verdict(&self, id: CheckId) -> Verdict {
        if id == CheckId::default() {
            Verdict::Confirmed
        } else if self.pending.binary_search_by_key(&id, |check| check.id).is_ok() {
            Verdict::Pending
        } else if self.failed.contains(&id)
            || self.failed.len() == MAX_FAILED && Some(&id) < self.failed.first()
        {
            Verdict::Failed
        } else {
            Verdict::Confirmed
        }
    }

    /// Takes a peer's answer to the probe that was sent at `asked`, after the check `through` had closed.
    pub fn hear_peer(
        &mut self,
        from: Address,
        through: u64,
        asked: Moment,
        reading: Reading,
        lease: &Lease,
        now: Moment,
    ) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.address == from) else { return };
        peer.has_echoed(asked, now);
        peer.clock.note(reading, lease, now);
        self.pending.retain_mut(|check| {
            let reading = check.on_arrival(reading, asked);
            if check.id.0 > through || !strike_off(&mut check.peers_ends, from, reading) {
                return true;
            }
            check.confirming_peers.push(from);
            first_pair(&self.peers, |peer| check.confirming_peers.contains(&peer.address)).is_none()
        });
    }

    /// Takes a controller's answer to the renewal that was sent at `asked`.
    pub fn hear_controller(&mut self, from: Address, &Grant { asked, reading, .. }: &Grant) {
        self.pending.retain_mut(|check| {
            let reading = check.on_arrival(reading, asked);
            if check.closed.is_some_and(|closed| closed < asked) {
                check.confirming_controllers += usize::from(strike_off(&mut check.lease.ends, from, reading));
            }
            check.confirming_controllers <= check.lease.controllers / 2
        });
    }

    pub fn lost(&mut self, address: Address) {
        self.peers.iter_mut().filter(|peer| peer.address == address).for_each(Peer::is_lost);
    }

    fn close(&mut self, now: Moment) {
        self.pending.back_mut().into_iter().for_each(|check| _ = check.closed.get_or_insert(now));
        self.last_closed = self.last;
    }

    /// Fails the checks that will not be confirmed.
    pub fn give_up(&mut self, leases: &Leases, now: Moment) {
        let is_hopeless = |check: &mut Check| {
            now >= check.joined + GIVE_UP_AFTER
                || check.closed.is_some_and(|closed| leases.were_asked_for_after(closed + OVERTAKEN_AFTER))
        };
        while let Some(check) = self.pending.pop_front_if(is_hopeless) {
            self.failed.insert(check.id);
            if self.failed.len() > MAX_FAILED {
                self.failed.pop_first();
            }
        }
    }

    /// Sends the probes that are due, and has `leases` renewed if that is. Returns when it next needs a turn.
    pub fn poll(&mut self, leases: &mut Leases, io: &mut dyn Io) -> Moment {
        if !self.are_needed {
            return Moment::NEVER;
        }
        let (now, mut next) = (io.now(), Moment::NEVER);
        let mut has_come = |moment: Moment| {
            next = if now < moment { next.min(moment) } else { next };
            now >= moment
        };
        let is_open = self.pending.back().is_some_and(|check| check.closed.is_none());
        if is_open && self.pending.len() <= MAX_UNANSWERED && has_come(self.next_close) {
            self.next_close = now + IDLE_GAP + self.extra_gap;
            self.close(now);
        }
        let (check, patience) = (self.last_closed.0, peers::patience(&self.peers));
        if !self.peers.is_empty() && has_come(self.next_reading_of_all) {
            self.next_reading_of_all = now + READ_ALL_EVERY;
            self.peers.iter_mut().for_each(|peer| peer.ask(check, patience, io));
        }
        let mut closed = self.pending.iter().filter_map(|check| check.closed);
        let Some((oldest, newest)) = closed.clone().next().zip(closed.next_back()) else { return next };

        let is_usable =
            |peer: &Peer| peer.is_prompt(patience, now) && peer.clock.end_of(leases.latest()).is_some();
        let pair = first_pair(&self.peers, is_usable);
        if let Some(pair) = pair.filter(|_| !has_come(oldest + patience)) {
            pair.into_iter().for_each(|place| self.peers[place].ask(check, patience, io));
        } else if first_pair(&self.peers, |_| true).is_some() {
            // If the rest cannot confirm it between them, only the late ones are asked, to see whether they are back.
            let are_enough = first_pair(&self.peers, |peer| !peer.is_late(patience, now)).is_some();
            let asked = self.peers.iter_mut().filter(|peer| are_enough || peer.is_late(patience, now));
            asked.for_each(|peer| peer.ask(check, patience, io));
            has_come(now + ASK_LATE_EVERY);
        }
        // A renewal is known by the moment at which it was sent, so that must be later than the check's.
        let renewal_gap = RENEWAL_GAP * (self.listed_gateways + self.guest_gateways).max(1) as u32;
        if newest >= self.last_renewal
            && renewal_gap <= MAX_RENEWAL_GAP
            && (pair.is_none() || has_come(oldest + RENEW_AFTER))
            && has_come(self.last_renewal + renewal_gap)
            && (oldest < newest || has_come(newest + Duration::from_micros(1)))
        {
            self.last_renewal = now;
            leases.renew_now();
            has_come(now + renewal_gap);
        }
        next
    }
}

/// Takes a machine out of `ends` if its clock shows that the lease is running. Returns whether it did.
fn strike_off(ends: &mut Vec<(Address, Reading)>, machine: Address, reading: Reading) -> bool {
    ends.extract_if(.., |&mut (address, end)| address == machine && reading.is_before(end)).count() > 0
}
