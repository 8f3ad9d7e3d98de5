//! Sets and maps. The head holds the size, and also the elements while they are few. Past that each
//! element is a row, so that a change or a lookup costs the same at any size.

use causal::Time;
use lattice::{Adds, Elements, Json, Op, Text, Value};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::pack::{Packed, Rest, put_chunk, put_number, text};
use super::{Delta, Prefix, malformed};
use crate::engine::{Batch, Bytes, Result, Rows};

/// The most that a head holds, counting names and values.
const HEAD_BYTES: u64 = 4096;
/// One insert's stamp.
const ADDS_BYTES: usize = 10;

/// What a set holds for a member, or a map for a field.
pub trait Element: Serialize + DeserializeOwned {
    /// What one of its own ops makes of it.
    fn apply(held: Option<Self>, delta: Delta) -> Option<Self>;

    fn value(elements: Elements<Self>) -> Value;

    fn weight(&self) -> usize;

    /// What it counts for in a head, given its encoded length. That must be alike on all replicas.
    fn stored_weight(length: usize) -> usize {
        length
    }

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

fn decode<T: Element>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| malformed())
}

fn pairs(mut packed: Packed<'_>) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || Some((packed.next()?, packed.next()?)))
}

/// A set or a map as the rows have it.
pub struct Collection<'a> {
    rows: &'a dyn Rows,
    prefix: &'a Prefix,
    pub size: u64,
    bytes: u64,
    /// Names and values in turn. Empty if the elements have rows of their own.
    inline: Rest,
}

impl<'a> Collection<'a> {
    pub fn load(rows: &'a dyn Rows, prefix: &'a Prefix) -> Result<Collection<'a>> {
        let Some(head) = rows.get(&prefix.0)? else {
            return Ok(Collection { rows, prefix, size: 0, bytes: 0, inline: Rest::default() });
        };
        let mut packed = Packed(&head);
        let (size, bytes) = (packed.number()?, packed.number()?);
        // Every element weighs something.
        if size > bytes {
            return Err(malformed());
        }
        Ok(Collection { rows, prefix, size, bytes, inline: Rest::of(&head, packed) })
    }

    pub fn is_small(&self) -> bool {
        self.bytes <= HEAD_BYTES
    }

    pub fn get<T: Element>(&self, name: &str) -> Result<Option<T>> {
        if self.is_small() {
            let found = pairs(self.inline.packed()).find(|(own, _)| *own == name.as_bytes());
            return found.map(|(_, value)| decode(value)).transpose();
        }
        self.rows.get(&self.prefix.part(name.as_bytes()))?.map(|value| decode(&value)).transpose()
    }

    /// Shows `visit` the elements after `after`, in order, until it returns false.
    pub fn scan<T: Element>(
        &self,
        after: Option<&str>,
        mut visit: impl FnMut(&str, T) -> bool,
    ) -> Result<()> {
        self.scan_bytes(after.map(str::as_bytes), |name, value| Ok(visit(text(name)?, decode(value)?)))
    }

    fn scan_bytes(
        &self,
        after: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool>,
    ) -> Result<()> {
        if self.is_small() {
            for (name, value) in pairs(self.inline.packed()).filter(|&(name, _)| Some(name) > after) {
                if !visit(name, value)? {
                    break;
                }
            }
            return Ok(());
        }
        let mut from = self.prefix.part(after.unwrap_or_default());
        from.extend(after.map(|_| 0));
        for row in self.rows.scan(&from, &self.prefix.end()) {
            let (key, value) = row?;
            if !visit(&key[self.prefix.0.len() + 1..], &value)? {
                break;
            }
        }
        Ok(())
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
    pairs(packed).for_each(|(name, _)| put_chunk(&mut names, name));
    names
}

/// Returns the elements that a later `horizon` would make smaller, each with that horizon.
pub fn fold<T: Element>(
    rows: &dyn Rows,
    prefix: &Prefix,
    mut deltas: Vec<Delta>,
    horizon: Time,
    batch: &mut Batch,
) -> Result<Vec<(Text, Time)>> {
    let old = Collection::load(rows, prefix)?;
    let (mut size, mut bytes) = (old.size, old.bytes);
    let mut inline = pairs(old.inline.packed()).peekable();
    let (mut changes, mut contested) = (Vec::new(), Vec::new());
    deltas.sort_by_key(|delta| delta.op.element());
    for deltas in deltas.chunk_by(|a, b| a.op.element() == b.op.element()) {
        let name = deltas[0].op.element().map_or(&[][..], |name| name.as_bytes());
        while inline.next_if(|(own, _)| *own < name).is_some() {}
        let row = if old.is_small() { None } else { rows.get(&prefix.part(name))? };
        let before = row.as_deref().or(inline.next_if(|(own, _)| *own == name).map(|(_, value)| value));
        let mut after = deltas.iter().copied().fold(before.map(decode).transpose()?, T::apply);
        if let Some(later) = after.as_mut().and_then(|element| element.collapse(horizon)) {
            contested.push((text(name)?.into(), later));
        }
        let after = after.map(|element| postcard::to_stdvec(&element).expect("an element serializes"));

        let weigh = |value: Option<&[u8]>| {
            value.map_or(0, |value| (name.len() + T::stored_weight(value.len())) as u64)
        };
        size =
            (size + u64::from(after.is_some())).checked_sub(before.is_some().into()).ok_or_else(malformed)?;
        bytes = (bytes + weigh(after.as_deref())).checked_sub(weigh(before)).ok_or_else(malformed)?;
        changes.push((name, after));
    }

    let small = bytes <= HEAD_BYTES;
    let mut head = Vec::with_capacity(20 + if small { bytes + 4 * size } else { 0 } as usize);
    put_number(&mut head, size);
    put_number(&mut head, bytes);
    let head_at = batch.len();
    batch.push((prefix.head(), None));
    let mut put = |name: &[u8], value: Option<&[u8]>| {
        if let (true, Some(value)) = (small, value) {
            put_chunk(&mut head, name);
            put_chunk(&mut head, value);
        }
        let row = value.filter(|_| !small);
        if row.is_some() || !old.is_small() {
            batch.push((prefix.part(name)[..].into(), row.map(Bytes::from)));
        }
    };
    // Elements that did not change are written again only if they are in the head, or move.
    let mut changes = changes.iter().peekable();
    if small || old.is_small() {
        old.scan_bytes(None, |name, value| {
            while let Some((name, value)) = changes.next_if(|(changed, _)| *changed < name) {
                put(name, value.as_deref());
            }
            if changes.peek().is_none_or(|(changed, _)| *changed != name) {
                put(name, Some(value));
            }
            Ok(true)
        })?;
    }
    changes.for_each(|(name, value)| put(name, value.as_deref()));
    batch[head_at].1 = (size > 0).then(|| head.into());
    Ok(contested)
}
