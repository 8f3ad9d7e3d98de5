use std::marker::PhantomData;

use hence_causal::Stamp;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Adds, Items, Json, PackedMap, Selector, Text};

/// What a set or a map has under a name. It is kept as text, which is never empty.
pub trait Element {
    fn into_text(self) -> Json;
    fn from_text(text: &str) -> Self;
}

impl Element for Json {
    fn into_text(self) -> Json {
        self
    }

    fn from_text(text: &str) -> Json {
        text.into()
    }
}

impl Element for Adds {
    fn into_text(self) -> Json {
        let mut text = SmallVec::<[u8; 32]>::new();
        self.stamps().iter().for_each(|stamp| Items::write_number(stamp.0, |byte| text.push(byte)));
        str::from_utf8(&text).expect("numbers are written in ASCII").into()
    }

    fn from_text(text: &str) -> Adds {
        let mut bytes = text.bytes();
        std::iter::from_fn(|| Items::read_number(|| bytes.next())).map(Stamp).collect()
    }
}

/// What is known of a set or a map: all of a small one, or some stretches of a large one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Elements<T> {
    /// Every element that exists within the known stretches.
    held: PackedMap,
    /// In order and not touching. `None` when everything is known.
    known: Option<Vec<Stretch>>,
    size: Option<u64>,
    #[serde(skip)]
    kind: PhantomData<T>,
}

/// The names from `start` up to but not including `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub start: Text,
    pub end: Option<Text>,
}

impl Stretch {
    /// The stretch that holds only this name.
    pub fn only(name: &str) -> Stretch {
        Stretch { start: name.into(), end: Some(successor(name)) }
    }

    /// The stretch of all names that follow `after`.
    pub fn after(after: Option<&str>) -> Stretch {
        Stretch { start: after.map_or_else(Text::default, successor), end: None }
    }

    /// The stretch of all names that precede `before`.
    pub fn before(before: Option<&str>) -> Stretch {
        Stretch { start: Text::default(), end: before.map(Text::from) }
    }

    /// Whether it has the names that come just before this one, or with `None` the last.
    pub fn reaches(&self, before: Option<&str>) -> bool {
        let Some(before) = before else { return self.end.is_none() };
        self.start.as_str() < before && self.end.as_ref().is_none_or(|end| before <= end.as_str())
    }

    pub fn contains(&self, name: &str) -> bool {
        self.start.as_str() <= name && self.ends_after(name)
    }

    /// Whether `name` is before its end.
    pub fn ends_after(&self, name: &str) -> bool {
        self.end.as_ref().is_none_or(|end| name < end.as_str())
    }
}

/// The first name after this one.
fn successor(name: &str) -> Text {
    Text::from(name) + "\0"
}

/// Puts stretches in order, and makes one of those that touch.
fn join(known: &mut Vec<Stretch>) {
    known.sort_by(|a, b| a.start.cmp(&b.start));
    known.dedup_by(|next, kept| {
        let touches = kept.end.as_ref().is_none_or(|end| next.start <= *end);
        if touches {
            kept.end = kept.end.take().zip(next.end.take()).map(|(a, b)| a.max(b));
        }
        touches
    });
}

fn pack<T: Element>(elements: impl IntoIterator<Item = (Text, T)>) -> PackedMap {
    elements.into_iter().map(|(name, element)| (name, element.into_text())).collect()
}

impl<T: Element> Elements<T> {
    /// A whole collection.
    pub fn all(elements: impl IntoIterator<Item = (Text, T)>) -> Self {
        let held = pack(elements);
        let size = held.len() as u64;
        Elements::within(held, None, Some(size))
    }

    /// Nothing but the size.
    pub fn sized(size: u64) -> Self {
        Elements::within(PackedMap::default(), Some(Vec::new()), Some(size))
    }

    /// One element, or its absence.
    pub fn one(name: &str, element: Option<T>) -> Self {
        let held = pack(element.map(|element| (name.into(), element)));
        Elements::within(held, Some(vec![Stretch::only(name)]), None)
    }

    /// The elements that follow `after`, in order, and whether they are the last.
    pub fn stretch(after: Option<&str>, elements: Vec<(Text, T)>, to_the_end: bool) -> Self {
        let start = after.map_or_else(Text::default, successor);
        let end = elements.last().map_or_else(|| start.clone(), |(name, _)| successor(name));
        let stretch = Stretch { start, end: (!to_the_end).then_some(end) };
        Elements::within(pack(elements), Some(vec![stretch]), None)
    }

    /// The elements that precede `before`, from the last on, and whether they are all of those.
    pub fn stretch_down(before: Option<&str>, elements: Vec<(Text, T)>, to_the_start: bool) -> Self {
        let start = if to_the_start { Some(Text::default()) } else { elements.last().map(|it| it.0.clone()) };
        let stretch = start.map(|start| Stretch { start, ..Stretch::before(before) });
        Elements::within(pack(elements.into_iter().rev()), Some(Vec::from_iter(stretch)), None)
    }

    /// The least of a whole collection that answers `selector`.
    pub(crate) fn least(&self, selector: &Selector) -> Self {
        let copy = |(name, text): (&str, &str)| (Text::from(name), T::from_text(text));
        let is_short = |page: &[(Text, T)]| Some(page.len() as u32) < selector.page_length();
        match selector {
            Selector::Element(name) => Elements::one(name, self.element(name)),
            Selector::Page { after, limit } => {
                let page = Vec::from_iter(self.page(after.as_deref(), *limit).map(copy));
                let to_the_end = is_short(&page);
                Elements::stretch(after.as_deref(), page, to_the_end)
            }
            Selector::PageDown { before, limit } => {
                let page = Vec::from_iter(self.page_down(before.as_deref(), *limit).map(copy));
                let to_the_start = is_short(&page);
                Elements::stretch_down(before.as_deref(), page, to_the_start)
            }
            _ => Elements::sized(self.held.len() as u64),
        }
    }

    /// A copy of one element.
    pub fn element(&self, name: &str) -> Option<T> {
        self.get(name).map(T::from_text)
    }

    /// Replaces an element with what `change` makes of it. A change to one that is not known may
    /// or may not alter the size, so that is forgotten.
    pub(crate) fn update(&mut self, name: &Text, change: impl FnOnce(Option<T>) -> Option<T>) {
        if !self.knows(name) {
            self.size = None;
            return;
        }
        let before = self.held.len() as u64;
        self.held.put(name, change(self.element(name)).map(T::into_text));
        self.size = self.size.map(|size| size + self.held.len() as u64 - before);
    }
}

impl<T> Elements<T> {
    /// All the elements within some stretches, which may overlap and be in any order, or with `None`
    /// all that there are.
    pub fn within(held: PackedMap, mut known: Option<Vec<Stretch>>, size: Option<u64>) -> Self {
        known.iter_mut().for_each(join);
        Elements { held, known, size, kind: PhantomData }
    }

    /// The stretches that are known, in order, or `None` if everything is.
    pub fn known(&self) -> Option<&[Stretch]> {
        self.known.as_deref()
    }

    pub fn size(&self) -> Option<u64> {
        self.size
    }

    /// One element's text.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.held.get(name)
    }

    /// The names that follow `after`, with their elements' texts.
    pub fn page(&self, after: Option<&str>, limit: u32) -> impl Iterator<Item = (&str, &str)> + use<'_, T> {
        self.held.after(after).take(limit as usize)
    }

    /// The names that precede `before`, from the last on, with their elements' texts.
    pub fn page_down(
        &self,
        before: Option<&str>,
        limit: u32,
    ) -> impl Iterator<Item = (&str, &str)> + use<'_, T> {
        self.held.before(before).take(limit as usize)
    }

    pub fn knows_page_down(&self, before: Option<&str>, limit: u32) -> bool {
        if self.known.is_none() || limit == 0 || before == Some("") {
            return true;
        }
        self.known_down_to(before).is_some_and(|start| {
            let last = || self.page_down(before, limit).nth(limit as usize - 1);
            start.is_empty() || last().is_some_and(|(name, _)| name >= start.as_str())
        })
    }

    /// The start of the known stretch that [reaches](Stretch::reaches) `before`, if there is one.
    pub(crate) fn known_down_to(&self, before: Option<&str>) -> Option<&Text> {
        let known = self.known.as_ref()?;
        let begun = known.partition_point(|it| before.is_none_or(|before| it.start.as_str() < before));
        known[..begun].last().filter(|stretch| stretch.reaches(before)).map(|stretch| &stretch.start)
    }

    pub fn knows(&self, name: &str) -> bool {
        self.known.is_none() || self.stretch_at(name).is_some()
    }

    pub fn knows_page(&self, after: Option<&str>, limit: u32) -> bool {
        if self.known.is_none() || limit == 0 {
            return true;
        }
        self.stretch_at(&after.map_or_else(Text::default, successor)).is_some_and(|stretch| {
            let last = || self.page(after, limit).nth(limit as usize - 1);
            stretch.end.is_none() || last().is_some_and(|(name, _)| stretch.ends_after(name))
        })
    }

    /// The end of the known stretch that follows `after`, if there is one and it ends.
    pub(crate) fn first_unknown(&self, after: Option<&str>) -> Option<&Text> {
        self.stretch_at(&after.map_or_else(Text::default, successor))?.end.as_ref()
    }

    fn stretch_at(&self, name: &str) -> Option<&Stretch> {
        let known = self.known.as_ref()?;
        let begun = &known[..known.partition_point(|stretch| stretch.start.as_str() <= name)];
        begun.last().filter(|stretch| stretch.ends_after(name))
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        let Some(known) = &mut self.known else { return };
        let Some(stretches) = other.known else { return *self = other };
        self.held.append(other.held);
        self.size = self.size.or(other.size);
        let [Stretch { start, end }] = &stretches[..] else {
            known.extend(stretches);
            return join(known);
        };
        // A loop of misses adds them one by one, so only the neighbours are looked at.
        let first = known.partition_point(|own| own.start <= *start).saturating_sub(1);
        let is_near = |own: &Stretch| end.as_ref().is_none_or(|end| own.start <= *end);
        let near = first..first + known[first..].partition_point(is_near);
        let mut joined = Vec::from_iter(known[near.clone()].iter().cloned().chain(stretches));
        join(&mut joined);
        known.splice(near, joined);
    }

    /// A copy of the elements and pages that `parts` ask for, which it must know. It has no size, and leaves out the
    /// names that `other` knows, so it is fit only to be absorbed by that.
    pub fn news_for(&self, other: &Self, parts: &[Selector]) -> Self {
        let (mut pairs, mut known) = (Vec::new(), Vec::new());
        for part in parts {
            match part {
                Selector::Element(name) => {
                    pairs.extend(self.get(name).map(|text| (name.as_str(), text)));
                    known.push(Stretch::only(name));
                }
                Selector::Page { after, limit: limit @ 1.. } => {
                    let first = pairs.len();
                    pairs.extend(self.page(after.as_deref(), *limit));
                    let end = pairs.get(first + *limit as usize - 1).map(|(last, _)| successor(last));
                    known.push(Stretch { end, ..Stretch::after(after.as_deref()) });
                }
                Selector::PageDown { before, limit: limit @ 1.. } => {
                    let first = pairs.len();
                    pairs.extend(self.page_down(before.as_deref(), *limit));
                    let start = pairs.get(first + *limit as usize - 1).map_or("", |(last, _)| last).into();
                    known.push(Stretch { start, end: before.clone() });
                    pairs[first..].reverse();
                }
                _ => {}
            }
        }
        Elements::within(
            pairs.into_iter().filter(|(name, _)| !other.knows(name)).collect(),
            Some(known),
            None,
        )
    }

    /// How many elements it holds.
    pub fn count_held(&self) -> usize {
        self.held.len()
    }

    pub fn set_size(&mut self, size: u64) {
        self.size = Some(size);
    }

    pub(crate) fn weight(&self) -> usize {
        if self.size == Some(0) {
            return 0;
        }
        size_of::<Self>()
            + self.held.weight()
            + self.known.as_ref().map_or(0, Vec::len) * size_of::<Stretch>()
    }
}
