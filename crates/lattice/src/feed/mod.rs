//! Feeds: what an append does, and what can be known of a feed from a part of it.
//!
//! A feed is a sequence, whose newest entry is its **top**. Each append has an [`Order`]. A plain one puts its entry on
//! top. A ranked one also sorts the whole sequence, so that the greatest entry is on top. Either then drops entries from
//! the bottom until at most `keep` are left. So ranked appends commute, and a feed's declaration can change from one
//! order to the other with no migration. [`replay`] is this definition, and all else must agree with it.
//!
//! A read has an order too. A ranked one finds the greatest entries even if no ranked append has sorted the feed yet.

mod packed;
mod rank;

use std::collections::VecDeque;
use std::ops::Deref;

pub use packed::take_item;
pub use rank::{Lead, compare, unescape};
use serde::{Deserialize, Serialize};

use crate::Json;

/// A window that holds fewer entries than this grows as entries are appended.
const SMALL: u32 = 8;
/// JSON text never holds this.
const SEPARATOR: char = '\0';

/// Which entries come first in a feed, and which it keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Order {
    /// The last to be appended.
    #[default]
    Appended,
    /// The greatest, as [`compare`] has it.
    Ranked,
}

/// An op on a feed.
#[derive(Clone, Copy)]
pub struct Append<'a> {
    pub entry: &'a Json,
    pub keep: u64,
    pub order: Order,
}

/// The sequence that some appends make from nothing, bottom first. Each is an entry, its `keep` and its order.
pub fn replay<T: Ord>(appends: impl IntoIterator<Item = (T, u64, Order)>) -> VecDeque<T> {
    let (mut sequence, mut appends) = (VecDeque::new(), appends.into_iter().peekable());
    while let Some((entry, keep, order)) = appends.next() {
        sequence.push_back(entry);
        if order == Order::Ranked {
            // The next append would drop all that this one does.
            if appends.peek().is_some_and(|&(_, next, order)| order == Order::Ranked && next <= keep) {
                continue;
            }
            sequence.make_contiguous().sort();
        }
        sequence.drain(..(sequence.len() as u64).saturating_sub(keep) as usize);
    }
    sequence
}

/// A feed's size and a window on its top entries. Entries need no stamps: they are appended in
/// stamp order.
///
/// They lie end to end in one buffer. A cached feed is usually cold when it is read or appended to,
/// and an allocation for each entry would be a wait for main memory for each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Feed {
    size: u64,
    /// How many entries to hold, if the feed has that many.
    width: u32,
    /// How many are in the window, and how many older ones are still in the buffer.
    held: u32,
    stale: u32,
    shows: Shows,
    /// From the bottom, each after a separator.
    entries: String,
}

/// How large a feed is, and how much of it is held.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Window {
    pub size: u64,
    /// How many entries to hold, if the feed has that many.
    pub width: u32,
    pub held: u32,
    pub shows: Shows,
}

/// Which entries a window holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Shows {
    /// The top of the feed.
    #[default]
    Sequence,
    /// The top of a feed that is known to be sorted.
    SortedSequence,
    /// The greatest of a feed that may not be.
    Greatest,
}

impl Window {
    /// Counts one more entry, which `is_within` the window or belongs somewhere below it.
    fn count(&mut self, keep: u64, order: Order, is_within: bool) {
        self.size = keep.min(self.size + 1);
        self.held =
            (self.size.min(self.width.max(SMALL).into()) as u32).min(self.held + u32::from(is_within));
        self.shows = if order == Order::Ranked { Shows::SortedSequence } else { Shows::Sequence };
    }

    fn is_whole(&self) -> bool {
        u64::from(self.held) == self.size
    }

    /// Whether the entries that it holds are the first in this order, as they lie.
    #[inline]
    pub fn is_in(&self, order: Order) -> bool {
        self.size <= 1 || self.shows != if order == Order::Ranked { Shows::Sequence } else { Shows::Greatest }
    }

    /// Whether it holds the first `limit` entries in this order, or all that there are.
    #[inline]
    pub fn knows(&self, limit: u32, order: Order) -> bool {
        u64::from(self.held) >= self.size.min(limit.into())
            && (self.is_in(order) || limit == 0 || order == Order::Ranked && self.is_whole())
    }
}

impl Feed {
    /// A feed of `size` entries, of which `top` are the first `width`, or else all.
    pub fn new(size: u64, width: u32, shows: Shows, top: &[impl Deref<Target = str>]) -> Feed {
        debug_assert_eq!(top.len() as u64, size.min(width.into()));
        debug_assert!(
            shows == Shows::Sequence || top.is_sorted_by(|a, b| compare(a.as_bytes(), b.as_bytes()).is_ge())
        );
        Feed::with_window(Window { size, width, held: top.len() as u32, shows }, top)
    }

    /// A feed with the entries that its window holds, from the top.
    fn with_window(Window { size, width, held, shows }: Window, newest: &[impl Deref<Target = str>]) -> Feed {
        let mut entries = String::with_capacity(newest.iter().map(|entry| 1 + entry.len()).sum());
        for entry in newest.iter().rev() {
            entries.push(SEPARATOR);
            entries.push_str(entry);
        }
        Feed { size, width, held, stale: 0, shows, entries }
    }

    /// Its size, and how many entries it holds.
    pub fn window(&self) -> Window {
        Window { size: self.size, width: self.width, held: self.held, shows: self.shows }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// The entries that it holds, from the top, as JSON.
    pub fn held(&self) -> impl ExactSizeIterator<Item = &str> + Clone {
        let mut rest = self.entries.as_str();
        rest.as_bytes().rchunks(512).take(2).for_each(crate::prefetch);
        (0..self.held).map(move |_| {
            let at = memchr::memrchr(SEPARATOR as u8, rest.as_bytes()).unwrap_or(0);
            let entry = rest.get(at + 1..).unwrap_or_default();
            rest = &rest[..at];
            entry
        })
    }

    /// The first `limit` entries in an order, which its window must [know](Window::knows).
    pub fn first(&self, limit: u32, order: Order) -> Vec<&str> {
        if self.window().is_in(order) {
            return self.held().take(limit as usize).collect();
        }
        let mut all = Vec::from_iter(self.held());
        all.sort_by(|a, b| compare(b.as_bytes(), a.as_bytes()));
        all.truncate(limit as usize);
        all
    }

    /// The least of a whole feed that answers such a read.
    pub(crate) fn least(&self, limit: u32, order: Order) -> Feed {
        let is_unsorted = order == Order::Ranked && self.shows == Shows::Sequence;
        let shows = if is_unsorted { Shows::Greatest } else { self.shows };
        Feed::new(self.size, limit, shows, &self.first(limit, order))
    }

    pub(crate) fn clear(&mut self) {
        *self = Feed { width: self.width, ..Feed::default() };
    }

    /// Holds on to at least `width` entries from now on.
    pub fn widen(&mut self, width: u32) {
        self.width = self.width.max(width);
    }

    pub(crate) fn append(&mut self, Append { entry, keep, order }: Append) {
        let mut window = self.window();
        if !window.is_in(order) || self.stale > 0 && order == Order::Ranked {
            let top =
                if window.knows(window.held, order) { self.first(window.held, order) } else { Vec::new() };
            window.held = top.len() as u32;
            *self = Feed::with_window(window, &top);
        }
        let at = match order {
            Order::Appended => Some(self.entries.len()),
            Order::Ranked => self.place_of(entry),
        };
        let buffered = self.stale + self.held + u32::from(at.is_some());
        window.count(keep, order, at.is_some());
        (self.size, self.held, self.shows) = (window.size, window.held, window.shows);
        self.stale = buffered - self.held;
        if let Some(at) = at {
            if self.entries.capacity() - self.entries.len() <= entry.len() {
                self.entries.reserve_exact(1 + entry.len() + self.entries.len() / 2);
            }
            self.entries.insert_str(at, entry);
            self.entries.insert(at, SEPARATOR);
        }
        // A ranked append searches the whole buffer.
        if self.stale > self.held / 3 || self.stale > 0 && order == Order::Ranked {
            let first =
                memchr::memchr_iter(SEPARATOR as u8, self.entries.as_bytes()).nth(self.stale as usize);
            self.entries.drain(..first.unwrap_or(self.entries.len()));
            self.stale = 0;
        }
    }

    /// Where in a sorted buffer an entry belongs, unless entries that are not held may be above it.
    fn place_of(&self, entry: &str) -> Option<usize> {
        let bytes = self.entries.as_bytes();
        let (mut low, mut high) = (0, bytes.len());
        // Most entries belong on top, so that is tried first.
        let mut probe = high;
        while low < high {
            let start = memchr::memrchr(SEPARATOR as u8, &bytes[..probe]).unwrap_or(0);
            let end = memchr::memchr(SEPARATOR as u8, &bytes[probe..]).map_or(bytes.len(), |at| probe + at);
            if compare(&bytes[start + 1..end], entry.as_bytes()).is_le() {
                low = end
            } else {
                high = start
            }
            probe = low.midpoint(high) + 1;
        }
        (low > 0 || self.window().is_whole()).then_some(low)
    }

    /// Takes the other's window if that answers every read that its own does.
    pub(crate) fn absorb(&mut self, other: Feed) {
        let (width, own, offered) = (self.width.max(other.width), self.window(), other.window());
        let is_no_worse = |order| !own.knows(own.held, order) || offered.knows(own.held, order);
        if is_no_worse(Order::Appended) && is_no_worse(Order::Ranked) {
            *self = other;
        }
        self.width = width;
    }

    pub(crate) fn weight(&self) -> usize {
        size_of::<Feed>() + self.entries.capacity()
    }
}

impl PartialEq for Feed {
    fn eq(&self, other: &Feed) -> bool {
        self.size == other.size && self.held().eq(other.held())
    }
}
