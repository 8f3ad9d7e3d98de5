use hence_causal::{LedgerId, Stamp, Time, View};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Op, Origin};

/// In place of the ledger in a stamp that stands in for several inserts.
const SEVERAL: LedgerId = Stamp::MAX_LEDGERS as LedgerId - 1;

/// Why a member is in an add-wins set: its inserts that no later op has seen. Usually there is one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adds(SmallVec<[Stamp; 2]>);

impl Adds {
    /// Those of a member that one record has inserted.
    pub fn only(stamp: Stamp) -> Adds {
        Adds([stamp].into_iter().collect())
    }

    /// Folds in an insert or a remove of this member. A new insert stands in for those it saw:
    /// whoever sees it has seen them too.
    pub fn apply(&mut self, op: &Op, origin: &Origin) {
        if op.covers_others(origin, &self.0, |stamp| *stamp) {
            self.0.retain(|stamp| !op.covers(origin, *stamp));
        } else if self.0.last() == Some(&origin.stamp) {
            self.0.pop();
        }
        if let Op::Insert(_) = op {
            self.0.push(origin.stamp);
        }
    }

    /// Lets the newest insert up to `horizon` stand in for those before it, and marks it so. No later remove can tell,
    /// if what each covers has a snapshot above `horizon`, or no references (rule 8).
    /// Returns the horizon that would leave one insert, if there still are several.
    pub fn collapse(&mut self, horizon: Time) -> Option<Time> {
        let old = self.0.partition_point(|stamp| stamp.time() <= horizon);
        if old > 1 {
            self.0.drain(..old - 1);
            self.0[0] = Stamp::new(self.0[0].time(), SEVERAL);
        }
        self.0.get(1..)?.last().map(|stamp| stamp.time())
    }

    /// The highest snapshot, up to `limit`, in which `token` has seen every one of these inserts. That may be
    /// below some that it has seen. They must be the member's inserts at `limit`.
    pub fn seen_through(&self, token: &View, limit: Time) -> Time {
        let is_seen = |stamp: Stamp| {
            stamp.time() <= token.snapshot() || stamp.ledger() != SEVERAL && token.contains(stamp)
        };
        let first_unseen = self.0.iter().find(|&&stamp| !is_seen(stamp)).map(|stamp| stamp.time());
        let times = self.0.iter().map(|stamp| stamp.time());
        let seen = times.filter(|&time| time <= limit && first_unseen.is_none_or(|unseen| time < unseen));
        seen.fold(token.snapshot(), Time::max)
    }

    /// Whether `token` may have seen one of these inserts that lies above `through`.
    pub fn may_have_seen_above(&self, token: &View, through: Time) -> bool {
        let refers_below =
            |time| token.references().iter().any(|it| through < it.time() && it.time() <= time);
        let mut above = self.0.iter().filter(|stamp| stamp.time() > through);
        above.any(
            |&stamp| {
                if stamp.ledger() == SEVERAL { refers_below(stamp.time()) } else { token.contains(stamp) }
            },
        )
    }

    /// The stamps of the inserts, oldest first.
    pub fn stamps(&self) -> &[Stamp] {
        &self.0
    }

    /// Gives the oldest insert another stamp, which must still be the lowest.
    #[inline]
    pub fn restamp_oldest(&mut self, restamp: impl FnOnce(Stamp) -> Stamp) {
        if let Some(oldest) = self.0.first_mut() {
            *oldest = restamp(*oldest);
        }
    }

    /// The member is in the set unless this is so.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<Stamp> for Adds {
    fn from_iter<I: IntoIterator<Item = Stamp>>(stamps: I) -> Adds {
        Adds(stamps.into_iter().collect())
    }
}
