//! The few other gateways that this one probes. Controllers choose them, each on a machine of its own.

use std::time::Duration;

use hence_wire::message::probe::{Neighbour, Probe};
use hence_wire::{Address, Io, Moment};

use super::clock::OtherClock;

/// A peer that is late is probed only this often, so that little piles up for a frozen one.
pub const ASK_LATE_EVERY: Duration = Duration::from_millis(100);
/// A peer may take this much longer than two usual round trips.
const GRACE: Duration = Duration::from_millis(4);
/// A longer round trip counts as this long, so that one freeze is soon forgotten.
const MAX_TRIP: Duration = Duration::from_millis(50);

pub struct Peer {
    pub address: Address,
    pub is_far: bool,
    pub clock: OtherClock,
    /// The last check that it was asked about, and when.
    asked: Option<(u64, Moment)>,
    owes_since: Option<Moment>,
    /// A moving average of its round trips.
    trip: Option<Duration>,
}

impl Peer {
    pub fn new(Neighbour { address, is_far }: Neighbour) -> Peer {
        Peer { address, is_far, clock: OtherClock::default(), asked: None, owes_since: None, trip: None }
    }

    pub fn neighbour(&self) -> Neighbour {
        Neighbour { address: self.address, is_far: self.is_far }
    }

    /// Whether an echo can be expected of it within `patience`.
    pub fn is_prompt(&self, patience: Duration, now: Moment) -> bool {
        !self.is_late(patience, now) && self.trip.is_some_and(|trip| trip < patience)
    }

    pub fn is_late(&self, patience: Duration, now: Moment) -> bool {
        self.owes_since.is_some_and(|since| now >= since + patience)
    }

    /// Probes it, unless it has just been asked about `check`, or is late with another.
    pub fn ask(&mut self, check: u64, patience: Duration, io: &mut dyn Io) {
        let now = io.now();
        let is_due = |(last, at)| last < check && !self.is_late(patience, now) || now >= at + ASK_LATE_EVERY;
        if self.asked.is_none_or(is_due) {
            self.asked = Some((check, now));
            self.owes_since.get_or_insert(now);
            io.send(hence_wire::Peer::At(self.address), Probe::Ask { check, asked: now }.into());
        }
    }

    pub fn has_echoed(&mut self, asked: Moment, now: Moment) {
        self.owes_since = self.asked.map(|(_, last)| last).filter(|&last| last > asked);
        let took = now.since(asked).min(MAX_TRIP);
        self.trip = Some(self.trip.map_or(took, |trip| (3 * trip + took) / 4));
    }

    pub fn is_lost(&mut self) {
        self.owes_since = Some(Moment(0));
    }
}

/// How long a check waits for the peers that were asked first. That goes by the round trip of the second quickest.
pub fn patience(peers: &[Peer]) -> Duration {
    let trips = peers.iter().filter_map(|peer| peer.trip);
    let quickest =
        trips.fold([MAX_TRIP; 2], |[first, second], it| [first.min(it), second.min(first.max(it))]);
    GRACE + 2 * quickest[1]
}

/// Finds the first two peers whose clocks are enough to confirm a lease, as one of them is far.
pub fn first_pair(peers: &[Peer], may_be_used: impl Fn(&Peer) -> bool) -> Option<[usize; 2]> {
    let mut usable = peers.iter().enumerate().filter(|(_, peer)| may_be_used(peer));
    let (first, peer) = usable.next()?;
    Some([first, usable.find(|(_, other)| peer.is_far || other.is_far)?.0])
}
