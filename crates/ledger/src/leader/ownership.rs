//! A leader's part in [adding ledgers](hence_wire::growth).
//!
//! **No request is saved in an epoch whose counts give its key a later owner.** Counts change only with the epoch, so they
//! outlast restarts and maps that go back.

use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::Moment;
use hence_wire::growth::{Counts, Cutover, LeaderReport};
use hence_wire::map::Epoch;
use hence_wire::message::append::{Attempt, Expiry, Verdict};

use crate::context::Context;
use crate::expiry;
use crate::replica::Replica;

/// The rate of writes is the mean over this long.
const RATE_OVER: Duration = Duration::from_secs(2);

pub struct Ownership {
    counts: Counts,
    /// Earlier leaders have stamped and closed nothing above this.
    began_above: Time,
    /// The last entry that it had from them.
    inherited: Time,
    /// How many entries it has stamped since a moment, and the rate before that.
    stamped: (usize, Moment),
    writes_per_second: Option<u32>,
}

impl Ownership {
    pub fn new(epoch: &Epoch, began_above: Time, replica: &Replica, now: Moment) -> Ownership {
        let (counts, inherited) = (epoch.counts.clone(), replica.log.last);
        Ownership { counts, began_above, inherited, stamped: (0, now), writes_per_second: None }
    }

    /// What to tell an attempt that has no receipt here, if its key has moved.
    pub fn redirection(&self, attempt: &Attempt, expiry: Option<Expiry>, cx: &Context) -> Option<Verdict> {
        let to = self.counts.next_owner(attempt.routing_key(), cx.ledger)?;
        // After a failover, the recorded time is lower, and spares attempts a wait for the frontier.
        let growth = cx.map.growths.iter().rfind(|growth| growth.from <= to);
        let recorded = growth.filter(|growth| to < growth.to).and_then(|growth| growth.cutover.as_ref());
        let cutover = recorded.map_or(self.began_above, |recorded| recorded.time.min(self.began_above));
        (attempt.claim.is_a_request() && rules::holds(740)).then_some(Verdict::Moved { to, cutover, expiry })
    }

    pub fn count_stamped(&mut self, entries: usize, now: Moment) {
        let (count, elapsed) = (self.stamped.0 + entries, now.since(self.stamped.1));
        self.stamped.0 = count;
        if elapsed >= RATE_OVER {
            self.writes_per_second = Some((count as f64 / elapsed.as_secs_f64()) as u32);
            self.stamped = (0, now);
        }
    }

    /// Whether the ledger is [loaded](crate::Tuning::loaded_writes). A new leader goes by what it has stamped so far.
    pub fn is_loaded(&self, cx: &Context) -> bool {
        let (count, since) = self.stamped;
        let so_far = || (count as f64 / cx.now().since(since).max(RATE_OVER / 4).as_secs_f64()) as u32;
        self.writes_per_second.unwrap_or_else(so_far) >= cx.tuning.loaded_writes
    }

    pub fn report(&self, closed: Time, replica: &mut Replica, cx: &Context) -> LeaderReport {
        let (saved, horizon) = (replica.marks().saved, replica.marks().horizon);
        let is_wanted = cx.map.lacks_a_cutover();
        let cutover = (is_wanted && saved >= self.inherited && replica.has_all_receipts()).then(|| Cutover {
            time: self.began_above,
            dates: expiry::cover(
                horizon.dates.stretches().chain(replica.receipts.dates()).chain(expiry::lost_dates(cx)),
                cx,
            ),
        });
        let expired = if horizon.forgotten >= saved { closed } else { horizon.forgotten };
        LeaderReport {
            ledger: cx.ledger,
            writes_per_second: self.writes_per_second.unwrap_or(0),
            counts: self.counts.clone(),
            cutover,
            expired: (expired, cx.time()),
        }
    }
}

/// The counts for the epoch after `epoch`, if ledgers have been added since this one's, and all of them are founded.
pub fn next_counts(epoch: &Epoch, cx: &Context) -> Option<Counts> {
    let last = cx.map.growths.last()?;
    let is_due = cx.ledger < last.from
        && epoch.counts.ledgers() < last.to
        && cx.map.ledgers.iter().all(|other| other.number > 0);
    is_due.then(|| cx.map.counts()).filter(|counts| counts.starts_with(&epoch.counts))
}
