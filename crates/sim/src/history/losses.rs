//! What an operator has given up, and what of it still had a copy.

use std::time::Duration;

use causal::{LedgerId, Stamp, Time};
use lattice::spans::Spans;
use lattice::{Place, Span};
use wire::map::Map;
use wire::message::replicate::Stretch;

use super::History;

#[derive(Default)]
pub struct Losses {
    /// When ledgers lost records, if they did.
    pub harmed: Duration,
    /// What some disk is known to have had after the harm.
    pub copies: Vec<Portion>,
    given_up: Vec<Portion>,
    /// No snapshot from here on has any of that.
    pub settled: Time,
}

/// The writes to some spans, in some stretch of one ledger or of all.
#[derive(Debug, PartialEq)]
pub struct Portion {
    pub ledger: Option<LedgerId>,
    pub spans: Spans,
    pub stretch: Stretch,
}

impl Portion {
    /// Every write up to a time.
    pub fn until(through: Time) -> Portion {
        let stretch = Stretch { after: Time::ZERO, through };
        Portion { ledger: None, spans: Spans::from_iter([Span::ALL]), stretch }
    }

    pub fn contains(&self, stamp: Stamp, id: &str) -> bool {
        self.ledger.is_none_or(|ledger| ledger == stamp.ledger())
            && self.stretch.contains(stamp.time())
            && self.spans.contains(Place::of(id))
    }
}

impl Losses {
    pub fn is_given_up(&self, stamp: Stamp, id: &str) -> bool {
        self.given_up.iter().any(|portion| portion.contains(stamp, id))
    }

    /// Notes what a map says that each span lacks of the records that ledgers have lost.
    pub fn note_settlements(&mut self, map: &Map) {
        for settlement in &map.settlements {
            for kept in &settlement.kept {
                let stretch = Stretch { after: kept.prefix.frontier, ..settlement.loss };
                let spans = kept.spans.iter().copied().collect();
                let time = settlement.changed.max(settlement.loss.through);
                self.give_up(Portion { ledger: Some(settlement.ledger), spans, stretch }, time);
            }
        }
    }

    fn give_up(&mut self, portion: Portion, time: Time) {
        if !self.given_up.contains(&portion) {
            self.given_up.push(portion);
        }
        self.settled = self.settled.max(time);
    }
}

impl History {
    /// Notes a record at `time` that gives up some spans. What an import replaced goes with them.
    pub(super) fn note_discard(&mut self, spans: &[Span], through: Time, time: Time) {
        let imports = self.records.iter().filter(|(_, run)| self.imports.iter().any(|it| it.run == **run));
        let through = imports.map(|(stamp, _)| stamp.time()).fold(through, Time::max);
        self.losses
            .give_up(Portion { spans: spans.iter().copied().collect(), ..Portion::until(through) }, time);
    }
}
