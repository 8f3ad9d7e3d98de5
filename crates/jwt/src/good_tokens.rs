//! The tokens that have been verified, laid out so that finding one waits for memory only once.
//!
//! Each is one record in a log, which a small index leads to and which can be prefetched whole. A general cache follows
//! five pointers to the same data, and with 100,000 users those miss the processor's caches: see journal/end-users.md.
//!
//! There are two generations. When the newer is full the older is dropped, so a token that is in use is copied forward.

use hence_wire::Table;

use crate::{TokenHash, Verified};

/// That is some 200,000 tokens with 200 bytes of claims. Its pages are touched only as they come.
const GENERATION_BYTES: usize = 64 << 20;
/// It is more than any record, as a token's size is bounded.
const SPARE_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Generation {
    /// Where each record begins, by the start of its hash. Of two tokens that share that, the later stays.
    index: Table<u32, u32>,
    records: Vec<u8>,
}

fn tag(hash: &TokenHash) -> u32 {
    u32::from_le_bytes(hash.as_chunks().0[0])
}

impl Generation {
    /// The log from the only record on that may be this token's.
    fn candidate(&self, hash: &TokenHash) -> Option<&[u8]> {
        self.index.get(&tag(hash)).map(|&start| &self.records[start as usize..])
    }

    fn get(&self, hash: &TokenHash) -> Option<Verified> {
        let record = self.candidate(hash)?.strip_prefix(hash)?;
        Some(postcard::from_bytes(record).expect("`insert` wrote it"))
    }
}

#[derive(Default)]
pub struct GoodTokens {
    newer: Generation,
    older: Generation,
}

impl GoodTokens {
    /// Whether the token is likely to be here. If so, its record is on its way into the processor's cache.
    pub fn prefetch(&self, hash: &TokenHash) -> bool {
        self.newer.candidate(hash).map(hence_lattice::prefetch).is_some()
    }

    pub fn get_newer(&self, hash: &TokenHash) -> Option<Verified> {
        self.newer.get(hash)
    }

    /// One that is found only here has to be inserted again, or it will be forgotten.
    pub fn get_older(&self, hash: &TokenHash) -> Option<Verified> {
        self.older.get(hash)
    }

    pub fn insert(&mut self, hash: &TokenHash, verified: &Verified) {
        if self.newer.records.len() > GENERATION_BYTES - SPARE_BYTES {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.index.clear();
            self.newer.records.clear();
        }
        let Generation { index, records } = &mut self.newer;
        records.reserve_exact(GENERATION_BYTES - records.len());
        index.insert(tag(hash), records.len() as u32);
        records.extend_from_slice(hash);
        postcard::to_io(verified, records).expect("a vector takes any write");
    }
}
