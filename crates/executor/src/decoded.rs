//! The JavaScript forms of large values, by the rows or copies that they were decoded from.
//!
//! Those never change, so nothing here can be stale. What is no longer read ages out: there are two
//! generations, and the older is dropped whenever the newer is full.

use hence_cache::RowId;
use hence_lattice::{Kind, Part};
use hence_runtime::DecodedSlot;
use hence_wire::Table;

const GENERATION_BYTES: usize = 32 << 20;

/// Where a value was read. No call is billed for what is kept here, so a copy is treated like a row, or else
/// whether a call fits would depend on the cache.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    Row(RowId),
    /// A job's copy, by the id of the read that last added to it and its place among that read's keys.
    Copy(u64, u32),
    /// A key with a session's records laid over it, by the first call of the job's run and its place among such keys.
    Overlaid(u64, usize),
}

#[derive(Default)]
struct Kept {
    slot: DecodedSlot,
    /// The length of the most JSON that has been read from the source, and what that weighs when decoded.
    json_bytes: usize,
    weight: usize,
}

#[derive(Default)]
pub struct Decoded {
    newer: Table<Source, Kept>,
    older: Table<Source, Kept>,
    newer_bytes: usize,
}

impl Decoded {
    /// Where to keep the decoded form of this part of a value, if it is worth keeping.
    #[inline]
    pub fn slot(&mut self, source: Source, kind: Kind, part: &Part) -> Option<&DecodedSlot> {
        // A map's row has many values, and a slot holds one.
        let json_bytes = DecodedSlot::json_bytes(part).filter(|_| kind != Kind::Map)?;
        if self.newer_bytes > GENERATION_BYTES {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
        let kept = self.newer.entry(source).or_insert_with(|| {
            let kept = self.older.remove(&source).unwrap_or_default();
            self.newer_bytes += kept.weight;
            kept
        });
        if json_bytes > kept.json_bytes {
            self.newer_bytes -= kept.weight;
            (kept.json_bytes, kept.weight) = (json_bytes, DecodedSlot::weight(part));
            self.newer_bytes += kept.weight;
        }
        Some(&kept.slot)
    }
}
