//! Gathers the gets for each store into one packet.
//!
//! A packet costs both ends more than a key does, and on a full network packets are what make round trips long. So
//! after one has left for a store, the next waits for a small part of a round trip. The first get after a quiet spell
//! never waits, and nor does any while round trips are short.
//!
//! That alone would let packets grow with the number of stores, as a late packet's hedges scatter over all of them. So
//! there is also a **budget** for all stores together. While it is spent, the next packet is the one whose gets have waited longest in sum.
//! Those packets leave a few at a time, on a **beat**, so that they share a wake-up.

use std::time::Duration;

use hence_wire::{Address, Moment};
use smallvec::SmallVec;

/// The pause between two packets to one store is this part of a round trip, so a get waits for an eighth of one on average.
const PAUSES_A_ROUND_TRIP: u32 = 4;
/// A shorter pause would gather too little to pay for its timer.
const MIN_PAUSE: Duration = Duration::from_micros(500);
const MAX_PAUSE: Duration = Duration::from_millis(4);
/// The budget is this many packets in a round trip. As many can be saved up, so that one read's gets leave together.
const PACKETS_A_ROUND_TRIP: u32 = 16;
/// It earns a packet in this time at least, while the network has room.
const MAX_SPACING: Duration = Duration::from_micros(300);
/// However many stores there are, it earns one for each in this time. A reader mostly asks a third of them.
const MAX_ROUND: Duration = Duration::from_millis(21);
/// If the way to all stores takes longer than this, the reader's own network is likely to be full. The budget then shrinks
/// in proportion, but to no less than half, as gets wait that much longer for their packets.
const LONG_WAY: Duration = Duration::from_millis(12);
/// A packet with an urgent get counts as having waited this much more. That is about what one has when it leaves at a peak.
const HEAD_START: Duration = Duration::from_millis(12);

pub struct Outbox<T> {
    /// One for each store that has gets or is in a pause.
    packets: Vec<Packet<T>>,
    next_beat: Moment,
    /// From when the budget has a packet left.
    affordable: Moment,
}

/// The next packet for one store.
struct Packet<T> {
    store: Address,
    due: Moment,
    gets: SmallVec<[T; 2]>,
    /// The sum of the moments at which those came.
    arrivals: u128,
    is_urgent: bool,
}

impl<T> Packet<T> {
    fn empty(store: Address, due: Moment) -> Packet<T> {
        Packet { store, due, gets: SmallVec::new(), arrivals: 0, is_urgent: false }
    }

    /// A real clock runs on within a turn, so a get may have come after the `now` that its caller read.
    fn total_wait(&self, now: Moment) -> u128 {
        (u128::from(now.0) * self.gets.len() as u128).saturating_sub(self.arrivals)
            + u128::from(self.is_urgent) * HEAD_START.as_micros()
    }
}

impl<T> Default for Outbox<T> {
    fn default() -> Outbox<T> {
        Outbox { packets: Vec::new(), next_beat: Moment(0), affordable: Moment(0) }
    }
}

/// For how long nothing more leaves once the budget is spent, given how long a round trip usually takes.
pub fn beat(round_trip: Duration) -> Duration {
    pause(round_trip) / 2
}

fn pause(round_trip: Duration) -> Duration {
    let pause = round_trip / PAUSES_A_ROUND_TRIP;
    if pause < MIN_PAUSE { Duration::ZERO } else { pause.min(MAX_PAUSE) }
}

impl<T> Outbox<T> {
    pub fn add(&mut self, store: Address, get: T, is_urgent: bool, now: Moment) {
        let packet = match self.packets.iter().position(|packet| packet.store == store) {
            Some(at) => &mut self.packets[at],
            None => self.packets.push_mut(Packet::empty(store, now)),
        };
        packet.gets.push(get);
        packet.arrivals += u128::from(now.0);
        packet.is_urgent |= is_urgent;
    }

    /// Shows `send` the gets that may leave, given how long a round trip usually takes, how much of that is spent on the
    /// `way`, and how many stores there are. It says whether each was still needed.
    pub fn release(
        &mut self,
        round_trip: Duration,
        way: Duration,
        stores: usize,
        now: Moment,
        mut send: impl FnMut(Address, T) -> bool,
    ) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        let pause = pause(round_trip);
        let spacing =
            MAX_SPACING.min(MAX_ROUND / stores.max(1) as u32).min(round_trip / PACKETS_A_ROUND_TRIP);
        let spacing = spacing.mul_f64(way.div_duration_f64(LONG_WAY).clamp(1.0, 2.0));
        let savings = (spacing * PACKETS_A_ROUND_TRIP).max(beat(round_trip));
        let saved_from = Moment(now.0.saturating_sub(savings.as_micros() as u64));
        self.packets.retain(|packet| now < packet.due || !packet.gets.is_empty());
        let mut due = SmallVec::<[_; 32]>::from_iter(self.packets.iter_mut().filter(|it| it.due <= now));
        due.sort_by_key(|packet| packet.total_wait(now));
        while self.affordable <= now
            && let Some(packet) = due.pop()
        {
            let Packet { store, gets, .. } = std::mem::replace(packet, Packet::empty(packet.store, now));
            if gets.into_iter().fold(false, |any, get| send(store, get) | any) && !pause.is_zero() {
                packet.due = now + pause;
                self.affordable = self.affordable.max(saved_from) + spacing;
                if self.affordable > now {
                    self.next_beat = now + beat(round_trip);
                }
            }
        }
    }

    /// When it next has something to release.
    pub fn deadline(&self) -> Option<Moment> {
        let first =
            self.packets.iter().filter(|packet| !packet.gets.is_empty()).map(|packet| packet.due).min();
        first.map(|due| due.max(self.next_beat).max(self.affordable))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_way_to_all_stores_halves_the_budget_and_a_queue_within_them_does_not() {
        let packets_in_a_second = |way| {
            let (mut outbox, mut packets) = (Outbox::default(), std::collections::BTreeSet::new());
            for (now, port) in (0..1_000_000).step_by(50).map(Moment).zip((0..21).cycle()) {
                outbox.add(Address::from(([127, 0, 0, 1], port)), (), false, now);
                outbox.release(
                    Duration::from_millis(40),
                    Duration::from_millis(way),
                    63,
                    now,
                    |store, ()| {
                        packets.insert((now, store));
                        true
                    },
                );
            }
            packets.len() / 100
        };
        assert_eq!([3, 12, 24, 39].map(packets_in_a_second), [33, 33, 16, 16]);
    }

    #[test]
    fn while_the_budget_is_spent_packets_leave_on_a_beat() {
        let (mut outbox, mut moments, trip) = (Outbox::default(), Vec::new(), Duration::from_millis(8));
        for (now, port) in (0..1_000_000).step_by(50).map(Moment).zip((0..21).cycle()) {
            outbox.add(Address::from(([127, 0, 0, 1], port)), (), false, now);
            outbox.release(trip, trip, 63, now, |_, ()| {
                moments.push(now);
                true
            });
        }
        moments.dedup();
        assert!((1000..1020).contains(&moments.len()), "{}", moments.len());
    }

    #[test]
    fn gets_that_came_after_the_clock_was_read_leave_too() {
        let (mut outbox, mut sent) = (Outbox::default(), 0);
        for (port, at) in [(1, 5), (1, 9), (2, 5), (2, 9)] {
            outbox.add(Address::from(([127, 0, 0, 1], port)), (), false, Moment(at));
        }
        outbox.release(Duration::ZERO, Duration::ZERO, 2, Moment(5), |_, ()| {
            sent += 1;
            true
        });
        assert_eq!(sent, 4);
    }
}
