//! Puts the touches of a fold in the order of their rows.
//!
//! A fold may have millions, so what it costs is trips to memory. One pass through the journal deals them into **piles** by
//! place, and each pile is then sorted within the processor's cache. Nothing that an append needs is left in the journal: its
//! id goes with it, and the rest is in a [`Brief`] that all the ids of a fan-out share.

use hence_causal::Stamp;
use hence_disk::budget;
use hence_lattice::feed::Append;
use hence_lattice::{Family, Json, Kind, Op, Order, Place, Text, prefetch, prefetch_whole};

use crate::fold::Backlog;
use crate::history::{Change, Touch};

/// Piles are of about this size, but there are only so many as the processor can fill at once.
const TOUCHES_A_PILE: usize = 2048;
const MAX_PILE_BITS: u32 = 10;
/// A pile grows by so many entries at a time.
const ENTRIES_A_SHEET: usize = 256;
/// How far ahead of its end a pile's memory is fetched.
const ENTRIES_AHEAD: usize = 3;
/// The briefs of changes that have this many touches are kept together, as they are read again and again.
const WIDE: usize = 4;

/// A change, and a copy in one line of memory of all that an append is folded by.
#[repr(align(64))]
pub struct Brief<'a> {
    pub change: &'a Change,
    pub family: Family,
    stamp: Stamp,
    append: Option<(Json, u64, Order)>,
}

impl<'a> Brief<'a> {
    fn of(change: &'a Change) -> Brief<'a> {
        let delta = change.delta();
        let append = delta.op.as_append().map(|it| (it.entry.clone(), it.keep, it.order));
        Brief { change, family: change.family, stamp: delta.origin.stamp, append }
    }

    #[inline]
    pub fn as_append(&self) -> Option<(Stamp, Append<'_>)> {
        self.append.as_ref().map(|&(ref entry, keep, order)| (self.stamp, Append { entry, keep, order }))
    }
}

/// A touch in a pile.
pub struct Entry<'a> {
    id: Id<'a>,
    /// The bits of its place that follow those of its pile.
    order: u32,
    /// The number of its brief, above the two flags.
    brief: u32,
}

const IS_WIDE: u32 = 1;
const IS_READ_FIRST: u32 = 2;
const FLAG_BITS: u32 = 2;

enum Id<'a> {
    Short(Text),
    Long(&'a str),
}

impl Entry<'_> {
    #[inline]
    pub fn id(&self) -> &str {
        match &self.id {
            Id::Short(id) => id,
            Id::Long(id) => id,
        }
    }

    /// Whether its key's rows are read before they are written.
    #[inline]
    pub fn is_read_first(&self) -> bool {
        self.brief & IS_READ_FIRST != 0
    }

    /// Whether two of one pile may be at the same place. They nearly always are, then.
    #[inline]
    pub fn is_near(&self, other: &Entry) -> bool {
        self.order == other.order
    }
}

#[derive(Default)]
pub struct Briefs<'a>([Vec<Brief<'a>>; 2]);

impl<'a> Briefs<'a> {
    /// Returns what the change's entries know it by.
    fn add(&mut self, change: &'a Change, touches: usize) -> u32 {
        let is_wide = touches >= WIDE;
        let is_read_first = matches!(change.family.kind(), Kind::Set | Kind::Map | Kind::Versions)
            && !matches!(change.delta().op, Op::Clear);
        let briefs = &mut self.0[usize::from(is_wide)];
        let number = u32::try_from(briefs.len() << FLAG_BITS).expect("no store has memory for so many");
        briefs.push(Brief::of(change));
        number | (u32::from(is_wide) * IS_WIDE) | (u32::from(is_read_first) * IS_READ_FIRST)
    }

    /// To find it does not read it.
    #[inline]
    pub fn of(&self, entry: &Entry) -> &Brief<'a> {
        &self.0[(entry.brief & IS_WIDE) as usize][(entry.brief >> FLAG_BITS) as usize]
    }

    /// Loads from memory what these entries will be folded by. Each stage is taken for all, so that their trips overlap.
    pub fn prefetch(&self, entries: &[&Entry]) {
        for entry in entries {
            prefetch(self.of(entry));
            if let Id::Long(id) = entry.id {
                prefetch(id);
            }
        }
        let others = || {
            let narrow = entries.iter().filter(|entry| entry.brief & IS_WIDE == 0).map(|it| self.of(it));
            narrow.filter(|brief| brief.append.is_none()).map(|brief| brief.change)
        };
        others().for_each(prefetch);
        for change in others() {
            if let Op::Assign(Some(json)) = change.delta().op {
                prefetch(json.as_bytes());
            }
        }
    }
}

/// The entries of some consecutive places, in the order of their journals.
#[derive(Default)]
pub struct Pile<'a> {
    full: Vec<Vec<Entry<'a>>>,
    last: Vec<Entry<'a>>,
}

impl<'a> Pile<'a> {
    #[inline]
    fn push(&mut self, entry: Entry<'a>) {
        if self.last.len() == ENTRIES_A_SHEET {
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(ENTRIES_A_SHEET)));
        }
        self.last.push(entry);
        self.last.spare_capacity_mut().get(ENTRIES_AHEAD).into_iter().for_each(prefetch);
    }

    /// Its entries by place, but for those that [are near](Entry::is_near), which keep their order.
    pub fn sorted(&self) -> Vec<&Entry<'a>> {
        let Some(any) = self.last.first() else { return Vec::new() };
        let count = self.full.len() * ENTRIES_A_SHEET + self.last.len();
        let entries = || self.full.iter().chain([&self.last]).flatten();
        // Places are hashes, so a counting sort leaves about one in each slot.
        let bits = count.max(2).ilog2();
        let slot = |entry: &Entry| (entry.order >> (u32::BITS - bits)) as usize;
        let (mut next, mut total) = (vec![0u32; 1 << bits], 0);
        for (at, sheet) in self.full.iter().chain([&self.last]).enumerate() {
            self.full.get(at + 1).into_iter().for_each(|next| prefetch_whole(&next[..]));
            sheet.iter().for_each(|entry| next[slot(entry)] += 1);
        }
        next.iter_mut().for_each(|next| total += std::mem::replace(next, total));
        let mut sorted = vec![any; count];
        entries().for_each(|entry| {
            let next = &mut next[slot(entry)];
            sorted[*next as usize] = entry;
            *next += 1;
        });
        let mut start = 0;
        for end in next {
            sorted[std::mem::replace(&mut start, end) as usize..end as usize].sort_by_key(|it| it.order);
        }
        sorted
    }
}

/// Deals out the touches that count. The piles are in order of place.
pub fn deal(backlogs: &[Backlog]) -> (Briefs<'_>, Vec<Pile<'_>>) {
    let chunks = || backlogs.iter().flat_map(|it| it.journal.chunks().map(|chunk| (chunk, &it.spans)));
    let count: usize = chunks().map(|((touches, _), _)| touches.len()).sum();
    let bits = (count / TOUCHES_A_PILE).max(2).ilog2().min(MAX_PILE_BITS);
    let (mut briefs, mut piles) = (Briefs::default(), Vec::new());
    piles.resize_with(1 << bits, Pile::default);
    for ((touches, changes), spans) in chunks() {
        budget::pace();
        for touches in touches.chunk_by(|a, b| a.change == b.change) {
            let brief = briefs.add(&changes[usize::from(touches[0].change)], touches.len());
            for Touch { id, .. } in touches {
                let place = Place::of(id);
                if spans.contains(place) {
                    let id = if id.is_heap_allocated() { Id::Long(id) } else { Id::Short(id.clone()) };
                    let order = (place.0 << bits >> u32::BITS) as u32;
                    piles[(place.0 >> (u64::BITS - bits)) as usize].push(Entry { id, order, brief });
                }
            }
        }
    }
    (briefs, piles)
}
