//! What an operator has given up, and what of it still had a copy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time};
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Place, Salvage, Span};
use hence_wire::map::Map;
use hence_wire::message::replicate::Stretch;

#[derive(Default)]
pub struct Losses {
    /// When ledgers lost records, if they did.
    pub harmed: Duration,
    /// Keys from before then may be dated after a recovery, which cannot tell them from new ones.
    pub clocks_set: Duration,
    /// What some disk is known to have had after the harm.
    pub copies: Vec<Portion>,
    /// The same for the sound keys of damaged ids, each with its family.
    pub sound_keys: Vec<(Family, Portion)>,
    given_up: Vec<Portion>,
    /// The records that ledgers have lost, whatever stores kept of them.
    lost: Vec<Portion>,
    /// Those of each record.
    salvages: Vec<Vec<Salvage>>,
    /// The times of each import's record and its repeats.
    pub(super) imports: BTreeMap<Time, BTreeSet<Time>>,
    /// No snapshot from here on has any of that.
    pub settled: Time,
}

/// The writes to some spans, in some stretch of one ledger or of all.
#[derive(Clone, Debug, PartialEq)]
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
        let saved_by = if stamp.ledger() == super::IMPORTS { 0 } else { stamp.ledger() };
        self.ledger.is_none_or(|ledger| ledger == saved_by)
            && self.stretch.contains(stamp.time())
            && self.spans.contains(Place::of(id))
    }
}

impl Losses {
    /// The salvages of an id in the last record that has any. Those with the newest rows come first.
    pub fn salvages_of(&self, id: &str) -> Vec<&Salvage> {
        let covers = |salvage: &&Salvage| salvage.spans.iter().any(|span| span.contains(Place::of(id)));
        let mut all = self.salvages.iter().map(|record| Vec::from_iter(record.iter().filter(covers)));
        let mut last = all.rfind(|salvages| !salvages.is_empty()).unwrap_or_default();
        last.sort_by_key(|salvage| Reverse(salvage.base));
        last
    }

    /// Whether a key lacks a record, if so many of its id's salvages were `passed` over for it.
    pub fn is_given_up(&self, stamp: Stamp, id: &str, passed: usize) -> bool {
        let is_in = |portions: &[Portion]| portions.iter().any(|portion| portion.contains(stamp, id));
        let (is_lost, time, salvages) = (is_in(&self.lost), stamp.time(), self.salvages_of(id));
        let has_changed = passed >= salvages.len();
        match salvages.get(passed).or(salvages.last()).map(|it| (it.discard_through, it.base)) {
            Some((Some(through), _)) if has_changed && (time <= through || is_lost) => true,
            // A sound key of a damaged id has only those of the lost records that its rows had.
            Some((Some(_), base)) if is_lost && time > base => true,
            Some((None, base)) if has_changed && is_lost => time > base,
            _ => is_in(&self.given_up),
        }
    }

    /// A copy that some disk had of a record's writes to a key.
    pub fn copy_of(&self, stamp: Stamp, family: Family, id: &str) -> Option<&Portion> {
        let keys = self.sound_keys.iter().filter(|(its, _)| *its == family).map(|(_, copy)| copy);
        self.copies.iter().chain(keys).find(|copy| copy.contains(stamp, id))
    }

    /// Notes the copies in one store's `rows`, of whose `damaged` places only the `sound_keys` count.
    pub fn note_copies(&mut self, rows: Vec<Portion>, damaged: &Spans, sound_keys: &[(Place, Family)]) {
        for row in rows {
            for &(place, family) in sound_keys.iter().filter(|(place, _)| row.spans.contains(*place)) {
                let spans = Span { first: place, last: place }.into();
                self.sound_keys.push((family, Portion { spans, ..row.clone() }));
            }
            self.copies.push(Portion { spans: row.spans.difference(damaged), ..row });
        }
    }

    pub fn has_salvages(&self) -> bool {
        !self.salvages.is_empty()
    }

    /// Notes what a map says that each span lacks of the records that ledgers have lost.
    pub fn note_settlements(&mut self, map: &Map) {
        let lost = |(ledger, stretch)| Portion { ledger: Some(ledger), stretch, ..Portion::until(Time::MAX) };
        self.lost = map.lost_records().map(lost).collect();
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

    /// When the last import took effect. Keys that are given up keep nothing older.
    fn last_import(&self) -> Time {
        self.imports.values().filter_map(BTreeSet::first).copied().max().unwrap_or_default()
    }

    /// Notes a record at `time` that gives up some spans.
    pub(super) fn note_discard(&mut self, spans: &[Span], through: Time, time: Time) {
        let older = Portion::until(through.max(self.last_import()));
        // What the ledgers have lost cannot be replayed. No disk may have had it, which is checked.
        for portion in self.lost.clone().into_iter().chain([older]) {
            self.give_up(Portion { spans: spans.iter().copied().collect(), ..portion }, time);
        }
    }

    pub(super) fn note_salvages(&mut self, salvages: &[Salvage]) {
        let after_import = |salvage: &Salvage| {
            let discard_through = salvage.discard_through.map(|through| through.max(self.last_import()));
            Salvage { discard_through, ..salvage.clone() }
        };
        let salvages = Vec::from_iter(salvages.iter().map(after_import));
        if !self.salvages.contains(&salvages) {
            self.salvages.push(salvages);
        }
    }
}
