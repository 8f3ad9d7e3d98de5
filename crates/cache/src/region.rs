//! One app's share of a cache, as it lies in memory, and how an executor is handed it.
//!
//! ```text
//! rows   │ header │ segment table │ index, at each of its sizes │ log: segments of rows │ feeds' tops │
//! hints  │ a byte for each slot of the index │ the families that are wanted in the tops │
//! memos  │ whatever executors keep of the results of memos │
//! ```
//!
//! The files are sparse. Their layout is the same for a cache of any size, so a change of size
//! needs nobody to map them again. Executors cannot write the rows.

use std::collections::BTreeMap;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU64, fence};
use std::sync::{Arc, Mutex, Weak};

use hence_causal::{LISTED_LEDGERS, Reached, Time};
use hence_lattice::Text;
use rustix::net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};

use crate::memory::{self, Mapping};
use crate::{huge_pages, index, tops};

// Places and sizes are in words of eight bytes. The words that change often have a line each.
const SEED: usize = 0;
const SECRET: usize = 1;
const LAST_SEGMENT: usize = 2;
const MEMO_BYTES: usize = 3;
const TOP_BUCKETS: usize = 4;
const EPOCH: usize = 8;
const FRONTIER: usize = 16;
/// Its frontier, and then a word for each listed ledger.
const REACHED: usize = 17;
const LEVELS: usize = 24;
const _: () = assert!(REACHED + (LISTED_LEDGERS as usize) < LEVELS);
const SEGMENT_TABLE: usize = 512;
const INDEX: usize = (2 << 20) / 8;
const LOG: usize = INDEX + index::WORDS;
const LOG_WORDS: usize = 1 << 32;

pub const SEGMENT_WORDS: usize = (256 << 10) / 8;
pub const SEGMENTS: usize = LOG_WORDS / SEGMENT_WORDS;

const TOPS: usize = (LOG + LOG_WORDS).next_multiple_of(memory::HUGE_PAGE / 8);
const ROWS_BYTES: usize = (TOPS + tops::WORDS) * 8;
const HINTS_BYTES: usize = index::WORDS + memory::HUGE_PAGE;
const MAX_MEMO_BYTES: usize = 4 << 30;

/// The memory that holds one app's rows on one machine.
pub struct Region {
    rows: Arc<Mapping>,
    hints: Arc<Mapping>,
    memos: Arc<Mapping>,
    /// Only the process that made it keeps these.
    files: Option<[OwnedFd; 3]>,
}

impl Region {
    /// An empty region. Its readers know `seed` and `secret`, and nobody else should be able to guess them.
    pub fn create(seed: u64, secret: u64) -> io::Result<Region> {
        let files = [
            memory::create("hence-rows", ROWS_BYTES)?,
            memory::create("hence-hints", HINTS_BYTES)?,
            memory::create("hence-memos", MAX_MEMO_BYTES)?,
        ];
        let region = Region { files: None, ..Region::map(&files, true)? };
        region.rows.words()[SEED].store(seed, Relaxed);
        region.rows.words()[SECRET].store(secret, Relaxed);
        Ok(Region { files: Some(files), ..region })
    }

    fn map([rows, hints, memos]: &[OwnedFd; 3], writable: bool) -> io::Result<Region> {
        huge_pages::note_cores();
        let rows = Mapping::new(rows, ROWS_BYTES, writable)?.into();
        let memos = Mapping::new(memos, MAX_MEMO_BYTES, true)?.into();
        Ok(Region { rows, memos, hints: Mapping::new(hints, HINTS_BYTES, true)?.into(), files: None })
    }

    /// Lets the process at the other end of a Unix socket read the region. It takes one byte of the stream.
    pub fn send(&self, socket: BorrowedFd) -> io::Result<()> {
        let [rows, hints, memos] =
            self.files.as_ref().ok_or_else(|| io::Error::other("the region is another's"))?;
        let rows = memory::read_only(rows)?;
        let (files, mut space) = ([rows.as_fd(), hints.as_fd(), memos.as_fd()], ANCILLARY_SPACE);
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        ancillary.push(SendAncillaryMessage::ScmRights(&files));
        net::sendmsg(socket, &[IoSlice::new(b"\n")], &mut ancillary, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// Maps the region that [`Region::send`] sent. The descriptors are closed once that is done.
    pub fn receive(socket: BorrowedFd) -> io::Result<Region> {
        let mut space = ANCILLARY_SPACE;
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut ancillary, RecvFlags::CMSG_CLOEXEC)?;
        let files: Vec<OwnedFd> = match ancillary.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(files)) => files.collect(),
            _ => Vec::new(),
        };
        Region::map(&files.try_into().map_err(|_| io::Error::other("no region was sent"))?, false)
    }

    /// What an executor shows to the cache server, as proof that it was handed this region.
    pub fn secret(&self) -> u64 {
        self.rows.words()[SECRET].load(Relaxed)
    }

    /// Memory that every reader may write. They keep to [`Region::memo_bytes`] of it.
    #[inline]
    pub fn memo_words(&self) -> &[AtomicU64] {
        self.memos.words()
    }

    #[inline]
    pub fn memo_bytes(&self) -> usize {
        self.rows.words()[MEMO_BYTES].load(Relaxed) as usize
    }

    /// Only the writer may call it. If that leaves less room, all that was kept is dropped.
    pub fn resize_memos(&self, bytes: usize) {
        let bytes = bytes.min(MAX_MEMO_BYTES) as u64;
        if self.rows.words()[MEMO_BYTES].swap(bytes, Relaxed) > bytes {
            memory::release(&self.own_files()[2], 0..MAX_MEMO_BYTES);
        }
    }

    /// Says that these bytes of [`Region::memo_words`] are about to be used.
    pub fn prepare_memos(&self, bytes: std::ops::Range<usize>) {
        huge_pages::request(&self.memos, bytes);
    }

    /// Keeps users from choosing where anything lies.
    pub fn seed(&self) -> u64 {
        self.rows.words()[SEED].load(Relaxed)
    }

    /// Rows that are looked up after this is read hold through the time that it gives.
    #[inline]
    pub fn frontier(&self) -> Time {
        Time(acquire(&self.rows.words()[FRONTIER]))
    }

    /// It covers every value that has been read from this cache, or through its server.
    pub fn reached(&self) -> Reached {
        let word = |index| Time(acquire(&self.rows.words()[REACHED + index]));
        Reached { frontier: word(0), saved: std::array::from_fn(|ledger| word(1 + ledger)) }
    }

    /// The frontier comes last, so that a reader never has it without the entries up to it.
    pub(crate) fn set_reached(&self, Reached { frontier, saved }: Reached) {
        let words = &self.rows.words()[REACHED..];
        words[1..].iter().zip(saved).for_each(|(word, time)| word.store(time.0, Release));
        words[0].store(frontier.0, Release);
    }

    pub(crate) fn set_frontier(&self, frontier: Time) {
        self.rows.words()[FRONTIER].store(frontier.0, Release);
    }

    /// What is read between this and [`Region::is_still`] may be trusted if that returns true.
    #[inline]
    pub(crate) fn epoch(&self) -> u64 {
        acquire(&self.rows.words()[EPOCH])
    }

    #[inline]
    pub(crate) fn is_still(&self, epoch: u64) -> bool {
        fence(Acquire);
        self.rows.words()[EPOCH].load(Relaxed) == epoch
    }

    /// The writer calls this once nothing leads to some memory any more, and before it reuses it.
    pub(crate) fn next_epoch(&self) {
        self.rows.words()[EPOCH].fetch_add(1, Release);
        fence(Release);
    }

    /// A number for a segment that no segment of this region has had.
    pub(crate) fn next_serial(&self) -> u64 {
        self.rows.words()[LAST_SEGMENT].fetch_add(1, Relaxed) + 1
    }

    /// For each shard of the index, how often it has doubled.
    #[inline]
    pub(crate) fn levels(&self) -> &[AtomicU64] {
        &self.rows.words()[LEVELS..][..index::SHARDS]
    }

    /// For each segment its serial number, or zero while it is free.
    #[inline]
    pub(crate) fn serials(&self) -> &[AtomicU64] {
        &self.rows.words()[SEGMENT_TABLE..][..SEGMENTS]
    }

    #[inline]
    pub(crate) fn slots(&self) -> &[AtomicU64] {
        &self.rows.words()[INDEX..LOG]
    }

    #[inline]
    pub(crate) fn hints(&self) -> &[AtomicU8] {
        self.hints.bytes()
    }

    #[inline]
    pub(crate) fn log(&self) -> &[AtomicU64] {
        &self.rows.words()[LOG..LOG + LOG_WORDS]
    }

    /// Says that these slots are about to be used, all of them, as has been said of those from `first` up to them.
    pub(crate) fn prepare_slots(&self, first: usize, slots: std::ops::Range<usize>) {
        for (mapping, offset, width) in [(&self.rows, INDEX, 8), (&self.hints, 0, 1)] {
            let [first, start, end] = [first, slots.start, slots.end].map(|slot| (offset + slot) * width);
            huge_pages::request(mapping, first.max(start - start % memory::HUGE_PAGE)..end);
        }
    }

    /// Says that some of the log is about to be used.
    pub(crate) fn prepare_log(&self, words: std::ops::Range<usize>) {
        huge_pages::request(&self.rows, (LOG + words.start) * 8..(LOG + words.end) * 8);
    }

    #[inline]
    pub(crate) fn tops(&self) -> &[AtomicU64] {
        &self.rows.words()[TOPS..]
    }

    #[inline]
    pub(crate) fn top_buckets(&self) -> &AtomicU64 {
        &self.rows.words()[TOP_BUCKETS]
    }

    #[inline]
    pub(crate) fn wishes(&self) -> &[AtomicU8] {
        &self.hints.bytes()[index::WORDS..][..tops::WISHES]
    }

    pub(crate) fn prepare_tops(&self, words: std::ops::Range<usize>) {
        huge_pages::request(&self.rows, (TOPS + words.start) * 8..(TOPS + words.end) * 8);
    }

    /// Those of its rows, its hints and its memos.
    fn own_files(&self) -> &[OwnedFd; 3] {
        self.files.as_ref().expect("only the process that made a region releases its memory")
    }

    pub(crate) fn release_tops(&self, words: usize) {
        memory::release(&self.own_files()[0], TOPS * 8..(TOPS + words) * 8);
    }

    pub(crate) fn release_slots(&self, slots: std::ops::Range<usize>) {
        let [rows, hints, _] = self.own_files();
        memory::release(rows, (INDEX + slots.start) * 8..(INDEX + slots.end) * 8);
        memory::release(hints, slots);
    }

    pub(crate) fn release_log(&self, words: std::ops::Range<usize>) {
        memory::release(&self.own_files()[0], (LOG + words.start) * 8..(LOG + words.end) * 8);
    }
}

const ANCILLARY_SPACE: [MaybeUninit<u8>; rustix::cmsg_space!(ScmRights(3))] =
    [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];

/// An acquiring load, in the form that is allowed on read-only memory.
#[inline]
pub(crate) fn acquire(word: &AtomicU64) -> u64 {
    let value = word.load(Relaxed);
    fence(Acquire);
    value
}

/// A machine's regions, by app. Its agent hands them to executors, and its cache server fills them.
/// A region lasts for as long as either has a use for it.
#[derive(Clone, Default)]
pub struct Regions {
    by_app: Arc<Mutex<BTreeMap<Text, Weak<Region>>>>,
    frontier: Arc<AtomicU64>,
}

impl Regions {
    /// The app's region, which is made from two `random` numbers if it has none.
    pub fn open(&self, app: &str, mut random: impl FnMut() -> u64) -> io::Result<Arc<Region>> {
        let mut regions = self.by_app.lock().expect("nothing panics while it holds the lock");
        regions.retain(|_, region| region.strong_count() > 0);
        if let Some(region) = regions.get(app).and_then(Weak::upgrade) {
            return Ok(region);
        }
        let region = Arc::new(Region::create(random(), random())?);
        regions.insert(app.into(), Arc::downgrade(&region));
        Ok(region)
    }

    /// The app's region, if it has one.
    pub fn get(&self, app: &str) -> Option<Arc<Region>> {
        self.by_app.lock().expect("nothing panics while it holds the lock").get(app)?.upgrade()
    }

    /// The cache's frontier as of its server's last turn, for the machine's gateway. It is zero while nothing uses the cache.
    pub fn frontier(&self) -> Time {
        Time(self.frontier.load(Relaxed))
    }

    pub fn set_frontier(&self, frontier: Time) {
        self.frontier.store(frontier.0, Relaxed);
    }
}
