//! From a key to its newest row: a hash table with linear probing, a word a slot.
//!
//! Probing starts at a cache line that the id alone picks, so a post and its counters are found in
//! one trip to memory. The table is in shards that double one at a time, so growing stalls nobody.
//! A shard moves to a new place when it doubles, beside the other shards of that size.
//!
//! Shards go by place, so that the keys of one relay can be scanned without the rest. An app that chooses
//! its ids to fill one shard has fewer of its own keys cached. Within a shard, lines go by a secret seed.
//!
//! A reader that races with a removal may fail to find an entry that is being moved up. That is
//! only a miss.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

use hence_causal::rules;
use hence_lattice::{Place, Span, Tag};

use crate::region::{Region, acquire};

pub const SHARDS: usize = 256;
const LINE_SLOTS: usize = 8;
/// The slots of the smallest table. Each table starts at the slot whose number is its size.
const FIRST_TABLE: usize = SHARDS * LINE_SLOTS;
const MAX_LEVEL: u32 = 17;
/// A smaller table fills no huge page.
const MIN_PREPARED_LEVEL: u32 = 7;
/// Room for the table at every level.
pub const WORDS: usize = FIRST_TABLE << (MAX_LEVEL + 1);
/// Users choose ids, and may choose many that start at one line. Those beyond this are not cached.
const MAX_PROBES: usize = 512;
/// Nor are more than this with one fingerprint, as a search compares the id of each.
const MAX_ALIKE: usize = 16;
/// What an entry costs, with its hint and its share of the ghosts, in a table that is between 5/16 and 5/8 full.
pub const ENTRY_BYTES: usize = 21;

/// One piece of a scan looks at about this many slots at most, however few are in use.
const MAX_SCANNED_SLOTS: usize = 1 << 16;

/// The numbers of lines that a slot can name. None is zero, so no slot in use is.
const LINES: [u8; 8] = [0, 1, 2, 3, 4, 6, 8, 12];

const ID_BITS: u32 = 21;
const FINGERPRINT: u32 = (1 << 29) - 1;

/// Where a key is looked for, and 29 bits by which its slot is told from its neighbours.
#[derive(Clone, Copy)]
pub struct Hash {
    shard: usize,
    fingerprint: u32,
}

impl Hash {
    #[inline]
    pub fn of(seed: u64, tag: Tag) -> Hash {
        let product = u128::from(tag.of_id_alone() ^ seed) * 0x9e37_79b9_7f4a_7c15;
        let id = ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32;
        let fingerprint = (id as u32 & ((1 << ID_BITS) - 1)) | ((tag.0 >> 56) as u32) << ID_BITS;
        Hash { shard: (tag.of_id_alone() >> 24) as usize, fingerprint }
    }
}

/// A row's address in the log, three bits that say how many lines, roughly, it spans, and its key's fingerprint.
#[derive(Clone, Copy)]
pub struct Slot(u64);

impl Slot {
    fn new(hash: Hash, address: u32, words: usize) -> Slot {
        let lines = (address as usize % 8 + words).div_ceil(8);
        let lines = LINES.iter().position(|&class| lines <= usize::from(class)).unwrap_or(7).max(1) as u64;
        Slot(u64::from(address) << 32 | lines << 29 | u64::from(hash.fingerprint))
    }

    #[inline]
    pub fn address(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline]
    pub fn lines(self) -> usize {
        LINES[(self.0 >> 29 & 7) as usize].into()
    }

    #[inline]
    fn fingerprint(self) -> u32 {
        self.0 as u32 & FINGERPRINT
    }
}

/// One shard at one of its sizes.
#[derive(Clone, Copy)]
struct Shard {
    first: usize,
    mask: usize,
}

impl Shard {
    #[inline]
    fn at(shard: usize, level: u32) -> Shard {
        let slots = LINE_SLOTS << level.min(MAX_LEVEL);
        Shard { first: (SHARDS + shard) * slots, mask: slots - 1 }
    }

    #[inline]
    fn of(region: &Region, shard: usize) -> Shard {
        Shard::at(shard, acquire(&region.levels()[shard]) as u32)
    }

    fn range(self) -> Range<usize> {
        self.first..self.first + self.mask + 1
    }

    fn clear(self, region: &Region) {
        region.slots()[self.range()].iter().for_each(|slot| slot.store(0, Relaxed));
    }

    #[inline]
    fn home(self, fingerprint: u32) -> usize {
        self.first + ((fingerprint as usize * LINE_SLOTS) & self.mask)
    }

    #[inline]
    fn next(self, place: usize) -> usize {
        self.first + ((place + 1) & self.mask)
    }

    fn distance(self, from: usize, to: usize) -> usize {
        to.wrapping_sub(from) & self.mask
    }

    /// The first empty place for a key, if it is within `probes`.
    fn vacancy(self, region: &Region, fingerprint: u32, probes: usize) -> Option<usize> {
        let places = std::iter::successors(Some(self.home(fingerprint)), |&place| Some(self.next(place)));
        places.take(probes).find(|&place| region.slots()[place].load(Relaxed) == 0)
    }
}

/// The slots that may be a key's, each with its place.
///
/// A line is compared all at once, since a branch for each slot would be mispredicted. Lines fill from
/// their start, so a search ends at one whose last slot is empty.
#[inline(always)]
pub fn candidates(region: &Region, hash: Hash) -> impl Iterator<Item = (usize, Slot)> {
    let (shard, slots) = (Shard::of(region, hash.shard), region.slots());
    let matches_in = move |line: usize| {
        let is_match = |slot: &AtomicU64| Slot(slot.load(Relaxed)).fingerprint() == hash.fingerprint;
        slots[line..line + LINE_SLOTS]
            .iter()
            .rev()
            .fold(0, |bits, slot| bits << 1 | u32::from(is_match(slot)))
    };
    let mut line = shard.home(hash.fingerprint);
    let (mut matches, mut more_lines) = (matches_in(line), 0..shard.mask / LINE_SLOTS);
    std::iter::from_fn(move || {
        loop {
            while matches == 0 {
                more_lines.next().filter(|_| slots[line + LINE_SLOTS - 1].load(Relaxed) != 0)?;
                line = shard.next(line + LINE_SLOTS - 1);
                matches = matches_in(line);
            }
            let place = line + matches.trailing_zeros() as usize;
            matches &= matches - 1;
            if let slot @ 1.. = acquire(&slots[place]) {
                return Some((place, Slot(slot)));
            }
        }
    })
}

/// Starts loading the line where a key is looked for, and that line's hints.
#[inline]
pub fn prefetch(region: &Region, hash: Hash) {
    let home = Shard::of(region, hash.shard).home(hash.fingerprint);
    hence_lattice::prefetch(&region.slots()[home]);
    hence_lattice::prefetch(&region.hints()[home]);
}

/// Starts loading only the line.
#[inline]
pub fn prefetch_line(region: &Region, hash: Hash) {
    hence_lattice::prefetch(&region.slots()[Shard::of(region, hash.shard).home(hash.fingerprint)]);
}

/// The slot at a place where one once was, unless that is empty now or its shard has moved.
#[inline]
pub fn slot_at(region: &Region, place: usize) -> Option<Slot> {
    let level = (place / FIRST_TABLE).checked_ilog2()?;
    let shard = ((place / LINE_SLOTS) >> level) - SHARDS;
    let slot = Slot(acquire(&region.slots()[place]));
    (slot.0 != 0 && acquire(&region.levels()[shard]) == u64::from(level)).then_some(slot)
}

/// The slots in a key's line that may be those of keys with its id, in any family.
#[inline]
pub fn siblings(region: &Region, hash: Hash) -> impl Iterator<Item = Slot> {
    let home = Shard::of(region, hash.shard).home(hash.fingerprint);
    let line = region.slots()[home..home + LINE_SLOTS].iter().map(|slot| Slot(slot.load(Relaxed)));
    line.filter(move |slot| (slot.fingerprint() ^ hash.fingerprint) & ((1 << ID_BITS) - 1) == 0)
}

/// How far a scan has got. It has met every entry whose probing starts before this.
#[derive(Clone, Copy)]
pub struct Position {
    shard: usize,
    offset: usize,
    last_shard: usize,
}

impl Position {
    /// Begins a scan of the shards that have any of these places.
    pub fn start_of(span: Span) -> Position {
        let shard_of = |place: Place| (place.0 >> (u64::BITS - SHARDS.ilog2())) as usize;
        Position { shard: shard_of(span.first), offset: 0, last_shard: shard_of(span.last) }
    }
}

/// Adds about `count` more entries to `found`, and returns where to go on, if there is more.
///
/// The index may change between pieces. An entry always lies between the start of its probing and the next
/// empty slot, and a doubling never moves that start back. So pieces that end at empty slots meet every
/// entry that stays, and some twice.
pub fn scan(region: &Region, mut at: Position, count: usize, found: &mut Vec<Slot>) -> Option<Position> {
    let mut scanned = 0;
    while at.shard <= at.last_shard {
        let shard = Shard::of(region, at.shard);
        let slot = region.slots()[shard.first + (at.offset & shard.mask)].load(Relaxed);
        scanned += 1;
        at.offset += 1;
        if slot != 0 {
            found.push(Slot(slot));
        } else if at.offset > shard.mask {
            at = Position { shard: at.shard + 1, offset: 0, ..at };
        }
        // Rule 49: anywhere else, a removal could move an entry up into the part that has been scanned.
        let may_end = slot == 0 || !rules::holds(49);
        if may_end && (found.len() >= count || scanned >= MAX_SCANNED_SLOTS) {
            return Some(at);
        }
    }
    None
}

/// What only the writer knows of the index: how full it is.
pub struct Index {
    entries: Box<[u32; SHARDS]>,
    total: usize,
    /// The shards and levels whose memory has not been released since the index was cleared.
    unreleased: Vec<(usize, u32)>,
    /// The slots before this have been given memory, if their table is large enough for huge pages.
    prepared: usize,
}

impl Index {
    pub fn new() -> Index {
        Index { entries: Box::new([0; SHARDS]), total: 0, unreleased: Vec::new(), prepared: 2 * FIRST_TABLE }
    }

    /// Removes every entry, in a time that does not depend on their number.
    pub fn clear(&mut self, region: &Region) {
        for shard in 0..SHARDS {
            match region.levels()[shard].load(Relaxed) as u32 {
                0 if self.entries[shard] == 0 => continue,
                0 => {}
                level => self.unreleased.push((shard, level)),
            }
            Shard::at(shard, 0).clear(region);
            region.levels()[shard].store(0, Release);
        }
        let last_prepared = std::mem::replace(&mut self.prepared, 2 * FIRST_TABLE) - 1;
        if let level @ MIN_PREPARED_LEVEL.. = (last_prepared / FIRST_TABLE).ilog2() {
            self.unreleased.extend((0..SHARDS).map(|shard| (shard, level)));
        }
        self.entries.fill(0);
        self.total = 0;
    }

    /// Releases the memory of one shard that was [cleared](Index::clear). Returns false if none was left.
    pub fn release(&mut self, region: &Region) -> bool {
        let Some((shard, level)) = self.unreleased.pop() else { return false };
        if region.levels()[shard].load(Relaxed) != u64::from(level) {
            region.release_slots(Shard::at(shard, level).range());
        }
        true
    }

    pub fn len(&self) -> usize {
        self.total
    }

    /// Adds an entry that has not been read. Returns false if there is no room for it.
    pub fn insert(&mut self, region: &Region, hash: Hash, address: u32, words: usize) -> bool {
        if candidates(region, hash).nth(MAX_ALIKE - 1).is_some() {
            return false;
        }
        let is_full = |shard: Shard| 8 * self.entries[hash.shard] as usize >= 5 * shard.range().len();
        if is_full(Shard::of(region, hash.shard)) && !double(region, hash.shard) {
            return false;
        }
        let Some(place) = Shard::of(region, hash.shard).vacancy(region, hash.fingerprint, MAX_PROBES) else {
            return false;
        };
        region.hints()[place].store(0, Relaxed);
        Index::point(region, place, hash, address, words);
        self.entries[hash.shard] += 1;
        self.total += 1;
        if let Some(slots) = due_for_memory(self.total, self.prepared) {
            self.prepared = slots.end;
            region.prepare_slots(table_start(slots.start), slots);
        }
        true
    }

    /// Makes an entry lead to another row, which must be wholly written.
    pub fn point(region: &Region, place: usize, hash: Hash, address: u32, words: usize) {
        region.slots()[place].store(Slot::new(hash, address, words).0, Release);
    }

    /// Removes an entry, and moves up those behind it that a probe would no longer reach.
    pub fn remove(&mut self, region: &Region, hash: Hash, mut hole: usize) {
        let (shard, slots, hints) = (Shard::of(region, hash.shard), region.slots(), region.hints());
        let mut place = shard.next(hole);
        while let slot @ 1.. = slots[place].load(Relaxed) {
            if shard.distance(shard.home(Slot(slot).fingerprint()), place) >= shard.distance(hole, place) {
                slots[hole].store(slot, Release);
                hints[hole].store(hints[place].load(Relaxed), Relaxed);
                hole = place;
            }
            place = shard.next(place);
        }
        slots[hole].store(0, Release);
        self.entries[hash.shard] -= 1;
        self.total -= 1;
    }
}

fn table_start(slot: usize) -> usize {
    1 << slot.ilog2()
}

/// The slots from `prepared` on that should have memory by the time that there are so many `entries`.
///
/// Shards fill evenly, so they are all about to double once they are 95% as full as they may be. The next table gets
/// its memory bit by bit from 90% on, as making all its huge pages at once holds up requests.
fn due_for_memory(entries: usize, prepared: usize) -> Option<Range<usize>> {
    let size = table_start(prepared);
    // The table before it is full at 20/64 of this size.
    let end = size + (64 * entries).saturating_sub(18 * size).min(size);
    (prepared < end && end <= WORDS).then_some(prepared..end)
}

fn double(region: &Region, shard: usize) -> bool {
    let level = region.levels()[shard].load(Relaxed) as u32;
    if level == MAX_LEVEL {
        return false;
    }
    let (old, new) = (Shard::at(shard, level), Shard::at(shard, level + 1));
    let (slots, hints) = (region.slots(), region.hints());
    // It may still have the slots from before the index was cleared.
    new.clear(region);
    for from in old.range() {
        let slot @ 1.. = slots[from].load(Relaxed) else { continue };
        let to = new.vacancy(region, Slot(slot).fingerprint(), usize::MAX).expect("half of it is empty");
        slots[to].store(slot, Relaxed);
        hints[to].store(hints[from].load(Relaxed), Relaxed);
    }
    region.levels()[shard].store(u64::from(level) + 1, Release);
    region.next_epoch();
    region.release_slots(old.range());
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_table_gets_its_memory_in_small_steps_just_before_it_is_needed() {
        let mut prepared = 2 * FIRST_TABLE;
        for entries in 1..3_000_000 {
            if let Some(slots) = due_for_memory(entries, prepared) {
                assert!(slots.len() <= 64);
                prepared = slots.end;
            }
            let size = (8 * entries).div_ceil(5).next_power_of_two().max(FIRST_TABLE);
            match 100 * entries / (size / 8 * 5) {
                ..90 => assert_eq!(prepared, 2 * size),
                90..95 => {}
                95.. => assert_eq!(prepared, 4 * size),
            }
        }
    }
}
