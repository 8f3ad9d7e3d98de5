//! What a read returns: the part of a value that its selector asks for, borrowed and flat.

use crate::{Kind, Selector, Value};

/// The answer to one [`Selector`].
#[derive(Clone, Debug, PartialEq)]
pub enum Part<'a> {
    /// A register, max or field that has no value.
    Absent,
    /// A counter, a max or a size.
    Number(f64),
    /// Whether a member is in a set.
    Boolean(bool),
    /// A register or a field.
    Json(&'a str),
    /// A feed's entries, newest first, or a key's versions, as JSON.
    List(Items<'a>),
    /// A page of a set. Each member is followed by an item that readers skip.
    Members(Items<'a>),
    /// A page of a map. Each field is followed by its JSON.
    Entries(Items<'a>),
}

impl<'a> Part<'a> {
    /// The answer for a key that holds nothing.
    #[cold]
    pub fn of_empty(kind: Kind, selector: &Selector, buffer: &'a mut String) -> Part<'a> {
        static EMPTY: std::sync::LazyLock<[Value; 7]> =
            std::sync::LazyLock::new(|| Kind::ALL.map(Value::empty));
        EMPTY[kind as usize].part(selector, buffer)
    }

    fn members<'b>(buffer: &'a mut String, page: impl Iterator<Item = (&'b str, &'b str)>) -> Part<'a> {
        Part::Members(Items::collect(buffer, page.flat_map(|(member, _)| [member, ""])))
    }

    fn entries<'b>(buffer: &'a mut String, page: impl Iterator<Item = (&'b str, &'b str)>) -> Part<'a> {
        Part::Entries(Items::collect(buffer, page.flat_map(|(field, json)| [field, json])))
    }
}

/// Strings that lie end to end, each after its length.
///
/// Lengths are written in ASCII bytes, six bits to each, so that the whole is one `str` and is
/// checked to be UTF-8 once.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Items<'a> {
    rest: &'a str,
    count: usize,
}

/// Set in each byte of a number but its last.
const MORE: u8 = 0x40;

impl<'a> Items<'a> {
    /// The first `count` items of `text`, which [`Items::push`] wrote.
    #[inline]
    pub fn new(text: &'a str, count: usize) -> Items<'a> {
        Items { rest: text, count }
    }

    /// Appends one item.
    #[inline]
    pub fn push(text: &mut String, item: &str) {
        Items::push_number(text, item.len() as u64);
        text.push_str(item);
    }

    /// Appends a number in the form that lengths have.
    #[inline]
    pub fn push_number(text: &mut String, number: u64) {
        Items::write_number(number, |byte| text.push(byte.into()));
    }

    #[inline]
    pub fn write_number(mut number: u64, mut put: impl FnMut(u8)) {
        while number >= u64::from(MORE) {
            put(number as u8 & (MORE - 1) | MORE);
            number >>= 6;
        }
        put(number as u8);
    }

    /// Reads what [`Items::push_number`] wrote, from a source of bytes.
    #[inline(always)]
    pub fn read_number(mut next: impl FnMut() -> Option<u8>) -> Option<u64> {
        let (mut number, mut shift) = (0, 0);
        while shift < u64::BITS {
            let byte = next()?;
            number |= u64::from(byte & (MORE - 1)) << shift;
            if byte & MORE == 0 {
                return Some(number);
            }
            shift += 6;
        }
        None
    }

    /// The items two at a time.
    pub fn pairs(mut self) -> impl ExactSizeIterator<Item = (&'a str, &'a str)> {
        (0..self.count / 2).map(move |_| (self.next().unwrap_or_default(), self.next().unwrap_or_default()))
    }

    /// The bytes that the items take, with their lengths.
    pub fn bytes(&self) -> usize {
        self.rest.len()
    }

    fn collect<'b>(buffer: &'a mut String, items: impl Iterator<Item = &'b str>) -> Items<'a> {
        buffer.clear();
        let count = items.map(|item| Items::push(buffer, item)).count();
        Items::new(buffer, count)
    }
}

impl<'a> Iterator for Items<'a> {
    type Item = &'a str;

    #[inline]
    fn next(&mut self) -> Option<&'a str> {
        self.count = self.count.checked_sub(1)?;
        let mut bytes = self.rest.bytes();
        let length = Items::read_number(|| bytes.next())? as usize;
        let item;
        (item, self.rest) = self.rest.get(self.rest.len() - bytes.len()..)?.split_at_checked(length)?;
        Some(item)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.count, Some(self.count))
    }
}

impl ExactSizeIterator for Items<'_> {}

impl Value {
    /// The answer to a selector that this value [answers](Value::answers), whatever its date. Lists are laid out in `buffer`.
    pub fn part<'a>(&'a self, selector: &Selector, buffer: &'a mut String) -> Part<'a> {
        debug_assert!(self.answers(selector));
        let size = |size: Option<u64>| size.map_or(Part::Absent, |size| Part::Number(size as f64));
        match (self, selector) {
            (Value::Dated(dated), _) => dated.0.part(selector, buffer),
            (Value::Register(json), _) => json.as_deref().map_or(Part::Absent, Part::Json),
            (Value::Counter(count), _) => Part::Number(count.to_number()),
            (Value::Max(number), _) => number.map_or(Part::Absent, Part::Number),
            (Value::Versions(versions), _) => {
                Part::List(Items::collect(buffer, versions.values().map(|json| &**json)))
            }
            (Value::Feed(feed), Selector::Newest(limit, order)) => {
                Part::List(Items::collect(buffer, feed.first(*limit, *order).into_iter()))
            }
            (Value::Feed(feed), _) => size(Some(feed.size())),
            (Value::Set(set), Selector::Element(member)) => Part::Boolean(set.get(member).is_some()),
            (Value::Set(set), Selector::Page { after, limit }) => {
                Part::members(buffer, set.page(after.as_deref(), *limit))
            }
            (Value::Set(set), Selector::PageDown { before, limit }) => {
                Part::members(buffer, set.page_down(before.as_deref(), *limit))
            }
            (Value::Set(set), _) => size(set.size()),
            (Value::Map(map), Selector::Element(field)) => map.get(field).map_or(Part::Absent, Part::Json),
            (Value::Map(map), Selector::Page { after, limit }) => {
                Part::entries(buffer, map.page(after.as_deref(), *limit))
            }
            (Value::Map(map), Selector::PageDown { before, limit }) => {
                Part::entries(buffer, map.page_down(before.as_deref(), *limit))
            }
            (Value::Map(map), _) => size(map.size()),
        }
    }
}
