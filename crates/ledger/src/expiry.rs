//! When a receipt is forgotten, and whether a key that has no receipt is surely new.
//!
//! **Safety reads no wall clock.** A receipt is held for its life by the monotonic clock.
//! When it goes, the horizon takes over what is needed to know its key again: the date of a client's
//! UUIDv7, and for a key that a gateway made, the receipt's stamp. Such a key is refused from then on.
//!
//! **No attempt outlives its receipt (rule 85).** Any other key counts as new in a call that comes after its
//! receipt's life. But a call that came within it may reach the leader much later, by way of a frozen process.
//! So such a key's attempt says when its call came, and is refused if that is more than [`max_delay`] ago; and
//! its receipt is held for that much longer. A jump of cluster time, or a floor that stands still, can only make an
//! attempt look older. The refusal therefore tells this ledger's time, from which its gateway counts back once more.
//!
//! A gateway cannot tell a jump of cluster time from a pause of its own, so for some seconds it dates new calls from before the jump.
//! A leader that sees a jump therefore forgets nothing for a while. An attempt then finds all the receipts that it would have
//! found just before the jump, so it is judged as of then.
//!
//! Wall clocks serve only to keep that from hurting new keys. A date that has been forgotten is
//! refused to everyone, so the ledger takes no key from far ahead, and forgets no date that new keys
//! may still have. It has two opinions of what those are: the median of the wall clocks, and cluster
//! time, which does not jump with them. A client that agrees with either is served.
//!
//! The median is always a little old, and the clocks may have jumped since. So a key that agrees with
//! neither opinion is refused only once half of all wall clocks have been read since it first came, and
//! disagree with it too. Until then it is told to come again.

use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::clock::{MAX_STEP, Mark};
use hence_wire::loss::Loss;
use hence_wire::message::append::{Issued, Verdict};
use hence_wire::message::invoke::UNNOTICED_WAIT;
use hence_wire::message::replicate::{Horizon, Part, Stretch};
use hence_wire::{Dates, Moment, Table};

use crate::context::Context;
use crate::replica::Replica;

/// Beyond this many misdated keys all are forgotten, which only starts their waits again.
const MAX_MISDATED: usize = 1 << 15;
/// A gateway's floor is less than this behind cluster time, while all is well.
const FLOOR_LAG: Duration = Duration::from_secs(1);
/// Within this time, gateways hear of a jump of cluster time and stop dating calls from before it.
const JUMP_SETTLES: Duration = Duration::from_secs(6);
/// A key that is dated further ahead than this was not made by a clock that agrees with the cluster's.
const FAST_CLOCK: Duration = Duration::from_secs(2);

/// Since when a leader knows that receipts have been held for as long as the present settings say.
pub struct Retention {
    /// The receipts' life and [`max_delay`].
    terms: (Duration, Duration),
    since: Time,
    /// The shortest life that it has known.
    shortest_life: Duration,
    /// When receipts may last have been forgotten.
    advanced: Mark,
}

impl Retention {
    pub fn new(cx: &Context) -> Retention {
        let life = cx.map.settings.receipt_life;
        let advanced = Mark { time: cx.time(), moment: cx.now() };
        Retention { terms: (life, max_delay(cx)), since: cx.time(), shortest_life: life, advanced }
    }

    pub fn follow_settings(&mut self, cx: &Context) {
        let new = Retention::new(cx);
        if new.terms != self.terms {
            let shortest_life = self.shortest_life.min(new.shortest_life);
            *self = Retention { shortest_life, advanced: self.advanced, ..new };
        }
    }

    /// Moves `horizon` past the receipts that have had their life, unless cluster time has just jumped.
    pub fn advance(&mut self, horizon: &mut Horizon, replica: &mut Replica, cx: &Context) {
        if self.awaits_calls_from_before_a_jump(cx) {
            return;
        }
        self.advanced = Mark { time: cx.time(), moment: cx.now() };
        if replica.has_all_receipts() {
            advance(horizon, replica, cx);
        }
    }

    fn awaits_calls_from_before_a_jump(&self, cx: &Context) -> bool {
        let (jumped, in_flight) = (cx.clock.jumped, max_delay(cx).min(cx.map.settings.request_limit));
        jumped > self.advanced.moment && cx.now() < jumped + JUMP_SETTLES + in_flight
    }

    /// A cluster time after which no receipt has been forgotten.
    fn unchanged_since(&self, cx: &Context) -> Time {
        if self.awaits_calls_from_before_a_jump(cx) { self.advanced.time } else { cx.time() }
    }

    /// How long a call that came at `sent` may take to reach the leader. The receipt that it would have found may have
    /// gone under other settings. If the call came within that life, it was at least from the horizon to the call.
    fn allowed_delay(&self, sent: Time, horizon: &Horizon, cx: &Context) -> Duration {
        if sent >= self.since {
            return max_delay(cx);
        }
        (self.shortest_life.min(sent.since(horizon.forgotten)) / 16).max(FLOOR_LAG)
    }
}

/// Whether a key that has no receipt may have had one.
pub fn may_be_forgotten(issued: Issued, horizon: &Horizon, retention: &Retention, cx: &Context) -> bool {
    rules::holds(23)
        && match issued {
            Issued::Unknown => false,
            Issued::After(floor) => floor < horizon.forgotten,
            Issued::Dated(date) => {
                horizon.dates.contains(date)
                    || Some(date) <= cx.map.settings.keys_expired_through
                    || may_be_lost(date, cx)
            }
            Issued::Undated { sent } => {
                let delay = retention.allowed_delay(sent, horizon, cx);
                let is_late = horizon.forgotten > Time::ZERO && sent + delay < retention.unchanged_since(cx);
                is_late || sent < horizon.forgotten
            }
        }
}

/// Whether a key of that date may have had a receipt among those that an earlier release gave up.
fn may_be_lost(date: Time, cx: &Context) -> bool {
    lost_receipts(cx).any(|(loss, by_todays_clocks)| {
        // The clocks may have been far ahead then. The dates that they had skipped are those of new keys.
        let is_older = date <= loss.date
            && (date <= by_todays_clocks || loss.date < date + cx.map.settings.receipt_life);
        // The date of a client whose clock is fast does not say that its key is new.
        is_older || (date > cx.date() + FAST_CLOCK && date <= current(by_todays_clocks, cx).through)
    })
}

/// Covers every date that [`may_be_lost`].
pub fn lost_dates(cx: &Context) -> impl Iterator<Item = Stretch> {
    lost_receipts(cx).map(|(loss, by_todays_clocks)| Stretch {
        after: Time::ZERO,
        through: loss.date.max(current(by_todays_clocks, cx).through),
    })
}

/// Each stretch of receipts that an earlier release gave up, and the date of its end by today's clocks.
fn lost_receipts(cx: &Context) -> impl Iterator<Item = (Loss, Time)> {
    let losses = cx.recorded_epoch().losses.iter().filter(|loss| loss.lacks(Part::Receipts));
    losses.map(|&loss| (loss, cx.date() - cx.time().since(loss.stretch.through)))
}

/// How long a call whose key has no date may take to reach the leader. That is far longer than a request
/// may take, unless receipts have a very short life.
fn max_delay(cx: &Context) -> Duration {
    let life = cx.map.settings.receipt_life;
    (life / 16).max(cx.map.settings.request_limit.min(life / 4) + FLOOR_LAG)
}

/// Whether a new key's date agrees with neither opinion. [`MisdatedKeys`] decides what becomes of such a key.
pub fn is_misdated(date: Time, cx: &mut Context) -> bool {
    // Nothing here is needed for safety, so writes do not wait until the date is known.
    let Some(earliest) = cx.clock.earliest_date(cx.now()) else { return false };
    let is_early = date > current(cx.date(), cx).through && !current(cx.time(), cx).contains(date);
    is_early || date + cx.map.settings.receipt_life < earliest
}

/// When each misdated key that has yet to be judged first came.
#[derive(Default)]
pub struct MisdatedKeys(Table<u128, Moment>);

impl MisdatedKeys {
    /// What to tell a misdated key, or `None` if it is to be taken, as most wall clocks may agree with it.
    pub fn objection(&mut self, key: u128, date: Time, cx: &Context) -> Option<Verdict> {
        if self.0.len() >= MAX_MISDATED {
            self.0.clear();
        }
        let first_came = *self.0.entry(key).or_insert(cx.now());
        let Some(bounds) = cx.uplink.date_bounds_since(first_came, cx.now()) else {
            return Some(Verdict::DateUnchecked);
        };
        self.0.remove(&key);
        if date + cx.map.settings.receipt_life < bounds.low {
            return Some(Verdict::KeyExpired);
        }
        (date > current(bounds.high, cx).through).then_some(Verdict::KeyFromFuture)
    }
}

/// Moves `horizon` past the oldest receipts, as far as they have had their life.
fn advance(horizon: &mut Horizon, replica: &Replica, cx: &Context) {
    let life = cx.map.settings.receipt_life;
    let today = cx.date();
    // Cluster time, by which delays are judged, runs slow while it is ahead of the date: see `ClusterClock`.
    let delay = max_delay(cx) + UNNOTICED_WAIT;
    let grace = (2 * delay).min(delay * 16 / 15 + 2 * MAX_STEP);
    for table in replica.receipts.after(horizon.forgotten) {
        let (through, dates) = (table.summary.stretch.through, &table.summary.dates);
        let life = if table.may_hold_undated { life + grace } else { life };
        let is_current = |opinion| dates.overlapping(current(opinion, cx)).is_some();
        if replica.receipts.age(table, cx.now()) < life || is_current(today) || is_current(cx.time()) {
            break;
        }
        horizon.forgotten = through;
        horizon.dates = cover(horizon.dates.stretches().chain(dates.stretches()), cx);
    }
}

/// Sums up the dates of keys. Gaps within the spread of clients' clocks are not worth keeping.
pub fn cover(parts: impl IntoIterator<Item = Stretch>, cx: &Context) -> Dates {
    Dates::covering(parts, cx.map.settings.receipt_life / 2, cx.date())
}

/// For how much longer the wall clocks will show dates that forgotten keys have had, if they do now.
pub fn dates_repeat_for(horizon: &Horizon, cx: &Context) -> Option<Duration> {
    let today = cx.clock.date(cx.now())?;
    horizon.dates.overlapping(Dates::point(today)).map(|used| used.through.since(today))
}

/// The dates that new keys may have, if it is now `today`.
fn current(today: Time, cx: &Context) -> Stretch {
    let half_life = cx.map.settings.receipt_life / 2;
    Stretch { after: today - half_life, through: today + half_life.max(MAX_STEP) }
}
