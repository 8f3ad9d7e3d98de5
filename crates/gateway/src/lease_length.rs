//! How long a lease a gateway asks its broker for.
//!
//! Barriers wait out the lease of a gateway that dies, so a brokered one is short. But it must last from one request until the grant
//! for the next has come, and a stall of this host, the broker's or the controllers' adds to that. So **a gateway whose lease has
//! lately come near to lapsing asks for one that is twice as long as it needed**, up to the length of a direct lease. Safety rests on nothing here.

use std::time::Duration;

use hence_wire::{Moment, Settings};

/// A close call is remembered for between one and two of these.
const WINDOW: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct LeaseLength {
    shortest: Duration,
    longest: Duration,
    /// The number of the present window, and the most that was needed in it and in the one before.
    window: u64,
    needed: [Duration; 2],
}

impl LeaseLength {
    pub fn follow(&mut self, settings: &Settings) {
        (self.shortest, self.longest) = (settings.brokered_lease(), settings.lease);
    }

    pub fn shortest(&self) -> Duration {
        self.shortest
    }

    /// Takes the time from one granted request until the next grant came, or until now if none has.
    pub fn note_need(&mut self, needed: Duration, now: Moment) {
        let window = now.0 / WINDOW.as_micros() as u64;
        match window - std::mem::replace(&mut self.window, window) {
            0 => {}
            1 => self.needed = [Duration::ZERO, self.needed[0]],
            _ => self.needed = Default::default(),
        }
        // A turn to another broker takes less than this.
        if needed >= self.shortest * 3 / 5 {
            self.needed[0] = self.needed[0].max(needed);
        }
    }

    pub fn wanted(&self) -> Duration {
        (2 * self.needed[0].max(self.needed[1])).clamp(self.shortest, self.longest)
    }
}
