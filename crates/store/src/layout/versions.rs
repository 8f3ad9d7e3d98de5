//! Versions. The head lists their stamps, and each value is a part that its stamp names. Any number
//! of writers may put at once, so the values together may be of any size.

use causal::Stamp;
use lattice::{Json, Op};

use super::Delta;
use crate::engine::pack::{Packed, text};
use crate::engine::{Cell, Fault, Reader, Result, RowKey, Sink};

/// The stamps of a key's versions, oldest first, as they are stored. See [`Reader::resolve`].
pub fn stamps(reader: &Reader, head: RowKey) -> Result<Vec<Stamp>> {
    let head = reader.get(head)?.unwrap_or_default();
    Ok(head.as_chunks().0.iter().map(|stamp| Stamp(u64::from_be_bytes(*stamp))).collect())
}

/// The value of one of those.
pub fn value(reader: &Reader, head: RowKey, stamp: Stamp) -> Result<Json> {
    let bytes = reader.get(head.with_part(&stamp.0.to_be_bytes()))?;
    Ok(text(&bytes.ok_or(Fault::Malformed)?)?.into())
}

/// Writes the rows for a key's deltas, which are in order of stamp. It reads no value.
pub fn fold<'a>(
    reader: &Reader,
    head: RowKey,
    deltas: impl Iterator<Item = Delta<'a>>,
    sink: &mut Sink,
) -> Result<()> {
    let old = stamps(reader, head)?;
    let mut new: Vec<(Stamp, Option<&Json>)> = old.iter().map(|&stamp| (stamp, None)).collect();
    for Delta { op, origin } in deltas {
        if let Op::Revise(json) | Op::ReviseSeen(json, _) = op {
            new.retain(|(stamp, _)| !op.covers(origin, reader.resolve(*stamp)));
            new.push((origin.stamp, Some(json)));
        }
    }
    sink(head, Cell::Inline(&Vec::from_iter(new.iter().flat_map(|(stamp, _)| stamp.0.to_be_bytes()))))?;
    let is_gone = |stamp: &Stamp| new.binary_search_by_key(stamp, |(own, _)| *own).is_err();
    let gone = old.into_iter().filter(is_gone).map(|stamp| (stamp, Cell::Tombstone));
    let added = new.iter().filter_map(|&(stamp, json)| Some((stamp, Cell::Inline(json?.as_bytes()))));
    gone.chain(added).try_for_each(|(stamp, cell)| sink(head.with_part(&stamp.0.to_be_bytes()), cell))
}

/// Writes the rows for versions that one import brings. Their stamps count up from its provisional one.
pub fn write_imported(head: RowKey, first: Stamp, values: Packed, sink: &mut Sink) -> Result<()> {
    let named = || (first.0..).map(u64::to_be_bytes).zip(values.take(Stamp::MAX_LEDGERS));
    let stamps = Vec::from_iter(named().flat_map(|(stamp, _)| stamp));
    sink(head, if stamps.is_empty() { Cell::Tombstone } else { Cell::Inline(&stamps) })?;
    named().try_for_each(|(stamp, json)| sink(head.with_part(&stamp), Cell::Inline(json)))
}
