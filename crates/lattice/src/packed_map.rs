//! An ordered map from names to texts, which costs little more than a copy to send, receive or drop.
//!
//! A set or a map may have 250,000 elements in one read, and passes through threads that all apps share. So its
//! pairs lie end to end in a **base**, which is also its form in a message. Changes are kept beside that, as in a
//! piece table: the runs of the base that are gone, and a tree of what has been put since.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Range};
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Items, Json, Text};

/// A new base has room for pairs of the size of its first, up to this.
const MAX_RESERVED_A_PAIR: usize = 32;

/// Names and texts in turn, as [`Items`], in order of name.
#[derive(Clone, Default)]
struct Base {
    items: String,
    /// Where each pair begins.
    starts: Vec<u32>,
}

impl Base {
    /// `None` unless `items` are whole pairs, in order.
    fn index(items: String) -> Option<Base> {
        let (mut rest, mut starts, mut last) = (Items::new(&items, usize::MAX), Vec::new(), None);
        while rest.bytes() > 0 {
            starts.push(u32::try_from(items.len() - rest.bytes()).ok()?);
            let (name, _) = (rest.next()?, rest.next()?);
            (last.replace(name) < Some(name)).then_some(())?;
        }
        Some(Base { items, starts })
    }

    fn push(&mut self, name: &str, text: &str) {
        self.starts.push(u32::try_from(self.items.len()).expect("no read is that large"));
        Items::push(&mut self.items, name);
        Items::push(&mut self.items, text);
    }

    fn pairs(&self, places: Range<usize>) -> impl Iterator<Item = (&str, &str)> {
        let start = self.starts.get(places.start).map_or(self.items.len(), |&start| start as usize);
        Items::new(&self.items[start..], 2 * places.len()).pairs()
    }

    /// How many names are at or before `name`.
    fn count_through(&self, name: &str) -> usize {
        self.count_while(|own| own <= name)
    }

    fn count_while(&self, is_early: impl Fn(&str) -> bool) -> usize {
        let name_at = |start: u32| Items::new(&self.items[start as usize..], 1).next();
        self.starts.partition_point(|&start| name_at(start).is_none_or(&is_early))
    }
}

/// See the [module](self).
#[derive(Clone, Default)]
pub struct PackedMap {
    base: Arc<Base>,
    /// The runs of places in the base that no longer count, from start to end. No two touch.
    gone: BTreeMap<usize, usize>,
    /// How many pairs those are, and about how many bytes.
    gone_pairs: usize,
    gone_bytes: usize,
    /// No name here still counts in the base.
    added: BTreeMap<Text, Json>,
}

impl PackedMap {
    pub(crate) fn len(&self) -> usize {
        self.base.starts.len() - self.gone_pairs + self.added.len()
    }

    /// The end of the last run that is gone and begins at or before `place`.
    fn gone_until(&self, place: usize) -> usize {
        self.gone.range(..=place).next_back().map_or(0, |(_, &end)| end)
    }

    fn find_in_base(&self, name: &str) -> Option<(usize, &str)> {
        let place = self.base.count_through(name).checked_sub(1)?;
        let (found, text) = self.base.pairs(place..place + 1).next()?;
        (found == name && self.gone_until(place) <= place).then_some((place, text))
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.added.get(name).map(|text| &**text).or_else(|| Some(self.find_in_base(name)?.1))
    }

    /// The pairs of the base that still count, from `place` on.
    fn base_from(&self, place: usize) -> impl Iterator<Item = (&str, &str)> {
        let (mut next, count) = (place.max(self.gone_until(place)), self.base.starts.len());
        let gone = self.gone.range(next..).map(|(&start, &end)| (start, end)).chain([(count, count)]);
        gone.flat_map(move |(start, end)| self.base.pairs(std::mem::replace(&mut next, end)..start))
    }

    /// The pairs that follow `after`, in order.
    pub(crate) fn after(&self, after: Option<&str>) -> impl Iterator<Item = (&str, &str)> + use<'_> {
        let mut base = self.base_from(after.map_or(0, |name| self.base.count_through(name))).peekable();
        let added =
            self.added.range::<str, _>((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let mut added = added.map(|(name, text)| (name.as_str(), &**text)).peekable();
        std::iter::from_fn(move || {
            added.next_if(|(name, _)| base.peek().is_none_or(|(next, _)| name < next)).or_else(|| base.next())
        })
    }

    /// The pairs that precede `before`, from the last to the first.
    pub(crate) fn before(&self, before: Option<&str>) -> impl Iterator<Item = (&str, &str)> + use<'_> {
        let mut next = before.map_or(self.base.starts.len(), |name| self.base.count_while(|own| own < name));
        let gone = self.gone.range(..next).rev().map(|(&start, &end)| (start, end)).chain([(0, 0)]);
        let places = gone.flat_map(move |(start, end)| (end..std::mem::replace(&mut next, start)).rev());
        let mut base = places.flat_map(|place| self.base.pairs(place..place + 1)).peekable();
        let added =
            self.added.range::<str, _>((Bound::Unbounded, before.map_or(Bound::Unbounded, Bound::Excluded)));
        let mut added = added.rev().map(|(name, text)| (name.as_str(), &**text)).peekable();
        std::iter::from_fn(move || {
            added.next_if(|(name, _)| base.peek().is_none_or(|(next, _)| name > next)).or_else(|| base.next())
        })
    }

    /// Gives a name a text, or takes it away.
    pub fn put(&mut self, name: &str, text: Option<Json>) {
        if let Some((place, old)) = self.find_in_base(name) {
            self.gone_bytes += name.len() + old.len() + 2;
            self.gone_pairs += 1;
            let before = self.gone.range(..place).next_back().filter(|&(_, &end)| end == place);
            let start = before.map_or(place, |(&start, _)| start);
            let end = self.gone.remove(&(place + 1)).unwrap_or(place + 1);
            self.gone.insert(start, end);
        }
        match text {
            Some(text) => self.added.insert(name.into(), text),
            None => self.added.remove(name),
        };
        if 2 * self.gone_bytes > self.base.items.len() {
            let rest = self.base_from(0).collect();
            *self = PackedMap { added: std::mem::take(&mut self.added), ..rest };
        }
    }

    /// Adds another's pairs, which must agree with these where both have a name. It takes time for the fewer.
    pub fn append(&mut self, mut other: PackedMap) {
        if other.len() > self.len() {
            std::mem::swap(self, &mut other);
        }
        other.base_from(0).for_each(|(name, text)| self.put(name, Some(text.into())));
        other.added.into_iter().for_each(|(name, text)| self.put(&name, Some(text)));
    }

    /// Roughly the bytes that it holds on the heap.
    pub(crate) fn weight(&self) -> usize {
        let added: usize = self.added.iter().map(|(name, text)| 96 + name.len() + text.len()).sum();
        let trees = [self.added.len(), self.gone.len()].iter().filter(|&&count| count > 0).count();
        let base = size_of::<Base>() + self.base.items.capacity() + 4 * self.base.starts.capacity();
        base + 512 * trees + added + 32 * self.gone.len()
    }
}

/// Pairs that come in order of name go into the base.
impl<N: AsRef<str>, T: std::ops::Deref<Target = str>> FromIterator<(N, T)> for PackedMap {
    fn from_iter<I: IntoIterator<Item = (N, T)>>(pairs: I) -> PackedMap {
        let (mut pairs, mut base, mut last) = (pairs.into_iter().peekable(), Base::default(), None::<N>);
        let (count, _) = pairs.size_hint();
        let first_bytes = pairs.peek().map_or(0, |(name, text)| 2 + name.as_ref().len() + text.len());
        base.starts.reserve_exact(count);
        base.items.reserve_exact(count * first_bytes.min(MAX_RESERVED_A_PAIR));
        while let Some((name, text)) =
            pairs.next_if(|(name, _)| last.as_ref().is_none_or(|last| last.as_ref() < name.as_ref()))
        {
            base.push(name.as_ref(), &text);
            last = Some(name);
        }
        let mut map = PackedMap { base: Arc::new(base), ..PackedMap::default() };
        pairs.for_each(|(name, text)| map.put(name.as_ref(), Some((*text).into())));
        map
    }
}

impl PartialEq for PackedMap {
    fn eq(&self, other: &PackedMap) -> bool {
        self.after(None).eq(other.after(None))
    }
}

impl fmt::Debug for PackedMap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.after(None)).finish()
    }
}

impl Serialize for PackedMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.gone.is_empty() && self.added.is_empty() {
            serializer.serialize_str(&self.base.items)
        } else {
            PackedMap::from_iter(self.after(None)).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for PackedMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PackedMap, D::Error> {
        static EMPTY: LazyLock<Arc<Base>> = LazyLock::new(Arc::default);
        let items = String::deserialize(deserializer)?;
        let base = if items.is_empty() { Some(EMPTY.clone()) } else { Base::index(items).map(Arc::new) };
        let base = base.ok_or_else(|| de::Error::custom("elements are cut short or out of order"))?;
        Ok(PackedMap { base, gone: BTreeMap::new(), gone_pairs: 0, gone_bytes: 0, added: BTreeMap::new() })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_behaves_as_a_tree_does(
            first in prop::collection::vec(("[a-dé]{0,2}", "[xy]{0,80}"), 0..40),
            is_sorted: bool,
            puts in prop::collection::vec(("[a-dé]{0,2}", prop::option::of("[xy]{0,3}")), 0..60),
        ) {
            let mut tree = BTreeMap::from_iter(first.clone());
            let mut map = if is_sorted { PackedMap::from_iter(tree.clone()) } else { PackedMap::from_iter(first) };
            for (name, text) in puts {
                map.put(&name, text.as_deref().map(Json::from));
                match text {
                    Some(text) => tree.insert(name.clone(), text),
                    None => tree.remove(&name),
                };
                for name in tree.keys().chain([&name]) {
                    prop_assert_eq!(map.get(name), tree.get(name).map(String::as_str));
                    let rest = tree.iter().filter(|(other, _)| *other > name);
                    prop_assert!(map.after(Some(name)).eq(rest.map(|(name, text)| (&**name, &**text))));
                    let rest = tree.iter().rev().filter(|(other, _)| *other < name);
                    prop_assert!(map.before(Some(name)).eq(rest.map(|(name, text)| (&**name, &**text))));
                }
                let received: PackedMap = postcard::from_bytes(&postcard::to_stdvec(&map).unwrap()).unwrap();
                prop_assert_eq!((map.len(), &received), (tree.len(), &PackedMap::from_iter(tree.clone())));
            }
        }
    }

    #[test]
    fn only_whole_pairs_in_order_are_received() {
        let is_taken = |items: &str| Base::index(items.into()).is_some();
        assert!(is_taken("") && is_taken("\0\0\x01a\x01x"));
        assert!(
            !["\x01a", "\x01a\x02x", "\x01a\0\x01a\0", "\x01b\0\x01a\0", "\x01é"].into_iter().any(is_taken)
        );
    }
}
