//! The records that tokens name above the frontier. With them a session reads its own writes at
//! once, even while a stalled ledger holds the frontier back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_lattice::Record;
use hence_wire::message::append::Append;
use hence_wire::message::watch::Directory;
use hence_wire::{Io, Moment, Peer};

const MAX_BYTES: usize = 32 << 20;
/// All three members have the record, so a slow one is not waited for.
const NEXT_MEMBER: Duration = Duration::from_millis(10);
const SLOWEST_RETRY: u32 = 10;

struct Search {
    asked: u32,
    again: Moment,
}

#[derive(Default)]
pub struct References {
    records: BTreeMap<Stamp, Arc<Record>>,
    /// Their stamps in the order in which they came, and some of records that have gone.
    arrivals: VecDeque<Stamp>,
    bytes: usize,
    searches: BTreeMap<Stamp, Search>,
    /// Counts on from one search to the next, so that they begin with a member that answers.
    member: usize,
}

impl References {
    pub fn keep(&mut self, record: Arc<Record>) {
        // Making room first lets even a view of sixteen of the largest records be gathered in the end.
        while self.bytes > MAX_BYTES && self.records.len() > hence_causal::MAX_REFERENCES {
            let earliest = self.arrivals.pop_front().expect("each record has come");
            self.bytes -= self.records.remove(&earliest).map_or(0, |record| record.weight());
        }
        if !self.records.contains_key(&record.stamp()) {
            self.arrivals.push_back(record.stamp());
        }
        self.bytes += record.weight();
        self.bytes -= self.records.insert(record.stamp(), record).map_or(0, |twin| twin.weight());
    }

    /// The records, if all are here. Otherwise asks their ledgers for the rest.
    pub fn gather(
        &mut self,
        stamps: &[Stamp],
        directory: &Directory,
        io: &mut dyn Io,
    ) -> Option<Vec<Arc<Record>>> {
        for &stamp in stamps.iter().filter(|stamp| !self.records.contains_key(stamp)) {
            let search = self.searches.entry(stamp).or_insert(Search { asked: 0, again: Moment(0) });
            let members = directory.ledgers.get(usize::from(stamp.ledger())).filter(|all| !all.is_empty());
            if let Some(members) = members.filter(|_| io.now() >= search.again) {
                self.member += usize::from(search.asked > 0);
                search.asked += 1;
                search.again = io.now() + NEXT_MEMBER * search.asked.min(SLOWEST_RETRY);
                // A backup comes first: the leader may be asleep until its next commit.
                let member = members[(1 + self.member + search.asked as usize / 4) % members.len()];
                io.send(Peer::At(member), Append::Fetch(stamp).into());
            }
        }
        stamps.iter().map(|stamp| self.records.get(stamp).cloned()).collect()
    }

    pub fn fetched(&mut self, stamp: Stamp, record: Option<Arc<Record>>) {
        if let Some(record) = record.filter(|record| record.stamp() == stamp) {
            self.searches.remove(&stamp);
            self.keep(record);
        }
    }

    pub fn drop_through(&mut self, time: Time) {
        while self.records.first_key_value().is_some_and(|(stamp, _)| stamp.time() <= time) {
            self.drop_oldest();
        }
        while self.arrivals.pop_front_if(|stamp| stamp.time() <= time).is_some() {}
        self.searches.retain(|stamp, _| stamp.time() > time);
    }

    fn drop_oldest(&mut self) {
        self.bytes -= self.records.pop_first().map_or(0, |(_, record)| record.weight());
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Kind, Op, Origin, Write};

    use super::*;

    #[test]
    fn two_old_records_can_be_gathered_though_newer_ones_fill_the_room() {
        let (mut references, stamp) = (References::default(), |time| Stamp::new(Time(time), 0));
        for time in (10..100).chain([1, 2]) {
            let op = Op::Assign(Some("1".repeat(1 << 20).as_str().into()));
            let write =
                Write { family: Family::new("app", "pages", Kind::Register), op, ids: ["a".into()].into() };
            let origin = Origin::new(stamp(time), Default::default());
            references.keep(Arc::new(Record { origin, writes: vec![write] }));
        }
        assert!([1, 2].iter().all(|&time| references.records.contains_key(&stamp(time))));
        assert!(references.bytes < 2 * MAX_BYTES);
    }
}
