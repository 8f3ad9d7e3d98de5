//! Records on their way to several followers.
//!
//! Every relay is sent the same records, and so are a range's three stores. Clones of a shipment share
//! one encoding. That makes it worth compressing a large one too: the work is done once, and the
//! saving is made on every connection. Records repeat their families, their ids and most of their JSON.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use hence_lattice::Record;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use crate::codec::MAX_FRAME;

/// Anything smaller fits in one packet as it is.
const COMPRESS_FROM: usize = 1400;
/// LZ4 shrinks nothing by more than this, so a length beyond it is a lie.
const BEST_RATIO: usize = 255;

#[derive(Clone, Default)]
pub struct Shipment(Arc<Contents>);

#[derive(Default)]
struct Contents {
    records: Vec<Arc<Record>>,
    /// If the bytes are compressed, how long they were before.
    encoded: OnceLock<(Option<u32>, Vec<u8>)>,
}

impl From<Vec<Arc<Record>>> for Shipment {
    fn from(records: Vec<Arc<Record>>) -> Shipment {
        Shipment(Arc::new(Contents { records, encoded: OnceLock::new() }))
    }
}

impl Deref for Shipment {
    type Target = [Arc<Record>];
    fn deref(&self) -> &[Arc<Record>] {
        &self.0.records
    }
}

impl std::fmt::Debug for Shipment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.records.fmt(formatter)
    }
}

fn encode(records: &[Arc<Record>]) -> (Option<u32>, Vec<u8>) {
    let plain = postcard::to_stdvec(records).expect("records serialize");
    let packed = (plain.len() >= COMPRESS_FROM).then(|| lz4_flex::compress(&plain));
    match packed.filter(|packed| packed.len() < plain.len()) {
        Some(packed) => (Some(plain.len() as u32), packed),
        None => (None, plain),
    }
}

impl Serialize for Shipment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (length, bytes) = self.0.encoded.get_or_init(|| encode(self));
        (length, Bytes::new(bytes)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Shipment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Shipment, D::Error> {
        let (length, bytes) = <(Option<u32>, &Bytes)>::deserialize(deserializer)?;
        let records: postcard::Result<Vec<_>> = match length.map(|length| length as usize) {
            None => postcard::from_bytes(bytes),
            Some(length) if length > MAX_FRAME.min(BEST_RATIO * bytes.len()) => {
                return Err(D::Error::custom("a shipment claims to be too long"));
            }
            Some(length) => {
                postcard::from_bytes(&lz4_flex::decompress(bytes, length).map_err(D::Error::custom)?)
            }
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
        let origin = Origin { stamp: Stamp(1), view: View::default() };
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
