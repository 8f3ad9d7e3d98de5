//! Versions. The head lists their stamps, and each value is a part that its stamp names. Any number
//! of writers may put at once, so the values together may be of any size.

use hence_causal::{Stamp, Time};
use hence_lattice::{Json, Op, Versions};

use super::Delta;
use crate::engine::pack::text;
use crate::engine::{Cell, Fault, Imports, Reader, Result, RowKey, Sink};

/// The stamps of a key's versions, oldest first, as they are stored. See [`Reader::resolve`].
pub fn stamps(reader: &Reader, head: RowKey) -> Result<Vec<Stamp>> {
    let head = reader.get(head)?.unwrap_or_default();
    let (stamps, []) = head.as_chunks() else { return Err(Fault::Malformed) };
    Ok(stamps.iter().map(|stamp| Stamp(u64::from_be_bytes(*stamp))).collect())
}

/// The value of one of those.
pub fn value(reader: &Reader, head: RowKey, stamp: Stamp) -> Result<Json> {
    let bytes = reader.get(head.with_part(&stamp.0.to_be_bytes()))?;
    Ok(text(&bytes.ok_or(Fault::Malformed)?)?.into())
}

/// One of a key's versions.
pub enum Put<'a> {
    /// It is in the rows, under this stamp.
    Stored(Stamp),
    New(&'a Json),
}

/// The versions that some deltas leave of the `stored` ones and their own, oldest first.
pub fn revised<'a>(
    reader: &Reader,
    stored: &[Stamp],
    deltas: impl Iterator<Item = Delta<'a>>,
) -> Vec<(Stamp, Put<'a>)> {
    let mut puts = Vec::from_iter(stored.iter().map(|&name| (reader.resolve(name), Put::Stored(name))));
    for Delta { op, origin } in deltas {
        if let Op::Revise(json) | Op::ReviseSeen(json, _) = op {
            Versions::revise_list(&mut puts, Put::New(json), op, origin);
        }
    }
    puts
}

/// Writes the rows for a key's deltas, which are in order of stamp. It reads no value.
pub fn fold<'a>(
    reader: &Reader,
    head: RowKey,
    deltas: impl Iterator<Item = Delta<'a>>,
    sink: &mut Sink,
) -> Result<()> {
    let old = stamps(reader, head)?;
    let new = Vec::from_iter(revised(reader, &old, deltas).into_iter().map(|(stamp, put)| match put {
        Put::Stored(name) => (name, None),
        Put::New(json) => (stamp, Some(json)),
    }));
    write_head(head, new.iter().map(|(stamp, _)| stamp.0.to_be_bytes()), sink)?;
    let is_gone = |stamp: &Stamp| new.binary_search_by_key(stamp, |(own, _)| *own).is_err();
    let gone = old.into_iter().filter(is_gone).map(|stamp| (stamp, Cell::Tombstone));
    let added = new.iter().filter_map(|&(stamp, json)| Some((stamp, Cell::Inline(json?.as_bytes()))));
    gone.chain(added).try_for_each(|(stamp, cell)| sink(head.with_part(&stamp.0.to_be_bytes()), cell))
}

/// Writes the rows for versions that one import brings. Their stamps count up from its provisional one.
pub fn write_imported(head: RowKey, first: Stamp, values: &[&[u8]], sink: &mut Sink) -> Result<()> {
    let indexes = 0..Imports::max_versions(Time::from_millis(first.time().0));
    let named =
        || indexes.clone().map(|index| Imports::version_stamp(first, index).0.to_be_bytes()).zip(values);
    write_head(head, named().map(|(stamp, _)| stamp), sink)?;
    named().try_for_each(|(stamp, json)| sink(head.with_part(&stamp), Cell::Inline(json)))
}

fn write_head(head: RowKey, stamps: impl Iterator<Item = [u8; 8]>, sink: &mut Sink) -> Result<()> {
    let stamps = Vec::from_iter(stamps.flatten());
    sink(head, if stamps.is_empty() { Cell::Tombstone } else { Cell::Inline(&stamps) })
}
