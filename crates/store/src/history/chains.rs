//! Which of the journal's touches are of each key.
//!
//! Most keys that change are not read before they are folded, so taking in a change must cost little. These are the
//! hash chains of an LZ77 compressor: a fixed table has the newest touch of each bucket, and each touch says how far
//! back the one before it is. To add a touch writes one word, and compares no key. The table never grows, and nothing
//! is ever taken out of it, since a reader stops at the first touch that is too old.

use hence_lattice::Family;
use xxhash_rust::xxh3::xxh3_64_with_secret;

use super::journal::{Change, Journal, Touch};

/// A store has one bucket for so many bytes of its memory. Its fullest generation then has two touches for each.
const MEMORY_A_BUCKET: usize = 1024;
const MIN_BUCKETS: usize = 256;
const MAX_BUCKETS: usize = 1 << 24;
/// The low bits of a bucket count its touches, and start again from zero.
const COUNT_BITS: u32 = 8;
/// So many touches of one bucket make it worth asking whether they are of one busy key.
pub const CHECK_EVERY: usize = 1 << COUNT_BITS;
/// How many buckets are fetched from memory together.
const AHEAD: usize = 32;

pub struct Chains {
    /// One more than the number of the newest touch, above a count. It is zero if there has been none.
    buckets: Box<[u64]>,
    /// Users choose ids, and must not be able to put many in one bucket.
    secret: [u8; 192],
}

impl Default for Chains {
    /// Makes a small table, for a history that has few records or is not read.
    fn default() -> Chains {
        Chains {
            buckets: vec![0; MIN_BUCKETS].into(),
            secret: std::array::from_fn(|at| (at * 167 + 13) as u8),
        }
    }
}

impl Chains {
    /// Makes the table of a store with this much memory. The cluster's secret seeds it, so a simulation replays exactly.
    pub fn new(memory_bytes: usize, cluster_secret: &[u8]) -> Chains {
        let mut secret = [0; 192];
        blake3::Hasher::new_derive_key("hence store history")
            .update(cluster_secret)
            .finalize_xof()
            .fill(&mut secret);
        let buckets = (memory_bytes / MEMORY_A_BUCKET).clamp(MIN_BUCKETS, MAX_BUCKETS);
        Chains { buckets: vec![0; buckets].into(), secret }
    }

    /// Makes an empty table with the same seed, for so many touches.
    pub fn sized_for(&self, touches: usize) -> Chains {
        Chains { buckets: vec![0; 1 + 2 * touches].into(), secret: self.secret }
    }

    /// A key's bucket, and the tag of its touches.
    #[inline]
    fn locate(&self, family: Family, id: &str) -> (usize, u16) {
        let hash =
            (xxh3_64_with_secret(id.as_bytes(), &self.secret) ^ family.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((((hash >> 32) * self.buckets.len() as u64) >> 32) as usize, (hash >> 16) as u16)
    }

    /// Starts loading a key's bucket from memory.
    #[inline]
    pub fn prefetch(&self, family: Family, id: &str) {
        hence_lattice::prefetch(&self.buckets[self.locate(family, id).0]);
    }

    /// The newest touch in a key's bucket, which may be of another key or long forgotten.
    #[inline]
    pub fn newest(&self, family: Family, id: &str) -> Option<u64> {
        (self.buckets[self.locate(family, id).0] >> COUNT_BITS).checked_sub(1)
    }

    /// Adds touches that are numbered from `first`. One in [`CHECK_EVERY`] of each bucket's goes in `sampled`.
    pub fn link(&mut self, first: u64, touches: &mut [Touch], changes: &[Change], sampled: &mut Vec<u64>) {
        for (first, touches) in (first..).step_by(AHEAD).zip(touches.chunks_mut(AHEAD)) {
            let mut buckets = [0; AHEAD];
            for (bucket, touch) in buckets.iter_mut().zip(&mut *touches) {
                (*bucket, touch.tag) = self.locate(changes[usize::from(touch.change)].family, &touch.id);
                hence_lattice::prefetch(&self.buckets[*bucket]);
            }
            for ((number, touch), bucket) in (first..).zip(touches).zip(buckets) {
                let old = self.buckets[bucket];
                // A touch that is too far back for this is no longer held.
                let back = (old >> COUNT_BITS)
                    .checked_sub(1)
                    .and_then(|previous| (number - previous).try_into().ok());
                touch.back = back.unwrap_or(0);
                let count = (old + 1) % (1 << COUNT_BITS);
                self.buckets[bucket] = (number + 1) << COUNT_BITS | count;
                if count == 0 {
                    sampled.push(number);
                }
            }
        }
    }

    /// The touches from `floor` on that share a key's bucket, newest first, each with whether it is of that key.
    #[inline]
    pub fn walk(
        &self,
        (family, id): (Family, &str),
        floor: u64,
        journal: &Journal,
    ) -> impl Iterator<Item = (u64, bool)> {
        let (bucket, tag) = self.locate(family, id);
        let mut next = (self.buckets[bucket] >> COUNT_BITS).checked_sub(1);
        std::iter::from_fn(move || {
            let number = next.filter(|&number| number >= floor)?;
            let (touch, change) = journal.get(number);
            next = (touch.back > 0).then(|| number - u64::from(touch.back));
            Some((number, touch.tag == tag && touch.id == id && change.family == family))
        })
    }
}
