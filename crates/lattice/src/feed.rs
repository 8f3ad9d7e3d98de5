use serde::{Deserialize, Serialize};

/// A window that holds fewer entries than this grows as entries are appended.
const SMALL: u32 = 8;
/// JSON text never holds this.
const SEPARATOR: char = '\0';

/// A feed's size and a window on its newest entries. Entries need no stamps: they are appended in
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
    /// Oldest first, each after a separator.
    entries: String,
}

/// How large a feed is, and how much of it is held.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Window {
    pub size: u64,
    /// How many entries to hold, if the feed has that many.
    pub width: u32,
    pub held: u32,
}

impl Window {
    /// Counts one more entry, of a feed that keeps `keep`.
    pub fn append(&mut self, keep: u64) {
        self.size = keep.min(self.size + 1);
        self.held = (self.size.min(self.width.max(SMALL).into()) as u32).min(self.held + 1);
    }

    /// Whether it holds the newest `limit` entries, or all that there are.
    pub fn knows_newest(&self, limit: u32) -> bool {
        u64::from(self.held) >= self.size.min(limit.into())
    }
}

impl Feed {
    /// A feed of `size` entries, of which `newest` are the newest `width`, or else all.
    pub fn new(size: u64, width: u32, newest: &[impl std::ops::Deref<Target = str>]) -> Feed {
        debug_assert_eq!(newest.len() as u64, size.min(width.into()));
        Feed::with_window(Window { size, width, held: newest.len() as u32 }, newest)
    }

    /// A feed with the entries that its window holds, newest first.
    pub fn with_window(
        Window { size, width, held }: Window,
        newest: &[impl std::ops::Deref<Target = str>],
    ) -> Feed {
        let mut entries = String::with_capacity(newest.iter().map(|entry| 1 + entry.len()).sum());
        for entry in newest.iter().rev() {
            entries.push(SEPARATOR);
            entries.push_str(entry);
        }
        Feed { size, width, held, stale: 0, entries }
    }

    /// Its size, and how many entries it holds.
    pub fn window(&self) -> Window {
        Window { size: self.size, width: self.width, held: self.held }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// As JSON, newest first.
    pub fn newest(&self, limit: u32) -> impl ExactSizeIterator<Item = &str> + Clone {
        let mut rest = self.entries.as_str();
        rest.as_bytes().rchunks(512).take(2).for_each(crate::prefetch);
        (0..self.held.min(limit)).map(move |_| {
            let at = memchr::memrchr(SEPARATOR as u8, rest.as_bytes()).unwrap_or(0);
            let entry = rest.get(at + 1..).unwrap_or_default();
            rest = &rest[..at];
            entry
        })
    }

    pub fn knows_newest(&self, limit: u32) -> bool {
        self.window().knows_newest(limit)
    }

    /// Holds on to at least `width` entries from now on.
    pub fn widen(&mut self, width: u32) {
        self.width = self.width.max(width);
    }

    pub fn append(&mut self, entry: &str, keep: u64) {
        let (mut window, buffered) = (self.window(), self.stale + self.held + 1);
        window.append(keep);
        (self.size, self.held) = (window.size, window.held);
        self.stale = buffered - self.held;
        if self.entries.capacity() - self.entries.len() <= entry.len() {
            self.entries.reserve_exact(1 + entry.len() + self.entries.len() / 2);
        }
        self.entries.push(SEPARATOR);
        self.entries.push_str(entry);
        if self.stale > self.held / 3 {
            let first =
                memchr::memchr_iter(SEPARATOR as u8, self.entries.as_bytes()).nth(self.stale as usize);
            self.entries.drain(..first.unwrap_or(self.entries.len()));
            self.stale = 0;
        }
    }

    pub(crate) fn absorb(&mut self, other: Feed) {
        let width = self.width.max(other.width);
        if other.held > self.held {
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
        self.size == other.size && self.newest(u32::MAX).eq(other.newest(u32::MAX))
    }
}
