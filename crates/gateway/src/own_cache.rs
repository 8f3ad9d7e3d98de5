//! What a gateway knows of the cache on its own machine, which is the one that its calls read.

use std::time::Duration;

use hence_causal::Time;

/// A gateway that has had no lease asks for calls again once its cache is this near to its floor.
const CAUGHT_UP: Duration = Duration::from_secs(1);

pub struct OwnCache {
    pub is_stuck: Box<dyn Fn() -> bool + Send>,
    /// It gives zero if there is no cache, or nothing is using it.
    pub frontier: Box<dyn Fn() -> Time + Send>,
    is_catching_up: bool,
}

impl Default for OwnCache {
    fn default() -> OwnCache {
        OwnCache { is_stuck: Box::new(|| false), frontier: Box::new(|| Time::ZERO), is_catching_up: false }
    }
}

impl OwnCache {
    /// The latest snapshot, up to `time`, at which a call would not wait for the cache.
    pub fn has_reached(&self, time: Time) -> Time {
        let frontier = (self.frontier)();
        if frontier == Time::ZERO { time } else { time.min(frontier) }
    }

    /// The gateway has been without a lease for long, and whatever caused that may have held its cache back too.
    ///
    /// At other times a cache that lags is more likely one of many, and a fleet must not all fail its health checks.
    pub fn doubt(&mut self) {
        self.is_catching_up = true;
    }

    /// Takes the floor of a running lease.
    pub fn note_floor(&mut self, floor: Time) {
        self.is_catching_up = self.is_catching_up && floor.since(self.has_reached(floor)) > CAUGHT_UP;
    }

    /// Whether calls had better go to another machine.
    pub fn is_unfit(&self) -> bool {
        self.is_catching_up || (self.is_stuck)()
    }
}
