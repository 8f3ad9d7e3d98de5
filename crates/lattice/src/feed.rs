use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Json;

/// A window that holds fewer entries than this grows as entries are appended.
const SMALL: usize = 8;

/// A feed's size and a window on its newest entries. Entries need no stamps: they are appended in
/// stamp order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    size: u64,
    /// How many entries to hold, if the feed has that many.
    width: u32,
    /// Newest first.
    window: VecDeque<Json>,
}

impl Feed {
    /// A feed of `size` entries, of which `newest` are the newest `width`, or else all.
    pub fn new(size: u64, width: u32, newest: Vec<Json>) -> Feed {
        debug_assert_eq!(newest.len() as u64, size.min(width.into()));
        Feed { size, width, window: newest.into() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Newest first.
    pub fn newest(&self, limit: u32) -> impl ExactSizeIterator<Item = &Json> + Clone {
        self.window.iter().take(limit as usize)
    }

    pub fn knows_newest(&self, limit: u32) -> bool {
        self.window.len() as u64 >= self.size.min(limit.into())
    }

    /// Holds on to at least `width` entries from now on.
    pub fn widen(&mut self, width: u32) {
        self.width = self.width.max(width);
    }

    pub fn append(&mut self, entry: &Json, keep: u64) {
        self.size = keep.min(self.size + 1);
        let room = (self.width as usize).max(SMALL).min(self.size as usize);
        self.window.truncate(room.saturating_sub(1));
        if room > 0 {
            self.window.push_front(entry.clone());
        }
    }

    pub(crate) fn absorb(&mut self, other: Feed) {
        self.widen(other.width);
        if other.window.len() > self.window.len() {
            self.window = other.window;
        }
    }
}
