//! Which of a key's edits are left once its dates have had their say. Times are in milliseconds, as dates are.

use hence_causal::Time;

/// What an edit does to its key's life.
#[derive(Clone, Copy, PartialEq)]
pub enum Act {
    Write,
    Clear,
    Date(u64),
}

pub struct Event {
    pub act: Act,
    /// Its record's place in stamp order. `None` for a write of the run that is reading.
    pub record: Option<usize>,
    /// When its request was made.
    pub time: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Date {
    at: u64,
    giver: Giver,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Giver {
    /// Several concurrent records, of which this is the last. Only a snapshot has them all.
    Through(usize),
    Record(usize),
    Reader,
}

impl Giver {
    fn last(self) -> usize {
        match self {
            Giver::Through(record) | Giver::Record(record) => record,
            Giver::Reader => usize::MAX,
        }
    }
}

/// The indexes of the writes that a reader finds at `now`. `saw` says whether an event's request had seen some dates.
pub fn found(events: &[Event], now: Time, saw: impl Fn(&Event, Giver) -> bool) -> Vec<usize> {
    // `dates` are those that no later request has replaced, in order.
    let (mut writes, mut dates, mut ended, mut moved) = (Vec::new(), Vec::<Date>::new(), 0, 0);
    for index in dates_first(events) {
        let event = &events[index];
        let giver = event.record.map_or(Giver::Reader, Giver::Record);
        let until = dates.last().filter(|date| date.giver != giver).map(|date| date.at);
        let end = until.filter(|&until| until <= event.time);
        if event.act == Act::Clear || end.is_some() {
            (writes, dates) = (Vec::new(), Vec::new());
            (ended, moved) = (end.filter(|_| event.act != Act::Clear).unwrap_or(0), 0);
        }
        match event.act {
            Act::Write if event.time >= ended => writes.push(index),
            Act::Date(at) if event.time >= ended || at > ended => {
                if event.time < ended {
                    ended = 0;
                }
                if at <= moved && until.is_some() && end.is_none() {
                    continue;
                }
                dates.retain(|date| date.giver != giver && !saw(event, date.giver));
                dates.push(Date { at, giver });
                dates.sort_by_key(|date| (date.at, date.giver.last()));
                if let [a, b, latest] = dates[..] {
                    dates = vec![
                        Date { at: b.at, giver: Giver::Through(a.giver.last().max(b.giver.last())) },
                        latest,
                    ];
                }
                if dates.last() == Some(&Date { at, giver }) {
                    moved = event.time;
                }
            }
            _ => {}
        }
    }
    if dates.last().is_some_and(|date| date.at <= now.as_millis()) { Vec::new() } else { writes }
}

/// A record's dates count before its writes, unless it also clears the key.
fn dates_first(events: &[Event]) -> Vec<usize> {
    let mut order = Vec::from_iter(0..events.len());
    for record in order.chunk_by_mut(|&a, &b| events[a].record == events[b].record) {
        if record.iter().all(|&index| events[index].record.is_some() && events[index].act != Act::Clear) {
            record.sort_by_key(|&index| events[index].act == Act::Write);
        }
    }
    order
}
