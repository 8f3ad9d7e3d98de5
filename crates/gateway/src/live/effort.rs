//! What a live query's run takes of the two threads that all the machine's apps share: the gateway's, and its cache server's.
//!
//! It is reckoned from counts, which a thread that is short of CPU does not inflate.

use std::time::Duration;

const QUERY: Duration = Duration::from_micros(10);
/// To gather a key into the read set, and to pass that on.
const KEY: Duration = Duration::from_nanos(100);
/// To check a byte of a question, or to hash one of a result.
const BYTE: Duration = Duration::from_nanos(2);
/// For a cache server to take a key of a new read set, and to let go of one of the old.
const REPLACED_KEY: Duration = Duration::from_nanos(400);

#[derive(Clone, Copy, Default)]
pub struct Effort {
    pub queries: usize,
    pub keys: usize,
    pub bytes: usize,
    pub replaced_keys: usize,
}

impl Effort {
    pub fn time(self) -> Duration {
        let Effort { queries, keys, bytes, replaced_keys } = self;
        let parts = [(QUERY, queries), (KEY, keys), (BYTE, bytes), (REPLACED_KEY, replaced_keys)];
        Duration::from_nanos(parts.iter().map(|&(each, count)| each.as_nanos() as u64 * count as u64).sum())
    }
}
