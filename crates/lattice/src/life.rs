//! Expiry. A key of any kind may have a date, which is part of its value.
//!
//! A key's **life** runs from its first write to its date. Each record carries the time of its request, and in stamp
//! order the first write whose time has reached the date empties the key and begins its next life. Until then the old
//! value stays where it is, and readers take it for empty once their own time has reached the date.
//!
//! A record is **late** if its request began before the date and it is stamped after. Its writes expire with the old value,
//! and a later date does not bring that back, as a reader may have found it gone. Only a request that took nothing from the
//! key may [begin](Dating::Begin) the next life with its late writes. The executor sees to it that a request is late with a
//! date only if it could not see the one that has passed.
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

use hence_causal::{Stamp, Time, View};
use serde::{Deserialize, Serialize};

use crate::dates::{Date, Dates, Rivals};
use crate::{Op, Origin, Write};

/// A record counts as made no longer than this before its stamp, whatever time it carries.
pub const MAX_LATENESS: Duration = Duration::from_secs(30);

/// A date as a request gives it, or the end of a life. Earlier levels had only [`Op::Expire`], whose
/// late date brings the expired value back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Dating, since level 2")]
pub enum Dating {
    /// The date of the present life. If the record is late, it does nothing.
    Renew(Time),
    /// The same, but if the record is late, this date and its writes go to the next life.
    Begin(Time),
    /// The previous life ended then. It follows a clear, which has forgotten that.
    Ended(Time),
}

/// When a key expires. The default is that of a key that has never had a date. This is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// The latest of the dates that have not been replaced.
    date: Option<Date>,
    /// The others, which concurrent requests gave. They count if a request replaces only `date`.
    rival: Rivals,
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

    /// The latest date that a request with this view could not replace. Even one that has seen every record may leave one,
    /// as only a snapshot can replace dates that have been merged.
    pub fn date_beyond(&self, view: &View) -> Option<Time> {
        self.dates().filter(|it| !view.contains(it.given_by)).map(|it| it.at).max()
    }

    fn dates(&self) -> impl Iterator<Item = Date> {
        self.rival.iter().chain(self.date)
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
        let (now, saved) = (origin.time(), origin.saved());
        let crosses = matches!(*op, Op::Date(Dating::Begin(at)) if at > saved);
        // A date covers all the writes of the record that gives it, even if it has passed.
        let until = self.date.filter(|date| date.given_by != origin.stamp).map(|date| date.at);
        let ended = until.filter(|&until| until <= now || (crosses && until < saved));
        if let Some(ended) = ended {
            *self = Life { ended, ..Life::default() };
        }
        let is_late = now < self.ended;
        match *op {
            Op::Expire(at) if !is_late => self.give(at, origin, Dates::fit_in_two),
            Op::Expire(at) if at > self.ended => {
                self.ended = Time::ZERO;
                self.give(at, origin, Dates::fit_in_two);
            }
            Op::Date(Dating::Ended(at)) => self.ended = self.ended.max(at),
            Op::Date(Dating::Begin(at) | Dating::Renew(at)) => {
                let revives = ended.is_none() && until.is_some_and(|until| until < saved.min(at));
                if crosses || !(is_late || revives) {
                    // No life ends before the last did, or that one's late writes would begin the next.
                    self.give(at.max(self.ended), origin, Dates::fit);
                }
            }
            _ => {}
        }
        match op {
            _ if ended.is_some() => Effect::Restarts,
            _ if !op.changes_contents() => Effect::None,
            // A late record has a date here only if it has begun this life, or joined it.
            _ if is_late && self.dates().all(|date| date.given_by != origin.stamp) => Effect::None,
            _ => Effect::Applies,
        }
    }

    fn give(&mut self, at: Time, origin: &Origin, fit: fn(&mut Dates)) {
        // It had already passed when the key was given a later one.
        if at <= self.dated && self.date.is_some_and(|date| date.given_by != origin.stamp) {
            return;
        }
        let new = Date { at, given_by: origin.stamp };
        let mut dates = Dates::of(self.dates().filter(|date| !origin.saw(date.given_by)), new);
        fit(&mut dates);
        (self.date, self.rival) = dates.split();
        if self.date == Some(new) {
            self.dated = origin.time();
        }
    }
}

/// Moves a request's dates ahead of its other writes, as a date decides whether late writes count. Those of a key that
/// the request also clears stay where they are.
pub fn put_dates_first(writes: &mut [Write]) {
    if !writes.iter().any(|write| write.op.date().is_some()) {
        return;
    }
    let clears = writes.iter().filter(|write| write.op == Op::Clear);
    let cleared = BTreeSet::from_iter(clears.flat_map(|it| it.ids.iter().map(|id| (it.family, id.clone()))));
    writes.sort_by_cached_key(|Write { family, op, ids }| {
        op.date().is_none() || ids.iter().any(|id| cleared.contains(&(*family, id.clone())))
    });
}
