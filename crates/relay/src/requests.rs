//! Keeps what many caches ask of a relay from costing it a packet each, or its whole thread.
//!
//! A relay of one shard among several feeds a third of the fleet. It takes those caches' requests just before it next
//! publishes, so that the answers leave in the tick's packet. And it takes their lists of keys in its spare time, as a
//! dead relay's caches all come at once.
//!
//! Invariant: **one cache's messages about its watches are taken in the order in which it sent them**. So to the
//! protocol all this is only a slower network.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::flow::SpareTime;
use hence_wire::message::watch::Watch;
use hence_wire::{Io, Moment, Peer};

/// A listed tag must be earned by this much rest, which is about four times what it takes to watch one. Caches' ticks must not
/// wait for lists.
const REST_A_LISTED_TAG: Duration = Duration::from_nanos(500);
/// A relay that never rests pauses this many times as long.
const BUSY_PAUSES: u32 = 4;
/// With a longer tick, a row that is pushed only with the next would too often be read first.
const MAX_TICK_FOR_HELD_PUSHES: Duration = Duration::from_millis(10);

/// The requests that wait for the next tick.
#[derive(Default)]
pub struct Deferred(Vec<(Peer, Watch)>);

impl Deferred {
    /// Whether no read waits for the answer to this.
    pub fn may_hold(message: &Watch, tick: Duration) -> bool {
        match message {
            Watch::Interested(_) => tick <= MAX_TICK_FOR_HELD_PUSHES,
            _ => matches!(message, Watch::Add { .. } | Watch::Forget(_)),
        }
    }

    pub fn push(&mut self, from: Peer, message: Watch) {
        self.0.push((from, message));
    }

    /// Takes those of some caches, in order.
    pub fn take(&mut self, is_due: impl Fn(Peer) -> bool) -> Vec<(Peer, Watch)> {
        self.0.extract_if(.., |(from, _)| is_due(*from)).collect()
    }
}

/// The caches that wait to be asked for the next piece of their lists.
#[derive(Default)]
pub struct Listers {
    /// With the size of its last piece. The oldest connection goes first, since a cache costs most until it has finished.
    waiting: BTreeMap<Peer, u32>,
    /// The relay tells it of each turn.
    pub spare_time: SpareTime,
}

impl Listers {
    pub fn push(&mut self, cache: Peer, tags: usize) {
        self.waiting.insert(cache, tags as u32);
    }

    /// Asks for the pieces that are due, and returns when the next is.
    pub fn poll(&mut self, io: &mut dyn Io) -> Moment {
        while let Some(first) = self.waiting.first_entry() {
            let now = io.now();
            if now < self.spare_time.due(now) {
                return self.spare_time.due(now);
            }
            let (cache, tags) = first.remove_entry();
            io.send(cache, Watch::Listed.into());
            self.spare_time.step(REST_A_LISTED_TAG * tags, BUSY_PAUSES, now);
        }
        Moment::NEVER
    }
}
