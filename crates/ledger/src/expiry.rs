//! When a receipt is forgotten, and whether a key that has no receipt is surely new.
//!
//! **Safety reads no wall clock (rule 23).** A receipt is held for its life by the monotonic clock.
//! When it goes, the horizon takes over what is needed to know its key again: the date of a client's
//! UUIDv7, and for a key that a gateway made, the receipt's stamp. Such a key is refused from then on.
//!
//! Wall clocks serve only to keep that from hurting new keys. A date that has been forgotten is
//! refused to everyone, so the ledger takes no key from far ahead, and forgets no date that new keys
//! may still have. It has two opinions of what those are: the median of the wall clocks, and cluster
//! time, which does not jump with them. A client that agrees with either is served.
//!
//! The median is always a little old, and the clocks may have jumped since. So a key that agrees with
//! neither opinion is refused only after a round in which every member has read its own wall clock.
//! If the key agrees with one of those, it is told to retry until the median has had time to follow.

use std::time::Duration;

use causal::{Time, rules};
use wire::Dates;
use wire::map::{Member, NodeId, Role};
use wire::message::append::{Issued, Verdict};
use wire::message::replicate::{Horizon, Stretch};

use crate::clock::MAX_DATE_ERROR;
use crate::context::Context;
use crate::replica::Replica;

/// The median follows a jump within this many of the slowest heartbeats. That allows for four that are missed
/// before a node counts as down, and for the old votes of controllers to lapse.
const HEARTBEATS_TO_FOLLOW: u32 = 12;

/// Whether a key that has no receipt may have had one.
pub fn may_be_forgotten(issued: Issued, horizon: &Horizon) -> bool {
    rules::holds(23)
        && match issued {
            Issued::Unknown => false,
            Issued::After(floor) => floor < horizon.forgotten,
            Issued::Dated(date) => horizon.dates.contains(date),
        }
}

/// Why a new key with this date is not to be taken, if it is not. The client is told through [`refusal`].
pub fn objection(date: Time, cx: &mut Context) -> Option<Verdict> {
    // Nothing here is needed for safety, so writes do not wait until the date is known.
    let earliest = cx.clock.earliest_date(cx.now())?;
    if date + cx.map.settings.receipt_life < earliest {
        return Some(Verdict::KeyExpired);
    }
    let is_early = date > current(cx.date(), cx).through && !current(cx.time(), cx).contains(date);
    is_early.then_some(Verdict::KeyFromFuture)
}

/// Takes a member's wall clock.
pub fn hear_wall_clock(node: NodeId, wall: Time, cx: &mut Context) {
    let tolerance = MAX_DATE_ERROR.min(cx.map.settings.receipt_life / 2);
    cx.clock.members.hear(node, wall, tolerance, cx.io.now());
}

/// What to tell a key that met an [`objection`], once every backup has given its wall clock since then.
pub fn refusal(date: Time, members: &[Member], cx: &mut Context) -> Verdict {
    let now = cx.now();
    let clocks = members.iter().filter_map(|member| cx.clock.members.read(member.node, now));
    let mut agreeing = clocks.filter(|&(wall, _)| {
        wall <= date + cx.map.settings.receipt_life && date <= current(wall, cx).through
    });
    let is_in_doubt = agreeing.any(|(_, steady_for)| {
        steady_for.min(cx.uplink.date_confirmed_for(now))
            < HEARTBEATS_TO_FOLLOW * cx.map.heartbeat(Role::Agent)
    });
    objection(date, cx).filter(|_| !is_in_doubt).unwrap_or(Verdict::NotNow)
}

/// Moves `horizon` past the oldest receipts, as far as they have had their life.
pub fn advance(horizon: &mut Horizon, replica: &Replica, cx: &Context) {
    let life = cx.map.settings.receipt_life;
    let today = cx.date();
    for (held_since, through, dates) in replica.receipts.tables_after(horizon.forgotten) {
        let is_current = |opinion| dates.overlapping(current(opinion, cx)).is_some();
        if cx.now().since(held_since) < life || is_current(today) || is_current(cx.time()) {
            break;
        }
        horizon.forgotten = through;
        horizon.dates = cover(horizon.dates.stretches().chain(dates.stretches()), cx);
    }
}

/// Forgets receipts up to `through` that are lost, and whose keys may have had any date until then.
pub fn give_up(horizon: &mut Horizon, through: Time, cx: &Context) {
    let lost = Stretch { after: Time::ZERO, through: through + cx.date().since(cx.time()) };
    horizon.forgotten = horizon.forgotten.max(through);
    horizon.dates = cover(horizon.dates.stretches().chain([lost]), cx);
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
    Stretch { after: today - half_life, through: today + half_life.max(MAX_DATE_ERROR) }
}
