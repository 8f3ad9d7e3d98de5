//! Which of the journal's touches are of each key.
//!
//! Most keys that change are not read before they are folded, so taking in a change must cost little. These are the
//! hash chains of an LZ77 compressor: a fixed table has the newest touch of each bucket, and each touch says how far
//! back the one before it is. To add a touch writes one word, and compares no key. The table never grows, and nothing
//! is ever taken out of it, since a reader stops at the first touch that is too old.

use hence_lattice::Family;
use xxhash_rust::xxh3::xxh3_64_with_secret;

use super::journal::{Change, Journal, Touch};

/// A store has one bucket for so many bytes of its memory. Its fullest generation then has four touches for each.
const MEMORY_A_BUCKET: usize = 2048;
const MIN_BUCKETS: usize = 256;
const MAX_BUCKETS: usize = 1 << 23;
/// So many touches of one bucket make it worth asking whether they are of one busy key.
const CHECK_EVERY: usize = 1 << u8::BITS;
/// How many buckets are fetched from memory together.
const AHEAD: usize = 32;

pub struct Chains {
    /// Each is a packed [`Bucket`], and zero if it has had no touch.
    buckets: Box<[[u64; 2]]>,
    /// Users choose ids, and must not be able to put many in one bucket.
    secret: [u8; 192],
}

#[derive(Clone, Copy)]
struct Bucket {
    newest: Option<u64>,
    count: u8,
    /// The tag of the newest touch, and how far back from that the newest with another tag is, or zero. So a busy key does not
    /// send the readers of those that share its bucket through all its touches.
    tag: u16,
    other_back: u32,
}

impl Bucket {
    #[inline]
    fn unpack([first, second]: [u64; 2]) -> Bucket {
        Bucket {
            newest: first.checked_sub(1),
            count: second as u8,
            tag: (second >> 16) as u16,
            other_back: (second >> 32) as u32,
        }
    }

    #[inline]
    fn pack(self) -> [u64; 2] {
        let second = u64::from(self.other_back) << 32 | u64::from(self.tag) << 16 | u64::from(self.count);
        [self.newest.map_or(0, |number| number + 1), second]
    }

    /// The newest touch that may have this tag.
    #[inline]
    fn newest_for(self, tag: u16) -> Option<u64> {
        let back = if tag == self.tag { 0 } else { Some(self.other_back).filter(|&back| back > 0)? };
        Some(self.newest? - u64::from(back))
    }
}

impl Default for Chains {
    /// Makes a small table, for a history that has few records or is not read.
    fn default() -> Chains {
        Chains {
            buckets: vec![[0; 2]; MIN_BUCKETS].into(),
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
        let buckets = vec![[0; 2]; buckets].into_boxed_slice();
        // Otherwise each touch waits for the page tables. The first few fill the whole of it, so none is cleared later.
        hence_disk::advise_huge_pages(&buckets);
        Chains { buckets, secret }
    }

    /// Makes an empty table with the same seed, for so many touches.
    #[cfg(test)]
    pub fn sized_for(&self, touches: usize) -> Chains {
        Chains { buckets: vec![[0; 2]; 1 + touches].into(), secret: self.secret }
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

    /// Where a key's [walk](Chains::walk) begins. That touch may be of another key, or long forgotten.
    #[inline]
    pub fn newest(&self, family: Family, id: &str) -> Option<u64> {
        let (bucket, tag) = self.locate(family, id);
        Bucket::unpack(self.buckets[bucket]).newest_for(tag)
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
                let old = Bucket::unpack(self.buckets[bucket]);
                // A touch that is too far back for this is no longer held.
                let back_to =
                    |touch: Option<u64>| touch.and_then(|it| u32::try_from(number - it).ok()).unwrap_or(0);
                touch.back = back_to(old.newest);
                let other = if touch.tag == old.tag { old.newest_for(!old.tag) } else { old.newest };
                let count = ((usize::from(old.count) + 1) % CHECK_EVERY) as u8;
                self.buckets[bucket] =
                    Bucket { newest: Some(number), count, tag: touch.tag, other_back: back_to(other) }.pack();
                if count == 0 {
                    sampled.push(number);
                }
            }
        }
    }

    /// A key's touches from `floor` on, among others of its bucket. They are newest first, each with whether it is the key's.
    #[inline]
    pub fn walk(
        &self,
        (family, id): (Family, &str),
        floor: u64,
        journal: &Journal,
    ) -> impl Iterator<Item = (u64, bool)> {
        let (bucket, tag) = self.locate(family, id);
        let mut next = Bucket::unpack(self.buckets[bucket]).newest_for(tag);
        std::iter::from_fn(move || {
            let number = next.filter(|&number| number >= floor)?;
            let (touch, change) = journal.get(number);
            next = (touch.back > 0).then(|| number - u64::from(touch.back));
            Some((number, touch.tag == tag && touch.id == id && change.family == family))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::sync::Arc;

    use hence_causal::{Stamp, Time, View};
    use hence_lattice::{Count, Kind, Op, Origin, Record, Write};

    use super::*;

    const COUNTS: Family = Family(Kind::Counter as u64);

    struct Rig {
        chains: Chains,
        journal: Journal,
        sampled: Vec<u64>,
    }

    impl Rig {
        fn new(chains: Chains) -> Rig {
            Rig { chains, journal: Journal::default(), sampled: Vec::new() }
        }

        /// Adds a record that touches these keys. Returns the number of its first touch.
        fn touch(&mut self, family: Family, ids: impl IntoIterator<Item = u64>) -> u64 {
            let (first, ids) = (self.journal.end(), ids.into_iter().map(|id| id.to_string().into()));
            let origin = Origin::new(Stamp::new(Time(1 + first), 0), View::default());
            let writes = vec![Write { family, op: Op::Add(Count(1)), ids: ids.collect() }];
            self.journal.extend_with([&Arc::new(Record { origin, writes })], |first, touches, changes| {
                self.chains.link(first, touches, changes, &mut self.sampled)
            });
            first
        }

        /// A key's touches from `floor` on, newest first.
        fn touches(&self, family: Family, id: u64, floor: u64) -> Vec<u64> {
            let id = id.to_string();
            let all = self.chains.walk((family, &id), floor, &self.journal);
            all.filter_map(|(number, is_own)| is_own.then_some(number)).collect()
        }
    }

    /// The first two numbers for which `locate` gives the same bucket and tag.
    fn collision(locate: impl Fn(u64) -> (usize, u16)) -> [u64; 2] {
        let mut seen = BTreeMap::new();
        (0..).find_map(|number| Some([seen.insert(locate(number), number)?, number])).unwrap()
    }

    #[test]
    fn keys_that_share_a_bucket_and_a_tag_are_told_apart() {
        let chains = Chains::default();
        let family = |number: u64| Family::new("app", &number.to_string(), Kind::Counter);
        let by_id = collision(|id| chains.locate(COUNTS, &id.to_string())).map(|id| (COUNTS, id));
        let by_family = collision(|number| chains.locate(family(number), "7")).map(|it| (family(it), 7));
        for [one, other] in [by_id, by_family] {
            let mut rig = Rig::new(Chains::default());
            let numbers = [one, other, one].map(|(family, id)| rig.touch(family, [id]));
            assert_eq!(rig.touches(one.0, one.1, 0), [numbers[2], numbers[0]]);
            assert_eq!(rig.touches(other.0, other.1, 0), [numbers[1]]);
        }
    }

    #[test]
    fn a_busy_keys_newest_touches_are_not_in_the_way_of_another_key_in_its_bucket() {
        let mut rig = Rig::new(Chains::default().sized_for(0));
        let own = rig.touch(COUNTS, [1]);
        (0..5000).for_each(|_| _ = rig.touch(COUNTS, [2]));
        let walk = |id, floor| Vec::from_iter(rig.chains.walk((COUNTS, id), floor, &rig.journal));
        assert_eq!(
            (walk("1", 0), walk("3", 0), walk("3", own + 1)),
            (vec![(own, true)], vec![(own, false)], vec![])
        );
        assert_eq!(walk("2", own + 1).len(), 5000);
    }

    #[test]
    fn keys_that_are_alike_spread_over_the_buckets_and_the_tags() {
        let chains = Chains::new(1000 * MEMORY_A_BUCKET, b"secret");
        let of_ids = |number| chains.locate(COUNTS, &format!("user:{number:0300}"));
        let of_short_ids = |number: u64| chains.locate(COUNTS, &number.to_string());
        let of_families =
            |number: u64| chains.locate(Family::new("app", &number.to_string(), Kind::Set), "a");
        for locate in [&of_ids as &dyn Fn(u64) -> _, &of_short_ids, &of_families] {
            let (distinct, mut sizes) = (BTreeSet::from_iter((0..100_000).map(locate)), [0; 1000]);
            distinct.iter().for_each(|&(bucket, _)| sizes[bucket] += 1);
            assert!(distinct.len() > 99_800, "{} keys have tags of their own", distinct.len());
            assert!(sizes.iter().all(|size| (55..150).contains(size)), "{sizes:?}");
        }
    }

    #[test]
    fn ids_that_fill_one_clusters_bucket_do_not_fill_anothers() {
        let [one, other] = [b"one", b"two"].map(|secret| Chains::new(0, secret));
        let ids = (0u64..).map(|id| id.to_string()).filter(|id| one.locate(COUNTS, id).0 == 0).take(256);
        assert!(BTreeSet::from_iter(ids.map(|id| other.locate(COUNTS, &id).0)).len() > 128);
    }

    #[test]
    fn a_table_of_any_size_finds_every_touch_while_the_journal_grows_and_forgets() {
        for chains in [Chains::default(), Chains::default().sized_for(0), Chains::new(1 << 30, b"secret")] {
            let (mut rig, mut random) = (Rig::new(chains), hence_simnet::Random::new(1));
            let (mut expected, mut floor) = (vec![Vec::new(); 3000], 0);
            for _ in 0..300 {
                let start = random.within(0..500);
                let ids = start..start + random.pick(&[1, 2, AHEAD as u64 + 1, 2500]);
                let first = rig.touch(COUNTS, ids.clone());
                ids.zip(first..).for_each(|(id, number)| expected[id as usize].insert(0, number));
                if random.one_in(10) {
                    rig.journal.seal();
                } else if random.one_in(40) {
                    floor = first;
                    rig.journal.forget_before(floor);
                    expected.iter_mut().for_each(|numbers| numbers.retain(|&number| number >= floor));
                }
                for id in [start, random.within(0..3000)] {
                    assert_eq!(rig.touches(COUNTS, id, floor), expected[id as usize]);
                }
            }
            assert!(floor > 0, "nothing was forgotten");
        }
    }

    #[test]
    fn a_busy_key_is_sampled_regularly_and_its_count_spills_into_nothing() {
        let mut rig = Rig::new(Chains::default());
        (0..3 * CHECK_EVERY).for_each(|_| _ = rig.touch(COUNTS, [7]));
        assert_eq!(rig.sampled, [1, 2, 3].map(|round| (round * CHECK_EVERY - 1) as u64));
        assert!(rig.touches(COUNTS, 7, 0).into_iter().eq((0..3 * CHECK_EVERY as u64).rev()));
    }

    #[test]
    fn a_chain_ends_at_a_touch_that_is_too_far_back_to_name() {
        let mut rig = Rig::new(Chains::default());
        let mut number = rig.touch(COUNTS, [7]);
        let (touches, changes) = rig.journal.chunks().next().unwrap();
        let backs = [u32::MAX.into(), (1 << 32) + 5].map(|distance: u64| {
            let mut touches = touches.to_vec();
            number += distance;
            rig.chains.link(number, &mut touches, changes, &mut Vec::new());
            touches[0].back
        });
        assert_eq!((backs, rig.chains.newest(COUNTS, "7")), ([u32::MAX, 0], Some(number)));
    }
}
