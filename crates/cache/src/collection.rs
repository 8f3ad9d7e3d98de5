//! Sets and maps in rows: sorted, so that a reader finds one element without copying the others.
//!
//! A payload has the size, a [`Sorted`] table of elements and, unless all of them are known, another of
//! the stretches that are. Rewriting a large one for each change would cost its whole length. So its
//! newest row may be a **patch**: a link to that base, the size, and the elements that have changed or
//! been learned since, with an empty text for one that is absent. A patch that grows past a fraction of
//! its base is folded into a new base.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hence_lattice::{Elements, Items, Kind, PackedMap, Part, Selector, Stretch, Text, Value};

use crate::payload::{Form, Located};
use crate::region::Region;
use crate::row::{Bytes, Row};

/// A smaller collection is rewritten for each change, and unpacked whole.
const MIN_PATCHED_BYTES: usize = 1 << 10;
const MAX_PATCH_BYTES: usize = 4 << 10;
const BASE_TO_PATCH: usize = 4;

/// Pairs of a name and a text, in order of name: their count, where each ends, and then the [`Items`].
#[derive(Clone, Copy, Default)]
struct Sorted<'a> {
    ends: Bytes<'a>,
    pairs: Bytes<'a>,
}

#[derive(Default)]
struct SortedWriter {
    ends: Vec<u8>,
    pairs: String,
}

impl SortedWriter {
    fn push(&mut self, name: &str, text: &str) {
        Items::push(&mut self.pairs, name);
        Items::push(&mut self.pairs, text);
        self.ends.extend((self.pairs.len() as u32).to_le_bytes());
    }

    fn finish(self, payload: &mut Vec<u8>) {
        push_number(payload, self.ends.len() as u64 / 4);
        payload.extend(self.ends);
        payload.extend(self.pairs.into_bytes());
    }
}

fn push_number(payload: &mut Vec<u8>, number: u64) {
    Items::write_number(number, |byte| payload.push(byte));
}

impl<'a> Sorted<'a> {
    #[inline]
    fn take(payload: &mut Bytes<'a>) -> Option<Sorted<'a>> {
        let count = payload.take_number()? as usize;
        let mut sorted = Sorted { ends: payload.take(count.checked_mul(4)?)?, pairs: Bytes::default() };
        sorted.pairs = payload.take(sorted.start_of(count))?;
        Some(sorted)
    }

    #[inline]
    fn len(&self) -> usize {
        self.ends.len() / 4
    }

    #[inline]
    fn start_of(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.ends.word_at(4 * before) as u32 as usize)
    }

    #[inline]
    fn bytes(&self, range: Range<usize>) -> Option<Bytes<'a>> {
        self.pairs.slice(self.start_of(range.start)..self.start_of(range.end))
    }

    fn pair(&self, index: usize) -> Option<(Bytes<'a>, Bytes<'a>)> {
        let mut pair = self.bytes(index..index + 1)?;
        Some((pair.take_item()?, pair.take_item()?))
    }

    /// How many names are at or before `name`.
    fn count_through(&self, name: &str) -> Option<usize> {
        let mut range = 0..self.len();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            match self.pair(middle)?.0.compare(name).is_le() {
                true => range.start = middle + 1,
                false => range.end = middle,
            }
        }
        Some(range.start)
    }

    /// How many names are before this one, or with `None` in all.
    fn count_before(&self, before: Option<&str>) -> Option<usize> {
        let Some(name) = before else { return Some(self.len()) };
        self.count_through(name)?.checked_sub(self.get(name)?.is_some().into())
    }

    /// The last pair whose name is at or before `name`, if there is one.
    fn floor(&self, name: &str) -> Option<Option<(Bytes<'a>, Bytes<'a>)>> {
        self.count_through(name)?.checked_sub(1).map_or(Some(None), |index| self.pair(index).map(Some))
    }

    fn get(&self, name: &str) -> Option<Option<Bytes<'a>>> {
        Some(self.floor(name)?.filter(|(found, _)| found.compare(name).is_eq()).map(|(_, text)| text))
    }

    /// The places of up to `limit` pairs that follow `after`.
    #[inline]
    fn page(&self, after: Option<&str>, limit: usize) -> Option<Range<usize>> {
        let first = after.map_or(Some(0), |after| self.count_through(after))?;
        Some(first..self.len().min(first + limit))
    }

    fn copy<'b>(
        &self,
        range: Range<usize>,
        buffer: &'b mut Vec<u8>,
    ) -> Option<impl Iterator<Item = (&'b str, &'b str)> + use<'b>> {
        Some(Items::new(self.bytes(range.clone())?.text(buffer)?, 2 * range.len()).pairs())
    }

    fn copy_all<'b>(
        &self,
        buffer: &'b mut Vec<u8>,
    ) -> Option<impl Iterator<Item = (&'b str, &'b str)> + use<'b>> {
        self.copy(0..self.len(), buffer)
    }
}

/// A set or a map in place, with its patch if it has one.
pub struct Collection<'a> {
    kind: Kind,
    size: Option<u64>,
    elements: Sorted<'a>,
    /// From each stretch's start to its end, which is marked so as not to be empty. `None` if all is known.
    known: Option<Sorted<'a>>,
    patch: Sorted<'a>,
    base_bytes: usize,
}

/// Appends the payload of a set or a map.
pub fn pack(value: &Value, payload: &mut Vec<u8>) {
    fn pack<T>(elements: &Elements<T>, payload: &mut Vec<u8>) {
        if elements.known().is_none() && elements.size() == Some(0) {
            return;
        }
        push_number(payload, elements.size().map_or(0, |size| size + 1));
        let mut table = SortedWriter::default();
        elements.page(None, u32::MAX).for_each(|(name, text)| table.push(name, text));
        table.finish(payload);
        if let Some(known) = elements.known() {
            let mut table = SortedWriter::default();
            for Stretch { start, end } in known {
                table.push(start, &end.as_ref().map_or_else(String::new, |end| format!("<{end}")));
            }
            table.finish(payload);
        }
    }
    match value {
        Value::Set(set) => pack(set, payload),
        Value::Map(map) => pack(map, payload),
        _ => unreachable!("it is a collection"),
    }
}

/// Finds the answer to a selector in the row at `address`. It is kept out of line, so that the reads
/// of other kinds can hold their rows in registers.
#[inline(never)]
pub fn locate<'a>(region: &'a Region, address: u32, selector: &Selector) -> Option<Located<'a>> {
    Collection::of(&Row::at(region, address)?)?.locate(selector)
}

fn stretch(start: &str, end: &str) -> Stretch {
    Stretch { start: start.into(), end: end.strip_prefix('<').map(Text::from) }
}

impl<'a> Collection<'a> {
    #[inline]
    pub fn of(row: &Row<'a>) -> Option<Collection<'a>> {
        if !row.is_patch() {
            return Collection::parse(row.family().kind(), row.payload());
        }
        let patch = Collection::parse(row.family().kind(), row.payload())?;
        let base = Collection::parse(patch.kind, row.base()?.payload())?;
        Some(Collection { size: patch.size, patch: patch.elements, ..base })
    }

    #[inline]
    fn parse(kind: Kind, mut payload: Bytes<'a>) -> Option<Collection<'a>> {
        let (none, base_bytes) = (Sorted::default(), payload.len());
        if payload.is_empty() {
            return Some(Collection {
                kind,
                size: Some(0),
                elements: none,
                known: None,
                patch: none,
                base_bytes,
            });
        }
        let (size, elements) = (payload.take_number()?.checked_sub(1), Sorted::take(&mut payload)?);
        let known = if payload.is_empty() { None } else { Some(Sorted::take(&mut payload)?) };
        Some(Collection { kind, size, elements, known, patch: none, base_bytes })
    }

    pub fn size(&self) -> Option<u64> {
        self.size
    }

    /// Whether some of it is not known, and so reads may add to it without end.
    pub fn is_partial(&self) -> bool {
        self.known.is_some()
    }

    /// Whether a change to it is worth a patch.
    pub fn is_large(&self) -> bool {
        self.base_bytes >= MIN_PATCHED_BYTES
    }

    pub fn base_bytes(&self) -> usize {
        self.base_bytes
    }

    /// A name's text, which is empty if it is absent. The inner `None` is for a name that is not known.
    fn element(&self, name: &str) -> Option<Option<Bytes<'a>>> {
        if let Some(text) = self.patch.get(name)?.or(self.elements.get(name)?) {
            return Some(Some(text));
        }
        let Some(known) = &self.known else { return Some(Some(Bytes::default())) };
        let is_within = |end: Bytes| end.slice(1..end.len()).is_none_or(|end| end.compare(name).is_gt());
        Some(known.floor(name)?.is_some_and(|(_, end)| is_within(end)).then(Bytes::default))
    }

    #[inline]
    fn locate(&self, selector: &Selector) -> Option<Located<'a>> {
        let form = if self.kind == Kind::Set { Form::Members } else { Form::Entries };
        Some(match selector {
            Selector::Element(name) => match self.element(name)? {
                None => Located::Nowhere,
                Some(text) if self.kind == Kind::Set => Located::Plain(Part::Boolean(!text.is_empty())),
                Some(text) if text.is_empty() => Located::Plain(Part::Absent),
                Some(json) => Located::Text(Form::Json, json),
            },
            Selector::Page { after, limit }
                if (self.is_partial() || self.patch.len() > 0)
                    && !self.base_has_page(after.as_deref(), *limit)? =>
            {
                Located::InValue
            }
            Selector::Page { after, limit } => {
                let page = self.elements.page(after.as_deref(), *limit as usize)?;
                Located::Text(form(2 * page.len()), self.elements.bytes(page)?)
            }
            Selector::PageDown { before, limit } => {
                match self.page_down_in_base(before.as_deref(), *limit)? {
                    Some(page) => Located::Reversed(form(2 * page.len()), self.elements.bytes(page)?),
                    None => Located::InValue,
                }
            }
            _ => self.size.map_or(Located::Nowhere, |size| Located::Plain(Part::Number(size as f64))),
        })
    }

    /// Whether the base knows all of a page, and the patch changes nothing in it.
    fn base_has_page(&self, after: Option<&str>, limit: u32) -> Option<bool> {
        let base = Collection { patch: Sorted::default(), ..*self };
        let Some((page, Stretch { end, .. })) = base.page(after, limit, &mut Vec::new())? else {
            return Some(false);
        };
        let is_within = |table: Sorted, index: Option<usize>| match index {
            Some(index) => {
                table.pair(index).map(|(name, _)| end.as_ref().is_none_or(|end| name.compare(end).is_lt()))
            }
            None => Some(false),
        };
        let is_known =
            end.is_none() || page.len() == limit as usize && is_within(self.elements, page.last())?;
        Some(is_known && !is_within(self.patch, self.patch.page(after, 1)?.next())?)
    }

    /// The places of a page in reverse order. The inner `None` is for one that the base does not know, or that the patch changes.
    fn page_down_in_base(&self, before: Option<&str>, limit: u32) -> Option<Option<Range<usize>>> {
        let buffer = &mut Vec::new();
        let base = Collection { patch: Sorted::default(), ..*self };
        let Some((Range { end, .. }, known)) = base.page_down(before, limit, buffer)?.filter(|_| limit > 0)
        else {
            return Some(None);
        };
        let page = end.saturating_sub(limit as usize)..end;
        // A page that is not full depends on all names below it.
        let lowest =
            if page.len() == limit as usize { self.elements.pair(page.start)?.0.text(buffer)? } else { "" };
        let is_patched = match self.patch.count_before(before)?.checked_sub(1) {
            Some(last) => self.patch.pair(last)?.0.compare(lowest).is_ge(),
            None => false,
        };
        Some((lowest >= known.start.as_str() && !is_patched).then_some(page))
    }

    /// All that is known of it, or of a large one at least what is known of that which `selectors` ask for.
    pub fn unpack(&self, selectors: Option<&[Selector]>, buffer: &mut Vec<u8>) -> Option<Value> {
        let selectors = selectors.filter(|_| self.is_large());
        Some(match self.kind {
            Kind::Set => Value::Set(Arc::new(self.excerpt(selectors, buffer)?)),
            _ => Value::Map(Arc::new(self.excerpt(selectors, buffer)?)),
        })
    }

    fn excerpt<T>(&self, selectors: Option<&[Selector]>, buffer: &mut Vec<u8>) -> Option<Elements<T>> {
        let present = |text: &str| (!text.is_empty()).then(|| text.into());
        let (mut held, mut known) = (PackedMap::default(), Some(Vec::new()));
        let mut needs_patch = selectors.is_none();
        if selectors.is_none() {
            held = self.elements.copy_all(buffer)?.collect();
            known = match &self.known {
                Some(known) => {
                    Some(known.copy_all(buffer)?.map(|(start, end)| stretch(start, end)).collect())
                }
                None => None,
            };
        }
        for selector in selectors.unwrap_or_default() {
            match selector {
                // A change names an element once for each of its ops.
                Selector::Element(name) if held.get(name).is_none() => {
                    let Some(text) = self.element(name)? else { continue };
                    held.put(name, present(text.text(buffer)?));
                    known.as_mut()?.push(Stretch::only(name));
                }
                Selector::Page { after: start, limit } | Selector::PageDown { before: start, limit } => {
                    let find =
                        if let Selector::Page { .. } = selector { Self::page } else { Self::page_down };
                    let Some((page, stretch)) = find(self, start.as_deref(), *limit, buffer)? else {
                        continue;
                    };
                    let found = self.elements.copy(page, buffer)?.filter(|(name, _)| stretch.contains(name));
                    held.append(found.collect());
                    known.as_mut()?.push(stretch);
                    needs_patch = true;
                }
                _ => {}
            }
        }
        for (name, text) in self.patch.copy(0..if needs_patch { self.patch.len() } else { 0 }, buffer)? {
            known.iter_mut().for_each(|known| known.push(Stretch::only(name)));
            held.put(name, present(text));
        }
        Some(Elements::within(held, known, self.size))
    }

    /// Enough of the base for a page, whatever the patch removes, and the stretch that this covers.
    /// The inner `None` is for a page whose start is not known.
    fn page(
        &self,
        after: Option<&str>,
        limit: u32,
        buffer: &mut Vec<u8>,
    ) -> Option<Option<(Range<usize>, Stretch)>> {
        let mut wanted = Stretch::after(after);
        if let Some(known) = &self.known {
            let Some((_, end)) = known.floor(&wanted.start)? else { return Some(None) };
            wanted.end = stretch("", end.text(buffer)?).end;
            if !wanted.ends_after(&wanted.start) {
                return Some(None);
            }
        }
        let page = self.elements.page(after, limit as usize + self.patch.len())?;
        if page.end < self.elements.len() {
            let next = self.elements.pair(page.end)?.0.text(buffer)?;
            wanted.end = if wanted.ends_after(next) { Some(next.into()) } else { wanted.end };
        }
        Some(Some((page, wanted)))
    }

    /// Does as [`Collection::page`] does, for a page in reverse order.
    fn page_down(
        &self,
        before: Option<&str>,
        limit: u32,
        buffer: &mut Vec<u8>,
    ) -> Option<Option<(Range<usize>, Stretch)>> {
        let mut wanted = Stretch::before(before);
        if let Some(known) = &self.known {
            let Some(last) = known.count_before(before)?.checked_sub(1) else { return Some(None) };
            let known = known.copy(last..last + 1, buffer)?.map(|(start, end)| stretch(start, end)).next()?;
            if !known.reaches(before) {
                return Some(None);
            }
            wanted.start = known.start;
        }
        let end = self.elements.count_before(before)?;
        let page = end.saturating_sub(1 + limit as usize + self.patch.len())..end;
        if page.start > 0 {
            wanted.start = wanted.start.max(self.elements.pair(page.start)?.0.text(buffer)?.into());
        }
        Some(Some((page, wanted)))
    }

    /// Packs this one's patch with a new size, and with those of `names` that `value` knows.
    /// Returns false, and packs nothing, if the whole collection should be written again instead.
    pub fn pack_patch<'n>(
        &self,
        value: &Value,
        size: Option<u64>,
        names: impl Iterator<Item = &'n str>,
        payload: &mut Vec<u8>,
        buffer: &mut Vec<u8>,
    ) -> bool {
        fn text<'e, T>(elements: &'e Elements<T>, name: &str) -> Option<&'e str> {
            elements.knows(name).then(|| elements.get(name).unwrap_or_default())
        }
        let text = |name| match value {
            Value::Set(set) => text(set, name),
            Value::Map(map) => text(map, name),
            _ => None,
        };
        let newer: BTreeMap<_, _> = names.filter_map(|name| Some((name, text(name)?))).collect();
        let (mut newer, mut table) = (newer.iter().peekable(), SortedWriter::default());
        for (name, text) in self.patch.copy_all(buffer).expect("the writer's own rows are whole") {
            let mut is_replaced = false;
            while let Some((new, text)) = newer.next_if(|(new, _)| **new <= name) {
                table.push(new, text);
                is_replaced = *new == name;
            }
            if !is_replaced {
                table.push(name, text);
            }
        }
        newer.for_each(|(name, text)| table.push(name, text));
        let fits = table.pairs.len() <= MAX_PATCH_BYTES.min(self.base_bytes / BASE_TO_PATCH);
        if fits {
            push_number(payload, size.map_or(0, |size| size + 1));
            table.finish(payload);
        }
        fits
    }
}

/// The size of a set or a map, if that is known.
pub fn size(value: &Value) -> Option<u64> {
    match value {
        Value::Set(set) => set.size(),
        Value::Map(map) => map.size(),
        _ => None,
    }
}

/// The one name that a set or a map knows of, if a read of one element is all that it holds.
pub fn only_name(value: &Value) -> Option<&str> {
    let known = match value {
        Value::Set(set) => set.known()?,
        Value::Map(map) => map.known()?,
        _ => return None,
    };
    matches!(known, [only] if *only == Stretch::only(&only.start)).then(|| known[0].start.as_str())
}
