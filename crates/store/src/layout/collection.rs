//! Sets and maps. The head holds the size, and also the elements while they are few. Past that each
//! element is a part, so that a change or a lookup costs the same at any size.
//!
//! A fold reads what it changes. Only so can the size be kept, without which every read of it would count.

use bytes::Bytes;
use hence_causal::Time;
use hence_lattice::{Adds, Elements, Json, Kind, Op, Text, Value};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Delta;
use crate::engine::pack::{Packed, put_chunk, put_number, text};
use crate::engine::{Cell, Fault, Reader, Result, RowKey, Sink};

/// The most that a head holds, counting names and values.
pub const HEAD_BYTES: u64 = 4096;
/// How many elements of a large collection a fold reads from the disk together.
const ELEMENTS_A_PREFETCH: usize = 64;
/// To look up one element of a large collection reads a block of each run, and costs about as much as to scan so many
/// elements, or bytes.
const ELEMENTS_A_LOOKUP: u64 = 128;
const BYTES_A_LOOKUP: u64 = 16 << 10;
/// Fewer lookups than this are always made, as their blocks can be fetched together.
const MIN_LOOKUPS_A_SCAN: u64 = 8;
/// The names of fewer deltas than this stay in the processor's cache while they are sorted.
const MANY_DELTAS: usize = 1024;
/// One insert's stamp.
const ADDS_BYTES: usize = 10;

/// What a set holds for a member, or a map for a field.
pub trait Element: hence_lattice::Element + Serialize + DeserializeOwned {
    /// What one of its own ops makes of it.
    fn apply(held: Option<Self>, delta: Delta) -> Option<Self>;

    fn value(elements: Elements<Self>) -> Value;

    fn weight(&self) -> usize;

    /// What it counts for in a head, given its encoded length. That must be alike on all replicas.
    fn stored_weight(length: usize) -> usize {
        length
    }

    /// See [`Reader::resolve`].
    fn resolve(&mut self, _reader: &Reader) {}

    /// See [`Adds::collapse`].
    fn collapse(&mut self, _horizon: Time) -> Option<Time> {
        None
    }
}

impl Element for Adds {
    fn apply(held: Option<Adds>, delta: Delta) -> Option<Adds> {
        let mut adds = held.unwrap_or_default();
        adds.apply(delta.op, delta.origin);
        (!adds.is_empty()).then_some(adds)
    }

    fn value(elements: Elements<Adds>) -> Value {
        Value::Set(elements.into())
    }

    fn weight(&self) -> usize {
        ADDS_BYTES
    }

    fn stored_weight(_length: usize) -> usize {
        ADDS_BYTES
    }

    fn resolve(&mut self, reader: &Reader) {
        self.restamp_oldest(|stamp| reader.resolve(stamp));
    }

    fn collapse(&mut self, horizon: Time) -> Option<Time> {
        Adds::collapse(self, horizon)
    }
}

impl Element for Json {
    fn apply(held: Option<Json>, delta: Delta) -> Option<Json> {
        if let Op::AssignField(_, value) = delta.op { value.clone() } else { held }
    }

    fn value(elements: Elements<Json>) -> Value {
        Value::Map(elements.into())
    }

    fn weight(&self) -> usize {
        self.len()
    }
}

fn decode<T: Element>(reader: &Reader, bytes: &[u8]) -> Result<T> {
    let mut element: T = postcard::from_bytes(bytes).map_err(|_| Fault::Malformed)?;
    element.resolve(reader);
    Ok(element)
}

/// The names and values in a head. What does not parse is an error, or the elements from there on would pass for absent.
pub fn pairs(mut packed: Packed<'_>) -> impl Iterator<Item = Result<(&[u8], &[u8])>> {
    std::iter::from_fn(move || (!packed.0.is_empty()).then(|| Ok((packed.chunk()?, packed.chunk()?))))
}

/// A set or a map as the rows have it.
pub struct Collection<'a> {
    head: RowKey<'a>,
    pub size: u64,
    bytes: u64,
    /// Names and values in turn. Empty if the elements are parts.
    inline: Bytes,
}

impl<'a> Collection<'a> {
    /// Reads the head.
    pub fn load(reader: &Reader, head: RowKey<'a>) -> Result<Collection<'a>> {
        let Some(row) = reader.get(head)? else {
            return Ok(Collection { head, size: 0, bytes: 0, inline: Bytes::new() });
        };
        let mut packed = Packed(&row);
        let (size, bytes) = (packed.number()?, packed.number()?);
        // Every element weighs something.
        if size > bytes {
            return Err(Fault::Malformed);
        }
        Ok(Collection { head, size, bytes, inline: row.slice_ref(packed.0) })
    }

    /// Whether all its elements are in the head.
    pub fn is_small(&self) -> bool {
        self.bytes <= HEAD_BYTES
    }

    /// One element.
    pub fn get<T: Element>(&self, reader: &Reader, name: &str) -> Result<Option<T>> {
        if self.is_small() {
            let found = pairs(Packed(&self.inline))
                .find(|it| !it.as_ref().is_ok_and(|(own, _)| *own != name.as_bytes()));
            return found.map(|pair| decode(reader, pair?.1)).transpose();
        }
        reader.get(self.head.with_part(name.as_bytes()))?.map(|value| decode(reader, &value)).transpose()
    }

    /// Shows `visit` the elements from the name `from` on, in order, until it returns false. A tombstone is `None`.
    pub fn scan<T: Element>(
        &self,
        reader: &Reader,
        from: &str,
        mut visit: impl FnMut(&str, Option<T>) -> bool,
    ) -> Result<()> {
        self.scan_bytes(reader, from.as_bytes(), |name, value| {
            Ok(visit(text(name)?, value.map(|value| decode(reader, value)).transpose()?))
        })
    }

    /// Does as [`Collection::scan`] does, backwards from the last name that precedes `before`.
    pub fn scan_down<T: Element>(
        &self,
        reader: &Reader,
        before: Option<&str>,
        mut visit: impl FnMut(&str, Option<T>) -> bool,
    ) -> Result<()> {
        let mut visit = |name: &[u8], value: Option<&[u8]>| {
            Ok(visit(text(name)?, value.map(|value| decode(reader, value)).transpose()?))
        };
        // No text has this byte.
        let before = before.map_or(&[u8::MAX][..], str::as_bytes);
        if !self.is_small() {
            return reader.parts_down(self.head.with_part(before), visit);
        }
        for (name, value) in pairs(Packed(&self.inline)).collect::<Result<Vec<_>>>()?.into_iter().rev() {
            if name < before && !visit(name, Some(value))? {
                break;
            }
        }
        Ok(())
    }

    fn scan_bytes(
        &self,
        reader: &Reader,
        from: &[u8],
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<bool>,
    ) -> Result<()> {
        if !self.is_small() {
            return reader.parts(self.head.with_part(from), visit);
        }
        for pair in pairs(Packed(&self.inline)) {
            let (name, value) = pair?;
            if name >= from && !visit(name, Some(value))? {
                break;
            }
        }
        Ok(())
    }

    /// The stored value of each element that these deltas change, in order. `None` unless a scan is quicker than lookups.
    fn scan_for(&self, reader: &Reader, deltas: &[Delta]) -> Result<Option<Vec<Option<Bytes>>>> {
        let names = || by_element(deltas).map(name_of);
        let lookups = if self.is_small() { 0 } else { names().count() as u64 };
        if lookups < MIN_LOOKUPS_A_SCAN.max(self.size / ELEMENTS_A_LOOKUP).max(self.bytes / BYTES_A_LOOKUP) {
            return Ok(None);
        }
        let (mut wanted, mut values) = (names().peekable(), Vec::new());
        // The size leaves out tombstones, of which there may be any number.
        let mut tombstones_left = lookups * ELEMENTS_A_LOOKUP;
        self.scan_bytes(reader, name_of(deltas), |name, value| {
            while let Some(next) = wanted.next_if(|&next| next <= name) {
                values.push(value.filter(|_| next == name).map(Bytes::copy_from_slice));
            }
            tombstones_left -= u64::from(value.is_none());
            Ok(wanted.peek().is_some() && tombstones_left > 0)
        })?;
        values.resize(lookups as usize, None);
        Ok((tombstones_left > 0).then_some(values))
    }

    /// Shows `visit` each of the changes in order, and with `all` the elements between them too.
    fn changed(
        &self,
        reader: &Reader,
        changes: &[(&[u8], Option<Vec<u8>>)],
        all: bool,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let mut changes = changes.iter().peekable();
        if all {
            self.scan_bytes(reader, &[], |name, value| {
                while let Some((name, value)) = changes.next_if(|(changed, _)| *changed < name) {
                    visit(name, value.as_deref())?;
                }
                if value.is_some() && changes.peek().is_none_or(|(changed, _)| *changed != name) {
                    visit(name, value)?;
                }
                Ok(true)
            })?;
        }
        changes.try_for_each(|(name, value)| visit(name, value.as_deref()))
    }
}

/// Makes the head of a whole set or map from its elements, which it is shown in order.
#[derive(Default)]
pub struct HeadBuilder {
    size: u64,
    bytes: u64,
    inline: Vec<u8>,
}

impl HeadBuilder {
    /// Counts an element, and keeps it while all so far fit in the head.
    pub fn add<T: Element>(&mut self, name: &[u8], value: Cell) {
        self.size += 1;
        self.bytes += (name.len() + T::stored_weight(value.length() as usize)) as u64;
        if let (Cell::Inline(value), true) = (value, self.bytes <= HEAD_BYTES) {
            put_chunk(&mut self.inline, name);
            put_chunk(&mut self.inline, value);
        }
    }

    /// Writes the head, and returns whether that holds the elements. If not, each needs a part.
    pub fn write(self, head: RowKey, sink: &mut Sink) -> Result<bool> {
        let (is_small, mut row) = (self.bytes <= HEAD_BYTES, Vec::with_capacity(20 + self.inline.len()));
        put_number(&mut row, self.size);
        put_number(&mut row, self.bytes);
        row.extend_from_slice(if is_small { &self.inline } else { &[] });
        sink(head, if self.size > 0 { Cell::Inline(&row) } else { Cell::Tombstone }).map(|()| is_small)
    }
}

/// A set's head without its members' inserts.
pub fn without_inserts(head: &[u8]) -> Vec<u8> {
    let mut packed = Packed(head);
    let mut names = Vec::new();
    [packed.number(), packed.number()]
        .into_iter()
        .flatten()
        .for_each(|number| put_number(&mut names, number));
    for pair in pairs(packed) {
        // One that does not parse must differ from every sound one.
        let Ok((name, _)) = pair else { return head.to_vec() };
        put_chunk(&mut names, name);
    }
    names
}

/// Whether an older head of a set or a map holds nothing that a newer one lacks. It errs towards false.
pub fn is_within(kind: Kind, older: Cell, newer: Cell) -> bool {
    fn elements(head: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut packed = Packed(head);
        let _sizes = [packed.number(), packed.number()];
        pairs(packed).map_while(Result::ok)
    }
    let (Cell::Inline(older), Cell::Inline(newer)) = (older, newer) else { return false };
    let mut newer = elements(newer);
    // Both are in order. What a set holds for a member is only stamps.
    elements(older).all(|(name, value)| newer.any(|it| it.0 == name && (kind == Kind::Set || it.1 == value)))
}

/// Writes the rows for a key's deltas, which are in order of stamp. Returns the elements that a later
/// `horizon` would make smaller, each with that horizon.
pub fn fold<T: Element>(
    reader: &mut Reader,
    head: RowKey,
    mut deltas: Vec<Delta>,
    horizon: Time,
    sink: &mut Sink,
) -> Result<Vec<(Text, Time)>> {
    let old = Collection::load(reader, head)?;
    let (mut size, mut bytes) = (old.size, old.bytes);
    let mut inline = pairs(Packed(&old.inline));
    let mut next = inline.next().transpose()?;
    let (mut changes, mut contested) = (Vec::new(), Vec::new());
    sort_by_element(&mut deltas);
    let (mut elements, mut scanned) = (by_element(&deltas), old.scan_for(reader, &deltas)?);
    let needs_lookups = !old.is_small() && scanned.is_none();
    loop {
        if needs_lookups && changes.len().is_multiple_of(ELEMENTS_A_PREFETCH) && deltas.len() > 1 {
            let upcoming = elements.clone().take(ELEMENTS_A_PREFETCH);
            reader.prefetch(upcoming.map(|deltas| head.with_part(name_of(deltas))))?;
        }
        let Some(deltas) = elements.next() else { break };
        let name = name_of(deltas);
        while next.is_some_and(|(own, _)| own < name) {
            next = inline.next().transpose()?;
        }
        let row = match needs_lookups {
            true => reader.get(head.with_part(name))?,
            false => scanned.as_mut().and_then(|values| values[changes.len()].take()),
        };
        let before = row.as_deref().or(next.filter(|(own, _)| *own == name).map(|(_, value)| value));
        let mut after =
            deltas.iter().copied().fold(before.map(|value| decode(reader, value)).transpose()?, T::apply);
        if let Some(later) = after.as_mut().and_then(|element| element.collapse(horizon)) {
            contested.push((text(name)?.into(), later));
        }
        let after = after.map(|element| postcard::to_stdvec(&element).expect("an element serializes"));

        let weigh = |value: Option<&[u8]>| {
            value.map_or(0, |value| (name.len() + T::stored_weight(value.len())) as u64)
        };
        size = (size + u64::from(after.is_some()))
            .checked_sub(before.is_some().into())
            .ok_or(Fault::Malformed)?;
        bytes = (bytes + weigh(after.as_deref())).checked_sub(weigh(before)).ok_or(Fault::Malformed)?;
        changes.push((name, after));
    }

    let is_small = bytes <= HEAD_BYTES;
    let mut row = Vec::with_capacity(20 + if is_small { bytes + 4 * size.min(bytes) } else { 0 } as usize);
    put_number(&mut row, size);
    put_number(&mut row, bytes);
    if is_small {
        old.changed(reader, &changes, true, |name, value| {
            value.into_iter().flat_map(|value| [name, value]).for_each(|chunk| put_chunk(&mut row, chunk));
            Ok(())
        })?;
    }
    if size > 0 || old.size > 0 || head.resets {
        sink(head, if size > 0 { Cell::Inline(&row) } else { Cell::Tombstone })?;
    }
    // Elements that did not change are written again only if they move into the head or out of it.
    if !is_small || !old.is_small() {
        old.changed(reader, &changes, is_small || old.is_small(), |name, value| {
            sink(head.with_part(name), value.filter(|_| !is_small).map_or(Cell::Tombstone, Cell::Inline))
        })?;
    }
    Ok(contested)
}

/// Each element's stay in order. Very many go by the first bytes of their names, as to look at a name is a trip to memory.
fn sort_by_element(deltas: &mut [Delta]) {
    if deltas.len() < MANY_DELTAS {
        return deltas.sort_by_key(|delta| delta.op.element());
    }
    deltas.sort_by_cached_key(|delta| {
        let (name, mut start) = (name_of(&[*delta]), [0; 16]);
        start.iter_mut().zip(name).for_each(|(to, from)| *to = *from);
        (u128::from_be_bytes(start), name.len().min(start.len()), name.get(start.len()..).unwrap_or(&[]))
    });
}

/// Groups deltas that are in order of element.
fn by_element<'a, 'd>(deltas: &'a [Delta<'d>]) -> impl Iterator<Item = &'a [Delta<'d>]> + Clone {
    deltas.chunk_by(|a, b| a.op.element() == b.op.element())
}

/// The name of the element that some deltas all change.
fn name_of<'a>(deltas: &[Delta<'a>]) -> &'a [u8] {
    deltas[0].op.element().map_or(&[], |name| name.as_bytes())
}
