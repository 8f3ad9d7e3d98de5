//! Gathers what a cache has to tell its relays, so that a quiet one does not send each of them a packet in every tick.
//!
//! In a fleet of small machines those packets cost more than all that is in them. No request waits for any of it: a watch may
//! begin in the past, a pushed row is seldom read at once, and a `Forget` only saves work.

use std::time::Duration;

use hence_causal::Stamp;
use hence_wire::Moment;

/// A relay can begin a watch three times as far back, and offers rows for ten times as long.
const MAX_WAIT: Duration = Duration::from_millis(100);
/// So many keys and records are worth a packet to every relay. A busy cache has more in each tick.
const WORTH_SENDING: usize = 192;

#[derive(Default)]
pub struct Errands {
    /// The records that have added to collections which the cache holds.
    stamps: Vec<Stamp>,
    /// How many keys are to be watched.
    keys: usize,
    sent: Moment,
    wait: Duration,
}

impl Errands {
    /// The more shards there are, the more packets a wait saves. With two, nothing waits.
    pub fn pace(&mut self, shards: usize, tick: Duration) {
        self.wait = (tick * shards.saturating_sub(2) as u32).min(MAX_WAIT);
    }

    pub fn add_keys(&mut self, keys: usize) {
        self.keys += keys;
    }

    pub fn add_stamps(&mut self, stamps: impl Iterator<Item = Stamp>) {
        self.stamps.extend(stamps);
    }

    /// Whether they need not even wait for the frontier to move.
    pub fn are_pressing(&self, now: Moment) -> bool {
        now >= self.sent + 2 * self.wait || self.are_many()
    }

    fn are_many(&self) -> bool {
        self.keys + self.stamps.len() >= WORTH_SENDING
    }

    /// The frontier has moved. If they are due, returns the stamps, in order and each once. The rest must then be sent too.
    pub fn take(&mut self, now: Moment) -> Option<Vec<Stamp>> {
        if now < self.sent + self.wait && !self.are_many() {
            return None;
        }
        // A cache that has had nothing to say does not wait with the first thing that comes.
        if std::mem::take(&mut self.keys) > 0 || !self.stamps.is_empty() {
            self.sent = now;
        }
        let mut stamps = std::mem::take(&mut self.stamps);
        stamps.sort_unstable();
        stamps.dedup();
        Some(stamps)
    }
}
