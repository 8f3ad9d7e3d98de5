//! A ledger's leader streams its saved records to followers, and closes time behind them.

use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time};
use hence_lattice::Span;
use serde::{Deserialize, Serialize};

pub use super::scatter::Wanted;
pub use super::shipment::Shipment;
use crate::level::Since;

/// A leader stops sending records while this much (by [`Shipment::bytes`]) is sent and not taken.
pub const WINDOW_BYTES: usize = 8 << 20;
/// A detour ends once its follower has sent no `Taken` for this long.
pub const DETOUR_TIMEOUT: Duration = Duration::from_secs(2);

/// A leader's word that time is closed `through` here, with no entry in that time after the one at `saved`, which is on three disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closure {
    pub through: Time,
    pub saved: Time,
}

/// For each ledger in turn, the time of the last entry that is known to have been on three disks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastSaved(pub Vec<Time>);

impl LastSaved {
    pub fn of(&self, ledger: LedgerId) -> Time {
        self.0.get(usize::from(ledger)).copied().unwrap_or_default()
    }

    pub fn include(&mut self, stamp: Stamp) {
        let ledger = usize::from(stamp.ledger());
        self.0.resize(self.0.len().max(ledger + 1), Time::ZERO);
        self.0[ledger] = self.0[ledger].max(stamp.time());
    }

    pub fn join(&mut self, other: &LastSaved) {
        self.0.resize(self.0.len().max(other.0.len()), Time::ZERO);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own = *other.max(own));
    }
}

/// What a controller keeps on its disk of how far the ledgers had come (rule 913).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Progress {
    /// The last entries that they had saved.
    pub saved: KeptEnds,
    /// The times that they had closed. Those move on even while nothing is written.
    pub closed: KeptEnds,
}

impl Progress {
    /// Whether disks on which that `epoch` ends with the `last` entry, and has `reserved` no later time, are not the latest.
    pub fn is_past(&self, ledger: LedgerId, epoch: u64, last: Time, reserved: Time) -> bool {
        last < self.saved.of(ledger, epoch) || reserved < self.closed.of(ledger, epoch)
    }
}

/// For each ledger in turn, the number of an epoch, and a time that three disks had reached by then. This is part of the
/// disk format. An end says nothing of later epochs, as an operator may have let one begin without it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptEnds(Vec<(u64, Time)>);

impl KeptEnds {
    /// Zero if nothing is known of that epoch.
    pub fn of(&self, ledger: LedgerId, epoch: u64) -> Time {
        self.0.get(usize::from(ledger)).filter(|it| it.0 == epoch).map_or(Time::ZERO, |it| it.1)
    }

    /// Takes the `times` that the ledgers have reached, now that the ledgers are in these `epochs`. Returns whether anything has changed.
    pub fn note(&mut self, times: &[Time], epochs: &[crate::map::Epoch]) -> bool {
        self.0.resize(self.0.len().max(epochs.len()), Default::default());
        let mut has_changed = false;
        for ((own, &time), epoch) in self.0.iter_mut().zip(times).zip(epochs) {
            if time > Time::ZERO && (epoch.number != own.0 || time > own.1) {
                (*own, has_changed) = ((epoch.number, time), true);
            }
        }
        has_changed
    }

    pub fn join(&mut self, other: &KeptEnds) {
        self.0.resize(self.0.len().max(other.0.len()), Default::default());
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own = *other.max(own));
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Publish {
    /// Replaces this connection's stream of the ledger. `after: None` starts at the closed time.
    /// The follower gets the parts of records that lie in `spans`, which are sorted. `epoch` is that of its map,
    /// and it follows so many `ledgers`.
    Follow {
        ledger: LedgerId,
        ledgers: LedgerId,
        epoch: u64,
        stream: u64,
        after: Option<Time>,
        spans: Vec<Span>,
    },
    /// The same for a second stream beside that one, which goes over earlier records again. No commit waits
    /// for it. With no `spans`, it ends that stream.
    Replay { ledger: LedgerId, ledgers: LedgerId, epoch: u64, stream: u64, after: Time, spans: Vec<Span> },
    /// The same for a stream from a backup of `epoch`, which serves it as far as it knows the leader to have closed. It
    /// replaces no other, and no commit waits for it. The backup may have `heard` less than the follower.
    Detour {
        ledger: LedgerId,
        ledgers: LedgerId,
        epoch: u64,
        stream: u64,
        after: Option<Time>,
        spans: Vec<Span>,
        heard: Since<2, Closure>,
    },
    /// Every wanted record in `after < time <= through`; there will be no other. Sent each tick,
    /// even if empty, and even if `through` has not moved. `saved` is the time of the last entry that is on three disks.
    Records { ledger: LedgerId, stream: u64, after: Time, through: Time, saved: Time, records: Shipment },
    /// The follower has used the records up to `through`. `clock` is the highest time that it has
    /// heard from any ledger: this is how ledgers keep their clocks together. A store adds its `lag`: how far it is
    /// behind the records that it has been sent.
    Taken { ledger: LedgerId, stream: u64, through: Time, clock: Time, lag: Option<Duration> },
    /// This node does not lead the ledger, or no longer, or the follower's map lacks one of its [ceilings](crate::map::Epoch::ceilings)
    /// or a ledger that it has moved keys to.
    NotLeader { ledger: LedgerId, stream: u64 },
    /// The records that the follower needs next are gone.
    Trimmed { ledger: LedgerId, stream: u64 },
}

impl Publish {
    /// The ledger, and the id of the stream, that this is about.
    pub fn stream(&self) -> (LedgerId, u64) {
        let (Publish::Follow { ledger, stream, .. }
        | Publish::Replay { ledger, stream, .. }
        | Publish::Detour { ledger, stream, .. }
        | Publish::Records { ledger, stream, .. }
        | Publish::Taken { ledger, stream, .. }
        | Publish::NotLeader { ledger, stream }
        | Publish::Trimmed { ledger, stream }) = *self;
        (ledger, stream)
    }
}
