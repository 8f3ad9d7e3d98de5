use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds of cluster time, which never goes back, or of a wall clock's date. The two are close
/// unless wall clocks have jumped, so nothing may rest on that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub const ZERO: Time = Time(0);
    /// The last time that fits a [`Stamp`], in the year 2112.
    pub const MAX: Time = Time(u64::MAX >> LEDGER_BITS);

    pub fn from_millis(millis: u64) -> Time {
        Time(millis.saturating_mul(1000))
    }

    pub fn as_millis(self) -> u64 {
        self.0 / 1000
    }

    /// How long after `earlier` this is; zero if it is not after.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl Sub<Duration> for Time {
    type Output = Time;
    fn sub(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(span.as_micros() as u64))
    }
}

/// A ledger's index in the cluster map.
pub type LedgerId = u16;

const LEDGER_BITS: u32 = 12;
/// In place of the ledger in the stamp of an import whose time is lost. Sets use the one above it.
const UNDATED: LedgerId = Stamp::MAX_LEDGERS as LedgerId - 2;

/// Names a record and places it in the one order that every replica folds by: time, then ledger.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    pub const MAX_LEDGERS: usize = 1 << LEDGER_BITS;
    /// Stands for the record that a running request has not appended yet: above all others.
    pub const UNSAVED: Stamp = Stamp(u64::MAX);
    /// Those from here up stand for other requests' records that are read before they are saved.
    pub const FIRST_PROVISIONAL: Stamp = Stamp((Time::MAX.0 - (1 << 44)) << LEDGER_BITS);

    pub fn new(time: Time, ledger: LedgerId) -> Stamp {
        assert!(time <= Time::MAX && usize::from(ledger) < Self::MAX_LEDGERS);
        Stamp(time.0 << LEDGER_BITS | u64::from(ledger))
    }

    /// Stands for the record of an import of which only the beginning is known.
    pub fn undated_import(began: Time) -> Stamp {
        Stamp::new(began, UNDATED)
    }

    /// Whether it is such a stamp, given that those imports were `over_by` then. A store that lists no later import
    /// gives it as the rows have it, with the beginning in milliseconds.
    pub fn is_undated_import(self, over_by: Time) -> bool {
        self.ledger() == UNDATED || self.time().0 <= over_by.as_millis()
    }

    pub fn time(self) -> Time {
        Time(self.0 >> LEDGER_BITS)
    }

    /// The same ledger's, one microsecond later.
    pub fn next(self) -> Stamp {
        Stamp(self.0.saturating_add(1 << LEDGER_BITS))
    }

    pub fn ledger(self) -> LedgerId {
        (self.0 % Self::MAX_LEDGERS as u64) as LedgerId
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.time().0, self.ledger())
    }
}
