//! Records on their way to several followers.
//!
//! A leader only says who wants what of a stretch of its log. The records are [divided](super::scatter) when the first
//! of the shipments is encoded or read, on whichever thread does that. Followers that want the same share one encoding.
//! Nothing is compressed, as that costs more than sending the bytes does (`journal/publishing-on-a-sender-thread.md`).

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use hence_causal::Time;
use hence_lattice::{Record, Span};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use super::scatter::{Wanted, gather, scatter};
use crate::Table;

/// One follower's part of some records.
#[derive(Clone, Default)]
pub struct Shipment(Contents);

#[derive(Clone, Default)]
enum Contents {
    #[default]
    Empty,
    Whole(Vec<Arc<Record>>),
    /// The part for one of the division's followers.
    Part(Arc<Division>, usize),
}

struct Division {
    records: Vec<Arc<Record>>,
    followers: Vec<Wanted>,
    /// One for each follower.
    shares: OnceLock<Vec<Arc<Share>>>,
}

#[derive(Default)]
struct Share {
    encoded: Vec<u8>,
    /// For a follower in the leader's own process.
    decoded: OnceLock<Vec<Arc<Record>>>,
}

impl Shipment {
    /// Returns a shipment for each follower, and does none of the work yet. The records are in order, and all have writes.
    pub fn divide(records: Vec<Arc<Record>>, followers: Vec<Wanted>) -> impl Iterator<Item = Shipment> {
        let division = Arc::new(Division { records, followers, shares: OnceLock::new() });
        let last = division.records.last().map(|record| record.stamp().time());
        (0..division.followers.len()).map(move |index| match last > Some(division.followers[index].after) {
            true => Shipment(Contents::Part(division.clone(), index)),
            false => Shipment::default(),
        })
    }

    /// All of these records, with one encoding for all its clones.
    pub fn shared(records: Vec<Arc<Record>>) -> Shipment {
        let all = Wanted { after: Time::ZERO, spans: [Span::ALL].into() };
        Shipment::divide(records, vec![all]).next().unwrap_or_default()
    }

    /// Its encoded size. It is `None` for a part of records that have not been divided yet.
    pub fn bytes(&self) -> Option<usize> {
        match &self.0 {
            Contents::Part(division, index) => Some(division.shares.get()?[*index].encoded.len()),
            _ => Some(encode_whole(self).len()),
        }
    }
}

impl Division {
    fn share(&self, follower: usize) -> &Share {
        let shares = self.shares.get_or_init(|| {
            let (mut distinct, mut numbers) = (Vec::new(), Table::default());
            let of_followers = Vec::from_iter(self.followers.iter().map(|wanted| {
                *numbers.entry(wanted).or_insert_with(|| {
                    distinct.push(wanted);
                    distinct.len() - 1
                })
            }));
            let encoded = scatter(&self.records, &distinct).into_iter();
            let shares =
                Vec::from_iter(encoded.map(|encoded| Arc::new(Share { encoded, ..Share::default() })));
            of_followers.into_iter().map(|number| shares[number].clone()).collect()
        });
        &shares[follower]
    }
}

fn encode_whole(records: &[Arc<Record>]) -> Vec<u8> {
    match records {
        [] => Vec::new(),
        _ => scatter(records, &[&Wanted { after: Time::ZERO, spans: [Span::ALL].into() }]).remove(0),
    }
}

impl From<Vec<Arc<Record>>> for Shipment {
    fn from(records: Vec<Arc<Record>>) -> Shipment {
        Shipment(Contents::Whole(records))
    }
}

impl Deref for Shipment {
    type Target = [Arc<Record>];
    fn deref(&self) -> &[Arc<Record>] {
        let (division, index) = match &self.0 {
            Contents::Empty => return &[],
            Contents::Whole(records) => return records,
            Contents::Part(division, index) => (division, *index),
        };
        let (records, Wanted { after, spans }) = (&division.records, &division.followers[index]);
        if **spans == [Span::ALL] {
            return &records[records.partition_point(|record| record.stamp().time() <= *after)..];
        }
        let share = division.share(index);
        share.decoded.get_or_init(|| gather(&share.encoded).expect("this process encoded it"))
    }
}

impl std::fmt::Debug for Shipment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.deref().fmt(formatter)
    }
}

impl Serialize for Shipment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Contents::Part(division, index) => serializer.serialize_bytes(&division.share(*index).encoded),
            _ => serializer.serialize_bytes(&encode_whole(self)),
        }
    }
}

impl<'de> Deserialize<'de> for Shipment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Shipment, D::Error> {
        gather(<&Bytes>::deserialize(deserializer)?).map(Shipment::from).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::{Family, Kind, Op, Origin, Place, Write};

    use super::*;

    fn record(time: u64, id: &str) -> Arc<Record> {
        let (family, op) = (Family::new("app", "texts", Kind::Register), Op::Assign(Some("1".into())));
        let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
        Arc::new(Record { origin, writes: vec![Write { family, op, ids: [id.into()].into() }] })
    }

    #[test]
    fn a_follower_gets_the_same_within_the_process_as_over_a_connection() {
        let records = vec![record(1, "a"), record(2, "b"), record(3, "a")];
        let only_a = Span { first: Place::of("a"), last: Place::of("a") };
        let cases =
            [(0, Span::ALL, &[0, 1, 2][..]), (1, Span::ALL, &[1, 2]), (0, only_a, &[0, 2]), (3, only_a, &[])];
        let wanted = cases.map(|(after, span, _)| Wanted { after: Time(after), spans: [span].into() });
        let shipments = Vec::from_iter(Shipment::divide(records.clone(), wanted.into()));
        assert_eq!(shipments[0].bytes(), None, "the records are divided before they are sent");
        for (shipment, (.., expected)) in shipments.iter().zip(cases) {
            let expected = Vec::from_iter(expected.iter().map(|&index: &usize| records[index].clone()));
            let received: Shipment = postcard::from_bytes(&postcard::to_stdvec(shipment).unwrap()).unwrap();
            assert_eq!((&**shipment, &*received), (&*expected, &*expected));
            assert_eq!(shipment.bytes(), received.bytes());
        }
    }
}
