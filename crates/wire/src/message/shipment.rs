//! Records on their way to several followers.
//!
//! A leader only says who wants what of a stretch of its log. The records are [divided](super::scatter) when the first
//! of the shipments is encoded or read, on whichever thread does that. Followers that want the same share one encoding.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use hence_causal::Time;
use hence_lattice::{Record, Span};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use super::scatter::{Wanted, gather, scatter};
use crate::Table;
use crate::codec::MAX_FRAME;

/// Anything smaller fits in one packet as it is.
const COMPRESS_FROM: usize = 1400;
/// LZ4 shrinks nothing by more than this, so a length beyond it is a lie.
const BEST_RATIO: usize = 255;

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
    plain: Vec<u8>,
    compressed: OnceLock<Option<Vec<u8>>>,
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

    /// Its size before compression. It is `None` for a part of records that have not been divided yet.
    pub fn bytes(&self) -> Option<usize> {
        match &self.0 {
            Contents::Part(division, index) => Some(division.shares.get()?[*index].plain.len()),
            _ => Some(Share::whole(self).plain.len()),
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
            let shares = Vec::from_iter(encoded.map(|plain| Arc::new(Share { plain, ..Share::default() })));
            of_followers.into_iter().map(|number| shares[number].clone()).collect()
        });
        &shares[follower]
    }
}

impl Share {
    fn whole(records: &[Arc<Record>]) -> Share {
        if records.is_empty() {
            return Share::default();
        }
        let all = Wanted { after: Time::ZERO, spans: [Span::ALL].into() };
        Share { plain: scatter(records, &[&all]).remove(0), ..Share::default() }
    }

    fn compress(&self) -> Option<Vec<u8>> {
        let compressed = (self.plain.len() >= COMPRESS_FROM).then(|| lz4_flex::compress(&self.plain));
        compressed.filter(|compressed| compressed.len() < self.plain.len())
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
        share.decoded.get_or_init(|| gather(&share.plain).expect("this process encoded it"))
    }
}

impl std::fmt::Debug for Shipment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.deref().fmt(formatter)
    }
}

/// If the bytes are compressed, how long they were before; and then the bytes.
impl Serialize for Share {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.compressed.get_or_init(|| self.compress()) {
            Some(compressed) => (Some(self.plain.len() as u32), Bytes::new(compressed)),
            None => (None, Bytes::new(&self.plain)),
        }
        .serialize(serializer)
    }
}

impl Serialize for Shipment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Contents::Part(division, index) => division.share(*index).serialize(serializer),
            _ => Share::whole(self).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Shipment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Shipment, D::Error> {
        let (length, bytes) = <(Option<u32>, &Bytes)>::deserialize(deserializer)?;
        let records = match length.map(|length| length as usize) {
            None => gather(bytes),
            Some(length) if length > MAX_FRAME.min(BEST_RATIO * bytes.len()) => {
                return Err(D::Error::custom("a shipment claims to be too long"));
            }
            Some(length) => gather(&lz4_flex::decompress(bytes, length).map_err(D::Error::custom)?),
        };
        records.map(Shipment::from).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::{Family, Kind, Op, Origin, Write};

    use super::*;

    fn record(text: &str) -> Arc<Record> {
        let (family, op) = (Family::new("app", "texts", Kind::Register), Op::Assign(Some(text.into())));
        let origin = Origin { stamp: Stamp::new(Time(1), 0), view: View::default() };
        Arc::new(Record { origin, writes: vec![Write { family, op, ids: ["id".into()].into() }] })
    }

    #[test]
    fn records_arrive_as_they_were_however_well_they_compress() {
        for records in [vec![], vec![record("1")], vec![record("1"); 500], vec![record(&"7".repeat(8 << 20))]]
        {
            let bytes = postcard::to_stdvec(&Shipment::from(records.clone())).unwrap();
            assert!(bytes.len() < 40_000);
            assert!(*postcard::from_bytes::<Shipment>(&bytes).unwrap() == records);
        }
    }

    #[test]
    fn a_false_length_is_refused_before_room_is_made_for_it() {
        let bytes = postcard::to_stdvec(&(Some(1u32 << 25), Bytes::new(&[0; 9]))).unwrap();
        assert!(postcard::from_bytes::<Shipment>(&bytes).is_err());
    }
}
