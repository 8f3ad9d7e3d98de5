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
    /// The lowest that any audit found.
    pub audited: Option<Counts>,
}

impl Tally {
    pub fn new(id: Box<str>, at_first: Counts) -> Tally {
        let none = Counts::default();
        Tally { id, at_first, sent: none, acknowledged: none, highest_seen: at_first, audited: None }
    }

    pub fn saw(&mut self, counts: Counts) {
        self.highest_seen = self.highest_seen.combine(counts, u32::max);
    }

    pub fn merge(&mut self, other: &Tally) {
        self.at_first = self.at_first.combine(other.at_first, u32::min);
        self.sent = self.sent.plus(other.sent);
        self.acknowledged = self.acknowledged.plus(other.acknowledged);
        self.saw(other.highest_seen);
        self.audited = self.audited.into_iter().chain(other.audited).reduce(|a, b| a.combine(b, u32::min));
    }

    /// Holds only of a tally that includes every lane.
    pub fn check(&self) -> Result<(), Anomaly> {
        let Tally { id, highest_seen, audited, .. } = self;
        let (least, most) = (self.at_first.plus(self.acknowledged), self.at_first.plus(self.sent));
        require!(most.covers(*highest_seen), AppliedTwice, "{id} showed {highest_seen:?}, above {most:?}");
        let complete = audited.is_none_or(|counts| counts.covers(least));
        require!(complete, LostWrite, "{id} ended with {audited:?}, below {least:?}");
        Ok(())
    }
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
}
