//! The computers' wall clocks, and the clients'.

use std::time::Duration;

use causal::Time;
use world::GENESIS;

use super::Cluster;

/// By then every node has heard what the wall clocks now say.
const TO_HEAR: Duration = Duration::from_secs(3);

/// What the simulation knows of the wall clocks. Errors are in seconds ahead of true time.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The error of every computer but the round's victims. `None` if they disagree.
    pub common_error: Option<i64>,
    /// The error of the clock by which clients date their keys.
    pub client_error: i64,
    /// Until when some node may go by a date that the clocks have since left.
    pub in_doubt_until: Duration,
}

impl Clocks {
    pub const RIGHT: Clocks =
        Clocks { common_error: Some(0), client_error: 0, in_doubt_until: Duration::ZERO };

    /// The date on the clients' clock.
    pub fn client_date(&self, now: Duration) -> Time {
        date(self.client_error, now)
    }

    /// The date on most computers' clocks, if they agree.
    pub fn common_date(&self, now: Duration) -> Option<Time> {
        self.common_error.map(|error| date(error, now))
    }

    /// Whether the cluster may rightly refuse, for its date, a key that a client made at `made`.
    pub fn excuse_a_refusal(&self, made: Duration) -> bool {
        made < self.in_doubt_until || self.common_error != Some(self.client_error)
    }

    /// The faults are over, so the news of the last change will now get round.
    pub(super) fn heal(&mut self, now: Duration) {
        self.in_doubt_until = self.in_doubt_until.min(now + TO_HEAR);
    }
}

fn date(error: i64, now: Duration) -> Time {
    Time((GENESIS + now).0.saturating_add_signed(error * 1_000_000))
}

impl Cluster {
    /// Sets one computer's wall clock.
    pub fn set_clock(&mut self, computer: usize, error: i64) {
        self.hosts_on(&[computer]).into_iter().for_each(|host| self.world.set_wall_error(host, error));
    }

    /// Sets every computer's wall clock alike, and perhaps the clients' too.
    pub fn set_all_clocks(&mut self, error: i64, clients_too: bool) {
        self.computers().into_iter().for_each(|computer| self.set_clock(computer, error));
        let client_error = if clients_too { error } else { self.clocks.client_error };
        if (Some(error), client_error) != (self.clocks.common_error, self.clocks.client_error) {
            self.clocks = Clocks { common_error: Some(error), client_error, in_doubt_until: Duration::MAX };
        }
    }

    /// Gives every computer's wall clock an error of its own.
    pub fn scatter_clocks(&mut self, mut error: impl FnMut() -> i64) {
        self.computers().into_iter().for_each(|computer| self.set_clock(computer, error()));
        self.clocks = Clocks { common_error: None, in_doubt_until: Duration::MAX, ..self.clocks };
    }
}
