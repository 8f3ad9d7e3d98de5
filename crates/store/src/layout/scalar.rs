//! Registers, versions, counters and maxima. All those of one id share a row, so one lookup finds a
//! post, its counters, and that it has no others. A large value has a row of its own instead, and
//! only its family is listed in the shared one.

use std::collections::hash_map::Entry;
use std::mem::discriminant;

use lattice::{Family, Kind, Place, Value};
use wire::Table;

use super::pack::{Packed, put_number};
use super::{Delta, Prefix, malformed};
use crate::engine::{Batch, Bytes, Result, Rows};

/// Stands for the family in the shared row's key. No real family has these low bits.
pub const SHARED: Family = Family(7);
const SHARED_VALUE_BYTES: usize = 512;
const RECENT_ROWS: usize = 400;

/// Each family in a shared row, in order, with its value, which is empty if it lies apart.
pub fn entries(row: &[u8]) -> impl Iterator<Item = (Family, &[u8])> {
    Packed(row)
        .filter_map(|entry| entry.split_first_chunk())
        .map(|(family, value)| (Family(u64::from_le_bytes(*family)), value))
}

fn decode(
    rows: &dyn Rows,
    (place, family, id): (Place, Family, &str),
    entry: Option<&[u8]>,
) -> Result<Value> {
    let is_its_kind = |value: &Value| discriminant(value) == discriminant(&Value::empty(family.kind()));
    let decode = |bytes: &[u8]| postcard::from_bytes(bytes).ok().filter(is_its_kind).ok_or_else(malformed);
    match entry {
        None => Ok(Value::empty(family.kind())),
        Some([]) => decode(&rows.get(&Prefix::new(place, family, id).part(&[]))?.ok_or_else(malformed)?),
        Some(value) => decode(value),
    }
}

/// The shared rows that were read last, of one snapshot: an id's keys are read close together.
#[derive(Default)]
pub struct Recent(Table<Prefix, Option<Bytes>>);

impl Recent {
    pub fn load(&mut self, rows: &dyn Rows, place: Place, family: Family, id: &str) -> Result<Value> {
        if self.0.len() == RECENT_ROWS {
            self.0.clear();
        }
        let row = match self.0.entry(Prefix::new(place, SHARED, id)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                // A copy, since the engine's own would keep a whole block in memory.
                let row = rows.get(&entry.key().0)?.map(|row| Bytes::from(&row[..]));
                entry.insert(row)
            }
        };
        let entry = entries(row.as_deref().unwrap_or_default()).find(|(own, _)| *own == family);
        decode(rows, (place, family, id), entry.map(|(_, value)| value))
    }
}

/// Folds an id's deltas, which are in order of family and then of stamp.
pub fn fold<'a>(
    rows: &dyn Rows,
    (place, id): (Place, &str),
    families: impl Iterator<Item = (Family, impl Iterator<Item = Delta<'a>>)>,
    batch: &mut Batch,
) -> Result<()> {
    let mut families = families.peekable();
    if families.peek().is_none() {
        return Ok(());
    }
    let shared = Prefix::new(place, SHARED, id);
    let old = rows.get(&shared.0)?;
    let mut old = entries(old.as_deref().unwrap_or_default()).peekable();
    let mut row = Vec::with_capacity(SHARED_VALUE_BYTES);
    let mut put = |(family, value): (Family, &[u8])| {
        put_number(&mut row, 8 + value.len() as u64);
        row.extend_from_slice(&family.0.to_le_bytes());
        row.extend_from_slice(value);
    };

    for (family, deltas) in families {
        std::iter::from_fn(|| old.next_if(|(own, _)| *own < family)).for_each(&mut put);
        let before = old.next_if(|(own, _)| *own == family).map(|(_, value)| value);
        let mut value =
            decode(rows, (place, family, id), before.filter(|_| family.kind() != Kind::Register))?;
        deltas.for_each(|delta| value.apply(delta.op, delta.origin));

        let bytes =
            postcard::to_extend(&value, Vec::with_capacity(24 + value.weight())).expect("a value serializes");
        let apart = bytes.len() > SHARED_VALUE_BYTES;
        if value != Value::empty(family.kind()) {
            put((family, if apart { &[] } else { &bytes }));
        }
        if apart || before == Some(&[]) {
            batch.push((Prefix::new(place, family, id).part(&[])[..].into(), apart.then(|| bytes.into())));
        }
    }
    old.for_each(put);
    batch.push((shared.head(), (!row.is_empty()).then(|| row.into())));
    Ok(())
}
