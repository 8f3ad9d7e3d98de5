//! One version of one key, as it lies in the log. Once a row is published, only its second word may change.
//!
//! ```text
//! │ family │ since, flags │ lengths │ id │ [life] payload │ link to the version replaced │ link to a base │
//!      8          8            6                                     0 or 16                  0 or 16
//! ```
//!
//! The memory under a reader may be reused at any moment. So nothing here panics or runs for ever,
//! whatever the words are, and what it returns means nothing until the region's epoch is checked.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hence_causal::{Time, rules};
use hence_lattice::{Family, Items, Life, MAX_DATES};

use crate::region::{Region, SEGMENT_WORDS};

const HEAD_BYTES: usize = 22;
const HAS_PREVIOUS: u64 = 1 << 8;
const HAS_BASE: u64 = 1 << 9;
const IS_UNWATCHED: u64 = 1 << 10;
const IS_RETIRED: u64 = 1 << 11;
/// In the payload's length: the payload begins with the key's [`Life`], after a byte for the length of that.
const IS_DATED: u32 = 1 << 31;
const MAX_LIFE_BYTES: usize = 24 * (MAX_DATES + 1);
const FLAG_BITS: u32 = 12;
/// How many versions back a reader looks for its snapshot.
const MAX_VERSIONS: usize = 32;
/// No read may be larger than a frame, so no row is. A reader that is misled copies no more than this.
pub const MAX_PAYLOAD: usize = 64 << 20;

/// Some bytes of a row, in place.
#[derive(Clone, Copy, Default)]
pub struct Bytes<'a> {
    words: &'a [AtomicU64],
    start: usize,
    end: usize,
}

impl<'a> Bytes<'a> {
    #[inline]
    pub fn len(self) -> usize {
        self.end - self.start
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.start == self.end
    }

    #[inline]
    pub fn slice(self, range: Range<usize>) -> Option<Bytes<'a>> {
        let fits = range.start <= range.end && range.end <= self.len();
        fits.then(|| Bytes {
            words: self.words,
            start: self.start + range.start,
            end: self.start + range.end,
        })
    }

    /// Splits off the first `length` bytes.
    #[inline]
    pub fn take(&mut self, length: usize) -> Option<Bytes<'a>> {
        let taken = self.slice(0..length)?;
        self.start += length;
        Some(taken)
    }

    /// Splits off a number that [`Items::push_number`] wrote.
    #[inline]
    pub fn take_number(&mut self) -> Option<u64> {
        Items::read_number(|| {
            let at = self.take(1)?.start;
            Some((self.words[at / 8].load(Relaxed) >> (at % 8 * 8)) as u8)
        })
    }

    /// Splits off an item that [`Items::push`] wrote.
    #[inline]
    pub fn take_item(&mut self) -> Option<Bytes<'a>> {
        let length = self.take_number()?;
        self.take(length as usize)
    }

    /// The eight bytes from `at`, little-endian. Those past the end are zero.
    #[inline(always)]
    pub fn word_at(self, at: usize) -> u64 {
        let (left, at) = (self.len().saturating_sub(at), self.start + at);
        let load = |index: usize| self.words.get(index).map_or(0, |word| word.load(Relaxed));
        let mut word = load(at / 8) >> (at % 8 * 8);
        if at % 8 + left.min(8) > 8 {
            word |= load(at / 8 + 1) << (64 - at % 8 * 8);
        }
        if left < 8 { word & ((1 << (left * 8)) - 1) } else { word }
    }

    /// Orders as `str` does.
    #[inline]
    pub fn compare(self, other: &str) -> std::cmp::Ordering {
        let (whole, rest) = other.as_bytes().as_chunks::<8>();
        let last = rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        let words = whole.iter().map(|chunk| u64::from_le_bytes(*chunk)).chain([last]);
        for (index, theirs) in words.enumerate() {
            let ours = self.word_at(index * 8);
            if ours != theirs {
                return ours.swap_bytes().cmp(&theirs.swap_bytes());
            }
        }
        self.len().cmp(&other.len())
    }

    /// Copies them into `buffer`, and says where in it they are.
    #[inline]
    pub fn copy(self, buffer: &mut Vec<u8>) -> Range<usize> {
        self.copy_near(0, buffer)
    }

    /// Copies them into `buffer` from `at` on, and says where they end.
    pub fn copy_after(self, at: usize, buffer: &mut Vec<u8>) -> usize {
        let copied = self.copy_near(at, buffer);
        buffer.copy_within(copied, at);
        at + self.len()
    }

    /// Copies their words to `at`.
    #[inline]
    fn copy_near(self, at: usize, buffer: &mut Vec<u8>) -> Range<usize> {
        let words = &self.words[self.start / 8..self.end.div_ceil(8)];
        if buffer.len() < at + words.len() * 8 {
            buffer.resize(at + words.len() * 8, 0);
        }
        for (to, word) in buffer[at..].as_chunks_mut::<8>().0.iter_mut().zip(words) {
            *to = word.load(Relaxed).to_le_bytes();
        }
        at + self.start % 8..at + self.start % 8 + self.len()
    }

    /// A copy in `buffer`, if they are text.
    #[inline]
    pub fn text(self, buffer: &mut Vec<u8>) -> Option<&str> {
        let range = self.copy(buffer);
        simdutf8::basic::from_utf8(&buffer[range]).ok()
    }
}

/// Names a row for as long as its region lasts: its segment's serial number, and its place there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RowId(pub(crate) u64);

impl RowId {
    /// False if the row's segment had been freed by the time that this was read. Many rows could have such an id.
    #[inline]
    pub(crate) fn is_valid(self) -> bool {
        self.0 >= SEGMENT_WORDS as u64
    }
}

/// Leads from one row to another, whose segment may have been freed since.
#[derive(Clone, Copy)]
pub struct Link {
    address: u32,
    id: RowId,
}

impl Link {
    #[inline]
    fn pack(self, gap: u32, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&(u64::from(self.address) | u64::from(gap) << 32).to_le_bytes());
        bytes.extend_from_slice(&self.id.0.to_le_bytes());
    }
}

/// The version that a row replaced, which held for the snapshots before `until`.
#[derive(Clone, Copy)]
pub struct Previous {
    pub link: Link,
    pub until: Time,
}

/// All of a row but its key and its payload.
#[derive(Clone, Copy, Default)]
pub struct Head {
    pub since: Time,
    /// How many changes the key had taken with no read between, when this was written.
    pub unread_changes: u8,
    /// No relay sends the key's changes yet, so the row holds for the one snapshot `since`.
    pub is_unwatched: bool,
    pub previous: Option<Previous>,
    /// If there is one, the payload is a patch to that row's collection.
    pub base: Option<Link>,
    /// Whether [`pack_life`] has put a life before the payload.
    pub is_dated: bool,
}

/// Puts a key's life before its payload, unless it is undated. Returns [`Head::is_dated`].
pub fn pack_life(life: Life, payload: &mut Vec<u8>) -> bool {
    if !life.is_undated() {
        let buffer = &mut [0; MAX_LIFE_BYTES];
        let packed = postcard::to_slice(&life, buffer).expect("a life is a few dates and two times");
        payload.splice(..0, [packed.len() as u8].iter().chain(&*packed).copied());
    }
    !life.is_undated()
}

impl Head {
    /// Lays a whole row out in `bytes`, to a multiple of eight.
    pub fn pack(self, family: Family, id: &str, payload: &[u8], bytes: &mut Vec<u8>) {
        let gap = |previous: Previous| u32::try_from(self.since.0.checked_sub(previous.until.0)?).ok();
        let previous = self.previous.and_then(|previous| Some((previous.link, gap(previous)?)));
        let flags = previous.map_or(0, |_| HAS_PREVIOUS)
            | self.base.map_or(0, |_| HAS_BASE)
            | if self.is_unwatched { IS_UNWATCHED } else { 0 };
        bytes.clear();
        let since_and_flags = self.since.0 << FLAG_BITS | flags | u64::from(self.unread_changes);
        let mut head = [0; HEAD_BYTES];
        head[..8].copy_from_slice(&family.0.to_le_bytes());
        head[8..16].copy_from_slice(&since_and_flags.to_le_bytes());
        head[16..20].copy_from_slice(
            &(payload.len() as u32 | if self.is_dated { IS_DATED } else { 0 }).to_le_bytes(),
        );
        head[20..].copy_from_slice(&(id.len() as u16).to_le_bytes());
        bytes.extend_from_slice(&head);
        bytes.extend_from_slice(id.as_bytes());
        bytes.extend_from_slice(payload);
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        for (link, gap) in previous.into_iter().chain(self.base.map(|link| (link, 0))) {
            link.pack(gap, bytes);
        }
    }
}

/// A row in place.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub region: &'a Region,
    pub address: u32,
    pub words: &'a [AtomicU64],
    since_and_flags: u64,
    is_dated: bool,
    id_end: usize,
    payload_end: usize,
}

impl<'a> Row<'a> {
    #[inline(always)]
    pub fn at(region: &'a Region, address: u32) -> Option<Row<'a>> {
        let rest = region.log().get(address as usize..)?;
        let [_, since_and_flags, lengths] = rest.first_chunk()?;
        let (since_and_flags, lengths) = (since_and_flags.load(Relaxed), lengths.load(Relaxed));
        let id_end = HEAD_BYTES + usize::from((lengths >> 32) as u16);
        let payload_end = id_end + ((lengths as u32 & !IS_DATED) as usize).min(MAX_PAYLOAD);
        let links =
            usize::from(since_and_flags & HAS_PREVIOUS != 0) + usize::from(since_and_flags & HAS_BASE != 0);
        let words = rest.get(..payload_end.div_ceil(8) + 2 * links)?;
        Some(Row {
            region,
            address,
            words,
            since_and_flags,
            is_dated: lengths as u32 & IS_DATED != 0,
            id_end,
            payload_end,
        })
    }

    #[inline]
    pub fn family(&self) -> Family {
        Family(self.words[0].load(Relaxed))
    }

    #[inline]
    pub fn key_id(&self) -> Bytes<'a> {
        Bytes { words: self.words, start: HEAD_BYTES, end: self.id_end }
    }

    #[inline(always)]
    pub fn is(&self, family: Family, id: &str) -> bool {
        let id = id.as_bytes();
        if self.family() != family || self.id_end != HEAD_BYTES + id.len() {
            return false;
        }
        let Some((&last, &[first, second, ..])) = id.last_chunk::<8>().zip(id.first_chunk::<8>()) else {
            return self.key_id().word_at(0)
                == id.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        };
        // An id's first two bytes end the head's last word. Its last eight may overlap the whole words before them.
        let middle = id[2..].as_chunks().0.iter().zip(&self.words[3..]);
        let difference =
            middle.fold(0, |all, (ours, theirs)| all | u64::from_le_bytes(*ours) ^ theirs.load(Relaxed));
        difference == 0
            && self.words[2].load(Relaxed) >> 48 == u64::from(u16::from_le_bytes([first, second]))
            && self.key_id().word_at(id.len() - 8) == u64::from_le_bytes(last)
    }

    #[inline]
    pub fn since(&self) -> Time {
        Time(self.since_and_flags >> FLAG_BITS)
    }

    #[inline]
    pub fn payload(&self) -> Bytes<'a> {
        self.life_and_payload().1
    }

    #[inline(always)]
    fn life_and_payload(&self) -> (Option<Bytes<'a>>, Bytes<'a>) {
        let mut payload = Bytes { words: self.words, start: self.id_end, end: self.payload_end };
        let life = if self.is_dated { payload.take(1 + usize::from(payload.word_at(0) as u8)) } else { None };
        (life, payload)
    }

    pub fn life(&self) -> Life {
        let Some(packed) = self.life_and_payload().0 else { return Life::default() };
        let mut words = [[0; 8]; MAX_LIFE_BYTES / 8];
        for (word, at) in words.iter_mut().zip((1..packed.len()).step_by(8)) {
            *word = packed.word_at(at).to_le_bytes();
        }
        postcard::from_bytes(words.as_flattened()).unwrap_or_default()
    }

    /// The key's date, if it has one.
    #[inline]
    pub fn until(&self) -> Option<Time> {
        if self.is_dated { self.life().until() } else { None }
    }

    #[inline]
    pub fn is_patch(&self) -> bool {
        self.since_and_flags & HAS_BASE != 0
    }

    #[inline]
    pub fn is_unwatched(&self) -> bool {
        self.since_and_flags & IS_UNWATCHED != 0
    }

    #[inline]
    pub fn unread_changes(&self) -> u8 {
        self.since_and_flags as u8
    }

    /// Makes an unwatched row an ordinary one, which holds from `since` to the frontier.
    pub fn set_watched(&self, since: Time) {
        let flags = self.since_and_flags & ((1 << FLAG_BITS) - 1) & !IS_UNWATCHED;
        self.words[1].store(since.0 << FLAG_BITS | flags, Relaxed);
    }

    /// Whether the index no longer leads to it. That spares the cleaner a lookup, and means nothing to readers.
    pub fn is_retired(&self) -> bool {
        self.since_and_flags & IS_RETIRED != 0
    }

    pub fn set_retired(&self) {
        self.words[1].store(self.since_and_flags | IS_RETIRED, Relaxed);
    }

    #[inline]
    pub fn id(&self) -> RowId {
        id_at(self.region, self.address)
    }

    pub fn link(&self) -> Link {
        Link { address: self.address, id: self.id() }
    }

    pub fn head(&self) -> Head {
        let link = |at: usize| {
            let (first, id) = (self.words[at].load(Relaxed), RowId(self.words[at + 1].load(Relaxed)));
            (Link { address: first as u32, id }, first >> 32)
        };
        let previous = (self.since_and_flags & HAS_PREVIOUS != 0).then(|| link(self.payload_end.div_ceil(8)));
        Head {
            since: self.since(),
            unread_changes: self.unread_changes(),
            is_unwatched: self.is_unwatched(),
            is_dated: self.is_dated,
            previous: previous
                .map(|(link, gap)| Previous { link, until: Time(self.since().0.saturating_sub(gap)) }),
            base: self.is_patch().then(|| link(self.words.len() - 2).0),
        }
    }

    /// Lays out a copy of the row, with another base if one is given.
    pub fn copy_to(&self, base: Option<Link>, bytes: &mut Vec<u8>) {
        let length = 8 * (self.words.len() - base.map_or(0, |_| 2));
        Bytes { words: self.words, start: 0, end: length }.copy(bytes);
        bytes.truncate(length);
        base.into_iter().for_each(|base| base.pack(0, bytes));
    }

    /// The row that a link leads to, unless its segment has been freed.
    pub fn follow(&self, link: Link) -> Option<Row<'a>> {
        (id_at(self.region, link.address) == link.id).then(|| Row::at(self.region, link.address))?
    }

    /// The collection that this row is a patch to.
    pub fn base(&self) -> Option<Row<'a>> {
        self.follow(self.head().base?)
    }

    /// The address of the earlier version that holds for `snapshot`, if it is still there.
    #[inline(never)]
    pub fn before(region: &Region, mut address: u32, snapshot: Time) -> Option<u32> {
        for _ in 0..MAX_VERSIONS {
            let row = Row::at(region, address)?;
            if row.since() <= snapshot {
                return Some(address);
            }
            // A change joins all of a tick's ops, and the values between them were never seen here.
            let previous =
                row.head().previous.filter(|previous| snapshot < previous.until || !rules::holds(33))?;
            address = row.follow(previous.link)?.address;
        }
        None
    }
}

#[inline]
pub fn id_at(region: &Region, address: u32) -> RowId {
    let serial = region.serials()[address as usize / SEGMENT_WORDS].load(Relaxed);
    RowId(serial.wrapping_mul(SEGMENT_WORDS as u64) + u64::from(address) % SEGMENT_WORDS as u64)
}
