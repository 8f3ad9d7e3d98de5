//! A dense table with the [`Lead`] of the top entry of each cached feed, in the families that merges ask it for.
//!
//! Through the index, a feed's top costs a reader three lines of memory in three pages. Here it costs one, so a page can
//! merge a hundred feeds. The table is only a short cut: a feed that is not in it is read from its row.
//!
//! **An entry is that of its key's newest row, which is watched.** [`Tops::note`] is told of every change to that. So an entry
//! holds from its row's `since` to the frontier, as the row does.
//!
//! It grows by linear hashing, one bucket at a time, so no turn is long.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

use hence_causal::Time;
use hence_lattice::feed::Lead;
use hence_lattice::{Family, Kind, prefetch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::memory::HUGE_PAGE;
use crate::region::{Region, acquire};
use crate::row::Row;

/// A key's hash with a checksum of the rest mixed in, so that a torn entry is no key's; then `since`, and the lead.
type Slot = [AtomicU64; 4];
const BUCKET_WORDS: usize = 16;
const BUCKET_BYTES: usize = 8 * BUCKET_WORDS;
const MAX_BUCKETS: usize = 1 << 24;
pub const WORDS: usize = MAX_BUCKETS * BUCKET_WORDS;
/// Readers say in so many bytes which families they want. Those that share a byte share the wish.
pub const WISHES: usize = 64;

#[derive(Clone, Copy)]
struct Top {
    /// No key's is zero. Users cannot choose ids with equal ones, as they do not know the seed.
    hash: u64,
    since: Time,
    lead: Lead,
}

#[inline]
fn hash_of(region: &Region, family: Family, id: &[u8]) -> u64 {
    xxh3_64_with_seed(id, region.seed() ^ family.0) | 1 << 63
}

/// That of zeroes is zero.
#[inline]
fn checksum(words: [u64; 3]) -> u64 {
    words.into_iter().fold(0, |sum, word| {
        let product = u128::from(sum ^ word) * 0x9e37_79b9_7f4a_7c15;
        (product >> 64) as u64 ^ product as u64
    })
}

#[inline]
fn load(slot: &Slot) -> Top {
    let [check, since, high, low] = slot.each_ref().map(|word| word.load(Relaxed));
    let lead = Lead::from_bits(u128::from(high) << 64 | u128::from(low));
    Top { hash: check ^ checksum([since, high, low]), since: Time(since), lead }
}

fn store(slot: &Slot, top: Option<Top>) {
    let words = top.map_or([0; 4], |Top { hash, since, lead }| {
        let (high, low) = ((lead.to_bits() >> 64) as u64, lead.to_bits() as u64);
        [hash ^ checksum([since.0, high, low]), since.0, high, low]
    });
    slot.iter().zip(words).for_each(|(to, word)| to.store(word, Relaxed));
}

/// A hash's bucket among so many, which are at least one.
#[inline]
fn place(hash: u64, buckets: usize) -> usize {
    let mask = buckets.next_power_of_two() - 1;
    hash as usize & if hash as usize & mask < buckets { mask } else { mask / 2 }
}

#[inline]
fn bucket(region: &Region, place: usize) -> &[Slot] {
    region.tops()[place * BUCKET_WORDS..][..BUCKET_WORDS].as_chunks().0
}

fn wish_of(family: Family) -> usize {
    (family.0 >> 32) as usize % WISHES
}

/// Notes the lead in `snapshot` of each of these feeds that is in the table, and asks for the family to be there.
pub fn read(region: &Region, family: Family, ids: &[&str], snapshot: Time, leads: &mut [Option<Lead>]) {
    let wish = &region.wishes()[wish_of(family)];
    if wish.load(Relaxed) == 0 {
        wish.store(1, Relaxed);
    }
    // Rules 31 and 32 hold here as for any read.
    let (epoch, frontier) = (region.epoch(), region.frontier());
    let buckets = acquire(region.top_buckets()) as usize;
    if buckets == 0 || snapshot > frontier || frontier == Time::ZERO {
        return;
    }
    for (ids, leads) in ids.chunks(32).zip(leads.chunks_mut(32)) {
        let mut hashes = [0; 32];
        for (id, hash) in ids.iter().zip(&mut hashes) {
            *hash = hash_of(region, family, id.as_bytes());
            bucket(region, place(*hash, buckets)).iter().step_by(2).for_each(prefetch);
        }
        for (hash, lead) in hashes.into_iter().zip(leads) {
            let top = bucket(region, place(hash, buckets)).iter().map(load).find(|top| top.hash == hash);
            *lead = top.filter(|top| top.since <= snapshot).map(|top| top.lead);
        }
    }
    if !region.is_still(epoch) {
        leads.fill(None);
    }
}

/// What the table's writer knows of it.
#[derive(Default)]
pub struct Tops {
    buckets: usize,
    entries: usize,
    /// A bit for each wish that it has seen. A reader cannot take one back, which would leave entries out of date.
    granted: u64,
    id: Vec<u8>,
}

impl Tops {
    pub fn bytes(&self) -> usize {
        self.buckets * BUCKET_BYTES
    }

    pub fn clear(&mut self, region: &Region) {
        region.top_buckets().store(0, Release);
        if self.buckets > 0 {
            region.release_tops(self.bytes().next_multiple_of(HUGE_PAGE) / 8);
        }
        (self.buckets, self.entries) = (0, 0);
    }

    /// Takes note of a key's newest row, or that it is no longer cached. The table may grow to `max_bytes`.
    #[inline]
    pub fn note(&mut self, region: &Region, row: &Row, is_cached: bool, max_bytes: usize) {
        if row.family().kind() == Kind::Feed {
            let wish = wish_of(row.family());
            self.granted |= u64::from(region.wishes()[wish].load(Relaxed) != 0) << wish;
            if self.granted >> wish & 1 != 0 {
                self.update(region, row, is_cached, max_bytes);
            }
        }
    }

    fn update(&mut self, region: &Region, row: &Row, is_cached: bool, max_bytes: usize) {
        // The cache's limit has been lowered.
        if self.bytes() > 2 * max_bytes {
            self.clear(region);
        }
        // With one and a half entries in each bucket of four, few find no slot.
        if 2 * self.entries >= 3 * self.buckets && self.buckets < MAX_BUCKETS.min(max_bytes / BUCKET_BYTES) {
            self.grow(region);
        }
        if self.buckets == 0 {
            return;
        }
        let id = row.key_id().copy(&mut self.id);
        let hash = hash_of(region, row.family(), &self.id[id]);
        let lead = crate::feed::lead(row).filter(|_| is_cached && !row.is_unwatched());
        let find = |hash_there| {
            bucket(region, place(hash, self.buckets)).iter().find(|it| load(it).hash == hash_there)
        };
        let own = find(hash);
        if let Some(slot) = own.or_else(|| find(0)) {
            store(slot, lead.map(|lead| Top { hash, since: row.since(), lead }));
            self.entries = self.entries + usize::from(lead.is_some()) - usize::from(own.is_some());
        }
    }

    /// Splits one bucket. A reader that looks in the old one meanwhile finds nothing.
    fn grow(&mut self, region: &Region) {
        let new = self.buckets;
        if new > 0 && self.bytes().is_multiple_of(HUGE_PAGE) {
            region.prepare_tops(self.bytes() / 8..(self.bytes() + HUGE_PAGE) / 8);
        }
        self.buckets += 1;
        let old = new.checked_ilog2().map_or(&[][..], |bit| bucket(region, new - (1 << bit)));
        let moves = |slot: &&Slot| load(slot).hash != 0 && place(load(slot).hash, self.buckets) == new;
        for (from, to) in old.iter().filter(moves).zip(bucket(region, new)) {
            store(to, Some(load(from)));
            store(from, None);
        }
        region.top_buckets().store(self.buckets as u64, Release);
    }
}
