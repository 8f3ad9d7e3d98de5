//! Gathers the gets for each store into one packet.
//!
//! A packet costs both ends more than a key does, and on a full network packets are what make round trips long. So
//! after one has left for a store, the next waits for a small part of a round trip. The first get after a quiet spell
//! never waits, and nor does any while round trips are short.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::{Address, Moment};

/// The pause between two packets is this part of a round trip, so a get waits for an eighth of one on average.
const PAUSES_A_ROUND_TRIP: u32 = 4;
/// A shorter pause would gather too little to pay for its timer.
const MIN_PAUSE: Duration = Duration::from_micros(500);
const MAX_PAUSE: Duration = Duration::from_millis(4);

pub struct Outbox<T> {
    /// When each store's next packet may leave, and what waits for it. A store is listed only until then.
    stores: BTreeMap<Address, (Moment, Vec<T>)>,
}

impl<T> Default for Outbox<T> {
    fn default() -> Outbox<T> {
        Outbox { stores: BTreeMap::new() }
    }
}

impl<T> Outbox<T> {
    /// Adds a get, and returns when it will leave.
    pub fn add(&mut self, store: Address, get: T, now: Moment) -> Moment {
        let (due, gets) = self.stores.entry(store).or_default();
        gets.push(get);
        now.max(*due)
    }

    /// Shows `send` the gets that may leave, given how long a round trip usually takes.
    pub fn release(&mut self, round_trip: Duration, now: Moment, mut send: impl FnMut(Address, T)) {
        let pause = MAX_PAUSE.min(round_trip / PAUSES_A_ROUND_TRIP);
        self.stores.retain(|&store, (due, gets)| {
            if now < *due {
                return true;
            }
            let must_pause = !gets.is_empty() && pause >= MIN_PAUSE;
            gets.drain(..).for_each(|get| send(store, get));
            *due = now + pause;
            must_pause
        });
    }

    /// When it next has something to release.
    pub fn deadline(&self) -> Option<Moment> {
        self.stores.values().filter(|(_, gets)| !gets.is_empty()).map(|&(due, _)| due).min()
    }
}
