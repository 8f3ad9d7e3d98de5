//! A feed as a cache holds it: the numbers of its [`Window`], and then its entries as [`Items`], from the top.

use super::{Append, Feed, Order, Shows, Window, compare};
use crate::Items;

impl Window {
    /// Reads the numbers that a packed feed begins with.
    #[inline]
    pub fn unpack(mut number: impl FnMut() -> Option<u64>) -> Option<Window> {
        let (size, width, held) = (number()?, number()?, number()?);
        let shows = *[Shows::Sequence, Shows::SortedSequence, Shows::Greatest].get(width as usize % 4)?;
        Some(Window { size, width: (width / 4) as u32, held: held.try_into().ok()?, shows })
    }

    fn pack(self, out: &mut Vec<u8>) {
        for number in [self.size, 4 * u64::from(self.width) + self.shows as u64, self.held.into()] {
            Items::write_number(number, |byte| out.push(byte));
        }
    }

    /// Packs what some appends make of this window and its packed `entries`, without taking the older ones apart. Those may
    /// be only its first few, or none. It writes nothing if an entry does not belong above the `top` one.
    pub fn pack_after<'a>(
        mut self,
        top: Option<&[u8]>,
        entries: &[u8],
        appends: impl DoubleEndedIterator<Item = Append<'a>> + Clone,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let (mut top, mut added) = (top, 0);
        for Append { entry, keep, order } in appends.clone() {
            let is_on_top = match order {
                Order::Appended => self.shows != Shows::Greatest,
                Order::Ranked if self.held == 0 => self.size == 0,
                Order::Ranked => self.shows != Shows::Sequence && compare(entry.as_bytes(), top?).is_ge(),
            };
            is_on_top.then_some(())?;
            self.count(keep, order, true);
            (top, added) = (Some(entry.as_bytes()), self.held.min(added + 1));
        }
        let mut dropped = entries;
        (added..self.held).try_for_each(|_| take_item(&mut dropped).map(drop));
        self.pack(out);
        appends.rev().take(added as usize).for_each(|append| put_item(out, append.entry));
        out.extend_from_slice(&entries[..entries.len() - dropped.len()]);
        Some(())
    }
}

impl Feed {
    pub fn pack(&self, out: &mut Vec<u8>) {
        self.window().pack(out);
        self.held().for_each(|entry| put_item(out, entry));
    }

    /// The feed of a window and its packed entries, unless they are too few.
    pub fn unpack(window: Window, entries: &str) -> Option<Feed> {
        let entries = Vec::from_iter(Items::new(entries, window.held as usize));
        (entries.len() == window.held as usize).then(|| Feed::with_window(window, &entries))
    }
}

fn put_item(out: &mut Vec<u8>, entry: &str) {
    Items::write_number(entry.len() as u64, |byte| out.push(byte));
    out.extend_from_slice(entry.as_bytes());
}

/// Splits off the first of some packed entries.
#[inline]
pub fn take_item<'a>(items: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = Items::read_number(|| items.split_off_first().copied())?;
    items.split_off(..length as usize)
}
