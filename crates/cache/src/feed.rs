//! Feeds in rows: a [`Window`], and then its entries as [`Items`], newest first.
//!
//! Most feeds that a fan-out reaches are appended to several times for each read, and to copy one each time would be
//! most of a cache's work. So the newest row of such a feed is a **patch**: the window, the number of entries that it
//! has itself, its base's length, and those entries. The window's other entries are the newest of its base.

use std::ops::Range;

use hence_lattice::{Change, Feed, Items, Op, Part, Selector, Window};

use crate::payload::{Form, Located};
use crate::row::{Bytes, Row};

/// A shorter feed is copied for each change.
const MIN_PATCHED_BYTES: usize = 256;
/// Each change copies the patch, and a full patch the base. For entries of half this size, the sum is least if a
/// patch grows to the square root of this times its base.
const PATCH_SCALE: usize = 64;

/// A feed in place.
pub struct FeedRow<'a> {
    row: Row<'a>,
    window: Window,
    /// The row's own entries, and how many they are.
    entries: Bytes<'a>,
    count: u32,
    /// The length of its base's entries, or else of its own. An append thus need not touch the base.
    base_bytes: usize,
}

/// Appends the payload of a whole feed.
pub fn pack(feed: &Feed, payload: &mut Vec<u8>) {
    pack_start(feed.window(), None, feed.newest(u32::MAX), payload);
}

fn pack_start<'a>(
    window: Window,
    patch: Option<[u64; 2]>,
    newest: impl Iterator<Item = &'a str>,
    payload: &mut Vec<u8>,
) {
    let mut text = String::from_utf8(std::mem::take(payload)).expect("a payload starts empty");
    for number in
        [window.size, window.width.into(), window.held.into()].into_iter().chain(patch.into_iter().flatten())
    {
        Items::push_number(&mut text, number);
    }
    newest.for_each(|entry| Items::push(&mut text, entry));
    *payload = text.into_bytes();
}

#[inline]
fn take_window(payload: &mut Bytes) -> Option<Window> {
    Some(Window {
        size: payload.take_number()?,
        width: payload.take_number()? as u32,
        held: payload.take_number()? as u32,
    })
}

/// Finds the answer to a selector, and copies nothing.
#[inline]
pub fn locate<'a>(row: &Row<'a>, selector: &Selector) -> Option<Located<'a>> {
    if row.is_patch() {
        // A replaced version may outlast its base, and then answers nothing.
        row.base()?;
    }
    let mut entries = row.payload();
    let window = take_window(&mut entries)?;
    Some(match *selector {
        Selector::Newest(limit) if !window.knows_newest(limit) => Located::Nowhere,
        Selector::Newest(limit) if row.is_patch() => Located::InPatchedFeed(window.held.min(limit)),
        Selector::Newest(limit) if limit >= window.held => {
            Located::Text(Form::List(window.held as usize), entries)
        }
        Selector::Newest(limit) => Located::Text(Form::List(limit as usize), first(entries, limit)?),
        _ => Located::Plain(Part::Number(window.size as f64)),
    })
}

/// The first `count` of some entries.
#[inline]
fn first(entries: Bytes<'_>, count: u32) -> Option<Bytes<'_>> {
    let mut rest = entries;
    (0..count).try_for_each(|_| rest.take_item().map(drop))?;
    entries.slice(0..entries.len() - rest.len())
}

/// Appends those. Plain bytes are far quicker to step through than a row in place, unless
/// most of the copy would be in vain.
fn push_first(mut entries: Bytes, count: u32, bytes: &mut Vec<u8>) -> Option<()> {
    if entries.len() > MIN_PATCHED_BYTES * count as usize {
        entries = first(entries, count)?;
    }
    let start = bytes.len();
    entries.push_to(bytes);
    let mut rest = &bytes[start..];
    for _ in 0..count {
        let length = Items::read_number(|| rest.split_off_first().copied())?;
        rest = rest.get(length as usize..)?;
    }
    bytes.truncate(bytes.len() - rest.len());
    Some(())
}

impl<'a> FeedRow<'a> {
    pub fn of(&row: &Row<'a>) -> Option<FeedRow<'a>> {
        let mut entries = row.payload();
        let window = take_window(&mut entries)?;
        let (count, base_bytes) = match row.is_patch() {
            true => (entries.take_number()? as u32, entries.take_number()? as usize),
            false => (window.held, entries.len()),
        };
        Some(FeedRow { row, window, entries, count, base_bytes })
    }

    fn push_newest(&self, count: u32, bytes: &mut Vec<u8>) -> Option<()> {
        push_first(self.entries, count.min(self.count), bytes)?;
        if count > self.count {
            let mut older = self.row.base()?.payload();
            take_window(&mut older)?;
            push_first(older, count - self.count, bytes)?;
        }
        Some(())
    }

    /// Copies so many of its entries into `buffer`, and says where in it they are.
    pub fn copy_newest(&self, count: u32, buffer: &mut Vec<u8>) -> Option<Range<usize>> {
        buffer.clear();
        self.push_newest(count, buffer).map(|()| 0..buffer.len())
    }

    pub fn unpack(&self, buffer: &mut Vec<u8>) -> Option<Feed> {
        self.copy_newest(self.window.held, buffer)?;
        let text = simdutf8::basic::from_utf8(buffer).ok()?;
        let entries: Vec<&str> = Items::new(text, self.window.held as usize).collect();
        (entries.len() == self.window.held as usize).then(|| Feed::with_window(self.window, &entries))
    }

    /// About how much it takes to copy.
    pub fn bytes(&self) -> usize {
        self.base_bytes + if self.row.is_patch() { self.entries.len() } else { 0 }
    }

    /// Whether its patch, or else a new one, has room for a change.
    pub fn can_patch(&self, change: &Change) -> bool {
        let base = self.base_bytes;
        let patch = self.bytes() - base + change.ops().map(Op::weight).sum::<usize>();
        base >= MIN_PATCHED_BYTES && patch.saturating_mul(patch) <= PATCH_SCALE * base
    }

    /// Packs it as it is after a change, whole or as a patch, without taking its older entries apart.
    pub fn append(&self, change: &Change, is_patch: bool, payload: &mut Vec<u8>) -> Option<()> {
        let appends = change.ops().filter_map(|op| match op {
            Op::Append { entry, keep } => Some((&**entry, *keep)),
            _ => None,
        });
        let mut window = self.window;
        let added = (appends.clone().map(|(_, keep)| window.append(keep)).count() as u32).min(window.held);
        let patched = if self.row.is_patch() { self.count } else { 0 };
        let kept = (window.held - added).min(if is_patch { patched } else { u32::MAX });
        let newest = appends.rev().take(added as usize).map(|(entry, _)| entry);
        pack_start(
            window,
            is_patch.then_some([(added + kept).into(), self.base_bytes as u64]),
            newest,
            payload,
        );
        self.push_newest(kept, payload)
    }
}
