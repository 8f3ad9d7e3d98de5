//! Divides records among followers, and encodes each one's share, in a single pass.
//!
//! Each id is hashed once and copied to the shares that want its place, and each origin and op is encoded once. So the
//! work goes by the copies of a place, and not by the number of followers.
//!
//! A share is a sequence of items, each of which begins with a varint: [`RECORD`] and an origin, [`WRITE`] and a family
//! and an op, or [`ID`] plus the length of the id that follows. A fan-out is thus its op and one packed list of ids.

use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::{Place, Record, Span, Text, Write};
use serde::Serialize;
use smallvec::SmallVec;

const RECORD: usize = 0;
const WRITE: usize = 1;
const ID: usize = 2;

/// What a follower wants: the parts of the records later than `after` that lie in `spans`, and every bulk record.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Wanted {
    pub after: Time,
    pub spans: Arc<[Span]>,
}

/// The places, cut wherever any share's span begins or ends, and the shares that want each cell.
struct Cells {
    starts: Vec<Place>,
    shares: Vec<SmallVec<[u32; 6]>>,
}

impl Cells {
    fn of(wanted: &[&Wanted]) -> Cells {
        let spans = wanted.iter().flat_map(|it| it.spans.iter());
        let edges = spans.flat_map(|span| [span.first, Place(span.last.0.wrapping_add(1))]);
        let mut starts = Vec::from_iter(edges.chain([Span::ALL.first]));
        starts.sort_unstable();
        starts.dedup();
        let mut shares = vec![SmallVec::new(); starts.len()];
        for (share, wanted) in (0..).zip(wanted) {
            for span in wanted.spans.iter() {
                let first = starts.partition_point(|&start| start < span.first);
                let cells = starts[first..].iter().zip(&mut shares[first..]);
                for (_, cell) in cells.take_while(|(start, _)| **start <= span.last) {
                    // Spans come from a peer, and may overlap.
                    cell.extend((cell.last() != Some(&share)).then_some(share));
                }
            }
        }
        Cells { starts, shares }
    }

    #[inline]
    fn wanting(&self, id: &str) -> &[u32] {
        let place = Place::of(id);
        &self.shares[self.starts.partition_point(|&start| start <= place) - 1]
    }
}

#[derive(Default)]
struct Share {
    after: Time,
    bytes: Vec<u8>,
    /// The last write that it has a part of. Writes are numbered from one, through all the records.
    write: usize,
}

/// Returns the encoded share of each of `wanted`.
pub fn scatter(records: &[Arc<Record>], wanted: &[&Wanted]) -> Vec<Vec<u8>> {
    let cells = Cells::of(wanted);
    let mut shares = Vec::from_iter(wanted.iter().map(|it| Share { after: it.after, ..Share::default() }));
    // The record's item, the write's and the id's. A share takes as much of the end of that as is new to it.
    let (mut items, mut number) = (Vec::new(), 0);
    for record in records {
        let (time, first_write) = (record.stamp().time(), number + 1);
        items.clear();
        let write_at = append(&(RECORD, &record.origin), &mut items);
        for write in &record.writes {
            number += 1;
            items.truncate(write_at);
            let id_at = append(&(WRITE, write.family, &write.op), &mut items);
            let give = |share: &mut Share, items: &[u8]| {
                if time > share.after {
                    let last = std::mem::replace(&mut share.write, number);
                    let start =
                        [0, write_at, id_at][usize::from(last >= first_write) + usize::from(last == number)];
                    share.bytes.extend_from_slice(&items[start..]);
                }
            };
            if write.ids.is_empty() && record.is_bulk() {
                shares.iter_mut().for_each(|share| give(share, &items));
            }
            for id in &write.ids {
                items.truncate(id_at);
                match u8::try_from(ID + id.len()) {
                    Ok(short @ ..0x80) => items.push(short),
                    _ => _ = append(&(ID + id.len()), &mut items),
                }
                items.extend_from_slice(id.as_bytes());
                cells.wanting(id).iter().for_each(|&share| give(&mut shares[share as usize], &items));
            }
        }
    }
    shares.into_iter().map(|share| share.bytes).collect()
}

/// Returns the new length.
#[inline]
fn append(value: &impl Serialize, bytes: &mut Vec<u8>) -> usize {
    postcard::to_io(value, &mut *bytes).expect("records serialize, and a Vec takes every write");
    bytes.len()
}

/// Decodes a share.
pub fn gather(mut bytes: &[u8]) -> postcard::Result<Vec<Arc<Record>>> {
    let (mut records, mut writes) = (Vec::new(), Vec::new());
    let mut item = next_item(&mut bytes)?;
    while item == Some(RECORD) {
        let origin = take(&mut bytes)?;
        item = next_item(&mut bytes)?;
        while item == Some(WRITE) {
            let (family, op) = take(&mut bytes)?;
            writes.push(Write { family, op, ids: take_ids(&mut bytes)? });
            item = next_item(&mut bytes)?;
        }
        records.push(Arc::new(Record { origin, writes: writes.split_off(0) }));
    }
    item.map_or(Ok(records), |_| Err(postcard::Error::DeserializeBadEncoding))
}

/// Takes the ids that come next.
#[inline]
fn take_ids(bytes: &mut &[u8]) -> postcard::Result<SmallVec<[Text; 1]>> {
    let (all, mut count) = (*bytes, 0);
    while next_id(bytes)?.is_some() {
        count += 1;
    }
    let all = &all[..all.len() - bytes.len()];
    // Short ids' lengths are ASCII, so those are all checked as one text.
    let (text, mut rest, mut ids) =
        (str::from_utf8(all).unwrap_or_default(), all, SmallVec::with_capacity(count));
    while let Some(id) = next_id(&mut rest)? {
        let end = all.len() - rest.len();
        let id = text.get(end - id.len()..end).map_or_else(|| str::from_utf8(id), Ok);
        ids.push(Text::new(id.map_err(|_| postcard::Error::DeserializeBadUtf8)?));
    }
    Ok(ids)
}

/// Takes the next item, if it is an id.
#[inline]
fn next_id<'a>(bytes: &mut &'a [u8]) -> postcard::Result<Option<&'a [u8]>> {
    let mut rest = *bytes;
    let Some(head @ ID..) = next_item(&mut rest)? else { return Ok(None) };
    let id = rest.split_off(..head - ID).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    *bytes = rest;
    Ok(Some(id))
}

#[inline]
fn next_item(bytes: &mut &[u8]) -> postcard::Result<Option<usize>> {
    match *bytes {
        [] => Ok(None),
        [short @ ..0x80, rest @ ..] => {
            *bytes = rest;
            Ok(Some(usize::from(*short)))
        }
        _ => take(bytes).map(Some),
    }
}

#[inline]
fn take<T: serde::de::DeserializeOwned>(bytes: &mut &[u8]) -> postcard::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::{Count, Family, Op, Origin};
    use proptest::prelude::*;

    use super::*;

    /// Some are empty, and some too long for a one-byte length.
    fn id(number: usize) -> Text {
        number.to_string().repeat(number * number % 90).into()
    }

    fn writes() -> impl Strategy<Value = Vec<Write>> {
        let write = (0..3u64, prop::collection::vec(0..20usize, 1..8)).prop_map(|(family, ids)| Write {
            family: Family(family),
            op: Op::Add(Count(family as _)),
            ids: ids.into_iter().map(id).collect(),
        });
        prop_oneof![9 => prop::collection::vec(write, 0..4), 1 => Just(vec![Write::import(Time(1))])]
    }

    /// Spans end at the ids' own places or beside them, and may overlap or be reversed.
    fn wanted() -> impl Strategy<Value = Wanted> {
        let near =
            (0..20usize, -1..2i64).prop_map(|(at, by)| Place(Place::of(&id(at)).0.wrapping_add_signed(by)));
        let edge = prop_oneof![4 => near, 1 => Just(Span::ALL.first), 1 => Just(Span::ALL.last)];
        let span = (edge.clone(), edge).prop_map(|(first, last)| Span { first, last });
        (0..6u64, prop::collection::vec(span, 1..4))
            .prop_map(|(after, spans)| Wanted { after: Time(after), spans: spans.into() })
    }

    proptest! {
        #[test]
        fn each_share_is_what_filtering_the_records_would_give(
            writes in prop::collection::vec(writes(), 0..8),
            wanted in prop::collection::vec(wanted(), 1..9),
        ) {
            let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::at(Time(time - 1)));
            let records = (1..).zip(writes).map(|(time, writes)| Arc::new(Record { origin: origin(time), writes }));
            let records = Vec::from_iter(records);
            for (bytes, Wanted { after, spans }) in scatter(&records, &Vec::from_iter(&wanted)).iter().zip(&wanted) {
                let part = |record: &Arc<Record>| match record.is_bulk() {
                    true => Some(record.clone()),
                    false => record.filtered(|_, id| spans.iter().any(|it| it.contains(Place::of(id)))).map(Arc::new),
                };
                let expected = records.iter().filter(|record| record.stamp().time() > *after).filter_map(part);
                prop_assert_eq!(gather(bytes).unwrap(), Vec::from_iter(expected));
            }
        }
    }

    #[test]
    fn an_item_out_of_place_is_refused() {
        for bytes in
            [&[WRITE as u8, 0, 0, 0][..], &[ID as u8], &[0, 0, 0, 0, ID as u8], &[0, 0, 0, 0, 1, 0, 0, 0, 9]]
        {
            assert!(gather(bytes).is_err(), "{bytes:?}");
        }
    }
}
