//! Expiry. A key of any kind may have a date, which is part of its value.
//!
//! A key's **life** runs from its first write to its date. Each record carries the time of its request, and in stamp
//! order the first write whose time has reached the date empties the key and begins its next life. Until then the old
//! value stays where it is, and readers take it for empty once their own time has reached the date.
//!
//! A key that is **retired** has a last life that ends beyond every date, so all its later writes are late. Only a clear lifts that,
//! which the runtime refuses to apps that can retire the key.
//!
//! Invariant: **a value changes only by records, and no clock is read here.** So every replica and cache agrees.
//!
//! Invariant: **once a life has [lapsed](Life::has_lapsed), no record can tell it from a key that was never written.**
//! So each store may drop such a key whenever it likes.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::{Op, Origin, Write};

/// A record counts as made no longer than this before its stamp, whatever time it carries.
pub const MAX_LATENESS: Duration = Duration::from_secs(30);

/// In place of the ledger in a stamp that stands for several records. Only a snapshot has such a stamp in view.
const SEVERAL: LedgerId = Stamp::MAX_LEDGERS as LedgerId - 1;

/// A date, and the record that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Date {
    at: Time,
    given_by: Stamp,
}

/// When a key expires. The default is that of a key that has never had a date. This is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// The latest of the dates that have not been replaced.
    date: Option<Date>,
    /// Stands for the others, which concurrent requests gave. It counts if a request replaces only `date`.
    rival: Option<Date>,
    /// The time of the request that last moved the date.
    dated: Time,
    /// When the previous life ended. Writes from before then are late.
    ended: Time,
}

/// What an op does to a key's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It is folded into the value.
    Applies,
    /// The value is emptied, and then the op is folded in.
    Restarts,
    /// Nothing: it only gives a date, or belongs to a life that has ended.
    None,
}

impl Life {
    /// The date that retires a key. It is a millisecond beyond any that an app or an import may give.
    pub const RETIRED: Time = Time(8_640_000_000_000_001_000);

    /// That of a key which an import gives a date. Every later request has seen that date.
    pub fn imported(until: Time) -> Life {
        if until == Life::RETIRED {
            return Life { ended: until, ..Life::default() };
        }
        Life { date: Some(Date { at: until, given_by: Stamp(0) }), ..Life::default() }
    }

    /// Whether the key is empty for good.
    pub fn is_retired(&self) -> bool {
        self.ended == Life::RETIRED
    }

    /// The key's date, if it has one.
    pub fn until(&self) -> Option<Time> {
        self.date.map(|date| date.at)
    }

    /// When its previous life ended, or else zero.
    pub fn ended(&self) -> Time {
        self.ended
    }

    /// Whether a request at this time finds the key empty.
    pub fn is_over(&self, now: Time) -> bool {
        self.until().is_some_and(|until| until <= now)
    }

    /// Whether every record above `snapshot` will find the key empty.
    pub fn has_lapsed(&self, snapshot: Time) -> bool {
        self.until().is_some_and(|until| until + MAX_LATENESS <= snapshot)
    }

    /// The same, without what no record above `snapshot` can tell. Replicas differ in nothing else.
    pub fn settled(self, snapshot: Time) -> Life {
        match self.has_lapsed(snapshot) {
            true => Life::default(),
            false if self.ended + MAX_LATENESS <= snapshot => Life { ended: Time::ZERO, ..self },
            false => self,
        }
    }

    /// [`MAX_LATENESS`] after this time, it [settles](Life::settled) to the default.
    pub fn last_date(&self) -> Time {
        self.until().unwrap_or(self.ended)
    }

    /// Whether it is the default, which need not be kept.
    pub fn is_undated(&self) -> bool {
        *self == Life::default()
    }

    /// Whether writes from any two times in this stretch have the same effect.
    pub(crate) fn is_even(&self, earliest: Time, latest: Time) -> bool {
        self.ended <= earliest && !self.is_over(latest)
    }

    /// Takes the key's next op by stamp.
    #[inline]
    pub fn take(&mut self, op: &Op, origin: &Origin) -> Effect {
        if let Op::Clear = op {
            *self = Life::default();
            return Effect::Restarts;
        }
        if self.is_retired() {
            return Effect::None;
        } else if let Op::Expire(Life::RETIRED) = op {
            *self = Life::imported(Life::RETIRED);
            return Effect::Restarts;
        }
        let now = origin.time();
        // A date covers all the writes of the record that gives it, even if it has passed.
        let ended = self.date.filter(|date| date.at <= now && date.given_by != origin.stamp);
        if let Some(date) = ended {
            *self = Life { ended: date.at, ..Life::default() };
        }
        if let Op::Expire(at) = *op {
            self.give(Date { at, given_by: origin.stamp }, origin);
        }
        match op {
            _ if ended.is_some() => Effect::Restarts,
            Op::Expire(_) => Effect::None,
            _ if now < self.ended => Effect::None,
            _ => Effect::Applies,
        }
    }

    fn give(&mut self, new: Date, origin: &Origin) {
        if origin.time() < self.ended {
            if new.at <= self.ended {
                return;
            }
            // It was meant to outlast the old life, so its writes join this one.
            self.ended = Time::ZERO;
        }
        // It had already passed when the key was given a later one.
        if new.at <= self.dated && self.date.is_some_and(|date| date.given_by != origin.stamp) {
            return;
        }
        let unseen = |date: Option<Date>| date.filter(|date| !origin.saw(date.given_by));
        let mut dates = [unseen(self.date), unseen(self.rival), Some(new)];
        dates.sort();
        self.date = dates[2];
        self.rival = match dates {
            [Some(a), Some(b), _] => {
                Some(Date { given_by: Stamp::new(a.given_by.max(b.given_by).time(), SEVERAL), ..b })
            }
            [_, only, _] => only,
        };
        if self.date == Some(new) {
            self.dated = origin.time();
        }
    }
}

/// Moves a request's dates ahead of its other writes, as a date decides whether late writes count. Those of a key that
/// the request also clears stay where they are.
pub fn put_dates_first(writes: &mut [Write]) {
    if !writes.iter().any(|write| matches!(write.op, Op::Expire(_))) {
        return;
    }
    let clears = writes.iter().filter(|write| write.op == Op::Clear);
    let cleared = BTreeSet::from_iter(clears.flat_map(|it| it.ids.iter().map(|id| (it.family, id.clone()))));
    writes.sort_by_cached_key(|Write { family, op, ids }| {
        !matches!(op, Op::Expire(_)) || ids.iter().any(|id| cleared.contains(&(*family, id.clone())))
    });
}
