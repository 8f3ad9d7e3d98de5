//! How far the relay in use is behind the ledgers.
//!
//! A relay that has been cut off follows every record that it has missed, which may take as long again. It is never silent
//! meanwhile, and its frontier keeps moving. So a cache also **compares how far its relay has come with what the controllers
//! say is closed**. It goes by the relay's own word and not by the shard's frontier, which trails that after a move.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;

/// No sound relay is this far behind another.
pub const FAR: Duration = Duration::from_secs(1);
/// What a relay says is as old as its turn was long, and its next turn may be longer.
const TURNS: u32 = 3;

#[derive(Default)]
pub struct Distance {
    closed: Time,
    /// How far the relay in use has come, and when it said so.
    relay: Option<(Time, Moment)>,
    /// How far behind its recent silences may have left it. That dwindles as it speaks.
    excused: Duration,
    /// Since when it has been behind by [`FAR`] more than that.
    since: Option<Moment>,
}

impl Distance {
    pub fn note_closed(&mut self, time: Time) {
        self.closed = self.closed.max(time);
    }

    pub fn note_relay(&mut self, time: Time, now: Moment) {
        let silence = self.relay.replace((time, now)).map_or(Duration::ZERO, |(_, heard)| now.since(heard));
        self.excused = self.excused.saturating_sub(silence).max(TURNS * silence);
        self.since = (self.behind(self.closed) > FAR + self.excused).then(|| self.since.unwrap_or(now));
    }

    pub fn forget_relay(&mut self) {
        *self = Distance { closed: self.closed, ..Distance::default() };
    }

    /// How far the relay is behind a time.
    pub fn behind(&self, time: Time) -> Duration {
        self.relay.map_or(Duration::ZERO, |(relay, _)| time.since(relay))
    }

    /// Since when it has been far behind, if it now is so by more than `least`.
    pub fn far_since(&self, least: Duration) -> Option<Moment> {
        self.since.filter(|_| self.behind(self.closed) > least)
    }
}
