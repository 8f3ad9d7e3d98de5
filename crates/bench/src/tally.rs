//! Exact counts, from lanes that never talk to each other.
//!
//! A post's counts must end between what they were at first plus what was acknowledged, and that
//! plus what was sent. Each lane notes the counts that it saw *before its own first addition*. The
//! lane that added first of all saw the true starting counts and no lane saw less, so the lowest
//! note is the truth, even on data that earlier runs have used.

use serde::{Deserialize, Serialize};

use crate::anomaly::{Anomaly, require};
use crate::page::Counts;

#[derive(Clone, Serialize, Deserialize)]
pub struct Tally {
    pub id: Box<str>,
    pub at_first: Counts,
    pub sent: Counts,
    /// In time for every lane's audit to see.
    pub acknowledged: Counts,
    pub highest_seen: Counts,
    /// The lowest that any audit found with no token.
    pub audited: Option<Counts>,
    /// The lowest that any audit found with a token that covers all lanes' additions.
    pub confirmed: Option<Counts>,
}

impl Tally {
    pub fn new(id: Box<str>, at_first: Counts) -> Tally {
        let none = Counts::default();
        let (audited, confirmed) = (None, None);
        Tally { id, at_first, sent: none, acknowledged: none, highest_seen: at_first, audited, confirmed }
    }

    pub fn saw(&mut self, counts: Counts) {
        self.highest_seen = self.highest_seen.combine(counts, u32::max);
    }

    pub fn merge(&mut self, other: &Tally) {
        self.at_first = self.at_first.combine(other.at_first, u32::min);
        self.sent = self.sent.plus(other.sent);
        self.acknowledged = self.acknowledged.plus(other.acknowledged);
        self.saw(other.highest_seen);
        self.audited = lowest(self.audited, other.audited);
        self.confirmed = lowest(self.confirmed, other.confirmed);
    }

    /// Holds only of a tally that includes every lane.
    pub fn check(&self) -> Result<(), Anomaly> {
        let Tally { id, highest_seen, audited, confirmed, .. } = self;
        let (least, most) = (self.at_first.plus(self.acknowledged), self.at_first.plus(self.sent));
        require!(most.covers(*highest_seen), AppliedTwice, "{id} showed {highest_seen:?}, above {most:?}");
        let complete = |found: &Option<Counts>| found.is_none_or(|counts| counts.covers(least));
        // With nothing to confirm it, a count that fell short cannot be excused as late.
        let last = confirmed.or(*audited);
        require!(complete(&last), LostWrite, "{id} ended with {last:?}, below {least:?}");
        require!(complete(audited), LateWrite, "{id} showed {audited:?} with no token, below {least:?}");
        Ok(())
    }
}

fn lowest(one: Option<Counts>, other: Option<Counts>) -> Option<Counts> {
    one.into_iter().chain(other).reduce(|a, b| a.combine(b, u32::min))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::anomaly::Kind;

    /// One lane saw 7 reactions and added one; another then saw 8 and added one.
    fn verdict(audited: u32) -> Option<Kind> {
        let lane = |at_first| {
            let mut tally = Tally::new("p".into(), Counts { reactions: at_first, replies: 0 });
            (tally.sent, tally.acknowledged) = (Counts::REACTION, Counts::REACTION);
            tally.audited = Some(Counts { reactions: audited, replies: 0 });
            tally.saw(Counts { reactions: audited, replies: 0 });
            tally
        };
        let mut merged = lane(8);
        merged.merge(&lane(7));
        merged.check().err().map(|anomaly| anomaly.kind)
    }

    #[test]
    fn merged_lanes_know_the_exact_count() {
        assert_eq!([8, 9, 10].map(verdict), [Some(Kind::LostWrite), None, Some(Kind::AppliedTwice)]);
    }

    #[test]
    fn a_count_is_late_only_if_a_token_then_shows_it() {
        let verdict = |(audited, confirmed)| {
            let mut tally = Tally::new("p".into(), Counts::default());
            (tally.sent, tally.acknowledged) = (Counts::REPLY, Counts::REPLY);
            let found = |replies| Some(Counts { reactions: 0, replies });
            (tally.audited, tally.confirmed) = (found(audited), found(confirmed));
            tally.check().err().map(|anomaly| anomaly.kind)
        };
        let expected = [None, Some(Kind::LateWrite), Some(Kind::LostWrite), Some(Kind::LostWrite)];
        assert_eq!([(1, 1), (0, 1), (0, 0), (1, 0)].map(verdict), expected);
    }
}
