//! How each kind of value is packed into a row. A key that was never written takes no bytes, or for
//! a feed three.
//!
//! | Kind | Payload |
//! |---|---|
//! | register | Its JSON |
//! | counter | Its billionths, zigzagged, without their leading zeroes |
//! | max | Eight bytes |
//! | versions | Postcard |
//! | feed | See [`crate::feed`] |
//! | set, map | See [`crate::collection`] |

use hence_lattice::{Count, Items, Kind, Part, Selector, Value};

use crate::collection::{self, Collection};
use crate::feed;
use crate::row::{Bytes, Row};

/// Appends a value's payload, without its life.
pub fn pack(value: &Value, payload: &mut Vec<u8>) {
    match value {
        Value::Register(json) => payload.extend_from_slice(json.as_deref().unwrap_or_default().as_bytes()),
        Value::Counter(Count(count)) => {
            let zigzag = (count << 1 ^ count >> 127) as u128;
            payload.extend_from_slice(&zigzag.to_le_bytes()[..16 - zigzag.leading_zeros() as usize / 8]);
        }
        Value::Max(number) => payload.extend(number.iter().flat_map(|number| number.to_le_bytes())),
        Value::Versions(versions) => _ = postcard::to_io(versions, payload).expect("a Vec takes every write"),
        Value::Feed(feed) => feed.pack(payload),
        Value::Set(_) | Value::Map(_) => collection::pack(value, payload),
        Value::Dated(dated) => pack(&dated.0, payload),
    }
}

#[inline]
fn count(payload: Bytes) -> Count {
    let high = if payload.len() > 8 { payload.word_at(8) } else { 0 };
    let zigzag = u128::from(payload.word_at(0)) | u128::from(high) << 64;
    Count((zigzag >> 1) as i128 ^ -((zigzag & 1) as i128))
}

#[inline]
fn max(payload: Bytes) -> Option<f64> {
    (!payload.is_empty()).then(|| f64::from_bits(payload.word_at(0)))
}

/// A row's value. Of a large set or map it takes only what `selectors` ask for, if they are given.
pub fn unpack(row: &Row, selectors: Option<&[Selector]>, buffer: &mut Vec<u8>) -> Option<Value> {
    let payload = row.payload();
    let contents = match row.family().kind() {
        Kind::Register if payload.is_empty() => Value::Register(None),
        Kind::Register => Value::Register(Some(payload.text(buffer)?.into())),
        Kind::Counter => Value::Counter(count(payload)),
        Kind::Max => Value::Max(max(payload)),
        Kind::Versions => {
            let range = payload.copy(buffer);
            Value::Versions(postcard::from_bytes(&buffer[range]).ok()?)
        }
        Kind::Feed => Value::Feed(feed::unpack(row, buffer)?.into()),
        Kind::Set | Kind::Map => Collection::of(row)?.unpack(selectors, buffer)?,
    };
    Some(contents.with_life(row.life()))
}

/// Where in a row the answer to a selector is.
pub enum Located<'a> {
    Nowhere,
    Plain(Part<'static>),
    Text(Form, Bytes<'a>),
    /// It is these members or entries, last first.
    Reversed(Form, Bytes<'a>),
    /// It is so many entries, which [`feed::copy_top`] joins.
    InPatchedFeed(u32),
    /// It has to be worked out from the [unpacked](unpack) value.
    InValue,
}

/// Which kind of [`Part`] some text is, with its number of items.
#[derive(Clone, Copy)]
pub enum Form {
    Json,
    List(usize),
    Members(usize),
    Entries(usize),
}

impl Form {
    #[inline]
    pub fn of(self, text: &str) -> Part<'_> {
        match self {
            Form::Json => Part::Json(text),
            Form::List(count) => Part::List(Items::new(text, count)),
            Form::Members(count) => Part::Members(Items::new(text, count)),
            Form::Entries(count) => Part::Entries(Items::new(text, count)),
        }
    }
}

/// Finds the answer to a selector, and copies nothing.
#[inline(always)]
pub fn locate<'a>(row: &Row<'a>, kind: Kind, selector: &Selector) -> Option<Located<'a>> {
    let payload = row.payload();
    Some(match kind {
        Kind::Register if payload.is_empty() => Located::Plain(Part::Absent),
        Kind::Register => Located::Text(Form::Json, payload),
        Kind::Counter => Located::Plain(Part::Number(count(payload).to_number())),
        Kind::Max => Located::Plain(max(payload).map_or(Part::Absent, Part::Number)),
        Kind::Versions => Located::InValue,
        Kind::Feed => feed::locate(row, selector)?,
        Kind::Set | Kind::Map => collection::locate(row.region, row.address, selector)?,
    })
}
