//! Feeds in rows: a [`Window`], and then its entries as [`Items`](hence_lattice::Items), from the top.
//!
//! To copy a long feed for each append would make a fan-out's turn long, and leave the cleaner as much again to do. So
//! its newest row is a **patch**, which has the window and only the top entries. The others are the top of its base.

use std::ops::Range;

use hence_lattice::feed::{Lead, Window, take_item};
use hence_lattice::{Change, Feed, Op, Order, Part, Selector};

use crate::payload::{Form, Located};
use crate::row::{Bytes, Row};

/// A shorter feed is copied for each change. A patch would save a few lines of memory, and cost each reader a second row.
const MIN_PATCHED_BYTES: usize = 1 << 10;
/// Each change copies the patch, and a full patch the base. For entries of half this size, the sum is least if a
/// patch grows to the square root of this times its base.
const PATCH_SCALE: usize = 64;

/// A row's window, and the entries that it has itself.
#[inline]
fn parse<'a>(row: &Row<'a>) -> Option<(Window, Bytes<'a>)> {
    let mut payload = row.payload();
    Some((Window::unpack(|| payload.take_number())?, payload))
}

/// Splits off up to `count` entries, and says how many are still lacking.
#[inline]
fn first(entries: Bytes<'_>, mut count: u32) -> Option<(Bytes<'_>, u32)> {
    let mut rest = entries;
    while count > 0 && !rest.is_empty() {
        rest.take_item()?;
        count -= 1;
    }
    Some((entries.slice(0..entries.len() - rest.len())?, count))
}

/// Finds the answer to a selector, and copies nothing.
#[inline]
pub fn locate<'a>(row: &Row<'a>, selector: &Selector) -> Option<Located<'a>> {
    let (window, entries) = parse(row)?;
    if row.is_patch() {
        // A replaced version may outlast its base, and then answers nothing.
        row.base()?;
    }
    let Selector::Newest(limit, order) = *selector else {
        return Some(Located::Plain(Part::Number(window.size as f64)));
    };
    let count = window.held.min(limit);
    Some(match () {
        _ if !window.knows(limit, order) => Located::Nowhere,
        _ if !window.is_in(order) => Located::InValue,
        _ if row.is_patch() => Located::InPatchedFeed(count),
        _ if count == window.held => Located::Text(Form::List(count as usize), entries),
        _ => Located::Text(Form::List(count as usize), first(entries, count)?.0),
    })
}

/// The lead of the greatest entry, or the least if there is none, if the row shows that at a glance.
#[inline]
pub fn lead(row: &Row) -> Option<Lead> {
    let (window, mut entries) = parse(row).filter(|(window, _)| window.is_in(Order::Ranked))?;
    if window.size == 0 || row.until().is_some() {
        return row.until().is_none().then_some(Lead::LEAST);
    }
    let top = entries.take_item()?;
    let words: [_; Lead::JSON_BYTES / 8] = std::array::from_fn(|at| top.word_at(8 * at).to_le_bytes());
    Lead::of_start(words.as_flattened().try_into().ok()?, top.len())
}

/// Copies so many of a row's entries, with its base's, into `buffer`, and says where in it they are.
pub fn copy_top(row: &Row, count: u32, buffer: &mut Vec<u8>) -> Option<Range<usize>> {
    let (window, entries) = parse(row)?;
    if !row.is_patch() && count == window.held {
        return Some(entries.copy(buffer));
    }
    let (own, lacking) = first(entries, count)?;
    if lacking == 0 {
        return Some(own.copy(buffer));
    }
    let (older, 0) = first(parse(&row.base()?)?.1, lacking)? else { return None };
    let range = own.copy(buffer);
    Some(range.start..older.copy_after(range.end, buffer))
}

pub fn unpack(row: &Row, buffer: &mut Vec<u8>) -> Option<Feed> {
    let (window, _) = parse(row)?;
    let range = copy_top(row, window.held, buffer).filter(|range| window.held as usize <= range.len())?;
    Feed::unpack(window, simdutf8::basic::from_utf8(&buffer[range]).ok()?)
}

pub fn held(row: &Row) -> usize {
    parse(row).map_or(0, |(window, _)| window.held as usize)
}

/// What it takes to write a feed again.
pub fn bytes(row: &Row) -> usize {
    row.payload().len() + row.is_patch().then(|| row.base()).flatten().map_or(0, |base| base.payload().len())
}

/// Packs a change as a patch, if the feed is long, its patch has room, and all the new entries go on top.
pub fn patch(row: &Row, change: &Change, payload: &mut Vec<u8>, buffer: &mut Vec<u8>) -> Option<()> {
    let (window, entries) = parse(row)?;
    let own = if row.is_patch() { entries } else { Bytes::default() };
    let base = bytes(row) - own.len();
    let grown = own.len() + change.ops().map(Op::weight).sum::<usize>();
    (base >= MIN_PATCHED_BYTES && grown.saturating_mul(grown) <= PATCH_SCALE * base).then_some(())?;
    let range = if row.is_patch() { own } else { first(entries, 1)?.0 }.copy(buffer);
    let (top, own) = (take_item(&mut &buffer[range.clone()]), &buffer[range][..own.len()]);
    window.pack_after(top, own, change.ops().filter_map(Op::as_append), payload)
}

/// Packs a feed whole as it is after a change, if all the new entries go on top.
pub fn append(row: &Row, change: &Change, payload: &mut Vec<u8>, buffer: &mut Vec<u8>) -> Option<()> {
    let (window, _) = parse(row)?;
    // Plain bytes are far quicker to step through than a row in place.
    let range = copy_top(row, window.held, buffer)?;
    let entries = &buffer[range];
    window.pack_after(take_item(&mut { entries }), entries, change.ops().filter_map(Op::as_append), payload)
}
